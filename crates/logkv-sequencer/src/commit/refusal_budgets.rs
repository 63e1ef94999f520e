//! Bounds the appender's work on bulk transactions and waiting puts that get no txid. It does no I/O.
//!
//! Neither `writes_per_s` nor backpressure counts those, and a tenant may have no limit. Costs are in searches of
//! one key among a tenant's fences, each about 0.1 µs.

use logkv_log::format::SummarizedTransaction;
use logkv_protocol::{Error, Result};
use logkv_runtime::{HashMap, Instant, RateLimiter};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::appender::RETRY_DELAY;

/// About 1% of the appender's time.
const BUDGET_PER_S: u64 = 100_000;
/// For all tokens of a tenant. It exceeds one token's, so that a token for one prefix cannot stop the commands
/// of another.
const TENANT_BUDGET_PER_S: u64 = 4 * BUDGET_PER_S;
/// One pass of a write through the appender's other checks.
const ATTEMPT_COST: u64 = 20;

/// By a hash of the stored tenant name, and that of the writer or `None` for the whole tenant.
#[derive(Default)]
pub(super) struct RefusalBudgets(HashMap<BudgetKey, RateLimiter>);

type BudgetKey = (u64, Option<u64>);

/// Returns the key and the rate of each budget of `transaction`, its writer's first.
fn list_budgets(transaction: &SummarizedTransaction) -> [(BudgetKey, u64); 2] {
    let view = transaction.get_view();
    // It differs for two names with one `tenant_hash`.
    let name_hash = xxh3_64_with_seed(view.get_tenant().name.as_bytes(), transaction.tenant_hash.0);
    let writer_hash = xxh3_64(view.get_writer());
    [((name_hash, Some(writer_hash)), BUDGET_PER_S), ((name_hash, None), TENANT_BUDGET_PER_S)]
}

impl RefusalBudgets {
    /// Fails if the writer or the tenant of `transaction` has used up its budget.
    pub fn check_budget(&self, transaction: &SummarizedTransaction, now: Instant) -> Result<()> {
        for ((key, rate_per_s), owner) in
            list_budgets(transaction).into_iter().zip(["token", "tenant"])
        {
            let mut limiter = self.0.get(&key).copied().unwrap_or_default();
            if limiter.admit_request(0, rate_per_s, now).is_err() {
                let message = format!(
                    "fences or storage_bytes have refused too many of this {owner}'s transactions"
                );
                return Err(Error::throttled(message, RETRY_DELAY));
            }
        }
        Ok(())
    }

    /// Charges an attempt that has searched `key_count` keys. Returns whether the budgets have covered it.
    pub fn charge_attempt(
        &mut self,
        transaction: &SummarizedTransaction,
        key_count: u32,
        now: Instant,
    ) -> bool {
        let cost = ATTEMPT_COST + u64::from(key_count);
        list_budgets(transaction).into_iter().all(|(key, rate_per_s)| {
            self.0.entry(key).or_default().admit_request(cost, rate_per_s, now).is_ok()
        })
    }

    /// Removes the writers and the tenants that have their whole budget.
    pub fn remove_idle_writers(&mut self, now: Instant) {
        self.0.retain(|_, limiter| !limiter.is_idle(now));
    }
}
