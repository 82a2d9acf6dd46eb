//! The part of a pull that transfers and unpacks edits.

use std::ops::RangeInclusive;

use bifrost_record::{CommunityId, RoleTable, VerifiedEdit, VideoKey, decode};

use super::message::{
    EditPage, FetchItem, HeldVersion, MAX_EDITS_PER_REQUEST, RangePage, Request, Served,
    find_generation,
};
use super::prefix::{Reference, Salt};
use super::pull::{PullId, check_response};
use super::revert_text::restore_text;
use super::sources::Work;
use super::verification::{Delivery, UnpackedResponse};
use crate::Peer;
use crate::message::Violation;
use crate::store::{StoreError, StoreReader, WinnerSummary};

/// The expected number of winners in one range request. They usually fit one response.
const WINNERS_PER_RANGE_REQUEST: usize = 112;
/// How many local winners with one short key are compared with a reference.
const MAX_COMPARED_WINNERS: usize = 4;
/// The edits in one request. At 200 bytes each, it holds a 20 Mbit/s link for 10 ms.
const EDITS_PER_REQUEST: usize = 192;
/// A request for at least this many edits is worth a further round with the partner.
const MIN_BULK_COUNT: usize = 64;

/// A version to be fetched, and the local winner that it would replace.
struct MissingVersion {
    reference: Reference,
    base: Option<VerifiedEdit>,
}

impl Peer {
    /// Starts to fetch some of the queued work.
    pub(super) fn start_transfer(&mut self, id: PullId) {
        let Some(pull) = self.sync.pulls.get_mut(&id) else {
            return;
        };
        let Some((first, end)) = pull.ranges.pop_front().map(RangeInclusive::into_inner) else {
            return self.find_bases(id);
        };
        let keys_per_winner = u128::MAX / u128::from(pull.remote_video_count.max(1));
        let key_count = keys_per_winner
            .saturating_mul(pull.sources.scale_request(WINNERS_PER_RANGE_REQUEST) as u128);
        let last = end.min(VideoKey(first.0.saturating_add(key_count)));
        if last < end {
            pull.ranges.push_front(VideoKey(last.0 + 1)..=end);
        }
        let expected_count = ((last.0 - first.0) / keys_per_winner) as usize;
        let source = self.choose_source(id, expected_count >= MIN_BULK_COUNT);
        let (request, work) = (Request::Range(first..=last), Work::Range(first..=last));
        self.send_transfer_request(id, source, request, work, move |peer, payload| {
            peer.enqueue_verification(id, source, move |_| {
                unpack_range(&payload, first..=last, expected_count)
            });
        });
    }

    /// Reads the local winners for the next references, then requests those that differ. Reading
    /// this late skips what the push or another pull has delivered since the listing.
    fn find_bases(&mut self, id: PullId) {
        let Some(pull) = self.sync.pulls.get_mut(&id) else {
            return;
        };
        let salt = pull.salt;
        let count = pull
            .references
            .len()
            .min(pull.sources.scale_request(EDITS_PER_REQUEST));
        let references: Vec<_> = pull.references.drain(..count).collect();
        self.run_pull_job(
            id,
            move |reader| list_missing_versions(reader, salt, &references),
            move |peer, missing| {
                peer.request_edits(id, salt, missing?);
                Ok(())
            },
        );
    }

    fn request_edits(&mut self, id: PullId, salt: Salt, mut missing: Vec<MissingVersion>) {
        let Some(pull) = self.sync.pulls.get_mut(&id).filter(|_| !missing.is_empty()) else {
            return;
        };
        for version in &mut missing {
            (version.base).take_if(|_| pull.whole_keys.remove(&version.reference.key));
        }
        let references: Vec<_> = missing.iter().map(|version| version.reference).collect();
        let source = self.choose_source(id, missing.len() >= MIN_BULK_COUNT);
        let describe = |version: &MissingVersion| FetchItem {
            key: version.reference.key,
            held: (version.base.as_ref()).map(|base| HeldVersion::from_edit(salt, base)),
        };
        let items = missing.iter().map(describe).collect();
        let (request, work) = (Request::Edits { salt, items }, Work::References(references));
        let (community, reader) = (self.community, self.reader.clone());
        self.send_transfer_request(id, source, request, work, move |peer, payload| {
            if let Some(pull) = peer.sync.pulls.get_mut(&id) {
                pull.bytes_per_edit = payload.len() / missing.len();
            }
            peer.enqueue_verification(id, source, move |roles| {
                unpack_answers(&community, &*reader, roles, &payload, &missing)
            });
        });
    }
}

fn list_missing_versions(
    reader: &dyn StoreReader,
    salt: Salt,
    references: &[Reference],
) -> Result<Vec<MissingVersion>, StoreError> {
    let mut missing = Vec::new();
    for reference in references {
        let winners = reader.list_winners(reference.key.get_keys(), MAX_COMPARED_WINNERS)?;
        let is_different = |own: &WinnerSummary| salt.hash_id(own.short_id) != reference.hash;
        if winners.iter().all(is_different) {
            let sole_winner = winners.first().filter(|_| winners.len() == 1);
            missing.push((*reference, sole_winner.map(|winner| winner.key)));
        }
    }
    let keys: Vec<_> = missing.iter().filter_map(|(_, key)| *key).collect();
    reader.prefetch_winners(&keys);
    let read_base = |(reference, key): (Reference, Option<VideoKey>)| MissingVersion {
        reference,
        // Without a readable base, the whole edit is fetched.
        base: key.and_then(|key| reader.get_winner(key).ok()?),
    };
    Ok(missing.into_iter().map(read_base).collect())
}

/// Unpacks the response to a request for `missing`. What cannot be unpacked is requested as a range.
fn unpack_answers(
    community: &CommunityId,
    reader: &dyn StoreReader,
    roles: &RoleTable,
    payload: &[u8],
    missing: &[MissingVersion],
) -> Result<UnpackedResponse, Violation> {
    let EditPage {
        answers,
        generations: served_generations,
    } = decode(payload)?;
    check_response((1..=missing.len()).contains(&answers.len()), "edits")?;
    let unanswered = missing[answers.len()..].iter();
    let mut delivery = Delivery {
        expected_count: answers.len(),
        references: unanswered.map(|version| version.reference).collect(),
        ..Delivery::default()
    };
    let (mut edits, mut short_keys) = (Vec::new(), Vec::new());
    let mut generations = Vec::new();
    for (index, (version, answer)) in missing.iter().zip(answers).enumerate() {
        let generation = find_generation(&served_generations, index);
        let edit = match answer {
            Served::NotNewer => {
                if let (Some(base), Some(generation)) = (&version.base, generation)
                    && generation > base.generation()
                {
                    delivery.edits.push(base.with_generation(generation));
                }
                continue;
            }
            Served::Ambiguous => None,
            Served::Whole(packed) => packed.unpack(community, None, roles),
            Served::Revert { edit, is_delta } => {
                check_response(version.base.is_some(), "edits")?;
                let edit =
                    edit.unpack(community, version.base.as_ref().filter(|_| is_delta), roles);
                let Some(edit) = edit.and_then(|edit| restore_text(reader, edit)) else {
                    delivery.expected_count -= 1;
                    delivery.whole_references.push(version.reference);
                    continue;
                };
                delivery.delta_count += 1;
                Some(edit)
            }
            Served::Delta(packed) => {
                delivery.delta_count += 1;
                packed.unpack(community, version.base.as_ref(), roles)
            }
        };
        match edit {
            Some(edit) => {
                generations.extend(generation.map(|generation| (edits.len() as u16, generation)));
                edits.push(edit);
                short_keys.push(version.reference.key);
            }
            None => delivery.ranges.push(version.reference.key.get_keys()),
        }
    }
    Ok(UnpackedResponse {
        edits,
        generations,
        short_keys,
        delivery,
    })
}

/// Decodes the response to a request for the range `keys`, which has about `expected_count` winners.
fn unpack_range(
    payload: &[u8],
    keys: RangeInclusive<VideoKey>,
    expected_count: usize,
) -> Result<UnpackedResponse, Violation> {
    let page = RangePage::from_bytes(payload)?;
    let (first, last) = keys.into_inner();
    let is_advancing = page.next_key.is_none_or(|key| first < key && key <= last);
    check_response(
        is_advancing && page.edits.len() <= MAX_EDITS_PER_REQUEST,
        "range",
    )?;
    Ok(UnpackedResponse {
        edits: page.edits,
        generations: page.generations,
        short_keys: Vec::new(),
        delivery: Delivery {
            expected_count: page.next_key.map_or(expected_count, |_| 0),
            ranges: page.next_key.map(|key| key..=last).into_iter().collect(),
            ..Delivery::default()
        },
    })
}
