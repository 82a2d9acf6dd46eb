//! Detects a restore that keeps the disk marker, such as that of a block device.
//!
//! A ready peer increments a sequence number in its store, and gives its neighbors a *stamp* of each
//! durable value. They return it on the next link. A stamp above the stored number proves that the
//! store has gone back. Its tag is a MAC, so no neighbor can forge that proof.

use bifrost_record::{PeerId, decode, encode};
use rand::RngExt;
use serde::{Deserialize, Serialize};

use super::{SyncLink, Synchronizer};
use crate::message::sync::{DiskState, StoreStamp, SyncMessage};
use crate::store::Table;
use crate::{Channel, Context, LinkId};

const SEQUENCE_KEY: &[u8] = b"store_sequence";
const STAMP_KEY_PREFIX: &[u8] = b"stamp";

#[derive(Clone, Copy, Serialize, Deserialize)]
struct StoreSequence {
    /// Replaced after each recovery, which invalidates all earlier stamps.
    secret: [u8; 32],
    number: u64,
}

#[derive(Default)]
pub(super) struct OwnStamps {
    staged: Option<StoreSequence>,
    /// The latest stamp of this process whose number is durable.
    issued: Option<StoreStamp>,
    /// The store's last position when `staged` was written.
    position: Option<u64>,
}

/// The stamps of the neighbor on one link.
#[derive(Default)]
pub(super) struct NeighborStamps {
    unwritten: Option<StoreStamp>,
    has_written: bool,
}

impl StoreSequence {
    fn make_stamp(&self, sequence: u64) -> StoreStamp {
        let hash = blake3::keyed_hash(&self.secret, &sequence.to_le_bytes());
        StoreStamp {
            sequence,
            tag: std::array::from_fn(|index| hash.as_bytes()[index]),
        }
    }
}

/// Members share 4,096 keys, and guests as many others. After a collision, a stamp fails its MAC.
fn make_stamp_key(context: &Context, peer: &PeerId) -> Vec<u8> {
    let is_member = context.roles.is_member(peer);
    [
        STAMP_KEY_PREFIX,
        &[is_member.into(), peer.0[0], peer.0[1] >> 4],
    ]
    .concat()
}

fn read_value<T: Serialize + serde::de::DeserializeOwned>(
    context: &Context,
    key: &[u8],
) -> Option<T> {
    decode(&context.reader.get_metadata(Table::Sync, key).ok()??).ok()
}

impl SyncLink {
    pub(super) fn write_stamp(&mut self, context: &mut Context) {
        if context.catalog.is_accepting_writes()
            && let Some(stamp) = self.stamps.unwritten.take()
        {
            let key = make_stamp_key(context, &self.peer);
            context.write_metadata(Table::Sync, &key, Some(encode(&stamp)));
            self.stamps.has_written = true;
        }
    }
}

impl Synchronizer {
    pub(super) fn load_store_sequence(&mut self, context: &Context) {
        self.stamps.staged = read_value(context, SEQUENCE_KEY);
    }

    /// Issues the next stamp, unless no winner has changed since this process issued one.
    pub(super) fn issue_stamp(&mut self, context: &mut Context) {
        let position = Some(context.reader.get_last_position());
        if context.config.sync.disk_marker.is_none()
            || std::mem::replace(&mut self.stamps.position, position) == position
        {
            return;
        }
        let previous = self
            .stamps
            .staged
            .filter(|_| context.status.disk == DiskState::Intact);
        let sequence = StoreSequence {
            secret: previous.map_or_else(|| context.rng.random(), |previous| previous.secret),
            number: previous.map_or(0, |previous| previous.number + 1),
        };
        self.stamps.staged = Some(sequence);
        context.write_metadata(Table::Sync, SEQUENCE_KEY, Some(encode(&sequence)));
        context.defer_until_durable(move |this: &mut Self, context| {
            let stamp = sequence.make_stamp(sequence.number);
            this.stamps.issued = Some(stamp);
            for link in context.list_link_ids() {
                context.send(link, Channel::Control, SyncMessage::Stamp(stamp));
            }
        });
    }

    /// Exchanges stamps with `peer` on the new `link`.
    pub(super) fn send_stamps(&mut self, context: &mut Context, link: LinkId, peer: PeerId) {
        if let Some(stamp) = read_value(context, &make_stamp_key(context, &peer)) {
            context.send(link, Channel::Control, SyncMessage::StoredStamp(stamp));
        }
        if let Some(stamp) = self.stamps.issued {
            context.send(link, Channel::Control, SyncMessage::Stamp(stamp));
        }
    }

    /// Only a trusted neighbor's first stamp is written at once, so that no neighbor sets the write rate.
    pub(super) fn handle_stamp(&mut self, context: &mut Context, link: LinkId, stamp: StoreStamp) {
        if let Some(state) = self.links.get_mut(&link) {
            state.stamps.unwritten = Some(stamp);
            if !state.stamps.has_written && context.is_trusted(&state.peer) {
                state.write_stamp(context);
            }
        }
    }

    /// Runs periodically while the peer is ready.
    pub(super) fn refresh_stamps(&mut self, context: &mut Context) {
        self.links
            .values_mut()
            .for_each(|state| state.write_stamp(context));
        self.issue_stamp(context);
    }

    pub(super) fn check_stored_stamp(&mut self, context: &mut Context, stamp: StoreStamp) {
        let is_ahead = |own: StoreSequence| {
            stamp.sequence > own.number && own.make_stamp(stamp.sequence) == stamp
        };
        if !context.has_been_ready()
            && context.status.disk == DiskState::Intact
            && self.stamps.staged.is_some_and(is_ahead)
        {
            tracing::warn!(
                "a neighbor has seen a later state of this store, so it counts as restored"
            );
            self.mark_disk_replaced(context);
            self.restart_syncing(context);
            for link in context.list_link_ids() {
                self.send_greeting(context, link);
            }
        }
    }
}
