//! The tasks of watches and replays.

use std::sync::Arc;
use std::time::Duration;

use futures::future::{Either, select};
use logkv_client::Result;

use super::Shared;
use super::state::ThreadHandle;
use super::subscription::Subscription;
use super::watch_group::WatchGroup;
use crate::clock::Clock;
use crate::plan::{ReplayLoop, StreamPlan};
use crate::store::Store;

/// The delay after a replay that failed, so that a refusal is not counted in a busy loop.
const REPLAY_RETRY_DELAY: Duration = Duration::from_millis(100);

/// What a thread's stream tasks need.
#[derive(Clone)]
pub struct StreamRunner {
    pub thread: Arc<ThreadHandle>,
    pub store: Arc<dyn Store>,
    pub shared: Arc<Shared>,
    pub clock: Clock,
    /// The watches of `store` that consume their batches at once.
    pub watches: Arc<WatchGroup>,
}

impl StreamRunner {
    /// Runs the replays in turn until `end_us`.
    pub async fn run_replay_loop(self, replays: ReplayLoop, end_us: u64) {
        for plan in replays.replays.iter().cycle() {
            let permit = replays.permits.acquire().await;
            let now_us = self.clock.get_time_us();
            if now_us >= end_us {
                return;
            }
            if !self.run_stream(plan.clone(), now_us).await {
                tokio::time::sleep(REPLAY_RETRY_DELAY).await;
            }
            drop(permit);
        }
    }

    /// Runs a watch or a replay from `scheduled_us` until it ends. Returns whether it succeeded.
    pub async fn run_stream(&self, plan: StreamPlan, scheduled_us: u64) -> bool {
        // A subscription is created under the thread's lock, and tens of thousands of watches may be
        // scheduled together. Only one that starts in the past depends on the state at that time.
        if plan.age_us.is_some() || plan.replay_metric.is_some() {
            self.wait_until(scheduled_us).await;
        }
        let resume_us = plan.resume_us;
        let mut subscription = Box::new(Subscription::new(self.thread.clone(), plan, scheduled_us));
        self.wait_until(scheduled_us).await;
        subscription.record_invocation();
        let mut result = None;
        for close_us in [resume_us, None] {
            (subscription, result) = self.receive_batches(subscription, close_us).await;
            match result {
                Some(_) => break,
                None => {
                    subscription.prepare_resume(self.shared.start_us.wait() + close_us.unwrap_or(0))
                }
            }
        }
        let error = result.and_then(Result::err);
        subscription.finish_stream(error.as_ref());
        error.is_none()
    }

    async fn wait_until(&self, time_us: u64) {
        if time_us > self.clock.get_time_us() {
            self.clock.sleep_until(time_us).await;
        }
    }

    /// Opens the stream, and returns how it ended, or `None` after closing it at the offset `close_us`.
    async fn receive_batches(
        &self,
        mut subscription: Box<Subscription>,
        close_us: Option<u64>,
    ) -> (Box<Subscription>, Option<Result<()>>) {
        let close = match close_us {
            Some(close_us) => Either::Left(Box::pin(self.wait_for_offset(close_us))),
            None => Either::Right(std::future::pending()),
        };
        if !subscription.is_prompt_watch() {
            let batches = subscription.open_stream(&*self.store);
            let result = run_until(Box::pin(subscription.receive_batches(batches)), close).await;
            return (subscription, result);
        }
        let request = subscription.create_watch_request();
        let member = self.watches.add_subscription(subscription);
        let error =
            run_until(self.store.run_watch(request, member.tag, self.watches.clone()), close).await;
        (member.into_subscription(), error.map(Err))
    }

    /// Waits until `offset_us` into the run, which may not have started.
    async fn wait_for_offset(&self, offset_us: u64) {
        loop {
            if let Some(start_us) = self.shared.start_us.get() {
                return self.clock.sleep_until(start_us + offset_us).await;
            }
            tokio::time::sleep(Duration::from_micros(offset_us.max(1000))).await;
        }
    }
}

/// Returns the output of `future`, or drops it once `close` completes.
async fn run_until<F: Future + Unpin>(future: F, close: impl Future + Unpin) -> Option<F::Output> {
    match select(future, close).await {
        Either::Left((output, _)) => Some(output),
        Either::Right(_) => None,
    }
}
