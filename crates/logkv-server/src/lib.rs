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
mod proxies;
mod rest;
mod telemetry;
mod unread_input;
mod zone_traffic;

use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use http::header::CONTENT_TYPE;
use logkv_compute::Node;
use logkv_protocol::SERVER_TIME_HEADER;
use logkv_runtime::{Environment, Listener, is_loopback_address};
use tokio_util::sync::CancellationToken;
use tower::ServiceExt;

pub use self::config::{AllowedOrigin, ServerConfig};
use self::connections::{Request, serve_connections};
use self::context::Context;
use self::proxies::NodeAddresses;
pub use self::telemetry::install_metrics_recorder;
use self::zone_traffic::{ZoneTraffic, count_response};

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
    let context = Arc::new(Context { node, shutdown, listens_on_loopback, addresses });
    let grpc = grpc::Services::new(context.clone());
    let traffic = ZoneTraffic::new(context.node.get_zone());
    let services = Arc::new((grpc, rest::Routes::new(context.clone(), &config), traffic));
    let handle_request = move |request| handle_request(services.clone(), request);
    let drain = async {
        context.shutdown.cancelled().await;
        context.node.prepare_exit().await;
    };
    let _upkeep = environment.spawn_task(telemetry::run_upkeep(environment.clone()));
    serve_connections(
        &environment,
        listener,
        &config,
        Some(context.node.clone()),
        handle_request,
        drain,
    )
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
    let handle_request = move |request| {
        let router = router.clone();
        async move {
            let Ok(response) = router.oneshot(request).await;
            response
        }
    };
    let config = ServerConfig { max_connection_count: 64, ..ServerConfig::default() };
    let _upkeep = environment.spawn_task(telemetry::run_upkeep(environment.clone()));
    serve_connections(&environment, listener, &config, None, handle_request, shutdown.cancelled())
        .await;
}

async fn handle_request(
    services: Arc<(grpc::Services, rest::Routes, ZoneTraffic)>,
    request: Request,
) -> axum::response::Response {
    let (grpc, routes, traffic) = &*services;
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
    let time = grpc.get_context().node.get_time();
    response.headers_mut().insert(SERVER_TIME_HEADER, time.0.into());
    match counter {
        Some(counter) => count_response(response, counter),
        None => response,
    }
}
