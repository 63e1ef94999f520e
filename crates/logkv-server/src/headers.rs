//! The request headers that change a request's meaning, and those that reveal a proxy.

use http::header::{ACCEPT_ENCODING, HOST, IF_MATCH, IF_NONE_MATCH, USER_AGENT};
use http::uri::Authority;
use http::{HeaderMap, HeaderName, Request, Version};
use logkv_protocol::{Error, Result};
use logkv_runtime::is_loopback_address;

pub(crate) const IDEMPOTENCY_KEY: HeaderName = HeaderName::from_static("idempotency-key");
pub(crate) const LAST_EVENT_ID: HeaderName = HeaderName::from_static("last-event-id");

/// What a request addresses, which decides the headers that take effect.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Resource {
    /// A key or a transaction, whose handlers examine the preconditions themselves.
    Keys,
    Watch,
    OtherRoute,
    GrpcMethod,
}

/// Fails if a header asks for something that `resource` does not do.
pub(crate) fn reject_unsupported_headers(headers: &HeaderMap, resource: Resource) -> Result<()> {
    for (name, value) in headers {
        let has_value = |expected: &str| value.as_bytes().eq_ignore_ascii_case(expected.as_bytes());
        let remedy = match name.as_str() {
            "content-range" | "range" | "if-range" | "upload-offset" | "x-update-range" => {
                "a value is read and written whole"
            }
            "content-encoding" if has_value("identity") => continue,
            "transfer-encoding" if has_value("chunked") => continue,
            "content-transfer-encoding" if has_value("binary") => continue,
            "content-encoding" | "transfer-encoding" | "content-transfer-encoding" => {
                "send the body without that encoding"
            }
            "content-md5" | "content-digest" | "repr-digest" | "digest" => {
                "the node does not verify digests"
            }
            "if-modified-since" | "if-unmodified-since" | "if" => "a condition names a key's txid",
            "x-http-method-override" | "x-http-method" | "x-method-override" => {
                "send the request with that method"
            }
            _ if resource != Resource::Keys && (name == IF_MATCH || name == IF_NONE_MATCH) => {
                "it applies only to the URL of a key, and a transaction has conditions"
            }
            _ if resource != Resource::Watch && name == LAST_EVENT_ID => "use the parameter after",
            _ if resource == Resource::GrpcMethod && name == IDEMPOTENCY_KEY => {
                "use the field request_id"
            }
            _ => continue,
        };
        let (name, value) = (capitalize_name(name), format!("{value:?}"));
        let message = format!("header {name}: {value:.80} is not supported here; {remedy}");
        return Err(Error::invalid_argument(message));
    }
    Ok(())
}

/// Returns `name` as users write it, such as `Content-Range`.
fn capitalize_name(name: &HeaderName) -> String {
    let words = name.as_str().split_inclusive('-');
    words.map(|word| word[..1].to_ascii_uppercase() + &word[1..]).collect()
}

/// Returns whether `request`, which arrived on loopback, shows that it has passed through a proxy.
pub(crate) fn is_from_proxy<B>(request: &Request<B>) -> bool {
    let is_proxy_header = |name: &HeaderName| {
        matches!(name.as_str(), "forwarded" | "via" | "x-real-ip")
            || ["x-forwarded-", "x-envoy-"].iter().any(|prefix| name.as_str().starts_with(prefix))
    };
    // nginx adds no header, but names its upstream group or, with `$host`, omits the port. A script that
    // writes HTTP/1.1 itself may send any `Host`, and is told from a library by the headers that it lacks.
    let names_other_server = || {
        let (headers, authority) = (request.headers(), request.uri().authority());
        let is_from_library =
            || [USER_AGENT, ACCEPT_ENCODING].iter().any(|name| headers.contains_key(name));
        match authority.map(Authority::as_str).or_else(|| headers.get(HOST)?.to_str().ok()) {
            Some(host) if is_loopback_address(host) => !host.contains(':') && is_from_library(),
            Some(_) => request.version() != Version::HTTP_11 || is_from_library(),
            None => false,
        }
    };
    request.headers().keys().any(is_proxy_header) || names_other_server()
}
