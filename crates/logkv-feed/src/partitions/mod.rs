//! Reading one hash range of the committed log, for the feed of all tenants (journal/change-feed.md).
//!
//! The sequencer only names the end of the log. The bytes come from the bucket, through the segment servers, so all
//! partitions that are near each other in the log share one download of each segment.

mod search;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use logkv_log::format::{Position, SegmentLink};
use logkv_log::reader::LogReader;
use logkv_log::wire::{Head, PartitionQuery, PartitionSummary};
use logkv_protocol::{HashRange, Txid};
use logkv_runtime::Task;
use logkv_storage::{BucketError, Priority};

pub(crate) use self::search::SegmentHints;
use crate::LogClient;
use crate::slices::SliceQuery;
use crate::state::LogClientState;

/// The newest segments, which are those of about two seconds under load.
const RECENT_SEGMENT_COUNT: u64 = 384;
/// With the bucket's slowest usual answer of 200 ms, that reads about 1,000 segments a second.
const MAX_PENDING_SEGMENTS: usize = 192;
/// The limit starts here and triples with each round trip, so a short range reads little beyond its end.
const INITIAL_PENDING_SEGMENTS: usize = 8;

type Positions = Box<dyn Iterator<Item = Position> + Send + Sync>;
type Fetch = Task<Result<(Option<PartitionSummary>, Bytes), BucketError>>;

/// A partition's part of one segment.
pub struct PartitionSlice {
    /// The last txid of the whole segment.
    pub last_txid: Txid,
    /// Verified, and sorted by (tenant, txid). They may include txids that precede the reader's start.
    pub transactions: Bytes,
}

/// Returns the slices of a partition in log order, without a gap.
pub struct PartitionReader {
    shared: Arc<LogClientState>,
    range: HashRange,
    /// Every transaction up to it has been returned, or precedes the start.
    txid: Txid,
    /// The end of the last slice that was returned.
    link: Option<SegmentLink>,
    /// The positions before `listed_end` that are not in `fetches` yet.
    positions: Positions,
    listed_end: Position,
    fetches: VecDeque<(PartitionQuery, Fetch)>,
    max_fetch_count: usize,
    /// The size of the last slice, which predicts that of the next ones.
    last_size_bytes: usize,
    is_behind: bool,
}

impl LogClient {
    /// Returns a reader of the transactions of `range` above `after`, which is committed. It requires an earlier
    /// barrier. With `may_use_hint`, it may start at a segment without transactions that has expired.
    pub async fn open_partition(
        &self,
        range: HashRange,
        after: Txid,
        may_use_hint: bool,
    ) -> Result<PartitionReader, BucketError> {
        let (shared, head) = (self.shared.clone(), *self.shared.ordered_head.borrow());
        let start = match shared.segment_hints.find_start(after).filter(|_| may_use_hint) {
            _ if after >= head.committed_txid => head.end,
            Some(start) => start,
            None => search::find_segment(&shared.create_header_reader(), after, head.end).await?,
        };
        Ok(PartitionReader {
            shared,
            range,
            txid: after,
            link: None,
            positions: Box::new(std::iter::empty()),
            listed_end: start,
            fetches: VecDeque::new(),
            max_fetch_count: INITIAL_PENDING_SEGMENTS,
            last_size_bytes: 0,
            is_behind: false,
        })
    }
}

impl LogClientState {
    fn create_header_reader(&self) -> LogReader {
        LogReader::new(self.bucket.with_priority(Priority::CatchUp), self.store_id)
    }
}

impl PartitionReader {
    /// Returns whether the last slice was far from the end of the log.
    pub fn is_behind(&self) -> bool {
        self.is_behind
    }

    /// Returns the estimated bytes of the slices that were requested and not returned.
    pub fn estimate_pending_size(&self) -> usize {
        self.fetches.iter().map(|(query, _)| self.estimate_slice_size(*query)).sum()
    }

    fn estimate_slice_size(&self, query: PartitionQuery) -> usize {
        self.last_size_bytes.max(query.estimate_size() as usize)
    }

    /// Returns whether the node knows of a committed segment that was not returned, after waiting at most `timeout`.
    pub async fn wait_for_segment(&self, timeout: Duration) -> bool {
        let mut heads = self.shared.ordered_head.subscribe();
        let next = self.fetches.front().map(|(query, _)| query.position);
        let next = next.or(self.link.map(|link| link.end)).unwrap_or(self.listed_end);
        let commit = heads.wait_for(|head| head.end > next);
        self.shared.environment.timeout(timeout, commit).await.is_ok()
    }

    /// Requests the next committed segments, until about `window_bytes` are pending. It requests at least one.
    pub async fn request_slices(&mut self, window_bytes: usize) -> Result<(), BucketError> {
        let Head { end, .. } = *self.shared.ordered_head.borrow();
        let mut pending_bytes = self.estimate_pending_size();
        while self.fetches.is_empty()
            || self.fetches.len() < self.max_fetch_count && pending_bytes < window_bytes
        {
            let Some(position) = self.positions.next() else {
                if self.listed_end >= end {
                    break;
                }
                let reader = self.shared.create_header_reader();
                self.positions = Box::new(reader.list_positions(self.listed_end, end).await?);
                self.listed_end = end;
                continue;
            };
            // The end of an earlier epoch counts as past, since its distance is not known here.
            let is_recent =
                position.epoch == end.epoch && position.slot + RECENT_SEGMENT_COUNT >= end.slot;
            let query = PartitionQuery { position, range: self.range, is_recent };
            pending_bytes += self.estimate_slice_size(query);
            self.fetches.push_back((query, self.shared.clone().spawn_fetch(query)));
        }
        Ok(())
    }

    /// Returns the oldest slice that was requested, if there is one. After an error or a cancellation, the reader
    /// can only be dropped.
    pub async fn take_slice(&mut self) -> Result<Option<PartitionSlice>, BucketError> {
        let Some((query, fetch)) = self.fetches.pop_front() else { return Ok(None) };
        let (summary, transactions) = fetch.await?;
        let PartitionSummary { previous, link, .. } =
            summary.expect("a fetch verifies its summary");
        if previous.last_txid > self.txid || self.link.is_some_and(|link| link != previous) {
            let cause = format!("it does not continue the log after txid {}", self.txid);
            return Err(BucketError::corrupt(&query.position.get_object_name(), cause));
        }
        self.max_fetch_count = MAX_PENDING_SEGMENTS.min(self.max_fetch_count + 2);
        self.shared.segment_hints.add_segment(previous.last_txid, link);
        (self.txid, self.link) = (self.txid.max(link.last_txid), Some(link));
        (self.last_size_bytes, self.is_behind) = (transactions.len(), !query.is_recent);
        Ok(Some(PartitionSlice { last_txid: link.last_txid, transactions }))
    }
}
