//! The txids that the log skips, since a log that the bucket no longer holds may have assigned them.
//!
//! Each epoch's first write is preceded by a gap, which may be empty. Every such gap is kept: at about 40 bytes
//! it is smaller than its epoch's claim, and it tells a lost txid from an expired one (journal/txid-ranges.md).
//!
//! The txids of each second are two *blocks*, one of each [`TxidLane`]. An epoch assigns only txids of one lane, so
//! another gap follows each block that it fills. From format 5 on those are not kept, since the lane implies them.
//!
//! In format 5 an epoch uses only a *sublane*, which is the same part of each of its blocks. The first gap from one
//! second's sublane to the next is kept. It implies the same gap in every later second, up to the next kept gap.

use std::ops::RangeInclusive;

use logkv_protocol::{Error, Result, Txid};
use logkv_storage::envelope::FormatVersion;
use serde::{Deserialize, Serialize};

use super::{ControlRecord, StoreSettings};

/// The txids that each second of the txid clock owns. Format 3 had 1,000,000.
pub const TXIDS_PER_SECOND: u64 = 4_000_000;
const TXIDS_PER_BLOCK: u64 = TXIDS_PER_SECOND / 2;

/// One half of all txids. A copy continues in the lane that its source does not use, so the two share no later
/// txid, whatever their clocks show and however long both run.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum TxidLane {
    /// The first half of each second, in which every epoch of release 0.4 starts too.
    #[default]
    Lower,
    /// The second half.
    Upper,
}

impl TxidLane {
    /// Returns the other lane.
    pub fn get_opposite(self) -> Self {
        match self {
            Self::Lower => Self::Upper,
            Self::Upper => Self::Lower,
        }
    }

    /// Returns the readable txids of this lane's first block that ends at or above `txid`. They exclude the block's
    /// first txid, at which only a gap of release 0.4 ends.
    pub fn find_block(self, txid: Txid) -> RangeInclusive<Txid> {
        let offset = if self == Self::Upper { TXIDS_PER_BLOCK } else { 0 };
        let second = (txid.0 + TXIDS_PER_BLOCK - offset) / TXIDS_PER_SECOND;
        let start = second * TXIDS_PER_SECOND + offset;
        Txid(start + 1)..=Txid(start + TXIDS_PER_BLOCK - 1)
    }
}

/// The txids between two bounds, both exclusive, which no transaction has and no request may name.
///
/// The fields after the bounds describe the epoch that follows. They are 0 in a gap of format 3.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct TxidGap {
    /// The last txid before the gap.
    pub start_txid: Txid,
    /// It precedes the first txid after the gap, and has the state of `start_txid`.
    pub end_txid: Txid,
    /// The low bits of the claim's random ID.
    #[serde(default)]
    pub claimant_id: u64,
    /// The second of the claim on the txid clock. Invariant: it does not decrease from gap to gap.
    #[serde(default)]
    pub claim_time_s: u64,
    /// The txid clock's lead over the bucket's, which makes up for the latter's backward steps.
    #[serde(default)]
    pub clock_lead_s: u64,
}

impl TxidGap {
    /// Returns whether `txid` is strictly between the bounds.
    pub fn contains_txid(&self, txid: Txid) -> bool {
        self.start_txid < txid && txid < self.end_txid
    }

    /// Returns the lane of the txids that follow. The epoch that has created the store has none, and nor has one
    /// of a release up to 0.4, whose gap is empty or ends at the start of a second.
    pub fn get_lane(&self) -> Option<TxidLane> {
        let offset = self.end_txid.0 % TXIDS_PER_SECOND;
        let has_lane = self.claim_time_s > 0 && self.start_txid < self.end_txid && offset > 0;
        has_lane.then_some(if offset < TXIDS_PER_BLOCK { TxidLane::Lower } else { TxidLane::Upper })
    }

    /// Returns the number of txids after `end_txid` in each second, if this gap repeats in every second. It must not
    /// be its epoch's first. One that ends at the start of a block is followed by the whole lane.
    pub fn get_sublane_width(&self) -> Option<u64> {
        let block = self.get_lane()?.find_block(self.end_txid);
        let width = (self.start_txid.0 + TXIDS_PER_SECOND).checked_sub(self.end_txid.0)?;
        let fits = width > 0 && self.end_txid.0 + width <= block.end().0;
        (fits && self.end_txid > *block.start()).then_some(width)
    }

    /// Returns this gap, `second_count` seconds later.
    fn add_seconds(&self, second_count: u64) -> Self {
        let add_offset = |txid: Txid| Txid(txid.0 + second_count * TXIDS_PER_SECOND);
        Self {
            start_txid: add_offset(self.start_txid),
            end_txid: add_offset(self.end_txid),
            ..*self
        }
    }

    /// Returns the gap before the first block of this gap's lane that ends at or above `txid`.
    fn find_lane_gap(&self, txid: Txid) -> Option<Self> {
        let block = self.get_lane()?.find_block(txid);
        let start_txid = Txid(block.end().0.checked_sub(TXIDS_PER_SECOND)?);
        Some(Self { start_txid, end_txid: *block.start(), ..*self })
    }
}

impl ControlRecord {
    /// In the segment of a promotion, it says that the source has, or may have, later writes. It opens no copy, so
    /// release 0.4 ignores it.
    pub const LOSS_MARKER: Self = Self::OpenCopy(0);
    /// In the segment of a promotion, it says that discarded writes had the same commit time. It opens no copy either.
    pub const CUT_MARKER: Self = Self::OpenCopy(1);

    /// Returns the ID of the copy that this record opens.
    pub fn get_opened_copy_id(&self) -> Option<u128> {
        match self {
            Self::OpenCopy(id) if ![Self::LOSS_MARKER, Self::CUT_MARKER].contains(self) => {
                Some(*id)
            }
            _ => None,
        }
    }
}

impl StoreSettings {
    /// Returns the last gap that starts below `txid`.
    pub fn find_preceding_gap(&self, txid: Txid) -> Option<&TxidGap> {
        Some(self.txid_gaps.get_prev(&Txid(txid.0.checked_sub(1)?))?.1)
    }

    /// Returns the lane of the epoch that has assigned `txid`.
    pub fn find_lane(&self, txid: Txid) -> TxidLane {
        self.find_preceding_gap(txid).and_then(TxidGap::get_lane).unwrap_or_default()
    }

    fn find_gap(&self, txid: Txid) -> Option<TxidGap> {
        let gap = self.find_preceding_gap(txid)?;
        if gap.contains_txid(txid) {
            return Some(*gap);
        }
        let has_same_epoch = |previous: &TxidGap| previous.claimant_id == gap.claimant_id;
        let repeats = gap.get_sublane_width().is_some()
            && self.find_preceding_gap(gap.start_txid).is_some_and(has_same_epoch);
        let implied_gap = match repeats {
            true => gap.add_seconds((txid.0 - gap.start_txid.0 - 1) / TXIDS_PER_SECOND),
            false => gap.find_lane_gap(txid)?,
        };
        Some(implied_gap).filter(|gap| gap.contains_txid(txid))
    }

    pub(super) fn add_gap(&mut self, gap: TxidGap) {
        // The checkpoints of format 4 have every gap.
        if self.format_version < FormatVersion::V5
            || self.find_gap(Txid(gap.start_txid.0 + 1)) != Some(gap)
        {
            self.txid_gaps.insert(gap.start_txid, gap);
        }
    }

    /// Fails if `txid` is in a gap. These settings must be complete up to `txid`, since a later gap may change
    /// the lane or the sublane.
    pub fn require_own_txid(&self, txid: Txid) -> Result<()> {
        match self.find_gap(txid) {
            Some(gap) => Err(Error::skipped_txid(txid, gap.start_txid, gap.end_txid)),
            None => Ok(()),
        }
    }
}
