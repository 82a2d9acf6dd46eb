//! The record of how each edit first reached a peer.

use std::time::Duration;

use bifrost_protocol::Instant;
use bifrost_protocol::broadcast::{BroadcastMessage, Tag};
use bifrost_protocol::message::Message;
use rustc_hash::FxHashMap;
use serde::Serialize;

/// The message that carried an edit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum HopKind {
    ToRoot,
    Push,
    Repair,
    Gossip,
}

/// The arrival of one copy of an edit.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Hop {
    pub source: usize,
    pub kind: HopKind,
    pub sent_at: Instant,
    /// The time until the packet had left the sender's uplink.
    pub uplink_delay: Duration,
    pub received_at: Instant,
    pub size_bytes: usize,
}

/// The first copy of each edit that one peer received.
pub(crate) type HopLog = FxHashMap<Tag, Hop>;

/// Lists the tag, the kind and the encoded length of each copy of an edit in `payload`.
pub(crate) fn list_copies(mut payload: &[u8]) -> Vec<(Tag, HopKind, usize)> {
    let mut copies = Vec::new();
    while let length @ 1.. = payload.len()
        && let Ok(message) = Message::take_from(&mut payload)
    {
        let Message::Broadcast(message) = message else {
            continue;
        };
        let (kind, edit) = match message {
            BroadcastMessage::PushToRoot { edit, .. } => (HopKind::ToRoot, edit),
            BroadcastMessage::Push { edit, .. } => (HopKind::Push, edit),
            BroadcastMessage::Repair { edit, .. } => (HopKind::Repair, edit),
            BroadcastMessage::UnroutedPush(edit) => (HopKind::Gossip, edit),
            _ => continue,
        };
        let tag = Tag::from_signature(&edit.edit.signature);
        copies.push((tag, kind, length - payload.len()));
    }
    copies
}
