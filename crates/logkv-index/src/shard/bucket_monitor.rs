//! Finds out whether this node can use the bucket, so that the sequencer gives its work to others.
//!
//! A slow request proves nothing, since it may be large or queued. It starts probes, which continue
//! until one succeeds, also after the node has lost the work that made requests. A node that has
//! no such request, as in an idle store, checks the bucket with a read at a long interval, and
//! probes when the sequencer asks whether it shares the fault of another node.
//!
//! A probe may wait behind the node's own downloads, so it gets more time while those receive bytes.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use logkv_runtime::Instant;
use logkv_storage::{BucketClient, BucketError, Priority};
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::IndexContext;

/// An empty object that every node creates and reads. It is never deleted.
const PROBE_NAME: &str = "index/probe";
const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
/// Only uploads may be failing, which received bytes do not show.
const BUSY_LINK_TIMEOUT: Duration = Duration::from_secs(20);
const PROBE_INTERVAL: Duration = Duration::from_secs(1);
const IDLE_CHECK_INTERVAL: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(crate) struct BucketMonitor {
    probe_demand: Notify,
    has_probe_failed: AtomicBool,
    /// When the running probe started.
    probe_start: Mutex<Option<Instant>>,
}

impl IndexContext {
    /// Returns whether the last probe of the bucket failed.
    pub fn lacks_bucket(&self) -> bool {
        self.bucket_monitor.has_probe_failed.load(Relaxed)
    }

    /// Returns whether the running probe has exceeded the timeout that applies to an idle link.
    pub fn is_probe_late(&self) -> bool {
        let start = *self.bucket_monitor.probe_start.lock();
        start.is_some_and(|start| self.environment.get_instant() - start > REQUEST_TIMEOUT)
    }

    /// Makes [`Self::run_bucket_monitor`] start another probe.
    pub fn demand_probe(&self) {
        self.bucket_monitor.probe_demand.notify_one();
    }

    /// Probes the bucket on demand, until the future is dropped.
    pub async fn run_bucket_monitor(self: Arc<Self>) {
        let problem = self.environment.create_problem("bucket_access");
        let bucket = self.bucket.with_priority(Priority::Flush);
        loop {
            if !self.lacks_bucket() {
                tokio::select! {
                    biased;
                    () = self.bucket_monitor.probe_demand.notified() => {}
                    () = self.wait_for_failed_read(&bucket) => {}
                }
            }
            *self.bucket_monitor.probe_start.lock() = Some(self.environment.get_instant());
            let probe = async {
                bucket.create(PROBE_NAME, <_>::default()).await?;
                bucket.get(PROBE_NAME, 0).await
            };
            let probe = bucket.limit_stall(REQUEST_TIMEOUT, probe);
            let outcome = match self.environment.timeout(BUSY_LINK_TIMEOUT, probe).await.flatten() {
                Ok(outcome) => outcome.map_err(|error| error.get_public_message()),
                Err(_) => Err(format!("no answer within {REQUEST_TIMEOUT:?}")),
            };
            self.bucket_monitor.has_probe_failed.store(outcome.is_err(), Relaxed);
            *self.bucket_monitor.probe_start.lock() = None;
            problem
                .record_outcome("cannot use the bucket, so other nodes index the shards", &outcome);
            self.environment.sleep(PROBE_INTERVAL).await;
        }
    }

    async fn wait_for_failed_read(&self, bucket: &BucketClient) {
        loop {
            self.environment.sleep(IDLE_CHECK_INTERVAL).await;
            let outcome =
                self.environment.timeout(REQUEST_TIMEOUT, bucket.get(PROBE_NAME, 0)).await;
            if !matches!(outcome, Ok(Ok(_) | Err(BucketError::NotFound(_)))) {
                return;
            }
        }
    }

    /// Runs `request`, and demands a probe if that is slow.
    pub(crate) async fn monitor_request<F: Future>(&self, request: F) -> F::Output {
        let mut request = pin!(request);
        loop {
            match self.environment.timeout(REQUEST_TIMEOUT, &mut request).await {
                Ok(output) => return output,
                Err(_) => self.demand_probe(),
            }
        }
    }
}
