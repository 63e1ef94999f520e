//! A queue in front of one resource, which is fair between tenants and admits a request whole. It does no I/O.
//!
//! A tenant's *level* is the logarithm of the cost that it has queued in the last seconds. Requests are served
//! in order of arrival, but each level counts as arriving `max_backlog` later. So a light tenant waits for
//! no heavy one, however many of those there are. Round robin would not do that: with thousands of waiting
//! tenants, one round takes as long as the whole queue.
//!
//! A request is refused at its first item if the levels up to its own have a backlog, or later if none of its
//! items has started in time. A refused tenant's level falls, so the heavy tenants converge
//! on equal shares. Neither decision depends on the request's own cost, so large requests succeed as often as
//! small ones. Once an item has started, the request's others are never refused, and no work is wasted
//! (journal/disk-read-path.md).

mod overload;
#[cfg(test)]
mod tests;

use std::cmp::Reverse;
use std::collections::{BinaryHeap, HashMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use foldhash::fast::RandomState;
use parking_lot::Mutex;
use slab::Slab;

use self::overload::OverloadMeter;
use crate::Instant;

/// A fair share may be a few items a second. Over less time, a light tenant's random bursts would exceed it.
const USAGE_HALF_LIFE_S: u64 = 4;
/// No request is refused at once while less than this share of `max_backlog` waits.
const MIN_BACKLOG_SHARE: f64 = 0.125;
/// Levels do not count until a request has waited for this share of `max_backlog`. Otherwise a heavy tenant would
/// wait until the queue is empty, which near the capacity takes many times as long as its turn.
const SHORT_WAIT_DIVISOR: u32 = 32;
const LEVEL_COUNT: usize = 22;
/// The later items of a request keep its level until its tenant has risen by more than this.
const MAX_LEVEL_LAG: usize = 5;

/// The settings of a [`TenantQueue`].
#[derive(Clone, Copy)]
pub struct QueueLimits {
    /// The cost of a small item.
    pub unit_cost: u64,
    /// A request that would wait longer is refused at once.
    pub max_backlog: Duration,
    /// The wait after which a request is overdue, which doubles if it is behind its own tenant's others. It exceeds
    /// `max_backlog`, since lower levels overtake.
    pub max_delay: Duration,
}

/// The items that a [`TenantQueue`] admits or refuses together, also across several queues.
pub struct QueuedRequest {
    tenant: u64,
    start: Instant,
    state: Mutex<RequestState>,
}

/// A level plus the number of half-lives since the clock's origin, so that it falls together with the usages.
type DatedLevel = usize;

struct RequestState {
    /// That of its tenant before its first item.
    level: Option<DatedLevel>,
    /// `None` until an item starts or is refused.
    is_admitted: Option<bool>,
}

impl QueuedRequest {
    /// Creates a request of `tenant` that starts to wait at `start`.
    pub fn new(tenant: u64, is_refusable: bool, start: Instant) -> Arc<Self> {
        let state = RequestState { level: None, is_admitted: (!is_refusable).then_some(true) };
        Arc::new(Self { tenant, start, state: state.into() })
    }

    /// Returns the request for the next items of the same work. Long work would otherwise be always overdue.
    pub fn renew_if_old(self: Arc<Self>, limits: QueueLimits, now: Instant) -> Arc<Self> {
        if now - self.start < 2 * limits.max_delay {
            return self;
        }
        Self::new(self.tenant, self.state.lock().is_admitted != Some(true), now)
    }

    /// Returns the tenant that was passed to [`Self::new`].
    pub fn get_tenant(&self) -> u64 {
        self.tenant
    }

    /// Admits the request for an item that starts without waiting. Returns false if it was refused before.
    pub fn try_admit(&self) -> bool {
        self.decide_admission(true)
    }

    /// Returns the decision, which is `is_admitted` unless there was one before.
    fn decide_admission(&self, is_admitted: bool) -> bool {
        *self.state.lock().is_admitted.get_or_insert(is_admitted)
    }
}

struct Entry<T> {
    request: Arc<QueuedRequest>,
    level: DatedLevel,
    cost: u64,
    item: T,
}

#[derive(Default)]
struct Usage {
    cost: u64,
    last_turn: Option<Instant>,
}

#[derive(Default)]
struct Level {
    /// The start of each entry's request, its sequence number, and its key.
    order: BinaryHeap<Reverse<(Instant, u64, usize)>>,
    /// Includes the level's overdue entries.
    cost: u64,
}

impl Level {
    fn has_waited(&self, duration: Duration, now: Instant) -> bool {
        self.order.peek().is_some_and(|Reverse((start, ..))| now - *start > duration)
    }
}

/// Returns whether a request at the last of `levels` would probably wait for longer than `max_backlog`.
fn has_backlog(levels: &[Level], max_backlog: Duration, cost_per_s: f64, now: Instant) -> bool {
    let cost: u64 = levels.iter().map(|level| level.cost).sum();
    let share = cost as f64 / (cost_per_s * max_backlog.as_secs_f64());
    // The cost omits the requests that will overtake it. A level that keeps waiting shows that there are many,
    // unless a pause of the process has aged its few items.
    let (own, lower) = levels.split_last().expect("levels must include the request's");
    let is_slow = || {
        own.has_waited(max_backlog, now)
            || lower.iter().any(|level| level.has_waited(max_backlog / 2, now))
    };
    share > 1.0 || share > MIN_BACKLOG_SHARE && is_slow()
}

/// The items that wait for one resource.
pub struct TenantQueue<T> {
    limits: QueueLimits,
    /// Nothing depends on its order.
    usages: HashMap<u64, Usage, RandomState>,
    halving_count: usize,
    entries: Slab<Entry<T>>,
    levels: [Level; LEVEL_COUNT],
    /// The keys of the admitted entries that are overdue. They get every other turn.
    overdue_keys: VecDeque<usize>,
    is_overdue_turn: bool,
    sequence_number: u64,
    overload: OverloadMeter,
}

impl<T> TenantQueue<T> {
    /// Creates an empty queue.
    pub fn new(limits: QueueLimits) -> Self {
        Self {
            limits,
            usages: HashMap::default(),
            halving_count: 0,
            entries: Slab::new(),
            levels: Default::default(),
            overdue_keys: VecDeque::new(),
            is_overdue_turn: false,
            sequence_number: 0,
            overload: OverloadMeter::default(),
        }
    }

    /// Returns whether no item waits.
    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    /// Returns whether refusals have lasted although the resource works, so that a retry would only replace
    /// another request.
    pub fn is_overloaded(&self) -> bool {
        self.overload.is_overloaded()
    }

    /// Adds an item of `request`, or returns it if the request is refused. The resource serves `cost_per_s`.
    pub fn push_item(
        &mut self,
        (request, cost, item): (Arc<QueuedRequest>, u64, T),
        cost_per_s: f64,
        now: Instant,
    ) -> Result<(), T> {
        self.decay_usages(now);
        self.overload.advance_time(now);
        let usage = &mut self.usages.entry(request.tenant).or_default().cost;
        let tenant_level =
            ((1 + *usage / self.limits.unit_cost).ilog2() as usize).min(LEVEL_COUNT - 1);
        let mut state = request.state.lock();
        if state.level.is_none() && state.is_admitted.is_none() && !self.entries.is_empty() {
            let has_backlog = has_backlog(
                &self.levels[..=tenant_level],
                self.limits.max_backlog,
                cost_per_s,
                now,
            );
            state.is_admitted = has_backlog.then_some(false);
            self.overload.refused_request_count += u64::from(has_backlog);
        }
        if state.is_admitted == Some(false) {
            return Err(item);
        }
        let request_level = state
            .level
            .get_or_insert(tenant_level + self.halving_count)
            .saturating_sub(self.halving_count)
            .min(LEVEL_COUNT - 1);
        let level = request_level.max(tenant_level.saturating_sub(MAX_LEVEL_LAG));
        drop(state);
        *usage += cost;
        self.sequence_number += 1;
        let start = request.start;
        let key =
            self.entries.insert(Entry { request, level: level + self.halving_count, cost, item });
        self.levels[level].order.push(Reverse((start, self.sequence_number, key)));
        self.levels[level].cost += cost;
        Ok(())
    }

    /// Removes the items of the requests that have waited too long, and passes them to `refuse_item`.
    pub fn refuse_overdue_items(&mut self, now: Instant, mut refuse_item: impl FnMut(T)) {
        for level in 0..LEVEL_COUNT {
            while self.has_overdue_item(level, now)
                && let Some(Reverse((_, _, key))) = self.levels[level].order.pop()
            {
                let request = &self.entries[key].request;
                self.overload.refused_request_count +=
                    u64::from(request.state.lock().is_admitted.is_none());
                if request.decide_admission(false) {
                    self.overdue_keys.push_back(key);
                } else {
                    refuse_item(self.remove_entry(key).item);
                }
            }
        }
    }

    /// Removes the next item. It is an error if its request was refused at another item.
    pub fn pop_item(&mut self, now: Instant) -> Option<Result<T, T>> {
        if self.is_empty() {
            return None;
        }
        self.is_overdue_turn = !self.is_overdue_turn;
        self.overload.has_served_item = true;
        let key = (self.overdue_keys.pop_front_if(|_| self.is_overdue_turn))
            .or_else(|| self.pop_first_key(now))
            .or_else(|| self.overdue_keys.pop_front())
            .expect("each entry must be in a level or overdue");
        let Entry { request, item, .. } = self.remove_entry(key);
        self.usages.entry(request.tenant).or_default().last_turn = Some(now);
        Some(if request.decide_admission(true) { Ok(item) } else { Err(item) })
    }

    fn has_overdue_item(&self, level: usize, now: Instant) -> bool {
        let Some(&Reverse((start, _, key))) = self.levels[level].order.peek() else { return false };
        let max_delay = self.limits.max_delay;
        let get_last_turn = || {
            let request = &self.entries[key].request;
            self.usages
                .get(&request.tenant)?
                .last_turn
                .filter(|_| request.state.lock().is_admitted.is_none())
        };
        now - start > 2 * max_delay
            || now - start > max_delay && get_last_turn().is_none_or(|turn| now - turn > max_delay)
    }

    fn pop_first_key(&mut self, now: Instant) -> Option<usize> {
        let short_wait = self.limits.max_backlog / SHORT_WAIT_DIVISOR;
        let is_short = !self.levels.iter().any(|level| level.has_waited(short_wait, now));
        let level_delay = if is_short { Duration::ZERO } else { self.limits.max_backlog };
        let heads = (0..).zip(&mut self.levels).filter_map(|(index, level)| {
            Some((level.order.peek()?.0.0 + level_delay * index, level))
        });
        let (_, level) = heads.min_by_key(|(instant, _)| *instant)?;
        level.order.pop().map(|Reverse((_, _, key))| key)
    }

    fn remove_entry(&mut self, key: usize) -> Entry<T> {
        let entry = self.entries.remove(key);
        self.levels[entry.level.saturating_sub(self.halving_count)].cost -= entry.cost;
        entry
    }

    fn decay_usages(&mut self, now: Instant) {
        let halving_count = (now.since_origin().as_secs() / USAGE_HALF_LIFE_S) as usize;
        let shift = halving_count.saturating_sub(self.halving_count).min(u64::BITS as usize);
        if shift == 0 {
            return;
        }
        self.halving_count = halving_count;
        self.usages.retain(|_, Usage { cost: usage, .. }| {
            *usage = usage.unbounded_shr(shift as u32);
            *usage >= self.limits.unit_cost.div_ceil(2)
        });
        for index in 1..LEVEL_COUNT {
            let Level { mut order, cost } = std::mem::take(&mut self.levels[index]);
            let target = &mut self.levels[index.saturating_sub(shift)];
            target.order.append(&mut order);
            target.cost += cost;
        }
    }
}
