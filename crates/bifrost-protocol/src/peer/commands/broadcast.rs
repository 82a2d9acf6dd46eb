//! The commands and queries of the `broadcast` component.

use crate::Peer;
use crate::message::broadcast::STRIPE_COUNT;
use crate::stripes::StripeRoute;

impl Peer {
    /// Lists this peer's route in each stripe.
    pub fn list_routes(&self) -> [StripeRoute; STRIPE_COUNT] {
        self.broadcast.list_routes(&self.context)
    }
}
