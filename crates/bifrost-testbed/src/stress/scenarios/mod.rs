//! One module per [`Scenario`].

mod bad_links;
mod caps;
mod first_download;
mod leaked_invite;
mod mass_return;
mod ring;
mod rollback;
mod search;
mod suspects;
mod upgrade;

use anyhow::Result;
use bifrost_trace::Description;

use super::{OWNER, Scenario, Stress};

impl Stress {
    pub(super) async fn run_scenario(&self) -> Result<()> {
        match self.options.scenario {
            Scenario::BadLinks => self.run_bad_links().await,
            Scenario::FirstDownload => self.run_first_download().await,
            Scenario::Upgrade => self.run_upgrade().await,
            Scenario::Rollback => self.run_rollback().await,
            Scenario::Ring => self.run_ring().await,
            Scenario::LeakedInvite => self.run_leaked_invite().await,
            Scenario::MassReturn => self.run_mass_return().await,
            Scenario::Suspects => self.run_suspects().await,
            Scenario::Caps => self.run_caps().await,
            Scenario::Search => self.run_search().await,
        }?;
        self.record_final_state().await
    }

    /// The owner imports `rows`; returns once all online peers show them.
    async fn import_catalog(&self, rows: &[(String, Description)]) -> Result<()> {
        for rows in rows.chunks(10_000) {
            self.import_rows(OWNER, rows).await?;
        }
        self.require_convergence().await;
        Ok(())
    }
}
