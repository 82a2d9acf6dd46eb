//! Verifies a pull's responses no faster than the store takes their edits.
//!
//! A response is about a quarter of the size of its decoded edits, so the backlog waits here.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::sync::Arc;

use bifrost_record::{KeyCache, RoleTable, Validity, VerifiedEdit, VideoKey};

use super::prefix::Reference;
use super::pull::{PullError, PullId};
use crate::message::Violation;
use crate::store::StoreReader;
use crate::{LinkId, Peer};

/// Limit on one pull's verification jobs. This many verify faster than the store writes.
const MAX_JOB_COUNT: usize = 8;
/// No job starts while this many verified edits wait for the store.
const MAX_FETCHED_COUNT: usize = 512;

type Verifier = Box<dyn FnOnce(&RoleTable, &KeyCache) -> Result<Delivery, Violation> + Send>;

/// The responses that are received and not yet verified. Each is a step of its pull.
#[derive(Default)]
pub(super) struct VerificationQueue {
    waiting: VecDeque<(LinkId, Verifier)>,
    job_count: usize,
    keys: Arc<KeyCache>,
}

/// The verified content of one response.
#[derive(Default)]
pub(super) struct Delivery {
    pub edits: Vec<VerifiedEdit>,
    /// About how many edits the response should have had.
    pub expected_count: usize,
    /// Versions that did not fit the response.
    pub references: Vec<Reference>,
    /// Keys that did not fit the response, or must be sent in a form that needs no reference.
    pub ranges: Vec<RangeInclusive<VideoKey>>,
    pub delta_count: usize,
}

impl VerificationQueue {
    pub fn count_responses(&self) -> usize {
        self.waiting.len() + self.job_count
    }
}

impl Peer {
    /// Queues `verify`, which checks a response from `source`.
    pub(super) fn enqueue_verification(
        &mut self,
        id: PullId,
        source: LinkId,
        verify: impl FnOnce(&RoleTable, &KeyCache) -> Result<Delivery, Violation> + Send + 'static,
    ) {
        if let Some(pull) = self.sync.pulls.get_mut(&id) {
            pull.step_count += 1;
            (pull.verification.waiting).push_back((source, Box::new(verify)));
        }
    }

    /// Starts as many of the queued verifications as the limits allow.
    pub(super) fn start_verifications(&mut self, id: PullId) {
        while let Some(pull) = self.sync.pulls.get_mut(&id)
            && pull.verification.job_count < MAX_JOB_COUNT
            && pull.fetched.len() < MAX_FETCHED_COUNT
            && let Some((source, verify)) = pull.verification.waiting.pop_front()
        {
            // The job takes over the step.
            pull.step_count -= 1;
            pull.verification.job_count += 1;
            let keys = pull.verification.keys.clone();
            self.start_verification(id, source, verify, keys);
        }
    }

    /// Runs `verify` in a job, and adds its result to the pull.
    fn start_verification(
        &mut self,
        id: PullId,
        source: LinkId,
        verify: Verifier,
        keys: Arc<KeyCache>,
    ) {
        let roles = self.roles.clone();
        let compute = move |_: &dyn StoreReader| {
            let mut delivery = verify(&roles, &keys)?;
            // Refusals count against the partner, which the next round asks for these videos.
            if source != id.link {
                (delivery.edits).retain(|edit| roles.check_edit(edit) == Validity::Valid);
            }
            Ok(delivery)
        };
        self.run_pull_job(id, compute, move |peer, result| {
            let delivery = match result {
                Ok(delivery) => delivery,
                Err(violation) if source == id.link => return Err(PullError::Violation(violation)),
                Err(violation) => {
                    peer.ban_neighbor(source, &violation);
                    Delivery::default()
                }
            };
            peer.metrics
                .add("pulled_deltas", "verified", delivery.delta_count);
            if let Some(pull) = peer.sync.pulls.get_mut(&id) {
                pull.verification.job_count -= 1;
                if source != id.link && delivery.edits.len() < delivery.expected_count / 2 {
                    pull.sources.exclude_source(source);
                }
                pull.fetched.extend(delivery.edits);
                pull.references.extend(delivery.references);
                for keys in delivery.ranges {
                    pull.ranges.push_front(keys);
                }
            }
            Ok(())
        });
    }
}
