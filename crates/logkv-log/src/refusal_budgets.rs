//! The rates at which a token's writes may be refused, and those of all tokens of its tenant. It does no I/O.

use std::time::Duration;

use logkv_runtime::{HashMap, Instant, RateLimiter};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::record::TransactionView;

/// A tenant's budget equals that of this many tokens, so that a token for one prefix cannot stop the writes of
/// another.
const TOKEN_BUDGETS_PER_TENANT: u64 = 4;
/// How long a budget counts as recently exceeded.
const EXCESS_DURATION: Duration = Duration::from_secs(2);

/// A hash of the stored tenant name, and that of the writer or `None` for the whole tenant.
type BudgetKey = (u64, Option<u64>);

/// The writer and the tenant of a transaction.
#[derive(Clone, Copy)]
pub struct BudgetOwner {
    name_hash: u64,
    writer_hash: u64,
}

impl BudgetOwner {
    /// Returns the owner of `transaction`.
    pub fn new(transaction: TransactionView<'_>) -> Self {
        // It differs for two names with one tenant hash.
        let name_hash =
            xxh3_64_with_seed(transaction.get_tenant_name(), transaction.get_tenant_hash().0);
        Self { name_hash, writer_hash: xxh3_64(transaction.get_writer()) }
    }

    /// Returns the key and the rate of each budget, the writer's first.
    fn list_budgets(self, token_rate_per_s: u64) -> [(BudgetKey, u64); 2] {
        [
            ((self.name_hash, Some(self.writer_hash)), token_rate_per_s),
            ((self.name_hash, None), TOKEN_BUDGETS_PER_TENANT * token_rate_per_s),
        ]
    }
}

#[derive(Default)]
struct Budget {
    limiter: RateLimiter,
    /// [`EXCESS_DURATION`] after the last cost that `limiter` has not covered.
    excess_end: Instant,
}

/// A budget for each writer, and one for each tenant. Each has a burst of one second.
#[derive(Default)]
pub struct RefusalBudgets(HashMap<BudgetKey, Budget>);

impl RefusalBudgets {
    /// Returns "token" or "tenant" if that budget of `owner` is used up.
    pub fn find_exhausted_budget(&self, owner: BudgetOwner, now: Instant) -> Option<&'static str> {
        let is_exhausted = |(key, rate_per_s)| {
            let mut limiter = self.0.get(&key).map(|budget| budget.limiter).unwrap_or_default();
            limiter.admit_request(0, rate_per_s, now).is_err()
        };
        let index = owner.list_budgets(1).into_iter().position(is_exhausted)?;
        Some(["token", "tenant"][index])
    }

    /// Returns whether [`Self::charge_cost`] has failed for a budget of `owner` in the last 2 s.
    pub fn has_recent_excess(&self, owner: BudgetOwner, now: Instant) -> bool {
        let budgets = owner.list_budgets(1);
        budgets.iter().filter_map(|(key, _)| self.0.get(key)).any(|budget| now < budget.excess_end)
    }

    /// Returns whether both budgets have covered `cost`. The tenant is charged only if the writer's has.
    pub fn charge_cost(
        &mut self,
        owner: BudgetOwner,
        cost: u64,
        token_rate_per_s: u64,
        now: Instant,
    ) -> bool {
        owner.list_budgets(token_rate_per_s).into_iter().all(|(key, rate_per_s)| {
            let budget = self.0.entry(key).or_default();
            let is_covered = budget.limiter.admit_request(cost, rate_per_s, now).is_ok();
            if !is_covered {
                budget.excess_end = now + EXCESS_DURATION;
            }
            is_covered
        })
    }

    /// Returns `cost` to both budgets, up to their bursts.
    pub fn refund_cost(&mut self, owner: BudgetOwner, cost: u64, token_rate_per_s: u64) {
        for (key, rate_per_s) in owner.list_budgets(token_rate_per_s) {
            if let Some(budget) = self.0.get_mut(&key) {
                budget.limiter.refund_cost(cost, rate_per_s);
            }
        }
    }

    /// Removes the budgets that act like new ones.
    pub fn remove_idle_budgets(&mut self, now: Instant) {
        self.0.retain(|_, budget| !budget.limiter.is_idle(now) || now < budget.excess_end);
    }
}
