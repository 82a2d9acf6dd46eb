//! Measures the staleness of edits while one member claims to be at the root of every stripe.

use std::collections::HashMap;
use std::time::Duration;

use bifrost_protocol::broadcast::{BroadcastMessage, RouteEntry, RouteUpdate};
use bifrost_protocol::custody::{Change, EditRequest};
use bifrost_protocol::message::Message;
use bifrost_protocol::{Channel, Event};
use bifrost_sim::{Blueprint, ObservationKind, Simulation, make_video};
use bifrost_trace::measure::Distribution;
use clap::Parser;

/// The index of the dishonest member, which accepts inbound connections.
const LIAR: usize = 3;
/// 300 edits a minute.
const EDIT_INTERVAL: Duration = Duration::from_millis(200);

#[derive(Parser)]
struct Arguments {
    /// Online peers; a third accept inbound connections
    #[arg(long, default_value_t = 400)]
    peers: usize,
    #[arg(long, default_value_t = 600)]
    edits: u64,
    /// The stripes that the member claims
    #[arg(long, default_value_t = 64)]
    stripes: u8,
    /// The delay from the root that it claims; 0 says that it is the root
    #[arg(long, default_value_t = 0)]
    delay_ms: u16,
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

fn main() {
    let arguments = Arguments::parse();
    let mut blueprint = Blueprint::with_members(arguments.seed, arguments.peers);
    for (index, spec) in blueprint.peers.iter_mut().enumerate() {
        spec.inbound = index % 3 == 0;
    }
    let mut simulation = Simulation::new(blueprint.with_catalog(arguments.edits));
    simulation.wait_until_ready();
    simulation.run_for(Duration::from_secs(60));
    if arguments.stripes > 0 {
        // The member acknowledges each edit that is sent towards it, and forwards none.
        simulation.set_filter(|envelope, message| match message {
            Message::Broadcast(BroadcastMessage::Acknowledgement(_)) => true,
            Message::Broadcast(_) => envelope.source != LIAR,
            _ => true,
        });
    }
    let mut submission_times = HashMap::new();
    for number in 0..arguments.edits {
        if number % 5 == 0 && arguments.stripes > 0 {
            send_false_routes(&mut simulation, &arguments, number as u32);
        }
        let author = LIAR + 1 + number as usize * 7 % (arguments.peers - LIAR - 1);
        let change = Change::Patch {
            title: Some("Corrected".into()),
            tags: None,
            synopsis: None,
        };
        let request = EditRequest::new(make_video(number), change);
        let edit = simulation.call(author, |peer| peer.submit_edit(request));
        submission_times.insert(
            edit.expect("the author is ready").id(),
            simulation.get_time(),
        );
        simulation.run_for(EDIT_INTERVAL);
    }
    simulation.wait_until(
        Duration::from_secs(600),
        "convergence",
        Simulation::is_converged,
    );
    let mut staleness = Distribution::default();
    for observation in simulation.get_observations() {
        if let ObservationKind::Event(Event::Shown(edit)) = &observation.kind
            && observation.peer != LIAR
        {
            let latency = observation.time - submission_times[&edit.id()];
            staleness.record_latency(latency.as_micros() as u64);
        }
    }
    println!("simulated: {:?}", staleness.summarize());
}

/// Offers generations that rise with `step`, so that they outrank every honest claim.
fn send_false_routes(simulation: &mut Simulation, arguments: &Arguments, step: u32) {
    for neighbor in simulation.list_neighbors(LIAR) {
        let entries = (0..arguments.stripes).map(|stripe| RouteEntry::Route {
            stripe,
            generation: (1 << 24) + (step << 15),
            delay_ms: arguments.delay_ms,
        });
        let update = RouteUpdate {
            sequence: 0,
            entries: entries.collect(),
        };
        simulation.inject_message(
            LIAR,
            neighbor,
            Channel::Datagram,
            BroadcastMessage::Routes(update),
        );
    }
}
