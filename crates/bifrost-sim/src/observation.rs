//! What the simulator records about its peers.

use std::time::Duration;

use bifrost_protocol::Event;
use bifrost_record::VerifiedEdit;

/// One entry of the simulation's log.
#[derive(Clone, Debug)]
pub struct Observation {
    /// Simulated time since the start of the simulation.
    pub time: Duration,
    pub peer: usize,
    pub kind: ObservationKind,
}

/// What happened at a peer.
#[derive(Clone, Debug)]
pub enum ObservationKind {
    /// The protocol emitted an event.
    Event(Event),
    /// Follows [`Event::Ready`]: the durable winners that are not in the seed catalog and were not
    /// reported since the disk was last replaced. The peer shows them from now on.
    CaughtUp { winners: Vec<VerifiedEdit> },
}
