//! What the generator needs from the system under test.

use std::path::PathBuf;
use std::sync::Arc;

use futures::future::BoxFuture;
use futures::stream::BoxStream;
use futures::{FutureExt, StreamExt};
use logkv_client::v1::request::Operation;
use logkv_client::{Client, ClientConfig, Environment, Error, ResponseSink, Result, WatchSink, v1};
use rand::seq::IndexedRandom;

/// One thread's connection to the system under test. The methods have the contracts of the
/// [`Client`] methods with the same names.
pub trait Store: Send + Sync {
    /// Queues `requests`, and later calls `sink` once for each. A write that changed nothing and
    /// is not logged may be acknowledged with txid 0.
    fn submit_requests(&self, requests: Vec<(u64, Operation)>, sink: &Arc<dyn ResponseSink>);

    /// Follows the transactions after a point.
    fn watch(&self, request: v1::WatchRequest) -> BoxStream<'static, Result<v1::ChangeBatch>>;

    /// Like [`Self::watch`], but passes each batch to `sink`, and returns the error that ends the watch.
    fn run_watch(
        &self,
        request: v1::WatchRequest,
        tag: u64,
        sink: Arc<dyn WatchSink>,
    ) -> BoxFuture<'static, Error> {
        let mut batches = self.watch(request);
        Box::pin(async move {
            loop {
                match batches.next().await {
                    Some(Ok(batch)) => sink.receive_batches(&[(tag, &batch)]),
                    Some(Err(error)) => return error,
                    None => return Error::unavailable("the watch ended without an error"),
                }
            }
        })
    }

    /// Replays the transactions of a txid range.
    fn history(&self, request: v1::HistoryRequest) -> BoxStream<'static, Result<v1::ChangeBatch>>;

    /// Whether reads name their snapshot and version. If not, only the values are checked.
    fn has_txids(&self) -> bool {
        true
    }
}

/// Opens a [`Store`]. It is called once on each thread, inside that thread's runtime.
pub type Connector = Arc<dyn Fn() -> Result<Arc<dyn Store>> + Send + Sync>;

/// A system under test that the caller has started.
pub struct ExternalStore {
    /// Opens its connections.
    pub connector: Connector,
    /// A txid that is committed already.
    pub initial_txid: u64,
    /// Its processes on this machine, which are reported as compute nodes with one replica each.
    pub process_ids: Vec<u32>,
    /// Where those processes keep their data.
    pub data_directory: Option<PathBuf>,
}

/// The public Rust client.
pub struct ClientStore {
    client: Client,
    /// One client per node if reads and watches go to random nodes, otherwise empty.
    node_clients: Vec<Client>,
}

impl ClientStore {
    pub fn create_connector(config: ClientConfig, uses_random_nodes: bool) -> Connector {
        Arc::new(move || {
            let endpoints = config.endpoints.iter().filter(|_| uses_random_nodes);
            let node_clients = endpoints.map(|url| connect_to_node(&config, url));
            let node_clients = node_clients.collect::<Result<_>>()?;
            let client = Client::connect(Environment::from_system(), config.clone())?;
            Ok(Arc::new(Self { client, node_clients }))
        })
    }

    fn select_reader(&self) -> &Client {
        self.node_clients.choose(&mut rand::rng()).unwrap_or(&self.client)
    }
}

/// Returns a client that contacts only the node at `url`.
pub fn connect_to_node(config: &ClientConfig, url: &str) -> Result<Client> {
    let config = ClientConfig { endpoints: vec![url.into()], is_direct: true, ..config.clone() };
    Client::connect(Environment::from_system(), config)
}

impl Store for ClientStore {
    fn submit_requests(&self, requests: Vec<(u64, Operation)>, sink: &Arc<dyn ResponseSink>) {
        if self.node_clients.is_empty() {
            return self.client.submit_requests(requests, sink);
        }
        for request in requests {
            let is_read = matches!(
                request.1,
                Operation::Get(_) | Operation::BatchGet(_) | Operation::Scan(_)
            );
            let client = if is_read { self.select_reader() } else { &self.client };
            client.submit_requests([request], sink);
        }
    }

    fn watch(&self, request: v1::WatchRequest) -> BoxStream<'static, Result<v1::ChangeBatch>> {
        self.select_reader().watch(request)
    }

    fn run_watch(
        &self,
        request: v1::WatchRequest,
        tag: u64,
        sink: Arc<dyn WatchSink>,
    ) -> BoxFuture<'static, Error> {
        self.select_reader().run_watch(request, tag, sink).boxed()
    }

    fn history(&self, request: v1::HistoryRequest) -> BoxStream<'static, Result<v1::ChangeBatch>> {
        self.client.history(request)
    }
}
