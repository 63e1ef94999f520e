//! `ListObjectVersions`, for which `object_store` has no call. It is sent as a changed `ListObjectsV2`.

use std::sync::Arc;
use std::time::SystemTime;

use bytes::Bytes;
use object_store::client::{HttpError, HttpRequest, HttpResponse};
use object_store::list::PaginatedListOptions;
use parking_lot::Mutex;

use crate::BucketError;
use crate::cloud::CloudBucket;
use crate::cloud::connector::read_document;
use crate::cloud::errors::get_xml_element;
use crate::cloud::stores::Store;

const EMPTY_LISTING: &str = "<ListBucketResult></ListBucketResult>";

/// A request extension that turns a listing into one of versions, and receives the response's body.
#[derive(Clone, Default)]
pub(super) struct VersionListing(Arc<Mutex<Bytes>>);

impl VersionListing {
    /// Changes the query of `request` if that has the extension. It then needs a new signature.
    pub(super) fn apply_to_request(request: &mut HttpRequest) -> Option<Self> {
        let listing = request.extensions_mut().remove::<Self>()?;
        let uri = request.uri().to_string().replacen("?list-type=2", "?versions=", 1);
        *request.uri_mut() = uri.parse().expect("the replaced parameter keeps the URI valid");
        Some(listing)
    }

    /// Keeps the body of a successful `response`, and returns one that `object_store` can parse.
    pub(super) async fn take_body(self, response: HttpResponse) -> Result<HttpResponse, HttpError> {
        if !response.status().is_success() {
            return Ok(response);
        }
        let body = read_document(response.into_body(), "ListVersionsResult").await?;
        *self.0.lock() = body;
        Ok(HttpResponse::new(Bytes::from_static(EMPTY_LISTING.as_bytes()).into()))
    }
}

impl CloudBucket {
    /// See [`crate::Bucket::find_deletion_time`]. The first page has the newest versions of `name`.
    pub(in crate::cloud) async fn list_deletion_time(
        &self,
        name: &str,
    ) -> Result<Option<SystemTime>, BucketError> {
        let (prefix, listing) = (format!("{}{name}", self.get_root()), VersionListing::default());
        let mut options = PaginatedListOptions::default();
        options.extensions.insert(listing.clone());
        let send_request = |store: Arc<dyn Store>| async move {
            store.list_paginated(Some(&prefix), options).await
        };
        self.run_request(name, send_request).await?;
        let body = listing.0.lock().clone();
        Ok(parse_deletion_time(&String::from_utf8_lossy(&body), name))
    }
}

/// Returns the time of the newest delete marker in `body` whose key ends with `name`.
fn parse_deletion_time(body: &str, name: &str) -> Option<SystemTime> {
    let markers = body.split("<DeleteMarker>").skip(1);
    let markers = markers.filter(|marker| get_xml_element(marker, "Key").ends_with(name));
    let times = markers.map(|marker| get_xml_element(marker, "LastModified"));
    times.filter_map(|time| humantime::parse_rfc3339(time).ok()).max()
}
