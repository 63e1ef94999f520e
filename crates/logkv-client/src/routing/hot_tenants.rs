//! Finds the tenants with the highest read rates, in constant memory. It does no I/O.
//!
//! Each slot holds the Boyer-Moore majority vote of the tenants that hash to it. A vote's count is at
//! most its tenant's reads, so many light tenants never make one of them hot.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use logkv_protocol::TenantHash;
use logkv_runtime::Instant;
use parking_lot::Mutex;

const SLOT_COUNT: usize = 128;
const WINDOW: Duration = Duration::from_millis(100);
/// A tenant is hot from this rate, until it falls below half of it. At a lower rate, dividing its reads
/// would gain no capacity that matters, and each replica would cache the tenant's key blocks.
const HOT_READS_PER_S: f64 = 5000.0;

/// Threads that race may lose or misattribute a vote, which affects only the estimate.
#[derive(Default)]
struct Slot {
    candidate: AtomicU32,
    vote_count: AtomicU32,
    /// The candidate of the previous window if it was hot, and otherwise 0.
    hot_candidate: AtomicU32,
}

pub(crate) struct HotTenants {
    slots: [Slot; SLOT_COUNT],
    window_start: Mutex<Instant>,
}

impl HotTenants {
    pub fn new(now: Instant) -> Self {
        Self { slots: std::array::from_fn(|_| Slot::default()), window_start: Mutex::new(now) }
    }

    /// Counts one read, and returns whether its tenant is hot.
    pub fn count_read(&self, hash: TenantHash) -> bool {
        let (slot, tag) = (&self.slots[hash.0 as usize % SLOT_COUNT], (hash.0 >> 32) as u32 | 1);
        let vote_count = slot.vote_count.load(Relaxed);
        let candidate = if vote_count == 0 { tag } else { slot.candidate.load(Relaxed) };
        let vote = if candidate == tag { 1 } else { -1 };
        slot.candidate.store(candidate, Relaxed);
        slot.vote_count.store(vote_count.saturating_add_signed(vote), Relaxed);
        slot.hot_candidate.load(Relaxed) == tag
    }

    pub fn advance_time(&self, now: Instant) {
        let start = self.window_start.try_lock();
        let Some(mut start) = start.filter(|start| now - **start >= WINDOW) else { return };
        let elapsed = now - std::mem::replace(&mut *start, now);
        let hot_count = (HOT_READS_PER_S * elapsed.as_secs_f64()) as u32;
        for slot in &self.slots {
            let candidate = slot.candidate.load(Relaxed);
            let was_hot = slot.hot_candidate.load(Relaxed) == candidate;
            let min_count = if was_hot { hot_count / 2 } else { hot_count };
            let is_hot = slot.vote_count.swap(0, Relaxed) >= min_count;
            slot.hot_candidate.store(if is_hot { candidate } else { 0 }, Relaxed);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_tenant_with_a_high_rate_is_hot_and_it_stays_hot_down_to_half_of_that() {
        let (tenants, mut now) = (HotTenants::new(Instant::default()), Instant::default());
        for (read_count, expected) in [(400, false), (1000, true), (400, true), (100, false)] {
            for index in 0..10_000 {
                assert!(!tenants.count_read(TenantHash((100 + index % 1000) * (2 << 32 | 1))));
                if index < read_count {
                    tenants.count_read(TenantHash(1));
                }
            }
            now = now + WINDOW;
            tenants.advance_time(now);
            assert_eq!(tenants.count_read(TenantHash(1)), expected, "read_count {read_count}");
        }
    }
}
