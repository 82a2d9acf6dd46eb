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

/// Applies [`select_alias`] to the stored aliases of `video`.
pub(crate) fn resolve_alias(reader: &CatalogReader, video: VideoId) -> Result<VideoId, StoreError> {
    Ok(select_alias(reader, video, &list_aliases(reader, video)?))
}

/// Returns the first of `video` and `aliases` that has a description, else the first whose
/// description is deleted, else the id under which a new one is published.
pub(crate) fn select_alias(reader: &CatalogReader, video: VideoId, aliases: &[VideoId]) -> VideoId {
    let Some(&first_id) = aliases.first() else {
        return video;
    };
    let mut deleted_id = None;
    for &id in [video].iter().chain(aliases) {
        match reader.try_get_winner(&id) {
            Ok(None) => {}
            Ok(Some(winner)) if winner.edit.body.deleted => deleted_id = deleted_id.or(Some(id)),
            // The caller reports or repairs a winner that cannot be read.
            _ => return id,
        }
    }
    deleted_id.unwrap_or(first_id)
}
