//! The thread that holds a process to its memory limits (journal/memory-bound.md).

use std::time::Duration;

use logkv_compute::MemoryLimits;

use crate::allocator::{HeapSize, get_heap_size, purge_dirty_pages, set_heap_limit};

const INTERVAL: Duration = Duration::from_millis(100);
/// From halfway between the limits on, since a fast load allocates 200 MiB in one [`INTERVAL`].
const NEAR_LIMIT_INTERVAL: Duration = Duration::from_millis(20);
/// For a process below [`SMALL_HEAP_BYTES`], of which a machine may run hundreds.
const IDLE_INTERVAL: Duration = Duration::from_secs(1);
const SMALL_HEAP_BYTES: u64 = 128 << 20;
/// Above the reserves that prefaulting would only touch again, which are at their minimum near the limit.
const MIN_PURGE_BYTES: u64 = 128 << 20;

/// Returns freed memory to the kernel at the hard limit, and passes the allocated bytes to `enforce_limits`.
pub fn start_memory_monitor(
    limits: MemoryLimits,
    enforce_limits: impl Fn(u64) + Send + 'static,
) -> std::io::Result<()> {
    set_heap_limit(limits.soft_limit_bytes);
    let run = move || {
        while let Some(size) = get_heap_size() {
            if is_purge_due(&size, limits) {
                purge_dirty_pages();
            }
            enforce_limits(size.allocated_bytes);
            std::thread::sleep(match size.allocated_bytes + size.dirty_bytes {
                ..SMALL_HEAP_BYTES => IDLE_INTERVAL,
                bytes if bytes < limits.soft_limit_bytes.midpoint(limits.hard_limit_bytes) => {
                    INTERVAL
                }
                _ => NEAR_LIMIT_INTERVAL,
            });
        }
        tracing::warn!("cannot read the size of the heap; only the caches and queues are limited");
    };
    std::thread::Builder::new().name("memory-monitor".into()).spawn(run).map(drop)
}

fn is_purge_due(size: &HeapSize, limits: MemoryLimits) -> bool {
    size.allocated_bytes + size.dirty_bytes > limits.hard_limit_bytes
        && size.dirty_bytes > MIN_PURGE_BYTES
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn freed_memory_is_purged_before_the_heap_reaches_the_documented_bound() {
        for (memory_size_mib, bound_mib) in [(128, 2176), (3072, 5120), (16_384, 24_576)] {
            let limits = MemoryLimits::new(memory_size_mib << 20);
            let is_due = |total_mib: u64, dirty_mib: u64| {
                let (allocated_bytes, dirty_bytes) =
                    ((total_mib - dirty_mib) << 20, dirty_mib << 20);
                is_purge_due(&HeapSize { allocated_bytes, dirty_bytes }, limits)
            };
            assert!(is_due(bound_mib - 200, 200) && is_due(bound_mib - 200, 1000));
            assert!(!is_due(bound_mib - 200, 100) && !is_due(memory_size_mib + 1500, 1000));
        }
    }
}
