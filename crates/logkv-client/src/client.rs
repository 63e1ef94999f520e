//! The client handle, with its reads and writes.

use std::fmt;
use std::sync::Arc;

use bytes::Bytes;
use logkv_protocol::v1::request::Operation;
use logkv_protocol::v1::response::Outcome;
use logkv_protocol::{Error, ErrorCode, RequestId, Result, StorePosition, v1};
use logkv_runtime::{Environment, Task};
use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::routing::{Router, refresh_topology};
use crate::transport::Channel;
use crate::unary::Effect;
use crate::{ClientConfig, ResponseSink};

/// A handle to a cluster. Clones share their connections, which close once the last clone and the
/// last stream are dropped and every request is complete.
///
/// Concurrent requests have no defined order. Dropping a future does not withdraw its request.
#[derive(Clone)]
pub struct Client(Arc<ClientState>);

struct ClientState {
    router: Arc<Router>,
    _topology_task: Option<Task>,
}

impl Drop for ClientState {
    fn drop(&mut self) {
        self.router.close();
    }
}

impl fmt::Debug for Client {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_tuple("Client").field(&self.get_router().config).finish()
    }
}

impl Client {
    /// Validates `config`. Each connection is opened by the first request that needs it.
    pub fn connect(environment: Environment, config: ClientConfig) -> Result<Self> {
        let router = Arc::new(Router::new(environment, config)?);
        let _topology_task = (!router.config.is_direct)
            .then(|| router.environment.spawn_task(refresh_topology(router.clone())));
        Ok(Self(Arc::new(ClientState { router, _topology_task })))
    }

    /// Creates a request ID on the nodes' clock, or before the first response on the local clock.
    /// A write needs one only if the caller retries it after `outcome_unknown`.
    pub fn create_request_id(&self) -> RequestId {
        self.get_router().connector.clock.create_request_id()
    }

    /// Returns what this client has seen. A store that lacks any of it refuses the client's calls.
    pub fn get_position(&self) -> StorePosition {
        self.get_router().connector.position.get_position()
    }

    /// Makes the calls that start from now on require `position`, which is of this client's store.
    pub fn advance_position(&self, position: StorePosition) {
        self.get_router().connector.position.advance_position(position);
    }

    /// Returns whether the store holds `position`, which an earlier client has saved.
    pub async fn has_position(&self, position: StorePosition) -> Result<bool> {
        let config = ClientConfig { is_direct: true, ..self.get_config().clone() };
        let client = Self::connect(self.get_router().environment.clone(), config)?;
        client.advance_position(position);
        let is_refusal = |error: &Error| {
            error.is_position_refused() && error.get_code() == ErrorCode::Unauthenticated
        };
        match client.fetch_topology().await {
            Err(error) if is_refusal(&error) => Ok(false),
            outcome => outcome.map(|_| true),
        }
    }

    pub(crate) async fn fetch_topology(&self) -> Result<v1::Topology> {
        let get_topology = |channel: Channel| async move {
            channel.create_key_value_client().get_topology(v1::GetTopologyRequest {}).await
        };
        self.get_router().call_unary(Effect::None, None, get_topology).await
    }

    /// Returns the settings that the client was created with.
    pub fn get_config(&self) -> &ClientConfig {
        &self.get_router().config
    }

    /// Counts the responses that arrived after their requests had timed out or moved to another node.
    /// While the count grows, new requests wait behind such responses.
    pub fn get_late_response_count(&self) -> u64 {
        self.get_router().late_response_count.load(std::sync::atomic::Ordering::Relaxed)
    }

    /// Routes by `topology` from now on. With `is_direct`, nothing else replaces it.
    pub fn set_topology(&self, topology: v1::Topology) {
        self.get_router().set_topology(topology);
    }

    /// If `is_restricted`, requests wait for a replica instead of going to any other node. Nodes of a large
    /// cluster forward this way.
    pub fn restrict_to_replicas(&self, is_restricted: bool) {
        let router = self.get_router();
        router.is_restricted_to_replicas.store(is_restricted, std::sync::atomic::Ordering::Relaxed);
    }

    /// Queues `requests`, and later calls `sink` exactly once for each, with its tag. It does not
    /// block and may be called from any thread. A request that is refused locally is completed
    /// before this call returns.
    pub fn submit_requests(
        &self,
        requests: impl IntoIterator<Item = (u64, Operation)>,
        sink: &Arc<dyn ResponseSink>,
    ) {
        self.get_router().submit_requests(requests, sink);
    }

    /// Runs one operation of any kind. The outcome is never [`Outcome::Error`].
    pub async fn execute(&self, operation: Operation) -> Result<Outcome> {
        let (sender, receiver) = oneshot::channel();
        let sink: Arc<dyn ResponseSink> = Arc::new(OneshotSink(Mutex::new(Some(sender))));
        self.submit_requests([(0, operation)], &sink);
        receiver.await.expect("the sink is alive until it has sent the result")
    }

    /// Reads one key. An absent key is a response without a value, not an error.
    pub async fn get(&self, request: v1::GetRequest) -> Result<v1::GetResponse> {
        self.execute_typed(Operation::Get(request)).await
    }

    /// Reads up to 1,000 keys at one snapshot, and returns those that have a value, in their order.
    pub async fn batch_get(&self, request: v1::BatchGetRequest) -> Result<v1::BatchGetResponse> {
        self.execute_typed(Operation::BatchGet(request)).await
    }

    /// Reads one page of the keys under a prefix.
    pub async fn scan(&self, request: v1::ScanRequest) -> Result<v1::ScanResponse> {
        self.execute_typed(Operation::Scan(request)).await
    }

    /// Reads one page of the keys whose values differ between two points.
    pub async fn diff(&self, request: v1::DiffRequest) -> Result<v1::DiffResponse> {
        self.execute_typed(Operation::Diff(request)).await
    }

    /// Counts and sums one page of the keys under a prefix. [`Self::aggregate_all`] adds up all pages.
    pub async fn aggregate(&self, request: v1::AggregateRequest) -> Result<v1::AggregateResponse> {
        self.execute_typed(Operation::Aggregate(request)).await
    }

    /// Reads one page of the transactions of a txid range, newest first.
    pub async fn reverse_history(
        &self,
        request: v1::ReverseHistoryRequest,
    ) -> Result<v1::ReverseHistoryResponse> {
        self.execute_typed(Operation::ReverseHistory(request)).await
    }

    /// Applies several mutations under one txid, if every condition holds.
    pub async fn transact(&self, request: v1::TransactRequest) -> Result<v1::WriteResponse> {
        self.execute_typed(Operation::Transact(request)).await
    }

    /// Writes one key.
    pub async fn put(
        &self,
        tenant: impl Into<String>,
        key: impl Into<String>,
        value: impl Into<Bytes>,
    ) -> Result<v1::WriteResponse> {
        let (tenant, key, value) = (tenant.into(), key.into(), value.into());
        let request = v1::PutRequest { tenant, key, value, request_id: Bytes::new() };
        self.execute_typed(Operation::Put(request)).await
    }

    /// Applies one mutation, such as an add or a put with a time to live.
    pub async fn apply_mutation(
        &self,
        tenant: impl Into<String>,
        mutation: impl Into<v1::Mutation>,
    ) -> Result<v1::WriteResponse> {
        let (tenant, mutations) = (tenant.into(), vec![mutation.into()]);
        self.transact(v1::TransactRequest { tenant, mutations, ..Default::default() }).await
    }

    /// Deletes one key.
    pub async fn delete(
        &self,
        tenant: impl Into<String>,
        key: impl Into<String>,
    ) -> Result<v1::WriteResponse> {
        let (tenant, key) = (tenant.into(), key.into());
        let request = v1::DeleteRequest { tenant, key, request_id: Bytes::new() };
        self.execute_typed(Operation::Delete(request)).await
    }

    async fn execute_typed<T: TryFrom<Outcome>>(&self, operation: Operation) -> Result<T> {
        let message = "the node's response is of another operation's type";
        let outcome = self.execute(operation).await?;
        outcome.try_into().map_err(|_| Error::new(ErrorCode::Unspecified, message))
    }

    pub(crate) fn get_router(&self) -> &Arc<Router> {
        &self.0.router
    }
}

struct OneshotSink(Mutex<Option<oneshot::Sender<Result<Outcome>>>>);

impl ResponseSink for OneshotSink {
    fn complete_request(&self, _tag: u64, result: Result<Outcome>) {
        if let Some(sender) = self.0.lock().take() {
            sender.send(result).ok();
        }
    }
}
