//! The durable segments whose presence in the bucket no other segment implies. It does no I/O.
//!
//! Overlapping uploads land in any order, so a copy may have one of them and lack another. A copy that has a
//! segment has all those whose uploads ended before its upload started, so these need no further check.

use std::collections::BTreeMap;
use std::time::Duration;

use logkv_log::format::{Position, SegmentLink};
use logkv_runtime::Instant;

/// While more segments than this need checks, each may have been found [`MAX_CHECK_LAG`] before an upload's
/// start. Otherwise every commit would wait for the slowest of dozens of requests.
const MAX_EXACTLY_CHECKED_COUNT: usize = 4;
const MAX_CHECK_LAG: Duration = Duration::from_millis(300);
/// The time after which a check is repeated, if a commit waits for it.
pub const URGENT_HEDGE_DELAY: Duration = Duration::from_millis(10);
/// The same, if an upload in flight needs it, without and with that lag.
pub const HEDGE_DELAY: Duration = Duration::from_millis(20);
const LAGGED_HEDGE_DELAY: Duration = Duration::from_millis(25);
/// The same, if no upload needs it.
const IDLE_CHECK_INTERVAL: Duration = Duration::from_secs(4);
/// A segment's delay doubles with this many pending checks, which bounds the requests to a slow bucket.
const CHECKS_PER_DOUBLING: u32 = 6;

/// Since when the earlier segments must have been found, before some uploads commit.
#[derive(Clone, Copy, Default)]
pub struct Requirement {
    /// The last start of those uploads.
    start: Instant,
    /// The same, of those that started while few segments needed checks.
    exact_start: Instant,
}

impl Requirement {
    fn merge_with(self, other: Self) -> Self {
        Self {
            start: self.start.max(other.start),
            exact_start: self.exact_start.max(other.exact_start),
        }
    }

    /// Returns whether it suffices that a segment was found at `instant`.
    fn is_met_by(self, instant: Instant, is_exact: bool) -> bool {
        instant + MAX_CHECK_LAG >= self.start && (!is_exact || instant >= self.exact_start)
    }
}

struct RecentUpload {
    link: SegmentLink,
    requirement: Requirement,
    end: Instant,
    /// The start of the last check that included the segment, or else of its upload.
    request_instant: Instant,
    /// The checks that have started since the segment was last found.
    pending_count: u32,
    /// Whether the last check ends the need for further ones.
    is_request_final: bool,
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

#[derive(Default)]
pub struct RecentUploads {
    /// By the end of each segment.
    uploads: BTreeMap<Position, RecentUpload>,
    /// Of all uploads that have started, and of those that have finished too.
    started: Requirement,
    finished: Requirement,
    /// Of everything that has waited for [`Self::is_confirmed`].
    awaited: Requirement,
}

impl RecentUploads {
    /// Returns the requirement of an upload that starts `now`.
    pub fn start_upload(&mut self, now: Instant) -> Requirement {
        let exact_start = if self.is_exact() { now } else { Instant::default() };
        let requirement = Requirement { start: now, exact_start };
        self.started = self.started.merge_with(requirement);
        requirement
    }

    /// Adds a segment that is durable since `end`. Returns the requirement of its upload and of those that
    /// would commit with it.
    pub fn finish_upload(
        &mut self,
        link: SegmentLink,
        requirement: Requirement,
        end: Instant,
    ) -> Requirement {
        let upload = RecentUpload {
            link,
            requirement,
            end,
            request_instant: requirement.start,
            pending_count: 0,
            is_request_final: false,
            confirmed_instant: requirement.start,
        };
        self.uploads.insert(link.end, upload);
        self.finished = self.finished.merge_with(requirement);
        self.awaited = self.awaited.merge_with(requirement);
        let later_uploads = self.uploads.range(link.end..).map(|(_, upload)| upload.requirement);
        later_uploads.fold(requirement, Requirement::merge_with)
    }

    /// Requires the segments that are durable `now` as an upload would. Returns the end of the last one too.
    pub fn require_segments(&mut self, now: Instant) -> (Position, Requirement) {
        let requirement = self.start_upload(now);
        self.awaited = self.awaited.merge_with(requirement);
        (self.uploads.keys().next_back().copied().unwrap_or_default(), requirement)
    }

    /// Returns whether each segment up to `end` meets `requirement`.
    pub fn is_confirmed(&self, end: Position, requirement: Requirement) -> bool {
        let mut uploads = self.uploads.range(..=end);
        uploads.all(|(_, upload)| requirement.is_met_by(upload.confirmed_instant, self.is_exact()))
    }

    fn is_exact(&self) -> bool {
        self.uploads.len() <= MAX_EXACTLY_CHECKED_COUNT
    }

    /// Returns the segments whose checks start `now`: first `head`, and then those that are due. Each
    /// needs one after its supersession, and earlier ones only if an upload requires them.
    pub fn select_targets(&mut self, head: Option<SegmentLink>, now: Instant) -> Vec<CheckTarget> {
        let Self { started, finished, awaited, .. } = *self;
        let is_exact = self.is_exact();
        let mut targets =
            Vec::from_iter(head.map(|link| CheckTarget { link, is_superseded: false }));
        for upload in self.uploads.values_mut() {
            let RecentUpload { link, confirmed_instant, request_instant, .. } = *upload;
            let delay = if !awaited.is_met_by(request_instant, is_exact) {
                Duration::ZERO
            } else if !awaited.is_met_by(confirmed_instant, is_exact) {
                URGENT_HEDGE_DELAY
            } else if started.is_met_by(confirmed_instant, is_exact) {
                IDLE_CHECK_INTERVAL
            } else if is_exact {
                HEDGE_DELAY
            } else {
                LAGGED_HEDGE_DELAY
            };
            let delay = (delay * (1 << (upload.pending_count / CHECKS_PER_DOUBLING).min(8)))
                .min(IDLE_CHECK_INTERVAL);
            let is_superseded = upload.end < finished.start;
            if Some(link) == head {
                targets[0].is_superseded = is_superseded;
            } else if now >= request_instant + delay || is_superseded && !upload.is_request_final {
                targets.push(CheckTarget { link, is_superseded });
            } else {
                continue;
            }
            (upload.request_instant, upload.is_request_final) = (now, is_superseded);
            upload.pending_count += 1;
        }
        targets
    }

    /// Records whether the check from `start` has found `target`.
    pub fn record_outcome(&mut self, target: CheckTarget, start: Instant, is_found: bool) {
        if is_found && target.is_superseded {
            self.uploads.remove(&target.link.end);
        } else if let Some(upload) = self.uploads.get_mut(&target.link.end) {
            if is_found {
                upload.pending_count = 0;
                upload.confirmed_instant = upload.confirmed_instant.max(start);
            } else {
                upload.is_request_final = false;
            }
        }
    }
}
