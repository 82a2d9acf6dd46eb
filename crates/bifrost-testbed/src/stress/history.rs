//! What the clients of a stress scenario sent and got back.

use bifrost_trace::Description;
use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::check::Finding;

/// One version of a description. All fields but `video` are empty if the video is absent.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Version {
    pub video: String,
    pub edit_id: String,
    pub version: String,
    /// `None` for a deletion, and for a document without text.
    pub text_hash: Option<u64>,
    /// The edit that this one reapplies.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub original: Option<String>,
}

/// Something that `peer` did or answered between `sent_us` and `received_us`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Entry {
    pub peer: usize,
    pub sent_us: u64,
    pub received_us: u64,
    pub fact: Fact,
}

/// The content of an [`Entry`].
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Fact {
    /// An injected fault or a phase, for the reader of the history.
    Marker(String),
    /// The stopped peer's disk was wiped or restored.
    DiskLoss,
    /// The peer, started at `sent_us`, left `syncing` after pulls from `partners`.
    Ready { partners: Vec<usize> },
    /// Text that is about to be submitted.
    Submit { video: String, text_hash: u64 },
    /// The status of the peer's own edit, which was submitted at `sent_us`.
    Status {
        version: Version,
        is_saved: bool,
        custodians: Vec<usize>,
        visibility: String,
    },
    /// A winner. For an event, `sent_us` is the time of the subscription.
    Shown(Version),
    /// The peer is about to roll back every key that is in neither list. It shows
    /// `spared_winners`, which no such key wrote or endorsed.
    Rollback {
        members: Vec<usize>,
        guests: Vec<usize>,
        spared_winners: Vec<Version>,
    },
    /// All winners after the last convergence.
    FinalCatalog(Vec<Version>),
    /// The peer's own copy of an edit after the last convergence.
    Copy {
        edit_id: String,
        version: Option<Version>,
    },
    /// The endorser of a final copy of a guest's edit.
    Endorsement { edit_id: String, endorser: usize },
    /// What became of an edit, according to the final history of its video.
    Finding { edit_id: String, finding: Finding },
    /// An edit whose text went, through reapplications alone, into a final winner.
    MergeSource(Version),
    /// An answer whose correct value the scenario knows.
    Comparison {
        rule: String,
        subject: String,
        expected: Value,
        actual: Value,
    },
}

/// Returns a hash of all fields of `description`.
pub fn hash_description(description: &Description) -> u64 {
    let hash = blake3::hash(serde_json::json!(description).to_string().as_bytes());
    u64::from_le_bytes(std::array::from_fn(|index| hash.as_bytes()[index]))
}

/// Returns the string member `name` of `document`, or an empty string.
pub fn get_string(document: &Value, name: &str) -> String {
    document[name].as_str().unwrap_or_default().to_owned()
}

impl Version {
    /// Parses a winner, an edit status or the 404 of `video`.
    pub fn parse_document(video: &str, document: &Value) -> Self {
        let has_text = document["synopsis"].is_string() && document["deleted"] != true;
        let description = Description::deserialize(document).ok().filter(|_| has_text);
        Self {
            video: video.to_owned(),
            edit_id: get_string(document, "edit_id"),
            version: get_string(document, "version"),
            text_hash: description.as_ref().map(hash_description),
            original: document["original"].as_str().map(str::to_owned),
        }
    }
}
