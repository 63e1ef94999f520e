//! The `Pipeline` call. Its responses are already encoded, so they bypass the generated service.

use std::convert::Infallible;

use futures::{StreamExt, TryStreamExt, stream};
use http::header::CONTENT_TYPE;
use http::{HeaderMap, Response};
use http_body_util::StreamBody;
use hyper::body::Frame;
use logkv_compute::Session;
use logkv_protocol::limits::MAX_MESSAGE_BYTES;
use logkv_protocol::{BoundedCodec, v1};
use tonic::body::Body;
use tonic::metadata::GRPC_CONTENT_TYPE;
use tonic::{Status, Streaming};

use super::convert_status;

pub(super) fn serve_pipeline(session: &Session, body: Body) -> Response<Body> {
    let decoder = BoundedCodec::<v1::ResponseBatch, v1::RequestBatch>::default();
    let requests = Streaming::new_request(decoder, body, None, Some(MAX_MESSAGE_BYTES));
    let messages = session.run_pipeline(requests.map_err(convert_status).boxed());
    let frames = stream::unfold(Some(messages), |messages| async move {
        let mut messages = messages?;
        let status = match messages.next().await {
            Some(Ok(message)) => return Some((Frame::data(message), Some(messages))),
            Some(Err(error)) => error.into(),
            None => Status::ok(""),
        };
        let mut trailers = HeaderMap::new();
        status.add_header(&mut trailers).expect("a status is percent-encoded and Base64-encoded");
        Some((Frame::trailers(trailers), None))
    });
    let mut response = Response::new(Body::new(StreamBody::new(frames.map(Ok::<_, Infallible>))));
    response.headers_mut().insert(CONTENT_TYPE, GRPC_CONTENT_TYPE);
    response
}
