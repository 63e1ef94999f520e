//! The waiting operations that no latest read needs, in weighted fair order.

use std::collections::VecDeque;

/// Why an operation is in the background.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(in crate::cache) enum BackgroundCause {
    /// A read for a replay, or a write of history.
    Replay,
    Compaction,
    Promotion,
    /// Until it ends, its bytes are in memory or only in the bucket.
    Write,
    /// A write whose bytes replace others on the disk, which serve the reads until then.
    Rewrite,
}

const CAUSE_COUNT: usize = 5;
/// The inverse of each cause's weight. A replay has no rate to keep up with.
const COST_FACTORS: [u64; CAUSE_COUNT] = [32, 4, 4, 1, 4];

pub(super) struct BackgroundQueue<T> {
    /// By [`BackgroundCause`], each item with its cost.
    queues: [VecDeque<(u64, T)>; CAUSE_COUNT],
    /// The virtual time at which each cause's first item starts.
    start_times: [u64; CAUSE_COUNT],
    /// That of the last item that was removed.
    virtual_time: u64,
}

impl<T> BackgroundQueue<T> {
    pub fn new() -> Self {
        Self { queues: Default::default(), start_times: [0; CAUSE_COUNT], virtual_time: 0 }
    }

    pub fn count_items(&self, cause: BackgroundCause) -> usize {
        self.queues[cause as usize].len()
    }

    pub fn push_item(&mut self, cause: BackgroundCause, cost: u64, item: T) {
        let start_time = &mut self.start_times[cause as usize];
        *start_time = self.virtual_time.max(*start_time);
        self.queues[cause as usize].push_back((cost, item));
    }

    /// Removes the next item, unless its cost exceeds `max_cost`.
    pub fn pop_item(&mut self, max_cost: u64) -> Option<T> {
        let indexes = (0..CAUSE_COUNT).filter(|index| !self.queues[*index].is_empty());
        let index = indexes.min_by_key(|index| self.start_times[*index])?;
        let (cost, item) = self.queues[index].pop_front_if(|(cost, _)| *cost <= max_cost)?;
        self.virtual_time = self.start_times[index];
        self.start_times[index] += cost * COST_FACTORS[index];
        Some(item)
    }
}
