//! The segments that a sequencer, or a node without one, keeps in memory.

use std::collections::BTreeMap;
use std::sync::Arc;

use logkv_storage::BucketError;
use parking_lot::Mutex;
use tokio::sync::OnceCell;

use crate::format::{Position, Segment, SegmentHeader};
use crate::reader::LogReader;

/// A read-through cache of the tail's segments, in which concurrent misses share one GET.
pub struct SegmentCache {
    reader: LogReader,
    capacity_bytes: usize,
    contents: Mutex<CacheContents>,
}

#[derive(Default)]
struct CacheContents {
    /// Each segment with its length.
    segments: BTreeMap<Position, (Arc<OnceCell<Segment>>, usize)>,
    size_bytes: usize,
}

impl SegmentCache {
    /// Creates a cache that evicts the oldest segments beyond `capacity_bytes`.
    pub fn new(reader: LogReader, capacity_bytes: usize) -> Self {
        Self { reader, capacity_bytes, contents: Mutex::default() }
    }

    /// Adds a segment that this process built.
    pub fn insert_segment(&self, segment: Segment) {
        drop(self.get_cell(&segment.header).set(segment));
    }

    /// Returns the segment at `position` if it is cached.
    pub fn find_segment(&self, position: Position) -> Option<Segment> {
        self.contents.lock().segments.get(&position)?.0.get().cloned()
    }

    /// Returns a segment, from the bucket if necessary.
    pub async fn get_segment(&self, header: &Arc<SegmentHeader>) -> Result<Segment, BucketError> {
        self.get_cell(header).get_or_try_init(|| self.reader.read_segment(header)).await.cloned()
    }

    /// Evicts the segments below `position`.
    pub fn evict_below(&self, position: Position) {
        self.contents.lock().evict_while(|oldest, _| oldest < position);
    }

    fn get_cell(&self, header: &SegmentHeader) -> Arc<OnceCell<Segment>> {
        let mut contents = self.contents.lock();
        if let Some((cell, _)) = contents.segments.get(&header.position) {
            return cell.clone();
        }
        contents.evict_while(|_, size_bytes| size_bytes > self.capacity_bytes);
        let (cell, size_bytes) = (Arc::new(OnceCell::new()), header.get_segment_size());
        contents.segments.insert(header.position, (cell.clone(), size_bytes));
        contents.size_bytes += size_bytes;
        cell
    }
}

impl CacheContents {
    fn evict_while(&mut self, should_evict: impl Fn(Position, usize) -> bool) {
        while let Some(oldest) = self.segments.first_entry()
            && should_evict(*oldest.key(), self.size_bytes)
        {
            self.size_bytes -= oldest.remove().1;
        }
    }
}
