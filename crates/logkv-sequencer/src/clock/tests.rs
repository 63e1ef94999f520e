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

/// Starts at the time 0 on a new host, with a log that has no clock record.
fn create_clock(commit_time_s: u64, reading_duration_s: u64) -> CommitClock {
    let (mut committed, instant) = (Checkpoint::default(), get_instant(reading_duration_s));
    let record = ControlRecord::CreateStore { shard_count: 1, retention: RETENTION };
    committed.control.apply_record(&record, Timestamp(0), Txid::ZERO).unwrap();
    committed.head.commit_time = get_time(commit_time_s);
    let sources = ClockSources {
        instant,
        wall_time: get_time(reading_duration_s),
        bucket: BucketClock::new(get_time(0), get_instant(0)..instant),
        boot_id: "host".into(),
        inherited_origin_time: None,
        segment_time: None,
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
