//! Active checks: altered records, and the ring's credit.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use rand::seq::IndexedRandom;
use rand::{RngExt, random_range};
use tokio::time::sleep;

use super::Replay;
use crate::client::ApiClient;
use crate::history::Record;

const PROBE_INTERVAL: Duration = Duration::from_secs(1);
const PROBES_PER_CREDIT_QUERY: usize = 10;
const SIGNATURE_BYTES: usize = 64;
/// Number of kinds in [`alter_record`], plus one for the unaltered control.
pub(super) const PROBE_KIND_COUNT: usize = 7;

impl Replay {
    pub(super) async fn probe_periodically(self: Arc<Self>) {
        for index in 1.. {
            sleep(PROBE_INTERVAL * self.options.check_interval_factor.get()).await;
            if self.is_trace_over() {
                return;
            }
            let Some((peer, client)) = self.choose_ready_peer() else {
                continue;
            };
            let replay = self.clone();
            // A peer can stop at any time, so a failed probe means nothing. The control is left
            // for the end: it would carry a record across a partition.
            self.spawn_task(async move {
                let _ = replay
                    .post_probe(peer, &client, 1 + index % (PROBE_KIND_COUNT - 1))
                    .await;
                if index % PROBES_PER_CREDIT_QUERY == 0 {
                    let _ = replay.query_ring_credit(peer, &client).await;
                }
            });
        }
    }

    /// Fetches the record of a random edit from its author, alters it and posts it to `peer`.
    /// `kind` 0 posts it unaltered, which shows that a rejection is due to the alteration.
    pub(super) async fn post_probe(
        &self,
        peer: usize,
        client: &ApiClient,
        kind: usize,
    ) -> Result<()> {
        let submission = (self.submissions.lock().choose(&mut rand::rng()))
            .map(|submission| (submission.author, submission.status.edit_id.clone()));
        let Some((author, edit_id)) = submission else {
            return Ok(());
        };
        let original = self
            .cluster
            .get_client(author)?
            .get_record(&edit_id)
            .await?;
        let decode_id =
            |peer| data_encoding::HEXLOWER.decode(self.cluster.get_peer_id(peer).as_bytes());
        let other_peer = if author == 0 {
            self.sessions.len() - 1
        } else {
            0
        };
        let mut record = original.clone();
        let alteration = alter_record(
            &mut record,
            kind,
            &decode_id(author)?,
            &decode_id(other_peer)?,
        );
        if alteration.is_none() || record != original {
            let status = client.post_record(record).await?.as_u16();
            self.record(Record::Probe {
                peer,
                edit_id,
                alteration,
                status,
            });
        }
        Ok(())
    }

    /// The credits are read one by one, so a report that arrives meanwhile could count twice. The
    /// smaller of two sums is recorded.
    pub(super) async fn query_ring_credit(&self, peer: usize, client: &ApiClient) -> Result<()> {
        let sybil_ids: Vec<_> = (0..self.sessions.len())
            .filter(|&sybil| !self.trace.header.peers[sybil].role.is_honest())
            .map(|sybil| self.cluster.get_peer_id(sybil))
            .filter(|sybil_id| !sybil_id.is_empty())
            .collect();
        if sybil_ids.is_empty() {
            return Ok(());
        }
        let mut sums = [0u64; 2];
        for sum in &mut sums {
            for sybil_id in &sybil_ids {
                *sum = sum.saturating_add(client.get_credit_bytes(sybil_id).await?);
            }
            if *sum == 0 {
                break;
            }
        }
        self.record(Record::RingCredit {
            peer,
            credit_bytes: sums[0].min(sums[1]),
        });
        Ok(())
    }
}

/// Alters `record` without knowing its format, and describes how.
fn alter_record(
    record: &mut Vec<u8>,
    kind: usize,
    author_id: &[u8],
    other_id: &[u8],
) -> Option<String> {
    if kind == 0 || record.is_empty() {
        return None;
    }
    let offset = random_range(0..record.len());
    let author_offset = record
        .windows(author_id.len().max(1))
        .position(|window| window == author_id);
    Some(match (kind, author_offset) {
        (1, Some(start)) if other_id.len() == author_id.len() => {
            record[start..start + other_id.len()].copy_from_slice(other_id);
            format!("replaced the author's id at offset {start}")
        }
        (2, _) => {
            record.truncate(offset);
            format!("truncated to {offset} bytes")
        }
        (3, _) => {
            record.push(rand::random());
            "appended one byte".into()
        }
        // Headers and signatures are a small part of a record, and usually come first.
        (4, _) => {
            let start = offset % (4 * SIGNATURE_BYTES);
            record
                .iter_mut()
                .skip(start)
                .take(SIGNATURE_BYTES)
                .for_each(|byte| *byte = 0);
            format!("zeroed {SIGNATURE_BYTES} bytes at offset {start}")
        }
        _ => {
            let offset = if kind == 5 {
                offset % (4 * SIGNATURE_BYTES)
            } else {
                offset
            };
            let bit = rand::rng().random_range(0..8);
            record[offset] ^= 1 << bit;
            format!("flipped bit {bit} at offset {offset}")
        }
    })
}
