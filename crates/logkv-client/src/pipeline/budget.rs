//! The bound on all of a client's request queues.

use std::collections::BTreeMap;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicUsize, Ordering};

use logkv_protocol::{Error, Result, TenantHash};
use parking_lot::Mutex;

use crate::Client;
use crate::ticks::TICK_INTERVAL;

const LOCK_COUNT: usize = 64;

/// The bytes of each tenant that has an incomplete request.
type TenantUsages = Mutex<BTreeMap<TenantHash, usize>>;

/// Counts the memory of the requests that are queued, in flight or waiting for a retry.
pub(crate) struct MemoryBudget {
    used_bytes: AtomicUsize,
    max_bytes: usize,
    /// Present if each tenant has a share.
    usages: OnceLock<Box<[TenantUsages; LOCK_COUNT]>>,
}

impl MemoryBudget {
    pub fn new(max_bytes: usize) -> Self {
        Self { used_bytes: AtomicUsize::new(0), max_bytes, usages: OnceLock::new() }
    }

    fn find_usages(&self, hash: TenantHash) -> Option<&TenantUsages> {
        Some(&self.usages.get()?[hash.0 as usize % LOCK_COUNT])
    }

    /// The only incomplete request is always admitted, so that any limit allows progress.
    pub(super) fn reserve_bytes(&self, hash: TenantHash, size_bytes: usize) -> Result<()> {
        let used_bytes = self.used_bytes.fetch_add(size_bytes, Ordering::Relaxed);
        let tenant_bytes = self.find_usages(hash).map_or(0, |usages| {
            let mut usages = usages.lock();
            let usage = usages.entry(hash).or_default();
            std::mem::replace(usage, *usage + size_bytes)
        });
        if used_bytes == 0 || used_bytes + size_bytes + tenant_bytes <= self.max_bytes {
            return Ok(());
        }
        self.release_bytes(hash, size_bytes);
        let message = match tenant_bytes {
            0 => format!(
                "the client has {used_bytes} bytes of incomplete requests; max_pending_bytes is {}",
                self.max_bytes
            ),
            _ => format!(
                "the tenant's {tenant_bytes} bytes of forwarded requests fill its share of {} bytes",
                self.max_bytes
            ),
        };
        Err(Error::throttled(message, TICK_INTERVAL))
    }

    pub(super) fn release_bytes(&self, hash: TenantHash, size_bytes: usize) {
        self.used_bytes.fetch_sub(size_bytes, Ordering::Relaxed);
        if let Some(mut usages) = self.find_usages(hash).map(Mutex::lock) {
            let usage = usages.entry(hash).or_default();
            *usage = usage.saturating_sub(size_bytes);
            if *usage == 0 {
                usages.remove(&hash);
            }
        }
    }
}

impl Client {
    /// Admits a tenant's request only while that tenant holds less of `max_pending_bytes` than is free.
    /// Nodes forward this way.
    pub fn with_tenant_shares(self) -> Self {
        let create_usages = || Box::new(std::array::from_fn(|_| Mutex::default()));
        self.get_router().budget.usages.get_or_init(create_usages);
        self
    }
}
