//! The file that tells the next process what the data file holds, and the task that keeps it current.
//!
//! It is a snapshot that is never synced, so it may be older or newer than the data file. That costs only
//! misses, since every read is verified.

use std::fs;
use std::io::{self, Write};
use std::sync::{Arc, Weak};
use std::time::Duration;

use logkv_runtime::{Backoff, Environment};
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;

use super::blocks::{BlockKey, Owner};
use super::disk::{Extents, open_private_file};
use super::{ObjectCache, Residency};
use crate::envelope::Stored;

const MIN_SAVE_INTERVAL: Duration = Duration::from_secs(1);
/// A larger catalog is saved less often: that of 4 TB about once a minute.
const SAVED_BYTES_PER_S: f64 = 250e3;
const MAX_PROBE_INTERVAL: Duration = Duration::from_secs(10);

#[derive(Serialize, Deserialize)]
struct Catalog {
    block_size_bytes: u64,
    /// Each with its name and its size. One that is cached only in blocks has no extents.
    objects: Vec<(String, u64, Extents)>,
    blocks: Vec<(BlockKey, Owner, Extents)>,
}

impl Stored for Catalog {
    const MAGIC: [u8; 4] = *b"LKDC";
}

impl ObjectCache {
    /// Adopts what an earlier process stored. Without a valid catalog, the whole data file is free.
    pub(super) fn load_catalog(self: &Arc<Self>) {
        let bytes = self.disk.get_sibling_path("catalog").and_then(fs::read).unwrap_or_default();
        let Ok(catalog) = Catalog::decode("catalog", &bytes) else { return };
        for (name, size_bytes, extents) in catalog.objects {
            if extents.is_empty() {
                self.get_object(&name, size_bytes);
            } else if let Some(allocation) = self.disk.claim_extents(extents, size_bytes) {
                let object = self.get_object(&name, size_bytes);
                object.disk_copy.store(Some(Arc::new(allocation)));
                object.set_residency(Residency::Current);
            }
        }
        let (mut blocks, now) = (self.blocks.lock(), self.get_instant());
        for (key, owner, extents) in catalog.blocks {
            if catalog.block_size_bytes == self.block_size_bytes
                && let Some(allocation) = self.disk.claim_extents(extents, self.block_size_bytes)
                && blocks.evict_for_block(owner)
            {
                blocks.insert_block(key, owner, Arc::new(allocation), now);
            }
        }
    }

    /// Returns the size of the catalog. Blocks.
    fn save_catalog(&self) -> io::Result<usize> {
        if self.config.capacity_bytes == 0 || self.disk.is_unlinked() {
            return Ok(0);
        }
        let objects = self.list_objects().into_iter().filter_map(|object| {
            let extents = match &*object.disk_copy.load() {
                Some(allocation) => allocation.extents.clone(),
                None => self.blocks.lock().contains_object(object.id).then(Extents::new)?,
            };
            Some((object.get_name().to_owned(), object.get_size(), extents))
        });
        let blocks = (self.blocks.lock().iterate_blocks())
            .map(|(key, owner, allocation)| (key, owner, allocation.extents.clone()))
            .collect();
        let (objects, block_size_bytes) = (objects.collect(), self.block_size_bytes);
        let bytes = Catalog { block_size_bytes, objects, blocks }.encode();
        let temporary_path = self.disk.get_sibling_path("catalog-new")?;
        let _operation = self.disk.stalls.start_operation()?;
        let mut file = open_private_file(&temporary_path)?;
        file.write_all(&bytes).and_then(|()| file.set_len(bytes.len() as u64))?;
        fs::rename(temporary_path, self.disk.get_sibling_path("catalog")?)?;
        self.disk.written_bytes.increment(bytes.len() as u64);
        Ok(bytes.len())
    }
}

/// Saves the catalog after `changes`. While the disk fails, reports that and probes it with backoff.
pub(super) async fn maintain_disk(
    cache: Weak<ObjectCache>,
    environment: Environment,
    changes: Arc<Notify>,
) {
    let problem = environment.create_problem("cache_disk");
    let mut backoff = Backoff::new(MIN_SAVE_INTERVAL, MAX_PROBE_INTERVAL);
    while let Some(cache) = cache.upgrade() {
        let context = format!("cannot write to the cache in {}", cache.config.directory.display());
        let save = move || cache.disk.probe_health().and(cache.save_catalog());
        let outcome = environment.run_blocking(save).await;
        problem.record_outcome(&context, &outcome);
        let Ok(size_bytes) = outcome else {
            backoff.wait_for_delay(&environment).await;
            continue;
        };
        backoff.reset();
        let interval = Duration::from_secs_f64(size_bytes as f64 / SAVED_BYTES_PER_S);
        environment.sleep(interval.max(MIN_SAVE_INTERVAL)).await;
        changes.notified().await;
    }
}
