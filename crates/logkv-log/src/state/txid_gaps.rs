//! The txids that a sequencer skips, since a log that the bucket no longer holds may have assigned them.
//!
//! In format 3, each epoch's first write gets a txid above the microseconds since 2025. No store commits a million
//! transactions per second on average, so that exceeds every txid of an original and of earlier restores.
//!
//! A copy's first gap names it, and an original records itself in an empty one. So a store that no gap names
//! is a copy, whichever tool made it, and it refuses the txids in its gap. Any other gap stays readable, because
//! an ordinary start cannot be told from one on a clone or after a restore that keeps the object `store`.
//!
//! A clock that is behind the copied log bounds no txid of the original, so the copy takes a *fallback gap*,
//! which ends ahead of the clock. Every later skip adds that lead to the clock.

use logkv_protocol::limits::{MAX_REQUEST_ID_LEAD, MAX_TXID};
use logkv_protocol::{Error, Result, Timestamp, Txid};
use serde::{Deserialize, Serialize};

use super::StoreSettings;
use crate::format::CopyIdentity;

/// 2025-01-01, in microseconds since 1970.
const ORIGIN_TIME_US: u64 = 1_735_689_600_000_000;
/// A fallback gap ends one to three times this far ahead of the clock. As microseconds, it is 13 days.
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

/// It depends on `copy_id`, so that two restores differ.
fn get_fallback_lead(copy_id: u64) -> u64 {
    2 * FALLBACK_LENGTH + copy_id % FALLBACK_LENGTH
}

impl TxidGap {
    fn new(copy_id: u64, start_txid: Txid, now: Timestamp) -> Self {
        match get_time_txid(now) {
            end_txid if end_txid > start_txid => Self { copy_id, start_txid, end_txid },
            _ => Self::create_fallback(copy_id, start_txid, now),
        }
    }

    /// Whole multiples of `FALLBACK_LENGTH` first bring `start_txid` to less than one below the clock.
    fn create_fallback(copy_id: u64, start_txid: Txid, now: Timestamp) -> Self {
        let lag = get_time_txid(now).0.saturating_sub(start_txid.0);
        let length = lag - lag % FALLBACK_LENGTH + get_fallback_lead(copy_id);
        Self { copy_id, start_txid, end_txid: Txid(start_txid.0 + length) }
    }

    /// Returns what this gap adds to the clock of later skips. A fallback gap is recognized by its length.
    fn get_clock_lead_us(&self) -> u64 {
        let length = self.end_txid.0.saturating_sub(self.start_txid.0);
        let is_fallback = !self.is_readable()
            && length >= FALLBACK_LENGTH
            && length % FALLBACK_LENGTH == self.copy_id % FALLBACK_LENGTH;
        if is_fallback { get_fallback_lead(self.copy_id).min(length) } else { 0 }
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
        commit_time: Timestamp,
        bucket_time: Timestamp,
        is_new_store: bool,
    ) -> Vec<TxidGap> {
        let lead_us: u64 = self.txid_gaps.iter().map(TxidGap::get_clock_lead_us).sum();
        let now = Timestamp(commit_time.0 + lead_us);
        let is_recorded = self.txid_gaps.iter().any(|gap| gap.copy_id == copy.id);
        if !is_recorded && (copy.is_backup || !self.txid_gaps.is_empty()) {
            // Commit times never decrease, so they then continue the copied log's and omit the time since.
            return vec![match commit_time > bucket_time + MAX_REQUEST_ID_LEAD {
                true => TxidGap::create_fallback(copy.id, last_txid, now),
                false => TxidGap::new(copy.id, last_txid, now),
            }];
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
    fn epoch_after_a_restore_skips_txids_whatever_the_lead_of_the_clock() {
        let (copy, copied_txid) = (CopyIdentity { id: 7, is_backup: true }, Txid(1 << 45));
        for lead_us in [-5_000_000, 0, 500_000, 5_000_000] {
            let now = Timestamp((ORIGIN_TIME_US + copied_txid.0).saturating_add_signed(lead_us));
            let (gap, mut settings) =
                (TxidGap::new(copy.id, copied_txid, now), StoreSettings::default());
            settings.add_txid_gap(gap);
            let (last_txid, later) = (Txid(gap.end_txid.0 + 1), Timestamp(now.0 + 10_000_000));
            let gaps = settings.plan_txid_gaps(copy, last_txid, later, later, false);
            assert!(
                gaps.iter().any(|gap| gap.contains_txid(Txid(last_txid.0 + 1_000_000))),
                "{lead_us}"
            );
            let second_gap = TxidGap::new(8, copied_txid, later);
            assert!(lead_us <= 0 || second_gap.contains_txid(last_txid), "{lead_us}");
        }
    }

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
