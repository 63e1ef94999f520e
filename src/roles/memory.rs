//! The thread that holds a compute node to its memory limits (journal/memory-bound.md).

use std::time::Duration;

use logkv_compute::{MemoryLimits, Node};

use crate::allocator::{get_heap_size, purge_dirty_pages, set_heap_limit};

const INTERVAL: Duration = Duration::from_millis(100);
/// For a process below [`SMALL_HEAP_BYTES`], of which a machine may run hundreds.
const IDLE_INTERVAL: Duration = Duration::from_secs(1);
const SMALL_HEAP_BYTES: u64 = 128 << 20;
/// Above the reserves that prefaulting would only touch again.
const MIN_PURGE_BYTES: u64 = 640 << 20;

pub fn start_memory_monitor(node: Node, limits: MemoryLimits) -> std::io::Result<()> {
    set_heap_limit(limits.soft_limit_bytes);
    let run = move || {
        while let Some(size) = get_heap_size() {
            let total_bytes = size.allocated_bytes + size.dirty_bytes;
            if total_bytes > limits.hard_limit_bytes && size.dirty_bytes > MIN_PURGE_BYTES {
                purge_dirty_pages();
            }
            node.enforce_memory_limits(limits, size.allocated_bytes);
            let is_small = total_bytes < SMALL_HEAP_BYTES;
            std::thread::sleep(if is_small { IDLE_INTERVAL } else { INTERVAL });
        }
        tracing::warn!("cannot read the size of the heap; only the caches and queues are limited");
    };
    std::thread::Builder::new().name("memory-monitor".into()).spawn(run).map(drop)
}
