//! Learns from the responses to deletions whether they leave delete markers.
//!
//! An upload's response does not show that. While versioning is suspended, its version ID is absent or `null`, as
//! without versioning. `object_store` does not report the markers.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use http::Method;
use object_store::client::{HttpError, HttpRequest, HttpResponse};

/// Returns whether `request` is `DeleteObject` or `DeleteObjects`.
pub fn is_deletion(request: &HttpRequest) -> bool {
    request.method() == Method::DELETE
        || request.uri().query().is_some_and(|query| query.starts_with("delete"))
}

/// Sets `is_versioned` if `response` to a deletion reports a delete marker.
pub async fn detect_delete_marker(
    response: HttpResponse,
    is_versioned: &AtomicBool,
) -> Result<HttpResponse, HttpError> {
    let (head, body) = response.into_parts();
    let body = body.bytes().await?;
    let has_marker = head.headers.get("x-amz-delete-marker").is_some_and(|value| value == "true")
        || String::from_utf8_lossy(&body).contains("<DeleteMarker>true<");
    is_versioned.fetch_or(has_marker, Relaxed);
    Ok(HttpResponse::from_parts(head, body.into()))
}
