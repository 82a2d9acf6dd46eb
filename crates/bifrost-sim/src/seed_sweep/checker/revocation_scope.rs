//! Which records a rollback must spare.

use bifrost_record::{RecordId, Revocation, RevocationCommand};

use super::CheckResult;
use super::ledger::Ledger;
use crate::Simulation;

/// Requires that a rollback covers no part whose date and arrival both precede its period.
pub(super) fn check_spared_parts(
    simulation: &Simulation,
    ledger: &Ledger,
    id: RecordId,
    revocation: &Revocation,
) -> CheckResult {
    let (RevocationCommand::Rollback { since_ms, .. }, Some(issuer)) = (
        revocation.command,
        simulation.find_index(&revocation.issuer),
    ) else {
        return Ok(());
    };
    for edit in simulation
        .get_store(issuer)
        .list_edits_accepted_before(since_ms)
    {
        for part in ledger.get_copy(&edit).list_parts() {
            require!(
                part.date_ms >= since_ms
                    || ledger.disks[issuer].oracle.is_covered_by(part, id) != Some(true),
                RevocationMatchesCommand,
                "{part:?} is dated and was stored before the period of {revocation:?}, which covers it"
            );
        }
    }
    Ok(())
}
