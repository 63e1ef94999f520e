//! Attributes every transaction in the log to exactly one write.
//!
//! An acknowledged write names its txid. The other transactions must come from writes with an
//! unknown outcome and the same mutations. Deletes have no unique value, so several writes may
//! qualify. A write that began earlier can explain every txid that a later one can, so it is enough
//! to pair transactions in txid order with writes in invocation order. The mutations of an add
//! depend on its txid, so such writes are tried in that order. The store itself writes expiries.

use std::collections::VecDeque;

use foldhash::{HashMap, HashSet};
use rayon::prelude::*;

use super::TenantCheck;
use super::expiry::Deadlines;
use crate::history::{Change, Write};
use crate::log::{Entry, collect_changes};
use crate::{Outcome, Report, Rule};

/// The writes that have one list of mutations.
#[derive(Default)]
struct Candidates<'a> {
    /// Unknown outcomes that explain no transaction yet, in invocation order.
    unknown: VecDeque<&'a Write>,
    /// A write that explains another transaction.
    applied: Option<&'a Write>,
    refused: Option<&'a Write>,
}

impl<'a> TenantCheck<'a> {
    pub(super) fn check_writes(&mut self) {
        let (mut acknowledged_txids, mut deadlines) = (HashSet::default(), Deadlines::default());
        for write in &self.history.writes {
            if let Some(txid) = write.txid {
                self.check_txid_order(write, txid);
                if self.check_presence(write, txid) {
                    acknowledged_txids.insert(txid);
                    deadlines.add_write(write, txid);
                }
            }
        }
        let unattributed: Vec<_> = (self.log.iterate_transactions())
            .filter(|entries| !acknowledged_txids.contains(&entries[0].txid))
            .collect();
        let mut candidates = self.collect_candidates(&unattributed);
        let mut unknown_adds: Vec<_> = (self.history.writes.iter())
            .filter(|write| write.call.outcome == Outcome::Unknown && !write.adds.is_empty())
            .collect();
        unknown_adds.sort_by_key(|write| write.call.invoke_us);
        for entries in unattributed {
            let changes = collect_changes(entries);
            let candidates = candidates.get_mut(&changes).expect("every transaction has an entry");
            let sources = (&mut unknown_adds, &mut deadlines);
            self.attribute_transaction(entries[0], &changes, candidates, sources);
        }
    }

    fn check_txid_order(&mut self, write: &Write, txid: u64) {
        if let Some(earlier) = self.timeline.committed.get_highest_before(write.call.invoke_us)
            && txid <= earlier.txid
        {
            let message = format!(
                "the write got txid {txid}, but line {} showed txid {} {} µs before it began",
                earlier.line,
                earlier.txid,
                write.call.invoke_us - earlier.time_us
            );
            self.add_violation(write.call.line, Rule::TxidOrder, message);
        }
    }

    /// Returns whether the transaction `txid` is `write` or a part of it.
    fn check_presence(&mut self, write: &Write, txid: u64) -> bool {
        if txid > self.log.through_txid && self.log.incomplete_reason.is_some() {
            return false;
        }
        let logged = collect_changes(self.log.get_transaction(txid));
        if *write.mutations == *logged {
            self.check_conditions_at_commit(write, txid);
            self.check_sums(write, txid);
            return true;
        }
        let is_partial = logged.iter().any(|change| write.mutations.binary_search(change).is_ok());
        let message = format!(
            "{} was acknowledged with txid {txid}, where the log has {}",
            self.history.describe_changes(&write.mutations),
            self.history.describe_changes(&logged)
        );
        let rule = if is_partial { Rule::PartialTransaction } else { Rule::LostWrite };
        self.add_violation(write.call.line, rule, message);
        is_partial
    }

    fn collect_candidates(
        &self,
        transactions: &[&[Entry]],
    ) -> HashMap<Vec<Change>, Candidates<'a>> {
        let mut candidates: HashMap<_, _> = (transactions.iter())
            .map(|entries| (collect_changes(entries), Candidates::default()))
            .collect();
        for write in &self.history.writes {
            if let Some(candidates) = candidates.get_mut(&*write.mutations) {
                match write.call.outcome {
                    Outcome::Ok => candidates.applied = Some(write),
                    Outcome::Refused => candidates.refused = Some(write),
                    Outcome::Unknown => candidates.unknown.push_back(write),
                }
            }
        }
        for candidates in candidates.values_mut() {
            candidates.unknown.make_contiguous().sort_by_key(|write| write.call.invoke_us);
        }
        candidates
    }

    fn attribute_transaction(
        &mut self,
        entry: Entry,
        changes: &[Change],
        candidates: &mut Candidates<'a>,
        (unknown_adds, deadlines): (&mut Vec<&'a Write>, &mut Deadlines),
    ) {
        let txid = entry.txid;
        let expiry_lead_us = self.find_expiry_lead(deadlines, txid, changes);
        if expiry_lead_us == Some(0) {
            return;
        }
        let index = self.choose_unknown_write(&candidates.unknown, txid);
        let write = candidates.unknown.remove(index).or_else(|| {
            unknown_adds.extract_if(.., |write| self.explains_sums(write, txid, changes)).next()
        });
        if let Some(write) = write {
            self.check_txid_order(write, txid);
            self.check_conditions_at_commit(write, txid);
            deadlines.add_write(write, txid);
            candidates.applied = Some(write);
            return;
        }
        let (line, rule, detail) = match (candidates.refused, candidates.applied) {
            _ if expiry_lead_us.is_some() => {
                (entry.line, Rule::EarlyKeyExpiry, "a time to live had not passed")
            }
            (Some(write), _) => (write.call.line, Rule::RefusedWriteApplied, "it was refused"),
            (None, Some(write)) => (write.call.line, Rule::DuplicateWrite, "it has another txid"),
            (None, None) => (entry.line, Rule::UnexplainedWrite, "no write has these mutations"),
        };
        let changes = self.history.describe_changes(changes);
        self.add_violation(
            line,
            rule,
            format!("the log has {changes} at txid {txid}, but {detail}"),
        );
    }

    /// Returns the index of the write that best explains `txid`. A conditional write that fits is
    /// preferred, which keeps the unconditional ones for transactions that nothing else explains.
    fn choose_unknown_write(&self, writes: &VecDeque<&Write>, txid: u64) -> usize {
        /// Bounds the search. It matters only among this many unknown writes of equal mutations.
        const MAX_CANDIDATE_COUNT: usize = 256;
        let began_in_time = |write: &Write| {
            let earlier = self.timeline.committed.get_highest_before(write.call.invoke_us);
            earlier.is_none_or(|earlier| earlier.txid < txid)
        };
        (writes.iter().take(MAX_CANDIDATE_COUNT).enumerate())
            .take_while(|(_, write)| began_in_time(write))
            .filter(|(_, write)| self.find_false_condition(write, txid - 1).is_none())
            .filter(|(_, write)| self.find_forbidden_change(write, txid).is_none())
            .min_by_key(|(_, write)| {
                write.conditions.is_empty() && write.prefix_conditions.is_empty()
            })
            .map_or(0, |(index, _)| index)
    }
}

/// Checks that no txid was acknowledged twice or belongs to two tenants.
pub fn check_txid_uniqueness(checks: &[TenantCheck<'_>]) -> Report {
    let mut uses = Vec::new();
    for (tenant_index, check) in checks.iter().enumerate() {
        let acknowledged = (check.history.writes.iter())
            .filter_map(|write| Some((write.txid?, tenant_index, true, write.call.line)));
        let logged = (check.log.iterate_transactions())
            .map(|entries| (entries[0].txid, tenant_index, false, entries[0].line));
        uses.extend(acknowledged.chain(logged));
    }
    uses.par_sort_unstable();
    let mut report = Report::default();
    for pair in uses.windows(2) {
        let (txid, first_index, is_acknowledgement, first_line) = pair[0];
        let (second_txid, second_index, _, line) = pair[1];
        if txid == second_txid && (first_index != second_index || is_acknowledgement) {
            let message = format!(
                "txid {txid} also names a transaction of tenant {:?} on line {first_line}",
                checks[first_index].tenant
            );
            report.add_violation(checks[second_index].tenant, line, Rule::DuplicateTxid, message);
        }
    }
    report
}
