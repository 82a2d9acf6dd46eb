//! The video id of a `.torrent` file.

use bendy::decoding::{Decoder, Object};
use bifrost_record::VideoId;
use sha1::Sha1;
use sha2::{Digest, Sha256};

/// Limit on a `.torrent` file. Common clients refuse smaller ones than this.
pub const MAX_TORRENT_BYTES: usize = 100 << 20;

/// Why a file is not a torrent.
#[derive(Debug, thiserror::Error)]
pub enum InvalidTorrent {
    #[error("it is not valid bencode")]
    Encoding(#[from] bendy::decoding::Error),
    #[error("it is not a bencoded dictionary")]
    NotDictionary,
    #[error("it has no info dictionary")]
    NoInfo,
    #[error("its info dictionary has neither `pieces` nor `file tree`")]
    NoContent,
}

/// Hashes the original bytes of the `info` dictionary. A hybrid torrent gives its version 1 hash.
pub fn compute_infohash(torrent: &[u8]) -> Result<VideoId, InvalidTorrent> {
    let info = find_member(torrent, b"info")?.ok_or(InvalidTorrent::NoInfo)?;
    if find_member(info, b"pieces")?.is_some() {
        Ok(VideoId::V1(Sha1::digest(info).into()))
    } else if find_member(info, b"file tree")?.is_some() {
        Ok(VideoId::V2(Sha256::digest(info).into()))
    } else {
        Err(InvalidTorrent::NoContent)
    }
}

/// Looks up `key` in a bencoded dictionary. Returns the encoding of a value that is itself a
/// dictionary, and an empty slice for any other value.
fn find_member<'a>(dictionary: &'a [u8], key: &[u8]) -> Result<Option<&'a [u8]>, InvalidTorrent> {
    let mut decoder = Decoder::new(dictionary);
    let Some(Object::Dict(mut members)) = decoder.next_object()? else {
        return Err(InvalidTorrent::NotDictionary);
    };
    while let Some((member_key, value)) = members.next_pair()? {
        match value {
            Object::Dict(value) if member_key == key => return Ok(Some(value.into_raw()?)),
            _ if member_key == key => return Ok(Some(&[])),
            _ => {}
        }
    }
    Ok(None)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_torrent(info: &str) -> Vec<u8> {
        format!("d7:comment4:info4:info{info}e").into_bytes()
    }

    #[test]
    fn the_hash_covers_the_info_dictionary_alone() {
        let v1_info = "d6:lengthi1e4:name1:a6:pieces0:e";
        let v2_info = "d9:file treede12:meta versioni2ee";
        let hybrid_info = "d9:file treede12:meta versioni2e6:pieces0:e";
        let cases = [
            (v1_info, VideoId::V1(Sha1::digest(v1_info).into())),
            (v2_info, VideoId::V2(Sha256::digest(v2_info).into())),
            (hybrid_info, VideoId::V1(Sha1::digest(hybrid_info).into())),
        ];
        for (info, expected_id) in cases {
            assert_eq!(
                compute_infohash(&create_torrent(info)).unwrap(),
                expected_id
            );
        }
    }

    #[test]
    fn other_files_are_refused() {
        let deep_list = format!("d1:a{}e", "l".repeat(1_000_000));
        for bytes in ["", "<html>", "d4:infod6:pieces", "d4:infodee", &deep_list] {
            assert!(compute_infohash(bytes.as_bytes()).is_err());
        }
    }
}
