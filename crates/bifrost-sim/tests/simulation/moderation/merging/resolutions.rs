//! A resolution neither removes nor restores text beyond its conflict.

use std::sync::mpsc;

use bifrost_protocol::authoring::Resolution;
use bifrost_protocol::sync::{HistoryQuery, HistoryScope};

use super::*;

const AUTHOR: usize = 2;

/// Resolves the conflict `edit` with the fetched history, as the API does.
pub(super) fn resolve_conflict(simulation: &mut Simulation, edit: &VerifiedEdit) -> Resolution {
    assert_eq!(get_outcome(simulation, edit), Outcome::Conflict);
    let index = simulation.find_index(&edit.author()).unwrap();
    let query = HistoryQuery {
        key: edit.key(),
        before: None,
        limit: 256,
    };
    let (sender, receiver) = mpsc::channel();
    simulation.call(index, |peer| {
        peer.fetch_history(query, HistoryScope::All(Vec::new()), move |_, page| {
            sender.send(page).unwrap()
        })
    });
    simulation.run_for(seconds(7));
    let versions = receiver.try_recv().unwrap().unwrap().versions;
    let parent = (simulation.get_store(index)).get_edit(&edit.parent().unwrap());
    let (base, current) = (parent.unwrap().unwrap(), get_body(simulation, index));
    let reader = simulation.get_peer(index).get_outcome_reader();
    (reader.compute_resolution(edit, &base.body, &current, &versions)).unwrap()
}

/// Starts a partition in which both sides have the title `base`.
pub(super) fn start_with_title(base: &str) -> Simulation {
    let mut simulation = start_partition(8);
    set_title(&mut simulation, 6, base);
    heal_partition(&mut simulation);
    simulation.partition(&[LEFT.to_vec(), RIGHT.to_vec()]);
    simulation
}

/// Resolves the title `own`, which lost to `other` together with another author's `successors`.
/// Returns `None` if the title is ambiguous.
fn resolve_title([base, own, other]: [&str; 3], successors: &[&str]) -> Option<String> {
    let mut simulation = start_with_title(base);
    let edit = set_title(&mut simulation, AUTHOR, own);
    simulation.stop(AUTHOR);
    for title in successors {
        set_title(&mut simulation, 3, title);
    }
    set_title(&mut simulation, 6, other);
    extend_branch(&mut simulation, 6, 3);
    heal_partition(&mut simulation);
    simulation.start(AUTHOR);
    simulation.run_for(seconds(120));
    let resolution = resolve_conflict(&mut simulation, &edit);
    (resolution.ambiguous_fields.is_empty()).then_some(resolution.merge.body.title)
}

#[test]
fn resolution_omits_the_words_that_a_successor_removed() {
    let mut simulation = start_partition(6);
    let base = get_body(&simulation, AUTHOR);
    let edit = change_body(&mut simulation, AUTHOR, |body| {
        body.title = "Left".into();
        body.synopsis += " Spoiler.";
    });
    change_body(&mut simulation, 3, |body| {
        body.synopsis.clone_from(&base.synopsis)
    });
    submit_fix(&mut simulation, 1, 0, "Right", false);
    change_body(&mut simulation, 1, |body| {
        body.synopsis.clone_from(&base.synopsis)
    });
    heal_partition(&mut simulation);
    let resolution = resolve_conflict(&mut simulation, &edit);
    let body = resolution.merge.body;
    assert_eq!((&*body.title, body.synopsis), ("Left", base.synopsis));
    assert_eq!(resolution.ambiguous_fields, []);
}

#[test]
fn resolution_keeps_the_reapplied_addition_of_another_authors_successor() {
    let base = "The cook is the villain of the story. The ferry leaves.";
    let own = "A girl and a dog wait on the pier. The music is by a friend of the director. The ferry leaves.";
    let successor = own.replace(
        "The ferry",
        "It was filmed in the north of Norway. The ferry",
    );
    assert_eq!(
        resolve_title([base, own, base], &[&successor]),
        Some(successor)
    );
}

#[test]
fn resolution_follows_the_successors_or_is_ambiguous() {
    let texts = [
        "Trains leave.",
        "Trains leave. Snow falls. Nobody survives.",
        "Trains leave. Music plays.",
    ];
    let shortened = "Trains leave. Snow falls.";
    for (successors, expected) in [
        (&[shortened][..], Some(shortened)),
        (&[shortened, texts[1]], Some(texts[1])),
        (
            &["Old trains leave. Snow falls. Nobody survives."],
            Some("Old trains leave. Snow falls. Nobody survives."),
        ),
        (&["Trains leave. Snow falls. The ending is open."], None),
    ] {
        let title = resolve_title(texts, successors);
        assert_eq!(title.as_deref(), expected, "{successors:?}");
    }
}

#[test]
fn resolution_of_an_undone_addition_keeps_the_winners_addition() {
    for (first_author, first, second, expected) in [
        (
            AUTHOR,
            "Old red film trailer",
            "Old green film",
            "Old green film remake",
        ),
        (
            AUTHOR,
            "Old grey film trailer",
            "Old green film",
            "Old green film remake",
        ),
        (
            3,
            "Old grey film trailer",
            "Old green film",
            "Old green film remake",
        ),
    ] {
        let mut simulation = start_with_title("Old red film");
        set_title(&mut simulation, first_author, first);
        let edit = set_title(&mut simulation, AUTHOR, second);
        set_title(&mut simulation, 6, "Old blue film remake");
        extend_branch(&mut simulation, 6, 3);
        heal_partition(&mut simulation);
        let resolution = resolve_conflict(&mut simulation, &edit);
        assert_eq!(resolution.merge.body.title, expected, "{first}");
        assert_eq!(resolution.ambiguous_fields, []);
    }
}

#[test]
fn resolution_beyond_a_size_limit_is_ambiguous() {
    let [own, other] = ["a", "b"].map(|letter| letter.repeat(bifrost_record::MAX_TITLE_BYTES / 2));
    let [own, other] = [format!("{own} Old film"), format!("Old film {other}")];
    assert_eq!(resolve_title(["Old film", &own, &other], &[]), None);
}

/// Makes the edits of `titles` in a row, each by its peer, and lets them lose to the title `other`.
fn create_losing_titles<const N: usize>(
    base: &str,
    titles: [(usize, &str); N],
    other: &str,
) -> (Simulation, [VerifiedEdit; N]) {
    let mut simulation = start_with_title(base);
    let edits = titles.map(|(index, title)| {
        change_body(&mut simulation, index, |body| {
            body.title = title.to_owned();
            body.synopsis += " Left.";
        })
    });
    set_title(&mut simulation, 6, other);
    extend_branch(&mut simulation, 6, N + 1);
    heal_partition(&mut simulation);
    (simulation, edits)
}

#[test]
fn resolution_never_reverts_a_correction_on_which_its_edit_built() {
    let titles = [
        (
            AUTHOR,
            "Trains leave. It was filmed in Sweden during winter.",
        ),
        (3, "Trains leave. It was filmed in Norway during winter."),
        (
            AUTHOR,
            "Trains leave. It was filmed in Norway during summer.",
        ),
    ];
    for other in ["Trains leave.", titles[1].1] {
        let (mut simulation, edits) = create_losing_titles("Trains leave.", titles, other);
        let resolution = resolve_conflict(&mut simulation, &edits[2]);
        let title = resolution.merge.body.title;
        assert!(
            title == titles[2].1 || resolution.ambiguous_fields.contains(&Field::Title),
            "{title}"
        );
    }
}

#[test]
fn resolution_keeps_an_own_edit_after_another_authors_successor() {
    let titles = [
        (AUTHOR, "Trains leave. Snow falls."),
        (3, "Trains leave. It was filmed in Norway. Snow falls."),
        (
            AUTHOR,
            "Trains leave. It was filmed in northern Norway. Snow falls.",
        ),
    ];
    let (mut simulation, edits) = create_losing_titles(
        "Trains leave. The cook did it. Snow falls.",
        titles,
        titles[2].1,
    );
    let resolution = resolve_conflict(&mut simulation, &edits[0]);
    assert_eq!(resolution.merge.body.title, titles[2].1);
}

#[test]
fn resolved_conflict_is_listed_again_if_the_successor_that_limited_it_is_revoked() {
    reopen_resolved_conflict(&mut start_partition(9));
}

#[test]
fn conflict_that_is_listed_again_outlasts_a_disk_loss() {
    let mut simulation = super::disk_loss::start_with_disk_markers(9);
    simulation.partition(&[LEFT.to_vec(), RIGHT.to_vec()]);
    let edit = reopen_resolved_conflict(&mut simulation);
    super::disk_loss::replace_authors_disk(&mut simulation);
    assert_eq!(get_outcome(&simulation, &edit), Outcome::Conflict);
}

/// Resolves a conflict whose tag a successor has removed, and rolls that successor back.
fn reopen_resolved_conflict(simulation: &mut Simulation) -> VerifiedEdit {
    let edit = change_body(simulation, AUTHOR, |body| {
        body.title = "Left".into();
        body.tags.push("noir".into());
    });
    simulation.stop(AUTHOR);
    change_body(simulation, 3, |body| body.tags.truncate(2));
    set_title(simulation, 6, "Right");
    extend_branch(simulation, 6, 3);
    heal_partition(simulation);
    simulation.start(AUTHOR);
    simulation.run_for(seconds(120));
    let resolution = resolve_conflict(simulation, &edit);
    let request = EditRequest {
        resolved_conflicts: (simulation.get_peer(AUTHOR).get_outcome_reader())
            .list_resolved_conflicts(&edit, Some(&resolution), &resolution.merge.body),
        ..EditRequest::new(make_video(0), resolution.merge.body.into())
    };
    (simulation.call(AUTHOR, |peer| peer.submit_edit(request))).unwrap();
    simulation.run_for(seconds(60));
    assert_eq!(get_body(simulation, 0).tags.len(), 2);
    assert_eq!(get_outcome(simulation, &edit), Outcome::Changed);
    roll_back_peer(simulation, 3);
    assert_eq!(
        resolve_conflict(simulation, &edit).merge.body.tags,
        edit.body.tags
    );
    edit
}

#[test]
fn resolution_of_a_reverted_rewrite_is_no_mix_of_both_sentences() {
    let [base, corrected, rewritten, other] = [
        "Tom steals the boat at night. ",
        "Anna steals the boat at night. ",
        "Nobody survives this long cold winter. ",
        "",
    ]
    .map(|sentence| format!("A ferry crosses the fjord. {sentence}The music is by a friend."));
    let titles = [(3, &*corrected), (AUTHOR, &rewritten), (AUTHOR, &base)];
    let (mut simulation, edits) = create_losing_titles(&base, titles, &other);
    let resolution = resolve_conflict(&mut simulation, &edits[1]);
    let title = resolution.merge.body.title;
    assert!(
        [base, rewritten, other].contains(&title)
            || resolution.ambiguous_fields.contains(&Field::Title),
        "{title}"
    );
}

#[test]
fn resolution_has_a_change_that_was_undone_and_made_again() {
    let (base, own) = ("Old film", "Old green film");
    let mut simulation = start_with_title(base);
    let edit = set_title(&mut simulation, AUTHOR, own);
    set_title(&mut simulation, AUTHOR, base);
    set_title(&mut simulation, 3, own);
    set_title(&mut simulation, 6, "Old blue film");
    extend_branch(&mut simulation, 6, 3);
    heal_partition(&mut simulation);
    let resolution = resolve_conflict(&mut simulation, &edit);
    assert!(
        resolution.merge.body.title == own || !resolution.ambiguous_fields.is_empty(),
        "{:?}",
        resolution.merge.body.title
    );
}

#[test]
fn resolution_records_a_successor_whose_removed_part_overlaps_the_winner() {
    let mut simulation = start_with_title("The crew is tired.");
    let edit = change_body(&mut simulation, AUTHOR, |body| {
        body.title = "The crew is awake.".into();
        body.synopsis += " Left.";
    });
    let successor = set_title(&mut simulation, 3, "The crew is tired.");
    set_title(&mut simulation, 6, "The crew is not awake.");
    extend_branch(&mut simulation, 6, 3);
    heal_partition(&mut simulation);
    let resolution = resolve_conflict(&mut simulation, &edit);
    let body = Body {
        synopsis: "Chosen".into(),
        ..resolution.merge.body.clone()
    };
    let reader = simulation.get_peer(AUTHOR).get_outcome_reader();
    let conflicts = reader.list_resolved_conflicts(&edit, Some(&resolution), &body);
    assert_eq!(conflicts[0].successors, [successor]);
}
