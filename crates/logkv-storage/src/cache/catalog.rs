//! The file that tells the next process what a data file holds, and the task that keeps it current.
//!
//! It is a snapshot that is never synced, so it may be older or newer than the data file. That costs only
//! misses, since every read is verified.

use std::collections::BTreeMap;
use std::fs;
use std::io;
use std::ops::Range;
use std::sync::{Arc, Weak, mpsc};
use std::time::Duration;

use futures::future::{join, join_all};
use logkv_runtime::{Backoff, Environment, Problem};
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;

use super::blocks::{BlockKey, Owner};
use super::disk::{Allocation, Device, Extents};
use super::{CachedObject, ObjectCache};
use crate::envelope::{FormatVersion, Stored, decode_postcard};

const MIN_SAVE_INTERVAL: Duration = Duration::from_secs(1);
/// A larger catalog is saved less often: that of 4 TB about once a minute.
const SAVED_BYTES_PER_S: f64 = 250e3;
/// How long a stalled disk delays the start.
const OPEN_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_PROBE_INTERVAL: Duration = Duration::from_secs(10);

#[derive(Serialize, Deserialize)]
struct Catalog {
    block_size_bytes: u64,
    objects: Vec<CatalogObject>,
    blocks: Vec<(BlockKey, Owner, Extents)>,
}

#[derive(Serialize, Deserialize)]
struct CatalogObject {
    name: String,
    size_bytes: u64,
    /// Empty if it is cached only in blocks.
    extents: Extents,
    /// What `extents` hold, if it is only a part of the object.
    stored_ranges: Option<Vec<Range<u64>>>,
    shard_id: Option<u64>,
}

impl Stored for Catalog {
    const MAGIC: [u8; 4] = *b"LKDC";
    const FORMAT_VERSION: FormatVersion = FormatVersion::V4;

    fn decode_postcard_body(_: FormatVersion, body: &[u8]) -> Result<Self, String> {
        let (block_size_bytes, objects, blocks): (_, Vec<_>, _) = decode_postcard(body)?;
        let convert_object = |(name, size_bytes, extents)| CatalogObject {
            name,
            size_bytes,
            extents,
            stored_ranges: None,
            shard_id: None,
        };
        Ok(Self {
            block_size_bytes,
            objects: objects.into_iter().map(convert_object).collect(),
            blocks,
        })
    }
}

impl CachedObject {
    /// Sets the shard whose current state it belongs to. That outlasts the replica and the process, and makes the
    /// object outlast the history on the disk.
    pub fn set_shard_id(&self, shard_id: Option<u64>) {
        if std::mem::replace(&mut *self.state.shard_id.lock(), shard_id) != shard_id
            && let Ok(cache) = self.get_cache()
        {
            cache.disk_changes.notify_one();
        }
    }

    pub(super) fn get_shard_id(&self) -> Option<u64> {
        *self.state.shard_id.lock()
    }
}

impl ObjectCache {
    /// Returns the cached bytes by [`CachedObject::set_shard_id`]. It visits every object.
    pub fn measure_shards(&self) -> BTreeMap<u64, u64> {
        let mut sizes = BTreeMap::new();
        for object in self.list_objects() {
            if let (Some(shard_id), size_bytes @ 1..) =
                (object.get_shard_id(), object.get_cached_size())
            {
                *sizes.entry(shard_id).or_default() += size_bytes;
            }
        }
        sizes
    }

    /// Opens the devices at once. Blocks for up to [`OPEN_TIMEOUT`], after which the remaining ones join later.
    pub(super) fn open_devices(self: &Arc<Self>, mut unlinked_file: Option<fs::File>) {
        let (guard, end) = mpsc::channel::<()>();
        for device in self.disk.devices.iter().cloned() {
            let is_inline = self.environment.is_simulated() || device.is_unlinked;
            let (cache, file, guard) = (self.clone(), unlinked_file.take(), guard.clone());
            let open = move || {
                device.open(file, || cache.load_catalog(&device));
                drop((cache, device, guard));
            };
            if is_inline { open() } else { self.environment.spawn_blocking(Box::new(open)) }
        }
        drop(guard);
        // It returns once every `guard` is dropped.
        end.recv_timeout(OPEN_TIMEOUT).ok();
    }

    /// Adopts what an earlier process stored. Without a valid catalog, the whole data file is free.
    fn load_catalog(self: &Arc<Self>, device: &Arc<Device>) {
        // The data file may have raised the capacity.
        self.update_block_capacity();
        let bytes = device.get_sibling_path("catalog").and_then(fs::read).unwrap_or_default();
        let Ok(catalog) = Catalog::decode("catalog", &bytes) else { return };
        for CatalogObject { name, size_bytes, extents, stored_ranges, shard_id } in catalog.objects
        {
            // If the cache is in use already, what it knows of an object is newer than the catalog.
            let is_in_use = self.disk_tasks.get().is_some();
            let is_outdated = |known: &Arc<CachedObject>| known.get_size() != size_bytes;
            if is_in_use && self.objects.lock().get(&*name).is_some_and(is_outdated) {
                continue;
            }
            let object = self.get_object(&name, size_bytes);
            object.set_shard_id(object.get_shard_id().or(shard_id));
            let has_copy = || object.is_on_disk() || object.get_partial_copy().is_some();
            if is_in_use && (stored_ranges.is_some() || has_copy()) {
                continue;
            }
            let Some(allocation) = device.claim_extents(extents, size_bytes) else { continue };
            match stored_ranges {
                None => object.disk_copy.store(Some(Arc::new(allocation))),
                Some(ranges) => {
                    if let Some(copy) = object.open_partial_copy(self) {
                        copy.adopt_ranges(allocation, ranges);
                    }
                }
            }
        }
        let (mut blocks, now) = (self.blocks.lock(), self.get_instant());
        for (key, owner, extents) in catalog.blocks {
            if catalog.block_size_bytes == self.block_size_bytes
                && !blocks.contains_block(key)
                && let Some(allocation) = device.claim_extents(extents, self.block_size_bytes)
                && blocks.evict_for_block(owner)
            {
                blocks.insert_block(key, owner, Arc::new(allocation), now);
            }
        }
    }

    /// Returns the size of the catalog. Blocks.
    pub(super) fn save_catalog(&self, device: &Arc<Device>) -> io::Result<usize> {
        if device.get_capacity() == 0 || device.is_unlinked {
            return Ok(0);
        }
        device.check_progress()?;
        let _guard = device.catalog_lock.lock();
        let get_extents = |allocation: &Allocation| {
            Arc::ptr_eq(&allocation.device, device).then(|| allocation.extents.clone())
        };
        let objects = self.list_objects().into_iter().filter_map(|object| {
            let partial_copy = object.get_partial_copy().and_then(|copy| {
                Some((get_extents(copy.get_allocation()?)?, Some(copy.list_stored_ranges())))
            });
            let (extents, stored_ranges) = match (&*object.disk_copy.load(), partial_copy) {
                (Some(allocation), _) => (get_extents(allocation)?, None),
                (None, Some(partial_copy)) => partial_copy,
                (None, None) => self.blocks.lock().contains_object(object.id).then(<_>::default)?,
            };
            let (name, size_bytes) = (object.get_name().to_owned(), object.get_size());
            Some(CatalogObject {
                name,
                size_bytes,
                extents,
                stored_ranges,
                shard_id: object.get_shard_id(),
            })
        });
        let blocks = (self.blocks.lock().iterate_blocks())
            .filter_map(|(key, owner, allocation)| Some((key, owner, get_extents(allocation)?)))
            .collect();
        let (objects, block_size_bytes) = (objects.collect(), self.block_size_bytes);
        let bytes = Catalog { block_size_bytes, objects, blocks }.encode();
        device.replace_sibling_file("catalog", &bytes)?;
        Ok(bytes.len())
    }
}

/// Maintains each device by itself, so that one that stalls delays no other.
pub(super) fn maintain_disk(cache: &Arc<ObjectCache>) -> impl Future<Output = ()> + use<> {
    let (environment, changes) = (cache.environment.clone(), cache.disk_changes.clone());
    let device_changes = Vec::from_iter(cache.disk.devices.iter().map(|_| Notify::new()));
    // The status shows the oldest problem of a kind, and these name their directories.
    let create_problem = |_| environment.create_problem("cache_disk");
    let problems = Vec::from_iter(cache.disk.devices.iter().map(create_problem));
    let cache = Arc::downgrade(cache);
    async move {
        let forward_changes = async {
            loop {
                changes.notified().await;
                device_changes.iter().for_each(Notify::notify_one);
            }
        };
        let mut tasks = Vec::new();
        for (device_index, (changes, problem)) in device_changes.iter().zip(problems).enumerate() {
            tasks.push(maintain_device(&cache, device_index, &environment, changes, problem));
        }
        join(forward_changes, join_all(tasks)).await;
    }
}

/// Saves the catalog after `changes`. While the device fails, reports that and probes it with backoff.
async fn maintain_device(
    cache: &Weak<ObjectCache>,
    device_index: usize,
    environment: &Environment,
    changes: &Notify,
    problem: Problem,
) {
    let mut backoff = Backoff::new(MIN_SAVE_INTERVAL, MAX_PROBE_INTERVAL);
    while let Some(cache) = cache.upgrade() {
        let device = cache.disk.devices[device_index].clone();
        let context = format!("cannot write to the cache in {}", device.directory.display());
        let save = move || device.probe_health().and(cache.save_catalog(&device));
        let outcome = environment.run_blocking(save).await;
        problem.record_outcome(&context, &outcome);
        let Ok(size_bytes) = outcome else {
            backoff.wait_for_delay(environment).await;
            continue;
        };
        backoff.reset();
        let interval = Duration::from_secs_f64(size_bytes as f64 / SAVED_BYTES_PER_S);
        environment.sleep(interval.max(MIN_SAVE_INTERVAL)).await;
        changes.notified().await;
    }
}
