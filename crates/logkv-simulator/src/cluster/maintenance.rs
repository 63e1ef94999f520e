//! The operator's commands that work on the bucket.

use std::sync::Arc;

use anyhow::Result;
use logkv_copy::{BackupReport, CopyError, CopyOptions, copy_store};
use logkv_feed::LogClient;
use logkv_index::{IndexContext, rebuild_index};
use logkv_log::ClusterSecrets;
use logkv_log::format::StoreDescriptor;
use logkv_runtime::Task;
use logkv_storage::{Bucket, BucketClient, CacheConfig, CacheDirectory, MemoryBucket, ObjectCache};

use super::Cluster;
use crate::world::ProcessId;
use crate::world::local_tasks::wrap_local_future;

impl Cluster {
    pub(crate) fn create_index_context(
        &self,
        bucket: BucketClient,
        directory_name: &str,
    ) -> Arc<IndexContext> {
        let cache = CacheConfig {
            directories: vec![CacheDirectory::new(
                self.cache_directory.path().join(directory_name),
                1 << 30,
            )],
            memory_capacity_bytes: 1 << 30,
            chunk_size_bytes: 1 << 20,
        };
        let cache = ObjectCache::open(bucket.clone(), cache);
        IndexContext::new(bucket, cache, self.settings.index.clone())
    }

    /// Starts `logkv rebuild-index`, in a process that a script can pause or kill.
    pub fn start_rebuild(&self) -> (ProcessId, Task<Result<()>>) {
        let process = self.world.create_process(self.client_host, "rebuild");
        let bucket = self.create_bucket(process);
        let context = self.create_index_context(bucket.clone(), &format!("{process:?}"));
        let task = bucket.get_environment().clone().spawn_task(async move {
            let store = StoreDescriptor::read(&bucket).await?;
            let log =
                LogClient::start(bucket, &store, &ClusterSecrets::from_seed(1), String::new());
            rebuild_index(&context, &log, &|_, _, _| {}).await?;
            Ok(())
        });
        (process, task)
    }

    /// Starts `logkv backup` in `process`.
    pub fn start_copy(
        &self,
        process: ProcessId,
        destination: Arc<dyn Bucket>,
        options: CopyOptions,
    ) -> Task<Result<BackupReport, CopyError>> {
        let source = self.create_bucket(process);
        let environment = source.get_environment().clone();
        let copy = BucketClient::new(environment.clone(), destination);
        let context = self.create_index_context(copy, &format!("{process:?}"));
        environment.spawn_task(wrap_local_future(async move {
            copy_store(&source, &context, &options, &|_, _, _| {}).await
        }))
    }

    /// Runs `logkv backup`, which verifies its copy, and returns that.
    pub async fn back_up_store(&self) -> Result<Arc<MemoryBucket>> {
        let process = self.world.create_process(self.client_host, "backup");
        let destination = Arc::new(MemoryBucket::new(self.switch.create_environment(process)));
        self.start_copy(process, destination.clone(), CopyOptions::default()).await?;
        Ok(destination)
    }
}
