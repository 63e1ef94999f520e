//! What the handlers of both interfaces share.

use http::header::AUTHORIZATION;
use http::{Extensions, HeaderMap};
use logkv_compute::{Node, Session};
use logkv_protocol::{Error, ErrorCode, Result};
use logkv_runtime::Environment;
use tokio_util::sync::CancellationToken;

use crate::connections::{AnonymousConnection, ConnectionLimitExceeded};

pub(crate) struct Context {
    pub node: Node,
    pub shutdown: CancellationToken,
}

impl Context {
    pub fn new(node: Node, shutdown: CancellationToken) -> Self {
        Self { node, shutdown }
    }

    pub fn get_environment(&self) -> &Environment {
        self.node.get_environment()
    }

    pub fn is_ready(&self) -> bool {
        self.node.is_ready() && !self.shutdown.is_cancelled()
    }

    /// Admits and authenticates a request, before any of its body is read.
    pub fn open_session(&self, headers: &HeaderMap, extensions: &Extensions) -> Result<Session> {
        if let Some(ConnectionLimitExceeded(limit)) = extensions.get() {
            return Err(Error::unavailable(format!(
                "the node has reached its limit of {limit} connections; use another node"
            )));
        }
        let token = find_bearer_token(headers).ok_or_else(|| {
            let message = "the request has no header Authorization: Bearer TOKEN";
            Error::new(ErrorCode::Unauthenticated, message)
        })?;
        let session = self.node.open_session(token)?;
        extensions.get().into_iter().for_each(AnonymousConnection::unregister_connection);
        Ok(session)
    }
}

fn find_bearer_token(headers: &HeaderMap) -> Option<&str> {
    let (scheme, token) = headers.get(AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
    scheme.eq_ignore_ascii_case("bearer").then(|| token.trim())
}
