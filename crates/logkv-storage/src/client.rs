//! Bucket operations with timeouts, retries and hedging.
//!
//! Every operation is idempotent, so one loop serves them all: it starts another attempt when one
//! fails or is slower than the hedge delay, keeps the slow ones running, and returns the first
//! definite outcome. A late log upload delays every later commit, so a control request repeats with two
//! attempts at once (journal/commit-hedging.md).

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use futures::stream::FuturesUnordered;
use futures::{StreamExt, TryStreamExt};
use logkv_runtime::{Backoff, Environment, TimeoutError};
use parking_lot::Mutex;
use tokio::sync::{SemaphorePermit, watch};

use crate::bucket::NEEDS_NEW_CONNECTION;
use crate::download_rate::{DownloadMonitor, DownloadState, LinkRate};
use crate::envelope::Stored;
use crate::hedging::LatencyWindow;
use crate::limiter::Limiter;
use crate::pacer::TransferPacer;
use crate::progress::DownloadProgress;
use crate::transfer_window::TransferWindow;
use crate::upload_limit::{MIN_LIMITED_BYTES, UploadLimit, UploadPermit};
use crate::{Bucket, BucketError, ObjectInfo, Priority};

/// The rate of one connection, which extends the hedge delay and the timeout of large transfers.
pub(crate) const TRANSFER_BYTES_PER_S: f64 = 80e6;
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(5);
/// The timeouts of a control upload count as those of a slow link only after this long. Requests that hang on
/// a fast link succeed at their repetition, which must not wait for the other ones.
const CONTROL_TIMEOUT_GRACE: Duration = ATTEMPT_TIMEOUT.saturating_mul(2);
const MAX_CONCURRENT_ATTEMPTS: usize = 4;
/// A larger layer is usually slow because the link is, and duplicates would make every copy time out.
const MAX_HEDGED_UPLOAD_BYTES: u64 = 1 << 20;
/// A listing is slow while the bucket scans delete markers, and duplicates make it slower. So its first
/// attempt outlasts the later ones, of which fewer run beside it.
const FIRST_LIST_TIMEOUT: Duration = Duration::from_secs(60);
const MAX_CONCURRENT_LIST_ATTEMPTS: usize = 2;
/// A slow server gets more time for the bytes of each repetition, or it would never complete one.
/// The last timeout allows 1 Mbit/s.
const MAX_TIMEOUT_DOUBLINGS: usize = 6;
const MAX_FAILED_ATTEMPTS: usize = 8;
const MAX_CONCURRENT_DELETIONS: usize = 4;
const DELETION_BATCH_OBJECTS: usize = 1000;

/// The definite outcome of [`BucketClient::create`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum CreateOutcome {
    /// The object holds the caller's bytes.
    Created,
    /// The object holds these other bytes.
    Occupied(Bytes),
}

/// What the requests that move bytes in one direction share.
#[derive(Default)]
struct Direction {
    latencies: Mutex<LatencyWindow>,
    pacer: TransferPacer,
}

/// A cheaply cloned handle to a process's [`Bucket`] and its request limit.
#[derive(Clone)]
pub struct BucketClient {
    environment: Environment,
    bucket: Arc<dyn Bucket>,
    probe_bucket: Arc<dyn Bucket>,
    limiter: Arc<Limiter>,
    priority: Priority,
    is_eager: bool,
    uploads: Arc<Direction>,
    /// Of compactions.
    upload_window: Arc<TransferWindow>,
    /// Of flushes, which do not wait for compactions.
    flush_window: Arc<TransferWindow>,
    /// By [`Priority`].
    upload_limits: Arc<[UploadLimit; Priority::Background as usize + 1]>,
    download_progress: Arc<DownloadProgress>,
    link_rate: Arc<LinkRate>,
    /// Every request other than a PUT.
    downloads: Arc<Direction>,
    /// Why the bucket last refused an upload that [`Self::create_until_resolved`] repeats.
    upload_refusal: watch::Sender<Option<BucketError>>,
}

impl BucketClient {
    /// Creates a client with [`Priority::Control`].
    pub fn new(environment: Environment, bucket: Arc<dyn Bucket>) -> Self {
        let limiter = Arc::new(Limiter::new(environment.get_instant(), usize::MAX));
        Self {
            upload_window: Arc::new(TransferWindow::new(&environment)),
            flush_window: Arc::new(TransferWindow::new(&environment)),
            environment,
            probe_bucket: bucket.clone(),
            bucket,
            limiter,
            priority: Priority::Control,
            is_eager: false,
            uploads: Arc::default(),
            upload_limits: Arc::default(),
            download_progress: Arc::default(),
            link_rate: Arc::default(),
            downloads: Arc::default(),
            upload_refusal: watch::Sender::default(),
        }
    }

    /// Returns a client with a new limit, under which at most `connection_count` requests are in flight,
    /// apart from hedges and those with [`Priority::Control`].
    pub fn with_connection_limit(self, connection_count: usize) -> Self {
        let limiter = Arc::new(Limiter::new(self.environment.get_instant(), connection_count));
        Self { limiter, ..self }
    }

    /// Returns a handle whose requests have `priority`, under the same limit.
    pub fn with_priority(&self, priority: Priority) -> Self {
        Self { priority, ..self.clone() }
    }

    /// Returns a handle that, if `is_eager`, starts each request with two attempts.
    pub fn with_eager_hedging(&self, is_eager: bool) -> Self {
        Self { is_eager, ..self.clone() }
    }

    /// Returns a handle whose lease probes use `probe_bucket`: the same objects, through connections
    /// and threads that no transfer occupies.
    pub fn with_probe_bucket(&self, probe_bucket: Arc<dyn Bucket>) -> Self {
        Self { probe_bucket, ..self.clone() }
    }

    /// Returns a handle whose requests, and those of its lease probes, go through the results of `wrap`.
    pub fn wrap_buckets(&self, wrap: impl Fn(Arc<dyn Bucket>) -> Arc<dyn Bucket>) -> Self {
        let [bucket, probe_bucket] = [self.bucket.clone(), self.probe_bucket.clone()].map(wrap);
        Self { bucket, probe_bucket, ..self.clone() }
    }

    /// Returns the bucket for lease probes.
    pub fn get_probe_bucket(&self) -> &Arc<dyn Bucket> {
        &self.probe_bucket
    }

    /// Returns the environment.
    pub fn get_environment(&self) -> &Environment {
        &self.environment
    }

    /// Returns the bucket, for callers that must know when a single attempt started.
    pub fn get_bucket(&self) -> &Arc<dyn Bucket> {
        &self.bucket
    }

    /// Sets this process's share of the request rate that any bucket allows. Cache misses raise the rate
    /// above it until the bucket throttles.
    pub fn set_request_budget(&self, requests_per_s: f64) {
        self.limiter.set_budget(requests_per_s);
    }

    /// Records by how much a small message's round trip exceeded the shortest. Bulk transfers yield to it.
    pub fn record_queue_delay(&self, delay: Duration) {
        for direction in [&self.uploads, &self.downloads] {
            direction.pacer.record_queue_delay(delay, self.environment.get_instant());
        }
    }

    /// Returns the limit on this priority's uploads in flight, if the link has proved too slow without one.
    pub fn get_upload_limit(&self) -> Option<u64> {
        self.upload_limits[self.priority as usize].get_limit()
    }

    /// Returns the time that the bytes of an upload may take if the link is as slow as it last was, or 0.
    pub fn get_slow_upload_timeout(&self, size_bytes: u64) -> Duration {
        let max_timeout = get_transfer_timeout(get_transfer_time(size_bytes), usize::MAX, None);
        self.upload_limits[self.priority as usize].get_min_timeout(size_bytes).min(max_timeout)
    }

    /// Runs `read`, which waits for downloads of any total size, until this process has received no
    /// object's bytes for a period of `timeout`.
    pub async fn limit_stall<F: Future>(
        &self,
        timeout: Duration,
        read: F,
    ) -> Result<F::Output, TimeoutError> {
        self.download_progress.limit_stall(&self.environment, timeout, read).await
    }

    /// Lets the request rate grow if it is exhausted.
    pub(crate) fn record_demand(&self) {
        self.limiter.record_demand(self.environment.get_instant());
    }

    /// Returns the foreground requests in flight at the current rate, if each takes `request_time`.
    pub(crate) fn get_request_concurrency(&self, request_time: Duration) -> usize {
        self.limiter.get_concurrency(request_time)
    }

    /// Returns the bytes that one connection transfers in the time that the budget allows for two
    /// requests. Below this size, a larger request is cheaper than another one.
    pub(crate) fn get_cheap_size(&self) -> u64 {
        (2.0 * TRANSFER_BYTES_PER_S / self.limiter.get_budget()) as u64
    }

    /// Creates `name` unless it exists. A conflict is resolved by reading the object back, since it
    /// may be an earlier attempt. After an error the object may exist, or may still appear.
    pub async fn create(&self, name: &str, payload: Bytes) -> Result<CreateOutcome, BucketError> {
        let read_back = || async {
            let stored = self.bucket.get(name, None).await?;
            Ok(if stored == payload {
                CreateOutcome::Created
            } else {
                CreateOutcome::Occupied(stored)
            })
        };
        let upload = || async {
            match self.bucket.create(name, payload.clone()).await {
                Err(BucketError::Conflict(_)) => read_back().await.map_err(|error| match error {
                    BucketError::NotFound(_) => BucketError::Conflict(name.into()),
                    error => error,
                }),
                outcome => outcome.map(|()| CreateOutcome::Created),
            }
        };
        let attempt_count = AtomicUsize::new(0);
        let attempts = self.run_attempts("put", payload.len() as u64, || async {
            // A slow attempt may have taken effect, which a read shows sooner than an upload and its conflict.
            let is_repeated = attempt_count.fetch_add(1, Relaxed) > usize::from(self.is_eager);
            tokio::select! {
                biased;
                outcome = upload() => outcome,
                Ok(outcome) = read_back(), if is_repeated && self.priority == Priority::Control => Ok(outcome),
            }
        });
        match self.priority {
            Priority::Background => self.upload_window.run_transfer(payload.len(), attempts).await,
            Priority::Flush => self.flush_window.run_transfer(payload.len(), attempts).await,
            _ => attempts.await,
        }
    }

    /// Like [`Self::create`], but repeats until the outcome is definite.
    pub async fn create_until_resolved(&self, name: &str, payload: Bytes) -> CreateOutcome {
        loop {
            match self.create(name, payload.clone()).await {
                Ok(outcome) => return outcome,
                Err(error) => {
                    tracing::warn!(name, %error, "retrying an upload");
                    if matches!(error, BucketError::Full(_) | BucketError::Refused(_)) {
                        self.upload_refusal.send_replace(Some(error));
                    }
                }
            }
            self.environment.sleep(Duration::from_millis(500)).await;
        }
    }

    /// Returns the next error of [`Self::create_until_resolved`] that only an operator can resolve.
    pub async fn wait_for_refused_upload(&self) -> BucketError {
        let mut refusals = self.upload_refusal.subscribe();
        refusals.changed().await.expect("this client holds the sender");
        refusals.borrow().clone().expect("only errors are sent")
    }

    /// Reads a whole object of about `size_hint_bytes`.
    pub async fn get(&self, name: &str, size_hint_bytes: u64) -> Result<Bytes, BucketError> {
        self.run_attempts("get", size_hint_bytes, || self.bucket.get(name, None)).await
    }

    /// Reads the part of `range` that lies within the object.
    pub async fn get_range(&self, name: &str, range: Range<u64>) -> Result<Bytes, BucketError> {
        let size_bytes = range.end - range.start;
        self.run_attempts("get", size_bytes, || self.bucket.get(name, Some(range.clone()))).await
    }

    /// Like [`Self::get_range`], for a request whose priority may rise while it is queued.
    pub(crate) async fn get_shared_range(
        &self,
        name: &str,
        range: Range<u64>,
        mut priorities: watch::Receiver<Priority>,
    ) -> Result<Bytes, BucketError> {
        let size_bytes = range.end - range.start;
        let (client, _permit) = loop {
            let priority = *priorities.borrow_and_update();
            tokio::select! {
                biased;
                permit = self.wait_for_start("get", size_bytes, priority) => break (self.with_priority(priority), permit),
                Ok(()) = priorities.changed() => {}
            }
        };
        client
            .repeat_attempts("get", size_bytes, || self.bucket.get(name, Some(range.clone())))
            .await
    }

    /// Reads and decodes a small object.
    pub async fn get_stored<T: Stored>(&self, name: &str) -> Result<T, BucketError> {
        T::decode(name, &self.get(name, 0).await?)
    }

    /// See [`Bucket::head`].
    pub async fn head(&self, name: &str) -> Result<ObjectInfo, BucketError> {
        self.run_attempts("head", 0, || self.bucket.head(name)).await
    }

    /// Returns whether the object `name` exists.
    pub async fn has_object(&self, name: &str) -> Result<bool, BucketError> {
        Ok(crate::allow_absence(self.head(name).await)?.is_some())
    }

    /// Returns the server's response to [`Bucket::list`], without checking its order.
    pub async fn list_page(
        &self,
        prefix: &str,
        start_after: &str,
        limit: usize,
    ) -> Result<Vec<ObjectInfo>, BucketError> {
        self.run_attempts("list", 0, || self.bucket.list(prefix, start_after, limit)).await
    }

    /// See [`Bucket::delete`].
    pub async fn delete(&self, names: &[String]) -> Result<(), BucketError> {
        let batches = names.chunks(DELETION_BATCH_OBJECTS);
        let deletions =
            batches.map(|batch| self.run_attempts("delete", 0, || self.bucket.delete(batch)));
        let deletions: Vec<_> = deletions.collect();
        futures::stream::iter(deletions)
            .buffer_unordered(MAX_CONCURRENT_DELETIONS)
            .try_collect()
            .await
    }

    /// Returns the number of attempts to start now, and accounts for them.
    fn plan_attempts(&self, method: &'static str, is_first: bool) -> u64 {
        let is_doubled = match is_first {
            true => self.is_eager,
            false => self.priority == Priority::Control && self.limiter.take_duplicate_token(),
        };
        let attempt_count = 1 + u64::from(is_doubled);
        metrics::counter!("logkv_bucket_requests_total", "method" => method)
            .increment(attempt_count);
        if !is_first {
            metrics::counter!("logkv_bucket_retries_total", "method" => method)
                .increment(attempt_count);
            self.limiter.charge_extra_attempt(self.priority);
        }
        attempt_count
    }

    fn get_direction(&self, method: &str) -> &Direction {
        if method == "put" { &self.uploads } else { &self.downloads }
    }

    /// Waits for the request limit and, unless a commit or a read needs the transfer, for the pacer.
    async fn wait_for_start(
        &self,
        method: &str,
        size_bytes: u64,
        priority: Priority,
    ) -> Option<SemaphorePermit<'_>> {
        let permit = self.limiter.acquire_permit(&self.environment, priority).await;
        if !matches!(priority, Priority::Control | Priority::Foreground) {
            self.get_direction(method).pacer.wait_for_start(&self.environment, size_bytes).await;
        }
        permit
    }

    async fn run_attempts<T, F: Future<Output = Result<T, BucketError>>>(
        &self,
        method: &'static str,
        size_bytes: u64,
        start_attempt: impl Fn() -> F,
    ) -> Result<T, BucketError> {
        let _permit = self.wait_for_start(method, size_bytes, self.priority).await;
        self.repeat_attempts(method, size_bytes, start_attempt).await
    }

    /// Returns the timeout of the first attempt, and how many may run at once.
    fn get_attempt_limits(&self, method: &str, size_bytes: u64) -> (Duration, usize) {
        match method {
            "list" => (FIRST_LIST_TIMEOUT, MAX_CONCURRENT_LIST_ATTEMPTS),
            "put" if size_bytes > MAX_HEDGED_UPLOAD_BYTES && self.priority != Priority::Control => {
                (ATTEMPT_TIMEOUT, 1)
            }
            // A duplicate of a large deletion doubles the work that makes it slow.
            "delete" if self.priority == Priority::Background => (ATTEMPT_TIMEOUT, 1),
            _ => (ATTEMPT_TIMEOUT, MAX_CONCURRENT_ATTEMPTS),
        }
    }

    /// Any number of reads may wait for a request, and their errors omit the cause.
    fn log_failure(&self, method: &str, error: &BucketError) {
        if matches!(error, BucketError::Refused(_) | BucketError::Transient(_))
            && !matches!(self.priority, Priority::Control | Priority::Background)
        {
            tracing::warn!(%error, method, "a bucket request failed");
        }
    }

    async fn repeat_attempts<T, F: Future<Output = Result<T, BucketError>>>(
        &self,
        method: &'static str,
        size_bytes: u64,
        start_attempt: impl Fn() -> F,
    ) -> Result<T, BucketError> {
        let environment = &self.environment;
        let transfer_time = get_transfer_time(size_bytes);
        // Only commits justify the duplicates that a tight delay causes on a busy machine.
        let slack_factor = if self.priority == Priority::Control { 1 } else { 3 };
        let latencies = &self.get_direction(method).latencies;
        let hedge_delay = (latencies.lock().get_hedge_delay() + transfer_time) * slack_factor;
        let mut backoff = Backoff::new(Duration::from_millis(10), Duration::from_secs(2));
        let (first_timeout, max_attempt_count) = self.get_attempt_limits(method, size_bytes);
        let is_limited = method == "put" && size_bytes >= MIN_LIMITED_BYTES;
        let mut upload_permit = None;
        let mut attempts = FuturesUnordered::new();
        let mut start = environment.get_instant();
        let mut monitor = DownloadMonitor::new(&self.download_progress, &self.link_rate, start);
        let (first_start, mut next_start) = (start, start);
        let (mut failure_count, mut hedge_permit, mut needs_new_connection) = (0usize, None, false);
        loop {
            let mut now = environment.get_instant();
            let has_capacity =
                attempts.len() < max_attempt_count && failure_count < MAX_FAILED_ATTEMPTS;
            if has_capacity && now >= next_start {
                if !attempts.is_empty() {
                    let is_deferred =
                        defers_hedge(monitor.sample_state(now), attempts.len(), now - start);
                    if is_deferred || !upload_permit.as_ref().is_none_or(UploadPermit::allows_hedge)
                    {
                        next_start = now + hedge_delay;
                        continue;
                    }
                    hedge_permit = hedge_permit.or_else(|| self.limiter.try_hedge());
                    if hedge_permit.is_none() {
                        next_start = now + hedge_delay / 4;
                        continue;
                    }
                } else if is_limited {
                    let limit = &self.upload_limits[self.priority as usize];
                    hedge_permit = None;
                    upload_permit =
                        Some(limit.acquire_permit(environment, size_bytes, upload_permit).await);
                    now = environment.get_instant();
                    start = now;
                }
                let is_first = failure_count + attempts.len() == 0;
                let timeout = if is_first { first_timeout } else { ATTEMPT_TIMEOUT };
                let timeout = timeout
                    + get_transfer_timeout(transfer_time, failure_count, upload_permit.as_ref());
                // Every second retry uses the pool, in case only new connections fail.
                needs_new_connection = failure_count > 0 && !needs_new_connection;
                for _ in 0..self.plan_attempts(method, is_first) {
                    let attempt = NEEDS_NEW_CONNECTION.scope(needs_new_connection, start_attempt());
                    let progress = monitor.create_attempt_progress();
                    attempts.push(progress.run_attempt(environment, timeout, attempt));
                }
                next_start = now + hedge_delay;
                continue;
            }
            let outcome = tokio::select! {
                biased;
                Some(outcome) = attempts.next() => outcome,
                () = environment.sleep_until(next_start), if has_capacity => continue,
            };
            let outcome = match outcome {
                Ok(Err(BucketError::SlowDown(message))) => {
                    metrics::counter!("logkv_bucket_throttled_total").increment(1);
                    self.limiter.record_throttling(environment.get_instant());
                    Err(BucketError::Transient(message))
                }
                Ok(outcome) => outcome,
                Err(error) => {
                    if self.priority != Priority::Control
                        || environment.get_instant() - first_start > CONTROL_TIMEOUT_GRACE
                    {
                        upload_permit.iter_mut().for_each(UploadPermit::record_timeout);
                    }
                    Err(BucketError::Transient(error.to_string()))
                }
            };
            let is_failure =
                matches!(outcome, Err(BucketError::Transient(_) | BucketError::Conflict(_)));
            self.limiter.record_outcome(environment.get_instant(), is_failure);
            if let (Ok(_), Some(permit)) = (&outcome, &mut upload_permit) {
                let max_timeout = get_transfer_timeout(transfer_time, usize::MAX, None);
                permit.record_success(ATTEMPT_TIMEOUT + max_timeout);
            }
            if !is_failure && failure_count == 0 {
                monitor.record_completion(environment.get_instant());
                // The cap keeps one outage or pause from turning hedging off for the operations after it.
                let latency = (environment.get_instant() - start).min(2 * hedge_delay);
                latencies.lock().record_latency(latency.saturating_sub(transfer_time));
            }
            failure_count += 1;
            // The hedges of a listing time out long before its first attempt.
            let is_listing = method == "list" && !attempts.is_empty();
            if !is_failure || (failure_count >= MAX_FAILED_ATTEMPTS && !is_listing) {
                return outcome.inspect_err(|error| self.log_failure(method, error));
            }
            metrics::counter!("logkv_bucket_failures_total", "method" => method).increment(1);
            next_start = environment.get_instant() + backoff.take_delay(environment);
        }
    }
}

/// A duplicate takes the link from an attempt that is receiving. So such an attempt gets only one, which is
/// late unless its own connection is known to be slow.
fn defers_hedge(state: DownloadState, attempt_count: usize, elapsed: Duration) -> bool {
    match state {
        DownloadState::Idle => false,
        DownloadState::SlowConnection => attempt_count > 1,
        DownloadState::Receiving => attempt_count > 1 || elapsed < ATTEMPT_TIMEOUT,
    }
}

fn get_transfer_time(size_bytes: u64) -> Duration {
    Duration::from_secs_f64(size_bytes as f64 / TRANSFER_BYTES_PER_S)
}

/// Returns the part of an attempt's timeout that is for its bytes, which take `transfer_time` on a fast link.
fn get_transfer_timeout(
    transfer_time: Duration,
    failure_count: usize,
    upload_permit: Option<&UploadPermit<'_>>,
) -> Duration {
    let get_doubled_timeout =
        |doubling_count: usize| transfer_time * (10 << doubling_count.min(MAX_TIMEOUT_DOUBLINGS));
    let timeout = upload_permit.map(UploadPermit::get_min_timeout).unwrap_or_default();
    timeout.clamp(get_doubled_timeout(failure_count), get_doubled_timeout(usize::MAX))
}
