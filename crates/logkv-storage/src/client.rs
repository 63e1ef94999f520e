//! Bucket operations with timeouts, retries and hedging.
//!
//! Every operation is idempotent, so one loop serves them all: it starts another attempt when one
//! fails or is slower than the hedge delay, keeps the slow ones running, and returns the first
//! definite outcome. A late log upload delays every later commit, so a control request repeats with two
//! attempts at once (journal/commit-hedging.md).

use std::collections::BTreeMap;
use std::mem::replace;
use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt, TryStreamExt};
use logkv_runtime::{Backoff, Environment, Instant, TimeoutError};
use parking_lot::Mutex;
use tokio::sync::{SemaphorePermit, watch};

use crate::bucket::NEEDS_NEW_CONNECTION;
use crate::download_rate::{DownloadMonitor, DownloadState, LinkRate};
use crate::download_window::{DownloadPermit, DownloadWindow, Lane};
use crate::envelope::{Stored, VersionRange};
use crate::hedging::{LatencyWindow, MIN_DELAY, MIN_ZONAL_DELAY, ProvenRate};
use crate::limiter::Limiter;
use crate::outage::{OutagePolicy, report_progress};
use crate::pacer::TransferPacer;
use crate::progress::TransferProgress;
use crate::transfer_window::{Permit, TransferWindow};
use crate::{Bucket, BucketError, ObjectInfo, Priority};

/// The rate of one connection, which extends the hedge delay and the timeout of large transfers.
pub(crate) const TRANSFER_BYTES_PER_S: f64 = 80e6;
/// An attempt ends after this time without a transferred byte.
const STALL_TIMEOUT: Duration = Duration::from_secs(5);
/// How long a response may wait behind a full download window, which can start several times too large.
const MAX_QUEUE_DELAY: Duration = Duration::from_secs(2);
/// A smaller upload, such as a probe or a manifest, bypasses the window.
const MIN_WINDOWED_BYTES: u64 = 64 << 10;
const MAX_CONCURRENT_ATTEMPTS: usize = 4;
/// A larger layer is usually slow because the link is, and duplicates would make it slower.
const MAX_HEDGED_UPLOAD_BYTES: u64 = 1 << 20;
/// A page of a listing can take minutes while the bucket scans delete markers, and a repetition starts again.
/// So one attempt at a time has this timeout. Those beside it, in case its connection is silent, have the usual one.
pub(crate) const LIST_TIMEOUT: Duration = Duration::from_secs(15 * 60);
/// Duplicates make a slow listing slower, so the interval between them is this fraction of its duration so far.
const LIST_DURATION_PER_HEDGE_INTERVAL: u32 = 8;
const MAX_CONCURRENT_LIST_ATTEMPTS: usize = 2;
/// Bytes in a send buffer, a proxy or a slow server show no progress, so each repetition gets more time for
/// them. The last timeout allows 1 Mbit/s.
const MAX_TIMEOUT_DOUBLINGS: usize = 6;
const MAX_FAILED_ATTEMPTS: usize = 8;
/// Google Cloud Storage and Cloudflare R2 throttle a second write of a name within one second, possibly before they
/// evaluate its condition. So a throttled create is repeated after this time.
pub const NAME_WRITE_INTERVAL: Duration = Duration::from_millis(1100);
const MAX_CONCURRENT_DELETIONS: usize = 4;
const DELETION_BATCH_OBJECTS: usize = 1000;
/// The caller's own check covers the attempts of a deletion that start within this time.
const MAX_UNGUARDED_DELAY: Duration = Duration::from_millis(100);

/// Waits until a deletion is still allowed.
type DeletionGuard = dyn Fn() -> BoxFuture<'static, ()> + Send + Sync;

/// The definite outcome of [`BucketClient::create`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum CreateOutcome {
    /// The object holds the caller's bytes.
    Created,
    /// The object holds these other bytes.
    Occupied(Bytes),
}

/// The properties of an operation that decide how it is repeated.
#[derive(Clone, Copy)]
struct Operation {
    /// The label in metrics and logs.
    method: &'static str,
    size_bytes: u64,
    is_upload: bool,
    /// Whether one attempt at a time has [`LIST_TIMEOUT`].
    is_listing: bool,
    max_concurrent_attempts: usize,
}

impl Operation {
    fn new(method: &'static str, size_bytes: u64) -> Self {
        let max_concurrent_attempts = MAX_CONCURRENT_ATTEMPTS;
        Self { method, size_bytes, is_upload: false, is_listing: false, max_concurrent_attempts }
    }

    fn uses_window(self) -> bool {
        self.is_upload && self.size_bytes >= MIN_WINDOWED_BYTES
    }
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
    history_bucket: Option<Arc<dyn Bucket>>,
    format_versions: VersionRange,
    limiter: Arc<Limiter>,
    priority: Priority,
    is_eager: bool,
    min_hedge_delay: Duration,
    outage_policy: Option<Arc<OutagePolicy>>,
    /// Counts the PUTs of this handle.
    put_count: Option<Arc<AtomicUsize>>,
    deletion_guard: Option<Arc<DeletionGuard>>,
    uploads: Arc<Direction>,
    upload_window: Arc<TransferWindow>,
    upload_rate: Arc<Mutex<ProvenRate>>,
    pub(crate) download_window: Arc<DownloadWindow>,
    download_progress: Arc<TransferProgress>,
    link_rate: Arc<LinkRate>,
    /// Every request other than a PUT.
    downloads: Arc<Direction>,
    /// Why the bucket last refused an upload that [`Self::create_until_resolved`] repeats.
    upload_refusal: watch::Sender<Option<BucketError>>,
    /// By URL.
    zonal_clients: Arc<Mutex<BTreeMap<String, BucketClient>>>,
}

impl BucketClient {
    /// Creates a client with [`Priority::Control`].
    pub fn new(environment: Environment, bucket: Arc<dyn Bucket>) -> Self {
        let limiter = Arc::new(Limiter::new(environment.get_instant(), usize::MAX));
        Self {
            upload_window: Arc::new(TransferWindow::new(&environment)),
            download_window: DownloadWindow::new(&environment),
            environment,
            probe_bucket: bucket.clone(),
            history_bucket: None,
            bucket,
            format_versions: VersionRange::SUPPORTED,
            limiter,
            priority: Priority::Control,
            is_eager: false,
            min_hedge_delay: MIN_DELAY,
            outage_policy: None,
            put_count: None,
            deletion_guard: None,
            uploads: Arc::default(),
            upload_rate: Arc::default(),
            download_progress: Arc::default(),
            link_rate: Arc::default(),
            downloads: Arc::default(),
            upload_refusal: watch::Sender::default(),
            zonal_clients: Arc::default(),
        }
    }

    /// Returns the client of [`Bucket::open_zonal_bucket`], with [`Priority::Control`]. Calls with one `url` share
    /// their connections, and the latencies that decide their hedging.
    pub fn open_zonal_bucket(&self, url: &str) -> Result<Self, BucketError> {
        let mut clients = self.zonal_clients.lock();
        if let Some(client) = clients.get(url) {
            return Ok(client.clone());
        }
        let client = Self::new(self.environment.clone(), self.bucket.open_zonal_bucket(url)?);
        let client = Self { min_hedge_delay: MIN_ZONAL_DELAY, ..client };
        clients.insert(url.into(), client.clone());
        Ok(client)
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

    /// Returns a handle whose requests fail with [`BucketError::Transient`] at the timeouts of `policy`, and not before.
    pub fn with_outage_policy(self, policy: Arc<OutagePolicy>) -> Self {
        Self { outage_policy: Some(policy), ..self }
    }

    /// Returns a handle that adds each attempt of an upload to `put_count`. An attempt whose outcome was not
    /// awaited may create its object at any later time.
    pub fn with_put_count(self, put_count: Arc<AtomicUsize>) -> Self {
        Self { put_count: Some(put_count), ..self }
    }

    /// Returns a handle whose deletions wait for `guard` before each delayed or repeated attempt. The caller checks
    /// the same before each call, but a pause of the process may follow that.
    pub fn with_deletion_guard(
        self,
        guard: impl Fn() -> BoxFuture<'static, ()> + Send + Sync + 'static,
    ) -> Self {
        Self { deletion_guard: Some(Arc::new(guard)), ..self }
    }

    /// Returns a handle whose lease probes use `probe_bucket`: the same objects, through connections
    /// and threads that no transfer occupies.
    pub fn with_probe_bucket(&self, probe_bucket: Arc<dyn Bucket>) -> Self {
        Self { probe_bucket, ..self.clone() }
    }

    /// Returns a handle whose cache fetches requests' misses in history through `history_bucket`: the same objects,
    /// through connections and threads that no flush and no miss of the current state waits for.
    pub fn with_history_bucket(self, history_bucket: Arc<dyn Bucket>) -> Self {
        Self { history_bucket: Some(history_bucket), ..self }
    }

    /// Returns the handle for those misses, under the same limit.
    pub(crate) fn select_history_bucket(&self) -> Self {
        Self {
            bucket: self.history_bucket.as_ref().unwrap_or(&self.bucket).clone(),
            ..self.clone()
        }
    }

    /// Returns a handle whose requests, and those of its lease probes, go through the results of `wrap`.
    pub fn wrap_buckets(&self, wrap: impl Fn(Arc<dyn Bucket>) -> Arc<dyn Bucket>) -> Self {
        let [bucket, probe_bucket] = [self.bucket.clone(), self.probe_bucket.clone()].map(wrap);
        Self { bucket, probe_bucket, history_bucket: None, ..self.clone() }
    }

    /// Returns the handle of a process that supports `format_versions`, as another release does.
    pub fn with_format_versions(&self, format_versions: VersionRange) -> Self {
        Self { format_versions, ..self.clone() }
    }

    /// Returns the versions in which this process can use the store.
    pub fn get_format_versions(&self) -> VersionRange {
        self.format_versions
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

    /// Returns the limit on the bytes of uploads in flight.
    pub fn get_upload_limit(&self) -> u64 {
        self.upload_window.get_limit()
    }

    /// Returns when a slow upload last advanced.
    pub fn get_upload_progress_instant(&self) -> Instant {
        self.upload_window.get_progress_instant()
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

    /// Returns the request size at which the request limit fills the download window.
    pub(crate) fn get_saturating_size(&self) -> u64 {
        (self.download_window.get_rate() / self.limiter.get_rate()) as u64
    }

    /// See [`TransferPacer::get_spacing`].
    pub(crate) fn get_download_spacing(&self, size_bytes: u64, backlog_bytes: u64) -> Duration {
        self.downloads.pacer.get_spacing(size_bytes, backlog_bytes, self.environment.get_instant())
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
            if let Some(put_count) = &self.put_count {
                put_count.fetch_add(1, Relaxed);
            }
            match self.bucket.create(name, payload.clone()).await {
                Err(BucketError::Conflict(_)) => read_back().await.map_err(|error| match error {
                    BucketError::NotFound(_) => BucketError::Conflict(name.into()),
                    error => error,
                }),
                outcome => outcome.map(|()| CreateOutcome::Created),
            }
        };
        let attempt_count = AtomicUsize::new(0);
        let operation =
            Operation { is_upload: true, ..Operation::new("put", payload.len() as u64) };
        self.run_attempts(operation, name, || async {
            // A slow attempt may have taken effect, which a read shows sooner than an upload and its conflict.
            let is_repeated = attempt_count.fetch_add(1, Relaxed) > usize::from(self.is_eager);
            tokio::select! {
                biased;
                outcome = upload() => outcome,
                Ok(outcome) = read_back(), if is_repeated && self.priority == Priority::Control => Ok(outcome),
            }
        })
        .await
    }

    /// Like [`Self::create`], but it sends no read. `false` is a conflict, after which the object may be absent, or
    /// be that of an earlier attempt.
    pub async fn try_create(&self, name: &str, payload: Bytes) -> Result<bool, BucketError> {
        let operation =
            Operation { is_upload: true, ..Operation::new("put", payload.len() as u64) };
        self.run_attempts(operation, name, || async {
            match self.bucket.create(name, payload.clone()).await {
                Err(BucketError::Conflict(_)) => Ok(false),
                outcome => outcome.map(|()| true),
            }
        })
        .await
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
        self.run_attempts(Operation::new("get", size_hint_bytes), name, || {
            self.bucket.get(name, None)
        })
        .await
    }

    /// Reads the part of `range` that lies within the object.
    pub async fn get_range(&self, name: &str, range: Range<u64>) -> Result<Bytes, BucketError> {
        let operation = Operation::new("get", range.end - range.start);
        self.run_attempts(operation, name, || self.bucket.get(name, Some(range.clone()))).await
    }

    /// Like [`Self::get_range`], within the download window, for a request whose priority may rise while it is
    /// queued. With a `window_permit`, it has been paced.
    pub(crate) async fn get_shared_range(
        &self,
        name: &str,
        range: Range<u64>,
        priorities: &mut watch::Receiver<Priority>,
        mut window_permit: Option<DownloadPermit>,
    ) -> Result<Bytes, BucketError> {
        let (size_bytes, is_paced) = (range.end - range.start, window_permit.is_some());
        let (client, _permit, window_permit) = loop {
            let priority = *priorities.borrow_and_update();
            let lane = match priority {
                Priority::CatchUp => Lane::CatchUp,
                Priority::Background => Lane::Compaction,
                _ => Lane::Urgent,
            };
            let acquire_permits = async {
                let operation = Operation::new("get", if is_paced { 0 } else { size_bytes });
                let permit = self.wait_for_start(operation, priority).await;
                let window_permit = match window_permit.take() {
                    Some(permit) => permit,
                    None => self.download_window.acquire_permit(lane, size_bytes).await,
                };
                (self.with_priority(priority), permit, window_permit)
            };
            tokio::select! {
                biased;
                permits = acquire_permits => break permits,
                Ok(()) = priorities.changed() => {}
            }
        };
        let start_attempt = || {
            TransferProgress::time_body(
                &self.environment,
                self.bucket.get(name, Some(range.clone())),
            )
        };
        let (bytes, body_time) =
            client.repeat_attempts(Operation::new("get", size_bytes), start_attempt).await?;
        window_permit.record_completion(body_time);
        Ok(bytes)
    }

    /// Reads and decodes a small object.
    pub async fn get_stored<T: Stored>(&self, name: &str) -> Result<T, BucketError> {
        T::decode(name, &self.get(name, 0).await?)
    }

    /// See [`Bucket::head`].
    pub async fn head(&self, name: &str) -> Result<ObjectInfo, BucketError> {
        self.run_attempts(Operation::new("head", 0), name, || self.bucket.head(name)).await
    }

    /// Returns whether the object `name` exists.
    pub async fn has_object(&self, name: &str) -> Result<bool, BucketError> {
        Ok(crate::allow_absence(self.head(name).await)?.is_some())
    }

    /// See [`Bucket::find_deletion_time`].
    pub async fn find_deletion_time(
        &self,
        name: &str,
    ) -> Result<Option<std::time::SystemTime>, BucketError> {
        let operation = Operation::new("list", 0);
        self.run_attempts(operation, name, || self.bucket.find_deletion_time(name)).await
    }

    /// Returns the server's response to [`Bucket::list`], without checking its order.
    pub async fn list_page(
        &self,
        prefix: &str,
        start_after: &str,
        limit: usize,
    ) -> Result<Vec<ObjectInfo>, BucketError> {
        let operation = Operation {
            is_listing: true,
            max_concurrent_attempts: MAX_CONCURRENT_LIST_ATTEMPTS,
            ..Operation::new("list", 0)
        };
        self.run_attempts(operation, prefix, || self.bucket.list(prefix, start_after, limit)).await
    }

    /// See [`Bucket::delete`].
    pub async fn delete(&self, names: &[String]) -> Result<(), BucketError> {
        let mut operation = Operation::new("delete", 0);
        // A duplicate of a large deletion doubles the work that makes it slow.
        if self.priority == Priority::Background {
            operation.max_concurrent_attempts = 1;
        }
        let start = self.environment.get_instant();
        let delete_batch = |batch| async move {
            if let Some(guard) = &self.deletion_guard
                && self.environment.get_instant() - start > MAX_UNGUARDED_DELAY
            {
                guard().await;
            }
            self.bucket.delete(batch).await
        };
        let batches = names.chunks(DELETION_BATCH_OBJECTS);
        let deletions = batches
            .map(|batch| self.run_attempts(operation, &batch[0], move || delete_batch(batch)));
        let deletions: Vec<_> = deletions.collect();
        futures::stream::iter(deletions)
            .buffer_unordered(MAX_CONCURRENT_DELETIONS)
            .try_collect()
            .await
    }

    /// Returns the number of attempts to start beside `running_count` others, and accounts for them. Above
    /// `max_concurrent_attempts`, the attempt that times out first could not be replaced.
    fn plan_attempts(&self, operation: Operation, is_first: bool, running_count: usize) -> u64 {
        let Operation { method, max_concurrent_attempts, .. } = operation;
        let is_doubled = match is_first {
            true => self.is_eager,
            false if running_count + 2 > max_concurrent_attempts => false,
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

    fn get_direction(&self, operation: Operation) -> &Direction {
        if operation.is_upload { &self.uploads } else { &self.downloads }
    }

    /// Waits for the request limit and, unless a commit or a read needs the transfer, for the pacer.
    async fn wait_for_start(
        &self,
        operation: Operation,
        priority: Priority,
    ) -> Option<SemaphorePermit<'_>> {
        let permit = self.limiter.acquire_permit(&self.environment, priority).await;
        if !matches!(priority, Priority::Control | Priority::Foreground) {
            let pacer = &self.get_direction(operation).pacer;
            pacer.wait_for_start(&self.environment, operation.size_bytes).await;
        }
        permit
    }

    async fn run_attempts<T: Send, F: Future<Output = Result<T, BucketError>> + Send>(
        &self,
        operation: Operation,
        name: &str,
        start_attempt: impl Fn() -> F + Send + Sync,
    ) -> Result<T, BucketError> {
        let _permit = self.wait_for_start(operation, self.priority).await;
        match &self.outage_policy {
            Some(policy) => self.repeat_with_policy(policy, operation, name, &start_attempt).await,
            None => self.repeat_attempts(operation, &start_attempt).await,
        }
    }

    /// The future is boxed, so that it does not enlarge that of every request.
    fn repeat_with_policy<'a, T: Send, F: Future<Output = Result<T, BucketError>> + Send>(
        &'a self,
        policy: &'a OutagePolicy,
        operation: Operation,
        name: &'a str,
        start_attempt: &'a (impl Fn() -> F + Sync),
    ) -> BoxFuture<'a, Result<T, BucketError>> {
        Box::pin(async move {
            let has_progress = AtomicBool::new(false);
            // A body in a send buffer says nothing about the bucket.
            let flag = (!operation.is_upload).then_some(&has_progress);
            let run_attempts =
                || self.repeat_attempts(operation, || report_progress(flag, start_attempt()));
            let request = (operation.method, name);
            policy.run_request(&self.environment, request, &has_progress, run_attempts).await
        })
    }

    /// Returns whether `operation` is an upload that is probably slow because the link is.
    fn is_link_bound(&self, operation: Operation) -> bool {
        let is_large = operation.size_bytes > MAX_HEDGED_UPLOAD_BYTES;
        operation.uses_window()
            && ((is_large && self.priority != Priority::Control)
                || !self.upload_window.allows_hedge(self.priority, operation.size_bytes))
    }

    /// Returns the time that `attempt_count` bodies of `operation` take at the link's proven rate. It is 0
    /// for a small upload, and for one that is known to be link-bound.
    fn compute_send_time(&self, operation: Operation, attempt_count: usize) -> Duration {
        let size_bytes = if operation.uses_window() && !self.is_link_bound(operation) {
            operation.size_bytes * attempt_count as u64
        } else {
            0
        };
        self.upload_rate.lock().compute_transfer_time(size_bytes, self.environment.get_instant())
    }

    fn is_behind_downloads(&self) -> bool {
        self.priority != Priority::Control && self.download_window.is_busy()
    }

    /// Any number of reads may wait for a request, and their errors omit the cause.
    fn log_failure(&self, method: &str, error: &BucketError) {
        if matches!(error, BucketError::Refused(_) | BucketError::Transient(_))
            && !matches!(self.priority, Priority::Control | Priority::Background)
        {
            tracing::warn!(%error, method, "a bucket request failed");
        }
    }

    /// Records an `operation` that ends now, and of which no attempt has failed.
    fn record_latency(
        &self,
        operation: Operation,
        start: Instant,
        hedge_delay: Duration,
        is_ok: bool,
    ) {
        let now = self.environment.get_instant();
        if operation.is_upload && is_ok {
            self.upload_rate.lock().record_upload(operation.size_bytes, start, now);
        }
        // The cap keeps one outage or pause from turning hedging off for the operations after it.
        let latency = (now - start).min(2 * hedge_delay);
        let latency = latency.saturating_sub(get_transfer_time(operation.size_bytes));
        self.get_direction(operation).latencies.lock().record_latency(latency);
    }

    /// Records a throttled attempt that ends now, and returns that instant.
    fn record_throttling(&self) -> Instant {
        metrics::counter!("logkv_bucket_throttled_total").increment(1);
        let now = self.environment.get_instant();
        self.limiter.record_throttling(now);
        now
    }

    fn compute_hedge_delay(&self, operation: Operation, transfer_time: Duration) -> Duration {
        // Only commits justify the duplicates that a tight delay causes on a busy machine.
        let slack_factor = if self.priority == Priority::Control { 1 } else { 3 };
        let latencies = &self.get_direction(operation).latencies;
        (latencies.lock().get_hedge_delay(self.min_hedge_delay) + transfer_time) * slack_factor
    }

    async fn repeat_attempts<T, F: Future<Output = Result<T, BucketError>>>(
        &self,
        operation: Operation,
        start_attempt: impl Fn() -> F,
    ) -> Result<T, BucketError> {
        let (environment, Operation { method, size_bytes, .. }) = (&self.environment, operation);
        let transfer_time = get_transfer_time(size_bytes);
        let hedge_delay = self.compute_hedge_delay(operation, transfer_time);
        let mut backoff = Backoff::new(Duration::from_millis(10), Duration::from_secs(2));
        let (window, mut has_timed_out) = (&self.upload_window, false);
        let upload_id = operation.uses_window().then(|| window.create_id(self.priority));
        let mut attempts = FuturesUnordered::new();
        let mut start = environment.get_instant();
        let mut monitor = DownloadMonitor::new(&self.download_progress, &self.link_rate, start);
        let (mut last_start, mut next_start) = (start, start);
        let (mut failure_count, mut hedge_permit, mut needs_new_connection) = (0usize, None, false);
        let (mut has_long_attempt, mut first_throttling_instant) = (false, None);
        loop {
            let now = environment.get_instant();
            let has_capacity = attempts.len() < operation.max_concurrent_attempts
                && (failure_count < MAX_FAILED_ATTEMPTS || has_long_attempt);
            if has_capacity && now >= next_start {
                let (is_first, mut permit) = (failure_count + attempts.len() == 0, None);
                let timeout = STALL_TIMEOUT
                    + transfer_time * (10 << failure_count.min(MAX_TIMEOUT_DOUBLINGS));
                if !attempts.is_empty() {
                    // A link-bound upload gets a late hedge, in case only its connection is slow.
                    if defers_hedge(monitor.sample_state(now), attempts.len(), now - start)
                        || (now - start < MAX_QUEUE_DELAY && self.is_behind_downloads())
                        || (now - last_start < timeout && self.is_link_bound(operation))
                        || (now - start < self.compute_send_time(operation, attempts.len())
                            && now - last_start < STALL_TIMEOUT)
                    {
                        next_start = now + hedge_delay;
                        continue;
                    }
                    hedge_permit = hedge_permit.or_else(|| self.limiter.try_hedge());
                    if hedge_permit.is_none() {
                        next_start = now + hedge_delay / 4;
                        continue;
                    }
                } else if let Some(upload_id) = upload_id {
                    hedge_permit = None;
                    permit = Some(window.acquire_permit(upload_id, size_bytes).await);
                    start = environment.get_instant();
                }
                // A body in the send buffer shows no progress, so its attempt continues beside the hedge.
                let timeout = timeout + self.compute_send_time(operation, 1).min(STALL_TIMEOUT);
                for _ in 0..self.plan_attempts(operation, is_first, attempts.len()) {
                    // All pooled connections may have fallen silent together, or only new ones may fail.
                    needs_new_connection = !is_first && !needs_new_connection;
                    let is_long = operation.is_listing && !replace(&mut has_long_attempt, true);
                    let timeout = if is_long { LIST_TIMEOUT } else { timeout };
                    let attempt = NEEDS_NEW_CONNECTION.scope(needs_new_connection, start_attempt());
                    if operation.uses_window() && permit.is_none() {
                        permit = Some(window.create_permit(self.priority, size_bytes));
                    }
                    let progress = permit.as_ref().map(|permit| permit.progress.clone());
                    let progress = progress.unwrap_or_else(|| monitor.create_attempt_progress());
                    let attempt = run_with_permit(permit.take(), has_timed_out, attempt);
                    let attempt = progress.run_attempt(environment, timeout, attempt);
                    attempts.push(attempt.map(move |outcome| (is_long, outcome)));
                }
                last_start = environment.get_instant();
                next_start = last_start + hedge_delay;
                continue;
            }
            let (is_long, outcome) = tokio::select! {
                biased;
                Some(outcome) = attempts.next() => outcome,
                () = environment.sleep_until(next_start), if has_capacity => continue,
            };
            has_long_attempt &= !is_long;
            let outcome = match outcome {
                Ok(Err(BucketError::SlowDown(message))) => {
                    let first = *first_throttling_instant.get_or_insert(self.record_throttling());
                    // The backoff alone can use up the attempts within `NAME_WRITE_INTERVAL`.
                    if operation.is_upload && last_start < first + NAME_WRITE_INTERVAL {
                        failure_count = failure_count.min(MAX_FAILED_ATTEMPTS - 2);
                    }
                    Err(BucketError::Transient(message))
                }
                Ok(outcome) => outcome,
                Err(error) => {
                    has_timed_out = true;
                    Err(BucketError::Transient(error.to_string()))
                }
            };
            let is_failure =
                matches!(outcome, Err(BucketError::Transient(_) | BucketError::Conflict(_)));
            self.limiter.record_outcome(environment.get_instant(), is_failure);
            if !is_failure && failure_count == 0 {
                monitor.record_completion(environment.get_instant());
                self.record_latency(operation, start, hedge_delay, outcome.is_ok());
            }
            failure_count += 1;
            if !is_failure || (failure_count >= MAX_FAILED_ATTEMPTS && attempts.is_empty()) {
                return outcome.inspect_err(|error| self.log_failure(method, error));
            }
            metrics::counter!("logkv_bucket_failures_total", "method" => method).increment(1);
            let (now, mut delay) = (environment.get_instant(), backoff.take_delay(environment));
            if has_long_attempt {
                delay = delay.max((now - start) / LIST_DURATION_PER_HEDGE_INTERVAL);
            }
            next_start = now + delay;
        }
    }
}

/// A duplicate takes the link from an attempt that is receiving. So such an attempt gets at most one: early if
/// its own connection is known to be slow, and late if that is unknown.
fn defers_hedge(state: DownloadState, attempt_count: usize, elapsed: Duration) -> bool {
    match state {
        DownloadState::Idle => false,
        DownloadState::SlowConnection => attempt_count > 1,
        DownloadState::ReceivingAlone => attempt_count > 1 || elapsed < STALL_TIMEOUT,
        DownloadState::SharingLink => true,
    }
}

pub(crate) fn get_transfer_time(size_bytes: u64) -> Duration {
    Duration::from_secs_f64(size_bytes as f64 / TRANSFER_BYTES_PER_S)
}

async fn run_with_permit<T>(
    permit: Option<Permit<'_>>,
    follows_timeout: bool,
    attempt: impl Future<Output = Result<T, BucketError>>,
) -> Result<T, BucketError> {
    let Some(permit) = permit else { return attempt.await };
    permit.run_transfer(follows_timeout, pin!(attempt)).await?
}
