//! Collects records, then checks the tenants in parallel.

use indexmap::IndexMap;
use rayon::prelude::*;

use crate::history::TenantHistory;
use crate::log::Log;
use crate::rules::{self, TenantCheck};
use crate::timeline::Timeline;
use crate::{InputError, Record, Report};

/// Collects a history, in any order.
#[derive(Default)]
pub struct Checker {
    tenants: IndexMap<String, TenantHistory>,
    record_count: u64,
}

impl Checker {
    /// Adds `record`. Messages refer to it as `line`.
    pub fn add_record(&mut self, line: u64, mut record: Record) -> Result<(), InputError> {
        self.record_count += 1;
        let history = self.tenants.entry(std::mem::take(&mut record.tenant)).or_default();
        history.add_record(line, record).map_err(|message| InputError::Malformed { line, message })
    }

    /// Checks every rule.
    pub fn into_report(mut self) -> Report {
        self.tenants.values_mut().for_each(TenantHistory::expand_deletions);
        let histories: Vec<_> = self.tenants.iter().collect();
        let timeline = Timeline::build(self.tenants.values());
        let logs: Vec<Log> = histories.par_iter().map(|(_, history)| Log::build(history)).collect();
        let checks: Vec<_> = (histories.iter().zip(&logs))
            .map(|(&(tenant, history), log)| TenantCheck::new(tenant, history, log, &timeline))
            .collect();
        let txid_report = rules::check_txid_uniqueness(&checks);
        let tenant_reports = checks.into_par_iter().map(TenantCheck::check_rules);
        let mut report =
            tenant_reports.reduce(Report::default, Report::merge_with).merge_with(txid_report);
        report.record_count = self.record_count;
        report.tenant_count = self.tenants.len() as u64;
        if self.record_count == 0 {
            report.incomplete.push("the history has no records".into());
        }
        report.passed = report.violation_count == 0 && report.incomplete.is_empty();
        report
    }
}

/// Checks a history in memory. Messages refer to a record by its position, from 1.
pub fn check_records(records: impl IntoIterator<Item = Record>) -> Result<Report, InputError> {
    let mut checker = Checker::default();
    for (line, record) in (1..).zip(records) {
        checker.add_record(line, record)?;
    }
    Ok(checker.into_report())
}
