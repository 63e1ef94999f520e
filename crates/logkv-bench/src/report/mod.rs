//! The report of a run.

mod causes;
mod disk;
mod faults;
mod limits;
mod normal;
mod phases;
mod resources;
mod summary;
#[cfg(test)]
mod tests;

use std::borrow::Cow;
use std::collections::BTreeMap;

use causes::CauseReport;
use faults::FaultReport;
use limits::{LimitResult, Verdict};
use normal::Baseline;
use phases::PhaseReport;
use resources::{ClusterReport, GeneratorReport};
use serde::Serialize;

use crate::measurement::{Findings, HistoryCoverage, Measurement, Metric, Totals};
use crate::workload::{TenantGroup, Workload};

/// The report of a run. It serializes to the JSON report and displays as the summary.
#[derive(Serialize)]
pub struct Report {
    /// Whether there is no violation, no problem and no missed limit.
    pub passed: bool,
    verdict: RunVerdict,
    /// The answers that broke a guarantee. One in a sampled tenant may be counted twice.
    pub violation_count: u64,
    multiple: f64,
    start_unix_time_s: f64,
    duration_s: f64,
    /// Why the run cannot pass, whatever its figures.
    problems: Vec<String>,
    /// Of requests, without watch events.
    total_rate_per_s: f64,
    operations: BTreeMap<String, OperationReport>,
    failure_causes: Vec<CauseReport>,
    abnormal_seconds: Vec<u64>,
    limits: Vec<LimitResult>,
    checks: Findings,
    history: HistoryCoverage,
    faults: Vec<FaultReport>,
    generator: GeneratorReport,
    cluster: Option<ClusterReport>,
    phases: Vec<PhaseReport>,
    /// By operation, one element for each second of the scheduled times.
    series: BTreeMap<String, Series>,
    /// With the command line's replacements.
    workload: Workload,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
enum RunVerdict {
    /// Every limit was evaluated and met.
    Passed,
    PassedWithUnevaluatedLimits,
    Failed,
}

#[derive(PartialEq, Serialize)]
struct Figures {
    /// Of the successes, as the latencies are.
    rate_per_s: f64,
    success_count: u64,
    success_ratio: f64,
    failure_counts: BTreeMap<Cow<'static, str>, u64>,
    bytes_per_s: f64,
    p50_ms: f64,
    p90_ms: f64,
    p99_ms: f64,
    p999_ms: f64,
    max_ms: f64,
}

impl Figures {
    fn from_totals(totals: Totals, duration_s: f64) -> Self {
        Self {
            rate_per_s: totals.count_successes() as f64 / duration_s,
            success_count: totals.count_successes(),
            success_ratio: totals.get_success_ratio(),
            bytes_per_s: totals.size_bytes as f64 / duration_s,
            p50_ms: totals.latencies.get_quantile_ms(0.5),
            p90_ms: totals.latencies.get_quantile_ms(0.9),
            p99_ms: totals.latencies.get_quantile_ms(0.99),
            p999_ms: totals.latencies.get_quantile_ms(0.999),
            max_ms: totals.latencies.get_quantile_ms(1.0),
            failure_counts: totals.failure_counts,
        }
    }
}

#[derive(Serialize)]
struct OperationReport {
    #[serde(flatten)]
    all: Figures,
    /// Absent unless a hot tenant had this operation too.
    #[serde(skip_serializing_if = "Option::is_none")]
    others: Option<Figures>,
    least_active_half: Option<Figures>,
}

#[derive(Default, Serialize)]
struct Series {
    success_count: Vec<u64>,
    failure_count: Vec<u64>,
    p50_ms: Vec<f64>,
    p99_ms: Vec<f64>,
    p999_ms: Vec<f64>,
}

impl Measurement {
    fn count_seconds(&self) -> usize {
        self.duration_s.ceil() as usize
    }

    fn compute_figures(&self, metric: Metric, tenants: TenantGroup) -> Option<Figures> {
        let totals = self.timeline.sum_totals(metric, tenants, 0..usize::MAX);
        (!totals.is_empty()).then(|| Figures::from_totals(totals, self.duration_s))
    }

    fn compute_series(&self, metric: Metric) -> Series {
        let mut series = Series::default();
        for totals in self.timeline.list_totals(metric, TenantGroup::All, 0..self.count_seconds()) {
            series.success_count.push(totals.count_successes());
            series.failure_count.push(totals.count_failures());
            series.p50_ms.push(totals.latencies.get_quantile_ms(0.5));
            series.p99_ms.push(totals.latencies.get_quantile_ms(0.99));
            series.p999_ms.push(totals.latencies.get_quantile_ms(0.999));
        }
        series
    }
}

impl Report {
    pub(crate) fn build(measurement: &Measurement) -> Self {
        let (mut operations, mut series) = (BTreeMap::new(), BTreeMap::new());
        let mut total_rate_per_s = 0.0;
        for (metric, name) in measurement.metric_names.list_operations() {
            let Some(all) = measurement.compute_figures(metric, TenantGroup::All) else { continue };
            let least_active_half =
                measurement.compute_figures(metric, TenantGroup::LeastActiveHalf);
            total_rate_per_s += if metric.is_request() { all.rate_per_s } else { 0.0 };
            let others = (measurement.compute_figures(metric, TenantGroup::Others))
                .filter(|others| *others != all);
            operations.insert(name.to_owned(), OperationReport { all, others, least_active_half });
            series.insert(name.to_owned(), measurement.compute_series(metric));
        }
        series.insert("generator_lag".into(), measurement.compute_series(Metric::GENERATOR_LAG));
        let limits = limits::evaluate_limits(measurement);
        let violation_count = measurement.findings.count_violations();
        let mut problems = measurement.problems.clone();
        if operations.is_empty() {
            problems.push("the run had no operation".into());
        }
        let has_limit = |verdict| limits.iter().any(|limit| limit.verdict == verdict);
        let verdict = if violation_count > 0 || !problems.is_empty() || has_limit(Verdict::Missed) {
            RunVerdict::Failed
        } else if has_limit(Verdict::NotEvaluated) {
            RunVerdict::PassedWithUnevaluatedLimits
        } else {
            RunVerdict::Passed
        };
        let metrics: Vec<_> = (measurement.metric_names.list_operations())
            .filter(|(_, name)| operations.contains_key(*name))
            .collect();
        let continuous_metrics =
            metrics.iter().map(|(metric, _)| *metric).filter(|metric| metric.is_continuous());
        let baseline = Baseline::new(measurement, continuous_metrics);
        Self {
            passed: verdict != RunVerdict::Failed,
            verdict,
            violation_count,
            multiple: measurement.multiple,
            start_unix_time_s: measurement.start_unix_time_s,
            duration_s: measurement.duration_s,
            problems,
            total_rate_per_s,
            faults: measurement
                .faults
                .iter()
                .map(|event| measurement.report_fault(event, &metrics, &baseline))
                .collect(),
            operations,
            failure_causes: measurement.report_causes(),
            abnormal_seconds: baseline.list_abnormal_seconds(),
            limits,
            checks: measurement.findings.clone(),
            history: measurement.history.clone(),
            generator: GeneratorReport::from_measurement(measurement),
            cluster: (measurement.cluster.as_ref()).map(|cluster| {
                ClusterReport::from_measurement(cluster, &measurement.workload, total_rate_per_s)
            }),
            phases: measurement.report_phases(),
            series,
            workload: measurement.workload.clone(),
        }
    }
}
