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
//! An epoch then stays in a [`Sublane`] from that offset on, so that it does not run through the other's.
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
/// An epoch returns to a sublane once it has used one block for this long, since its burst has then ended.
const MIN_BLOCK_DURATION: Duration = Duration::from_secs(10);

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
    /// See [`crate::SequencerConfig::min_sublane_width`].
    pub min_sublane_width: u64,
}

/// Describes the next write.
#[derive(Clone, Copy)]
pub struct TxidRequest {
    pub last_txid: Txid,
    /// They must be consecutive.
    pub txid_count: u64,
    pub instant: Instant,
    /// Only the first transaction of a segment can follow a gap.
    pub is_first_in_segment: bool,
}

/// The part of each second's block that an epoch uses. It starts at the offset of the epoch's first gap, and is as
/// wide as the epoch's highest rate needs.
///
/// Invariant: the epoch leaves a second only after it has used that for [`SECOND`], so the next one has begun.
#[derive(Clone, Copy)]
struct Sublane {
    /// Precedes its txids in the current second.
    base_txid: Txid,
    /// When the first of those was assigned.
    start_instant: Instant,
    width: u64,
    /// Whether a gap in the log implies `width`. Until then that is only a minimum.
    is_width_fixed: bool,
}

pub struct TxidRange {
    /// Those that the state lacks, for the first segment.
    pub earlier_gaps: Vec<TxidGap>,
    /// Precedes the epoch's first write. An epoch without one leaves the committed txid as it is.
    first_gap: TxidGap,
    claim_instant: Instant,
    min_sublane_width: u64,
    /// `None` before the first write, and during a burst that has reached the end of a block.
    sublane: Option<Sublane>,
    /// When the first txid after the epoch's last gap was assigned.
    last_gap_instant: Instant,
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
        Self {
            earlier_gaps: Vec::new(),
            first_gap,
            claim_instant: claim.instant,
            min_sublane_width: claim.min_sublane_width,
            sublane: None,
            last_gap_instant: claim.instant,
        }
    }

    /// Returns whether `bucket_time` differs from the modification time of the claim that `gap` records. It allows
    /// for a server that rounds that time in two ways.
    pub fn contradicts_claim_time(gap: &TxidGap, bucket_time: Timestamp) -> bool {
        let time_s = convert_bucket_time(bucket_time) + gap.clock_lead_s;
        gap.claim_time_s > 0 && time_s.abs_diff(gap.claim_time_s) > 1
    }

    /// Returns the instant from which the txids of `request` may be assigned.
    pub fn get_instant(&self, request: TxidRequest) -> Instant {
        let base_txid = self.find_gap(request).map_or(request.last_txid, |gap| gap.end_txid);
        let second = (base_txid.0 + request.txid_count) / TXIDS_PER_SECOND;
        self.claim_instant + SECOND * second.saturating_sub(self.first_gap.claim_time_s) as u32
    }

    /// Returns the gap that precedes the txids of `request`: that of the epoch's first write, that after a full block
    /// or sublane, or one that widens the sublane or returns to it.
    #[inline]
    pub fn find_gap(&self, request: TxidRequest) -> Option<TxidGap> {
        let TxidRequest { last_txid, txid_count, .. } = request;
        if last_txid == self.first_gap.start_txid {
            return Some(self.first_gap);
        }
        let lane = self.first_gap.get_lane()?;
        let end_txid = match self.sublane {
            Some(sublane) => sublane.find_gap_end(request, self.min_sublane_width),
            None => self.find_sublane_base(request, lane),
        };
        let base_txid = end_txid.unwrap_or(last_txid);
        let block_start = *lane.find_block(Txid(base_txid.0 + txid_count)).start();
        let end_txid = base_txid.max(block_start);
        (end_txid > last_txid).then_some(TxidGap {
            start_txid: last_txid,
            end_txid,
            ..self.first_gap
        })
    }

    /// Returns the txid from which the epoch uses its sublane again, if its burst has ended before `request`.
    fn find_sublane_base(&self, request: TxidRequest, lane: TxidLane) -> Option<Txid> {
        if !request.is_first_in_segment
            || request.instant < self.last_gap_instant + MIN_BLOCK_DURATION
        {
            return None;
        }
        // A gap to the next second would imply its own repetition. The one after it has begun, too.
        let second = request.last_txid.0 / TXIDS_PER_SECOND + 2;
        // A gap that ends at the start of a block is followed by the whole lane.
        let first_txid = self.first_gap.end_txid;
        let offset = first_txid.0.max(lane.find_block(first_txid).start().0 + 1) % TXIDS_PER_SECOND;
        Some(Txid(second * TXIDS_PER_SECOND + offset))
    }

    /// Records that the log has the result `gap` of [`Self::find_gap`], whose first write follows at `instant`.
    pub fn record_gap(&mut self, gap: TxidGap, instant: Instant) {
        self.last_gap_instant = instant;
        let start_second = |width, is_width_fixed| Sublane {
            base_txid: gap.end_txid,
            start_instant: instant,
            width,
            is_width_fixed,
        };
        let block = gap.get_lane().map(|lane| lane.find_block(gap.end_txid));
        let is_inside_block = block.is_some_and(|block| gap.end_txid > *block.start());
        if !is_inside_block {
            self.sublane = None;
            return;
        }
        self.sublane = Some(match (self.sublane, gap.get_sublane_width()) {
            (None, _) => start_second(self.min_sublane_width, false),
            (Some(_), Some(width)) => start_second(width, true),
            (Some(sublane), None) => {
                Sublane { width: sublane.width * 3 / 2, is_width_fixed: false, ..sublane }
            }
        });
    }

    /// Returns whether a gap of the sublane must follow `last_txid`.
    pub fn is_sublane_full(&self, last_txid: Txid) -> bool {
        self.sublane.is_some_and(|sublane| {
            sublane.is_width_fixed && last_txid.0 == sublane.base_txid.0 + sublane.width
        })
    }
}

impl Sublane {
    /// Returns the end of the gap before the txids of `request`, if there is one.
    fn find_gap_end(self, request: TxidRequest, min_width: u64) -> Option<Txid> {
        let used_count = request.last_txid.0 - self.base_txid.0;
        let may_skip = used_count >= min_width && request.instant >= self.start_instant + SECOND;
        let next_base_txid = Txid(self.base_txid.0 + TXIDS_PER_SECOND);
        if !self.is_width_fixed {
            let is_due = may_skip && used_count >= self.width && request.is_first_in_segment;
            return is_due.then_some(next_base_txid);
        }
        // The shortest gap ends the repetition of the previous one.
        (used_count + request.txid_count > self.width).then_some(if may_skip {
            next_base_txid
        } else {
            Txid(request.last_txid.0 + 1)
        })
    }
}

/// Returns the second of `bucket_time` on a txid clock without a lead.
fn convert_bucket_time(bucket_time: Timestamp) -> u64 {
    (bucket_time - ORIGIN_TIME).as_secs().min(MAX_BUCKET_TIME_S)
}

/// Returns a txid of `lane` from `min_txid` on, which `random` selects among the first three quarters of the rest of
/// its block. The last quarter lets the epoch write at once, and holds a sublane for 300,000 writes per second.
fn select_end_txid(lane: TxidLane, min_txid: Txid, random: u128) -> Txid {
    let block = lane.find_block(Txid(min_txid.0 + MAX_TXIDS_PER_WRITE));
    let first_txid = min_txid.max(*block.start()).0;
    Txid(first_txid + (random % u128::from((block.end().0 - first_txid) * 3 / 4)) as u64)
}

#[cfg(test)]
mod tests {
    use std::ops::RangeInclusive;
    use std::sync::Arc;

    use logkv_log::state::{ControlRecord, SettingsChange};
    use logkv_storage::envelope::FormatVersion;
    use xxhash_rust::xxh3::xxh3_128;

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
            min_sublane_width: 1000,
        }
    }

    fn create_request(last_txid: Txid, txid_count: u64) -> TxidRequest {
        TxidRequest {
            last_txid,
            txid_count,
            instant: Instant::default(),
            is_first_in_segment: true,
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
            let first_instant = range.get_instant(create_request(state.head.last_txid, 1));
            let gap = range.find_gap(create_request(state.head.last_txid, 1)).unwrap();
            let record = ControlRecord::ChangeSettings(SettingsChange::SkipTxids(gap));
            state.control.apply_record(&record, Timestamp(1), Txid::ZERO).unwrap();
            let block = gap.get_lane().map(|lane| lane.find_block(gap.end_txid));
            let capacity = block.map_or(u64::MAX, |block| block.end().0 - gap.end_txid.0);
            state.head.last_txid = Txid(gap.end_txid.0 + capacity.min(remaining_count));
            remaining_count -= capacity.min(remaining_count);
            instant = range.get_instant(create_request(Txid(state.head.last_txid.0 - 1), 1));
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
                let copy_lane =
                    copied.control.settings.find_lane(copied.head.last_txid).get_opposite();
                let run_store = |time_s, copy_lane| {
                    let claim = ClaimTiming { copy_lane, ..create_claim(time_s, SECOND) };
                    let (state, _) = run_epoch(copied.clone(), claim, TXIDS_PER_SECOND);
                    let claim = ClaimTiming {
                        copy_lane,
                        claimant_id: 8,
                        ..create_claim(time_s + 3, SECOND)
                    };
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
        assert_eq!(range.find_gap(create_request(last_txid, 1)), None);
        let gap = range.find_gap(create_request(last_txid, 2)).unwrap();
        assert_eq!(gap.end_txid.0, (CLAIM_TIME_S + 1) * TXIDS_PER_SECOND + 1);
        assert_eq!(range.find_gap(create_request(Txid(gap.end_txid.0 + 1), 1)), None);
    }

    #[test]
    fn write_of_the_predecessor_after_the_claim_raises_no_lead() {
        let (state, _) = run_epoch(create_store(), create_claim(CLAIM_TIME_S, Duration::ZERO), 1);
        let (state, _) = run_epoch(state, create_claim(CLAIM_TIME_S, SECOND), 1);
        assert_eq!(state.head.last_txid.0 / TXIDS_PER_SECOND, CLAIM_TIME_S + 1);
    }

    /// An epoch whose writes arrive in segments of 10 ms.
    struct PacedEpoch {
        state: Checkpoint,
        range: TxidRange,
        instant: Instant,
        /// The readable txids after each gap.
        runs: Vec<RangeInclusive<u64>>,
        /// How often a write has waited for its second.
        wait_count: u64,
    }

    impl PacedEpoch {
        fn new(claim_time_s: u64, seed: u64) -> Self {
            let mut state = create_store();
            Arc::make_mut(&mut state.control.settings).format_version = FormatVersion::NEWEST;
            let claimant_id = xxh3_128(&seed.to_le_bytes());
            let claim = ClaimTiming { claimant_id, ..create_claim(claim_time_s, SECOND) };
            let range = TxidRange::new(&state, claim);
            Self { state, range, instant: claim.instant, runs: Vec::new(), wait_count: 0 }
        }

        /// Every `event_interval`-th write takes two txids.
        fn write_at_rate(&mut self, writes_per_s: u64, duration_s: u64, event_interval: u64) {
            for segment_index in 0..100 * duration_s {
                self.instant = self.instant + Duration::from_millis(10);
                let [start, end] = [0, 1].map(|step| (segment_index + step) * writes_per_s / 100);
                for index in start..end {
                    self.assign_txids(
                        1 + u64::from((index + 1) % event_interval == 0),
                        index == start,
                    );
                }
            }
        }

        fn assign_txids(&mut self, txid_count: u64, is_first_in_segment: bool) {
            let (last_txid, instant) = (self.state.head.last_txid, self.instant);
            let request = TxidRequest { last_txid, txid_count, instant, is_first_in_segment };
            self.instant = instant.max(self.range.get_instant(request));
            self.wait_count += u64::from(self.instant > instant);
            if let Some(gap) = self.range.find_gap(TxidRequest { instant: self.instant, ..request })
            {
                let record = ControlRecord::ChangeSettings(SettingsChange::SkipTxids(gap));
                self.state.control.apply_record(&record, Timestamp(1), Txid::ZERO).unwrap();
                self.range.record_gap(gap, self.instant);
                self.runs.push(gap.end_txid.0..=gap.end_txid.0);
            }
            let run = self.runs.last_mut().unwrap();
            *run = *run.start()..=run.end() + txid_count;
            self.state.head.last_txid = Txid(*run.end());
        }

        /// Checks that the kept gaps refuse the skipped txids, and no other.
        fn assert_exact_gaps(&self) {
            let settings = &self.state.control.settings;
            for [run, next_run] in self.runs.array_windows() {
                let (start, end) = (*run.end(), *next_run.start());
                for txid in [*run.start() + 1, start - 1, start, end] {
                    settings.require_own_txid(Txid(txid)).unwrap();
                }
                for txid in [start + 1, start.midpoint(end), end - 1] {
                    let previous_txid = (start < txid && txid < end).then_some(start);
                    let error = settings.require_own_txid(Txid(txid)).err();
                    assert_eq!(error.and_then(|error| error.previous_txid), previous_txid);
                }
            }
        }

        fn shares_txid(&self, other: &Self) -> bool {
            let overlaps = |a: &RangeInclusive<u64>, b: &RangeInclusive<u64>| {
                a.start() <= b.end() && b.start() <= a.end()
            };
            self.runs.iter().any(|a| other.runs.iter().any(|b| overlaps(a, b)))
        }
    }

    #[test]
    fn kept_gaps_refuse_exactly_the_skipped_txids_at_changing_rates() {
        for (seed, event_interval) in [(1, u64::MAX), (2, 1000), (3, 7)] {
            let mut epoch = PacedEpoch::new(CLAIM_TIME_S, seed);
            epoch.write_at_rate(300, 60, event_interval);
            let steady_counts = (epoch.runs.len(), epoch.state.control.settings.txid_gaps.len());
            for (writes_per_s, duration_s) in [(5000, 20), (0, 99), (40_000, 5), (900, 200)] {
                epoch.write_at_rate(writes_per_s, duration_s, event_interval);
            }
            assert_eq!(epoch.wait_count, 0);
            if event_interval == u64::MAX {
                assert_eq!(steady_counts, (18, 2));
                // Ten widenings by half exceed the highest rate, and each keeps two gaps.
                assert!(epoch.state.control.settings.txid_gaps.len() <= 22);
            }
            // This rate reaches the end of a block.
            epoch.write_at_rate(2_500_000, 2, event_interval);
            epoch.assert_exact_gaps();
        }
    }

    /// In whole lanes, the first store's 4 million writes reach the txids of every store that claims 1 s later.
    #[test]
    fn equal_stores_rarely_share_a_txid_when_one_reaches_the_seconds_of_the_other() {
        let mut first = PacedEpoch::new(CLAIM_TIME_S, 0);
        first.write_at_rate(10_000, 400, u64::MAX);
        let collides = |seed: &u64| {
            let mut second = PacedEpoch::new(CLAIM_TIME_S + 1, *seed);
            second.write_at_rate(1000, 3, u64::MAX);
            second.shares_txid(&first)
        };
        // Sublanes of at most 16,000 and 1,600 txids overlap with a probability below 1.2%.
        assert!((1..=200).filter(collides).count() <= 10);
    }

    #[test]
    fn restore_is_above_the_lost_txids_of_a_sublane() {
        let mut lost = PacedEpoch::new(CLAIM_TIME_S, 1);
        for elapsed_s in 1..50 {
            lost.write_at_rate(1000 + 20 * elapsed_s, 1, u64::MAX);
            let claim = create_claim(CLAIM_TIME_S + elapsed_s, Duration::ZERO);
            let (restored, _) = run_epoch(create_store(), claim, 1);
            assert!(restored.head.last_txid > lost.state.head.last_txid, "after {elapsed_s} s");
        }
    }

    #[test]
    fn epoch_returns_to_a_sublane_after_a_burst_that_has_filled_a_block() {
        let mut epoch = PacedEpoch::new(CLAIM_TIME_S, 1);
        let offset = epoch.range.first_gap.end_txid.0 % TXIDS_PER_SECOND;
        for _ in 0..2 {
            epoch.write_at_rate(2_500_000, 1, 1000);
            epoch.write_at_rate(1000, 20, 1000);
            for run in &epoch.runs[epoch.runs.len() - 5..] {
                let is_in_sublane =
                    |txid| (offset..offset + 2000).contains(&(txid % TXIDS_PER_SECOND));
                assert!(is_in_sublane(run.start()) && is_in_sublane(run.end()), "{run:?}");
            }
        }
        epoch.assert_exact_gaps();
    }

    #[test]
    fn first_txids_spread_over_three_quarters_of_a_block() {
        let offsets = (0..200).map(|seed| {
            let epoch = PacedEpoch::new(CLAIM_TIME_S, seed);
            epoch.range.first_gap.end_txid.0 % TXIDS_PER_SECOND
        });
        assert!((1_400_000..=1_500_000).contains(&offsets.max().unwrap()));
    }
}
