//! Proof that the bucket still holds the log that this epoch extends.
//!
//! A create succeeds even if the bucket was replaced by an older copy, and the segment then follows a
//! gap. So checks of the last committed segment run beside each upload, which counts as durable only when
//! a check that started no earlier, and at most [`MAX_CHECK_AGE`] before its end, has succeeded
//! (journal/bucket-mistakes.md). The checks include the last durable segment, which may wait for a slow
//! upload of an earlier slot and then commits without a check of its own.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use logkv_runtime::{Environment, Instant};
use logkv_storage::BucketError;
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};

use crate::format::SegmentLink;
use crate::sequencer::process::Process;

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
    /// The durable segment with the highest slot, committed or not.
    last_durable: Mutex<SegmentLink>,
}

impl ContinuityChecks {
    /// Includes the segment that `link` ends in later checks, until a later one is durable.
    pub fn record_durable_segment(&self, link: SegmentLink) {
        let mut last_durable = self.last_durable.lock();
        if last_durable.end < link.end {
            *last_durable = link;
        }
    }

    /// Returns the output of `upload`, once the bucket is known to have held the log near its end.
    pub async fn confirm_upload<F: Future>(
        &self,
        environment: &Environment,
        upload: F,
    ) -> F::Output {
        let _upload = self.uploads.clone();
        let upload = async { (upload.await, environment.get_instant()) };
        let ((output, end), ()) = futures::join!(upload, self.confirm_log());
        self.wait_for_progress(|progress| progress.confirmed_instant + MAX_CHECK_AGE >= end).await;
        output
    }

    /// Waits for a check that starts after this call and finds the last committed segment.
    pub async fn confirm_log(&self) {
        let mut number = 0;
        self.progress.send_if_modified(|progress| {
            number = progress.started_count + 1;
            progress.required_number = number;
            false
        });
        self.demand.notify_one();
        self.wait_for_check(number).await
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
        let (environment, Self { progress, demand, uploads, .. }) = (&process.environment, self);
        let mut checks = FuturesUnordered::new();
        let mut start = environment.get_instant();
        loop {
            let Progress { started_count, required_number, confirmed_number, .. } =
                *progress.borrow();
            let hedge_interval = HEDGE_INTERVAL
                * (1 + (started_count - confirmed_number) / CHECKS_PER_BACKOFF_STEP) as u32;
            let is_required = required_number > confirmed_number || Arc::strong_count(uploads) > 1;
            let interval =
                if is_required { hedge_interval.min(IDLE_INTERVAL) } else { IDLE_INTERVAL };
            tokio::select! {
                biased;
                Some((number, instant, outcome)) = checks.next() => {
                    match outcome {
                        Ok(Ok(())) if number > confirmed_number => {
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
            let check = environment.timeout(CHECK_TIMEOUT, self.check_log_end(process, &get_head));
            checks.push(async move { (started_count + 1, start, check.await) });
        }
    }

    async fn check_log_end(
        &self,
        process: &Process,
        get_head: &impl Fn() -> SegmentLink,
    ) -> Result<(), BucketError> {
        let last_durable = *self.last_durable.lock();
        let check_uncommitted = async {
            match last_durable.end > get_head().end {
                true => check_last_segment(process, &|| last_durable).await,
                false => Ok(()),
            }
        };
        futures::try_join!(check_last_segment(process, get_head), check_uncommitted).map(drop)
    }
}

async fn check_last_segment(
    process: &Process,
    get_head: &impl Fn() -> SegmentLink,
) -> Result<(), BucketError> {
    let Some(position) = get_head().end.get_previous() else { return Ok(()) };
    let name = position.get_object_name();
    match process.bucket.get_bucket().head(&name).await {
        // The segment may have expired during a pause, and the 404 of a HEAD may be a proxy's.
        Err(BucketError::NotFound(_)) => process.reader.verify_head(get_head()).await,
        outcome => outcome.map(drop),
    }
}
