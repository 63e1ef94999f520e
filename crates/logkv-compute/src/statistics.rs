//! The node's Prometheus metrics. No label holds a tenant or a key.

use std::sync::atomic::AtomicU64;
use std::time::Duration;

use logkv_protocol::Error;
use metrics::{Counter, Histogram, counter, histogram};

/// The value of the `operation` label.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum OperationKind {
    Get,
    BatchGet,
    Scan,
    Diff,
    Aggregate,
    ReverseHistory,
    Write,
}

const OPERATION_NAMES: [&str; 7] =
    ["get", "batch_get", "scan", "diff", "aggregate", "reverse_history", "write"];

impl OperationKind {
    pub fn get_name(self) -> &'static str {
        OPERATION_NAMES[self as usize]
    }
}

pub(crate) struct Statistics {
    request_counts: [Counter; OPERATION_NAMES.len()],
    durations: [Histogram; OPERATION_NAMES.len()],
    pub delivered_transaction_count: Counter,
    pub feed_transaction_count: Counter,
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
            feed_transaction_count: counter!("logkv_change_feed_transactions_total"),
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
    record_errors(error, 1);
}

pub(crate) fn record_errors(error: &Error, request_count: usize) {
    counter!("logkv_request_errors_total", "code" => error.get_code().get_name())
        .increment(request_count as u64);
}
