//! Rotates the store's sentinel file, so that the next start detects a backup restored in place.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread::{self, JoinHandle};
use std::time::Duration;

/// A backup is undetectable only if the peer crashed within this time after it.
const ROTATION_INTERVAL: Duration = Duration::from_secs(60);

/// Rotates the sentinel when it is created, periodically, and when it is dropped.
pub(crate) struct SentinelRotator {
    stop_sender: mpsc::Sender<()>,
    thread: Option<JoinHandle<()>>,
}

impl SentinelRotator {
    pub fn start(store_directory: PathBuf) -> io::Result<Self> {
        rotate_sentinel(&store_directory);
        let (stop_sender, stop_receiver) = mpsc::channel();
        let thread = thread::Builder::new()
            .name("store-sentinel".into())
            .spawn(move || {
                while stop_receiver.recv_timeout(ROTATION_INTERVAL)
                    == Err(RecvTimeoutError::Timeout)
                {
                    rotate_sentinel(&store_directory);
                }
                rotate_sentinel(&store_directory);
            })?;
        Ok(Self {
            stop_sender,
            thread: Some(thread),
        })
    }
}

impl Drop for SentinelRotator {
    fn drop(&mut self) {
        // Either error means that the thread has panicked, which is already reported.
        let _ = self.stop_sender.send(());
        let _ = self.thread.take().map(JoinHandle::join);
    }
}

fn rotate_sentinel(store_directory: &Path) {
    if let Err(error) = bifrost_store::rotate_sentinel(store_directory) {
        tracing::debug!(%error, "the sentinel file is not rotated; the next rotation retries");
    }
}
