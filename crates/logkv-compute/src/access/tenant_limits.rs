//! The limits that operators set on a tenant's reads and watches.

use std::time::Duration;

use logkv_protocol::{Error, Result, Tenant, TenantHash};
use logkv_runtime::RateLimiter;

use super::admission::WatchPermit;
use crate::node::NodeState;

/// The use of one `reads_per_s` by one incarnation of a tenant.
#[derive(Default)]
pub(super) struct ReadQuota {
    incarnation: u32,
    reads_per_s: u64,
    limiter: RateLimiter,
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
            Some(reads_per_s) => self.apply_rate_limit(tenant, read_count, reads_per_s),
            None => Ok(()),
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
        let (quota, incarnation) =
            (limiters.entry(tenant.hash).or_default(), tenant.get_incarnation());
        // A limiter stores its overdraft as a time, which means nothing at another rate.
        if (quota.incarnation, quota.reads_per_s) != (incarnation, reads_per_s) {
            *quota = ReadQuota { incarnation, reads_per_s, limiter: RateLimiter::default() };
        }
        quota.limiter.admit_request(read_count, reads_per_s, now).map_err(|delay| {
            self.admission.activity.count_refusal(tenant);
            let message = format!("tenant {tenant} is over its limit of {reads_per_s} reads/s");
            Error::throttled(message, delay)
        })
    }

    /// Admits one watch. A forwarded one was counted against its tenant by the first node.
    pub fn admit_watch(&self, tenant: Tenant<'_>, is_forwarded: bool) -> Result<WatchPermit> {
        let view = self.log.get_view();
        let limits =
            view.settings.tenant_limits.get(tenant.get_public_name()).filter(|_| !is_forwarded);
        // The stored name's hash, so that the watches of a deleted tenant do not count for the next.
        let owner = (TenantHash::from_name(tenant.name.as_bytes()), is_forwarded);
        let mut counts = self.admission.watch_counts.lock();
        let outcome = match limits.and_then(|limits| limits.watch_count) {
            Some(limit) if counts.count_watches(owner) >= limit => {
                Err(format!("tenant {tenant} is at its limit of {limit} watches"))
            }
            _ => counts.add_watch(owner),
        };
        let Err(message) = outcome else {
            return Ok(WatchPermit(self.admission.watch_counts.clone(), owner));
        };
        self.admission.activity.count_refusal(tenant);
        Err(Error::throttled(message, Duration::from_secs(1)))
    }
}
