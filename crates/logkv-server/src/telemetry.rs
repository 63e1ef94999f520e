//! Prometheus metrics. Every label value is a static string, so the cardinality is bounded.

use std::sync::OnceLock;
use std::time::Duration;

use logkv_protocol::Result;
use logkv_runtime::Environment;
use metrics::Counter;
use metrics_exporter_prometheus::{Matcher, PrometheusBuilder, PrometheusHandle};

const DURATION_BUCKETS_S: [f64; 16] = [
    0.0001, 0.00025, 0.0005, 0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.175, 0.25, 0.5, 1.0,
    2.5, 10.0,
];
/// Samples accumulate in memory between two upkeeps.
const UPKEEP_INTERVAL: Duration = Duration::from_secs(2);

static RECORDER: OnceLock<PrometheusHandle> = OnceLock::new();
static COLLECTOR: OnceLock<Box<dyn Fn() + Send + Sync>> = OnceLock::new();

/// Makes `/metrics` report this process's metrics. Call it before anything records one.
///
/// # Panics
/// Panics if the process has a `metrics` recorder from elsewhere.
pub fn install_metrics_recorder() {
    RECORDER.get_or_init(|| {
        PrometheusBuilder::new()
            .set_buckets_for_metric(Matcher::Suffix("_seconds".into()), &DURATION_BUCKETS_S)
            .and_then(PrometheusBuilder::install_recorder)
            .expect("the process has no other metrics recorder")
    });
}

/// Makes each scrape call `collect` first, to set the gauges that depend on the time.
///
/// # Panics
/// Panics if the process has a collector already.
pub fn install_metrics_collector(collect: impl Fn() + Send + Sync + 'static) {
    assert!(COLLECTOR.set(Box::new(collect)).is_ok(), "the process has a metrics collector");
}

pub(crate) fn render_metrics() -> String {
    if let Some(collect) = COLLECTOR.get() {
        collect();
    }
    RECORDER.get().map(PrometheusHandle::render).unwrap_or_default()
}

pub(crate) async fn run_upkeep(environment: Environment) {
    while let Some(recorder) = RECORDER.get() {
        environment.sleep(UPKEEP_INTERVAL).await;
        recorder.run_upkeep();
    }
}

/// The calls whose counters are kept, because a lookup hashes the labels and takes a lock.
const FREQUENT_CALLS: [(&str, &str); 4] =
    [("http", "get"), ("grpc", "get"), ("http", "put"), ("grpc", "put")];

/// The counters of the successes of [`FREQUENT_CALLS`].
#[derive(Default)]
pub(crate) struct CallCounters([OnceLock<Counter>; FREQUENT_CALLS.len()]);

impl CallCounters {
    /// Counts a call, or the start of a stream. Unlike the node's own metrics, this includes the
    /// requests that are refused before they reach it.
    pub fn count_call<T>(
        &self,
        interface: &'static str,
        operation: &'static str,
        result: &Result<T>,
    ) {
        let find_counter = || {
            let code = result.as_ref().map_or_else(|error| error.get_code().get_name(), |_| "ok");
            let labels = [("interface", interface), ("operation", operation), ("code", code)];
            metrics::counter!("logkv_server_requests_total", &labels)
        };
        match FREQUENT_CALLS.iter().position(|call| *call == (interface, operation)) {
            Some(index) if result.is_ok() => self.0[index].get_or_init(find_counter).increment(1),
            _ => find_counter().increment(1),
        }
    }
}
