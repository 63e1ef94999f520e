//! Conditional transactions are serializable: the conditions of a committed one hold immediately
//! before its txid, and a condition of a refused one was false at some instant during the call.

use super::TenantCheck;
use crate::Rule;
use crate::history::{Add, Symbol, Write};
use crate::log::Entry;

/// Returns the txid that a condition must name to hold after `entry`.
fn get_version_txid(entry: &Entry) -> u64 {
    entry.change.1.map_or(0, |_| entry.txid)
}

impl TenantCheck<'_> {
    /// Returns the key, required txid and actual txid of a condition that is false at `txid`.
    pub(super) fn find_false_condition(
        &self,
        write: &Write,
        txid: u64,
    ) -> Option<(Symbol, u64, u64)> {
        write.conditions.iter().find_map(|&(key, required_txid)| {
            let actual_txid = self.log.get_version(key, txid).map_or(0, get_version_txid);
            (actual_txid != required_txid).then_some((key, required_txid, actual_txid))
        })
    }

    /// Returns a change below `end_txid` that one of the prefix conditions of `write` forbids.
    pub(super) fn find_forbidden_change(&self, write: &Write, end_txid: u64) -> Option<&Entry> {
        write.prefix_conditions.iter().find_map(|&(prefix, since_txid)| {
            let entries = &self.log.entries;
            let later = entries[entries.partition_point(|entry| entry.txid <= since_txid)..].iter();
            let prefix = self.history.get_text(prefix);
            later
                .take_while(|entry| entry.txid < end_txid)
                .find(|entry| self.history.get_text(entry.change.0).starts_with(prefix))
        })
    }

    /// Checks a write that the log has at `txid`, which is therefore above 0.
    pub(super) fn check_conditions_at_commit(&mut self, write: &Write, txid: u64) {
        if let Some(entry) = self.find_forbidden_change(write, txid) {
            let message = format!(
                "the transaction committed at txid {txid} and required an unchanged prefix of key {:?}, \
                 which changed at txid {}",
                self.history.get_text(entry.change.0),
                entry.txid
            );
            self.add_violation(write.call.line, Rule::ConditionIgnored, message);
        }
        if let Some((key, required_txid, actual_txid)) = self.find_false_condition(write, txid - 1)
        {
            let message = format!(
                "the transaction committed at txid {txid} and required version {required_txid} of \
                 key {:?}, which had version {actual_txid} (0 is absent)",
                self.history.get_text(key)
            );
            self.add_violation(write.call.line, Rule::ConditionIgnored, message);
        }
    }

    pub(super) fn check_failed_conditions(&mut self) {
        for write in self.history.writes.iter().filter(|write| write.has_failed_condition) {
            let earlier = self.timeline.visible.get_highest_before(write.call.invoke_us);
            let first_txid = earlier.map_or(0, |earlier| earlier.txid);
            let end_txid = self.timeline.get_uncommitted_txid(write.call.complete_us);
            let end_txid = end_txid.unwrap_or(u64::MAX);
            if end_txid > self.log.through_txid && self.log.incomplete_reason.is_some() {
                continue;
            }
            let iterate_concurrent = |key| {
                let versions = self.log.get_versions(key);
                (versions[versions.partition_point(|entry| entry.txid <= first_txid)..].iter())
                    .take_while(|entry| entry.txid < end_txid)
            };
            let becomes_false = |&(key, required_txid): &(Symbol, u64)| {
                iterate_concurrent(key).any(|entry| get_version_txid(entry) != required_txid)
            };
            let can_fail = |add: &Add| {
                let mut txids =
                    iterate_concurrent(add.key).map(|entry| entry.txid).chain([first_txid]);
                txids.any(|txid| self.compute_sum(add, txid).is_none())
            };
            if self.find_false_condition(write, first_txid).is_none()
                && !write.conditions.iter().any(becomes_false)
                && self.find_forbidden_change(write, end_txid).is_none()
                && !write.adds.iter().any(can_fail)
            {
                let message = format!(
                    "the transaction failed a condition, but all {} held from txid {first_txid} \
                     until it completed",
                    write.conditions.len() + write.prefix_conditions.len() + write.adds.len()
                );
                self.add_violation(write.call.line, Rule::ConditionWronglyFailed, message);
            }
        }
    }
}
