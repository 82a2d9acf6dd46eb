//! Tests a history against the five promises. The only ordering rules used are the API's: a
//! `version` string sorts bytewise in version order, and without its generation in rank order.

mod changes;
mod convergence;
mod durability;
mod index;
mod integrity;
mod monotonicity;
mod rank;
mod ring_credit;
mod rollback;

use std::collections::BTreeMap;

use serde::Serialize;

use crate::history::History;
pub use changes::{Finding, Relation, audit_changes};
pub(crate) use index::Index;
pub(crate) use rank::get_rank;
pub use rollback::RollbackSummary;

/// Violations listed per rule; the rest are only counted.
const MAX_LISTED_VIOLATION_COUNT: usize = 10;

/// The promises of the system.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Promise {
    /// A saved edit is on its author's disk and 3 other peers', and is not lost.
    Durability,
    /// Peers converge after faults and edits stop, and none shows an older version after a newer.
    Convergence,
    /// Forged, altered and unsigned records are rejected.
    Authenticity,
    /// A ring earns no more credit than honest peers received from it.
    RingBound,
    /// Stored state is never corrupted.
    Integrity,
}

/// One observation that contradicts a promise.
#[derive(Clone, Debug, Serialize)]
pub struct Violation {
    pub promise: Promise,
    /// The name of the check that failed.
    pub rule: &'static str,
    pub t_ms: i64,
    pub detail: String,
}

/// The checker's result.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Verdict {
    /// The first few violations of each rule.
    pub violations: Vec<Violation>,
    pub violation_counts: BTreeMap<&'static str, usize>,
    /// How many observations each check covered, so that a vacuous pass is visible.
    pub check_counts: BTreeMap<&'static str, u64>,
    /// Time from the end of the trace until all online peers had one digest.
    pub final_convergence_ms: Option<i64>,
    /// Present if a leaked invite was rolled back.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub rollback: Option<RollbackSummary>,
}

/// Checks all promises.
pub fn check_history(history: &History) -> Verdict {
    let index = Index::build(history);
    let mut verdict = Verdict::default();
    durability::check_saved_edits(&index, &mut verdict);
    changes::check_changes(&index, &mut verdict);
    let rollback_convergence_us = convergence::check_convergence(&index, &mut verdict);
    rollback::check_rollback(&index, rollback_convergence_us, &mut verdict);
    monotonicity::check_monotonicity(&index, &mut verdict);
    integrity::check_observations(&index, &mut verdict);
    integrity::check_fixes(&index, &mut verdict);
    ring_credit::check_ring_credit(history, &mut verdict);
    verdict
}

impl Verdict {
    fn add_violation(&mut self, promise: Promise, rule: &'static str, t_us: i64, detail: String) {
        let count = self.violation_counts.entry(rule).or_default();
        *count += 1;
        if *count <= MAX_LISTED_VIOLATION_COUNT {
            self.violations.push(Violation {
                promise,
                rule,
                t_ms: t_us / 1000,
                detail,
            });
        }
    }

    fn count_check(&mut self, name: &'static str) {
        *self.check_counts.entry(name).or_default() += 1;
    }
}
