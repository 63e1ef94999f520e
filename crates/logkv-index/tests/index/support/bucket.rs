//! A bucket that counts requests and adds latency.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use async_trait::async_trait;
use bytes::Bytes;
use logkv_runtime::Environment;
use logkv_storage::{Bucket, BucketError, ObjectInfo};
use parking_lot::Mutex;

const TRANSFER_BYTES_PER_S: f64 = 90e6;

/// Returns the total size of the objects under `prefix`.
pub async fn get_stored_size(objects: &dyn Bucket, prefix: &str) -> u64 {
    objects.list(prefix, "", usize::MAX).await.unwrap().iter().map(|object| object.size_bytes).sum()
}

/// Requests and bytes since the last [`CountingBucket::take_counts`].
#[derive(Clone, Copy, Debug, Default)]
pub struct RequestCounts {
    pub get_count: u64,
    pub read_bytes: u64,
    pub put_count: u64,
    pub written_bytes: u64,
}

/// One client's connection to a shared bucket.
pub struct CountingBucket {
    environment: Environment,
    objects: Arc<dyn Bucket>,
    /// The range from which the latency of each request is drawn.
    pub latency: Mutex<Range<Duration>>,
    /// Added to each read of a snapshot.
    pub snapshot_delay: Mutex<Duration>,
    /// Added to each read under `index/`, and whether that includes manifests.
    pub index_delay: Mutex<(Duration, bool)>,
    /// Added to each read of over 64 KiB.
    pub large_read_delay: Mutex<Duration>,
    /// If set, the layers that were requested. The first read of any other finds it missing, as after a merge.
    pub requested_layers: Mutex<Option<BTreeSet<String>>>,
    /// If set, the time at which the bucket's clock has stepped back, and by how much.
    pub clock_step: Mutex<Option<(SystemTime, Duration)>>,
    /// If set, the outcome of every GET.
    pub read_error: Mutex<Option<BucketError>>,
    /// The requests that have started, apart from HEADs.
    pub request_count: tokio::sync::watch::Sender<u64>,
    counts: Mutex<RequestCounts>,
}

impl CountingBucket {
    pub fn new(environment: &Environment, objects: Arc<dyn Bucket>) -> Arc<Self> {
        let (latency, snapshot_delay, large_read_delay, read_error, counts) = Default::default();
        Arc::new(Self {
            environment: environment.clone(),
            objects,
            latency,
            snapshot_delay,
            index_delay: Mutex::default(),
            large_read_delay,
            clock_step: Mutex::default(),
            requested_layers: Mutex::default(),
            read_error,
            request_count: Default::default(),
            counts,
        })
    }

    pub fn take_counts(&self) -> RequestCounts {
        std::mem::take(&mut self.counts.lock())
    }

    fn apply_clock_step(&self, mut object: ObjectInfo) -> ObjectInfo {
        if let Some((_, step)) =
            self.clock_step.lock().filter(|(time, _)| *time < object.last_modified)
        {
            object.last_modified -= step;
        }
        object
    }

    async fn wait_for_latency(&self) {
        self.request_count.send_modify(|count| *count += 1);
        let Range { start, end } = self.latency.lock().clone();
        if !end.is_zero() {
            let jitter = (end - start).mul_f64(self.environment.get_random_fraction());
            self.environment.sleep(start + jitter).await;
        }
    }
}

#[async_trait]
impl Bucket for CountingBucket {
    async fn create(&self, name: &str, payload: Bytes) -> Result<(), BucketError> {
        {
            let mut counts = self.counts.lock();
            counts.put_count += 1;
            counts.written_bytes += payload.len() as u64;
        }
        self.wait_for_latency().await;
        self.objects.create(name, payload).await
    }

    async fn get(&self, name: &str, range: Option<Range<u64>>) -> Result<Bytes, BucketError> {
        self.counts.lock().get_count += 1;
        self.wait_for_latency().await;
        self.read_error.lock().clone().map_or(Ok(()), Err)?;
        let delay = *self.snapshot_delay.lock();
        if name.starts_with("snapshots/") && !delay.is_zero() {
            self.environment.sleep(delay).await;
        }
        let (delay, delays_manifests) = *self.index_delay.lock();
        let is_delayed =
            name.starts_with("index/") && (delays_manifests || !name.ends_with(".manifest"));
        if is_delayed && !delay.is_zero() {
            self.environment.sleep(delay).await;
        }
        let is_layer = name.starts_with("index/") && !name.ends_with(".manifest");
        if is_layer
            && self.requested_layers.lock().as_mut().is_some_and(|names| names.insert(name.into()))
        {
            self.environment.sleep(Duration::from_secs(2)).await;
            return Err(BucketError::NotFound(name.into()));
        }
        let bytes = self.objects.get(name, range).await?;
        let delay = *self.large_read_delay.lock();
        if bytes.len() > 64 << 10 && !delay.is_zero() {
            self.environment.sleep(delay).await;
        }
        self.counts.lock().read_bytes += bytes.len() as u64;
        if !self.latency.lock().end.is_zero() {
            let transfer_time = Duration::from_secs_f64(bytes.len() as f64 / TRANSFER_BYTES_PER_S);
            self.environment.sleep(transfer_time).await;
        }
        Ok(bytes)
    }

    async fn head(&self, name: &str) -> Result<ObjectInfo, BucketError> {
        self.objects.head(name).await.map(|object| self.apply_clock_step(object))
    }

    async fn list(
        &self,
        prefix: &str,
        start_after: &str,
        limit: usize,
    ) -> Result<Vec<ObjectInfo>, BucketError> {
        self.wait_for_latency().await;
        // As on MinIO, an object hides the directory of the same name.
        if let Some(name) = prefix.strip_suffix('/')
            && self.objects.head(name).await.is_ok()
        {
            return Ok(Vec::new());
        }
        let objects = self.objects.list(prefix, start_after, limit).await?;
        Ok(objects.into_iter().map(|object| self.apply_clock_step(object)).collect())
    }

    async fn delete(&self, names: &[String]) -> Result<(), BucketError> {
        self.wait_for_latency().await;
        self.objects.delete(names).await
    }
}
