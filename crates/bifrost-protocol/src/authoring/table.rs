//! The durable state of the module, in [`Table::Authoring`].
//!
//! | Key | Value |
//! |---|---|
//! | `0` | the [`Checkpoint`] |
//! | `1`, video key | the rank of the last winner that was examined |
//! | `2`, video key, whether it is settled, edit id | an [`Entry`] |
//! | `3`, [`EditFilter`], inverted timestamp, edit id | the video key |
//! | `4`, video key, edit id | a [`MergeRecord`] |
//! | `5`, edit id | a fetched parent of an own edit |
//! | `6`, edit id | the successors for which its resolution left out a part |
//! | `7`, edit id | the successors for which a preview of its resolution left out a part |
//! | `8`, edit id | empty; the parent of this applied edit is still requested |

use bifrost_record::{Edit, EditId, Field, Rank, RecordId, VerifiedEdit, VideoKey, decode, encode};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::errors::ConflictCause;
use crate::store::{StoreError, StoreReader, Table, Write, visit_metadata};

const CHECKPOINT_KEY: &[u8] = &[0];
const VIDEO_PREFIX: u8 = 1;
const ENTRY_PREFIX: u8 = 2;
const INDEX_PREFIX: u8 = 3;
const MERGE_RECORD_PREFIX: u8 = 4;
const PARENT_PREFIX: u8 = 5;
const SUCCESSORS_PREFIX: u8 = 6;
const PREVIEW_SUCCESSORS_PREFIX: u8 = 7;
const MISSING_PARENT_PREFIX: u8 = 8;

/// The successors for which a text lacks a part of an own edit.
#[derive(Clone, Copy)]
#[repr(u8)]
pub(super) enum SuccessorList {
    /// Those of its published resolution.
    Resolution = SUCCESSORS_PREFIX,
    /// Those of the previews since it was last closed.
    Preview = PREVIEW_SUCCESSORS_PREFIX,
}

/// Selects own edits. The numbers are part of the disk format.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum EditFilter {
    #[default]
    All = 0,
    Waiting = 1,
    Conflict = 2,
    Revoked = 3,
    Rejected = 4,
}

/// Exists once this peer has signed an edit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Checkpoint {
    /// All winners up to this position of the store have been examined.
    pub position: u64,
    /// Whether there are own edits without an [`Entry`]. An imported edit gets one only if it loses.
    pub has_imports: bool,
}

/// What is known about one edit that this peer's user ordered.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Entry {
    pub key: VideoKey,
    pub rank: Rank,
    pub state: State,
    /// The edits that repeat its change, oldest first.
    pub reapplications: Vec<EditId>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum State {
    /// It awaits its examination, an endorsement, a review or its reapplication.
    Waiting,
    /// The change was in `witness`, from which the last examined winner descends.
    Applied {
        witness: Rank,
        /// Whether `witness` has the same text, but is not known to descend from the edit, or
        /// lacks an ancestor of the edit.
        is_concurrent: bool,
    },
    Conflict(ConflictCause),
    Revoked,
    Rejected,
    /// The user resolved or dismissed its conflict.
    Closed,
}

/// The later edits that limit the merge of an own edit. Most edits have none.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct MergeRecord {
    /// The fields that the user set to their shown value while the edit was waiting.
    pub withdrawn_fields: Vec<Field>,
    /// The successors for which the last merge left out a part of the change.
    pub undoing_ids: Vec<EditId>,
    /// The number of initial [`Entry::reapplications`] that lack a part for a revoked successor.
    pub incomplete_count: usize,
    /// Whether a disk loss took its successors and any dismissal, or its resolution is outdated.
    pub is_recalled: bool,
}

/// One entry of an index, which lists the newest edit first.
#[derive(Clone)]
pub(super) struct IndexItem {
    pub key: VideoKey,
    pub id: EditId,
    /// Continues the listing after this item.
    pub cursor: Vec<u8>,
}

impl Checkpoint {
    pub fn read(reader: &dyn StoreReader) -> Result<Option<Self>, StoreError> {
        read_value(reader, CHECKPOINT_KEY)
    }

    pub fn to_write(self) -> Write {
        make_write(CHECKPOINT_KEY.to_vec(), Some(encode(&self)))
    }
}

impl MergeRecord {
    pub fn read(reader: &dyn StoreReader, key: VideoKey, id: &EditId) -> Result<Self, StoreError> {
        match read_value(reader, &make_merge_record_key(key, &id.0)) {
            Err(StoreError::Corrupt(_)) => Ok(Self::default()),
            result => Ok(result?.unwrap_or_default()),
        }
    }

    /// Lists the records of one video, each with the id of its edit.
    pub fn list(
        reader: &dyn StoreReader,
        key: VideoKey,
    ) -> Result<Vec<(EditId, Self)>, StoreError> {
        let (prefix, mut records) = (make_merge_record_key(key, &[]), Vec::new());
        visit_metadata(reader, Table::Authoring, &prefix, |(key, value)| {
            records.extend((key.last_chunk().copied().map(RecordId)).zip(decode(&value).ok()));
        })?;
        Ok(records)
    }

    pub fn to_write(&self, key: VideoKey, id: &EditId) -> Write {
        let value = (*self != Self::default()).then(|| encode(self));
        make_write(make_merge_record_key(key, &id.0), value)
    }
}

impl State {
    /// Returns whether the state holds as long as each winner descends from the previous one.
    pub fn is_settled(&self) -> bool {
        match self {
            Self::Applied { is_concurrent, .. } => !is_concurrent,
            state => *state == Self::Closed,
        }
    }

    pub fn get_filter(&self) -> Option<EditFilter> {
        match self {
            Self::Waiting => Some(EditFilter::Waiting),
            Self::Conflict(_) => Some(EditFilter::Conflict),
            Self::Revoked => Some(EditFilter::Revoked),
            Self::Rejected => Some(EditFilter::Rejected),
            Self::Applied { .. } | Self::Closed => None,
        }
    }
}

impl Entry {
    pub fn new(key: VideoKey, rank: Rank) -> Self {
        Self {
            key,
            rank,
            state: State::Waiting,
            reapplications: Vec::new(),
        }
    }

    pub fn read(
        reader: &dyn StoreReader,
        key: VideoKey,
        id: &EditId,
    ) -> Result<Option<Self>, StoreError> {
        let read_entry = |is_settled| read_value(reader, &make_entry_key(key, is_settled, &id.0));
        // A crash can leave both copies, and a concurrent write can move the entry between reads.
        let entries = [false, true, false].into_iter().map(read_entry);
        entries.filter_map(Result::transpose).next().transpose()
    }

    /// Lists the entries of one video whose [`State::is_settled`] equals `is_settled`.
    pub fn list(
        reader: &dyn StoreReader,
        key: VideoKey,
        is_settled: bool,
    ) -> Result<Vec<Self>, StoreError> {
        let (prefix, mut entries) = (make_entry_key(key, is_settled, &[]), Vec::new());
        visit_metadata(reader, Table::Authoring, &prefix, |(_, value)| {
            entries.extend(decode::<Self>(&value).ok());
        })?;
        Ok(entries)
    }

    /// Lists all entries of one video, in ascending rank.
    pub fn list_all(reader: &dyn StoreReader, key: VideoKey) -> Result<Vec<Self>, StoreError> {
        let mut entries = [
            Self::list(reader, key, false)?,
            Self::list(reader, key, true)?,
        ]
        .concat();
        entries.sort_by_key(|entry| entry.rank);
        entries.dedup_by_key(|entry| entry.rank);
        Ok(entries)
    }

    /// Lists the writes that leave the entry in the indexes of its own state and of
    /// `imposed_state`, which follows from revocations and reviews, and in no others.
    pub fn list_index_writes(
        &self,
        reader: &dyn StoreReader,
        imposed_state: &State,
    ) -> Result<Vec<Write>, StoreError> {
        let mut writes = Vec::new();
        for filter in [
            EditFilter::Waiting,
            EditFilter::Revoked,
            EditFilter::Rejected,
        ] {
            let key = self.make_index_key(filter);
            let is_expected =
                [self.state.get_filter(), imposed_state.get_filter()].contains(&Some(filter));
            if is_expected != reader.get_metadata(Table::Authoring, &key)?.is_some() {
                writes.push(make_write(key, is_expected.then(|| encode(&self.key))));
            }
        }
        Ok(writes)
    }

    fn make_index_key(&self, filter: EditFilter) -> Vec<u8> {
        [&[INDEX_PREFIX, filter as u8], &self.make_index_suffix()[..]].concat()
    }

    pub fn to_index_item(&self) -> IndexItem {
        IndexItem {
            key: self.key,
            id: self.rank.id,
            cursor: [self.make_index_suffix(), vec![0]].concat(),
        }
    }

    fn make_index_suffix(&self) -> Vec<u8> {
        [
            &(!self.rank.timestamp_ms).to_be_bytes()[..],
            &self.rank.id.0,
        ]
        .concat()
    }

    /// Lists the writes that replace the entry with the state `previous`. A crash loses a suffix of
    /// them, so the indexes gain the entry before it changes, and lose it afterwards.
    pub fn list_writes(&self, previous: Option<&State>) -> Vec<Write> {
        let make_index_write = |filter, value| make_write(self.make_index_key(filter), value);
        let make_key =
            |state: &State| make_entry_key(self.key, state.is_settled(), &self.rank.id.0);
        let (filter, old_filter) = (
            self.state.get_filter(),
            previous.and_then(State::get_filter),
        );
        let added_filters = (previous.is_none().then_some(EditFilter::All).into_iter())
            .chain(filter.filter(|_| filter != old_filter));
        let mut writes: Vec<_> = added_filters
            .map(|filter| make_index_write(filter, Some(encode(&self.key))))
            .collect();
        writes.push(make_write(make_key(&self.state), Some(encode(self))));
        let moved_state = previous.filter(|state| state.is_settled() != self.state.is_settled());
        writes.extend(moved_state.map(|state| make_write(make_key(state), None)));
        let removed_filter = old_filter.filter(|_| filter != old_filter);
        writes.extend(removed_filter.map(|filter| make_index_write(filter, None)));
        writes
    }
}

/// Returns `None` if the video is not tracked, and `Some(None)` before its first examination.
pub(super) fn read_examined_rank(
    reader: &dyn StoreReader,
    key: VideoKey,
) -> Result<Option<Option<Rank>>, StoreError> {
    match read_value(reader, &make_video_key(VIDEO_PREFIX, key)) {
        Err(StoreError::Corrupt(_)) => Ok(Some(None)),
        result => result,
    }
}

pub(super) fn make_examined_rank_write(key: VideoKey, rank: Option<Rank>) -> Write {
    make_write(make_video_key(VIDEO_PREFIX, key), Some(encode(&rank)))
}

/// Returns the stored or fetched parent of the own edit `child`.
pub(super) fn read_parent(reader: &dyn StoreReader, child: &VerifiedEdit) -> Option<VerifiedEdit> {
    (reader.get_edit(&child.parent()?).ok().flatten())
        .or_else(|| read_fetched_parent(reader, child))
}

fn read_fetched_parent(reader: &dyn StoreReader, child: &VerifiedEdit) -> Option<VerifiedEdit> {
    let parent: Edit = read_value(reader, &make_parent_key(&child.parent()?)).ok()??;
    parent
        .restore_from_storage(child.get_headers().community)
        .ok()
}

/// As a stored version, `parent` would count as having arrived now in the period of a rollback.
pub(super) fn make_fetched_parent_write(parent: &VerifiedEdit) -> Write {
    make_write(make_parent_key(&parent.id()), Some(encode(&**parent)))
}

pub(super) fn make_missing_parent_write(id: &EditId, is_missing: bool) -> Write {
    let key = [&[MISSING_PARENT_PREFIX], &id.0[..]].concat();
    make_write(key, is_missing.then(Vec::new))
}

/// Lists up to `limit` of the edits whose parent is still requested, from the id `cursor` on.
pub(super) fn list_missing_parent_rows(
    reader: &dyn StoreReader,
    cursor: &[u8],
    limit: usize,
) -> Result<Vec<EditId>, StoreError> {
    let prefix = [MISSING_PARENT_PREFIX];
    let rows = reader.list_metadata(Table::Authoring, &[&prefix, cursor].concat(), limit)?;
    let ids = (rows.iter()).filter_map(|(key, _)| key.strip_prefix(&prefix)?.try_into().ok());
    Ok(ids.map(RecordId).collect())
}

impl SuccessorList {
    pub fn read(self, reader: &dyn StoreReader, edit: &VerifiedEdit) -> Vec<VerifiedEdit> {
        let successors = read_value::<Vec<Edit>>(reader, &self.make_key(&edit.id()));
        (successors.into_iter().flatten().flatten())
            .filter_map(|successor| {
                successor
                    .restore_from_storage(edit.get_headers().community)
                    .ok()
            })
            .collect()
    }

    pub fn make_write(self, id: &EditId, successors: &[VerifiedEdit]) -> Write {
        let edits = Vec::from_iter(successors.iter().map(|edit| Edit::clone(edit)));
        make_write(
            self.make_key(id),
            (!edits.is_empty()).then(|| encode(&edits)),
        )
    }

    fn make_key(self, id: &EditId) -> Vec<u8> {
        [&[self as u8], &id.0[..]].concat()
    }
}

fn make_parent_key(id: &EditId) -> Vec<u8> {
    [&[PARENT_PREFIX], &id.0[..]].concat()
}

/// Lists the first `limit` items of an index from `cursor`, which is empty at the start.
pub(super) fn list_index(
    reader: &dyn StoreReader,
    filter: EditFilter,
    cursor: &[u8],
    limit: usize,
) -> Result<Vec<IndexItem>, StoreError> {
    let prefix = [INDEX_PREFIX, filter as u8];
    let entries = reader.list_metadata(Table::Authoring, &[&prefix, cursor].concat(), limit)?;
    let items = entries.iter().filter_map(|(key, value)| {
        let suffix = key.strip_prefix(&prefix)?;
        Some(IndexItem {
            key: decode(value).ok()?,
            id: RecordId(*suffix.last_chunk()?),
            cursor: [suffix, &[0]].concat(),
        })
    });
    Ok(items.collect())
}

fn read_value<T: Serialize + DeserializeOwned>(
    reader: &dyn StoreReader,
    key: &[u8],
) -> Result<Option<T>, StoreError> {
    let bytes = reader.get_metadata(Table::Authoring, key)?;
    (bytes.map(|bytes| decode(&bytes)).transpose())
        .map_err(|error| StoreError::Corrupt(error.to_string()))
}

fn make_video_key(prefix: u8, key: VideoKey) -> Vec<u8> {
    [&[prefix], &key.0.to_be_bytes()[..]].concat()
}

fn make_entry_key(key: VideoKey, is_settled: bool, suffix: &[u8]) -> Vec<u8> {
    [
        &make_video_key(ENTRY_PREFIX, key),
        &[u8::from(is_settled)][..],
        suffix,
    ]
    .concat()
}

fn make_merge_record_key(key: VideoKey, suffix: &[u8]) -> Vec<u8> {
    [&make_video_key(MERGE_RECORD_PREFIX, key), suffix].concat()
}

fn make_write(key: Vec<u8>, value: Option<Vec<u8>>) -> Write {
    Write::Metadata {
        table: Table::Authoring,
        key,
        value,
    }
}
