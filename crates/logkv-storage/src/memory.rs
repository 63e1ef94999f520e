//! A bucket in memory, for tests and the simulator.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::ops::{Bound, Range};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::SystemTime;

use async_trait::async_trait;
use bytes::Bytes;
use logkv_runtime::Environment;
use parking_lot::Mutex;

use crate::{Bucket, BucketError, ObjectInfo};

/// A [`Bucket`] that answers at once.
pub struct MemoryBucket {
    environment: Environment,
    objects: Mutex<BTreeMap<String, (Bytes, SystemTime)>>,
    capacity_bytes: Mutex<Option<usize>>,
    hides_directories: AtomicBool,
}

impl MemoryBucket {
    /// Creates an empty bucket whose clock is the wall clock of `environment`.
    pub fn new(environment: Environment) -> Self {
        Self {
            environment,
            objects: Mutex::default(),
            capacity_bytes: Mutex::default(),
            hides_directories: false.into(),
        }
    }

    /// Returns a bucket with the same objects and modification times, as a disk snapshot has.
    pub fn clone_objects(&self) -> Self {
        Self { objects: self.objects.lock().clone().into(), ..Self::new(self.environment.clone()) }
    }

    /// Makes each later listing of `a/` empty while the object `a` exists, as on MinIO.
    pub fn hide_directories(&self) {
        self.hides_directories.store(true, Relaxed);
    }

    /// Makes each later create fail that would store more bytes than the bucket holds now.
    pub fn limit_to_current_size(&self) {
        let size_bytes = sum_sizes(&self.objects.lock());
        *self.capacity_bytes.lock() = Some(size_bytes);
    }

    /// Reverts [`Self::limit_to_current_size`].
    pub fn remove_size_limit(&self) {
        *self.capacity_bytes.lock() = None;
    }

    fn find_object(&self, name: &str) -> Result<(Bytes, SystemTime), BucketError> {
        self.objects.lock().get(name).cloned().ok_or_else(|| BucketError::NotFound(name.into()))
    }
}

fn sum_sizes(objects: &BTreeMap<String, (Bytes, SystemTime)>) -> usize {
    objects.values().map(|(bytes, _)| bytes.len()).sum()
}

fn describe_object(name: &str, (bytes, last_modified): &(Bytes, SystemTime)) -> ObjectInfo {
    ObjectInfo { name: name.into(), size_bytes: bytes.len() as u64, last_modified: *last_modified }
}

#[async_trait]
impl Bucket for MemoryBucket {
    async fn create(&self, name: &str, payload: Bytes) -> Result<(), BucketError> {
        let mut objects = self.objects.lock();
        if let Some(capacity_bytes) = *self.capacity_bytes.lock()
            && sum_sizes(&objects) + payload.len() > capacity_bytes
        {
            return Err(BucketError::Full(format!("the capacity is {capacity_bytes} bytes")));
        }
        let Entry::Vacant(entry) = objects.entry(name.into()) else {
            return Err(BucketError::Conflict(name.into()));
        };
        entry.insert((payload, self.environment.get_wall_time()));
        Ok(())
    }

    async fn get(&self, name: &str, range: Option<Range<u64>>) -> Result<Bytes, BucketError> {
        let (bytes, _) = self.find_object(name)?;
        let Range { start, end } = range.unwrap_or(0..u64::MAX);
        let clamp = |offset: u64| offset.min(bytes.len() as u64) as usize;
        Ok(bytes.slice(clamp(start)..clamp(end)))
    }

    async fn head(&self, name: &str) -> Result<ObjectInfo, BucketError> {
        Ok(describe_object(name, &self.find_object(name)?))
    }

    async fn list(
        &self,
        prefix: &str,
        start_after: &str,
        limit: usize,
    ) -> Result<Vec<ObjectInfo>, BucketError> {
        let start = if start_after < prefix {
            Bound::Included(prefix)
        } else {
            Bound::Excluded(start_after)
        };
        let objects = self.objects.lock();
        if self.hides_directories.load(Relaxed)
            && prefix.strip_suffix('/').is_some_and(|name| objects.contains_key(name))
        {
            return Ok(Vec::new());
        }
        let matches = objects.range::<str, _>((start, Bound::Unbounded));
        let matches = matches.take_while(|(name, _)| name.starts_with(prefix)).take(limit);
        Ok(matches.map(|(name, object)| describe_object(name, object)).collect())
    }

    async fn delete(&self, names: &[String]) -> Result<(), BucketError> {
        let mut objects = self.objects.lock();
        for name in names {
            objects.remove(name);
        }
        Ok(())
    }
}
