//! The txids that one epoch may assign, and when. It does no I/O (journal/txid-ranges.md).
//!
//! Any start may follow a restore, and must then avoid the txids that the lost log has assigned. The *txid
//! clock* bounds those: it counts the bucket's seconds since 2025, and each second owns [`TXIDS_PER_SECOND`].
//!
//! Invariant: no txid is assigned before its second has begun. An epoch that starts at the first txid of
//! a second after the restore is therefore above every lost one.
//!
//! That does not separate two stores that both run, or whose clocks differ. So an opened copy uses the other
//! [`TxidLane`] than its source. Stores that cannot be told apart start their epochs at random txids of a block.
//!
//! The clock is read once, from the modification time of the claim, and then advances on monotonic time.

use std::time::Duration;

use logkv_log::state::{Checkpoint, TXIDS_PER_SECOND, TxidGap, TxidLane};
use logkv_log::wire::Predecessor;
use logkv_protocol::limits::{MAX_CLOCK_DRIFT_PERCENT, MAX_TXID};
use logkv_protocol::{Timestamp, Txid};
use logkv_runtime::Instant;

/// 2025-01-01.
const ORIGIN_TIME: Timestamp = Timestamp(1_735_689_600_000_000);
/// A write and its admin event follow a gap without another one.
const MAX_TXIDS_PER_WRITE: u64 = 2;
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
    /// From before the claim was sent until the earlier epochs were sealed.
    pub recovery_time: Duration,
    /// If the bucket holds an opened copy, the lane that its record selects.
    pub copy_lane: Option<TxidLane>,
}

pub struct TxidRange {
    /// Those that the state lacks, for the first segment.
    pub earlier_gaps: Vec<TxidGap>,
    /// Precedes the epoch's first write. An epoch without one leaves the committed txid as it is.
    first_gap: TxidGap,
    claim_instant: Instant,
}

impl TxidRange {
    /// Plans the epoch that `claim` has started after `state`.
    pub fn new(state: &Checkpoint, claim: ClaimTiming) -> Self {
        let (start_txid, settings) = (state.head.last_txid, &state.control.settings);
        let previous = settings.find_preceding_gap(start_txid).copied().unwrap_or_default();
        let bucket_time_s = convert_bucket_time(claim.bucket_time);
        // The predecessor may have assigned txids after this claim, which shows no step of the clock.
        let overlap_s = claim.recovery_time.as_secs() + 2;
        let last_write_time_s = (start_txid.0 / TXIDS_PER_SECOND).saturating_sub(overlap_s);
        let min_time_s = previous.claim_time_s.max(last_write_time_s);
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
        let lane = claim.copy_lane.unwrap_or_else(|| settings.find_lane(start_txid));
        let min_end_txid = Txid((start_txid.0 + 1).max(first_second * TXIDS_PER_SECOND));
        let end_txid = match state.control.shards.is_empty() {
            true => start_txid,
            false => select_end_txid(lane, min_end_txid, claim.claimant_id),
        };
        let claimant_id = claim.claimant_id as u64;
        let first_gap = TxidGap { start_txid, end_txid, claimant_id, claim_time_s, clock_lead_s };
        Self { earlier_gaps: Vec::new(), first_gap, claim_instant: claim.instant }
    }

    /// Returns whether `bucket_time` differs from the modification time of the claim that `gap` records. It allows
    /// for a server that rounds that time in two ways.
    pub fn contradicts_claim_time(gap: &TxidGap, bucket_time: Timestamp) -> bool {
        let time_s = convert_bucket_time(bucket_time) + gap.clock_lead_s;
        gap.claim_time_s > 0 && time_s.abs_diff(gap.claim_time_s) > 1
    }

    /// Returns the instant from which the `txid_count` txids that follow `last_txid` may be assigned.
    pub fn get_instant(&self, last_txid: Txid, txid_count: u64) -> Instant {
        let base_txid = self.find_gap(last_txid, txid_count).map_or(last_txid, |gap| gap.end_txid);
        let second = (base_txid.0 + txid_count) / TXIDS_PER_SECOND;
        self.claim_instant + SECOND * second.saturating_sub(self.first_gap.claim_time_s) as u32
    }

    /// Returns the gap that must precede the `txid_count` txids that follow `last_txid`: that of the epoch's first
    /// write, or that after a full block.
    #[inline]
    pub fn find_gap(&self, last_txid: Txid, txid_count: u64) -> Option<TxidGap> {
        if last_txid == self.first_gap.start_txid {
            return Some(self.first_gap);
        }
        let block = self.first_gap.get_lane()?.find_block(Txid(last_txid.0 + txid_count));
        (*block.start() > last_txid).then(|| TxidGap {
            start_txid: last_txid,
            end_txid: *block.start(),
            ..self.first_gap
        })
    }
}

/// Returns the second of `bucket_time` on a txid clock without a lead.
fn convert_bucket_time(bucket_time: Timestamp) -> u64 {
    (bucket_time - ORIGIN_TIME).as_secs().min(MAX_BUCKET_TIME_S)
}

/// Returns a txid of `lane` from `min_txid` on, which `random` selects among the first half of the rest of its block.
/// The second half lets the epoch write at once, at the highest rate that a sequencer reaches.
fn select_end_txid(lane: TxidLane, min_txid: Txid, random: u128) -> Txid {
    let block = lane.find_block(Txid(min_txid.0 + MAX_TXIDS_PER_WRITE));
    let first_txid = min_txid.max(*block.start()).0;
    Txid(first_txid + (random % u128::from((block.end().0 - first_txid) / 2)) as u64)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use logkv_log::copy::CopyRecord;
    use logkv_log::state::{ControlRecord, SettingsChange};
    use logkv_storage::envelope::FormatVersion;

    use super::*;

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
        ClaimTiming {
            claimant_id: 7,
            predecessor: None,
            bucket_time,
            instant,
            uptime,
            recovery_time: Duration::ZERO,
            copy_lane: None,
        }
    }

    /// Returns the state after `write_count` writes, and the time from the claim to the last of them.
    fn run_epoch(
        mut state: Checkpoint,
        claim: ClaimTiming,
        write_count: u64,
    ) -> (Checkpoint, Duration) {
        let range = TxidRange::new(&state, claim);
        let (mut remaining_count, mut instant) = (write_count, claim.instant);
        while remaining_count > 0 {
            let first_instant = range.get_instant(state.head.last_txid, 1);
            let gap = range.find_gap(state.head.last_txid, 1).unwrap();
            let record = ControlRecord::ChangeSettings(SettingsChange::SkipTxids(gap));
            state.control.apply_record(&record, Timestamp(1), Txid::ZERO).unwrap();
            let block = gap.get_lane().map(|lane| lane.find_block(gap.end_txid));
            let capacity = block.map_or(u64::MAX, |block| block.end().0 - gap.end_txid.0);
            state.head.last_txid = Txid(gap.end_txid.0 + capacity.min(remaining_count));
            remaining_count -= capacity.min(remaining_count);
            instant = range.get_instant(Txid(state.head.last_txid.0 - 1), 1);
            assert_eq!(instant, first_instant, "a block has one second");
        }
        (state, instant - claim.instant)
    }

    fn has_txid(state: &Checkpoint, txid: u64) -> bool {
        txid <= state.head.last_txid.0
            && state.control.settings.require_own_txid(Txid(txid)).is_ok()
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
            assert_restore_refuses_lost_txids(&copy, CLAIM_TIME_S - 400);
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

    #[test]
    fn running_source_and_its_copy_share_no_txid_under_any_clocks() {
        for format_version in [FormatVersion::V4, FormatVersion::V5] {
            let (mut copied, _) = run_epoch(create_store(), create_claim(CLAIM_TIME_S, SECOND), 5);
            Arc::make_mut(&mut copied.control.settings).format_version = format_version;
            // The second copy is one of the first.
            for time_s in [CLAIM_TIME_S + 10, CLAIM_TIME_S + 30] {
                let record = CopyRecord { head: copied.head, ..CopyRecord::default() };
                let copy_lane = record.select_lane(&copied.control.settings);
                let run_store = |time_s, copy_lane| {
                    let claim = ClaimTiming { copy_lane, ..create_claim(time_s, SECOND) };
                    let (state, _) = run_epoch(copied.clone(), claim, TXIDS_PER_SECOND);
                    let claim = ClaimTiming { copy_lane, ..create_claim(time_s + 3, SECOND) };
                    run_epoch(state, claim, TXIDS_PER_SECOND).0
                };
                let copy = run_store(time_s, Some(copy_lane));
                for source_time_s in time_s - 3..=time_s + 3 {
                    let source = run_store(source_time_s, None);
                    let starts = (2 * (time_s - 3)..2 * (time_s + 9)).map(|half| half * 2_000_000);
                    for txid in starts.flat_map(|start| start - 3..start + 12) {
                        assert!(!(has_txid(&source, txid) && has_txid(&copy, txid)), "{txid}");
                    }
                    assert!(!has_txid(&copy, source.head.last_txid.0));
                    assert!(!has_txid(&source, copy.head.last_txid.0));
                }
                copied = copy;
            }
            let expected_count = if format_version == FormatVersion::V4 { 13 } else { 5 };
            assert_eq!(copied.control.settings.txid_gaps.len(), expected_count);
        }
    }

    #[test]
    fn equal_stores_that_claim_in_one_second_start_at_different_txids() {
        let run_store = |claimant_id| {
            let claim = ClaimTiming { claimant_id, ..create_claim(CLAIM_TIME_S, SECOND) };
            run_epoch(create_store(), claim, 1000).0
        };
        let (lower, higher) = (run_store(1 << 70), run_store(1 << 71));
        assert!(!has_txid(&lower, higher.head.last_txid.0));
        assert!(!has_txid(&higher, lower.head.last_txid.0));
    }

    #[test]
    fn write_and_its_event_get_consecutive_txids_at_the_end_of_a_block() {
        let range = TxidRange::new(&create_store(), create_claim(CLAIM_TIME_S, SECOND));
        let last_txid = Txid(CLAIM_TIME_S * TXIDS_PER_SECOND + TXIDS_PER_SECOND / 2 - 2);
        assert_eq!(range.find_gap(last_txid, 1), None);
        let gap = range.find_gap(last_txid, 2).unwrap();
        assert_eq!(gap.end_txid.0, (CLAIM_TIME_S + 1) * TXIDS_PER_SECOND + 1);
        assert_eq!(range.find_gap(Txid(gap.end_txid.0 + 1), 1), None);
    }

    #[test]
    fn write_of_the_predecessor_after_the_claim_raises_no_lead() {
        let (state, _) = run_epoch(create_store(), create_claim(CLAIM_TIME_S, Duration::ZERO), 1);
        let (state, _) = run_epoch(state, create_claim(CLAIM_TIME_S, SECOND), 1);
        assert_eq!(state.head.last_txid.0 / TXIDS_PER_SECOND, CLAIM_TIME_S + 1);
    }
}
