//! Hints that load memory into the processor's cache without waiting for it.
//!
//! On a virtual machine a miss that depends on the previous one can take 340 ns, and independent ones
//! 23 ns each (journal/cpu-per-request.md). So a batch first prefetches what each item will touch.
//!
//! A prefetch that misses the TLB cannot retire until its page walk ends. So it overlaps only with those in the next few
//! hundred instructions, which is less than one turn of an interleaved future. The prefetches of a *round* of turns are
//! therefore deferred, and then issued together (journal/miss-path.md).

use std::cell::Cell;

use crate::wait_for_prefetches;

const CACHE_LINE_BYTES: usize = 64;
/// The processor finds the rest of a longer range by itself.
const MAX_PREFETCHED_BYTES: usize = 8 << 10;

const MAX_DEFERRED_RANGES: usize = 64;

#[derive(Clone, Copy, PartialEq, Eq)]
enum RoundState {
    Inactive,
    Running,
    /// Within [`defer_prefetches`].
    Deferring,
}

struct Round {
    state: Cell<RoundState>,
    range_count: Cell<usize>,
    /// The start and the size of each deferred prefetch.
    ranges: [Cell<(*const i8, usize)>; MAX_DEFERRED_RANGES],
}

thread_local! {
    static ROUND: Round = const {
        Round {
            state: Cell::new(RoundState::Inactive),
            range_count: Cell::new(0),
            ranges: [const { Cell::new((std::ptr::null(), 0)) }; MAX_DEFERRED_RANGES],
        }
    };
}

impl Round {
    fn add_range(&self, range: (*const i8, usize)) {
        if self.range_count.get() == MAX_DEFERRED_RANGES {
            self.issue_prefetches();
        }
        self.ranges[self.range_count.replace(self.range_count.get() + 1)].set(range);
    }

    /// Starts all page walks before the further lines of any range.
    fn issue_prefetches(&self) {
        let ranges = self.ranges[..self.range_count.take()].iter().map(Cell::get);
        ranges.clone().for_each(|(start, _)| prefetch_line(start));
        ranges.for_each(|(start, size_bytes)| prefetch_lines(start, size_bytes));
    }
}

/// Runs `take_turns`, and then the prefetches that it has deferred, unless this is a turn of an outer round.
pub(crate) fn run_round<T>(is_outermost: bool, take_turns: impl FnOnce() -> T) -> T {
    let outer_state = ROUND.with(|round| round.state.replace(RoundState::Running));
    let output = take_turns();
    ROUND.with(|round| {
        round.state.set(outer_state);
        if is_outermost {
            round.issue_prefetches();
        }
    });
    output
}

/// Calls `prefetch`, which a [`crate::wait_for_prefetch`] should follow. In an interleaved future, its prefetches start at
/// the end of the round.
#[inline]
pub fn defer_prefetches<T>(prefetch: impl FnOnce() -> T) -> T {
    let state = ROUND.with(|round| round.state.get());
    if state == RoundState::Running {
        ROUND.with(|round| round.state.set(RoundState::Deferring));
    }
    let output = prefetch();
    ROUND.with(|round| round.state.set(state));
    output
}

/// Starts loading the `size_bytes` at `start`. Any address is allowed, since nothing is read.
#[inline]
pub fn prefetch_memory<T>(start: *const T, size_bytes: usize) {
    ROUND.with(|round| match round.state.get() {
        RoundState::Deferring => round.add_range((start.cast(), size_bytes)),
        _ => prefetch_lines(start.cast(), size_bytes),
    });
}

#[inline]
fn prefetch_lines(start: *const i8, size_bytes: usize) {
    let misalignment = start.addr() % CACHE_LINE_BYTES;
    for offset in (0..misalignment + size_bytes.min(MAX_PREFETCHED_BYTES)).step_by(CACHE_LINE_BYTES)
    {
        prefetch_line(start.wrapping_add(offset));
    }
}

/// Starts loading `value`, without what it points to.
#[inline]
pub fn prefetch_value<T: ?Sized>(value: &T) {
    prefetch_memory(std::ptr::from_ref(value).cast::<u8>(), size_of_val(value));
}

/// Like [`slice::partition_point`], for items that are probably not in the processor's cache. Each
/// round calls `prefetch_item` for several of them, and ends its turn before it compares them.
pub async fn search_cold_items<T>(
    items: &[T],
    prefetch_item: impl Fn(&T),
    is_before: impl Fn(&T) -> bool,
) -> usize {
    const PARTS_PER_ROUND: usize = 5;
    let (mut start, mut end) = (0, items.len());
    while start < end {
        let step = (end - start) / PARTS_PER_ROUND + 1;
        let probes = items[start + step - 1..end].iter().step_by(step);
        wait_for_prefetches(|| probes.clone().for_each(&prefetch_item)).await;
        start += step * probes.take_while(|item| is_before(item)).count();
        end = end.min(start + step - 1);
    }
    start
}

#[cfg(target_arch = "x86_64")]
#[allow(unsafe_code, reason = "the intrinsic has no safe form")]
#[inline]
fn prefetch_line(address: *const i8) {
    use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
    // SAFETY: every x86-64 processor has SSE, and the instruction never faults.
    unsafe { _mm_prefetch::<_MM_HINT_T0>(address) }
}

#[cfg(not(target_arch = "x86_64"))]
fn prefetch_line(_: *const i8) {}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn only_the_outermost_round_issues_the_deferred_prefetches() {
        let count_deferred = || ROUND.with(|round| round.range_count.get());
        let defer_one = || defer_prefetches(|| prefetch_value(&0));
        defer_one();
        assert_eq!(count_deferred(), 0);
        run_round(true, || {
            prefetch_value(&0);
            run_round(false, defer_one);
            assert_eq!(count_deferred(), 1);
            (0..MAX_DEFERRED_RANGES).for_each(|_| defer_one());
            assert_eq!(count_deferred(), 1);
        });
        assert_eq!(count_deferred(), 0);
    }

    #[test]
    fn search_finds_every_partition_point() {
        for length in 0..150 {
            let items: Vec<usize> = (0..length).collect();
            for expected in 0..=length {
                let search = search_cold_items(&items, |_| {}, |item| *item < expected);
                assert_eq!(search.now_or_never(), Some(expected));
            }
        }
    }
}
