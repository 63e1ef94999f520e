//! Keeps a node's memory within a bound that follows from its setting (journal/memory-bound.md).
//!
//! Each queue has a limit, but the sum of those limits is far above what they normally hold. So
//! the cache of layers gives up the memory that they take, and if that is not enough, the node admits
//! fewer requests.

mod fair_semaphore;
mod pools;

pub(crate) use self::fair_semaphore::{FairPermit, FairSemaphore};
pub(crate) use self::pools::MemoryPools;
pub use self::pools::{MemoryAccount, MemoryPurpose, Reservation};

/// The margin of a small cache, if the process has that much memory.
const BASE_MARGIN_BYTES: u64 = 1 << 30;
/// With less, a few transactions of the maximum size would fill a pool.
const MIN_MARGIN_BYTES: u64 = 128 << 20;
/// A sixth of a process's memory, within this range, is left for the program, its stacks and the kernel's buffers.
const RESERVE_BYTES: std::ops::RangeInclusive<u64> = 256 << 20..=1 << 30;

/// The thresholds that follow from the memory setting of a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MemoryLimits {
    /// The unit of the memory above the caches. The heap stays within two of them.
    pub margin_bytes: u64,
    /// The cache of layers shrinks to keep the allocated bytes below this.
    pub soft_limit_bytes: u64,
    /// Above this, freed memory returns to the kernel at once, and then requests are throttled. It is a
    /// quarter of a margin below the documented bound, for what is outside the heap or allocated between two checks.
    pub hard_limit_bytes: u64,
    /// The size of the pool of each [`MemoryPurpose`].
    pub pool_size_bytes: usize,
}

impl MemoryLimits {
    /// The least memory in which a node with the default size of its caches stays. A machine with 1 GiB reports a little more.
    pub const MIN_PROCESS_LIMIT_BYTES: u64 = 896 << 20;

    /// Returns the limits of a node whose caches may take `memory_size_bytes`, and which has memory to spare.
    pub fn new(memory_size_bytes: u64) -> Self {
        Self::for_process(memory_size_bytes, u64::MAX)
    }

    /// Returns the size of the caches for a process that may use `process_limit_bytes`: half of that, or as
    /// little as a quarter where the margins need more.
    pub fn compute_default_cache_size(process_limit_bytes: u64) -> u64 {
        let size_bytes =
            get_heap_capacity(process_limit_bytes).saturating_sub(2 * BASE_MARGIN_BYTES);
        size_bytes.clamp(process_limit_bytes / 4, process_limit_bytes / 2)
    }

    /// Like [`Self::new`], with margins that fit in `process_limit_bytes` if any do.
    pub fn for_process(memory_size_bytes: u64, process_limit_bytes: u64) -> Self {
        let free_bytes = get_heap_capacity(process_limit_bytes).saturating_sub(memory_size_bytes);
        let margin_bytes =
            (free_bytes / 2).clamp(MIN_MARGIN_BYTES, BASE_MARGIN_BYTES.max(memory_size_bytes / 4));
        let soft_limit_bytes = memory_size_bytes.saturating_add(margin_bytes);
        Self {
            margin_bytes,
            soft_limit_bytes,
            hard_limit_bytes: soft_limit_bytes.saturating_add(margin_bytes / 4 * 3),
            pool_size_bytes: (margin_bytes / 2) as usize,
        }
    }

    /// Returns whether the heap's bound leaves the reserve of a process that may use `process_limit_bytes`.
    pub fn fits_in_process(self, process_limit_bytes: u64) -> bool {
        self.soft_limit_bytes.saturating_add(self.margin_bytes)
            <= get_heap_capacity(process_limit_bytes)
    }

    /// Returns the bytes of tails that fit below the soft limit, beside the caches that never shrink.
    pub fn compute_tail_capacity(self, fixed_cache_bytes: u64) -> u64 {
        self.soft_limit_bytes - fixed_cache_bytes
    }
}

fn get_heap_capacity(process_limit_bytes: u64) -> u64 {
    let reserve_bytes =
        (process_limit_bytes / 6).clamp(*RESERVE_BYTES.start(), *RESERVE_BYTES.end());
    process_limit_bytes.saturating_sub(reserve_bytes)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn default_size_and_its_margins_fit_in_the_process() {
        for limit_bytes in (MemoryLimits::MIN_PROCESS_LIMIT_BYTES..70 << 30).step_by(61 << 20) {
            let size_bytes = MemoryLimits::compute_default_cache_size(limit_bytes);
            let limits = MemoryLimits::for_process(size_bytes, limit_bytes);
            assert!(limits.fits_in_process(limit_bytes), "{limit_bytes}: {limits:?}");
            if limit_bytes >= 6 << 30 {
                assert_eq!((size_bytes, limits), (limit_bytes / 2, MemoryLimits::new(size_bytes)));
            }
        }
    }

    #[test]
    fn margins_shrink_beside_a_large_cache_until_they_do_not_fit() {
        let get_limits = |size_gib: u64| MemoryLimits::for_process(size_gib << 30, 16 << 30);
        assert_eq!(get_limits(12).margin_bytes, 3 << 29);
        assert!(
            get_limits(14).fits_in_process(16 << 30) && !get_limits(15).fits_in_process(16 << 30)
        );
    }
}
