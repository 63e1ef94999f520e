//! The unary calls of the service `KeyValue`. They bypass the generated service, whose buffers and layers
//! cost more than a get (journal/unary-calls.md).

use std::convert::Infallible;

use axum::body::Body;
use axum::response::Response;
use bytes::{BufMut, Bytes};
use futures::stream;
use http::header::CONTENT_TYPE;
use http::{HeaderMap, HeaderValue};
use http_body_util::{BodyExt, StreamBody};
use hyper::body::Frame;
use logkv_protocol::fields::GRPC_HEADER_BYTES;
use logkv_protocol::limits::MAX_MESSAGE_BYTES;
use logkv_protocol::{Error, Result, decode_bounded_message, v1};
use prost::Message;
use tonic::Status;
use tonic::metadata::GRPC_CONTENT_TYPE;

use super::convert_status;
use crate::body::RequestBody;
use crate::connections::Request;
use crate::memory::{BASE_REQUEST_BYTES, CallMemory};

pub(super) const OPERATIONS: [&str; 10] = [
    "get",
    "put",
    "delete",
    "transact",
    "batch_get",
    "scan",
    "diff",
    "aggregate",
    "reverse_history",
    "get_topology",
];

/// Serves `operation`, one of [`OPERATIONS`].
pub(super) async fn serve_unary_call(
    memory: &CallMemory,
    operation: &str,
    request: &mut Request,
) -> Result<Response> {
    let (session, input) = (memory.get_session(), read_message(request.body_mut(), memory).await?);
    // The futures of the other operations are boxed, so that a get does not copy their size.
    let output = match operation {
        "get" => encode_read(memory, session.get(decode_message(input)?).await?)?,
        "batch_get" => {
            encode_read(memory, Box::pin(session.batch_get(decode_message(input)?)).await?)?
        }
        "scan" => encode_read(memory, Box::pin(session.scan(decode_message(input)?)).await?)?,
        "diff" => encode_read(memory, Box::pin(session.diff(decode_message(input)?)).await?)?,
        "aggregate" => {
            encode_read(memory, Box::pin(session.aggregate(decode_message(input)?)).await?)?
        }
        "reverse_history" => {
            encode_read(memory, Box::pin(session.reverse_history(decode_message(input)?)).await?)?
        }
        "get_topology" => {
            let v1::GetTopologyRequest {} = decode_message(input)?;
            encode_message(&session.get_topology()?)
        }
        _ => {
            let transaction = match operation {
                "put" => decode_message::<v1::PutRequest>(input)?.into(),
                "delete" => decode_message::<v1::DeleteRequest>(input)?.into(),
                _ => decode_message(input)?,
            };
            encode_message(&Box::pin(session.transact(transaction)).await?)
        }
    };
    Ok(create_response(output, std::mem::take(request.headers_mut())))
}

/// Returns the only message of `body`, with its header. It counts against `memory` by its declared length.
async fn read_message(body: &mut RequestBody, memory: &CallMemory) -> Result<Vec<u8>> {
    let (mut input, mut expected_bytes) = (Vec::new(), None);
    while let Some(frame) = body.frame().await {
        // A frame that is kept would keep the connection's buffer.
        input.extend_from_slice(frame?.data_ref().map_or(&[], |data| data));
        if let (None, Some(header)) = (expected_bytes, input.first_chunk()) {
            let size_bytes = GRPC_HEADER_BYTES + admit_message(*header, memory)?;
            input.reserve_exact(size_bytes.saturating_sub(input.len()));
            expected_bytes = Some(size_bytes);
        }
        if expected_bytes.is_some_and(|expected_bytes| input.len() > expected_bytes) {
            return Err(Error::invalid_argument(
                "the call has several request messages; expected one",
            ));
        }
    }
    match expected_bytes == Some(input.len()) {
        true => Ok(input),
        false => Err(Error::invalid_argument("the call has no complete request message")),
    }
}

/// Returns the length in a message's `header`.
fn admit_message(header: [u8; GRPC_HEADER_BYTES], memory: &CallMemory) -> Result<usize> {
    let [compression_flag, length @ ..] = header;
    let size_bytes = u32::from_be_bytes(length) as usize;
    if compression_flag != 0 {
        let message = format!("the message has compression flag {compression_flag}; expected 0");
        return Err(Error::invalid_argument(message));
    }
    if size_bytes > MAX_MESSAGE_BYTES {
        let message =
            format!("the message has {size_bytes} bytes; the limit is {MAX_MESSAGE_BYTES}");
        return Err(Error::too_large(message));
    }
    if size_bytes > BASE_REQUEST_BYTES {
        memory.admit_body_bytes(size_bytes)?;
    }
    Ok(size_bytes)
}

fn decode_message<T: Message + Default>(input: Vec<u8>) -> Result<T> {
    decode_bounded_message(Bytes::from(input).slice(GRPC_HEADER_BYTES..)).map_err(convert_status)
}

fn encode_read(memory: &CallMemory, response: impl Message) -> Result<Bytes> {
    memory.admit_response(response.encoded_len())?;
    Ok(encode_message(&response))
}

fn encode_message(message: &impl Message) -> Bytes {
    let size_bytes = message.encoded_len();
    let mut output = Vec::with_capacity(GRPC_HEADER_BYTES + size_bytes);
    output.put_u8(0);
    output.put_u32(size_bytes as u32);
    message.encode_raw(&mut output);
    output.into()
}

/// The response reuses the memory of `request_headers`.
fn create_response(message: Bytes, mut request_headers: HeaderMap) -> Response {
    let trailers = HeaderMap::from_iter([(Status::GRPC_STATUS, HeaderValue::from_static("0"))]);
    let frames = [Frame::data(message), Frame::trailers(trailers)].map(Ok::<_, Infallible>);
    let mut response = Response::new(Body::new(StreamBody::new(stream::iter(frames))));
    request_headers.clear();
    request_headers.insert(CONTENT_TYPE, GRPC_CONTENT_TYPE);
    *response.headers_mut() = request_headers;
    response
}
