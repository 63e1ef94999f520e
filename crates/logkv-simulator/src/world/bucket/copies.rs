//! Copies of a bucket, and the buckets that are restored from them.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result};
use bytes::Bytes;
use logkv_log::copy::{COPY_BASE_PREFIX, CopyRecord};
use logkv_log::format::LOG_PREFIX;
use logkv_storage::envelope::Stored;
use logkv_storage::{Bucket, MemoryBucket};

use super::unpacking::add_fast_segments;
use super::{ObjectSource, ObjectStore, StoreState, StoredObject};

/// The objects of a bucket at one time.
pub struct BucketCopy {
    objects: MemoryBucket,
    /// Includes the objects that were deleted before the copy.
    pub(crate) archive: BTreeMap<String, StoredObject>,
}

async fn read_objects(bucket: &MemoryBucket) -> Result<BTreeMap<String, Bytes>> {
    let mut objects = BTreeMap::new();
    for object in bucket.list("", "", usize::MAX).await? {
        objects.insert(object.name.clone(), bucket.get(&object.name, None).await?);
    }
    Ok(objects)
}

impl ObjectStore {
    /// Copies every object at once, as a disk snapshot does.
    pub(crate) fn take_snapshot(&self) -> BucketCopy {
        let archive = add_fast_segments(self.state.lock().archive.clone(), &[]);
        BucketCopy { objects: self.objects.clone_objects(), archive }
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
        objects.retain(|name, _| !name.starts_with(COPY_BASE_PREFIX) || *name == base.name);
        let (source_archive, now) = (self.copy_archive(), self.switch.world.get_wall_time());
        for (name, bytes) in objects {
            let original = source_archive.get(&name).filter(|object| object.bytes == bytes);
            let (time, source) = original.map_or((now, ObjectSource::Backup), |object| {
                (object.creation_time, object.source)
            });
            archive.insert(name, StoredObject::new(bytes, time, source));
        }
        Ok(BucketCopy { objects: destination.clone_objects(), archive })
    }

    /// Makes the archive of this promoted copy continue that of `source`, as after [`Self::read_backup`].
    pub(crate) fn inherit_archive(&self, source: &Self, base_name: &str) {
        let (source_archive, archive) = (source.copy_archive(), &mut self.state.lock().archive);
        let copied_end = archive.keys().find(|name| name.starts_with(LOG_PREFIX)).cloned();
        archive.retain(|name, _| !name.starts_with(COPY_BASE_PREFIX) || name == base_name);
        for (name, original) in source_archive {
            match archive.get_mut(&name) {
                Some(object) if object.bytes == original.bytes => {
                    object.creation_time = original.creation_time
                }
                None if !name.starts_with(LOG_PREFIX) || Some(&name) < copied_end.as_ref() => {
                    archive.insert(name, original);
                }
                _ => {}
            }
        }
    }

    /// Returns a bucket with the objects of `copy` and this one's clock and zonal buckets.
    /// Without `preserves_times`, the objects are uploaded now.
    pub(crate) async fn restore_copy(
        &self,
        copy: &BucketCopy,
        preserves_times: bool,
    ) -> Result<Self> {
        let mut store =
            Self::new(self.switch.clone(), self.random.create_child(), self.latency_ms.clone());
        store.zonal_stores.clone_from(&self.zonal_stores);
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
