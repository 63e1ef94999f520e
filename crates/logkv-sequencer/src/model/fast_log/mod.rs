//! The fast log, in which a segment commits on two of three zonal buckets (journal/fast-log.md).
//!
//! [`quorum`] checks one epoch request by request. The other models replace its zonal buckets by the contract
//! that it proves, which is [`FastEpoch`].

mod epochs;
mod promotion;
mod quorum;
mod reads;

use std::ops::RangeInclusive;

/// The slots of one fast epoch. Ends are exclusive, and slot 0 is in the standard bucket.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct FastEpoch {
    sent_end: u8,
    /// Invariant: at most `sent_end` and `max_committed_end`.
    committed_end: u8,
    /// The lowest end that a successor has chosen. Its seals prevent a commit beyond it.
    max_committed_end: u8,
    /// The end of the contiguous packs.
    packed_end: u8,
    /// That of the end record, which holds the segments that the packs lack.
    recorded_end: Option<u8>,
}

/// What the holder of a [`FastEpoch`] does.
#[derive(Clone, Copy, Debug, PartialEq)]
enum HolderStep {
    Send,
    Commit,
    Pack,
}

impl HolderStep {
    const ALL: [Self; 3] = [Self::Send, Self::Commit, Self::Pack];
}

impl FastEpoch {
    /// Only slot 0 is sent, and nothing is committed.
    const STARTED: Self = Self {
        sent_end: 1,
        committed_end: 0,
        max_committed_end: u8::MAX,
        packed_end: 1,
        recorded_end: None,
    };

    /// Returns `None` if `step` is impossible in an epoch of `segment_count` segments.
    fn apply_step(&mut self, step: HolderStep, segment_count: u8) -> Option<()> {
        let (end, max_end) = match step {
            HolderStep::Send => (&mut self.sent_end, segment_count),
            HolderStep::Commit => {
                (&mut self.committed_end, self.sent_end.min(self.max_committed_end))
            }
            HolderStep::Pack => (&mut self.packed_end, self.committed_end),
        };
        (*end < max_end).then(|| *end += 1)
    }

    /// Returns the ends that a successor's seals may give. They differ with the buckets that it reaches.
    fn list_possible_ends(&self) -> RangeInclusive<u8> {
        self.committed_end.max(1)..=self.sent_end
    }

    fn seal_at(&mut self, end: u8) {
        self.max_committed_end = self.max_committed_end.min(end);
    }

    /// Creates the end record if it is absent, and returns the end that it has afterwards.
    fn record_end(&mut self, end: u8) -> u8 {
        *self.recorded_end.get_or_insert(end)
    }

    /// Returns the end of the segments that the standard bucket holds, if it has slot 0.
    fn get_stored_end(&self) -> u8 {
        self.recorded_end.unwrap_or(self.packed_end)
    }
}
