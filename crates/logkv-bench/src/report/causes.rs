//! The failures of a run by their cause.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use serde::Serialize;

use crate::measurement::{Measurement, Metric};

/// docs/benchmarks.md defines the fields.
#[derive(Default, Serialize)]
pub(super) struct CauseReport {
    pub cause: String,
    pub example: String,
    pub count: u64,
    pub count_by_operation: BTreeMap<String, u64>,
    pub count_by_second: BTreeMap<u64, u64>,
}

impl Measurement {
    /// Returns the most frequent cause first.
    pub(super) fn report_causes(&self) -> Vec<CauseReport> {
        let mut reports = Vec::new();
        for (cause, failures) in &self.timeline.causes.0 {
            let (cause, example) = (cause.clone(), failures.example.clone());
            let mut report = CauseReport { cause, example, ..Default::default() };
            for (&(metric, second), &count) in &failures.counts {
                let name = self.metric_names.get_name(metric);
                report.count += count;
                *report.count_by_operation.entry(name.into()).or_default() += count;
                if metric != Metric::LOAD {
                    *report.count_by_second.entry(second).or_default() += count;
                }
            }
            reports.push(report);
        }
        reports.sort_by_key(|report| Reverse(report.count));
        reports
    }
}
