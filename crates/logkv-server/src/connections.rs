//! Accepts connections and runs HTTP/1 or HTTP/2 on each.
//!
//! A connection is released when its first request is late, when it stops answering pings, or on
//! shutdown. At the limit, a new connection replaces the oldest one that has shown no valid token, so
//! clients without a token cannot keep others out. If there is none, it gets one answer, so that its
//! client learns the cause and probes still work.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use axum::response::Response;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use hyper::body::Incoming;
use hyper_util::rt::TokioIo;
use hyper_util::server::conn::auto::Builder;
use logkv_protocol::limits::{CONNECTION_WINDOW_BYTES, MAX_FRAME_BYTES, STREAM_WINDOW_BYTES};
use logkv_runtime::{Environment, HyperTimer, Listener, Transport};
use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use crate::ServerConfig;
use crate::body::RequestBody;

/// Unary writes wait about 200 ms each, so this allows 20,000 per second on one connection.
const MAX_CONCURRENT_STREAMS: u32 = 4096;
/// Holds a percent-encoded prefix, start key and delimiter, with a cursor and a token.
const MAX_HEAD_BYTES: u32 = 64 << 10;
/// The connections past the limit that get an answer. Further ones are closed at once.
const MAX_EXCESS_CONNECTIONS: usize = 256;
/// How long a connection past the limit, or one without a request, may take to close.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(1);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);

pub(crate) type Request = http::Request<RequestBody>;

/// The request extension on a connection past the limit, which it holds.
#[derive(Clone, Copy)]
pub(crate) struct ConnectionLimitExceeded(pub usize);

/// By the order of their arrival, each with the token that aborts it and one that reports its end.
type AnonymousConnections = Mutex<BTreeMap<u64, (CancellationToken, CancellationToken)>>;

/// The request extension on a connection that has shown no valid token yet.
#[derive(Clone)]
pub(crate) struct AnonymousConnection {
    id: u64,
    connections: Arc<AnonymousConnections>,
}

impl AnonymousConnection {
    /// Keeps a new connection from replacing this one.
    pub fn unregister_connection(&self) {
        self.connections.lock().remove(&self.id);
    }

    fn is_registered(&self) -> bool {
        self.connections.lock().contains_key(&self.id)
    }
}

struct Server<H> {
    environment: Environment,
    config: ServerConfig,
    builder: Builder<Environment>,
    handle_request: H,
    /// Cancelled when connections must take no new request.
    closing: CancellationToken,
}

/// Serves connections until `shutdown` completes, and then waits for their requests.
pub(crate) async fn serve_connections<H, F>(
    environment: &Environment,
    listener: Box<dyn Listener>,
    config: &ServerConfig,
    handle_request: H,
    shutdown: impl Future<Output = ()>,
) where
    H: Fn(Request) -> F + Send + Sync + 'static,
    F: Future<Output = Response> + Send + 'static,
{
    let server = Arc::new(Server {
        environment: environment.clone(),
        config: config.clone(),
        builder: create_builder(environment, config),
        handle_request,
        closing: CancellationToken::new(),
    });
    let (connections, abort) = (TaskTracker::new(), CancellationToken::new());
    let _abort_guard = abort.drop_guard_ref();
    tokio::select! {
        biased;
        () = shutdown => {}
        () = server.accept_connections(listener, &connections, &abort) => {}
    }
    server.closing.cancel();
    connections.close();
    if environment.timeout(config.shutdown_timeout, connections.wait()).await.is_err() {
        tracing::warn!(connection_count = connections.len(), "closing connections that are in use");
    }
}

fn create_builder(environment: &Environment, config: &ServerConfig) -> Builder<Environment> {
    let mut builder = Builder::new(environment.clone());
    builder
        .http1()
        .timer(HyperTimer::new(environment.clone()))
        .header_read_timeout(config.receive_timeout)
        .max_buf_size(MAX_HEAD_BYTES as usize);
    builder
        .http2()
        .timer(HyperTimer::new(environment.clone()))
        .keep_alive_interval(config.keepalive_interval)
        .keep_alive_timeout(2 * config.keepalive_interval)
        .initial_stream_window_size(STREAM_WINDOW_BYTES)
        .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
        .max_frame_size(MAX_FRAME_BYTES)
        .max_header_list_size(MAX_HEAD_BYTES)
        .max_concurrent_streams(MAX_CONCURRENT_STREAMS)
        // The default of 20 would disconnect a client that cancels a burst of calls.
        .max_pending_accept_reset_streams(MAX_CONCURRENT_STREAMS as usize)
        // It reads the system's clock, and its compressed length would vary between simulations.
        .auto_date_header(false);
    builder
}

impl<H, F> Server<H>
where
    H: Fn(Request) -> F + Send + Sync + 'static,
    F: Future<Output = Response> + Send + 'static,
{
    async fn accept_connections(
        self: &Arc<Self>,
        mut listener: Box<dyn Listener>,
        connections: &TaskTracker,
        abort: &CancellationToken,
    ) {
        let limit = self.config.max_connection_count;
        let anonymous_connections = Arc::<AnonymousConnections>::default();
        for id in 0.. {
            let connection = match listener.accept().await {
                Ok(connection) => connection,
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    self.environment.sleep(ACCEPT_RETRY_DELAY).await;
                    continue;
                }
            };
            let is_excess = connections.len() >= limit
                && !close_oldest_connection(&anonymous_connections).await;
            if is_excess {
                metrics::counter!("logkv_server_refused_connections_total").increment(1);
            }
            if connections.len() >= limit.saturating_add(MAX_EXCESS_CONNECTIONS) {
                continue;
            }
            let (abort, end) = (abort.child_token(), CancellationToken::new());
            if !is_excess {
                anonymous_connections.lock().insert(id, (abort.clone(), end.clone()));
            }
            let anonymous = AnonymousConnection { id, connections: anonymous_connections.clone() };
            let served = self.clone().serve_connection(connection, anonymous.clone(), is_excess);
            let aborted = poll_only_when_woken(abort.cancelled_owned()).boxed();
            let served = futures::future::select(aborted, served.boxed()).map(drop);
            let (served, end_guard) = (connections.track_future(served), end.drop_guard());
            let gauge = metrics::gauge!("logkv_server_connections");
            gauge.increment(1);
            self.environment.spawn(async move {
                served.await;
                gauge.decrement(1);
                anonymous.unregister_connection();
                drop(end_guard);
            });
        }
    }

    async fn serve_connection(
        self: Arc<Self>,
        connection: impl Transport + 'static,
        anonymous: AnonymousConnection,
        is_excess: bool,
    ) {
        let Self { environment, config, .. } = &*self;
        let (has_request, closing) = (AtomicBool::new(false), self.closing.child_token());
        // Saves the lock and the extension once it is false.
        let is_anonymous = AtomicBool::new(!is_excess);
        let service = hyper::service::service_fn(|request: http::Request<Incoming>| {
            has_request.store(true, Relaxed);
            let mut request =
                RequestBody::wrap_request(request, environment, config.receive_timeout);
            if is_excess {
                let marker = ConnectionLimitExceeded(config.max_connection_count);
                request.extensions_mut().insert(marker);
                closing.cancel();
            }
            if is_anonymous.load(Relaxed) {
                is_anonymous.store(anonymous.is_registered(), Relaxed);
                request.extensions_mut().insert(anonymous.clone());
            }
            (self.handle_request)(request).map(Ok::<_, Infallible>)
        });
        let stream = TokioIo::new(connection);
        let mut served = pin!(self.builder.serve_connection(stream, service));
        let wait_until_request_is_late = async {
            environment.sleep(if is_excess { CLOSE_TIMEOUT } else { config.receive_timeout }).await;
            if has_request.load(Relaxed) {
                std::future::pending().await
            }
        };
        let wait_until_closing = closing.run_until_cancelled(wait_until_request_is_late);
        tokio::select! {
            biased;
            result = served.as_mut() => return log_connection_end(result),
            () = poll_only_when_woken(wait_until_closing) => {}
        }
        served.as_mut().graceful_shutdown();
        let is_in_use = has_request.load(Relaxed) && !is_excess;
        let timeout = if is_in_use { config.shutdown_timeout } else { CLOSE_TIMEOUT };
        if let Ok(result) = environment.timeout(timeout, served).await {
            log_connection_end(result);
        }
    }
}

/// Returns false if `connections` is empty, and otherwise true once the oldest is closed.
async fn close_oldest_connection(connections: &AnonymousConnections) -> bool {
    let Some((_, (abort, end))) = connections.lock().pop_first() else { return false };
    abort.cancel();
    end.cancelled().await;
    true
}

/// Each poll of a cancellation token takes two locks, and a connection's task wakes twice per get.
async fn poll_only_when_woken(future: impl Future) {
    FuturesUnordered::from_iter([future]).next().await;
}

fn log_connection_end(result: Result<(), axum::BoxError>) {
    if let Err(error) = result {
        tracing::debug!(%error, "connection failed");
    }
}
