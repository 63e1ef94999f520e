//! The limit on the bytes that the sequencer sends to replicas that lag. It does no I/O.
//!
//! A slice from the sequencer takes one round trip, and one from the bucket tens of milliseconds. So the sequencer
//! helps a replica that joins the feed or is late. That help is a fixed share of the log, however many
//! replicas need it. The others fetch their slices from the nodes (journal/catch-up.md).

use crate::commit::LogVolume;

/// Each segment earns this share of its size, and these bytes, which cover all backlogs of a store with few writes.
const SEGMENT_SIZE_DIVISOR: u64 = 4;
const BYTES_PER_SEGMENT: u64 = 8 << 10;

pub struct ResendBudget {
    /// The most that unused earnings accumulate to. The budget starts with as much.
    capacity_bytes: u64,
    /// The bytes that were sent or have expired. Invariant: at most the earnings plus `capacity_bytes`.
    spent_bytes: u64,
}

impl ResendBudget {
    pub fn new(capacity_bytes: usize) -> Self {
        Self { capacity_bytes: capacity_bytes as u64, spent_bytes: 0 }
    }

    /// Spends `size_bytes` if the budget has them. `volume` is that of the epoch so far, and must not decrease.
    pub fn try_spend(&mut self, size_bytes: usize, volume: LogVolume) -> bool {
        let earned_bytes =
            volume.size_bytes / SEGMENT_SIZE_DIVISOR + volume.segment_count * BYTES_PER_SEGMENT;
        let max_bytes = earned_bytes + self.capacity_bytes;
        assert!(
            self.spent_bytes <= max_bytes,
            "spent_bytes is {}; expected at most {max_bytes}",
            self.spent_bytes
        );
        let spent_bytes = self.spent_bytes.max(earned_bytes) + size_bytes as u64;
        if spent_bytes <= max_bytes {
            self.spent_bytes = spent_bytes;
        }
        spent_bytes <= max_bytes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn budget_follows_the_log_and_accumulates_only_its_capacity() {
        let mut budget = ResendBudget::new(10 << 20);
        let mut count_mebibytes = |segment_count: u64| {
            let volume = LogVolume { segment_count, size_bytes: segment_count << 20 };
            (0..1000).filter(|_| budget.try_spend(1 << 20, volume)).count()
        };
        assert_eq!([0, 0, 20, 10_000].map(&mut count_mebibytes), [10, 0, 5, 10]);
    }
}
