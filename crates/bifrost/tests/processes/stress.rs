//! Small runs of the stress scenarios on real processes; see `docs/development/testing.md`.

use anyhow::Result;
use bifrost_testbed::cluster::ClusterOptions;
use bifrost_testbed::stress::{Scenario, StressOptions, run_stress};

/// Runs `scenario`, which must apply `expected_rule` and violate no rule.
async fn check_scenario(scenario: Scenario, scale_percent: u16, expected_rule: &str) -> Result<()> {
    let options = StressOptions {
        scenario,
        seed: 1,
        scale_percent,
        corpus: None,
        previous_binary: None,
    };
    let report = run_stress(ClusterOptions::new(env!("CARGO_BIN_EXE_bifrost")), options).await?;
    assert!(report.violations.is_empty(), "{report:#?}");
    for rule in [
        expected_rule,
        "copy_lost",
        "saved_edit_lost",
        "winners_differ",
    ] {
        assert!(
            report.check_counts.contains_key(rule),
            "no check of {rule}: {report:#?}"
        );
    }
    Ok(())
}

#[tokio::test]
async fn rollback_completes_although_the_moderator_is_killed_repeatedly() -> Result<()> {
    check_scenario(Scenario::Rollback, 5, "rollback_incomplete").await
}

#[tokio::test]
async fn kills_during_an_import_and_a_first_download_lose_no_row() -> Result<()> {
    check_scenario(Scenario::FirstDownload, 5, "imported_row_lost").await
}
