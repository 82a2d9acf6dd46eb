//! Running a peer in the foreground.

use std::io;
use std::os::fd::AsFd;
use std::path::Path;

use anyhow::Context as _;
use bifrost_api::{ApiError, ApiListener, ENDPOINT_FILE_NAME, withdraw_endpoint_file};
use bifrost_node::Node;
use tokio::signal::unix::{SignalKind, signal};
use tracing_subscriber::filter::Targets;
use tracing_subscriber::prelude::*;

use crate::Context;
use crate::exit_code::Failure;
use crate::settings::{DEFAULT_LISTEN_PORT, LogFormat, Settings};

/// Limit on the threads for scans and searches. They start on demand, and end when idle.
const MAX_BLOCKING_THREADS: usize = 4;

/// The index libraries log routine work at `info`. At every start, lsm-tree also warns that its
/// cache is too small for filter blocks, which the store pins outside that cache.
const DEFAULT_LOG_FILTER: &str = "info,lsm_tree=error,tantivy=warn";

/// Run a peer in the foreground, until SIGTERM or Ctrl-C
#[derive(clap::Args)]
pub struct Run {
    #[command(flatten)]
    settings: Settings,
    /// Also stop when standard input, which must be a pipe, is closed
    #[arg(long = "stop-on-stdin-close")]
    should_watch_stdin: bool,
}

impl Run {
    pub fn run(self, context: &Context) -> anyhow::Result<()> {
        bifrost_node::install_abort_on_panic();
        let data_directory = context.get_data_directory()?;
        let settings = self.settings.merge_config_file(&data_directory)?;
        install_logger(&settings, context.is_json)?;
        // The API shares the main thread: gossip and the store have their own.
        let runtime = tokio::runtime::Builder::new_current_thread()
            .enable_all()
            .max_blocking_threads(MAX_BLOCKING_THREADS)
            .build()?;
        let result = runtime.block_on(run_peer(
            &data_directory,
            &settings,
            self.should_watch_stdin,
        ));
        runtime.shutdown_background();
        result
    }
}

async fn run_peer(
    data_directory: &Path,
    settings: &Settings,
    should_watch_stdin: bool,
) -> anyhow::Result<()> {
    let mut terminate_signal = signal(SignalKind::terminate())?;
    let mut interrupt_signal = signal(SignalKind::interrupt())?;
    let config = settings.create_node_config(data_directory)?;
    let mut listener =
        ApiListener::bind(settings.api, data_directory).map_err(|error| match error {
            ApiError::NotLoopback(_) => Failure::InvalidInput.with_message(error),
            error => error.into(),
        })?;
    let node = Node::start(config)?;
    let handle = node.get_handle();
    if let Some(settings) = settings.qbittorrent.clone() {
        let adapter =
            bifrost_qbittorrent::start_adapter(settings, handle.clone(), DEFAULT_LISTEN_PORT)?;
        listener.set_qbittorrent_adapter(adapter);
    }
    listener.write_endpoint_file(data_directory)?;
    tracing::info!(
        peer_id = %handle.peer_id(),
        listen = %handle.get_local_address(),
        api = %listener.get_endpoint().url,
        "the peer is running"
    );
    let result = tokio::select! {
        result = listener.serve(handle, data_directory) => result.context("the API failed"),
        result = wait_for_stdin_close(), if should_watch_stdin => result,
        _ = terminate_signal.recv() => Ok(()),
        _ = interrupt_signal.recv() => Ok(()),
    };
    tracing::info!("the peer is stopping");
    // The file goes while this process still holds the lock, so it cannot be a successor's.
    if let Err(error) = withdraw_endpoint_file(data_directory) {
        tracing::warn!(%error, "cannot remove {ENDPOINT_FILE_NAME}");
    }
    node.shut_down()?;
    result
}

/// The kernel closes a pipe when its writer dies, so this also detects a parent's SIGKILL.
async fn wait_for_stdin_close() -> anyhow::Result<()> {
    let descriptor = io::stdin().as_fd().try_clone_to_owned()?;
    let mut pipe = tokio::net::unix::pipe::Receiver::from_owned_fd(descriptor)
        .context("--stop-on-stdin-close needs a pipe as standard input")?;
    tokio::io::copy(&mut pipe, &mut tokio::io::sink()).await?;
    Ok(())
}

fn install_logger(settings: &Settings, is_json: bool) -> anyhow::Result<()> {
    let filter_text = settings.log_filter.as_deref().unwrap_or(DEFAULT_LOG_FILTER);
    let filter: Targets = filter_text.parse().map_err(|error| {
        Failure::InvalidInput.with_message(format!("invalid log_filter {filter_text:?}: {error}"))
    })?;
    // The parser takes any other single word for a module's name, which turns the log off.
    let is_module = |part: &str| part.is_empty() || part.contains('=') || part.contains("bifrost");
    if filter.default_level().is_none() && !filter_text.split(',').all(is_module) {
        return Err(Failure::InvalidInput.with_message(format!(
            "invalid log_filter {filter_text:?}: expected off, error, warn, info, debug, trace or MODULE=LEVEL"
        )));
    }
    // Reporting a failed write to standard error would panic, for example on a full disk.
    let layer = tracing_subscriber::fmt::layer()
        .with_writer(io::stderr)
        .with_ansi(false)
        .log_internal_errors(false);
    let layer = match is_json || settings.log_format == Some(LogFormat::Json) {
        true => layer.json().flatten_event(true).boxed(),
        false => layer.boxed(),
    };
    Ok(tracing_subscriber::registry()
        .with(layer)
        .with(filter)
        .try_init()?)
}
