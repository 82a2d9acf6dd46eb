//! The result line, which is the same for all systems.

use std::collections::HashMap;
use std::ops::Range;

use anyhow::{Result, ensure};
use bifrost_testbed::history::{History, Record};
use bifrost_testbed::report::build_period_report;
use clap::ValueEnum;
use serde::Serialize;

use crate::overlay::Library;

/// One run. A latency is `null` if the percentile falls on a miss.
#[derive(Serialize)]
pub struct Summary {
    pub system: String,
    /// `description` or a byte count; `edit` for bifrost, which has its own encoding.
    pub payload: String,
    pub seed: u64,
    /// The measured seconds of the trace.
    pub period_s: [u64; 2],
    pub time_scale: f64,
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub p999_ms: f64,
    pub max_ms: f64,
    pub floor_p99_ms: f64,
    pub delivery_ratio: f64,
    pub bytes_per_edit: f64,
    pub cpu_percent: f64,
    pub run_queue_percent: f64,
    pub private_mib: f64,
    /// The 99th percentile of how late the emulator forwarded packets, in real time.
    pub lag_p99_ms: f64,
    /// Of bifrost's promises; `null` for a library, which makes none.
    pub violation_count: Option<usize>,
}

impl Summary {
    /// Measures the edits and bytes of the trace times in `period_us`.
    pub fn measure_history(
        system: &str,
        payload: &str,
        history: &History,
        period_us: Range<u64>,
    ) -> Result<Self> {
        let report = build_period_report(history, period_us.clone());
        let (measurements, overflow_count) = (&report.measurements, report.emulator.overflow_count);
        ensure!(
            overflow_count == 0,
            "the emulator lost {overflow_count} packets; raise --time-scale"
        );
        let is_library = Library::from_str(system, false).is_ok();
        let mut bytes_per_edit = measurements.received_bytes_per_edit;
        if is_library {
            check_link_delays(history)?;
            // Neither library catches up, so the meter books all bytes of a returned node as catch-up.
            let traffic = &measurements.traffic;
            bytes_per_edit *=
                1.0 + traffic.catch_up_received_bytes as f64 / traffic.steady_received_bytes as f64;
        }
        Ok(Self {
            system: system.to_owned(),
            payload: payload.to_owned(),
            seed: history.run.header.seed,
            period_s: [period_us.start, period_us.end].map(|time_us| time_us / 1_000_000),
            time_scale: report.time_scale,
            p50_ms: round_number(measurements.staleness.p50_ms, 1),
            p99_ms: round_number(measurements.staleness.p99_ms, 1),
            p999_ms: round_number(measurements.staleness.p999_ms, 1),
            max_ms: round_number(measurements.staleness.max_ms, 1),
            floor_p99_ms: round_number(measurements.floor_p99_ms, 1),
            delivery_ratio: round_number(measurements.delivery_ratio, 6),
            bytes_per_edit: bytes_per_edit.round(),
            cpu_percent: round_number(report.resources.cpu_percent, 2),
            run_queue_percent: round_number(report.resources.run_queue_percent, 1),
            private_mib: round_number(report.resources.private_mib_mean, 1),
            lag_p99_ms: round_number(report.emulator.lag_p99_ms, 1),
            violation_count: (!is_library).then_some(report.verdict.violations.len()),
        })
    }
}

fn round_number(number: f64, decimal_count: i32) -> f64 {
    let factor = 10_f64.powi(decimal_count);
    (number * factor).round() / factor
}

/// Fails on a message that bypassed the emulator. Only a run on one machine has an exact clock.
fn check_link_delays(history: &History) -> Result<()> {
    let network = history.run.generate_network();
    let mut submissions = HashMap::new();
    for entry in history
        .entries
        .iter()
        .filter(|_| history.run.shard_count == 1)
    {
        match entry.record {
            Record::Submit { peer, request, .. } => {
                submissions.insert(request as u32, (peer, entry.t_us));
            }
            // The low 32 bits of a message id are the index of its trace event.
            Record::Shown { peer, key } => {
                let (author, submitted_us) = submissions[&(key as u32)];
                let latency_us =
                    ((entry.t_us - submitted_us) as f64 / history.run.time_scale) as u64;
                let delay_us = network.get_delay_us(author, peer);
                ensure!(
                    latency_us >= delay_us || peer == author,
                    "message {key} reached peer {peer} in {latency_us} us, below the link delay of {delay_us} us"
                );
            }
            _ => {}
        }
    }
    Ok(())
}
