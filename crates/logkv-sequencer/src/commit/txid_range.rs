//! The txids that one epoch may assign, and when. It does no I/O (journal/txid-ranges.md).
//!
//! Any start may follow a restore, and must then avoid the txids that the lost log has assigned. The *txid
//! clock* bounds those: it counts the bucket's seconds since 2025, and each second owns [`TXIDS_PER_SECOND`].
//!
//! Invariant: no txid is assigned before its second has begun. An epoch that starts at the first txid of
//! a second after the restore is therefore above every lost one.
//!
//! The clock is read once, from the modification time of the claim, and then advances on monotonic time.

use std::time::Duration;

use logkv_log::state::{Checkpoint, TxidGap};
use logkv_log::wire::Predecessor;
use logkv_protocol::limits::{MAX_CLOCK_DRIFT_PERCENT, MAX_TXID};
use logkv_protocol::{Timestamp, Txid};
use logkv_runtime::Instant;

/// 2025-01-01.
const ORIGIN_TIME: Timestamp = Timestamp(1_735_689_600_000_000);
/// It bounds an epoch's average write rate. Format 3 had 1,000,000.
const TXIDS_PER_SECOND: u64 = 4_000_000;
/// In the year 2060. A clock that has once shown a later time leaves half of the txids.
const MAX_BUCKET_TIME_S: u64 = MAX_TXID / 2 / TXIDS_PER_SECOND;
/// The lead grows in whole days, so that the restores of one copy under one wrong clock get the same.
const LEAD_STEP_S: u64 = 24 * 60 * 60;
/// The monotonic time in which the bucket's clock advances by at least one second.
const SECOND: Duration = Duration::from_millis(1000 + 10 * MAX_CLOCK_DRIFT_PERCENT);

/// What an epoch's txids depend on, besides the log.
#[derive(Clone, Copy)]
pub struct ClaimTiming {
    pub claimant_id: u128,
    pub predecessor: Option<Predecessor>,
    /// The claim's modification time.
    pub bucket_time: Timestamp,
    /// An instant after the claim's creation.
    pub instant: Instant,
    /// How long the process had had the store open before it sent the claim.
    pub uptime: Duration,
}

pub struct TxidRange {
    /// Those that the state lacks, for the first segment.
    pub earlier_gaps: Vec<TxidGap>,
    /// Until the epoch's first write. An epoch without one leaves the committed txid as it is.
    unrecorded_gap: Option<TxidGap>,
    claim_time_s: u64,
    claim_instant: Instant,
}

impl TxidRange {
    /// Plans the epoch that `claim` has started after `state`.
    pub fn new(state: &Checkpoint, claim: ClaimTiming) -> Self {
        let (start_txid, settings) = (state.head.last_txid, &state.control.settings);
        let previous = settings.find_preceding_gap(start_txid).copied().unwrap_or_default();
        let bucket_time_s = (claim.bucket_time - ORIGIN_TIME).as_secs().min(MAX_BUCKET_TIME_S);
        let min_time_s = previous.claim_time_s.max(start_txid.0 / TXIDS_PER_SECOND);
        let lag_s = min_time_s.saturating_sub(bucket_time_s + previous.clock_lead_s);
        let clock_lead_s = previous.clock_lead_s + lag_s.next_multiple_of(LEAD_STEP_S);
        let claim_time_s = bucket_time_s + clock_lead_s;
        // A restore stops every process. It cannot have been in the claim's second if this process was
        // running before, and needs no second gap if a running predecessor has recorded one.
        let has_recorded_gap =
            |other: Predecessor| other.was_met && other.claimant_id as u64 == previous.claimant_id;
        let is_second_unused =
            claim.uptime >= SECOND || claim.predecessor.is_some_and(has_recorded_gap);
        let first_second = claim_time_s + u64::from(!is_second_unused);
        let is_new_store = state.control.shards.is_empty();
        let min_end_txid = Txid(if is_new_store { 0 } else { first_second * TXIDS_PER_SECOND });
        let (end_txid, claimant_id) = (start_txid.max(min_end_txid), claim.claimant_id as u64);
        let gap = TxidGap { start_txid, end_txid, claimant_id, claim_time_s, clock_lead_s };
        Self {
            earlier_gaps: Vec::new(),
            unrecorded_gap: Some(gap),
            claim_time_s,
            claim_instant: claim.instant,
        }
    }

    /// Returns the instant from which the `write_count` writes that follow `last_txid` may get their txids.
    pub fn get_instant(&self, last_txid: Txid, write_count: u64) -> Instant {
        let txid = self.unrecorded_gap.map_or(last_txid, |gap| gap.end_txid).0 + write_count;
        let second_count = (txid / TXIDS_PER_SECOND).saturating_sub(self.claim_time_s);
        self.claim_instant + SECOND * second_count as u32
    }

    /// Returns the gap that must precede the next write, if that is the epoch's first.
    pub fn take_gap(&mut self) -> Option<TxidGap> {
        self.unrecorded_gap.take()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use logkv_log::state::{ControlRecord, SettingsChange};

    const CLAIM_TIME_S: u64 = 60_000_000;

    fn create_store() -> Checkpoint {
        let mut state = Checkpoint::default();
        let record = ControlRecord::CreateStore { shard_count: 1, retention: SECOND };
        state.control.apply_record(&record, Timestamp(1), Txid::ZERO).unwrap();
        state
    }

    fn create_claim(bucket_time_s: u64, uptime: Duration) -> ClaimTiming {
        let bucket_time = ORIGIN_TIME + Duration::from_secs(bucket_time_s);
        let instant = Instant::default();
        ClaimTiming { claimant_id: 7, predecessor: None, bucket_time, instant, uptime }
    }

    /// Returns the state after `write_count` writes, and the time from the claim to the last of them.
    fn run_epoch(
        mut state: Checkpoint,
        claim: ClaimTiming,
        write_count: u64,
    ) -> (Checkpoint, Duration) {
        let mut range = TxidRange::new(&state, claim);
        let first_instant = range.get_instant(state.head.last_txid, 1);
        let gap = range.take_gap().unwrap();
        assert_eq!(first_instant, range.get_instant(gap.end_txid, 1));
        let record = ControlRecord::ChangeSettings(SettingsChange::SkipTxids(gap));
        state.control.apply_record(&record, Timestamp(1), Txid::ZERO).unwrap();
        state.head.last_txid = Txid(gap.end_txid.0 + write_count);
        (state, range.get_instant(gap.end_txid, write_count) - claim.instant)
    }

    /// Loses an epoch after `copy`, and restores that at the instant of the last lost write.
    #[track_caller]
    fn assert_restore_refuses_lost_txids(copy: &Checkpoint, time_s: u64) {
        for uptime in [Duration::ZERO, SECOND] {
            for write_count in [1, TXIDS_PER_SECOND - 1, TXIDS_PER_SECOND, 100 * TXIDS_PER_SECOND] {
                let claim = create_claim(time_s, uptime);
                let (lost, duration) = run_epoch(copy.clone(), claim, write_count);
                let elapsed_s = (duration.as_millis() / SECOND.as_millis()) as u64;
                let claim = create_claim(time_s + elapsed_s, Duration::ZERO);
                let settings = run_epoch(copy.clone(), claim, 1).0.control.settings;
                let outcome = settings.require_own_txid(lost.head.last_txid);
                assert!(outcome.is_err(), "{write_count} writes after an uptime of {uptime:?}");
            }
        }
    }

    #[test]
    fn restore_without_downtime_refuses_lost_txids_at_any_write_rate() {
        assert_restore_refuses_lost_txids(&create_store(), CLAIM_TIME_S);
        let (copy, _) = run_epoch(create_store(), create_claim(CLAIM_TIME_S, SECOND), 5);
        assert_restore_refuses_lost_txids(&copy, CLAIM_TIME_S);
    }

    #[test]
    fn restore_refuses_lost_txids_after_a_claim_during_a_forward_step() {
        for step_s in [2, 100 * LEAD_STEP_S, 1000 * 365 * LEAD_STEP_S] {
            let claim = create_claim(CLAIM_TIME_S + step_s, SECOND);
            let (copy, _) = run_epoch(create_store(), claim, 5);
            assert_restore_refuses_lost_txids(&copy, CLAIM_TIME_S - 200);
            let (copy, _) = run_epoch(copy, create_claim(CLAIM_TIME_S, SECOND), 5);
            assert_restore_refuses_lost_txids(&copy, CLAIM_TIME_S + 60);
            assert!(copy.head.last_txid.0 < MAX_TXID / 5 * 3);
        }
    }

    #[test]
    fn only_a_new_process_without_a_writing_predecessor_waits_for_the_next_second() {
        let (state, _) = run_epoch(create_store(), create_claim(CLAIM_TIME_S, SECOND), 5);
        for (uptime, predecessor, expected) in [
            (SECOND, None, Duration::ZERO),
            (Duration::ZERO, Some((7, true)), Duration::ZERO),
            (Duration::ZERO, Some((7, false)), SECOND),
            (Duration::ZERO, Some((8, true)), SECOND),
        ] {
            let predecessor =
                predecessor.map(|(claimant_id, was_met)| Predecessor { claimant_id, was_met });
            let claim = ClaimTiming { predecessor, ..create_claim(CLAIM_TIME_S, uptime) };
            assert_eq!(run_epoch(state.clone(), claim, 1).1, expected, "{predecessor:?}");
        }
    }

    #[test]
    fn new_store_starts_at_txid_1_without_a_wait() {
        let claim = create_claim(CLAIM_TIME_S, Duration::ZERO);
        let (state, duration) = run_epoch(Checkpoint::default(), claim, 1);
        assert_eq!((state.head.last_txid, duration), (Txid(1), Duration::ZERO));
    }
}
