//! The tasks of watches and replays.

use std::sync::Arc;
use std::time::Duration;

use super::Shared;
use super::state::ThreadHandle;
use super::subscription::Subscription;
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
        if scheduled_us > self.clock.get_time_us() {
            self.clock.sleep_until(scheduled_us).await;
        }
        let resume_us = plan.resume_us;
        let mut subscription = Subscription::new(self.thread.clone(), plan, scheduled_us);
        let mut result = None;
        if let Some(resume_us) = resume_us {
            let batches = subscription.open_stream(&*self.store);
            tokio::select! {
                end = subscription.receive_batches(batches) => result = Some(end),
                time_us = Box::pin(self.wait_for_offset(resume_us)) => subscription.prepare_resume(time_us),
            }
        }
        let result = match result {
            Some(result) => result,
            None => subscription.receive_batches(subscription.open_stream(&*self.store)).await,
        };
        subscription.finish_stream(result.as_ref().err());
        result.is_ok()
    }

    /// Waits until `offset_us` into the run, which may not have started, and returns that time.
    async fn wait_for_offset(&self, offset_us: u64) -> u64 {
        loop {
            if let Some(start_us) = self.shared.start_us.get() {
                self.clock.sleep_until(start_us + offset_us).await;
                return start_us + offset_us;
            }
            tokio::time::sleep(Duration::from_micros(offset_us.max(1000))).await;
        }
    }
}
