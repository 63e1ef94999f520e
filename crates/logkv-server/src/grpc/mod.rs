//! The gRPC interface: dispatches each call to its service.

mod health;
mod positions;
mod request_messages;
mod services;
mod streams;
mod unary;

use std::convert::Infallible;
use std::pin::pin;
use std::sync::Arc;

use bytes::Bytes;
use futures::StreamExt;
use http::{HeaderName, HeaderValue, Response};
use http_body_util::{BodyExt, BodyStream, StreamBody};
use logkv_protocol::limits::MAX_MESSAGE_BYTES;
use logkv_protocol::v1::admin_server::{self, AdminServer};
use logkv_protocol::v1::key_value_server;
use logkv_protocol::{Error, Result, v1};
use tonic::body::Body;
use tonic::{Code, Status};
use tonic_health::pb::health_server::{self, HealthServer};
use tower::ServiceExt;
use tower::util::BoxCloneSyncService;

use self::health::HealthService;
use self::positions::CallPosition;
use self::services::SessionService;
use crate::connections::Request;
use crate::context::Context;
use crate::headers::{Resource, TRACEPARENT, reject_unsupported_headers};
use crate::memory::{CallMemory, MessageMeter};
use crate::proxies::convert_proxied_error;

/// The largest message to a service that needs no token.
const MAX_PUBLIC_MESSAGE_BYTES: usize = 4 << 10;

/// The unary calls whose repeat by a proxy may follow an attempt that was applied.
const CHANGING_OPERATIONS: &[&str] = &[
    "put",
    "delete",
    "transact",
    "set_tenant_limits",
    "set_tenant_retention",
    "delete_tenant",
    "create_token",
    "revoke_token",
    "revoke_tenant_tokens",
    "set_retention",
    "upgrade_format",
    "handoff",
    "drain_node",
    "undrain_node",
    "enable_fast_log",
    "disable_fast_log",
];

const ENCODING_HEADER: HeaderName = HeaderName::from_static("grpc-encoding");
const IDENTITY_ENCODING: &str = "identity";

type PublicService = BoxCloneSyncService<http::Request<Body>, Response<Body>, Infallible>;

pub(crate) struct Services {
    context: Arc<Context>,
    /// The services that need no token, by name.
    public_services: [(&'static str, PublicService); 3],
}

impl Services {
    pub fn new(context: Arc<Context>) -> Self {
        let configure_reflection = || {
            tonic_reflection::server::Builder::configure()
                .register_encoded_file_descriptor_set(v1::FILE_DESCRIPTOR_SET)
                .register_encoded_file_descriptor_set(tonic_health::pb::FILE_DESCRIPTOR_SET)
        };
        let limit = MAX_PUBLIC_MESSAGE_BYTES;
        let health = HealthServer::new(HealthService(context.clone()));
        let current = configure_reflection().build_v1().expect("the descriptors are valid");
        // Many tools know only this version.
        let alpha = configure_reflection().build_v1alpha().expect("the descriptors are valid");
        let public_services = [
            (
                health_server::SERVICE_NAME,
                PublicService::new(health.max_decoding_message_size(limit)),
            ),
            (
                tonic_reflection::pb::v1::server_reflection_server::SERVICE_NAME,
                PublicService::new(current.max_decoding_message_size(limit)),
            ),
            (
                tonic_reflection::pb::v1alpha::server_reflection_server::SERVICE_NAME,
                PublicService::new(alpha.max_decoding_message_size(limit)),
            ),
        ];
        Self { context, public_services }
    }

    pub fn get_context(&self) -> &Context {
        &self.context
    }

    pub async fn handle_call(&self, request: Request) -> axum::response::Response {
        let path = request.uri().path();
        let (service, method) = split_path(path);
        if let Some((_, service)) = self.public_services.iter().find(|(name, _)| *name == service) {
            let request = request.map(|body| body.into_stream_with_idle_timeout());
            let Ok(response) = service.clone().oneshot(request).await;
            return response.map(axum::body::Body::new);
        }
        let operation = v1::METHOD_NAMES.iter().find(|(name, _)| *name == method);
        let Some((_, operation)) = operation.filter(|(_, name)| get_service_name(name) == service)
        else {
            return Status::unimplemented(format!("there is no method {path:.200}")).into_http();
        };
        if let Some(encoding) = request.headers().get(ENCODING_HEADER)
            && encoding != IDENTITY_ENCODING
        {
            return refuse_encoding(encoding);
        }
        let traceparent = request.headers().get(TRACEPARENT).cloned();
        self.context
            .time_call(operation, traceparent, pin!(self.answer_call(operation, request)))
            .await
    }

    async fn answer_call(
        &self,
        operation: &'static str,
        request: Request,
    ) -> axum::response::Response {
        let may_be_repeat = CHANGING_OPERATIONS.contains(&operation)
            && self.context.addresses.is_from_proxy(&request);
        let node = &self.context.node;
        let position = CallPosition::parse(request.headers(), node);
        let result = self.call_service(operation, &position, request).await;
        let result = if may_be_repeat { result.map_err(convert_proxied_error) } else { result };
        self.context.call_counters.count_call("grpc", operation, &result);
        // In a refusal, the claim tells one of the token from one by another store's node.
        let has_claim = result.is_ok() || Box::pin(position.is_of_cluster(node)).await;
        let mut response = result.unwrap_or_else(|error| Status::from(error).into_http());
        if has_claim {
            position.add_claim(node, response.headers_mut()).await;
        }
        response
    }

    async fn call_service(
        &self,
        operation: &str,
        position: &CallPosition,
        mut request: Request,
    ) -> Result<axum::response::Response> {
        let session = self.context.open_session(&request).await?;
        position.check_node(&self.context.node).await?;
        reject_unsupported_headers(request.headers(), Resource::GrpcMethod)?;
        let memory = CallMemory::reserve(session, "", &request)?;
        let response = if unary::OPERATIONS.contains(&operation) {
            unary::serve_unary_call(&memory, operation, &mut request).await?
        } else {
            Box::pin(self.dispatch_call(&memory, operation, position, request))
                .await?
                .map(axum::body::Body::new)
        };
        Ok(memory.attach_to(response))
    }

    /// Serves a stream, or a call of the service `Admin`.
    async fn dispatch_call(
        &self,
        memory: &CallMemory,
        operation: &str,
        position: &CallPosition,
        request: Request,
    ) -> Result<Response<Body>> {
        let request = request.map(|body| match operation {
            "pipeline" | "multiplex_watches" => body.into_stream(),
            _ => meter_messages(body.map_err(Status::from), memory),
        });
        let service = SessionService(memory.get_session().clone(), memory.clone());
        if streams::OPERATIONS.contains(&operation) {
            let environment = self.context.get_environment();
            let position = position.create_stream_position(&self.context.node);
            return streams::serve_stream(environment, &service, operation, position, request)
                .await;
        }
        let server = AdminServer::new(service).max_decoding_message_size(MAX_MESSAGE_BYTES);
        let Ok(response) = server.oneshot(request).await;
        Status::from_header_map(response.headers()).map(convert_status).map_or(Ok(response), Err)
    }
}

/// Returns the service and the method.
fn split_path(path: &str) -> (&str, &str) {
    path.trim_start_matches('/').split_once('/').unwrap_or_default()
}

/// Returns whether `path` is that of a method on one key.
pub(crate) fn is_key_method(path: &str) -> bool {
    matches!(split_path(path), (key_value_server::SERVICE_NAME, "Get" | "Put" | "Delete"))
}

fn get_service_name(operation: &str) -> &'static str {
    match unary::OPERATIONS.contains(&operation) || streams::OPERATIONS.contains(&operation) {
        true => key_value_server::SERVICE_NAME,
        false => admin_server::SERVICE_NAME,
    }
}

/// Returns the response that gRPC specifies for an unknown compression.
fn refuse_encoding(encoding: &HeaderValue) -> axum::response::Response {
    let message = format!(
        "{ENCODING_HEADER} is {:.80}; expected {IDENTITY_ENCODING}",
        format!("{encoding:?}")
    );
    let mut response = Status::unimplemented(message).into_http();
    response
        .headers_mut()
        .insert("grpc-accept-encoding", HeaderValue::from_static(IDENTITY_ENCODING));
    response
}

fn meter_messages(
    body: impl hyper::body::Body<Data = Bytes, Error = Status> + Send + 'static,
    memory: &CallMemory,
) -> Body {
    let mut meter = MessageMeter::new(memory.clone());
    Body::new(StreamBody::new(StreamExt::map(BodyStream::new(body), move |frame| {
        let frame = frame?;
        frame.data_ref().into_iter().try_for_each(|data| meter.admit_data(data))?;
        Ok::<_, Status>(frame)
    })))
}

/// Converts the status of a failed call or request stream. A status without an [`Error`] comes
/// from tonic, which failed to receive a message, so that message was not applied.
fn convert_status(status: Status) -> Error {
    Error::from_status(&status).unwrap_or_else(|| match status.code() {
        Code::OutOfRange | Code::ResourceExhausted => Error::too_large(status.message()),
        Code::Internal => Error::invalid_argument(status.message()),
        _ => Error::unavailable(format!("cannot receive the request: {}", status.message())),
    })
}
