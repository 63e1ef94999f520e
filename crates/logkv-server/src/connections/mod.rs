//! Accepts connections and runs HTTP/1 or HTTP/2 on each.
//!
//! A connection is released when its first request is late, when it stops answering pings, or on
//! shutdown. [`table`] decides which connections stay open at the limit.

mod anonymous;
mod half_close;
mod output;
mod prefetch;
mod progress;
mod stalls;
mod state;
mod streams;
mod table;
mod timer;
mod wake_flag;

use std::convert::Infallible;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use axum::response::Response;
use futures::FutureExt;
use http_body_util::{Either, Empty};
use hyper::body::{Body as _, Incoming};
use hyper_util::rt::TokioIo;
use hyper_util::server::conn::auto::Builder;
use logkv_compute::{Node, PEER_PREFACE};
use logkv_protocol::limits::{CONNECTION_WINDOW_BYTES, MAX_FRAME_BYTES, STREAM_WINDOW_BYTES};
use logkv_runtime::{Connection, Environment, HyperTimer, Instant, Listener, Transport};
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use self::anonymous::{AnonymousAccount, AnonymousBudgets, Route};
use self::half_close::HalfCloseTransport;
pub(crate) use self::half_close::compute_probe_delay;
use self::output::BufferedTransport;
use self::prefetch::{MemoryRegion, prefetch_before_polls};
use self::progress::ConnectionProgress;
pub(crate) use self::stalls::ResponseOwner;
use self::stalls::{MonitoredBody, Part, abort_when_stalled};
pub(crate) use self::state::ConnectionState;
use self::streams::{ConnectionDriver, StreamExecutor};
use self::table::{ConnectionHandle, ConnectionSlot, ConnectionTable};
use self::timer::ConnectionTimer;
use self::wake_flag::poll_only_when_woken;
use crate::ServerConfig;
use crate::body::RequestBody;

/// Unary writes wait about 200 ms each, so this allows 20,000 per second on one connection.
const MAX_CONCURRENT_STREAMS: u32 = 4096;
/// Holds a percent-encoded prefix, start key and delimiter, with a cursor and a token.
const MAX_HEAD_BYTES: u32 = 64 << 10;
/// How long an excess connection has for a valid token, and an unused one to close.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(1);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);

pub(crate) type Request = http::Request<RequestBody>;
type ResponseBody = Either<MonitoredBody, Empty<Part>>;

/// Answers requests. Each connection has a clone.
pub(crate) trait RequestHandler: Clone + Send + Sync + 'static {
    fn handle_request(
        self: Arc<Self>,
        request: Request,
    ) -> impl Future<Output = Response> + Send + 'static;

    /// Returns whether `request` computes so briefly that it may run in the task of its connection.
    fn is_inline(&self, _request: &Request) -> bool {
        false
    }
}

struct Server<H> {
    environment: Environment,
    config: ServerConfig,
    /// Takes the connections of other nodes.
    node: Option<Node>,
    handler: H,
    anonymous_budgets: Arc<AnonymousBudgets>,
    /// Cancelled when connections must take no new request.
    closing: CancellationToken,
}

/// Serves connections until `shutdown` completes, and then waits for their requests.
pub(crate) async fn serve_connections(
    environment: &Environment,
    listener: Box<dyn Listener>,
    config: &ServerConfig,
    node: Option<Node>,
    handler: impl RequestHandler,
    shutdown: impl Future<Output = ()>,
) {
    let server = Arc::new(Server {
        environment: environment.clone(),
        config: config.clone(),
        node,
        handler,
        anonymous_budgets: Arc::default(),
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

fn create_builder(
    environment: &Environment,
    config: &ServerConfig,
    executor: StreamExecutor,
    timer: ConnectionTimer,
) -> Builder<StreamExecutor> {
    let mut builder = Builder::new(executor);
    builder
        .http1()
        .timer(timer)
        // `HalfCloseTransport` ends the request of a client that has gone.
        .half_close(true)
        .header_read_timeout(config.idle_timeout)
        // Otherwise a response could be copied, and the copy would not count against its tenant.
        .writev(true)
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

impl<H: RequestHandler> Server<H> {
    async fn accept_connections(
        self: &Arc<Self>,
        mut listener: Box<dyn Listener>,
        connections: &TaskTracker,
        abort: &CancellationToken,
    ) {
        let table = ConnectionTable::new(self.config.max_connection_count);
        for id in 0.. {
            let connection = match listener.accept().await {
                Ok(connection) => connection,
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    self.environment.sleep(ACCEPT_RETRY_DELAY).await;
                    continue;
                }
            };
            let (abort, end) = (abort.child_token(), CancellationToken::new());
            let handle = ConnectionHandle { abort: abort.clone(), end: end.clone() };
            let slot = table.add_connection(id, handle).await;
            let (server, guards) = (self.clone(), (connections.token(), end.drop_guard()));
            let gauge = metrics::gauge!("logkv_server_connections");
            gauge.increment(1);
            self.environment.spawn(async move {
                server.serve_until_aborted(connection, slot.clone(), abort).await;
                gauge.decrement(1);
                slot.release_slot();
                drop(guards);
            });
        }
    }

    /// The state of one among thousands of connections has left the processor's caches by its next request. So
    /// the futures have one allocation, which is prefetched (journal/unary-calls.md).
    async fn serve_until_aborted(
        self: Arc<Self>,
        connection: Connection,
        slot: Arc<ConnectionSlot>,
        abort: CancellationToken,
    ) {
        let aborted = pin!(poll_only_when_woken(abort.cancelled()));
        let served = pin!(self.serve_connection(connection, slot));
        let regions = [MemoryRegion::from_value(&*served)];
        prefetch_before_polls(regions, futures::future::select(aborted, served)).await;
    }

    /// Serves a client or, if the first byte says so, another node.
    async fn serve_connection(self: Arc<Self>, connection: Connection, slot: Arc<ConnectionSlot>) {
        let timeout = if slot.is_excess() { CLOSE_TIMEOUT } else { self.config.receive_timeout };
        let deadline = self.environment.get_instant() + timeout;
        // Every later read is at least as large as the buffer, and so bypasses it.
        let mut connection = BufReader::with_capacity(1, connection);
        let first_byte = self.environment.timeout_at(deadline, connection.fill_buf());
        match (self.closing.run_until_cancelled(first_byte).await, &self.node) {
            (Some(Ok(Ok([PEER_PREFACE]))), Some(node)) => {
                let serve_peer = Box::pin(async {
                    let receiver = node.accept_peer(connection.into_inner()).await?;
                    slot.assign_owner(None)?;
                    Ok(receiver.await?)
                });
                log_connection_end(
                    self.closing.run_until_cancelled(serve_peer).await.unwrap_or(Ok(())),
                );
            }
            (Some(Ok(Ok(_))), _) => {
                abort_when_stalled(pin!(self.serve_http(connection, slot, deadline))).await
            }
            _ => {}
        }
    }

    /// Counts the response against the [`ResponseOwner`] among its extensions, or else against `account`.
    fn serve_request(
        handler: &Arc<H>,
        request: Request,
        connection: Arc<ConnectionState>,
        account: Arc<AnonymousAccount>,
        progress: Arc<ConnectionProgress>,
    ) -> impl Future<Output = Response<ResponseBody>> + Send + use<H> {
        let route = Route::from_path(request.uri().path());
        let permit = route.is_admitted_early().then(|| account.acquire_permit(route, 0));
        // Boxed, so that the task of a refused request is small.
        let response = (!matches!(permit, Some(None)))
            .then(|| Box::pin(handler.clone().handle_request(request)));
        async move {
            let convert_empty = |response: Response| response.map(|_| Either::Right(Empty::new()));
            let Some(response) = response else { return convert_empty(route.create_refusal()) };
            let mut response = response.await;
            let owner = response.extensions_mut().remove::<Arc<dyn ResponseOwner>>();
            if response.is_end_stream() {
                return convert_empty(response);
            }
            let acquire_permit =
                || account.acquire_permit(route, response.size_hint().lower() as usize);
            match owner.or(permit.flatten()).or_else(acquire_permit) {
                Some(owner) => response.map(|body| {
                    Either::Left(MonitoredBody::new(connection, body, owner, progress))
                }),
                None => convert_empty(route.remove_body(response)),
            }
        }
    }

    /// Serves a connection that must have a request by `deadline`.
    async fn serve_http(
        &self,
        connection: impl Transport + 'static,
        slot: Arc<ConnectionSlot>,
        deadline: Instant,
    ) {
        let Self { environment, config, .. } = self;
        let (has_request, closing) = (AtomicBool::new(false), self.closing.child_token());
        let account = AnonymousAccount::new(self.anonymous_budgets.clone());
        let progress = Arc::<ConnectionProgress>::default();
        let state = ConnectionState::new(environment.clone(), slot.clone());
        let (handler, executor) =
            (Arc::new(self.handler.clone()), StreamExecutor::new(environment.clone()));
        let service = hyper::service::service_fn(|request: http::Request<Incoming>| {
            has_request.store(true, Relaxed);
            let mut request =
                RequestBody::wrap_request(request, state.clone(), config.receive_timeout);
            request.extensions_mut().insert(state.clone());
            let http1_state = (request.version() < http::Version::HTTP_2).then(|| state.clone());
            match &http1_state {
                Some(state) => state.half_close.set_response_pending(true),
                None => executor.set_next_call_inline(handler.is_inline(&request)),
            }
            let expectation = request.body().get_expectation();
            Self::serve_request(&handler, request, state.clone(), account.clone(), progress.clone())
                .map(move |mut response| {
                    http1_state.inspect(|state| state.half_close.set_response_pending(false));
                    expectation.inspect(|expectation| expectation.update_response(&mut response));
                    Ok::<_, Infallible>(response)
                })
        });
        let connection = HalfCloseTransport::new(connection, state.clone());
        let (timer, transport) =
            (ConnectionTimer::new(environment.clone()), BufferedTransport::new(connection));
        let regions = [
            transport.get_region(),
            timer.get_region(),
            executor.get_region(),
            MemoryRegion::from_arc(&state),
            MemoryRegion::from_arc(&handler),
            MemoryRegion::from_arc(&account),
            MemoryRegion::from_arc(&progress),
        ];
        let builder = Box::new(create_builder(environment, config, executor.clone(), timer));
        let mut driver = ConnectionDriver::new(executor.clone(), transport.clone());
        let mut served = pin!(builder.serve_connection(TokioIo::new(transport), service));
        let is_in_use = || has_request.load(Relaxed) && !slot.is_excess();
        let wait_until_unused = async {
            environment.sleep_until(deadline).await;
            if is_in_use() {
                std::future::pending().await
            }
        };
        let wait_until_closing = closing.run_until_cancelled(wait_until_unused);
        tokio::select! {
            biased;
            result = prefetch_before_polls(regions, driver.run_connection(served.as_mut())) => return log_connection_end(result),
            () = poll_only_when_woken(Box::pin(wait_until_closing)) => {}
        }
        served.as_mut().graceful_shutdown();
        let timeout = if is_in_use() { config.shutdown_timeout } else { CLOSE_TIMEOUT };
        if let Ok(result) = environment.timeout(timeout, driver.run_connection(served)).await {
            log_connection_end(result);
        }
    }
}

fn log_connection_end(result: Result<(), axum::BoxError>) {
    if let Err(error) = result {
        tracing::debug!(%error, "connection failed");
    }
}
