//! The Rust client and the generated gRPC client, which take the same messages.

use anyhow::{Result, bail};
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt};
use logkv_client::{Client, ClientConfig, Environment, KeySelector, Txid, v1};
use logkv_protocol::limits::MAX_MESSAGE_BYTES;
use logkv_protocol::v1::key_value_client::KeyValueClient;
use logkv_protocol::v1::request::Operation;
use logkv_protocol::v1::response::Outcome;
use tonic::metadata::AsciiMetadataValue;
use tonic::transport::Channel;
use tonic_health::pb::HealthCheckRequest;
use tonic_health::pb::health_client::HealthClient;

use super::{Interface, PAGE_ROWS};
use crate::cases::{Count, Request};
use crate::cluster::Target;
use crate::dataset::create_value;

type Batches = BoxStream<'static, Result<v1::ChangeBatch>>;

pub struct Grpc {
    tenant: String,
    transport: Transport,
}

enum Transport {
    Pipeline(Client),
    Unary(Unary),
}

struct Unary {
    channel: Channel,
    authorization: AsciiMetadataValue,
}

pub async fn connect_pipeline(Target { url, token, tenant }: Target) -> Result<Grpc> {
    let client = Client::connect(Environment::from_system(), ClientConfig::new(vec![url], token))?;
    client.get(v1::GetRequest { tenant: tenant.clone(), key: "key".into(), as_of: None }).await?;
    Ok(Grpc { tenant, transport: Transport::Pipeline(client) })
}

pub async fn connect_unary(Target { url, token, tenant }: Target) -> Result<Grpc> {
    Ok(Grpc { tenant, transport: Transport::Unary(Unary::connect(&url, &token).await?) })
}

pub async fn fetch_topology(url: &str, token: &str) -> Result<v1::Topology> {
    let unary = Unary::connect(url, token).await?;
    let request = unary.add_token(v1::GetTopologyRequest {});
    Ok(unary.create_client().get_topology(request).await?.into_inner())
}

impl Unary {
    async fn connect(url: &str, token: &str) -> Result<Self> {
        let channel = Channel::from_shared(url.to_owned())?.connect().await?;
        Ok(Self { channel, authorization: format!("Bearer {token}").try_into()? })
    }

    fn create_client(&self) -> KeyValueClient<Channel> {
        KeyValueClient::new(self.channel.clone()).max_decoding_message_size(MAX_MESSAGE_BYTES)
    }

    fn add_token<T>(&self, message: T) -> tonic::Request<T> {
        let mut request = tonic::Request::new(message);
        request.metadata_mut().insert("authorization", self.authorization.clone());
        request
    }

    async fn execute_operation(&self, operation: Operation) -> Result<Outcome> {
        let mut client = self.create_client();
        Ok(match operation {
            Operation::Get(get) => {
                Outcome::Get(client.get(self.add_token(get)).await?.into_inner())
            }
            Operation::BatchGet(batch) => {
                Outcome::BatchGet(client.batch_get(self.add_token(batch)).await?.into_inner())
            }
            Operation::Scan(scan) => {
                Outcome::Scan(client.scan(self.add_token(scan)).await?.into_inner())
            }
            Operation::Diff(diff) => {
                Outcome::Diff(client.diff(self.add_token(diff)).await?.into_inner())
            }
            Operation::Put(put) => {
                Outcome::Write(client.put(self.add_token(put)).await?.into_inner())
            }
            Operation::Transact(transaction) => {
                Outcome::Write(client.transact(self.add_token(transaction)).await?.into_inner())
            }
            Operation::Delete(_) | Operation::Aggregate(_) | Operation::ReverseHistory(_) => {
                bail!("no case sends {operation:?}")
            }
        })
    }
}

impl Transport {
    async fn execute_operation(&self, operation: Operation) -> Result<Outcome> {
        match self {
            Self::Pipeline(client) => Ok(client.execute(operation).await?),
            Self::Unary(unary) => unary.execute_operation(operation).await,
        }
    }

    async fn open_history(&self, request: v1::HistoryRequest) -> Result<Batches> {
        Ok(match self {
            Self::Pipeline(client) => client.history(request).err_into().boxed(),
            Self::Unary(unary) => {
                let response = unary.create_client().history(unary.add_token(request)).await?;
                response.into_inner().err_into().boxed()
            }
        })
    }

    async fn open_watch(&self, request: v1::WatchRequest) -> Result<Batches> {
        Ok(match self {
            Self::Pipeline(client) => client.watch(request).err_into().boxed(),
            Self::Unary(unary) => {
                let response = unary.create_client().watch(unary.add_token(request)).await?;
                response.into_inner().err_into().boxed()
            }
        })
    }

    async fn check_health(&self) -> Result<Count> {
        let Self::Unary(unary) = self else { bail!("the pipeline has no empty handler") };
        let request = unary.add_token(HealthCheckRequest::default());
        HealthClient::new(unary.channel.clone()).check(request).await?;
        Ok(Count::default())
    }

    /// Follows cursors for up to `max_row_count` rows. `create_operation` takes a cursor and a limit.
    async fn read_pages(
        &self,
        max_row_count: Option<u32>,
        create_operation: impl Fn(String, Option<u32>) -> Operation,
    ) -> Result<Count> {
        let (mut sizes, mut cursor) = (Vec::new(), String::new());
        loop {
            let limit = max_row_count.map_or(PAGE_ROWS, |count| count - sizes.len() as u32);
            cursor = match self.execute_operation(create_operation(cursor, Some(limit))).await? {
                Outcome::Scan(page) => {
                    sizes.extend(page.items.iter().map(|entry| entry.value.len()));
                    page.next_cursor
                }
                Outcome::Diff(page) => {
                    sizes.extend(page.items.iter().flat_map(|d| &d.to).map(|to| to.value.len()));
                    page.next_cursor
                }
                _ => bail!("the response is not a page"),
            };
            if cursor.is_empty() || max_row_count == Some(sizes.len() as u32) {
                return Ok(Count::from_sizes(sizes));
            }
        }
    }

    /// Runs a get, or a write of the rows in `written`.
    async fn count_outcome(&self, operation: Operation, written: Count) -> Result<Count> {
        Ok(match self.execute_operation(operation).await? {
            Outcome::Get(response) => Count::from_sizes(response.value.map(|value| value.len())),
            Outcome::BatchGet(batch) => {
                Count::from_sizes(batch.items.iter().map(|entry| entry.value.len()))
            }
            _ => written,
        })
    }
}

async fn count_changes(mut batches: Batches, max_row_count: usize) -> Result<Count> {
    let mut sizes = Vec::new();
    while sizes.len() < max_row_count
        && let Some(batch) = batches.try_next().await?
    {
        let changes = batch.transactions.iter().flat_map(|transaction| &transaction.changes);
        sizes.extend(changes.flat_map(|change| &change.value).map(|value| value.len()));
    }
    Ok(Count::from_sizes(sizes.into_iter().take(max_row_count)))
}

fn create_transaction(
    tenant: String,
    mutations: impl IntoIterator<Item = v1::Mutation>,
) -> Operation {
    let mutations = mutations.into_iter().collect();
    Operation::Transact(v1::TransactRequest { tenant, mutations, ..Default::default() })
}

impl Interface for Grpc {
    async fn execute_request(&self, request: &Request) -> Result<Count> {
        let (transport, tenant) = (&self.transport, self.tenant.clone());
        let create_point = |txid| v1::Point::from(Txid(txid));
        match request.clone() {
            Request::Empty => transport.check_health().await,
            Request::Get { key, as_of } => {
                let get = v1::GetRequest { tenant, key, as_of: as_of.map(create_point) };
                transport.count_outcome(Operation::Get(get), Count::default()).await
            }
            Request::BatchGet { keys } => {
                let batch = v1::BatchGetRequest { tenant, keys, as_of: None };
                transport.count_outcome(Operation::BatchGet(batch), Count::default()).await
            }
            Request::Scan { start_after, end_before, reverse, limit } => {
                let scan = v1::ScanRequest {
                    tenant,
                    start_after,
                    end_before,
                    reverse,
                    ..Default::default()
                };
                let create_scan = |cursor, limit| {
                    Operation::Scan(v1::ScanRequest { cursor, limit, ..scan.clone() })
                };
                transport.read_pages(limit, create_scan).await
            }
            Request::Diff { from } => {
                let diff = v1::DiffRequest {
                    tenant,
                    from: Some(create_point(from)),
                    ..Default::default()
                };
                let create_diff = |cursor, limit| {
                    Operation::Diff(v1::DiffRequest { cursor, limit, ..diff.clone() })
                };
                transport.read_pages(None, create_diff).await
            }
            Request::History { key } => {
                let selector = key.map(|key| KeySelector::Key(key).into());
                let history = v1::HistoryRequest { tenant, selector, ..Default::default() };
                count_changes(transport.open_history(history).await?, usize::MAX).await
            }
            Request::Watch { after, row_count, .. } => {
                let watch =
                    v1::WatchRequest { tenant, selector: None, after: after.map(create_point) };
                count_changes(transport.open_watch(watch).await?, row_count).await
            }
            Request::Put { key, value_size_bytes } => {
                let value = create_value(value_size_bytes);
                let put = v1::PutRequest { tenant, key, value, ..Default::default() };
                let written = Count::from_rows(1, value_size_bytes);
                transport.count_outcome(Operation::Put(put), written).await
            }
            Request::Transaction { keys, value_size_bytes } => {
                let written = Count::from_rows(keys.len(), value_size_bytes);
                let value = create_value(value_size_bytes);
                let mutations = keys.into_iter().map(|key| v1::Mutation::put(key, value.clone()));
                transport.count_outcome(create_transaction(tenant, mutations), written).await
            }
            Request::Add { keys } => {
                let written = Count::from_rows(keys.len(), 0);
                let adds = keys.into_iter().map(|key| v1::Mutation::add(key, 1));
                transport.count_outcome(create_transaction(tenant, adds), written).await
            }
            Request::ExpiringPut { key, value_size_bytes, ttl_ms } => {
                let put = v1::Mutation::put(key, create_value(value_size_bytes));
                let put = v1::Mutation { ttl_ms: Some(ttl_ms), ..put };
                let written = Count::from_rows(1, value_size_bytes);
                transport.count_outcome(create_transaction(tenant, [put]), written).await
            }
            Request::Import { .. } | Request::Export { .. } => bail!("only a command does this"),
        }
    }
}
