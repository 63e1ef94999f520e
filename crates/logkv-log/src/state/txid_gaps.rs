//! The txids that a sequencer skips, since a log that the bucket no longer holds may have assigned them.
//!
//! In format 3, each epoch's first write gets a txid above the microseconds since 2025. No store commits a million
//! transactions per second on average, so that exceeds every txid of an original and of earlier restores.
//!
//! A copy's first gap names it, and an original records itself in an empty one. So a store that no gap names
//! is a copy, whichever tool made it, and it refuses the txids in its gap. Any other gap stays readable, because
//! an ordinary start cannot be told from one on a clone or after a restore that keeps the object `store`.

use logkv_protocol::limits::MAX_TXID;
use logkv_protocol::{Error, Result, Timestamp, Txid};
use serde::{Deserialize, Serialize};

use super::StoreSettings;
use crate::format::CopyIdentity;

/// 2025-01-01, in microseconds since 1970.
const ORIGIN_TIME_US: u64 = 1_735_689_600_000_000;
/// The clock must be this far ahead of the copied txids, or it is not the one that they followed.
const MIN_CLOCK_LEAD_US: u64 = 1_000_000;
/// Otherwise the gap has a random length of one to two times this, so that two restores differ.
const FALLBACK_LENGTH: u64 = 1 << 40;
/// The `copy_id` of a gap whose txids are readable, with the state of its `start_txid`.
const NO_COPY_ID: u64 = 0;
/// The settings keep this many readable gaps, in which a manifest would prove a loss.
const MAX_READABLE_GAP_COUNT: usize = 8;

/// The txids between two bounds, both exclusive, which no transaction has.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct TxidGap {
    /// See [`crate::format::StoreDescriptor::get_copy_identity`], and `NO_COPY_ID`.
    pub copy_id: u64,
    /// The last txid before the gap.
    pub start_txid: Txid,
    /// It precedes the first txid after the gap, and has the state of `start_txid`.
    pub end_txid: Txid,
}

fn get_time_txid(time: Timestamp) -> Txid {
    Txid(time.0.saturating_sub(ORIGIN_TIME_US).min(MAX_TXID / 2))
}

impl TxidGap {
    fn new(copy_id: u64, start_txid: Txid, now: Timestamp) -> Self {
        let time_us = get_time_txid(now).0;
        let end_txid = match time_us >= start_txid.0 + MIN_CLOCK_LEAD_US {
            true => Txid(time_us),
            false => Txid(start_txid.0 + FALLBACK_LENGTH + copy_id % FALLBACK_LENGTH),
        };
        Self { copy_id, start_txid, end_txid }
    }

    /// Returns whether `txid` is strictly between the bounds.
    pub fn contains_txid(&self, txid: Txid) -> bool {
        self.start_txid < txid && txid < self.end_txid
    }

    fn is_readable(&self) -> bool {
        self.copy_id == NO_COPY_ID
    }
}

impl StoreSettings {
    /// Returns the gaps that precede an epoch's first write, which follows `last_txid`. Only the first may be
    /// nonempty. The epoch that has created the store skips nothing.
    pub(crate) fn plan_txid_gaps(
        &self,
        copy: CopyIdentity,
        last_txid: Txid,
        now: Timestamp,
        is_new_store: bool,
    ) -> Vec<TxidGap> {
        let is_recorded = self.txid_gaps.iter().any(|gap| gap.copy_id == copy.id);
        if !is_recorded && (copy.is_backup || !self.txid_gaps.is_empty()) {
            return vec![TxidGap::new(copy.id, last_txid, now)];
        }
        let end_txid = if is_new_store { last_txid } else { last_txid.max(get_time_txid(now)) };
        let skip = TxidGap { copy_id: NO_COPY_ID, start_txid: last_txid, end_txid };
        let original = TxidGap { copy_id: copy.id, start_txid: end_txid, end_txid };
        let gaps = [(end_txid > last_txid).then_some(skip), (!is_recorded).then_some(original)];
        gaps.into_iter().flatten().collect()
    }

    pub(super) fn add_txid_gap(&mut self, gap: TxidGap) {
        let gaps = &mut self.txid_gaps;
        gaps.push(gap);
        if gaps.iter().filter(|gap| gap.is_readable()).count() > MAX_READABLE_GAP_COUNT
            && let Some(index) = gaps.iter().position(TxidGap::is_readable)
        {
            gaps.remove(index);
        }
    }

    /// Fails if `txid` is in the gap of a copy.
    pub(crate) fn require_own_txid(&self, txid: Txid) -> Result<()> {
        let is_inside = |gap: &&TxidGap| !gap.is_readable() && gap.contains_txid(txid);
        let Some(gap) = self.txid_gaps.iter().find(is_inside) else { return Ok(()) };
        let mut error = Error::history_expired(txid, gap.end_txid);
        error.message = format!(
            "txid {txid} is not in this store, which was restored from a backup that ends at txid {}",
            gap.start_txid
        );
        Err(error)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn restores_of_a_restored_store_share_no_txid() {
        let get_time = |time_s: u64| Timestamp(ORIGIN_TIME_US + time_s * 1_000_000);
        let copied_txid = Txid(TxidGap::new(1, Txid(7), get_time(1000)).end_txid.0 + 5);
        // With the second pair of times, the clock is behind the copied txids.
        for times_s in [[1060, 1120], [10, 10]] {
            let first = TxidGap::new(2 << 30, copied_txid, get_time(times_s[0]));
            let second = TxidGap::new(3 << 30, copied_txid, get_time(times_s[1]));
            assert!(first.end_txid.0 > copied_txid.0 + 10_000_000, "{first:?}");
            assert!(second.end_txid.0 > first.end_txid.0 + 10_000_000, "{first:?} and {second:?}");
        }
    }
}
