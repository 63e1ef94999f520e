//! The size of the heap, and returning its free pages to the kernel.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use tikv_jemalloc_ctl::{epoch, raw};

static PURGE_COUNT: AtomicU64 = AtomicU64::new(0);
static HEAP_LIMIT_BYTES: AtomicU64 = AtomicU64::new(u64::MAX);

/// The heap's pages, in bytes.
pub struct HeapSize {
    pub allocated_bytes: u64,
    /// Freed, and not returned to the kernel yet.
    pub dirty_bytes: u64,
}

/// Returns the sums over all arenas, which jemalloc names by the index 4096.
pub fn get_heap_size() -> Option<HeapSize> {
    epoch::advance().ok()?;
    let read_size = |name: &[u8]| {
        #[allow(unsafe_code, reason = "jemalloc's arena controls have no safe form")]
        // SAFETY: the values of both controls are of type size_t.
        let page_count = unsafe { raw::read::<usize>(name) }.ok()?;
        Some((page_count * rustix::param::page_size()) as u64)
    };
    Some(HeapSize {
        allocated_bytes: read_size(b"stats.arenas.4096.pactive\0")?,
        dirty_bytes: read_size(b"stats.arenas.4096.pdirty\0")?,
    })
}

/// Returns the dirty pages of all arenas to the kernel.
pub fn purge_dirty_pages() {
    #[allow(unsafe_code, reason = "jemalloc's arena controls have no safe form")]
    // SAFETY: this control reads and writes no value, so every pointer is null.
    unsafe {
        use std::ptr::null_mut;
        let name = c"arena.4096.purge".as_ptr();
        tikv_jemalloc_sys::mallctl(name, null_mut(), null_mut(), null_mut(), 0);
    }
    PURGE_COUNT.fetch_add(1, Relaxed);
}

/// Returns the number of completed calls of [`purge_dirty_pages`].
#[cfg(target_os = "linux")]
pub(super) fn get_purge_count() -> u64 {
    PURGE_COUNT.load(Relaxed)
}

/// Declares that the process keeps its allocated bytes below `limit_bytes`.
pub fn set_heap_limit(limit_bytes: u64) {
    HEAP_LIMIT_BYTES.store(limit_bytes, Relaxed);
}

#[cfg(target_os = "linux")]
pub(super) fn get_heap_limit() -> u64 {
    HEAP_LIMIT_BYTES.load(Relaxed)
}

/// Held by each test that purges the process's heap.
#[cfg(test)]
pub(super) static HEAP_TEST_LOCK: parking_lot::Mutex<()> = parking_lot::Mutex::new(());

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[cfg(target_os = "linux")]
    fn adjacent_freed_blocks_serve_a_larger_one() {
        const PART_BYTES: usize = 64 << 20;
        let _guard = HEAP_TEST_LOCK.lock();
        let allocate_block =
            |size_bytes| std::hint::black_box(Vec::<u8>::with_capacity(size_bytes));
        purge_dirty_pages();
        drop(allocate_block(32 * PART_BYTES));
        drop([PART_BYTES; 32].map(allocate_block));
        let _blocks = [2 * PART_BYTES; 8].map(allocate_block);
        assert!(get_heap_size().unwrap().dirty_bytes < 28 * PART_BYTES as u64);
        purge_dirty_pages();
    }

    #[test]
    fn freed_block_is_dirty_until_it_is_purged() {
        const SIZE_BYTES: u64 = 1 << 30;
        let _guard = HEAP_TEST_LOCK.lock();
        // Its pages are never touched.
        let block = std::hint::black_box(Vec::<u8>::with_capacity(SIZE_BYTES as usize));
        assert!(get_heap_size().unwrap().allocated_bytes >= SIZE_BYTES);
        drop(block);
        assert!(get_heap_size().unwrap().dirty_bytes > SIZE_BYTES / 2);
        purge_dirty_pages();
        let size = get_heap_size().unwrap();
        assert!(size.allocated_bytes + size.dirty_bytes < SIZE_BYTES / 2);
    }
}
