//! Hands the sybil identities to an external process, over JSON Lines on its stdin and stdout.
//!
//! 1. The process reads `{"ticket", "time_scale", "peer_ids": [...], "identities": [{"peer",
//!    "online", "listen", "advertise"}]}`. `peer_ids` is indexed by peer number, and empty for
//!    sybils. Each identity must send and receive UDP on its own `listen` address.
//! 2. It prints `{"peer", "peer_id"}` once for each identity.
//! 3. It reads each trace event of a sybil peer when that is due, with the added field `request`.
//! 4. For each edit that it signs, it prints `{"request", "edit_id"}`.

use std::path::Path;
use std::process::Stdio;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use serde::Deserialize;
use serde_json::json;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::sync::mpsc;

use super::Replay;
use crate::history::Record;

#[derive(Deserialize)]
struct IdentityLine {
    peer: usize,
    peer_id: String,
}

#[derive(Deserialize)]
struct EditLine {
    request: usize,
    edit_id: String,
}

impl Replay {
    /// Returns once the process has named all its identities.
    pub(super) async fn start_hostile_process(self: &Arc<Self>) -> Result<()> {
        let specs = &self.trace.header.peers;
        let sybils: Vec<_> = (0..specs.len())
            .filter(|&peer| !specs[peer].role.is_honest() && self.cluster.is_in_shard(peer))
            .collect();
        let Some((program, arguments)) = self
            .options
            .hostile_command
            .split_first()
            .filter(|_| !sybils.is_empty())
        else {
            return Ok(());
        };
        let mut command =
            tokio::process::Command::from(self.cluster.build_command(Path::new(program)));
        let log =
            std::fs::File::create(self.cluster.get_work_directory().join("logs/hostile.log"))?;
        command
            .args(arguments)
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .stderr(log);
        let mut child = command.kill_on_drop(true).spawn()?;
        let mut stdin = child.stdin.take().context("stdin is piped")?;
        let mut lines = BufReader::new(child.stdout.take().context("stdout is piped")?).lines();

        // The trace bounds the length of this queue.
        let (sender, mut receiver) = mpsc::unbounded_channel::<String>();
        sender.send(self.describe_identities(&sybils).await?)?;
        self.hostile_input.get_or_init(|| sender);
        self.spawn_task(async move {
            while let Some(line) = receiver.recv().await
                && stdin.write_all((line + "\n").as_bytes()).await.is_ok()
            {}
        });
        for _ in &sybils {
            let line =
                tokio::time::timeout(self.options.cluster.setup_timeout, lines.next_line()).await;
            let line = line.context("timed out waiting for the hostile process")??;
            let line =
                line.with_context(|| format!("{program} ended early; see logs/hostile.log"))?;
            let identity: IdentityLine = serde_json::from_str(&line)
                .with_context(|| format!("{program} printed {line:?}"))?;
            ensure!(
                sybils.contains(&identity.peer),
                "peer {} is not a sybil of this shard",
                identity.peer
            );
            self.cluster.set_peer_id(identity.peer, &identity.peer_id)?;
        }
        let replay = self.clone();
        self.spawn_task(async move {
            while let Ok(Some(line)) = lines.next_line().await {
                if let (Ok(EditLine { request, edit_id }), Some(_)) =
                    (serde_json::from_str(&line), replay.origin.get())
                {
                    replay.record(Record::SpamSent { request, edit_id });
                }
            }
            let error = anyhow::anyhow!("the hostile process ended: {:?}", child.wait().await);
            eprintln!("{error}");
            if replay.origin.get().is_some() {
                replay.record_failure(sybils[0], "hostile process", &error);
            }
        });
        Ok(())
    }

    /// Does nothing if `peer` belongs to another shard.
    pub(super) fn forward_to_hostile_process(&self, request: usize, peer: usize) {
        if let Some(input) = self
            .hostile_input
            .get()
            .filter(|_| self.cluster.is_in_shard(peer))
        {
            self.record_submission(request);
            let mut line = json!(self.trace.events[request]);
            line["request"] = request.into();
            // The end of the process is reported by the task that reads its output.
            let _ = input.send(line.to_string());
        }
    }

    async fn describe_identities(&self, sybils: &[usize]) -> Result<String> {
        let addresses = self.cluster.get_emulator().get_addresses();
        let describe_identity = |&peer: &usize| {
            json!({
                "peer": peer,
                "online": self.trace.header.peers[peer].online,
                "listen": addresses.get_listen_address(peer),
                "advertise": addresses.get_advertised_address(peer),
            })
        };
        let ticket = match &self.leaked_invite {
            Some(invite) => invite.ticket.clone(),
            None => self.cluster.fetch_guest_ticket().await,
        };
        let configuration = json!({
            "ticket": ticket,
            "time_scale": self.options.cluster.time_scale,
            "peer_ids": (0..self.sessions.len()).map(|peer| self.cluster.get_peer_id(peer)).collect::<Vec<_>>(),
            "identities": sybils.iter().map(describe_identity).collect::<Vec<_>>(),
        });
        Ok(configuration.to_string())
    }
}
