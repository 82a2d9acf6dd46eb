//! Keeping a reporter that lost its disk from erasing its own last report.
//!
//! A peer signs nothing before it has looked for its report among ready neighbors. If it still
//! missed that report, a holder offers it if its version is higher, and otherwise sends it back.

use std::time::Duration;

use bifrost_record::Signed;
use bifrost_reputation::TransferReport;

use super::Transfers;
use crate::message::sync::DiskState;
use crate::scheduler::quotas::{Account, Resource};
use crate::{Context, Instant};

/// The lead of the lookups of the own report over its first publication in a run: with a log on
/// disk, and with a log that may have been lost. The latter covers three lookups.
const RECOVERY_LEADS: [Duration; 2] = [Duration::from_millis(500), Duration::from_secs(10)];

/// For this long, this peer asks for any version of its own report above the one that it started
/// with. Transfers logged meanwhile then cannot hide a report from before a wipe.
const RECOVERY_PERIOD: Duration = Duration::from_secs(30);

/// Verifying a returned report is charged as relaying this many bytes.
const VERIFICATION_COST_BYTES: usize = 4000;

#[derive(Default)]
pub(super) struct RecoveryState {
    /// When this run was first ready and had had a neighbor.
    started_at: Option<Instant>,
    /// Whether this run began with a replaced disk, or with a log that the last run never published.
    pub may_have_lost_log: bool,
}

impl RecoveryState {
    pub fn is_in_progress(&self, now: Instant) -> bool {
        (self.started_at).is_none_or(|time| now - time < RECOVERY_PERIOD)
    }
}

impl Transfers {
    /// The first link has opened.
    pub(super) fn start_recovery(&mut self, context: &mut Context) {
        self.recovery.may_have_lost_log |= context.status.disk == DiskState::Replaced;
        self.schedule_first_renewal(context);
        self.resume_transfers(context);
    }

    /// Starts the lead before publication, once this peer is ready and has had a neighbor.
    pub(super) fn resume_transfers(&mut self, context: &mut Context) {
        if !self.is_gossip_started || !context.is_ready() || self.recovery.started_at.is_some() {
            return;
        }
        self.recovery.started_at = Some(context.now);
        let may_have_lost_log = self.recovery.may_have_lost_log;
        if may_have_lost_log {
            self.restart_own_lookup(context);
        }
        self.allow_publication(context, RECOVERY_LEADS[usize::from(may_have_lost_log)]);
    }

    pub(super) fn merge_displaced_report(
        &mut self,
        context: &mut Context,
        report: Signed<TransferReport>,
        is_trusted: bool,
    ) {
        if report.payload.reporter != context.peer_id()
            || !context.try_acquire(
                Resource::RelayedReportBytes,
                Account::TrustLevel(is_trusted),
                VERIFICATION_COST_BYTES as f64,
            )
        {
            return;
        }
        let community = context.community;
        context.spawn_job(
            move || report.verify(&community),
            |this: &mut Self, context, result| {
                if let Ok(report) = result {
                    this.recover_transfer_log(context, &report);
                }
            },
        );
    }
}
