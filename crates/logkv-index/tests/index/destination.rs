//! A bucket that receives a copy of a store. The tests of `logkv-copy` share it.

use std::sync::Arc;
use std::time::Duration;

use logkv_copy::{BackupReport, CopyError, CopyMode, CopyOptions, copy_store};
use logkv_index::{IndexContext, verify_store};
use logkv_log::audit::RetainedLog;
use logkv_log::format::StoreDescriptor;
use logkv_runtime::Environment;
use logkv_storage::testing::{Fault, TestBucket};
use logkv_storage::{Bucket, BucketClient, MemoryBucket, ObjectCache};
use tempfile::TempDir;

use crate::fixture::create_small_config;
use crate::support::node::create_cache_config;

pub struct Destination {
    environment: Environment,
    pub objects: Arc<MemoryBucket>,
    pub deletion_delay: Duration,
    pub directory: TempDir,
}

impl Destination {
    pub fn new(environment: &Environment) -> Self {
        let objects = Arc::new(MemoryBucket::new(environment.clone()));
        Self {
            environment: environment.clone(),
            objects,
            deletion_delay: CopyOptions::default().deletion_delay,
            directory: TempDir::new().unwrap(),
        }
    }

    /// Each request with `method` and a name under `prefix` gets `fault`.
    pub fn create_context(
        &self,
        rule: Option<(&'static str, &'static str, Fault)>,
    ) -> Arc<IndexContext> {
        let bucket = TestBucket::new(self.environment.clone(), self.objects.clone(), true);
        bucket.set_faults(move |request| {
            rule.filter(|(method, prefix, _)| request.matches(method, prefix)).map(|rule| rule.2)
        });
        self.wrap_bucket(Arc::new(bucket))
    }

    pub fn wrap_bucket(&self, bucket: Arc<dyn Bucket>) -> Arc<IndexContext> {
        let client = BucketClient::new(self.environment.clone(), bucket);
        let directory = self.directory.path().join(self.environment.get_random_u64().to_string());
        let cache = ObjectCache::open(client.clone(), create_cache_config(&directory, 1 << 30));
        IndexContext::new(client, cache, create_small_config())
    }

    /// Returns the txid that the backup reports.
    pub async fn run_backup(
        &self,
        source: Arc<dyn Bucket>,
        rule: Option<(&'static str, &'static str, Fault)>,
    ) -> Result<u64, CopyError> {
        Ok(self.run_copy(CopyMode::Full, source, rule).await?.txid)
    }

    pub async fn run_copy(
        &self,
        mode: CopyMode,
        source: Arc<dyn Bucket>,
        rule: Option<(&'static str, &'static str, Fault)>,
    ) -> Result<BackupReport, CopyError> {
        self.copy_to_context(mode, source, self.create_context(rule)).await
    }

    pub async fn copy_to_context(
        &self,
        mode: CopyMode,
        source: Arc<dyn Bucket>,
        context: Arc<IndexContext>,
    ) -> Result<BackupReport, CopyError> {
        let source = BucketClient::new(self.environment.clone(), source);
        let options = CopyOptions { mode, deletion_delay: self.deletion_delay, ..<_>::default() };
        Box::pin(copy_store(&source, &context, &options, &|_, _, _| {})).await
    }

    pub fn get_client(&self) -> BucketClient {
        BucketClient::new(self.environment.clone(), self.objects.clone())
    }

    pub async fn assert_intact(&self, expected_txid: u64) {
        StoreDescriptor::read_or_create(&self.get_client()).await.unwrap();
        assert_eq!(self.verify_snapshot().await, expected_txid);
    }

    /// Verifies the objects of this instant, and returns their last txid.
    pub async fn verify_snapshot(&self) -> u64 {
        let context = self.wrap_bucket(Arc::new(self.objects.clone_objects()));
        let report = verify_store(&context, &|_, _, _| {}).await.unwrap();
        assert_eq!(report.problems, Vec::<String>::new());
        let log = RetainedLog::open(context.get_bucket().clone()).await.unwrap();
        log.read_state().await.unwrap().head.last_txid.0
    }
}
