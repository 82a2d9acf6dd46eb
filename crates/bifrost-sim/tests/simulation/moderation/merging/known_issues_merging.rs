//! Open bugs of the merge and of outcomes. Each test fails once its bug is fixed.

use super::lost_changes::start_with_guest;
use super::*;

const AUTHOR: usize = 2;

#[test]
#[should_panic(expected = "known issue: a disk loss undoes a dismissal")]
fn dismissal_outlasts_a_disk_loss() {
    let mut config = SimulationConfig::with_roles(1, 2, 8, 0).with_catalog(1);
    config.peer_config.sync.disk_marker = Some(1);
    let mut simulation = start_community(config);
    simulation.partition(&[LEFT.to_vec(), RIGHT.to_vec()]);
    let edit = set_title(&mut simulation, AUTHOR, "Left");
    set_title(&mut simulation, 6, "Right");
    heal_partition(&mut simulation);
    (simulation.call(AUTHOR, |peer| peer.dismiss_conflict(&edit.id()))).unwrap();
    simulation.wipe(AUTHOR);
    simulation.start(AUTHOR);
    simulation.run_for(seconds(300));
    let ids = list_own_ids(&simulation, AUTHOR, EditFilter::Conflict);

    assert!(
        ids.is_empty(),
        "known issue: a disk loss undoes a dismissal"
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

#[test]
#[should_panic(expected = "known issue: a word that was removed elsewhere causes a conflict")]
fn word_that_was_removed_elsewhere_is_merged() {
    let mut simulation = start_partition(1);
    set_title(
        &mut simulation,
        AUTHOR,
        "Trains leave at dawn. The bridge fell.",
    );
    heal_partition(&mut simulation);
    simulation.partition(&[LEFT.to_vec(), RIGHT.to_vec()]);
    let edit = set_title(
        &mut simulation,
        AUTHOR,
        "Trains leave at dawn during May. The bridge fell.",
    );
    for word in ["during", "on"] {
        set_title(
            &mut simulation,
            6,
            &format!("Trains leave at dawn. The bridge fell. Shot {word} film."),
        );
    }
    heal_partition(&mut simulation);
    let outcome = get_outcome(&simulation, &edit);
    assert!(matches!(outcome, Outcome::Reapplied | Outcome::Conflict));
    assert!(
        outcome == Outcome::Reapplied,
        "known issue: a word that was removed elsewhere causes a conflict"
    );
}
