//! The result of a check.

use std::collections::BTreeMap;
use std::fmt;

use serde::Serialize;

/// The number of violations, and of incomplete tenants, that a report describes. All are counted.
const MAX_DESCRIPTION_COUNT: usize = 100;

/// The ways in which a history can break a guarantee.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Rule {
    /// An acknowledged write is not in the log under its txid.
    LostWrite,
    /// A write is in the log more than once.
    DuplicateWrite,
    /// A refused write is in the log.
    RefusedWriteApplied,
    /// The log has a transaction that no client sent.
    UnexplainedWrite,
    /// Two transactions have one txid.
    DuplicateTxid,
    /// A write has a txid that had been committed before the write began.
    TxidOrder,
    /// The log or a stream has only a part of a transaction.
    PartialTransaction,
    /// A transaction committed although a condition did not hold.
    ConditionIgnored,
    /// A transaction was refused although its conditions held throughout.
    ConditionWronglyFailed,
    /// An add committed although its result is not the key's value plus its delta, within its bounds.
    WrongSum,
    /// A version was deleted before its time to live had passed, and by no client.
    EarlyKeyExpiry,
    /// A get differs from the log prefix at its txid.
    WrongGet,
    /// A scan differs from the log prefix at its txid.
    WrongScan,
    /// A read as of one txid was answered at another.
    WrongSnapshot,
    /// A latest read is older than an earlier acknowledgement, latest read or watch event.
    StaleRead,
    /// A stream, or its resume token, skipped a matching change.
    StreamGap,
    /// A stream repeated a transaction, or its position decreased.
    StreamOrder,
    /// A stream delivered a change that is not in the log or that it did not request.
    WrongEvent,
    /// `porcupine-rs` found no linearization of a key's writes and latest gets.
    NotLinearizable,
    /// History was read over 20 s after its tenant's deletion or floor had passed it.
    ReadBelowFloor,
}

/// One broken guarantee.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Violation {
    /// The line of the record that shows it, or its position in memory, from 1.
    pub line: u64,
    /// The kind.
    pub rule: Rule,
    /// The tenant of the record.
    pub tenant: String,
    /// What was expected and what happened.
    pub message: String,
}

/// How many keys `porcupine-rs` decided.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct RegisterCounts {
    /// Keys for which the search finished.
    pub decided_key_count: u64,
    /// Keys whose search space is too large. The txid rules check them all the same.
    pub undecided_key_count: u64,
}

/// The result of a check.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct Report {
    /// True if there is a record, no violation, and a complete final replay of every tenant.
    pub passed: bool,
    /// The number of records.
    pub record_count: u64,
    /// The number of tenants.
    pub tenant_count: u64,
    /// The number of violations.
    pub violation_count: u64,
    /// The number of violations of each rule.
    pub violation_counts: BTreeMap<Rule, u64>,
    /// Up to 100 of the violations, by line.
    pub violations: Vec<Violation>,
    /// The number of tenants that could be checked only in part.
    pub incomplete_tenant_count: u64,
    /// The reasons, for up to 100 of them.
    pub incomplete: Vec<String>,
    /// The coverage of the linearizability search.
    pub registers: RegisterCounts,
}

impl Report {
    pub(crate) fn add_violation(&mut self, tenant: &str, line: u64, rule: Rule, message: String) {
        self.violation_count += 1;
        *self.violation_counts.entry(rule).or_default() += 1;
        if self.violations.len() < MAX_DESCRIPTION_COUNT {
            self.violations.push(Violation { line, rule, tenant: tenant.to_owned(), message });
        }
    }

    pub(crate) fn add_incomplete_tenant(&mut self, tenant: &str, reason: &str) {
        self.incomplete_tenant_count += 1;
        self.incomplete.push(format!("tenant {tenant:?}: {reason}"));
    }

    /// Adds the findings of `other`.
    pub(crate) fn merge_with(mut self, other: Self) -> Self {
        self.violation_count += other.violation_count;
        for (rule, count) in other.violation_counts {
            *self.violation_counts.entry(rule).or_default() += count;
        }
        self.violations.extend(other.violations);
        self.violations.sort_by_key(|violation| (violation.line, violation.rule));
        self.violations.truncate(MAX_DESCRIPTION_COUNT);
        self.incomplete_tenant_count += other.incomplete_tenant_count;
        self.incomplete.extend(other.incomplete);
        self.incomplete.truncate(MAX_DESCRIPTION_COUNT);
        self.registers.decided_key_count += other.registers.decided_key_count;
        self.registers.undecided_key_count += other.registers.undecided_key_count;
        self
    }
}

impl fmt::Display for Rule {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}

impl fmt::Display for Violation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { line, rule, tenant, message } = self;
        write!(formatter, "line {line}: {rule}: tenant {tenant:?}: {message}")
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for violation in &self.violations {
            writeln!(formatter, "{violation}")?;
        }
        for reason in &self.incomplete {
            writeln!(formatter, "incomplete: {reason}")?;
        }
        for (rule, count) in &self.violation_counts {
            writeln!(formatter, "{rule}: {count}")?;
        }
        let verdict = match (self.passed, self.violation_count) {
            (true, _) => "PASSED",
            (false, 0) => "INCOMPLETE",
            (false, _) => "FAILED",
        };
        write!(
            formatter,
            "{verdict}: {} violations in {} records of {} tenants; porcupine-rs decided {} of {} keys",
            self.violation_count,
            self.record_count,
            self.tenant_count,
            self.registers.decided_key_count,
            self.registers.decided_key_count + self.registers.undecided_key_count,
        )
    }
}
