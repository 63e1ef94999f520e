//! The operator's commands that work on the bucket.

use std::cell::RefCell;
use std::sync::Arc;

use anyhow::Result;
use futures::FutureExt;
use futures::future::{LocalBoxFuture, pending, poll_fn};
use logkv_feed::LogClient;
use logkv_index::{IndexContext, back_up_store, rebuild_index};
use logkv_log::ClusterSecrets;
use logkv_log::format::StoreDescriptor;
use logkv_runtime::Task;
use logkv_storage::{BucketClient, CacheConfig, CacheDirectory, MemoryBucket, ObjectCache};

use super::Cluster;
use crate::world::ProcessId;

thread_local! {
    /// The future of a backup is not `Send`, and a simulation runs on one thread.
    static BACKUP: RefCell<LocalBoxFuture<'static, Result<()>>> = RefCell::new(pending().boxed_local());
}

impl Cluster {
    pub(super) fn create_index_context(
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

    /// Runs `logkv backup`, which verifies its copy, and returns that. One may run at a time.
    pub async fn back_up_store(&self) -> Result<Arc<MemoryBucket>> {
        let process = self.world.create_process(self.client_host, "backup");
        let source = self.create_bucket(process);
        let environment = source.get_environment().clone();
        let destination = Arc::new(MemoryBucket::new(environment.clone()));
        let copy = BucketClient::new(environment, destination.clone());
        let context = self.create_index_context(copy, &format!("{process:?}"));
        BACKUP.set(Box::pin(async move {
            back_up_store(&source, &context, &|_, _, _| {}).await?;
            Ok(())
        }));
        poll_fn(|context| BACKUP.with_borrow_mut(|backup| backup.poll_unpin(context))).await?;
        Ok(destination)
    }
}
