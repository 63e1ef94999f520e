//! One class of a pipeline's requests, with its own queue delay and its own overflow queue.
//!
//! The delay sets a limit on each tenant's usage. The requests of the tenants above it leave the way of the others,
//! which keeps the delay near its target.

use std::time::Duration;

use logkv_protocol::TenantHash;
use logkv_runtime::Instant;
use parking_lot::Mutex;

use super::overflow::QueuedOverflow;
use super::overflow_queue::{OverflowEntry, OverflowQueue};
use crate::MemoryAccount;
use crate::access::UsageLimit;
use crate::node::NodeState;

/// A request that has waited less is admitted, whatever its tenant's usage. It passes the threads' queue about
/// three times, so its latency is several times this.
const TARGET_DELAY: Duration = Duration::from_millis(30);
/// A measured delay applies for this long to the requests that do not wait in the lane.
const DELAY_LIFETIME: Duration = Duration::from_millis(100);

/// A backlog waits while new reads wait this long.
const MAX_DELAY_BESIDE_BACKLOG: Duration = Duration::from_millis(5);
/// Other tasks run after the refusal of this many batches.
const MAX_REFUSED_BATCHES: usize = 256;

pub(super) struct Lane {
    /// No request starts while more than this waits for the client.
    pub max_queued_bytes: usize,
    /// Of the overflow queue.
    pub memory: MemoryAccount,
    state: Mutex<LaneState>,
}

/// When a request started, and how long it had waited.
#[derive(Clone, Copy, Default)]
struct DelaySample(Instant, Duration);

impl DelaySample {
    fn get_delay(self, now: Instant) -> Duration {
        if now - self.0 < DELAY_LIFETIME { self.1 } else { Duration::ZERO }
    }
}

#[derive(Default)]
struct LaneState {
    last_read: DelaySample,
    last_arrival: DelaySample,
    overflow: OverflowQueue<QueuedOverflow>,
    /// Whether a task polls `overflow`. Invariant: true while that has an entry.
    is_overflow_polled: bool,
}

/// Admits requests that have waited equally long.
pub(super) struct LaneAdmission<'a> {
    node: &'a NodeState,
    limit: UsageLimit,
    /// Whether usage decides which of the lane's requests are admitted, even if `limit` admits all.
    pub is_overloaded: bool,
}

/// The next step of the task that polls an overflow queue.
pub(super) enum OverflowAction {
    Refuse(Vec<QueuedOverflow>),
    Release(QueuedOverflow),
    Wait,
    End,
}

impl Lane {
    pub fn new(max_queued_bytes: usize, memory: MemoryAccount) -> Self {
        Self { max_queued_bytes, memory, state: Mutex::default() }
    }

    /// Returns whether the latest read has waited for a thread or for the client.
    pub fn has_queue(&self, now: Instant) -> bool {
        self.state.lock().last_read.get_delay(now) > MAX_DELAY_BESIDE_BACKLOG
    }

    pub fn is_overloaded(&self, now: Instant) -> bool {
        self.state.lock().overflow.is_overloaded(now)
    }

    /// For reads that have been runnable since `ready_instant`, and run now.
    pub fn admit_reads<'a>(
        &self,
        node: &'a NodeState,
        ready_instant: Instant,
    ) -> LaneAdmission<'a> {
        self.start_admission(node, |state, now| {
            state.last_read = DelaySample(now, now - ready_instant);
            state.last_read.1
        })
    }

    /// For requests that arrived at `ready_instant`. Their work is done later, so they are also judged by
    /// the delay of the reads that they compete with.
    pub fn admit_arrivals<'a>(
        &self,
        node: &'a NodeState,
        request_count: usize,
        ready_instant: Instant,
    ) -> LaneAdmission<'a> {
        self.start_admission(node, |state, now| {
            state.overflow.record_arrivals(request_count);
            state.last_arrival = DelaySample(now, now - ready_instant);
            state.last_arrival.1.max(state.last_read.get_delay(now))
        })
    }

    /// For requests that an outage has held. They have a queue already, so only an overload limits them.
    pub fn admit_backlog<'a>(&self, node: &'a NodeState) -> LaneAdmission<'a> {
        self.start_admission(node, |state, now| match state.overflow.is_overloaded(now) {
            true => state.last_read.get_delay(now),
            false => Duration::ZERO,
        })
    }

    fn start_admission<'a>(
        &self,
        node: &'a NodeState,
        compute_delay: impl FnOnce(&mut LaneState, Instant) -> Duration,
    ) -> LaneAdmission<'a> {
        let now = node.environment.get_instant();
        let mut state = self.state.lock();
        let mut limit =
            node.admission.compute_limit(now, compute_delay(&mut state, now), TARGET_DELAY);
        let is_overloaded = state.overflow.is_overloaded(now);
        // The rest of a burst that fills the queue is served in order of arrival.
        if limit != UsageLimit::NONE
            && !is_overloaded
            && !self.memory.has_capacity()
            && !state.overflow.is_empty()
        {
            state.overflow.record_full_memory();
            limit = UsageLimit::NONE;
        }
        LaneAdmission { node, limit, is_overloaded: is_overloaded || !state.overflow.is_empty() }
    }

    /// Returns whether the caller must start the task that calls [`Self::poll_overflow`].
    #[must_use]
    pub fn push_overflow(&self, entry: OverflowEntry<QueuedOverflow>, now: Instant) -> bool {
        let mut state = self.state.lock();
        state.overflow.push_entry(entry, now);
        !std::mem::replace(&mut state.is_overflow_polled, true)
    }

    /// `has_capacity` is whether released requests would wait only for a thread.
    pub fn poll_overflow(&self, has_capacity: bool, now: Instant) -> OverflowAction {
        let mut state = self.state.lock();
        let refused = Vec::from_iter(
            std::iter::from_fn(|| state.overflow.pop_refused(now)).take(MAX_REFUSED_BATCHES),
        );
        if !refused.is_empty() {
            return OverflowAction::Refuse(refused);
        }
        // Just below the target, most released reads would return to the queue.
        let delay = state.last_read.get_delay(now).max(state.last_arrival.get_delay(now));
        if has_capacity
            && delay <= TARGET_DELAY / 2
            && let Some(overflow) = state.overflow.pop_next(now)
        {
            return OverflowAction::Release(overflow);
        }
        state.is_overflow_polled = !state.overflow.is_empty();
        if state.is_overflow_polled { OverflowAction::Wait } else { OverflowAction::End }
    }
}

impl LaneAdmission<'_> {
    pub fn has_limit(&self) -> bool {
        self.limit != UsageLimit::NONE
    }

    /// Admits a request of `cost`, in gets, from the tenant with `hash`, unless that is above the limit.
    pub fn try_admit_request(&self, hash: TenantHash, cost: usize) -> bool {
        self.node.admission.try_admit_request(hash, cost, self.limit)
    }
}
