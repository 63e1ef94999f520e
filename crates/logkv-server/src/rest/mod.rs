//! The HTTP interface: its routes, probes and CORS policy.

mod admin;
mod call;
mod changes;
mod console;
mod digests;
mod keys;
mod query;
mod response;
mod reverse_history;
mod usage;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use axum::Router;
use axum::body::Body;
use axum::extract::State;
use axum::response::{IntoResponse, Response};
use axum::routing::{delete, get, post, put};
use http::header::{
    AUTHORIZATION, CACHE_CONTROL, CONTENT_TYPE, ETAG, IF_MATCH, IF_NONE_MATCH, RETRY_AFTER,
};
use http::{HeaderName, Method, StatusCode, Uri};
use logkv_protocol::{Error, SERVER_TIME_HEADER};
use tower::ServiceExt;
use tower_http::cors::{AllowOrigin, CorsLayer};

use self::call::Operation;
pub(crate) use self::call::is_key_path;
use self::response::create_error_response;
use crate::connections::Request;
use crate::context::Context;
use crate::headers::{IDEMPOTENCY_KEY, LAST_EVENT_ID, SERVER_TIMING, TRACEPARENT};
use crate::telemetry::render_metrics;
use crate::{AllowedOrigin, ServerConfig};

const OPENAPI_DOCUMENT: &str = include_str!("../../openapi.json");
const METRICS_CONTENT_TYPE: &str = "text/plain; version=0.0.4; charset=utf-8";
const GET_NAME: &str = "get";
const PUT_NAME: &str = "put";
const PREFLIGHT_MAX_AGE: Duration = Duration::from_secs(3600);

pub(crate) struct Routes {
    context: Arc<Context>,
    router: Router,
    has_cors: bool,
}

impl Routes {
    pub fn new(context: Arc<Context>, config: &ServerConfig) -> Self {
        let (router, has_cors) =
            (create_router(context.clone(), config), !config.allowed_origins.is_empty());
        Self { context, router, has_cors }
    }

    /// Gets and puts skip the router, whose allocations cost a tenth of a get (journal/interface-costs.md).
    pub async fn handle_request(&self, request: Request) -> Response {
        let skips_router = !self.has_cors && is_key_path(request.uri().path());
        match *request.method() {
            Method::GET if skips_router => {
                let operation = Operation(GET_NAME, keys::get_key);
                operation.handle_request(&self.context, request.map(Body::new)).await
            }
            Method::PUT if skips_router => {
                let operation = Operation(PUT_NAME, keys::put_key);
                Box::pin(operation.handle_request(&self.context, request.map(Body::new))).await
            }
            _ => {
                let Ok(response) = self.router.clone().oneshot(request).await;
                response
            }
        }
    }
}

fn create_router(context: Arc<Context>, config: &ServerConfig) -> Router {
    let key_routes = get(Operation(GET_NAME, keys::get_key))
        .put(Operation(PUT_NAME, keys::put_key))
        .delete(Operation("delete", keys::delete_key));
    let limit_routes = get(Operation("get_tenant_limits", admin::get_limits))
        .put(Operation("set_tenant_limits", admin::set_limits));
    let retention_routes = get(Operation("get_retention", admin::get_retention))
        .put(Operation("set_retention", admin::set_retention));
    let tenant_retention_routes =
        get(Operation("get_tenant_retention", admin::get_tenant_retention))
            .put(Operation("set_tenant_retention", admin::set_tenant_retention));
    let token_routes = get(Operation("list_tokens", admin::list_tokens))
        .post(Operation("create_token", admin::create_token));
    let router = Router::new()
        .route("/v1/tenants/{tenant}/keys/{*key}", key_routes.clone())
        // The wildcard does not match the empty key, which needs an error of its own.
        .route("/v1/tenants/{tenant}/keys/", key_routes)
        .route("/v1/tenants/{tenant}/keys", get(Operation("scan", keys::scan_keys)))
        .route("/v1/tenants/{tenant}/batch-get", post(Operation("batch_get", keys::batch_get)))
        .route("/v1/tenants/{tenant}/diff", get(Operation("diff", keys::diff_keys)))
        .route("/v1/tenants/{tenant}/aggregate", get(Operation("aggregate", keys::aggregate_keys)))
        .route("/v1/tenants/{tenant}/transactions", post(Operation("transact", keys::transact)))
        .route("/v1/tenants/{tenant}/history", get(Operation("history", changes::replay_history)))
        .route("/v1/tenants/{tenant}/watch", get(Operation("watch", changes::watch_changes)))
        .route("/v1/tenants/{tenant}/digest", get(Operation("digest", digests::get_digest)))
        .route("/v1/public-keys", get(Operation("list_public_keys", digests::list_public_keys)))
        .route("/v1/changes", get(Operation("changes", changes::follow_feed)))
        .route("/v1/tenants/{tenant}/limits", limit_routes)
        .route("/v1/tenants/{tenant}/retention", tenant_retention_routes)
        .route("/v1/tenants/{tenant}", delete(Operation("delete_tenant", admin::delete_tenant)))
        .route("/v1/tenants", get(Operation("list_tenants", admin::list_tenants)))
        .route("/v1/tenants/{tenant}/usage", get(Operation("get_usage", usage::get_tenant_usage)))
        .route("/v1/usage", get(Operation("get_usage", usage::get_usage)))
        .route("/v1/status", get(Operation("get_status", admin::get_status)))
        .route("/v1/topology", get(Operation("get_topology", admin::get_topology)))
        .route("/v1/tokens", token_routes)
        .route("/v1/admin-history", get(Operation("list_admin_events", admin::list_admin_events)))
        .route(
            "/v1/tenant-metrics",
            get(Operation("get_tenant_metrics", admin::get_tenant_metrics)),
        )
        .route("/v1/tokens/revoke", post(Operation("revoke_token", admin::revoke_token)))
        .route("/v1/format", put(Operation("upgrade_format", admin::upgrade_format)))
        .route("/v1/retention", retention_routes)
        .route("/v1/handoff", post(Operation("handoff", admin::request_handoff)))
        .route("/v1/nodes/drain", post(Operation("drain_node", admin::drain_node)))
        .route("/v1/nodes/undrain", post(Operation("undrain_node", admin::undrain_node)))
        .route(
            "/v1/fast-log",
            put(Operation("enable_fast_log", admin::enable_fast_log))
                .delete(Operation("disable_fast_log", admin::disable_fast_log)),
        )
        .route("/livez", get("ok\n"))
        .route("/readyz", get(get_readiness))
        .route("/metrics", get(get_node_metrics))
        .route("/openapi.json", get(([(CONTENT_TYPE, "application/json")], OPENAPI_DOCUMENT)))
        .method_not_allowed_fallback(refuse_method)
        .fallback(console::get_file)
        .with_state(context);
    match config.allowed_origins.as_slice() {
        [] => router,
        origins => router.layer(create_cors_layer(origins.to_vec())),
    }
}

pub(crate) fn create_metrics_router(is_ready: Arc<AtomicBool>) -> Router {
    let get_readiness = async move || match is_ready.load(Ordering::Relaxed) {
        true => "ok\n".into_response(),
        false => create_error_response(&Error::unavailable(
            "the sequencer is not active, and does not follow the active one",
        )),
    };
    Router::new()
        .route("/livez", get("ok\n"))
        .route("/readyz", get(get_readiness))
        .route("/metrics", get(get_metrics))
}

/// Cookies are never allowed: a page proves its access with a token.
fn create_cors_layer(origins: Vec<AllowedOrigin>) -> CorsLayer {
    CorsLayer::new()
        .allow_origin(AllowOrigin::predicate(move |origin, _| {
            origins.iter().any(|allowed| allowed.matches(origin))
        }))
        .vary([http::header::ORIGIN])
        .allow_methods([Method::GET, Method::PUT, Method::POST, Method::DELETE])
        .allow_headers([
            AUTHORIZATION,
            CACHE_CONTROL,
            CONTENT_TYPE,
            IF_MATCH,
            IF_NONE_MATCH,
            IDEMPOTENCY_KEY,
            LAST_EVENT_ID,
            TRACEPARENT,
            HeaderName::from_static("tracestate"),
        ])
        .expose_headers([
            ETAG,
            RETRY_AFTER,
            SERVER_TIMING,
            keys::TXID_HEADER,
            keys::READ_TXID_HEADER,
            HeaderName::from_static(SERVER_TIME_HEADER),
        ])
        .max_age(PREFLIGHT_MAX_AGE)
}

async fn get_readiness(State(context): State<Arc<Context>>, uri: Uri) -> Response {
    match check_readiness(&context, uri.query().unwrap_or_default()) {
        Ok(()) => "ok\n".into_response(),
        Err(error) => create_error_response(&error),
    }
}

fn check_readiness(context: &Context, query: &str) -> Result<(), Error> {
    // Other parameters are ignored, since load balancers add their own.
    let mut query = query::Query::parse(query)?;
    let (requires_warmth, requires_serving) =
        (query.take_flag("warm")?, query.take_flag("serving")?);
    if !context.is_ready() {
        let message = "the node has no connection to a sequencer, is loading or is shutting down";
        return Err(Error::unavailable(context.node.get_log_damage().unwrap_or(message.into())));
    }
    if requires_warmth && !context.node.is_warm()
        || requires_serving && !context.node.is_serving_all_replicas()
    {
        return Err(Error::unavailable("the node has replicas that are not warm yet"));
    }
    // A warm node passes every probe, so it need not refuse a load balancer's similar name.
    if !context.node.is_warm() {
        query.reject_misspelling("warm")?;
        query.reject_misspelling("serving")?;
    }
    Ok(())
}

async fn get_node_metrics(State(context): State<Arc<Context>>) -> impl IntoResponse {
    context.node.update_metrics();
    get_metrics().await
}

async fn get_metrics() -> impl IntoResponse {
    ([(CONTENT_TYPE, METRICS_CONTENT_TYPE)], render_metrics())
}

async fn refuse_method(method: Method, uri: Uri) -> impl IntoResponse {
    let message = format!("path {:.200} does not accept method {method}", uri.path());
    (StatusCode::METHOD_NOT_ALLOWED, create_error_response(&Error::invalid_argument(message)))
}
