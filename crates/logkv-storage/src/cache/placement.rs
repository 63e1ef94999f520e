//! Which tier holds each whole object, and which objects are evicted. Most functions here block.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use logkv_runtime::Instant;

use super::disk::{Allocation, BackgroundCause};
use super::history::HISTORY_IDLE_TIME;
use super::{CachedObject, ObjectCache, Residency};

/// An object that is larger than this share of the memory tier goes to disk.
const MIN_OBJECTS_IN_MEMORY: u64 = 5;
/// The current state may take the blocks' reserve down to this fraction of it.
const MIN_BLOCK_RESERVE_DIVISOR: u64 = 8;
/// Holds the files of a rewrite that have arrived before those that they replace are released.
const MIN_HEADROOM_BYTES: u64 = 128 << 20;
/// An object that was not read for this long is not in use.
const IDLE_TIME: Duration = Duration::from_secs(2);
/// An uploaded object becomes history if no replica has opened it after this time.
const MAX_UNCLAIMED_TIME: Duration = Duration::from_secs(600);
/// One pass over all objects frees this share of the disk, so their number does not set a write's cost.
const EVICTION_BATCH_DIVISOR: u64 = 50;
/// The least time between two sweeps, for each object that the first one visited.
const SWEEP_INTERVAL_PER_OBJECT: Duration = Duration::from_micros(100);

impl ObjectCache {
    /// Limits the memory tier to `limit_bytes` or its capacity, whichever is lower.
    pub fn set_memory_limit(&self, limit_bytes: u64) {
        self.memory_limit_bytes.store(limit_bytes.min(self.config.memory_capacity_bytes), Relaxed);
        self.evict_from_memory();
    }

    /// While the state is on disk, the memory tier keeps only indexes of the current state, in up to half of its
    /// capacity. Other caches make better use of the rest.
    pub fn set_state_on_disk(&self, is_on_disk: bool) {
        self.is_state_on_disk.store(is_on_disk, Relaxed);
    }

    /// See [`Self::set_state_on_disk`].
    pub fn is_state_on_disk(&self) -> bool {
        self.is_state_on_disk.load(Relaxed)
    }

    /// See [`Self::set_memory_limit`].
    pub fn get_memory_limit(&self) -> u64 {
        self.memory_limit_bytes.load(Relaxed)
    }

    /// Returns the part of the memory limit that objects may use.
    fn get_object_memory_limit(&self) -> u64 {
        let divisor = if self.is_state_on_disk() { 2 } else { 1 };
        self.get_memory_limit().min(self.config.memory_capacity_bytes / divisor)
    }

    /// Makes eviction discard the objects that have no handle and were not read for `timeout`.
    pub fn set_idle_timeout(&self, timeout: Duration) {
        *self.idle_timeout.lock() = timeout;
    }

    /// Discards the obsolete and the idle objects that have no handle.
    pub fn evict_objects(&self) {
        let names = std::mem::take(&mut *self.obsolete_names.lock());
        for name in names {
            let mut objects = self.objects.lock();
            match objects.get(&name).filter(|object| object.get_residency() == Residency::Obsolete)
            {
                Some(object) if Arc::strong_count(object) > 1 => {
                    self.obsolete_names.lock().push(name);
                }
                Some(_) => {
                    let object = objects.remove(&name);
                    drop(objects);
                    object.inspect(|object| self.discard_object(object));
                }
                None => {}
            }
        }
        let now = self.get_instant();
        if let Some(mut next_sweep) = self.next_sweep.try_lock().filter(|next| **next <= now) {
            *next_sweep = now + SWEEP_INTERVAL_PER_OBJECT * self.sweep_objects(now);
        }
    }

    /// Forgets the objects without a handle that are idle or not cached. Returns how many remain.
    fn sweep_objects(&self, now: Instant) -> u32 {
        let idle_timeout = *self.idle_timeout.lock();
        let is_unused = |_: &Arc<str>, object: &mut Arc<CachedObject>| {
            let (idle_time, is_held) =
                (now - object.get_last_use(now), Arc::strong_count(object) > 1);
            if !is_held && idle_time > MAX_UNCLAIMED_TIME {
                object.set_residency(object.get_residency().min(Residency::History));
            }
            !is_held && (!self.has_copy(object) || idle_time > idle_timeout)
        };
        let mut objects = self.objects.lock();
        let unused: Vec<_> = objects.extract_if(.., is_unused).collect();
        let object_count = objects.len() as u32;
        drop(objects);
        unused.iter().for_each(|(_, object)| self.discard_object(object));
        object_count
    }

    /// Returns whether the cache holds any part of `object`.
    pub(super) fn has_copy(&self, object: &CachedObject) -> bool {
        object.is_complete()
            || object.get_partial_copy().is_some()
            || self.blocks.lock().contains_object(object.id)
    }

    pub(super) fn discard_object(&self, object: &CachedObject) {
        self.blocks.lock().remove_blocks(object.id, 0..u64::MAX);
        self.discard_memory_copy(object);
        self.discard_disk_copy(object);
    }

    pub(super) fn discard_memory_copy(&self, object: &CachedObject) {
        let mut objects = self.memory_objects.lock();
        self.memory_size_bytes.fetch_sub(object.get_memory_size(), Relaxed);
        let (whole, part) = (object.memory_copy.swap(None), object.state.memory_part.swap(None));
        if whole.is_some() || part.is_some() {
            objects.remove(&object.id);
        }
        // The bytes are freed without the lock.
        drop(objects);
    }

    pub(super) fn discard_disk_copy(&self, object: &CachedObject) {
        if object.close_partial_copy(self) | object.disk_copy.swap(None).is_some() {
            self.disk_changes.notify_one();
        }
    }

    /// Returns the part of the disk that objects with `residency` may fill. The rest is reserved for blocks.
    fn get_object_capacity(&self, residency: Residency) -> u64 {
        let usable_bytes = self.disk.get_usable_size();
        let reserved_bytes =
            self.block_capacity_bytes.load(Relaxed).min(usable_bytes / super::BLOCK_SHARE_DIVISOR);
        let divisor = if residency < Residency::Current { 1 } else { MIN_BLOCK_RESERVE_DIVISOR };
        usable_bytes - reserved_bytes / divisor
    }

    /// Returns the part of the disk that the current state may fill without a pin, or that replicas may pin.
    fn get_state_capacity(&self) -> u64 {
        let capacity_bytes = self.get_object_capacity(Residency::Pinned);
        capacity_bytes - MIN_HEADROOM_BYTES.clamp(capacity_bytes / 50, capacity_bytes / 10)
    }

    /// Returns the part of the disk up to which pieces of history may fill it. Blocks keep their whole capacity, or
    /// half of a small disk, since they hold more of the hot bytes in the same space.
    pub(super) fn get_history_capacity(&self) -> u64 {
        let usable_bytes = self.disk.get_usable_size();
        usable_bytes - self.block_capacity_bytes.load(Relaxed).min(usable_bytes / 2)
    }

    /// Returns the bytes that blocks may take once whole objects have grown by `added_bytes`. Beyond their
    /// reserve they leave a margin, so that the stores in flight take no object's space.
    pub(super) fn get_block_capacity(&self, added_bytes: u64) -> u64 {
        let usable_bytes = self.disk.get_usable_size();
        let reserved_bytes = usable_bytes / super::BLOCK_SHARE_DIVISOR;
        let unused_bytes = usable_bytes.saturating_sub(self.get_object_disk_size() + added_bytes);
        unused_bytes
            .saturating_sub(reserved_bytes)
            .max(reserved_bytes.min(unused_bytes))
            .min(self.block_capacity_bytes.load(Relaxed))
    }

    pub(super) fn limit_blocks(&self, added_bytes: u64) {
        let block_limit = self.get_block_capacity(added_bytes) / self.block_size_bytes;
        self.blocks.lock().set_block_limit(block_limit as usize);
    }

    /// Returns the bytes that replicas may pin.
    pub fn get_pinnable_size(&self) -> u64 {
        let memory_bytes = if self.is_state_on_disk() { 0 } else { self.get_memory_limit() };
        self.get_state_capacity() + memory_bytes / 10 * 7
    }

    pub(super) fn fits_in_memory(&self, object: &CachedObject) -> bool {
        object.get_size() <= self.config.memory_capacity_bytes / MIN_OBJECTS_IN_MEMORY
            && (!self.is_state_on_disk() || object.is_current_index())
    }

    /// Stores all `bytes` of `object`. On disk it replaces only history, since a replica can download it later.
    pub(super) fn store_object(
        &self,
        object: &Arc<CachedObject>,
        bytes: &Bytes,
        cause: BackgroundCause,
    ) {
        object.record_use();
        match self.fits_in_memory(object) {
            true => self.store_in_memory(object, bytes),
            false => self.store_on_disk(object, bytes, Residency::History, cause),
        }
        self.finish_store(object);
    }

    /// Follows an attempt to store all of `object` in one tier.
    pub(super) fn finish_store(&self, object: &CachedObject) {
        object.record_use();
        self.disk_changes.notify_one();
        if object.is_complete() {
            object.close_partial_copy(self);
            object.state.completion.notify_waiters();
            self.blocks.lock().remove_blocks(object.id, 0..u64::MAX);
        }
        if object.is_in_memory() {
            self.write_through(object);
        }
        self.evict_from_memory();
    }

    pub(super) fn store_in_memory(&self, object: &Arc<CachedObject>, bytes: &Bytes) {
        let mut objects = self.memory_objects.lock();
        if !object.is_in_memory() {
            self.memory_size_bytes.fetch_sub(object.get_memory_size(), Relaxed);
            object.memory_copy.store(Some(Arc::new(bytes.clone())));
            object.state.memory_part.store(None);
            objects.insert(object.id, Arc::downgrade(object));
            self.memory_size_bytes.fetch_add(object.get_size(), Relaxed);
        }
    }

    /// See [`CachedObject::trim_memory_copy`].
    pub(super) fn trim_memory_copy(&self, object: &CachedObject, range: Range<u64>) {
        self.copy_to_disk(object);
        let Some(bytes) = object.read_memory(&range).filter(|_| object.is_on_disk()) else {
            return;
        };
        let part = Arc::new((range.start, Bytes::copy_from_slice(&bytes)));
        let _objects = self.memory_objects.lock();
        if object.is_in_memory() {
            object.state.memory_part.store(Some(part));
            object.memory_copy.store(None);
            self.memory_size_bytes.fetch_sub(object.get_size() - object.get_memory_size(), Relaxed);
        }
    }

    /// Evicts objects up to `max_evicted` for it.
    pub(super) fn store_on_disk(
        &self,
        object: &CachedObject,
        bytes: &Bytes,
        max_evicted: Residency,
        cause: BackgroundCause,
    ) {
        if !object.is_on_disk()
            && let Some(allocation) = self.allocate_disk_space(object, max_evicted)
        {
            object.disk_copy.store(self.disk.write_bytes(allocation, bytes.clone(), cause));
            self.disk_changes.notify_one();
        }
    }

    pub(super) fn list_memory_objects(&self) -> Vec<Arc<CachedObject>> {
        self.memory_objects.lock().values().filter_map(std::sync::Weak::upgrade).collect()
    }

    /// Returns whether `object` can move from disk to memory. An index may replace anything but the
    /// indexes in use, and any other object needs free memory.
    pub(super) fn can_promote(&self, object: &CachedObject) -> bool {
        let now = self.get_instant();
        let is_kept = |other: &Arc<CachedObject>| {
            other.is_current_index() && now - other.get_last_use(now) < IDLE_TIME
        };
        let kept_bytes = match object.is_current_index() {
            true => {
                let kept = self.list_memory_objects().into_iter().filter(is_kept);
                kept.map(|other| other.get_memory_size()).sum()
            }
            false => self.memory_size_bytes.load(Relaxed),
        };
        kept_bytes + object.get_size() <= self.get_object_memory_limit()
    }

    /// Evicts history first and indexes last. What is current, an index or in use moves to the disk.
    pub fn evict_from_memory(&self) {
        let get_excess = || {
            let limit_bytes = self.get_object_memory_limit();
            self.memory_size_bytes.load(Relaxed).saturating_sub(limit_bytes)
        };
        let has_misplaced_object =
            || self.list_memory_objects().iter().any(|object| !self.fits_in_memory(object));
        if get_excess() <= self.get_object_memory_limit() / EVICTION_BATCH_DIVISOR
            && !(self.is_state_on_disk() && has_misplaced_object())
        {
            return;
        }
        let (_guard, now) = (self.memory_eviction_lock.lock(), self.get_instant());
        let mut candidates = self.list_memory_objects();
        candidates.sort_by_cached_key(|object| {
            let residency = object.get_residency().min(Residency::Current);
            (residency, object.is_current_index(), object.get_eviction_rank(now))
        });
        for object in
            candidates.iter().filter(|object| get_excess() > 0 || !self.fits_in_memory(object))
        {
            let residency = object.get_residency();
            let is_valuable = object.is_index() || now - object.get_last_use(now) < IDLE_TIME;
            if let Some(bytes) = object.memory_copy.load_full()
                && (residency > Residency::History
                    || residency == Residency::History && is_valuable)
            {
                self.store_on_disk(object, &bytes, residency, BackgroundCause::Write);
            }
            self.discard_memory_copy(object);
        }
        if self.disk.is_in_memory() {
            self.discard_idle_history(now);
        }
    }

    /// A disk cache on tmpfs takes the memory that eviction has freed, so it keeps only the history in use.
    fn discard_idle_history(&self, now: Instant) {
        for object in self.list_objects() {
            if object.get_residency() == Residency::History
                && !object.is_index()
                && now - object.get_last_use(now) >= IDLE_TIME
            {
                self.discard_disk_copy(&object);
            }
        }
    }

    /// Allocates the space of `object`, and evicts objects up to `max_evicted` for it.
    pub(super) fn allocate_disk_space(
        &self,
        object: &CachedObject,
        max_evicted: Residency,
    ) -> Option<Allocation> {
        let (_guard, size_bytes) =
            (self.disk_eviction_lock.lock(), self.disk.align_up(object.get_size()));
        let capacity_bytes = match object.get_residency() {
            Residency::Current => self.get_state_capacity(),
            residency => self.get_object_capacity(residency),
        };
        let limit_bytes = capacity_bytes.checked_sub(size_bytes)?;
        let history_limit_bytes = limit_bytes
            .min(self.get_object_capacity(Residency::History).saturating_sub(size_bytes));
        if self.get_object_disk_size() > history_limit_bytes {
            let batch_bytes = capacity_bytes / EVICTION_BATCH_DIVISOR;
            self.evict_from_disk(history_limit_bytes.saturating_sub(batch_bytes), |other| {
                other.get_residency() <= max_evicted.min(Residency::History)
            });
        }
        if self.get_object_disk_size() > limit_bytes && max_evicted > Residency::History {
            self.evict_from_disk(limit_bytes, |other| other.get_residency() <= max_evicted);
        }
        self.allocate_within_limit(size_bytes, limit_bytes)
    }

    /// Allocates the space for the pieces of `object`. It evicts only history that is not in use, and no file that was
    /// a shard's current state when its replica or the last process ended.
    pub(super) fn allocate_history_space(&self, object: &CachedObject) -> Option<Allocation> {
        let (_guard, now) = (self.disk_eviction_lock.lock(), self.get_instant());
        let (size_bytes, capacity_bytes) =
            (self.disk.align_up(object.get_size()), self.get_history_capacity());
        let limit_bytes = capacity_bytes.checked_sub(size_bytes)?;
        if self.get_object_disk_size() > limit_bytes {
            let batch_bytes = capacity_bytes / EVICTION_BATCH_DIVISOR;
            self.evict_from_disk(limit_bytes.saturating_sub(batch_bytes), |other| {
                other.get_residency() <= Residency::History
                    && other.get_shard_id().is_none()
                    && now - other.get_last_use(now) >= HISTORY_IDLE_TIME
            });
        }
        let allocation = self.allocate_within_limit(size_bytes, limit_bytes);
        if allocation.is_none() {
            self.pause_history_pieces();
        }
        allocation
    }

    /// Allocates `size_bytes`, unless the objects on the disk exceed `limit_bytes` already.
    fn allocate_within_limit(&self, size_bytes: u64, limit_bytes: u64) -> Option<Allocation> {
        let has_capacity = self.get_object_disk_size() <= limit_bytes;
        has_capacity.then(|| self.limit_blocks(size_bytes))?;
        let allocation = self.disk.allocate_bytes(size_bytes);
        // A failure must be reported.
        self.disk_changes.notify_one();
        allocation
    }

    fn get_object_disk_size(&self) -> u64 {
        let block_bytes = self.blocks.lock().get_block_count() as u64 * self.block_size_bytes;
        self.disk.get_used_size().saturating_sub(block_bytes)
    }

    /// Evicts the objects that `is_evictable` selects until `limit_bytes` remain. A pinned object loses its copy
    /// only if it is in memory too.
    fn evict_from_disk(&self, limit_bytes: u64, is_evictable: impl Fn(&CachedObject) -> bool) {
        let (mut candidates, now) = (self.list_objects(), self.get_instant());
        candidates.retain(|object| {
            let is_partial =
                || object.get_partial_copy().is_some_and(|copy| copy.get_allocation().is_some());
            (object.disk_copy.load().is_some() || is_partial())
                && is_evictable(object)
                && (object.get_residency() < Residency::Pinned || object.is_in_memory())
        });
        candidates.sort_by_cached_key(|object| {
            (object.get_residency(), object.get_shard_id().is_some(), object.get_eviction_rank(now))
        });
        for object in candidates.iter().take_while(|_| self.get_object_disk_size() > limit_bytes) {
            if object.has_history_pieces() && now - object.get_last_use(now) < HISTORY_IDLE_TIME {
                self.pause_history_pieces();
            }
            self.discard_disk_copy(object);
        }
    }
}
