//! Compares a measurement with its workload's limits.

use std::time::Duration;

use serde::Serialize;

use crate::cluster::Sample;
use crate::measurement::{Measurement, Metric};
use crate::workload::{Limit, TenantGroup};

/// A quantity is level if its mean over the last quarter of the run exceeds that over the third
/// quarter by at most this fraction, or by at most its noise. Linear growth from zero gives 40%.
const MAX_GROWTH_RATIO: f64 = 0.1;

/// A name, the growth that is noise at any level, and the value in a sample.
type Quantity = (&'static str, f64, fn(&Sample) -> Option<u64>);

const LEVEL_QUANTITIES: [Quantity; 4] = [
    ("tail_record_count", 20_000.0, |sample| sample.tail_record_count),
    ("unmerged_delta_count", 8.0, |sample| sample.unmerged_delta_count),
    ("memory_bytes", 128e6, Sample::sum_memory_bytes),
    ("bucket_stored_bytes", 128e6, |sample| Some(sample.bucket?.stored_bytes)),
];

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Verdict {
    Met,
    Missed,
    /// The run is too short for the limit, or cannot observe the quantity.
    NotEvaluated,
}

#[derive(Clone, Copy, Debug, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Bound {
    Min(f64),
    Max(f64),
}

#[derive(Debug, Serialize)]
pub struct LimitResult {
    pub name: String,
    pub measured: Option<f64>,
    #[serde(flatten)]
    pub bound: Bound,
    pub verdict: Verdict,
}

impl LimitResult {
    fn new(name: String, measured: Option<f64>, bound: Bound) -> Self {
        let verdict = match (measured, bound) {
            (None, _) => Verdict::NotEvaluated,
            (Some(value), Bound::Min(min)) if value >= min => Verdict::Met,
            (Some(value), Bound::Max(max)) if value <= max => Verdict::Met,
            _ => Verdict::Missed,
        };
        Self { name, measured, bound, verdict }
    }

    pub fn is_missed(&self) -> bool {
        self.verdict == Verdict::Missed
    }
}

pub fn evaluate_limits(measurement: &Measurement) -> Vec<LimitResult> {
    let mut results = Vec::new();
    for limit in &measurement.workload.limits {
        for (metric, name) in measurement.metric_names.list_operations() {
            if limit.operation == name || limit.operation == "*" {
                for tenants in [TenantGroup::All, TenantGroup::LeastActiveHalf] {
                    evaluate_operation(measurement, limit, (metric, name), tenants, &mut results);
                }
                evaluate_recovery(measurement, limit, (metric, name), &mut results);
            }
        }
    }
    evaluate_cluster(measurement, &mut results);
    results
}

fn get_max_ms(duration: Duration) -> Bound {
    Bound::Max(duration.as_secs_f64() * 1e3)
}

fn evaluate_operation(
    measurement: &Measurement,
    limit: &Limit,
    (metric, name): (Metric, &str),
    tenants: TenantGroup,
    results: &mut Vec<LimitResult>,
) {
    if limit.tenants.is_some_and(|group| group != tenants) {
        return;
    }
    let seconds = limit.from.as_secs()..limit.until.map_or(u64::MAX, |until| until.as_secs());
    let totals = measurement.timeline.sum_totals(
        metric,
        tenants,
        seconds.start as usize..seconds.end as usize,
    );
    let mut scope =
        if tenants == TenantGroup::All { String::new() } else { ", least active half".into() };
    scope.extend((seconds.start > 0).then(|| format!(", from {} s", seconds.start)));
    scope.extend(limit.until.map(|_| format!(", until {} s", seconds.end)));
    let mut add_result = |figure: &str, measured: Option<f64>, bound| {
        results.push(LimitResult::new(format!("{name} {figure}{scope}"), measured, bound));
    };
    let duration_s = measurement.duration_s.min(seconds.end as f64) - seconds.start as f64;
    if let Some(rate_per_s) = limit.min_rate_per_s.filter(|_| tenants == TenantGroup::All) {
        let share = measurement.generators.len() as f64 / f64::from(measurement.generator_count);
        let measured = (duration_s > 0.0).then(|| totals.count_successes() as f64 / duration_s);
        add_result("rate_per_s", measured, Bound::Min(rate_per_s * measurement.multiple * share));
    }
    // A trace's limits name operations that it may not have, and a single tenant has no half.
    let is_expected = duration_s <= 0.0 && limit.operation != "*" && tenants == TenantGroup::All;
    if totals.is_empty() && !is_expected {
        return;
    }
    if let Some(ratio) = limit.min_success_ratio {
        let measured = (!totals.is_empty()).then(|| totals.get_success_ratio());
        add_result("success_ratio", measured, Bound::Min(ratio));
    }
    for (figure, quantile, latency) in
        [("p50_ms", 0.5, limit.p50), ("p99_ms", 0.99, limit.p99), ("max_ms", 1.0, limit.max)]
    {
        let measured = (!totals.is_empty()).then(|| match totals.count_successes() {
            0 => f64::INFINITY,
            _ => totals.latencies.get_quantile_ms(quantile),
        });
        latency.into_iter().for_each(|latency| add_result(figure, measured, get_max_ms(latency)));
    }
}

fn evaluate_recovery(
    measurement: &Measurement,
    limit: &Limit,
    (metric, name): (Metric, &str),
    results: &mut Vec<LimitResult>,
) {
    let period = limit.from..limit.until.unwrap_or(Duration::MAX);
    let mut times_ms: Vec<f64> = (measurement.faults.iter())
        .filter(|event| period.contains(&Duration::from_micros(event.offset_us)))
        .map(|event| measurement.timeline.find_recovery_ms(metric, event.offset_us))
        .map(|time_ms| time_ms.map_or(f64::INFINITY, |time_ms| time_ms as f64))
        .collect();
    times_ms.sort_by(f64::total_cmp);
    for (figure, measured, duration) in [
        ("median_recovery_ms", times_ms.get(times_ms.len() / 2), limit.median_recovery),
        ("max_recovery_ms", times_ms.last(), limit.max_recovery),
    ] {
        let name = format!("{name} {figure}");
        results.extend(
            duration
                .map(|duration| LimitResult::new(name, measured.copied(), get_max_ms(duration))),
        );
    }
}

fn evaluate_cluster(measurement: &Measurement, results: &mut Vec<LimitResult>) {
    let limits = &measurement.workload.cluster_limits;
    let samples = measurement.cluster.as_ref().map_or(&[][..], |cluster| &cluster.samples);
    if let Some(min_duration) = limits.level_after {
        let is_long = measurement.duration_s >= min_duration.as_secs_f64();
        let samples = if is_long { samples } else { &[] };
        results.extend(LEVEL_QUANTITIES.map(|quantity| evaluate_level(samples, quantity)));
    }
    let first_fault_us = measurement.faults.iter().map(|event| event.offset_us).min().unwrap_or(0);
    let earlier_samples = &samples[..samples.len().min((first_fault_us / 1_000_000) as usize)];
    let first = earlier_samples.iter().rev().find_map(|sample| sample.bucket).unwrap_or_default();
    let last = samples.iter().rev().find_map(|sample| sample.bucket);
    let max_tail_count = samples.iter().filter_map(|sample| sample.tail_record_count).max();
    let throttled_ratio = last.map(|last| {
        (last.throttled_count - first.throttled_count) as f64
            / (last.request_count - first.request_count).max(1) as f64
    });
    let read_count = last.map(|last| last.count_reads() - first.count_reads());
    let convert = |count: Option<u64>| count.map(|count| count as f64);
    for (name, measured, max) in [
        (
            "highest tail_record_count",
            convert(max_tail_count),
            convert(limits.max_tail_record_count),
        ),
        ("bucket_read_count", convert(read_count), convert(limits.max_bucket_read_count)),
        ("bucket_throttled_ratio", throttled_ratio, limits.max_throttled_ratio),
    ] {
        results.extend(max.map(|max| LimitResult::new(name.into(), measured, Bound::Max(max))));
    }
}

fn evaluate_level(samples: &[Sample], (name, noise, get_value): Quantity) -> LimitResult {
    let compute_mean = |quarter: usize| {
        let samples = &samples[samples.len() * quarter / 4..samples.len() * (quarter + 1) / 4];
        let values: Vec<u64> = samples.iter().filter_map(get_value).collect();
        (!values.is_empty()).then(|| values.iter().sum::<u64>() as f64 / values.len() as f64)
    };
    let earlier = compute_mean(2);
    let max = earlier.map_or(0.0, |mean| mean + noise.max(mean * MAX_GROWTH_RATIO));
    LimitResult::new(format!("level {name}"), earlier.and(compute_mean(3)), Bound::Max(max))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn evaluate_tail(get_count: fn(u64) -> u64) -> Verdict {
        let create_sample =
            |second| Sample { tail_record_count: Some(get_count(second)), ..Default::default() };
        evaluate_level(&(0..120).map(create_sample).collect::<Vec<_>>(), LEVEL_QUANTITIES[0])
            .verdict
    }

    #[test]
    fn growth_is_missed_and_oscillation_is_level() {
        assert_eq!(evaluate_tail(|second| 300_000 + second * 3000), Verdict::Missed);
        assert_eq!(evaluate_tail(|second| 100_000 + second % 7 * 100_000), Verdict::Met);
        assert_eq!(evaluate_tail(|second| second.min(55) * 10_000), Verdict::Met);
    }
}
