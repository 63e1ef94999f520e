//! The segments at the end of the log whose presence in the bucket no other segment implies. It does no I/O.
//!
//! Overlapping uploads land in any order, so a copy of the bucket may have one of them and lack another. A copy
//! that has a segment has all those whose uploads ended before its upload started: it *supersedes* them. A
//! superseded segment is removed from the set once a later check has found it. If an older copy replaces the
//! bucket after that check and lacks the segment, it also lacks the one that superseded it.
//!
//! An upload with several attempts may land again after the replacement. So it supersedes nothing until
//! [`MAX_REPEATED_UPLOAD_COUNT`] others have followed it, all of which would have to land again too.
//!
//! Invariant: if the bucket has lost a segment to an older copy, it lacks one of this set.

use std::collections::{BTreeMap, VecDeque};

use logkv_log::format::Position;
use logkv_runtime::Instant;

/// Bounds the set while every upload is repeated, as with eager hedging.
const MAX_REPEATED_UPLOAD_COUNT: usize = 32;

#[derive(Default)]
pub struct RequiredSegment {
    pub upload_start: Instant,
    /// `None` during the upload.
    pub upload_end: Option<Instant>,
    /// The start of the last check that found it, or else of its upload.
    pub found_instant: Instant,
    /// A caller waits until `found_instant` has reached this.
    pub awaited_instant: Instant,
    /// The start of the last check that included it.
    pub request_instant: Instant,
}

impl RequiredSegment {
    pub fn is_superseded(&self, superseded_instant: Instant) -> bool {
        self.upload_end.is_some_and(|end| end < superseded_instant)
    }
}

#[derive(Default)]
pub struct LogEnd {
    pub segments: BTreeMap<Position, RequiredSegment>,
    /// Whether `segments` has those of the earlier epochs, and the log before them is verified.
    pub is_complete: bool,
    /// Every segment whose upload ended before this instant is superseded.
    pub superseded_instant: Instant,
    /// The starts of the last uploads that had several attempts, in the order of their ends.
    repeated_upload_starts: VecDeque<Instant>,
}

impl LogEnd {
    /// Adds the segments of earlier epochs. Any upload of this epoch supersedes them.
    pub fn inherit_segments(&mut self, positions: Vec<Position>, now: Instant) {
        for position in positions {
            let upload_end = Some(Instant::default());
            let segment = RequiredSegment { upload_end, awaited_instant: now, ..<_>::default() };
            self.segments.insert(position, segment);
        }
    }

    pub fn start_upload(&mut self, position: Position, now: Instant) {
        let segment = RequiredSegment { upload_start: now, found_instant: now, ..<_>::default() };
        self.segments.insert(position, segment);
    }

    /// Records that the segment at `position` is durable. Returns the instant from which the segments through it
    /// must be found before it commits: the last start of its own upload and of those that would commit with it.
    pub fn finish_upload(
        &mut self,
        position: Position,
        now: Instant,
        is_repeated: bool,
    ) -> Instant {
        let segment = self.segments.get_mut(&position).expect("the upload has started");
        segment.upload_end = Some(now);
        let (start, instant) =
            (segment.upload_start, segment.upload_start.max(segment.awaited_instant));
        let superseding_start = if is_repeated {
            self.repeated_upload_starts.push_back(start);
            let is_full = self.repeated_upload_starts.len() > MAX_REPEATED_UPLOAD_COUNT;
            self.repeated_upload_starts.pop_front_if(|_| is_full)
        } else {
            Some(start)
        };
        self.superseded_instant =
            self.superseded_instant.max(superseding_start.unwrap_or_default());
        self.require_segments(position, instant);
        instant
    }

    pub fn is_in_flight(&self, position: Position) -> bool {
        self.segments.get(&position).is_some_and(|segment| segment.upload_end.is_none())
    }

    pub fn get_last_durable_position(&self) -> Position {
        let last = self.segments.iter().rfind(|(_, segment)| segment.upload_end.is_some());
        last.map(|(position, _)| *position).unwrap_or_default()
    }

    /// Records that a caller waits for [`Self::is_confirmed`] with the same arguments.
    pub fn require_segments(&mut self, last: Position, instant: Instant) {
        for (_, segment) in self.segments.range_mut(..=last) {
            segment.awaited_instant = segment.awaited_instant.max(instant);
        }
    }

    /// Returns whether each durable segment through `last` was found by a check that started from `instant` on.
    pub fn is_confirmed(&self, last: Position, instant: Instant) -> bool {
        let mut segments = self.segments.range(..=last).map(|(_, segment)| segment);
        self.is_complete
            && segments
                .all(|segment| segment.upload_end.is_none() || segment.found_instant >= instant)
    }

    /// Records that a check has found the segment at `position`. It started at `start`, when
    /// [`Self::superseded_instant`] was `superseded_instant`.
    pub fn record_presence(
        &mut self,
        position: Position,
        start: Instant,
        superseded_instant: Instant,
    ) {
        let Some(segment) = self.segments.get_mut(&position) else { return };
        segment.found_instant = segment.found_instant.max(start);
        if segment.is_superseded(superseded_instant) {
            self.segments.remove(&position);
        }
    }
}
