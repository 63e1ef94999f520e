//! Bounds the writes of tenants' tokens that a node forwards only for the sequencer to refuse. It does no I/O.
//!
//! The sequencer has one queue for all tenants, and no limit counts a refused write. A token is unlimited until
//! its refusals exceed its commits by a budget. A reply comes too late to stop the writes behind it, so each write
//! is then charged before it is sent, and refunded unless it is refused. A commit is refunded twice, so the
//! token's accepted rate can double with each round trip.
//!
//! Only the refusals by a tenant's own limits count. An outage, a takeover or a clock step causes all other
//! errors, and repeats of committed writes, for every write in flight.

use logkv_log::refusal_budgets::{BudgetOwner, RefusalBudgets};
use logkv_log::wire::WriteOutcome;
use logkv_runtime::Instant;

/// One token's budget of refusals. Each node has an equal part, and at least [`MIN_REFUSALS_PER_S`].
const CLUSTER_REFUSALS_PER_S: u64 = 10_000;
const MIN_REFUSALS_PER_S: u64 = 100;
/// A limited token forwards this multiple of its budget, so it stays limited while all of that is refused.
const FORWARDING_MULTIPLE: u64 = 2;

/// The sequencer's replies to some writes of one batch.
#[derive(Default)]
pub(super) struct ReplyCounts {
    commit_count: u64,
    refusal_count: u64,
    other_count: u64,
}

impl ReplyCounts {
    pub fn count_outcome(&mut self, outcome: &WriteOutcome) {
        let count = match outcome {
            WriteOutcome::Committed(_) | WriteOutcome::Added(..) => &mut self.commit_count,
            WriteOutcome::Failed(error) if error.exceeded_limit.is_some() => {
                &mut self.refusal_count
            }
            WriteOutcome::Failed(_) | WriteOutcome::StaleSnapshot => &mut self.other_count,
        };
        *count += 1;
    }
}

/// Whom the replies to a batch count for.
#[derive(Clone, Copy)]
pub(super) struct BatchAccount {
    owner: BudgetOwner,
    refusals_per_s: u64,
    /// Whether the writes were charged before they were sent.
    is_prepaid: bool,
}

#[derive(Default)]
pub(super) struct ForwardingLimits {
    /// Charged with each refusal. A recent excess makes its owner limited.
    refusals: RefusalBudgets,
    /// Charged with each write of a limited owner.
    forwarded_writes: RefusalBudgets,
}

impl ForwardingLimits {
    /// Returns how many of `write_count` writes one of `node_count` nodes may forward, and their account.
    pub fn admit_writes(
        &mut self,
        owner: BudgetOwner,
        write_count: usize,
        node_count: usize,
        now: Instant,
    ) -> (usize, BatchAccount) {
        let refusals_per_s =
            (CLUSTER_REFUSALS_PER_S / node_count.max(1) as u64).max(MIN_REFUSALS_PER_S);
        let is_prepaid = self.refusals.has_recent_excess(owner, now);
        let account = BatchAccount { owner, refusals_per_s, is_prepaid };
        if !is_prepaid {
            return (write_count, account);
        }
        let rate_per_s = FORWARDING_MULTIPLE * refusals_per_s;
        let charge_write = |_: &usize| self.forwarded_writes.charge_cost(owner, 1, rate_per_s, now);
        ((0..write_count).take_while(charge_write).count(), account)
    }

    pub fn record_replies(&mut self, account: BatchAccount, counts: &ReplyCounts, now: Instant) {
        let BatchAccount { owner, refusals_per_s, is_prepaid } = account;
        self.refusals.refund_cost(owner, counts.commit_count, refusals_per_s);
        for _ in 0..counts.refusal_count {
            if !self.refusals.charge_cost(owner, 1, refusals_per_s, now) {
                break;
            }
        }
        if is_prepaid {
            let refund = 2 * counts.commit_count + counts.other_count;
            self.forwarded_writes.refund_cost(owner, refund, FORWARDING_MULTIPLE * refusals_per_s);
        }
    }

    pub fn remove_idle_budgets(&mut self, now: Instant) {
        self.refusals.remove_idle_budgets(now);
        self.forwarded_writes.remove_idle_budgets(now);
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use logkv_protocol::{Error, ErrorCode};

    use super::*;

    #[test]
    fn only_errors_of_the_tenants_limits_count_as_refusals() {
        let delay = Duration::from_secs(1);
        for (error, expected_count) in [
            (Error::write_rate_exceeded("acme", 100, delay), 1),
            (Error::quota_exceeded("acme", 2, 1), 1),
            (Error::throttled("tenant acme is over its writes_per_s of 100", delay), 0),
            (Error::throttled("the bucket is full", delay), 0),
            (Error::throttled("indexing or uploads lag behind writes", delay), 0),
            (Error::new(ErrorCode::OutcomeUnknown, "the request ID cannot be looked up yet"), 0),
            (Error::unavailable("the commit time has not followed a clock step"), 0),
        ] {
            let mut counts = ReplyCounts::default();
            counts.count_outcome(&WriteOutcome::Failed(error.clone()));
            assert_eq!(counts.refusal_count, expected_count, "{error}");
        }
    }
}
