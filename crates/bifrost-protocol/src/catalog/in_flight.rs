//! Offering for review the edits that a block or a demotion revoked only because its issuer had not
//! received them.

use bifrost_record::{AuthorityRecord, RevocationCommand, VideoKey};

use crate::Context;
use crate::events::PeerEvent;

/// Limit on the winners that this peer offers after one block or demotion.
const MAX_OFFERED_COUNT: usize = 200;

impl Context {
    /// Renews the limit if the new `record` is a block or a demotion.
    pub(crate) fn expect_in_flight_edits(&mut self, record: &AuthorityRecord) {
        if let Some(RevocationCommand::Block | RevocationCommand::Demotion) =
            record.as_revocation().map(|revocation| revocation.command)
        {
            self.revalidation.in_flight_limit = MAX_OFFERED_COUNT;
        }
    }

    /// Offers the revoked winner of `key`, which is about to be replaced.
    pub(crate) fn offer_in_flight_winner(&mut self, key: VideoKey) {
        if let Some(limit) = self.revalidation.in_flight_limit.checked_sub(1)
            && let Ok(Some(winner)) = self.reader.get_winner(key)
        {
            self.revalidation.in_flight_limit = limit;
            self.run_when_durable(move |peer| peer.push_event(PeerEvent::ReviewNeeded(winner)));
        }
    }
}
