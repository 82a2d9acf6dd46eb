//! Counters that the driver exports.

use std::collections::BTreeMap;

/// Monotonic counters, by name and by the value of their one label, `kind`.
#[derive(Clone, Debug, Default)]
pub struct Metrics {
    counters: BTreeMap<(&'static str, &'static str), u64>,
}

impl Metrics {
    pub(crate) fn add(&mut self, name: &'static str, kind: &'static str, amount: usize) {
        *self.counters.entry((name, kind)).or_default() += amount as u64;
    }

    /// Lists `(name, kind, value)`, sorted by name.
    pub fn list_counters(&self) -> impl Iterator<Item = (&'static str, &'static str, u64)> {
        self.counters
            .iter()
            .map(|((name, kind), value)| (*name, *kind, *value))
    }
}
