//! Asking the neighbors whether they credit a peer, when a user requests its reputation.
//!
//! Each neighbor has its own two-hop view, so a few answers cover far more of the community than
//! this peer's graph. Only trusted neighbors are asked, and a request is never forwarded.

use std::collections::VecDeque;
use std::time::Duration;

use bifrost_record::PeerId;
use bifrost_reputation::NeighborPoll;

use super::{ReporterKey, TransfersMessage};
use crate::{Channel, Instant, LinkId, Peer};

/// A poll's answers are reused for this long.
const POLL_LIFETIME: Duration = Duration::from_secs(60);

/// Past this, the oldest poll is dropped.
const MAX_POLL_COUNT: usize = 64;

/// Limit on the neighbors that one poll asks; the nearest go first.
const MAX_ASKED_COUNT: usize = 24;

struct Poll {
    subject: PeerId,
    started_at: Instant,
    unanswered_links: Vec<LinkId>,
    result: NeighborPoll,
}

#[derive(Default)]
pub(super) struct PollTable(VecDeque<Poll>);

impl Peer {
    /// Returns the answers so far on `subject`. The first call in a minute sends the requests.
    pub fn poll_neighbors(&mut self, subject: &PeerId) -> NeighborPoll {
        let (polls, now) = (&mut self.transfers.polls.0, self.now);
        polls.retain(|poll| now - poll.started_at < POLL_LIFETIME);
        if let Some(poll) = polls.iter().find(|poll| poll.subject == *subject) {
            return poll.result;
        }
        let mut links = self.list_usable_link_ids();
        links.retain(|link| self.links[link].is_trusted && self.links[link].peer != *subject);
        links.sort_by_key(|link| self.links[link].round_trip);
        links.truncate(MAX_ASKED_COUNT);
        for &link in &links {
            let request = TransfersMessage::CreditRequest(*subject);
            self.send(link, Channel::Datagram, request);
        }
        let result = NeighborPoll {
            asked_count: links.len(),
            ..NeighborPoll::default()
        };
        let polls = &mut self.transfers.polls.0;
        if polls.len() >= MAX_POLL_COUNT {
            polls.pop_front();
        }
        polls.push_back(Poll {
            subject: *subject,
            started_at: now,
            unanswered_links: links,
            result,
        });
        result
    }

    /// The answer is smaller than the request, so it needs no rate limit.
    pub(super) fn answer_credit_request(&mut self, link: LinkId, subject: &PeerId) {
        let answer = TransfersMessage::CreditAnswer {
            key: subject.into(),
            is_witness: self.get_reputation().is_witness_for(subject),
        };
        self.send(link, Channel::Datagram, answer);
    }

    /// Counts the first answer of each neighbor that was asked.
    pub(super) fn handle_credit_answer(
        &mut self,
        link: LinkId,
        key: ReporterKey,
        is_witness: bool,
    ) {
        for poll in &mut self.transfers.polls.0 {
            if ReporterKey::from(&poll.subject) == key && poll.unanswered_links.contains(&link) {
                poll.unanswered_links.retain(|other| *other != link);
                poll.result.answer_count += 1;
                poll.result.witness_count += usize::from(is_witness);
            }
        }
    }
}
