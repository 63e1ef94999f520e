//! The gRPC calls that carry requests to one node.

use std::sync::Arc;

use bytes::{BufMut, Bytes};
use futures::future::BoxFuture;
use http::uri::PathAndQuery;
use logkv_protocol::limits::MAX_MESSAGE_BYTES;
use logkv_protocol::pipeline::FrameDecoder;
use logkv_protocol::v1::request::Operation;
use logkv_protocol::v1::response::Outcome;
use logkv_protocol::{Error, ErrorCode, Result, v1};
use tokio::sync::mpsc;
use tokio_stream::wrappers::ReceiverStream;
use tonic::codec::{Codec, EncodeBuf, Encoder};
use tonic::{Request, Status, Streaming};

use crate::routing::Node;
use crate::transport::{Channel, Connector};
use crate::unary::is_refusal;

const PIPELINE_PATH: &str = "/logkv.v1.KeyValue/Pipeline";
/// The encoded batches that may wait for the connection. Later requests stay in the backlog, where
/// they are known not to be applied.
const MAX_BUFFERED_BATCHES: usize = 2;

/// An open `Pipeline` call on a connection of its own.
pub(super) struct PipelineStream {
    /// Each item is an encoded `RequestBatch`; an empty one is a probe.
    pub batches: mpsc::Sender<Vec<u8>>,
    /// Each item is an encoded `ResponseBatch`.
    pub responses: Streaming<Bytes>,
    pub channel: Channel,
}

impl PipelineStream {
    pub async fn open(connector: Arc<Connector>, node: Arc<Node>) -> Result<Self> {
        let channel = connector.open_channel(&node.endpoint).await?;
        let (batches, receiver) = mpsc::channel(MAX_BUFFERED_BATCHES);
        let mut grpc =
            tonic::client::Grpc::new(channel.clone()).max_decoding_message_size(MAX_MESSAGE_BYTES);
        let response = async {
            grpc.ready().await.map_err(|error| Status::from_error(error.into()))?;
            let request = Request::new(ReceiverStream::new(receiver));
            grpc.streaming(request, PathAndQuery::from_static(PIPELINE_PATH), PipelineCodec).await
        };
        let response = response.await.map_err(|status| node.convert_status(&status))?;
        Ok(Self { batches, responses: response.into_inner(), channel })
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
            Operation::Put(put) => Outcome::Write(client.put(put).await?.into_inner()),
            Operation::Delete(delete) => Outcome::Write(client.delete(delete).await?.into_inner()),
            Operation::Transact(txn) => Outcome::Write(client.transact(txn).await?.into_inner()),
            Operation::Scan(scan) => Outcome::Scan(client.scan(scan).await?.into_inner()),
            Operation::Diff(diff) => Outcome::Diff(client.diff(diff).await?.into_inner()),
        })
    };
    let convert_status = move |status: Status| {
        let mut error: Error = node.convert_status(&status);
        if !is_refusal(&status) {
            error.set_code(ErrorCode::OutcomeUnknown);
        }
        Outcome::Error(error.into())
    };
    Box::pin(async move {
        v1::Response { id, outcome: Some(call.await.unwrap_or_else(convert_status)) }
    })
}

/// Sends and receives encoded batches.
struct PipelineCodec;

impl Codec for PipelineCodec {
    type Encode = Vec<u8>;
    type Decode = Bytes;
    type Encoder = Self;
    type Decoder = FrameDecoder;

    fn encoder(&mut self) -> Self {
        Self
    }

    fn decoder(&mut self) -> Self::Decoder {
        FrameDecoder
    }
}

impl Encoder for PipelineCodec {
    type Item = Vec<u8>;
    type Error = Status;

    fn encode(&mut self, batch: Vec<u8>, output: &mut EncodeBuf<'_>) -> Result<(), Status> {
        output.put_slice(&batch);
        Ok(())
    }
}
