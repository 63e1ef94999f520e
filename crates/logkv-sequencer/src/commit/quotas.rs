//! The limits that operators set on tenants' write rates. It does no I/O.

use std::time::Duration;

use logkv_log::format::SummarizedTransaction;
use logkv_log::state::{SettingsDiff, StoreSettings};
use logkv_protocol::{Error, TenantHash};
use logkv_runtime::{HashMap, Instant, RateLimiter};

/// A refused client waits this much longer than it must, so that its next several writes are admitted.
const RETRY_MARGIN: Duration = Duration::from_millis(500);

struct Quota {
    name: String,
    writes_per_s: u64,
    limiter: RateLimiter,
}

/// The `writes_per_s` of each tenant that has one. Each put or delete counts.
#[derive(Default)]
pub struct WriteQuotas(HashMap<TenantHash, Vec<Quota>>);

impl WriteQuotas {
    /// Follows a change of the settings. A tenant whose rate is unchanged keeps its limiter.
    pub fn update_limits(&mut self, previous: &StoreSettings, current: &StoreSettings) {
        for (name, limits) in SettingsDiff::new(previous, current).tenant_limits {
            let hash = TenantHash::from_name(name.as_bytes());
            let mut quotas = self.0.remove(&hash).unwrap_or_default();
            let old = quotas.extract_if(.., |quota| quota.name == name).next();
            if let Some(writes_per_s) = limits.and_then(|limits| limits.writes_per_s) {
                let kept = old.filter(|old| old.writes_per_s == writes_per_s);
                let limiter = kept.map(|old| old.limiter).unwrap_or_default();
                quotas.push(Quota { name, writes_per_s, limiter });
            }
            self.0.extend((!quotas.is_empty()).then_some((hash, quotas)));
        }
    }

    /// Returns the quota that `transaction` counts toward.
    fn find_write_quota(&mut self, transaction: &SummarizedTransaction) -> Option<&mut Quota> {
        // Reading the tenant's name from the record would miss the processor's cache.
        let quotas = self.0.get_mut(&transaction.tenant_hash)?;
        let name = transaction.get_view().get_tenant().get_public_name();
        quotas.iter_mut().find(|quota| quota.name == name && !transaction.is_tenant_deletion)
    }

    /// Fails if the tenant has used up its burst. Its cost does not depend on the size of `transaction`.
    pub fn check_write(
        &mut self,
        transaction: &SummarizedTransaction,
        now: Instant,
    ) -> Result<(), Error> {
        let Some(&mut Quota { ref name, writes_per_s, mut limiter }) =
            self.find_write_quota(transaction)
        else {
            return Ok(());
        };
        limiter
            .admit_request(0, writes_per_s, now)
            .map_err(|delay| Error::write_rate_exceeded(name, writes_per_s, delay + RETRY_MARGIN))
    }

    /// Counts `transaction`, which has a txid and has passed [`Self::check_write`] at `now`.
    pub fn charge_write(&mut self, transaction: &SummarizedTransaction, now: Instant) {
        if let Some(Quota { writes_per_s, limiter, .. }) = self.find_write_quota(transaction) {
            let change_count = transaction.get_view().iterate_changes().count() as u64;
            limiter.admit_request(change_count, *writes_per_s, now).expect("the check has passed");
        }
    }
}
