//! What the handlers of both interfaces share.

use std::fmt::Write;
use std::pin::Pin;
use std::sync::Arc;

use axum::response::Response;
use http::header::AUTHORIZATION;
use http::{Extensions, HeaderMap, HeaderValue, Request};
use logkv_compute::{Node, Session};
use logkv_protocol::{Error, ErrorCode, Result};
use logkv_runtime::Environment;
use tokio_util::sync::CancellationToken;

use crate::connections::ConnectionState;
use crate::headers::CONSOLE;
use crate::headers::SERVER_TIMING;
use crate::proxies::NodeAddresses;
use crate::telemetry::CallCounters;

pub(crate) struct Context {
    pub node: Node,
    pub shutdown: CancellationToken,
    pub listens_on_loopback: bool,
    pub addresses: NodeAddresses,
    pub call_counters: CallCounters,
}

impl Context {
    pub fn get_environment(&self) -> &Environment {
        self.node.get_environment()
    }

    pub fn is_ready(&self) -> bool {
        self.node.is_ready() && !self.shutdown.is_cancelled()
    }

    /// Runs `call`, and adds its stages to its response.
    pub async fn time_call(
        &self,
        operation: &str,
        traceparent: Option<HeaderValue>,
        call: Pin<&mut impl Future<Output = Response>>,
    ) -> Response {
        let traceparent = traceparent.as_ref().and_then(|value| value.to_str().ok());
        let (mut response, timing) = self.node.time_request(operation, traceparent, call).await;
        let mut text = String::with_capacity(64);
        write!(text, "{timing}").expect("a String accepts every write");
        let mut value = HeaderValue::from_str(&text).expect("the stages are ASCII");
        // It would otherwise evict the constant headers from HTTP/2's compression table.
        value.set_sensitive(true);
        response.headers_mut().insert(SERVER_TIMING, value);
        response
    }

    /// Authenticates and admits a request, before any of its body is read.
    pub fn open_session<B>(
        &self,
        request: &Request<B>,
    ) -> impl Future<Output = Result<Arc<Session>>> {
        let is_proxied = self.addresses.is_from_proxy(request);
        self.authenticate_request(request.headers(), request.extensions(), is_proxied)
    }

    async fn authenticate_request(
        &self,
        headers: &HeaderMap,
        extensions: &Extensions,
        is_proxied: bool,
    ) -> Result<Arc<Session>> {
        if headers.get_all(AUTHORIZATION).iter().nth(1).is_some() {
            return Err(Error::invalid_argument("header Authorization is repeated"));
        }
        let token = find_bearer_token(headers).ok_or_else(|| {
            let message = "the request has no header Authorization: Bearer TOKEN";
            Error::new(ErrorCode::Unauthenticated, message)
        })?;
        let connection = extensions.get::<Arc<ConnectionState>>().expect("every request has it");
        let is_from_console = headers.contains_key(CONSOLE);
        if let Some(session) = connection.find_session(token)
            && (session.is_proxied, session.is_from_console) == (is_proxied, is_from_console)
        {
            return session.admit_call().map(|()| session);
        }
        let mut session = Box::pin(self.node.authenticate_token(token)).await?;
        (session.is_proxied, session.is_from_console) = (is_proxied, is_from_console);
        session.may_be_proxied = session.is_proxied || !self.listens_on_loopback;
        connection.add_session(token, session)
    }
}

fn find_bearer_token(headers: &HeaderMap) -> Option<&str> {
    let (scheme, token) = headers.get(AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
    scheme.eq_ignore_ascii_case("bearer").then(|| token.trim())
}
