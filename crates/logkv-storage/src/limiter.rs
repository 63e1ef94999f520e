//! The limit on a process's bucket requests.
//!
//! Requests are paced to the node's budget, which leaves capacity for the sequencer's lease probes and
//! uploads, times the factor of a [`RateProbe`]. A failure halves the pace and successes restore it. Each
//! priority has its own concurrency limit, and a lower priority takes a token only from a fuller token
//! bucket, so that it gets what the higher ones leave, but at least a tenth.

use std::time::Duration;

use logkv_runtime::{Environment, Instant};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};

use crate::rate_probe::RateProbe;

/// More slow operations than this mean that the bucket or the link is saturated, and duplicates would
/// keep it so.
const MAX_HEDGED_OPERATIONS: usize = 8;
const DEFAULT_REQUESTS_PER_S: f64 = 4000.0;
/// The lowest share of the budget that failures leave.
const MIN_BUDGET_SHARE: f64 = 0.05;
/// Each success restores this share of the budget, and at least this rate. A node of a large cluster has
/// so few requests that it would otherwise need a minute.
const INCREASE_SHARE: f64 = 0.01;
const MIN_INCREASE_PER_S: f64 = 0.5;
/// Failures within this time of a decrease belong to the same congestion event.
const DECREASE_INTERVAL: Duration = Duration::from_millis(500);
/// Lets a cold read fetch from all its layers at once, however small the budget.
const MIN_BURST_REQUESTS: f64 = 32.0;
/// A process earns that burst over this time. Hundreds that start together would otherwise exceed the
/// bucket's request rate with it.
const BURST_RAMP_TIME: Duration = Duration::from_secs(32);
/// What each success earns towards doubled attempts, so that they add little to an overloaded bucket.
const DUPLICATES_PER_SUCCESS: f64 = 0.05;
const MAX_DUPLICATE_TOKENS: f64 = 16.0;
/// A lower priority waits for at most this many tokens of others. Otherwise reads that use the whole
/// budget stop the compaction that would make them cheaper, and its backlog then stops all writes.
const MAX_YIELDED_TOKENS: f64 = 10.0;
/// Any share above 0 lets a waiting flush take the next token first.
const FOREGROUND_RESERVED_SHARE: f64 = 0.01;
/// With less than this share of the burst left, reads use the whole rate.
const EXHAUSTED_SHARE: f64 = 0.2;
const MAX_TOKEN_WAIT: Duration = Duration::from_millis(250);

/// Who waits for a request. The most urgent sorts first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Priority {
    /// Log uploads, recovery and leases. Never queued.
    Control,
    /// Flushes and manifests, which keep the tail short. They do not queue behind reads.
    Flush,
    /// Reads.
    Foreground,
    /// Watch catch-up and replay.
    CatchUp,
    /// Prefetching, compaction and deletion.
    Background,
}

pub(crate) struct Limiter {
    pace: Mutex<Pace>,
    /// For `Flush`, `Foreground`, `CatchUp` and `Background`.
    queues: [Queue; 4],
    /// One permit for each operation that has several attempts in flight.
    hedges: Semaphore,
    max_foreground_count: usize,
    rate_gauge: metrics::Gauge,
}

struct Queue {
    permits: Semaphore,
    /// Held while waiting for a token, so that requests start in order and only one has a timer.
    head: tokio::sync::Mutex<()>,
    /// The share of the burst that this priority leaves to higher ones.
    reserved_share: f64,
}

struct Pace {
    budget_per_s: f64,
    /// From `MIN_BUDGET_SHARE` to 1.
    budget_share: f64,
    probe: RateProbe,
    token_count: f64,
    duplicate_token_count: f64,
    start_time: Instant,
    refill_time: Instant,
    decrease_time: Instant,
}

impl Pace {
    fn get_rate(&self) -> f64 {
        self.budget_per_s * self.budget_share * self.probe.get_factor(self.refill_time)
    }

    /// Returns the rate and the burst.
    fn refill_tokens(&mut self, now: Instant) -> (f64, f64) {
        let rate_per_s = self.get_rate();
        let ramp_share = (now - self.start_time).div_duration_f64(BURST_RAMP_TIME).min(1.0);
        let burst = (rate_per_s / 4.0).max(MIN_BURST_REQUESTS * ramp_share).max(2.0);
        let refill = (now - self.refill_time).as_secs_f64() * rate_per_s;
        (self.token_count, self.refill_time) = ((self.token_count + refill).min(burst), now);
        (rate_per_s, burst)
    }

    /// Takes a token if `reserved_share` of the burst remains or the request has waited long enough
    /// since `start`. Otherwise returns how long to wait.
    fn take_token(
        &mut self,
        now: Instant,
        start: Instant,
        reserved_share: f64,
    ) -> Result<(), Duration> {
        let (rate_per_s, burst) = self.refill_tokens(now);
        let mut deficit = 1.0 + burst * reserved_share - self.token_count;
        if reserved_share > 0.0 {
            deficit = deficit.min(MAX_YIELDED_TOKENS - (now - start).as_secs_f64() * rate_per_s);
        }
        if deficit > 0.0 {
            return Err(Duration::from_secs_f64(deficit / rate_per_s + 0.001));
        }
        self.token_count -= 1.0;
        Ok(())
    }
}

impl Limiter {
    /// The priorities divide `connection_count`, unless that is more than they can use.
    pub fn new(now: Instant, connection_count: usize) -> Self {
        let limits =
            [(512, 4, 0.0), (2048, 2, FOREGROUND_RESERVED_SHARE), (128, 8, 0.25), (64, 8, 0.5)];
        let queues = limits.map(|(max_permit_count, divisor, reserved_share)| Queue {
            permits: Semaphore::new((connection_count / divisor).clamp(1, max_permit_count)),
            head: Default::default(),
            reserved_share,
        });
        Self {
            pace: Mutex::new(Pace {
                budget_per_s: DEFAULT_REQUESTS_PER_S,
                budget_share: 1.0,
                probe: RateProbe::default(),
                token_count: MIN_BURST_REQUESTS,
                duplicate_token_count: 0.0,
                start_time: now,
                refill_time: now,
                decrease_time: now,
            }),
            hedges: Semaphore::new(MAX_HEDGED_OPERATIONS),
            max_foreground_count: queues[1].permits.available_permits(),
            rate_gauge: metrics::gauge!("logkv_bucket_request_limit_per_second"),
            queues,
        }
    }

    /// Returns the right to hedge one operation, unless too many are slow.
    pub fn try_hedge(&self) -> Option<SemaphorePermit<'_>> {
        self.hedges.try_acquire().ok()
    }

    pub fn get_budget(&self) -> f64 {
        self.pace.lock().budget_per_s
    }

    pub fn get_rate(&self) -> f64 {
        self.pace.lock().get_rate()
    }

    pub fn get_concurrency(&self, request_time: Duration) -> usize {
        let request_count = self.get_rate() * request_time.as_secs_f64();
        self.max_foreground_count.min(request_count as usize)
    }

    pub fn record_demand(&self, now: Instant) {
        let mut pace = self.pace.lock();
        let (rate_per_s, burst) = pace.refill_tokens(now);
        self.rate_gauge.set(rate_per_s);
        if pace.token_count < 1.0 + burst * EXHAUSTED_SHARE && pace.budget_share == 1.0 {
            pace.probe.record_exhaustion(now);
        }
    }

    pub fn record_throttling(&self, now: Instant) {
        self.pace.lock().probe.record_throttling(now);
    }

    pub fn set_budget(&self, requests_per_s: f64) {
        let mut pace = self.pace.lock();
        pace.budget_per_s = requests_per_s.max(1.0);
        self.rate_gauge.set(pace.get_rate());
    }

    /// Waits until a request may start. The caller holds the permit until it ends.
    pub async fn acquire_permit(
        &self,
        environment: &Environment,
        priority: Priority,
    ) -> Option<SemaphorePermit<'_>> {
        let queue = match priority {
            Priority::Control => return None,
            Priority::Flush => &self.queues[0],
            Priority::Foreground => &self.queues[1],
            Priority::CatchUp => &self.queues[2],
            Priority::Background => &self.queues[3],
        };
        let permit = queue.permits.acquire().await.ok();
        let _head = queue.head.lock().await;
        let start = environment.get_instant();
        loop {
            let outcome =
                self.pace.lock().take_token(environment.get_instant(), start, queue.reserved_share);
            match outcome {
                Ok(()) => return permit,
                // The budget may rise meanwhile.
                Err(delay) => environment.sleep(delay.min(MAX_TOKEN_WAIT)).await,
            }
        }
    }

    /// Charges a retry or a hedge, which does not wait, to the requests that follow.
    pub fn charge_extra_attempt(&self, priority: Priority) {
        if priority != Priority::Control {
            let mut pace = self.pace.lock();
            pace.token_count = (pace.token_count - 1.0).max(-MIN_BURST_REQUESTS);
        }
    }

    /// Returns whether a repeated attempt may be doubled.
    pub fn take_duplicate_token(&self) -> bool {
        let mut pace = self.pace.lock();
        let has_token = pace.duplicate_token_count >= 1.0;
        pace.duplicate_token_count -= f64::from(has_token);
        has_token
    }

    pub fn record_outcome(&self, now: Instant, is_failure: bool) {
        let mut pace = self.pace.lock();
        if !is_failure {
            let step = (MIN_INCREASE_PER_S / pace.budget_per_s).max(INCREASE_SHARE);
            pace.budget_share = (pace.budget_share + step).min(1.0);
            pace.duplicate_token_count =
                (pace.duplicate_token_count + DUPLICATES_PER_SUCCESS).min(MAX_DUPLICATE_TOKENS);
        } else if now - pace.decrease_time > DECREASE_INTERVAL {
            pace.budget_share = (pace.budget_share / 2.0).max(MIN_BUDGET_SHARE);
            pace.decrease_time = now;
        }
    }
}
