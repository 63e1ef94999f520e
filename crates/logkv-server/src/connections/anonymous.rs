//! Bounds the calls and responses that count against no tenant, such as those without a valid token.
//!
//! Each connection may hold one at any time, so that probes and scrapes work whatever others do. All
//! further ones share a budget, and reflection calls have a second one.
//! A refusal has no body, so its stream ends without the client's help.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use axum::body::Body;
use axum::response::Response;
use http::header::{CONTENT_LENGTH, CONTENT_TYPE, RETRY_AFTER};
use http::{HeaderValue, StatusCode};
use logkv_protocol::Error;
use tonic::Status;

use super::stalls::ResponseOwner;

const BUDGET_BYTES: usize = 64 << 20;
/// Covers a call's task, its stream and a small message.
const CALL_BYTES: usize = 16 << 10;
/// A reflection call also buffers responses, and then input.
const REFLECTION_CALL_BYTES: usize = 2 << 20;
/// The text of the metrics, whose number is bounded.
const METRICS_BYTES: usize = 64 << 10;
const STALL_TIMEOUT: Duration = Duration::from_secs(30);
const RETRY_DELAY: Duration = Duration::from_secs(1);

/// How a request is admitted if it turns out to count against no tenant.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Route {
    Health,
    Reflection,
    Metrics,
    /// Its status is its answer.
    Probe,
    Other,
}

impl Route {
    pub fn from_path(path: &str) -> Self {
        match path.trim_start_matches('/') {
            "livez" | "readyz" => Self::Probe,
            "metrics" => Self::Metrics,
            path if path.starts_with("grpc.health.") => Self::Health,
            path if path.starts_with("grpc.reflection.") => Self::Reflection,
            _ => Self::Other,
        }
    }

    /// Returns whether it is admitted before its handler runs, which waits for a body or takes long.
    pub fn is_admitted_early(self) -> bool {
        matches!(self, Self::Health | Self::Reflection | Self::Metrics)
    }

    /// Returns the response to a request that is not admitted early.
    pub fn create_refusal(self) -> Response {
        if self == Self::Metrics {
            return self.remove_body(Response::default());
        }
        let error = Error::throttled("too many calls without a token are open", RETRY_DELAY);
        Status::from(error).into_http()
    }

    /// Returns what replaces `response`, for which there is no capacity.
    pub fn remove_body(self, response: Response) -> Response {
        let mut response = response.map(|_| Body::empty());
        response.headers_mut().remove(CONTENT_LENGTH);
        response.headers_mut().remove(CONTENT_TYPE);
        if response.status().is_success() && self != Self::Probe {
            *response.status_mut() = StatusCode::TOO_MANY_REQUESTS;
            response.headers_mut().insert(RETRY_AFTER, HeaderValue::from(RETRY_DELAY.as_secs()));
        }
        response
    }
}

/// The used bytes of the budgets that the server's connections share.
#[derive(Default)]
pub(super) struct AnonymousBudgets {
    reflection_bytes: AtomicUsize,
    other_bytes: AtomicUsize,
}

impl AnonymousBudgets {
    fn get_used_bytes(&self, route: Route) -> &AtomicUsize {
        if route == Route::Reflection { &self.reflection_bytes } else { &self.other_bytes }
    }
}

/// One connection's access to the budgets.
pub(super) struct AnonymousAccount {
    budgets: Arc<AnonymousBudgets>,
    has_own_permit: AtomicBool,
}

impl AnonymousAccount {
    pub fn new(budgets: Arc<AnonymousBudgets>) -> Arc<Self> {
        Arc::new(Self { budgets, has_own_permit: true.into() })
    }

    /// Admits a request of `route` whose response has `body_size_bytes`.
    pub fn acquire_permit(
        self: &Arc<Self>,
        route: Route,
        body_size_bytes: usize,
    ) -> Option<Arc<dyn ResponseOwner>> {
        let size_bytes = match route {
            Route::Reflection => Some(REFLECTION_CALL_BYTES),
            _ if self.has_own_permit.swap(false, Relaxed) => None,
            Route::Metrics => Some(CALL_BYTES + METRICS_BYTES),
            _ => Some(CALL_BYTES + body_size_bytes),
        };
        let used_bytes =
            self.budgets.get_used_bytes(route).fetch_add(size_bytes.unwrap_or(0), Relaxed);
        let permit = Arc::new(AnonymousPermit { account: self.clone(), route, size_bytes });
        (size_bytes.is_none() || used_bytes < BUDGET_BYTES).then_some(permit)
    }
}

struct AnonymousPermit {
    account: Arc<AnonymousAccount>,
    route: Route,
    /// `None` for the connection's own.
    size_bytes: Option<usize>,
}

impl ResponseOwner for AnonymousPermit {
    fn should_abort(&self, duration: Duration, _: bool) -> bool {
        duration >= STALL_TIMEOUT
    }
}

impl Drop for AnonymousPermit {
    fn drop(&mut self) {
        match self.size_bytes {
            Some(size_bytes) => {
                self.account.budgets.get_used_bytes(self.route).fetch_sub(size_bytes, Relaxed);
            }
            None => self.account.has_own_permit.store(true, Relaxed),
        }
    }
}
