//! The memory allocator (journal/memory-tier.md).

mod heap;
#[cfg(target_os = "linux")]
mod huge_pages;
#[cfg(target_os = "linux")]
mod prefault;
mod purge;
#[cfg(all(target_os = "linux", target_env = "gnu", not(test)))]
mod startup;

pub use self::heap::{HeapSize, get_heap_size, purge_dirty_pages, set_heap_limit};

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

/// A server allocates and frees gigabytes of buffers every second, and on a virtual machine the first
/// touch of a page can stop a thread for milliseconds. So all threads share two arenas, for small and
/// for large blocks, in which any free extent serves any size. Only [`purge`] returns freed memory.
///
/// jemalloc shifts by `lg_extent_max_active_fit`. At its documented maximum of 64, free extents never merge.
#[cfg(target_os = "linux")]
#[allow(unsafe_code, reason = "jemalloc reads its options from this symbol")]
#[unsafe(export_name = "_rjem_malloc_conf")]
static OPTIONS: &u8 = &c"narenas:1,bin_shards:1-14336:8,oversize_threshold:1048576,\
    lg_extent_max_active_fit:32,cache_oblivious:false,tcache_max:262144,dirty_decay_ms:-1,\
    thp:always,metadata_thp:always"
    .to_bytes_with_nul()[0];

/// Starts the threads that manage the heap of a long-running process.
pub fn start_heap_threads() -> std::io::Result<()> {
    #[cfg(target_os = "linux")]
    prefault::start_prefaulting()?;
    purge::start_purging()
}
