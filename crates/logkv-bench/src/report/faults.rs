//! The outage that each fault caused, and the failures and latency after its end.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use serde::Serialize;

use super::normal::Baseline;
use crate::clock::{SECOND_US, convert_to_us};
use crate::cluster::FaultEvent;
use crate::measurement::{Measurement, Metric, Totals};
use crate::workload::TenantGroup;

/// The seconds after a fault's end from which figures are reported.
const DELAYS_S: [u64; 5] = [0, 1, 3, 5, 10];

#[derive(Serialize)]
pub struct FaultReport {
    #[serde(flatten)]
    pub event: FaultEvent,
    /// By operation, the longest time without a success of a new request; null if none followed.
    pub recovery_ms: BTreeMap<String, Option<u64>>,
    /// From the fault's end until all operations were normal; null if they never were.
    pub normal_after_ms: Option<u64>,
    /// By operation. Empty if another fault, or the end of the run, follows at once.
    pub after_end: BTreeMap<String, RecoveryReport>,
}

/// The operations that were scheduled between a fault's end and the next fault.
#[derive(Debug, PartialEq, Serialize)]
pub struct RecoveryReport {
    /// From the fault's end until the scheduled time of the last failure; 0 if none followed it.
    pub last_failure_ms: u64,
    /// From the fault's end until the operation was normal; null if it never was.
    pub normal_latency_ms: Option<u64>,
    pub periods: Vec<RecoveryPeriod>,
}

/// Those of the operations that were scheduled at least `from_s` after the fault's end.
#[derive(Debug, PartialEq, Serialize)]
pub struct RecoveryPeriod {
    pub from_s: u64,
    pub failure_count: u64,
    pub p99_ms: f64,
    pub worst_second_p99_ms: f64,
}

/// Returns the first second whose requests may be in flight when `event` occurs.
pub(super) fn get_first_affected_second(event: &FaultEvent) -> usize {
    (event.offset_us / SECOND_US).saturating_sub(1) as usize
}

fn get_p99_ms(totals: &Totals) -> f64 {
    totals.latencies.get_quantile_ms(0.99)
}

impl Measurement {
    /// Returns the seconds from the one that contains the instant `delay` after the end of `event`,
    /// until another fault has an effect.
    pub(super) fn select_seconds_after(&self, event: &FaultEvent, delay: Duration) -> Range<usize> {
        let start = (event.end_us.saturating_add(convert_to_us(delay)) / SECOND_US) as usize;
        let later_events = self.faults.iter().filter(|other| other.end_us > event.end_us);
        start..later_events.map(get_first_affected_second).fold(self.count_seconds(), usize::min)
    }

    /// `operations` are those that the run had.
    pub(super) fn report_fault(
        &self,
        event: &FaultEvent,
        operations: &[(Metric, &str)],
        baseline: &Baseline<'_>,
    ) -> FaultReport {
        let (mut recovery_ms, mut after_end) = (BTreeMap::new(), BTreeMap::new());
        for &(metric, name) in operations {
            if metric.is_request() {
                let time_ms = self.timeline.find_recovery_ms(metric, event.offset_us);
                recovery_ms.insert(name.to_owned(), time_ms);
            }
            if metric.is_continuous() {
                let report = self.report_recovery(event, metric);
                after_end.extend(report.map(|report| (name.to_owned(), report)));
            }
        }
        let normal_after_ms = baseline.find_normal_ms(event);
        FaultReport { event: event.clone(), recovery_ms, normal_after_ms, after_end }
    }

    fn report_recovery(&self, event: &FaultEvent, metric: Metric) -> Option<RecoveryReport> {
        let sum_totals = |seconds| self.timeline.sum_totals(metric, TenantGroup::All, seconds);
        let list_totals = |seconds| self.timeline.list_totals(metric, TenantGroup::All, seconds);
        let get_delay_ms = |time_us: u64| time_us.saturating_sub(event.end_us) / 1000;
        let seconds = self.select_seconds_after(event, Duration::ZERO);
        let totals = Some(sum_totals(seconds)).filter(|totals| !totals.is_empty())?;
        let report_period = |from_s| {
            let seconds = self.select_seconds_after(event, Duration::from_secs(from_s));
            let totals = sum_totals(seconds.clone());
            let worst_ms = list_totals(seconds).map(|totals| get_p99_ms(&totals)).reduce(f64::max);
            Some(RecoveryPeriod {
                from_s,
                failure_count: totals.count_failures(),
                p99_ms: get_p99_ms(&totals),
                worst_second_p99_ms: worst_ms?,
            })
        };
        Some(RecoveryReport {
            last_failure_ms: totals.last_failure_us.map_or(0, get_delay_ms),
            normal_latency_ms: Baseline::new(self, [metric]).find_normal_ms(event),
            periods: DELAYS_S.into_iter().filter_map(report_period).collect(),
        })
    }
}
