//! Bounds the appender's work on bulk transactions and waiting writes that get no txid. It does no I/O.
//!
//! Neither `writes_per_s` nor backpressure counts those, and a tenant may have no limit. Costs are in searches of
//! one key among a tenant's fences, each about 0.1 µs.

use logkv_log::format::SummarizedTransaction;
use logkv_log::refusal_budgets::{self, BudgetOwner};
use logkv_protocol::{Error, Result};
use logkv_runtime::Instant;

use super::appender::RETRY_DELAY;

/// For one token. It is about 1% of the appender's time.
const BUDGET_PER_S: u64 = 100_000;
/// One pass of a write through the appender's other checks.
const ATTEMPT_COST: u64 = 20;

#[derive(Default)]
pub(super) struct RefusalBudgets(refusal_budgets::RefusalBudgets);

impl RefusalBudgets {
    /// Fails if the writer or the tenant of `transaction` has used up its budget.
    pub fn check_budget(&self, transaction: &SummarizedTransaction, now: Instant) -> Result<()> {
        let owner = BudgetOwner::new(transaction.get_view());
        let Some(kind) = self.0.find_exhausted_budget(owner, now) else { return Ok(()) };
        let message = format!("the sequencer has refused too many of this {kind}'s transactions");
        Err(Error::throttled(message, RETRY_DELAY))
    }

    /// Charges an attempt that has searched `key_count` keys. Returns whether the budgets have covered it.
    pub fn charge_attempt(
        &mut self,
        transaction: &SummarizedTransaction,
        key_count: u32,
        now: Instant,
    ) -> bool {
        let owner = BudgetOwner::new(transaction.get_view());
        self.0.charge_cost(owner, ATTEMPT_COST + u64::from(key_count), BUDGET_PER_S, now)
    }

    /// Removes the writers and the tenants that have their whole budget.
    pub fn remove_idle_writers(&mut self, now: Instant) {
        self.0.remove_idle_budgets(now);
    }
}
