//! Threads that touch the heap's next pages before other threads need them.
//!
//! While caches fill, the heap grows by hundreds of megabytes a second, and each fault on a huge page
//! would stop a worker thread and every request behind it. Cached layers can outrun that prefaulting, so
//! large blocks have their own arena and thread. Each pinned request thread has an arena too, for its locks.

use std::collections::BTreeMap;
use std::ffi::c_uint;
use std::ops::Range;
use std::time::Duration;

use logkv_runtime::ThreadPool;
use parking_lot::Mutex;
use rustix::mm::{Advice, madvise};
use tikv_jemalloc_ctl::raw;
use tikv_jemalloc_sys::{MALLOCX_ARENA, MALLOCX_TCACHE_NONE, dallocx, mallocx};

use super::heap::{get_heap_limit, get_heap_size, get_purge_count};
use super::huge_pages::{HUGE_PAGE_BYTES, install_purge_hook};

const RESERVE_BYTES: std::ops::RangeInclusive<usize> = 32 << 20..=256 << 20;
/// The reserve is this share of the allocated memory, so a small process has none.
const ALLOCATED_BYTES_PER_RESERVED_BYTE: usize = 8;
/// Each of the two threads leaves the rest of its previous reserve beside the current one.
const DIRTY_BYTES_PER_RESERVED_BYTE: usize = 4;
const INTERVAL: Duration = Duration::from_millis(100);
/// For a process without a reserve, of which a machine may run hundreds.
const IDLE_INTERVAL: Duration = Duration::from_secs(1);
const MAIN_ARENA: c_uint = 0;
/// jemalloc creates it for the first block above `oversize_threshold`.
const LARGE_BLOCK_ARENA: c_uint = 1;

static SMALL_BLOCK_ARENAS: Mutex<Vec<c_uint>> = Mutex::new(Vec::new());

/// Starts prefaulting all arenas.
pub(super) fn start_prefaulting() -> std::io::Result<()> {
    // Huge pages would triple the memory of a small process.
    rustix::thread::disable_transparent_huge_pages(true).ok();
    logkv_runtime::set_request_thread_hook(create_request_arena);
    drop(std::hint::black_box(Vec::<u8>::with_capacity(*RESERVE_BYTES.start())));
    [MAIN_ARENA, LARGE_BLOCK_ARENA].into_iter().for_each(install_purge_hook);
    SMALL_BLOCK_ARENAS.lock().push(MAIN_ARENA);
    spawn_prefaulting(|| vec![LARGE_BLOCK_ARENA])?;
    spawn_prefaulting(|| SMALL_BLOCK_ARENAS.lock().clone())
}

fn spawn_prefaulting(list_arenas: fn() -> Vec<c_uint>) -> std::io::Result<()> {
    // After a failure, pages are faulted in when they are used.
    let mut reserves = Reserves::default();
    let run = move || loop {
        let outcome = reserves.prefault_arenas(&list_arenas());
        std::thread::sleep(outcome.map_or(IDLE_INTERVAL, |()| INTERVAL));
    };
    // A reserve takes up to a second of CPU time, which saturated cores must spend on requests first.
    ThreadPool::Bulk.start_thread("prefault", run)
}

/// After a failure, the calling thread keeps the main arena.
#[allow(unsafe_code, reason = "jemalloc's arena controls have no safe form")]
fn create_request_arena() {
    // SAFETY: the value of this control is an unsigned int.
    let Ok(arena) = (unsafe { raw::read::<c_uint>(b"arenas.create\0") }) else { return };
    install_purge_hook(arena);
    // SAFETY: the value of this control is an unsigned int.
    unsafe { raw::write(b"thread.arena\0", arena) }.ok();
    SMALL_BLOCK_ARENAS.lock().push(arena);
}

#[derive(Default)]
struct Reserves {
    /// The addresses that were last touched in each arena.
    touched: BTreeMap<c_uint, Range<usize>>,
    /// A later purge has returned those to the kernel.
    purge_count: u64,
}

impl Reserves {
    /// Touches the next pages of `arenas`, which share one reserve.
    fn prefault_arenas(&mut self, arenas: &[c_uint]) -> Option<()> {
        let size_bytes = compute_reserve_size(get_heap_limit())?;
        rustix::thread::disable_transparent_huge_pages(false).ok();
        if std::mem::replace(&mut self.purge_count, get_purge_count()) != self.purge_count {
            self.touched.clear();
        }
        for arena in arenas {
            let reserve = find_free_pages(*arena, size_bytes / arenas.len())?;
            let touched = self.touched.insert(*arena, reserve.clone()).unwrap_or_default();
            let pages = reserve.step_by(HUGE_PAGE_BYTES);
            pages.filter(|page| !touched.contains(page)).for_each(touch_huge_page);
        }
        Some(())
    }
}

/// It does not follow the resident size, which each reserve raises. It shrinks as the heap nears `limit_bytes`,
/// because its own dirty pages would there cause a purge, after which it would be touched again.
fn compute_reserve_size(limit_bytes: u64) -> Option<usize> {
    let allocated_bytes = get_heap_size()?.allocated_bytes;
    let size_bytes = allocated_bytes as usize / ALLOCATED_BYTES_PER_RESERVED_BYTE;
    let max_size_bytes =
        limit_bytes.saturating_sub(allocated_bytes) as usize / DIRTY_BYTES_PER_RESERVED_BYTE;
    (size_bytes >= *RESERVE_BYTES.start())
        .then(|| size_bytes.min(max_size_bytes).clamp(*RESERVE_BYTES.start(), *RESERVE_BYTES.end()))
}

/// Returns the addresses of the huge pages from which `arena` would allocate `size_bytes`.
#[allow(unsafe_code, reason = "mallocx has no safe form")]
fn find_free_pages(arena: c_uint, size_bytes: usize) -> Option<Range<usize>> {
    let flags = MALLOCX_ARENA(arena as usize) | MALLOCX_TCACHE_NONE;
    // SAFETY: `size_bytes` is not 0, and the arena exists.
    let block = std::ptr::NonNull::new(unsafe { mallocx(size_bytes, flags) })?.as_ptr();
    // SAFETY: `mallocx` returned it.
    unsafe { dallocx(block, flags) };
    Some(block.addr() - block.addr() % HUGE_PAGE_BYTES..block.addr() + size_bytes)
}

#[allow(unsafe_code, reason = "madvise has no safe form")]
fn touch_huge_page(address: usize) {
    let page = std::ptr::without_provenance_mut(address);
    // SAFETY: this advice changes no byte, and fails on a range that is not mapped.
    unsafe { madvise(page, HUGE_PAGE_BYTES, Advice::LinuxPopulateWrite) }.ok();
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::allocator::heap::{HEAP_TEST_LOCK, purge_dirty_pages};

    #[test]
    fn reserve_follows_the_allocated_bytes_and_shrinks_at_their_limit() {
        let _guard = HEAP_TEST_LOCK.lock();
        let block = std::hint::black_box(vec![1_u8; 320 << 20]);
        assert!(compute_reserve_size(u64::MAX) > Some(*RESERVE_BYTES.start()));
        assert_eq!(compute_reserve_size(320 << 20), Some(*RESERVE_BYTES.start()));
        drop(block);
        assert_eq!(compute_reserve_size(u64::MAX), None);
        purge_dirty_pages();
    }
}
