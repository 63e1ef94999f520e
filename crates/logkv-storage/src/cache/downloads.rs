//! The limits on the bytes that are being downloaded, or wait to be stored.
//!
//! Misses have a limit of their own, so they never wait behind prefetches. It also keeps their queue out
//! of the bucket client's, where a flush would wait behind it.

use tokio::sync::{Semaphore, SemaphorePermit};

/// 384 chunks of a node, which use its whole request budget.
const MAX_MISS_BYTES: usize = 96 << 20;
const MAX_PREFETCH_BYTES: usize = 512 << 20;
/// With more bytes of misses in flight, whole objects take fewer requests than their chunks.
const CONGESTED_MISS_BYTES: usize = 8 << 20;
/// A prefetch up to this size counts as a miss, since misses share its request.
const MAX_SMALL_PREFETCH_BYTES: u64 = 1 << 20;
/// A burst of downloads would otherwise start a thread for each.
const MAX_CONCURRENT_STORES: usize = 8;

pub(super) struct DownloadLimits {
    miss_bytes: Semaphore,
    prefetch_bytes: Semaphore,
    /// One permit for each download that a blocking thread is storing.
    pub stores: Semaphore,
}

impl DownloadLimits {
    pub fn new() -> Self {
        Self {
            miss_bytes: Semaphore::new(MAX_MISS_BYTES),
            prefetch_bytes: Semaphore::new(MAX_PREFETCH_BYTES),
            stores: Semaphore::new(MAX_CONCURRENT_STORES),
        }
    }

    /// Waits until a download may start. The caller holds the permit until the bytes are stored.
    pub async fn acquire_permit(&self, size_bytes: u64, is_prefetch: bool) -> SemaphorePermit<'_> {
        let (bytes, limit_bytes) = match is_prefetch && size_bytes > MAX_SMALL_PREFETCH_BYTES {
            true => (&self.prefetch_bytes, MAX_PREFETCH_BYTES),
            false => (&self.miss_bytes, MAX_MISS_BYTES),
        };
        let permit = bytes.acquire_many(size_bytes.min(limit_bytes as u64) as u32).await;
        permit.expect("the semaphores are never closed")
    }

    pub fn are_misses_congested(&self) -> bool {
        MAX_MISS_BYTES - self.miss_bytes.available_permits() > CONGESTED_MISS_BYTES
    }

    pub fn are_misses_queued(&self) -> bool {
        self.miss_bytes.available_permits() == 0
    }

    /// Returns whether a prefetch of `size_bytes` would start at once.
    pub fn has_prefetch_capacity(&self, size_bytes: u64) -> bool {
        self.prefetch_bytes.available_permits() as u64 >= size_bytes
    }
}
