//! An array whose memory is allocated in groups of items, each when it is first written.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// Their pointers then stay in the processor's cache.
const TARGET_GROUP_COUNT: usize = 256;
/// Bounds the time for which a read allocates.
const MAX_GROUP_BYTES: usize = 512 << 10;

pub(super) struct LazyArray<T> {
    groups: Box<[OnceLock<Box<[T]>>]>,
    /// The binary logarithm of a group's length.
    group_shift: u32,
    size_bytes: AtomicU64,
}

impl<T: Default> LazyArray<T> {
    pub fn new(length: usize) -> Self {
        let group_shift =
            (length / TARGET_GROUP_COUNT).clamp(1, MAX_GROUP_BYTES / size_of::<T>()).ilog2();
        let groups = (0..length.div_ceil(1 << group_shift)).map(|_| OnceLock::new()).collect();
        Self { groups, group_shift, size_bytes: 0.into() }
    }

    /// Returns the memory of the allocated groups.
    pub fn get_size(&self) -> u64 {
        self.size_bytes.load(Relaxed)
    }

    pub fn find_item(&self, index: usize) -> Option<&T> {
        let group = self.groups[index >> self.group_shift].get()?;
        group.get(index & (group.len() - 1))
    }

    pub fn allocate_item(&self, index: usize) -> &T {
        let group = self.groups[index >> self.group_shift].get_or_init(|| {
            self.size_bytes.fetch_add((size_of::<T>() << self.group_shift) as u64, Relaxed);
            (0..1 << self.group_shift).map(|_| T::default()).collect()
        });
        &group[index & (group.len() - 1)]
    }
}
