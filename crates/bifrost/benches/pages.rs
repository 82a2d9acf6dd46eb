//! Times each web page of a running moderator's peer in headless Chromium: from the change of the
//! route until the page is laid out with its data.

#[allow(dead_code)] // The browser test uses the rest.
#[path = "../tests/processes/browser/webdriver.rs"]
mod webdriver;

use std::path::PathBuf;
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result};
use clap::Parser;
use serde_json::{Value, json};

use crate::webdriver::Browser;

/// Covers building the search index of a full catalog.
const TIMEOUT: Duration = Duration::from_secs(900);
const REPEAT_COUNT: usize = 9;
/// Each repeat uses another of these videos.
const LIST_VIDEOS: &str = "
    const { fetchJson } = await import('/assets/api.js');
    return (await fetchJson('/v1/changes', { limit: 1000 })).changes;";
const TIME_ROUTE: &str = "
    const main = document.querySelector('main');
    const loaded = new Promise((resolve) => new MutationObserver(resolve).observe(main, { childList: true }));
    const startTime = performance.now();
    location.hash = route;
    await loaded;
    main.getBoundingClientRect();
    const error = main.querySelector('[role=alert], progress');
    if (error) throw new Error(error.parentElement.textContent);
    return performance.now() - startTime;";

#[derive(Parser)]
struct Arguments {
    /// The data directory of a running peer with a moderator's role and at least one video
    #[arg(long = "data-dir")]
    data_directory: PathBuf,
    /// Passed by `cargo bench`
    #[arg(long, hide = true)]
    bench: bool,
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let browser = Browser::launch()?.context("no browser")?;
    let output = Command::new(env!("CARGO_BIN_EXE_bifrost"))
        .args(["open", "--json", "--data-dir"])
        .arg(arguments.data_directory)
        .output()?;
    let link: Value = serde_json::from_slice(&output.stdout).context("is the peer running?")?;
    browser.open_window(link["url"].as_str().context("no url")?)?;
    browser.wait_for_text("Edits appear here")?;
    browser.navigate_to_route("/search?q=the")?;
    browser
        .wait_for_page(|text| text.contains("Best matches") && !text.contains("Building the"))?;
    let videos = browser.run_script(LIST_VIDEOS)?;
    let videos = videos.as_array().context("no videos")?;
    let routes = [
        "/",
        "/search?q={title}",
        "/videos/{video_id}",
        "/videos/{video_id}/edit",
        "/edits/{edit_id}",
        "/watchlist",
        "/uploaders",
        "/peers/{author}",
        "/network",
        "/review",
        "/rollback",
        "/invites",
        "/roles",
        "/log",
    ];
    let mut samples = routes.map(|_| Vec::new());
    for video in videos.iter().rev().cycle().take(REPEAT_COUNT) {
        for (template, durations_ms) in routes.iter().zip(&mut samples) {
            let route = ["title", "video_id", "edit_id", "author"].iter().fold(
                template.to_string(),
                |route, name| {
                    let text = video[name].as_str().unwrap_or("");
                    let encoded_text: String =
                        form_urlencoded::byte_serialize(text.as_bytes()).collect();
                    route.replace(&format!("{{{name}}}"), &encoded_text)
                },
            );
            let result =
                browser.run_script(&format!("const route = {};{TIME_ROUTE}", json!(route)))?;
            durations_ms.push(result.as_f64().context("no duration")?);
        }
    }
    println!("{:26}{:>10}{:>10}", "route", "median_ms", "max_ms");
    for (template, mut durations_ms) in routes.into_iter().zip(samples) {
        durations_ms.sort_by(f64::total_cmp);
        let (median_ms, max_ms) = (
            durations_ms[REPEAT_COUNT / 2],
            durations_ms[REPEAT_COUNT - 1],
        );
        println!("{template:26}{median_ms:10.1}{max_ms:10.1}");
    }
    Ok(())
}
