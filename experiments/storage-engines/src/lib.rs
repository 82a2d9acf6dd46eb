//! Code shared by the three comparisons.

use std::time::Duration;

use anyhow::Result;

/// Returns each description of a JSON Lines corpus as one text.
pub fn read_corpus(path: &str) -> Result<Vec<Vec<u8>>> {
    let parse_line = |line| {
        let value: serde_json::Value = serde_json::from_str(line)?;
        let [title, synopsis] =
            ["title", "synopsis"].map(|name| value[name].as_str().unwrap_or(""));
        Ok(format!("{title}\n{}\n{synopsis}", value["tags"]).into_bytes())
    };
    std::fs::read_to_string(path)?
        .lines()
        .map(parse_line)
        .collect()
}

/// Returns the number after `name` in `/proc/self/<file_name>`.
pub fn read_process_value(file_name: &str, name: &str) -> u64 {
    let text =
        std::fs::read_to_string(format!("/proc/self/{file_name}")).expect("procfs is mounted");
    let line = text.lines().find(|line| line.starts_with(name));
    let digits = line.and_then(|line| line.split_whitespace().nth(1));
    digits
        .and_then(|digits| digits.parse().ok())
        .expect("the value exists")
}

pub fn format_latencies(mut latencies: Vec<Duration>) -> String {
    latencies.sort_unstable();
    let [p50, p99] = [50, 99].map(|percent| latencies[latencies.len() * percent / 100]);
    format!("p50 {p50:.2?} p99 {p99:.2?}")
}
