//! The txids that the log skips, since a log that the bucket no longer holds may have assigned them.
//!
//! Each epoch's first write is preceded by a gap, which may be empty. Every gap is kept: at about 40 bytes
//! it is smaller than its epoch's claim, and it tells a lost txid from an expired one (journal/txid-ranges.md).

use logkv_protocol::{Error, Result, Txid};
use serde::{Deserialize, Serialize};

use super::StoreSettings;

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
}

impl StoreSettings {
    /// Returns the last gap that starts below `txid`.
    pub fn find_preceding_gap(&self, txid: Txid) -> Option<&TxidGap> {
        Some(self.txid_gaps.get_prev(&Txid(txid.0.checked_sub(1)?))?.1)
    }

    /// Fails if `txid` is in a gap.
    pub fn require_own_txid(&self, txid: Txid) -> Result<()> {
        match self.find_preceding_gap(txid).filter(|gap| gap.contains_txid(txid)) {
            Some(gap) => Err(Error::skipped_txid(txid, gap.start_txid, gap.end_txid)),
            None => Ok(()),
        }
    }
}
