//! The result line, which is the same for all systems.

use anyhow::{Context, Result};
use serde::Serialize;
use serde_json::Value;

/// One run. A latency is `null` if the percentile falls on a miss.
#[derive(Serialize)]
pub struct Summary {
    pub system: String,
    /// `description` or a byte count; `edit` for bifrost, which has its own encoding.
    pub payload: String,
    pub time_scale: f64,
    pub p50_ms: Option<f64>,
    pub p99_ms: Option<f64>,
    pub delivery_ratio: f64,
    pub bytes_per_edit: f64,
    pub cpu_percent: f64,
    pub run_queue_percent: f64,
    pub private_mib: f64,
    /// The 99th percentile of how late the emulator forwarded packets, in real time.
    pub lag_p99_ms: f64,
}

impl Summary {
    /// Extracts the figures from a report in the format of `bifrost-testbed replay`.
    pub fn extract_from_report(system: &str, payload: &str, report: &Value) -> Result<Self> {
        let get_number = |pointer: &str, decimal_count: i32| {
            let factor = 10_f64.powi(decimal_count);
            (report.pointer(pointer).and_then(Value::as_f64))
                .map(|number| (number * factor).round() / factor)
                .with_context(|| format!("the report has no number at {pointer}"))
        };
        Ok(Self {
            system: system.to_owned(),
            payload: payload.to_owned(),
            time_scale: get_number("/time_scale", 1)?,
            p50_ms: get_number("/staleness/p50_ms", 1).ok(),
            p99_ms: get_number("/staleness/p99_ms", 1).ok(),
            delivery_ratio: get_number("/delivery_ratio", 6)?,
            bytes_per_edit: get_number("/received_bytes_per_edit", 0)?,
            cpu_percent: get_number("/resources/cpu_percent", 2)?,
            run_queue_percent: get_number("/resources/run_queue_percent", 1)?,
            private_mib: get_number("/resources/private_mib_mean", 1)?,
            lag_p99_ms: get_number("/emulator/lag_p99_ms", 1)?,
        })
    }

    pub fn print_line(&self) -> Result<()> {
        println!("{}", serde_json::to_string(self)?);
        Ok(())
    }
}
