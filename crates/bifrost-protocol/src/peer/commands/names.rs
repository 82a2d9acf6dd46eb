//! The commands and queries of the `names` component.

use crate::Peer;
use crate::errors::SubmitError;

impl Peer {
    /// Signs and stages this member's nickname. An empty `text` removes it.
    pub fn set_nickname(&mut self, text: String) -> Result<(), SubmitError> {
        self.names.set_nickname(&mut self.context, text)
    }
}
