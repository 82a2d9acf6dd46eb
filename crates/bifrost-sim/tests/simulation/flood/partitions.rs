//! Edits from the other side of a partition, while peers defer a flood.

use super::*;
use crate::sync::{sign_successors, write_winners};

/// The owner and the custodians of its fix.
const OWNER_SIDE: Range<usize> = 0..4;
const FIXED_VIDEO_NUMBER: u64 = 2999;

fn start_partitioned_community() -> Simulation {
    let mut simulation = start_with_config(describe_small_ring());
    simulation.partition(&[
        OWNER_SIDE.collect(),
        (OWNER_SIDE.end..INVITED.end).collect(),
    ]);
    simulation.run_for(Duration::from_secs(30));
    simulation
}

/// Reconnects the honest peers during a flood. The ring stays cut off, or it would relay the fix.
fn heal_during_flood(simulation: &mut Simulation) {
    run_flood(simulation, 30);
    assert_eq!(
        simulation
            .get_peer(OWNER_SIDE.end)
            .list_flooding_invites()
            .len(),
        1
    );
    simulation.partition(&[OWNER_SIDE.collect(), INVITED.collect()]);
}

#[track_caller]
fn assert_shown_during_flood(simulation: &mut Simulation, fix: &VerifiedEdit) {
    let deadline = simulation.get_time() + Duration::from_secs(150);
    while !(0..ONLINE_HONEST_COUNT).all(|index| simulation.is_showing(index, fix)) {
        assert!(
            simulation.get_time() < deadline,
            "{:?} lack the fix",
            list_peers_without(simulation, fix)
        );
        run_flood(simulation, 1);
    }
}

#[test]
fn fix_from_a_long_partition_spreads_while_the_flood_continues() {
    let mut simulation = start_partitioned_community();
    let fix = submit_text(&mut simulation, 0, FIXED_VIDEO_NUMBER, 1);
    simulation.run_for(Duration::from_secs(400));
    heal_during_flood(&mut simulation);
    assert_shown_during_flood(&mut simulation, &fix);
}

#[test]
fn change_stream_continues_after_a_page_of_deferred_edits() {
    use bifrost_protocol::message::sync::{Request, SyncMessage};
    let mut simulation = start_partitioned_community();
    let spam = sign_successors(&simulation, INVITED.start, 0, 3000..8000);
    OWNER_SIDE.for_each(|index| write_winners(&simulation, index, &spam));
    let fix = submit_text(&mut simulation, 0, FIXED_VIDEO_NUMBER, 1);
    simulation.run_for(Duration::from_secs(60));
    // Only the change stream can find the fix.
    simulation.set_filter(|envelope, message| {
        OWNER_SIDE.contains(&envelope.source)
            || !OWNER_SIDE.contains(&envelope.destination)
            || !matches!(
                message,
                Message::Sync(SyncMessage::Request {
                    request: Request::Fingerprints { .. },
                    ..
                })
            )
    });
    heal_during_flood(&mut simulation);
    assert_shown_during_flood(&mut simulation, &fix);
}
