//! A limit on the reads in flight in one tier, which serves the waiting tenants in turns.
//!
//! A tenant with N reads waiting among T tenants starts its next one after about (N + 1) × T others. If
//! that takes longer than [`MAX_QUEUE_DELAY`], the read is refused. So the tenant with the longest queue
//! is refused first, and one with none waits for at most one read of each other tenant.
//!
//! That estimate is from the reads that have ended, so it misses a tier that has just stalled. The time for
//! which the next tenant has waited for its turn shows that.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::thread::{self, ThreadId};
use std::time::Duration;

use logkv_runtime::{Environment, Instant, MAX_QUEUE_DELAY};
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::oneshot;

pub(super) use super::requester::{Requester, get_requester, is_read_refusable};
use crate::BucketError;

/// A tenant that waits this long for one turn has its reads refused. They would otherwise fill their
/// clients' pipelines, and so delay the reads from memory.
const TURN_TIMEOUT: Duration = Duration::from_millis(600);
/// A scan requests all its values at once, and could never succeed if it were refused because of its
/// own requests. So a tenant's queue accepts everything for this long after it starts, unless the
/// other tenants take longer than that between two of its turns.
const BURST_DURATION: Duration = Duration::from_millis(10);
/// The weight of each permit in the moving average of the time for which they are held.
const SAMPLE_WEIGHT: f64 = 1.0 / 256.0;

/// The side of a waiting read that the queue holds. Dropping it refuses the read.
trait Grantee: Send {
    fn is_cancelled(&self) -> bool;
    fn grant_permit(self: Box<Self>, permit: Permit);
}

impl<T: Send, F: FnOnce(Permit) -> T + Send> Grantee for (oneshot::Sender<T>, F) {
    fn is_cancelled(&self) -> bool {
        self.0.is_closed()
    }

    fn grant_permit(self: Box<Self>, permit: Permit) {
        let (sender, start_read) = *self;
        drop(sender.send(start_read(permit)));
    }
}

struct Waiter {
    arrival: Instant,
    is_refusable: bool,
    grantee: Box<dyn Grantee>,
}

struct State {
    permit_count: usize,
    held_count: usize,
    mean_hold_time_s: f64,
    /// Invariant: no queue is empty.
    waiters: BTreeMap<Requester, VecDeque<Waiter>>,
    /// The keys of `waiters` in the order of their turns, each with the start of its wait for that turn.
    turns: VecDeque<(Requester, Instant)>,
    /// The threads that are in the loop of [`FairQueue::grant_permits`].
    granting_threads: Vec<ThreadId>,
}

impl State {
    fn can_start_in_time(&self, requester: Requester, now: Instant) -> bool {
        let own = self.waiters.get(&requester);
        let turn_time = Duration::from_secs_f64(self.mean_hold_time_s / self.permit_count as f64);
        let turn_count = (own.map_or(0, VecDeque::len) + 1) * self.turns.len();
        turn_time.mul_f64(turn_count as f64) <= MAX_QUEUE_DELAY
            || own.is_some_and(|own| now - own[0].arrival < BURST_DURATION)
                && turn_time * (self.turns.len() as u32 - 1) < BURST_DURATION
    }

    /// Calls `serve_queue` with the queue of the next tenant.
    fn take_turn<T>(
        &mut self,
        now: Instant,
        serve_queue: impl FnOnce(&mut VecDeque<Waiter>) -> T,
    ) -> Option<T> {
        let (requester, _) = self.turns.pop_front()?;
        let own = self.waiters.get_mut(&requester)?;
        let output = serve_queue(own);
        match own.is_empty() {
            true => drop(self.waiters.remove(&requester)),
            false => self.turns.push_back((requester, now)),
        }
        Some(output)
    }

    fn refuse_overdue_reads(&mut self, now: Instant) {
        while self.turns.front().is_some_and(|(_, start)| now - *start > TURN_TIMEOUT) {
            self.take_turn(now, |own| own.retain(|waiter| !waiter.is_refusable));
        }
    }
}

pub(super) struct FairQueue {
    environment: Environment,
    /// The label of its metric, and its name in errors.
    tier: &'static str,
    state: Mutex<State>,
}

/// The right to have one read in flight.
pub(super) struct Permit {
    queue: Arc<FairQueue>,
    start: Instant,
}

/// A position in a [`FairQueue`].
pub(super) enum Ticket<T = Permit> {
    Granted(T),
    /// With the name of the tier.
    Waiting(oneshot::Receiver<T>, &'static str),
}

pub(super) fn record_refusal(tier: &'static str) -> BucketError {
    metrics::counter!("logkv_cache_refusals_total", "tier" => tier).increment(1);
    BucketError::QueueFull(tier)
}

impl<T> Ticket<T> {
    pub async fn wait_for_permit(self) -> Result<T, BucketError> {
        match self {
            Self::Granted(permit) => Ok(permit),
            Self::Waiting(permit, tier) => permit.await.map_err(|_| record_refusal(tier)),
        }
    }
}

impl FairQueue {
    /// `hold_time` is the estimate of a read's duration until there are measurements.
    pub fn new(
        environment: &Environment,
        tier: &'static str,
        permit_count: usize,
        hold_time: Duration,
    ) -> Arc<Self> {
        let (held_count, waiters, turns, granting_threads) = Default::default();
        let mean_hold_time_s = hold_time.as_secs_f64();
        let state =
            State { permit_count, held_count, mean_hold_time_s, waiters, turns, granting_threads };
        Arc::new(Self { environment: environment.clone(), tier, state: state.into() })
    }

    pub fn set_permit_count(self: &Arc<Self>, permit_count: usize) {
        let mut state = self.state.lock();
        state.permit_count = permit_count;
        self.grant_permits(state, self.environment.get_instant());
    }

    pub fn get_held_count(&self) -> usize {
        self.state.lock().held_count
    }

    /// Enqueues a read of `requester`, unless it `is_refusable` and cannot start in time.
    ///
    /// The thread that frees a permit calls `start_read`. If the reader's task had to run first, a
    /// node with busy threads would leave its tier idle, and refuse the reads that it could serve.
    pub fn take_ticket<T: Send + 'static>(
        self: &Arc<Self>,
        requester: Requester,
        is_refusable: bool,
        start_read: impl FnOnce(Permit) -> T + Send + 'static,
    ) -> Result<Ticket<T>, BucketError> {
        let (now, mut guard) = (self.environment.get_instant(), self.state.lock());
        if guard.held_count < guard.permit_count {
            guard.held_count += 1;
            drop(guard);
            return Ok(Ticket::Granted(start_read(Permit { queue: self.clone(), start: now })));
        }
        let state = &mut *guard;
        state.refuse_overdue_reads(now);
        if is_refusable && !state.can_start_in_time(requester, now) {
            return Err(record_refusal(self.tier));
        }
        let (own, (sender, receiver)) =
            (state.waiters.entry(requester).or_default(), oneshot::channel());
        state.turns.extend(own.is_empty().then_some((requester, now)));
        own.push_back(Waiter {
            arrival: now,
            is_refusable,
            grantee: Box::new((sender, start_read)),
        });
        Ok(Ticket::Waiting(receiver, self.tier))
    }

    /// Starting a read may drop any number of permits. The loop that is already on the thread's stack then
    /// grants those too, so the stack's depth does not depend on the number of waiters.
    fn grant_permits(self: &Arc<Self>, mut state: MutexGuard<'_, State>, start: Instant) {
        let thread_id = thread::current().id();
        if state.granting_threads.contains(&thread_id) {
            return;
        }
        state.granting_threads.push(thread_id);
        state.refuse_overdue_reads(start);
        while state.held_count < state.permit_count
            && let Some(Some(Waiter { grantee, .. })) = state.take_turn(start, VecDeque::pop_front)
        {
            if !grantee.is_cancelled() {
                state.held_count += 1;
                // This may drop the permit, which takes the lock.
                let permit = Permit { queue: self.clone(), start };
                MutexGuard::unlocked(&mut state, || grantee.grant_permit(permit));
            }
        }
        state.granting_threads.retain(|other| *other != thread_id);
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        let queue = &self.queue;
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
    async fn reads_that_drop_their_permits_at_once_do_not_overflow_the_stack() {
        let environment = TestNetwork::new(1).create_host("node").get_environment();
        let queue = FairQueue::new(&environment, "disk", 1, Duration::ZERO);
        let first_ticket = queue.take_ticket(None, false, |permit| permit).unwrap();
        let take_ticket = |index: u64| queue.take_ticket(Some(index % 4), false, drop).unwrap();
        let tickets: Vec<_> = (0..100_000).map(take_ticket).collect();
        drop(first_ticket);
        for ticket in tickets {
            ticket.wait_for_permit().await.unwrap();
        }
        assert_eq!(queue.get_held_count(), 0);
    }
}
