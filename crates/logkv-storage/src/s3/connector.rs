//! An HTTP client that checks the body of each listing, and closes a connection after a server error.
//!
//! S3 can answer 200 with an error document, and `object_store` parses any well-formed XML as an empty
//! listing, which would pass for the end of the log.
//!
//! `object_store` also fails a whole listing for a key such as `a//b`, and reports the directory marker
//! `a/` as `a`. logkv writes no such key, so their entries are removed.

use std::io;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use async_trait::async_trait;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
};
use object_store::path::Path;
use object_store::{ClientOptions, HeaderValue};

use super::transport::{create_client, send_request};

#[derive(Debug)]
pub(super) struct CheckedConnector;

impl HttpConnector for CheckedConnector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let client = create_client(options)
            .map_err(|source| object_store::Error::Generic { store: "S3", source })?;
        Ok(HttpClient::new(CheckedClient { client, has_failed_connection: false.into() }))
    }
}

#[derive(Debug)]
struct CheckedClient {
    client: reqwest::Client,
    /// `reqwest` cannot remove a connection from its pool. But the next request takes the one that was
    /// used last, and so can close it.
    has_failed_connection: AtomicBool,
}

#[async_trait]
impl HttpService for CheckedClient {
    async fn call(&self, mut request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let is_listing = request.uri().query().is_some_and(|query| query.contains("list-type=2"));
        if self.has_failed_connection.swap(false, Relaxed) {
            request.headers_mut().insert("connection", HeaderValue::from_static("close"));
        }
        let response = send_request(&self.client, request).await?;
        self.has_failed_connection.fetch_or(response.status().is_server_error(), Relaxed);
        if !is_listing || !response.status().is_success() {
            return Ok(response);
        }
        let (head, body) = response.into_parts();
        let body = body.bytes().await?;
        if !body.trim_ascii_end().ends_with(b"</ListBucketResult>") {
            let cause = io::Error::other("the body is not a complete ListBucketResult");
            return Err(HttpError::new(HttpErrorKind::Decode, cause));
        }
        let body = remove_foreign_entries(&String::from_utf8_lossy(&body));
        Ok(HttpResponse::from_parts(head, body.into()))
    }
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
