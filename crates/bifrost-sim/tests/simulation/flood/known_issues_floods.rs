//! Open bugs that take a dishonest member.

use bifrost_record::{EditDraft, EditKind};
use bifrost_sim::{START_UNIX_MS, make_body};

use super::*;
use crate::sync::write_winners;

#[test]
#[should_panic(expected = "known issue: an honest edit loses to unreceived spam")]
fn honest_edit_outranks_unreceived_spam_with_a_chosen_counter() {
    let (author, vandal, video) = (1, SMALL_RING.start, make_video(2999));
    let mut simulation = start_with_config(describe_small_ring());
    run_flood(&mut simulation, 30);
    let parent = simulation.get_shown(vandal, video);
    let mut body = make_body("Spam");
    body.synopsis = "Spam".into();
    let mut draft = EditDraft::new(
        video,
        parent.as_ref(),
        EditKind::Ordinary,
        body,
        START_UNIX_MS,
    )
    .unwrap();
    draft.basis = draft.basis.skip_edit_numbers(1 << 20);
    let context = simulation.get_signing_context(vandal, START_UNIX_MS);
    let spam =
        simulation
            .get_identity(vandal)
            .sign_draft(&simulation.get_community(), draft, context);
    write_winners(&simulation, vandal, &[spam.unwrap()]);
    let edit = submit_text(&mut simulation, author, 2999, 1);
    simulation.wait_until(
        Duration::from_secs(600),
        "convergence",
        Simulation::is_converged,
    );
    let synopsis = &simulation.get_shown(0, video).unwrap().body.synopsis;
    assert!(
        *synopsis == edit.body.synopsis,
        "known issue: an honest edit loses to unreceived spam"
    );
}

#[test]
#[should_panic(expected = "known issue: a member can take every stripe")]
fn member_that_claims_every_stripe_causes_no_gossip() {
    const LIAR: usize = HONEST_COUNT;
    let mut simulation =
        start_with_config(SimulationConfig::with_members(1, LIAR + 1).with_catalog(100));
    simulation.set_filter(|envelope, message| {
        envelope.source != LIAR || !matches!(message, Message::Broadcast(_))
    });
    for number in 0..60 {
        for neighbor in simulation.list_neighbors(LIAR) {
            let entries = (0..STRIPE_COUNT as u8).map(|stripe| RouteEntry::Route {
                stripe,
                generation: (number + 1) << 20,
                delay_ms: 1,
            });
            let update = BroadcastMessage::Routes(RouteUpdate {
                sequence: 0,
                entries: entries.collect(),
            });
            simulation.inject_message(LIAR, neighbor, bifrost_protocol::Channel::Control, update);
        }
        simulation.run_for(Duration::from_millis(300));
        let edit = submit_text(&mut simulation, number as usize % LIAR, number.into(), 1);
        simulation.wait_until_shown(Duration::from_secs(60), &edit);
    }
    let gossip_count = sum_counter(&simulation, "pushes", "gossip_started");
    assert!(
        gossip_count < 10,
        "known issue: a member can take every stripe; {gossip_count} edits were gossiped"
    );
}
