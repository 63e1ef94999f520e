//! Threads that touch the heap's next pages before other threads need them.
//!
//! While caches fill, the heap grows by hundreds of megabytes a second, and each fault on a huge page
//! would stop a worker thread and every request behind it. Cached layers can outrun that prefaulting, so
//! each pinned request thread has an arena of its own, which grows far more slowly and has its own locks.

use std::ffi::c_uint;
use std::time::Duration;

use parking_lot::Mutex;
use rustix::mm::{Advice, madvise};
use tikv_jemalloc_ctl::raw;

use super::huge_pages::{HUGE_PAGE_BYTES, install_purge_hook};

const RESERVE_BYTES: std::ops::RangeInclusive<usize> = 32 << 20..=256 << 20;
/// The reserve is this share of the resident memory, so a small process has none.
const RESIDENT_BYTES_PER_RESERVED_BYTE: usize = 8;
const INTERVAL: Duration = Duration::from_millis(100);
/// For a process without a reserve, of which a machine may run hundreds.
const IDLE_INTERVAL: Duration = Duration::from_secs(1);

static REQUEST_ARENAS: Mutex<Vec<c_uint>> = Mutex::new(Vec::new());

/// Starts prefaulting the main arena, and the request threads' arenas once one of them is pinned.
pub fn start_prefaulting() -> std::io::Result<()> {
    // Huge pages would triple the memory of a small process.
    rustix::thread::disable_transparent_huge_pages(true).ok();
    logkv_runtime::set_request_thread_hook(create_request_arena);
    install_purge_hook(0);
    spawn_prefaulting(|| prefault_reserve(1))
}

fn spawn_prefaulting(prefault: fn() -> Option<()>) -> std::io::Result<()> {
    // After a failure, pages are faulted in when they are used.
    let run = move || loop {
        std::thread::sleep(prefault().map_or(IDLE_INTERVAL, |()| INTERVAL));
    };
    std::thread::Builder::new().name("prefault".into()).spawn(run).map(drop)
}

/// After a failure, the calling thread keeps the main arena.
fn create_request_arena() {
    #[allow(unsafe_code, reason = "jemalloc's arena controls have no safe form")]
    // SAFETY: the value of this control is an unsigned int.
    let Ok(arena) = (unsafe { raw::read::<c_uint>(b"arenas.create\0") }) else { return };
    install_purge_hook(arena);
    select_arena(arena);
    let mut arenas = REQUEST_ARENAS.lock();
    arenas.push(arena);
    if arenas.len() == 1 {
        spawn_prefaulting(prefault_request_arenas).ok();
    }
}

fn prefault_request_arenas() -> Option<()> {
    let arenas = REQUEST_ARENAS.lock().clone();
    arenas.iter().try_for_each(|arena| {
        select_arena(*arena);
        prefault_reserve(arenas.len())
    })
}

fn select_arena(arena: c_uint) {
    #[allow(unsafe_code, reason = "jemalloc's arena controls have no safe form")]
    // SAFETY: the value of this control is an unsigned int.
    unsafe { raw::write(b"thread.arena\0", arena) }.ok();
}

/// Touches the next pages of the calling thread's arena, one of `arena_count` that share a reserve.
fn prefault_reserve(arena_count: usize) -> Option<()> {
    let statistics = std::fs::read_to_string("/proc/self/statm").ok()?;
    let page_count: usize = statistics.split_whitespace().nth(1)?.parse().ok()?;
    let size_bytes = page_count * rustix::param::page_size() / RESIDENT_BYTES_PER_RESERVED_BYTE;
    let size_bytes = Some(size_bytes.min(*RESERVE_BYTES.end()))
        .filter(|size_bytes| RESERVE_BYTES.contains(size_bytes))?
        / arena_count;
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
