//! Reading the segments of the shards' tails, through the sequencer's cache.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{Either, ready};
use futures::{FutureExt, Stream, StreamExt, stream};
use logkv_log::format::{Segment, SegmentHeader};
use logkv_log::state::LogState;
use logkv_protocol::Txid;
use logkv_storage::BucketError;

use super::log::ActiveLog;

const CONCURRENT_SEGMENT_READS: usize = 128;
/// Longer than an upload and the delivery of its commit mark.
const RECENT_SEGMENT_AGE: Duration = Duration::from_millis(400);
const MAX_RECENT_SEGMENT_COUNT: usize = 256;

/// Returns the segments of `headers`, in that order.
pub fn read_segments(
    log: &Arc<ActiveLog>,
    headers: Vec<Arc<SegmentHeader>>,
) -> impl Stream<Item = Result<Segment, BucketError>> {
    stream::iter(headers).map(|header| read_segment(log, header)).buffered(CONCURRENT_SEGMENT_READS)
}

/// Returns a segment of the tail. A miss is read in a task, because subscriptions share the read: one
/// that waits for the budget would not poll it, while those that hold the budget wait for it.
fn read_segment(
    log: &Arc<ActiveLog>,
    header: Arc<SegmentHeader>,
) -> impl Future<Output = Result<Segment, BucketError>> + use<> {
    if let Some(segment) = log.segments.find_segment(header.position) {
        return Either::Left(ready(Ok(segment)));
    }
    let (environment, log) = (&log.process.environment, log.clone());
    Either::Right(environment.spawn_task(async move { log.segments.get_segment(&header).await }))
}

/// Reads the segments of every tail, oldest first, up to half of the cache.
pub async fn prefetch_tails(log: Arc<ActiveLog>) {
    let headers: BTreeMap<_, _> = log.read_state(|view| {
        let headers = view.state.tails.iter().flat_map(|tail| tail.iterate_headers(Txid::ZERO));
        let is_old = |header: &&Arc<SegmentHeader>| header.position.epoch < log.term.epoch;
        headers.filter(is_old).map(|header| (header.position, header.clone())).collect()
    });
    let (mut reads, mut size_bytes) = (Vec::new(), 0);
    for header in headers.into_values() {
        size_bytes += header.get_segment_size();
        reads.extend((size_bytes <= log.process.config.cache_size_bytes / 2).then_some(header));
    }
    // A subscription that needs a segment reports its failure.
    let read = |header| read_segment(&log, header).map(drop);
    stream::iter(reads).for_each_concurrent(CONCURRENT_SEGMENT_READS, read).await;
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
