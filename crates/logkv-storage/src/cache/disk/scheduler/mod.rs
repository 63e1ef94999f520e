//! Decides when each operation enters a device, and which are refused. It does no I/O.
//!
//! A *foreground* read starts at once, unless its node or its tenant has its whole *depth* in the device. It then
//! waits in a [`TenantQueue`]. Both depths are constant, so no delay lowers them (journal/disk-depth.md).
//!
//! *Background* reads and writes have a small window of their own. While foreground reads wait or are slow, they also get
//! only a share of the cost. That spreads a burst, but the write rate sets their total, and a replica whose downloads fall
//! behind reads from the bucket. So both limits grow while writes have a backlog. A rewrite is a backlog for minutes
//! without being late, so it raises them only with its *urgency* (journal/state-lag.md).
//!
//! An operation cannot be cancelled, so it counts until the device answers, also if its caller has left. The
//! device is *stalled* while one is overdue, and every operation then fails.

mod background;
mod latency;
#[cfg(test)]
mod tests;

use std::num::NonZeroU64;
use std::sync::Arc;
use std::time::Duration;

use logkv_runtime::{Instant, QueueLimits, QueuedRequest, TenantQueue};
use slab::Slab;

pub(in crate::cache) use self::background::BackgroundCause;
use self::background::BackgroundQueue;
use self::latency::LatencyMeter;

/// A small read waits in the device for at most a few transfers of this size. A smaller one would cost more CPU
/// time, since each wakes a thread three times.
pub(super) const MAX_TRANSFER_BYTES: u64 = 256 << 10;
/// A disk transfers this much in the time of one operation. An operation's *cost* is this plus its length.
pub(in crate::cache) const OPERATION_COST_BYTES: u64 = 16 << 10;
/// The cost of the read of one page, which is the unit of the depth.
const SMALL_READ_COST: u64 = OPERATION_COST_BYTES + (4 << 10);
/// The small foreground reads of a node that has a device to itself: 192,000 a second at 1 ms each. With the background,
/// they stay below the 256 requests of Linux's usual queue, beyond which a submission blocks or starts a kernel thread.
const MAX_DEPTH: u64 = 192;
/// Those of all nodes that share a device, each of which adds a background window to its queue.
const MAX_SHARED_DEPTH: u64 = 96;
const MIN_NODE_DEPTH: u64 = 16;
/// Bounds the operations of every kind that a node has in a device.
pub(super) const MAX_RUNNING_COUNT: usize = 256;
/// Those of one tenant. No read overtakes another inside the device, so this bounds the delay that it causes.
const MAX_TENANT_DEPTH: u64 = 64;
/// Tenants with one slot share one depth.
const TENANT_SLOT_COUNT: usize = 1024;
pub(in crate::cache) const DISK_QUEUE_LIMITS: QueueLimits = QueueLimits {
    unit_cost: SMALL_READ_COST,
    max_backlog: Duration::from_millis(100),
    max_delay: Duration::from_millis(200),
};
/// The background's cost in flight.
const MAX_BACKGROUND_WINDOW: u64 = 2 << 20;
/// The same beside foreground reads, unless its share paces it.
const BUSY_BACKGROUND_WINDOW: u64 = OPERATION_COST_BYTES + MAX_TRANSFER_BYTES;
/// The smaller window applies for this long after a foreground read.
const BUSY_DURATION: Duration = Duration::from_millis(20);
/// On a congested device, the foreground gets this many times the background's cost.
const FOREGROUND_WEIGHT: f64 = 14.0;
/// What a check multiplies the background's limits by if a write waits, if the foreground waits too, and otherwise.
const BACKLOG_GROWTH: f64 = 1.03;
const SATURATION_GROWTH: f64 = 1.07;
const BACKLOG_DECAY: f64 = 0.9;
pub(super) const CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// An operation is overdue after this many checks, which leaves a request the time to use the bucket. A
/// pause of the process counts as one.
const OVERDUE_CHECK_COUNT: u64 = 35;
/// A device that completes nothing during this many checks is unresponsive.
const UNRESPONSIVE_CHECK_COUNT: u64 = 2;

/// Who waits for an operation.
#[derive(Clone)]
pub(in crate::cache) enum Class {
    Foreground(Arc<QueuedRequest>),
    Background(BackgroundCause),
    /// It starts at once, and does not fail in a stall.
    Probe,
}

/// Why an operation ends without the device's answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(in crate::cache) enum Refusal {
    /// The queue has a backlog, which may be a burst.
    Backlog,
    /// The backlog lasts, so a retry would only replace another read.
    Overloaded,
    /// The backlog does not move.
    Unresponsive,
    Stalled,
}

/// An operation, which `T` describes to the device and `R` answers to its caller.
pub(super) struct Operation<T, R> {
    pub length: u64,
    pub transfer: T,
    pub responder: R,
}

impl<T, R> Operation<T, R> {
    fn get_cost(&self) -> u64 {
        OPERATION_COST_BYTES + self.length
    }
}

/// An operation that the device must run, and whose `key` goes to [`Scheduler::complete_operation`].
pub(super) struct Started<T> {
    pub key: usize,
    pub is_background: bool,
    pub transfer: T,
}

/// A foreground read, with the slot of its tenant.
type TenantRead<T, R> = (usize, Operation<T, R>);

#[derive(Clone, Copy, PartialEq, Eq)]
enum Window {
    Foreground { tenant_slot: usize },
    Background,
    Probe,
}

struct Running<R> {
    /// `None` once a stall has failed it.
    responder: Option<R>,
    window: Window,
    cost: u64,
    start: Instant,
    start_check_count: u64,
}

pub(super) struct Scheduler<T, R> {
    foreground: TenantQueue<TenantRead<T, R>>,
    /// The read whose turn it is, while its tenant has its whole depth.
    next_read: Option<TenantRead<T, R>>,
    background: BackgroundQueue<Operation<T, R>>,
    /// The cost that the background may start on a congested device.
    background_credit: u64,
    /// Multiplies its share and its busy window. Invariant: from 1 to [`FOREGROUND_WEIGHT`].
    background_scale: f64,
    /// See [`Self::set_rewrite_urgency`].
    min_background_scale: f64,
    last_foreground_start: Option<Instant>,
    running: Slab<Running<R>>,
    /// The depths of the node and of a tenant, as costs.
    max_foreground_cost: u64,
    max_tenant_cost: u64,
    /// The sums of the costs in `running`.
    foreground_cost: u64,
    tenant_costs: Box<[u64; TENANT_SLOT_COUNT]>,
    background_cost: u64,
    latency: LatencyMeter,
    is_cancelled: fn(&R) -> bool,

    check_count: u64,
    /// `check_count` when an operation last completed, or started on an idle device.
    progress_check_count: u64,
    is_stalled: bool,
    busy_time: Duration,
    last_completion: Instant,

    /// What the caller must do next.
    pub started: Vec<Started<T>>,
    pub refused: Vec<(R, Refusal)>,
}

impl<T, R> Scheduler<T, R> {
    /// Creates the scheduler of one of `node_count` nodes that share the device.
    pub fn new(node_count: NonZeroU64, is_cancelled: fn(&R) -> bool) -> Self {
        let total_depth = if node_count.get() == 1 { MAX_DEPTH } else { MAX_SHARED_DEPTH };
        let depth = (total_depth / node_count).max(MIN_NODE_DEPTH);
        Self {
            max_foreground_cost: depth * SMALL_READ_COST,
            max_tenant_cost: (depth / 2).min(MAX_TENANT_DEPTH) * SMALL_READ_COST,
            foreground: TenantQueue::new(DISK_QUEUE_LIMITS),
            next_read: None,
            background: BackgroundQueue::new(),
            background_credit: 0,
            background_scale: 1.0,
            min_background_scale: 1.0,
            last_foreground_start: None,
            running: Slab::new(),
            foreground_cost: 0,
            tenant_costs: Box::new([0; TENANT_SLOT_COUNT]),
            background_cost: 0,
            latency: LatencyMeter::default(),
            is_cancelled,
            check_count: 0,
            progress_check_count: 0,
            is_stalled: false,
            busy_time: Duration::ZERO,
            last_completion: Instant::default(),
            started: Vec::new(),
            refused: Vec::new(),
        }
    }

    pub fn is_stalled(&self) -> bool {
        self.is_stalled
    }

    /// Returns whether [`Self::check_progress`] can change anything.
    pub fn needs_checks(&self) -> bool {
        !self.running.is_empty()
    }

    /// Returns the time for which foreground reads have waited, in the queue or in the device.
    pub fn get_busy_time(&self) -> Duration {
        self.busy_time
    }

    /// Raises the background's share of a congested device, from its least at 0 to a half at 1.
    pub fn set_rewrite_urgency(&mut self, urgency: f64) {
        self.min_background_scale = FOREGROUND_WEIGHT.powf(urgency).clamp(1.0, FOREGROUND_WEIGHT);
    }

    /// Returns the foreground's cost in flight, in small reads.
    pub fn get_depth(&self) -> f64 {
        self.foreground_cost as f64 / SMALL_READ_COST as f64
    }

    /// [`Self::start_operations`] must follow.
    pub fn add_operation(&mut self, class: Class, operation: Operation<T, R>, now: Instant) {
        match class {
            Class::Probe => self.start_operation(operation, Window::Probe, now),
            _ if self.is_stalled => self.refuse_operation(operation),
            Class::Background(cause) => {
                self.background.push_item(cause, operation.get_cost(), operation)
            }
            Class::Foreground(request) => self.add_foreground_read(request, operation, now),
        }
    }

    fn add_foreground_read(
        &mut self,
        request: Arc<QueuedRequest>,
        operation: Operation<T, R>,
        now: Instant,
    ) {
        self.start_waiting_reads(now);
        let tenant_slot = (request.get_tenant() % TENANT_SLOT_COUNT as u64) as usize;
        if self.has_free_depth() && self.has_tenant_depth(tenant_slot) && request.try_admit() {
            return self.start_operation(operation, Window::Foreground { tenant_slot }, now);
        }
        let cost_per_s = self.foreground_cost as f64 / self.latency.get_mean_latency_s();
        let entry = (request, operation.get_cost(), (tenant_slot, operation));
        if let Err((_, operation)) = self.foreground.push_item(entry, cost_per_s, now) {
            self.refuse_operation(operation);
        }
    }

    fn has_free_depth(&self) -> bool {
        self.foreground_cost < self.max_foreground_cost
    }

    fn has_tenant_depth(&self, tenant_slot: usize) -> bool {
        self.tenant_costs[tenant_slot] < self.max_tenant_cost
    }

    fn has_waiting_reads(&self) -> bool {
        self.next_read.is_some() || !self.foreground.is_empty()
    }

    fn start_waiting_reads(&mut self, now: Instant) {
        while self.has_free_depth()
            && let Some(outcome) =
                self.next_read.take().map(Ok).or_else(|| self.foreground.pop_item(now))
        {
            match outcome {
                Ok((tenant_slot, operation)) if self.has_tenant_depth(tenant_slot) => {
                    self.start_operation(operation, Window::Foreground { tenant_slot }, now)
                }
                Ok(read) => return self.next_read = Some(read),
                Err((_, operation)) => self.refuse_operation(operation),
            }
        }
    }

    /// Returns the operation's responder, unless it was refused. [`Self::start_operations`] must follow.
    pub fn complete_operation(&mut self, key: usize, now: Instant) -> Option<R> {
        let Running { responder, window, cost, start, .. } = self.running.remove(key);
        match window {
            Window::Foreground { tenant_slot } => {
                if self.is_congested() {
                    self.busy_time += now - self.last_completion.max(start);
                }
                self.last_completion = self.last_completion.max(now);
                self.latency.record_latency(now - start, self.get_depth());
                self.foreground_cost -= cost;
                self.tenant_costs[tenant_slot] -= cost;
            }
            Window::Background => self.background_cost -= cost,
            Window::Probe => {}
        }
        self.progress_check_count = self.check_count;
        responder
    }

    pub fn start_operations(&mut self, now: Instant) {
        if !self.foreground.is_empty() {
            let mut overdue = Vec::new();
            self.foreground.refuse_overdue_items(now, |(_, operation)| overdue.push(operation));
            overdue.into_iter().for_each(|operation| self.refuse_operation(operation));
        }
        self.start_waiting_reads(now);
        while let Some(operation) = self.pop_background_operation(now) {
            self.start_operation(operation, Window::Background, now);
        }
    }

    /// Called once in each [`CHECK_INTERVAL`]. [`Self::start_operations`] must follow.
    pub fn check_progress(&mut self, now: Instant) {
        self.check_count += 1;
        let has_backlog = self.background.count_items(BackgroundCause::Write) > 0;
        let factor = match (has_backlog, self.has_waiting_reads()) {
            (true, false) => BACKLOG_GROWTH,
            (true, true) => SATURATION_GROWTH,
            (false, _) => BACKLOG_DECAY,
        };
        self.background_scale =
            (self.background_scale * factor).clamp(self.min_background_scale, FOREGROUND_WEIGHT);
        let is_overdue = |(_, running): (_, &Running<R>)| {
            self.check_count - running.start_check_count >= OVERDUE_CHECK_COUNT
        };
        self.is_stalled = self.running.iter().any(is_overdue);
        if self.is_stalled {
            let foreground = std::iter::from_fn(|| self.foreground.pop_item(now));
            let waiting = (self.next_read.take().into_iter())
                .chain(foreground.map(|(Ok(read) | Err(read))| read))
                .map(|(_, operation)| operation)
                .chain(std::iter::from_fn(|| self.background.pop_item(u64::MAX)));
            let running = (self.running.iter_mut())
                .filter(|(_, running)| running.window != Window::Probe)
                .filter_map(|(_, running)| running.responder.take());
            let responders = waiting.map(|operation| operation.responder).chain(running);
            self.refused.extend(responders.map(|responder| (responder, Refusal::Stalled)));
        }
    }

    /// Returns whether a foreground read would wait, in the queue or in the device.
    pub fn is_congested(&self) -> bool {
        self.foreground_cost > 0 && (self.latency.is_congested() || self.has_waiting_reads())
    }

    fn is_unresponsive(&self) -> bool {
        !self.running.is_empty()
            && self.check_count - self.progress_check_count > UNRESPONSIVE_CHECK_COUNT
    }

    fn pop_background_operation(&mut self, now: Instant) -> Option<Operation<T, R>> {
        let is_busy = self.last_foreground_start.is_some_and(|start| now - start < BUSY_DURATION);
        let (window, credit) = match (self.is_congested(), is_busy) {
            (true, _) => (MAX_BACKGROUND_WINDOW, self.background_credit),
            (false, true) => {
                ((BUSY_BACKGROUND_WINDOW as f64 * self.background_scale) as u64, u64::MAX)
            }
            (false, false) => (MAX_BACKGROUND_WINDOW, u64::MAX),
        };
        let free_cost = window.saturating_sub(self.background_cost);
        let operation = self.background.pop_item(free_cost.min(credit))?;
        self.background_credit = self.background_credit.saturating_sub(operation.get_cost());
        Some(operation)
    }

    fn start_operation(&mut self, operation: Operation<T, R>, window: Window, now: Instant) {
        let cost = operation.get_cost();
        let Operation { length, transfer, responder } = operation;
        assert!(length <= MAX_TRANSFER_BYTES, "length {length} must not exceed one transfer");
        if (self.is_cancelled)(&responder) {
            return;
        }
        if let Window::Foreground { tenant_slot } = window {
            self.foreground_cost += cost;
            self.tenant_costs[tenant_slot] += cost;
            self.last_foreground_start = Some(now);
            let credit = (cost as f64 * self.background_scale / FOREGROUND_WEIGHT) as u64;
            // Reads start in batches, so the limit must hold the credit of a whole batch.
            let max_credit = (BUSY_BACKGROUND_WINDOW as f64 * (1.0 + self.background_scale)) as u64;
            self.background_credit = (self.background_credit + credit).min(max_credit);
        } else if window == Window::Background {
            self.background_cost += cost;
        }
        if self.running.is_empty() {
            self.progress_check_count = self.check_count;
        }
        let (responder, start_check_count) = (Some(responder), self.check_count);
        let key =
            self.running.insert(Running { responder, window, cost, start: now, start_check_count });
        self.started.push(Started { key, is_background: window == Window::Background, transfer });
    }

    fn refuse_operation(&mut self, operation: Operation<T, R>) {
        let refusal = if self.is_stalled {
            Refusal::Stalled
        } else if self.is_unresponsive() {
            Refusal::Unresponsive
        } else if self.foreground.is_overloaded() {
            Refusal::Overloaded
        } else {
            Refusal::Backlog
        };
        self.refused.push((operation.responder, refusal));
    }
}
