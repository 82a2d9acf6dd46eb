//! The change stream: the partner lists its winners in the order in which it received them.
//!
//! A stream that starts at the checkpoint finds nearly all that a returning peer lacks, at 9 bytes
//! a video. It is only a shortcut: a wrong clock or checkpoint leaves more for the reconciliation.

use std::time::Duration;

use bifrost_record::{decode, encode};

use super::message::{ChangePage, ChangeStart, MAX_CHANGES_PER_PAGE, Request};
use super::prefix::Prefix;
use super::pull::{PullId, Scope, check_response};
use crate::store::{Table, Write};
use crate::{Context, Instant};

const CHECKPOINT_KEY: &[u8] = b"checkpoint";
/// How far before the checkpoint a stream starts, for edits that were in flight then.
const CHECKPOINT_MARGIN: Duration = Duration::from_secs(5);
/// A ready peer whose checkpoint is older than this has missed a periodic pull.
const STALE_AGE: Duration = Duration::from_secs(45);
/// An absence of this length changes about 4,000 videos.
const MIN_PREFETCH_AGE: Duration = Duration::from_secs(900);
/// A peer whose running pull has fetched this many winners is catching up.
const BEHIND_WON_COUNT: usize = 32;
/// The next page is requested while fewer references than this are queued.
const PREFETCH_COUNT: usize = 2 * MAX_CHANGES_PER_PAGE;
/// A stream is abandoned after listing this many versions without a winner (600 KB), as when the
/// partner itself downloaded the catalog since the checkpoint.
const MAX_UNPRODUCTIVE_COUNT: usize = 64 * 1024;
/// The reconciliation spends as much on one winner as the stream does on this many references.
const REFERENCES_PER_WINNER: usize = 32;
/// A stream whose last page is older than this when its edits have arrived asks for one more.
const MAX_TAIL_AGE: Duration = Duration::from_secs(3);

/// A time at which this peer had all winners of a ready neighbor.
#[derive(Clone, Copy)]
pub(super) struct Checkpoint {
    /// The age at `measured_at`. The monotonic clock does not reach back before the start.
    age: Duration,
    measured_at: Instant,
    /// The store's last position when the checkpoint was last written.
    written_position: Option<u64>,
}

/// The state of one listing of the partner's changes.
pub(super) struct ChangeStream {
    next: ChangeStart,
    is_requested: bool,
    /// When the last page arrived, if the stream has reached it.
    ended_at: Option<Instant>,
    listed_count: usize,
}

/// Returns the write that records that a catalog was current at `unix_ms`. Tools that build a store
/// use it; without one, the first catch-up relies on the reconciliation alone.
pub fn make_checkpoint(unix_ms: u64) -> Write {
    Write::Metadata {
        table: Table::Sync,
        key: CHECKPOINT_KEY.to_vec(),
        value: Some(encode(&unix_ms)),
    }
}

impl ChangeStream {
    pub fn new(start: ChangeStart) -> Self {
        Self {
            next: start,
            is_requested: false,
            ended_at: None,
            listed_count: 0,
        }
    }

    /// Returns whether to request a page while `queued_count` references await their fetch.
    pub fn is_page_due(&self, queued_count: usize) -> bool {
        !self.is_requested && self.ended_at.is_none() && queued_count < PREFETCH_COUNT
    }
}

impl Context {
    pub(super) fn load_checkpoint(&mut self) {
        // An empty catalog lacks no change to a video that it holds.
        if Prefix::ROOT.get_fingerprint(&*self.reader).count == 0 {
            return self.set_checkpoint(self.now);
        }
        let value = self.reader.get_metadata(Table::Sync, CHECKPOINT_KEY);
        let unix_ms = value.ok().flatten().and_then(|bytes| decode(&bytes).ok());
        self.sync.checkpoint = unix_ms.map(|unix_ms| Checkpoint {
            age: Duration::from_millis(self.unix_ms.saturating_sub(unix_ms)),
            measured_at: self.now,
            written_position: None,
        });
        // The disk is idle while the first links open.
        if self.get_checkpoint_age() > Some(MIN_PREFETCH_AGE) {
            self.reader.prefetch_winner_index();
        }
    }

    /// Records that this peer was current at `time`. An idle peer writes nothing.
    pub(super) fn set_checkpoint(&mut self, time: Instant) {
        if self.is_ready() {
            self.end_absence();
        }
        let position = Some(self.reader.get_last_position());
        let age = self.now - time;
        let previous = self.sync.checkpoint.replace(Checkpoint {
            age,
            measured_at: self.now,
            written_position: position,
        });
        if previous.is_none_or(|previous| previous.written_position != position) {
            self.write(make_checkpoint(
                self.unix_ms.saturating_sub(age.as_millis() as u64),
            ));
        }
    }

    pub(crate) fn get_checkpoint_age(&self) -> Option<Duration> {
        let checkpoint = self.sync.checkpoint?;
        Some(checkpoint.age + (self.now - checkpoint.measured_at))
    }

    /// Returns whether the peer has been asleep or cut off.
    pub(crate) fn is_stale(&self) -> bool {
        self.get_checkpoint_age().is_none_or(|age| age > STALE_AGE)
    }

    /// Returns whether the peer is ready, but is catching up or about to.
    pub(super) fn is_behind(&self) -> bool {
        let mut pulls = self.sync.pulls.values();
        self.is_ready()
            && (pulls.any(|pull| pull.won_count >= BEHIND_WON_COUNT)
                || (self.is_stale() && self.links.values().any(|link| link.is_ready())))
    }

    /// Returns a stream of the changes since the checkpoint, if that can save anything.
    pub(super) fn make_recent_stream(&self) -> Option<ChangeStream> {
        let seconds = (self.get_checkpoint_age()? + CHECKPOINT_MARGIN).as_secs();
        let has_videos = Prefix::ROOT.get_fingerprint(&*self.reader).count > 0;
        (self.config.sync.use_change_stream && has_videos)
            .then(|| ChangeStream::new(ChangeStart::Age { seconds }))
    }

    /// Requests the stream's next page, and returns whether the pull has a stream.
    pub(super) fn request_changes(&mut self, id: PullId) -> bool {
        let deferred_invites = self.list_omitted_invites();
        let Some(pull) = self.sync.pulls.get_mut(&id) else {
            return false;
        };
        let Some(stream) = &mut pull.stream else {
            return false;
        };
        let max_listed_count = MAX_UNPRODUCTIVE_COUNT + REFERENCES_PER_WINNER * pull.won_count;
        if pull.scope == Scope::Catalog && stream.listed_count > max_listed_count {
            pull.stream = None;
            return true;
        }
        stream.is_requested = true;
        // Edits after so early a page may precede the subscription to the push, so one more follows.
        let is_early = pull.provisional.is_some();
        let request = Request::Changes {
            salt: pull.salt,
            start: stream.next,
            deferred_invites,
            catalog: (pull.salt).hash_fingerprint(Prefix::ROOT.get_fingerprint(&*self.reader)),
        };
        self.send_pull_request(id, request, move |peer, payload| {
            let mut page: ChangePage = decode(&payload)?;
            check_response(page.references.len() <= MAX_CHANGES_PER_PAGE, "changes")?;
            if page.references.len() == MAX_CHANGES_PER_PAGE {
                peer.reader.prefetch_winner_index();
            }
            // In key order, successive lookups share index blocks, here and at the source.
            page.references.sort_by_key(|reference| reference.key);
            if let Some((pull, download)) = peer.sync.get_pull(id)
                && let Some(stream) = &mut pull.stream
            {
                stream.is_requested = false;
                stream.next = ChangeStart::AfterPosition(page.position);
                stream.listed_count += page.references.len();
                let min_continued_count = if is_early { 1 } else { MAX_CHANGES_PER_PAGE };
                stream.ended_at = (page.references.len() < min_continued_count).then_some(peer.now);
                download.add_references(page.references);
                if matches!(pull.scope, Scope::SinceCursor(_)) {
                    pull.cursor = Some(page.position);
                }
            }
            Ok(())
        });
        true
    }

    /// Ends or prolongs a stream whose listed versions have all been fetched.
    pub(super) fn drain_stream(&mut self, id: PullId) {
        let Some(pull) = self.sync.pulls.get_mut(&id) else {
            return;
        };
        let is_tail_old = |stream: &&mut ChangeStream| {
            pull.scope == Scope::Catalog
                && (stream.ended_at).is_some_and(|time| self.now - time > MAX_TAIL_AGE)
                && stream.listed_count >= MAX_CHANGES_PER_PAGE
        };
        if let Some(stream) = pull.stream.as_mut().filter(is_tail_old) {
            *stream = ChangeStream::new(stream.next);
        } else {
            pull.stream = None;
            self.release_lease(id);
        }
    }
}
