//! Splits received payloads into messages, and charges the cost of each to its link.

use bytes::Bytes;

use crate::message::{Message, Violation};
use crate::peer::Timer;
use crate::{CloseReason, LinkId, MAX_DATAGRAM_BYTES, MAX_FRAME_BYTES, Peer};

/// The estimated time on the event loop for one kind of message, in microseconds.
struct Tariff {
    base_cost: usize,
    bytes_per_cost: usize,
    max_bytes: usize,
}

impl Tariff {
    /// A small request that causes a reply, which the cost also covers.
    const REQUEST: Self = Self {
        base_cost: 200,
        bytes_per_cost: 16,
        max_bytes: 64 << 10,
    };
    /// A frequent message whose content the event loop itself verifies.
    const PUSH: Self = Self {
        base_cost: 25,
        bytes_per_cost: 4,
        max_bytes: 64 << 10,
    };
    /// A message that may carry several records.
    const RECORDS: Self = Self {
        base_cost: 50,
        bytes_per_cost: 64,
        max_bytes: MAX_FRAME_BYTES,
    };
    /// A message whose content is read or verified by worker threads.
    const BULK: Self = Self {
        base_cost: 50,
        bytes_per_cost: 512,
        max_bytes: MAX_FRAME_BYTES,
    };
}

/// Returns the cost of `message`, which had `byte_count` bytes.
fn compute_cost(message: &Message, byte_count: usize) -> Result<usize, Violation> {
    let tariff = match message {
        Message::Overlay(_) => Tariff::REQUEST,
        Message::Broadcast(_) => Tariff::PUSH,
        Message::Sync(_) | Message::Custody(_) => Tariff::BULK,
        _ => Tariff::RECORDS,
    };
    if byte_count > tariff.max_bytes {
        return Err(Violation(format!(
            "a {} message has {byte_count} bytes; the limit is {}",
            message.get_kind(),
            tariff.max_bytes
        )));
    }
    Ok(tariff.base_cost + byte_count / tariff.bytes_per_cost)
}

impl Peer {
    pub(crate) fn receive_payload(&mut self, link: LinkId, payload: Bytes) {
        self.record_activity(link);
        let Some(is_trusted) = self.links.get(&link).map(|state| state.is_trusted) else {
            return;
        };
        if is_trusted {
            self.record_bulk_frame(payload.len());
        }
        self.scheduler.set_link(link, is_trusted);
        if self.scheduler.has_quota(link, self.now) && !self.scheduler.has_backlog(link) {
            self.handle_payload(link, payload);
        } else {
            self.metrics.add("payloads", "deferred", 1);
            if let Some(victim) = self.scheduler.push_back(link, payload) {
                self.metrics.add("links", "backlog_overflow", 1);
                self.close_link(victim, CloseReason::Surplus);
            }
        }
        self.schedule_waiting_payloads();
    }

    pub(crate) fn handle_waiting_payloads(&mut self) {
        while let Some((link, payload)) = self.scheduler.pop_payload(self.now) {
            self.handle_payload(link, payload);
        }
        self.schedule_waiting_payloads();
    }

    fn schedule_waiting_payloads(&mut self) {
        if let Some(wait) = self.scheduler.get_wait(self.now) {
            self.advance_timer(Timer::Scheduler, wait);
        }
    }

    /// Handles the messages of `payload` while `link` has quota, and defers the rest.
    fn handle_payload(&mut self, link: LinkId, payload: Bytes) {
        let mut rest = &payload[..];
        while !rest.is_empty() {
            if !self.scheduler.has_quota(link, self.now) {
                return self.scheduler.push_front(link, payload.slice_ref(rest));
            }
            if let Err(violation) = self.handle_first_message(link, &mut rest) {
                return self.ban_neighbor(link, &violation);
            }
        }
    }

    fn handle_first_message(&mut self, link: LinkId, payload: &mut &[u8]) -> Result<(), Violation> {
        let payload_bytes = payload.len();
        let message = Message::take_from(payload)?;
        if payload_bytes > MAX_DATAGRAM_BYTES && !payload.is_empty() {
            return Err(Violation(format!(
                "a frame of {payload_bytes} bytes has more than one message"
            )));
        }
        let byte_count = payload_bytes - payload.len();
        let cost = compute_cost(&message, byte_count)?;
        self.scheduler.charge_cost(link, cost, self.now);
        let kind = message.get_kind();
        self.metrics.add("received_message_bytes", kind, byte_count);
        self.metrics.add("received_message_cost", kind, cost);
        self.handle_message(link, message)
    }
}
