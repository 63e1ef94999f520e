//! Proof that the bucket still holds the log that this epoch extends.
//!
//! A create succeeds even if the bucket was replaced by an older copy, and the segment then follows a
//! gap. So checks of the last committed segment run beside each upload, which counts as durable only when
//! a check that started no earlier, and at most [`MAX_CHECK_AGE`] before its end, has succeeded
//! (journal/bucket-mistakes.md). The checks also cover the [recent uploads](super::recent_uploads), each of
//! which must be found after a segment's upload has started, before that segment commits.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use logkv_log::format::{Position, SegmentLink};
use logkv_runtime::{Environment, Instant};
use logkv_storage::{BucketError, CreateOutcome};
use tokio::sync::{Notify, watch};

use super::recent_uploads::{HEDGE_DELAY, RecentUploads, Requirement, URGENT_HEDGE_DELAY};
use crate::process::Process;

/// Each interval grows with the unconfirmed checks, which bounds the requests to a stalled bucket.
const CHECKS_PER_BACKOFF_STEP: u64 = 10;
/// The head's also grows with the checks since the last upload started.
const CHECKS_PER_SLOW_UPLOAD_STEP: u64 = 12;
/// Uploads share a check, for whose start each waits at most this fraction of an upload's duration.
const CHECKS_PER_UPLOAD_DURATION: u32 = 6;
/// Several times a HEAD's usual latency, so that an upload rarely waits.
const MAX_CHECK_AGE: Duration = Duration::from_millis(200);
const IDLE_INTERVAL: Duration = Duration::from_millis(500);
const CHECK_TIMEOUT: Duration = Duration::from_secs(5);

/// The checks of one epoch, which are numbered from 1 in the order of their starts.
#[derive(Clone, Copy, Default)]
struct Progress {
    started_count: u64,
    /// The highest number that a caller waits for.
    required_number: u64,
    confirmed_number: u64,
    /// The start of that check.
    confirmed_instant: Instant,
    last_upload_duration: Duration,
}

#[derive(Default)]
pub struct ContinuityChecks {
    progress: watch::Sender<Progress>,
    demand: Notify,
    /// Cloned by each upload in flight.
    uploads: Arc<()>,
    recent_uploads: watch::Sender<RecentUploads>,
}

impl ContinuityChecks {
    /// Returns the outcome of the `upload` of the segment that `link` ends, once the bucket is known to have held
    /// the log near its end.
    pub async fn confirm_upload(
        &self,
        environment: &Environment,
        link: SegmentLink,
        upload: impl Future<Output = CreateOutcome>,
    ) -> CreateOutcome {
        let _upload = self.uploads.clone();
        let start = environment.get_instant();
        let requirement = self.update_recent_uploads(|uploads| uploads.start_upload(start));
        let number = self.request_check();
        let (outcome, end) = (upload.await, environment.get_instant());
        if outcome == CreateOutcome::Created {
            self.progress.send_if_modified(|progress| {
                progress.last_upload_duration = end - start;
                false
            });
            let requirement =
                self.update_recent_uploads(|uploads| uploads.finish_upload(link, requirement, end));
            self.wait_for_recent_uploads(link.end, requirement).await;
        }
        self.wait_for_check(number).await;
        self.wait_for_progress(|progress| progress.confirmed_instant + MAX_CHECK_AGE >= end).await;
        outcome
    }

    /// Waits for a check that starts after this call and finds the last committed segment.
    pub async fn confirm_log(&self) {
        self.wait_for_check(self.request_check()).await
    }

    /// Waits until the segments that are durable `now` are found again.
    pub async fn confirm_recent_uploads(&self, now: Instant) {
        let _upload = self.uploads.clone();
        let (end, requirement) =
            self.update_recent_uploads(|uploads| uploads.require_segments(now));
        self.wait_for_recent_uploads(end, requirement).await
    }

    /// Wakes no waiter.
    fn update_recent_uploads<T>(&self, update: impl FnOnce(&mut RecentUploads) -> T) -> T {
        let mut output = None;
        self.recent_uploads.send_if_modified(|uploads| {
            output = Some(update(uploads));
            false
        });
        output.expect("send_if_modified calls its argument")
    }

    fn count_uploads(&self) -> usize {
        Arc::strong_count(&self.uploads) - 1
    }

    /// Returns the number of the next check, which starts within [`HEDGE_DELAY`].
    fn request_check(&self) -> u64 {
        let mut number = 0;
        self.progress.send_if_modified(|progress| {
            number = progress.started_count + 1;
            progress.required_number = number;
            false
        });
        self.demand.notify_one();
        number
    }

    async fn wait_for_recent_uploads(&self, end: Position, requirement: Requirement) {
        let mut uploads = self.recent_uploads.subscribe();
        self.demand.notify_one();
        let outcome =
            uploads.wait_for(|uploads| uploads.is_confirmed(end, requirement)).await.map(drop);
        outcome.expect("self holds the sender")
    }

    /// Like [`Self::confirm_log`], but it causes no request, and so may take [`IDLE_INTERVAL`] longer.
    pub async fn wait_for_next_check(&self) {
        let number = self.progress.borrow().started_count + 1;
        self.wait_for_check(number).await
    }

    async fn wait_for_check(&self, number: u64) {
        self.wait_for_progress(|progress| progress.confirmed_number >= number).await
    }

    async fn wait_for_progress(&self, is_confirmed: impl FnMut(&Progress) -> bool) {
        let outcome = self.progress.subscribe().wait_for(is_confirmed).await.map(drop);
        outcome.expect("self holds the sender")
    }

    /// Runs the checks of the head that `get_head` returns, until the bucket has lost the end of the log.
    pub async fn run_checks(
        &self,
        process: &Process,
        get_head: impl Fn() -> SegmentLink,
    ) -> BucketError {
        let (environment, Self { progress, demand, .. }) = (&process.environment, self);
        let mut checks = FuturesUnordered::new();
        let (mut start, mut head_start) = (environment.get_instant(), environment.get_instant());
        loop {
            let (interval, head_interval) = self.compute_intervals();
            tokio::select! {
                biased;
                Some((number, instant, target, is_head, outcome)) = checks.next() => {
                    let is_found = matches!(outcome, Ok(Ok(())));
                    self.recent_uploads
                        .send_modify(|uploads| uploads.record_outcome(target, instant, is_found));
                    match outcome {
                        Ok(Ok(())) if is_head && number > progress.borrow().confirmed_number => {
                            progress.send_modify(|progress| {
                                (progress.confirmed_number, progress.confirmed_instant) = (number, instant)
                            })
                        }
                        Ok(Err(error @ BucketError::Corrupt { .. })) => return error,
                        _ => {}
                    }
                    continue;
                }
                () = demand.notified() => {}
                () = environment.sleep_until((start + interval).min(head_start + head_interval)) => {}
            }
            start = environment.get_instant();
            let head = (start >= head_start + self.compute_intervals().1).then(&get_head);
            if head.is_some() {
                head_start = start;
                // Only confirmations wake the waiters.
                progress.send_if_modified(|progress| {
                    progress.started_count += 1;
                    false
                });
            }
            let number = progress.borrow().started_count;
            let mut targets =
                self.update_recent_uploads(|uploads| uploads.select_targets(head, start));
            // In a fixed order, a round-robin balancer could send all of a segment's checks to one slow server.
            let first_index = number as usize % targets.len().max(1);
            targets.rotate_left(first_index);
            checks.extend(targets.into_iter().map(|target| async move {
                let check = environment.timeout(CHECK_TIMEOUT, check_segment(process, target.link));
                (number, start, target, Some(target.link) == head, check.await)
            }));
        }
    }

    /// Returns the time between two selections of the recent uploads, and between two checks of the head.
    fn compute_intervals(&self) -> (Duration, Duration) {
        let Progress {
            started_count, required_number, confirmed_number, last_upload_duration, ..
        } = *self.progress.borrow();
        if required_number <= confirmed_number && self.count_uploads() == 0 {
            return (IDLE_INTERVAL, IDLE_INTERVAL);
        }
        let step_count = 1 + (started_count - confirmed_number) / CHECKS_PER_BACKOFF_STEP;
        let [interval, hedge_interval] = [URGENT_HEDGE_DELAY, HEDGE_DELAY]
            .map(|delay| (delay * step_count as u32).min(IDLE_INTERVAL));
        let has_waiter = self.progress.receiver_count() > 0;
        // No upload has started during these checks, so one is slow, and they would take its link.
        let slow_step_count =
            1 + started_count.saturating_sub(required_number) / CHECKS_PER_SLOW_UPLOAD_STEP;
        let mut head_interval = if has_waiter {
            interval
        } else {
            (hedge_interval * slow_step_count as u32).min(IDLE_INTERVAL)
        };
        if required_number > started_count {
            head_interval = head_interval.min(last_upload_duration / CHECKS_PER_UPLOAD_DURATION);
        }
        (interval, head_interval)
    }
}

/// Fails unless the bucket has the segment that `link` ends.
async fn check_segment(process: &Process, link: SegmentLink) -> Result<(), BucketError> {
    let Some(position) = link.end.get_previous() else { return Ok(()) };
    match process.bucket.get_bucket().head(&position.get_object_name()).await {
        // The segment may have expired during a pause, and the 404 of a HEAD may be a proxy's.
        Err(BucketError::NotFound(_)) => process.reader.verify_head(link).await,
        outcome => outcome.map(drop),
    }
}
