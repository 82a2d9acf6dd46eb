//! The part of a pull that transfers and verifies edits.

use bifrost_record::{CommunityId, Edit, VerifiedEdit, VideoKey, decode, verify_edits};

use super::message::{FetchItem, HeldVersion, MAX_EDITS_PER_REQUEST, RangePage, Request, Served};
use super::prefix::{Reference, Salt};
use super::pull::{PullError, PullId, check_response};
use crate::Peer;
use crate::store::{StoreError, StoreReader, WinnerSummary};

/// The expected number of winners in one range request. They usually fit one response.
const WINNERS_PER_RANGE_REQUEST: u128 = 100;
/// How many local winners with one short key are compared with a reference.
const MAX_COMPARED_WINNERS: usize = 4;

impl Peer {
    /// Queues those of `references` whose version is not the local winner.
    pub(super) fn enqueue_missing_references(
        &mut self,
        id: PullId,
        salt: Salt,
        references: Vec<Reference>,
    ) {
        let find_missing = move |reader: &dyn StoreReader| {
            let mut missing = Vec::new();
            for reference in references {
                if list_differing_winners(reader, salt, reference)?.is_some() {
                    missing.push(reference);
                }
            }
            Ok(missing)
        };
        self.run_pull_job(id, find_missing, move |peer, missing| {
            if let Some(pull) = peer.sync.pulls.get_mut(&id) {
                pull.missing.extend(missing);
            }
        });
    }

    pub(super) fn request_missing_edits(&mut self, id: PullId) {
        let Some(pull) = self.sync.pulls.get_mut(&id) else {
            return;
        };
        let salt = pull.salt;
        let count = pull.missing.len().min(MAX_EDITS_PER_REQUEST);
        let references: Vec<_> = pull.missing.drain(..count).collect();
        let describe_winners = move |reader: &dyn StoreReader| {
            let mut items = Vec::new();
            for reference in references {
                let held = match list_differing_winners(reader, salt, reference)?.as_deref() {
                    None => continue,
                    Some([winner]) => reader.get_winner(winner.key).unwrap_or(None),
                    Some(_) => None,
                };
                let item = FetchItem {
                    key: reference.key,
                    held: held.map(|held| HeldVersion::from_edit(salt, &held)),
                };
                items.push((reference, item));
            }
            Ok(items)
        };
        self.run_pull_job(id, describe_winners, move |peer, items| {
            if !items.is_empty() {
                let (references, items) = items.into_iter().unzip();
                peer.request_edits(id, salt, references, items);
            }
        });
    }

    fn request_edits(
        &mut self,
        id: PullId,
        salt: Salt,
        references: Vec<Reference>,
        items: Vec<FetchItem>,
    ) {
        let community = self.community;
        self.send_pull_request(id, Request::Edits { salt, items }, move |peer, payload| {
            let verify = move |_: &dyn StoreReader| {
                let answers: Vec<Served> = decode(&payload)?;
                check_response((1..=references.len()).contains(&answers.len()), "edits")?;
                let unanswered = references[answers.len()..].to_vec();
                let (mut edits, mut ranges) = (Vec::new(), Vec::new());
                for (reference, answer) in references.iter().zip(answers) {
                    match answer {
                        Served::Edit(edit) => edits.push(*edit),
                        Served::NotNewer => {}
                        Served::Ambiguous => ranges.push(reference.key.get_keys()),
                    }
                }
                Ok((verify_batch(&community, edits)?, ranges, unanswered))
            };
            peer.run_pull_job(id, verify, move |peer, (edits, ranges, unanswered)| {
                if let Some(pull) = peer.sync.pulls.get_mut(&id) {
                    pull.fetched.extend(edits);
                    pull.ranges.extend(ranges);
                    pull.missing.extend(unanswered);
                }
            });
            Ok(())
        });
    }

    pub(super) fn request_range(&mut self, id: PullId) {
        let Some(pull) = self.sync.pulls.get_mut(&id) else {
            return;
        };
        let Some((first, end)) = pull.ranges.pop_front().map(|keys| keys.into_inner()) else {
            return;
        };
        let keys_per_winner = u128::MAX / u128::from(pull.remote_video_count.max(1));
        let key_count = keys_per_winner.saturating_mul(WINNERS_PER_RANGE_REQUEST);
        let last = end.min(VideoKey(first.0.saturating_add(key_count)));
        if last < end {
            pull.ranges.push_front(VideoKey(last.0 + 1)..=end);
        }
        let community = self.community;
        self.send_pull_request(id, Request::Range(first..=last), move |peer, payload| {
            let verify = move |_: &dyn StoreReader| {
                let page: RangePage = decode(&payload)?;
                let is_advancing = page.next_key.is_none_or(|key| first < key && key <= last);
                check_response(is_advancing, "range")?;
                Ok((verify_batch(&community, page.edits)?, page.next_key))
            };
            peer.run_pull_job(id, verify, move |peer, (edits, next_key)| {
                if let Some(pull) = peer.sync.pulls.get_mut(&id) {
                    pull.fetched.extend(edits);
                    if let Some(next_key) = next_key {
                        pull.ranges.push_front(next_key..=last);
                    }
                }
            });
            Ok(())
        });
    }
}

/// Lists the local winners with the short key of `reference`, or gives `None` if one is its version.
fn list_differing_winners(
    reader: &dyn StoreReader,
    salt: Salt,
    reference: Reference,
) -> Result<Option<Vec<WinnerSummary>>, StoreError> {
    let winners = reader.list_winners(reference.key.get_keys(), MAX_COMPARED_WINNERS)?;
    let is_different = |winner: &WinnerSummary| salt.hash_id(winner.short_id) != reference.hash;
    Ok(winners.iter().all(is_different).then_some(winners))
}

/// Verifies the edits of one response. One invalid edit makes the whole response a violation.
pub(super) fn verify_batch(
    community: &CommunityId,
    edits: Vec<Edit>,
) -> Result<Vec<VerifiedEdit>, PullError> {
    check_response(edits.len() <= MAX_EDITS_PER_REQUEST, "edits")?;
    let results = verify_edits(community, edits);
    Ok(results.into_iter().collect::<Result<_, _>>()?)
}
