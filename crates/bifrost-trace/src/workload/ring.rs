//! When the ring sends spam, and which of its identities are active.

use std::ops::Range;

use super::WorkloadOptions;

/// The time for which an identity is online before it becomes active.
const STARTUP_MS: u64 = 5000;

impl WorkloadOptions {
    pub(super) fn get_spam_period_ms(&self) -> Range<u64> {
        self.spam_from_s * 1000..self.spam_until_s.unwrap_or(self.duration_s) * 1000
    }

    pub(super) fn count_active_sybils(&self) -> usize {
        self.active_sybil_count.unwrap_or(self.sybil_count)
    }

    /// Returns the number of identities that have been replaced by `t_ms`, in the spam period.
    pub(super) fn count_replaced_sybils(&self, t_ms: u64) -> usize {
        let period = self.get_spam_period_ms();
        ((t_ms - period.start) * self.count_rotation_steps() / (period.end - period.start)) as usize
    }

    /// Returns the time in which the identity with `sybil_index` is online.
    pub(super) fn get_sybil_lifetime_ms(&self, sybil_index: usize) -> Range<u64> {
        let (period, step_count) = (self.get_spam_period_ms(), self.count_rotation_steps());
        let get_replacement_ms = |index: usize| match index as u64 + 1 {
            step if step >= step_count => u64::MAX,
            step => period.start + (step * (period.end - period.start)).div_ceil(step_count),
        };
        let start_ms = (sybil_index.checked_sub(self.count_active_sybils())).map_or(0, |index| {
            get_replacement_ms(index).saturating_sub(STARTUP_MS)
        });
        start_ms..get_replacement_ms(sybil_index)
    }

    fn count_rotation_steps(&self) -> u64 {
        (self.sybil_count - self.count_active_sybils()) as u64 + 1
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Action;
    use crate::workload::generate_trace;

    #[test]
    fn rotating_ring_sends_spam_in_its_period_from_online_identities() {
        let options = WorkloadOptions {
            peer_count: 10,
            catalog_size: 10,
            duration_s: 300,
            sybil_count: 40,
            active_sybil_count: Some(10),
            spam_from_s: 60,
            spam_until_s: Some(240),
            ..Default::default()
        };
        let trace = generate_trace(&options).unwrap();
        let mut are_online: Vec<_> = trace.header.peers.iter().map(|spec| spec.online).collect();
        let mut spam_count = 0;
        for event in trace.events {
            match event.action {
                Action::Start { peer } => are_online[peer] = true,
                Action::Stop { peer, .. } => are_online[peer] = false,
                Action::Edit {
                    peer: peer @ 10.., ..
                } => {
                    assert!(are_online[peer] && (60_000..240_000).contains(&event.t_ms));
                    spam_count += 1;
                }
                _ => {}
            }
        }
        assert!((250..350).contains(&spam_count), "{spam_count} spam edits");
        assert_eq!(
            are_online[10..],
            [[false; 30].as_slice(), &[true; 10]].concat()
        );
    }
}
