//! The txids that a restored backup skips, since its original may have assigned them.
//!
//! A backup's first write gets a txid above the microseconds since 2025. No store commits a million
//! transactions per second on average, so that exceeds every txid of the original and of earlier restores.

use logkv_protocol::limits::MAX_TXID;
use logkv_protocol::{Error, Result, Timestamp, Txid};
use serde::{Deserialize, Serialize};

use super::StoreSettings;

/// 2025-01-01, in microseconds since 1970.
const ORIGIN_TIME_US: u64 = 1_735_689_600_000_000;
/// It applies if the original's txids are ahead of the clock.
const MIN_GAP_LENGTH: u64 = 1 << 32;

/// The txids between two bounds, both exclusive, which no request may name.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct TxidGap {
    /// See [`crate::format::StoreDescriptor::get_backup_id`].
    pub backup_id: u64,
    /// The last txid that was copied.
    pub start_txid: Txid,
    /// It precedes the first txid of the copy, and has the state of `start_txid`.
    pub end_txid: Txid,
}

impl TxidGap {
    pub(crate) fn new(backup_id: u64, start_txid: Txid, now: Timestamp) -> Self {
        let time_us = now.0.saturating_sub(ORIGIN_TIME_US).min(MAX_TXID / 2);
        Self { backup_id, start_txid, end_txid: Txid(time_us.max(start_txid.0 + MIN_GAP_LENGTH)) }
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
