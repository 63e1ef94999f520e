//! Threads that touch the heap's next pages before other threads need them.
//!
//! While caches fill, the heap grows by hundreds of megabytes a second, and each fault on a huge page
//! would stop a worker thread and every request behind it. Cached layers can outrun that prefaulting, so
//! pinned request threads have an arena of their own, which grows far more slowly.

use std::ffi::c_uint;
use std::sync::OnceLock;
use std::time::Duration;

use rustix::mm::{Advice, madvise};
use tikv_jemalloc_ctl::raw;

const RESERVE_BYTES: std::ops::RangeInclusive<usize> = 32 << 20..=256 << 20;
/// The reserve is this share of the resident memory, so a small process has none.
const RESIDENT_BYTES_PER_RESERVED_BYTE: usize = 8;
const HUGE_PAGE_BYTES: usize = 2 << 20;
const INTERVAL: Duration = Duration::from_millis(100);
/// For a process without a reserve, of which a machine may run hundreds.
const IDLE_INTERVAL: Duration = Duration::from_secs(1);

/// Starts prefaulting the main arena, and the request threads' arena once one of them is pinned.
pub fn start_prefaulting() -> std::io::Result<()> {
    // Huge pages would triple the memory of a small process.
    rustix::thread::disable_transparent_huge_pages(true).ok();
    logkv_runtime::set_request_thread_hook(join_request_arena);
    spawn_prefaulting(|| {})
}

fn spawn_prefaulting(select_arena: impl FnOnce() + Send + 'static) -> std::io::Result<()> {
    let run = move || {
        select_arena();
        loop {
            // After a failure, pages are faulted in when they are used.
            std::thread::sleep(prefault_reserve().map_or(IDLE_INTERVAL, |()| INTERVAL));
        }
    };
    std::thread::Builder::new().name("prefault".into()).spawn(run).map(drop)
}

/// After a failure, the calling thread keeps the main arena.
#[allow(unsafe_code, reason = "jemalloc's arena controls have no safe form")]
fn join_request_arena() {
    static ARENA: OnceLock<Option<c_uint>> = OnceLock::new();
    // SAFETY: the value of this control is an unsigned int.
    let join = |arena: c_uint| _ = unsafe { raw::write(b"thread.arena\0", arena) };
    let create = || {
        // SAFETY: as above.
        let arena = unsafe { raw::read::<c_uint>(b"arenas.create\0") }.ok()?;
        spawn_prefaulting(move || join(arena)).ok().map(|()| arena)
    };
    ARENA.get_or_init(create).iter().copied().for_each(join);
}

fn prefault_reserve() -> Option<()> {
    let statistics = std::fs::read_to_string("/proc/self/statm").ok()?;
    let page_count: usize = statistics.split_whitespace().nth(1)?.parse().ok()?;
    let size_bytes = page_count * rustix::param::page_size() / RESIDENT_BYTES_PER_RESERVED_BYTE;
    let size_bytes = Some(size_bytes.min(*RESERVE_BYTES.end()))
        .filter(|size_bytes| RESERVE_BYTES.contains(size_bytes))?;
    rustix::thread::disable_transparent_huge_pages(false).ok();
    // Allocating finds or creates a free extent. It is freed at once, to stay available.
    let reserve = std::hint::black_box(Vec::<u8>::with_capacity(size_bytes));
    let start = reserve.as_ptr().addr();
    drop(reserve);
    for page in (start - start % HUGE_PAGE_BYTES..start + size_bytes).step_by(HUGE_PAGE_BYTES) {
        let page = std::ptr::without_provenance_mut(page);
        #[allow(unsafe_code, reason = "madvise has no safe form")]
        // SAFETY: this advice changes no byte, and fails on a range that is not mapped.
        unsafe { madvise(page, HUGE_PAGE_BYTES, Advice::LinuxPopulateWrite) }.ok();
    }
    Some(())
}
