//! A successor's decision where a fast epoch ends. It does no I/O, so the model check drives it too.
//!
//! A segment commits only in two buckets, so a slot with two seals has no committed one. A segment beside a seal and
//! an unreachable bucket may have been acknowledged, so one copy suffices to adopt it:
//!
//! | Slot | Bucket 0 | Bucket 1 | Bucket 2 | Decision |
//! |---|---|---|---|---|
//! | 7 | Segment | Seal | Unknown | Adopt it |
//! | 8 | Seal | Unknown | Unknown | Wait |
//! | 8 | Seal | Seal | Unknown | End at slot 8 |

use std::collections::BTreeMap;

/// What the successor has found in a slot of one bucket.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SlotContent {
    /// The holder's segment.
    Segment,
    /// A seal of any successor, after which the bucket's identity was confirmed.
    ConfirmedSeal,
}

/// The outcomes of the seals in three zonal buckets.
#[derive(Debug)]
pub struct EndSearch {
    /// Invariant: a bucket had the segment of every slot from the search's start up to this one, exclusive.
    next_slot: u64,
    /// By slot and bucket.
    contents: BTreeMap<u64, [Option<SlotContent>; 3]>,
}

impl EndSearch {
    /// Starts at `first_slot`, below which the standard bucket has every segment.
    pub fn new(first_slot: u64) -> Self {
        Self { next_slot: first_slot, contents: BTreeMap::new() }
    }

    /// Records the content of `slot` in the bucket at `bucket_index`, in any order.
    pub fn record_content(&mut self, slot: u64, bucket_index: usize, content: SlotContent) {
        self.contents.entry(slot).or_default()[bucket_index] = Some(content);
        while self.list_buckets(self.next_slot, SlotContent::Segment).next().is_some() {
            self.next_slot += 1;
        }
    }

    /// Returns the first slot that is not adopted.
    pub fn get_next_slot(&self) -> u64 {
        self.next_slot
    }

    /// Returns whether the epoch ends at [`Self::get_next_slot`].
    pub fn has_end(&self) -> bool {
        self.list_buckets(self.next_slot, SlotContent::ConfirmedSeal).count() >= 2
    }

    /// Returns the indexes of the buckets that have `content` in `slot`.
    pub fn list_buckets(&self, slot: u64, content: SlotContent) -> impl Iterator<Item = usize> {
        let contents = self.contents.get(&slot).copied().unwrap_or_default();
        (0..contents.len()).filter(move |index| contents[*index] == Some(content))
    }
}
