//! The gRPC and HTTP interfaces of a compute node, on one port.
//!
//! This crate translates between the wire and [`logkv_compute::Session`], which validates,
//! authorizes and executes every operation. It also bounds what a connection may cost before a
//! request is complete: see [`ServerConfig`].

#![cfg_attr(not(test), warn(clippy::disallowed_methods))]

mod body;
mod config;
mod connections;
mod context;
mod grpc;
mod headers;
mod memory;
mod pools;
mod proxies;
mod rest;
mod telemetry;
mod unread_input;
mod zone_traffic;

use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use axum::Router;
use axum::response::Response;
use http::header::CONTENT_TYPE;
use http::{HeaderName, HeaderValue};
use logkv_compute::Node;
use logkv_runtime::{Environment, Listener, is_loopback_address};
use tokio_util::sync::CancellationToken;
use tower::ServiceExt;

pub use self::config::{AllowedOrigin, ServerConfig};
use self::connections::{Request, RequestHandler, serve_connections};
use self::context::Context;
use self::proxies::NodeAddresses;
pub use self::telemetry::{install_metrics_collector, install_metrics_recorder};
use self::zone_traffic::{ZoneTraffic, count_response};

const SERVER_TIME_HEADER: HeaderName = HeaderName::from_static(logkv_protocol::SERVER_TIME_HEADER);

/// Serves `node` until `shutdown` is cancelled. It then prepares the node's exit, stops accepting, and
/// returns once the requests in flight are answered. Dropping the future closes every connection.
pub async fn serve_node(
    node: Node,
    listener: Box<dyn Listener>,
    config: ServerConfig,
    shutdown: CancellationToken,
) {
    let environment = node.get_environment().clone();
    let listens_on_loopback = is_loopback_address(&listener.get_address());
    let addresses = NodeAddresses::new(&listener.get_address(), config.advertised_address.clone());
    let context = Arc::new(Context {
        node,
        shutdown,
        listens_on_loopback,
        addresses,
        call_counters: <_>::default(),
    });
    let grpc = grpc::Services::new(context.clone());
    let traffic = ZoneTraffic::new(context.node.get_zone());
    let handler =
        NodeHandler(Arc::new((grpc, rest::Routes::new(context.clone(), &config), traffic)));
    let drain = async {
        context.shutdown.cancelled().await;
        context.node.prepare_exit().await;
    };
    let _upkeep = environment.spawn_task(telemetry::run_upkeep(environment.clone()));
    serve_connections(&environment, listener, &config, Some(context.node.clone()), handler, drain)
        .await;
}

/// Serves `/livez`, `/readyz` and `/metrics` for a sequencer.
pub async fn serve_metrics(
    environment: Environment,
    listener: Box<dyn Listener>,
    is_ready: Arc<AtomicBool>,
    shutdown: CancellationToken,
) {
    let router = rest::create_metrics_router(is_ready);
    let config = ServerConfig { max_connection_count: 64, ..ServerConfig::default() };
    let _upkeep = environment.spawn_task(telemetry::run_upkeep(environment.clone()));
    serve_connections(&environment, listener, &config, None, router, shutdown.cancelled()).await;
}

impl RequestHandler for Router {
    async fn handle_request(self: Arc<Self>, request: Request) -> Response {
        let Ok(response) = Router::clone(&self).oneshot(request).await;
        response
    }
}

#[derive(Clone)]
struct NodeHandler(Arc<(grpc::Services, rest::Routes, ZoneTraffic)>);

impl RequestHandler for NodeHandler {
    fn is_inline(&self, request: &Request) -> bool {
        grpc::is_key_method(request.uri().path()) || rest::is_key_path(request.uri().path())
    }

    async fn handle_request(self: Arc<Self>, request: Request) -> Response {
        let (grpc, routes, traffic) = &*self.0;
        let counter = traffic.find_counter(request.headers());
        let content_type = request.headers().get(CONTENT_TYPE);
        // The content type of a request to the HTTP interface is that of its value, and may be any.
        let is_grpc = request.version() == http::Version::HTTP_2
            && request.method() == http::Method::POST
            && !request.uri().path().starts_with("/v1/")
            && content_type.is_some_and(|value| value.as_bytes().starts_with(b"application/grpc"));
        let mut response = if is_grpc {
            grpc.handle_call(request).await
        } else {
            routes.handle_request(request).await
        };
        let mut time = HeaderValue::from(grpc.get_context().node.get_sequencer_time().0);
        // It would otherwise evict the constant headers from HTTP/2's compression table.
        time.set_sensitive(true);
        response.headers_mut().insert(SERVER_TIME_HEADER, time);
        match counter {
            Some(counter) => count_response(response, counter),
            None => response,
        }
    }
}
