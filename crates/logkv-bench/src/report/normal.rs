//! Decides when operations were normal: 99.9% succeeded, with at most twice the earlier p99.
//!
//! The earlier p99 is that of the [`BASELINE_SECOND_COUNT`] seconds before the first fault. Operations
//! are normal again from the first second that is normal both by itself and as the start of a period of
//! [`PERIOD_SECOND_COUNT`] seconds, so a short pause in an outage does not count as its end.

use std::ops::Range;

use itertools::Itertools;

use super::faults::get_first_affected_second;
use crate::clock::SECOND_US;
use crate::cluster::FaultEvent;
use crate::measurement::{Measurement, Metric};
use crate::workload::TenantGroup;

const MIN_SUCCESS_RATIO: f64 = 0.999;
const MAX_LATENCY_FACTOR: f64 = 2.0;
/// The p99 of fewer results is their maximum, and is not compared.
const MIN_LATENCY_COUNT: u64 = 100;
const BASELINE_SECOND_COUNT: usize = 30;
const PERIOD_SECOND_COUNT: usize = 10;
/// The next fault or the end of the run may shorten the period to this length.
const MIN_PERIOD_SECOND_COUNT: usize = 3;

/// The highest normal p99 of some operations, in milliseconds.
pub(super) struct Baseline<'a> {
    measurement: &'a Measurement,
    max_p99s_ms: Vec<(Metric, f64)>,
}

impl<'a> Baseline<'a> {
    /// Without a fault, an operation's earlier p99 is that of its median second.
    pub fn new(measurement: &'a Measurement, metrics: impl IntoIterator<Item = Metric>) -> Self {
        let timeline = &measurement.timeline;
        let fault_second = measurement.faults.iter().map(get_first_affected_second).min();
        let compute_max_p99_ms = |metric| {
            let periods = match fault_second {
                Some(end) => {
                    let seconds = end.saturating_sub(BASELINE_SECOND_COUNT)..end;
                    vec![timeline.sum_totals(metric, TenantGroup::All, seconds)]
                }
                None => {
                    let seconds = 0..measurement.count_seconds();
                    timeline.list_totals(metric, TenantGroup::All, seconds).collect()
                }
            };
            let p99s_ms = (periods.iter().filter(|totals| totals.count_successes() > 0))
                .map(|totals| totals.latencies.get_quantile_ms(0.99))
                .sorted_by(f64::total_cmp)
                .collect_vec();
            let p99_ms = p99s_ms.get(p99s_ms.len() / 2).unwrap_or(&f64::INFINITY);
            (metric, MAX_LATENCY_FACTOR * p99_ms)
        };
        Self { measurement, max_p99s_ms: metrics.into_iter().map(compute_max_p99_ms).collect() }
    }

    fn is_normal(&self, seconds: Range<usize>) -> bool {
        self.max_p99s_ms.iter().all(|&(metric, max_p99_ms)| {
            let timeline = &self.measurement.timeline;
            let totals = timeline.sum_totals(metric, TenantGroup::All, seconds.clone());
            let is_fast = totals.count_successes() < MIN_LATENCY_COUNT
                || totals.latencies.get_quantile_ms(0.99) <= max_p99_ms;
            totals.is_empty() || is_fast && totals.get_success_ratio() >= MIN_SUCCESS_RATIO
        })
    }

    /// Returns the time from the end of `event` until the operations were normal, or `None` if they
    /// were not before the next fault or the end of the run.
    pub fn find_normal_ms(&self, event: &FaultEvent) -> Option<u64> {
        let Range { start, end } = self.measurement.select_seconds_after(event, Default::default());
        let second =
            (start..(end + 1).saturating_sub(MIN_PERIOD_SECOND_COUNT)).find(|&second| {
                self.is_normal(second..second + 1)
                    && self.is_normal(second..end.min(second + PERIOD_SECOND_COUNT))
            })?;
        Some((second as u64 * SECOND_US).saturating_sub(event.end_us) / 1000)
    }

    pub fn list_abnormal_seconds(&self) -> Vec<u64> {
        let seconds = 0..self.measurement.count_seconds();
        let seconds = seconds.filter(|&second| !self.is_normal(second..second + 1));
        seconds.map(|second| second as u64).collect()
    }
}
