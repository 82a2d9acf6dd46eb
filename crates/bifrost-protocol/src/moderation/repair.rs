//! Convergence after a block or a removal, without any peer going back to an older version.
//!
//! A peer keeps showing a winner that is no longer valid, but its neighbors refuse it. When one of
//! them asks for such a winner:
//!
//! | The peer is | The signer lost its role | The anchor lost its authority |
//! |---|---|---|
//! | a moderator | endorses it | supersedes it with a fix |
//! | a member | endorses it | reports it to a moderator |
//! | a guest | reports it to a member, later to a moderator | reports it to a moderator |
//!
//! A report has no body. Its receiver publishes its own text one version higher, so a false report
//! brings no text into the catalog. The summary names who signed that text, for a rollback.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bifrost_record::{
    Basis, Body, Edit, EditHeader, EditId, EditKind, Endorsement, EndorsementKind, Grant, PeerId,
    Rank, RecordError, Signed, Validity, VerifiedEdit, VideoId, VideoKey,
};
use serde::{Deserialize, Serialize};

use super::republication::{format_republication_summary, is_republication};
use super::{ModerationMessage, ModerationTimer};
use crate::message::Violation;
use crate::peer::Timer;
use crate::routing::{Route, push_bounded};
use crate::store::Write;
use crate::token_bucket::TokenBucket;
use crate::{Instant, Peer};

/// The republications of the whole community, which false reports cannot exceed.
const REPUBLICATIONS_PER_SECOND: f64 = 2.0;
const REPUBLICATION_BURST: f64 = 600.0;
/// How far a member raises `edit_number`. A larger jump needs a fix, which resets the counter.
const MAX_COUNTER_JUMP: u64 = 1000;
/// Limit on the winners that await repair. Further ones are noticed when next requested.
const MAX_REPORT_COUNT: usize = 4096;
/// The reports that are sent in one interval.
const REPORTS_PER_INTERVAL: usize = 16;
const REPORT_INTERVAL: Duration = Duration::from_millis(500);
/// The time before a report is repeated; it doubles up to 16 times this.
const REPORT_TIMEOUT: Duration = Duration::from_secs(2);
/// The reports to members before moderators get one too.
const MEMBER_ATTEMPT_COUNT: u32 = 2;
/// A moderator supersedes a reported version whose valid anchor has not arrived after this time.
const MISSING_ANCHOR_TIMEOUT: Duration = Duration::from_secs(120);
/// Limit on the anchors that a moderator awaits.
const MAX_MISSING_ANCHOR_COUNT: usize = 256;
/// The history that is searched for a version that is still valid.
const MAX_HISTORY_LENGTH: usize = 256;

/// A winner without its body, and the proof that it could once have been valid.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WinnerReport {
    pub header: Signed<EditHeader>,
    pub anchor: Option<Signed<EditHeader>>,
    pub endorsement: Option<Signed<Endorsement>>,
    /// The sponsor's grant, if it lost its force together with its issuer.
    pub grant: Option<Signed<Grant>>,
}

pub(super) struct RepairState {
    /// For each invalid winner, the reports sent and the time of the next one.
    reports: BTreeMap<VideoKey, (u32, Instant)>,
    /// The reports for the next moderator that is reachable.
    escalated_reports: Vec<WinnerReport>,
    republications: TokenBucket,
    /// The reported anchors that this moderator lacks, each with the time of the first report.
    missing_anchors: VecDeque<(EditId, Instant)>,
}

impl Default for RepairState {
    fn default() -> Self {
        Self {
            reports: BTreeMap::new(),
            escalated_reports: Vec::new(),
            missing_anchors: VecDeque::new(),
            republications: TokenBucket::new(REPUBLICATIONS_PER_SECOND, REPUBLICATION_BURST),
        }
    }
}

impl Peer {
    /// Returns what to serve in place of `winner`, which is no longer valid under the current
    /// roles. With `None`, the repair has started and a later version follows.
    pub(crate) fn repair_winner(&mut self, winner: &VerifiedEdit) -> Option<VerifiedEdit> {
        match self.roles.check_edit(winner) {
            Validity::Valid => return Some(winner.clone()),
            // A member that is still syncing may lack roles, but it did show this winner.
            Validity::Pending if self.roles.is_member(&self.peer_id()) => {
                return Some(self.identity.endorse_edit(
                    &self.community,
                    winner,
                    EndorsementKind::Relay,
                ));
            }
            _ => {}
        }
        let reports = &mut self.moderation.repair.reports;
        if reports.len() < MAX_REPORT_COUNT {
            reports.entry(winner.key()).or_insert((0, self.now));
            self.advance_timer(Timer::Moderation(ModerationTimer::Report), REPORT_INTERVAL);
        }
        None
    }

    /// Counts `edit` if it is another peer's republication. Several members can take the last
    /// token at once, so the overshoot is a debt, of at most one burst.
    pub(super) fn record_republication(&mut self, edit: &VerifiedEdit) {
        let bucket = &mut self.moderation.repair.republications;
        if is_republication(edit)
            && edit.endorsement.is_none()
            && bucket.get_tokens(self.now) > -REPUBLICATION_BURST
        {
            bucket.take_with_debt(self.now, 1.0);
        }
    }

    pub(super) fn send_winner_reports(&mut self) {
        let state = &mut self.moderation.repair;
        state.escalated_reports.clear();
        let due_reports = state
            .reports
            .iter()
            .filter(|(_, (_, time))| *time <= self.now);
        let mut due_reports: Vec<_> = due_reports
            .map(|(key, (count, _))| (*count, *key))
            .collect();
        due_reports.sort_unstable();
        due_reports.truncate(if self.is_ready() {
            REPORTS_PER_INTERVAL
        } else {
            0
        });
        for (attempt_count, key) in due_reports {
            self.report_winner(key, attempt_count);
        }
        if !self.moderation.repair.escalated_reports.is_empty() {
            self.contact_moderators(1);
            self.set_timer(Timer::Moderation(ModerationTimer::Report), REPORT_TIMEOUT);
        } else if !self.moderation.repair.reports.is_empty() {
            self.set_timer(Timer::Moderation(ModerationTimer::Report), REPORT_INTERVAL);
        }
    }

    fn report_winner(&mut self, key: VideoKey, attempt_count: u32) {
        self.moderation.repair.reports.remove(&key);
        let Ok(Some(winner)) = self.reader.get_winner(key) else {
            return;
        };
        let validity = self.roles.check_edit(&winner);
        if validity == Validity::Valid
            || validity == Validity::Pending && self.roles.is_member(&self.peer_id())
        {
            return;
        }
        let next_time = self.now + REPORT_TIMEOUT * (1 << attempt_count.min(4));
        self.moderation
            .repair
            .reports
            .insert(key, (attempt_count.saturating_add(1), next_time));
        if self.roles.is_moderator(&self.peer_id()) {
            return self.republish_winner(winner.video(), winner.rank(), Some(&winner));
        }
        let report = WinnerReport {
            header: winner.header.clone(),
            anchor: winner.anchor.clone(),
            endorsement: winner.endorsement.clone(),
            grant: self.roles.find_suspended_grant(&winner.sponsor()).cloned(),
        };
        if validity != Validity::Pending || attempt_count >= MEMBER_ATTEMPT_COUNT {
            self.moderation
                .repair
                .escalated_reports
                .push(report.clone());
        }
        if let Some(link) = self
            .choose_random_endorser_link()
            .filter(|_| validity == Validity::Pending)
        {
            let anchor_id = winner
                .rank()
                .anchor
                .filter(|_| attempt_count > 0)
                .map(|rank| rank.id);
            if let Some(Ok(Some(fix))) = anchor_id.map(|id| self.reader.get_edit(&id)) {
                let message = ModerationMessage::Anchor(Box::new(Edit::clone(&fix)));
                self.send_moderation_message(&Route::from_link(link), message);
            }
            self.send_moderation_message(
                &Route::from_link(link),
                ModerationMessage::Report(Box::new(report)),
            );
        }
    }

    pub(super) fn send_escalated_reports(&mut self, moderator: &PeerId) {
        if let Some(route) = self.find_route(moderator) {
            for report in std::mem::take(&mut self.moderation.repair.escalated_reports) {
                self.send_moderation_message(&route, ModerationMessage::Report(Box::new(report)));
            }
        }
    }

    pub(super) fn handle_winner_report(
        &mut self,
        route: &Route,
        report: WinnerReport,
    ) -> Result<(), Violation> {
        let video = report.header.payload.video;
        let anchor = report.anchor.as_ref().map(|anchor| &anchor.payload);
        let version = report
            .header
            .payload
            .compute_rank(&self.community, anchor)?;
        let winner = match self.reader.get_winner(video.compute_key()) {
            Ok(winner) if self.is_ready() && self.roles.is_member(&self.peer_id()) => winner,
            _ => return Ok(()),
        };
        if let Some(winner) = winner.as_ref().filter(|winner| *winner.rank() >= version) {
            let endorsed_winner = self
                .repair_winner(winner)
                .filter(|winner| winner.id() == version.id);
            if let Some(endorsement) = endorsed_winner.and_then(|winner| winner.endorsement.clone())
            {
                self.send_moderation_message(
                    route,
                    ModerationMessage::Confirmation(winner.key(), Box::new(endorsement)),
                );
            }
        } else if self.moderation.repair.republications.get_tokens(self.now) >= 1.0
            && self.check_report(report, &version, winner.as_ref())?
        {
            self.republish_winner(video, &version, winner.as_ref());
        }
        Ok(())
    }

    /// Returns whether the reported `version` could once have been valid, is not valid now, and can
    /// be superseded by this peer without burying a fix that it has not seen.
    fn check_report(
        &mut self,
        report: WinnerReport,
        version: &Rank,
        winner: Option<&VerifiedEdit>,
    ) -> Result<bool, RecordError> {
        let WinnerReport {
            header,
            anchor,
            endorsement,
            grant,
        } = report;
        let roles = self.roles.clone();
        let author = header.payload.author;
        let sponsor = endorsement
            .as_ref()
            .map_or(author, |signed| signed.payload.endorser);
        let has_suspended_grant = grant.as_ref().is_some_and(|grant| {
            grant.payload.member == sponsor
                && roles
                    .get_last_moderator_term(&grant.payload.issuer)
                    .is_some()
        });
        let had_sponsor = roles.was_ever_member(&author)
            || roles.was_ever_member(&sponsor)
            || has_suspended_grant;
        let has_sponsor =
            roles.is_member(&author) || roles.is_member(&sponsor) || roles.is_survivor(&version.id);
        let fix_author = anchor.as_ref().unwrap_or(&header).payload.author;
        let lost_anchor = version
            .anchor
            .filter(|rank| !roles.is_moderator(&fix_author) && !roles.is_survivor(&rank.id));
        let is_proposal = version
            .anchor
            .is_some_and(|rank| rank.protected && rank.id != version.id);
        let is_moderator = roles.is_moderator(&self.peer_id());
        let missing_anchor = version.anchor.filter(|rank| {
            lost_anchor.is_none() && Some(*rank) != winner.and_then(|winner| winner.rank().anchor)
        });
        let is_repairable = match lost_anchor {
            Some(rank) => {
                is_moderator && roles.get_last_moderator_term(&fix_author) >= Some(rank.term)
            }
            None => {
                !has_sponsor
                    && missing_anchor
                        .is_none_or(|rank| is_moderator && rank.term <= roles.get_term())
            }
        };
        if !had_sponsor || is_proposal || !is_repairable {
            return Ok(false);
        }
        if endorsement
            .as_ref()
            .is_some_and(|signed| signed.payload.edit != version.id)
        {
            return Err(RecordError::Inconsistent(
                "the endorsement names another edit",
            ));
        }
        for signed in [Some(header), anchor].into_iter().flatten() {
            signed.verify(&self.community)?;
        }
        endorsement
            .map(|signed| signed.verify(&self.community))
            .transpose()?;
        grant
            .map(|signed| signed.verify(&self.community))
            .transpose()?;
        Ok(missing_anchor.is_none_or(|rank| self.is_anchor_overdue(rank.id)))
    }

    /// Returns whether the fix `id` has had ample time to arrive since it was first reported.
    fn is_anchor_overdue(&mut self, id: EditId) -> bool {
        let anchors = &mut self.moderation.repair.missing_anchors;
        let reported_at = anchors
            .iter()
            .find(|(other_id, _)| *other_id == id)
            .map(|(_, time)| *time);
        if reported_at.is_none() {
            push_bounded(anchors, (id, self.now), MAX_MISSING_ANCHOR_COUNT);
        }
        reported_at.is_some_and(|time| self.now - time >= MISSING_ANCHOR_TIMEOUT)
    }

    pub(super) fn handle_reported_anchor(&mut self, fix: Edit) -> Result<(), Violation> {
        let version = fix.compute_rank(&self.community)?;
        let winner = self
            .reader
            .get_winner(fix.header.payload.video.compute_key());
        if winner.is_ok_and(|winner| winner.is_none_or(|winner| *winner.rank() < version))
            && version.edit_number == 0
        {
            let fix = fix.verify(&self.community)?;
            self.publish_edit(&fix);
        }
        Ok(())
    }

    /// Publishes this peer's text of `video` as the version after `superseded`.
    fn republish_winner(
        &mut self,
        video: VideoId,
        superseded: &Rank,
        winner: Option<&VerifiedEdit>,
    ) {
        let has_lost_anchor =
            |edit: &VerifiedEdit| self.roles.check_edit(edit) == Validity::Unauthorized;
        let is_anchor_kept = superseded.anchor == winner.and_then(|winner| winner.rank().anchor)
            && !winner.is_some_and(has_lost_anchor);
        let jump = superseded
            .edit_number
            .saturating_sub(winner.map_or(0, |winner| winner.rank().edit_number));
        // The text of a removed moderator's unlisted fix is not republished.
        let source = match winner {
            Some(winner) if has_lost_anchor(winner) => {
                let Ok(versions) = self.reader.list_versions(winner.key(), MAX_HISTORY_LENGTH)
                else {
                    return;
                };
                versions
                    .into_iter()
                    .filter(|edit| !has_lost_anchor(edit))
                    .max_by_key(|edit| *edit.rank())
            }
            winner => winner.cloned(),
        };
        let kind = if is_anchor_kept && jump <= MAX_COUNTER_JUMP {
            EditKind::Ordinary
        } else if self.roles.is_moderator(&self.peer_id()) {
            EditKind::Fix {
                term: self.roles.get_term(),
                protected: source.as_ref().is_some_and(VerifiedEdit::is_protected),
            }
        } else {
            return;
        };
        if !self.store.is_accepting_writes()
            || !self
                .moderation
                .repair
                .republications
                .try_take(self.now, 1.0)
        {
            return;
        }
        // With no history at all, this peer's own winner is the only text that it knows.
        let source = source.as_ref().or(winner);
        let mut body = source.map_or(
            Body {
                deleted: true,
                ..Body::default()
            },
            |edit| edit.body.clone(),
        );
        body.summary = format_republication_summary(source);
        match self.sign_republication(video, superseded, winner, kind, body) {
            Ok(edit) => {
                self.metrics.add("winners", "republished", 1);
                self.submit_signed_edit(&edit);
            }
            Err(error) => {
                tracing::warn!(%video, %error, "cannot supersede a version that lost its authority")
            }
        }
    }

    fn sign_republication(
        &self,
        video: VideoId,
        superseded: &Rank,
        winner: Option<&VerifiedEdit>,
        kind: EditKind,
        body: Body,
    ) -> Result<VerifiedEdit, RecordError> {
        let header = EditHeader {
            video,
            author: self.peer_id(),
            parent: winner.map(VerifiedEdit::id),
            basis: Basis::compute_successor(Some(superseded), kind)?,
            timestamp_ms: self.unix_ms,
            body_hash: body.compute_hash(),
        };
        let anchor = winner
            .filter(|_| kind == EditKind::Ordinary)
            .and_then(|winner| winner.get_fix_header());
        let header = self.identity.sign(&self.community, header)?.into_signed();
        Edit {
            header,
            body,
            anchor: anchor.cloned(),
            endorsement: None,
        }
        .verify(&self.community)
    }

    /// Stores a member's endorsement of a reported winner, which this peer can then pass on.
    pub(super) fn handle_winner_confirmation(
        &mut self,
        key: VideoKey,
        endorsement: Signed<Endorsement>,
    ) -> Result<(), Violation> {
        if self.moderation.repair.reports.contains_key(&key)
            && self.roles.is_member(&endorsement.payload.endorser)
            && let Ok(Some(winner)) = self.reader.get_winner(key)
            && winner.id() == endorsement.payload.edit
        {
            let edit = winner.attach_endorsement(endorsement.verify(&self.community)?)?;
            self.moderation.repair.reports.remove(&key);
            self.write(Write::Winner {
                edit,
                unix_ms: self.unix_ms,
            });
        }
        Ok(())
    }
}
