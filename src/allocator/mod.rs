//! The memory allocator (journal/memory-tier.md).

mod heap;
#[cfg(target_os = "linux")]
mod huge_pages;
#[cfg(target_os = "linux")]
mod prefault;

pub use self::heap::{get_heap_size, purge_dirty_pages};
#[cfg(target_os = "linux")]
pub use self::prefault::start_prefaulting;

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
