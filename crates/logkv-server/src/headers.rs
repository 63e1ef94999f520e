//! The request headers that change a request's meaning.

use std::ops::RangeInclusive;
use std::time::Duration;

use http::header::{IF_MATCH, IF_NONE_MATCH};
use http::{HeaderMap, HeaderName};
use logkv_protocol::{Error, HEARTBEAT_HEADER, Result};

pub(crate) const IDEMPOTENCY_KEY: HeaderName = HeaderName::from_static("idempotency-key");
pub(crate) const CONSOLE: HeaderName = HeaderName::from_static("logkv-console");
pub(crate) const LAST_EVENT_ID: HeaderName = HeaderName::from_static("last-event-id");
pub(crate) const TRACEPARENT: HeaderName = HeaderName::from_static("traceparent");
pub(crate) const SERVER_TIMING: HeaderName = HeaderName::from_static("server-timing");

const HEARTBEAT_INTERVALS_MS: RangeInclusive<u64> = 500..=60_000;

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

pub(crate) fn parse_heartbeat_interval(headers: &HeaderMap) -> Result<Option<Duration>> {
    let Some(value) = headers.get(HEARTBEAT_HEADER) else { return Ok(None) };
    match value.to_str().ok().and_then(|text| text.parse().ok()) {
        Some(interval_ms) if HEARTBEAT_INTERVALS_MS.contains(&interval_ms) => {
            Ok(Some(Duration::from_millis(interval_ms)))
        }
        _ => Err(Error::invalid_argument(format!(
            "header {HEARTBEAT_HEADER} is {:.80}; expected an integer in {HEARTBEAT_INTERVALS_MS:?}",
            format!("{value:?}")
        ))),
    }
}

/// Returns `name` as users write it, such as `Content-Range`.
fn capitalize_name(name: &HeaderName) -> String {
    let words = name.as_str().split_inclusive('-');
    words.map(|word| word[..1].to_ascii_uppercase() + &word[1..]).collect()
}
