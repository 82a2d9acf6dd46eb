//! Replicates rejections among members, so that none endorses a rejected edit.
//!
//! A new rejection is flooded. On each new link to a member, a peer also sends one digest for each
//! day, and the member asks for the days that differ. An acceptance that reverses a rejection
//! takes its place in the set.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bifrost_record::{EditId, Signed, decode, encode};

use super::{MAX_OFFER_COUNT, Moderation, REJECTION_PREFIX};
use crate::decisions::{DECISION_PREFIX, make_review_key, read_signed_decision};
use crate::message::Violation;
use crate::message::moderation::{ModerationMessage, RejectionMessage, ReviewDecision};
use crate::message::routing::{RoutedContent, RoutingMessage};
use crate::store::{StoreError, Table, visit_metadata};
use crate::{Channel, Context, LinkId};

/// Limit on the replicated decisions; the oldest ones go first. About 2 MB on disk.
const MAX_REJECTION_COUNT: usize = 8192;
/// Limit on the days that are compared on a new link, the newest first.
const MAX_DAY_COUNT: usize = 90;
const DAY_MS: u64 = 86_400_000;
/// What a peer learns within this time after its start is not new to its neighbors.
const CATCH_UP_PERIOD: Duration = Duration::from_secs(2);

/// The index of the replicated decisions.
#[derive(Default)]
pub(super) struct RejectionSet {
    /// The date and the edit of each decision.
    entries: BTreeSet<(u64, EditId)>,
    /// For each link that got digests, the days that it may still request.
    offered_days: BTreeMap<LinkId, BTreeSet<u64>>,
    /// The links whose digests have arrived.
    compared_links: BTreeSet<LinkId>,
}

fn compute_fingerprint((timestamp_ms, id): &(u64, EditId)) -> u32 {
    (id.get_prefix() ^ timestamp_ms) as u32
}

impl RejectionSet {
    /// Returns whether a decision of this date would stay in the set.
    fn has_capacity(&self, timestamp_ms: u64) -> bool {
        self.entries.len() < MAX_REJECTION_COUNT
            || (self.entries.first()).is_some_and(|(oldest_ms, _)| timestamp_ms > *oldest_ms)
    }

    fn compute_digests(&self) -> BTreeMap<u64, u32> {
        let mut digests = BTreeMap::<u64, u32>::new();
        for entry in &self.entries {
            let digest = digests.entry(entry.0 / DAY_MS).or_default();
            *digest = digest.wrapping_add(compute_fingerprint(entry));
        }
        digests
    }

    fn list_day(&self, day: u64) -> impl Iterator<Item = &(u64, EditId)> {
        (self
            .entries
            .range((day.saturating_mul(DAY_MS), EditId::default())..))
        .take_while(move |(timestamp_ms, _)| timestamp_ms / DAY_MS == day)
    }
}

impl Moderation {
    pub(super) fn load_rejections(&mut self, context: &Context) -> Result<(), StoreError> {
        let entries = &mut self.rejections.entries;
        visit_metadata(
            &*context.reader,
            Table::Review,
            &[REJECTION_PREFIX],
            |(_, value)| {
                entries.extend(decode::<(u64, EditId)>(&value).ok());
            },
        )
    }

    /// Sends the digests on `link`, once its neighbor is known to be a member.
    pub(super) fn offer_rejections(&mut self, context: &mut Context, link: LinkId) {
        let is_member_link = context.is_member_link(link);
        let state = &mut self.rejections;
        if is_member_link && !state.entries.is_empty() && !state.offered_days.contains_key(&link) {
            let digests: Vec<_> = state
                .compute_digests()
                .into_iter()
                .rev()
                .take(MAX_DAY_COUNT)
                .collect();
            (state.offered_days).insert(link, digests.iter().map(|(day, _)| *day).collect());
            self.send_rejection_message(context, link, RejectionMessage::Digests(digests));
        }
    }

    pub(super) fn offer_rejections_to_all(&mut self, context: &mut Context) {
        if !self.rejections.entries.is_empty() {
            for link in Vec::from_iter(context.links.keys().copied()) {
                self.offer_rejections(context, link);
            }
        }
    }

    pub(super) fn remove_rejection_link(&mut self, link: LinkId) {
        self.rejections.offered_days.remove(&link);
        self.rejections.compared_links.remove(&link);
    }

    pub(super) fn handle_rejection_message(
        &mut self,
        context: &mut Context,
        link: LinkId,
        message: RejectionMessage,
    ) -> Result<(), Violation> {
        let state = &mut self.rejections;
        match message {
            RejectionMessage::Digests(digests) if digests.len() <= MAX_DAY_COUNT => {
                if !state.compared_links.insert(link) {
                    return Ok(());
                }
                let own_digests = state.compute_digests();
                for (day, digest) in BTreeMap::from_iter(digests) {
                    if own_digests.get(&day) != Some(&digest) {
                        let entries = self.rejections.list_day(day);
                        let fingerprints = entries.map(compute_fingerprint).collect();
                        self.send_rejection_message(
                            context,
                            link,
                            RejectionMessage::Request { day, fingerprints },
                        );
                    }
                }
            }
            RejectionMessage::Request { day, fingerprints }
                if fingerprints.len() <= MAX_REJECTION_COUNT =>
            {
                if !(state.offered_days.get_mut(&link)).is_some_and(|days| days.remove(&day)) {
                    return Ok(());
                }
                let fingerprints = BTreeSet::from_iter(fingerprints);
                let missing = (state.list_day(day))
                    .filter(|entry| !fingerprints.contains(&compute_fingerprint(entry)));
                let (ids, reader) = (
                    Vec::from_iter(missing.map(|(_, id)| *id)),
                    context.reader.clone(),
                );
                let read_decision = move |id: EditId| read_signed_decision(&*reader, &id.0).ok()?;
                context.spawn_job(
                    move || Vec::from_iter(ids.into_iter().filter_map(read_decision)),
                    move |this: &mut Self, context, decisions| {
                        this.send_decisions(context, link, &decisions)
                    },
                );
            }
            RejectionMessage::Decisions(decisions) if decisions.len() <= MAX_OFFER_COUNT => {
                let mut new_decisions = Vec::new();
                for signed in decisions {
                    let ReviewDecision {
                        timestamp_ms, edit, ..
                    } = signed.payload;
                    let state = &self.rejections;
                    if state.has_capacity(timestamp_ms)
                        && !state.entries.contains(&(timestamp_ms, edit))
                        && self.handle_review_decision(context, signed, true)?
                    {
                        new_decisions.extend(self.index_rejection(context, &edit));
                    }
                }
                if context.now - context.started_at > CATCH_UP_PERIOD {
                    self.push_rejections(context, Some(link), &new_decisions);
                }
                self.offer_rejections_to_all(context);
            }
            _ => {
                return Err(Violation(
                    "a rejection message exceeds its length limit".into(),
                ));
            }
        }
        Ok(())
    }

    /// Adds the stored decision on `id` to the set, and returns it if it is new there.
    pub(super) fn index_rejection(
        &mut self,
        context: &mut Context,
        id: &EditId,
    ) -> Option<Signed<ReviewDecision>> {
        let signed = read_signed_decision(&*context.reader, &id.0).ok()??;
        let (key, entry) = (
            make_review_key(REJECTION_PREFIX, &id.0),
            (signed.payload.timestamp_ms, *id),
        );
        let entries = &mut self.rejections.entries;
        if !entries.insert(entry) {
            return None;
        }
        let stored_value = context
            .reader
            .get_metadata(Table::Review, &key)
            .ok()
            .flatten();
        if let Some(replaced) = stored_value.and_then(|value| decode(&value).ok()) {
            entries.remove(&replaced);
        }
        let evicted = (entries.len() > MAX_REJECTION_COUNT).then(|| entries.pop_first());
        context.write_metadata(Table::Review, &key, Some(encode(&entry)));
        if let Some((_, id)) = evicted.flatten() {
            context.write_metadata(
                Table::Review,
                &make_review_key(REJECTION_PREFIX, &id.0),
                None,
            );
            if context.reader.get_edit(&id) == Ok(None) {
                context.write_metadata(
                    Table::Review,
                    &make_review_key(DECISION_PREFIX, &id.0),
                    None,
                );
            }
        }
        (evicted != Some(Some(entry))).then_some(signed)
    }

    pub(super) fn push_rejections(
        &mut self,
        context: &mut Context,
        source: Option<LinkId>,
        decisions: &[Signed<ReviewDecision>],
    ) {
        for link in context.choose_member_gossip_links(source) {
            self.send_decisions(context, link, decisions);
        }
    }

    fn send_decisions(
        &mut self,
        context: &mut Context,
        link: LinkId,
        decisions: &[Signed<ReviewDecision>],
    ) {
        for chunk in decisions.chunks(MAX_OFFER_COUNT) {
            self.send_rejection_message(context, link, RejectionMessage::Decisions(chunk.to_vec()));
        }
    }

    fn send_rejection_message(
        &mut self,
        context: &mut Context,
        link: LinkId,
        message: RejectionMessage,
    ) {
        let message = RoutingMessage::Forward {
            route: crate::SourceRoute::new(Vec::new()),
            content: RoutedContent::Moderation(ModerationMessage::Rejections(message)),
        };
        context.send(link, Channel::Control, message);
    }
}
