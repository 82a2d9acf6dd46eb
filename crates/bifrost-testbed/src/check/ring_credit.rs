//! The ring's summed credit is at most what the viewer and its honest partners received from it.

use std::collections::BTreeSet;

use super::{Promise, Verdict};
use crate::history::{History, Record};

pub(super) fn check_ring_credit(history: &History, verdict: &mut Verdict) {
    let peer_count = history.run.header.peers.len();
    let mut bytes_from_ring = vec![0u64; peer_count];
    let mut honest_partners = vec![BTreeSet::new(); peer_count];
    for entry in &history.entries {
        match entry.record {
            Record::Transfer {
                peer,
                partner,
                downloaded_bytes,
            } if history.is_honest(peer) => {
                if history.is_honest(partner) {
                    // Either side's log counts: a peer that lost its disk recovers its partners' reports.
                    honest_partners[peer].insert(partner);
                    honest_partners[partner].insert(peer);
                } else {
                    bytes_from_ring[peer] = bytes_from_ring[peer].saturating_add(downloaded_bytes);
                }
            }
            Record::RingCredit { peer, credit_bytes } => {
                verdict.count_check(if credit_bytes > 0 {
                    "ring_views_with_credit"
                } else {
                    "ring_views_without_credit"
                });
                let receivers = honest_partners[peer]
                    .iter()
                    .filter(|&&partner| partner != peer)
                    .chain([&peer]);
                let bound_bytes = receivers
                    .map(|&receiver| bytes_from_ring[receiver])
                    .fold(0, u64::saturating_add);
                if credit_bytes > bound_bytes {
                    let detail = format!(
                        "peer {peer} credits the ring with {credit_bytes} bytes, but it and its honest partners received {bound_bytes}"
                    );
                    verdict.add_violation(
                        Promise::RingBound,
                        "ring_credit_exceeds_uploads",
                        entry.t_us,
                        detail,
                    );
                }
            }
            _ => {}
        }
    }
}
