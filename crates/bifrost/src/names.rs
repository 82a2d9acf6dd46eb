//! The labels and nicknames that text output shows beside keys and invites.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};

use bifrost_api::{KeyOrInvite, MAX_NAME_LOOKUP_COUNT};
use serde_json::Value;

use crate::client::Client;
use crate::output::list_items;

thread_local! {
    /// The results of [`format_names`], by id.
    static NAMES: RefCell<BTreeMap<String, String>> = RefCell::default();
}

/// Fetches the names of all keys and invites in `document`. On an error, ids have no names.
pub fn load_names(client: &Client, document: &Value) {
    let mut ids = BTreeSet::new();
    collect_ids(document, &mut ids);
    for chunk in Vec::from_iter(ids).chunks(MAX_NAME_LOOKUP_COUNT) {
        let Ok(reply) = client.get(&format!("/v1/names?ids={}", chunk.join(","))) else {
            return;
        };
        let names = chunk.iter().zip(list_items(&reply["names"]));
        NAMES.with_borrow_mut(|cache| {
            cache.extend(names.map(|(id, entry)| (id.to_string(), format_names(entry))))
        });
    }
}

/// Returns the loaded names of `id` as " (label, ~nickname, moderator)", or else "".
pub fn get_name_suffix(id: &str) -> String {
    NAMES.with_borrow(|cache| cache.get(id).cloned().unwrap_or_default())
}

fn collect_ids<'a>(value: &'a Value, ids: &mut BTreeSet<&'a str>) {
    match value {
        Value::String(text) if text.parse::<KeyOrInvite>().is_ok() => ids.extend([text.as_str()]),
        Value::Array(items) => items.iter().for_each(|item| collect_ids(item, ids)),
        Value::Object(members) => (members.iter())
            .filter(|(name, _)| !matches!(name.as_str(), "edit_id" | "parent" | "video_id"))
            .for_each(|(_, member)| collect_ids(member, ids)),
        _ => {}
    }
}

/// A nickname has no comma or parenthesis, so it cannot imitate the other parts.
fn format_names(entry: &Value) -> String {
    let parts = [
        entry["label"].as_str().map(str::to_owned),
        entry["nickname"]
            .as_str()
            .map(|nickname| format!("~{nickname}")),
        (entry["is_nickname_withheld"] == true).then(|| "misleading nickname".to_owned()),
        (entry["is_moderator"] == true).then(|| "moderator".to_owned()),
    ];
    let text = Vec::from_iter(parts.into_iter().flatten()).join(", ");
    if text.is_empty() {
        text
    } else {
        format!(" ({text})")
    }
}
