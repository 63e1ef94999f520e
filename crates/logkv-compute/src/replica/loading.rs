//! Keeps the loading of replicas apart from the serving of requests. It does no I/O.
//!
//! Loading several shards at once grows a node's heap by gigabytes a second, which stalled all its
//! threads for up to a second (journal/node-failure.md). So a busy node loads one at a time, and a node
//! that serves nothing loads all of its shards before it takes any request. Neither rule delays a shard
//! that has no other replica.

use std::time::Duration;

use logkv_runtime::Instant;

/// A node that serves fewer reads has the capacity to load everything at once.
const BUSY_READS_PER_S: u64 = 10_000;
/// The idle time of a busy node between two loads, in which the allocator touches new memory.
const LOAD_INTERVAL: Duration = Duration::from_secs(1);
/// A load that takes longer, as after a bucket error, delays nothing else.
const LOAD_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct LoadSchedule {
    /// Since when an assigned replica has been loading, while one is.
    start_instant: Option<Instant>,
    /// When the next load of a busy node may start.
    next_instant: Instant,
}

impl LoadSchedule {
    /// Records whether any assigned replica is loading.
    pub fn update_loading(&mut self, now: Instant, is_loading: bool) {
        self.start_instant = is_loading.then(|| self.start_instant.unwrap_or(now));
        if self.is_loading(now) {
            self.next_instant = now + LOAD_INTERVAL;
        }
    }

    pub fn is_loading(&self, now: Instant) -> bool {
        self.start_instant.is_some_and(|start| now - start < LOAD_TIMEOUT)
    }

    /// Returns whether to load a shard that another node serves, and then counts it as loading.
    pub fn try_start_load(&mut self, now: Instant, reads_per_s: u64) -> bool {
        let is_allowed = reads_per_s < BUSY_READS_PER_S || now >= self.next_instant;
        if is_allowed {
            self.start_instant = None;
            self.update_loading(now, true);
        }
        is_allowed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the start of each of three loads, which each take `load_ms`.
    fn list_starts_ms(reads_per_s: u64, load_ms: u64) -> Vec<u64> {
        let (mut schedule, mut starts_ms) = (LoadSchedule::default(), Vec::new());
        for time_ms in (0..60_000).step_by(100) {
            let now = Instant::from_origin(Duration::from_millis(time_ms));
            while starts_ms.len() < 3 && schedule.try_start_load(now, reads_per_s) {
                starts_ms.push(time_ms);
            }
            schedule.update_loading(now, starts_ms.iter().any(|start| time_ms <= start + load_ms));
        }
        starts_ms
    }

    #[test]
    fn only_a_busy_node_spaces_its_loads_and_a_stalled_load_times_out() {
        assert_eq!(list_starts_ms(BUSY_READS_PER_S - 1, 500), [0, 0, 0]);
        assert_eq!(list_starts_ms(BUSY_READS_PER_S, 500), [0, 1500, 3000]);
        assert_eq!(list_starts_ms(BUSY_READS_PER_S, 60_000), [0, 10_900, 21_800]);
    }
}
