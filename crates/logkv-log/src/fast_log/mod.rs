//! The objects of a fast epoch, whose segments commit in zonal buckets (journal/fast-log.md).
//!
//! Its slot 0 is an ordinary segment with a [`FastEpoch`]. Each later segment is first in the zonal buckets, and then
//! in a pack or in the object of the epoch's [`EndRecord`]. [`crate::reader::LogReader`] finds it in any of them.

mod end_record;
mod pack;
pub(crate) mod pack_cache;
pub mod recovery;
#[cfg(test)]
mod tests;
mod zonal_reads;

use serde::{Deserialize, Serialize};

pub use self::end_record::{END_PREFIX, EndRecord};
pub use self::pack::{
    PACK_PREFIX, PackRange, PackedEnds, decode_pack, encode_pack, find_packed_ends,
};
use crate::format::{Epoch, Position};
use crate::zonal::ZonalBucket;

/// Where the segments of a fast epoch commit.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FastEpoch {
    /// With the identities that they had at the epoch's start.
    pub buckets: [ZonalBucket; 3],
    /// Random, so that a store that was restored in place reuses no name.
    pub directory_id: u128,
}

impl FastEpoch {
    /// Returns the prefix of the objects of `epoch` in each zonal bucket.
    pub fn get_directory(&self, epoch: Epoch) -> String {
        format!("{:010}-{:032x}/", epoch.0, self.directory_id)
    }

    /// Returns the name of the zonal segment or seal at `position`.
    pub fn get_slot_name(&self, position: Position) -> String {
        format!("{}{:012}", self.get_directory(position.epoch), position.slot)
    }

    /// Parses the result of [`Self::get_slot_name`], of any fast epoch.
    pub fn parse_slot_name(name: &str) -> Option<Position> {
        let (directory, slot) = name.split_once('/')?;
        let (epoch, directory_id) = directory.split_once('-')?;
        u128::from_str_radix(directory_id, 16).ok()?;
        let position = Epoch(epoch.parse().ok()?).get_position(slot.parse().ok()?);
        ((epoch.len(), directory_id.len(), slot.len()) == (10, 32, 12)).then_some(position)
    }

    /// Returns the name of the empty object that a successor of `epoch` creates before its seals.
    pub fn get_fence_name(&self, epoch: Epoch) -> String {
        format!("{}fence", self.get_directory(epoch))
    }
}
