//! Starts the pulls of a syncing peer one round trip early.
//!
//! The first request leaves as soon as a link opens, so its response arrives together with the
//! neighbor's status and roles. Until those permit a pull, the pull is *provisional*: it holds that
//! response unread and does nothing else. The neighbor sent its status first, so a neighbor whose
//! first status is `ready` was ready when it answered.

use std::time::Duration;

use super::pull::{PullId, Scope};
use super::schedule::MAX_PULLS;
use crate::{Context, LinkId};

type Continuation = Box<dyn FnOnce(&mut Context) + Send>;

#[derive(Default)]
pub(super) struct Provisional {
    /// Handles the first response, once that has arrived.
    pub continuation: Option<Continuation>,
}

impl Context {
    /// Starts a provisional pull on the new `link`, if that can save time.
    pub(super) fn start_provisional_pull(&mut self, link: LinkId) {
        let is_useful = !self.is_ready()
            && !self.is_restoring()
            && self.sync.pulls.len() < MAX_PULLS
            && (self.links.get(&link)).is_some_and(|state| state.is_trusted && !state.is_inbound);
        if let Some(state) = self.sync.links.get_mut(&link).filter(|_| is_useful) {
            state.schedule.is_pull_due = false;
            self.start_pull(link, Scope::Catalog, Some(Provisional::default()));
        }
    }

    pub(super) fn is_provisional(&self, id: PullId) -> bool {
        (self.sync.pulls.get(&id)).is_some_and(|pull| pull.provisional.is_some())
    }

    /// Confirms or cancels the provisional pull on `link` if its state allows that. Returns whether
    /// there was one.
    pub(super) fn update_provisional_pull(&mut self, link: LinkId) -> bool {
        let mut ids = self.sync.pulls.keys().copied();
        let Some(id) = ids.find(|id| id.link == link && self.is_provisional(*id)) else {
            return false;
        };
        match self.links.get(&link) {
            Some(state) if state.status.is_none() => {}
            Some(state) if state.is_ready() => self.confirm_pull(id),
            _ => {
                self.remove_pull(id);
                self.request_pull(link);
            }
        }
        true
    }

    fn confirm_pull(&mut self, id: PullId) {
        if self.is_usable_partner(id.link)
            && let Some(pull) = self.sync.pulls.get_mut(&id)
        {
            pull.was_partner_ready = true;
            self.sync.downloader.renew_lease(id, self.now);
            if let Some(continuation) = pull.provisional.take().and_then(|state| state.continuation)
            {
                continuation(self);
            }
            // A running download has one more source.
            self.resume_pulls_after(Duration::ZERO);
        }
    }
}
