//! Fetching a video's history.

use std::sync::mpsc;

use bifrost_protocol::sync::{HistoryQuery, HistoryScope};
use bifrost_record::EditId;

use super::merging::set_title;
use super::*;

fn fetch_all_pages(
    simulation: &mut Simulation,
    index: usize,
    scope: HistoryScope,
    limit: usize,
) -> Vec<EditId> {
    let (key, mut before, mut ids) = (make_video(0).compute_key(), None, Vec::new());
    loop {
        let (sender, receiver) = mpsc::channel();
        simulation.call(index, |peer| {
            peer.fetch_history(
                HistoryQuery { key, before, limit },
                scope.clone(),
                move |_, page| sender.send(page).unwrap(),
            )
        });
        simulation.run_for(seconds(7));
        let page = receiver.try_recv().unwrap().unwrap();
        assert!(page.versions.len() <= limit);
        ids.extend(page.versions.iter().map(VerifiedEdit::id));
        before = page.versions.last().map(|edit| *edit.rank());
        if !page.has_more {
            return ids;
        }
    }
}

/// Returns the ids of all versions, highest first.
fn edit_repeatedly(simulation: &mut Simulation, edit_count: usize) -> Vec<EditId> {
    let mut ids = vec![simulation.get_shown(0, make_video(0)).unwrap().id()];
    ids.extend(
        (0..edit_count)
            .map(|number| set_title(simulation, 1 + number % 3, &format!("Title {number}")).id()),
    );
    ids.reverse();
    simulation.run_for(seconds(120));
    ids
}

#[test]
fn returning_peer_pages_through_the_versions_that_it_skipped() {
    let mut simulation = start_community(SimulationConfig::with_members(1, 6).with_catalog(1));
    simulation.stop(5);
    let expected_ids = edit_repeatedly(&mut simulation, 300);
    simulation.stop(0);
    simulation.start(5);
    simulation.run_for(seconds(20));
    simulation.pause(1);
    for limit in [43, 1000] {
        assert_eq!(
            fetch_all_pages(&mut simulation, 5, HistoryScope::All(Vec::new()), limit),
            expected_ids
        );
    }
    assert_eq!(
        fetch_all_pages(&mut simulation, 5, HistoryScope::Local, 1).len(),
        2
    );
}

#[test]
fn distant_archive_supplies_what_no_neighbor_has() {
    let mut config = SimulationConfig::with_members(2, 12).with_catalog(1);
    for (index, spec) in config.peers.iter_mut().enumerate() {
        spec.online = index < 4;
    }
    let mut simulation = start_community(config);
    let expected_ids = edit_repeatedly(&mut simulation, 150);
    (1..4).for_each(|index| simulation.stop(index));
    (4..12).for_each(|index| simulation.start(index));
    simulation.run_for(seconds(60));
    simulation.partition(&[vec![0], vec![11]]);
    simulation.run_for(seconds(120));
    assert!(!simulation.list_neighbors(11).contains(&0));
    assert_eq!(
        fetch_all_pages(&mut simulation, 11, HistoryScope::All(Vec::new()), 200),
        expected_ids
    );
}
