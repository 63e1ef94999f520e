//! The raw results of a run, which merge across threads and machines without loss.

mod causes;
mod file;

use std::borrow::Cow;
use std::collections::BTreeMap;

use causes::FailureCauses;
use hdrhistogram::Histogram;
use serde::{Deserialize, Serialize};

use crate::clock::SECOND_US;
use crate::cluster::{ClusterMeasurement, FaultEvent};
use crate::dataset::Activity;
use crate::workload::{TenantGroup, Workload};

/// The resolution of the time until recovery.
const SLOT_US: u64 = 10_000;
const SLOT_COUNT: usize = (SECOND_US / SLOT_US) as usize;
/// An outage may begin this long after its fault: a lease still holds, or a process drains.
const RECOVERY_WINDOW_SLOT_COUNT: usize = 2 * SLOT_COUNT;
/// The number of violations that are described. All are counted.
const MAX_DESCRIPTION_COUNT: usize = 20;

/// An index into [`MetricNames`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Metric(pub u16);

impl Metric {
    /// From a request's scheduled time until it is given to the client.
    pub const GENERATOR_LAG: Self = Self(0);
    /// From a write's scheduled time until a live watch receives it.
    pub const WATCH_DELIVERY: Self = Self(1);
    /// From a write's acknowledgement until a live watch receives it; 0 if the event is first.
    pub const WATCH_AFTER_ACK: Self = Self(2);
    /// Like `WATCH_DELIVERY`, for slow watches and those that are catching up.
    pub const WATCH_BACKLOG: Self = Self(3);
    /// Until a watch's first batch. A watch that ends with an error is a failure.
    pub const WATCH_OPEN: Self = Self(4);
    /// Until a watch that started in the past has every change acknowledged before it opened.
    pub const WATCH_CATCH_UP: Self = Self(5);
    /// A request of the load phase, which is counted but not timed.
    pub const LOAD: Self = Self(u16::MAX);

    /// Returns whether the workload named it.
    pub fn is_request(self) -> bool {
        self.0 > Self::WATCH_CATCH_UP.0
    }

    /// Returns whether it has results throughout a run, so that its seconds can be compared.
    pub fn is_continuous(self) -> bool {
        self.is_request() || self == Self::WATCH_DELIVERY
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct MetricNames(pub Vec<String>);

impl Default for MetricNames {
    fn default() -> Self {
        let names = [
            "generator_lag",
            "watch_delivery",
            "watch_after_ack",
            "watch_backlog",
            "watch_open",
            "watch_catch_up",
        ];
        Self(names.map(String::from).into())
    }
}

impl MetricNames {
    pub fn find_metric(&self, name: &str) -> Option<Metric> {
        self.0.iter().position(|other| other == name).map(|index| Metric(index as u16))
    }

    pub fn get_name(&self, metric: Metric) -> &str {
        if metric == Metric::LOAD { "load" } else { &self.0[usize::from(metric.0)] }
    }

    pub fn register_name(&mut self, name: &str) -> Metric {
        self.find_metric(name).unwrap_or_else(|| {
            self.0.push(name.into());
            Metric(self.0.len() as u16 - 1)
        })
    }

    /// Returns the metrics of the system under test, requests first.
    pub fn list_operations(&self) -> impl Iterator<Item = (Metric, &str)> {
        let fixed_count = usize::from(Metric::WATCH_CATCH_UP.0) + 1;
        let indexes = (fixed_count..self.0.len()).chain(1..fixed_count);
        indexes.map(|index| (Metric(index as u16), self.0[index].as_str()))
    }
}

/// Microseconds, to within 1%. A percentile is rounded up.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(from = "Bins", into = "Bins")]
pub struct Latencies(pub Histogram<u32>);

impl Default for Latencies {
    fn default() -> Self {
        Self(Histogram::new(2).expect("2 is a valid number of significant digits"))
    }
}

/// The bins of a histogram that are not empty. Most of these numbers take one byte.
#[derive(Serialize, Deserialize)]
struct Bins {
    /// Each bin's highest latency, less that of the previous bin.
    steps_us: Vec<u64>,
    counts: Vec<u32>,
}

impl From<Bins> for Latencies {
    fn from(bins: Bins) -> Self {
        let (mut latencies, mut latency_us) = (Self::default(), 0_u64);
        for (step_us, count) in bins.steps_us.into_iter().zip(bins.counts) {
            latency_us = latency_us.saturating_add(step_us);
            latencies.record_latency(latency_us, count);
        }
        latencies
    }
}

impl From<Latencies> for Bins {
    fn from(latencies: Latencies) -> Self {
        let mut previous_us = 0;
        let bins = latencies.0.iter_recorded().map(|bin| {
            let latency_us = bin.value_iterated_to();
            (latency_us - std::mem::replace(&mut previous_us, latency_us), bin.count_at_value())
        });
        let (steps_us, counts) = bins.unzip();
        Self { steps_us, counts }
    }
}

impl Latencies {
    fn record_latency(&mut self, latency_us: u64, count: u32) {
        self.0.record_n(latency_us.min(1 << 40), count).expect("the histogram resizes itself");
    }

    pub fn get_quantile_ms(&self, quantile: f64) -> f64 {
        self.0.value_at_quantile(quantile) as f64 / 1e3
    }
}

/// The results of some operations.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Totals {
    /// Of the successes.
    pub latencies: Latencies,
    /// By error code.
    pub failure_counts: BTreeMap<Cow<'static, str>, u64>,
    /// The highest scheduled time of a failure.
    pub last_failure_us: Option<u64>,
    /// Of the values written or received.
    pub size_bytes: u64,
}

impl Totals {
    fn merge_from(&mut self, other: &Self) {
        self.latencies.0.add(&other.latencies.0).expect("the histogram resizes itself");
        self.size_bytes += other.size_bytes;
        self.last_failure_us = self.last_failure_us.max(other.last_failure_us);
        for (code, count) in &other.failure_counts {
            *self.failure_counts.entry(code.clone()).or_default() += count;
        }
    }

    pub fn count_successes(&self) -> u64 {
        self.latencies.0.len()
    }

    pub fn count_failures(&self) -> u64 {
        self.failure_counts.values().sum()
    }

    pub fn is_empty(&self) -> bool {
        self.count_successes() == 0 && self.failure_counts.is_empty()
    }

    pub fn get_success_ratio(&self) -> f64 {
        let success_count = self.count_successes();
        success_count as f64 / (success_count + self.count_failures()).max(1) as f64
    }
}

/// The operations of one metric that were scheduled in one second.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Interval {
    /// By [`Activity`].
    totals: [Totals; 3],
    /// By the slot of the scheduled time, the milliseconds from its start until the earliest success.
    first_success_ms: Vec<u32>,
}

impl Default for Interval {
    fn default() -> Self {
        Self { totals: Default::default(), first_success_ms: vec![u32::MAX; SLOT_COUNT] }
    }
}

/// Which operation a result belongs to.
#[derive(Clone, Copy)]
pub struct Origin {
    pub metric: Metric,
    pub activity: Activity,
    /// The offset from the start of the run.
    pub scheduled_us: u64,
}

/// Results by the second of their scheduled time, then by metric.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Timeline {
    intervals: Vec<Vec<Option<Box<Interval>>>>,
    pub causes: FailureCauses,
}

impl Timeline {
    fn get_interval(&mut self, second: usize, metric: usize) -> &mut Interval {
        if self.intervals.len() <= second {
            self.intervals.resize(second + 1, Vec::new());
        }
        let intervals = &mut self.intervals[second];
        if intervals.len() <= metric {
            intervals.resize(metric + 1, None);
        }
        intervals[metric].get_or_insert_default()
    }

    pub fn record_success(&mut self, origin: Origin, latency_us: u64, size_bytes: usize) {
        let Origin { metric, activity, scheduled_us } = origin;
        let interval = self.get_interval((scheduled_us / SECOND_US) as usize, metric.0.into());
        let totals = &mut interval.totals[activity as usize];
        totals.latencies.record_latency(latency_us, 1);
        totals.size_bytes += size_bytes as u64;
        let first_ms =
            &mut interval.first_success_ms[(scheduled_us % SECOND_US / SLOT_US) as usize];
        *first_ms = (*first_ms).min(((scheduled_us % SLOT_US + latency_us) / 1000) as u32);
    }

    pub fn record_failure(&mut self, origin: Origin, code: &'static str, message: &str) {
        self.causes.record_failure(origin, code, message);
        let Origin { metric, activity, scheduled_us } = origin;
        if metric == Metric::LOAD {
            return;
        }
        let interval = self.get_interval((scheduled_us / SECOND_US) as usize, metric.0.into());
        let totals = &mut interval.totals[activity as usize];
        *totals.failure_counts.entry(code.into()).or_default() += 1;
        totals.last_failure_us = totals.last_failure_us.max(Some(scheduled_us));
    }

    pub fn merge_from(&mut self, other: &Self) {
        self.causes.merge_from(&other.causes);
        for (second, intervals) in other.intervals.iter().enumerate() {
            for (metric, other) in intervals.iter().enumerate() {
                let Some(other) = other else { continue };
                let interval = self.get_interval(second, metric);
                interval.totals.iter_mut().zip(&other.totals).for_each(|(a, b)| a.merge_from(b));
                let times = interval.first_success_ms.iter_mut().zip(&other.first_success_ms);
                times.for_each(|(time_ms, &other_ms)| *time_ms = other_ms.min(*time_ms));
            }
        }
    }

    fn find_interval(&self, second: usize, metric: Metric) -> Option<&Interval> {
        self.intervals.get(second)?.get(usize::from(metric.0))?.as_deref()
    }

    /// Sums the operations that were scheduled in `seconds`.
    pub fn sum_totals(
        &self,
        metric: Metric,
        tenants: TenantGroup,
        seconds: std::ops::Range<usize>,
    ) -> Totals {
        let mut sum = Totals::default();
        let first_activity = match tenants {
            TenantGroup::All => Activity::Hot,
            TenantGroup::Others => Activity::Normal,
            TenantGroup::LeastActiveHalf => Activity::LeastActiveHalf,
        };
        (seconds.start..seconds.end.min(self.intervals.len()))
            .filter_map(|second| self.find_interval(second, metric))
            .flat_map(|interval| &interval.totals[first_activity as usize..])
            .for_each(|totals| sum.merge_from(totals));
        sum
    }

    /// Returns the totals of each of `seconds`.
    pub fn list_totals(
        &self,
        metric: Metric,
        tenants: TenantGroup,
        seconds: std::ops::Range<usize>,
    ) -> impl Iterator<Item = Totals> {
        seconds.map(move |second| self.sum_totals(metric, tenants, second..second + 1))
    }

    /// Returns the longest time, from any instant in the window after `fault_us`, until the first
    /// success of an operation scheduled after that instant. `None` means that there was none.
    pub fn find_recovery_ms(&self, metric: Metric, fault_us: u64) -> Option<u64> {
        let get_first_ms = |slot: usize| {
            let interval = self.find_interval(slot / SLOT_COUNT, metric)?;
            let time_ms = *interval.first_success_ms.get(slot % SLOT_COUNT)?;
            (time_ms != u32::MAX).then_some(slot as u64 * SLOT_US / 1000 + u64::from(time_ms))
        };
        let first_slot = fault_us.div_ceil(SLOT_US) as usize;
        let (mut earliest_ms, mut longest_ms) = (None, None);
        for slot in (first_slot..self.intervals.len() * SLOT_COUNT).rev() {
            earliest_ms = earliest_ms.into_iter().chain(get_first_ms(slot)).min();
            if slot < first_slot + RECOVERY_WINDOW_SLOT_COUNT {
                let start_us = if slot == first_slot { fault_us } else { slot as u64 * SLOT_US };
                longest_ms = longest_ms
                    .max(earliest_ms.map(|time_ms| time_ms.saturating_sub(start_us / 1000)));
            }
        }
        longest_ms
    }
}

/// The outcome of checking the answers.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Findings {
    /// Reads, rows, events and progress marks that were compared with the acknowledged writes.
    pub verified_count: u64,
    /// Those of which only the value was checked, because they are older than the model's window.
    pub unverified_count: u64,
    pub violation_counts: BTreeMap<String, u64>,
    pub violations: Vec<String>,
}

impl Findings {
    pub fn add_violation(&mut self, rule: impl ToString, tenant: &str, message: &str) {
        let rule = rule.to_string();
        if self.violations.len() < MAX_DESCRIPTION_COUNT {
            self.violations.push(format!("{rule}: tenant {tenant}: {message}"));
        }
        *self.violation_counts.entry(rule).or_default() += 1;
    }

    pub fn count_violations(&self) -> u64 {
        self.violation_counts.values().sum()
    }

    pub fn merge_from(&mut self, other: Self) {
        self.verified_count += other.verified_count;
        self.unverified_count += other.unverified_count;
        for (rule, count) in other.violation_counts {
            *self.violation_counts.entry(rule).or_default() += count;
        }
        self.violations.extend(other.violations);
        self.violations.truncate(MAX_DESCRIPTION_COUNT);
    }
}

/// What `logkv-check` covered.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct HistoryCoverage {
    pub tenant_count: u64,
    pub record_count: u64,
    /// Keys for which `porcupine-rs` finished its search.
    pub linearized_key_count: u64,
}

/// One generator process.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct GeneratorUsage {
    pub index: u16,
    pub seed: u64,
    pub thread_count: usize,
    pub load_duration_s: f64,
    pub load_request_count: u64,
    /// Of the process during the run, the client library's included.
    pub cpu_time_s: f64,
    /// The longest total time for which one thread was runnable but had no core.
    pub core_wait_time_s: f64,
    /// Excludes the replays and the history check, which have other threads.
    pub thread_cpu_times_s: Vec<f64>,
}

/// Everything that a report is computed from.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Measurement {
    pub workload: Workload,
    pub multiple: f64,
    /// Less than the workload's duration if the run was stopped.
    pub duration_s: f64,
    /// When the run began, by the clock of the first generator.
    pub start_unix_time_s: f64,
    pub generator_count: u16,
    pub generators: Vec<GeneratorUsage>,
    pub metric_names: MetricNames,
    /// The file stores it separately.
    #[serde(skip)]
    pub timeline: Timeline,
    pub findings: Findings,
    pub history: HistoryCoverage,
    /// Why the run cannot pass, whatever its figures.
    pub problems: Vec<String>,
    pub cluster: Option<ClusterMeasurement>,
    pub faults: Vec<FaultEvent>,
}

impl Measurement {
    /// Adds the measurement of another generator of the same run.
    pub fn merge_from(&mut self, other: Self) -> anyhow::Result<()> {
        anyhow::ensure!(
            (&self.workload, self.multiple, self.generator_count, &self.metric_names)
                == (&other.workload, other.multiple, other.generator_count, &other.metric_names),
            "its workload, --multiple or --generator-count differs from the first file's"
        );
        for usage in other.generators {
            let is_new = self.generators.iter().all(|known| known.index != usage.index);
            anyhow::ensure!(is_new, "generator {} is in two files", usage.index);
            self.generators.push(usage);
        }
        self.duration_s = self.duration_s.max(other.duration_s);
        self.timeline.merge_from(&other.timeline);
        self.findings.merge_from(other.findings);
        self.history.tenant_count += other.history.tenant_count;
        self.history.record_count += other.history.record_count;
        self.history.linearized_key_count += other.history.linearized_key_count;
        self.problems.extend(other.problems);
        self.cluster = self.cluster.take().or(other.cluster);
        self.faults.extend(other.faults);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn recovery_is_the_outage_even_if_it_begins_after_the_fault() {
        let (mut timeline, metric) = (Timeline::default(), Metric(9));
        for scheduled_us in (0..5 * SECOND_US).step_by(1000) {
            let is_blocked = (1_500_000..2_400_000).contains(&scheduled_us);
            let latency_us = if is_blocked { 2_400_000 - scheduled_us } else { 2000 };
            timeline.record_success(
                Origin { metric, activity: Activity::Normal, scheduled_us },
                latency_us,
                0,
            );
        }
        let times_ms =
            [1, 2, 3, 5].map(|second| timeline.find_recovery_ms(metric, second * SECOND_US));
        assert_eq!(times_ms, [Some(900), Some(400), Some(2), None]);
    }
}
