//! Makes the kernel free the part of a huge page that the allocator returns.
//!
//! After `MADV_DONTNEED` alone, the kernel keeps that part until it is short of memory, and counts it
//! neither as resident nor as available. `MADV_FREE` splits the page at once (journal/memory-tier.md).

use std::ffi::{c_uint, c_void};

use rustix::mm::{Advice, madvise};
use tikv_jemalloc_ctl::raw;
use tikv_jemalloc_sys::extent_hooks_t;

pub(super) const HUGE_PAGE_BYTES: usize = 2 << 20;

/// Makes `arena` return its free extents through [`purge_extent`].
pub(super) fn install_purge_hook(arena: c_uint) {
    let name = format!("arena.{arena}.extent_hooks\0");
    #[allow(unsafe_code, reason = "jemalloc's arena controls have no safe form")]
    // SAFETY: the value of this control is a pointer to hooks that live as long as the process.
    let result = unsafe {
        raw::read::<*const extent_hooks_t>(name.as_bytes()).and_then(|hooks| {
            let hooks = extent_hooks_t { purge_forced: Some(purge_extent), ..*hooks };
            raw::write(name.as_bytes(), Box::into_raw(Box::new(hooks)))
        })
    };
    result.expect("the arena exists");
}

/// Returns true after a failure. Otherwise the range reads as zeros.
#[allow(unsafe_code, reason = "madvise has no safe form")]
unsafe extern "C" fn purge_extent(
    _hooks: *mut extent_hooks_t,
    extent: *mut c_void,
    _extent_bytes: usize,
    offset: usize,
    size_bytes: usize,
    _arena: c_uint,
) -> bool {
    let start = extent.wrapping_byte_add(offset);
    // SAFETY: jemalloc discards the contents of this range.
    let give_advice = |advice| unsafe { madvise(start, size_bytes, advice) };
    if !(start.addr() | size_bytes).is_multiple_of(HUGE_PAGE_BYTES) {
        give_advice(Advice::LinuxFree).ok();
    }
    give_advice(Advice::LinuxDontNeed).is_err()
}

#[cfg(test)]
mod tests {
    use std::hint::black_box;

    use super::*;
    use crate::allocator::heap::{HEAP_TEST_LOCK, purge_dirty_pages};

    #[test]
    fn purge_zeroes_the_freed_blocks_and_keeps_their_neighbors() {
        const SIZE_BYTES: usize = HUGE_PAGE_BYTES * 3 / 8;
        let _guard = HEAP_TEST_LOCK.lock();
        install_purge_hook(0);
        let create_block = |byte: u8| black_box(vec![byte; SIZE_BYTES]);
        let (kept, freed): (Vec<_>, Vec<_>) =
            (0..16).map(|_| (create_block(1), create_block(2))).unzip();
        drop(freed);
        purge_dirty_pages();
        // jemalloc does not clear a purged extent again.
        let zeroed: Vec<_> = (0..16).map(|_| create_block(0)).collect();
        assert!(zeroed.iter().flatten().all(|byte| *byte == 0));
        assert!(kept.iter().flatten().all(|byte| *byte == 1));
    }
}
