//! A store with its processes, each on its own host.

mod node;
mod replica;

use std::sync::Arc;
use std::time::Duration;

use futures::TryStreamExt;
use logkv_feed::PEER_PREFACE;
use logkv_log::ClusterSecrets;
use logkv_log::format::{Epoch, EpochClaim, Position, StoreDescriptor};
use logkv_log::reader::LogReader;
use logkv_log::record::iterate_transactions;
use logkv_protocol::{HashRange, Txid};
use logkv_runtime::Environment;
use logkv_runtime::testing::{TestHost, TestNetwork};
use logkv_sequencer::{SequencerConfig, run_sequencer};
use logkv_storage::envelope::{FormatVersion, VersionRange};
use logkv_storage::testing::TestBucket;
use logkv_storage::{Bucket, BucketClient, MemoryBucket};
use metrics_exporter_prometheus::PrometheusRecorder;
use tokio::io::AsyncReadExt;
use tokio_util::sync::CancellationToken;

pub use self::node::{Node, Write, get_error_code, get_txid};
pub use self::replica::{Replica, Row, start_indexer};

pub async fn sleep_ms(duration_ms: u64) {
    tokio::time::sleep(Duration::from_millis(duration_ms)).await;
}

/// Polls `condition` for at most `timeout_s` of virtual time.
#[track_caller]
pub fn wait_until(timeout_s: u64, mut condition: impl FnMut() -> bool) -> impl Future<Output = ()> {
    let caller = std::panic::Location::caller();
    async move {
        let deadline = tokio::time::Instant::now() + Duration::from_secs(timeout_s);
        while !condition() {
            assert!(tokio::time::Instant::now() < deadline, "{caller}: false for {timeout_s} s");
            sleep_ms(10).await;
        }
    }
}

pub struct Sequencer {
    pub host: TestHost,
    pub bucket: Arc<TestBucket>,
    pub shutdown: CancellationToken,
    /// Holds the process's problems.
    pub environment: Environment,
}

pub struct Store {
    pub network: Arc<TestNetwork>,
    pub objects: Arc<MemoryBucket>,
    /// The bucket's host.
    pub host: TestHost,
    pub environment: Environment,
    /// For the sequencers that start later.
    pub config: SequencerConfig,
    /// Whether they keep a reserve in the bucket.
    pub has_reserve: bool,
}

impl Store {
    pub fn new(seed: u64) -> Self {
        let network = TestNetwork::new(seed);
        let host = network.create_host("bucket");
        let environment = host.get_environment();
        let objects = Arc::new(MemoryBucket::new(environment.clone()));
        let mut config = SequencerConfig { shard_count: 1, ..SequencerConfig::new(String::new()) };
        // A few writes then make as many overlapping segments as a busy store has.
        config.sparse_segment_interval = config.segment_interval;
        Self { network, objects, host, environment, config, has_reserve: false }
    }

    /// Makes the sequencers that start later cut segments with few writes as they do by default.
    pub fn enable_sparse_segments(&mut self) {
        self.config.sparse_segment_interval =
            SequencerConfig::new(String::new()).sparse_segment_interval;
    }

    /// Starts the active sequencer `a`, the standby `b` and the node `node`.
    pub async fn start_cluster(&self) -> (Sequencer, Sequencer, Node) {
        let active = self.start_sequencer("a");
        let node = self.start_node("node").await;
        node.client.request_barrier().await;
        let standby = self.start_sequencer("b");
        wait_until(5, || node.client.get_view().sequencer_addresses.len() == 2).await;
        (active, standby, node)
    }

    fn start_host(&self, name: &str) -> (TestHost, Arc<TestBucket>, BucketClient) {
        let host = self.network.create_host(name);
        let bucket =
            Arc::new(TestBucket::new(self.environment.clone(), self.objects.clone(), true));
        let client = BucketClient::new(host.get_environment(), bucket.clone());
        (host, bucket, client)
    }

    /// Creates the store in format `version`, which later sequencers keep.
    pub async fn create_in_format(&self, version: FormatVersion) {
        let sequencer = self.start_release("a", VersionRange { newest: version, oldest: version });
        while self.list_names("log/").await.is_empty() {
            sleep_ms(50).await;
        }
        sequencer.host.kill_process();
    }

    pub fn start_sequencer(&self, name: &str) -> Sequencer {
        self.start_release(name, VersionRange::SUPPORTED)
    }

    pub fn start_release(&self, name: &str, versions: VersionRange) -> Sequencer {
        let (host, bucket, client) = self.start_host(name);
        let client = client.with_format_versions(versions);
        let config = SequencerConfig { address: name.into(), ..self.config.clone() };
        let (shutdown, environment) = (CancellationToken::new(), client.get_environment().clone());
        let (process, token) = (host.clone(), shutdown.clone());
        let reserve = self.has_reserve.then(|| logkv_log::reserve::start_reserve(&client));
        host.get_environment().spawn(async move {
            let listener = client.get_environment().get_network().listen("").await.unwrap();
            let client = reserve.as_ref().map_or(client, |(client, _)| client.clone());
            run_sequencer(client, listener, config, ClusterSecrets::from_seed(1), token)
                .await
                .unwrap();
            process.kill_process();
        });
        Sequencer { host, bucket, shutdown, environment }
    }

    pub async fn start_node(&self, name: &str) -> Node {
        let (host, bucket, client) = self.start_host(name);
        loop {
            match StoreDescriptor::read(&self.get_client()).await {
                Ok(descriptor) => return Node::start(name, host, bucket, client, &descriptor),
                Err(_) => sleep_ms(50).await,
            }
        }
    }

    /// Starts a node that accepts the connections of other nodes.
    pub async fn start_peer(&self, name: &str) -> Node {
        let node = self.start_node(name).await;
        let (environment, client) = (node.host.get_environment(), node.client.clone());
        let mut listener = environment.get_network().listen("").await.unwrap();
        environment.clone().spawn(async move {
            while let Ok(mut connection) = listener.accept().await {
                let client = client.clone();
                environment.spawn(async move {
                    if connection.read_u8().await.is_ok_and(|byte| byte == PEER_PREFACE)
                        && let Ok(task) = client.accept_peer(connection).await
                    {
                        drop(task.await);
                    }
                });
            }
        });
        node
    }

    /// Returns a client without latency.
    pub fn get_client(&self) -> BucketClient {
        BucketClient::new(self.environment.clone(), self.objects.clone())
    }

    pub async fn list_names(&self, prefix: &str) -> Vec<String> {
        let objects = self.objects.list(prefix, "", usize::MAX).await.unwrap();
        objects.into_iter().map(|object| object.name).collect()
    }

    pub async fn get_newest_epoch(&self) -> Epoch {
        EpochClaim::find_newest(&self.get_client(), Epoch(0)).await.unwrap().unwrap().epoch
    }

    /// Reads the whole log from the bucket, checking its chain.
    pub async fn read_log(&self) -> Vec<Row> {
        let bucket = self.get_client();
        let store_id = StoreDescriptor::read(&bucket).await.unwrap().store_id;
        let (reader, start) = (LogReader::new(bucket, store_id), Position::default());
        let end = reader.find_durable_end(start, self.get_newest_epoch().await).await.unwrap();
        reader.advance_state(&mut Default::default(), end).await.unwrap();
        let mut headers = reader.read_headers(start, end).await.unwrap();
        let mut rows = Vec::new();
        while let Some(header) = headers.try_next().await.unwrap() {
            let slice = reader.read_segment(&header).await.unwrap().get_slice(HashRange::ALL);
            rows.extend(iterate_transactions(&slice).map(|view| Row::new(view.unwrap())));
        }
        rows.sort_by_key(|row| row.txid);
        rows
    }

    /// Asserts that the log holds exactly the keys of `expected`, under their txids.
    pub async fn assert_log(&self, expected: impl IntoIterator<Item = (Txid, String)>) {
        let mut expected: Vec<_> = expected.into_iter().collect();
        expected.sort();
        let rows = self.read_log().await.into_iter();
        assert_eq!(rows.map(|row| (row.txid, row.key)).collect::<Vec<_>>(), expected);
    }
}

pub fn read_counter(recorder: &PrometheusRecorder, name: &str) -> u64 {
    let text = recorder.handle().render();
    let mut values = text.lines().filter_map(|line| line.strip_prefix(name));
    values.next().unwrap_or_else(|| panic!("{name} is not in {text}")).trim().parse().unwrap()
}
