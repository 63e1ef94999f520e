//! The order in which segments commit. It does no I/O, so the model check drives it too.

use std::collections::VecDeque;

/// The segments of an epoch that are cut and not committed. They become durable in any order.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct CommitWindow<T> {
    /// Invariant: every lower slot is durable.
    first_slot: u64,
    /// In slot order, each with whether it is durable.
    segments: VecDeque<(T, bool)>,
}

impl<T> CommitWindow<T> {
    pub fn new() -> Self {
        Self { first_slot: 0, segments: VecDeque::new() }
    }

    pub fn get_segment_count(&self) -> usize {
        self.segments.len()
    }

    pub fn get_oldest(&self) -> Option<&T> {
        self.segments.front().map(|(segment, _)| segment)
    }

    pub fn is_oldest_durable(&self) -> bool {
        self.segments.front().is_some_and(|(_, is_durable)| *is_durable)
    }

    /// Adds the segment of the next slot.
    pub fn push_segment(&mut self, segment: T) {
        self.segments.push_back((segment, false));
    }

    /// Records that the bucket holds this process's segment at `slot`, which is in the window.
    pub fn mark_durable(&mut self, slot: u64) {
        self.segments[(slot - self.first_slot) as usize].1 = true;
    }

    /// Removes the contiguous durable prefix.
    pub fn take_committed(&mut self) -> Vec<T> {
        let count = self.segments.iter().take_while(|(_, is_durable)| *is_durable).count();
        self.first_slot += count as u64;
        self.segments.drain(..count).map(|(segment, _)| segment).collect()
    }
}
