//! A queue of writes that wait without a txid, for the upload window or for their shard's rate. It does no I/O.
//!
//! Segments commit in order, so a write that has a txid delays every later one. Until then the tenants'
//! writes can be interleaved by self-clocked fair queuing, and a write can still be refused.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use logkv_protocol::TenantHash;
use logkv_runtime::Instant;

/// A tenant gets three quarters of the memory that the others leave.
const SHARE_MULTIPLE: usize = 3;

struct WaitingWrite<T> {
    write: T,
    /// What it is charged.
    size_bytes: usize,
    memory_bytes: usize,
    deadline: Instant,
}

struct TenantQueue<T> {
    /// In order of arrival, and not empty.
    writes: VecDeque<WaitingWrite<T>>,
    memory_bytes: usize,
    /// The virtual time at which the first write starts.
    start_time: u64,
}

pub struct WaitingWrites<T> {
    max_wait: Duration,
    queues: BTreeMap<TenantHash, TenantQueue<T>>,
    /// Each tenant, by the virtual time at which its first write finishes.
    schedule: BTreeSet<(u64, TenantHash)>,
    /// Each tenant, by the deadline of its first write.
    deadlines: BTreeSet<(Instant, TenantHash)>,
    /// The highest of a write that was taken before it expired.
    virtual_time: u64,
    memory_bytes: usize,
}

impl<T> WaitingWrites<T> {
    /// A write expires after `max_wait`.
    pub fn new(max_wait: Duration) -> Self {
        let (queues, schedule, deadlines, virtual_time, memory_bytes) = Default::default();
        Self { max_wait, queues, schedule, deadlines, virtual_time, memory_bytes }
    }

    pub fn is_empty(&self) -> bool {
        self.queues.is_empty()
    }

    /// Returns the memory of all writes.
    pub fn get_size(&self) -> usize {
        self.memory_bytes
    }

    /// Returns when the oldest write expires.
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

    pub fn push_write(
        &mut self,
        tenant: TenantHash,
        write: T,
        (size_bytes, memory_bytes): (usize, usize),
        now: Instant,
    ) {
        let deadline = now + self.max_wait;
        let queue = self.queues.entry(tenant).or_insert_with(|| {
            self.schedule.insert((self.virtual_time + size_bytes as u64, tenant));
            self.deadlines.insert((deadline, tenant));
            TenantQueue { writes: VecDeque::new(), memory_bytes: 0, start_time: self.virtual_time }
        });
        queue.writes.push_back(WaitingWrite { write, size_bytes, memory_bytes, deadline });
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
        let WaitingWrite { write, size_bytes, memory_bytes, deadline } =
            queue.writes.pop_front().expect("a queue is not empty");
        let end_time = queue.start_time + size_bytes as u64;
        assert!(
            self.schedule.remove(&(end_time, tenant)) && self.deadlines.remove(&(deadline, tenant)),
            "the first write of {tenant:?} must be scheduled"
        );
        queue.memory_bytes -= memory_bytes;
        self.memory_bytes -= memory_bytes;
        if !is_refused {
            (queue.start_time, self.virtual_time) = (end_time, self.virtual_time.max(end_time));
        }
        if let Some(next) = queue.writes.front() {
            self.schedule.insert((queue.start_time + next.size_bytes as u64, tenant));
            self.deadlines.insert((next.deadline, tenant));
        } else {
            self.queues.remove(&tenant);
        }
        Some((write, is_refused))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn overloading_tenants_get_equal_shares_whatever_they_offer() {
        let (mut writes, mut served_counts) = (WaitingWrites::new(Duration::from_secs(5)), [0; 2]);
        for time_s in 0..100 {
            let now = Instant::from_origin(Duration::from_secs(time_s));
            for (index, write_count) in [100, 30].into_iter().enumerate() {
                let tenant = TenantHash(index as u64);
                (0..write_count).for_each(|_| writes.push_write(tenant, index, (1000, 1000), now));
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
        let mut writes = WaitingWrites::new(Duration::from_secs(5));
        while writes.has_capacity(TenantHash(1), 10, 1000) {
            writes.push_write(TenantHash(1), (), (10, 10), Instant::default());
        }
        assert_eq!(writes.get_size(), 750);
        assert!(writes.has_capacity(TenantHash(2), 10, 1000));
    }
}
