//! A process's memory limits, and the thread that holds it to them (journal/memory-bound.md).

use std::time::Duration;

use bytesize::ByteSize;
use clap::Args;
use logkv_compute::MemoryLimits;

use super::machine;
use crate::allocator::{HeapSize, get_heap_size, purge_dirty_pages, set_heap_limit};

const INTERVAL: Duration = Duration::from_millis(100);
/// From halfway between the limits on, since a fast load allocates 200 MiB in one [`INTERVAL`].
const NEAR_LIMIT_INTERVAL: Duration = Duration::from_millis(20);
/// For a process below [`SMALL_HEAP_BYTES`], of which a machine may run hundreds.
const IDLE_INTERVAL: Duration = Duration::from_secs(1);
const SMALL_HEAP_BYTES: u64 = 128 << 20;
/// Above the reserves that prefaulting would only touch again, which are at their minimum near the limit. A
/// smaller margin has room for only a quarter of itself.
const MIN_PURGE_BYTES: u64 = 128 << 20;

/// The memory of a sequencer or a compute node.
#[derive(Args)]
pub struct MemoryArguments {
    /// Memory for the whole process, if it shares its machine or container [default: all of that one's]
    #[arg(long, env = "LOGKV_MEMORY_LIMIT", value_name = "SIZE")]
    memory_limit: Option<ByteSize>,
}

impl MemoryArguments {
    /// Returns the bytes that this process may use.
    pub fn get_process_limit(&self) -> u64 {
        machine::get_memory_size().min(self.memory_limit.map_or(u64::MAX, |size| size.0))
    }

    /// Returns the default of a compute node's `--memory-size`.
    pub fn compute_default_node_size(&self) -> anyhow::Result<u64> {
        let process_limit_bytes = self.get_process_limit();
        anyhow::ensure!(
            process_limit_bytes >= MemoryLimits::MIN_PROCESS_LIMIT_BYTES,
            "the process may use {} of memory; a compute node needs {}. For a light load, pass a small --memory-size to start it all the same",
            ByteSize(process_limit_bytes),
            ByteSize(MemoryLimits::MIN_PROCESS_LIMIT_BYTES)
        );
        Ok(MemoryLimits::compute_default_cache_size(process_limit_bytes))
    }

    /// Returns the limits for caches of `memory_size_bytes`.
    pub fn compute_limits(&self, memory_size_bytes: u64) -> MemoryLimits {
        let process_limit_bytes = self.get_process_limit();
        let limits = MemoryLimits::for_process(memory_size_bytes, process_limit_bytes);
        if !limits.fits_in_process(process_limit_bytes) {
            tracing::warn!(
                memory_size_bytes,
                process_limit_bytes,
                "--memory-size leaves too little memory for requests and tails, so the process may be killed"
            );
        }
        limits
    }
}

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
                bytes if bytes < SMALL_HEAP_BYTES.min(limits.margin_bytes / 8) => IDLE_INTERVAL,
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
        && size.dirty_bytes > MIN_PURGE_BYTES.min(limits.margin_bytes / 4)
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
