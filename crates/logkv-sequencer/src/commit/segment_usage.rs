//! The writes of this term's segments, kept until a usage record counts them.

use std::collections::BTreeMap;

use logkv_log::format::{Position, Segment, SegmentLink};
use logkv_log::usage::UsageEvents;
use parking_lot::Mutex;

/// The recorder reads any further segment from the bucket.
const MAX_SEGMENT_COUNT: usize = 8192;

/// The writes of one segment.
pub struct SegmentWrites {
    /// The log's end after the segment.
    pub link: SegmentLink,
    pub events: UsageEvents,
}

impl SegmentWrites {
    pub fn new(segment: &Segment) -> Self {
        Self { link: segment.header.get_link(), events: UsageEvents::from_segment(segment) }
    }
}

#[derive(Default)]
pub struct SegmentUsage(Mutex<BTreeMap<Position, SegmentWrites>>);

impl SegmentUsage {
    /// Counts a segment that this term has just built, and so is in the processor's cache.
    pub(super) fn count_segment(&self, segment: &Segment) {
        let (writes, mut segments) = (SegmentWrites::new(segment), self.0.lock());
        if segments.len() < MAX_SEGMENT_COUNT {
            segments.insert(segment.header.position, writes);
        }
    }

    pub fn take_segment(&self, position: Position) -> Option<SegmentWrites> {
        self.0.lock().remove(&position)
    }

    pub fn discard_below(&self, position: Position) {
        let mut segments = self.0.lock();
        *segments = segments.split_off(&position);
    }
}
