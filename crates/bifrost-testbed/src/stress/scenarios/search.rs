//! Searches with known answers while the index is built, descriptions change and the peer is killed.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use anyhow::Result;
use bifrost_trace::Description;
use futures_util::future::{join, try_join_all};
use serde_json::json;

use crate::client::{Method, StatusCode};
use crate::stress::Stress;
use crate::stress::history::get_string;
use crate::stress::text::format_video_id;

const SEARCHERS: [usize; 4] = [1, 2, 3, 4];
/// The mean number of videos that contain one keyword.
const VIDEOS_PER_KEYWORD: usize = 30;

/// Adds `keyword` to the title, the tags or the synopsis, depending on `index`.
fn add_keyword(description: &mut Description, keyword: usize, index: usize) {
    let word = format!("keyword{keyword}");
    match index % 3 {
        0 => description.title += &format!(" {word}"),
        1 => description.tags.push(word),
        _ => description.synopsis += &format!(" {word}"),
    }
}

impl Stress {
    pub(super) async fn run_search(&self) -> Result<()> {
        let mut rows = self.generate_rows(0..self.scale_count(100_000));
        let keyword_count =
            rows.len().div_ceil(VIDEOS_PER_KEYWORD * SEARCHERS.len()) * SEARCHERS.len();
        for (index, (_, description)) in rows.iter_mut().enumerate() {
            add_keyword(description, index % keyword_count, index / keyword_count);
        }
        self.import_catalog(&rows).await?;
        let searches = SEARCHERS.map(|peer| {
            // Each peer alone edits the videos of its keywords, so it knows every answer.
            let indexes = (0..rows.len()).filter(|index| index % SEARCHERS.len() == peer - 1);
            let keywords = indexes.map(|index| (format_video_id(index), index % keyword_count));
            self.search_and_edit(peer, keywords.collect())
        });
        let workload =
            self.run_workload(rows.len()..rows.len() + 5000, 40, self.scale_duration(90));
        join(try_join_all(searches), workload).await.0.map(drop)
    }

    /// `keywords` has the keyword of each video that this client owns.
    async fn search_and_edit(
        &self,
        peer: usize,
        mut keywords: BTreeMap<String, usize>,
    ) -> Result<()> {
        let videos: Vec<_> = keywords.keys().cloned().collect();
        let initial_keywords: Vec<_> = keywords.values().copied().collect();
        let duration = self.scale_duration(90);
        let (end, mut kill_at) = (Instant::now() + duration, Instant::now());
        while Instant::now() < end {
            let index = self.draw_number(0..videos.len());
            let (video, mut keyword) = (&videos[index], initial_keywords[index]);
            let previous_keyword = keywords.remove(video).unwrap_or(keyword);
            if self.draw_number(0..4) == 0
                && self.read_winner(peer, video).await?.text_hash.is_some()
            {
                self.call_api(
                    peer,
                    Method::DELETE,
                    &format!("/v1/videos/{video}"),
                    json!({}),
                )
                .await?;
            } else {
                keyword = initial_keywords[self.draw_number(0..videos.len())];
                let mut description = self.generate_description();
                add_keyword(&mut description, keyword, self.draw_number(0..3));
                self.put_description(peer, video, &description).await?;
                keywords.insert(video.clone(), keyword);
            }
            let searches = [previous_keyword, keyword]
                .map(|keyword| self.compare_search(peer, keyword, &keywords));
            // The deadline makes the kill interrupt a search that waits for the index.
            let is_kill_due = tokio::select! {
                result = try_join_all(searches) => result.map(|_| false)?,
                () = tokio::time::sleep_until(kill_at.into()), if peer > 1 => true,
            };
            if is_kill_due {
                self.kill_and_start_peer(peer).await?;
                self.cluster.wait_for_status(peer, |_| true).await?;
                let interval_ms =
                    self.draw_number(1..duration.as_millis() as usize / (3 * peer * peer) + 1000);
                kill_at = Instant::now() + Duration::from_millis(interval_ms as u64);
            }
        }
        Ok(())
    }

    async fn compare_search(
        &self,
        peer: usize,
        keyword: usize,
        keywords: &BTreeMap<String, usize>,
    ) -> Result<()> {
        let path = format!("/v1/search?q=%22keyword{keyword}%22&limit=100");
        let (status, reply) = self.send_request(peer, Method::GET, &path, None).await?;
        let list_videos = |name: &str| -> BTreeSet<_> {
            let results = reply[name].as_array().into_iter().flatten();
            results
                .map(|result| get_string(result, "video_id"))
                .collect()
        };
        let matches = keywords.iter().filter(|(_, other)| **other == keyword);
        let expected: BTreeSet<_> = matches.map(|(video, _)| video.clone()).collect();
        if status == StatusCode::OK {
            self.record_comparison(
                peer,
                "wrong_search_results",
                &path,
                expected,
                list_videos("results"),
            );
        } else {
            let unexpected = &list_videos("partial_results") - &expected;
            let answer = (get_string(&reply, "code"), unexpected);
            self.record_comparison(
                peer,
                "wrong_partial_results",
                &path,
                ("indexing".into(), BTreeSet::new()),
                answer,
            );
        }
        Ok(())
    }
}
