//! The state of the running peer, or of one edit.

use bifrost_record::EditId;

use super::edit::format_edit_status;
use crate::Context;
use crate::output::format_fields;

/// Print the state of the running peer, or of one edit
#[derive(clap::Args)]
pub struct Status {
    /// An edit whose acknowledgements and visibility to print
    edit_id: Option<EditId>,
}

impl Status {
    pub fn run(self, context: &Context) -> anyhow::Result<()> {
        let client = context.connect()?;
        if let Some(id) = self.edit_id {
            return context.print(&client.get(&format!("/v1/edits/{id}"))?, format_edit_status);
        }
        context.print(&client.get("/v1/status")?, |status| {
            let fields = [
                ("Community", "community_name"),
                ("Peer id", "peer_id"),
                ("Role", "role"),
                ("State", "state"),
                ("Listening on", "listen_address"),
                ("Neighbors", "neighbor_count"),
                ("Videos", "video_count"),
                ("Catalog digest", "catalog_digest"),
                ("Queued edits", "has_queued_edits"),
                ("Transfer pairs", "transfer_pair_count"),
                ("Invite refused", "invite_refusal"),
                ("Write error", "write_error"),
            ];
            let is_alone = status["state"] == "syncing" && status["neighbor_count"] == 0;
            let note = "\nNo other peer is reachable. `bifrost show --local` reads the local copy.";
            format_fields(status, &fields) + if is_alone { note } else { "" }
        })
    }
}
