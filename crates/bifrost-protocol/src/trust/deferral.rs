//! The flooding invites whose edits this peer fetches only once their flood has ended.
//!
//! Meanwhile it fetches a *sample* of them. All peers select the same sample, so it spreads like
//! any pulled edit, and gives each peer signed evidence of the flood's current rate.

use std::collections::BTreeMap;
use std::time::Duration;

use bifrost_record::{InviteId, VerifiedEdit};

use crate::Instant;

/// One edit in this many is in the sample. At 5,000 rewrites a minute, the sample is under half of
/// the traffic of the expected workload.
pub(crate) const SAMPLING_INTERVAL: u8 = 128;
/// A deferral ends this long after the last evidence. At 20 edits a second, the sample has a gap
/// of this length about once an hour.
const DEFERRAL_DURATION: Duration = Duration::from_secs(40);
/// An older edit is no evidence, so fetching the backlog starts no further deferral.
const MAX_EVIDENCE_AGE: Duration = Duration::from_secs(30);

/// When the deferral of each invite ends.
#[derive(Default)]
pub(crate) struct Deferrals(BTreeMap<InviteId, Instant>);

pub(crate) fn is_in_flood_sample(edit: &VerifiedEdit) -> bool {
    edit.id().0[0].is_multiple_of(SAMPLING_INTERVAL)
}

impl Deferrals {
    /// Records that an edit, signed `age` ago, has left the rate of `invite` above its limit.
    pub fn record_evidence(&mut self, now: Instant, invite: InviteId, age: Duration) {
        if age < MAX_EVIDENCE_AGE {
            self.0.retain(|_, end| now < *end);
            self.0.insert(invite, now + DEFERRAL_DURATION);
        }
    }

    pub fn list_invites(&self, now: Instant) -> impl Iterator<Item = InviteId> {
        (self.0.iter()).filter_map(move |(invite, end)| (now < *end).then_some(*invite))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn old_edits_do_not_prolong_a_deferral() {
        let (mut deferrals, invite) = (Deferrals::default(), InviteId(Default::default()));
        deferrals.record_evidence(Instant(0), invite, Duration::ZERO);
        let later = Instant(0) + MAX_EVIDENCE_AGE;
        deferrals.record_evidence(later, invite, MAX_EVIDENCE_AGE);
        assert!(deferrals.list_invites(later).eq([invite]));
        assert_eq!(
            deferrals
                .list_invites(Instant(0) + DEFERRAL_DURATION)
                .count(),
            0
        );
    }
}
