//! Which requests check the [`LogEnd`], and when. It does no I/O, and no guarantee depends on it.
//!
//! One listing checks many segments. Each gets a HEAD instead if few are due, or while listings are slow: MinIO
//! reads a whole directory for each (journal/log-checks.md).

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::time::Duration;

use logkv_log::format::Position;
use logkv_runtime::Instant;

use super::log_end::{LogEnd, RequiredSegment};

/// More segments than this get a listing. On S3 it has the price of 12.5 HEADs, but a commit would wait for the
/// slowest of those.
const MAX_HEAD_CHECKED_COUNT: usize = 3;
/// The time after which a check is repeated, if a caller waits for it.
const URGENT_INTERVAL: Duration = Duration::from_millis(5);
/// The same, if an upload in flight needs it.
const HEDGE_INTERVAL: Duration = Duration::from_millis(34);
/// The same, once the checks of this long have had no answer, so that the upload may soon wait for one.
const OVERDUE_INTERVAL: Duration = Duration::from_millis(10);
const OVERDUE_AGE: Duration = Duration::from_millis(90);
/// The same, if nothing needs it.
const IDLE_INTERVAL: Duration = Duration::from_millis(500);
/// Uploads share a check, for whose start each waits at most this fraction of an upload's duration.
const CHECKS_PER_UPLOAD_DURATION: u32 = 24;
/// During a slow upload, whose link they share, its own checks and those of the earlier segments are these
/// fractions of its age apart.
const CHECKS_PER_UPLOAD_AGE: u32 = 36;
const HEDGES_PER_UPLOAD_AGE: u32 = 16;
/// The intervals grow by their initial length with each multiple of this many unanswered requests.
const REQUESTS_PER_BACKOFF_STEP: usize = 16;
const MAX_PENDING_REQUEST_COUNT: usize = 512;
/// Listings are slow if none is answered within this multiple of an upload's duration.
const MAX_LISTING_DURATION_FACTOR: u32 = 2;
/// After a slow listing, the next one waits for this multiple of its duration.
const LISTING_RETRY_FACTOR: u32 = 10;
const MIN_LISTING_RETRY_DELAY: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, PartialEq)]
pub enum CheckRequest {
    Head(Position),
    /// Within one epoch.
    Listing(RangeInclusive<Position>),
}

/// The checks of the last committed segment, whichever that was at the start of each.
#[derive(Default)]
pub struct HeadChecks {
    request_instant: Instant,
    /// The start of the last one that succeeded.
    pub found_instant: Instant,
    /// A caller waits until `found_instant` has reached this.
    pub awaited_instant: Instant,
}

#[derive(Default)]
pub struct CheckSchedule {
    pub head: HeadChecks,
    last_upload_start: Instant,
    last_upload_end: Instant,
    last_upload_duration: Duration,
    round_count: usize,
    pending_request_count: usize,
    pending_listing_count: usize,
    /// The starts of the last requests that are later than every successful one.
    unanswered_starts: VecDeque<Instant>,
    /// The start of the first listing since one was last answered in time.
    unanswered_listing_start: Option<Instant>,
    /// While listings are slow, none starts before this.
    listing_retry_instant: Instant,
}

impl CheckSchedule {
    pub fn record_upload_start(&mut self, now: Instant) {
        self.last_upload_start = now;
    }

    pub fn record_upload_end(&mut self, start: Instant, now: Instant) {
        (self.last_upload_end, self.last_upload_duration) = (now, now - start);
    }

    /// Returns the requests that start `now`, and when to call it again. `head` is the last committed segment.
    pub fn start_requests(
        &mut self,
        log_end: &mut LogEnd,
        head: Option<Position>,
        now: Instant,
    ) -> (Vec<CheckRequest>, Instant) {
        let due_instants = self.list_due_instants(log_end, head, now);
        let due_positions = due_instants.iter().filter(|(instant, _)| *instant <= now);
        let mut requests =
            self.select_requests(log_end, due_positions.map(|due| due.1).collect(), now);
        if !requests.is_empty() {
            // In a fixed order, a round-robin balancer could send all of a segment's checks to one slow server.
            self.round_count += 1;
            let first_index = self.round_count % requests.len();
            requests.rotate_left(first_index);
        }
        requests.truncate(MAX_PENDING_REQUEST_COUNT - self.pending_request_count);
        requests.iter().for_each(|request| self.record_request(log_end, head, request, now));
        // A segment that is still due waits for the end of a request.
        let instants = self.list_due_instants(log_end, head, now).into_iter().map(|due| due.0);
        (requests, instants.filter(|instant| *instant > now).min().unwrap_or(now + IDLE_INTERVAL))
    }

    /// Returns when each segment's next check is due, in log order apart from `head`.
    fn list_due_instants(
        &self,
        log_end: &LogEnd,
        head: Option<Position>,
        now: Instant,
    ) -> Vec<(Instant, Position)> {
        let backoff_factor = 1 + (self.unanswered_starts.len() / REQUESTS_PER_BACKOFF_STEP) as u32;
        let add_interval = |instant: Instant, interval: Duration| {
            instant + IDLE_INTERVAL.min(interval * backoff_factor)
        };
        let is_uploading = log_end.segments.values().any(|segment| segment.upload_end.is_none());
        let head_interval = if self.head.found_instant < self.head.awaited_instant {
            URGENT_INTERVAL
        } else if is_uploading {
            self.compute_hedge_interval(self.head.found_instant, now)
        } else {
            IDLE_INTERVAL
        };
        let segments = log_end.segments.iter().filter_map(|(position, segment)| {
            let is_last_check = !is_uploading
                && segment.is_superseded(log_end.superseded_instant)
                && segment.request_instant < self.last_upload_end;
            let interval =
                if is_last_check { Duration::ZERO } else { self.compute_interval(segment, now)? };
            Some((add_interval(segment.request_instant, interval), *position))
        });
        segments
            .chain(head.map(|head| (add_interval(self.head.request_instant, head_interval), head)))
            .collect()
    }

    /// Returns the time from the last check of `segment` to the next one, if it needs any.
    fn compute_interval(&self, segment: &RequiredSegment, now: Instant) -> Option<Duration> {
        let RequiredSegment { found_instant, awaited_instant, request_instant, .. } = *segment;
        let is_awaited = found_instant < awaited_instant;
        Some(if segment.upload_end.is_none() {
            // It may land long before its response arrives.
            is_awaited.then(|| {
                URGENT_INTERVAL.max((now - segment.upload_start) / CHECKS_PER_UPLOAD_AGE)
            })?
        } else if is_awaited {
            if request_instant < awaited_instant { Duration::ZERO } else { URGENT_INTERVAL }
        } else if found_instant >= self.last_upload_start {
            IDLE_INTERVAL
        } else if request_instant < self.last_upload_start {
            self.last_upload_duration / CHECKS_PER_UPLOAD_DURATION
        } else {
            self.compute_hedge_interval(found_instant, now)
        })
    }

    fn compute_hedge_interval(&self, found_instant: Instant, now: Instant) -> Duration {
        let is_overdue = now - found_instant.max(self.last_upload_start) >= OVERDUE_AGE;
        let interval = if is_overdue { OVERDUE_INTERVAL } else { HEDGE_INTERVAL };
        interval.max((now - self.last_upload_start) / HEDGES_PER_UPLOAD_AGE)
    }

    fn select_requests(
        &self,
        log_end: &LogEnd,
        mut positions: Vec<Position>,
        now: Instant,
    ) -> Vec<CheckRequest> {
        positions.sort();
        positions.dedup();
        let are_listings_slow = self
            .unanswered_listing_start
            .is_some_and(|start| now - start > self.get_max_listing_duration());
        let can_retry = self.pending_listing_count == 0 && now >= self.listing_retry_instant;
        let mut requests = Vec::new();
        for positions in positions.chunk_by(|left, right| left.epoch == right.epoch) {
            let has_many = positions.len() > MAX_HEAD_CHECKED_COUNT;
            if has_many && (can_retry || !are_listings_slow) {
                let epoch = positions[0].epoch;
                let segments =
                    log_end.segments.range(epoch.get_position(0)..epoch.get_next().get_position(0));
                let range = segments.fold(
                    positions[0]..=positions[positions.len() - 1],
                    |range, (position, _)| {
                        *range.start().min(position)..=*range.end().max(position)
                    },
                );
                requests.push(CheckRequest::Listing(range));
            }
            if !has_many || are_listings_slow {
                requests.extend(positions.iter().copied().map(CheckRequest::Head));
            }
        }
        requests
    }

    fn get_max_listing_duration(&self) -> Duration {
        match self.last_upload_duration {
            Duration::ZERO => IDLE_INTERVAL,
            duration => duration * MAX_LISTING_DURATION_FACTOR,
        }
    }

    fn record_request(
        &mut self,
        log_end: &mut LogEnd,
        head: Option<Position>,
        request: &CheckRequest,
        now: Instant,
    ) {
        self.pending_request_count += 1;
        if self.unanswered_starts.len() == 2 * MAX_PENDING_REQUEST_COUNT {
            self.unanswered_starts.pop_front();
        }
        self.unanswered_starts.push_back(now);
        let range = match request {
            CheckRequest::Head(position) => *position..=*position,
            CheckRequest::Listing(range) => {
                self.pending_listing_count += 1;
                self.unanswered_listing_start.get_or_insert(now);
                range.clone()
            }
        };
        if head.is_some_and(|head| range.contains(&head)) {
            self.head.request_instant = now;
        }
        log_end.segments.range_mut(range).for_each(|(_, segment)| segment.request_instant = now);
    }

    /// Records that `request` ran from `start` to `now`, and has found the segments at `positions`, in log order.
    pub fn finish_request(
        &mut self,
        log_end: &LogEnd,
        request: &CheckRequest,
        (start, now): (Instant, Instant),
        positions: &[Position],
    ) {
        self.pending_request_count -= 1;
        while self
            .unanswered_starts
            .pop_front_if(|other| *other <= start && !positions.is_empty())
            .is_some()
        {}
        let CheckRequest::Listing(range) = request else { return };
        self.pending_listing_count -= 1;
        let is_complete = !positions.is_empty()
            && log_end.segments.range(range.clone()).all(|(position, segment)| {
                segment.upload_end.is_none_or(|end| end >= start)
                    || positions.binary_search(position).is_ok()
            });
        if is_complete && now - start <= self.get_max_listing_duration() {
            self.unanswered_listing_start = None;
        } else {
            self.unanswered_listing_start.get_or_insert(start);
            let delay = ((now - start) * LISTING_RETRY_FACTOR).max(MIN_LISTING_RETRY_DELAY);
            self.listing_retry_instant = now + delay;
        }
    }
}
