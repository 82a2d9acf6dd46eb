//! The stored reports: this peer's own, those of its uploaders, and a relay cache of others.

use std::collections::BTreeMap;

use bifrost_record::{PeerId, Signed, Verified, decode, encode};
use bifrost_reputation::{ReportDelta, ReportVersion, TransferReport};

use super::{Offer, ReporterKey};
use crate::Peer;
use crate::store::{StoreReader, Table};

/// Limit on the disk space of the reports that this peer keeps for others.
const MAX_RELAY_CACHE_BYTES: usize = 4 << 20;

/// Limit on the disk space of its uploaders' reports: about 3,000 of the largest size.
const MAX_UPLOADER_REPORT_BYTES: usize = 256 << 20;

/// What a report counts for at least, which limits the relay cache to 1,024 entries.
const MIN_COUNTED_BYTES: usize = 4 << 10;

/// Limit on a delta that is kept in memory.
const MAX_DELTA_BYTES: usize = 600;

/// The reports loaded in one step. Adding one to the graph takes up to a millisecond.
const LOAD_BATCH_SIZE: usize = 8;

/// The reports loaded before the peer starts. Any others follow between other work.
const INITIAL_LOAD_SIZE: usize = 64;

/// What is kept in memory about one report in [`Table::TransferReports`].
pub(super) struct StoredReport {
    pub reporter: PeerId,
    pub version: ReportVersion,
    pub size_bytes: usize,
    /// The difference from the previously stored version.
    pub delta: Option<Box<ReportDelta>>,
    /// `version` without the spent bytes, which affect no other peer's view.
    traded_bytes: u64,
    /// The relay cache evicts the lowest.
    arrival_index: u64,
}

#[derive(Default)]
pub(super) struct StorageState {
    pub reports: BTreeMap<ReporterKey, StoredReport>,
    pub is_loaded: bool,
    arrival_count: u64,
}

/// A verified report, with all that [`Peer::store_report`] would otherwise compute or read.
pub(super) struct PreparedReport {
    pub report: Verified<TransferReport>,
    bytes: Vec<u8>,
    delta: Option<Box<ReportDelta>>,
}

impl PreparedReport {
    pub fn new(reader: &dyn StoreReader, report: Verified<TransferReport>) -> Self {
        let bytes = encode(report.as_signed());
        let delta = read_report(reader, &report.reporter)
            .map(|base| Box::new(ReportDelta::compute(&base.payload, report.as_signed())))
            .filter(|delta| encode(delta).len() <= MAX_DELTA_BYTES.min(bytes.len()));
        Self {
            report,
            bytes,
            delta,
        }
    }
}

/// Returns the stored report of `reporter`, or `None` if it is absent or unreadable.
pub(super) fn read_report(
    reader: &dyn StoreReader,
    reporter: &PeerId,
) -> Option<Signed<TransferReport>> {
    decode(
        &reader
            .get_metadata(Table::TransferReports, &reporter.0)
            .ok()??,
    )
    .ok()
}

/// A page of stored reports with their sizes, and the first key of the next page.
struct ReportPage {
    reports: Vec<(TransferReport, usize)>,
    next_key: Option<Vec<u8>>,
}

/// Reports that cannot be read are left out, so they are fetched again.
fn read_report_page(reader: &dyn StoreReader, first_key: &[u8], limit: usize) -> ReportPage {
    let entries = reader
        .list_metadata(Table::TransferReports, first_key, limit)
        .unwrap_or_else(|error| {
            tracing::warn!(%error, "cannot read the stored transfer reports");
            Vec::new()
        });
    let next_key = entries
        .get(limit - 1)
        .map(|(key, _)| [key.as_slice(), &[0]].concat());
    let reports = entries.iter().filter_map(|(_, bytes)| {
        Some((
            decode::<Signed<TransferReport>>(bytes).ok()?.payload,
            bytes.len(),
        ))
    });
    ReportPage {
        reports: reports.collect(),
        next_key,
    }
}

impl Peer {
    pub(super) fn get_stored_version(&self, key: ReporterKey) -> ReportVersion {
        self.transfers
            .storage
            .reports
            .get(&key)
            .map(|stored| stored.version)
            .unwrap_or_default()
    }

    pub(super) fn get_stored_reporter(&self, key: ReporterKey) -> Option<PeerId> {
        self.transfers
            .storage
            .reports
            .get(&key)
            .map(|stored| stored.reporter)
    }

    pub(super) fn load_stored_reports(&mut self) {
        let page = read_report_page(&*self.reader, &[], INITIAL_LOAD_SIZE);
        self.load_report_page(page);
    }

    /// Stores `prepared` and offers it to subscribers, if it is newer than the stored version.
    pub(super) fn store_report(&mut self, prepared: PreparedReport) -> bool {
        let PreparedReport {
            report,
            bytes,
            delta,
        } = prepared;
        let key = ReporterKey::from(&report.reporter);
        let get_traded_bytes = |peer: &Self| {
            peer.transfers
                .storage
                .reports
                .get(&key)
                .map(|stored| stored.traded_bytes)
        };
        let old_traded_bytes = get_traded_bytes(self);
        if !self.index_report(&report, bytes.len(), delta) {
            return false;
        }
        self.write_metadata(Table::TransferReports, &report.reporter.0, Some(bytes));
        self.answer_report_waiters(key);
        if get_traded_bytes(self) != old_traded_bytes {
            self.offer_report(
                key,
                Offer {
                    version: report.get_version(),
                    relay_count: 0,
                },
            );
        }
        self.evict_reports(self.is_report_needed(key));
        true
    }

    /// Adds the cached report of `uploader`, if any, to the graph after its first upload.
    pub(super) fn adopt_cached_report(&mut self, uploader: &PeerId) {
        if self.get_stored_reporter(uploader.into()) != Some(*uploader) {
            return;
        }
        let (reader, uploader) = (self.reader.clone(), *uploader);
        let version = self.get_stored_version((&uploader).into());
        self.run_job(
            move || read_report(&*reader, &uploader),
            move |peer, report| match report {
                Some(report) => _ = peer.transfers.reputation.insert_report(&report.payload),
                None => peer.discard_unreadable_report((&uploader).into(), version),
            },
        );
    }

    /// Lets `version` be fetched again.
    pub(super) fn discard_unreadable_report(&mut self, key: ReporterKey, version: ReportVersion) {
        if self.get_stored_version(key) == version {
            self.remove_report(key);
            self.schedule_publication(false);
        }
    }

    fn load_report_page(&mut self, page: ReportPage) {
        for (report, size_bytes) in page.reports {
            if report.reporter == self.peer_id() {
                self.recover_transfer_log(&report);
            }
            self.index_report(&report, size_bytes, None);
        }
        if let Some(key) = page.next_key {
            let reader = self.reader.clone();
            self.run_job(
                move || read_report_page(&*reader, &key, LOAD_BATCH_SIZE),
                Self::load_report_page,
            );
        } else {
            self.transfers.storage.is_loaded = true;
            self.start_report_gossip();
        }
    }

    /// Returns whether `report` is new, and then adds it to the index and the graph.
    fn index_report(
        &mut self,
        report: &TransferReport,
        size_bytes: usize,
        delta: Option<Box<ReportDelta>>,
    ) -> bool {
        let key = ReporterKey::from(&report.reporter);
        let expected_reporter = self
            .transfers
            .uploaders
            .get(&key)
            .copied()
            .or(self.get_stored_reporter(key));
        if report.get_version() <= self.get_stored_version(key)
            || expected_reporter.is_some_and(|reporter| reporter != report.reporter)
        {
            return false;
        }
        self.transfers.reputation.insert_report(report);
        let storage = &mut self.transfers.storage;
        storage.arrival_count += 1;
        let stored = StoredReport {
            reporter: report.reporter,
            version: report.get_version(),
            size_bytes,
            delta,
            traded_bytes: report
                .totals
                .uploaded_bytes
                .saturating_add(report.totals.downloaded_bytes),
            arrival_index: storage.arrival_count,
        };
        storage.reports.insert(key, stored);
        true
    }

    /// Keeps one of the two groups within its limit. The smallest uploaders go first, and the
    /// oldest entries of the relay cache.
    fn evict_reports(&mut self, is_needed: bool) {
        let limit_bytes = if is_needed {
            MAX_UPLOADER_REPORT_BYTES
        } else {
            MAX_RELAY_CACHE_BYTES
        };
        let count_bytes = |stored: &StoredReport| stored.size_bytes.max(MIN_COUNTED_BYTES);
        let reports = &self.transfers.storage.reports;
        if reports.values().map(count_bytes).sum::<usize>() <= limit_bytes {
            return;
        }
        let mut group: Vec<_> = reports
            .iter()
            .filter(|&(&key, stored)| {
                self.is_report_needed(key) == is_needed && stored.reporter != self.peer_id()
            })
            .map(|(&key, stored)| {
                let first_hand_bytes = self.get_reputation().get_first_hand_bytes(&stored.reporter);
                (
                    first_hand_bytes,
                    stored.arrival_index,
                    key,
                    count_bytes(stored),
                )
            })
            .collect();
        group.sort_unstable();
        let mut kept_bytes = 0;
        for (_, _, key, size_bytes) in group.into_iter().rev() {
            kept_bytes += size_bytes;
            if kept_bytes > limit_bytes {
                self.remove_report(key);
            }
        }
    }

    fn remove_report(&mut self, key: ReporterKey) {
        if let Some(stored) = self.transfers.storage.reports.remove(&key) {
            self.write_metadata(Table::TransferReports, &stored.reporter.0, None);
        }
    }
}
