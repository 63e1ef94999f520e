//! The fair queue with deadlines in which writes wait without a txid: for a node's connection, for the upload window,
//! or for their shard's rate. It does no I/O.
//!
//! Segments commit in order, so a write that has a txid delays every later one. Until then the tenants'
//! writes can be interleaved by self-clocked fair queuing, and a write can still be refused.
//!
//! A burst or a stall may use the whole time to a write's deadline. But if a write expires although its tenant had
//! turns throughout, that tenant is *overloading*, and its writes wait only for [`MAX_BACKPRESSURE_DELAY`] until none is
//! left. So a lasting excess leaves no more than that to drain (journal/recovery-at-full-size.md).

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use logkv_protocol::TenantHash;
use logkv_protocol::limits::MAX_BACKPRESSURE_DELAY;
use logkv_runtime::Instant;

/// A tenant gets three quarters of the memory that the others leave.
const SHARE_MULTIPLE: usize = 3;

struct WaitingWrite<T> {
    write: T,
    /// What it is charged.
    size_bytes: usize,
    memory_bytes: usize,
    arrival: Instant,
    deadline: Instant,
    /// Whether its tenant's queue had had a turn at its arrival.
    follows_turn: bool,
}

struct TenantQueue<T> {
    /// In order of arrival, and not empty.
    writes: VecDeque<WaitingWrite<T>>,
    memory_bytes: usize,
    /// The virtual time at which the first write starts.
    start_time: u64,
    has_had_turn: bool,
    is_overloading: bool,
}

impl<T> TenantQueue<T> {
    /// Returns the virtual time at which the first write finishes, and when it expires.
    fn get_first_times(&self) -> Option<(u64, Instant)> {
        let WaitingWrite { size_bytes, arrival, deadline, .. } = *self.writes.front()?;
        let max_deadline = self.is_overloading.then(|| arrival + MAX_BACKPRESSURE_DELAY);
        Some((self.start_time + size_bytes as u64, deadline.min(max_deadline.unwrap_or(deadline))))
    }
}

/// `T` is a write, or a batch of one tenant's writes.
pub struct WaitingWrites<T> {
    queues: BTreeMap<TenantHash, TenantQueue<T>>,
    /// Each tenant, by the virtual time at which its first write finishes.
    schedule: BTreeSet<(u64, TenantHash)>,
    /// Each tenant, by the deadline of its first write.
    deadlines: BTreeSet<(Instant, TenantHash)>,
    /// The highest of a write that was taken before it expired.
    virtual_time: u64,
    memory_bytes: usize,
}

impl<T> Default for WaitingWrites<T> {
    fn default() -> Self {
        let (queues, schedule, deadlines, virtual_time, memory_bytes) = Default::default();
        Self { queues, schedule, deadlines, virtual_time, memory_bytes }
    }
}

impl<T> WaitingWrites<T> {
    /// Returns whether no write waits.
    pub fn is_empty(&self) -> bool {
        self.queues.is_empty()
    }

    /// Returns the memory of all writes.
    pub fn get_size(&self) -> usize {
        self.memory_bytes
    }

    /// Returns when the next write expires.
    pub fn get_deadline(&self) -> Option<Instant> {
        self.deadlines.first().map(|(deadline, _)| *deadline)
    }

    /// Returns the size of the write whose turn is next.
    pub fn get_next_size(&self) -> Option<usize> {
        self.schedule.first().map(|(_, tenant)| self.queues[tenant].writes[0].size_bytes)
    }

    /// Returns whether `tenant` stays within its share of `capacity_bytes` with `memory_bytes` more.
    pub fn has_capacity(
        &self,
        tenant: TenantHash,
        memory_bytes: usize,
        capacity_bytes: usize,
    ) -> bool {
        let tenant_bytes = self.queues.get(&tenant).map_or(0, |queue| queue.memory_bytes);
        let free_bytes = capacity_bytes.saturating_sub(self.memory_bytes + memory_bytes);
        tenant_bytes + memory_bytes <= SHARE_MULTIPLE * free_bytes
    }

    /// Adds `write`, which expires at `deadline`, or else once it is the first of its tenant.
    pub fn push_write(
        &mut self,
        tenant: TenantHash,
        write: T,
        (size_bytes, memory_bytes): (usize, usize),
        now: Instant,
        deadline: Instant,
    ) {
        let queue = self.queues.entry(tenant).or_insert_with(|| {
            self.schedule.insert((self.virtual_time + size_bytes as u64, tenant));
            self.deadlines.insert((deadline, tenant));
            TenantQueue {
                writes: VecDeque::new(),
                memory_bytes: 0,
                start_time: self.virtual_time,
                has_had_turn: false,
                is_overloading: false,
            }
        });
        let (arrival, follows_turn) = (now, queue.has_had_turn);
        queue.writes.push_back(WaitingWrite {
            write,
            size_bytes,
            memory_bytes,
            arrival,
            deadline,
            follows_turn,
        });
        queue.memory_bytes += memory_bytes;
        self.memory_bytes += memory_bytes;
    }

    /// Returns a write that has expired and `true`, or else the one whose turn is next and `false`. An expired
    /// write is not charged to its tenant.
    pub fn pop_write(&mut self, now: Instant) -> Option<(T, bool)> {
        let &(deadline, oldest_tenant) = self.deadlines.first()?;
        if deadline <= now { self.pop_first(oldest_tenant, true) } else { self.pop_next(false) }
    }

    /// Returns the write whose turn is next, and `is_refused`. A refused write is not charged to its tenant.
    pub fn pop_next(&mut self, is_refused: bool) -> Option<(T, bool)> {
        self.pop_first(self.schedule.first()?.1, is_refused)
    }

    fn pop_first(&mut self, tenant: TenantHash, is_refused: bool) -> Option<(T, bool)> {
        let queue = self.queues.get_mut(&tenant).expect("a scheduled tenant has a queue");
        let (end_time, deadline) = queue.get_first_times().expect("a queue is not empty");
        let WaitingWrite { write, memory_bytes, follows_turn, .. } =
            queue.writes.pop_front().expect("a queue is not empty");
        assert!(
            self.schedule.remove(&(end_time, tenant)) && self.deadlines.remove(&(deadline, tenant)),
            "the first write of {tenant:?} must be scheduled"
        );
        queue.memory_bytes -= memory_bytes;
        self.memory_bytes -= memory_bytes;
        if is_refused {
            queue.is_overloading |= follows_turn;
        } else {
            (queue.start_time, self.virtual_time) = (end_time, self.virtual_time.max(end_time));
            queue.has_had_turn = true;
        }
        if let Some((end_time, deadline)) = queue.get_first_times() {
            self.schedule.insert((end_time, tenant));
            self.deadlines.insert((deadline, tenant));
        } else {
            self.queues.remove(&tenant);
        }
        Some((write, is_refused))
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    const MAX_WAIT: Duration = Duration::from_secs(5);

    /// Offers 10 writes every 100 ms for 20 s, and serves `get_capacity` of them. Returns the longest wait of a write
    /// that is served in each second, in milliseconds, and the number of refusals.
    fn simulate_queue(get_capacity: fn(u64) -> usize) -> ([u64; 20], usize) {
        let (mut writes, mut waits_ms, mut refusal_count) = (WaitingWrites::default(), [0; 20], 0);
        for time_ms in (0..20_000).step_by(100) {
            let now = Instant::from_origin(Duration::from_millis(time_ms));
            (0..10).for_each(|_| {
                writes.push_write(TenantHash(1), time_ms, (1, 1), now, now + MAX_WAIT)
            });
            let mut capacity = get_capacity(time_ms);
            while capacity > 0
                && let Some((arrival_ms, is_expired)) = writes.pop_write(now)
            {
                refusal_count += usize::from(is_expired);
                if !is_expired {
                    let wait_ms = &mut waits_ms[time_ms as usize / 1000];
                    (*wait_ms, capacity) = ((time_ms - arrival_ms).max(*wait_ms), capacity - 1);
                }
            }
        }
        (waits_ms, refusal_count)
    }

    #[test]
    fn lasting_excess_shortens_the_wait_and_drains_after_its_end() {
        let (waits_ms, _) = simulate_queue(|time_ms| if time_ms < 15_000 { 2 } else { 15 });
        assert_eq!(waits_ms[7..15], [900; 8]);
        assert_eq!(waits_ms[17..], [0; 3]);
    }

    #[test]
    fn stall_refuses_only_the_writes_that_have_reached_their_deadline() {
        for (get_capacity, expected_count) in [
            ((|time_ms| if time_ms < 4900 { 0 } else { 15 }) as fn(u64) -> usize, 0),
            (|time_ms| if time_ms < 6900 { 0 } else { 15 }, 200),
        ] {
            assert_eq!(simulate_queue(get_capacity).1, expected_count);
        }
    }

    #[test]
    fn overloading_tenants_get_equal_shares_whatever_they_offer() {
        let (mut writes, mut served_counts) = (WaitingWrites::default(), [0; 2]);
        for time_s in 0..100 {
            let now = Instant::from_origin(Duration::from_secs(time_s));
            for (index, write_count) in [100, 30].into_iter().enumerate() {
                let tenant = TenantHash(index as u64);
                (0..write_count).for_each(|_| {
                    writes.push_write(tenant, index, (1000, 1000), now, now + MAX_WAIT)
                });
            }
            let served = std::iter::from_fn(|| writes.pop_write(now));
            for (index, _) in served.filter(|(_, is_expired)| !is_expired).take(20) {
                served_counts[index] += 1;
            }
        }
        assert_eq!(served_counts, [1000, 1000]);
    }

    #[test]
    fn tenant_at_its_share_leaves_capacity_for_another() {
        let mut writes = WaitingWrites::default();
        while writes.has_capacity(TenantHash(1), 10, 1000) {
            writes.push_write(TenantHash(1), (), (10, 10), Instant::default(), Instant::default());
        }
        assert_eq!(writes.get_size(), 750);
        assert!(writes.has_capacity(TenantHash(2), 10, 1000));
    }
}
