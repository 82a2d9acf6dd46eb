//! A member's transfer log under random transfers, payments, crashes, wipes and restores.

use bifrost_protocol::store::Table;
use bifrost_record::{PeerId, Signed, decode};
use bifrost_reputation::{Counters, Transfer, TransferReport};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::payments::{GUEST, MEMBER_COUNT, start_without_allowance};
use super::*;

const MEMBER: usize = 1;
const COMMON_PARTNER: PeerId = PeerId([9; 32]);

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

/// Returns the other peers' copies of the member's report.
fn read_replicas(simulation: &Simulation) -> impl Iterator<Item = TransferReport> {
    let key = simulation.get_peer_id(MEMBER).0;
    list_other_peers()
        .filter_map(move |index| {
            (simulation
                .get_store(index)
                .get_metadata(Table::TransferReports, &key))
            .unwrap()
        })
        .map(|bytes| decode::<Signed<TransferReport>>(&bytes).unwrap().payload)
}

fn read_replicated_totals(simulation: &Simulation) -> Totals {
    read_replicas(simulation)
        .map(|report| convert_counters(report.totals))
        .fold([0; 3], merge_maxima)
}

/// Restarts the member `run_count` times. Each run uploads a byte to a new partner, and one to
/// [`COMMON_PARTNER`].
fn log_short_runs(simulation: &mut Simulation, rng: &mut ChaCha8Rng, run_count: u64) {
    for _ in 0..run_count {
        let mut new_partner = COMMON_PARTNER;
        rng.fill(&mut new_partner.0[..16]);
        let transfers = [new_partner, COMMON_PARTNER].map(|partner| Transfer {
            partner,
            uploaded_bytes: 1,
            downloaded_bytes: 0,
        });
        (simulation.call(MEMBER, |peer| peer.record_transfers(&transfers))).unwrap();
        simulation.run_for(seconds(1));
        simulation.stop(MEMBER);
        simulation.start(MEMBER);
    }
}

/// With `has_many_starts`, the member also restarts in series, and detects each restore.
fn run_random_faults(seed: u64, has_many_starts: bool) {
    let (mut simulation, mut rng) = (
        start_without_allowance(seed),
        ChaCha8Rng::seed_from_u64(seed),
    );
    simulation.set_jitter(Duration::from_millis(rng.random_range(0..100)));
    let (mut min_totals, mut max_totals): (Totals, Totals) = Default::default();
    let mut backups = vec![(simulation.take_snapshot(MEMBER), min_totals)];
    let mut replicated_partners = std::collections::BTreeSet::new();
    for step in 0..60 {
        let other = rng.random_range(2..MEMBER_COUNT);
        let action = rng.random_range(0..14);
        match action {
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
        if has_many_starts && matches!(action, 9 | 10) {
            simulation.configure(MEMBER, |config, _| {
                config.sync.disk_marker = Some(rng.random())
            });
        }
        if !simulation.is_running(MEMBER) {
            simulation.start(MEMBER);
        }
        if has_many_starts {
            let run_count = [0, 0, 0, 0, 1, 1, 20, 70][rng.random_range(0..8)];
            log_short_runs(&mut simulation, &mut rng, run_count);
            min_totals[0] += 2 * run_count;
            max_totals[0] += 2 * run_count;
        }
        simulation.run_for(seconds([1, 1, 5, 40][rng.random_range(0..4)]));
        let pairs = read_replicas(&simulation).flat_map(|report| report.pairs);
        replicated_partners.extend(pairs.filter_map(|pair| {
            (pair.counters.uploaded_bytes == 1 && pair.partner.0.ends_with(&[9; 16]))
                .then_some(pair.partner)
        }));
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
    let log = simulation.get_peer(MEMBER).get_reputation().get_log();
    assert!(
        (replicated_partners.iter()).all(|partner| log.get_counters(partner).uploaded_bytes > 0),
        "seed {seed} loses a run that a replica held"
    );
    let new_partners = (log.iter_pairs())
        .filter(|pair| pair.counters.uploaded_bytes == 1 && pair.partner != COMMON_PARTNER);
    assert_eq!(
        log.get_counters(&COMMON_PARTNER).uploaded_bytes,
        new_partners.count() as u64,
        "seed {seed} has a part of a run"
    );
}

#[test]
fn log_keeps_what_a_disk_or_replica_held_and_counts_no_byte_twice() {
    (0..40).for_each(|seed| run_random_faults(seed, false));
}

#[test]
fn log_has_every_replicated_run_after_many_starts_wipes_and_restores() {
    (100..112).for_each(|seed| run_random_faults(seed, true));
}
