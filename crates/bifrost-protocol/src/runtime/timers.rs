//! The timers of all components.

use std::time::Duration;

use crate::message::transfers::ReporterKey;
use crate::{
    Context, admission, authoring, authority, broadcast, custody, moderation, overlay, sync,
};

/// A timer of one of the components.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Timer {
    Scheduler,
    Overlay(overlay::OverlayTimer),
    Broadcast(broadcast::BroadcastTimer),
    Sync(sync::SyncTimer),
    Restoration,
    Custody(custody::CustodyTimer),
    Authority(authority::AuthorityTimer),
    Admission(admission::AdmissionTimer),
    Transfers(TransfersTimer),
    Names(NamesTimer),
    Repair,
    Moderation(moderation::ModerationTimer),
    Authoring(authoring::AuthoringTimer),
}

impl Context {
    /// Sets `timer` to fire after `delay`, replacing its earlier deadline.
    pub(crate) fn set_timer(&mut self, timer: Timer, delay: Duration) {
        self.timers.set(timer, self.now + delay);
    }

    /// Sets `timer` to fire after `delay`, unless it is set to fire sooner.
    pub(crate) fn advance_timer(&mut self, timer: Timer, delay: Duration) {
        if self
            .timers
            .get_deadline(timer)
            .is_none_or(|deadline| deadline > self.now + delay)
        {
            self.set_timer(timer, delay);
        }
    }

    pub(crate) fn is_timer_set(&self, timer: Timer) -> bool {
        self.timers.get_deadline(timer).is_some()
    }

    pub(crate) fn cancel_timer(&mut self, timer: Timer) {
        self.timers.cancel(timer);
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum NamesTimer {
    Announce,
    Refresh,
    /// The next request is due, or the outstanding one has timed out.
    Pull,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum TransfersTimer {
    Publish,
    Replicate,
    LookUp,
    AnnounceRelays,
    /// The fetch of this report timed out, or can now be afforded.
    Fetch(ReporterKey),
    /// Removes expired state, and schedules background lookups.
    Refresh,
}
