//! JSON responses and errors.

use axum::response::Response;
use http::header::{CONTENT_TYPE, RETRY_AFTER, WWW_AUTHENTICATE};
use http::{HeaderValue, StatusCode};
use logkv_protocol::json::{AppendJson, ErrorBody};
use logkv_protocol::{Error, ErrorCode};
use serde::Serialize;

/// The headers of an error with all additions. A map that grows rehashes its entries.
const RESPONSE_HEADER_COUNT: usize = 7;

/// Appends `value` and a line feed. JSON escapes line breaks, so it is one line.
pub(super) fn append_json_line(output: &mut Vec<u8>, value: &impl Serialize) {
    serde_json::to_writer(&mut *output, value).expect("the JSON shapes have only string keys");
    output.push(b'\n');
}

pub(super) fn create_json_response(value: &impl Serialize) -> Response {
    let mut body = Vec::with_capacity(128);
    append_json_line(&mut body, value);
    add_json_type(body)
}

/// Returns a capacity that holds Base64, and the field names of all but the smallest rows.
pub(super) fn estimate_json_size(message: &impl prost::Message) -> usize {
    message.encoded_len() * 3 / 2 + 256
}

pub(super) fn create_page_response(page: &impl AppendJson, capacity_bytes: usize) -> Response {
    let mut body = Vec::with_capacity(capacity_bytes);
    page.append_json(&mut body);
    body.push(b'\n');
    add_json_type(body)
}

fn add_json_type(body: Vec<u8>) -> Response {
    let mut response = Response::new(body.into());
    response.headers_mut().reserve(RESPONSE_HEADER_COUNT);
    response.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static("application/json"));
    response
}

pub(super) fn create_error_response(error: &Error) -> Response {
    let mut response = create_json_response(&ErrorBody::from(error));
    let code = error.get_code();
    *response.status_mut() =
        StatusCode::from_u16(code.get_http_status()).expect("every code has a valid status");
    let headers = response.headers_mut();
    match code {
        _ if code == ErrorCode::Unavailable || error.retry_after_ms.is_some() => {
            headers.insert(RETRY_AFTER, error.retry_after_ms().div_ceil(1000).max(1).into());
        }
        ErrorCode::Unauthenticated => {
            headers.insert(WWW_AUTHENTICATE, HeaderValue::from_static("Bearer"));
        }
        _ => {}
    }
    response
}
