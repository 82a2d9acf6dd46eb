//! The outcomes of edits whose parent is lost or revoked.

use bifrost_protocol::authoring::Outcome;
use bifrost_protocol::store::{Store, Write};
use bifrost_record::EditKind;
use bifrost_sim::START_UNIX_MS;

use super::*;

const AUTHOR: usize = 2;

/// Returns the outcome of an edit that adds a tag, after its author has also changed the title.
fn get_intact_edit_outcome(is_parent_stored: bool) -> Option<Outcome> {
    let mut simulation = start_community(SimulationConfig::with_members(1, 5));
    simulation.stop(AUTHOR);
    let sign_edit = |author, parent: Option<&VerifiedEdit>, body| {
        let context = simulation.get_signing_context(author, START_UNIX_MS);
        let (community, kind) = (simulation.get_community(), EditKind::Ordinary);
        (simulation.get_identity(author))
            .sign_edit(&community, make_video(0), parent, kind, body, context)
            .unwrap()
    };
    let mut body = make_body("Title");
    let parent = sign_edit(1, None, body.clone());
    body.tags.push("noir".into());
    let edit = sign_edit(AUTHOR, Some(&parent), body.clone());
    body.title = "Later".into();
    let winner = sign_edit(AUTHOR, Some(&edit), body);
    let mut store = simulation.get_store(AUTHOR).clone();
    for edit in (is_parent_stored.then_some(&parent).into_iter()).chain([&edit, &winner]) {
        let (edit, unix_ms) = (edit.clone(), START_UNIX_MS);
        store.write(Write::Winner { edit, unix_ms });
    }
    store.close(usize::MAX);
    simulation.start(AUTHOR);
    simulation.run_for(seconds(120));
    let reader = simulation.get_peer(AUTHOR).get_outcome_reader();
    let report = reader.get_outcome(&edit, Some(&winner)).unwrap();
    report.map(|report| report.outcome)
}

#[test]
fn intact_change_does_not_read_as_changed_if_no_peer_has_its_parent() {
    assert_eq!(get_intact_edit_outcome(true), Some(Outcome::Included));
    assert_eq!(get_intact_edit_outcome(false), None);
}
