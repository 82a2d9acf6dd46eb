//! What the audit's clients sent and got back.

use std::collections::BTreeSet;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use serde::Serialize;
use serde_json::Value;
use unicode_normalization::UnicodeNormalization;

/// Hashes of the title, the tags and the synopsis in NFC; `None` for an absent field.
pub(super) type FieldHashes = [Option<u64>; 3];

/// One version, as a peer described it. The version of an absent video is empty.
#[derive(Clone, Debug, Default, Serialize)]
pub(super) struct Version {
    pub video: String,
    pub edit_id: String,
    pub version: String,
    /// Empty in the 404 of a deleted description.
    pub author: String,
    pub endorser: Option<String>,
    /// The original and the parent of a reapplication.
    pub reapplied_ids: Vec<String>,
    pub is_protected: bool,
    pub is_deleted: bool,
    pub fields: FieldHashes,
    pub is_reapplication: bool,
    #[serde(skip)]
    pub word_hashes: Vec<u64>,
}

/// Something that `peer` did or answered between `sent_us` and `received_us`.
#[derive(Clone, Debug, Serialize)]
pub(super) struct Entry {
    pub peer: usize,
    pub sent_us: u64,
    pub received_us: u64,
    #[serde(flatten)]
    pub fact: Fact,
}

#[derive(Clone, Debug, Serialize)]
#[serde(tag = "op", rename_all = "snake_case")]
pub(super) enum Fact {
    Start,
    DiskLoss,
    /// The peer left `syncing` after pulls from `partners`.
    Ready {
        partners: Vec<usize>,
        neighbors: Vec<usize>,
    },
    /// Text that is about to be submitted.
    Submit {
        video: String,
        fields: FieldHashes,
        #[serde(skip)]
        word_hashes: Vec<u64>,
    },
    /// The status of the peer's own edit. `sent_us` is the time of the submission.
    Status {
        version: Version,
        is_saved: bool,
        custodians: Vec<usize>,
        visibility: String,
    },
    /// A winner. For an event, `sent_us` is the time of the subscription.
    Shown {
        version: Version,
        is_event: bool,
    },
    /// A read after the last convergence.
    FinalWinner {
        version: Version,
    },
    /// The peer's own copy of an edit after the last convergence.
    Holding {
        edit_id: String,
        version: Option<Version>,
    },
    Transfer {
        partner: usize,
        downloaded_bytes: u64,
    },
    RingCredit {
        credit_bytes: u64,
    },
    /// The reply to a genuine or an altered record.
    PostedRecord {
        is_altered: bool,
        status: u16,
    },
    /// An outcome that needs no other entry to be judged.
    Violation {
        rule: &'static str,
        detail: String,
    },
}

pub(super) fn hash_fields(document: &Value) -> FieldHashes {
    let hash_field = |name| {
        let texts = match document.get(name)? {
            Value::Array(tags) => tags.as_slice(),
            text => std::slice::from_ref(text),
        };
        let mut hasher = blake3::Hasher::new();
        for text in texts {
            hasher.update(text.as_str()?.nfc().collect::<String>().as_bytes());
            hasher.update(&[0xff]);
        }
        Some(u64::from_le_bytes(
            *hasher.finalize().as_bytes().first_chunk()?,
        ))
    };
    ["title", "tags", "synopsis"].map(hash_field)
}

/// Hashes each tag, and each ASCII word and other character of the title and the synopsis. A merge
/// only rearranges these.
pub(super) fn hash_words(document: &Value) -> Vec<u64> {
    let hash_word =
        |name: &str, word: &str| BuildHasherDefault::<DefaultHasher>::new().hash_one((name, word));
    let normalize = |text: &Value| String::from_iter(text.as_str().unwrap_or_default().nfc());
    let tags = document["tags"].as_array().into_iter().flatten();
    let mut hashes: BTreeSet<_> = tags.map(|tag| hash_word("tags", &normalize(tag))).collect();
    for name in ["title", "synopsis"] {
        let text = normalize(&document[name]);
        let is_separator = |character: char| !character.is_ascii_alphanumeric();
        let words = text.split(is_separator).chain(text.matches(is_separator));
        hashes.extend(
            words
                .filter(|word| !word.is_empty())
                .map(|word| hash_word(name, word)),
        );
    }
    hashes.into_iter().collect()
}

pub(super) fn get_text(document: &Value, name: &str) -> String {
    document[name].as_str().unwrap_or_default().to_owned()
}

impl Version {
    /// Returns the version string without its generation. It is empty for an absent video.
    pub fn get_rank(&self) -> &str {
        match self.version.starts_with('g') {
            true => self.version.split_once('-').map_or("", |(_, rank)| rank),
            false => &self.version,
        }
    }

    /// Returns the id of the signed edit. A restoration has another `edit_id`.
    pub fn get_signed_id(&self) -> &str {
        let parts = self
            .version
            .strip_prefix('g')
            .and_then(|text| text.rsplit_once('-'));
        parts.map_or(&self.edit_id, |(_, id)| id)
    }

    /// Parses a winner, an edit status, a `shown` event or the 404 of `video`.
    pub fn parse_document(video: &str, document: &Value) -> Self {
        let is_problem = document.get("code").is_some();
        let is_deleted = is_problem || document["deleted"] == true;
        Self {
            video: video.to_owned(),
            edit_id: get_text(document, "edit_id"),
            version: get_text(document, "version"),
            author: get_text(document, "author"),
            endorser: document["endorser"].as_str().map(str::to_owned),
            reapplied_ids: (["original", "parent"].into_iter())
                .filter(|_| document["original"].is_string())
                .map(|name| get_text(document, name))
                .collect(),
            is_protected: document["protected"] == true,
            is_deleted,
            is_reapplication: document["original"].is_string(),
            word_hashes: if is_deleted {
                Vec::new()
            } else {
                hash_words(document)
            },
            fields: if is_deleted {
                FieldHashes::default()
            } else {
                hash_fields(document)
            },
        }
    }
}
