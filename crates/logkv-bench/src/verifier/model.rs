//! One tenant's acknowledged writes, by key and in log order.

use std::collections::VecDeque;
use std::ops::{Index, IndexMut, Range};

use foldhash::HashMap;
use itertools::Itertools;
use logkv_runtime::prefetch_value;
use smallvec::SmallVec;

use super::lifetimes::LifetimeTree;
use crate::dataset::ValueId;

/// A tenant keeps this many changes whatever their age, for its watches that are rarely sent one.
const MIN_CHANGE_COUNT: usize = 128;

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Version {
    pub txid: u64,
    pub value: ValueId,
}

impl Version {
    pub const INITIAL: Self = Self { txid: 0, value: ValueId::ABSENT };
}

/// Those of one key, in txid order.
pub type Versions = SmallVec<[Version; 1]>;

#[derive(Clone, Copy)]
pub struct Change {
    pub txid: u64,
    pub key: u32,
    pub value: ValueId,
    pub scheduled_us: u64,
    pub acknowledged_us: u64,
}

impl Change {
    /// Returns its position in the order of a stream.
    pub fn get_position(&self) -> (u64, u32) {
        (self.txid, self.key)
    }
}

/// Which of a tenant's changes are kept in log order, for its watches and replays.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum ChangeRetention {
    #[default]
    None,
    /// Those that a read may still name.
    Recent,
    /// For a stream that may fall behind without bound.
    All,
}

/// The models of consecutive tenants, by tenant.
pub struct Models {
    first_tenant: u32,
    models: Vec<TenantModel>,
}

impl Models {
    pub fn new(tenants: Range<u32>) -> Self {
        Self {
            first_tenant: tenants.start,
            models: tenants.map(|_| TenantModel::default()).collect(),
        }
    }
}

impl Index<u32> for Models {
    type Output = TenantModel;

    fn index(&self, tenant: u32) -> &TenantModel {
        &self.models[(tenant - self.first_tenant) as usize]
    }
}

impl IndexMut<u32> for Models {
    fn index_mut(&mut self, tenant: u32) -> &mut TenantModel {
        &mut self.models[(tenant - self.first_tenant) as usize]
    }
}

#[derive(Default)]
pub struct TenantModel {
    /// By key.
    versions: Vec<Versions>,
    lifetimes: LifetimeTree,
    /// A key's versions below this txid may have been dropped, except for the last of them.
    dropped_version_txid: u64,
    /// Sorted by position.
    pub changes: VecDeque<Change>,
    /// The position of `changes[0]` among all changes.
    pub dropped_change_count: u64,
    /// The txid of the last change that was dropped.
    pub dropped_change_txid: u64,
    pub change_retention: ChangeRetention,
    /// By key, the writes that may have been applied, under any txid.
    unknown_writes: HashMap<u32, Vec<ValueId>>,
}

impl TenantModel {
    /// Adds `changes`, which are sorted by position, and may drop what no answer at or above
    /// `oldest_txid` depends on.
    pub fn add_changes(&mut self, changes: impl Iterator<Item = Change> + Clone, oldest_txid: u64) {
        changes.clone().for_each(|change| self.add_version(change, oldest_txid));
        let first =
            changes.clone().next().filter(|_| self.change_retention != ChangeRetention::None);
        let Some(first) = first else { return };
        let is_later = |other: &&Change| other.get_position() > first.get_position();
        match self.changes.iter().rev().take_while(is_later).count() {
            0 => self.changes.extend(changes),
            later_count => {
                let later = self.changes.split_off(self.changes.len() - later_count);
                let is_ordered =
                    |left: &Change, right: &Change| left.get_position() <= right.get_position();
                self.changes.extend(later.into_iter().merge_by(changes, is_ordered));
            }
        }
        while self.change_retention == ChangeRetention::Recent
            && self.changes.len() > MIN_CHANGE_COUNT
            && let Some(dropped) = self.changes.pop_front_if(|first| first.txid < oldest_txid)
        {
            self.dropped_change_count += 1;
            self.dropped_change_txid = dropped.txid;
        }
    }

    fn add_version(&mut self, Change { txid, key, value, .. }: Change, oldest_txid: u64) {
        if self.versions.len() <= key as usize {
            self.versions.resize(key as usize + 1, SmallVec::new());
        }
        self.lifetimes.invalidate_key(key);
        let versions = &mut self.versions[key as usize];
        if versions.len() == versions.capacity() {
            let old_count = versions.partition_point(|version| version.txid <= oldest_txid);
            // Dropping a third or more at a time keeps the cost per write constant.
            if old_count > 1 + versions.len() / 3 {
                versions.drain(..old_count - 1);
                self.dropped_version_txid = oldest_txid;
            }
        }
        versions.insert(count_versions(versions, txid), Version { txid, value });
    }

    /// Starts loading the list of a key's versions.
    pub fn prefetch_key(&self, key: u32) {
        self.versions.get(key as usize).inspect(|versions| prefetch_value(*versions));
    }

    /// Starts loading a key's last version, after [`Self::prefetch_key`].
    pub fn prefetch_last_version(&self, key: u32) {
        let last = self.versions.get(key as usize).and_then(|versions| versions.last());
        last.inspect(|version| prefetch_value(*version));
    }

    pub fn add_unknown_write(&mut self, key: u32, value: ValueId) {
        self.unknown_writes.entry(key).or_default().push(value);
    }

    pub fn has_unknown_write(&self, key: u32, value: ValueId) -> bool {
        self.unknown_writes.get(&key).is_some_and(|values| values.contains(&value))
    }

    /// Returns whether no key's version at `txid` has been dropped.
    pub fn has_versions_at(&self, txid: u64) -> bool {
        txid >= self.dropped_version_txid
    }

    /// Returns the first of `keys` that may have a value at `txid`, by the versions that are kept.
    pub fn skip_absent_keys(&mut self, keys: Range<u32>, txid: u64) -> Option<u32> {
        self.lifetimes.find_key(&self.versions, keys, txid)
    }

    /// Returns the last acknowledged version at or below `txid`, or `None` if it may be dropped.
    pub fn find_version(&self, key: u32, txid: u64) -> Option<Version> {
        let versions = self.versions.get(key as usize).map_or(&[][..], SmallVec::as_slice);
        match count_versions(versions, txid) {
            0 => (versions.is_empty() || self.has_versions_at(txid)).then_some(Version::INITIAL),
            count => Some(versions[count - 1]),
        }
    }
}

/// Returns the number of `versions` at or below `txid`.
fn count_versions(versions: &[Version], txid: u64) -> usize {
    // A latest read or a write is at most a few versions behind, so the search starts with the last ones.
    let mut start = versions.len().saturating_sub(1);
    while start > 0 && versions[start].txid > txid {
        start = versions.len().saturating_sub(4 * (versions.len() - start));
    }
    start + versions[start..].partition_point(|version| version.txid <= txid)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_keys_that_are_deleted_at_the_txid_are_skipped() {
        let mut model = TenantModel::default();
        let create_changes = |txid, keys: Range<u32>, value| {
            keys.map(move |key| Change { txid, key, value, scheduled_us: 0, acknowledged_us: 0 })
        };
        model.add_changes(create_changes(1, 0..10, ValueId(7)), 0);
        model.add_changes(create_changes(2, 0..8, ValueId::ABSENT), 0);
        assert_eq!(model.skip_absent_keys(0..10, 2), Some(8));
        assert_eq!(model.skip_absent_keys(0..10, 1), Some(0));
        model.add_changes(create_changes(3, 5..6, ValueId(8)), 0);
        assert_eq!(model.skip_absent_keys(0..10, 3), Some(5));
    }
}
