//! The memory allocator (journal/memory-tier.md).

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

/// A server allocates and frees gigabytes of buffers every second, and on a virtual machine the first
/// touch of a page can stop a thread for milliseconds. So all threads share one arena, in which any
/// free extent serves any size, and freed memory returns to the kernel over a minute.
#[cfg(target_os = "linux")]
#[allow(unsafe_code, reason = "jemalloc reads its options from this symbol")]
#[unsafe(export_name = "_rjem_malloc_conf")]
static OPTIONS: &u8 = &c"narenas:1,bin_shards:1-14336:8,oversize_threshold:0,\
    lg_extent_max_active_fit:64,cache_oblivious:false,tcache_max:262144,dirty_decay_ms:60000,\
    background_thread:true,max_background_threads:1,thp:always,metadata_thp:always"
    .to_bytes_with_nul()[0];

/// Starts a thread that touches the heap's next pages before other threads need them.
///
/// While caches fill, the heap grows by hundreds of megabytes a second, and each fault on a huge page
/// would stop a worker thread and every request behind it.
#[cfg(target_os = "linux")]
pub fn start_prefaulting() -> std::io::Result<()> {
    use std::time::Duration;

    use rustix::mm::{Advice, madvise};

    const RESERVE_BYTES: std::ops::RangeInclusive<usize> = 32 << 20..=256 << 20;
    /// The reserve is this share of the resident memory, so a small process has none.
    const RESIDENT_BYTES_PER_RESERVED_BYTE: usize = 8;
    const HUGE_PAGE_BYTES: usize = 2 << 20;
    const INTERVAL: Duration = Duration::from_millis(100);

    // Huge pages would triple the memory of a small process.
    rustix::thread::disable_transparent_huge_pages(true).ok();
    let prefault_reserve = || {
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
    };
    let run = move || loop {
        // After a failure, pages are faulted in when they are used.
        prefault_reserve();
        std::thread::sleep(INTERVAL);
    };
    std::thread::Builder::new().name("prefault".into()).spawn(run).map(drop)
}
