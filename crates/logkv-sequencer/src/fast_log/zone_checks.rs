//! When one zonal bucket votes for a segment, and the requests that this needs. It does no I/O.
//!
//! It votes in slot order, once it has stored the segment, and requests that started no earlier than that upload have
//! found every earlier segment that is not released, and no fence. A [`LogEnd`] selects the few segments that imply the
//! others, and the check of the fence takes the role of its check of the head.

use std::time::Duration;

use logkv_log::format::Position;
use logkv_runtime::Instant;

use crate::leadership::log_end::LogEnd;

/// A request, and what was known at its start.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum ZoneCheck {
    /// The fence is absent.
    Fence,
    /// The segment exists. If its upload `is_in_flight`, its absence only makes the check due again.
    Segment { position: Position, superseded_instant: Instant, is_in_flight: bool },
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
    /// A segment that has probably landed, although the response to its upload is not here yet.
    landing_position: Option<Position>,
    last_upload_duration: Duration,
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
            landing_position: None,
            last_upload_duration: Duration::MAX,
        }
    }

    pub fn get_next_position(&self) -> Position {
        self.next_position
    }

    /// Records that the upload of [`Self::get_next_position`] starts.
    pub fn start_upload(&mut self, now: Instant) {
        // A check that waited for that response would end after this upload.
        let previous = self.log_end.uploads.last_key_value();
        let previous =
            previous.filter(|(_, upload)| now - upload.start >= self.last_upload_duration / 3);
        self.landing_position = previous.map(|(position, _)| *position);
        self.log_end.start_upload(self.next_position, now);
        self.next_position = self.next_position.get_next();
    }

    /// Records that the bucket holds the segment at `position`, which may be released.
    pub fn finish_upload(&mut self, position: Position, now: Instant, is_repeated: bool) {
        if self.log_end.is_in_flight(position) {
            self.last_upload_duration = now - self.log_end.uploads[&position].start;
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

    /// Records that a check has not found the segment at `position`. Returns whether the bucket has lost it.
    pub fn record_absence(&mut self, position: Position, is_in_flight: bool) -> bool {
        let Some(segment) = self.log_end.segments.get_mut(&position) else { return false };
        segment.request_instant = Instant::default();
        !is_in_flight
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
        let landing_position = self.landing_position.take();
        for (&position, segment) in segments {
            let required_instant = last.required_instant.max(segment.awaited_instant);
            let is_in_flight = segment.upload_end.is_none();
            if (!is_in_flight || Some(position) == landing_position)
                && segment.found_instant.max(segment.request_instant) < required_instant
            {
                segment.request_instant = now;
                let superseded_instant = *superseded_instant;
                checks.push(ZoneCheck::Segment { position, superseded_instant, is_in_flight });
            }
        }
        checks
    }

    /// Records that `check`, which started at `start`, has passed.
    pub fn record_success(&mut self, check: ZoneCheck, start: Instant) {
        let log_end = &mut self.log_end;
        match check {
            ZoneCheck::Fence => log_end.head_found_instant = log_end.head_found_instant.max(start),
            ZoneCheck::Segment { position, superseded_instant, .. } => {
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
    fn segment_in_flight_is_checked_once_and_again_after_its_response_if_it_was_absent() {
        for is_found in [true, false] {
            let mut zone = store_two_segments();
            assert_eq!(pass_checks(&mut zone, 28, |_| true), Some(3));
            zone.start_upload(get_instant(30));
            assert_eq!(pass_checks(&mut zone, 30, |_| true), None);
            zone.start_upload(get_instant(35));
            let is_answered = match is_found {
                true => |_: &_| true,
                false => {
                    |check: &_| !matches!(check, ZoneCheck::Segment { is_in_flight: true, .. })
                }
            };
            assert_eq!(pass_checks(&mut zone, 35, is_answered), None);
            assert!(is_found || !zone.record_absence(get_position(3), true));
            assert_eq!(zone.start_checks(get_instant(36), 1), []);
            [3, 4]
                .into_iter()
                .for_each(|slot| zone.finish_upload(get_position(slot), get_instant(43), false));
            assert_eq!(zone.take_votes(), Some(if is_found { 5 } else { 4 }));
            assert_eq!(pass_checks(&mut zone, 43, |_| true), (!is_found).then_some(5));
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
