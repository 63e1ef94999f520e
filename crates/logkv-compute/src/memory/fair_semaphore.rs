//! A semaphore with a share and a first-in, first-out queue for each tenant.
//!
//! A tenant may take more only while it holds less than is free, as in a memory pool. Freed permits go to
//! the waiting tenant that holds the fewest. One acquisition may exceed the limit, so any size succeeds.
//!
//! If the queue is longer than its callers' timeout, each would get its permits just before it leaves, and no
//! work would be of use. The cancellation of the oldest waiter shows that. An adaptive semaphore then serves
//! the newest first, as many as were waiting. A waiter that stays is the oldest after one timeout, so it is
//! overtaken only for a bounded time.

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
    fn get_queue_key(&self, hash: TenantHash, is_lifo: bool) -> Option<(usize, u64, TenantHash)> {
        let rank = match is_lifo {
            true => !*self.waiters.last_key_value()?.0,
            false => *self.waiters.first_key_value()?.0,
        };
        Some((self.held_count, rank, hash))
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
    /// The IDs of all permits that wait or have waited, if the semaphore is adaptive.
    waiter_ids: Option<BTreeSet<u64>>,
    /// The number of further grants that go to the newest waiter.
    lifo_count: usize,
}

impl SemaphoreState {
    fn count_free_permits(&self) -> usize {
        self.limit.saturating_sub(self.held_count)
    }

    fn update_share<T>(&mut self, hash: TenantHash, update: impl FnOnce(&mut Share) -> T) -> T {
        let (share, is_lifo) = (self.shares.entry(hash).or_default(), self.lifo_count > 0);
        if let Some(key) = share.get_queue_key(hash, is_lifo) {
            self.queue.remove(&key);
        }
        self.held_count -= share.held_count;
        let result = update(share);
        self.held_count += share.held_count;
        self.queue.extend(share.get_queue_key(hash, is_lifo));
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
        let is_lifo = self.lifo_count > 0;
        let sender = self.update_share(hash, |share| {
            let (_, (count, sender)) =
                if is_lifo { share.waiters.pop_last() } else { share.waiters.pop_first() }?;
            share.held_count += count;
            Some(sender)
        });
        self.set_lifo_count(self.lifo_count.saturating_sub(1));
        sender
    }

    fn remove_waiter_id(&mut self, waiter_id: u64, is_cancelled: bool) {
        let Some(ids) = &mut self.waiter_ids else { return };
        let is_oldest = ids.first() == Some(&waiter_id);
        ids.remove(&waiter_id);
        let waiter_count = ids.len();
        if is_oldest && is_cancelled || waiter_count == 0 {
            self.set_lifo_count(waiter_count);
        }
    }

    fn set_lifo_count(&mut self, lifo_count: usize) {
        let (was_lifo, is_lifo) = (self.lifo_count > 0, lifo_count > 0);
        self.lifo_count = lifo_count;
        if is_lifo != was_lifo {
            let keys =
                self.shares.iter().filter_map(|(hash, share)| share.get_queue_key(*hash, is_lifo));
            self.queue = keys.collect();
        }
    }
}

#[derive(Clone)]
pub(crate) struct FairSemaphore(Arc<Mutex<SemaphoreState>>);

impl FairSemaphore {
    pub fn new(limit: usize) -> Self {
        Self(Arc::new(Mutex::new(SemaphoreState { limit, ..SemaphoreState::default() })))
    }

    /// Creates one that serves the newest waiters first after the oldest was cancelled.
    pub fn new_adaptive(limit: usize) -> Self {
        let semaphore = Self::new(limit);
        semaphore.0.lock().waiter_ids = Some(BTreeSet::new());
        semaphore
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
        has_permits.then(|| self.create_permit(hash, count, None))
    }

    fn create_permit(&self, hash: TenantHash, count: usize, waiter_id: Option<u64>) -> FairPermit {
        FairPermit { semaphore: self.clone(), hash, count, waiter_id, is_used: waiter_id.is_none() }
    }

    /// A future that is not polled keeps the permits that it was granted.
    pub async fn acquire_permits(&self, hash: TenantHash, count: usize) -> FairPermit {
        let (waiter_id, grant) = {
            let mut state = self.0.lock();
            if state.try_take_permits(hash, count) {
                return self.create_permit(hash, count, None);
            }
            state.last_waiter_id += 1;
            let (id, (sender, grant)) = (state.last_waiter_id, oneshot::channel());
            state.update_share(hash, |share| share.waiters.insert(id, (count, sender)));
            if let Some(ids) = &mut state.waiter_ids {
                ids.insert(id);
            }
            (Some(id), grant)
        };
        let mut permit = self.create_permit(hash, count, waiter_id);
        grant.await.expect("only a grant or the permit removes a waiter");
        permit.is_used = true;
        permit
    }

    /// Precedes long work. It keeps all but a few of a tenant's tasks out of the threads' run queues, where
    /// every other task would wait for the work of all of them. Work that yields but never waits keeps the result.
    pub async fn wait_for_turn(&self, hash: TenantHash, count: usize) -> FairPermit {
        let mut permit = self.acquire_permits(hash, count).await;
        permit.is_used = false;
        // The tenant's other runnable tasks then find the permits taken, and closed sockets are noticed.
        tokio::task::yield_now().await;
        permit.is_used = true;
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
    /// Whether it was returned to its caller, which has otherwise been cancelled.
    is_used: bool,
}

impl Drop for FairPermit {
    fn drop(&mut self) {
        let release_permits = |share: &mut Share| {
            if self.waiter_id.and_then(|id| share.waiters.remove(&id)).is_none() {
                share.held_count -= self.count;
            }
        };
        self.semaphore.update_state(|state| {
            state.update_share(self.hash, release_permits);
            self.waiter_id.into_iter().for_each(|id| state.remove_waiter_id(id, !self.is_used));
        });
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

    #[test]
    fn newest_waiters_are_first_for_one_queue_length_after_the_oldest_is_cancelled() {
        let list_grants = |cancelled_index: u64, tenant_count: u64| {
            let semaphore = FairSemaphore::new_adaptive(1);
            let mut permit = semaphore.try_acquire_permits(TenantHash(0), 1);
            let add_waiter = |index: u64| {
                let mut waiter =
                    semaphore.acquire_permits(TenantHash(index % tenant_count), 1).boxed();
                assert!((&mut waiter).now_or_never().is_none());
                (index, waiter)
            };
            let mut waiters = BTreeMap::from_iter((0..4).map(add_waiter));
            waiters.remove(&cancelled_index);
            let grant_next = |new_index| {
                waiters.extend([add_waiter(new_index)]);
                drop(permit.take());
                let mut polls = waiters.iter_mut();
                let (index, granted) =
                    polls.find_map(|(index, each)| Some((*index, each.now_or_never()?))).unwrap();
                waiters.remove(&index);
                permit = Some(granted);
                index
            };
            Vec::from_iter((4..10).map(grant_next))
        };
        for tenant_count in [1, 3, 100] {
            assert_eq!(list_grants(0, tenant_count), [4, 5, 6, 1, 2, 3]);
            assert_eq!(list_grants(1, tenant_count), [0, 2, 3, 4, 5, 6]);
        }
    }
}
