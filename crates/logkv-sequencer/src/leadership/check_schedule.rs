//! Which requests check the [`LogEnd`], and when. It does no I/O, and no guarantee depends on it.
//!
//! A check has a *deadline*: the time at which the first commit that needs it is expected to be ready otherwise.
//! It is repeated after a fixed fraction of the time that remains, so commits share checks, and those become dense
//! only where a commit is about to wait. With 162 ms left, they start 0, 54, 90, 114 and 130 ms later, until one
//! is answered.
//!
//! One listing checks many segments. Each gets a HEAD instead if few are due, if the bucket is striped, so that a
//! listing waits for the slowest stripe, or while listings are slow: MinIO reads a whole directory for each
//! (journal/log-checks.md). A striped bucket gets both while its HEADs are slow or fail.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::time::Duration;

use logkv_log::format::Position;
use logkv_runtime::Instant;

use super::log_end::{LogEnd, MAX_CHECK_AGE, RequiredSegment};
use crate::commit::UploadSamples;

/// More due segments than this get a listing. On S3 it has the price of 12.5 HEADs, but a commit would wait for the
/// slowest of those.
const MAX_HEAD_CHECKED_COUNT: usize = 3;
/// A durable segment counts toward that if it is due within this fraction of an upload's duration.
const LOOKAHEADS_PER_UPLOAD_DURATION: u32 = 10;
/// A check is repeated after this fraction of the time from its start to its deadline.
const SLACK_DIVISOR: u32 = 3;
/// The same where no listing is used. A HEAD costs little, and a commit waits for the slowest.
const HEAD_SLACK_DIVISOR: u32 = 6;
/// The time after which a check is repeated once its deadline is near or past.
const MIN_REPEAT_INTERVAL: Duration = Duration::from_millis(5);
/// The same, if nothing needs it.
const IDLE_INTERVAL: Duration = Duration::from_millis(500);
/// In a slow bucket or on a slow link, a segment's checks are at least these fractions apart: of the age of the
/// oldest upload in flight, and of that of the first check since one succeeded.
const CHECKS_PER_UPLOAD_AGE: u32 = 36;
const CHECKS_PER_UNANSWERED_AGE: u32 = 16;
const MAX_PENDING_REQUEST_COUNT: usize = 512;
/// Listings are slow if none is answered within this multiple of an upload's duration.
const MAX_LISTING_DURATION_FACTOR: u32 = 2;
/// After a slow listing, the next one waits for this multiple of its duration.
const LISTING_RETRY_FACTOR: u32 = 10;
const MIN_LISTING_RETRY_DELAY: Duration = Duration::from_secs(1);
/// How long the HEADs count as slow after one has taken as long as a slow listing, or has missed a durable segment.
const SLOW_HEADS_TIME: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, PartialEq)]
pub enum CheckRequest {
    Head(Position),
    /// Within one epoch.
    Listing(RangeInclusive<Position>),
}

/// What the commit of one unconfirmed upload needs, and when.
struct Commit {
    position: Position,
    required_instant: Instant,
    head_instant: Instant,
    /// When this upload and all earlier ones are expected to have ended.
    deadline: Instant,
}

#[derive(Default)]
pub struct CheckSchedule {
    /// The start of the last check of the last committed segment, whichever that was.
    head_request_instant: Instant,
    last_upload_end: Instant,
    upload_samples: UploadSamples,
    /// About the third quartile of `upload_samples`, since a commit waits for the slowest of several uploads.
    upload_duration: Duration,
    round_count: usize,
    pending_request_count: usize,
    pending_listing_count: usize,
    /// The starts of the last requests that are later than every successful one.
    unanswered_starts: VecDeque<Instant>,
    /// The start of the first listing since one was last answered in time.
    unanswered_listing_start: Option<Instant>,
    /// While listings are slow, none starts before this.
    listing_retry_instant: Instant,
    /// Until when the HEADs count as slow.
    slow_heads_end: Instant,
}

impl CheckSchedule {
    pub fn record_upload_end(&mut self, start: Instant, now: Instant) {
        let time = self.upload_samples.record_upload(now - start);
        (self.last_upload_end, self.upload_duration) =
            (now, time.median + time.interquartile_range / 2);
    }

    /// Returns the requests that start `now`, and when to call it again. `head` is the last committed segment.
    pub fn start_requests(
        &mut self,
        log_end: &mut LogEnd,
        head: Option<Position>,
        is_striped: bool,
        now: Instant,
    ) -> (Vec<CheckRequest>, Instant) {
        let mut due_instants = self.list_due_instants(log_end, head, is_striped, now);
        let mut requests = self.select_requests(log_end, &mut due_instants, is_striped, now);
        if !requests.is_empty() {
            // In a fixed order, a round-robin balancer could send all of a segment's checks to one slow server.
            self.round_count += 1;
            let first_index = self.round_count % requests.len();
            requests.rotate_left(first_index);
        }
        requests.truncate(MAX_PENDING_REQUEST_COUNT - self.pending_request_count);
        requests.iter().for_each(|request| self.record_request(log_end, head, request, now));
        if !requests.is_empty() {
            due_instants = self.list_due_instants(log_end, head, is_striped, now);
        }
        // A segment that is still due waits for the end of a request.
        let instants = due_instants.into_iter().map(|(_, instant)| instant);
        (requests, instants.filter(|instant| *instant > now).min().unwrap_or(now + IDLE_INTERVAL))
    }

    fn list_commits(&self, log_end: &LogEnd) -> Vec<Commit> {
        let mut deadline = Instant::default();
        let commits = log_end.uploads.iter().map(|(&position, upload)| {
            if !upload.is_stored {
                deadline = deadline.max(upload.start + self.upload_duration);
            }
            let (required_instant, head_instant) = (upload.required_instant, upload.head_instant);
            Commit { position, required_instant, head_instant, deadline }
        });
        commits.collect()
    }

    /// Returns the least time between two checks of a segment.
    fn compute_backoff(&self, log_end: &LogEnd, now: Instant) -> Duration {
        let upload_age = now - log_end.get_oldest_in_flight_start().unwrap_or(now);
        let unanswered_age = now - self.unanswered_starts.front().copied().unwrap_or(now);
        (upload_age / CHECKS_PER_UPLOAD_AGE).max(unanswered_age / CHECKS_PER_UNANSWERED_AGE)
    }

    /// Returns when the next check of each segment is due, if it needs any.
    fn list_due_instants(
        &self,
        log_end: &LogEnd,
        head: Option<Position>,
        is_striped: bool,
        now: Instant,
    ) -> Vec<(Position, Instant)> {
        let (commits, backoff) = (self.list_commits(log_end), self.compute_backoff(log_end, now));
        let newest_instant =
            commits.last().map(|commit| commit.required_instant).unwrap_or_default();
        let uses_heads = is_striped || log_end.segments.len() <= MAX_HEAD_CHECKED_COUNT;
        let slack_divisor = if uses_heads { HEAD_SLACK_DIVISOR } else { SLACK_DIVISOR };
        let compute_due_instant = |request_instant, required_instant, deadline: Option<Instant>| {
            let is_repeat = request_instant >= newest_instant.max(required_instant);
            let min_interval = backoff.max(MIN_REPEAT_INTERVAL * u32::from(is_repeat));
            let interval = deadline.map(|deadline| (deadline - request_instant) / slack_divisor);
            request_instant + interval.unwrap_or(IDLE_INTERVAL).max(min_interval).min(IDLE_INTERVAL)
        };
        let in_flight_start = log_end.get_oldest_in_flight_start();
        let last_durable_position = log_end.get_last_durable_position();
        let segments = log_end.segments.iter().filter_map(|(&position, segment)| {
            let RequiredSegment { found_instant, awaited_instant, request_instant, .. } = *segment;
            let commit = commits.get(commits.partition_point(|commit| {
                commit.position < position || commit.required_instant <= found_instant
            }));
            let due_instant = if segment.upload_end.is_none() {
                // It may land long before its response arrives, which matters once a later upload has ended.
                let commit = commit.filter(|commit| commit.position <= last_durable_position)?;
                compute_due_instant(
                    request_instant.max(found_instant),
                    found_instant,
                    Some(commit.deadline),
                )
            } else {
                // One check after the last upload removes it from the set.
                let is_last_check = in_flight_start.is_none()
                    && segment.is_superseded(log_end.superseded_instant)
                    && request_instant < self.last_upload_end;
                let deadlines = [
                    commit.map(|commit| commit.deadline),
                    (found_instant < awaited_instant)
                        .then(|| awaited_instant + self.upload_duration),
                    is_last_check.then_some(request_instant),
                ];
                compute_due_instant(
                    request_instant,
                    awaited_instant,
                    deadlines.into_iter().flatten().min(),
                )
            };
            Some((position, due_instant))
        });
        let head = head.map(|head| {
            let found_instant = log_end.head_found_instant;
            let commit = commits.iter().find(|commit| commit.head_instant > found_instant);
            let expiry = in_flight_start.map(|start| start.max(found_instant) + MAX_CHECK_AGE);
            let deadline = commit.map(|commit| commit.deadline).into_iter().chain(expiry).min();
            let required_instant = commit.map(|commit| commit.head_instant).unwrap_or_default();
            (head, compute_due_instant(self.head_request_instant, required_instant, deadline))
        });
        segments.chain(head).collect()
    }

    fn select_requests(
        &self,
        log_end: &LogEnd,
        due_instants: &mut Vec<(Position, Instant)>,
        is_striped: bool,
        now: Instant,
    ) -> Vec<CheckRequest> {
        due_instants.sort();
        due_instants.dedup_by_key(|(position, _)| *position);
        let lookahead_end = now + self.upload_duration / LOOKAHEADS_PER_UPLOAD_DURATION;
        let are_listings_slow = self
            .unanswered_listing_start
            .is_some_and(|start| now - start > self.get_max_listing_duration());
        let can_retry = self.pending_listing_count == 0 && now >= self.listing_retry_instant;
        let mut requests = Vec::new();
        for checks in due_instants.chunk_by(|left, right| left.0.epoch == right.0.epoch) {
            let list_due = |end: Instant| {
                checks.iter().filter(move |check| check.1 <= end).map(|check| check.0)
            };
            let count_durable =
                |end| list_due(end).filter(|position| !log_end.is_in_flight(*position)).count();
            let has_many = list_due(now).count() > MAX_HEAD_CHECKED_COUNT
                || count_durable(now) > 0 && count_durable(lookahead_end) > MAX_HEAD_CHECKED_COUNT;
            let prefers_listing = has_many && (!is_striped || now < self.slow_heads_end);
            if prefers_listing && (can_retry || !are_listings_slow) {
                let (first, last) = (checks[0].0, checks[checks.len() - 1].0);
                let later = log_end.segments.range(last..last.epoch.get_next().get_position(0));
                let last = later.last().map_or(last, |(position, _)| *position);
                requests.push(CheckRequest::Listing(first..=last));
            }
            if !prefers_listing || are_listings_slow || is_striped {
                requests.extend(list_due(now).map(CheckRequest::Head));
            }
        }
        requests
    }

    fn get_max_listing_duration(&self) -> Duration {
        match self.upload_duration {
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
            self.head_request_instant = now;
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
        let range = match request {
            CheckRequest::Listing(range) => range,
            CheckRequest::Head(position) => {
                let upload_end = log_end.segments.get(position).and_then(|it| it.upload_end);
                let has_failed = positions.is_empty() && upload_end.is_some_and(|end| end < start);
                if has_failed || now - start > self.get_max_listing_duration() {
                    self.slow_heads_end = now + SLOW_HEADS_TIME;
                }
                return;
            }
        };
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
