//! A limit on the misses in flight, in front of which the tenants wait in a [`TenantQueue`].

use std::sync::Arc;
use std::time::Duration;

use logkv_runtime::{Environment, Instant, QueueLimits, TenantQueue};
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::oneshot;

use super::requester::get_bucket_request;
use crate::{BucketError, QueueRefusal};

/// A get of history waits for two requests in turn, and each takes up to 200 ms of its second.
pub const MAX_QUEUE_DELAY: Duration = Duration::from_millis(200);
/// The estimate of the backlog is from the misses that have ended, so it is too low for a bucket that has just
/// slowed down. The waiting reads would then fill their clients' pipelines, and delay the reads from memory.
const LIMITS: QueueLimits = QueueLimits {
    unit_cost: 1,
    max_backlog: MAX_QUEUE_DELAY,
    max_delay: Duration::from_millis(600),
};
/// The weight of each permit in the moving average of the time for which they are held.
const SAMPLE_WEIGHT: f64 = 1.0 / 256.0;

struct State {
    permit_count: usize,
    held_count: usize,
    mean_hold_time_s: f64,
    /// Dropping one refuses its miss.
    waiters: TenantQueue<oneshot::Sender<Permit>>,
}

pub(super) struct FairQueue {
    environment: Environment,
    /// The label of its metric, and its name in errors.
    tier: &'static str,
    /// Whether its refusals may tell clients not to retry.
    reports_overload: bool,
    state: Mutex<State>,
}

/// The right to have one miss in flight.
pub(super) struct Permit {
    /// `None` if its waiter has left before the grant.
    queue: Option<Arc<FairQueue>>,
    start: Instant,
}

/// A position in a [`FairQueue`].
pub(super) struct Ticket {
    permit: oneshot::Receiver<Permit>,
    queue: Arc<FairQueue>,
}

pub(super) fn record_refusal(tier: &'static str, is_overloaded: bool) -> BucketError {
    metrics::counter!("logkv_cache_refusals_total", "tier" => tier).increment(1);
    BucketError::QueueFull(QueueRefusal { tier, is_overloaded })
}

impl Ticket {
    pub async fn wait_for_permit(self) -> Result<Permit, BucketError> {
        self.permit.await.map_err(|_| self.queue.record_refusal())
    }
}

impl FairQueue {
    /// `hold_time` is the estimate of a miss's duration until there are measurements.
    pub fn new(
        environment: &Environment,
        (tier, reports_overload): (&'static str, bool),
        permit_count: usize,
        hold_time: Duration,
    ) -> Arc<Self> {
        let (mean_hold_time_s, waiters) = (hold_time.as_secs_f64(), TenantQueue::new(LIMITS));
        let state = State { permit_count, held_count: 0, mean_hold_time_s, waiters };
        Arc::new(Self {
            environment: environment.clone(),
            tier,
            reports_overload,
            state: state.into(),
        })
    }

    pub fn set_permit_count(self: &Arc<Self>, permit_count: usize) {
        let mut state = self.state.lock();
        state.permit_count = permit_count;
        self.grant_permits(state, self.environment.get_instant());
    }

    pub fn get_held_count(&self) -> usize {
        self.state.lock().held_count
    }

    /// Enqueues a miss of the task's request, unless it `is_refusable` and cannot start in time.
    pub fn take_ticket(self: &Arc<Self>, is_refusable: bool) -> Result<Ticket, BucketError> {
        let now = self.environment.get_instant();
        let request = get_bucket_request(is_refusable, LIMITS, now);
        let ((sender, permit), mut state) = (oneshot::channel(), self.state.lock());
        let misses_per_s = state.permit_count as f64 / state.mean_hold_time_s;
        let outcome = state.waiters.push_item((request, 1, sender), misses_per_s, now);
        self.grant_permits(state, now);
        outcome.map(|()| Ticket { permit, queue: self.clone() }).map_err(|_| self.record_refusal())
    }

    fn record_refusal(&self) -> BucketError {
        record_refusal(
            self.tier,
            self.reports_overload && self.state.lock().waiters.is_overloaded(),
        )
    }

    fn grant_permits(self: &Arc<Self>, mut state: MutexGuard<'_, State>, start: Instant) {
        state.waiters.refuse_overdue_items(start, drop);
        while state.held_count < state.permit_count
            && let Some(outcome) = state.waiters.pop_item(start)
        {
            let Ok(sender) = outcome else { continue };
            state.held_count += 1;
            let permit = Permit { queue: Some(self.clone()), start };
            if let Err(mut permit) = MutexGuard::unlocked(&mut state, || sender.send(permit)) {
                // Its destructor would otherwise recurse once for each cancelled waiter.
                permit.queue = None;
                state.held_count -= 1;
            }
        }
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        let Some(queue) = &self.queue else { return };
        let (now, mut state) = (queue.environment.get_instant(), queue.state.lock());
        state.mean_hold_time_s +=
            ((now - self.start).as_secs_f64() - state.mean_hold_time_s) * SAMPLE_WEIGHT;
        state.held_count -= 1;
        queue.grant_permits(state, now);
    }
}

#[cfg(test)]
mod tests {
    use logkv_runtime::testing::TestNetwork;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn cancelled_waiters_do_not_overflow_the_stack() {
        let environment = TestNetwork::new(1).create_host("node").get_environment();
        let queue = FairQueue::new(&environment, ("bucket", false), 1, Duration::ZERO);
        let first_ticket = queue.take_ticket(false).unwrap();
        (0..100_000).for_each(|_| drop(queue.take_ticket(false).unwrap()));
        let last_ticket = queue.take_ticket(false).unwrap();
        drop(first_ticket);
        last_ticket.wait_for_permit().await.unwrap();
        assert_eq!(queue.get_held_count(), 0);
    }
}
