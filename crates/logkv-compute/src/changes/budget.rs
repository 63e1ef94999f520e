//! The limits on the bytes that are queued for watches.

use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};

/// A queue below this size does not count against the node's limit, so one that keeps up touches no
/// shared counter and is not cut off because of others.
pub(super) const UNCOUNTED_BYTES: usize = 64 << 10;
/// The node's limit, as a multiple of one watch's.
const NODE_BUFFER_MULTIPLE: usize = 64;

pub(super) struct BufferBudget {
    pub mailbox_limit_bytes: usize,
    counted_bytes: AtomicUsize,
    mailbox_count: AtomicU64,
}

impl BufferBudget {
    pub fn new(mailbox_limit_bytes: usize) -> Self {
        Self { mailbox_limit_bytes, counted_bytes: 0.into(), mailbox_count: 0.into() }
    }

    pub fn create_mailbox_id(&self) -> u64 {
        self.mailbox_count.fetch_add(1, Relaxed)
    }

    /// Returns whether a queue of `size_bytes` must not grow.
    pub fn is_exceeded(&self, size_bytes: usize) -> bool {
        size_bytes > self.mailbox_limit_bytes
            || size_bytes > UNCOUNTED_BYTES
                && self.counted_bytes.load(Relaxed)
                    > NODE_BUFFER_MULTIPLE * self.mailbox_limit_bytes
    }

    pub fn record_resize(&self, previous_bytes: usize, size_bytes: usize) {
        if previous_bytes.max(size_bytes) > UNCOUNTED_BYTES {
            let change =
                size_bytes.max(UNCOUNTED_BYTES).wrapping_sub(previous_bytes.max(UNCOUNTED_BYTES));
            self.counted_bytes.fetch_add(change, Relaxed);
        }
    }
}
