//! A semaphore with a share and a first-in, first-out queue for each tenant.
//!
//! A tenant may take more only while it holds less than is free, as in a memory pool. Freed permits go to
//! the waiting tenant that holds the fewest. One acquisition may exceed the limit, so any size succeeds.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use logkv_protocol::TenantHash;
use parking_lot::Mutex;
use tokio::sync::oneshot;

#[derive(Default)]
struct Share {
    held_count: usize,
    /// The number of permits that each waiter needs, by IDs that increase with their arrival.
    waiters: BTreeMap<u64, (usize, oneshot::Sender<()>)>,
}

impl Share {
    fn get_queue_key(&self, hash: TenantHash) -> Option<(usize, u64, TenantHash)> {
        Some((self.held_count, *self.waiters.first_key_value()?.0, hash))
    }
}

#[derive(Default)]
struct SemaphoreState {
    limit: usize,
    /// The sum of each share's `held_count`.
    held_count: usize,
    /// Of the tenants that hold or wait.
    shares: BTreeMap<TenantHash, Share>,
    /// The tenants that wait. Invariant: each holds at least as much as is free.
    queue: BTreeSet<(usize, u64, TenantHash)>,
    last_waiter_id: u64,
}

impl SemaphoreState {
    fn count_free_permits(&self) -> usize {
        self.limit.saturating_sub(self.held_count)
    }

    fn update_share<T>(&mut self, hash: TenantHash, update: impl FnOnce(&mut Share) -> T) -> T {
        let share = self.shares.entry(hash).or_default();
        if let Some(key) = share.get_queue_key(hash) {
            self.queue.remove(&key);
        }
        self.held_count -= share.held_count;
        let result = update(share);
        self.held_count += share.held_count;
        self.queue.extend(share.get_queue_key(hash));
        if share.held_count == 0 && share.waiters.is_empty() {
            self.shares.remove(&hash);
        }
        result
    }

    fn try_take_permits(&mut self, hash: TenantHash, count: usize) -> bool {
        let held_count = self.shares.get(&hash).map_or(0, |share| share.held_count);
        let has_capacity = held_count < self.count_free_permits();
        if has_capacity {
            self.update_share(hash, |share| share.held_count += count);
        }
        has_capacity
    }

    /// Returns the next waiter whose tenant is below its share, which then holds its permits.
    fn grant_permits(&mut self) -> Option<oneshot::Sender<()>> {
        let (_, _, hash) = *self.queue.first().filter(|key| key.0 < self.count_free_permits())?;
        self.update_share(hash, |share| {
            let (_, (count, sender)) = share.waiters.pop_first()?;
            share.held_count += count;
            Some(sender)
        })
    }
}

#[derive(Clone)]
pub(crate) struct FairSemaphore(Arc<Mutex<SemaphoreState>>);

impl FairSemaphore {
    pub fn new(limit: usize) -> Self {
        Self(Arc::new(Mutex::new(SemaphoreState { limit, ..SemaphoreState::default() })))
    }

    pub fn set_limit(&self, limit: usize) {
        self.update_state(|state| state.limit = limit);
    }

    pub fn count_held_permits(&self) -> usize {
        self.0.lock().held_count
    }

    pub fn has_waiters(&self) -> bool {
        !self.0.lock().queue.is_empty()
    }

    /// Returns `None` if the tenant with `hash` holds its share.
    pub fn try_acquire_permits(&self, hash: TenantHash, count: usize) -> Option<FairPermit> {
        let has_permits = self.0.lock().try_take_permits(hash, count);
        has_permits.then(|| FairPermit { semaphore: self.clone(), hash, count, waiter_id: None })
    }

    /// A future that is not polled keeps the permits that it was granted.
    pub async fn acquire_permits(&self, hash: TenantHash, count: usize) -> FairPermit {
        let (waiter_id, grant) = {
            let mut state = self.0.lock();
            if state.try_take_permits(hash, count) {
                return FairPermit { semaphore: self.clone(), hash, count, waiter_id: None };
            }
            state.last_waiter_id += 1;
            let (id, (sender, grant)) = (state.last_waiter_id, oneshot::channel());
            state.update_share(hash, |share| share.waiters.insert(id, (count, sender)));
            (Some(id), grant)
        };
        let permit = FairPermit { semaphore: self.clone(), hash, count, waiter_id };
        grant.await.expect("only a grant or the permit removes a waiter");
        permit
    }

    fn update_state(&self, update: impl FnOnce(&mut SemaphoreState)) {
        let mut state = self.0.lock();
        update(&mut state);
        let senders = Vec::from_iter(std::iter::from_fn(|| state.grant_permits()));
        drop(state);
        for sender in senders {
            sender.send(()).ok();
        }
    }
}

/// Dropping it releases its permits, or removes its waiter if they were not granted.
pub(crate) struct FairPermit {
    semaphore: FairSemaphore,
    hash: TenantHash,
    count: usize,
    waiter_id: Option<u64>,
}

impl Drop for FairPermit {
    fn drop(&mut self) {
        let release_permits = |share: &mut Share| {
            if self.waiter_id.and_then(|id| share.waiters.remove(&id)).is_none() {
                share.held_count -= self.count;
            }
        };
        self.semaphore.update_state(|state| state.update_share(self.hash, release_permits));
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn freed_permits_go_to_the_oldest_waiter_of_the_tenant_that_holds_the_fewest() {
        let semaphore = FairSemaphore::new(8);
        let mut shares = [1, 2, 3, 4].map(|hash| {
            let try_acquire = || semaphore.try_acquire_permits(TenantHash(hash), 1);
            Vec::from_iter(std::iter::from_fn(try_acquire))
        });
        assert_eq!(shares.each_ref().map(Vec::len), [4, 2, 1, 1]);
        let [heavy, cancelled, mut first, mut second] = [1, 5, 5, 5].map(|hash| {
            let mut waiter = semaphore.acquire_permits(TenantHash(hash), 1).boxed();
            assert!((&mut waiter).now_or_never().is_none());
            waiter
        });
        drop(cancelled);
        shares[0].pop();
        assert!((&mut second).now_or_never().is_none());
        let permit = (&mut first).now_or_never().unwrap();
        // The waiters are dropped after their grants.
        drop((shares, permit, heavy, second));
        assert_eq!((semaphore.count_held_permits(), semaphore.has_waiters()), (0, false));
        assert!(semaphore.0.lock().shares.is_empty());
    }
}
