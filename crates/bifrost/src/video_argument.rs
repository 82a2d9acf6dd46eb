//! A video id on the command line: any spelling that the API takes, or a `.torrent` file.

use std::fs::File;
use std::path::Path;

use bifrost_api::compute_infohashes;
use bifrost_record::VideoId;

use crate::Context;
use crate::client::read_json;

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

/// Returns the video id of the torrent file at `path`. The peer reads the file, and so learns the
/// torrent's other ids.
pub fn identify_torrent_file(context: &Context, path: &str) -> anyhow::Result<String> {
    let reply = read_json(
        context
            .connect()?
            .send("POST", "/v1/infohash", File::open(path)?)?,
    )?;
    Ok(serde_json::from_value(reply["video_id"].clone())?)
}

fn read_torrent_file(path: &Path) -> anyhow::Result<VideoId> {
    Ok(compute_infohashes(File::open(path)?)?[0])
}
