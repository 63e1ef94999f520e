//! Counts the bytes of responses that stay in the node's zone, and of those that leave it.

use axum::body::Body;
use axum::response::Response;
use bytes::Bytes;
use http::HeaderMap;
use http_body_util::BodyExt;
use hyper::body::Body as _;
use logkv_protocol::ZONE_HEADER;
use metrics::Counter;

pub(crate) struct ZoneTraffic {
    zone: String,
    same_zone_bytes: Counter,
    other_zone_bytes: Counter,
}

impl ZoneTraffic {
    /// `zone` is the node's, or empty.
    pub fn new(zone: &str) -> Self {
        let [same_zone_bytes, other_zone_bytes] = ["same", "other"]
            .map(|zone| metrics::counter!("logkv_server_response_bytes_total", "zone" => zone));
        Self { zone: zone.into(), same_zone_bytes, other_zone_bytes }
    }

    /// Returns the counter for a request with `headers`, if both it and the node have a zone.
    pub fn find_counter(&self, headers: &HeaderMap) -> Option<Counter> {
        let zone = headers.get(ZONE_HEADER).filter(|_| !self.zone.is_empty())?;
        let is_same = zone.as_bytes().eq_ignore_ascii_case(self.zone.as_bytes());
        Some(if is_same { &self.same_zone_bytes } else { &self.other_zone_bytes }.clone())
    }
}

/// Adds the bytes of the body of `response` to `counter`, those of a stream as they are sent.
pub(crate) fn count_response(response: Response, counter: Counter) -> Response {
    if let Some(size_bytes) = response.size_hint().exact() {
        counter.increment(size_bytes);
        return response;
    }
    response.map(|body| {
        Body::new(body.map_frame(move |frame| {
            counter.increment(frame.data_ref().map_or(0, Bytes::len) as u64);
            frame
        }))
    })
}
