//! What the log records about the commit clock, so that it outlasts a sequencer.
//!
//! The age of history is the difference of two commit times, less the forward steps between them. No
//! monotonic clock measured a step, so it may be an error of the wall clocks. With a retention of 90 and
//! a step from 100 to 130, the time 200 expires the commits up to 80, and the time 220 those up to 130.

use std::time::Duration;

use logkv_protocol::Timestamp;
use serde::{Deserialize, Serialize};

use super::{Checkpoint, StoreSettings, TimeChunk};

/// Each segment expires in turn, so an idle store writes them only this often.
pub const IDLE_SEGMENT_INTERVAL: Duration = Duration::from_secs(15);
/// An idle store's commit may be this late.
const MAX_IDLE_COMMIT_DELAY: Duration = Duration::from_secs(5);
/// A shorter interval between commits is not suspected of including a step.
const MIN_SUSPECT_INTERVAL: Duration = Duration::from_secs(1);
/// These bound the size of a record.
const MAX_STEP_COUNT: usize = 64;
const MAX_ORIGIN_COUNT: usize = 8;
/// In format 1, release 0.3 revoked this ID until [`STEP_SUM_ORIGIN`] plus the sum of the unexpired steps.
const STEP_SUM_TOKEN_ID: &str = "clock-steps";
/// 2200-01-01, so that no release removes that revocation.
const STEP_SUM_ORIGIN: Timestamp = Timestamp(7_258_118_400_000_000);

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct ClockStep {
    end_time: Timestamp,
    duration: Duration,
}

/// Returns the intervals between consecutive commits.
fn iterate_intervals(chunk: &TimeChunk) -> impl Iterator<Item = ClockStep> {
    let entries = chunk.entries.iter().filter(|entry| **entry != Default::default());
    let times = entries.map(|entry| entry.commit_time);
    (times.clone().zip(times.skip(1)))
        .map(|(start_time, end_time)| ClockStep { end_time, duration: end_time - start_time })
}

fn infer_steps(chunk: &TimeChunk, retention: Duration) -> impl Iterator<Item = ClockStep> {
    iterate_intervals(chunk)
        .filter(move |step| step.duration > ClockRecord::get_max_commit_interval(retention))
}

/// Returns the sum of the intervals that are not inferred to be steps, but may include one.
fn sum_suspect_intervals(chunk: &TimeChunk, retention: Duration) -> Duration {
    let suspect_range = MIN_SUSPECT_INTERVAL..=ClockRecord::get_max_commit_interval(retention);
    let intervals = iterate_intervals(chunk).map(|interval| interval.duration);
    intervals.filter(|interval| suspect_range.contains(interval)).sum()
}

/// Returns the sum that release 0.3 has stored last in format 1.
fn get_stored_step_sum(settings: &StoreSettings) -> Duration {
    let expiry_time = settings.revoked_tokens.get(STEP_SUM_TOKEN_ID);
    expiry_time.map_or(Duration::ZERO, |time| *time - STEP_SUM_ORIGIN)
}

/// The archived part of a time index, whose steps are not inferred yet.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct UnreadArchive {
    /// It covers the whole archive.
    step: ClockStep,
    /// What the unarchived intervals have left of the margin for short steps.
    max_margin: Duration,
}

/// The relation of the commit clock to monotonic time.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ClockRecord {
    /// The boot ID of each recent sequencer's host, and the commit clock's time at the origin of that
    /// boot's monotonic clock. The active sequencer's is first, and then the newest.
    origins: Vec<(String, Timestamp)>,
    /// Oldest first.
    steps: Vec<ClockStep>,
    /// Includes the steps that were removed.
    step_sum_us: u64,
    /// See [`Self::infer_from_log`].
    #[serde(default)]
    unread_archive: Option<UnreadArchive>,
}

impl ClockRecord {
    /// Returns how often a store with unexpired history commits a segment even if it is idle. A successor
    /// on a new host cannot count the time since the last commit.
    pub fn get_idle_commit_interval(retention: Duration) -> Duration {
        (retention / 200).max(IDLE_SEGMENT_INTERVAL)
    }

    /// Estimates the steps of a log without a record, from the long intervals between its recent commits
    /// and from the lead of its last commit over `now`. The archived commits get no age, until
    /// [`Self::replace_archive_step`].
    pub fn infer_from_log(committed: &Checkpoint, now: Timestamp) -> Self {
        let (commit_time, retention) =
            (committed.head.commit_time, committed.control.settings.retention);
        let end_time = committed.times.get_first_entry().commit_time;
        let duration = end_time - committed.control.get_floor().commit_time;
        let archive_step = (!duration.is_zero()).then_some(ClockStep { end_time, duration });
        let mut steps: Vec<_> = infer_steps(&committed.times, retention).collect();
        let lead =
            steps.iter().fold(commit_time - now, |lead, step| lead.saturating_sub(step.duration));
        let max_margin = Self::get_max_commit_interval(retention);
        let margin = max_margin.min(sum_suspect_intervals(&committed.times, retention));
        steps.push(ClockStep { end_time: commit_time, duration: lead + margin });
        let mut record = Self::default();
        steps.into_iter().for_each(|step| record.push_step(step));
        record.add_step(commit_time, get_stored_step_sum(&committed.control.settings));
        record.steps.splice(..0, archive_step);
        record.unread_archive =
            archive_step.map(|step| UnreadArchive { step, max_margin: max_margin - margin });
        record
    }

    /// Returns whether [`Self::replace_archive_step`] is still due.
    pub fn has_unread_archive(&self) -> bool {
        self.unread_archive.is_some()
    }

    /// Returns the longest interval between two commits that is not inferred to be a step.
    pub fn get_max_commit_interval(retention: Duration) -> Duration {
        Self::get_idle_commit_interval(retention) + MAX_IDLE_COMMIT_DELAY
    }

    /// Replaces the unread archive's step by those inferred from `chunks`, which are oldest first. The time
    /// that no chunk covers may include short steps.
    pub fn replace_archive_step(&mut self, chunks: &[TimeChunk], retention: Duration) {
        let Some(archive) = self.unread_archive.take() else { return };
        let ClockStep { end_time, duration } = archive.step;
        if self.steps.first().is_none_or(|step| step.end_time != end_time) {
            return;
        }
        let get_covered_time = |chunk: &TimeChunk| {
            let start_time = chunk.get_first_entry().commit_time.max(end_time - duration);
            chunk.get_last_time().min(end_time) - start_time
        };
        let unread_time = duration.saturating_sub(chunks.iter().map(get_covered_time).sum());
        let suspect_time: Duration =
            chunks.iter().map(|chunk| sum_suspect_intervals(chunk, retention)).sum();
        let margin = archive.max_margin.min(unread_time + suspect_time);
        let steps = chunks.iter().flat_map(|chunk| infer_steps(chunk, retention));
        let steps = steps.filter(|step| step.end_time <= end_time);
        self.steps.splice(..1, steps.chain([ClockStep { end_time, duration: margin }]));
    }

    /// Returns the commit clock's time at the origin of the monotonic clock of `boot_id`.
    pub fn find_origin(&self, boot_id: &str) -> Option<Timestamp> {
        self.origins.iter().find(|(id, _)| id == boot_id).map(|(_, time)| *time)
    }

    /// Returns whether the sequencer that wrote this record ran on the host with `boot_id`.
    pub fn is_sequencer_host(&self, boot_id: &str) -> bool {
        self.origins.first().is_some_and(|(id, _)| id == boot_id)
    }

    /// See [`Self::find_origin`].
    pub fn set_origin(&mut self, boot_id: String, time: Timestamp) {
        self.origins.retain(|(id, _)| *id != boot_id);
        self.origins.insert(0, (boot_id, time));
        self.origins.truncate(MAX_ORIGIN_COUNT);
    }

    /// Subtracts a backward `correction` of the commit clock from every origin. A forward correction moves
    /// no other host's origin, since it may make up for time that only the sequencer's clock has lost.
    pub fn lower_origins(&mut self, correction: Duration) {
        self.origins.iter_mut().for_each(|(_, time)| *time = *time - correction);
    }

    /// Forgets every origin.
    pub fn remove_origins(&mut self) {
        self.origins.clear();
    }

    /// Records that the commit clock stepped forward by `duration`, to `end_time`.
    pub fn add_step(&mut self, end_time: Timestamp, duration: Duration) {
        if !duration.is_zero() {
            self.step_sum_us = self.step_sum_us.saturating_add(duration.as_micros() as u64);
            self.push_step(ClockStep { end_time, duration });
        }
    }

    /// Adds a step that delays the expiry of history, and no timer.
    fn push_step(&mut self, step: ClockStep) {
        let shortest = (0..self.steps.len()).min_by_key(|index| self.steps[*index].duration);
        self.steps.push(step);
        // Moving a step later only delays the expiry of the commits in between.
        if let Some(index) = shortest.filter(|_| self.steps.len() > MAX_STEP_COUNT) {
            let duration = self.steps.remove(index).duration;
            self.steps[index].duration = self.steps[index].duration.saturating_add(duration);
        }
    }

    /// Returns the sum of all steps so far, apart from the inferred ones.
    pub fn get_step_sum(&self) -> Duration {
        Duration::from_micros(self.step_sum_us)
    }

    /// Forgets the steps that ended at or before `time`.
    pub fn remove_steps_through(&mut self, time: Timestamp) {
        self.steps.retain(|step| step.end_time > time);
    }

    /// Returns the latest commit time whose age is at least `retention` at `now`.
    pub fn get_expiry_time(&self, now: Timestamp, retention: Duration) -> Timestamp {
        self.steps.iter().rev().fold(now - retention, |time, step| {
            if time < step.end_time { time - step.duration } else { time }
        })
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use logkv_storage::envelope::{decode_message_pack, encode_message_pack};

    use super::*;
    use crate::state::TimeEntry;

    #[test]
    fn step_delays_only_the_expiry_of_earlier_commits() {
        let mut record = ClockRecord::default();
        record.add_step(Timestamp(130), Duration::from_micros(30));
        let get_expiry_us =
            |now| record.get_expiry_time(Timestamp(now), Duration::from_micros(90)).0;
        assert_eq!([130, 200, 219, 220, 300].map(get_expiry_us), [10, 80, 99, 130, 210]);
    }

    #[test]
    fn long_interval_between_commits_is_inferred_as_one_step() {
        let (mut committed, day) = (Checkpoint::default(), Duration::from_secs(86_400));
        let get_time = |days: u32| Timestamp(0) + day * days;
        for commit_time in [get_time(1000), get_time(1100)] {
            committed.times.push_entry(TimeEntry { commit_time, ..TimeEntry::default() });
            committed.head.commit_time = commit_time;
        }
        // During the step, and after its correction.
        for now in [get_time(1100), get_time(1000)] {
            let record = ClockRecord::infer_from_log(&committed, now);
            assert_eq!(record.get_expiry_time(get_time(1100), 90 * day), get_time(910));
        }
    }

    const RETENTION: Duration = Duration::from_secs(600);

    fn get_time(time_s: f64) -> Timestamp {
        Timestamp(0) + Duration::from_secs_f64(1e6 + time_s)
    }

    /// Returns a checkpoint of format 1 whose commits between the floor and `times_s` are archived.
    fn create_checkpoint(floor_time_s: f64, times_s: &[f64]) -> Checkpoint {
        let create_entry =
            |time_s: &f64| TimeEntry { commit_time: get_time(*time_s), ..TimeEntry::default() };
        let mut committed = Checkpoint::default();
        committed.times.entries = times_s.iter().map(create_entry).collect();
        committed.head.commit_time = committed.times.get_last_time();
        committed.control.floors.push(create_entry(&floor_time_s));
        Arc::make_mut(&mut committed.control.settings).retention = RETENTION;
        committed
    }

    /// Returns the age in seconds of the floor at the last commit.
    fn get_floor_age(record: &ClockRecord, committed: &Checkpoint) -> u64 {
        let (now, floor_time) =
            (committed.head.commit_time, committed.control.get_floor().commit_time);
        let has_age =
            |age_s: &u64| record.get_expiry_time(now, Duration::from_secs(*age_s)) >= floor_time;
        (1..).take_while(has_age).count() as u64
    }

    #[test]
    fn short_intervals_are_steps_up_to_a_margin_unless_the_store_was_busy() {
        let busy_times_s = Vec::from_iter((0..=120).map(|index| f64::from(index) / 2.0));
        for (times_s, expected_age_s) in [
            (&[0.0, 12.0][..], 0),
            (&[0.0, 50.0], 0),
            (&[0.0, 15.0, 30.0, 45.0, 60.0], 40),
            (&busy_times_s, 60),
        ] {
            let committed = create_checkpoint(0.0, times_s);
            let record = ClockRecord::infer_from_log(&committed, committed.head.commit_time);
            assert_eq!(get_floor_age(&record, &committed), expected_age_s, "{times_s:?}");
            assert_eq!(record.get_step_sum(), Duration::ZERO, "an inferred step delays timers");
        }
    }

    #[test]
    fn step_sum_that_release_0_3_stored_as_a_revocation_is_no_age() {
        let mut committed = create_checkpoint(0.0, &[0.0, 16.0, 32.0, 48.0, 64.0, 80.0, 96.0]);
        let revoked_tokens = &mut Arc::make_mut(&mut committed.control.settings).revoked_tokens;
        revoked_tokens.insert("clock-steps".into(), Timestamp(7_258_118_472_000_000));
        let record = ClockRecord::infer_from_log(&committed, committed.head.commit_time);
        assert_eq!(get_floor_age(&record, &committed), 96 - 72 - 20);
    }

    #[test]
    fn successor_infers_the_archived_steps_that_its_predecessor_has_not_read() {
        let committed = create_checkpoint(0.0, &[400.0]);
        let record = ClockRecord::infer_from_log(&committed, committed.head.commit_time);
        let mut record: ClockRecord = decode_message_pack(&encode_message_pack(&record)).unwrap();
        assert_eq!((record.has_unread_archive(), get_floor_age(&record, &committed)), (true, 0));
        let times_s = (0..=100).chain(700..=800).map(|index| f64::from(index) / 2.0);
        record.replace_archive_step(
            &[create_checkpoint(0.0, &Vec::from_iter(times_s)).times],
            RETENTION,
        );
        assert_eq!((record.has_unread_archive(), get_floor_age(&record, &committed)), (false, 100));
    }

    #[test]
    fn merged_steps_expire_nothing_earlier() {
        let (mut merged, mut exact) = (ClockRecord::default(), ClockRecord::default());
        for index in 1..=500 {
            let end_time = Timestamp(100_000 + 100 * index);
            let duration = Duration::from_micros(index * 37 % 90);
            merged.add_step(end_time, duration);
            exact.steps.push(ClockStep { end_time, duration });
        }
        assert_eq!(merged.steps.len(), MAX_STEP_COUNT);
        let get_expiry_times = |retention_us| {
            let retention = Duration::from_micros(retention_us);
            [&merged, &exact].map(|record| record.get_expiry_time(Timestamp(150_000), retention))
        };
        assert!((0..40_000).step_by(7).map(get_expiry_times).all(|times| times.is_sorted()));
        let [merged_time, exact_time] = get_expiry_times(40_000);
        assert_eq!(merged_time, exact_time);
    }
}
