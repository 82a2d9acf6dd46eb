//! Reports that a higher version replaced although it lacks some of their transfers.
//!
//! Their reporter has lost a disk. A holder stores them, and sends them back whenever it has a route
//! to the reporter, until a later version shows that the reporter has merged them.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use bifrost_record::{Signed, encode};
use bifrost_reputation::TransferReport;

use super::Transfers;
use super::route::ReportRoute;
use super::storage::{MIN_COUNTED_BYTES, REPORTS};
use crate::message::transfers::{ReportMessage, ReporterKey};
use crate::{Context, Instant, LinkId};

/// Limit on the displaced reports, which are also in memory. Untrusted reporters are evicted first.
const MAX_DISPLACED_BYTES: usize = 2 << 20;

/// Limit on the displaced reports of one reporter.
const MAX_COUNT_PER_REPORTER: usize = 4;

/// The minimum time between two transmissions of a report, unless its reporter opens a link.
const RETURN_INTERVAL: Duration = Duration::from_secs(20);

struct DisplacedReport {
    report: Signed<TransferReport>,
    counted_bytes: usize,
    stored_at: Instant,
    return_at: Instant,
}

/// By reporter and run id.
#[derive(Default)]
pub(super) struct DisplacedReports(BTreeMap<(ReporterKey, u32), DisplacedReport>);

fn make_range(key: ReporterKey) -> RangeInclusive<(ReporterKey, u32)> {
    (key, 0)..=(key, u32::MAX)
}

fn make_store_key(report: &TransferReport) -> Vec<u8> {
    [&report.reporter.0[..], &report.run_id.to_be_bytes()].concat()
}

impl DisplacedReports {
    pub fn store_report(&mut self, context: &mut Context, report: Signed<TransferReport>) {
        let payload = &report.payload;
        let known = self.0.get(&((&payload.reporter).into(), payload.run_id));
        if known.is_none_or(|known| known.report.payload.get_version() < payload.get_version()) {
            REPORTS.write_value(context, &make_store_key(payload), &report);
            self.index_report(report, context.now);
            self.evict_reports(context);
        }
    }

    pub fn index_report(&mut self, report: Signed<TransferReport>, now: Instant) {
        let id = ((&report.payload.reporter).into(), report.payload.run_id);
        let entry = DisplacedReport {
            counted_bytes: encode(&report).len().max(MIN_COUNTED_BYTES),
            report,
            stored_at: now,
            return_at: now,
        };
        self.0.insert(id, entry);
    }

    /// Removes the reports whose transfers `successor` includes.
    pub fn remove_merged_reports(&mut self, context: &mut Context, successor: &TransferReport) {
        let range = make_range((&successor.reporter).into());
        let merged_ids: Vec<_> = (self.0.range(range))
            .filter(|(_, entry)| successor.is_successor_of(&entry.report.payload))
            .map(|(&id, _)| id)
            .collect();
        for id in merged_ids {
            self.remove_report(context, id);
        }
    }

    fn evict_reports(&mut self, context: &mut Context) {
        let mut ranks: Vec<_> = (self.0.iter())
            .map(|(&id, entry)| {
                let is_trusted = context.is_trusted(&entry.report.payload.reporter);
                (is_trusted, entry.stored_at, id, entry.counted_bytes)
            })
            .collect();
        ranks.sort_unstable();
        let (mut kept_bytes, mut kept_counts) = (0, BTreeMap::<_, usize>::new());
        for (_, _, id, counted_bytes) in ranks.into_iter().rev() {
            let kept_count = kept_counts.entry(id.0).or_default();
            if *kept_count < MAX_COUNT_PER_REPORTER
                && kept_bytes + counted_bytes <= MAX_DISPLACED_BYTES
            {
                *kept_count += 1;
                kept_bytes += counted_bytes;
            } else {
                self.remove_report(context, id);
            }
        }
    }

    fn remove_report(&mut self, context: &mut Context, id: (ReporterKey, u32)) {
        if let Some(entry) = self.0.remove(&id) {
            REPORTS.remove_value(context, &make_store_key(&entry.report.payload));
        }
    }
}

impl Transfers {
    /// Sends the displaced reports of `key` that are due on `route`, which leads to their reporter.
    pub(super) fn return_displaced_report(
        &mut self,
        context: &mut Context,
        key: ReporterKey,
        route: ReportRoute,
    ) {
        let mut messages = Vec::new();
        for (_, entry) in self.displaced.0.range_mut(make_range(key)) {
            if entry.return_at <= context.now {
                entry.return_at = context.now + RETURN_INTERVAL;
                messages.push(ReportMessage::Displaced(entry.report.clone().into()));
            }
        }
        for message in messages {
            self.send_on_route(context, key, route.clone(), message);
        }
    }

    /// Sends the neighbor on `link` its displaced reports.
    pub(super) fn return_reports_to_neighbor(&mut self, context: &mut Context, link: LinkId) {
        let Some(neighbor) = context.links.get(&link).map(|state| state.peer) else {
            return;
        };
        let key = ReporterKey::from(&neighbor);
        for (_, entry) in self.displaced.0.range_mut(make_range(key)) {
            entry.return_at = context.now;
        }
        let route = ReportRoute {
            peers: vec![(&neighbor).into()],
            is_trusted: context.is_trusted(&neighbor),
        };
        self.return_displaced_report(context, key, route);
    }
}
