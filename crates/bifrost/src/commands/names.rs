//! Nicknames and labels.

use bifrost_api::KeyOrInvite;
use serde_json::{Value, json};

use super::roles::format_list;
use crate::Context;
use crate::client::Client;
use crate::output::format_value;

/// Show or set your nickname, which every peer displays beside your key; guests have none
#[derive(clap::Args)]
pub struct Nickname {
    /// Up to 48 bytes of letters, digits and spaces; "" removes the nickname
    nickname: Option<String>,
}

/// Name a key or an invite for this peer only; without an id, list the labels
#[derive(clap::Args)]
pub struct Label {
    /// A peer id or an invite id
    id: Option<KeyOrInvite>,
    /// Up to 100 bytes; "" removes the label
    label: Option<String>,
}

fn fetch_names(client: &Client, id: &str) -> anyhow::Result<Value> {
    Ok(client.get(&format!("/v1/names?ids={id}"))?["names"][0].take())
}

fn format_entry(entry: &Value) -> String {
    format_value(&entry["id"])
}

impl Nickname {
    pub fn run(self, context: &Context) -> anyhow::Result<()> {
        let client = context.connect()?;
        let entry = match self.nickname {
            Some(nickname) => {
                client.send_json("PUT", "/v1/nickname", &json!({ "nickname": nickname }))?
            }
            None => fetch_names(
                &client,
                client.get("/v1/status")?["peer_id"]
                    .as_str()
                    .unwrap_or_default(),
            )?,
        };
        context.print(&entry, format_entry)
    }
}

impl Label {
    pub fn run(self, context: &Context) -> anyhow::Result<()> {
        let client = context.connect()?;
        let Some(id) = self.id else {
            return context.print(&client.get("/v1/names")?, |document| {
                format_list(document, "names", format_entry)
            });
        };
        let entry = match self.label {
            Some(label) => client.send_json(
                "PUT",
                &format!("/v1/labels/{id}"),
                &json!({ "label": label }),
            )?,
            None => fetch_names(&client, &id.to_string())?,
        };
        context.print(&entry, format_entry)
    }
}
