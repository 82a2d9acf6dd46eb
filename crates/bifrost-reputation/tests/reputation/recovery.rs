//! Merging a log with its own reports.

use bifrost_record::Payload;
use bifrost_reputation::{Counters, Reputation, TransferReport};

use crate::{make_peer_id, make_view, record_transfer};

fn get_counters(view: &Reputation) -> Counters {
    view.get_log().get_counters(&make_peer_id(1))
}

/// Returns the report of the run `run_id`, which recovers `base` and downloads `downloaded_bytes`.
fn extend_report(
    base: Option<&TransferReport>,
    run_id: u32,
    downloaded_bytes: u64,
) -> TransferReport {
    let mut view = make_view(run_id, usize::MAX);
    base.inspect(|base| drop(view.recover_log(base)));
    record_transfer(&mut view, 1, 0, downloaded_bytes);
    view.get_log().build_report()
}

#[test]
fn reports_in_any_order_keep_the_transfers_and_payments_of_the_current_run() {
    let older = extend_report(None, 1, 10_000);
    let newer = extend_report(Some(&older), 2, 900);
    for reports in [[&older, &newer, &older], [&newer, &older, &newer]] {
        let mut view = make_view(3, usize::MAX);
        record_transfer(&mut view, 1, 0, 800);
        assert!(view.spend_bytes(&make_peer_id(1), 50));
        for report in reports {
            view.recover_log(report);
        }
        let counters = get_counters(&view);
        assert_eq!(
            (counters.downloaded_bytes, counters.spent_bytes),
            (11_700, 50)
        );
    }
}

#[test]
fn run_whose_clock_is_behind_stays_on_top_of_a_report_with_many_runs() {
    let mut report = extend_report(None, 1, 100);
    for run_id in 2..=100 {
        report = extend_report(Some(&report), run_id, 100);
    }
    let mut view = make_view(101, usize::MAX);
    record_transfer(&mut view, 1, 0, 7);
    view.recover_log(&report);
    view.recover_log(&report);
    assert_eq!(get_counters(&view).downloaded_bytes, 10_007);
}

#[test]
fn higher_counters_without_all_bytes_of_a_run_are_no_successor() {
    let [partial, complete] = [100, 109].map(|bytes| extend_report(None, 1, bytes));
    assert!(complete.is_successor_of(&partial));
    assert!(!extend_report(Some(&partial), 2, 50).is_successor_of(&complete));
    assert!(!extend_report(None, 2, 500).is_successor_of(&complete));
    assert!(extend_report(Some(&complete), 2, 50).is_successor_of(&complete));
}

#[test]
fn reports_of_two_lost_disks_are_added() {
    let mut view = make_view(3, usize::MAX);
    view.recover_log(&extend_report(None, 1, 100));
    view.recover_log(&extend_report(None, 2, 30));
    assert_eq!(get_counters(&view).downloaded_bytes, 130);
}

#[test]
fn report_whose_runs_explain_all_its_bytes_includes_no_other_report() {
    let mut report = extend_report(None, 2, 100);
    for run_id in 3..=20 {
        report = extend_report(Some(&report), run_id, 100);
    }
    assert!(!report.is_successor_of(&extend_report(None, 1, 1000)));
    assert!(report.is_successor_of(&extend_report(None, 2, 100)));
}

#[test]
fn missed_report_outlives_many_larger_runs() {
    let mut report = extend_report(None, 2, 100);
    for run_id in 3..=20 {
        report = extend_report(Some(&report), run_id, 100);
    }
    assert!(!report.is_successor_of(&extend_report(None, 1, 50)),);
}

#[test]
fn reports_of_two_disks_with_equally_many_bytes_have_different_versions() {
    let [first, second] = [1, 2].map(|run_id| extend_report(None, run_id, 100));
    assert_ne!(first.get_version(), second.get_version());
}

#[test]
fn report_without_space_for_all_subtotals_counts_no_byte_twice() {
    const PARTNER_COUNT: usize = 1000;
    let mut reports: Vec<TransferReport> = Vec::new();
    for disk_count in 1..=8 {
        let mut view = make_view(disk_count, usize::MAX);
        (1..=PARTNER_COUNT).for_each(|partner| record_transfer(&mut view, partner, 0, 1));
        // Every other disk gets only the last report.
        let report_count = if disk_count % 2 == 0 {
            reports.len()
        } else {
            1
        };
        for report in reports.iter().rev().take(report_count) {
            view.recover_log(report);
        }
        let report = view.get_log().build_report();
        report.check_structure().unwrap();
        assert!(
            reports
                .iter()
                .all(|earlier| report.is_successor_of(earlier))
        );
        let expected_bytes = u64::from(disk_count);
        assert!(
            (view.get_log().iter_pairs())
                .all(|pair| pair.counters.downloaded_bytes == expected_bytes)
        );
        assert_eq!(
            report.totals.downloaded_bytes,
            expected_bytes * PARTNER_COUNT as u64
        );
        reports.push(report);
    }
}

#[test]
fn subtotals_carry_no_flow() {
    let mut report = extend_report(Some(&extend_report(None, 1, 100)), 2, 100);
    report.reporter = make_peer_id(2);
    let mut view = make_view(3, usize::MAX);
    record_transfer(&mut view, 2, 0, 400);
    view.insert_report(&report);
    assert_eq!(
        view.rank_by_credit(10, |_| true),
        [(make_peer_id(1), 200), (make_peer_id(2), 200)]
    );
}
