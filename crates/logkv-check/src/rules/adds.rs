//! An add writes its key's value immediately before its txid plus its delta, within its bounds.

use super::TenantCheck;
use crate::Rule;
use crate::history::{Add, Change, Write};

impl TenantCheck<'_> {
    /// Returns the result of `add` on the state at `txid`, or `None` if it must fail.
    pub(super) fn compute_sum(&self, add: &Add, txid: u64) -> Option<i64> {
        let value = self.log.get_version(add.key, txid).and_then(|entry| entry.change.1);
        let sum = self.history.parse_number(value)?.checked_add(add.delta)?;
        add.bounds.contains(&sum).then_some(sum)
    }

    fn find_wrong_add<'w>(&self, write: &'w Write, txid: u64) -> Option<&'w Add> {
        write.adds.iter().find(|add| {
            let entry = self.log.get_version(add.key, txid).filter(|entry| entry.txid == txid);
            let logged = entry.and_then(|entry| self.history.parse_number(Some(entry.change.1?)));
            logged.is_none() || logged != self.compute_sum(add, txid - 1)
        })
    }

    /// Checks a write that the log has at `txid`, which is therefore above 0.
    pub(super) fn check_sums(&mut self, write: &Write, txid: u64) {
        if let Some(add) = self.find_wrong_add(write, txid) {
            let message = format!(
                "the add to key {:?} at txid {txid} has a wrong result; expected {}",
                self.history.get_text(add.key),
                self.compute_sum(add, txid - 1).map_or("a refusal".into(), |sum| sum.to_string())
            );
            self.add_violation(write.call.line, Rule::WrongSum, message);
        }
    }

    /// Returns whether `write`, whose results are unknown, would make `changes` at `txid`.
    pub(super) fn explains_sums(&self, write: &Write, txid: u64, changes: &[Change]) -> bool {
        changes.len() == write.mutations.len() + write.adds.len()
            && write.mutations.iter().all(|change| changes.binary_search(change).is_ok())
            && self.find_wrong_add(write, txid).is_none()
            && self.find_false_condition(write, txid - 1).is_none()
    }
}
