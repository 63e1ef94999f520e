//! The steps that every `/v1` request shares.

use std::borrow::Cow;
use std::pin::pin;
use std::sync::Arc;

use axum::body::Body;
use axum::extract::Request;
use axum::handler::Handler;
use axum::response::Response;
use bytes::{Bytes, BytesMut};
use futures::future::BoxFuture;
use http::header::{CACHE_CONTROL, X_CONTENT_TYPE_OPTIONS};
use http::{HeaderMap, HeaderName, HeaderValue, Method, StatusCode};
use http_body_util::BodyExt;
use hyper::body::Body as _;
use logkv_compute::{Session, UncountedAnswer};
use logkv_protocol::{Error, Result, contain_panic};
use percent_encoding::percent_decode_str;
use serde::de::DeserializeOwned;

use super::query::Query;
use super::response::create_error_response;
use crate::connections::ConnectionState;
use crate::context::Context;
use crate::headers::{Resource, TRACEPARENT, reject_unsupported_headers};
use crate::memory::CallMemory;
use crate::proxies::convert_proxied_error;

const BYTE_ORDER_MARK: &[u8] = b"\xef\xbb\xbf";

/// An authenticated request.
pub(super) struct Call {
    pub connection: Arc<ConnectionState>,
    pub session: Arc<Session>,
    /// Empty if the route has no such parameter.
    pub tenant: String,
    /// Empty if the route has no such parameter.
    pub key: String,
    pub query: Query,
    pub headers: Headers,
    pub payload: Payload,
}

#[derive(Clone)]
struct SentAnswer(Arc<Session>, UncountedAnswer);

/// Has `answer` counted once it is certain that `response` is sent, and whether with its body.
pub(super) fn attach_answer(
    mut response: Response,
    session: Arc<Session>,
    answer: UncountedAnswer,
) -> Response {
    response.extensions_mut().insert(SentAnswer(session, answer));
    response
}

/// The name of an operation in metrics, and its handler.
#[derive(Clone)]
pub(super) struct Operation<H>(pub &'static str, pub H);

impl<H, F> Operation<H>
where
    H: Fn(Call) -> F,
    F: Future<Output = Result<Response>>,
{
    pub async fn handle_request(&self, context: &Context, request: Request) -> Response {
        let traceparent = request.headers().get(TRACEPARENT).cloned();
        context.time_call(self.0, traceparent, pin!(self.answer_request(context, request))).await
    }

    async fn answer_request(&self, context: &Context, request: Request) -> Response {
        let Self(name, handle_call) = self;
        let is_read = request.method() == Method::GET || *name == "batch_get";
        let is_head = request.method() == Method::HEAD;
        let may_be_repeat =
            !request.method().is_safe() && !is_read && context.addresses.is_from_proxy(&request);
        let (result, memory) = match parse_call(context, request).await {
            Ok(call) => {
                let memory = call.payload.1.clone();
                let result = handle_call(call).await.and_then(|mut response| {
                    if is_read {
                        memory.admit_response(response.size_hint().lower() as usize)?;
                    }
                    if let Some(SentAnswer(session, answer)) = response.extensions_mut().remove() {
                        let has_body = !is_head && response.status() != StatusCode::NOT_MODIFIED;
                        session.count_answer(&answer, has_body);
                    }
                    Ok(response)
                });
                (result, Some(memory))
            }
            Err(error) => (Err(error), None),
        };
        let result = if may_be_repeat { result.map_err(convert_proxied_error) } else { result };
        context.call_counters.count_call("http", name, &result);
        let mut response = result.unwrap_or_else(|error| create_error_response(&error));
        if let Some(memory) = memory {
            response = memory.attach_to(response);
        }
        let headers = response.headers_mut();
        headers.insert(CACHE_CONTROL, HeaderValue::from_static("no-store"));
        headers.insert(X_CONTENT_TYPE_OPTIONS, HeaderValue::from_static("nosniff"));
        response
    }
}

impl<H, F> Handler<Call, Arc<Context>> for Operation<H>
where
    H: Fn(Call) -> F + Clone + Send + Sync + 'static,
    F: Future<Output = Result<Response>> + Send,
{
    type Future = BoxFuture<'static, Response>;

    fn call(self, request: Request, context: Arc<Context>) -> Self::Future {
        Box::pin(async move { self.handle_request(&context, request).await })
    }
}

/// Returns the tenant of a path that names one, and the key if it names one. Both are still encoded.
pub(super) fn split_path(path: &str) -> Option<(&str, Option<&str>)> {
    let path = path.strip_prefix("/v1/tenants/")?;
    let (tenant, rest) = path.split_once('/').unwrap_or((path, ""));
    Some((tenant, rest.strip_prefix("keys/")))
}

/// Returns whether `path` is that of one key.
pub(crate) fn is_key_path(path: &str) -> bool {
    matches!(split_path(path), Some((_, Some(_))))
}

fn decode_path_part(name: &str, text: &str) -> Result<String> {
    percent_decode_str(text).decode_utf8().map(Cow::into_owned).map_err(|_| {
        Error::invalid_argument(format!("{name} {text:.80} is not UTF-8 after percent-decoding"))
    })
}

async fn parse_call(context: &Context, request: Request) -> Result<Call> {
    let session = context.open_session(&request).await?;
    let path_tenant = split_path(request.uri().path()).unwrap_or_default().0;
    let memory = CallMemory::reserve(session.clone(), path_tenant, &request)?;
    let (mut parts, body) = request.into_parts();
    let (path, query) = (parts.uri.path(), parts.uri.query().unwrap_or_default());
    let (tenant, key) = split_path(path).unwrap_or_default();
    let resource = match key {
        Some(_) => Resource::Keys,
        None if path.ends_with("/transactions") => Resource::Keys,
        None if path.ends_with("/watch") || path == "/v1/changes" => Resource::Watch,
        None => Resource::OtherRoute,
    };
    reject_unsupported_headers(&parts.headers, resource)?;
    Ok(Call {
        connection: parts.extensions.remove().expect("every request has its ConnectionState"),
        session,
        tenant: decode_path_part("tenant", tenant)?,
        key: decode_path_part("key", key.unwrap_or_default())?,
        query: contain_panic("query", || Query::parse(query))?,
        headers: Headers(parts.headers),
        payload: Payload(body, memory),
    })
}

pub(super) struct Headers(pub HeaderMap);

impl Headers {
    /// Returns an empty map with this one's memory, which hyper then reuses for the next request.
    pub fn into_empty_map(mut self) -> HeaderMap {
        self.0.clear();
        self.0
    }

    /// Returns the value of a header that may occur once.
    pub fn get_text(&self, name: &HeaderName) -> Result<Option<&str>> {
        let mut values = self.0.get_all(name).iter();
        let text = values.next().map(HeaderValue::to_str).transpose();
        match (text, values.next()) {
            (Ok(text), None) => Ok(text.map(str::trim)),
            (Ok(_), Some(_)) => Err(Error::invalid_argument(format!("header {name} is repeated"))),
            (Err(_), _) => Err(Error::invalid_argument(format!("header {name} is not ASCII"))),
        }
    }
}

/// A body that is not read yet.
pub(super) struct Payload(Body, CallMemory);

impl Payload {
    /// Returns whether the request has declared that it has no body.
    pub fn is_empty(&self) -> bool {
        self.0.size_hint().exact() == Some(0)
    }

    /// Reads the body, which errors call `name`. Memory grows with the bytes that arrive, not with
    /// the declared length.
    pub async fn read_bytes(mut self, name: &str, limit_bytes: usize) -> Result<Bytes> {
        let mut bytes = BytesMut::new();
        loop {
            let size_bytes = self.0.size_hint().lower().saturating_add(bytes.len() as u64);
            if size_bytes > limit_bytes as u64 {
                return Err(Error::too_large(format!(
                    "{name} has at least {size_bytes} bytes; the limit is {limit_bytes}"
                )));
            }
            let Some(frame) = self.0.frame().await else { return Ok(bytes.freeze()) };
            if let Some(data) = frame.map_err(recover_error)?.data_ref() {
                self.1.admit_body_bytes(data.len())?;
                bytes.extend_from_slice(data);
            }
        }
    }

    /// Reads a JSON body, whatever its `Content-Type`: `curl -d` sends that of a form.
    pub async fn read_json<T: DeserializeOwned>(self, limit_bytes: usize) -> Result<T> {
        let bytes = self.read_bytes("JSON body", limit_bytes).await?;
        contain_panic("JSON body", || parse_json(&bytes))
    }

    /// Fails if there is a body, which could hold a condition that would be ignored.
    pub async fn reject_content(self) -> Result<()> {
        let result = self.read_bytes("body", 0).await;
        result.map(drop).map_err(|_| Error::invalid_argument("request has a body; expected none"))
    }
}

fn parse_json<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    let create_error = |cause: &dyn std::fmt::Display| {
        Error::invalid_argument(format!("JSON body is invalid: {:.400}", cause.to_string()))
    };
    let text = bytes.strip_prefix(BYTE_ORDER_MARK).unwrap_or(bytes);
    // Serde would read an array as the fields of a struct, in order.
    if !text.trim_ascii_start().starts_with(b"{") {
        return Err(create_error(&"expected an object"));
    }
    let mut deserializer = serde_json::Deserializer::from_slice(text);
    let value = serde_path_to_error::deserialize(&mut deserializer);
    let value = value.map_err(|error| create_error(&error))?;
    deserializer.end().map_err(|error| create_error(&error))?;
    Ok(value)
}

/// Returns the error of the [`RequestBody`](crate::body::RequestBody) that axum has wrapped.
fn recover_error(error: axum::Error) -> Error {
    match error.into_inner().downcast::<Error>() {
        Ok(error) => *error,
        Err(error) => Error::invalid_argument(format!("request body is incomplete: {error}")),
    }
}
