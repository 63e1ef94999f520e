//! A sequencer and serving nodes on a test network, and clients that can leave responses unread.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::channel::mpsc::{self, UnboundedSender};
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt};
use http::{Request, Response};
use http_body_util::{BodyExt, Full};
use hyper::body::Incoming;
use hyper::client::conn::http2::{Builder, SendRequest};
use hyper_util::rt::{TokioExecutor, TokioIo};
use logkv_compute::{MemoryLimits, MemoryPurpose, Node, NodeConfig, Session};
use logkv_log::ClusterSecrets;
use logkv_protocol::fields::GRPC_HEADER_BYTES;
use logkv_protocol::v1::request::Operation;
use logkv_protocol::v1::response::Outcome;
use logkv_protocol::{ErrorCode, Result, TenantHash, v1};
use logkv_runtime::Connection;
use logkv_runtime::testing::{TestHost, TestNetwork};
use logkv_sequencer::{SequencerConfig, run_sequencer};
use logkv_server::{ServerConfig, serve_node};
use logkv_storage::testing::TestBucket;
use logkv_storage::{BucketClient, CacheConfig, CacheDirectory, MemoryBucket};
use metrics_exporter_prometheus::PrometheusHandle;
use prost::Message;
use tempfile::TempDir;
use tokio::io::{AsyncRead, AsyncWrite};
use tonic::body::Body;

pub const ADMIN_TOKEN: &str = "admin-token-of-the-isolation-tests";
pub const SEQUENCER_HOST: &str = "sequencer";
pub const VALUE_BYTES: usize = 1 << 20;

pub async fn sleep_s(duration_s: u64) {
    tokio::time::sleep(Duration::from_secs(duration_s)).await;
}

/// Fails a test that would hang.
pub async fn limit_time<F: Future>(future: F) -> F::Output {
    tokio::time::timeout(Duration::from_secs(300), future).await.expect("no result within 300 s")
}

pub fn read_gauge(metrics: &PrometheusHandle, name: &str) -> f64 {
    let text = metrics.render();
    text.lines().find_map(|line| line.strip_prefix(name)?.trim().parse().ok()).unwrap()
}

pub fn get_host_name(node_index: usize) -> String {
    format!("node-{node_index}:1")
}

pub struct Cluster {
    pub network: Arc<TestNetwork>,
    pub sequencer: TestHost,
    pub nodes: Vec<Node>,
    pub node_hosts: Vec<TestHost>,
    pub buckets: Vec<Arc<TestBucket>>,
    /// On the first node.
    pub admin: Session,
    _directory: TempDir,
}

impl Cluster {
    /// Starts one node whose pools hold 8 values of [`VALUE_BYTES`].
    pub async fn start_with_small_pools() -> Self {
        let cluster = Self::start(1, |_| {}).await;
        let limits = MemoryLimits { pool_size_bytes: 8 * VALUE_BYTES, ..MemoryLimits::new(0) };
        cluster.nodes[0].enforce_memory_limits(limits, 0);
        cluster
    }

    /// Each shard has one replica.
    pub async fn start(node_count: usize, configure_node: fn(&mut NodeConfig)) -> Self {
        let (network, directory) = (TestNetwork::new(1), TempDir::new().unwrap());
        let sequencer = network.create_host(SEQUENCER_HOST);
        let environment = sequencer.get_environment();
        let objects = Arc::new(MemoryBucket::new(environment.clone()));
        let mut config = SequencerConfig::new(SEQUENCER_HOST.into());
        (config.shard_count, config.replica_count) = (node_count as u64, 1);
        let listener = environment.get_network().listen(SEQUENCER_HOST).await.unwrap();
        let bucket = BucketClient::new(environment.clone(), objects.clone());
        environment.spawn(async {
            drop(
                run_sequencer(
                    bucket,
                    listener,
                    config,
                    ClusterSecrets::from_seed(1),
                    Default::default(),
                )
                .await,
            )
        });
        let (mut nodes, mut node_hosts, mut buckets) = (Vec::new(), Vec::new(), Vec::new());
        for name in (0..node_count).map(get_host_name) {
            let host = network.create_host(&name);
            let environment = host.get_environment();
            node_hosts.push(host);
            let cache = CacheConfig {
                directories: vec![CacheDirectory::new(directory.path().join(&name), 1 << 30)],
                memory_capacity_bytes: 64 << 20,
                chunk_size_bytes: 4 << 10,
            };
            let mut config =
                NodeConfig::new(format!("http://{name}"), cache, ClusterSecrets::from_seed(1));
            config.admin_token = Some(ADMIN_TOKEN.into());
            configure_node(&mut config);
            let listener = environment.get_network().listen(&name).await.unwrap();
            let bucket = Arc::new(TestBucket::new(environment.clone(), objects.clone(), true));
            let client = BucketClient::new(environment.clone(), bucket.clone());
            let node = Node::start(client, config).await.unwrap();
            environment.spawn(serve_node(
                node.clone(),
                listener,
                ServerConfig::default(),
                Default::default(),
            ));
            nodes.push(node);
            buckets.push(bucket);
        }
        sleep_s(20).await;
        let admin = nodes[0].open_session(ADMIN_TOKEN).unwrap();
        Self { network, sequencer, nodes, node_hosts, buckets, admin, _directory: directory }
    }

    /// Returns the name of a tenant whose reads the node with `node_index` forwards.
    pub async fn find_remote_tenant(&self, node_index: usize) -> String {
        let topology = self.admin.get_topology().unwrap();
        let is_remote = |name: &String| {
            let hash = TenantHash::from_name(name.as_bytes()).0;
            let route = topology.routes.iter().rfind(|route| route.first_hash <= hash).unwrap();
            !topology.node_urls[route.node_indexes[0] as usize]
                .ends_with(&get_host_name(node_index))
        };
        (0..100).map(|index| format!("tenant-{index}")).find(is_remote).unwrap()
    }

    pub async fn create_token(&self, tenant: &str) -> String {
        let (tenant, scope) = (tenant.into(), v1::Scope::Write.into());
        let request = v1::CreateTokenRequest { tenant, scope, ..Default::default() };
        self.admin.create_token(request).await.unwrap().token
    }

    pub async fn open_session(&self, tenant: &str) -> Session {
        self.nodes[0].open_session(&self.create_token(tenant).await).unwrap()
    }

    pub async fn revoke_token(&self, token: &str) {
        self.admin.revoke_token(v1::RevokeTokenRequest { token: token.into() }).await.unwrap();
    }

    pub async fn delete_tenant(&self, tenant: &str) {
        let request = v1::DeleteTenantRequest {
            tenant: tenant.into(),
            destroy_history: true,
            settings_version: read_settings_version(&self.admin).await,
            ..Default::default()
        };
        self.admin.delete_tenant(request).await.unwrap();
    }

    pub async fn set_limits(&self, tenant: &str, limits: v1::TenantLimits) {
        let mut request = v1::SetTenantLimitsRequest::default();
        (request.tenant, request.limits) = (tenant.into(), Some(limits));
        request.settings_version = read_settings_version(&self.admin).await;
        self.admin.set_tenant_limits(request).await.unwrap();
        sleep_s(1).await;
    }

    pub async fn put_value(&self, tenant: &str, key: &str, size_bytes: usize) -> u64 {
        let mutation = v1::Mutation::put(key, vec![b'v'; size_bytes]);
        self.admin.transact(create_transaction(tenant, vec![mutation])).await.unwrap().txid
    }

    pub async fn has_key(&self, tenant: &str, key: &str) -> bool {
        self.admin.get(create_get(tenant, key)).await.unwrap().value.is_some()
    }

    /// Returns whether `tenant` holds less than its share of the pool of `purpose`.
    pub fn has_capacity(&self, purpose: MemoryPurpose, tenant: &str) -> bool {
        self.admin.get_memory_account(purpose, tenant).check_capacity().is_ok()
    }

    /// Connects to the first node. Each stream receives `window_bytes` ahead of its reader.
    pub async fn connect_client(&self, token: &str, window_bytes: u32) -> Http2Client {
        let mut builder = Builder::new(TokioExecutor::new());
        builder.initial_stream_window_size(window_bytes).initial_connection_window_size(1 << 30);
        Http2Client::connect(&builder, self.connect_socket().await, token).await
    }

    /// Connects to the first node.
    pub async fn connect_socket(&self) -> Connection {
        let environment = self.network.create_host("client").get_environment();
        environment.get_network().connect(&get_host_name(0)).await.unwrap()
    }
}

pub struct Http2Client {
    sender: SendRequest<Body>,
    token: String,
}

impl Http2Client {
    pub async fn connect(
        builder: &Builder<TokioExecutor>,
        socket: impl AsyncRead + AsyncWrite + Send + Unpin + 'static,
        token: &str,
    ) -> Self {
        let (sender, connection) = builder.handshake(TokioIo::new(socket)).await.unwrap();
        tokio::spawn(connection);
        Self { sender, token: token.into() }
    }

    pub async fn send_request(
        &self,
        request: http::request::Builder,
        path: &str,
        body: Body,
    ) -> Response<Incoming> {
        let request = request.uri(format!("http://{}{path}", get_host_name(0)));
        let request = request.header("authorization", format!("Bearer {}", self.token)).body(body);
        limit_time(self.sender.clone().send_request(request.unwrap())).await.unwrap()
    }

    pub async fn get_path(&self, path: &str) -> Response<Incoming> {
        self.send_request(Request::builder(), path, Body::empty()).await
    }

    pub async fn call_method(&self, path: &str, body: Body) -> Response<Incoming> {
        let request = Request::builder().method("POST").header("content-type", "application/grpc");
        self.send_request(request, path, body).await
    }
}

pub fn frame_message(message: &impl Message) -> Bytes {
    let length = (message.encoded_len() as u32).to_be_bytes();
    [&[0][..], &length, &message.encode_to_vec()].concat().into()
}

pub fn create_body(bytes: impl Into<Bytes>) -> Body {
    Body::new(Full::new(bytes.into()))
}

/// Returns `None` if the node has reset the stream.
pub async fn read_body(response: Response<Incoming>) -> Option<Bytes> {
    limit_time(response.into_body().collect()).await.ok().map(|body| body.to_bytes())
}

pub fn create_get(tenant: &str, key: &str) -> v1::GetRequest {
    v1::GetRequest { tenant: tenant.into(), key: key.into(), as_of: None }
}

pub fn create_transaction(tenant: &str, mutations: Vec<v1::Mutation>) -> v1::TransactRequest {
    v1::TransactRequest { tenant: tenant.into(), mutations, ..Default::default() }
}

pub fn create_add(key: &str) -> v1::Mutation {
    let add = v1::Add { key: key.into(), delta: 1, ..Default::default() };
    v1::Mutation { add: Some(add.into()), ..Default::default() }
}

pub fn create_batch(operations: impl IntoIterator<Item = Operation>) -> v1::RequestBatch {
    let create_request = |(id, operation)| v1::Request { id, operation: Some(operation) };
    let requests = (0..).zip(operations).map(create_request).collect();
    v1::RequestBatch { requests, ..Default::default() }
}

/// A pipeline whose responses stay unread until [`Self::read_errors`].
pub struct Pipeline {
    sender: UnboundedSender<Result<Bytes>>,
    frames: BoxStream<'static, Result<Bytes>>,
}

impl Pipeline {
    pub fn open(session: &Session) -> Self {
        let (sender, requests) = mpsc::unbounded();
        Self { sender, frames: session.run_pipeline(requests.boxed()) }
    }

    pub fn queue_batch(&self, batch: &v1::RequestBatch) {
        self.sender.unbounded_send(Ok(batch.encode_to_vec().into())).unwrap();
    }

    pub async fn send_batch(&self, batch: v1::RequestBatch) {
        self.queue_batch(&batch);
        sleep_s(1).await;
    }

    /// Makes the next batch wait for the client, with 16 gets of the tenant's key `large`.
    pub async fn fill_outbox(&self, tenant: &str) {
        self.send_batch(create_batch(vec![Operation::Get(create_get(tenant, "large")); 16])).await;
    }

    /// Ends the input, and returns the error code of each response, or `None` for a success.
    pub async fn read_errors(self) -> Vec<Option<ErrorCode>> {
        drop(self.sender);
        let frames: Vec<Bytes> = limit_time(self.frames.try_collect()).await.unwrap();
        let decode = |frame: &Bytes| v1::ResponseBatch::decode(frame.slice(GRPC_HEADER_BYTES..));
        let get_code = |response: v1::Response| match response.outcome {
            Some(Outcome::Error(error)) => Some(error.code()),
            _ => None,
        };
        frames.iter().flat_map(|frame| decode(frame).unwrap().responses).map(get_code).collect()
    }
}

pub async fn read_settings_version(admin: &Session) -> Option<u64> {
    Some(admin.get_status(v1::GetStatusRequest {}).await.unwrap().settings_version)
}
