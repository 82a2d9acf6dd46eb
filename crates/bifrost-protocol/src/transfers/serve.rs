//! Answering a fetch from the stored reports.

use bifrost_record::encode;
use bifrost_reputation::ReportDelta;

use super::route::{PACKET_OVERHEAD_BYTES, Route};
use super::storage::read_report;
use super::{FetchAnswer, FetchRequest, ReportMessage, ReporterKey};
use crate::Peer;

/// The handshake and the first messages of a link.
pub(super) const DIAL_COST_BYTES: usize = 6000;

/// Reading a report is charged as sending this share of it, since its answer may be tiny.
const READ_COST_DIVISOR: usize = 16;

impl Peer {
    /// Sends the smaller of the report and a delta, or this peer's address if a link is cheaper.
    pub(super) fn serve_report(&mut self, key: ReporterKey, request: FetchRequest, route: Route) {
        let FetchRequest {
            fetch_id,
            held_version,
            base,
            accepts_redirect,
        } = request;
        let hop_count = route.peers.len();
        let state = &mut self.transfers;
        let stored = state.storage.reports.get(&key).filter(|stored| {
            let cost_bytes = PACKET_OVERHEAD_BYTES + stored.size_bytes / READ_COST_DIVISOR;
            stored.version > held_version
                && (state.serve_budget).try_take(self.now, route.is_trusted, cost_bytes)
        });
        let send_answer = move |peer: &mut Self, answer| {
            peer.send_on_route(key, route, ReportMessage::Answer { fetch_id, answer });
        };
        let Some(stored) = stored else {
            return send_answer(self, FetchAnswer::Unavailable);
        };
        let (reporter, version, report_bytes) =
            (stored.reporter, stored.version, stored.size_bytes);
        let address =
            (self.get_public_address()).filter(|_| accepts_redirect && self.is_report_relay());
        let reader = self.reader.clone();
        let build_answer = move || {
            let report = read_report(&*reader, &reporter)?;
            let delta = base.and_then(|base| ReportDelta::compute(&base, &report));
            let size_bytes = (delta.as_ref()).map_or(report_bytes, |delta| encode(delta).len());
            Some(match (address, delta) {
                (Some(address), _) if size_bytes * (hop_count - 1) > DIAL_COST_BYTES => {
                    FetchAnswer::Redirect(address)
                }
                (_, Some(delta)) if size_bytes < report_bytes => FetchAnswer::Delta(delta.into()),
                _ => FetchAnswer::Report(report.into()),
            })
        };
        self.run_job(build_answer, move |peer, answer| {
            if answer.is_none() {
                peer.discard_unreadable_report(key, version);
            }
            send_answer(peer, answer.unwrap_or(FetchAnswer::Unavailable));
        });
    }
}
