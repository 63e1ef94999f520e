//! Limits a client's requests by their time without progress, instead of by their number of attempts.
//!
//! A stall and every kind of failure then have the same effect, and a caller need not repeat its work after a short outage
//! (journal/bugs/DL14-forced-promotion-short-outage.md).

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use futures::future::{FusedFuture, FutureExt};
use logkv_runtime::Environment;
use parking_lot::Mutex;

use crate::BucketError;
use crate::progress::TransferProgress;

/// Time is counted in these intervals, so a pause of the process counts as one.
const CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// A body that always breaks off has progress between its failures, like a long download with several outages.
const MAX_OUTAGE_COUNT: usize = 4;

/// The method, and the first component of the object's name.
type RequestKind = (&'static str, String);

/// For how long the requests of [`crate::BucketClient::with_outage_policy`] may make no progress.
pub struct OutagePolicy {
    contact_timeout: Duration,
    outage_timeout: Duration,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// Whether the last request of each kind was answered.
    outcomes: BTreeMap<RequestKind, bool>,
    is_last_request_answered: bool,
    has_answer: bool,
    has_timeout: bool,
}

impl OutagePolicy {
    /// A request normally has `outage_timeout`. It has `contact_timeout` before the bucket's first answer, and
    /// after a timeout until the bucket answers again and the last request of its kind was answered. So a caller
    /// with many steps waits for one outage only once.
    pub fn new(contact_timeout: Duration, outage_timeout: Duration) -> Self {
        Self { contact_timeout, outage_timeout, state: Mutex::default() }
    }

    /// Returns whether the bucket has answered any request.
    pub fn has_answer(&self) -> bool {
        self.state.lock().has_answer
    }

    fn get_timeout(&self, kind: &RequestKind) -> Duration {
        let state = self.state.lock();
        let is_available = state.is_last_request_answered
            && state.outcomes.get(kind).copied().unwrap_or(!state.has_timeout);
        if is_available { self.outage_timeout } else { self.contact_timeout }
    }

    /// Repeats `run_attempts` until it succeeds, the object is absent or its timeout has passed. Each download
    /// that receives bytes must set `has_progress`.
    pub(crate) async fn run_request<T, F: Future<Output = Result<T, BucketError>>>(
        &self,
        environment: &Environment,
        (method, name): (&'static str, &str),
        has_progress: &AtomicBool,
        run_attempts: impl Fn() -> F,
    ) -> Result<T, BucketError> {
        let kind = (method, name.split('/').next().unwrap_or_default().to_owned());
        let (mut total_time, mut idle_time) = (Duration::ZERO, Duration::ZERO);
        let (mut attempts, mut cause) = (pin!(run_attempts().fuse()), String::new());
        let (mut timeout, mut first_failure_time) = (self.get_timeout(&kind), None);
        let mut outage_count = 1;
        let (outcome, is_answered) = loop {
            match environment.timeout(CHECK_INTERVAL, &mut attempts).await {
                // Only these describe the object. Any other error, such as a 403, may end like an outage.
                Ok(outcome @ (Ok(_) | Err(BucketError::NotFound(_)))) => break (outcome, true),
                Ok(Err(error)) => {
                    let message = match error {
                        BucketError::Transient(message) => message,
                        error => error.to_string(),
                    };
                    // Without progress since then, `idle_time` would have ended the request.
                    if total_time - *first_failure_time.get_or_insert(total_time) >= timeout {
                        (outage_count, first_failure_time) = (outage_count + 1, Some(total_time));
                    }
                    if outage_count > MAX_OUTAGE_COUNT {
                        break (Err(BucketError::Transient(message)), false);
                    }
                    cause = format!(": {message}");
                    continue;
                }
                // An interval follows each failure, so immediate failures neither spin nor shorten the timeout.
                Err(_) if attempts.is_terminated() => attempts.set(run_attempts().fuse()),
                Err(_) => {}
            }
            total_time += CHECK_INTERVAL;
            idle_time += CHECK_INTERVAL;
            if has_progress.swap(false, Relaxed) {
                idle_time = Duration::ZERO;
            }
            timeout = timeout.max(self.get_timeout(&kind));
            if idle_time >= timeout {
                let message = format!("{method} {name} made no progress within {timeout:?}{cause}");
                break (Err(BucketError::Transient(message)), false);
            }
        };
        let mut state = self.state.lock();
        state.outcomes.insert(kind, is_answered);
        state.is_last_request_answered = is_answered;
        // The 404 of a HEAD has no error code, so it also stands for a missing bucket, or a proxy without a backend.
        state.has_answer |= is_answered && (outcome.is_ok() || method != "head");
        state.has_timeout |= !is_answered;
        outcome
    }
}

/// Runs `attempt`, and sets `has_progress` whenever that has received bytes.
pub(crate) async fn report_progress<F: Future>(
    has_progress: Option<&AtomicBool>,
    attempt: F,
) -> F::Output {
    let Some(has_progress) = has_progress else { return attempt.await };
    let (progress, mut attempt) = (TransferProgress::get_current(), pin!(attempt));
    let mut reported_bytes = 0;
    poll_fn(|context| {
        let poll = attempt.as_mut().poll(context);
        let received_bytes = progress.get_transferred_size();
        has_progress.fetch_or(received_bytes > reported_bytes, Relaxed);
        reported_bytes = received_bytes;
        poll
    })
    .await
}

#[cfg(test)]
mod tests {
    use logkv_runtime::testing::TestNetwork;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn long_download_is_repeated_after_its_first_failure_but_not_for_ever() {
        let environment = TestNetwork::new(1).create_host("node").get_environment();
        let timeout = Duration::from_secs(2);
        for failure_count in [1, 2, 3, usize::MAX] {
            let (has_progress, attempt_count) = (AtomicBool::new(false), Mutex::new(0));
            let download = async || {
                for _ in 0..10 {
                    environment.sleep(timeout / 4).await;
                    has_progress.store(true, Relaxed);
                }
                *attempt_count.lock() += 1;
                match *attempt_count.lock() > failure_count {
                    true => Ok(()),
                    false => Err(BucketError::Transient("connection reset".into())),
                }
            };
            let policy = OutagePolicy::new(timeout, timeout);
            let outcome =
                policy.run_request(&environment, ("GET", "log/1"), &has_progress, download).await;
            assert_eq!(outcome.is_ok(), failure_count < usize::MAX, "{outcome:?}");
        }
    }
}
