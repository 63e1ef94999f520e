//! Divides the memory that clients can make a node hold among their tenants (journal/client-memory.md).
//!
//! A tenant may take more of a pool only while it holds less than is free. So one tenant gets half of
//! the pool, the next a quarter, and a tenant that holds little always finds capacity. Each purpose has
//! its own pool, so that a tenant's unread watches do not stop its writes.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use logkv_protocol::{Error, Result, TenantHash};
use logkv_runtime::{Backoff, Environment};
use parking_lot::Mutex;

use super::FairSemaphore;

const LOCK_COUNT: usize = 64;
/// With small items, a tenant gets three quarters of what the others leave.
const SMALL_ITEM_MULTIPLE: usize = 3;
const RETRY_DELAY: Duration = Duration::from_millis(100);

/// What a pool's memory holds.
#[derive(Clone, Copy)]
pub enum MemoryPurpose {
    /// The heads and bodies of open requests.
    Requests,
    /// What has arrived for a bidirectional call that does not read it.
    Input,
    /// Responses that wait for their client.
    Responses,
    /// Batches of watches and replays that wait for their client.
    Changes,
    /// What a replica may send ahead for a replay that this node forwards.
    Forwarding,
    /// The text of queued batches, which watches share. Nothing waits for it: without it, each encodes its own.
    Encodings,
    /// The requests in a pipeline's overflow queues.
    Overflow,
}

/// In the order of [`MemoryPurpose`].
const POOL_NAMES: [&str; 7] =
    ["requests", "input", "responses", "changes", "forwarding", "encodings", "overflow"];

struct MemoryPool {
    name: &'static str,
    limit_bytes: AtomicUsize,
    /// The sum of `usages`.
    used_bytes: AtomicUsize,
    /// The bytes of each tenant that holds any.
    usages: [Mutex<BTreeMap<TenantHash, usize>>; LOCK_COUNT],
    /// The tasks that wait for memory, for each tenant that has any.
    waiter_counts: Mutex<BTreeMap<TenantHash, usize>>,
}

/// Where thousands may wait for a pool, it is a semaphore with a permit for each byte.
pub(crate) struct MemoryPools {
    pools: [Arc<MemoryPool>; POOL_NAMES.len()],
    /// What scans, diffs and conditions have read while they wait for the rest.
    pub reads: FairSemaphore,
    /// What replicas may send ahead for the watches that catch up through this node.
    pub catch_ups: FairSemaphore,
}

impl MemoryPools {
    pub fn new(limit_bytes: usize) -> Self {
        let pools = POOL_NAMES.map(|name| {
            let usages = std::array::from_fn(|_| Mutex::default());
            Arc::new(MemoryPool {
                name,
                limit_bytes: limit_bytes.into(),
                used_bytes: 0.into(),
                usages,
                waiter_counts: Mutex::default(),
            })
        });
        let [reads, catch_ups] = [limit_bytes; 2].map(FairSemaphore::new);
        Self { pools, reads, catch_ups }
    }

    pub fn set_limit(&self, limit_bytes: usize) {
        self.pools.iter().for_each(|pool| pool.limit_bytes.store(limit_bytes, Relaxed));
        self.reads.set_limit(limit_bytes);
        self.catch_ups.set_limit(limit_bytes);
    }

    pub fn get_account(&self, purpose: MemoryPurpose, tenant_hash: TenantHash) -> MemoryAccount {
        MemoryAccount { pool: self.pools[purpose as usize].clone(), tenant_hash }
    }

    pub fn update_gauges(&self) {
        let usages = self.pools.iter().map(|pool| (pool.name, pool.used_bytes.load(Relaxed)));
        for (name, used_bytes) in usages.chain([
            ("reads", self.reads.count_held_permits()),
            ("catch_ups", self.catch_ups.count_held_permits()),
        ]) {
            metrics::gauge!("logkv_client_memory_bytes", "pool" => name).set(used_bytes as f64);
        }
    }
}

/// One tenant's share of one pool.
#[derive(Clone)]
pub struct MemoryAccount {
    pool: Arc<MemoryPool>,
    tenant_hash: TenantHash,
}

impl MemoryAccount {
    fn get_usages(&self) -> &Mutex<BTreeMap<TenantHash, usize>> {
        &self.pool.usages[self.tenant_hash.0 as usize % LOCK_COUNT]
    }

    /// Returns whether the tenant holds less than `multiple` times what is free.
    fn is_below_multiple(&self, multiple: usize) -> bool {
        let used_bytes = self.pool.used_bytes.load(Relaxed);
        let free_bytes = self.pool.limit_bytes.load(Relaxed).saturating_sub(used_bytes);
        let limit_bytes = free_bytes.saturating_mul(multiple);
        used_bytes < limit_bytes
            || self.get_usages().lock().get(&self.tenant_hash).copied().unwrap_or(0) < limit_bytes
    }

    /// Returns whether the tenant holds less than its share.
    pub fn has_capacity(&self) -> bool {
        self.is_below_multiple(1)
    }

    /// Like [`Self::has_capacity`], with a larger share, so that small items pass those that wait.
    pub(crate) fn has_capacity_for_small_items(&self) -> bool {
        self.is_below_multiple(SMALL_ITEM_MULTIPLE)
    }

    /// Fails with `throttled` if the tenant holds its share.
    pub fn check_capacity(&self) -> Result<()> {
        if self.has_capacity() {
            return Ok(());
        }
        let message = format!(
            "the tenant's pending {} fill its share of the node's memory; read the responses, or \
             send fewer requests at once",
            self.pool.name
        );
        Err(Error::throttled(message, RETRY_DELAY))
    }

    /// Waits until the tenant holds less than its share.
    pub async fn wait_for_capacity(&self, environment: &Environment) {
        self.wait_until(environment, || self.has_capacity()).await;
    }

    /// Waits until `has_memory`, which depends on this account.
    pub(crate) async fn wait_until(
        &self,
        environment: &Environment,
        has_memory: impl Fn() -> bool,
    ) {
        let (mut backoff, mut waiter) = (Backoff::new(Duration::from_millis(1), RETRY_DELAY), None);
        while !has_memory() {
            waiter.get_or_insert_with(|| self.register_waiter());
            backoff.wait_for_delay(environment).await;
        }
    }

    /// Returns a guard that counts among this account's waiters until it is dropped.
    fn register_waiter(&self) -> impl Sized {
        *self.pool.waiter_counts.lock().entry(self.tenant_hash).or_default() += 1;
        scopeguard::guard(self.tenant_hash, |hash| {
            let mut counts = self.pool.waiter_counts.lock();
            if *counts.entry(hash).and_modify(|count| *count -= 1).or_default() == 0 {
                counts.remove(&hash);
            }
        })
    }

    /// Returns whether some task waits for this account's capacity.
    pub fn has_waiters(&self) -> bool {
        self.pool.waiter_counts.lock().contains_key(&self.tenant_hash)
    }

    /// Counts `size_bytes`, whether or not the tenant has capacity.
    pub fn reserve_bytes(&self, size_bytes: usize) -> Reservation {
        let reservation = Reservation { account: self.clone(), size_bytes: 0.into() };
        reservation.set_size(size_bytes);
        reservation
    }

    /// Counts `bytes` until the last clone of the result is dropped.
    pub fn track_bytes(&self, bytes: Bytes) -> Bytes {
        Arc::new(self.reserve_bytes(bytes.len() + size_of::<ReservedBytes>())).attach_to(bytes)
    }
}

/// Bytes that count against an account until this is dropped.
pub struct Reservation {
    account: MemoryAccount,
    size_bytes: AtomicUsize,
}

impl Reservation {
    /// Returns the account that this counts against.
    pub fn get_account(&self) -> &MemoryAccount {
        &self.account
    }

    /// Returns the counted bytes.
    pub fn get_size(&self) -> usize {
        self.size_bytes.load(Relaxed)
    }

    /// Changes the counted bytes, whether or not the tenant has capacity.
    pub fn set_size(&self, size_bytes: usize) {
        if size_bytes == self.get_size() {
            return;
        }
        let mut usages = self.account.get_usages().lock();
        let change = size_bytes.wrapping_sub(self.size_bytes.swap(size_bytes, Relaxed));
        self.account.pool.used_bytes.fetch_add(change, Relaxed);
        let usage = usages.entry(self.account.tenant_hash).or_default();
        *usage = usage.wrapping_add(change);
        if *usage == 0 {
            usages.remove(&self.account.tenant_hash);
        }
    }

    /// Returns `bytes`, which now keep this reservation while a connection buffers them.
    pub fn attach_to(self: Arc<Self>, bytes: Bytes) -> Bytes {
        Bytes::from_owner(ReservedBytes { bytes, _reservation: self })
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.set_size(0);
    }
}

#[derive(derive_more::AsRef)]
struct ReservedBytes {
    #[as_ref([u8])]
    bytes: Bytes,
    _reservation: Arc<Reservation>,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_tenant_gets_half_of_the_free_memory_until_it_releases_it() {
        let pools = MemoryPools::new(64);
        let fill_share = |hash| {
            let account = pools.get_account(MemoryPurpose::Responses, TenantHash(hash));
            Vec::from_iter(std::iter::from_fn(|| {
                account.has_capacity().then(|| account.reserve_bytes(1))
            }))
        };
        let shares = [1, 2, 1, 3].map(fill_share);
        assert_eq!(shares.each_ref().map(Vec::len), [32, 16, 0, 8]);
        drop(shares);
        assert_eq!(fill_share(3).len(), 32);
    }
}
