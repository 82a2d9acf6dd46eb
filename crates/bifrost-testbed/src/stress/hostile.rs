//! The `bifrost-hostile` process that runs a scenario's sybil identities.

use std::ops::Range;
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result};
use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::process::{Child, ChildStdin, Command};

use super::history::get_string;
use super::text::format_video_id;
use super::{OWNER, Stress};

/// 5,000 edits a minute.
const SPAM_INTERVAL: Duration = Duration::from_millis(12);

/// The running process, which is killed on drop.
pub(super) struct HostileRing {
    pub peer_ids: Vec<String>,
    sybils: Range<usize>,
    process: Child,
    input: ChildStdin,
    request_count: usize,
}

impl HostileRing {
    /// Returns once the identities' addresses are free.
    pub async fn kill_process(mut self) -> Result<()> {
        Ok(self.process.kill().await?)
    }
}

impl Stress {
    pub(super) fn list_sybils(&self) -> Range<usize> {
        self.list_peers().end..self.cluster.get_specs().len()
    }

    /// Starts the process with `arguments`. Its identities, `sybils`, join with `ticket`.
    pub(super) async fn start_ring(
        &self,
        sybils: Range<usize>,
        ticket: &str,
        arguments: &[&str],
    ) -> Result<HostileRing> {
        let addresses = self.cluster.get_emulator().get_addresses();
        let identities = sybils.clone().map(|peer| {
            json!({"peer": peer, "listen": addresses.get_listen_address(peer), "advertise": addresses.get_advertised_address(peer)})
        });
        let configuration = json!({
            "ticket": ticket,
            "peer_ids": self.list_peers().map(|peer| self.cluster.get_peer_id(peer)).collect::<Vec<_>>(),
            "identities": identities.collect::<Vec<_>>(),
        });
        let program = self.binary.with_file_name("bifrost-hostile");
        let log =
            std::fs::File::create(self.cluster.get_work_directory().join("logs/hostile.log"))?;
        let mut process = Command::from(self.cluster.build_command(&program))
            .args(arguments)
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .stderr(log)
            .kill_on_drop(true)
            .spawn()?;
        let mut input = process.stdin.take().context("stdin is piped")?;
        let mut lines = BufReader::new(process.stdout.take().context("stdout is piped")?).lines();
        input
            .write_all(format!("{configuration}\n").as_bytes())
            .await?;
        let mut peer_ids = Vec::new();
        for _ in sybils.clone() {
            let line = lines.next_line().await?.with_context(|| {
                format!("{} ended early; see logs/hostile.log", program.display())
            })?;
            peer_ids.push(get_string(
                &serde_json::from_str::<Value>(&line)?,
                "peer_id",
            ));
        }
        tokio::spawn(async move { while let Ok(Some(_)) = lines.next_line().await {} });
        Ok(HostileRing {
            peer_ids,
            sybils,
            process,
            input,
            request_count: 0,
        })
    }

    /// Random identities of `ring` rewrite random `videos` until `foreground` returns.
    pub(super) async fn send_spam_during<T>(
        &self,
        ring: &mut HostileRing,
        videos: Range<usize>,
        foreground: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let is_finished = std::cell::Cell::new(false);
        let send_spam = async {
            let mut interval = tokio::time::interval(SPAM_INTERVAL);
            while !is_finished.get() {
                interval.tick().await;
                let (peer, video) = (
                    self.draw_number(ring.sybils.clone()),
                    format_video_id(self.draw_number(videos.clone())),
                );
                let description = self.generate_description();
                self.record_submission(peer, &video, &description);
                let event = json!({
                    "request": ring.request_count, "t_ms": 0, "op": "edit", "peer": peer, "video": video,
                    "title": description.title, "tags": description.tags, "synopsis": description.synopsis,
                });
                let line = format!("{event}\n");
                ring.input.write_all(line.as_bytes()).await?;
                ring.request_count += 1;
            }
            anyhow::Ok(())
        };
        let (spam_result, result) = tokio::join!(send_spam, async {
            let result = foreground.await;
            is_finished.set(true);
            result
        });
        spam_result.and(result)
    }

    /// Records a violation if the process of `ring` has ended.
    pub(super) fn check_ring_process(&self, ring: &mut HostileRing) -> Result<()> {
        let has_ended = ring.process.try_wait()?.is_some();
        self.record_comparison(OWNER, "crash", "the ring has ended", false, has_ended);
        Ok(())
    }
}
