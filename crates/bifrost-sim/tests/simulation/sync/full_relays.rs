//! Members occupy all inbound slots of nearly every relay.

use bifrost_protocol::authoring::{Change, EditRequest};

use super::*;

#[test]
fn guest_with_one_neighbor_saves_its_edit_at_full_relays() {
    const GUEST: usize = 17;
    let mut config = SimulationConfig::with_roles(1, 1, GUEST - 1, 1).with_catalog(1);
    for (index, peer) in config.peers.iter_mut().enumerate() {
        (peer.inbound, peer.online) = (index < 4, index == 0);
    }
    let mut simulation = Simulation::new(config);
    simulation.partition(&[(4..GUEST).collect(), vec![GUEST]]);
    for index in 1..=GUEST {
        simulation.configure(index, |config, _| config.overlay.max_inbound_link_count = 8);
        simulation.start(index);
        simulation.run_for(seconds(5));
    }
    simulation.run_for(seconds(900));
    let change = Change::Patch {
        title: Some("Tide pools".into()),
        tags: None,
        synopsis: None,
    };
    let request = EditRequest::new(make_video(0), change);
    (simulation.call(GUEST, |peer| peer.submit_edit(request))).unwrap();
    simulation.wait_until(seconds(120), "a saved edit", |simulation| {
        !simulation.get_peer(GUEST).has_queued_edits()
    });
    let link_count = simulation.get_counter(GUEST, "links", "opened");
    assert!(link_count < 120, "{link_count}");
}
