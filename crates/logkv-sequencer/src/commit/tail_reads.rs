//! Reading the segments of the shards' tails, through the sequencer's cache. Only format 5 needs it.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{Either, Ready, ready};
use logkv_log::format::SegmentHeader;
use logkv_log::state::LogState;
use logkv_protocol::{HashRange, Txid};
use logkv_runtime::Task;
use logkv_storage::BucketError;

use super::log::ActiveLog;

const CONCURRENT_SEGMENT_READS: usize = 128;
/// The slices that are read ahead. Each connection has an equal share, so a slow node takes no other's.
const READ_AHEAD_BYTES: usize = 256 << 20;
const MAX_READ_AHEAD_SHARE_BYTES: usize = 32 << 20;
/// Longer than an upload and the delivery of its commit mark.
const RECENT_SEGMENT_AGE: Duration = Duration::from_millis(400);
const MAX_RECENT_SEGMENT_COUNT: usize = 256;

type SliceRead = Either<Ready<Result<Bytes, BucketError>>, Task<Result<Bytes, BucketError>>>;

/// Reads the slices of one connection in order.
pub struct SliceReader<'a> {
    log: &'a Arc<ActiveLog>,
    /// The slices whose reads have not started.
    slices: VecDeque<(Arc<SegmentHeader>, HashRange)>,
    /// Each with the size of its slice.
    reads: VecDeque<(SliceRead, usize)>,
    /// The sum of those sizes.
    size_bytes: usize,
}

impl<'a> SliceReader<'a> {
    pub fn new(log: &'a Arc<ActiveLog>, slices: VecDeque<(Arc<SegmentHeader>, HashRange)>) -> Self {
        Self { log, slices, reads: VecDeque::new(), size_bytes: 0 }
    }

    /// Returns the read of the next slice, and starts as many later ones as the connection's share allows.
    pub fn take_next_read(&mut self) -> Option<SliceRead> {
        let share_bytes = READ_AHEAD_BYTES / self.log.count_segment_subscriptions();
        while self.size_bytes < share_bytes.min(MAX_READ_AHEAD_SHARE_BYTES)
            && self.reads.len() < CONCURRENT_SEGMENT_READS
            && let Some((header, range)) = self.slices.pop_front()
        {
            let size_bytes = header.find_slice(range).len();
            self.size_bytes += size_bytes;
            self.reads.push_back((self.start_read(header, range), size_bytes));
        }
        let (read, size_bytes) = self.reads.pop_front()?;
        self.size_bytes -= size_bytes;
        Some(read)
    }

    /// A miss is read in a task, because connections share the read and the limit on downloads: one that
    /// waits for its node would not poll it.
    fn start_read(&self, header: Arc<SegmentHeader>, range: HashRange) -> SliceRead {
        if let Some(slice) = self.log.segments.find_slice(header.position, range) {
            return Either::Left(ready(Ok(slice)));
        }
        let log = self.log.clone();
        let read = async move { log.segments.get_slice(&header, range).await };
        Either::Right(self.log.process.environment.spawn_task(read))
    }
}

/// Returns the last segments of `state`. The replicas have not seen them committed, so each asks for
/// them before it serves a latest read.
pub fn list_recent_headers(state: &LogState) -> Vec<Arc<SegmentHeader>> {
    let end_time = state.committed.head.commit_time;
    let headers = state.tails.iter().flat_map(|tail| tail.iterate_headers(Txid::ZERO));
    let recent = headers.filter(|header| end_time - header.commit_time <= RECENT_SEGMENT_AGE);
    let unique: BTreeMap<_, _> = recent.map(|header| (header.position, header)).collect();
    unique.into_values().rev().take(MAX_RECENT_SEGMENT_COUNT).cloned().collect()
}
