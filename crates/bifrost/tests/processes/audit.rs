//! A short audit of the five promises on real processes; see `docs/development/testing.md`.

use bifrost_testbed::audit::{AuditOptions, run_audit};
use bifrost_testbed::cluster::ClusterOptions;

#[tokio::test]
async fn promises_hold_under_moderation_and_faults() -> anyhow::Result<()> {
    let options = AuditOptions {
        seed: 1,
        peer_count: 14,
        duration_s: 30,
        edits_per_minute: 600,
        spam_per_minute: 120,
    };
    let report = run_audit(ClusterOptions::new(env!("CARGO_BIN_EXE_bifrost")), &options).await?;
    assert!(report.violations.is_empty(), "{report:#?}");
    for name in [
        "saved_edits",
        "copies_found",
        "versions_shown",
        "altered_records_rejected",
        "genuine_records_accepted",
        "ring_views_with_credit",
        "protected_fixes",
        "disk_losses",
        "changes_in_the_text",
        "changes_removed_by_a_reader",
        "reapplications_compared",
        "shown_ranks_compared",
    ] {
        assert!(report.counts.contains_key(name), "no {name}: {report:#?}");
    }
    Ok(())
}
