//! Finds a flood that took place while a moderator's peer was away.
//!
//! The meters of `flows` forget an edit within seconds, and a catch-up brings only winners. So a
//! moderator also counts the fetched winners and their ancestors by the time that they were signed.
//! Their sizes as pushes are unknown, so only the limit on their number applies.

use std::collections::BTreeMap;

use bifrost_record::{PeerId, VerifiedEdit};

use super::distrust::DISTRUST_DURATION;
use super::flow_rate::Mean;
use super::flows::{Flow, MAX_SIGNER_BYTES_PER_SECOND, MIN_SIGNER_EDIT_BYTES};
use crate::Context;

const WINDOW_SECONDS: u64 = 10;
/// Limit on the recorded edits. The oldest are dropped.
const MAX_EDIT_COUNT: usize = 16_384;

/// The flow and the signer of each edit, by its Unix second and the prefix of its id.
#[derive(Default)]
pub(crate) struct MissedEdits {
    edits: BTreeMap<(u64, u64), (Flow, PeerId)>,
    has_new_edits: bool,
}

impl Context {
    /// Records an edit from a catch-up or from the download of skipped versions.
    pub(crate) fn record_missed_edit(&mut self, edit: &VerifiedEdit) {
        let timestamp_ms = edit.header.payload.timestamp_ms;
        if u128::from(self.unix_ms.abs_diff(timestamp_ms)) >= DISTRUST_DURATION.as_millis()
            || !self.config.broadcast.throttle_floods
            || !self.roles.is_moderator(&self.peer_id())
        {
            return;
        }
        let entry = (
            self.classify_edit(edit),
            self.roles.get_provenance(edit).signer,
        );
        let missed = &mut self.flows.missed;
        missed
            .edits
            .insert((timestamp_ms / 1000, edit.id().get_prefix()), entry);
        missed.has_new_edits = true;
        if missed.edits.len() > MAX_EDIT_COUNT {
            missed.edits.pop_first();
        }
    }

    /// Distrusts each invite whose recorded edits exceed its limit in some window.
    pub(crate) fn detect_missed_floods(&mut self) {
        let missed = &mut self.flows.missed;
        let min_second = (self.unix_ms / 1000).saturating_sub(DISTRUST_DURATION.as_secs());
        missed.edits.retain(|(second, _), _| *second >= min_second);
        if !std::mem::take(&mut missed.has_new_edits) {
            return;
        }
        let mut seconds: Vec<_> = missed.edits.keys().map(|(second, _)| *second).collect();
        seconds.dedup();
        for first_second in seconds {
            let (means, edits_per_second) = self.flows.missed.measure_window(first_second);
            for (flow, mean) in means {
                let other_rate = edits_per_second - mean.edits_per_second;
                if let Some(invite) = self.find_flooding_invite(flow, mean, other_rate) {
                    self.distrust_invite(invite);
                    // The same edits must not prolong the distrust.
                    (self.flows.missed.edits).retain(|_, (other, _)| *other != flow);
                }
            }
        }
    }
}

impl MissedEdits {
    /// Returns each flow's rate without the edits beyond their signer's rate, and the rate of all edits.
    fn measure_window(&self, first_second: u64) -> (BTreeMap<Flow, Mean>, f64) {
        let (mut means, mut signer_rates) = (BTreeMap::<Flow, Mean>::new(), BTreeMap::new());
        let (weight, mut edits_per_second) = (1.0 / WINDOW_SECONDS as f64, 0.0);
        let window = (first_second, 0)..(first_second + WINDOW_SECONDS, 0);
        for (_, &(flow, signer)) in self.edits.range(window) {
            edits_per_second += weight;
            let signer_rate = signer_rates.entry(signer).or_insert(0.0);
            *signer_rate += weight * MIN_SIGNER_EDIT_BYTES;
            if *signer_rate <= MAX_SIGNER_BYTES_PER_SECOND {
                let mean = means.entry(flow).or_default();
                mean.edits_per_second += weight;
            }
        }
        (means, edits_per_second)
    }
}
