//! The limits that operators set on tenants' write rates. It does no I/O.

use std::time::Duration;

use logkv_log::format::SummarizedTransaction;
use logkv_log::state::{SettingsDiff, StoreSettings};
use logkv_protocol::{Error, Tenant, TenantHash};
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

    fn find_quota(&mut self, tenant: Tenant<'_>) -> Option<&mut Quota> {
        self.0
            .get_mut(&tenant.hash)?
            .iter_mut()
            .find(|quota| quota.name == tenant.get_public_name())
    }

    /// Fails if the tenant has used up its burst. If it has a quota, returns the limiter to pass to
    /// [`Self::charge_write`] once `transaction` has a txid.
    pub fn check_write(
        &mut self,
        transaction: &SummarizedTransaction,
        now: Instant,
    ) -> Result<Option<RateLimiter>, Error> {
        // Reading the tenant's name from the record would miss the processor's cache.
        if !self.0.contains_key(&transaction.tenant_hash) || transaction.is_tenant_deletion {
            return Ok(None);
        }
        let tenant = transaction.get_view().get_tenant();
        let Some(&mut Quota { writes_per_s, mut limiter, .. }) = self.find_quota(tenant) else {
            return Ok(None);
        };
        let change_count = transaction.get_view().iterate_changes().count() as u64;
        limiter.admit_request(change_count, writes_per_s, now).map_err(|delay| {
            let message = format!("tenant {tenant} is over its writes_per_s of {writes_per_s}");
            Error::throttled(message, delay + RETRY_MARGIN)
        })?;
        Ok(Some(limiter))
    }

    /// Applies the result of the last [`Self::check_write`].
    pub fn charge_write(&mut self, transaction: &SummarizedTransaction, limiter: RateLimiter) {
        let quota = self.find_quota(transaction.get_view().get_tenant());
        quota.expect("the check has found the quota").limiter = limiter;
    }
}
