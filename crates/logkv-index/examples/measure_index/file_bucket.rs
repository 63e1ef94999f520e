//! A bucket in a directory, so that stored objects do not count as the process's memory.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use async_trait::async_trait;
use bytes::Bytes;
use logkv_storage::{Bucket, BucketError, ObjectInfo};
use parking_lot::Mutex;

use crate::support::platform::get_cpu_time;

pub struct FileBucket {
    directory: PathBuf,
    objects: Mutex<BTreeMap<String, ObjectInfo>>,
    /// Spent on writing and deleting files, which is the work of the bucket and not of a node.
    pub cpu_time: Mutex<Duration>,
}

impl FileBucket {
    pub fn new(directory: &Path) -> Self {
        Self { directory: directory.into(), objects: Mutex::default(), cpu_time: Mutex::default() }
    }

    fn measure_work(&self, work: impl FnOnce()) {
        let start = get_cpu_time();
        work();
        *self.cpu_time.lock() += get_cpu_time() - start;
    }

    fn get_path(&self, name: &str) -> PathBuf {
        self.directory.join(name.replace('/', "+"))
    }
}

#[async_trait]
impl Bucket for FileBucket {
    async fn create(&self, name: &str, payload: Bytes) -> Result<(), BucketError> {
        let (size_bytes, last_modified) = (payload.len() as u64, SystemTime::UNIX_EPOCH);
        let object = ObjectInfo { name: name.into(), size_bytes, last_modified };
        assert!(self.objects.lock().insert(name.into(), object).is_none(), "{name} exists");
        self.measure_work(|| fs::write(self.get_path(name), payload).unwrap());
        Ok(())
    }

    async fn get(&self, name: &str, range: Option<Range<u64>>) -> Result<Bytes, BucketError> {
        let Range { start, end } = range.unwrap_or(0..u64::MAX);
        let mut bytes = vec![0; (end.min(self.head(name).await?.size_bytes) - start) as usize];
        File::open(self.get_path(name)).unwrap().read_exact_at(&mut bytes, start).unwrap();
        Ok(bytes.into())
    }

    async fn head(&self, name: &str) -> Result<ObjectInfo, BucketError> {
        self.objects.lock().get(name).cloned().ok_or_else(|| BucketError::NotFound(name.into()))
    }

    async fn list(
        &self,
        prefix: &str,
        start_after: &str,
        limit: usize,
    ) -> Result<Vec<ObjectInfo>, BucketError> {
        let is_listed = |object: &&ObjectInfo| {
            object.name.starts_with(prefix) && object.name.as_str() > start_after
        };
        Ok(self.objects.lock().values().filter(is_listed).take(limit).cloned().collect())
    }

    async fn delete(&self, names: &[String]) -> Result<(), BucketError> {
        for name in names.iter().filter(|name| self.objects.lock().remove(*name).is_some()) {
            self.measure_work(|| fs::remove_file(self.get_path(name)).unwrap());
        }
        Ok(())
    }
}
