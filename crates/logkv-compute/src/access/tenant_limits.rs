//! The limits that operators set on a tenant's reads, fences and watches.

use std::collections::BTreeMap;
use std::time::Duration;

use logkv_protocol::limits::AVAILABILITY_TIMEOUT;
use logkv_protocol::{Error, Result, Tenant};
use logkv_runtime::{Instant, RateLimiter};

use super::admission::WatchPermit;
use crate::node::NodeState;

/// The use of one rate limit by one incarnation of a tenant.
#[derive(Default)]
struct RateQuota {
    incarnation: u32,
    rate_per_s: u64,
    limiter: RateLimiter,
}

/// By the tenant's public name, since names with equal hashes can be constructed.
#[derive(Default)]
pub(super) struct RateQuotas(BTreeMap<String, RateQuota>);

impl RateQuotas {
    /// Counts `cost` against `rate_per_s`, or returns the delay after which it is admitted.
    fn admit_request(
        &mut self,
        tenant: Tenant<'_>,
        cost: u64,
        rate_per_s: u64,
        now: Instant,
    ) -> Result<(), Duration> {
        let (name, incarnation) = (tenant.get_public_name(), tenant.get_incarnation());
        let quota = match self.0.get_mut(name) {
            Some(quota) => quota,
            None => self.0.entry(name.to_owned()).or_default(),
        };
        // A limiter stores its overdraft as a time, which means nothing at another rate.
        if (quota.incarnation, quota.rate_per_s) != (incarnation, rate_per_s) {
            *quota = RateQuota { incarnation, rate_per_s, limiter: RateLimiter::default() };
        }
        quota.limiter.admit_request(cost, rate_per_s, now)
    }
}

impl NodeState {
    /// Admits one read that this node serves in a task of its own.
    pub fn admit_read(&self, tenant: Tenant<'_>) -> Result<()> {
        self.admission.admit_task(tenant.hash, 1)?;
        self.check_read_rate(tenant, 1)
    }

    /// Counts `read_count` reads against the `reads_per_s` of `tenant`, if it has one. It admits all or none.
    pub fn check_read_rate(&self, tenant: Tenant<'_>, read_count: u64) -> Result<()> {
        match self.find_read_limit(tenant) {
            Some(reads_per_s) if read_count > 0 => {
                self.apply_rate_limit(tenant, read_count, reads_per_s)
            }
            _ => Ok(()),
        }
    }

    /// Returns the `reads_per_s` of `tenant`.
    pub fn find_read_limit(&self, tenant: Tenant<'_>) -> Option<u64> {
        let view = self.log.get_view();
        if view.settings.tenant_limits.is_empty() {
            return None;
        }
        view.settings.tenant_limits.get(tenant.get_public_name())?.reads_per_s
    }

    fn apply_rate_limit(
        &self,
        tenant: Tenant<'_>,
        read_count: u64,
        reads_per_s: u64,
    ) -> Result<()> {
        let now = self.environment.get_instant();
        let mut limiters = self.admission.read_limiters.lock();
        limiters.admit_request(tenant, read_count, reads_per_s, now).map_err(|delay| {
            self.admission.activity.count_refusal(tenant);
            let message = format!("tenant {tenant} is over its limit of {reads_per_s} reads/s");
            Error::throttled(message, delay)
        })
    }

    /// Waits until the tenant's fences on this node are within its `writes_per_s`.
    pub async fn admit_fence(&self, tenant: Tenant<'_>) -> Result<()> {
        let deadline = self.environment.get_instant() + AVAILABILITY_TIMEOUT;
        loop {
            self.admission.admit_task(tenant.hash, 1)?;
            let settings = self.log.get_view().settings.clone();
            let limits = settings.tenant_limits.get(tenant.get_public_name());
            let Some(writes_per_s) = limits.and_then(|limits| limits.writes_per_s) else {
                return Ok(());
            };
            let (limiters, now) = (&self.admission.fence_limiters, self.environment.get_instant());
            // A tenant whose writes are stopped can still end the transactions that it has in flight.
            let Err(delay) = limiters.lock().admit_request(tenant, 1, writes_per_s.max(1), now)
            else {
                return Ok(());
            };
            if now + delay > deadline {
                self.admission.activity.count_refusal(tenant);
                let message = format!("tenant {tenant} is over its writes_per_s of {writes_per_s}");
                return Err(Error::throttled(message, delay));
            }
            self.environment.sleep(delay).await;
        }
    }

    /// Admits one watch. One that `is_exempt` does not count against the `watch_count` of `tenant`.
    pub fn admit_watch(&self, tenant: Tenant<'_>, is_exempt: bool) -> Result<WatchPermit> {
        let view = self.log.get_view();
        let limits =
            view.settings.tenant_limits.get(tenant.get_public_name()).filter(|_| !is_exempt);
        // The stored name, so that the watches of a deleted tenant do not count for the next.
        let owner = (tenant.name.into(), is_exempt);
        let mut counts = self.admission.watch_counts.lock();
        let outcome = match limits.and_then(|limits| limits.watch_count) {
            Some(limit) if counts.count_watches(&owner) >= limit => {
                Err(format!("tenant {tenant} is at its limit of {limit} watches"))
            }
            _ => counts.add_watch(&owner),
        };
        let Err(message) = outcome else {
            return Ok(WatchPermit(self.admission.watch_counts.clone(), owner));
        };
        self.admission.activity.count_refusal(tenant);
        Err(Error::throttled(message, Duration::from_secs(1)))
    }
}
