//! When one zonal bucket votes for a segment, and the requests that this needs. It does no I/O.
//!
//! It votes in slot order, once it has stored the segment, and requests that started no earlier than that upload have
//! found every earlier segment that is not released, and no fence. A [`LogEnd`] selects the few segments that imply the
//! others, and the check of the fence takes the role of its check of the head.
//!
//! A segment with three votes counts as released here. If one bucket loses it, two still have it, so no successor can
//! end the epoch in its slot. While all buckets keep up, a vote therefore waits for no check of a segment.

use logkv_log::format::Position;
use logkv_runtime::Instant;

use crate::leadership::log_end::LogEnd;

/// A request, and what was known at its start.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum ZoneCheck {
    /// The fence is absent.
    Fence,
    /// The segment exists.
    Segment { position: Position, superseded_instant: Instant },
    /// The bucket has its identity, after it has stored the slots below `end`.
    Identity { end: u64 },
}

pub struct ZoneChecks {
    log_end: LogEnd,
    /// The first slot whose upload has not started.
    next_position: Position,
    fence_request_instant: Instant,
    /// That of the last [`ZoneCheck::Identity`].
    identity_request_end: u64,
}

impl ZoneChecks {
    /// Every segment below `first_position` is released.
    pub fn new(first_position: Position) -> Self {
        let mut log_end = LogEnd::default();
        log_end.is_complete = true;
        Self {
            log_end,
            next_position: first_position,
            fence_request_instant: Instant::default(),
            identity_request_end: first_position.slot,
        }
    }

    pub fn get_next_position(&self) -> Position {
        self.next_position
    }

    /// Records that the upload of [`Self::get_next_position`] starts.
    pub fn start_upload(&mut self, now: Instant) {
        self.log_end.start_upload(self.next_position, now);
        self.next_position = self.next_position.get_next();
    }

    /// Records that the bucket holds the segment at `position`, which may be released.
    pub fn finish_upload(&mut self, position: Position, now: Instant, is_repeated: bool) {
        if self.log_end.is_in_flight(position) {
            self.log_end.finish_upload(position, now, is_repeated);
        }
    }

    /// Ends the checks of the segments below `end`. Returns the start of the oldest upload of them that has not finished.
    pub fn release_segments(&mut self, end: Position) -> Option<Instant> {
        let unfinished_start = self.log_end.get_oldest_in_flight_start();
        let unfinished_start = unfinished_start.filter(|_| self.get_stored_end() < end.slot);
        self.log_end.remove_below(end);
        self.next_position = self.next_position.max(end);
        unfinished_start
    }

    /// Returns whether the bucket must still hold the segment at `position`.
    pub fn is_required(&self, position: Position) -> bool {
        self.log_end.segments.contains_key(&position)
    }

    /// Returns the first slot that is neither stored nor released.
    fn get_stored_end(&self) -> u64 {
        let first = self.log_end.uploads.iter().find(|(_, upload)| !upload.is_stored);
        first.map_or(self.next_position, |(position, _)| *position).slot
    }

    /// Returns the requests that start `now`. The slots below `durable_end` need no confirmation.
    pub fn start_checks(&mut self, now: Instant, durable_end: u64) -> Vec<ZoneCheck> {
        let (mut checks, end) = (Vec::new(), self.get_stored_end());
        if end > self.identity_request_end.max(durable_end) {
            self.identity_request_end = end;
            checks.push(ZoneCheck::Identity { end });
        }
        let LogEnd { uploads, segments, superseded_instant, .. } = &mut self.log_end;
        let Some((_, last)) = uploads.last_key_value() else { return checks };
        if uploads.values().any(|upload| upload.head_instant > self.fence_request_instant) {
            self.fence_request_instant = now;
            checks.push(ZoneCheck::Fence);
        }
        // One check then serves every upload in flight. With one for each, the requests would grow with the square of
        // the uploads' duration, and keep a saturated process saturated.
        let next_upload = uploads.values().find(|upload| !upload.is_stored).unwrap_or(last);
        for (&position, segment) in segments {
            let required_instant = next_upload.required_instant.max(segment.awaited_instant);
            if segment.upload_end.is_some()
                && segment.found_instant.max(segment.request_instant) < required_instant
            {
                segment.request_instant = now;
                let superseded_instant = *superseded_instant;
                checks.push(ZoneCheck::Segment { position, superseded_instant });
            }
        }
        checks
    }

    /// Records that `check`, which started at `start`, has passed.
    pub fn record_success(&mut self, check: ZoneCheck, start: Instant) {
        let log_end = &mut self.log_end;
        match check {
            ZoneCheck::Fence => log_end.head_found_instant = log_end.head_found_instant.max(start),
            ZoneCheck::Segment { position, superseded_instant } => {
                log_end.record_presence(position, start, superseded_instant)
            }
            ZoneCheck::Identity { .. } => {}
        }
    }

    /// Returns the end of the slots that the bucket votes for, if that has advanced.
    pub fn take_votes(&mut self) -> Option<u64> {
        std::iter::from_fn(|| self.log_end.take_confirmed_upload()).last().map(|last| last.slot + 1)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use logkv_log::format::Epoch;

    use super::*;

    fn get_instant(time_ms: u64) -> Instant {
        Instant::from_origin(Duration::from_millis(time_ms))
    }

    fn get_position(slot: u64) -> Position {
        Epoch(1).get_position(slot)
    }

    /// Passes the checks that are due at `time_ms` and that `is_answered` selects, and returns the votes.
    fn pass_checks(
        zone: &mut ZoneChecks,
        time_ms: u64,
        is_answered: fn(&ZoneCheck) -> bool,
    ) -> Option<u64> {
        for check in zone.start_checks(get_instant(time_ms), 1).into_iter().filter(is_answered) {
            zone.record_success(check, get_instant(time_ms));
        }
        zone.take_votes()
    }

    /// Slot 1 has its vote, and slot 2 is stored.
    fn store_two_segments() -> ZoneChecks {
        let mut zone = ZoneChecks::new(get_position(1));
        zone.start_upload(get_instant(10));
        assert_eq!(pass_checks(&mut zone, 10, |_| true), None);
        zone.finish_upload(get_position(1), get_instant(18), false);
        assert_eq!(zone.take_votes(), Some(2));
        zone.start_upload(get_instant(20));
        zone.finish_upload(get_position(2), get_instant(28), false);
        zone
    }

    #[test]
    fn vote_needs_later_checks_of_the_fence_and_of_the_unreleased_segments() {
        assert_eq!(pass_checks(&mut store_two_segments(), 28, |_| true), Some(3));
        assert_eq!(
            pass_checks(&mut store_two_segments(), 28, |check| *check != ZoneCheck::Fence),
            None
        );
        let mut zone = store_two_segments();
        assert_eq!(pass_checks(&mut zone, 28, |check| *check == ZoneCheck::Fence), None);
        assert_eq!(zone.release_segments(get_position(2)), None);
        assert_eq!(zone.take_votes(), Some(3));
    }

    #[test]
    fn checks_of_a_segment_do_not_multiply_with_the_uploads_that_overlap_it() {
        for duration_ms in [5, 20, 200] {
            let (mut zone, mut check_count, mut voted_end) =
                (ZoneChecks::new(get_position(1)), 0, 1);
            // The upload of slot N starts at N ms.
            for time_ms in 1..=2000 {
                let now = get_instant(time_ms);
                zone.start_upload(now);
                if time_ms > duration_ms {
                    zone.finish_upload(get_position(time_ms - duration_ms), now, false);
                }
                for check in zone.start_checks(now, 1) {
                    check_count += u64::from(matches!(check, ZoneCheck::Segment { .. }));
                    zone.record_success(check, now);
                }
                voted_end = zone.take_votes().unwrap_or(voted_end);
                assert_eq!(voted_end, time_ms.saturating_sub(duration_ms) + 1);
            }
            assert!(check_count <= 4 * voted_end, "{check_count} checks at {duration_ms} ms");
        }
    }

    #[test]
    fn unfinished_upload_delays_later_votes_and_confirmations_until_its_release() {
        let mut zone = ZoneChecks::new(get_position(1));
        [10, 15].into_iter().for_each(|time_ms| zone.start_upload(get_instant(time_ms)));
        zone.finish_upload(get_position(2), get_instant(23), false);
        assert_eq!(zone.start_checks(get_instant(23), 1), [ZoneCheck::Fence]);
        zone.record_success(ZoneCheck::Fence, get_instant(23));
        assert_eq!(zone.take_votes(), None);
        assert_eq!(zone.release_segments(get_position(2)), Some(get_instant(10)));
        assert_eq!(zone.take_votes(), Some(3));
        assert_eq!(zone.start_checks(get_instant(24), 1), [ZoneCheck::Identity { end: 3 }]);
    }
}
