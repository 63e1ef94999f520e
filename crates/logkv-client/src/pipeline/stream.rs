//! The gRPC calls that carry requests to one node.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::future::{BoxFuture, select_all};
use http::header::{CONTENT_TYPE, TE};
use http::{Request, Response, StatusCode};
use http_body_util::StreamBody;
use hyper::body::Frame;
use logkv_protocol::fields::{GRPC_HEADER_BYTES, finish_grpc_message};
use logkv_protocol::pipeline::decode_responses;
use logkv_protocol::v1::request::Operation;
use logkv_protocol::v1::response::Outcome;
use logkv_protocol::{Error, ErrorCode, Result, v1};
use tokio::sync::mpsc;
use tokio_stream::wrappers::ReceiverStream;
use tonic::Status;
use tonic::body::Body;
use tonic::metadata::GRPC_CONTENT_TYPE;
use tower::ServiceExt;

use super::response_reader::ResponseReader;
use crate::routing::Node;
use crate::transport::{Channel, Connector, ResponseBody};
use crate::unary::is_refusal;

const PIPELINE_PATH: &str = "/logkv.v1.KeyValue/Pipeline";
/// The encoded batches that may wait for the connection. Later requests stay in the driver, where
/// they are known not to be applied.
const MAX_BUFFERED_BATCHES: usize = 2;
/// The time between attempts to reach another node behind a load balancer.
pub(super) const OPEN_INTERVAL: Duration = Duration::from_secs(1);
/// Beyond this, the second oldest attempt is dropped. The first stays, for a slow handshake.
const MAX_CONCURRENT_OPENS: usize = 3;

/// An open `Pipeline` call on a connection of its own.
pub(super) struct PipelineStream {
    /// Each item is the space of a gRPC header, then an encoded `RequestBatch`. An empty batch is a probe.
    pub batches: mpsc::Sender<Vec<u8>>,
    /// Each item is an encoded `ResponseBatch`.
    pub responses: ResponseReader,
    pub channel: Channel,
    /// From the answer to the first probe.
    pub lacks_sequencer: bool,
}

impl PipelineStream {
    /// Returns the first pipeline that answers a probe. An endpoint that the topology does not list may be
    /// a load balancer, so its silence starts further attempts.
    pub async fn open(connector: Arc<Connector>, node: Arc<Node>) -> Result<Self> {
        let mut attempts = Vec::new();
        loop {
            if attempts.is_empty() || !node.is_listed() {
                if attempts.len() == MAX_CONCURRENT_OPENS {
                    drop(attempts.remove(1));
                }
                attempts.push(Box::pin(Self::open_call(&connector, &node)));
            }
            let first = select_all(attempts.iter_mut());
            if let Ok((result, ..)) = connector.environment.timeout(OPEN_INTERVAL, first).await {
                return result;
            }
        }
    }

    async fn open_call(connector: &Arc<Connector>, node: &Node) -> Result<Self> {
        let channel = connector.open_channel(&node.endpoint).await?;
        let (batches, receiver) = mpsc::channel(MAX_BUFFERED_BATCHES);
        // A proxy may hold back the response headers until the response has data.
        batches.try_send(create_probe()).expect("the queue is empty and open");
        let frames = ReceiverStream::new(receiver).map(|mut batch: Vec<u8>| {
            finish_grpc_message(&mut batch);
            Ok::<_, Infallible>(Frame::data(Bytes::from(batch)))
        });
        let request = Request::post(PIPELINE_PATH).header(CONTENT_TYPE, GRPC_CONTENT_TYPE);
        let request = request.header(TE, "trailers").body(Body::new(StreamBody::new(frames)));
        let body = async {
            let call = channel.clone().oneshot(request.expect("the path and headers are valid"));
            take_body(call.await.map_err(Status::from_error)?)
        };
        let body = body.await.map_err(|status| node.convert_status(&status))?;
        let mut responses = ResponseReader::new(body);
        let (batch, _) = decode_batch(node, responses.next().await.transpose())?;
        Ok(Self { batches, responses, channel, lacks_sequencer: batch.lacks_sequencer })
    }
}

pub(super) fn create_probe() -> Vec<u8> {
    vec![0; GRPC_HEADER_BYTES]
}

/// Returns the batch that a pipeline to `node` has received, and its size in bytes.
pub(super) fn decode_batch(
    node: &Node,
    result: Result<Option<Bytes>, Status>,
) -> Result<(v1::ResponseBatch, usize)> {
    let message = node.require_message(result)?;
    let batch = decode_responses(&message).map_err(|error| {
        Error::unavailable(format!("{} sent a malformed batch: {error}", node.endpoint))
    })?;
    Ok((batch, message.len()))
}

/// Fails if the node or a proxy refused the call.
fn take_body(response: Response<ResponseBody>) -> Result<ResponseBody, Status> {
    let message = || format!("HTTP status {}", response.status());
    match (Status::from_header_map(response.headers()), response.status()) {
        (Some(status), _) => Err(status),
        (None, StatusCode::OK) => Ok(response.into_body()),
        (None, StatusCode::UNAUTHORIZED) => Err(Status::unauthenticated(message())),
        (None, StatusCode::FORBIDDEN) => Err(Status::permission_denied(message())),
        (None, _) => Err(Status::unavailable(message())),
    }
}

/// Runs `operation` as a unary call, and returns the response that the pipeline would give.
pub(super) fn start_unary_call(
    channel: &Channel,
    node: Arc<Node>,
    id: u64,
    operation: Operation,
) -> BoxFuture<'static, v1::Response> {
    let mut client = channel.create_key_value_client();
    let call = async move {
        Ok(match operation {
            Operation::Get(get) => Outcome::Get(client.get(get).await?.into_inner()),
            Operation::BatchGet(get) => {
                Outcome::BatchGet(client.batch_get(get).await?.into_inner())
            }
            Operation::Put(put) => Outcome::Write(client.put(put).await?.into_inner()),
            Operation::Delete(delete) => Outcome::Write(client.delete(delete).await?.into_inner()),
            Operation::Transact(txn) => Outcome::Write(client.transact(txn).await?.into_inner()),
            Operation::Scan(scan) => Outcome::Scan(client.scan(scan).await?.into_inner()),
            Operation::Diff(diff) => Outcome::Diff(client.diff(diff).await?.into_inner()),
            Operation::Aggregate(request) => {
                Outcome::Aggregate(client.aggregate(request).await?.into_inner())
            }
            Operation::ReverseHistory(request) => {
                Outcome::ReverseHistory(client.reverse_history(request).await?.into_inner())
            }
        })
    };
    let convert_status = move |status: Status| {
        let mut error: Error = node.convert_status(&status);
        if !is_refusal(&status) {
            error.set_code(ErrorCode::OutcomeUnknown);
        }
        Outcome::Error(error.into())
    };
    // The calls share a task. Once Tokio's budget had run out, every other woken one would be polled in vain.
    Box::pin(tokio::task::unconstrained(async move {
        v1::Response { id, outcome: Some(call.await.unwrap_or_else(convert_status)) }
    }))
}
