//! The writes that wait for the upload window without a txid. It does no I/O.
//!
//! Segments commit in order, so a write that has a txid delays every later one. Until then the tenants'
//! writes can be interleaved by self-clocked fair queuing, and a write can still be refused.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use logkv_protocol::TenantHash;
use logkv_protocol::limits::AVAILABILITY_TIMEOUT;
use logkv_runtime::Instant;

/// Leaves the other half of a node's timeout for the upload. Otherwise a slow link would carry only writes
/// whose callers have given up.
const MAX_WAIT: Duration = AVAILABILITY_TIMEOUT.checked_div(2).unwrap();
/// A tenant gets three quarters of the memory that the others leave.
const SHARE_MULTIPLE: usize = 3;

struct WaitingWrite<T> {
    write: T,
    size_bytes: usize,
    arrival_instant: Instant,
}

struct TenantQueue<T> {
    /// In order of arrival, and not empty.
    writes: VecDeque<WaitingWrite<T>>,
    size_bytes: usize,
}

pub struct WaitingWrites<T> {
    queues: BTreeMap<TenantHash, TenantQueue<T>>,
    /// Each tenant, by the virtual time at which its first write finishes.
    schedule: BTreeSet<(u64, TenantHash)>,
    /// The highest of a write that was taken before it expired.
    virtual_time: u64,
    size_bytes: usize,
}

impl<T> WaitingWrites<T> {
    pub fn new() -> Self {
        let (queues, schedule, virtual_time, size_bytes) = Default::default();
        Self { queues, schedule, virtual_time, size_bytes }
    }

    pub fn is_empty(&self) -> bool {
        self.queues.is_empty()
    }

    /// Returns whether `tenant` stays within its share of `capacity_bytes` with `size_bytes` more.
    pub fn has_capacity(
        &self,
        tenant: TenantHash,
        size_bytes: usize,
        capacity_bytes: usize,
    ) -> bool {
        let tenant_bytes = self.queues.get(&tenant).map_or(0, |queue| queue.size_bytes);
        let free_bytes = capacity_bytes.saturating_sub(self.size_bytes + size_bytes);
        tenant_bytes + size_bytes <= SHARE_MULTIPLE * free_bytes
    }

    pub fn push_write(&mut self, tenant: TenantHash, write: T, size_bytes: usize, now: Instant) {
        let queue = self.queues.entry(tenant).or_insert_with(|| {
            self.schedule.insert((self.virtual_time + size_bytes as u64, tenant));
            TenantQueue { writes: VecDeque::new(), size_bytes: 0 }
        });
        queue.writes.push_back(WaitingWrite { write, size_bytes, arrival_instant: now });
        queue.size_bytes += size_bytes;
        self.size_bytes += size_bytes;
    }

    /// Returns the next write, and whether it has waited for longer than [`MAX_WAIT`]. Such a write is not
    /// charged to its tenant.
    pub fn pop_write(&mut self, now: Instant) -> Option<(T, bool)> {
        let (mut virtual_time, tenant) = self.schedule.pop_first()?;
        let queue = self.queues.get_mut(&tenant).expect("a scheduled tenant has a queue");
        let WaitingWrite { write, size_bytes, arrival_instant } =
            queue.writes.pop_front().expect("a queue is not empty");
        queue.size_bytes -= size_bytes;
        self.size_bytes -= size_bytes;
        let is_expired = now - arrival_instant > MAX_WAIT;
        match is_expired {
            true => virtual_time -= size_bytes as u64,
            false => self.virtual_time = self.virtual_time.max(virtual_time),
        }
        if let Some(next) = queue.writes.front() {
            self.schedule.insert((virtual_time + next.size_bytes as u64, tenant));
        } else {
            self.queues.remove(&tenant);
        }
        Some((write, is_expired))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn overloading_tenants_get_equal_shares_whatever_they_offer() {
        let (mut writes, mut served_counts) = (WaitingWrites::new(), [0; 2]);
        for time_s in 0..100 {
            let now = Instant::from_origin(Duration::from_secs(time_s));
            for (index, write_count) in [100, 30].into_iter().enumerate() {
                let tenant = TenantHash(index as u64);
                (0..write_count).for_each(|_| writes.push_write(tenant, index, 1000, now));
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
        let mut writes = WaitingWrites::new();
        while writes.has_capacity(TenantHash(1), 10, 1000) {
            writes.push_write(TenantHash(1), (), 10, Instant::default());
        }
        assert_eq!(writes.size_bytes, 750);
        assert!(writes.has_capacity(TenantHash(2), 10, 1000));
    }
}
