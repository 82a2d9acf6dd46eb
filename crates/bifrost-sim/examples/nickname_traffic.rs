//! Measures the traffic of nicknames in a community whose members all have one.
//!
//! Usage: `nickname_traffic [MEMBER_COUNT]`. The first 60 members are online.

use std::time::Duration;

use bifrost_protocol::names::Nickname;
use bifrost_protocol::store::{Store, StoreReader, Table, Write};
use bifrost_record::encode;
use bifrost_sim::{Simulation, SimulationConfig};

const ONLINE_COUNT: usize = 60;
/// This peer starts without nicknames.
const NEWCOMER: usize = ONLINE_COUNT - 1;
const PHASE_DURATION: Duration = Duration::from_secs(2400);

fn sum_received_bytes(simulation: &Simulation) -> u64 {
    (0..ONLINE_COUNT)
        .map(|index| simulation.get_counter(index, "received_message_bytes", "names"))
        .sum()
}

fn store_nicknames(simulation: &mut Simulation) {
    let sign_nickname = |index| {
        let member = simulation.get_peer_id(index);
        let nickname = Nickname {
            member,
            timestamp_ms: 1 << 40,
            text: format!("member {index}"),
        };
        let nickname = simulation
            .get_identity(index)
            .sign(&simulation.get_community(), nickname)
            .unwrap();
        Write::Metadata {
            table: Table::Names,
            key: member.0.to_vec(),
            value: Some(encode(nickname.as_signed())),
        }
    };
    let writes = Vec::from_iter((0..simulation.count_peers()).map(sign_nickname));
    for index in 0..NEWCOMER {
        simulation.stop(index);
        let mut store = simulation.get_store(index).clone();
        for write in &writes {
            store.write(write.clone());
        }
        store.close(writes.len());
    }
    (0..NEWCOMER).for_each(|index| simulation.start(index));
}

fn main() {
    let member_count = std::env::args()
        .nth(1)
        .map_or(40_000, |text| text.parse().unwrap());
    let mut config = SimulationConfig::with_members(1, member_count);
    for peer in &mut config.peers[ONLINE_COUNT..] {
        peer.online = false;
    }
    let mut simulation = Simulation::new(config);
    simulation.wait_until_ready();
    store_nicknames(&mut simulation);
    let started_at = simulation.get_time();
    while simulation
        .get_store(NEWCOMER)
        .list_metadata(Table::Names, &[], member_count)
        .unwrap()
        .len()
        < member_count
    {
        assert!(simulation.get_time() - started_at < PHASE_DURATION);
        simulation.run_for(Duration::from_secs(5));
    }
    println!(
        "first download: {} B in {:?}",
        simulation.get_counter(NEWCOMER, "received_message_bytes", "names"),
        simulation.get_time() - started_at
    );
    simulation.run_for(Duration::from_secs(60));
    // Each phase has `round_count` rounds, in each of which `author_count` members rename themselves.
    for (round_count, author_count) in [(1, 0), (6, 1), (40, 1), (2400, 20)] {
        let start_bytes = sum_received_bytes(&simulation);
        for round in 0..round_count {
            for index in 0..author_count {
                simulation
                    .call(index, |peer| peer.set_nickname(format!("name {round}")))
                    .unwrap();
            }
            simulation.run_for(PHASE_DURATION / round_count);
        }
        println!(
            "{} renames in {PHASE_DURATION:?}: {} B per peer",
            round_count as usize * author_count,
            (sum_received_bytes(&simulation) - start_bytes) / ONLINE_COUNT as u64
        );
    }
}
