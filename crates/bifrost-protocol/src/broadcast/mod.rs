//! The push of new edits: whole edits to a few random neighbors, their ids to all others, and a
//! pull when an announced edit does not arrive.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bifrost_record::{Edit, EditId, VerifiedEdit};
use rand::seq::SliceRandom;
use serde::{Deserialize, Serialize};

use crate::message::Violation;
use crate::peer::Timer;
use crate::{Acceptance, Channel, LinkId, Peer};

const MAX_SEEN_COUNT: usize = 4096;
const MAX_MISSING_COUNT: usize = 1024;
const PULL_DELAY: Duration = Duration::from_millis(100);

/// Settings of the broadcast.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct BroadcastConfig {
    /// The number of neighbors that get each whole edit.
    pub fanout: usize,
}

impl Default for BroadcastConfig {
    fn default() -> Self {
        Self { fanout: 4 }
    }
}

/// The broadcast's messages.
#[derive(Debug, Serialize, Deserialize)]
pub enum BroadcastMessage {
    Push(Box<Edit>),
    Announcement(EditId),
    Pull(EditId),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum BroadcastTimer {
    Pull(EditId),
}

#[derive(Default)]
pub(crate) struct BroadcastState {
    seen: VecDeque<EditId>,
    announcers: BTreeMap<EditId, Vec<LinkId>>,
}

impl BroadcastState {
    pub fn new(_: &BroadcastConfig) -> Self {
        Self::default()
    }
}

impl Peer {
    pub(crate) fn start_broadcast(&mut self) {}
    pub(crate) fn add_broadcast_link(&mut self, _: LinkId) {}
    pub(crate) fn update_broadcast_link(&mut self, _: LinkId) {}
    pub(crate) fn remove_broadcast_link(&mut self, _: LinkId) {}

    /// Offers `edit` to the catalog and, if it wins, pushes it to the whole network from here.
    pub(crate) fn publish_edit(&mut self, edit: &VerifiedEdit) -> Acceptance {
        self.accept_and_forward(edit, None)
    }

    fn accept_and_forward(&mut self, edit: &VerifiedEdit, source: Option<LinkId>) -> Acceptance {
        let acceptance = self.accept_edit(edit);
        if !matches!(
            acceptance,
            Acceptance::Won { .. } | Acceptance::AlreadyWinner | Acceptance::Superseded { .. }
        ) {
            return acceptance;
        }
        self.broadcast.announcers.remove(&edit.id());
        self.broadcast.seen.push_front(edit.id());
        self.broadcast.seen.truncate(MAX_SEEN_COUNT);
        let mut links = self.list_usable_link_ids();
        links.retain(|link| Some(*link) != source);
        links.shuffle(&mut self.rng);
        for (index, link) in links.into_iter().enumerate() {
            if index < self.config.broadcast.fanout {
                self.send(
                    link,
                    Channel::Datagram,
                    BroadcastMessage::Push(Box::new(Edit::clone(edit))),
                );
            } else {
                self.send(
                    link,
                    Channel::Datagram,
                    BroadcastMessage::Announcement(edit.id()),
                );
            }
        }
        acceptance
    }

    pub(crate) fn handle_broadcast_message(
        &mut self,
        link: LinkId,
        message: BroadcastMessage,
    ) -> Result<(), Violation> {
        match message {
            BroadcastMessage::Push(edit) => {
                if !self
                    .broadcast
                    .seen
                    .contains(&edit.compute_version(&self.community)?.id)
                {
                    let edit = edit.verify(&self.community)?;
                    if let Acceptance::Refused(_) = self.accept_and_forward(&edit, Some(link)) {
                        self.request_role_reconciliation(link);
                    }
                }
            }
            BroadcastMessage::Announcement(id) => {
                if !self.broadcast.seen.contains(&id)
                    && self.broadcast.announcers.len() < MAX_MISSING_COUNT
                {
                    let announcers = self.broadcast.announcers.entry(id).or_default();
                    announcers.insert(0, link);
                    announcers.truncate(4);
                    self.advance_timer(Timer::Broadcast(BroadcastTimer::Pull(id)), PULL_DELAY);
                }
            }
            BroadcastMessage::Pull(id) => {
                if let Ok(Some(edit)) = self.reader.get_edit(&id) {
                    self.send(
                        link,
                        Channel::Datagram,
                        BroadcastMessage::Push(Box::new(Edit::clone(&edit))),
                    );
                }
            }
        }
        Ok(())
    }

    pub(crate) fn handle_broadcast_timer(&mut self, BroadcastTimer::Pull(id): BroadcastTimer) {
        match self.broadcast.announcers.get_mut(&id).and_then(Vec::pop) {
            Some(link) => {
                self.send(link, Channel::Datagram, BroadcastMessage::Pull(id));
                self.set_timer(Timer::Broadcast(BroadcastTimer::Pull(id)), 3 * PULL_DELAY);
            }
            None => drop(self.broadcast.announcers.remove(&id)),
        }
    }
}
