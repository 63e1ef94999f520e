//! The memory allocator.

use libmimalloc_sys::{mi_option_set_default, mi_option_t};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// `mi_option_purge_delay`, which the bindings do not name.
const PURGE_DELAY_OPTION: mi_option_t = 15;
const PURGE_DELAY_MS: i32 = 60 * 1000;

/// Keeps freed memory for reuse, and returns it to the kernel after a minute instead of a second.
///
/// A server allocates and frees gigabytes of buffers every second. On a virtual machine, the first
/// touch of a page can stop a thread for milliseconds (journal/memory-tier.md).
#[allow(unsafe_code, reason = "the bindings have no safe form")]
pub fn retain_freed_memory() {
    // SAFETY: options are not synchronized, and `main` calls this before it starts a thread.
    unsafe { mi_option_set_default(PURGE_DELAY_OPTION, PURGE_DELAY_MS.into()) }
}

/// Starts a thread that touches the heap's next pages before other threads need them.
///
/// While caches fill, the heap grows by hundreds of megabytes a second, and each fault on a huge page
/// would stop a worker thread and every request behind it.
#[cfg(target_os = "linux")]
pub fn start_prefaulting() -> std::io::Result<()> {
    use std::time::Duration;

    /// mimalloc hands out its arenas in chunks of this size.
    const CHUNK_BYTES: usize = 32 << 20;
    const MAX_CHUNK_COUNT: usize = 16;
    /// The reserve is this share of the resident memory, so a small process has none.
    const RESIDENT_BYTES_PER_RESERVED_BYTE: usize = 8;
    const HUGE_PAGE_BYTES: usize = 2 << 20;
    const INTERVAL: Duration = Duration::from_millis(100);

    // Huge pages would triple the memory of a small process.
    rustix::thread::disable_transparent_huge_pages(true).ok();
    let prefault_chunks = || {
        let statistics = std::fs::read_to_string("/proc/self/statm").ok()?;
        let page_count: usize = statistics.split_whitespace().nth(1)?.parse().ok()?;
        let reserve_bytes =
            page_count * rustix::param::page_size() / RESIDENT_BYTES_PER_RESERVED_BYTE;
        if reserve_bytes >= CHUNK_BYTES {
            rustix::thread::disable_transparent_huge_pages(false).ok();
        }
        // Allocating finds the free chunks that come next. They are freed at once, to stay available.
        let chunks: Vec<_> = (0..MAX_CHUNK_COUNT.min(reserve_bytes / CHUNK_BYTES))
            .map(|_| std::hint::black_box(Vec::<u8>::with_capacity(CHUNK_BYTES - HUGE_PAGE_BYTES)))
            .collect();
        let addresses: Vec<_> = chunks.into_iter().map(|chunk| chunk.as_ptr().addr()).collect();
        for address in addresses {
            let start = address - address % HUGE_PAGE_BYTES;
            for page in (start..start + CHUNK_BYTES).step_by(HUGE_PAGE_BYTES) {
                let (page, advice) = (
                    std::ptr::without_provenance_mut(page),
                    rustix::mm::Advice::LinuxPopulateWrite,
                );
                #[allow(unsafe_code, reason = "madvise has no safe form")]
                // SAFETY: this advice changes no byte, and fails on a range that is not mapped.
                unsafe { rustix::mm::madvise(page, HUGE_PAGE_BYTES, advice) }.ok()?;
            }
        }
        Some(())
    };
    let run = move || loop {
        // After a failure, pages are faulted in when they are used.
        prefault_chunks();
        std::thread::sleep(INTERVAL);
    };
    std::thread::Builder::new().name("prefault".into()).spawn(run).map(drop)
}
