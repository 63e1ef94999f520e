//! The files of the web console, which are embedded in the binary.

use axum::response::{IntoResponse, Response};
use http::header::{
    CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE, REFERRER_POLICY, X_CONTENT_TYPE_OPTIONS,
};
use http::{Method, Uri};
use logkv_protocol::{Error, ErrorCode};
use rust_embed::Embed;

use super::response::create_error_response;

/// Nothing inline and nothing from another origin, so a stored key or value cannot become script.
const POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; \
    img-src 'self' data:; base-uri 'none'; form-action 'none'; frame-ancestors 'none'";

#[derive(Embed)]
#[folder = "console"]
#[include = "*.{html,js,css,svg}"]
struct ConsoleFiles;

/// Answers every request that matches no route.
pub(super) async fn get_file(method: Method, uri: Uri) -> Response {
    let name = match uri.path() {
        "/" => "index.html",
        path => path.trim_start_matches('/'),
    };
    let is_read = matches!(method, Method::GET | Method::HEAD);
    let Some(file) = ConsoleFiles::get(name).filter(|_| is_read) else {
        let message = format!("no route matches {method} {:.200}; see /openapi.json", uri.path());
        return create_error_response(&Error::new(ErrorCode::NotFound, message));
    };
    let content_type = format!("{}; charset=utf-8", file.metadata.mimetype());
    let headers = [
        (CONTENT_TYPE, content_type.as_str()),
        (CONTENT_SECURITY_POLICY, POLICY),
        (X_CONTENT_TYPE_OPTIONS, "nosniff"),
        (REFERRER_POLICY, "no-referrer"),
        (CACHE_CONTROL, "no-cache"),
    ];
    (headers, file.data).into_response()
}
