//! Returns an author's edits to it after a disk loss.
//!
//! Catch-up brings only winners, so without this the author would never learn of an edit that lost.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;

use bifrost_record::{Edit, PeerId, RoleTable, VideoKey, encode, verify_edits};

use super::{Custody, CustodyMessage, MAX_BATCH_BYTES, check_batch_length};
use crate::events::PeerEvent;
use crate::message::Violation;
use crate::message::sync::DiskState;
use crate::store::{Principal, StoreError, StoreReader, VersionKind, Write};
use crate::{Channel, Context, LinkId};

/// Limit on the neighbors that are asked between a disk loss and the next restart.
const MAX_REQUEST_COUNT: usize = 64;
/// Limits on the videos that are read for one answer, and on its edits.
const MAX_VIDEO_COUNT: usize = 16_384;
const MAX_EDIT_COUNT: usize = 64;

#[derive(Default)]
pub(super) struct RecallState {
    has_lost_disk: bool,
    request_count: usize,
    /// The neighbors that await an answer. One job at a time reads for them.
    requesting_links: BTreeSet<LinkId>,
    is_job_running: bool,
}

/// Each link carries at most one request in each direction.
#[derive(Default)]
pub(super) struct RecallLinkState {
    has_sent_request: bool,
    expects_answer: bool,
    has_received_request: bool,
}

/// Lists valid edits of `author`: first those from which the winner is not known to descend, and
/// then the newest.
fn list_authors_edits(
    reader: &dyn StoreReader,
    roles: &RoleTable,
    author: PeerId,
) -> Result<Vec<Edit>, StoreError> {
    let mut candidates = BTreeSet::new();
    for key in reader.list_principal_videos(Principal::Key(author), VideoKey(0), MAX_VIDEO_COUNT)? {
        let (mut parent_ids, mut own_ranks, mut ancestor_id) = (BTreeMap::new(), Vec::new(), None);
        // A corrupt version hides only the later ones of its video.
        let _ = reader.visit_versions(key, &mut |version| {
            let header = &version.header.payload;
            parent_ids.insert(version.rank.id, header.parent);
            if version.kind == VersionKind::Winner {
                ancestor_id = Some(version.rank.id);
            } else if (header.author, header.reapplication) == (author, None)
                && ancestor_id != Some(version.rank.id)
                && roles
                    .check_headers(version.get_headers())
                    .is_valid_if_stored()
            {
                own_ranks.push(version.rank);
            }
            ControlFlow::Continue(())
        });
        while let Some(id) = ancestor_id {
            ancestor_id = parent_ids.remove(&id).flatten();
        }
        for rank in own_ranks {
            let is_ancestor = !parent_ids.contains_key(&rank.id);
            candidates.insert((is_ancestor, Reverse(rank.timestamp_ms), rank.id));
            if candidates.len() > MAX_EDIT_COUNT {
                candidates.pop_last();
            }
        }
    }
    let mut byte_count = 0;
    let edits = (candidates.iter())
        .filter_map(|(.., id)| reader.get_edit(id).ok()?)
        .map(|edit| Edit::clone(&edit))
        .take_while(|edit| {
            byte_count += encode(edit).len();
            byte_count <= MAX_BATCH_BYTES
        });
    Ok(edits.collect())
}

impl Custody {
    /// Asks the neighbor on `link` for this peer's edits, if this peer has lost its disk.
    pub(super) fn send_recall_request(&mut self, context: &mut Context, link: LinkId) {
        self.recall.has_lost_disk |= context.status.disk == DiskState::Replaced;
        if self.recall.has_lost_disk
            && self.recall.request_count < MAX_REQUEST_COUNT
            && context.is_ready()
            && context
                .links
                .get(&link)
                .is_some_and(|state| state.is_ready())
            && let Some(state) = self.get_custody_link(context, link)
            && !std::mem::replace(&mut state.recall.has_sent_request, true)
        {
            state.recall.expects_answer = true;
            self.recall.request_count += 1;
            context.send(link, Channel::Bulk, CustodyMessage::Recall);
        }
    }

    pub(super) fn handle_recall_request(&mut self, context: &mut Context, link: LinkId) {
        if let Some(state) = self.get_custody_link(context, link)
            && !std::mem::replace(&mut state.recall.has_received_request, true)
        {
            self.recall.requesting_links.insert(link);
            self.answer_recall_request(context);
        }
    }

    fn answer_recall_request(&mut self, context: &mut Context) {
        let state = &mut self.recall;
        (state.requesting_links).retain(|link| context.links.contains_key(link));
        if state.is_job_running {
            return;
        }
        let Some(link) = state.requesting_links.pop_first() else {
            return;
        };
        state.is_job_running = true;
        let (reader, roles, author) = (
            context.reader.clone(),
            context.roles.clone(),
            context.links[&link].peer,
        );
        context.spawn_job(
            move || list_authors_edits(&*reader, &roles, author).unwrap_or_default(),
            move |this: &mut Self, context, edits| {
                if !edits.is_empty() && context.links.contains_key(&link) {
                    context.send(link, Channel::Bulk, CustodyMessage::Recalled { edits });
                }
                this.recall.is_job_running = false;
                this.answer_recall_request(context);
            },
        );
    }

    pub(super) fn handle_recalled_edits(
        &mut self,
        context: &mut Context,
        link: LinkId,
        edits: Vec<Edit>,
    ) -> Result<(), Violation> {
        check_batch_length(edits.len())?;
        if !(self.get_custody_link(context, link))
            .is_some_and(|state| std::mem::take(&mut state.recall.expects_answer))
        {
            return Ok(());
        }
        let community = context.community;
        context.spawn_job(
            move || Result::<Vec<_>, _>::from_iter(verify_edits(&community, edits)),
            move |_: &mut Self, context, result| {
                let edits = result.unwrap_or_else(|error| {
                    context.push_event(PeerEvent::ViolationDetected(link, error.into()));
                    Vec::new()
                });
                for edit in edits {
                    if edit.author() == context.peer_id()
                        && context.roles.check_edit(&edit).is_valid_if_stored()
                        && context.catalog.is_accepting_writes()
                        && !matches!(context.reader.get_edit(&edit.id()), Ok(Some(_)))
                    {
                        context.write(Write::Retain { edit: edit.clone() });
                        context.push_event(PeerEvent::OwnEditRecalled(edit));
                    }
                }
            },
        );
        Ok(())
    }
}
