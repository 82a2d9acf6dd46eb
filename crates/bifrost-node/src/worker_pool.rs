//! Threads for the protocol's jobs. They start on demand and exit when idle.

use std::io;
use std::time::Duration;

use bifrost_protocol::{Input, Job};
use tokio::runtime::{Builder, Runtime};

use crate::handle::{Command, CommandSender};
use crate::panic::AbortOnUnwind;

/// Jobs verify signatures and wait for cold reads, so a small machine also gains from a few threads.
const MIN_THREAD_LIMIT: usize = 4;

/// Each thread has its own allocator arena, and 16 already verify faster than the store writes.
const MAX_THREAD_LIMIT: usize = 16;

/// Longer than the interval between heap trims, so that one thread serves them all.
const IDLE_THREAD_TIMEOUT: Duration = Duration::from_secs(15);
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(5);

/// The queue holds what the protocol has issued; each module limits its own outstanding jobs.
pub(crate) struct WorkerPool {
    /// Only its pool of blocking threads is used.
    runtime: Runtime,
    commands: CommandSender,
}

impl WorkerPool {
    pub fn new(commands: CommandSender) -> io::Result<Self> {
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        let runtime = Builder::new_current_thread()
            .max_blocking_threads(core_count.clamp(MIN_THREAD_LIMIT, MAX_THREAD_LIMIT))
            .thread_keep_alive(IDLE_THREAD_TIMEOUT)
            .thread_name("bifrost-worker")
            .build()?;
        Ok(Self { runtime, commands })
    }

    /// Runs `job`, and sends its result to the event loop.
    pub fn submit(&self, job: Job) {
        let commands = self.commands.clone();
        self.runtime.spawn_blocking(move || {
            let _guard = AbortOnUnwind;
            commands.send(Command::Input(Input::JobFinished(job.run())));
        });
    }

    /// Runs `task`, which has no result.
    pub fn run_maintenance(&self, task: fn()) {
        self.runtime.spawn_blocking(task);
    }

    /// Discards the queued jobs, and waits for the running ones, which hold the store open.
    pub fn shut_down(self) {
        self.runtime.shutdown_timeout(SHUTDOWN_TIMEOUT);
    }
}
