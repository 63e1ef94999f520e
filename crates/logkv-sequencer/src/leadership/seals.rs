//! The order in which a successor seals an epoch. It does no I/O, so the model check drives it too.

use std::ops::Range;

/// The search for an epoch's end: the lowest seal below which every slot holds a segment.
///
/// Each round writes seals into consecutive slots in parallel. Rounds grow, so that they outrun a
/// predecessor that is still writing.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct SealSearch {
    first_slot: u64,
    /// Whether each slot of this round holds a seal, once that is known.
    outcomes: Vec<Option<bool>>,
    max_round_size: usize,
}

impl SealSearch {
    /// Starts at `first_slot`, below which every slot holds a segment.
    pub fn new(first_slot: u64, round_size: usize, max_round_size: usize) -> Self {
        Self { first_slot, outcomes: vec![None; round_size], max_round_size }
    }

    /// Returns the slots of the current round.
    pub fn get_round(&self) -> Range<u64> {
        self.first_slot..self.first_slot + self.outcomes.len() as u64
    }

    /// Records what `slot` holds after the attempt to seal it. Returns the epoch's end if that is now
    /// known. Starts the next round if this one found only segments.
    pub fn record_outcome(&mut self, slot: u64, is_sealed: bool) -> Option<u64> {
        self.outcomes[(slot - self.first_slot) as usize] = Some(is_sealed);
        let Some(index) = self.outcomes.iter().position(|outcome| *outcome != Some(false)) else {
            let round_size = (self.outcomes.len() * 16).min(self.max_round_size);
            *self = Self::new(self.get_round().end, round_size, self.max_round_size);
            return None;
        };
        self.outcomes[index].map(|_| self.first_slot + index as u64)
    }
}
