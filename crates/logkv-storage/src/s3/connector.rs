//! An HTTP client that checks the body of each listing, and closes a connection after a server error.
//!
//! S3 can answer 200 with an error document, and `object_store` parses any well-formed XML as an empty
//! listing, which would pass for the end of the log.
//!
//! `object_store` also fails a whole listing for a key such as `a//b`, and reports the directory marker
//! `a/` as `a`. logkv writes no such key, so their entries are removed.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use async_trait::async_trait;
use bytes::Bytes;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse,
    HttpResponseBody, HttpService,
};
use object_store::path::Path;
use object_store::{ClientConfigKey, ClientOptions, HeaderValue};

use super::deletions::{detect_delete_marker, is_deletion};
use super::transport::{create_client, is_enabled, send_request};

/// Connects the providers of credentials.
#[derive(Debug)]
pub(super) struct CredentialsConnector;

impl HttpConnector for CredentialsConnector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        // Only the endpoints of the container and of the host allow plaintext. A proxy cannot reach them, and would
        // see their tokens. The security token service needs TLS, and may need the proxy.
        let uses_proxy = !is_enabled(options, ClientConfigKey::AllowHttp);
        create_checked_client(options, uses_proxy, Arc::default())
    }
}

/// Returns the client for the bucket's own requests, which sets `is_versioned` at a delete marker.
pub(super) fn connect_to_bucket(
    options: &ClientOptions,
    is_versioned: Arc<AtomicBool>,
) -> object_store::Result<HttpClient> {
    create_checked_client(options, true, is_versioned)
}

fn create_checked_client(
    options: &ClientOptions,
    uses_proxy: bool,
    is_versioned: Arc<AtomicBool>,
) -> object_store::Result<HttpClient> {
    let client = create_client(options, uses_proxy)
        .map_err(|source| object_store::Error::Generic { store: "S3", source })?;
    Ok(HttpClient::new(CheckedClient { client, has_failed_connection: false.into(), is_versioned }))
}

#[derive(Debug)]
struct CheckedClient {
    client: reqwest::Client,
    /// `reqwest` cannot remove a connection from its pool. But the next request takes the one that was
    /// used last, and so can close it.
    has_failed_connection: AtomicBool,
    is_versioned: Arc<AtomicBool>,
}

#[async_trait]
impl HttpService for CheckedClient {
    async fn call(&self, mut request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let is_listing = request.uri().query().is_some_and(|query| query.contains("list-type=2"));
        let is_deletion = is_deletion(&request);
        if self.has_failed_connection.swap(false, Relaxed) {
            request.headers_mut().insert("connection", HeaderValue::from_static("close"));
        }
        let response = send_request(&self.client, request).await?;
        self.has_failed_connection.fetch_or(response.status().is_server_error(), Relaxed);
        if is_deletion {
            return detect_delete_marker(response, &self.is_versioned).await;
        }
        if !is_listing || !response.status().is_success() {
            return Ok(response);
        }
        let (head, body) = response.into_parts();
        let body = read_document(body, "ListBucketResult").await?;
        let body = remove_foreign_entries(&String::from_utf8_lossy(&body));
        Ok(HttpResponse::from_parts(head, body.into()))
    }
}

/// Returns `body` if it ends with the end tag of `root_element`.
pub(super) async fn read_document(
    body: HttpResponseBody,
    root_element: &str,
) -> Result<Bytes, HttpError> {
    let body = body.bytes().await?;
    if !body.trim_ascii_end().ends_with(format!("</{root_element}>").as_bytes()) {
        let cause = io::Error::other(format!("the body is not a complete {root_element}"));
        return Err(HttpError::new(HttpErrorKind::Decode, cause));
    }
    Ok(body)
}

/// Returns `listing` without the objects whose keys are not the text of a [`Path`].
fn remove_foreign_entries(listing: &str) -> String {
    // S3 writes a control character as a character reference.
    let is_path =
        |key: &str| !key.contains("&#x") && Path::parse(key).is_ok_and(|path| path.as_ref() == key);
    let parts = listing.split_inclusive("</Contents>").map(|part| {
        let (before, entry) = part.split_once("<Contents>").unwrap_or((part, ""));
        match entry.split_once("<Key>").and_then(|(_, rest)| rest.split_once("</Key>")) {
            Some((key, _)) if !is_path(key) => before,
            _ => part,
        }
    });
    parts.collect()
}
