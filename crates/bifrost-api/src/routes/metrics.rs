//! Counters and gauges in the Prometheus text format.

use std::collections::BTreeMap;
use std::fmt::Write;

use axum::Router;
use axum::extract::State;
use axum::http::header;
use axum::response::IntoResponse;
use axum::routing::get;
use bifrost_node::TransportMetrics;

use crate::problem::ApiResult;
use crate::state::ApiState;

/// Samples by metric name, each with the value of its `kind` label, or an empty string.
#[derive(Default)]
struct Samples(BTreeMap<String, Vec<(&'static str, u64)>>);

pub(super) fn create_router() -> Router<ApiState> {
    Router::new().route("/metrics", get(get_metrics))
}

async fn get_metrics(State(state): State<ApiState>) -> ApiResult<impl IntoResponse> {
    let mut samples = state
        .call(|peer| {
            let mut samples = Samples::default();
            for (name, kind, value) in peer.get_metrics().list_counters() {
                samples.add(&format!("{name}_total"), kind, value);
            }
            samples.add("ready", "", peer.is_ready().into());
            samples.add("neighbors", "", peer.list_neighbors().len() as u64);
            samples
        })
        .await?;
    samples.add_transport_metrics(&state.get_node().get_transport_metrics().await?);
    samples.add("videos", "", state.get_reader().get_summary().video_count);
    for (name, value) in state.get_reader().get_metrics().list_samples() {
        samples.add(name, "", value);
    }
    let content_type = [(header::CONTENT_TYPE, "text/plain; version=0.0.4")];
    Ok((content_type, samples.format_text()))
}

impl Samples {
    fn add(&mut self, name: &str, kind: &'static str, value: u64) {
        let samples = self.0.entry(format!("bifrost_{name}")).or_default();
        samples.push((kind, value));
    }

    fn add_transport_metrics(&mut self, metrics: &TransportMetrics) {
        for (kind, traffic) in metrics.list_traffic() {
            self.add("sent_bytes_total", kind, traffic.sent_bytes);
            self.add("sent_packets_total", kind, traffic.sent_packets);
            self.add("received_bytes_total", kind, traffic.received_bytes);
            self.add("received_packets_total", kind, traffic.received_packets);
        }
        self.add(
            "dropped_packets_total",
            "send_failed",
            metrics.send_failures,
        );
        self.add("dropped_packets_total", "capped", metrics.capped_packets);
        self.add(
            "dropped_packets_total",
            "rejected",
            metrics.rejected_datagrams,
        );
        self.add(
            "handshakes_total",
            "completed",
            metrics.completed_handshakes,
        );
        self.add("handshakes_total", "failed", metrics.failed_handshakes);
        self.add("transport_links", "", metrics.link_count);
        self.add("transport_buffered_bytes", "", metrics.buffered_bytes);
    }

    fn format_text(&self) -> String {
        let mut text = String::new();
        for (name, samples) in &self.0 {
            let metric_type = match name.ends_with("_total") {
                true => "counter",
                false => "gauge",
            };
            let _ = writeln!(text, "# TYPE {name} {metric_type}");
            for (kind, value) in samples {
                let _ = match *kind {
                    "" => writeln!(text, "{name} {value}"),
                    _ => writeln!(text, "{name}{{kind=\"{kind}\"}} {value}"),
                };
            }
        }
        text
    }
}
