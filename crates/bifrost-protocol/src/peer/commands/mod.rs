//! What an application can ask of a peer, by component.

mod general;
mod names;
mod transfers;
