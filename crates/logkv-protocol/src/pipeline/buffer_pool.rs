//! Reuses large buffers on the thread that last sent them.
//!
//! The allocator serves this size under a lock that all threads share, and with cold memory.

use std::cell::RefCell;
use std::ops::RangeInclusive;

use derive_more::{AsRef, Deref, DerefMut};

use crate::limits::BATCH_SIZE_BYTES;

const POOLED_CAPACITIES: RangeInclusive<usize> = 8 << 10..=2 * BATCH_SIZE_BYTES;
const MAX_BUFFERS_PER_THREAD: usize = 8;

thread_local! {
    static FREE_BUFFERS: RefCell<Vec<Vec<u8>>> = const { RefCell::new(Vec::new()) };
}

#[derive(Debug, Default, AsRef, Deref, DerefMut)]
#[as_ref([u8])]
pub(super) struct PooledBuffer(Vec<u8>);

impl PooledBuffer {
    /// Like [`Vec::reserve`].
    pub fn reserve_bytes(&mut self, size_bytes: usize) {
        if self.0.capacity() == 0 && POOLED_CAPACITIES.contains(&size_bytes) {
            self.0 = FREE_BUFFERS.with_borrow_mut(Vec::pop).unwrap_or_default();
        }
        self.0.reserve(size_bytes);
    }
}

impl Drop for PooledBuffer {
    fn drop(&mut self) {
        if POOLED_CAPACITIES.contains(&self.0.capacity()) {
            self.0.clear();
            // It fails while the thread exits, and the buffer is then freed.
            _ = FREE_BUFFERS.try_with(|buffers| {
                let mut buffers = buffers.borrow_mut();
                if buffers.len() < MAX_BUFFERS_PER_THREAD {
                    buffers.push(std::mem::take(&mut self.0));
                }
            });
        }
    }
}
