//! Building, signing and encoding reports.

use bifrost_record::{CommunityId, Identity, Payload, Signature, Signed, decode, encode};
use bifrost_reputation::{MAX_PAIRS_PER_DIRECTION, ReportDelta, TransferReport};
use proptest::collection::btree_map;
use proptest::prelude::*;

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
    assert!(
        report
            .pairs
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

#[test]
fn delta_of_one_pair_is_small_and_fits_only_its_base() {
    let make_version = |extra_bytes| {
        make_report(
            1,
            (2..2000).map(|partner| {
                (
                    partner,
                    GIGABYTE,
                    if partner == 900 {
                        extra_bytes
                    } else {
                        GIGABYTE
                    },
                )
            }),
        )
    };
    let delta = ReportDelta::compute(&make_version(1), &attach_dummy_signature(make_version(2)));
    assert!(encode(&delta).len() <= 110);
    assert_eq!(delta.apply(&make_version(0)), None);
}

proptest! {
    #[test]
    fn delta_rebuilds_its_target(
        pair_sets in proptest::array::uniform2(btree_map(2..40_usize, (0..3_u64, 0..3_u64), 0..30)),
    ) {
        let [base, target] = pair_sets.map(|pairs| {
            make_report(1, pairs.into_iter().map(|(partner, (sent, received))| (partner, sent, received)))
        });
        let target = attach_dummy_signature(target);
        prop_assert_eq!(ReportDelta::compute(&base, &target).apply(&base), Some(target));
    }
}
