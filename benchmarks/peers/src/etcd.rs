//! etcd as a store. A revision is a txid, so every answer is checked as logkv's are.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use etcd_client::{
    Client, Compare, CompareOp, GetOptions, GetResponse, KvClient, ResponseHeader, Txn, TxnOp,
    TxnOpResponse,
};
use futures::FutureExt;
use futures::stream::BoxStream;
use logkv_bench::{ExternalStore, Store};
use logkv_client::v1::request::Operation;
use logkv_client::{Error, ErrorCode, ResponseSink, Result, v1};
use tokio::runtime::Handle;

use crate::etcd_cluster::EtcdCluster;
use crate::etcd_watches::WatchMultiplexer;
use crate::requests::{
    Backend, Dispatcher, convert_error, create_cursor, get_scan_range, get_txid, join_key,
    refuse_stream, strip_tenant,
};

const START_TIMEOUT: Duration = Duration::from_secs(30);
const MAX_RESPONSE_BYTES: usize = 1 << 30;

/// Has a connection to every member, and uses them in turn.
struct EtcdStore {
    members: Vec<(KvClient, WatchMultiplexer)>,
    next_index: AtomicUsize,
    dispatcher: Dispatcher,
}

/// Waits until the members have elected a leader.
pub async fn open_store(cluster: &EtcdCluster) -> anyhow::Result<ExternalStore> {
    let (urls, deadline) = (cluster.client_urls.clone(), Instant::now() + START_TIMEOUT);
    let mut initial_txid = 0;
    for url in &urls {
        initial_txid = loop {
            match Client::connect([url], None).await?.get("ready", None).await {
                Ok(response) => break get_revision(response.header()),
                Err(error) if Instant::now() > deadline => {
                    anyhow::bail!("{url} is not ready: {error}")
                }
                Err(_) => tokio::time::sleep(Duration::from_millis(100)).await,
            }
        };
    }
    Ok(ExternalStore {
        connector: Arc::new(move || Ok(Arc::new(EtcdStore::connect(&urls)?))),
        initial_txid,
        process_ids: cluster.members.iter().map(|member| member.id()).collect(),
        data_directory: Some(cluster.directory.clone()),
    })
}

impl EtcdStore {
    fn connect(urls: &[String]) -> Result<Self> {
        let connect_member = |url: &String| {
            let client = tokio::task::unconstrained(Client::connect([url], None)).now_or_never();
            let client = client.expect("connections are lazy").map_err(convert_error)?;
            let watches = client.watch_client().max_decoding_message_size(MAX_RESPONSE_BYTES);
            Ok((
                client.kv_client().max_decoding_message_size(MAX_RESPONSE_BYTES),
                WatchMultiplexer::start(watches),
            ))
        };
        let members = urls.iter().map(connect_member).collect::<Result<_>>()?;
        Ok(Self {
            members,
            next_index: AtomicUsize::new(0),
            dispatcher: Dispatcher::new(Handle::current()),
        })
    }

    fn select_member(&self) -> &(KvClient, WatchMultiplexer) {
        &self.members[self.next_index.fetch_add(1, Ordering::Relaxed) % self.members.len()]
    }
}

impl Store for EtcdStore {
    fn submit_requests(&self, requests: Vec<(u64, Operation)>, sink: &Arc<dyn ResponseSink>) {
        for request in requests {
            self.dispatcher.spawn_request(self.select_member().0.clone(), request, sink);
        }
    }

    fn watch(&self, request: v1::WatchRequest) -> BoxStream<'static, Result<v1::ChangeBatch>> {
        self.select_member().1.open_watch(request)
    }

    fn history(&self, _request: v1::HistoryRequest) -> BoxStream<'static, Result<v1::ChangeBatch>> {
        refuse_stream("replays")
    }
}

pub fn get_revision(header: Option<&ResponseHeader>) -> u64 {
    header.map_or(0, |header| header.revision() as u64)
}

/// Returns the response and its snapshot. A read is linearizable, which is etcd's default.
async fn read_range(
    mut client: KvClient,
    key: Vec<u8>,
    options: GetOptions,
    as_of: Option<&v1::Point>,
) -> Result<(GetResponse, u64)> {
    let txid = get_txid(as_of);
    let options = options.with_revision(txid.unwrap_or(0) as i64);
    let response = client.get(key, Some(options)).await.map_err(convert_error)?;
    let read_txid = txid.unwrap_or(get_revision(response.header()));
    Ok((response, read_txid))
}

fn convert_rows(response: &mut GetResponse) -> impl Iterator<Item = v1::Entry> {
    response.take_kvs().into_iter().map(|row| {
        let txid = row.mod_revision() as u64;
        let (key, value) = row.into_key_value();
        v1::Entry { key: strip_tenant(&key), value: value.into(), txid, ttl_ms: 0 }
    })
}

impl Backend for KvClient {
    async fn get_value(self, request: v1::GetRequest) -> Result<v1::GetResponse> {
        let key = join_key(&request.tenant, &request.key);
        let (mut response, read_txid) =
            read_range(self, key, GetOptions::new(), request.as_of.as_ref()).await?;
        let (value, txid) =
            convert_rows(&mut response).next().map(|row| (row.value, row.txid)).unzip();
        Ok(v1::GetResponse { value, txid: txid.unwrap_or(0), read_txid })
    }

    async fn scan_rows(self, request: v1::ScanRequest) -> Result<v1::ScanResponse> {
        let range = get_scan_range(&request);
        let options = GetOptions::new().with_range(range.end).with_limit(request.limit().into());
        let (mut response, read_txid) =
            read_range(self, range.start, options, request.as_of.as_ref()).await?;
        let items = convert_rows(&mut response).collect();
        Ok(v1::ScanResponse {
            read_txid,
            items,
            next_cursor: create_cursor(response.more()),
            ..Default::default()
        })
    }

    async fn write_keys(mut self, request: v1::TransactRequest) -> Result<u64> {
        let get_key = |key: &str| join_key(&request.tenant, key);
        if let ([], [v1::Mutation { key, value: Some(value), .. }]) =
            (&*request.conditions, &*request.mutations)
        {
            let response =
                self.put(get_key(key), value.to_vec(), None).await.map_err(convert_error)?;
            return Ok(get_revision(response.header()));
        }
        let conditions = request.conditions.iter().map(|condition| {
            Compare::mod_revision(get_key(&condition.key), CompareOp::Equal, condition.txid as i64)
        });
        let mutations =
            request.mutations.iter().map(|v1::Mutation { key, value, .. }| match value {
                Some(value) => TxnOp::put(get_key(key), value.to_vec(), None),
                None => TxnOp::delete(get_key(key), None),
            });
        let transaction =
            Txn::new().when(Vec::from_iter(conditions)).and_then(Vec::from_iter(mutations));
        let response = self.txn(transaction).await.map_err(convert_error)?;
        if !response.succeeded() {
            return Err(Error::new(ErrorCode::ConditionFailed, "the key has another revision"));
        }
        // Deleting an absent key creates no revision.
        let is_ignored =
            |result: &_| matches!(result, TxnOpResponse::Delete(delete) if delete.deleted() == 0);
        Ok(if response.op_responses().iter().all(is_ignored) {
            0
        } else {
            get_revision(response.header())
        })
    }
}
