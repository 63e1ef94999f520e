//! Sequencers and one node on a bucket in memory, with sizes that a few transactions exceed.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use logkv_compute::{Node, NodeConfig, Session};
use logkv_copy::{
    CopyError, CopyOptions, PromotionOptions, PromotionReport, copy_store, promote_copy,
};
use logkv_index::{IndexConfig, IndexContext, Manifest, find_lost_segment, verify_store};
use logkv_log::ClusterSecrets;
use logkv_log::audit::RetainedLog;
use logkv_protocol::Result;
use logkv_runtime::testing::{TestHost, TestNetwork};
use logkv_sequencer::{SequencerConfig, run_sequencer};
use logkv_storage::testing::{Fault, TestBucket};
use logkv_storage::{
    Bucket, BucketClient, BucketError, CacheConfig, CacheDirectory, MemoryBucket, ObjectCache,
};
use tempfile::TempDir;
use tokio::sync::oneshot;

use crate::fixture::Objects;

pub const ADMIN_TOKEN: &str = "admin-token-of-the-fixture";
pub const INITIAL_RETENTION: Duration = Duration::from_secs(60);

pub const ZONAL_URLS: [&str; 3] = ["s3://zone-0", "s3://zone-1", "s3://zone-2"];

#[derive(Clone)]
pub struct Cluster {
    /// At [`ZONAL_URLS`]. A copy has those of its source.
    pub zones: [Arc<TestBucket>; 3],
    /// Whether the uploads of packs fail, in every process.
    pub fails_packs: Arc<AtomicBool>,
    network: Arc<TestNetwork>,
    bucket: Arc<MemoryBucket>,
    wall_offset_s: i64,
    cache_directory: Arc<TempDir>,
    node_host: Arc<Mutex<Option<TestHost>>>,
    /// For the processes that start later.
    pub segment_upload_delay: Duration,
    /// The same, for the files of state runs.
    pub state_upload_delay: Duration,
    /// Whether a few transactions split a shard, skip txids, and cause images and state runs.
    pub has_small_limits: bool,
}

impl Cluster {
    /// Fills a bucket with `objects`. Every wall clock is `wall_offset_s` after the simulated origin.
    pub async fn create(objects: &Objects, wall_offset_s: i64) -> Self {
        // The seed differs from the writer's, so that new object names differ from the stored ones.
        let network = TestNetwork::new(wall_offset_s as u64);
        let host = network.create_host("bucket");
        host.set_wall_offset(wall_offset_s);
        let bucket = Arc::new(MemoryBucket::new(host.get_environment()));
        let zones = ZONAL_URLS.map(|_| {
            let objects = Arc::new(MemoryBucket::new(host.get_environment()));
            Arc::new(TestBucket::new(host.get_environment(), objects, false))
        });
        let cluster = Self {
            zones,
            fails_packs: Arc::default(),
            network,
            bucket,
            wall_offset_s,
            cache_directory: TempDir::new().unwrap().into(),
            node_host: Arc::default(),
            segment_upload_delay: Duration::ZERO,
            state_upload_delay: Duration::ZERO,
            has_small_limits: false,
        };
        cluster.create_objects(objects).await;
        cluster
    }

    pub async fn create_objects(&self, objects: &Objects) {
        create_objects(&*self.bucket, objects).await
    }

    pub async fn read_objects(&self) -> Objects {
        read_objects(&*self.bucket).await
    }

    pub async fn delete_objects(&self, prefix: &str) {
        let objects = self.bucket.list(prefix, "", usize::MAX).await.unwrap();
        let names = Vec::from_iter(objects.into_iter().map(|object| object.name));
        assert!(!names.is_empty(), "no object has the prefix {prefix}");
        self.bucket.delete(&names).await.unwrap();
    }

    /// Returns the sequencer's host, and its result once it exits.
    pub fn start_sequencer(
        &self,
        name: &str,
    ) -> (TestHost, oneshot::Receiver<Result<(), BucketError>>) {
        let mut config = SequencerConfig {
            retention: INITIAL_RETENTION,
            shard_count: 2,
            time_chunk_entry_count: 8,
            ..SequencerConfig::new(name.into())
        };
        if self.has_small_limits {
            (config.split_size_bytes, config.min_sublane_width) = (400, 2);
        }
        let ((host, bucket), (sender, result)) = (self.create_host(name), oneshot::channel());
        let environment = host.get_environment();
        host.get_environment().spawn(async move {
            let listener = environment.get_network().listen(&config.address).await.unwrap();
            drop(
                sender.send(
                    run_sequencer(
                        bucket,
                        listener,
                        config,
                        ClusterSecrets::from_seed(1),
                        <_>::default(),
                    )
                    .await,
                ),
            );
        });
        (host, result)
    }

    pub async fn start_node(&self) -> Result<Node> {
        self.start_configured_node(|_| {}).await
    }

    pub async fn start_configured_node(&self, configure: fn(&mut NodeConfig)) -> Result<Node> {
        let mut config = NodeConfig::new(
            "http://node:7480".into(),
            self.create_cache_config(),
            ClusterSecrets::from_seed(1),
        );
        config.admin_token = Some(ADMIN_TOKEN.into());
        config.index = IndexConfig {
            block_size_bytes: 256,
            max_inline_file_count: 1,
            window_list_length: 2,
            ..IndexConfig::default()
        };
        if self.has_small_limits {
            config.index.min_state_run_bytes = 1;
            (config.index.min_window_size_bytes, config.index.first_window_size_bytes) = (1, 1);
        }
        configure(&mut config);
        let (host, bucket) = self.create_host("node");
        *self.node_host.lock().unwrap() = Some(host);
        Node::start(bucket, config).await
    }

    /// Returns the host of the last node that has started.
    pub fn take_node_host(&self) -> TestHost {
        self.node_host.lock().unwrap().take().unwrap()
    }

    /// Returns a node that holds every shard, and a session with its admin token.
    pub async fn start_ready_node(&self) -> (Node, Session) {
        let node = self.start_node().await.unwrap();
        tokio::time::sleep(Duration::from_secs(5)).await;
        assert!(node.is_ready());
        let admin = node.open_session(ADMIN_TOKEN).unwrap();
        (node, admin)
    }

    /// Returns what `logkv verify` would report.
    pub async fn list_problems(&self) -> Vec<String> {
        let outcome = verify_store(&self.create_context("verifier"), &|_, _, _| {}).await;
        outcome.map_or_else(|error| vec![error.to_string()], |report| report.problems)
    }

    /// Returns the committed manifest of each shard.
    pub async fn read_manifests(&self) -> Vec<Manifest> {
        let bucket = self.create_host("reader").1;
        let state = RetainedLog::open(bucket.clone()).await.unwrap().read_state().await.unwrap();
        let names = state.control.shards.iter().map(|shard| shard.manifest_name.as_deref());
        let reads = names.map(|name| Manifest::read(&bucket, name, None));
        futures::future::try_join_all(reads).await.unwrap()
    }

    /// Returns a cluster whose bucket holds what `logkv backup` would copy.
    pub async fn create_backup(&self) -> Self {
        let copy = self.create_empty_copy().await;
        self.copy_store(&copy, &CopyOptions::default()).await;
        copy
    }

    pub async fn create_empty_copy(&self) -> Self {
        let copy = Self::create(&Objects::new(), self.wall_offset_s + 1).await;
        Self { zones: self.zones.clone(), ..copy }
    }

    pub async fn copy_store(&self, copy: &Self, options: &CopyOptions) {
        self.try_copy_store(copy, options).await.unwrap();
    }

    /// Returns the copy's txid.
    pub async fn try_copy_store(
        &self,
        copy: &Self,
        options: &CopyOptions,
    ) -> Result<u64, CopyError> {
        let (source, context) = (self.create_host("backup").1, copy.create_context("backup"));
        Ok(Box::pin(copy_store(&source, &context, options, &|_, _, _| {})).await?.txid)
    }

    pub async fn promote_copy(
        &self,
        copy: &Self,
        options: &PromotionOptions,
    ) -> Result<PromotionReport, CopyError> {
        let (source, context) = (self.create_host("promote").1, copy.create_context("promote"));
        Box::pin(promote_copy(Ok(source), &context, options, &|_, _, _| {})).await
    }

    fn create_context(&self, host_name: &str) -> Arc<IndexContext> {
        let (_, bucket) = self.create_host(host_name);
        let cache = ObjectCache::open(bucket.clone(), self.create_cache_config());
        IndexContext::new(bucket, cache, IndexConfig::default())
    }

    /// Searches like a starting sequencer, while the listings under `slow_prefix` take ten minutes.
    pub async fn find_lost_segment(&self, slow_prefix: &'static str) -> Option<BucketError> {
        let environment = self.create_host("search").0.get_environment();
        let bucket = TestBucket::new(environment.clone(), self.bucket.clone(), true);
        let fault = Fault::Delay(Duration::from_secs(600));
        bucket.set_faults(move |request| request.matches("LIST", slow_prefix).then_some(fault));
        find_lost_segment(&BucketClient::new(environment, Arc::new(bucket))).await.unwrap()
    }

    /// Runs the first step of `logkv rebuild-index`.
    pub async fn delete_corrupt_checkpoints(&self) -> Result<usize, BucketError> {
        RetainedLog::open(self.create_host("rebuild").1).await?.delete_corrupt_checkpoints().await
    }

    fn create_host(&self, name: &str) -> (TestHost, BucketClient) {
        let host = self.network.create_host(name);
        host.set_wall_offset(self.wall_offset_s);
        let bucket = TestBucket::new(host.get_environment(), self.bucket.clone(), false);
        let delay = Some(self.segment_upload_delay).filter(|delay| !delay.is_zero());
        let state_delay = Some(self.state_upload_delay).filter(|delay| !delay.is_zero());
        let fails_packs = self.fails_packs.clone();
        bucket.set_faults(move |request| match request.matches("PUT", "packs/") {
            true => fails_packs.load(Relaxed).then_some(Fault::Fail),
            false if request.matches("PUT", "index/") && request.name.ends_with(".rows") => {
                state_delay.map(Fault::Delay)
            }
            false => delay.filter(|_| request.matches("PUT", "log/")).map(Fault::Delay),
        });
        for (url, zone) in ZONAL_URLS.into_iter().zip(&self.zones) {
            bucket.add_zonal_bucket(url, zone.clone());
        }
        let bucket = BucketClient::new(host.get_environment(), Arc::new(bucket));
        (host, bucket)
    }

    /// Each call gets an empty directory.
    fn create_cache_config(&self) -> CacheConfig {
        CacheConfig {
            directories: vec![CacheDirectory::new(
                TempDir::new_in(&*self.cache_directory).unwrap().keep(),
                64 << 20,
            )],
            memory_capacity_bytes: 0,
            chunk_size_bytes: 64 << 10,
        }
    }
}

pub async fn create_objects(bucket: &dyn Bucket, objects: &Objects) {
    for (name, bytes) in objects {
        bucket.create(name, bytes.clone().into()).await.unwrap();
    }
}

pub async fn read_objects(bucket: &dyn Bucket) -> Objects {
    let mut objects = Objects::new();
    for object in bucket.list("", "", usize::MAX).await.unwrap() {
        objects.insert(object.name.clone(), bucket.get(&object.name, None).await.unwrap().into());
    }
    objects
}

/// Returns the `settings_version` for the next change.
pub async fn read_settings_version(admin: &Session) -> Option<u64> {
    Some(admin.get_status(<_>::default()).await.unwrap().settings_version)
}
