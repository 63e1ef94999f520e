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
//!
//! Uploads are *confirmed* in slot order, each once the segments of the set through it have been found by checks
//! that started no earlier than it did.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use logkv_log::format::Position;
use logkv_runtime::Instant;

/// Bounds the set while every upload is repeated, as with eager hedging.
const MAX_REPEATED_UPLOAD_COUNT: usize = 32;
/// An upload also needs a check of the last committed segment that started at most this long before its end.
/// That withholds the acknowledgement of most writes that were in flight at a loss.
pub const MAX_CHECK_AGE: Duration = Duration::from_millis(150);
/// After a longer upload, [`MAX_CHECK_AGE`] applies to the whole durable log, since the later segments have waited
/// for it without checks. For every upload, that would add 55 ms to the p99 of sparse writes on S3.
const SLOW_UPLOAD_DURATION: Duration = MAX_CHECK_AGE.saturating_mul(2);

#[derive(Default)]
pub struct RequiredSegment {
    /// `None` during the upload.
    pub upload_end: Option<Instant>,
    /// The start of the last check that found it, or else of its upload.
    pub found_instant: Instant,
    /// A caller or a slow upload waits until `found_instant` has reached this.
    pub awaited_instant: Instant,
    /// The start of the last check that included it.
    pub request_instant: Instant,
}

impl RequiredSegment {
    pub fn is_superseded(&self, superseded_instant: Instant) -> bool {
        self.upload_end.is_some_and(|end| end < superseded_instant)
    }
}

pub struct UnconfirmedUpload {
    pub start: Instant,
    pub is_stored: bool,
    /// Its own position or, after a slow upload, the last durable one, which may have superseded an earlier one.
    last_position: Position,
    /// The segments through `last_position` must be found by checks that start from this instant on.
    pub required_instant: Instant,
    /// The same for the last committed segment.
    pub head_instant: Instant,
}

#[derive(Default)]
pub struct LogEnd {
    pub segments: BTreeMap<Position, RequiredSegment>,
    pub uploads: BTreeMap<Position, UnconfirmedUpload>,
    /// The start of the last check that found the segment which was then the last committed one.
    pub head_found_instant: Instant,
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

    pub fn start_upload(&mut self, position: Position, start: Instant) {
        self.segments.insert(position, RequiredSegment { found_instant: start, ..<_>::default() });
        let upload = UnconfirmedUpload {
            start,
            is_stored: false,
            last_position: position,
            required_instant: start,
            head_instant: start,
        };
        self.uploads.insert(position, upload);
    }

    /// Records that the segment at `position` is durable. Returns the earliest start of a check that counts for it.
    pub fn finish_upload(
        &mut self,
        position: Position,
        now: Instant,
        is_repeated: bool,
    ) -> Instant {
        self.segments.get_mut(&position).expect("the upload has started").upload_end = Some(now);
        let last_durable_position = self.get_last_durable_position();
        let upload = self.uploads.get_mut(&position).expect("the upload is unconfirmed");
        let start = upload.start;
        let head_instant = start + (now - start).saturating_sub(MAX_CHECK_AGE);
        (upload.is_stored, upload.head_instant) = (true, head_instant);
        let is_slow = now - start > SLOW_UPLOAD_DURATION;
        if is_slow {
            upload.last_position = last_durable_position;
            for (_, upload) in self.uploads.range_mut(position..) {
                upload.required_instant = upload.required_instant.max(head_instant);
            }
            self.require_segments(last_durable_position, head_instant);
        }
        let superseding_start = if is_repeated {
            self.repeated_upload_starts.push_back(start);
            let is_full = self.repeated_upload_starts.len() > MAX_REPEATED_UPLOAD_COUNT;
            self.repeated_upload_starts.pop_front_if(|_| is_full)
        } else {
            Some(start)
        };
        self.superseded_instant =
            self.superseded_instant.max(superseding_start.unwrap_or_default());
        if is_slow { head_instant } else { start }
    }

    /// Removes the first upload if it is confirmed, and returns its position.
    pub fn take_confirmed_upload(&mut self) -> Option<Position> {
        let (_, upload) = self.uploads.first_key_value()?;
        let is_confirmed = upload.is_stored
            && self.head_found_instant >= upload.head_instant
            && self.is_confirmed(upload.last_position, upload.required_instant);
        is_confirmed.then(|| self.uploads.pop_first().map(|(position, _)| position))?
    }

    /// Forgets the segments below `end`, which the bucket no longer needs to hold.
    pub fn remove_below(&mut self, end: Position) {
        (self.segments, self.uploads) =
            (self.segments.split_off(&end), self.uploads.split_off(&end));
    }

    pub fn is_in_flight(&self, position: Position) -> bool {
        self.segments.get(&position).is_some_and(|segment| segment.upload_end.is_none())
    }

    pub fn get_oldest_in_flight_start(&self) -> Option<Instant> {
        self.uploads.values().find(|upload| !upload.is_stored).map(|upload| upload.start)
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

#[cfg(test)]
mod tests {
    use logkv_log::format::Epoch;

    use super::*;

    fn get_instant(time_ms: u64) -> Instant {
        Instant::from_origin(Duration::from_millis(time_ms))
    }

    /// Records a check of the head and of the segments in `slots`, and returns the slots that it confirms.
    fn check_slots(log_end: &mut LogEnd, start_ms: u64, slots: &[u64]) -> Vec<u64> {
        let start = get_instant(start_ms);
        log_end.head_found_instant = start;
        for slot in slots {
            log_end.record_presence(
                Epoch(1).get_position(*slot),
                start,
                log_end.superseded_instant,
            );
        }
        std::iter::from_fn(|| Some(log_end.take_confirmed_upload()?.slot)).collect()
    }

    /// Each upload has its start and, if it has finished, its end.
    fn create_log_end(uploads_ms: &[(u64, Option<u64>)]) -> LogEnd {
        let mut log_end = LogEnd { is_complete: true, ..LogEnd::default() };
        for (slot, (start_ms, end_ms)) in (0..).zip(uploads_ms) {
            log_end.start_upload(Epoch(1).get_position(slot), get_instant(*start_ms));
            if let Some(end_ms) = end_ms {
                log_end.finish_upload(Epoch(1).get_position(slot), get_instant(*end_ms), false);
            }
        }
        log_end
    }

    #[test]
    fn upload_needs_each_earlier_segment_found_from_its_own_start_on() {
        let log_end = &mut create_log_end(&[(10, None), (20, Some(120)), (30, Some(130))]);
        assert_eq!(check_slots(log_end, 15, &[1, 2]), [0; 0]);
        log_end.finish_upload(Epoch(1).get_position(0), get_instant(140), false);
        assert_eq!(check_slots(log_end, 19, &[0, 1, 2]), [0]);
        assert_eq!(check_slots(log_end, 29, &[0, 1, 2]), [1]);
        assert_eq!(check_slots(log_end, 30, &[1, 2]), [0; 0]);
        assert_eq!(check_slots(log_end, 30, &[0]), [2]);
    }

    #[test]
    fn slow_upload_needs_the_later_segment_that_superseded_an_earlier_one() {
        let log_end = &mut create_log_end(&[(10, Some(110)), (20, None), (200, Some(300))]);
        assert_eq!(check_slots(log_end, 310, &[0, 2]), [0]);
        log_end.finish_upload(Epoch(1).get_position(1), get_instant(1000), false);
        assert_eq!(check_slots(log_end, 849, &[1, 2]), [0; 0]);
        assert_eq!(check_slots(log_end, 850, &[1]), [0; 0]);
        assert_eq!(check_slots(log_end, 850, &[2]), [1, 2]);
    }
}
