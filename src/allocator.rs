//! The memory allocator.

use libmimalloc_sys::{mi_option_set_default, mi_option_t};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// `mi_option_purge_delay`, which the bindings do not name.
const PURGE_DELAY_OPTION: mi_option_t = 15;
const PURGE_DELAY_MS: i32 = 30 * 60 * 1000;

/// Keeps freed memory for reuse instead of returning it to the kernel after a second.
///
/// A server allocates and frees gigabytes of buffers every second. On a virtual machine, the first
/// touch of a page can stop a thread for milliseconds (journal/memory-tier.md).
#[allow(unsafe_code, reason = "the bindings have no safe form")]
pub fn retain_freed_memory() {
    // SAFETY: options are not synchronized, and `main` calls this before it starts a thread.
    unsafe { mi_option_set_default(PURGE_DELAY_OPTION, PURGE_DELAY_MS.into()) }
}
