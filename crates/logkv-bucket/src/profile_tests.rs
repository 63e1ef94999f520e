//! Checks the profiles' distributions and limits on seeded samples and a paused clock.

use std::time::Duration;

use tokio::time::Instant;

use crate::injector::{Injector, Outcome, Schedule};
use crate::{Fault, Method, Profile};

const SAMPLE_COUNT: usize = 100_000;

/// Each request has its own prefix, so none is throttled.
fn sample_schedules(profile: Profile, method: Method, size_bytes: u64) -> Vec<Schedule> {
    let injector = Injector::new(profile, 1);
    (0..SAMPLE_COUNT)
        .map(|index| injector.schedule_request(method, &[&index.to_string()], size_bytes))
        .collect()
}

fn get_latency_ms(schedule: &Schedule) -> f64 {
    (schedule.response_time - Instant::now()).as_secs_f64() * 1e3
}

/// Compares the minimum, the quartiles and the maximum, within 2% of the range's end.
fn assert_quartiles(samples: impl Iterator<Item = f64>, expected: [f64; 5]) {
    let mut samples: Vec<_> = samples.collect();
    samples.sort_by(f64::total_cmp);
    let actual = [0, 1, 2, 3, 4].map(|quarter| samples[(samples.len() - 1) * quarter / 4]);
    let is_close =
        |(actual, expected): (&f64, f64)| (actual - expected).abs() <= 0.02 * expected.max(0.5);
    assert!(actual.iter().zip(expected).all(is_close), "got {actual:?}; expected {expected:?}");
}

fn count_admitted(injector: &Injector, method: Method, key: &str) -> usize {
    let schedules = (0..6000).map(|_| injector.schedule_request(method, &[key], 0));
    schedules.filter(|schedule| schedule.outcome != Outcome::Throttled).count()
}

#[tokio::test(start_paused = true)]
async fn put_latency_is_uniform_plus_transfer_time() {
    for (size_bytes, transfer_ms) in [(0, 0.0), (9_000_000, 100.0)] {
        let schedules = sample_schedules(Profile::Reference, Method::Put, size_bytes);
        let expected =
            [100.0, 125.0, 150.0, 175.0, 200.0].map(|latency_ms| latency_ms + transfer_ms);
        assert_quartiles(schedules.iter().map(get_latency_ms), expected);
    }
}

#[tokio::test(start_paused = true)]
async fn other_latencies_are_log_uniform() {
    for method in [Method::Get, Method::Head, Method::List, Method::Delete, Method::Post] {
        let schedules = sample_schedules(Profile::Reference, method, 0);
        assert_quartiles(schedules.iter().map(get_latency_ms), [20.0, 35.6, 63.2, 112.5, 200.0]);
    }
}

#[tokio::test(start_paused = true)]
async fn zonal_latency_is_log_normal_with_some_slow_requests() {
    for (method, size_bytes, median_ms, fixed_ms) in [
        (Method::Put, 0, 6.0, 1.5),
        (Method::Put, 3_000_000, 6.0, 11.5),
        (Method::Head, 0, 3.8, 1.5),
        (Method::List, 0, 10.0, 1.5),
    ] {
        let schedules = sample_schedules(Profile::Zonal, method, size_bytes);
        let count_below = |latency_ms: f64| {
            schedules
                .iter()
                .filter(|schedule| get_latency_ms(schedule) < fixed_ms + latency_ms)
                .count()
        };
        let limits_ms = [median_ms, median_ms * 0.1f64.exp(), 20.0, 120.0];
        let counts = limits_ms.map(count_below);
        assert!(
            matches!(counts, [49_000..50_000, 82_800..83_800, 98_880..99_120, SAMPLE_COUNT]),
            "{counts:?} of {method:?} are below {limits_ms:?} ms"
        );
    }
    assert_eq!(count_admitted(&Injector::new(Profile::Zonal, 1), Method::Put, "1-a/0"), 6000);
}

#[tokio::test(start_paused = true)]
async fn unreachable_bucket_holds_even_a_throttled_request_for_a_minute() {
    let injector = Injector::new(Profile::Reference, 1);
    count_admitted(&injector, Method::Put, "a");
    injector.set_faults(vec![serde_json::from_str(r#"{"action": "unreachable"}"#).unwrap()]);
    let schedule = injector.schedule_request(Method::Put, &["a"], 0);
    assert_eq!(schedule.outcome, Outcome::RequestDropped);
    assert!((60_100.0..60_200.0).contains(&get_latency_ms(&schedule)));
}

#[tokio::test(start_paused = true)]
async fn effect_is_uniform_within_the_latency() {
    let fractions =
        sample_schedules(Profile::Reference, Method::Put, 0).into_iter().map(|schedule| {
            (schedule.effect_time - Instant::now()).as_secs_f64() * 1e3 / get_latency_ms(&schedule)
        });
    assert_quartiles(fractions, [0.0, 0.25, 0.5, 0.75, 1.0]);
}

#[tokio::test(start_paused = true)]
async fn only_degraded_has_slow_failed_and_lost_requests() {
    let count_anomalies = |profile| {
        let schedules = sample_schedules(profile, Method::Get, 0);
        let count_outcome =
            |outcome| schedules.iter().filter(|schedule| schedule.outcome == outcome).count();
        let slow_count =
            schedules.iter().map(get_latency_ms).filter(|ms| (500.0..3000.0).contains(ms)).count();
        (slow_count, count_outcome(Outcome::Failed), count_outcome(Outcome::ResponseDropped))
    };
    assert_eq!(count_anomalies(Profile::Reference), (0, 0, 0));
    let counts = count_anomalies(Profile::Degraded);
    assert!(matches!(counts, (880..1120, 880..1120, 65..135)), "{counts:?} of {SAMPLE_COUNT}");
}

#[tokio::test(start_paused = true)]
async fn reference_limits_each_prefix_per_second() {
    let injector = Injector::new(Profile::Reference, 1);
    assert_eq!(count_admitted(&injector, Method::Put, "log/1/a"), 3500);
    assert_eq!(count_admitted(&injector, Method::Delete, "log/1/b"), 0);
    assert_eq!(count_admitted(&injector, Method::Get, "log/1/a"), 5500);
    assert_eq!(count_admitted(&injector, Method::List, "log/1/"), 0);
    assert_eq!(count_admitted(&injector, Method::Put, "log/2/a"), 3500);
    tokio::time::advance(Duration::from_secs(1)).await;
    assert_eq!(count_admitted(&injector, Method::Put, "log/1/a"), 3500);
}

#[tokio::test(start_paused = true)]
async fn single_prefix_limits_the_whole_bucket() {
    let injector = Injector::new(Profile::SinglePrefix, 1);
    assert_eq!(count_admitted(&injector, Method::Get, "log/1/a"), 5500);
    assert_eq!(count_admitted(&injector, Method::Get, "index/2/b"), 0);
}

#[tokio::test(start_paused = true)]
async fn instant_has_no_latency_or_limit() {
    let injector = Injector::new(Profile::Instant, 1);
    assert_eq!(count_admitted(&injector, Method::Put, "log/1/a"), 6000);
    assert_eq!(get_latency_ms(&injector.schedule_request(Method::Put, &["a"], 1 << 30)), 0.0);
}

#[tokio::test(start_paused = true)]
async fn delayed_request_runs_its_effect_and_responds_on_schedule() {
    let injector = Injector::new(Profile::Reference, 1);
    let fault: Fault = serde_json::from_str(r#"{"action": "delay", "delay_ms": 5000}"#).unwrap();
    injector.set_faults(vec![fault]);
    let start_time = Instant::now();
    let schedule = injector.schedule_request(Method::Put, &["a"], 0);
    let effect_time = schedule.run_effect(async { Ok(Instant::now()) }).await.unwrap();
    assert!(effect_time >= start_time + Duration::from_secs(5));
    // Timers round up to a millisecond.
    assert!(effect_time - schedule.effect_time <= Duration::from_millis(1));
    assert!((5100..=5201).contains(&start_time.elapsed().as_millis()));
}
