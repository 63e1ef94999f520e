//! The HTTP client of a bucket. It checks the body of each listing, and closes a connection after a server error.
//!
//! S3 can answer 200 with an error document, and `object_store` parses any well-formed XML as an empty
//! listing, which would pass for the end of the log.
//!
//! `object_store` also fails a whole listing for a key such as `a//b`, and reports the directory marker
//! `a/` as `a`. logkv writes no such key, so their entries are removed.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Instant;

use async_trait::async_trait;
use bytes::Bytes;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse,
    HttpResponseBody, HttpService,
};
use object_store::path::Path;
use object_store::{ClientConfigKey, ClientOptions, HeaderValue};

use super::azure::AzureSigner;
use super::observations::BucketObservations;
use super::s3::{S3Signer, detect_delete_marker, is_deletion};
use super::transport::{create_client, is_enabled, send_request};
use super::uploads::apply_upload_changes;

/// The query parameter that makes a request a listing, and the names of its response's elements.
struct ListingFormat {
    parameter: &'static str,
    root: &'static str,
    entry: &'static str,
    key: &'static str,
}

/// That of S3 and Google, and that of Azure.
const LISTING_FORMATS: [ListingFormat; 2] = [
    ListingFormat {
        parameter: "list-type=2",
        root: "ListBucketResult",
        entry: "Contents",
        key: "Key",
    },
    ListingFormat {
        parameter: "comp=list",
        root: "EnumerationResults",
        entry: "Blob",
        key: "Name",
    },
];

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

/// Replaces the signature of a request that has changed since `object_store` signed it.
#[derive(Clone, Debug)]
pub(super) enum Signer {
    S3(S3Signer),
    Azure(AzureSigner),
    /// A bearer token does not depend on its request.
    None,
}

/// Connects the bucket's own requests.
#[derive(Debug)]
pub(super) struct BucketConnector {
    pub signer: Signer,
    pub observations: Arc<BucketObservations>,
}

impl HttpConnector for BucketConnector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let client = create_checked_client(options, true, self.observations.clone())?;
        Ok(HttpClient::new(SigningClient { client, signer: self.signer.clone() }))
    }
}

#[derive(Debug)]
struct SigningClient {
    client: HttpClient,
    signer: Signer,
}

#[async_trait]
impl HttpService for SigningClient {
    async fn call(&self, mut request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let is_changed = apply_upload_changes(&mut request);
        match &self.signer {
            Signer::S3(signer) => signer.execute_request(&self.client, request, is_changed).await,
            Signer::Azure(signer) if is_changed => {
                let outcome = signer.replace_signature(&mut request).await;
                outcome.map_err(|error| HttpError::new(HttpErrorKind::Request, error))?;
                self.client.execute(request).await
            }
            Signer::Azure(_) | Signer::None => self.client.execute(request).await,
        }
    }
}

fn create_checked_client(
    options: &ClientOptions,
    uses_proxy: bool,
    observations: Arc<BucketObservations>,
) -> object_store::Result<HttpClient> {
    let client = create_client(options, uses_proxy)
        .map_err(|source| object_store::Error::Generic { store: "HTTP", source })?;
    Ok(HttpClient::new(CheckedClient { client, has_failed_connection: false.into(), observations }))
}

#[derive(Debug)]
struct CheckedClient {
    client: reqwest::Client,
    /// `reqwest` cannot remove a connection from its pool. But the next request takes the one that was
    /// used last, and so can close it.
    has_failed_connection: AtomicBool,
    observations: Arc<BucketObservations>,
}

#[async_trait]
impl HttpService for CheckedClient {
    async fn call(&self, mut request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let query = request.uri().query().unwrap_or_default();
        let listing_format = LISTING_FORMATS.iter().find(|format| query.contains(format.parameter));
        let is_deletion = is_deletion(&request);
        if self.has_failed_connection.swap(false, Relaxed) {
            request.headers_mut().insert("connection", HeaderValue::from_static("close"));
        }
        #[allow(
            clippy::disallowed_methods,
            reason = "the simulator does not run the cloud clients"
        )]
        let start = Instant::now();
        let response = send_request(&self.client, request).await?;
        self.observations.record_response(start, &response);
        self.has_failed_connection.fetch_or(response.status().is_server_error(), Relaxed);
        if is_deletion {
            return detect_delete_marker(response, &self.observations.is_versioned).await;
        }
        let Some(format) = listing_format.filter(|_| response.status().is_success()) else {
            return Ok(response);
        };
        let (head, body) = response.into_parts();
        let body = read_document(body, format.root).await?;
        let body = remove_foreign_entries(&String::from_utf8_lossy(&body), format);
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
fn remove_foreign_entries(listing: &str, format: &ListingFormat) -> String {
    // S3 writes a control character as a character reference.
    let is_path =
        |key: &str| !key.contains("&#x") && Path::parse(key).is_ok_and(|path| path.as_ref() == key);
    let create_tags = |name| (format!("<{name}>"), format!("</{name}>"));
    let ((entry_start, entry_end), (key_start, key_end)) =
        (create_tags(format.entry), create_tags(format.key));
    let parts = listing.split_inclusive(&entry_end).map(|part| {
        let (before, entry) = part.split_once(&entry_start).unwrap_or((part, ""));
        match entry.split_once(&key_start).and_then(|(_, rest)| rest.split_once(&key_end)) {
            Some((key, _)) if !is_path(key) => before,
            _ => part,
        }
    });
    parts.collect()
}
