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

#[derive(Default)]
struct PurgePolicy {
    excess_sample_count: u32,
}

impl PurgePolicy {
    fn should_purge(&mut self, size: &HeapSize) -> bool {
        let is_excess = size.dirty_bytes > size.allocated_bytes / ALLOCATED_BYTES_PER_DIRTY_BYTE;
        self.excess_sample_count =
            if is_excess { self.excess_sample_count % EXCESS_SAMPLE_COUNT + 1 } else { 0 };
        self.excess_sample_count == EXCESS_SAMPLE_COUNT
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
