//! The writes of this term's segments, kept until the usage adds them up, which never waits for the bucket.

use std::collections::BTreeMap;

use logkv_log::format::{Position, Segment, SegmentLink};
use logkv_log::usage::UsageEvents;
use parking_lot::Mutex;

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
        let writes = SegmentWrites::new(segment);
        self.0.lock().insert(segment.header.position, writes);
    }

    /// Removes the segments below `end`, and returns them in log order.
    pub fn take_segments_below(&self, end: Position) -> impl Iterator<Item = SegmentWrites> {
        let mut segments = self.0.lock();
        let later_segments = segments.split_off(&end);
        std::mem::replace(&mut *segments, later_segments).into_values()
    }
}
