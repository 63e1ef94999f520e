//! Requests that have passed through a proxy, which may have sent them to another node before.

use std::net::SocketAddr;

use http::header::HOST;
use http::uri::Authority;
use http::{HeaderName, Request};
use logkv_protocol::{Error, ErrorCode};

/// The values of `Host` with which a caller reaches a node without a proxy.
pub(crate) struct NodeAddresses(Vec<String>);

impl NodeAddresses {
    /// `listener_address` is the node's bound address.
    pub fn new(listener_address: &str, advertised_address: Option<String>) -> Self {
        let mut addresses = vec![listener_address.to_owned()];
        let bound_address = listener_address.parse::<SocketAddr>().ok();
        let (ip, port) = bound_address.map(|address| (address.ip(), address.port())).unzip();
        let hosts: &[&str] = match ip {
            Some(ip) if ip.is_unspecified() => &["localhost", "127.0.0.1", "[::1]"],
            Some(ip) if ip.is_loopback() => &["localhost"],
            _ => &[],
        };
        addresses.extend(hosts.iter().filter_map(|host| Some(format!("{host}:{}", port?))));
        // Another name for a loopback address is that of a proxy.
        if !ip.is_some_and(|ip| ip.is_loopback()) {
            addresses.extend(advertised_address);
        }
        Self(addresses)
    }

    /// Returns whether `request` has a proxy's header, or names another host or port.
    pub fn is_from_proxy<B>(&self, request: &Request<B>) -> bool {
        let is_proxy_header = |name: &HeaderName| {
            matches!(name.as_str(), "forwarded" | "via" | "x-real-ip")
                || ["x-forwarded-", "x-envoy-"].iter().any(|start| name.as_str().starts_with(start))
        };
        let (headers, authority) = (request.headers(), request.uri().authority());
        let host = authority.map(Authority::as_str).or_else(|| headers.get(HOST)?.to_str().ok());
        let is_own = |host: &str| self.0.iter().any(|address| address.eq_ignore_ascii_case(host));
        !host.is_some_and(is_own) || headers.keys().any(is_proxy_header)
    }
}

/// Returns the error for a proxied request that changes something, and that this node has failed with
/// `error`. A refusal that the sequencer has not made for the request ID says nothing of an earlier attempt.
pub(crate) fn convert_proxied_error(mut error: Error) -> Error {
    let is_refusal = matches!(error.get_code(), ErrorCode::Unavailable | ErrorCode::Throttled);
    if is_refusal && error.request_id.is_none() {
        error.message = format!(
            "this node did not apply the request ({error}), but the proxy may have sent it to another \
             node before; retry it with the same request ID"
        );
        error.set_code(ErrorCode::OutcomeUnknown);
    }
    error
}
