//! The calls with a stream of responses. Those are already encoded, so they bypass the generated service.

use std::convert::Infallible;
use std::time::Duration;

use bytes::Bytes;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use http::header::CONTENT_TYPE;
use http::{HeaderMap, Request, Response};
use http_body_util::{BodyExt, StreamBody};
use hyper::body::Frame;
use logkv_compute::{ALL_TENANTS, EncodedBatch, MemoryAccount, MemoryPurpose, Session};
use logkv_protocol::limits::MAX_MESSAGE_BYTES;
use logkv_protocol::{BoundedCodec, Error, Result, decode_bounded_message, v1};
use logkv_runtime::{Environment, ThreadPool};
use prost::Message;
use tonic::body::Body;
use tonic::metadata::GRPC_CONTENT_TYPE;
use tonic::{Status, Streaming};

use super::convert_status;
use super::positions::StreamPosition;
use super::request_messages::receive_messages;
use super::services::SessionService;
use crate::headers::parse_heartbeat_interval;
use crate::memory::StreamAccounts;
use crate::pools::poll_in_pool;
use crate::unread_input::{Input, monitor_input};

pub(super) const OPERATIONS: [&str; 5] =
    ["pipeline", "multiplex_watches", "watch", "history", "changes"];

/// Messages in gRPC's framing, or consecutive parts of them.
type Messages = BoxStream<'static, Result<Bytes>>;

/// The parts of each batch's message, and the progress mark that repeats its txids.
type FramedBatches = BoxStream<'static, Result<(Vec<Bytes>, EncodedBatch)>>;

/// Serves `operation`, one of [`OPERATIONS`].
pub(super) async fn serve_stream(
    environment: &Environment,
    SessionService(session, memory): &SessionService,
    operation: &str,
    position: StreamPosition,
    request: Request<Body>,
) -> Result<Response<Body>> {
    let (interval, body) = (parse_heartbeat_interval(request.headers())?, request.into_body());
    let get_account = |tenant: &str| session.get_memory_account(MemoryPurpose::Changes, tenant);
    let track_messages =
        |messages: Messages, account: MemoryAccount| match session.get_token_tenant() {
            Some(_) => messages.map_ok(move |message| account.track_bytes(message)).boxed(),
            None => messages,
        };
    // A stream of the admin or of a node carries many tenants, and a refusal would end it for all.
    let request_account = session
        .get_token_tenant()
        .map(|tenant| session.get_memory_account(MemoryPurpose::Requests, tenant));
    let (messages, tenant) = match operation {
        "pipeline" => {
            let input = monitor_input(environment, session, read_frames(body));
            let requests = receive_messages(Ok, input, request_account);
            let responses =
                position.guard_stream(session.run_pipeline(position.guard_stream(requests)));
            let responses = track_messages(responses, memory.get_response_account().clone());
            return Ok(create_response(responses, position));
        }
        "multiplex_watches" => {
            let input = monitor_input(environment, session, read_frames(body));
            let commands = receive_messages(decode_bounded_message, input, request_account);
            let updates = position.guard_stream(session.multiplex_watches(commands));
            (track_messages(updates, get_account("")), String::new())
        }
        "watch" => {
            let request: v1::WatchRequest = decode_request(body).await?;
            let tenant = request.tenant.clone();
            let batches = frame_batches(get_account(&tenant), session.watch(request).await?);
            (add_heartbeats(environment, session, get_account(&tenant), interval, batches), tenant)
        }
        "changes" => {
            let batches = session.changes(decode_request(body).await?).await?;
            let batches = frame_batches(get_account(ALL_TENANTS), batches);
            let batches = poll_in_pool(environment, ThreadPool::Bulk, batches);
            let account = get_account(ALL_TENANTS);
            (add_heartbeats(environment, session, account, interval, batches), ALL_TENANTS.into())
        }
        _ => {
            let request: v1::HistoryRequest = decode_request(body).await?;
            let tenant = request.tenant.clone();
            let batches = frame_batches(get_account(&tenant), session.history(request).await?);
            let batches = poll_in_pool(environment, ThreadPool::Background, batches);
            (add_heartbeats(environment, session, get_account(&tenant), interval, batches), tenant)
        }
    };
    let mut response = create_response(messages, position);
    response.extensions_mut().insert(StreamAccounts::new(session, &tenant));
    Ok(response)
}

fn read_frames(body: Body) -> Input {
    body.into_data_stream().map_err(convert_status).boxed()
}

async fn decode_request<T: Message + Default + 'static>(body: Body) -> Result<T> {
    let decoder = BoundedCodec::<(), T>::default();
    let mut requests = Streaming::new_request(decoder, body, None, Some(MAX_MESSAGE_BYTES))
        .map_err(convert_status);
    let request = requests.try_next().await?;
    // A body that is dropped before its end would reset the call.
    while requests.try_next().await?.is_some() {}
    request.ok_or_else(|| Error::invalid_argument("the call has no request message"))
}

fn frame_batches(
    account: MemoryAccount,
    batches: BoxStream<'static, Result<EncodedBatch>>,
) -> FramedBatches {
    let frame_batch = move |batch: EncodedBatch| {
        let progress_mark = batch.to_progress_mark();
        (batch.into_grpc_message(&account).collect(), progress_mark)
    };
    batches.map_ok(frame_batch).boxed()
}

/// Repeats the last batch's progress mark after each `interval` without a batch. Behind a proxy, only the
/// call itself can show its client that the node is alive.
fn add_heartbeats(
    environment: &Environment,
    session: &Session,
    account: MemoryAccount,
    interval: Option<Duration>,
    batches: FramedBatches,
) -> Messages {
    let Some(interval) = interval else {
        return batches.map_ok(|(parts, _)| stream::iter(parts).map(Ok)).try_flatten().boxed();
    };
    let state = (environment.clone(), session.clone(), account, batches, None);
    let messages = stream::try_unfold(state, move |mut state| async move {
        let (environment, session, account, batches, last_mark) = &mut state;
        let parts: Vec<Bytes> = loop {
            match (environment.timeout(interval, batches.next()).await, &*last_mark) {
                (Ok(None), _) => return Ok::<_, Error>(None),
                (Ok(Some(batch)), _) => {
                    let (parts, progress_mark) = batch?;
                    *last_mark = Some(progress_mark);
                    break parts;
                }
                (Err(_), Some(mark)) => {
                    break session.create_heartbeat(mark)?.into_grpc_message(account).collect();
                }
                (Err(_), None) => {}
            }
        };
        Ok(Some((stream::iter(parts).map(Ok), state)))
    });
    messages.try_flatten().boxed()
}

fn create_response(messages: Messages, position: StreamPosition) -> Response<Body> {
    let frames = stream::unfold(Some((messages, position)), |state| async move {
        let (mut messages, position) = state?;
        let status = match messages.next().await {
            Some(Ok(message)) => return Some((Frame::data(message), Some((messages, position)))),
            Some(Err(error)) => error.into(),
            None => Status::ok(""),
        };
        let mut trailers = HeaderMap::new();
        status.add_header(&mut trailers).expect("a status is percent-encoded and Base64-encoded");
        position.add_claim(&mut trailers);
        Some((Frame::trailers(trailers), None))
    });
    let mut response = Response::new(Body::new(StreamBody::new(frames.map(Ok::<_, Infallible>))));
    response.headers_mut().insert(CONTENT_TYPE, GRPC_CONTENT_TYPE);
    response
}
