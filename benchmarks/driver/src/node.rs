//! One node process and its pipes.

use std::path::Path;
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bifrost_testbed::cluster::{ProcessUsage, read_process_usage};
use node_io::{Config, Notification, Request};
use rustix::process::{Pid, Signal, kill_process};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::process::{Child, ChildStdin, Command};
use tokio::sync::mpsc::UnboundedSender;
use tokio::time::{Instant, timeout};

const START_TIMEOUT: Duration = Duration::from_secs(30);

/// A message at a node. As in the testbed, the time is when the driver learned of it.
pub struct Delivery {
    pub peer: usize,
    pub message_id: u64,
    pub received_at: Instant,
}

/// A running node. Dropping it sends SIGKILL.
pub struct Node {
    child: Child,
    stdin: ChildStdin,
}

impl Node {
    /// Starts `program`, and waits until it listens.
    pub async fn start(
        program: &Path,
        peer: usize,
        config: &Config,
        deliveries: UnboundedSender<Delivery>,
    ) -> Result<Self> {
        let mut child = Command::new(program)
            .arg(serde_json::to_string(config)?)
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .kill_on_drop(true)
            .spawn()
            .with_context(|| format!("cannot start {}", program.display()))?;
        let stdin = child.stdin.take().context("no stdin")?;
        let mut lines = BufReader::new(child.stdout.take().context("no stdout")?).lines();
        (timeout(START_TIMEOUT, lines.next_line()).await??)
            .with_context(|| format!("node {peer} exited before it listened"))?;
        tokio::spawn(async move {
            while let Ok(Some(line)) = lines.next_line().await {
                let received_at = Instant::now();
                if let Ok(Notification::Received { message_id }) = serde_json::from_str(&line) {
                    // The receiver is gone only when the run is over.
                    let _ = deliveries.send(Delivery {
                        peer,
                        message_id,
                        received_at,
                    });
                }
            }
        });
        Ok(Self { child, stdin })
    }

    pub async fn publish_message(&mut self, request: &Request) -> Result<()> {
        let line = serde_json::to_string(request)? + "\n";
        Ok(self.stdin.write_all(line.as_bytes()).await?)
    }

    pub fn send_signal(&mut self, signal: Signal) -> Result<()> {
        let pid = Pid::from_raw(self.get_process_id()? as i32).context("process id is 0")?;
        Ok(kill_process(pid, signal)?)
    }

    /// Fails if the process has exited, so that a crash is not mistaken for lost messages.
    pub fn read_usage(&mut self) -> Result<ProcessUsage> {
        read_process_usage(self.get_process_id()?).context("cannot read a node's /proc entry")
    }

    fn get_process_id(&mut self) -> Result<u32> {
        let status = self.child.try_wait()?;
        ensure!(status.is_none(), "a node exited with {status:?}");
        self.child.id().context("a node has no process id")
    }
}
