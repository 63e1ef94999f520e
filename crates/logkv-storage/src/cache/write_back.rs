//! The disk copies of the objects in memory, which the next process adopts.
//!
//! An object is copied when it arrives, up to a modest rate. At a higher rate compaction soon replaces most
//! objects, so the others are copied once they have lasted, once the rate has fallen, or before the process exits.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::future::join_all;
use logkv_runtime::{Environment, Instant};

use super::disk::BackgroundCause;
use super::{CachedObject, ObjectCache, Residency};

const WRITE_THROUGH_BYTES_PER_S: f64 = 16e6;
const WRITE_THROUGH_BURST: Duration = Duration::from_secs(8);
const PASS_INTERVAL: Duration = Duration::from_secs(3);
const MAX_UNCOPIED_TIME: Duration = Duration::from_secs(60);
/// A fraction of the 30 s that Kubernetes gives a process to exit.
const EXIT_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct WriteBudget {
    /// When the copies so far would end at their rate.
    schedule_end: Instant,
    /// Whether a copy has been skipped since the last pass.
    is_exceeded: bool,
}

impl ObjectCache {
    /// Copies `object`, which has just arrived in memory, if the rate allows that. Blocks.
    pub(super) fn write_through(&self, object: &CachedObject) {
        let (now, mut budget) = (self.get_instant(), self.write_budget.lock());
        if budget.schedule_end - now >= WRITE_THROUGH_BURST {
            budget.is_exceeded = true;
            return;
        }
        let duration =
            Duration::from_secs_f64(object.get_size() as f64 / WRITE_THROUGH_BYTES_PER_S);
        budget.schedule_end = now.max(budget.schedule_end) + duration;
        drop(budget);
        self.copy_to_disk(object);
    }

    /// A second copy replaces no part of the current state. Blocks.
    pub(super) fn copy_to_disk(&self, object: &CachedObject) {
        if let Some(bytes) = object.memory_copy.load_full() {
            self.store_on_disk(object, &bytes, Residency::History, BackgroundCause::Write);
        }
    }

    /// Copies the pinned objects that are only in memory and that `is_due` selects, one at a time.
    async fn copy_pinned_objects(self: &Arc<Self>, is_due: impl FnMut(&Arc<CachedObject>) -> bool) {
        let mut objects = self.list_memory_objects();
        objects.retain(|object| {
            object.get_residency() == Residency::Pinned && object.disk_copy.load().is_none()
        });
        objects.retain(is_due);
        // A handle would keep a replaced object in memory.
        for object in Vec::from_iter(objects.into_iter().map(|object| Arc::downgrade(&object))) {
            let cache = self.clone();
            let copy = move || object.upgrade().inspect(|object| cache.copy_to_disk(object));
            self.environment.run_blocking(copy).await;
        }
    }

    /// Leaves the pinned objects and the catalog on the disk, for a process that is about to exit.
    pub async fn persist_contents(self: &Arc<Self>) {
        self.environment.timeout(EXIT_TIMEOUT, self.copy_pinned_objects(|_| true)).await.ok();
        let save_catalog = |device| {
            let cache = self.clone();
            let save = self.environment.run_blocking(move || cache.save_catalog(&device));
            self.environment.timeout(EXIT_TIMEOUT / 10, save)
        };
        let saves = Vec::from_iter(self.disk.devices.iter().cloned().map(save_catalog));
        for error in join_all(saves).await.into_iter().flatten().filter_map(Result::err) {
            tracing::warn!(%error, "cannot save the catalog of the cache");
        }
    }
}

pub(super) async fn run_write_back(cache: Weak<ObjectCache>, environment: Environment) {
    // When a pass first found each object without a copy, by its ID.
    let mut first_instants = BTreeMap::new();
    loop {
        environment.sleep(PASS_INTERVAL).await;
        let Some(cache) = cache.upgrade() else { return };
        let is_busy = std::mem::take(&mut cache.write_budget.lock().is_exceeded);
        let (now, previous) = (environment.get_instant(), std::mem::take(&mut first_instants));
        let is_due = |object: &Arc<CachedObject>| {
            let first_instant = previous.get(&object.id).copied().unwrap_or(now);
            first_instants.insert(object.id, first_instant);
            !is_busy || now - first_instant >= MAX_UNCOPIED_TIME
        };
        cache.copy_pinned_objects(is_due).await;
    }
}
