//! The requests of a lane whose tenants are above their usage limit. It does no I/O.
//!
//! They get the capacity that the other requests leave, so a burst is served whole and delays no light tenant.
//! The same happens at the start of an overload, which nothing can tell from a burst yet. The queue shows the
//! difference: that of a burst shrinks, and that of an overload keeps growing. While it grows, the newest requests
//! leave first, so those that succeed have not waited long. Once it is overloaded, it refuses what has waited
//! for [`MAX_OVERLOADED_WAIT`] (journal/overload.md).

use std::collections::BTreeMap;
use std::time::Duration;

use logkv_runtime::Instant;

/// The queue's length is compared at this interval.
const GROWTH_INTERVAL: Duration = Duration::from_millis(400);
/// It has grown if it is longer by the inverse of this share. The length under a client's fixed window only varies.
const MIN_GROWTH_DIVISOR: usize = 8;
/// Growth in this many consecutive intervals is overload, if the queue has the inverse of this share of the lane's
/// arrivals. A smaller excess may be that of a compaction or of a takeover, and ends by itself.
const OVERLOAD_GROWTH_COUNT: u32 = 3;
const MIN_EXCESS_DIVISOR: usize = 8;
/// A longer wait is overload too.
const MAX_WAIT: Duration = Duration::from_secs(5);
/// A shorter stall refuses nothing, so stalls do not prolong an overload.
const MAX_OVERLOADED_WAIT: Duration = Duration::from_millis(150);
/// An overload lasts for this long, and each [`REFUSAL_INTERVAL`] with a refusal restores two such intervals.
const OVERLOAD_DURATION: Duration = Duration::from_millis(1500);
const REFUSAL_INTERVAL: Duration = Duration::from_millis(100);

/// Requests of one batch.
pub(super) struct OverflowEntry<T> {
    /// When they arrived.
    pub start: Instant,
    /// When they are refused in any case.
    pub expiry_instant: Instant,
    pub request_count: usize,
    pub item: T,
}

pub(super) struct OverflowQueue<T> {
    /// By start and sequence number.
    entries: BTreeMap<(Instant, u64), OverflowEntry<T>>,
    sequence_number: u64,
    /// The sum over `entries`.
    request_count: usize,
    /// The lane's arrivals since the queue was last empty.
    arrival_count: usize,
    /// The start of the current [`GROWTH_INTERVAL`], and `request_count` then.
    checkpoint: (Instant, usize),
    /// The consecutive intervals before it in which the queue has grown.
    growth_count: u32,
    /// Whether the queue has lacked memory in the current interval.
    was_full: bool,
    overload_end: Instant,
    /// The end of the last [`REFUSAL_INTERVAL`] that has prolonged the overload.
    refusal_interval_end: Instant,
}

impl<T> Default for OverflowQueue<T> {
    fn default() -> Self {
        Self {
            entries: BTreeMap::new(),
            sequence_number: 0,
            request_count: 0,
            arrival_count: 0,
            checkpoint: Default::default(),
            growth_count: 0,
            was_full: false,
            overload_end: Instant::default(),
            refusal_interval_end: Instant::default(),
        }
    }
}

impl<T> OverflowQueue<T> {
    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub fn is_overloaded(&self, now: Instant) -> bool {
        now < self.overload_end
    }

    pub fn push_entry(&mut self, entry: OverflowEntry<T>, now: Instant) {
        assert!(entry.request_count > 0, "entry.request_count must be above 0");
        if self.is_empty() {
            (self.checkpoint, self.growth_count, self.was_full) = ((now, 0), 0, false);
            self.arrival_count = 0;
        }
        self.sequence_number += 1;
        self.request_count += entry.request_count;
        self.entries.insert((entry.start, self.sequence_number), entry);
    }

    /// Counts requests of the lane, whether or not they are admitted.
    pub fn record_arrivals(&mut self, request_count: usize) {
        self.arrival_count += request_count;
    }

    /// Records that the queue would have grown, but has no memory.
    pub fn record_full_memory(&mut self) {
        self.was_full = true;
    }

    /// Removes a request that must be refused, if there is one.
    pub fn pop_refused(&mut self, now: Instant) -> Option<T> {
        self.measure_growth(now);
        let (&key, oldest) = self.entries.first_key_value()?;
        if now - oldest.start >= MAX_WAIT && !self.is_overloaded(now) {
            self.overload_end = now + OVERLOAD_DURATION;
        }
        if self.is_overloaded(now) && now - oldest.start >= MAX_OVERLOADED_WAIT {
            self.record_refusal(now);
        } else if now < oldest.expiry_instant {
            return None;
        }
        self.remove_entry(key)
    }

    /// Removes the requests that run next.
    pub fn pop_next(&mut self, now: Instant) -> Option<T> {
        let is_growing = self.growth_count > 0 || self.checkpoint.1 == 0 || self.is_overloaded(now);
        let mut keys = self.entries.keys();
        self.remove_entry(*if is_growing { keys.next_back() } else { keys.next() }?)
    }

    fn remove_entry(&mut self, key: (Instant, u64)) -> Option<T> {
        let entry = self.entries.remove(&key)?;
        self.request_count -= entry.request_count;
        Some(entry.item)
    }

    fn measure_growth(&mut self, now: Instant) {
        let (instant, previous_count) = self.checkpoint;
        if now - instant < GROWTH_INTERVAL {
            return;
        }
        let was_full = std::mem::take(&mut self.was_full);
        let is_large = was_full || self.request_count >= self.arrival_count / MIN_EXCESS_DIVISOR;
        let has_grown =
            was_full || self.request_count > previous_count + previous_count / MIN_GROWTH_DIVISOR;
        self.growth_count = if has_grown { self.growth_count + 1 } else { 0 };
        self.checkpoint = (now, self.request_count);
        if self.growth_count >= OVERLOAD_GROWTH_COUNT && is_large {
            self.overload_end = now + OVERLOAD_DURATION;
        }
    }

    fn record_refusal(&mut self, now: Instant) {
        if now >= self.refusal_interval_end {
            self.refusal_interval_end = now + REFUSAL_INTERVAL;
            self.overload_end =
                (self.overload_end + 2 * REFUSAL_INTERVAL).min(now + OVERLOAD_DURATION);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The requests of each millisecond that do not enter the queue.
    const ADMITTED_COUNT: usize = 4;

    /// The start and the wait of each request, in milliseconds.
    #[derive(Default)]
    struct Outcomes {
        served: Vec<(u64, u64)>,
        refused: Vec<(u64, u64)>,
    }

    /// Runs a queue for 20 s. `get_counts` returns the arrivals and the capacity of a millisecond.
    fn simulate_queue(timeout_ms: u64, get_counts: impl Fn(u64) -> (usize, usize)) -> Outcomes {
        let (mut queue, mut outcomes) = (OverflowQueue::default(), Outcomes::default());
        for time_ms in 0..20_000 {
            let now = Instant::from_origin(Duration::from_millis(time_ms));
            let (arrival_count, capacity) = get_counts(time_ms);
            queue.record_arrivals(arrival_count + ADMITTED_COUNT);
            for _ in 0..arrival_count {
                let expiry_instant = now + Duration::from_millis(timeout_ms);
                let entry =
                    OverflowEntry { start: now, expiry_instant, request_count: 1, item: time_ms };
                queue.push_entry(entry, now);
            }
            let add_wait = |start_ms| (start_ms, time_ms - start_ms);
            outcomes.refused.extend(std::iter::from_fn(|| queue.pop_refused(now)).map(add_wait));
            let served = std::iter::from_fn(|| queue.pop_next(now)).take(capacity);
            outcomes.served.extend(served.map(add_wait));
        }
        outcomes
    }

    fn find_max_wait(requests: &[(u64, u64)]) -> Option<u64> {
        requests.iter().map(|(_, wait_ms)| *wait_ms).max()
    }

    #[test]
    fn overload_uses_the_capacity_for_new_requests_from_its_start() {
        for arrival_count in [3, 20] {
            let Outcomes { served, refused } = simulate_queue(7500, |_| (arrival_count, 2));
            assert_eq!((served.len(), find_max_wait(&served)), (40_000, Some(0)));
            assert_eq!(refused[0], (0, 1200));
            assert!(refused.iter().all(|(start_ms, wait_ms)| *start_ms < 1200 || *wait_ms == 150));
        }
    }

    #[test]
    fn burst_is_served_whole_and_its_oldest_requests_do_not_starve() {
        let outcomes = simulate_queue(7500, |time_ms| (if time_ms < 300 { 25 } else { 2 }, 4));
        assert!(outcomes.refused.is_empty());
        assert!(outcomes.served.iter().all(|(start_ms, wait_ms)| *start_ms > 0 || *wait_ms < 1100));
        assert_eq!(outcomes.served.last(), Some(&(19_999, 0)));
    }

    #[test]
    fn queue_that_neither_grows_nor_moves_is_refused_after_its_maximum_wait_or_expiry() {
        for (timeout_ms, expected_wait_ms) in [(7500, 5000), (800, 800)] {
            let outcomes = simulate_queue(timeout_ms, |time_ms| (usize::from(time_ms == 0), 0));
            assert_eq!(outcomes.refused, [(0, expected_wait_ms)]);
        }
    }

    #[test]
    fn small_excess_for_three_seconds_is_served_whole() {
        let outcomes = simulate_queue(7500, |time_ms| (11, if time_ms < 3000 { 10 } else { 20 }));
        assert!(outcomes.refused.is_empty() && outcomes.served.len() == 220_000);
    }

    #[test]
    fn stalls_do_not_prolong_an_overload() {
        let outcomes = simulate_queue(7500, |time_ms| match time_ms {
            ..3000 => (4, 2),
            _ => (1, if time_ms % 1000 < 300 { 0 } else { 4 }),
        });
        assert!(outcomes.refused.iter().all(|(start_ms, _)| *start_ms < 7000));
    }
}
