//! Discards the copies of objects that the bucket no longer holds.
//!
//! Nothing else tells the cache of every deletion: a node may have lost the shard, or have been down.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use super::{CachedObject, ObjectCache, Residency};
use crate::{BucketError, Priority};

/// Bounds the names in memory.
const OBJECTS_PER_LISTING: usize = 100_000;

impl ObjectCache {
    /// Discards the whole copies and the blocks of the deleted objects, apart from a replica's current state.
    pub async fn discard_deleted_objects(&self) -> Result<(), BucketError> {
        let bucket = self.bucket.with_priority(Priority::Background);
        for (directory, mut objects) in self.list_deletable_objects() {
            let mut start_after = Some(String::new());
            while let Some(previous) = start_after {
                let mut ranks = 0..OBJECTS_PER_LISTING;
                let listing = bucket.list_while(&directory, &previous, |_| ranks.next().is_some());
                let stored = listing.await?;
                start_after = stored.get(OBJECTS_PER_LISTING - 1).map(|last| last.name.clone());
                stored.iter().for_each(|object| drop(objects.remove(object.name.as_str())));
            }
            objects.values().for_each(|object| self.discard_object(object));
        }
        Ok(())
    }

    /// Returns them by directory and by name, and discards the blocks whose object has no known name.
    fn list_deletable_objects(&self) -> BTreeMap<String, BTreeMap<Arc<str>, Arc<CachedObject>>> {
        let (mut directories, mut ids) = (BTreeMap::<_, BTreeMap<_, _>>::new(), BTreeSet::new());
        let objects = self.objects.lock();
        for (name, object) in objects.iter() {
            ids.insert(object.id);
            // An upload holds a handle until the bucket has the object.
            let is_current =
                Arc::strong_count(object) > 1 && object.get_residency() >= Residency::Current;
            if !is_current && self.has_copy(object) {
                let directory = name.trim_end_matches(|character| character != '/').to_owned();
                directories.entry(directory).or_default().insert(name.clone(), object.clone());
            }
        }
        let mut blocks = self.blocks.lock();
        let block_ids: BTreeSet<_> = blocks.iterate_blocks().map(|((id, _), ..)| id).collect();
        block_ids.difference(&ids).for_each(|id| blocks.remove_blocks(*id, 0..u64::MAX));
        directories
    }
}
