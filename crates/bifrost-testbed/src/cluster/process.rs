//! Child processes that cannot outlive the testbed, and their resource usage.

use std::fs::OpenOptions;
use std::io::Write;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};

use anyhow::{Context, Result};
use rustix::process::{Pid, Resource, Rlimit, Signal};
use serde::{Deserialize, Serialize};
use tokio::io::AsyncReadExt;

/// A process group whose leader kills all members once its stdin closes. The kernel closes that
/// pipe on any exit of the testbed, SIGKILL included.
pub(super) struct ProcessGroup {
    leader: Child,
}

impl ProcessGroup {
    pub fn create() -> Result<Self> {
        // An orphaned group with a paused member gets SIGHUP, which the leader must survive.
        let leader = Command::new("sh")
            .args(["-c", "trap '' HUP; read line; kill -s KILL 0"])
            .stdin(Stdio::piped())
            .stdout(Stdio::null())
            .process_group(0)
            .spawn()
            .context("cannot start sh")?;
        Ok(Self { leader })
    }

    /// Returns a command that runs `program` in this group with SIGXFSZ ignored, so that a file
    /// size limit makes writes fail instead of ending the process.
    pub fn build_command(&self, program: &Path) -> Command {
        let mut command = Command::new("sh");
        command
            .args(["-c", r#"trap '' XFSZ; exec "$0" "$@""#])
            .arg(program);
        command
            .stdin(Stdio::null())
            .process_group(self.leader.id() as i32);
        command
    }
}

impl Drop for ProcessGroup {
    fn drop(&mut self) {
        // `wait` closes stdin first.
        let _ = self.leader.wait();
    }
}

/// Cumulative resource usage of one process, and its current memory.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ProcessUsage {
    pub cpu_us: u64,
    /// Time that its threads were runnable but had no CPU.
    pub run_queue_us: u64,
    pub disk_written_bytes: u64,
    /// Resident anonymous memory: heap and stacks, without shared code and the page cache.
    pub private_bytes: u64,
}

/// A child process. Dropping it kills and reaps it.
pub(super) struct Process {
    child: Child,
}

impl Process {
    /// Appends the output to `log_path` through a pipe, which a file size limit does not affect.
    pub fn spawn(mut command: Command, log_path: PathBuf) -> Result<Self> {
        let (reader, writer) = std::io::pipe()?;
        let mut reader = tokio::net::unix::pipe::Receiver::from_owned_fd(reader.into())?;
        let child = command.stdout(writer.try_clone()?).stderr(writer).spawn()?;
        tokio::spawn(async move {
            let mut buffer = [0; 4096];
            while let Ok(length @ 1..) = reader.read(&mut buffer).await {
                // The log is a diagnostic aid; its directory is gone once the cluster is dropped.
                let log = OpenOptions::new().create(true).append(true).open(&log_path);
                let _ = log.and_then(|mut log| log.write_all(&buffer[..length]));
            }
        });
        Ok(Self { child })
    }

    pub fn get_id(&self) -> u32 {
        self.child.id()
    }

    pub fn poll_exit(&mut self) -> Option<ExitStatus> {
        self.child.try_wait().ok().flatten()
    }

    /// Does nothing if the process has exited, because its id may have been reused.
    pub fn send_signal(&mut self, signal: Signal) -> Result<()> {
        if self.poll_exit().is_none() {
            rustix::process::kill_process(Pid::from_child(&self.child), signal)?;
        }
        Ok(())
    }

    /// Makes writes past `limit_bytes` of any file fail; `None` removes the limit.
    pub fn limit_file_size(&mut self, limit_bytes: Option<u64>) -> Result<()> {
        if self.poll_exit().is_none() {
            let maximum = rustix::process::getrlimit(Resource::Fsize).maximum;
            let limit = Rlimit {
                current: limit_bytes.or(maximum),
                maximum,
            };
            rustix::process::prlimit(Some(Pid::from_child(&self.child)), Resource::Fsize, limit)?;
        }
        Ok(())
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}

/// Reads the usage of process `process_id` from /proc; `None` if it has exited.
pub fn read_process_usage(process_id: u32) -> Option<ProcessUsage> {
    /// The unit of the CPU times in /proc/PID/stat: `USER_HZ` is 100 on all Linux ports in use.
    const CLOCK_TICK_US: u64 = 10_000;
    let directory = PathBuf::from(format!("/proc/{process_id}"));
    let read_file = |name: &str| std::fs::read_to_string(directory.join(name)).ok();
    let read_field = |name: &str, label: &str| -> Option<u64> {
        let text = read_file(name)?;
        text.lines()
            .find_map(|line| line.strip_prefix(label))?
            .split_whitespace()
            .next()?
            .parse()
            .ok()
    };
    let stat = read_file("stat")?;
    let user_and_system_ticks = stat.rsplit_once(')')?.1.split_whitespace().skip(11).take(2);
    let run_queue_ns = std::fs::read_dir(directory.join("task"))
        .ok()?
        .filter_map(|task| {
            let schedstat = std::fs::read_to_string(task.ok()?.path().join("schedstat")).ok()?;
            schedstat.split_whitespace().nth(1)?.parse::<u64>().ok()
        });
    Some(ProcessUsage {
        cpu_us: user_and_system_ticks
            .filter_map(|ticks| ticks.parse::<u64>().ok())
            .sum::<u64>()
            * CLOCK_TICK_US,
        run_queue_us: run_queue_ns.sum::<u64>() / 1000,
        disk_written_bytes: read_field("io", "write_bytes:").unwrap_or(0),
        private_bytes: read_field("status", "RssAnon:")? * 1024,
    })
}

/// Raises the soft limit on open files to the hard limit: each peer takes about five.
pub(super) fn raise_open_file_limit() -> Result<()> {
    let maximum = rustix::process::getrlimit(Resource::Nofile).maximum;
    Ok(rustix::process::setrlimit(
        Resource::Nofile,
        Rlimit {
            current: maximum,
            maximum,
        },
    )?)
}
