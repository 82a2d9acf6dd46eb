//! Full-text search.

use std::time::Duration;

use indicatif::{ProgressBar, ProgressStyle};
use serde_json::Value;

use crate::Context;
use crate::client::{Client, ClientError};
use crate::output::{format_value, list_items};

/// The pause before a search is repeated. The peer itself also waits for its index.
const RETRY_DELAY: Duration = Duration::from_millis(200);

/// Find descriptions that contain all the given words, best first
///
/// The first search of a large catalog waits until the peer has built its index.
#[derive(clap::Args)]
pub struct Search {
    /// Words of a title, tags or synopsis; or an infohash or a magnet link
    #[arg(required = true)]
    words: Vec<String>,
    /// The greatest number of results to list, up to 100
    #[arg(long, default_value_t = 20, value_name = "COUNT")]
    limit: usize,
    /// The number of results to skip
    #[arg(long, default_value_t = 0, value_name = "COUNT")]
    offset: usize,
    /// Search the local copy even while the peer is syncing; it may be outdated
    #[arg(long = "local")]
    is_local: bool,
}

impl Search {
    pub fn run(self, context: &Context) -> anyhow::Result<()> {
        let Self {
            words,
            limit,
            offset,
            is_local,
        } = self;
        let query = String::from_iter(form_urlencoded::byte_serialize(words.join(" ").as_bytes()));
        let path = format!("/v1/search?q={query}&limit={limit}&offset={offset}&local={is_local}");
        context.print(
            &get_when_indexed(&context.connect()?, &path)?,
            format_results,
        )
    }
}

/// Repeats `GET path` while the peer updates its search index, and shows the progress.
fn get_when_indexed(client: &Client, path: &str) -> anyhow::Result<Value> {
    let style = ProgressStyle::with_template("Indexing {wide_bar} {human_pos}/{human_len}")?;
    let progress_bar = ProgressBar::no_length().with_style(style);
    loop {
        let result = client.get(path);
        match result.as_ref().err().and_then(|error| error.downcast_ref()) {
            Some(ClientError::Problem { document, .. }) if document["code"] == "indexing" => {
                progress_bar.set_length(document["total_count"].as_u64().unwrap_or(0));
                progress_bar.set_position(document["indexed_count"].as_u64().unwrap_or(0));
                std::thread::sleep(RETRY_DELAY);
            }
            _ => {
                progress_bar.finish_and_clear();
                return result;
            }
        }
    }
}

fn format_results(page: &Value) -> String {
    let format_result = |result: &Value| {
        format!(
            "{}  {}\n",
            format_value(&result["video_id"]),
            format_value(&result["title"])
        )
    };
    let lines: String = list_items(&page["results"])
        .iter()
        .map(format_result)
        .collect();
    match page["next_offset"].as_u64() {
        Some(offset) => format!("{lines}For more results, pass --offset {offset}."),
        None if lines.is_empty() => "No description matches.".to_owned(),
        None => lines,
    }
}
