//! The segments that this node has downloaded for the replicas that lag, its own and other nodes'.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use logkv_log::format::{Position, Segment};
use logkv_log::reader::LogReader;
use logkv_log::wire::{Receiver, Sender, SliceOutcome, SliceReference, SliceReply, SliceRequest};
use logkv_runtime::{Instant, ThreadPool};
use logkv_storage::{BucketError, Priority};
use parking_lot::Mutex;
use tokio::sync::{Notify, OnceCell, Semaphore};

use super::MAX_SERVER_COUNT;
use super::sources::iterate_servers;
use crate::state::LogClientState;

/// A server's share of the largest tail that a store admits by default.
const CAPACITY_BYTES: usize = (2 << 30) / MAX_SERVER_COUNT;
/// The replicas that an event has left behind ask for a segment within about this time of each other.
const IDLE_TIMEOUT: Duration = Duration::from_secs(8);
const EXPIRY_INTERVAL: Duration = Duration::from_secs(1);
/// The downloads of all servers together.
const CONCURRENT_DOWNLOADS: usize = 96;

struct StoredSegment {
    /// Concurrent requests share one download.
    segment: Arc<OnceCell<Result<Segment, BucketError>>>,
    /// 0 during the download.
    size_bytes: usize,
    use_instant: Instant,
}

#[derive(Default)]
struct StoreContents {
    segments: BTreeMap<Position, StoredSegment>,
    /// Invariant: the sum of the segments' sizes, and at most [`CAPACITY_BYTES`].
    size_bytes: usize,
}

impl StoreContents {
    fn remove_segment(&mut self, position: Position) {
        self.size_bytes -= self.segments.remove(&position).map_or(0, |stored| stored.size_bytes);
    }

    /// Counts a finished download, and evicts the least recently used segments to make room for it.
    fn record_size(&mut self, position: Position, size_bytes: usize) {
        let Some(stored) = self.segments.get_mut(&position) else { return };
        self.size_bytes += size_bytes;
        self.size_bytes -= std::mem::replace(&mut stored.size_bytes, size_bytes);
        while self.size_bytes > CAPACITY_BYTES {
            let complete = self.segments.iter().filter(|(_, stored)| stored.size_bytes > 0);
            let oldest = complete.min_by_key(|(_, stored)| stored.use_instant);
            self.remove_segment(*oldest.expect("size_bytes is that of the segments").0);
        }
    }
}

pub(super) struct SegmentStore {
    contents: Mutex<StoreContents>,
    has_segments: Notify,
    downloads: Semaphore,
}

impl Default for SegmentStore {
    fn default() -> Self {
        let (contents, has_segments) = Default::default();
        Self { contents, has_segments, downloads: Semaphore::new(CONCURRENT_DOWNLOADS) }
    }
}

/// Frees the segments that no replica asks for any more.
pub async fn run_segment_expiry(shared: Arc<LogClientState>) {
    let (environment, store) = (&shared.environment, &shared.slices.segments);
    loop {
        store.has_segments.notified().await;
        while !store.contents.lock().segments.is_empty() {
            environment.sleep(EXPIRY_INTERVAL).await;
            let (now, contents) = (environment.get_instant(), &mut *store.contents.lock());
            let is_idle = |_: &_, stored: &mut StoredSegment| {
                now - stored.use_instant > IDLE_TIMEOUT && Arc::strong_count(&stored.segment) == 1
            };
            for (_, stored) in contents.segments.extract_if(.., is_idle) {
                contents.size_bytes -= stored.size_bytes;
            }
        }
    }
}

impl LogClientState {
    /// Answers another node's requests until its connection ends. That node's window bounds them.
    pub async fn serve_slices(
        self: Arc<Self>,
        sender: Sender<SliceReply>,
        mut receiver: Receiver,
    ) -> io::Result<()> {
        let (environment, mut reads) =
            (self.environment.with_pool(ThreadPool::Stream), FuturesUnordered::new());
        loop {
            tokio::select! {
                biased;
                Some(()) = reads.next() => continue,
                outcome = receiver.wait_for_message() => outcome?,
            }
            let ((id, reference), _) = receiver.receive::<SliceRequest>().await?;
            let (shared, sender) = (self.clone(), sender.clone());
            // In a task, because other connections share the download.
            reads.push(environment.spawn_task(async move {
                match shared.read_slice(reference).await {
                    Ok(bytes) => sender.send_with_payload(&(id, SliceOutcome::Found), bytes),
                    Err(error) if error.get_damaged_name().is_some() => {
                        sender.send(&(id, SliceOutcome::Damaged))
                    }
                    Err(_) => sender.send(&(id, SliceOutcome::Unavailable)),
                }
            }));
        }
    }

    /// Returns a verified copy of the slice, which does not keep its segment in memory.
    pub(super) async fn read_own_slice(
        &self,
        reference: SliceReference,
    ) -> Result<Bytes, BucketError> {
        let bytes = self.read_slice(reference).await?;
        match reference.matches_bytes(&bytes) {
            true => Ok(Bytes::copy_from_slice(&bytes)),
            false => Err(self.reject_segment(reference.location.position)),
        }
    }

    async fn read_slice(&self, reference: SliceReference) -> Result<Bytes, BucketError> {
        let (store, position) = (&self.slices.segments, reference.location.position);
        let cell = {
            let (mut contents, use_instant) =
                (store.contents.lock(), self.environment.get_instant());
            let stored = contents.segments.entry(position).or_insert_with(|| {
                store.has_segments.notify_one();
                StoredSegment { segment: Arc::default(), size_bytes: 0, use_instant }
            });
            stored.use_instant = use_instant;
            stored.segment.clone()
        };
        let download = async || {
            let outcome = self.download_segment(position).await;
            match &outcome {
                Ok(segment) => store.contents.lock().record_size(position, segment.bytes.len()),
                // The requests that wait share the failure, and a later one reads the bucket again.
                Err(_) => store.contents.lock().remove_segment(position),
            }
            outcome
        };
        let segment = cell.get_or_init(download).await.as_ref().map_err(BucketError::clone)?;
        reference.find_bytes(segment).ok_or_else(|| self.reject_segment(position))
    }

    /// A server reads for the whole cluster, so the limit on one node's request rate does not apply to it.
    async fn download_segment(&self, position: Position) -> Result<Segment, BucketError> {
        let servers = Vec::from_iter(iterate_servers(&self.view.load()));
        let _permits =
            self.slices.segments.downloads.acquire_many(servers.len().max(1) as u32).await;
        let is_server = servers.contains(&self.node_id);
        let priority = if is_server { Priority::Control } else { Priority::Foreground };
        metrics::counter!("logkv_fetched_segments_total").increment(1);
        let reader = LogReader::new(self.bucket.with_priority(priority), self.store_id);
        reader.read_segment_at(position).await
    }

    /// Forgets a well-formed segment that is not the one which the sequencer has named.
    fn reject_segment(&self, position: Position) -> BucketError {
        self.slices.segments.contents.lock().remove_segment(position);
        BucketError::corrupt(&position.get_object_name(), "it differs from the committed segment")
    }
}
