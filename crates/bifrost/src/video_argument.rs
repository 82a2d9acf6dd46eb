//! A video id on the command line: any spelling that the API takes, or a `.torrent` file.

use std::fs::File;
use std::io::Read;
use std::path::Path;

use anyhow::ensure;
use bifrost_api::{MAX_TORRENT_BYTES, compute_infohash};
use bifrost_record::VideoId;

/// The `value_parser` of every video argument.
pub fn parse_video_argument(text: &str) -> Result<VideoId, String> {
    bifrost_api::parse_video_id(text).or_else(|error| {
        let path = Path::new(text);
        if !path.is_file() && !text.to_ascii_lowercase().ends_with(".torrent") {
            return Err(format!("{error}, or the path of a .torrent file"));
        }
        read_torrent_file(path).map_err(|error| format!("cannot read it as a torrent: {error:#}"))
    })
}

fn read_torrent_file(path: &Path) -> anyhow::Result<VideoId> {
    let mut bytes = Vec::new();
    File::open(path)?
        .take(MAX_TORRENT_BYTES as u64 + 1)
        .read_to_end(&mut bytes)?;
    ensure!(
        bytes.len() <= MAX_TORRENT_BYTES,
        "it exceeds {MAX_TORRENT_BYTES} bytes"
    );
    Ok(compute_infohash(&bytes)?)
}
