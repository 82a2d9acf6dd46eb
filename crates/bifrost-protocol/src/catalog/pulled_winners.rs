//! The winners that a pull has brought, and that the broadcast has yet to confirm.

use std::collections::VecDeque;

use crate::message::broadcast::Tag;
use crate::{Context, Instant};

/// A winner from a pull, which the broadcast may yet deliver.
pub(crate) struct PulledWinner {
    pub tag: Tag,
    pub previous_position: u64,
    pub deadline: Instant,
}

pub(crate) type PulledWinners = VecDeque<PulledWinner>;

impl Context {
    /// The edit with `tag` was pushed or announced to this peer. Returns whether a pull had
    /// delivered it first, so that no neighbor has learned of it from this peer.
    pub(crate) fn confirm_broadcast(&mut self, tag: Tag) -> bool {
        let winners = &mut self.pulled_winners;
        let winner_count = winners.len();
        winners.retain(|winner| winner.tag != tag);
        winners.len() < winner_count
    }
}
