//! The two buckets of a copy, and the count of the objects that move between them.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytes::Bytes;
use logkv_log::format::SEAL;
use logkv_log::reader::SEGMENT_SIZE_HINT_BYTES;
use logkv_runtime::Environment;
use logkv_storage::{BucketClient, BucketError, CreateOutcome, Priority, TransferWindow};
use parking_lot::Mutex;

use super::{BackupReport, CopyError};
use logkv_index::Progress;

pub(super) const CONCURRENT_COPY_COUNT: usize = 512;

pub(super) struct Transfers<'a> {
    pub source: &'a BucketClient,
    pub destination: &'a BucketClient,
    pub environment: &'a Environment,
    pub report: Mutex<BackupReport>,
    pub progress: Progress<'a>,
    /// The segments up to the log's target that are not copied.
    pub pending_segment_count: AtomicU64,
    /// The layers that the current round has found, and not copied.
    pub pending_layer_count: AtomicU64,
    /// Counts each object as at least a full segment, and so also limits the requests.
    window: TransferWindow,
}

impl<'a> Transfers<'a> {
    pub fn new(
        source: &'a BucketClient,
        destination: &'a BucketClient,
        progress: Progress<'a>,
    ) -> Self {
        let (report, pending_segment_count, pending_layer_count) = Default::default();
        Self {
            source,
            destination,
            environment: source.get_environment(),
            report,
            progress,
            pending_segment_count,
            pending_layer_count,
            window: TransferWindow::with_minimum_size(source.get_environment()),
        }
    }

    /// Copies an object of about `size_bytes`, unless `verify_bytes` refuses it.
    pub async fn copy_object(
        &self,
        name: String,
        size_bytes: u64,
        verify_bytes: impl FnOnce(&str, &Bytes) -> Result<(), BucketError> + Send + 'static,
    ) -> Result<(), CopyError> {
        // The highest priority would duplicate each slow transfer, on a link that is already full.
        let (source, source_name) = (self.source.with_priority(Priority::Foreground), name.clone());
        let download = async move {
            let bytes = source.get(&source_name, size_bytes.max(SEGMENT_SIZE_HINT_BYTES)).await?;
            verify_bytes(&source_name, &bytes).map(|()| bytes)
        };
        self.store_download(name, size_bytes, download).await
    }

    /// Stores as `name` the result of `download`, which has about `size_bytes`.
    pub async fn store_download(
        &self,
        name: String,
        size_bytes: u64,
        download: impl Future<Output = Result<Bytes, BucketError>> + Send + 'static,
    ) -> Result<(), CopyError> {
        let size_bytes = size_bytes.max(SEGMENT_SIZE_HINT_BYTES);
        let destination = self.destination.with_priority(Priority::Foreground);
        let transfer = async move { create_object(&destination, &name, download.await?).await };
        let run_task = async { self.environment.spawn_task(transfer).await };
        self.record_copy(self.window.run_transfer(size_bytes as usize, run_task).await?);
        Ok(())
    }

    /// Stores an object that the caller has read from the source.
    pub async fn store_object(&self, name: &str, bytes: Bytes) -> Result<(), CopyError> {
        let destination = self.destination.with_priority(Priority::Flush);
        self.record_copy(create_object(&destination, name, bytes).await?);
        Ok(())
    }

    pub fn record_copy(&self, size_bytes: u64) {
        metrics::counter!("logkv_copy_bytes_total").increment(size_bytes);
        let mut report = self.report.lock();
        report.object_count += 1;
        report.size_bytes += size_bytes;
        let pending_count =
            self.pending_segment_count.load(Relaxed) + self.pending_layer_count.load(Relaxed);
        (self.progress)("objects", report.object_count, report.object_count + pending_count);
    }
}

/// Returns the size of `bytes`.
pub(super) async fn create_object(
    bucket: &BucketClient,
    name: &str,
    bytes: Bytes,
) -> Result<u64, CopyError> {
    match bucket.create(name, bytes.clone()).await? {
        CreateOutcome::Created => Ok(bytes.len() as u64),
        CreateOutcome::Occupied(bytes) if bytes == SEAL => Err(CopyError::Opened),
        CreateOutcome::Occupied(_) => Err(CopyError::Refused(format!(
            "the destination holds {name} of another store; expected an empty root"
        ))),
    }
}
