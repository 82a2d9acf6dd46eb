//! Open bugs of the merge and of outcomes. Each test fails once its bug is fixed.

use super::lost_changes::start_with_guest;
use super::*;

const AUTHOR: usize = 2;

#[test]
#[should_panic(expected = "known issue: neighbors return only 64 edits")]
fn author_that_lost_its_disk_lists_all_its_losing_edits() {
    const VIDEO_COUNT: u64 = 70;
    let mut config = SimulationConfig::with_roles(1, 2, 8, 0).with_catalog(1);
    config.peer_config.sync.disk_marker = Some(1);
    let mut simulation = start_community(config);
    simulation.partition(&[LEFT.to_vec(), RIGHT.to_vec()]);
    for (index, title) in [(AUTHOR, "Left"), (6, "Right")] {
        for number in 0..VIDEO_COUNT {
            submit_edit(&mut simulation, index, number, title);
            simulation.run_for(seconds(1));
        }
    }
    heal_partition(&mut simulation);
    let expected_ids = list_own_ids(&simulation, AUTHOR, EditFilter::Conflict);
    assert_eq!(expected_ids.len() as u64, VIDEO_COUNT);
    simulation.wipe(AUTHOR);
    simulation.start(AUTHOR);
    simulation.run_for(seconds(300));
    let ids = list_own_ids(&simulation, AUTHOR, EditFilter::Conflict);
    assert!(ids.len() >= 64);
    assert!(
        ids == expected_ids,
        "known issue: neighbors return only 64 edits"
    );
}

#[test]
#[should_panic(expected = "known issue: an intact deletion reads as changed")]
fn deletion_is_included_after_an_unrelated_addition_at_its_position() {
    let mut simulation = start_with_guest(2);
    set_title(&mut simulation, 1, "Trains. The bridge fell.");
    let edit = set_title(&mut simulation, AUTHOR, "Trains.");
    assert_eq!(get_outcome(&simulation, &edit), Outcome::Included);
    set_title(&mut simulation, 1, "Trains. The music is new.");
    let outcome = get_outcome(&simulation, &edit);
    assert!(
        outcome == Outcome::Included,
        "known issue: an intact deletion reads as changed"
    );
}
