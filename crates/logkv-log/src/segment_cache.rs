//! The segments that a sequencer, or a node without one, keeps in memory.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use logkv_protocol::HashRange;
use logkv_storage::BucketError;
use parking_lot::Mutex;
use tokio::sync::{OnceCell, Semaphore};

use crate::format::{Position, Segment, SegmentHeader};
use crate::reader::LogReader;

/// The bound on the bytes of the GETs in flight.
const MAX_DOWNLOAD_BYTES: usize = 128 << 20;

/// A read-through cache of the tail's segments, in which concurrent misses share one GET.
///
/// It keeps the newest segments. A miss of an older one downloads only its slice.
pub struct SegmentCache {
    reader: LogReader,
    capacity_bytes: usize,
    contents: Mutex<CacheContents>,
    download_bytes: Semaphore,
}

#[derive(Default)]
struct CacheContents {
    /// Each segment with its length.
    segments: BTreeMap<Position, (Arc<OnceCell<Segment>>, usize)>,
    size_bytes: usize,
    /// No segment below it is admitted, so none is downloaded twice.
    min_position: Position,
}

impl SegmentCache {
    /// Creates a cache that evicts the oldest segments beyond `capacity_bytes`.
    pub fn new(reader: LogReader, capacity_bytes: usize) -> Self {
        let download_bytes = Semaphore::new(MAX_DOWNLOAD_BYTES);
        Self { reader, capacity_bytes, contents: Mutex::default(), download_bytes }
    }

    /// Adds a segment that this process built.
    pub fn insert_segment(&self, segment: Segment) {
        if let Some(cell) = self.admit_segment(&segment.header) {
            drop(cell.set(segment));
        }
    }

    /// Returns the slice of `range` if the segment at `position` is cached.
    pub fn find_slice(&self, position: Position, range: HashRange) -> Option<Bytes> {
        let segment = self.contents.lock().segments.get(&position)?.0.get().cloned()?;
        Some(copy_slice(&segment, range))
    }

    /// Returns the slice of `range`, from the bucket if necessary.
    pub async fn get_slice(
        &self,
        header: &Arc<SegmentHeader>,
        range: HashRange,
    ) -> Result<Bytes, BucketError> {
        let size_bytes = header.find_slice(range).len();
        if size_bytes == 0 {
            return Ok(Bytes::new());
        }
        match self.get_segment(header).await? {
            Some(segment) => Ok(copy_slice(&segment, range)),
            None => self.run_download(size_bytes, self.reader.read_slice(header, range)).await,
        }
    }

    /// Returns a segment, from the bucket if necessary, or `None` if the cache would not keep it.
    pub async fn get_segment(
        &self,
        header: &Arc<SegmentHeader>,
    ) -> Result<Option<Segment>, BucketError> {
        let Some(cell) = self.admit_segment(header) else { return Ok(None) };
        let download =
            || self.run_download(header.get_segment_size(), self.reader.read_segment(header));
        cell.get_or_try_init(download).await.cloned().map(Some)
    }

    /// Evicts the segments below `position`.
    pub fn evict_below(&self, position: Position) {
        self.contents.lock().evict_while(|oldest, _| oldest < position);
    }

    /// Returns the segment's cell, unless it precedes an eviction or does not fit beside the newer segments.
    fn admit_segment(&self, header: &SegmentHeader) -> Option<Arc<OnceCell<Segment>>> {
        let mut contents = self.contents.lock();
        if let Some((cell, _)) = contents.segments.get(&header.position) {
            return Some(cell.clone());
        }
        if header.position < contents.min_position {
            return None;
        }
        let size_bytes = header.get_segment_size();
        let has_space = |used_bytes| used_bytes + size_bytes <= self.capacity_bytes;
        contents
            .evict_while(|oldest, used_bytes| oldest < header.position && !has_space(used_bytes));
        has_space(contents.size_bytes).then(|| {
            let cell = Arc::new(OnceCell::new());
            contents.segments.insert(header.position, (cell.clone(), size_bytes));
            contents.size_bytes += size_bytes;
            cell
        })
    }

    async fn run_download<F: Future>(&self, size_bytes: usize, download: F) -> F::Output {
        let permit_count = size_bytes.min(MAX_DOWNLOAD_BYTES) as u32;
        let _permit = self.download_bytes.acquire_many(permit_count).await;
        download.await
    }
}

/// Copies, so that the slice does not keep its whole segment in memory.
fn copy_slice(segment: &Segment, range: HashRange) -> Bytes {
    Bytes::copy_from_slice(&segment.get_slice(range))
}

impl CacheContents {
    fn evict_while(&mut self, should_evict: impl Fn(Position, usize) -> bool) {
        while let Some(oldest) = self.segments.first_entry()
            && should_evict(*oldest.key(), self.size_bytes)
        {
            self.min_position = oldest.key().get_next();
            self.size_bytes -= oldest.remove().1;
        }
    }
}
