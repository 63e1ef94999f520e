//! Copies of a bucket, and the buckets that are restored from them.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result};
use bytes::Bytes;
use futures::FutureExt;
use logkv_log::copy::{COPY_BASE_PREFIX, CopyRecord};
use logkv_log::fast_log::{END_PREFIX, PACK_PREFIX, PackRange};
use logkv_log::format::{CHECKPOINT_PREFIX, LOG_PREFIX};
use logkv_log::zonal::IDENTITY_NAME;
use logkv_storage::envelope::Stored;
use logkv_storage::{Bucket, MemoryBucket};

use super::unpacking::add_fast_segments;
use super::{ObjectSource, ObjectStore, StoreState, StoredObject};

/// The objects of a bucket at one time.
pub struct BucketCopy {
    objects: MemoryBucket,
    /// Includes the objects that were deleted before the copy.
    pub(crate) archive: BTreeMap<String, StoredObject>,
    /// Those of the source's zonal buckets. It is empty for a copy that `logkv backup` has written.
    identities: Vec<Option<Bytes>>,
}

impl BucketCopy {
    /// Returns whether `logkv backup` has written it.
    pub(crate) fn is_backup(&self) -> bool {
        self.identities.is_empty()
    }
}

/// Returns whether a copy by `logkv backup` omits `object` from its history too. Such an object may name positions
/// that the copy lacks. A fixture's checkpoint is the start of every history.
fn is_omitted_from_copy(name: &str, object: &StoredObject) -> bool {
    name.starts_with(PACK_PREFIX)
        || name.starts_with(END_PREFIX)
        || name.starts_with(CHECKPOINT_PREFIX) && object.source == ObjectSource::Request
}

async fn read_objects(bucket: &MemoryBucket) -> Result<BTreeMap<String, Bytes>> {
    let mut objects = BTreeMap::new();
    for object in bucket.list("", "", usize::MAX).await? {
        objects.insert(object.name.clone(), bucket.get(&object.name, None).await?);
    }
    Ok(objects)
}

impl ObjectStore {
    /// Copies every object at once, as a disk snapshot does. It omits the packs that follow a gap, as an operator
    /// must, and the zonal segments, which the source releases before the restore.
    pub(crate) fn take_snapshot(&self) -> BucketCopy {
        let (objects, mut archive) = (
            self.objects.clone_objects(),
            add_fast_segments(self.state.lock().archive.clone(), &[]),
        );
        let follows_gap = |name: &&String| {
            let last =
                PackRange::parse_object_name(name).and_then(|pack| pack.get_end().get_previous());
            last.is_some_and(|last| !archive.contains_key(&last.get_object_name()))
        };
        let names = Vec::from_iter(archive.keys().filter(follows_gap).cloned());
        objects.delete(&names).now_or_never();
        archive.retain(|name, _| !names.contains(name));
        let read_identity =
            |zone: &Self| zone.objects.get(IDENTITY_NAME, None).now_or_never()?.ok();
        BucketCopy {
            objects,
            archive,
            identities: self.zonal_stores.iter().map(read_identity).collect(),
        }
    }

    /// Returns the objects of this instant.
    pub(crate) fn clone_objects(&self) -> MemoryBucket {
        self.objects.clone_objects()
    }

    /// Returns the copy that `logkv backup` has written from this bucket to `destination`.
    pub(crate) async fn read_backup(&self, destination: &MemoryBucket) -> Result<BucketCopy> {
        let (mut objects, mut archive) = (read_objects(destination).await?, self.copy_archive());
        // The source's segments before the copy's base are its history, but a later one may be missing from it.
        let (name, bytes) = (objects.iter().find(|(name, _)| CopyRecord::is_object_name(name)))
            .context("the copy has no record")?;
        let base = CopyRecord::decode(name, bytes)?.base.context("the copy has no base")?;
        let end_name = base.head.end.get_object_name();
        archive.retain(|name, _| !name.starts_with(LOG_PREFIX) || *name < end_name);
        archive.retain(|name, object| !is_omitted_from_copy(name, object));
        objects.retain(|name, _| !name.starts_with(COPY_BASE_PREFIX) || *name == base.name);
        let (source_archive, now) = (self.copy_archive(), self.switch.world.get_wall_time());
        for (name, bytes) in objects {
            let original = source_archive.get(&name).filter(|object| object.bytes == bytes);
            let (time, source) = original.map_or((now, ObjectSource::Backup), |object| {
                (object.creation_time, object.source)
            });
            archive.insert(name, StoredObject::new(bytes, time, source));
        }
        Ok(BucketCopy { objects: destination.clone_objects(), archive, identities: Vec::new() })
    }

    /// Makes the archive of this promoted copy continue that of `source`, as after [`Self::read_backup`].
    pub(crate) fn inherit_archive(&self, source: &Self, base_name: &str) {
        let (source_archive, archive) = (source.copy_archive(), &mut self.state.lock().archive);
        let copied_end = archive.keys().find(|name| name.starts_with(LOG_PREFIX)).cloned();
        archive.retain(|name, _| !name.starts_with(COPY_BASE_PREFIX) || name == base_name);
        for (name, original) in source_archive {
            match archive.get_mut(&name) {
                Some(object) if object.bytes == original.bytes => {
                    object.creation_time = original.creation_time;
                    object.standard_time = original.standard_time;
                }
                None if is_omitted_from_copy(&name, &original) => {}
                None if !name.starts_with(LOG_PREFIX) || Some(&name) < copied_end.as_ref() => {
                    archive.insert(name, original);
                }
                _ => {}
            }
        }
    }

    /// Returns a bucket with the objects of `copy` and this one's clock.
    /// Without `preserves_times`, the objects are uploaded now.
    pub(crate) async fn restore_copy(
        &self,
        copy: &BucketCopy,
        preserves_times: bool,
    ) -> Result<Self> {
        let mut store =
            Self::new(self.switch.clone(), self.random.create_child(), self.latency_ms.clone());
        for (zone, identity) in store.zonal_stores.iter().zip(&copy.identities) {
            if let Some(bytes) = identity {
                zone.objects.create(IDENTITY_NAME, bytes.clone()).await?;
            }
        }
        let clock_offsets_ms = self.state.lock().clock_offsets_ms.clone();
        *store.state.lock() =
            StoreState { archive: copy.archive.clone(), clock_offsets_ms, ..StoreState::default() };
        if preserves_times {
            store.objects = Arc::new(copy.objects.clone_objects());
        } else {
            for (name, bytes) in read_objects(&copy.objects).await? {
                store.objects.create(&name, bytes).await?;
            }
        }
        Ok(store)
    }

    /// Stores the objects of `tests/fixtures/<fixture_name>`.
    pub(crate) async fn load_fixture(&self, fixture_name: &str) -> Result<()> {
        let path = format!("../../tests/fixtures/{fixture_name}/bucket");
        let root = Path::new(env!("CARGO_MANIFEST_DIR")).join(path);
        let mut paths = vec![root.clone()];
        while let Some(path) = paths.pop() {
            if path.is_dir() {
                for entry in fs::read_dir(path)? {
                    paths.push(entry?.path());
                }
                continue;
            }
            let name = path.strip_prefix(&root)?.display().to_string();
            let bytes =
                Bytes::from(fs::read(&path).with_context(|| format!("cannot read {path:?}"))?);
            self.objects.create(&name, bytes.clone()).await?;
            let object =
                StoredObject::new(bytes, self.switch.world.get_wall_time(), ObjectSource::Fixture);
            self.state.lock().archive.insert(name, object);
        }
        Ok(())
    }
}
