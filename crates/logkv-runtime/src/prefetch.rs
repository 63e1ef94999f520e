//! Hints that load memory into the processor's cache without waiting for it.
//!
//! On a virtual machine a miss that depends on the previous one can take 340 ns, and independent ones
//! 23 ns each (journal/cpu-per-request.md). So a batch first prefetches what each item will touch.

use crate::wait_for_prefetch;

const CACHE_LINE_BYTES: usize = 64;
/// The processor finds the rest of a longer range by itself.
const MAX_PREFETCHED_BYTES: usize = 8 << 10;

/// Starts loading the `size_bytes` at `start`. Any address is allowed, since nothing is read.
#[inline]
pub fn prefetch_memory<T>(start: *const T, size_bytes: usize) {
    let misalignment = start.addr() % CACHE_LINE_BYTES;
    for offset in (0..misalignment + size_bytes.min(MAX_PREFETCHED_BYTES)).step_by(CACHE_LINE_BYTES)
    {
        prefetch_line(start.cast::<i8>().wrapping_add(offset));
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
        probes.clone().for_each(&prefetch_item);
        wait_for_prefetch().await;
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
