//! Repeats alone a read that has failed beside the other reads of its command.
//!
//! Concurrent reads share the link and the tenant's limit, and a page's size is unknown before it
//! arrives. So a timeout or a refusal may be the effect of the others, and does not end the command.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use logkv_client::{Client, Error, ErrorCode, Result};
use tokio::sync::RwLock;
use tokio::time::{Instant, sleep};

pub struct ReadRetrier {
    timeout: Duration,
    /// Counts the responses to requests that have timed out, which still occupy the link.
    count_late_responses: Box<dyn Fn() -> u64 + Send + Sync>,
    /// Until a read succeeds, no failure is the effect of another.
    has_succeeded: AtomicBool,
    /// First attempts share this lock, and a repetition holds it exclusively. A repetition's failure
    /// ends every read that has started before it.
    last_failure: RwLock<Option<(Instant, Error)>>,
}

impl ReadRetrier {
    pub fn for_client(client: &Client) -> Self {
        let client = client.clone();
        Self::new(client.get_config().timeout, move || client.get_late_response_count())
    }

    fn new(
        timeout: Duration,
        count_late_responses: impl Fn() -> u64 + Send + Sync + 'static,
    ) -> Self {
        let (has_succeeded, last_failure) = Default::default();
        Self {
            timeout,
            count_late_responses: Box::new(count_late_responses),
            has_succeeded,
            last_failure,
        }
    }

    /// Calls `read` at most three times.
    pub async fn retry_read<T, F: Future<Output = Result<T>>>(
        &self,
        read: impl Fn() -> F,
    ) -> Result<T> {
        let start = Instant::now();
        let check_failure = |failure: &Option<(Instant, Error)>| match failure {
            Some((instant, error)) if *instant > start => Err(error.clone()),
            _ => Ok(()),
        };
        let result = {
            let last_failure = self.last_failure.read().await;
            check_failure(&last_failure)?;
            read().await
        };
        let has_succeeded = self.has_succeeded.fetch_or(result.is_ok(), Relaxed);
        if !(has_succeeded && is_retryable(&result)) {
            return result;
        }
        let mut last_failure = self.last_failure.write().await;
        check_failure(&last_failure)?;
        let late_count = (self.count_late_responses)();
        let mut result = read().await;
        if is_retryable(&result) && (self.count_late_responses)() > late_count {
            self.wait_for_late_responses().await;
            result = read().await;
        }
        result.inspect_err(|error| *last_failure = Some((Instant::now(), error.clone())))
    }

    /// Returns once none has arrived for one timeout.
    async fn wait_for_late_responses(&self) {
        loop {
            let late_count = (self.count_late_responses)();
            sleep(self.timeout).await;
            if (self.count_late_responses)() == late_count {
                return;
            }
        }
    }
}

fn is_retryable<T>(result: &Result<T>) -> bool {
    let code = result.as_ref().err().map(Error::get_code);
    matches!(code, Some(ErrorCode::Unavailable | ErrorCode::Throttled))
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::sync::atomic::AtomicU64;

    use futures::future::join_all;
    use tokio::sync::{Mutex, oneshot};

    use super::*;

    const TIMEOUT: Duration = Duration::from_secs(15);
    const READ_COUNT: usize = 32;

    /// Reads one empty page, and then [`READ_COUNT`] pages at once that take `transfer_time` each. The
    /// link also transfers the responses to requests that have timed out. Returns the number of failures.
    async fn read_over_link(transfer_time: Duration) -> usize {
        let (link, late_count) = (Arc::new(Mutex::new(())), Arc::new(AtomicU64::new(0)));
        let counter = late_count.clone();
        let retrier = ReadRetrier::new(TIMEOUT, move || counter.load(Relaxed));
        retrier.retry_read(|| async { Ok(()) }).await.unwrap();
        let read = || async {
            let (link, late_count, (sender, receiver)) =
                (link.clone(), late_count.clone(), oneshot::channel());
            tokio::spawn(async move {
                let _link = link.lock().await;
                sleep(transfer_time).await;
                late_count.fetch_add(sender.send(()).is_err().into(), Relaxed);
            });
            tokio::time::timeout(TIMEOUT, receiver).await.map_err(|_| Error::unavailable("timeout"))
        };
        let results = join_all((0..READ_COUNT).map(|_| retrier.retry_read(read))).await;
        results.iter().filter(|result| result.is_err()).count()
    }

    #[tokio::test(start_paused = true)]
    async fn pages_that_time_out_behind_others_are_read_alone() {
        for transfer_ms in [600, 1000, 2000, 5000, 14_000] {
            assert_eq!(
                read_over_link(Duration::from_millis(transfer_ms)).await,
                0,
                "{transfer_ms} ms"
            );
        }
    }

    #[tokio::test(start_paused = true)]
    async fn pages_that_time_out_alone_fail_together() {
        for transfer_time in [TIMEOUT + Duration::from_secs(1), 1000 * TIMEOUT] {
            let start = Instant::now();
            assert_eq!(read_over_link(transfer_time).await, READ_COUNT);
            assert!(transfer_time < 2 * TIMEOUT || start.elapsed() == 2 * TIMEOUT);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn throttled_pages_are_read_alone() {
        let (retrier, active_count) = (ReadRetrier::new(TIMEOUT, || 0), AtomicU64::new(0));
        let read = || async {
            let is_alone = active_count.fetch_add(1, Relaxed) == 0;
            sleep(if is_alone { Duration::from_secs(1) } else { TIMEOUT }).await;
            active_count.fetch_sub(1, Relaxed);
            if is_alone { Ok(()) } else { Err(Error::throttled("reads_per_s", TIMEOUT)) }
        };
        let results = join_all((0..READ_COUNT).map(|_| retrier.retry_read(read))).await;
        assert!(results.iter().all(Result::is_ok));
    }
}
