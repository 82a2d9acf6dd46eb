//! The spellings of a video id: infohashes, URNs and magnet links.

use bifrost_record::VideoId;
use data_encoding::BASE32_NOPAD;

/// The multihash prefix of a SHA-256 digest, in hex.
const SHA256_MULTIHASH_PREFIX: &str = "1220";
/// Limit on the input that an error message repeats.
const MAX_QUOTED_CHARACTERS: usize = 80;

/// The text is not a video id in any known spelling.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "{0:?} is not a video id; expected an infohash (40 or 64 hex digits, or 32 base32 characters) \
     or a magnet link"
)]
pub struct InvalidVideoId(String);

/// Parses an infohash in base32 or in hex, which may be in groups, in any letter case; a `btih` or
/// `btmh` URN; or a magnet link. A hybrid torrent's link gives its version 1 infohash.
pub fn parse_video_id(text: &str) -> Result<VideoId, InvalidVideoId> {
    let lower_text = text.trim().to_ascii_lowercase();
    let video = match lower_text.strip_prefix("magnet:?") {
        Some(query) => parse_magnet_query(query),
        None => parse_infohash(&lower_text),
    };
    video.ok_or_else(|| InvalidVideoId(text.chars().take(MAX_QUOTED_CHARACTERS).collect()))
}

fn parse_magnet_query(query: &str) -> Option<VideoId> {
    // A link that was copied from HTML source has `&amp;` between its parameters.
    let query = query.replace("&amp;", "&");
    let videos: Vec<VideoId> = form_urlencoded::parse(query.as_bytes())
        .filter(|(key, value)| {
            (key == "xt" || key.starts_with("xt.")) && value.starts_with("urn:bt")
        })
        .map(|(_, value)| parse_infohash(&value.to_ascii_lowercase()))
        .collect::<Option<_>>()?;
    select_video_id(videos)
}

/// Returns the id of the one torrent that `videos` can name. A hybrid one has two.
pub(crate) fn select_video_id(mut videos: Vec<VideoId>) -> Option<VideoId> {
    videos.sort();
    videos.dedup();
    // Clients write the infohash that a torrent lacks as zeros.
    if videos.len() > 1 {
        videos.retain(|video| video.as_bytes().iter().any(|byte| *byte != 0));
    }
    match videos[..] {
        [video] | [video @ VideoId::V1(_), VideoId::V2(_)] => Some(video),
        _ => None,
    }
}

fn parse_infohash(text: &str) -> Option<VideoId> {
    let text = text.strip_prefix("urn:").unwrap_or(text);
    let digits = ["btih:", "btmh:", "0x"]
        .iter()
        .find_map(|prefix| text.strip_prefix(prefix));
    let digits = digits.unwrap_or(text).trim();
    // Base32 has no groups, because then any sentence of 32 letters would be an infohash.
    if digits.len() == 32 {
        let bytes = BASE32_NOPAD.decode(digits.to_ascii_uppercase().as_bytes());
        return bytes.ok()?.try_into().ok().map(VideoId::V1);
    }
    let digits = digits.replace([' ', ':', '-'], "");
    match digits.len() {
        68 => digits.strip_prefix(SHA256_MULTIHASH_PREFIX)?.parse().ok(),
        _ => digits.parse().ok(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const V1: &str = "0123456789abcdef0123456789abcdef01234567";
    const V1_BASE32: &str = "AERUKZ4JVPG66AJDIVTYTK6N54ASGRLH";

    #[test]
    fn every_spelling_gives_the_same_id() {
        let v2 = "ab".repeat(32);
        let cases = [
            (format!(" {} \n", V1.to_uppercase()), V1),
            (V1_BASE32.to_lowercase(), V1),
            ("01234567 89abcdef 01234567 89abcdef 01234567".into(), V1),
            (format!("urn:btih:{V1}"), V1),
            (format!("magnet:?xt=urn:btih:{V1_BASE32}&dn=a+b"), V1),
            (format!("MAGNET:?dn=x&amp;XT.1=urn%3Abtih%3A{V1}"), V1),
            (format!("magnet:?xt=urn:btmh:1220{v2}&xt=urn:btih:{V1}"), V1),
            (format!("magnet:?xt=urn:btmh:1220{v2}"), &v2),
            (format!("1220{v2}"), &v2),
        ];
        for (text, expected_id) in cases {
            assert_eq!(parse_video_id(&text).unwrap().to_string(), expected_id);
        }
    }

    #[test]
    fn truncated_and_ambiguous_ids_are_refused() {
        let other_v1 = "f".repeat(40);
        let texts = [
            "",
            &V1[..39],
            &V1[..32],
            "magnet:?dn=name",
            "The lighthouse keeper and the long sea",
            &format!("magnet:?xt.1=urn:btih:{V1}&xt.2=urn:btih:{other_v1}"),
        ];
        for text in texts {
            assert!(parse_video_id(text).is_err(), "{text}");
        }
    }
}
