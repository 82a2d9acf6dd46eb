//! Catalogs that differ although their additive fingerprints are equal.

use std::collections::BTreeMap;

use bifrost_protocol::store::WinnerSummary;
use bifrost_record::VideoId;

use super::*;

/// A tree of this height over the videos cancels `LEVEL_BITS` per level, and 24 bits at the root.
const TREE_HEIGHT: u32 = 9;
const LEVEL_BITS: u32 = 13;
const VERSIONS_PER_VIDEO: u64 = 100;
const MAX_LIST_LENGTH: usize = 1 << 14;

/// A sum of differences of ids, and the indexes of its two parts in the lists below.
type Candidate = (u128, usize, usize);

/// A node of Wagner's generalized birthday algorithm.
enum Node {
    Video(Vec<VerifiedEdit>),
    Join(Box<[(Node, Vec<Candidate>); 2]>),
}

/// Returns sums over `videos` whose low bits are zero.
fn list_candidates(simulation: &Simulation, videos: &[VideoId]) -> (Node, Vec<Candidate>) {
    let height = videos.len().ilog2();
    if height == 0 {
        let sign_version = |offset_ms| {
            let (video, body) = (videos[0], make_body("Chosen"));
            let (community, time) = (simulation.get_community(), START_UNIX_MS + offset_ms);
            let author = simulation.get_identity(1);
            (author.sign_edit(
                &community,
                video,
                None,
                EditKind::Ordinary,
                body,
                simulation.get_signing_context(1, time),
            ))
            .unwrap()
        };
        let edits: Vec<_> = (0..VERSIONS_PER_VIDEO).map(sign_version).collect();
        let get_id = |index: usize| WinnerSummary::from_edit(&edits[index]).short_id;
        let pairs = (0..edits.len().pow(2)).map(|index| (index / edits.len(), index % edits.len()));
        let differences = (pairs.filter(|(left, right)| left != right))
            .map(|(left, right)| (get_id(left).wrapping_sub(get_id(right)), left, right))
            .collect();
        return (Node::Video(edits), differences);
    }
    let halves = <[_; 2]>::from(videos.split_at(videos.len() / 2))
        .map(|videos| list_candidates(simulation, videos));
    let mask = match height {
        TREE_HEIGHT => u128::MAX,
        _ => (1 << (height * LEVEL_BITS)) - 1,
    };
    let mut right_indexes = BTreeMap::<u128, Vec<usize>>::new();
    for (index, (sum, ..)) in halves[1].1.iter().enumerate() {
        right_indexes
            .entry(sum.wrapping_neg() & mask)
            .or_default()
            .push(index);
    }
    let mut candidates = Vec::new();
    for (left, (sum, ..)) in halves[0].1.iter().enumerate() {
        for &right in right_indexes.get(&(sum & mask)).into_iter().flatten() {
            candidates.push((sum.wrapping_add(halves[1].1[right].0), left, right));
        }
    }
    candidates.truncate(MAX_LIST_LENGTH);
    (Node::Join(Box::new(halves)), candidates)
}

/// Lists the two versions of each video that `candidate` chooses.
fn list_pairs(node: &Node, (_, left, right): Candidate) -> Vec<(VerifiedEdit, VerifiedEdit)> {
    match node {
        Node::Video(edits) => vec![(edits[left].clone(), edits[right].clone())],
        Node::Join(halves) => (halves.iter().zip([left, right]))
            .flat_map(|((node, candidates), index)| list_pairs(node, candidates[index]))
            .collect(),
    }
}

#[test]
fn catalogs_with_equal_fingerprints_converge() {
    let mut simulation = start_community(SimulationConfig::with_members(1, 2));
    // Reconciliation compares the children of the root, so all videos are in the first child.
    let videos = (0..)
        .map(make_video)
        .filter(|video| video.compute_key().0 >> 124 == 0);
    let videos: Vec<_> = videos.take(1 << TREE_HEIGHT).collect();
    let (root, solutions) = list_candidates(&simulation, &videos);
    let pairs = list_pairs(&root, solutions[0]);
    let (first_edits, second_edits): (Vec<_>, Vec<_>) = pairs.iter().cloned().unzip();
    write_winners(&simulation, 0, &first_edits);
    write_winners(&simulation, 1, &second_edits);
    let [first, second] = [0, 1].map(|index| simulation.get_store(index).get_fingerprint(4, 0));
    assert_eq!((first, first.count), (second, 1 << TREE_HEIGHT));
    simulation.wait_until(seconds(600), "equal winners", |simulation| {
        pairs.iter().all(|(first, second)| {
            let winner = std::cmp::max_by_key(first, second, |edit| *edit.rank());
            simulation.is_showing(0, winner) && simulation.is_showing(1, winner)
        })
    });
    assert!(
        simulation.get_counter(0, "sync_fingerprint_collisions", "catalog")
            + simulation.get_counter(1, "sync_fingerprint_collisions", "catalog")
            > 0
    );
}
