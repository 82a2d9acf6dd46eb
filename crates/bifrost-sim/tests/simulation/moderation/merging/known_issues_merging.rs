//! Open bugs of the merge and of outcomes. Each test fails once its bug is fixed.

use super::resolutions::{resolve_conflict, start_with_title};
use super::*;

const AUTHOR: usize = 2;

#[test]
#[should_panic(expected = "known issue: a disk loss undoes an offline dismissal")]
fn offline_dismissal_outlasts_a_disk_loss() {
    let mut config = SimulationConfig::with_roles(1, 2, 8, 0).with_catalog(1);
    config.peer_config.sync.disk_marker = Some(1);
    let mut simulation = start_community(config);
    simulation.partition(&[LEFT.to_vec(), RIGHT.to_vec()]);
    let edit = set_title(&mut simulation, AUTHOR, "Left");
    set_title(&mut simulation, 6, "Right");
    heal_partition(&mut simulation);
    simulation.partition(&[vec![AUTHOR], vec![0, 1, 3, 4, 5, 6, 7, 8, 9]]);
    (simulation.call(AUTHOR, |peer| peer.dismiss_conflict(&edit.id()))).unwrap();
    simulation.wipe(AUTHOR);
    simulation.heal();
    simulation.start(AUTHOR);
    simulation.run_for(seconds(300));
    let ids = list_own_ids(&simulation, AUTHOR, EditFilter::Conflict);

    assert!(
        ids.is_empty(),
        "known issue: a disk loss undoes an offline dismissal"
    );
}

#[test]
#[should_panic(expected = "known issue: a resolution has a word of a deleted sentence")]
fn resolution_omits_a_word_whose_sentence_its_author_deleted() {
    let base = "Trains leave early. Snow falls all night long. Music plays softly.";
    let mut simulation = start_with_title(base);
    let edit = change_body(&mut simulation, AUTHOR, |body| {
        body.title = base.replace("night", "mistaken");
        body.synopsis += " Left.";
    });
    let shortened = base.replace("Snow falls all night long. ", "");
    let deletion = set_title(&mut simulation, AUTHOR, &shortened);
    extend_branch(&mut simulation, 6, 3);
    heal_partition(&mut simulation);
    assert_eq!(get_outcome(&simulation, &deletion), Outcome::Conflict);
    let resolution = resolve_conflict(&mut simulation, &edit);
    assert!(
        !resolution.merge.body.title.contains("mistaken")
            || !resolution.ambiguous_fields.is_empty(),
        "known issue: a resolution has a word of a deleted sentence"
    );
}

#[test]
#[should_panic(expected = "known issue: a corrected restoration undoes an equal deletion")]
fn corrected_restoration_keeps_the_winners_equal_deletion() {
    let base = "O1 o2 o3. O4 o5 o6 o7 o8. O9 o10 o11. O12 o13 o14 o15.";
    let first = base.replace("O9 o10 o11. ", "");
    let mut simulation = start_with_title(base);
    change_body(&mut simulation, AUTHOR, |body| {
        body.title.clone_from(&first);
        body.synopsis += " Left.";
    });
    set_title(&mut simulation, AUTHOR, "O4 o5 o6 o7 a1. O12 o13 o14 o15.");
    simulation.stop(AUTHOR);
    set_title(&mut simulation, 3, &first);
    set_title(&mut simulation, 3, &first.replace("o3", "b1"));
    set_title(&mut simulation, 6, &base.replace("O1 o2 o3. ", ""));
    extend_branch(&mut simulation, 6, 4);
    heal_partition(&mut simulation);
    simulation.start(AUTHOR);
    simulation.run_for(seconds(120));
    assert!(
        !get_body(&simulation, 0).title.contains("O1 o2"),
        "known issue: a corrected restoration undoes an equal deletion"
    );
}
