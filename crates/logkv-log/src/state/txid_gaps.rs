//! The txids that a restored copy skips, since its original may have assigned them.
//!
//! Each gap names its copy of the store, and an original records itself in an empty one. So a store that no gap
//! names is a copy, whichever tool made it. Its first write gets a txid above the microseconds since 2025. No store commits a million
//! transactions per second on average, so that exceeds every txid of the original and of earlier restores.

use logkv_protocol::limits::MAX_TXID;
use logkv_protocol::{Error, Result, Timestamp, Txid};
use serde::{Deserialize, Serialize};

use super::StoreSettings;

/// 2025-01-01, in microseconds since 1970.
const ORIGIN_TIME_US: u64 = 1_735_689_600_000_000;
/// The clock must be this far ahead of the copied txids, or it is not the one that they followed.
const MIN_CLOCK_LEAD_US: u64 = 1_000_000;
/// Otherwise the gap has a random length of one to two times this, so that two restores differ.
const FALLBACK_LENGTH: u64 = 1 << 40;

/// The txids between two bounds, both exclusive, which no request may name.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct TxidGap {
    /// See [`crate::format::StoreDescriptor::get_copy_identity`].
    pub copy_id: u64,
    /// The last txid that was copied.
    pub start_txid: Txid,
    /// It precedes the first txid of the copy, and has the state of `start_txid`.
    pub end_txid: Txid,
}

impl TxidGap {
    pub(crate) fn new(copy_id: u64, start_txid: Txid, now: Timestamp) -> Self {
        let time_us = now.0.saturating_sub(ORIGIN_TIME_US).min(MAX_TXID / 2);
        let end_txid = match time_us >= start_txid.0 + MIN_CLOCK_LEAD_US {
            true => Txid(time_us),
            false => Txid(start_txid.0 + FALLBACK_LENGTH + copy_id % FALLBACK_LENGTH),
        };
        Self { copy_id, start_txid, end_txid }
    }
}

impl StoreSettings {
    /// Fails if `txid` is in a gap.
    pub(crate) fn require_own_txid(&self, txid: Txid) -> Result<()> {
        let is_inside = |gap: &&TxidGap| gap.start_txid < txid && txid < gap.end_txid;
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
