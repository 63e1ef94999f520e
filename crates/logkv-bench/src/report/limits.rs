//! Compares a measurement with its workload's limits.

use std::ops::Range;
use std::time::Duration;

use serde::Serialize;

use super::normal::Baseline;
use crate::clock::SECOND_US;
use crate::cluster::Sample;
use crate::measurement::{Measurement, Metric, Totals};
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
    /// The second that `measured` is of, if the limit applies to each.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub worst_second: Option<usize>,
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
        Self { name, measured, worst_second: None, bound, verdict }
    }
}

pub fn evaluate_limits(measurement: &Measurement) -> Vec<LimitResult> {
    let mut results = Vec::new();
    for limit in &measurement.workload.limits {
        let operations: Vec<_> = (measurement.metric_names.list_operations())
            .filter(|(_, name)| limit.operation == *name || limit.operation == "*")
            .collect();
        for period in list_periods(measurement, limit) {
            results.extend(evaluate_period(measurement, limit, &operations, &period));
        }
        for operation in operations {
            evaluate_recovery(measurement, limit, operation, &mut results);
        }
    }
    evaluate_cluster(measurement, &mut results);
    results
}

fn get_max_ms(duration: Duration) -> Bound {
    Bound::Max(duration.as_secs_f64() * 1e3)
}

/// The seconds of the run that a limit applies to.
struct Period {
    seconds: Range<usize>,
    /// The end of the results' names.
    description: String,
}

fn list_periods(measurement: &Measurement, limit: &Limit) -> Vec<Period> {
    let start = limit.from.as_secs() as usize;
    let end = limit.until.map(|until| until.as_secs() as usize);
    let mut description = String::from_iter((start > 0).then(|| format!(", from {start} s")));
    description.extend(end.map(|end| format!(", until {end} s")));
    description.extend(limit.every_second.then_some(", every second"));
    let end = end.unwrap_or(usize::MAX).min(measurement.count_seconds());
    let Some(delay) = limit.after_fault else {
        return vec![Period { seconds: start..end, description }];
    };
    description += &format!(", from {} s after", delay.as_secs_f64());
    let mut periods = Vec::new();
    for event in &measurement.faults {
        let select_seconds = |delay| {
            let seconds = measurement.select_seconds_after(event, delay);
            seconds.start.max(start)..seconds.end.min(end)
        };
        // Overlapping faults are one outage, which ends with the last of them.
        if !select_seconds(Duration::ZERO).is_empty() {
            let description =
                format!("{description} the fault at {} s", event.offset_us / SECOND_US);
            periods.push(Period { seconds: select_seconds(delay), description });
        }
    }
    if periods.is_empty() {
        periods.push(Period { seconds: 0..0, description: description + " a fault" });
    }
    periods
}

/// A limit covers operations and groups that a run need not have: `*` names every operation, and a
/// single tenant has no least active half. So it is not evaluated only if it measured none of them.
fn evaluate_period(
    measurement: &Measurement,
    limit: &Limit,
    operations: &[(Metric, &str)],
    period: &Period,
) -> Vec<LimitResult> {
    let default_groups = vec![TenantGroup::All, TenantGroup::LeastActiveHalf];
    let groups = limit.tenants.map_or(default_groups, |group| vec![group]);
    let mut results = Vec::new();
    for (figure_name, figure, bound) in list_bounds(measurement, limit) {
        let create_result = |name: &str, tenants, value: Option<(usize, f64)>| {
            let group_name = match tenants {
                TenantGroup::All => "",
                TenantGroup::Others => ", other tenants",
                TenantGroup::LeastActiveHalf => ", least active half",
            };
            let name = format!("{name} {figure_name}{group_name}{}", period.description);
            let (second, measured) = value.unzip();
            let worst_second = second.filter(|_| limit.every_second);
            LimitResult { worst_second, ..LimitResult::new(name, measured, bound) }
        };
        let first_index = results.len();
        let groups = if figure == Figure::Rate { &groups[..1] } else { &groups[..] };
        for (&(metric, name), &tenants) in itertools::iproduct!(operations, groups) {
            let length = if limit.every_second { 1 } else { period.seconds.len().max(1) };
            let values = period.seconds.clone().step_by(length).filter_map(|start| {
                let totals =
                    measurement.timeline.sum_totals(metric, tenants, start..start + length);
                let duration_s = (measurement.duration_s - start as f64).min(length as f64);
                Some((start, figure.measure_totals(&totals, duration_s)?))
            });
            let worst = match bound {
                Bound::Min(_) => values.min_by(|left, right| left.1.total_cmp(&right.1)),
                Bound::Max(_) => values.max_by(|left, right| left.1.total_cmp(&right.1)),
            };
            results.extend(worst.map(|_| create_result(name, tenants, worst)));
        }
        if results.len() == first_index && !limit.optional {
            results.push(create_result(&limit.operation, groups[0], None));
        }
    }
    results
}

#[derive(Clone, Copy, PartialEq)]
enum Figure {
    Rate,
    SuccessRatio,
    Latency { quantile: f64 },
}

impl Figure {
    fn measure_totals(self, totals: &Totals, duration_s: f64) -> Option<f64> {
        match self {
            Self::Rate => Some(totals.count_successes() as f64 / duration_s),
            _ if totals.is_empty() => None,
            Self::SuccessRatio => Some(totals.get_success_ratio()),
            Self::Latency { .. } if totals.count_successes() == 0 => Some(f64::INFINITY),
            Self::Latency { quantile } => Some(totals.latencies.get_quantile_ms(quantile)),
        }
    }
}

fn list_bounds(
    measurement: &Measurement,
    limit: &Limit,
) -> impl Iterator<Item = (&'static str, Figure, Bound)> {
    let share = measurement.generators.len() as f64 / f64::from(measurement.generator_count);
    let rate_per_s = limit.min_rate_per_s.map(|rate| rate * measurement.multiple * share);
    let bounds = [
        ("rate_per_s", Figure::Rate, rate_per_s.map(Bound::Min)),
        ("success_ratio", Figure::SuccessRatio, limit.min_success_ratio.map(Bound::Min)),
        ("p50_ms", Figure::Latency { quantile: 0.5 }, limit.p50.map(get_max_ms)),
        ("p99_ms", Figure::Latency { quantile: 0.99 }, limit.p99.map(get_max_ms)),
        ("max_ms", Figure::Latency { quantile: 1.0 }, limit.max.map(get_max_ms)),
    ];
    bounds.into_iter().filter_map(|(name, figure, bound)| Some((name, figure, bound?)))
}

fn evaluate_recovery(
    measurement: &Measurement,
    limit: &Limit,
    (metric, name): (Metric, &str),
    results: &mut Vec<LimitResult>,
) {
    let period = limit.from..limit.until.unwrap_or(Duration::MAX);
    let events = (measurement.faults.iter())
        .filter(|event| period.contains(&Duration::from_micros(event.offset_us)));
    if let Some(duration) = limit.normal_after.filter(|_| metric.is_continuous()) {
        let baseline = Baseline::new(measurement, [metric]);
        // Overlapping faults are one outage, which ends with the last of them.
        let time_ms = (events.clone())
            .filter(|event| !measurement.select_seconds_after(event, Duration::ZERO).is_empty())
            .map(|event| baseline.find_normal_ms(event).map_or(f64::INFINITY, |time| time as f64))
            .reduce(f64::max);
        let name = format!("{name} normal_after_ms, from {} s", limit.from.as_secs());
        results.push(LimitResult::new(name, time_ms, get_max_ms(duration)));
    }
    let mut times_ms: Vec<f64> = events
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
