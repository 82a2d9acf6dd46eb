//! Small values for tests.

use bifrost_record::{Body, VideoId};

/// Returns a distinct video id for each `number`.
pub fn make_video(number: u64) -> VideoId {
    let mut infohash = [0; 20];
    infohash[12..].copy_from_slice(&number.to_be_bytes());
    VideoId::V1(infohash)
}

/// Returns a description with this `title` and a fixed synopsis.
pub fn make_body(title: &str) -> Body {
    Body {
        title: title.to_owned(),
        tags: vec!["documentary".to_owned(), "railways".to_owned()],
        synopsis: "A night train crosses the mountains, filmed from the driver's cab.".to_owned(),
        ..Body::default()
    }
}
