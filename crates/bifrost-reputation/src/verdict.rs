//! The verdict on one peer. Nothing in the protocol depends on it.
//!
//! Two hops show too few transfers to estimate a ratio, so the ratio comes from the subject's own
//! signed totals. That suffices for `unfair`. A `fair` also needs votes and backing from others.
//! `journal/verdicts.md` has the calibration.

use std::fmt;

use bytesize::ByteSize;
use serde::{Deserialize, Serialize};

use crate::Counters;

/// The real uploads behind each `fair` key. No byte backs two keys.
pub const FAIR_BACKING_BYTES: u64 = 50_000_000;

/// A vote is full if the voter traded this much with the subject, and uploaded it to the viewer.
const FULL_VOTE_BYTES: u64 = 50_000_000;

/// This many bytes of the subject's uploads to the viewer add one supporting vote.
const FIRST_HAND_VOTE_BYTES: u64 = 1_000_000_000;

const MILLIVOTES_PER_VOTE: u64 = 1000;
const MAX_MILLIVOTES_PER_VIEW: u64 = 4 * MILLIVOTES_PER_VOTE;
const MIN_SUPPORTING_MILLIVOTES: u64 = 2 * MILLIVOTES_PER_VOTE;

/// Every uploader of a peer opposes it, so one supporting vote outweighs this many.
const OPPOSING_VOTES_PER_SUPPORTING_VOTE: u64 = 3;

const MAX_FAIR_DOWNLOAD_FACTOR: u128 = 2;
const MIN_UNFAIR_DOWNLOAD_FACTOR: u128 = 4;

/// What a newcomer may download before it has uploaded anything.
const FREE_DOWNLOAD_BYTES: u128 = 500_000_000;

/// This much evidence gives a score of ±0.5.
const HALF_SCORE_BYTES: f64 = 1e9;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Verdict {
    Fair,
    Unfair,
    /// Too little evidence, or evidence that is inconclusive.
    Unknown,
}

/// The condition that decided a verdict.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Reason {
    Blocked,
    NoReport,
    LowRatio,
    IntermediateRatio,
    TooFewVotes,
    TooLittleBacking,
    Confirmed,
}

/// The weights of the partners that a peer traded fairly and unfairly with.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Votes {
    pub supporting_millivotes: u64,
    pub opposing_millivotes: u64,
}

/// The answers of the viewer's neighbors on one peer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct NeighborPoll {
    pub asked_count: usize,
    pub answer_count: usize,
    /// The answers with a supporting vote.
    pub witness_count: usize,
    #[serde(skip)]
    pub votes: Votes,
}

/// A verdict and its evidence. It displays as one sentence that gives the reason.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Judgement {
    pub verdict: Verdict,
    pub reason_code: Reason,
    /// Positive if `fair`, negative if `unfair`, and otherwise zero; strictly between −1 and 1.
    pub score: f64,
    /// The totals in the peer's own report, each raised to what the viewer's log shows.
    pub stated_totals: Option<Counters>,
    pub votes: Votes,
}

/// All that a verdict depends on, except the backing.
pub(crate) struct Evidence {
    pub is_blocked: bool,
    pub stated_totals: Option<Counters>,
    /// The viewer's log for the subject.
    pub first_hand: Counters,
    pub credit_bytes: u64,
    pub votes: Votes,
}

impl Votes {
    /// Adds the vote of a peer whose log for the subject is `counters`, and that uploaded
    /// `first_hand_bytes` to the viewer.
    pub(crate) fn add_vote(&mut self, counters: Counters, first_hand_bytes: u64) {
        let traded_bytes = (counters.uploaded_bytes).saturating_add(counters.downloaded_bytes);
        let weight_bytes = traded_bytes.min(first_hand_bytes).min(FULL_VOTE_BYTES);
        let sum = match is_fair_ratio(counters.downloaded_bytes, counters.uploaded_bytes) {
            true => &mut self.supporting_millivotes,
            false => &mut self.opposing_millivotes,
        };
        *sum += weight_bytes * MILLIVOTES_PER_VOTE / FULL_VOTE_BYTES;
    }

    /// Adds the votes of one peer's view, which may be false, scaled down to at most 4.
    pub(crate) fn add_view(&mut self, view: Self) {
        let [supporting, opposing, limit] = [
            view.supporting_millivotes,
            view.opposing_millivotes,
            MAX_MILLIVOTES_PER_VIEW,
        ]
        .map(u128::from);
        let divisor = (supporting + opposing).max(limit);
        self.supporting_millivotes += (supporting * limit / divisor) as u64;
        self.opposing_millivotes += (opposing * limit / divisor) as u64;
    }

    fn get_required_millivotes(&self) -> u64 {
        (self.opposing_millivotes / OPPOSING_VOTES_PER_SUPPORTING_VOTE)
            .max(MIN_SUPPORTING_MILLIVOTES)
    }
}

impl NeighborPoll {
    /// Counts the answer of one neighbor.
    pub fn add_answer(&mut self, votes: Votes) {
        self.answer_count += 1;
        self.witness_count += usize::from(votes.supporting_millivotes > 0);
        self.votes.add_view(votes);
    }
}

fn is_fair_ratio(uploaded_bytes: u64, downloaded_bytes: u64) -> bool {
    u128::from(downloaded_bytes) <= MAX_FAIR_DOWNLOAD_FACTOR * u128::from(uploaded_bytes)
}

fn is_unfair_ratio(totals: Counters) -> bool {
    u128::from(totals.downloaded_bytes)
        >= MIN_UNFAIR_DOWNLOAD_FACTOR * u128::from(totals.uploaded_bytes) + FREE_DOWNLOAD_BYTES
}

/// Raises the totals that a peer states to the viewer's `first_hand` counters for it.
fn raise_totals(stated_totals: Counters, first_hand: Counters) -> Counters {
    Counters {
        uploaded_bytes: stated_totals
            .uploaded_bytes
            .max(first_hand.downloaded_bytes),
        downloaded_bytes: stated_totals
            .downloaded_bytes
            .max(first_hand.uploaded_bytes),
        ..stated_totals
    }
}

/// Returns whether a peer that is not blocked is `unfair`, without counting votes.
pub fn has_low_ratio(stated_totals: Counters, first_hand: Counters) -> bool {
    is_unfair_ratio(raise_totals(stated_totals, first_hand))
}

impl Evidence {
    /// Calls `is_backed`, which can be slow, only if the verdict depends on it.
    pub fn decide_verdict(self, is_backed: impl FnOnce() -> bool) -> Judgement {
        let stated_totals = (self.stated_totals.filter(|_| !self.is_blocked))
            .map(|totals| raise_totals(totals, self.first_hand));
        let mut votes = self.votes;
        votes.supporting_millivotes +=
            self.first_hand.downloaded_bytes / (FIRST_HAND_VOTE_BYTES / MILLIVOTES_PER_VOTE);
        let reason_code = match stated_totals {
            None if self.is_blocked => Reason::Blocked,
            None => Reason::NoReport,
            Some(totals) if is_unfair_ratio(totals) => Reason::LowRatio,
            Some(totals) if !is_fair_ratio(totals.uploaded_bytes, totals.downloaded_bytes) => {
                Reason::IntermediateRatio
            }
            _ if votes.supporting_millivotes < votes.get_required_millivotes() => {
                Reason::TooFewVotes
            }
            _ if !is_backed() => Reason::TooLittleBacking,
            _ => Reason::Confirmed,
        };
        let (verdict, positive_bytes, negative_bytes) = match (reason_code, stated_totals) {
            (Reason::Confirmed, _) => (Verdict::Fair, self.credit_bytes.max(FAIR_BACKING_BYTES), 0),
            (Reason::LowRatio, Some(totals)) => (
                Verdict::Unfair,
                totals.uploaded_bytes,
                totals.downloaded_bytes,
            ),
            _ => (Verdict::Unknown, 0, 0),
        };
        Judgement {
            verdict,
            reason_code,
            score: compute_score(positive_bytes as f64, negative_bytes as f64),
            stated_totals,
            votes,
        }
    }
}

fn compute_score(positive_bytes: f64, negative_bytes: f64) -> f64 {
    let score =
        (positive_bytes - negative_bytes) / (positive_bytes + negative_bytes + HALF_SCORE_BYTES);
    // Beside exabytes, `HALF_SCORE_BYTES` can be lost to rounding.
    score.clamp((-1.0_f64).next_up(), 1.0_f64.next_down())
}

impl fmt::Display for Judgement {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let format_bytes = |bytes| ByteSize(bytes).display().si();
        let totals = self.stated_totals.unwrap_or_default();
        let statement = format!(
            "By its own signed report and your log, it uploaded {} and downloaded {}",
            format_bytes(totals.uploaded_bytes),
            format_bytes(totals.downloaded_bytes)
        );
        formatter.write_str(&match self.reason_code {
            Reason::Blocked => "It is blocked, so its report counts for nothing.".to_owned(),
            Reason::NoReport => {
                "Your peer has not found a transfer report of it, so its ratio is unknown.".to_owned()
            }
            Reason::LowRatio => format!("{statement}, which is over four times as much."),
            Reason::IntermediateRatio => {
                format!("{statement}, which is too much for fair and too little for unfair.")
            }
            Reason::TooFewVotes => format!("{statement}, but too few of its partners confirm that."),
            Reason::TooLittleBacking => format!(
                "{statement}, but less than {} of its uploads reached you, directly or through one partner.",
                format_bytes(FAIR_BACKING_BYTES)
            ),
            Reason::Confirmed => format!("{statement}, and its partners confirm its uploads."),
        })
    }
}
