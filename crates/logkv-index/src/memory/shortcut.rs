//! A direct reference to a cached part, which saves the four dependent loads of a cache lookup.

use std::sync::{Arc, Weak};

use logkv_runtime::{prefetch_memory, wait_for_prefetches, wait_for_value};
use parking_lot::Mutex;

/// One use in this many goes through the cache, which then knows that the part is in use.
const USES_PER_CACHE_LOOKUP: u8 = 32;

/// The part while the cache or a reader holds it, and its uses until the next lookup in the cache.
#[derive(Debug)]
pub(crate) struct Shortcut<T>(Mutex<(Weak<T>, u8)>);

impl<T> Default for Shortcut<T> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<T> Shortcut<T> {
    pub async fn find_part(&self, look_up: impl FnOnce() -> Option<Arc<T>>) -> Option<Arc<T>> {
        wait_for_value(self).await;
        wait_for_prefetches(|| self.prefetch_part()).await;
        let mut state = self.0.lock();
        if let Some(use_count) = state.1.checked_sub(1) {
            state.1 = use_count;
            if let Some(part) = state.0.upgrade() {
                return Some(part);
            }
        }
        let part = look_up()?;
        *state = (Arc::downgrade(&part), USES_PER_CACHE_LOOKUP);
        Some(part)
    }

    fn prefetch_part(&self) {
        // An `Arc` has its two counts before its value.
        let counts = self.0.lock().0.as_ptr().cast::<[usize; 2]>().wrapping_sub(1);
        prefetch_memory(counts, size_of::<[usize; 2]>() + size_of::<T>());
    }
}
