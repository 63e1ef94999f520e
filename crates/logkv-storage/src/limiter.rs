//! The limit on a process's bucket requests.
//!
//! Requests are paced to the budget that the sequencer grants, which leaves room for its own lease
//! probes and uploads. A failure halves the pace and successes restore it. Each priority has its own
//! concurrency limit, and a lower priority takes a token only from a fuller token bucket, so that it
//! gets what the higher ones leave.

use std::time::Duration;

use logkv_runtime::{Environment, Instant};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};

const DEFAULT_REQUESTS_PER_S: f64 = 4000.0;
/// The lowest share of the budget that failures leave.
const MIN_BUDGET_SHARE: f64 = 0.05;
/// Failures within this time of a decrease belong to the same congestion event.
const DECREASE_INTERVAL: Duration = Duration::from_millis(500);
/// Lets a cold read fetch from all its layers at once, however small the budget.
const MIN_BURST_REQUESTS: f64 = 32.0;

/// Who waits for a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Priority {
    /// Log uploads, recovery and leases. Never queued.
    Control,
    /// Flushes and reads.
    Foreground,
    /// Watch catch-up and replay.
    CatchUp,
    /// Prefetching, compaction and deletion.
    Background,
}

pub(crate) struct Limiter {
    pace: Mutex<Pace>,
    foreground_permits: Semaphore,
    catch_up_permits: Semaphore,
    background_permits: Semaphore,
}

struct Pace {
    budget_per_s: f64,
    /// From `MIN_BUDGET_SHARE` to 1.
    budget_share: f64,
    token_count: f64,
    refill_time: Instant,
    decrease_time: Instant,
}

impl Pace {
    /// Takes a token if `reserved_share` of the burst remains, or returns how long to wait.
    fn take_token(&mut self, now: Instant, reserved_share: f64) -> Result<(), Duration> {
        let rate_per_s = self.budget_per_s * self.budget_share;
        let burst = (rate_per_s / 4.0).max(MIN_BURST_REQUESTS);
        let refill = (now - self.refill_time).as_secs_f64() * rate_per_s;
        (self.token_count, self.refill_time) = ((self.token_count + refill).min(burst), now);
        let deficit = 1.0 + burst * reserved_share - self.token_count;
        if deficit > 0.0 {
            return Err(Duration::from_secs_f64(deficit / rate_per_s + 0.001));
        }
        self.token_count -= 1.0;
        Ok(())
    }
}

impl Limiter {
    pub fn new(now: Instant) -> Self {
        Self {
            pace: Mutex::new(Pace {
                budget_per_s: DEFAULT_REQUESTS_PER_S,
                budget_share: 1.0,
                token_count: MIN_BURST_REQUESTS,
                refill_time: now,
                decrease_time: now,
            }),
            foreground_permits: Semaphore::new(512),
            catch_up_permits: Semaphore::new(128),
            background_permits: Semaphore::new(64),
        }
    }

    pub fn set_budget(&self, requests_per_s: f64) {
        self.pace.lock().budget_per_s = requests_per_s.max(1.0);
    }

    /// Waits until a request may start. The caller holds the permit until it ends.
    pub async fn acquire(
        &self,
        environment: &Environment,
        priority: Priority,
    ) -> Option<SemaphorePermit<'_>> {
        let (permits, reserved_share) = match priority {
            Priority::Control => return None,
            Priority::Foreground => (&self.foreground_permits, 0.0),
            Priority::CatchUp => (&self.catch_up_permits, 0.25),
            Priority::Background => (&self.background_permits, 0.5),
        };
        let permit = permits.acquire().await.ok();
        loop {
            let outcome = self.pace.lock().take_token(environment.get_instant(), reserved_share);
            match outcome {
                Ok(()) => return permit,
                Err(delay) => environment.sleep(delay).await,
            }
        }
    }

    pub fn record_outcome(&self, now: Instant, is_failure: bool) {
        let mut pace = self.pace.lock();
        if !is_failure {
            pace.budget_share = (pace.budget_share + 0.01).min(1.0);
        } else if now - pace.decrease_time > DECREASE_INTERVAL {
            pace.budget_share = (pace.budget_share / 2.0).max(MIN_BUDGET_SHARE);
            pace.decrease_time = now;
        }
    }
}
