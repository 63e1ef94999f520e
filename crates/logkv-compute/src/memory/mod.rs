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

const MIN_MARGIN_BYTES: u64 = 1 << 30;

/// The thresholds that follow from the memory setting of a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MemoryLimits {
    /// The cache of layers shrinks to keep the allocated bytes below this.
    pub soft_limit_bytes: u64,
    /// Above this, freed memory returns to the kernel at once, and then requests are throttled. It is a
    /// quarter of a margin below the documented bound, for what is outside the heap or allocated between two checks.
    pub hard_limit_bytes: u64,
    /// The size of the pool of each [`MemoryPurpose`].
    pub pool_size_bytes: usize,
}

impl MemoryLimits {
    /// Returns the limits of a node whose caches may take `memory_size_bytes`.
    pub fn new(memory_size_bytes: u64) -> Self {
        let margin_bytes = MIN_MARGIN_BYTES.max(memory_size_bytes / 4);
        let soft_limit_bytes = memory_size_bytes.saturating_add(margin_bytes);
        Self {
            soft_limit_bytes,
            hard_limit_bytes: soft_limit_bytes.saturating_add(margin_bytes / 4 * 3),
            pool_size_bytes: (margin_bytes / 2) as usize,
        }
    }

    /// Returns the bytes of tails that fit below the soft limit, beside the caches that never shrink.
    pub fn compute_tail_capacity(self, fixed_cache_bytes: u64) -> u64 {
        self.soft_limit_bytes - fixed_cache_bytes
    }
}
