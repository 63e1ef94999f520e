//! The durable segments whose presence in the bucket no other segment implies. It does no I/O.
//!
//! Overlapping uploads land in any order, so a copy may have one of them and lack another. A copy that has a
//! segment has all those whose uploads ended before its upload started, so these need no further check.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use logkv_log::format::{Position, SegmentLink};
use logkv_runtime::Instant;

/// Apart from the last committed one.
const MIN_SEGMENTS_PER_CHECK: usize = 3;
/// This many consecutive checks cover every segment.
const MAX_CHECKS_PER_ROTATION: usize = 8;
/// While one check cannot cover every segment, each may have been found this long before an upload's start.
/// Otherwise every commit would wait for the slowest of dozens of requests.
const MAX_ROTATION_LAG: Duration = Duration::from_millis(300);

struct RecentUpload {
    link: SegmentLink,
    interval: Range<Instant>,
    /// The start of the last check that included the segment.
    request_instant: Instant,
    /// The start of the last check that found it, or else of its upload.
    confirmed_instant: Instant,
}

/// One segment of a check.
#[derive(Clone, Copy)]
pub struct CheckTarget {
    pub link: SegmentLink,
    /// Whether an upload ran entirely between this segment's and the check.
    is_superseded: bool,
}

/// By the end of each segment.
#[derive(Default)]
pub struct RecentUploads(BTreeMap<Position, RecentUpload>);

impl RecentUploads {
    /// Adds a durable segment. Returns the last start of its upload and of those that would commit with it.
    pub fn add_upload(&mut self, link: SegmentLink, interval: Range<Instant>) -> Instant {
        let start = interval.start;
        let upload =
            RecentUpload { link, interval, request_instant: start, confirmed_instant: start };
        self.0.insert(link.end, upload);
        self.0.range(link.end..).map(|(_, upload)| upload.interval.start).fold(start, Instant::max)
    }

    /// Returns the end of the last durable segment.
    pub fn get_end(&self) -> Position {
        self.0.keys().next_back().copied().unwrap_or_default()
    }

    /// Returns whether each segment up to `end` was in the bucket at `instant` or later.
    pub fn is_confirmed(&self, end: Position, instant: Instant) -> bool {
        let is_rotating = self.0.len() > MIN_SEGMENTS_PER_CHECK + 1;
        let lag = if is_rotating { MAX_ROTATION_LAG } else { Duration::ZERO };
        self.0.range(..=end).all(|(_, upload)| upload.confirmed_instant + lag >= instant)
    }

    /// Returns the segments of a check that starts `now`: first `head`, and then those that have waited longest.
    pub fn select_targets(&mut self, head: SegmentLink, now: Instant) -> Vec<CheckTarget> {
        let last_start = self.0.values().map(|upload| upload.interval.start).max();
        let count = MIN_SEGMENTS_PER_CHECK.max(self.0.len().div_ceil(MAX_CHECKS_PER_ROTATION));
        let mut others: Vec<_> = self.0.values_mut().filter(|upload| upload.link != head).collect();
        others.sort_by_key(|upload| upload.request_instant);
        let others = others.into_iter().take(count).map(|upload| {
            upload.request_instant = now;
            CheckTarget { link: upload.link, is_superseded: Some(upload.interval.end) < last_start }
        });
        [CheckTarget { link: head, is_superseded: false }].into_iter().chain(others).collect()
    }

    /// Records whether the check from `start` has found `target`. After a failure, the next check includes it.
    pub fn record_outcome(&mut self, target: CheckTarget, start: Instant, is_found: bool) {
        if is_found && target.is_superseded {
            self.0.remove(&target.link.end);
        } else if let Some(upload) = self.0.get_mut(&target.link.end) {
            match is_found {
                true => upload.confirmed_instant = upload.confirmed_instant.max(start),
                false => upload.request_instant = Instant::default(),
            }
        }
    }
}
