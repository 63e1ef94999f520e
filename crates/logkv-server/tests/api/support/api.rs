//! The same operations through each of the four interfaces of one node.

use std::fmt;
use std::time::Duration;

use bytes::Bytes;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use http_body_util::{BodyExt, Full};
use logkv_client::{Client, ClientConfig};
use logkv_protocol::limits::MAX_MESSAGE_BYTES;
use logkv_protocol::v1::key_value_client::KeyValueClient;
use logkv_protocol::v1::request::Operation;
use logkv_protocol::v1::response::Outcome;
use logkv_protocol::v1::watch_command::Action;
use logkv_protocol::{Error, ErrorCode, Result, v1};
use logkv_runtime::Environment;
use prost::Message;
use tokio::sync::mpsc;
use tokio_stream::wrappers::UnboundedReceiverStream;
use tonic::transport::{Channel, Endpoint};
use tonic::{Code, Request, Status};
use tower::ServiceExt;

use super::http_client::HttpClient;
use super::{limit_time, rest};

pub type Batches = BoxStream<'static, Result<v1::ChangeBatch>>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Interface {
    Http,
    /// The generated client with one call for each operation.
    Unary,
    /// The generated client with `Pipeline` and `MultiplexWatches`.
    Pipeline,
    /// The Rust client, which retries, but here contacts only one node.
    Client,
}

impl Interface {
    pub const ALL: [Self; 4] = [Self::Http, Self::Unary, Self::Pipeline, Self::Client];
}

/// Its methods fill in the tenant of each request.
#[derive(Clone)]
pub struct Api {
    pub interface: Interface,
    pub tenant: String,
    pub http: HttpClient,
    pub channel: Channel,
    pub client: Client,
    name: String,
}

impl fmt::Debug for Api {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.name)
    }
}

/// A status that the node did not produce has no code.
pub fn convert_status(status: Status) -> Error {
    Error::from_status(&status).unwrap_or(Error::new(ErrorCode::Unspecified, status.to_string()))
}

impl Api {
    pub fn new(
        environment: Environment,
        interface: Interface,
        url: String,
        token: &str,
        name: String,
    ) -> Self {
        let address = url.split_once("://").unwrap().1.to_owned();
        let http = HttpClient { environment: environment.clone(), address, token: token.into() };
        let channel = Endpoint::try_from(url.clone()).unwrap().connect_lazy();
        let (config, timeout) =
            (ClientConfig::new(vec![url], token.into()), Duration::from_secs(12));
        let client =
            Client::connect(environment, ClientConfig { is_direct: true, timeout, ..config });
        Self { interface, tenant: name.clone(), http, channel, client: client.unwrap(), name }
    }

    pub fn with_tenant(&self, tenant: &str) -> Self {
        Self { tenant: tenant.into(), ..self.clone() }
    }

    pub fn create_grpc_client(&self) -> KeyValueClient<Channel> {
        KeyValueClient::new(self.channel.clone()).max_decoding_message_size(MAX_MESSAGE_BYTES)
    }

    pub fn create_authorized_request<T>(&self, message: T) -> Request<T> {
        let (mut request, value) = (Request::new(message), format!("Bearer {}", self.http.token));
        request.metadata_mut().insert("authorization", value.parse().unwrap());
        request
    }

    /// Sends `message` to the gRPC method at `path` without encoding it, and waits for the end.
    pub async fn send_raw_message(&self, path: &str, message: &[u8]) -> Result<(), Status> {
        let frame = [&[0], &(message.len() as u32).to_be_bytes()[..], message].concat();
        let request = http::Request::post(path)
            .header("content-type", "application/grpc")
            .header("authorization", format!("Bearer {}", self.http.token))
            .body(tonic::body::Body::new(Full::new(Bytes::from(frame))));
        let response = limit_time(self.channel.clone().oneshot(request.unwrap())).await.unwrap();
        let (parts, body) = response.into_parts();
        let status = match Status::from_header_map(&parts.headers) {
            Some(status) => status,
            None => {
                let body = limit_time(body.collect()).await.unwrap();
                Status::from_header_map(body.trailers().unwrap()).unwrap()
            }
        };
        if status.code() == Code::Ok { Ok(()) } else { Err(status) }
    }

    pub async fn execute(&self, operation: Operation) -> Result<Outcome> {
        limit_time(Box::pin(async {
            match self.interface {
                Interface::Http => rest::execute_operation(&self.http, operation).await,
                Interface::Unary => self.call_unary(operation).await.map_err(convert_status),
                Interface::Pipeline => self.call_pipeline(operation).await.map_err(convert_status),
                Interface::Client => self.client.execute(operation).await,
            }
        }))
        .await
    }

    async fn call_unary(&self, operation: Operation) -> Result<Outcome, Status> {
        let mut grpc = self.create_grpc_client();
        let response = match operation {
            Operation::Get(get) => {
                grpc.get(self.create_authorized_request(get)).await?.map(Outcome::Get)
            }
            Operation::BatchGet(batch) => {
                grpc.batch_get(self.create_authorized_request(batch)).await?.map(Outcome::BatchGet)
            }
            Operation::Scan(scan) => {
                grpc.scan(self.create_authorized_request(scan)).await?.map(Outcome::Scan)
            }
            Operation::Diff(diff) => {
                grpc.diff(self.create_authorized_request(diff)).await?.map(Outcome::Diff)
            }
            Operation::Aggregate(request) => grpc
                .aggregate(self.create_authorized_request(request))
                .await?
                .map(Outcome::Aggregate),
            Operation::ReverseHistory(request) => grpc
                .reverse_history(self.create_authorized_request(request))
                .await?
                .map(Outcome::ReverseHistory),
            Operation::Put(put) => {
                grpc.put(self.create_authorized_request(put)).await?.map(Outcome::Write)
            }
            Operation::Delete(key) => {
                grpc.delete(self.create_authorized_request(key)).await?.map(Outcome::Write)
            }
            Operation::Transact(txn) => {
                grpc.transact(self.create_authorized_request(txn)).await?.map(Outcome::Write)
            }
        };
        Ok(response.into_inner())
    }

    async fn call_pipeline(&self, operation: Operation) -> Result<Outcome, Status> {
        let requests = vec![v1::Request { id: 7, operation: Some(operation) }];
        let batches = self.create_authorized_request(stream::iter([v1::RequestBatch {
            requests,
            ..Default::default()
        }]));
        let batches = self.create_grpc_client().pipeline(batches).await?.into_inner();
        let responses = batches.map_ok(|batch| batch.responses).try_concat().await?;
        match <[_; 1]>::try_from(responses).unwrap() {
            [v1::Response { id: 7, outcome: Some(Outcome::Error(error)) }] => {
                Err(Error::from(error).into())
            }
            [v1::Response { id: 7, outcome: Some(outcome) }] => Ok(outcome),
            response => panic!("unexpected response {response:?}"),
        }
    }

    pub async fn get(&self, key: &str, as_of: Option<v1::Point>) -> Result<v1::GetResponse> {
        let request = v1::GetRequest { tenant: self.tenant.clone(), key: key.into(), as_of };
        let Outcome::Get(response) = self.execute(Operation::Get(request)).await? else {
            panic!("the outcome is not that of a get");
        };
        Ok(response)
    }

    pub async fn batch_get(
        &self,
        keys: &[String],
        as_of: Option<v1::Point>,
    ) -> Result<v1::BatchGetResponse> {
        let request = v1::BatchGetRequest { tenant: self.tenant.clone(), keys: keys.into(), as_of };
        let Outcome::BatchGet(response) = self.execute(Operation::BatchGet(request)).await? else {
            panic!("expected the response of a batch get");
        };
        Ok(response)
    }

    pub async fn scan(&self, request: v1::ScanRequest) -> Result<v1::ScanResponse> {
        let request = v1::ScanRequest { tenant: self.tenant.clone(), ..request };
        let Outcome::Scan(response) = self.execute(Operation::Scan(request)).await? else {
            panic!("the outcome is not that of a scan");
        };
        Ok(response)
    }

    pub async fn diff(&self, request: v1::DiffRequest) -> Result<v1::DiffResponse> {
        let request = v1::DiffRequest { tenant: self.tenant.clone(), ..request };
        let Outcome::Diff(response) = self.execute(Operation::Diff(request)).await? else {
            panic!("the outcome is not that of a diff");
        };
        Ok(response)
    }

    pub async fn aggregate(&self, request: v1::AggregateRequest) -> Result<v1::AggregateResponse> {
        let request = v1::AggregateRequest { tenant: self.tenant.clone(), ..request };
        Ok(self.execute(Operation::Aggregate(request)).await?.try_into().unwrap())
    }

    pub async fn reverse_history(
        &self,
        request: v1::ReverseHistoryRequest,
    ) -> Result<v1::ReverseHistoryResponse> {
        let request = v1::ReverseHistoryRequest { tenant: self.tenant.clone(), ..request };
        Ok(self.execute(Operation::ReverseHistory(request)).await?.try_into().unwrap())
    }

    async fn execute_write(&self, operation: Operation) -> Result<v1::WriteResponse> {
        let Outcome::Write(response) = self.execute(operation).await? else {
            panic!("the outcome is not that of a write");
        };
        Ok(response)
    }

    /// Returns the txid.
    pub async fn put(&self, key: &str, value: impl Into<Bytes>) -> Result<u64> {
        let (tenant, key, value) = (self.tenant.clone(), key.into(), value.into());
        let request = v1::PutRequest { tenant, key, value, request_id: Bytes::new() };
        Ok(self.execute_write(Operation::Put(request)).await?.txid)
    }

    /// Returns the txid.
    pub async fn delete(&self, key: &str) -> Result<u64> {
        let (tenant, key) = (self.tenant.clone(), key.into());
        let request = v1::DeleteRequest { tenant, key, request_id: Bytes::new() };
        Ok(self.execute_write(Operation::Delete(request)).await?.txid)
    }

    pub async fn transact(&self, request: v1::TransactRequest) -> Result<v1::WriteResponse> {
        let request = v1::TransactRequest { tenant: self.tenant.clone(), ..request };
        self.execute_write(Operation::Transact(request)).await
    }

    /// Returns the txid.
    pub async fn write(
        &self,
        conditions: impl Into<Vec<v1::Condition>>,
        mutations: impl Into<Vec<v1::Mutation>>,
    ) -> Result<u64> {
        let (conditions, mutations) = (conditions.into(), mutations.into());
        Ok(self
            .transact(v1::TransactRequest { conditions, mutations, ..Default::default() })
            .await?
            .txid)
    }

    /// Returns the transactions and the end of the replayed range.
    pub async fn read_history(
        &self,
        selector: Option<v1::Selector>,
        after: Option<v1::Point>,
        through: Option<v1::Point>,
    ) -> Result<(Vec<v1::Transaction>, u64)> {
        let request = v1::HistoryRequest {
            tenant: self.tenant.clone(),
            selector,
            after,
            through,
            digest: None,
        };
        let batches = match self.interface {
            Interface::Http => rest::replay_history(&self.http, request).await?,
            Interface::Client => self.client.history(request),
            Interface::Unary | Interface::Pipeline => {
                let call = self
                    .create_grpc_client()
                    .history(self.create_authorized_request(request))
                    .await;
                call.map_err(convert_status)?.into_inner().map_err(convert_status).boxed()
            }
        };
        let batches: Vec<_> = limit_time(batches.try_collect()).await?;
        let v1::ChangeBatch { resume_txid, through_txid, .. } = *batches.last().unwrap();
        assert_eq!(Some(resume_txid), through_txid, "{self:?}: the replay is truncated");
        Ok((batches.into_iter().flat_map(|batch| batch.transactions).collect(), resume_txid))
    }

    /// Returns the txid after which the watch starts, and its later batches.
    pub async fn watch(
        &self,
        selector: Option<v1::Selector>,
        after: Option<v1::Point>,
    ) -> Result<(u64, Batches)> {
        let request = v1::WatchRequest { tenant: self.tenant.clone(), selector, after };
        let mut batches = match self.interface {
            Interface::Http => rest::watch_changes(&self.http, request).await?,
            Interface::Client => self.client.watch_once(request),
            Interface::Pipeline => self.multiplex_watch(request).await.map_err(convert_status)?,
            Interface::Unary => {
                let call =
                    self.create_grpc_client().watch(self.create_authorized_request(request)).await;
                call.map_err(convert_status)?.into_inner().map_err(convert_status).boxed()
            }
        };
        let first = limit_time(batches.try_next()).await?.unwrap();
        assert_eq!(first.transactions, [], "{self:?}: the first batch is not a progress mark");
        Ok((first.resume_txid, batches))
    }

    /// Returns the credit of each batch when the batch is read.
    async fn multiplex_watch(&self, request: v1::WatchRequest) -> Result<Batches, Status> {
        let (sender, commands) = mpsc::unbounded_channel();
        let send_command = move |action| {
            let commands = vec![v1::WatchCommand { watch_id: 7, action: Some(action) }];
            sender.send(v1::WatchCommandBatch { commands, ..Default::default() }).ok();
        };
        send_command(Action::Open(request));
        let commands = self.create_authorized_request(UnboundedReceiverStream::new(commands));
        let batches = self.create_grpc_client().multiplex_watches(commands).await?.into_inner();
        let updates = batches.map_ok(|batch| stream::iter(batch.updates).map(Ok)).try_flatten();
        let convert_update = move |update: Result<v1::WatchUpdate, Status>| match update
            .map_err(convert_status)?
            .outcome
            .unwrap()
        {
            v1::watch_update::Outcome::Error(error) => Err(error.into()),
            v1::watch_update::Outcome::Batch(batch) => {
                send_command(Action::CreditBytes(batch.encoded_len() as u64));
                Ok(batch)
            }
        };
        Ok(updates.map(convert_update).boxed())
    }
}
