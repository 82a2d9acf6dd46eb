//! Building, signing and encoding reports.

use bifrost_record::{CommunityId, Identity, Payload, Signature, Signed, decode, encode};
use bifrost_reputation::{MAX_PAIRS_PER_DIRECTION, ReportDelta, ReportDigest, TransferReport};
use proptest::collection::btree_map;
use proptest::prelude::*;
use proptest::test_runner::TestRunner;

use crate::{GIGABYTE, make_peer_id, make_report, make_view, record_transfer};

const COMMUNITY: CommunityId = CommunityId([1; 32]);

fn attach_dummy_signature(payload: TransferReport) -> Signed<TransferReport> {
    Signed {
        payload,
        signature: Signature([[7; 32]; 2]),
    }
}

#[test]
fn report_lists_the_largest_pairs_in_each_direction_and_the_full_totals() {
    let mut view = make_view(1, usize::MAX);
    for partner in 1..=3000 {
        record_transfer(&mut view, partner, 3001 - partner as u64, partner as u64);
    }
    let report = view.get_log().build_report();
    report.check_structure().unwrap();
    let expected_partners =
        (1..=MAX_PAIRS_PER_DIRECTION).chain(3001 - MAX_PAIRS_PER_DIRECTION..=3000);
    let (partner_pairs, [run_pair, _header]) = report.pairs.split_last_chunk().unwrap();
    assert_eq!(run_pair.partner, view.get_log().get_log_id());
    assert!(
        partner_pairs
            .iter()
            .map(|pair| pair.partner)
            .eq(expected_partners.map(make_peer_id))
    );
    assert_eq!(report.totals.downloaded_bytes, 3000 * 3001 / 2);

    let mut recovered_view = make_view(2, usize::MAX);
    recovered_view.recover_log(&report);
    assert_eq!(recovered_view.get_log().get_totals(), report.totals);
}

#[test]
fn duplicate_unsorted_self_and_excess_pairs_are_rejected() {
    for partners in [vec![2, 2], vec![3, 2], vec![1], (2..2051).collect()] {
        let report = make_report(1, partners.into_iter().map(|partner| (partner, 1, 1)));
        assert!(report.check_structure().is_err());
    }
}

#[test]
fn changing_any_byte_invalidates_a_report() {
    let identity = Identity::from_seed([3; 32]);
    let report = TransferReport {
        reporter: identity.peer_id(),
        ..make_report(1, [(2, 5, GIGABYTE), (3, 0, 1)])
    };
    let bytes = encode(identity.sign(&COMMUNITY, report).unwrap().as_signed());
    let verify = |bytes: &[u8]| decode::<Signed<TransferReport>>(bytes)?.verify(&COMMUNITY);
    verify(&bytes).unwrap();
    for index in 0..bytes.len() {
        let mut altered_bytes = bytes.clone();
        altered_bytes[index] ^= 1;
        assert!(
            verify(&altered_bytes).is_err(),
            "byte {index} is not covered"
        );
    }
}

/// Spreads the partners over the groups of a digest, as real ids are.
fn spread_partners(mut report: TransferReport) -> Signed<TransferReport> {
    for pair in &mut report.pairs {
        pair.partner.0[0] = pair.partner.0[7].wrapping_mul(101);
    }
    report.pairs.sort_by_key(|pair| pair.partner);
    attach_dummy_signature(report)
}

#[test]
fn delta_of_one_pair_is_a_small_part_of_the_report() {
    let [base, target] = [1, 2].map(|changed_bytes| {
        let get_bytes = |partner| {
            if partner == 900 {
                changed_bytes
            } else {
                GIGABYTE
            }
        };
        let pairs = (2..2000).map(|partner| (partner, GIGABYTE, get_bytes(partner)));
        spread_partners(make_report(1, pairs))
    });
    let digest = ReportDigest::compute(&base.payload);
    let delta = ReportDelta::compute(&digest, &target).unwrap();
    assert!(encode(&digest).len() + encode(&delta).len() < 1000);
    assert_eq!(delta.apply(&base.payload), target);
}

#[test]
fn digest_with_no_group_or_too_many_gives_no_delta() {
    let target = spread_partners(make_report(1, [(2, 1, 1)]));
    for group_count in [0, 257] {
        let digest = decode(&encode(&vec![[0_u8; 2]; group_count])).unwrap();
        assert_eq!(ReportDelta::compute(&digest, &target), None);
    }
}

#[test]
fn delta_rebuilds_its_target_from_any_base() {
    // The hashes of two groups collide once in 65,536 times, so the inputs are fixed.
    let mut runner = TestRunner::deterministic();
    let pair_sets = proptest::array::uniform2(btree_map(2..40_usize, (0..3_u64, 0..3_u64), 0..30));
    let result = runner.run(&pair_sets, |pair_sets| {
        let [base, target] = pair_sets.map(|pairs| {
            let pairs = pairs.into_iter();
            let pairs = pairs.map(|(partner, (sent, received))| (partner, sent, received));
            spread_partners(make_report(1, pairs))
        });
        let delta = ReportDelta::compute(&ReportDigest::compute(&base.payload), &target).unwrap();
        prop_assert_eq!(delta.apply(&base.payload), target);
        Ok(())
    });
    result.unwrap();
}
