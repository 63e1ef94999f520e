//! A node whose link to the bucket is slow or down, in virtual time.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::TryStreamExt;
use futures::future::join_all;
use logkv_compute::{Node, NodeConfig, Session};
use logkv_log::ClusterSecrets;
use logkv_protocol::{ErrorCode, Result, Txid, v1};
use logkv_runtime::Environment;
use logkv_runtime::testing::TestNetwork;
use logkv_sequencer::{SequencerConfig, run_sequencer};
use logkv_storage::testing::{Fault, SlowLinkBucket, TestBucket};
use logkv_storage::{BucketClient, CacheConfig, CacheDirectory, MemoryBucket};
use tempfile::TempDir;

const ADMIN_TOKEN: &str = "admin-token-of-the-slow-bucket-test";
const TRANSACTION_COUNT: usize = 8;

/// A sequencer, and a node that caches nothing.
struct Fixture {
    environment: Environment,
    bucket: Arc<TestBucket>,
    link: Arc<SlowLinkBucket>,
    session: Session,
    _node: Node,
    _directory: TempDir,
}

impl Fixture {
    async fn start() -> Self {
        let environment = TestNetwork::new(1).create_host("host").get_environment();
        let objects = Arc::new(MemoryBucket::new(environment.clone()));
        let listener = environment.get_network().listen("host").await.unwrap();
        let config =
            SequencerConfig { is_single_host: true, ..SequencerConfig::new("host".into()) };
        let client = BucketClient::new(environment.clone(), objects.clone());
        tokio::spawn(run_sequencer(
            client,
            listener,
            config,
            ClusterSecrets::from_seed(1),
            Default::default(),
        ));
        let directory = TempDir::new().unwrap();
        let cache = CacheConfig {
            directories: vec![CacheDirectory::new(directory.path(), 0)],
            memory_capacity_bytes: 0,
            chunk_size_bytes: 64 << 10,
        };
        let mut config =
            NodeConfig::new("http://node:1".into(), cache, ClusterSecrets::from_seed(1));
        config.admin_token = Some(ADMIN_TOKEN.into());
        let bucket = Arc::new(TestBucket::new(environment.clone(), objects, false));
        let link = SlowLinkBucket::new(&environment, bucket.clone(), 1 << 30);
        let client = BucketClient::new(environment.clone(), link.clone());
        let node = Node::start(client, config).await.unwrap();
        environment.sleep(Duration::from_secs(2)).await;
        let session = node.open_session(ADMIN_TOKEN).unwrap();
        Self { environment, bucket, link, session, _node: node, _directory: directory }
    }

    /// Writes 4 MB for each of `tenants`, and waits until that is in the layers.
    async fn write_histories(&self, tenants: &[&str]) {
        for tenant in tenants.repeat(TRANSACTION_COUNT) {
            let mutations = vec![v1::Mutation::put("key", vec![7; 500_000])];
            let write = v1::TransactRequest { tenant: tenant.into(), mutations, ..<_>::default() };
            self.session.transact(write).await.unwrap();
        }
        self.environment.sleep(Duration::from_secs(20)).await;
    }

    async fn resume_watch(&self, tenant: &str) -> Result<()> {
        let request = v1::WatchRequest {
            tenant: tenant.into(),
            after: Some(Txid::ZERO.into()),
            selector: None,
        };
        let (mut batches, mut received_count) = (self.session.watch(request).await?, 0);
        while received_count < TRANSACTION_COUNT {
            received_count += batches.try_next().await?.unwrap().decode_batch().transactions.len();
        }
        Ok(())
    }

    fn reports_bucket(&self) -> bool {
        self.environment.list_problems().iter().any(|text| text.contains("cannot use the bucket"))
    }
}

#[tokio::test(start_paused = true)]
async fn watches_that_resume_together_catch_up_on_a_link_of_4_mbit() {
    let (fixture, tenants) = (Fixture::start().await, ["a", "b", "c", "d"]);
    fixture.write_histories(&tenants).await;
    fixture.link.bytes_per_s.store(500_000, Relaxed);
    fixture.link.transferred_bytes.store(0, Relaxed);
    let watches = tenants.repeat(15).into_iter().map(|tenant| fixture.resume_watch(tenant));
    join_all(watches).await.into_iter().for_each(Result::unwrap);
    let transferred_bytes = fixture.link.transferred_bytes.load(Relaxed);
    assert!((16_000_000..40_000_000).contains(&transferred_bytes), "{transferred_bytes}");
}

#[tokio::test(start_paused = true)]
async fn catch_up_fails_while_the_bucket_is_silent() {
    let fixture = Fixture::start().await;
    fixture.write_histories(&["a"]).await;
    fixture.bucket.set_faults(|_| Some(Fault::Delay(Duration::from_secs(3600))));
    let outcome = fixture.environment.timeout(Duration::from_secs(11), fixture.resume_watch("a"));
    assert_eq!(outcome.await.unwrap().unwrap_err().get_code(), ErrorCode::Unavailable);
}

#[tokio::test(start_paused = true)]
async fn idle_node_without_the_bucket_reports_that_until_it_returns() {
    let fixture = Fixture::start().await;
    for fault in
        [None, Some(Fault::Fail), None, Some(Fault::Delay(Duration::from_secs(3600))), None]
    {
        fixture.bucket.set_faults(move |_| fault);
        fixture.environment.sleep(Duration::from_secs(45)).await;
        assert_eq!(fixture.reports_bucket(), fault.is_some(), "{fault:?}");
    }
}
