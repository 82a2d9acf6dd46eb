//! Parsing a request body of any length as a stream.

use std::fs::File;
use std::io::{self, Read, Seek};

use axum::body::Body;
use axum::http::StatusCode;
use futures_util::TryStreamExt;
use tokio::sync::oneshot;
use tokio_util::io::{StreamReader, SyncIoBridge};

use crate::problem::{ApiResult, Problem};

/// Starts `parse` on a thread of its own, so that a stalled client occupies none that other calls
/// need. The returned future gives its result.
pub(crate) fn spawn_parser<T: Send + 'static>(
    body: Body,
    parse: impl FnOnce(&mut dyn Read) -> T + Send + 'static,
) -> impl Future<Output = ApiResult<T>> {
    let mut input = SyncIoBridge::new(StreamReader::new(
        body.into_data_stream().map_err(io::Error::other),
    ));
    let (sender, receiver) = oneshot::channel();
    let thread = std::thread::Builder::new()
        .name("api-upload".into())
        .spawn(move || {
            let result = parse(&mut input);
            // Most clients read the reply only after sending the whole body.
            let _ = io::copy(&mut input, &mut io::sink());
            let _ = sender.send(result);
        });
    async {
        thread.map_err(Problem::internal)?;
        receiver.await.map_err(Problem::internal)
    }
}

/// Copies `input` to a temporary file, and returns that.
pub(crate) fn spool_input(input: &mut dyn Read) -> io::Result<File> {
    let mut file = tempfile::tempfile()?;
    io::copy(input, &mut file)?;
    file.rewind()?;
    Ok(file)
}

pub(crate) fn create_file_problem(detail: impl ToString) -> Problem {
    Problem::new(StatusCode::UNPROCESSABLE_ENTITY, "invalid_file", detail)
}
