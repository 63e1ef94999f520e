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

use super::recent_uploads::RecentUploads;
use crate::process::Process;

/// The time after which a check is repeated during an upload. Under load, uploads start
/// more often than this, and need no repetition.
const HEDGE_INTERVAL: Duration = Duration::from_millis(10);
/// The interval grows with the unconfirmed checks, which bounds the requests to a stalled bucket.
const CHECKS_PER_BACKOFF_STEP: u64 = 10;
/// Several times a HEAD's usual latency, so that an upload rarely waits.
const MAX_CHECK_AGE: Duration = Duration::from_millis(100);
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
        let (start, number) = (environment.get_instant(), self.request_check());
        let (outcome, end) = (upload.await, environment.get_instant());
        if outcome == CreateOutcome::Created {
            let mut last_start = start;
            self.recent_uploads.send_if_modified(|uploads| {
                last_start = uploads.add_upload(link, start..end);
                false
            });
            if !self.recent_uploads.borrow().is_confirmed(link.end, last_start) {
                self.demand.notify_one();
            }
            self.wait_for_recent_uploads(link.end, last_start).await;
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
        let (_upload, end) = (self.uploads.clone(), self.recent_uploads.borrow().get_end());
        self.request_check();
        self.wait_for_recent_uploads(end, now).await
    }

    fn count_uploads(&self) -> usize {
        Arc::strong_count(&self.uploads) - 1
    }

    /// Returns the number of the next check, which starts at once.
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

    async fn wait_for_recent_uploads(&self, end: Position, instant: Instant) {
        let mut uploads = self.recent_uploads.subscribe();
        let outcome =
            uploads.wait_for(|uploads| uploads.is_confirmed(end, instant)).await.map(drop);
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
        let mut start = environment.get_instant();
        loop {
            let Progress { started_count, required_number, confirmed_number, .. } =
                *progress.borrow();
            let hedge_interval = HEDGE_INTERVAL
                * (1 + (started_count - confirmed_number) / CHECKS_PER_BACKOFF_STEP) as u32;
            let is_required = required_number > confirmed_number || self.count_uploads() > 0;
            let interval =
                if is_required { hedge_interval.min(IDLE_INTERVAL) } else { IDLE_INTERVAL };
            tokio::select! {
                biased;
                Some((number, instant, target, is_head, outcome)) = checks.next() => {
                    let is_found = matches!(outcome, Ok(Ok(())));
                    self.recent_uploads
                        .send_modify(|uploads| uploads.record_outcome(target, instant, is_found));
                    match outcome {
                        Ok(Ok(())) if is_head && number > confirmed_number => {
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
                () = environment.sleep_until(start + interval) => {}
            }
            start = environment.get_instant();
            // Only confirmations wake the waiters.
            progress.send_if_modified(|progress| {
                progress.started_count += 1;
                false
            });
            let (number, mut targets) = (started_count + 1, Vec::new());
            self.recent_uploads.send_if_modified(|uploads| {
                targets = uploads.select_targets(get_head(), start);
                false
            });
            checks.extend(targets.into_iter().enumerate().map(|(index, target)| async move {
                let check = environment.timeout(CHECK_TIMEOUT, check_segment(process, target.link));
                (number, start, target, index == 0, check.await)
            }));
        }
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
