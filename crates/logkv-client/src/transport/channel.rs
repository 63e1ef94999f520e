//! One HTTP/2 connection as a gRPC service.

use std::pin::Pin;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use futures::future::BoxFuture;
use http::{Request, Response, Uri};
use hyper::body::{Frame, Incoming};
use hyper::client::conn::http2::{Builder, SendRequest};
use hyper::rt::Executor;
use hyper_util::rt::TokioIo;
use logkv_protocol::limits::{CONNECTION_WINDOW_BYTES, MAX_FRAME_BYTES, MAX_MESSAGE_BYTES};
use logkv_protocol::v1::admin_client::AdminClient;
use logkv_protocol::v1::key_value_client::KeyValueClient;
use logkv_runtime::{Connection, Environment};
use tokio_util::io::InspectReader;
use tokio_util::sync::{CancellationToken, DropGuard};
use tonic::Status;
use tonic::body::Body;
use tower::BoxError;

use super::data_meter::DataMeter;
use super::{Connector, Endpoint};

/// The record type and major version of a TLS alert. An HTTP/2 server starts with a short frame's length.
const TLS_ALERT_PREFIX: [u8; 2] = [21, 3];

/// A connection that adds the token to each call. It closes when the last clone is dropped.
#[derive(Clone)]
pub(crate) struct Channel {
    sender: SendRequest<Body>,
    shared: Arc<SharedState>,
}

struct SharedState {
    connector: Arc<Connector>,
    endpoint: Endpoint,
    /// Whether the server's first bytes were a TLS alert.
    requires_tls: Arc<OnceLock<bool>>,
    has_new_data: Arc<AtomicBool>,
    _task_guard: DropGuard,
}

impl SharedState {
    fn explain_error(&self, error: hyper::Error) -> BoxError {
        if self.requires_tls.get() != Some(&true) {
            return error.into();
        }
        let cause = "it requires TLS; use an https:// endpoint";
        Status::from(self.connector.record_mismatch(&self.endpoint, cause)).into()
    }
}

impl Channel {
    pub(super) async fn start(
        connector: Arc<Connector>,
        endpoint: Endpoint,
        connection: Connection,
        stream_window_bytes: u32,
    ) -> hyper::Result<Self> {
        let cancellation = CancellationToken::new();
        let _task_guard = cancellation.clone().drop_guard();
        let executor = ChannelExecutor { environment: connector.environment.clone(), cancellation };
        let requires_tls = Arc::new(OnceLock::new());
        let has_new_data = Arc::<AtomicBool>::default();
        let connection = InspectReader::new(connection, {
            let (requires_tls, has_new_data) = (requires_tls.clone(), has_new_data.clone());
            let mut meter = DataMeter::default();
            move |bytes| {
                _ = requires_tls.set(bytes.starts_with(&TLS_ALERT_PREFIX));
                if meter.inspect_bytes(bytes) {
                    has_new_data.store(true, Ordering::Relaxed);
                }
            }
        });
        let (sender, dispatcher) = Builder::new(executor.clone())
            .initial_stream_window_size(stream_window_bytes)
            .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
            .max_frame_size(MAX_FRAME_BYTES)
            .handshake(TokioIo::new(connection))
            .await?;
        executor.execute(dispatcher);
        Ok(Self {
            sender,
            shared: Arc::new(SharedState {
                connector,
                endpoint,
                requires_tls,
                has_new_data,
                _task_guard,
            }),
        })
    }

    /// Returns whether any byte of a response's body has arrived since the previous call.
    pub fn take_progress(&self) -> bool {
        self.shared.has_new_data.swap(false, Ordering::Relaxed)
    }

    pub fn is_closed(&self) -> bool {
        self.sender.is_closed()
    }

    pub fn create_key_value_client(&self) -> KeyValueClient<Self> {
        KeyValueClient::new(self.clone()).max_decoding_message_size(MAX_MESSAGE_BYTES)
    }

    pub fn create_admin_client(&self) -> AdminClient<Self> {
        AdminClient::new(self.clone()).max_decoding_message_size(MAX_MESSAGE_BYTES)
    }
}

impl tower::Service<Request<Body>> for Channel {
    type Response = Response<ResponseBody>;
    type Error = BoxError;
    type Future = BoxFuture<'static, Result<Self::Response, BoxError>>;

    fn poll_ready(&mut self, context: &mut Context<'_>) -> Poll<Result<(), BoxError>> {
        self.sender.poll_ready(context).map_err(|error| self.shared.explain_error(error))
    }

    fn call(&mut self, mut request: Request<Body>) -> Self::Future {
        let SharedState { connector, endpoint, .. } = &*self.shared;
        let mut parts = std::mem::take(request.uri_mut()).into_parts();
        parts.scheme = Some(endpoint.scheme.clone());
        parts.authority = Some(endpoint.authority.clone());
        *request.uri_mut() = Uri::from_parts(parts).expect("a gRPC request has a path");
        let sent = connector.add_headers(endpoint, request.headers_mut());
        let shared = self.shared.clone();
        let response = self.sender.send_request(request);
        Box::pin(async move {
            let response = response.await.map_err(|error| shared.explain_error(error))?;
            let connector = shared.connector.clone();
            let claim = connector.record_response(&shared.endpoint, sent, response.headers())?;
            connector.position.require_current_cluster(claim)?;
            Ok(response.map(|frames| ResponseBody { frames, connector, claim }))
        })
    }
}

/// The body of a response, which fails once the client has joined another cluster.
pub(crate) struct ResponseBody {
    frames: Incoming,
    connector: Arc<Connector>,
    claim: u128,
}

impl hyper::body::Body for ResponseBody {
    type Data = Bytes;
    type Error = BoxError;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, BoxError>>> {
        let frame = ready!(Pin::new(&mut self.frames).poll_frame(context));
        Poll::Ready(frame.map(|frame| {
            let (frame, position) = (frame?, &self.connector.position);
            position.require_current_cluster(self.claim)?;
            frame.trailers_ref().inspect(|trailers| position.record_trailers(trailers));
            Ok(frame)
        }))
    }

    fn is_end_stream(&self) -> bool {
        self.frames.is_end_stream()
    }
}

/// Ends hyper's tasks with the channel. A graceful shutdown would wait for a paused node forever.
#[derive(Clone)]
struct ChannelExecutor {
    environment: Environment,
    cancellation: CancellationToken,
}

impl<F: Future + Send + 'static> Executor<F> for ChannelExecutor {
    fn execute(&self, future: F) {
        self.environment.execute(self.cancellation.clone().run_until_cancelled_owned(future));
    }
}
