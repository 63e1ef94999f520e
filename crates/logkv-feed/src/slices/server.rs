//! The segments that this node has downloaded for the replicas that lag and for feeds, its own and other nodes'.

use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use logkv_log::format::{Position, Segment};
use logkv_log::reader::LogReader;
use logkv_log::wire::{Receiver, Sender, SliceOutcome, SliceReply};
use logkv_runtime::{Environment, Instant};
use logkv_storage::{BucketError, Priority};
use parking_lot::Mutex;
use tokio::sync::{Notify, OnceCell, Semaphore};

use super::Slice;
use super::lanes::{Lane, SliceQuery};
use super::sources::{MAX_SERVER_COUNT, iterate_servers};
use crate::state::LogClientState;

/// The replicas that an event has left behind ask for a segment within about this time of each other.
const IDLE_TIMEOUT: Duration = Duration::from_secs(8);
const EXPIRY_INTERVAL: Duration = Duration::from_secs(1);
/// The downloads of up to [`MAX_SERVER_COUNT`] servers together, in one lane, for each this many nodes. After a restart
/// they share the bucket with every node's prefetch, and no replica can serve before it has the tail.
const CONCURRENT_DOWNLOADS: usize = 96;
const NODES_PER_DOWNLOAD_LIMIT: usize = 128;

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
    /// Invariant: the sum of the segments' sizes, and at most `capacity_bytes`.
    size_bytes: usize,
    capacity_bytes: usize,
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
        while self.size_bytes > self.capacity_bytes {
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
    /// Its downloads share the requests for a pack.
    reader: OnceLock<LogReader>,
}

impl SegmentStore {
    pub fn new(capacity_bytes: usize) -> Self {
        let contents = Mutex::new(StoreContents { capacity_bytes, ..StoreContents::default() });
        Self {
            contents,
            has_segments: Notify::new(),
            downloads: Semaphore::new(CONCURRENT_DOWNLOADS),
            reader: OnceLock::new(),
        }
    }
}

/// Frees the segments that no node asks for any more.
pub async fn run_segment_expiry(shared: Arc<LogClientState>) {
    let expire_store = |store| expire_segments(&shared.environment, store);
    futures::future::join_all(shared.slices.list_stores().map(expire_store)).await;
}

async fn expire_segments(environment: &Environment, store: &SegmentStore) {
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
        store.reader.get().inspect(|reader| reader.evict_packs());
    }
}

impl LogClientState {
    /// Answers another node's requests until its connection ends. That node's window bounds them.
    pub async fn serve_slices<Q: SliceQuery>(
        self: Arc<Self>,
        sender: Sender<(SliceReply, Q::Summary)>,
        mut receiver: Receiver,
    ) -> io::Result<()> {
        sender.set_write_interval(self.compute_slice_interval());
        let mut reads = FuturesUnordered::new();
        loop {
            tokio::select! {
                biased;
                Some(()) = reads.next() => continue,
                outcome = receiver.wait_for_message() => outcome?,
            }
            let ((id, query), _) = receiver.receive::<(u64, Q)>().await?;
            let environment =
                self.environment.with_pool(query.get_lane(&self.slices).settings.pool);
            let (shared, sender) = (self.clone(), sender.clone());
            // In a task, because other connections share the download.
            reads.push(environment.spawn_task(async move {
                let (outcome, (summary, bytes)) = match shared.read_slice(query).await {
                    Ok(slice) => (SliceOutcome::Found, slice),
                    Err(error) if error.get_damaged_name().is_some() => {
                        (SliceOutcome::Damaged, Default::default())
                    }
                    Err(_) => (SliceOutcome::Unavailable, Default::default()),
                };
                sender.send_with_payload(&((id, outcome), summary), bytes)
            }));
        }
    }

    /// Returns a verified copy of the slice, which does not keep its segment in memory.
    pub(super) async fn read_own_slice<Q: SliceQuery>(
        &self,
        query: Q,
    ) -> Result<Slice<Q>, BucketError> {
        let (summary, bytes) = self.read_slice(query).await?;
        match query.matches_slice(&summary, &bytes) {
            true => Ok((summary, Bytes::copy_from_slice(&bytes))),
            false => Err(self.reject_segment(query)),
        }
    }

    async fn read_slice<Q: SliceQuery>(&self, query: Q) -> Result<Slice<Q>, BucketError> {
        let (lane, position) = (query.get_lane(&self.slices), query.get_position());
        let store = &lane.segments;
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
            let outcome = self.download_segment(lane, position).await;
            match &outcome {
                Ok(segment) => store.contents.lock().record_size(position, segment.bytes.len()),
                // The requests that wait share the failure, and a later one reads the bucket again.
                Err(_) => store.contents.lock().remove_segment(position),
            }
            outcome
        };
        let segment = cell.get_or_init(download).await.as_ref().map_err(BucketError::clone)?;
        query.select_slice(segment).ok_or_else(|| self.reject_segment(query))
    }

    /// A node that is no server keeps to its own request rate.
    async fn download_segment(
        &self,
        lane: &Lane<impl SliceQuery>,
        position: Position,
    ) -> Result<Segment, BucketError> {
        let servers =
            Vec::from_iter(iterate_servers(&self.view.load(), lane.settings.max_server_count));
        let multiple = self.view.load().nodes.len().div_ceil(NODES_PER_DOWNLOAD_LIMIT).max(1);
        let permit_count = servers.len().clamp(1, MAX_SERVER_COUNT).div_ceil(multiple);
        let _permits = lane.segments.downloads.acquire_many(permit_count as u32).await;
        let is_server = servers.contains(&self.node_id);
        let priority = lane.settings.priority.max(if is_server {
            Priority::Control
        } else {
            Priority::Foreground
        });
        metrics::counter!("logkv_fetched_segments_total", "lane" => lane.settings.name)
            .increment(1);
        let create_reader = || LogReader::new(self.bucket.clone(), self.store_id);
        let reader = lane.segments.reader.get_or_init(create_reader);
        reader.with_priority(priority).read_segment_at(position).await
    }

    /// Forgets a well-formed segment that is not the one which the sequencer has named.
    fn reject_segment(&self, query: impl SliceQuery) -> BucketError {
        let position = query.get_position();
        query.get_lane(&self.slices).segments.contents.lock().remove_segment(position);
        BucketError::corrupt(&position.get_object_name(), "it differs from the committed segment")
    }
}
