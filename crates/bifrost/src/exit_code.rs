//! How an error becomes a message and an exit code.

use std::io::{self, ErrorKind, Write};
use std::process::ExitCode;

use serde_json::json;

use crate::client::ClientError;
use crate::output::{escape_json, escape_text};

/// The exit codes besides 0. Scripts depend on the numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Failure {
    Other = 1,
    /// The same code that the argument parser uses.
    InvalidInput = 2,
    /// The peer is not running, is syncing, or is over its rate. Repeating the command is safe.
    Unavailable = 3,
    NotFound = 4,
    Conflict = 5,
    Forbidden = 6,
    /// The edit is on this peer's disk, and fewer than 3 other peers have acknowledged it.
    Queued = 7,
}

/// An error with a specific exit code.
#[derive(Debug, thiserror::Error)]
#[error("{message}")]
pub struct CommandError {
    failure: Failure,
    message: String,
}

impl Failure {
    /// Returns an error that ends the process with this code.
    pub fn with_message(self, message: impl ToString) -> anyhow::Error {
        anyhow::Error::new(CommandError {
            failure: self,
            message: message.to_string(),
        })
    }

    fn from_error(error: &anyhow::Error) -> Self {
        if let Some(error) = error.downcast_ref::<CommandError>() {
            return error.failure;
        }
        match error.downcast_ref::<ClientError>() {
            Some(ClientError::NotRunning(_) | ClientError::Transport(_)) => Self::Unavailable,
            Some(ClientError::Problem { status, .. }) => match status {
                400 | 413 | 415 | 422 => Self::InvalidInput,
                401 | 429 | 503 => Self::Unavailable,
                403 => Self::Forbidden,
                404 => Self::NotFound,
                409 => Self::Conflict,
                _ => Self::Other,
            },
            None => Self::Other,
        }
    }
}

/// Replaces [`Failure::Unavailable`] in the `error` of a command that has sent a change.
pub fn discourage_retry(error: anyhow::Error) -> anyhow::Error {
    if Failure::from_error(&error) != Failure::Unavailable {
        return error;
    }
    error.context(CommandError {
        failure: Failure::Other,
        message: "the change may have been published, so check that before you repeat the command"
            .to_owned(),
    })
}

/// Prints `error` to standard error, and returns its exit code.
pub fn report_error(error: &anyhow::Error, is_json: bool) -> ExitCode {
    // The reader of the output, such as `head`, has all that it needs.
    if (error.downcast_ref::<io::Error>())
        .is_some_and(|error| error.kind() == ErrorKind::BrokenPipe)
    {
        return ExitCode::SUCCESS;
    }
    let message = match (is_json, error.downcast_ref::<ClientError>()) {
        (true, Some(ClientError::Problem { document, .. })) => escape_json(document),
        (true, _) => escape_json(&json!({ "detail": format!("{error:#}") })),
        (false, _) => format!("error: {}", escape_text(&format!("{error:#}"))),
    };
    let _ = writeln!(io::stderr(), "{message}");
    ExitCode::from(Failure::from_error(error) as u8)
}
