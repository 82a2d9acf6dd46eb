//! Direct notifications of the modules whose state is still part of the context.

use bifrost_record::{VerifiedEdit, VideoId};

use crate::events::PeerEvent;
use crate::message::routing::SearchTarget;
use crate::{Context, Event, LinkId};

impl Context {
    /// `link` is now in `self.links`. Its status is still unknown.
    pub(crate) fn on_link_opened(&mut self, link: LinkId) {
        self.add_sync_link(link);
        self.push_event(PeerEvent::LinkOpened(link));
    }

    /// The status or the responsiveness of `link` changed.
    pub(crate) fn on_link_changed(&mut self, link: LinkId) {
        self.update_sync_link(link);
        self.push_event(PeerEvent::LinkChanged(link));
    }

    /// `link` is no longer in `self.links`.
    pub(crate) fn on_link_closed(&mut self, link: LinkId) {
        self.scheduler.remove_link(link);
        self.remove_sync_link(link);
        // No component may handle another event while it still knows the link.
        self.events.push_front(PeerEvent::LinkClosed(link));
    }

    /// The peer left the `syncing` state.
    pub(crate) fn on_ready(&mut self) {
        self.emit(Event::Ready);
        self.send_status_to_all();
        self.push_event(PeerEvent::Ready);
    }

    /// The role table changed.
    pub(crate) fn on_roles_changed(&mut self) {
        self.emit(Event::RolesChanged);
        self.update_link_trust();
        self.update_store_archive();
        self.update_read_filter();
        self.apply_roles_to_sync();
        self.push_event(PeerEvent::RolesChanged);
    }

    /// Every edit of `video` is revoked, and its absence is staged.
    pub(crate) fn on_winner_removed(&mut self, video: VideoId) {
        self.push_event(PeerEvent::WinnerRemoved(video));
    }

    /// `edit` is staged as a winner. This runs for every record of a bulk download.
    pub(crate) fn on_winner_staged(&mut self, edit: &VerifiedEdit) {
        let position = self.reader.get_last_position();
        self.push_event(PeerEvent::WinnerStaged(edit.clone(), position));
    }

    pub(crate) fn start_search(&mut self, target: SearchTarget, failure_count: u32) {
        self.push_event(PeerEvent::SearchNeeded(target, failure_count));
    }

    pub(crate) fn request_role_reconciliation(&mut self, link: LinkId) {
        self.push_event(PeerEvent::RoleReconciliationNeeded(link));
    }
}
