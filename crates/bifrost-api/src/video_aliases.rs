//! The other ids of the version 2 and hybrid torrents whose files this peer has read.
//!
//! Only the file proves that two infohashes belong together, so neither a magnet link nor another
//! peer can add an alias.

use bifrost_protocol::custody::SubmitError;
use bifrost_protocol::store::{StoreError, Table};
use bifrost_record::VideoId;
use bifrost_store::CatalogReader;

use crate::problem::ApiResult;
use crate::state::ApiState;

const MAX_COMPARED_VERSION_COUNT: usize = 256;

/// The value has all ids of the torrent in hex, separated by spaces.
fn encode_key(video: VideoId) -> Vec<u8> {
    format!("alias/{video}").into_bytes()
}

/// Lists all ids of the torrent, or none if only `video` is known.
pub(crate) fn list_aliases(
    reader: &CatalogReader,
    video: VideoId,
) -> Result<Vec<VideoId>, StoreError> {
    let value = reader.get_metadata(Table::Application, &encode_key(video))?;
    let text = String::from_utf8(value.unwrap_or_default()).unwrap_or_default();
    Ok(text.split_whitespace().flat_map(str::parse).collect())
}

/// Records that `ids` name one torrent, and returns once that is on disk.
pub(crate) async fn store_aliases(state: &ApiState, ids: Vec<VideoId>) -> ApiResult<()> {
    // The last id is written last.
    let [_, .., last_id] = ids[..] else {
        return Ok(());
    };
    if list_aliases(state.get_reader(), last_id)? == ids {
        return Ok(());
    }
    let value = String::from_iter(ids.iter().map(|id| format!("{id} "))).into_bytes();
    let write = state.call(move |peer| {
        (ids.into_iter())
            .all(|id| peer.try_set_application_value(&encode_key(id), Some(value.clone())))
    });
    if !write.await? {
        return Err(SubmitError::StoreBusy.into());
    }
    state.wait_until_durable().await
}

/// Returns `video` if it has a version or no alias, and otherwise [`select_alias`].
pub(crate) fn resolve_alias(reader: &CatalogReader, video: VideoId) -> Result<VideoId, StoreError> {
    let aliases = list_aliases(reader, video)?;
    if aliases.is_empty() || reader.try_get_winner(&video) != Ok(None) {
        return Ok(video);
    }
    select_alias(reader, &aliases)
}

/// Returns the first of `aliases` that has a description, else the first whose description is
/// deleted, else the id under which a new one is published. A protected deletion precedes a
/// description that began after it, unless that is protected too.
pub(crate) fn select_alias(
    reader: &CatalogReader,
    aliases: &[VideoId],
) -> Result<VideoId, StoreError> {
    let (mut deletions, mut described_ids) = (Vec::new(), Vec::new());
    for id in aliases {
        match reader.try_get_winner(id) {
            Ok(None) => {}
            Ok(Some(winner)) if winner.edit.body.deleted => deletions.push(winner),
            // The caller reports or repairs a winner that cannot be read.
            _ => described_ids.push(*id),
        }
    }
    let Some(deletion) = deletions.iter().find(|stored| stored.edit.is_protected()) else {
        let deleted_id = deletions.first().map(|stored| stored.edit.video());
        return Ok(described_ids
            .first()
            .copied()
            .or(deleted_id)
            .unwrap_or(aliases[0]));
    };
    for id in described_ids {
        let versions = reader.list_versions(&id, MAX_COMPARED_VERSION_COUNT)?;
        if versions
            .iter()
            .any(|stored| stored.position < deletion.position || stored.edit.is_protected())
        {
            return Ok(id);
        }
    }
    Ok(deletion.edit.video())
}
