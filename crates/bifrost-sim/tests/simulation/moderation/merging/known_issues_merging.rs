//! Open bugs of the merge and of outcomes. Each test fails once its bug is fixed.

use super::disk_loss::{replace_authors_disk, start_with_disk_markers};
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
#[should_panic(expected = "known issue: an old conflict stays listed after an equal change")]
fn old_conflict_ends_after_an_equal_change_that_a_successor_extended() {
    let mut simulation = start_partition(2);
    let edit = set_title(&mut simulation, AUTHOR, "Left");
    set_title(&mut simulation, 6, "Right");
    heal_partition(&mut simulation);
    extend_branch(&mut simulation, 6, 20);
    assert_eq!(get_outcome(&simulation, &edit), Outcome::Conflict);
    for title in ["Left", "Left and more"] {
        set_title(&mut simulation, 6, title);
    }
    assert!(
        get_outcome(&simulation, &edit) == Outcome::Included,
        "known issue: an old conflict stays listed after an equal change"
    );
}

#[test]
#[should_panic(expected = "known issue: an undo leaves the conflict of an accepted edit")]
fn conflict_of_an_accepted_edit_ends_with_the_undo_of_its_cause() {
    let mut simulation = start_partition(3);
    let edit = change_body(&mut simulation, AUTHOR, |body| {
        body.synopsis += " Mine.";
        body.tags.push("noir".to_owned());
    });
    change_body(&mut simulation, 3, |body| body.tags.truncate(2));
    submit_fix(&mut simulation, 1, 0, "Fixed", true);
    heal_partition(&mut simulation);
    accept_queued_edits(&mut simulation);
    let id = roll_back_peer(&mut simulation, 3);
    assert_eq!(get_outcome(&simulation, &edit), Outcome::Conflict);
    undo_rollback(&mut simulation, &id);
    assert!(
        get_outcome(&simulation, &edit) == Outcome::Changed,
        "known issue: an undo leaves the conflict of an accepted edit"
    );
}

#[test]
#[should_panic(expected = "known issue: an old imported edit changes without an event")]
fn replacement_of_an_old_imported_edit_is_reported() {
    assert!(
        super::recovery::is_replaced_import_reported(12),
        "known issue: an old imported edit changes without an event"
    );
}

#[test]
#[should_panic(expected = "known issue: a recall omits old edits that lose later")]
fn all_old_edits_that_lose_after_a_disk_loss_are_listed() {
    let conflict_count = super::disk_loss::count_later_conflicts(8 * 86_400);
    assert!(conflict_count >= 64, "{conflict_count}");
    assert!(
        conflict_count == 100,
        "known issue: a recall omits old edits that lose later"
    );
}

#[test]
#[should_panic(expected = "known issue: a recall omits revoked edits")]
fn revoked_edit_is_listed_after_a_disk_loss() {
    let mut simulation = start_with_disk_markers(5);
    let edit = set_title(&mut simulation, AUTHOR, "Spam");
    roll_back_peer(&mut simulation, AUTHOR);
    assert_eq!(
        list_own_ids(&simulation, AUTHOR, EditFilter::Revoked),
        [edit.id()]
    );
    replace_authors_disk(&mut simulation);
    assert!(simulation.get_peer(AUTHOR).is_ready());
    assert!(
        list_own_ids(&simulation, AUTHOR, EditFilter::Revoked) == [edit.id()],
        "known issue: a recall omits revoked edits"
    );
}

#[test]
#[should_panic(expected = "known issue: a waiting imported edit is in no list")]
fn imported_edit_is_listed_before_its_loss_is_examined() {
    let (simulation, edit) = super::status::create_losing_import();
    assert_eq!(get_outcome(&simulation, &edit), Outcome::Waiting);
    assert!(
        list_own_ids(&simulation, AUTHOR, EditFilter::Waiting) == [edit.id()],
        "known issue: a waiting imported edit is in no list"
    );
}
