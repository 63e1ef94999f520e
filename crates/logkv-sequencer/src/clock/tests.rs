use logkv_log::state::{Checkpoint, ControlRecord};
use logkv_protocol::Txid;

use super::*;

const DAY_S: u64 = 86_400;
const RETENTION: Duration = Duration::from_secs(90 * DAY_S);

fn get_instant(seconds: u64) -> Instant {
    Instant::from_origin(Duration::from_secs(seconds))
}

fn get_time(seconds: u64) -> Timestamp {
    Timestamp(0) + Duration::from_secs(1000 * DAY_S + seconds)
}

fn create_checkpoint(commit_time: Timestamp) -> Checkpoint {
    let mut committed = Checkpoint::default();
    let record = ControlRecord::CreateStore { shard_count: 1, retention: RETENTION };
    committed.control.apply_record(&record, Timestamp(0), Txid::ZERO).unwrap();
    committed.head.commit_time = commit_time;
    committed
}

/// Starts at the time 0 on a new host, with a log that has no clock record.
fn create_clock(commit_time_s: u64, reading_duration_s: u64) -> CommitClock {
    let committed = create_checkpoint(get_time(commit_time_s));
    let instant = get_instant(reading_duration_s);
    let sources = ClockSources {
        instant,
        wall_time: get_time(reading_duration_s),
        bucket: BucketClock::new(get_time(0), get_instant(0)..instant),
        boot_id: "host".into(),
        inherited_origin_time: None,
        segment_time: SegmentTime::Unknown,
        receipt_instant: None,
    };
    CommitClock::new(sources, &committed, Duration::from_secs(60))
}

#[test]
fn pause_during_a_reading_does_not_hold_commit_times_back() {
    for (wall_time_s, expected_s) in [(33, 63), (34, 61), (500, 61)] {
        let (mut clock, now) = (create_clock(0, 30), get_instant(31));
        assert_eq!(clock.get_time(get_instant(30)), get_time(30));
        clock.record_reading(get_time(31), now..now);
        clock.correct_time(now, get_time(wall_time_s));
        assert_eq!(clock.get_time(now), get_time(31));
        clock.correct_time(get_instant(61), get_time(wall_time_s + 30));
        assert_eq!(clock.get_time(get_instant(61)), get_time(expected_s));
    }
}

#[test]
fn slow_reading_admits_no_wrong_wall_clock() {
    let (mut clock, now) = (create_clock(0, 30), get_instant(30));
    clock.bucket = BucketClock::new(get_time(30), get_instant(0)..now);
    assert!(!clock.correct_time(now, get_time(55)));
    assert!(clock.bucket.is_inconclusive());
}

#[test]
fn unrecorded_step_in_the_log_expires_nothing() {
    let clock = create_clock(100 * DAY_S, 0);
    let now = clock.get_time(get_instant(0));
    assert_eq!(now, get_time(100 * DAY_S));
    assert_eq!(clock.record.get_expiry_time(now, RETENTION), get_time(2) - RETENTION);
}

/// Returns a clock that has recorded a standby, whose monotonic clock is exact and starts at the time 0.
fn create_clock_with_standby() -> CommitClock {
    let mut clock = create_clock(0, 0);
    clock.record_standby_origin("standby".into(), get_time(0)..=get_time(0));
    clock
}

/// Returns the age that the standby counts when it takes over at the time 20. `predecessor` committed last
/// at its own `commit_instant`. `bucket_times` are the modification times of that segment and of the claim.
fn measure_takeover_age(
    predecessor: &CommitClock,
    commit_instant: Instant,
    bucket_times: Range<Timestamp>,
    wall_time: Timestamp,
    receipt_instant: Option<Instant>,
) -> Duration {
    let (commit_time, instant) = (predecessor.get_time(commit_instant), get_instant(20));
    let mut committed = create_checkpoint(commit_time);
    committed.control.clock = Some(predecessor.record.clone());
    let sources = ClockSources {
        instant,
        wall_time,
        bucket: BucketClock::new(bucket_times.end, instant..instant),
        boot_id: "standby".into(),
        inherited_origin_time: None,
        segment_time: SegmentTime::ModificationTime(bucket_times.start),
        receipt_instant,
    };
    let clock = CommitClock::new(sources, &committed, Duration::from_secs(60));
    let step = clock.record.get_step_sum() - predecessor.record.get_step_sum();
    clock.get_time(instant) - commit_time - step
}

#[test]
fn time_that_only_the_predecessor_lost_adds_no_age_on_an_absent_standby() {
    let (mut clock, instant) = (create_clock_with_standby(), get_instant(8));
    // The monotonic clock has lost 2 s by the time 10.
    clock.record_reading(get_time(10), instant..instant);
    clock.wall = WallClock::new(instant, get_time(10));
    assert!(clock.correct_time(instant, get_time(10)));
    let commit_instant = instant + Duration::from_millis(900);
    let wall_time = get_time(20) + Duration::from_millis(1500);
    // The bucket does not truncate these times, and its clock leads by 1 s at the claim.
    let bucket_times = get_time(10) + Duration::from_millis(900)..get_time(21);
    let age = measure_takeover_age(&clock, commit_instant, bucket_times, wall_time, None);
    assert_eq!(age, Duration::from_millis(9100) - ORIGIN_MARGIN);
}

#[test]
fn lead_over_the_bucket_clock_adds_no_age_after_an_undetected_stop() {
    // The last commit is at the time 12, after a stop of 5 s. The bucket's clock lags by 2 s.
    let clock = create_clock_with_standby();
    let bucket_times = get_time(10)..get_time(18);
    let age = measure_takeover_age(&clock, get_instant(7), bucket_times, get_time(20), None);
    assert_eq!(age, Duration::from_secs(7));
}

#[test]
fn truncated_modification_time_adds_no_age_after_an_undetected_stop() {
    // The last commit is at the time 10.9, after a stop of 1 s, so its true age is 9.1 s.
    let (clock, commit_instant) =
        (create_clock_with_standby(), get_instant(9) + Duration::from_millis(900));
    for (receipt_instant, expected_age_ms) in [
        (None, 9000),
        (Some(get_instant(15)), 9000),
        (Some(get_instant(10) + Duration::from_millis(950)), 9050),
    ] {
        let (bucket_times, wall_time) = (get_time(10)..get_time(20), get_time(20));
        let age =
            measure_takeover_age(&clock, commit_instant, bucket_times, wall_time, receipt_instant);
        assert_eq!(age, Duration::from_millis(expected_age_ms), "{receipt_instant:?}");
    }
}
