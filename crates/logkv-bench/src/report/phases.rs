//! The cost of a request in each period in which the same operations and limits apply.

use std::collections::BTreeMap;
use std::ops::Range;

use itertools::Itertools;
use serde::Serialize;

use super::Figures;
use super::resources::{compute_mean, compute_ratio, compute_steal_cores};
use crate::cluster::Sample;
use crate::measurement::Measurement;
use crate::workload::TenantGroup;

/// docs/benchmarks.md defines the fields.
#[derive(Serialize)]
pub(super) struct PhaseReport {
    pub from_s: usize,
    pub until_s: usize,
    pub operations: BTreeMap<String, Figures>,
    pub requests_per_s: f64,
    pub disk_reads_per_request: Option<f64>,
    pub disk_read_bytes_per_request: Option<f64>,
    pub node_cpu_us_per_request: Option<f64>,
    pub steal_cores: Option<f64>,
}

impl Measurement {
    pub(super) fn report_phases(&self) -> Vec<PhaseReport> {
        let samples = self.cluster.as_ref().map_or(&[][..], |cluster| &cluster.samples);
        let periods = (self.workload.operations.iter().map(|group| (group.from, group.until)))
            .chain(self.workload.limits.iter().map(|limit| (limit.from, limit.until)));
        (periods.flat_map(|(from, until)| until.into_iter().chain([from])))
            .map(|time| samples.len().min(time.as_secs() as usize))
            .chain([0, samples.len()])
            .sorted()
            .dedup()
            .tuple_windows()
            .map(|(start, end)| self.report_phase(start..end, &samples[start..end]))
            .collect()
    }

    fn report_phase(&self, seconds: Range<usize>, samples: &[Sample]) -> PhaseReport {
        let mut operations = BTreeMap::new();
        for (metric, name) in self.metric_names.list_operations() {
            let totals = self.timeline.sum_totals(metric, TenantGroup::All, seconds.clone());
            if metric.is_request() && !totals.is_empty() {
                operations.insert(name.into(), Figures::from_totals(totals, seconds.len() as f64));
            }
        }
        let requests_per_s = operations.values().fold(0.0, |sum, each| sum + each.rate_per_s);
        let compute_cost = |get_count: fn(&Sample) -> Option<u64>| {
            compute_ratio(compute_mean(samples.iter().filter_map(get_count))?, requests_per_s)
        };
        PhaseReport {
            from_s: seconds.start,
            until_s: seconds.end,
            operations,
            requests_per_s,
            disk_reads_per_request: compute_cost(|sample| Some(sample.device_reads?.count)),
            disk_read_bytes_per_request: compute_cost(|sample| {
                Some(sample.get_node_usage()?.disk_read_bytes)
            }),
            node_cpu_us_per_request: compute_cost(|sample| {
                Some(sample.get_node_usage()?.cpu_time_ms * 1000)
            }),
            steal_cores: compute_steal_cores(samples),
        }
    }
}
