//! One tenant's acknowledged writes, by key and in log order.

use std::collections::VecDeque;
use std::ops::Range;

use foldhash::HashMap;
use logkv_runtime::prefetch_value;
use smallvec::SmallVec;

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

#[derive(Clone, Copy)]
pub struct Change {
    pub txid: u64,
    pub key: u32,
    pub value: ValueId,
    pub scheduled_us: u64,
    pub acknowledged_us: u64,
}

#[derive(Default)]
pub struct TenantModel {
    /// By key, each in txid order.
    versions: Vec<SmallVec<[Version; 1]>>,
    /// A key's versions below this txid may have been dropped, except for the last of them.
    dropped_version_txid: u64,
    /// Sorted by txid and key. Empty unless a watch or a replay follows the tenant.
    pub changes: VecDeque<Change>,
    /// The position of `changes[0]` among all changes.
    pub dropped_change_count: u64,
    /// The txid of the last change that was dropped.
    pub dropped_change_txid: u64,
    pub is_followed: bool,
    /// By key, the writes that may have been applied, under any txid.
    unknown_writes: HashMap<u32, Vec<ValueId>>,
    /// Invariant: the last version of each of these keys is a delete at or below `deleted_txid`.
    deleted_keys: Range<u32>,
    deleted_txid: u64,
}

impl TenantModel {
    /// Adds `change`, and may drop what no answer at or above `oldest_txid` depends on.
    pub fn add_change(&mut self, change: Change, oldest_txid: u64) {
        self.add_version(change, oldest_txid);
        if !self.is_followed {
            return;
        }
        let is_later = |other: &&Change| (other.txid, other.key) > (change.txid, change.key);
        let later_count = self.changes.iter().rev().take_while(is_later).count();
        self.changes.insert(self.changes.len() - later_count, change);
        while self.changes.len() > MIN_CHANGE_COUNT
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
        if self.deleted_keys.contains(&key) {
            self.deleted_keys.end = key;
        }
        let versions = &mut self.versions[key as usize];
        if versions.len() == versions.capacity() {
            let old_count = versions.partition_point(|version| version.txid <= oldest_txid);
            // Dropping a third or more at a time keeps the cost per write constant.
            if old_count > 1 + versions.len() / 3 {
                versions.drain(..old_count - 1);
                self.dropped_version_txid = oldest_txid;
            }
        }
        let later_count = versions.iter().rev().take_while(|other| other.txid > txid).count();
        versions.insert(versions.len() - later_count, Version { txid, value });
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

    /// Returns one more than the highest key that has an acknowledged write.
    pub fn count_keys(&self) -> u32 {
        self.versions.len() as u32
    }

    /// Returns `keys` without the first ones that are known to be deleted at `txid`. The longest such
    /// range is remembered, so that each scan of a queue does not check every consumed key again.
    pub fn skip_deleted_keys(&mut self, keys: Range<u32>, txid: u64) -> Range<u32> {
        if !self.deleted_keys.contains(&keys.start) {
            if keys.len() <= self.deleted_keys.len() {
                return keys;
            }
            (self.deleted_keys, self.deleted_txid) = (keys.start..keys.start, 0);
        }
        while let Some(versions) = self.versions.get(self.deleted_keys.end as usize)
            && let Some(last) = versions.last()
            && (last.value == ValueId::ABSENT && last.txid <= txid)
        {
            self.deleted_keys.end += 1;
            self.deleted_txid = self.deleted_txid.max(last.txid);
        }
        if txid < self.deleted_txid { keys } else { self.deleted_keys.end.min(keys.end)..keys.end }
    }

    /// Returns the last acknowledged version at or below `txid`, or `None` if it may be dropped.
    pub fn find_version(&self, key: u32, txid: u64) -> Option<Version> {
        let versions = self.versions.get(key as usize).map_or(&[][..], SmallVec::as_slice);
        // A latest read is at most a few versions behind, so the search starts with the last ones.
        let mut starts = (0..).map(|exponent| versions.len().saturating_sub(1 << (2 * exponent)));
        let start = starts.find(|&start| start == 0 || versions[start].txid <= txid)?;
        match start + versions[start..].partition_point(|version| version.txid <= txid) {
            0 => (versions.is_empty() || txid >= self.dropped_version_txid)
                .then_some(Version::INITIAL),
            count => Some(versions[count - 1]),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_keys_that_are_deleted_at_the_txid_are_skipped() {
        let mut model = TenantModel::default();
        let create_change =
            |txid, key, value| Change { txid, key, value, scheduled_us: 0, acknowledged_us: 0 };
        (0..10).for_each(|key| model.add_change(create_change(1, key, ValueId(7)), 0));
        (0..8).for_each(|key| model.add_change(create_change(2, key, ValueId::ABSENT), 0));
        assert_eq!(model.skip_deleted_keys(0..10, 2), 8..10);
        assert_eq!(model.skip_deleted_keys(0..10, 1), 0..10);
        model.add_change(create_change(3, 5, ValueId(8)), 0);
        assert_eq!(model.skip_deleted_keys(0..10, 3), 5..10);
    }
}
