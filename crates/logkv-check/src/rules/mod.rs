//! The rules, one module per kind of request.

mod adds;
mod conditions;
mod expiry;
mod lifecycle;
mod reads;
mod registers;
mod streams;
mod writes;

pub use writes::check_txid_uniqueness;

use crate::history::{Call, TenantHistory};
use crate::log::Log;
use crate::timeline::Timeline;
use crate::{Report, Rule};

/// The inputs and findings of one tenant's check.
pub struct TenantCheck<'a> {
    tenant: &'a str,
    history: &'a TenantHistory,
    log: &'a Log,
    timeline: &'a Timeline,
    /// Why a part of the history could not be checked.
    incomplete_reason: Option<String>,
    report: Report,
}

impl<'a> TenantCheck<'a> {
    pub fn new(
        tenant: &'a str,
        history: &'a TenantHistory,
        log: &'a Log,
        timeline: &'a Timeline,
    ) -> Self {
        let incomplete_reason = log.incomplete_reason.clone();
        Self { tenant, history, log, timeline, incomplete_reason, report: Report::default() }
    }

    pub fn check_rules(mut self) -> Report {
        self.check_writes();
        self.check_failed_conditions();
        self.check_gets();
        self.check_scans();
        self.check_streams();
        self.check_floors();
        self.check_registers();
        if let Some(reason) = &self.incomplete_reason {
            self.report.add_incomplete_tenant(self.tenant, reason);
        }
        self.report
    }

    fn add_violation(&mut self, line: u64, rule: Rule, message: String) {
        self.report.add_violation(self.tenant, line, rule, message);
    }

    /// Returns whether the log is known through `txid`, and marks the check incomplete if not.
    fn require_log_through(&mut self, line: u64, txid: u64) -> bool {
        let through_txid = self.log.through_txid;
        if txid > through_txid && self.incomplete_reason.is_none() {
            self.incomplete_reason = Some(format!(
                "the final replay ends at txid {through_txid}, but line {line} names txid {txid}"
            ));
        }
        txid <= through_txid
    }

    /// Checks that `txid`, at which a request for the latest state was answered, is new enough.
    fn check_freshness(&mut self, call: Call, txid: u64) {
        if let Some(earlier) = self.timeline.visible.get_highest_before(call.invoke_us)
            && txid < earlier.txid
        {
            let message = format!(
                "the latest state was read at txid {txid}, but line {} showed txid {} {} µs before \
                 the request began",
                earlier.line,
                earlier.txid,
                call.invoke_us - earlier.time_us
            );
            self.add_violation(call.line, Rule::StaleRead, message);
        }
    }
}
