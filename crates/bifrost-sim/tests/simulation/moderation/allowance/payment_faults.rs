//! A member's transfer log under random transfers, payments, crashes, wipes and restores.

use bifrost_protocol::store::Table;
use bifrost_record::{Signed, decode};
use bifrost_reputation::{Counters, TransferReport};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::payments::{GUEST, MEMBER_COUNT, start_without_allowance};
use super::*;

const MEMBER: usize = 1;

/// The uploaded, downloaded and spent bytes.
type Totals = [u64; 3];

fn convert_counters(counters: Counters) -> Totals {
    [
        counters.uploaded_bytes,
        counters.downloaded_bytes,
        counters.spent_bytes,
    ]
}

fn merge_maxima(left: Totals, right: Totals) -> Totals {
    std::array::from_fn(|index| left[index].max(right[index]))
}

fn get_logged_totals(simulation: &Simulation) -> Totals {
    convert_counters(
        simulation
            .get_peer(MEMBER)
            .get_reputation()
            .get_log()
            .get_totals(),
    )
}

fn list_other_peers() -> impl Iterator<Item = usize> {
    (0..=GUEST).filter(|&index| index != MEMBER)
}

/// Returns the highest totals in the other peers' copies of the member's report.
fn read_replicated_totals(simulation: &Simulation) -> Totals {
    let key = simulation.get_peer_id(MEMBER).0;
    list_other_peers()
        .filter_map(|index| {
            simulation
                .get_store(index)
                .get_metadata(Table::TransferReports, &key)
                .unwrap()
        })
        .map(|bytes| {
            convert_counters(
                decode::<Signed<TransferReport>>(&bytes)
                    .unwrap()
                    .payload
                    .totals,
            )
        })
        .fold([0; 3], merge_maxima)
}

fn run_random_faults(seed: u64) {
    let (mut simulation, mut rng) = (
        start_without_allowance(seed),
        ChaCha8Rng::seed_from_u64(seed),
    );
    simulation.set_jitter(Duration::from_millis(rng.random_range(0..100)));
    let (mut min_totals, mut max_totals): (Totals, Totals) = Default::default();
    let mut backups = vec![(simulation.take_snapshot(MEMBER), min_totals)];
    for step in 0..60 {
        let other = rng.random_range(2..MEMBER_COUNT);
        match rng.random_range(0..14) {
            kind @ 0..=4 => {
                let (index, byte_count) = (kind % 2, rng.random_range(1..10 * PRICE_BYTES));
                let (uploader, recipient) = [(MEMBER, 0), (GUEST, MEMBER)][index];
                record_upload(&mut simulation, uploader, recipient, byte_count);
                min_totals[index] += byte_count;
                max_totals[index] += byte_count;
            }
            5 | 6 => {
                let title = format!("Edit {step}");
                submit_edit(&mut simulation, GUEST, step, &title);
                simulation.run_for(seconds(3));
                min_totals[2] += count_shown(&simulation, &title) as u64 * PRICE_BYTES;
                max_totals[2] += PRICE_BYTES;
            }
            7 => simulation.kill(MEMBER),
            8 => {
                let totals = get_logged_totals(&simulation);
                simulation.run_for(seconds(1));
                backups.push((simulation.take_snapshot(MEMBER), totals));
            }
            9 => {
                simulation.wipe(MEMBER);
                simulation.run_for(seconds(1));
                min_totals = read_replicated_totals(&simulation);
            }
            10 => {
                let (snapshot, totals) = &backups[rng.random_range(0..backups.len())];
                simulation.restore(MEMBER, snapshot);
                simulation.run_for(seconds(1));
                min_totals = merge_maxima(*totals, read_replicated_totals(&simulation));
            }
            11 if rng.random() => {
                simulation.partition(&[vec![MEMBER], list_other_peers().collect()])
            }
            11 => simulation.heal(),
            _ if simulation.is_running(other) => simulation.stop(other),
            _ => simulation.start(other),
        }
        if !simulation.is_running(MEMBER) {
            simulation.start(MEMBER);
        }
        simulation.run_for(seconds([1, 1, 5, 40][rng.random_range(0..4)]));
        let totals = get_logged_totals(&simulation);
        assert_eq!(
            merge_maxima(totals, max_totals),
            max_totals,
            "seed {seed} counts bytes twice"
        );
    }
    simulation.heal();
    for index in list_other_peers() {
        if !simulation.is_running(index) {
            simulation.start(index);
        }
    }
    // This covers the longest interval between two versions, and a renewal of the replicas.
    simulation.run_for(seconds(4000));
    let totals = get_logged_totals(&simulation);
    assert_eq!(
        merge_maxima(totals, max_totals),
        max_totals,
        "seed {seed} counts bytes twice"
    );
    assert_eq!(
        merge_maxima(totals, min_totals),
        totals,
        "seed {seed} loses bytes"
    );
}

#[test]
fn log_keeps_what_a_disk_or_replica_held_and_counts_no_byte_twice() {
    (0..40).for_each(run_random_faults);
}
