//! The bound on all of a client's request queues.

use std::sync::atomic::{AtomicUsize, Ordering};

use logkv_protocol::{Error, Result};

use crate::ticks::TICK_INTERVAL;

/// Counts the memory of the requests that are queued, in flight or waiting for a retry.
pub(crate) struct MemoryBudget {
    used_bytes: AtomicUsize,
    max_bytes: usize,
}

impl MemoryBudget {
    pub fn new(max_bytes: usize) -> Self {
        Self { used_bytes: AtomicUsize::new(0), max_bytes }
    }

    /// The only incomplete request is always admitted, so that any limit allows progress.
    pub(super) fn reserve_bytes(&self, size_bytes: usize) -> Result<()> {
        let used_bytes = self.used_bytes.fetch_add(size_bytes, Ordering::Relaxed);
        if used_bytes == 0 || used_bytes + size_bytes <= self.max_bytes {
            return Ok(());
        }
        self.release_bytes(size_bytes);
        let message = format!(
            "the client has {used_bytes} bytes of incomplete requests; max_pending_bytes is {}",
            self.max_bytes
        );
        Err(Error::throttled(message, TICK_INTERVAL))
    }

    pub(super) fn release_bytes(&self, size_bytes: usize) {
        self.used_bytes.fetch_sub(size_bytes, Ordering::Relaxed);
    }
}
