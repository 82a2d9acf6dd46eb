//! The part of a `version` string that orders the edits of a video.
//!
//! A higher generation makes any version higher, so a comparison of versions alone would not show
//! that a peer has returned to an earlier edit.

/// Returns `version` without its generation. A restoration with no edit has the empty rank.
pub(crate) fn get_rank(version: &str) -> &str {
    match version.strip_prefix('g') {
        Some(suffix) => suffix.split_once('-').map_or("", |(_, rank)| rank),
        None => version,
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn rank_omits_the_generation() {
        let ranks = ["0-02-ab", "g01-0-02-ab", "g01", ""].map(super::get_rank);
        assert_eq!(ranks, ["0-02-ab", "0-02-ab", "", ""]);
    }
}
