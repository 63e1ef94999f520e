//! Bounds the appender's work on bulk transactions and waiting puts that get no txid. It does no I/O.
//!
//! Neither `writes_per_s` nor backpressure counts those, and a tenant may have no limit. Costs are in searches of
//! one key among a tenant's fences, each about 0.1 µs.

use logkv_log::format::SummarizedTransaction;
use logkv_protocol::{Error, Result, TenantHash};
use logkv_runtime::{HashMap, Instant, RateLimiter};
use xxhash_rust::xxh3::xxh3_64;

use super::appender::RETRY_DELAY;

/// About 1% of the appender's time.
const BUDGET_PER_S: u64 = 100_000;
/// One pass of a write through the appender's other checks.
const ATTEMPT_COST: u64 = 20;

/// By tenant and hash of the writer, so that a token for one prefix cannot stop the commands of another.
#[derive(Default)]
pub(super) struct RefusalBudgets(HashMap<(TenantHash, u64), RateLimiter>);

fn compute_key(transaction: &SummarizedTransaction) -> (TenantHash, u64) {
    (transaction.tenant_hash, xxh3_64(transaction.get_view().get_writer()))
}

impl RefusalBudgets {
    /// Fails if the writer of `transaction` has used up its budget.
    pub fn check_budget(&self, transaction: &SummarizedTransaction, now: Instant) -> Result<()> {
        let mut limiter = self.0.get(&compute_key(transaction)).copied().unwrap_or_default();
        let message = "fences or storage_bytes have refused too many of this token's transactions";
        limiter
            .admit_request(0, BUDGET_PER_S, now)
            .map_err(|_| Error::throttled(message, RETRY_DELAY))
    }

    /// Charges an attempt that has searched `key_count` keys. Returns whether the budget has covered it.
    pub fn charge_attempt(
        &mut self,
        transaction: &SummarizedTransaction,
        key_count: u32,
        now: Instant,
    ) -> bool {
        let limiter = self.0.entry(compute_key(transaction)).or_default();
        limiter.admit_request(ATTEMPT_COST + u64::from(key_count), BUDGET_PER_S, now).is_ok()
    }

    /// Removes the writers that have their whole budget.
    pub fn remove_idle_writers(&mut self, now: Instant) {
        self.0.retain(|_, limiter| !limiter.is_idle(now));
    }
}
