//! The node's Prometheus metrics. No label holds a tenant or a key.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use logkv_protocol::{Error, v1};
use metrics::{Counter, Histogram, counter, gauge, histogram};

use crate::node::NodeState;

/// The value of the `operation` label.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum OperationKind {
    Get,
    BatchGet,
    Scan,
    Diff,
    Write,
}

const OPERATION_NAMES: [&str; 5] = ["get", "batch_get", "scan", "diff", "write"];

pub(crate) struct Statistics {
    request_counts: [Counter; OPERATION_NAMES.len()],
    durations: [Histogram; OPERATION_NAMES.len()],
    pub delivered_transaction_count: Counter,
    /// The reads that this node's replicas served, as of the last report.
    pub read_count: AtomicU64,
}

impl Default for Statistics {
    fn default() -> Self {
        Self {
            request_counts: OPERATION_NAMES
                .map(|name| counter!("logkv_requests_total", "operation" => name)),
            durations: OPERATION_NAMES
                .map(|name| histogram!("logkv_request_duration_seconds", "operation" => name)),
            delivered_transaction_count: counter!("logkv_watch_transactions_total"),
            read_count: AtomicU64::new(0),
        }
    }
}

impl Statistics {
    /// Records requests that were answered together. They share one sample of the duration.
    pub fn record_requests(&self, kind: OperationKind, request_count: usize, duration: Duration) {
        if request_count > 0 {
            self.request_counts[kind as usize].increment(request_count as u64);
            self.durations[kind as usize].record(duration);
        }
    }
}

pub(crate) fn record_error(error: &Error) {
    counter!("logkv_request_errors_total", "code" => error.get_code().get_name()).increment(1);
}

impl NodeState {
    /// Runs one request that is not part of a batch, and records its duration and its error.
    pub async fn measure_request<T>(
        &self,
        kind: OperationKind,
        request: impl Future<Output = Result<T, Error>>,
    ) -> Result<T, Error> {
        let start = self.environment.get_instant();
        let result = request.await.inspect_err(record_error);
        self.statistics.record_requests(kind, 1, self.environment.get_instant() - start);
        result
    }

    pub fn get_cache_status(&self) -> v1::CacheStatus {
        let objects = self.cache.get_statistics();
        v1::CacheStatus {
            memory_size_bytes: self.index_context.get_memory_size() + objects.memory_size_bytes,
            disk_size_bytes: objects.size_bytes,
            hit_count: self.statistics.read_count.load(Relaxed).saturating_sub(objects.miss_count),
            miss_count: objects.miss_count,
        }
    }

    pub fn update_gauges(&self) {
        self.admission.memory.update_gauges();
        let cache = self.get_cache_status();
        counter!("logkv_cache_hits_total").absolute(cache.hit_count);
        counter!("logkv_cache_misses_total").absolute(cache.miss_count);
        for (name, value) in [
            ("logkv_cache_memory_bytes", cache.memory_size_bytes),
            ("logkv_cache_disk_bytes", cache.disk_size_bytes),
            ("logkv_node_sequencer_connected", self.log.is_connected().into()),
            ("logkv_node_committed_txid", self.log.get_committed_txid().0),
            ("logkv_node_retention_floor_txid", self.log.get_floor_txid().0),
            ("logkv_node_replicas", self.routing.count_replicas() as u64),
            ("logkv_node_overloaded", self.admission.is_overloaded().into()),
            ("logkv_replay_undelivered_bytes", self.changes.get_undelivered_size() as u64),
            ("logkv_watches", self.admission.get_watch_count()),
        ] {
            gauge!(name).set(value as f64);
        }
    }
}
