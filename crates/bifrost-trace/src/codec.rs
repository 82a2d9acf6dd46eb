//! Reading, validating and writing traces.

use std::borrow::Borrow;
use std::fs::File;
use std::io::{self, BufRead, BufReader, Write};
use std::path::Path;

use serde::{Deserialize, Serialize};

use crate::{Action, Event, Header, Role, Seed, Trace};

/// Why a trace could not be read.
#[derive(Debug, thiserror::Error)]
pub enum TraceError {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("line {line_number}: {reason}")]
    InvalidLine { line_number: usize, reason: String },
    #[error("the trace is empty: expected a header line")]
    Empty,
}

/// Reads and validates the trace in the file at `path`.
pub fn read_trace_file(path: &Path) -> Result<Trace, TraceError> {
    read_trace(BufReader::new(File::open(path)?))
}

/// Reads and validates a trace. Blank lines and unknown fields are ignored, video ids are
/// converted to lower case, and events are sorted stably by time.
pub fn read_trace(reader: impl BufRead) -> Result<Trace, TraceError> {
    let mut trace = None;
    for (index, line) in reader.lines().enumerate() {
        line.map_err(|error| error.to_string())
            .and_then(|line| parse_line(line.trim_start_matches('\u{feff}').trim(), &mut trace))
            .map_err(|reason| TraceError::InvalidLine {
                line_number: index + 1,
                reason,
            })?;
    }
    let mut trace = trace.ok_or(TraceError::Empty)?;
    trace.events.sort_by_key(|event| event.t_ms);
    Ok(trace)
}

/// Writes `trace` as JSON Lines.
pub fn write_trace(writer: impl Write, trace: &Trace) -> io::Result<()> {
    write_trace_parts(writer, &trace.header, &trace.seeds, &trace.events)
}

/// Writes a trace whose `seeds` are produced lazily, so that a large catalog needs no memory.
pub fn write_trace_parts(
    mut writer: impl Write,
    header: &Header,
    seeds: impl IntoIterator<Item = impl Borrow<Seed>>,
    events: &[Event],
) -> io::Result<()> {
    write_line(&mut writer, header)?;
    for seed in seeds {
        write_line(&mut writer, seed.borrow())?;
    }
    for event in events {
        write_line(&mut writer, event)?;
    }
    writer.flush()
}

fn write_line(writer: &mut impl Write, value: &impl Serialize) -> io::Result<()> {
    serde_json::to_writer(&mut *writer, value)?;
    writer.write_all(b"\n")
}

fn parse_line(line: &str, trace: &mut Option<Trace>) -> Result<(), String> {
    #[derive(Deserialize)]
    struct Tag {
        op: String,
    }
    if line.is_empty() {
        return Ok(());
    }
    match (parse_json::<Tag>(line)?.op.as_str(), trace.as_mut()) {
        ("header", None) => {
            let header: Header = parse_json(line)?;
            if header.peers.first().map(|peer| peer.role) != Some(Role::Moderator) {
                return Err("peer 0 must exist and have the role moderator".into());
            }
            *trace = Some(Trace {
                header,
                seeds: Vec::new(),
                events: Vec::new(),
            });
        }
        ("header", Some(_)) => return Err("duplicate header".into()),
        (op, None) => return Err(format!("expected op \"header\" first, found {op:?}")),
        ("seed", Some(trace)) => {
            let mut seed: Seed = parse_json(line)?;
            normalize_video_id(&mut seed.video)?;
            trace.seeds.push(seed);
        }
        (_, Some(trace)) => {
            let mut event: Event = parse_json(line)?;
            validate_action(&mut event.action, trace.header.peers.len())?;
            trace.events.push(event);
        }
    }
    Ok(())
}

fn parse_json<'a, T: Deserialize<'a>>(line: &'a str) -> Result<T, String> {
    serde_json::from_str(line).map_err(|error| error.to_string().replace(" at line 1 ", " at "))
}

fn normalize_video_id(video: &mut String) -> Result<(), String> {
    if !matches!(video.len(), 40 | 64) || !video.bytes().all(|byte| byte.is_ascii_hexdigit()) {
        return Err(format!("video {video:?} is not 40 or 64 hex digits"));
    }
    video.make_ascii_lowercase();
    Ok(())
}

fn validate_action(action: &mut Action, peer_count: usize) -> Result<(), String> {
    let validate_peer = |peer: usize| match peer < peer_count {
        true => Ok(()),
        false => Err(format!(
            "peer {peer} is out of range: the header has {peer_count} peers"
        )),
    };
    action.get_peer().map_or(Ok(()), validate_peer)?;
    match action {
        Action::Transfer { partner, .. } => validate_peer(*partner),
        Action::Edit { video, .. } => normalize_video_id(video),
        Action::Loss { ratio, .. } if !(0.0..=1.0).contains(ratio) => {
            Err(format!("ratio {ratio} is not between 0 and 1"))
        }
        Action::Partition { sides, .. } => {
            let mut is_listed = vec![false; peer_count];
            for &peer in sides.iter().flatten() {
                validate_peer(peer)?;
                if std::mem::replace(&mut is_listed[peer], true) {
                    return Err(format!("peer {peer} is listed twice in sides"));
                }
            }
            Ok(())
        }
        _ => Ok(()),
    }
}
