//! The thread that returns free pages to the kernel after the heap has shrunk.
//!
//! Under steady load nothing is returned. Each purge interrupts every thread of the process and splits
//! huge pages, and the same memory would be faulted in again (journal/memory-tier.md).

use std::time::Duration;

use super::heap::{HeapSize, get_heap_size, purge_dirty_pages};

const SAMPLE_INTERVAL: Duration = Duration::from_secs(5);
/// The consecutive samples that must be above the limit, so that periodic work keeps its memory.
const EXCESS_SAMPLE_COUNT: u32 = 4;
/// A smaller share is the fragmentation of a heap in use.
const ALLOCATED_BYTES_PER_DIRTY_BYTE: u64 = 2;
/// A heap that has grown by the inverse of this share of its freed memory in those samples will soon use it.
const DIRTY_BYTES_PER_GROWTH_BYTE: u64 = 4;

#[derive(Default)]
struct PurgePolicy {
    excess_sample_count: u32,
    /// At the first of those samples.
    first_allocated_bytes: u64,
}

impl PurgePolicy {
    fn should_purge(&mut self, size: &HeapSize) -> bool {
        let is_excess = size.dirty_bytes > size.allocated_bytes / ALLOCATED_BYTES_PER_DIRTY_BYTE;
        self.excess_sample_count =
            if is_excess { self.excess_sample_count % EXCESS_SAMPLE_COUNT + 1 } else { 0 };
        if self.excess_sample_count == 1 {
            self.first_allocated_bytes = size.allocated_bytes;
        }
        let growth_bytes = size.allocated_bytes.saturating_sub(self.first_allocated_bytes);
        self.excess_sample_count == EXCESS_SAMPLE_COUNT
            && growth_bytes < size.dirty_bytes / DIRTY_BYTES_PER_GROWTH_BYTE
    }
}

pub(super) fn start_purging() -> std::io::Result<()> {
    let run = || {
        let mut policy = PurgePolicy::default();
        loop {
            std::thread::sleep(SAMPLE_INTERVAL);
            if get_heap_size().is_some_and(|size| policy.should_purge(&size)) {
                purge_dirty_pages();
            }
        }
    };
    std::thread::Builder::new().name("purge".into()).spawn(run).map(drop)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn growing_heap_keeps_its_freed_memory() {
        for (growth_bytes, expected_count) in [(1, 2), (30, 0)] {
            let mut policy = PurgePolicy::default();
            let sizes = (0..2 * u64::from(EXCESS_SAMPLE_COUNT)).map(|index| HeapSize {
                allocated_bytes: 100 + index * growth_bytes,
                dirty_bytes: 200,
            });
            assert_eq!(sizes.filter(|size| policy.should_purge(size)).count(), expected_count);
        }
    }

    #[test]
    fn only_a_lasting_excess_is_purged() {
        let mut policy = PurgePolicy::default();
        let mut count_purges = |dirty_bytes, sample_count| {
            let size = HeapSize { allocated_bytes: 100, dirty_bytes };
            (0..sample_count).filter(|_| policy.should_purge(&size)).count()
        };
        assert_eq!(count_purges(900, EXCESS_SAMPLE_COUNT - 1), 0);
        assert_eq!(count_purges(40, 100), 0);
        assert_eq!(count_purges(60, EXCESS_SAMPLE_COUNT - 1), 0);
        assert_eq!(count_purges(60, EXCESS_SAMPLE_COUNT + 1), 2);
    }
}
