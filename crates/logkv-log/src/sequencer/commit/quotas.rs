//! The limits that operators set on tenants' write rates. It does no I/O.

use std::time::Duration;

use logkv_protocol::{Error, Tenant, TenantHash};
use logkv_runtime::{HashMap, Instant, RateLimiter};

use crate::state::StoreSettings;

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
    pub fn update_limits(&mut self, settings: &StoreSettings) {
        let mut previous = std::mem::take(self);
        for (name, limits) in &settings.tenant_limits {
            let Some(writes_per_s) = limits.writes_per_s else { continue };
            let tenant = Tenant { hash: TenantHash::from_name(name.as_bytes()), name };
            let kept = previous.find_quota(tenant).filter(|old| old.writes_per_s == writes_per_s);
            let limiter = kept.map(|old| old.limiter).unwrap_or_default();
            let quota = Quota { name: name.clone(), writes_per_s, limiter };
            self.0.entry(tenant.hash).or_default().push(quota);
        }
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    fn find_quota(&mut self, tenant: Tenant<'_>) -> Option<&mut Quota> {
        self.0.get_mut(&tenant.hash)?.iter_mut().find(|quota| quota.name == tenant.name)
    }

    /// Charges `write_count` writes, unless the tenant has used up its burst.
    pub fn charge_writes(
        &mut self,
        tenant: Tenant<'_>,
        write_count: u64,
        now: Instant,
    ) -> Result<(), Error> {
        let Some(Quota { writes_per_s, limiter, .. }) = self.find_quota(tenant) else {
            return Ok(());
        };
        limiter.admit_request(write_count, *writes_per_s, now).map_err(|delay| {
            let message = format!("tenant {tenant} is over its writes_per_s of {writes_per_s}");
            Error::throttled(message, delay + RETRY_MARGIN)
        })
    }
}
