//! Keeps a node's memory within a bound that follows from its setting (journal/memory-bound.md).
//!
//! Each queue has a limit, but the sum of those limits is far above what they normally hold. So
//! the cache of layers gives up the memory that they take, and if that is not enough, the node admits
//! fewer requests.

mod pools;

use std::sync::atomic::Ordering::Relaxed;

pub(crate) use self::pools::MemoryPools;
pub use self::pools::{MemoryAccount, MemoryPurpose, Reservation};
use crate::Node;

const MIN_MARGIN_BYTES: u64 = 1 << 30;

/// The thresholds that follow from the memory setting of a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MemoryLimits {
    /// The cache of layers shrinks to keep the allocated bytes below this.
    pub soft_limit_bytes: u64,
    /// Above this, freed memory returns to the kernel at once, and then requests are throttled.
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
            hard_limit_bytes: soft_limit_bytes.saturating_add(margin_bytes),
            pool_size_bytes: (margin_bytes / 2) as usize,
        }
    }
}

impl Node {
    /// Adapts the node to the process's `allocated_bytes`. Blocks while it moves layers to the disk.
    pub fn enforce_memory_limits(&self, limits: MemoryLimits, allocated_bytes: u64) {
        let state = self.get_state();
        let is_exhausted = allocated_bytes > limits.hard_limit_bytes;
        if state.admission.is_memory_exhausted.swap(is_exhausted, Relaxed) != is_exhausted {
            tracing::warn!(is_exhausted, allocated_bytes, ?limits, "crossed the hard memory limit");
        }
        state.admission.memory.set_limit(limits.pool_size_bytes);
        let cached_bytes = state.cache.get_statistics().memory_size_bytes;
        let other_bytes = allocated_bytes.saturating_sub(cached_bytes);
        state.cache.set_memory_limit(limits.soft_limit_bytes.saturating_sub(other_bytes));
    }
}
