//! Answering a fetch from the stored reports.

use bifrost_record::encode;
use bifrost_reputation::ReportDelta;

use super::Transfers;
use super::route::{PACKET_OVERHEAD_BYTES, ReportRoute};
use super::storage::read_report;
use crate::Context;
use crate::message::transfers::{FetchAnswer, FetchRequest, ReportMessage, ReporterKey};
use crate::scheduler::quotas::{Account, Resource};

/// The handshake and the first messages of a link.
pub(super) const DIAL_COST_BYTES: usize = 6000;

/// Reading a report is charged as sending this share of it, since its answer may be tiny.
const READ_COST_DIVISOR: usize = 16;

impl Transfers {
    /// Sends the smaller of the report and a delta, or this peer's address if a link is cheaper.
    pub(super) fn serve_report(
        &mut self,
        context: &mut Context,
        key: ReporterKey,
        request: FetchRequest,
        route: ReportRoute,
    ) {
        let FetchRequest {
            fetch_id,
            held_version,
            base,
            accepts_redirect,
        } = request;
        let hop_count = route.peers.len();
        let stored = self.storage.reports.get(&key).filter(|stored| {
            let cost_bytes = PACKET_OVERHEAD_BYTES + stored.size_bytes / READ_COST_DIVISOR;
            stored.version > held_version
                && context.try_acquire(
                    Resource::ServedReportBytes,
                    Account::TrustLevel(route.is_trusted),
                    cost_bytes as f64,
                )
        });
        let send_answer = move |this: &mut Self, context: &mut Context, answer| {
            this.send_on_route(
                context,
                key,
                route,
                ReportMessage::Answer { fetch_id, answer },
            );
        };
        let Some(stored) = stored else {
            return send_answer(self, context, FetchAnswer::Unavailable);
        };
        let (reporter, version, report_bytes) =
            (stored.reporter, stored.version, stored.size_bytes);
        let address = (context.get_public_address())
            .filter(|_| accepts_redirect && self.is_report_relay(context));
        let reader = context.reader.clone();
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
        context.spawn_job(build_answer, move |this: &mut Self, context, answer| {
            if answer.is_none() {
                this.discard_unreadable_report(context, key, version);
            }
            send_answer(this, context, answer.unwrap_or(FetchAnswer::Unavailable));
        });
    }
}
