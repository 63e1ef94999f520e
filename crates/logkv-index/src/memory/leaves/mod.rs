//! The order of the rows: the keys of the ranges that scans have crossed (journal/row-index.md).
//!
//! A *leaf* lists the keys of one range of a tenant. A scan takes its keys from consecutive leaves and their
//! versions from the rows, so neither an overwrite nor a row's eviction changes a leaf.
//!
//! Invariant: a leaf has every key of its range that has a value at any txid from its `from_txid` on, among the
//! transactions that its replica has appended. It may have other keys, whose rows show that they have no value.
//! So a delete and a discard change no leaf. The replica inserts a range while it holds the lock of the tail from
//! which it took the later puts, and adds a key after it adds the put to the tail, before that is committed.

mod leaf;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use logkv_protocol::{Tenant, Txid};
use parking_lot::{Mutex, RwLock};
use xxhash_rust::xxh3::xxh3_64_with_seed;

pub(crate) use self::leaf::Leaf;
use self::leaf::{compute_length, compute_weight};
use super::{OrderedKey, RowKey};
use crate::Direction;

/// A directory then has a few dozen leaves, unless one tenant has more.
const MEMORY_BYTES_PER_DIRECTORY: u64 = 1 << 20;
const MAX_DIRECTORY_COUNT: u64 = 1 << 14;
/// Bounds the time for which a sweep holds a directory's lock.
const MAX_SWEPT_LEAVES_PER_LOCK: usize = 32;
/// A full cache frees this share of its capacity for new leaves.
const FREE_SHARE_DIVISOR: u64 = 8;

/// A tenant of one replica.
#[derive(Clone, Copy)]
pub(crate) struct LeafTenant<'a> {
    /// It tells apart the replicas, as [`RowKey::hash`] does, and also the tenants.
    hash: u64,
    name: &'a str,
}

impl<'a> LeafTenant<'a> {
    pub fn new(seed: u64, tenant: Tenant<'a>) -> Self {
        Self { hash: xxh3_64_with_seed(tenant.name.as_bytes(), seed), name: tenant.name }
    }

    fn create_position(self, boundary: &[u8]) -> Position {
        let Self { hash, name } = self;
        (hash, OrderedKey::from_row_key(&RowKey { hash, tenant: name, key: boundary }))
    }
}

/// The hash of a [`LeafTenant`], and a boundary.
type Position = (u64, OrderedKey);

fn get_tenant_name((hash, boundary): &Position) -> &str {
    RowKey::decode(*hash, &boundary.encoded_key).tenant
}

/// By the start of each range. Invariant: the ranges of a tenant are disjoint.
type Directory = BTreeMap<Position, Leaf>;

/// Returns the leaf that a scan enters from `boundary`.
fn find_in_directory<'a>(
    directory: &'a Directory,
    tenant: LeafTenant<'_>,
    boundary: &[u8],
    direction: Direction,
) -> Option<&'a Leaf> {
    let position = tenant.create_position(boundary);
    let mut leaves = match direction {
        Direction::Forward => directory.range(..=position),
        Direction::Reverse => directory.range(..position),
    };
    let (position, leaf) = leaves.next_back().filter(|((hash, _), _)| *hash == tenant.hash)?;
    leaf.prefetch_bytes();
    let end = leaf.get_range().end;
    let is_in_range = boundary < end || direction == Direction::Reverse && boundary == end;
    (is_in_range && get_tenant_name(position) == tenant.name).then_some(leaf)
}

/// The next leaf that a sweep visits.
#[derive(Default)]
struct SweepCursor {
    directory_index: usize,
    position: Position,
}

pub(crate) struct LeafCache {
    /// By the hash of a [`LeafTenant`].
    directories: Box<[RwLock<Directory>]>,
    /// See [`crate::IndexConfig::leaf_key_count`].
    leaf_key_count: usize,
    capacity_bytes: AtomicU64,
    size_bytes: AtomicU64,
    /// The pages that it has served.
    pub hit_count: AtomicU64,
    eviction_cursor: Mutex<SweepCursor>,
}

impl LeafCache {
    /// Creates a cache whose capacity is 0, for a node with `total_bytes` of memory.
    pub fn new(total_bytes: u64, leaf_key_count: usize) -> Self {
        assert!(leaf_key_count > 0, "leaf_key_count must be positive");
        let count = (total_bytes / MEMORY_BYTES_PER_DIRECTORY).clamp(1, MAX_DIRECTORY_COUNT);
        Self {
            directories: (0..count).map(|_| RwLock::default()).collect(),
            leaf_key_count,
            capacity_bytes: 0.into(),
            size_bytes: 0.into(),
            hit_count: 0.into(),
            eviction_cursor: Mutex::default(),
        }
    }

    pub fn get_size(&self) -> u64 {
        self.size_bytes.load(Relaxed)
    }

    fn get_directory(&self, tenant: LeafTenant<'_>) -> &RwLock<Directory> {
        &self.directories[tenant.hash as usize % self.directories.len()]
    }

    /// Returns the leaf that a scan enters from `boundary`.
    pub fn find_leaf(
        &self,
        tenant: LeafTenant<'_>,
        boundary: &[u8],
        direction: Direction,
    ) -> Option<Leaf> {
        find_in_directory(&self.get_directory(tenant).read(), tenant, boundary, direction).cloned()
    }

    /// Records that `keys` are complete for `range` from `from_txid` on, unless the cache is full. The leaves that
    /// overlap or touch `range` are joined with it, so that scans with different starts leave no small leaves.
    /// Returns about the memory that `range` takes, or would take.
    pub fn insert_range(
        &self,
        tenant: LeafTenant<'_>,
        range: Range<&[u8]>,
        keys: &[&[u8]],
        from_txid: Txid,
    ) -> u64 {
        let weight = compute_weight(range.start, compute_length(&range, keys));
        if self.get_size() >= self.capacity_bytes.load(Relaxed) {
            return weight;
        }
        let directory = &mut *self.get_directory(tenant).write();
        let [lower, upper] = [(range.start, Direction::Reverse), (range.end, Direction::Forward)]
            .map(|(boundary, direction)| {
                find_in_directory(directory, tenant, boundary, direction).cloned()
            });
        let start = lower.as_ref().map_or(range.start, |leaf| leaf.get_range().start);
        let end = upper.as_ref().map_or(range.end, |leaf| leaf.get_range().end);
        let from_txid =
            lower.iter().chain(&upper).map(Leaf::get_from_txid).fold(from_txid, Txid::max);
        let lower_keys = lower.iter().flat_map(Leaf::iterate_keys).filter(|key| *key < range.start);
        let upper_keys = upper.iter().flat_map(Leaf::iterate_keys).filter(|key| *key >= range.end);
        let keys = Vec::from_iter(lower_keys.chain(keys.iter().copied()).chain(upper_keys));
        let positions = tenant.create_position(start)..tenant.create_position(end);
        directory.extract_if(positions, |_, _| true).for_each(|(_, leaf)| self.release_leaf(&leaf));
        let leaf_count = keys.len().div_ceil(self.leaf_key_count).max(1);
        for index in 0..leaf_count {
            let [first, next] = [index, index + 1].map(|index| index * keys.len() / leaf_count);
            let start = if index == 0 { start } else { keys[first] };
            let range = start..keys.get(next).copied().unwrap_or(end);
            self.insert_leaf(directory, tenant, Leaf::new(range, &keys[first..next], from_txid));
        }
        weight
    }

    /// Adds a key that is put to the leaf of its range, if there is one. A leaf that has doubled is removed
    /// instead, so that only scans make the cache grow further. Returns whether it has changed a leaf.
    pub fn add_key(&self, tenant: LeafTenant<'_>, key: &[u8]) -> bool {
        let find_incomplete_leaf = |directory: &Directory| {
            let leaf = find_in_directory(directory, tenant, key, Direction::Forward)?;
            (!leaf.contains_key(key)).then(|| leaf.clone())
        };
        let lock = self.get_directory(tenant);
        if find_incomplete_leaf(&lock.read()).is_none() {
            return false;
        }
        let directory = &mut *lock.write();
        let Some(leaf) = find_incomplete_leaf(directory) else { return false };
        directory.remove(&tenant.create_position(leaf.get_range().start));
        self.release_leaf(&leaf);
        if leaf.get_key_count() < 2 * self.leaf_key_count {
            let mut keys = Vec::from_iter(leaf.iterate_keys());
            keys.insert(leaf.count_keys_below(key), key);
            let leaf = Leaf::new(leaf.get_range(), &keys, leaf.get_from_txid());
            self.insert_leaf(directory, tenant, leaf);
        }
        true
    }

    fn insert_leaf(&self, directory: &mut Directory, tenant: LeafTenant<'_>, leaf: Leaf) {
        self.size_bytes.fetch_add(leaf.get_weight(), Relaxed);
        let previous = directory.insert(tenant.create_position(leaf.get_range().start), leaf);
        assert!(previous.is_none(), "the leaves of a tenant must be disjoint");
    }

    fn release_leaf(&self, leaf: &Leaf) {
        self.size_bytes.fetch_sub(leaf.get_weight(), Relaxed);
    }

    /// Sets the size from which no range is inserted, and evicts by CLOCK until there is free space below it.
    pub fn set_capacity(&self, capacity_bytes: u64) {
        self.capacity_bytes.store(capacity_bytes, Relaxed);
        let mut cursor = self.eviction_cursor.lock();
        let is_full = || self.get_size() > capacity_bytes - capacity_bytes / FREE_SHARE_DIVISOR;
        // Scans may use every leaf again before each visit, so the last pass ignores that.
        for is_last_pass in [false, false, false, true, true] {
            let is_evicted =
                |_: &str, leaf: &Leaf| is_full() && (!leaf.take_usage() || is_last_pass);
            while is_full() && self.sweep_leaves(&mut cursor, is_evicted) {}
        }
    }

    /// Removes the leaves that have served no scan since the previous call.
    pub fn remove_idle_leaves(&self) {
        self.remove_leaves(|_, leaf| !leaf.take_usage());
    }

    /// Removes the leaves of each tenant whose stored name `is_removed`.
    pub fn remove_tenants(&self, is_removed: impl Fn(&str) -> bool) {
        self.remove_leaves(|name, _| is_removed(name));
    }

    fn remove_leaves(&self, is_removed: impl Fn(&str, &Leaf) -> bool) {
        let mut cursor = SweepCursor::default();
        while self.sweep_leaves(&mut cursor, &is_removed) {}
    }

    /// Visits the next few leaves with their tenants' names. Returns false if `cursor` has wrapped around.
    fn sweep_leaves(
        &self,
        cursor: &mut SweepCursor,
        is_removed: impl Fn(&str, &Leaf) -> bool,
    ) -> bool {
        let lock = &self.directories[cursor.directory_index];
        let (removed_positions, next_position) = {
            let directory = lock.read();
            let mut leaves = directory.range::<Position, _>(&cursor.position..);
            let removed = (leaves.by_ref().take(MAX_SWEPT_LEAVES_PER_LOCK))
                .filter(|(position, leaf)| is_removed(get_tenant_name(position), leaf));
            let removed_positions = Vec::from_iter(removed.map(|(position, _)| position.clone()));
            (removed_positions, leaves.next().map(|(position, _)| position.clone()))
        };
        for position in removed_positions {
            lock.write().remove(&position).inspect(|leaf| self.release_leaf(leaf));
        }
        let has_next = next_position.is_some();
        cursor.position = next_position.unwrap_or_default();
        if !has_next {
            cursor.directory_index = (cursor.directory_index + 1) % self.directories.len();
        }
        has_next || cursor.directory_index > 0
    }
}
