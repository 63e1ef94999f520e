//! Requests that have passed through a proxy, which may have sent them to another node before.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};

use http::header::HOST;
use http::uri::Authority;
use http::{HeaderName, Request};
use logkv_protocol::{Error, ErrorCode};

/// The addresses that `localhost` resolves to.
const LOCALHOST_ADDRESSES: [IpAddr; 2] =
    [IpAddr::V4(Ipv4Addr::LOCALHOST), IpAddr::V6(Ipv6Addr::LOCALHOST)];

/// The values of `Host` with which a caller reaches a node without a proxy.
pub(crate) struct NodeAddresses(Vec<String>);

impl NodeAddresses {
    /// `listener_address` is the node's bound address.
    pub fn new(listener_address: &str, advertised_address: Option<String>) -> Self {
        let mut addresses = vec![listener_address.to_owned()];
        match listener_address.parse::<SocketAddr>() {
            // A loopback name with this port may be that of a proxy on another host.
            Ok(address) if address.ip().is_unspecified() => {
                addresses = Vec::from_iter(advertised_address)
            }
            Ok(address) if LOCALHOST_ADDRESSES.contains(&address.ip()) => {
                addresses.push(format!("localhost:{}", address.port()));
            }
            // Another name for a loopback address is that of a proxy.
            Ok(address) if address.ip().is_loopback() => {}
            _ => addresses.extend(advertised_address),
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn host_that_several_nodes_could_share_is_that_of_a_proxy() {
        for (listener_address, host, is_proxied) in [
            ("127.0.0.1:7480", "localhost:7480", false),
            ("[::1]:7480", "localhost:7480", false),
            ("127.0.0.2:7480", "127.0.0.2:7480", false),
            ("127.0.0.2:7480", "localhost:7480", true),
            ("127.0.0.2:7480", "node:7480", true),
            ("0.0.0.0:7480", "node:7480", false),
            ("0.0.0.0:7480", "localhost:7480", true),
            ("0.0.0.0:7480", "127.0.0.1:7480", true),
            ("0.0.0.0:7480", "0.0.0.0:7480", true),
            ("[::]:7480", "[::1]:7480", true),
            ("192.0.2.1:7480", "192.0.2.1:7480", false),
            ("192.0.2.1:7480", "node:7480", false),
        ] {
            let addresses = NodeAddresses::new(listener_address, Some("node:7480".into()));
            let request = Request::builder().header(HOST, host).body(()).unwrap();
            assert_eq!(
                addresses.is_from_proxy(&request),
                is_proxied,
                "{host} at {listener_address}"
            );
        }
    }
}
