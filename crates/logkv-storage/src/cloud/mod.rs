//! S3, Google Cloud Storage and Azure Blob Storage, through `object_store`.

mod azure;
mod connector;
mod credentials;
mod errors;
mod google;
mod location;
mod observations;
mod resolver;
mod s3;
mod settings;
mod stores;
mod transport;
mod uploads;

use std::collections::BTreeSet;
use std::future::ready;
use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};
use std::time::SystemTime;

use async_trait::async_trait;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use object_store::list::{PaginatedListOptions, PaginatedListResult};
use object_store::path::Path;
use object_store::{GetOptions, ObjectMeta, ObjectStoreExt, collect_bytes};
use tokio::runtime::Handle;

use self::errors::{classify_error, has_status, is_already_deleted};
use self::location::Location;
use self::observations::BucketObservations;
use self::s3::DIRECTORY_BUCKET_SUFFIX;
use self::settings::BucketUrl;
pub use self::settings::{Cloud, CloudSettings, SettingsError};
use self::stores::{Store, Stores};
use self::uploads::Checksums;
use crate::bucket::NEEDS_NEW_CONNECTION;
use crate::progress::TransferProgress;
use crate::{Bucket, BucketError, ObjectInfo};

/// The most keys in one page of `ListObjectsV2`.
const MAX_LIST_PAGE_KEYS: usize = 1000;
const RANGE_NOT_SATISFIABLE: u16 = 416;

/// A store's root in a bucket or a container.
pub struct CloudBucket {
    stores: Stores,
    /// Set once the server has rejected a damaged upload with them.
    verified_checksums: OnceLock<Checksums>,
    observations: Arc<BucketObservations>,
    runtime: Handle,
    location: Location,
    /// Only a zonal bucket has it. See [`Bucket::get_store_location`].
    store_location: Option<String>,
}

impl CloudBucket {
    /// Opens `SCHEME://BUCKET[/ROOT]` with `settings`, which must be for that scheme's cloud.
    pub fn new(
        url: &str,
        settings: impl Into<CloudSettings>,
        runtime: Handle,
    ) -> Result<Self, BucketError> {
        let parsed_url = BucketUrl::parse(url)?;
        if parsed_url.bucket_name.ends_with(DIRECTORY_BUCKET_SUFFIX) {
            return Err(BucketError::Refused(format!(
                "bucket URL {url:?} names a directory bucket, whose listings are not sorted"
            )));
        }
        let location = Location {
            url: parsed_url,
            settings: settings.into(),
            named_endpoints: Arc::default(),
        };
        Self::open_location(location, runtime)
    }

    /// Like [`Self::new`], but accepts a directory bucket.
    fn open_location(location: Location, runtime: Handle) -> Result<Self, BucketError> {
        let Location { url, settings, .. } = &location;
        assert_eq!(url.cloud, settings.get_cloud(), "settings must be for the cloud of their URL");
        let observations = Arc::default();
        Ok(Self {
            stores: Stores::open(settings.clone(), &url.bucket_name, &observations, &runtime)?,
            verified_checksums: OnceLock::new(),
            observations,
            runtime,
            location,
            store_location: None,
        })
    }

    fn get_cloud(&self) -> Cloud {
        self.location.url.cloud
    }

    /// Returns a prefix that is empty, or ends with `/`.
    fn get_root(&self) -> &str {
        &self.location.url.root
    }

    fn get_path(&self, name: &str) -> Path {
        Path::parse(format!("{}{name}", self.get_root())).expect("object names must be valid paths")
    }

    fn describe_object(&self, meta: ObjectMeta) -> ObjectInfo {
        let path = meta.location.as_ref();
        ObjectInfo {
            name: path.strip_prefix(self.get_root()).unwrap_or(path).to_owned(),
            size_bytes: meta.size,
            last_modified: meta.last_modified.into(),
        }
    }

    /// Runs a request on the transfer runtime, so that copying bodies delays no other task.
    async fn run_request<T: Send + 'static, F>(
        &self,
        name: &str,
        request: impl FnOnce(Arc<dyn Store>) -> F,
    ) -> Result<T, BucketError>
    where
        F: Future<Output = object_store::Result<T>> + Send + 'static,
    {
        let is_retry = NEEDS_NEW_CONNECTION.try_get().unwrap_or(false);
        let store = if is_retry { &self.stores.unpooled } else { &self.stores.pooled };
        let (request, response) = futures::FutureExt::remote_handle(request(store.clone()));
        self.runtime.spawn(request);
        response.await.map_err(|error| classify_error(self.get_cloud(), name, &error))
    }
}

#[async_trait]
impl Bucket for CloudBucket {
    fn get_response_time(&self) -> Option<SystemTime> {
        self.observations.get_response_time()
    }

    fn is_versioned(&self) -> bool {
        self.observations.is_versioned.load(Relaxed)
    }

    fn get_location(&self) -> String {
        self.location.format_location()
    }

    fn get_store_location(&self) -> Option<String> {
        self.store_location.clone()
    }

    fn open_zonal_bucket(&self, url: &str) -> Result<Arc<dyn Bucket>, BucketError> {
        Ok(Arc::new(self.open_sibling(url)?))
    }

    fn skip_checksum_test(&self) {
        self.verified_checksums.get_or_init(|| Checksums::WithMd5);
    }

    async fn create(&self, name: &str, payload: Bytes) -> Result<(), BucketError> {
        let upload = self.upload_object(name, payload);
        // With the ID `null`, only a deletion shows whether versioning is off or suspended.
        let has_version = upload.await?.version.is_some_and(|version| version != "null");
        // The other clouds' versions leave no delete markers.
        let is_versioned = has_version && self.get_cloud() == Cloud::S3;
        self.observations.is_versioned.fetch_or(is_versioned, Relaxed);
        Ok(())
    }

    async fn get(&self, name: &str, range: Option<Range<u64>>) -> Result<Bytes, BucketError> {
        let path = self.get_path(name);
        if range.as_ref().is_some_and(Range::is_empty) {
            return self.head(name).await.map(|_| Bytes::new());
        }
        let options = GetOptions { range: range.map(Into::into), ..<_>::default() };
        let progress = TransferProgress::get_current();
        self.run_request(name, |store| async move {
            match store.get_opts(&path, options).await {
                // The range starts at or after the object's end.
                Err(error) if has_status(&error, RANGE_NOT_SATISFIABLE) => Ok(Bytes::new()),
                response => {
                    let response = response?;
                    let size_bytes = response.range.end - response.range.start;
                    let chunks = response
                        .into_stream()
                        .inspect_ok(|chunk| progress.record_bytes(chunk.len()));
                    collect_bytes(chunks, Some(size_bytes)).await
                }
            }
        })
        .await
    }

    async fn head(&self, name: &str) -> Result<ObjectInfo, BucketError> {
        let path = self.get_path(name);
        let meta = self.run_request(name, |store| async move {
            match store.head(&path).await {
                // The response has no body, and so no error code.
                Err(object_store::Error::NotFound { .. }) => Ok(None),
                response => response.map(Some),
            }
        });
        Ok(self.describe_object(meta.await?.ok_or_else(|| BucketError::NotFound(name.into()))?))
    }

    async fn find_deletion_time(&self, name: &str) -> Result<Option<SystemTime>, BucketError> {
        match self.get_cloud() {
            Cloud::S3 => self.list_deletion_time(name).await,
            Cloud::Google | Cloud::Azure => Ok(None),
        }
    }

    async fn list(
        &self,
        prefix: &str,
        start_after: &str,
        limit: usize,
    ) -> Result<Vec<ObjectInfo>, BucketError> {
        let full_prefix = format!("{}{prefix}", self.get_root());
        // The listing starts after the prefix's directory marker. Without `start-after`, MinIO answers a
        // request for one key with that marker alone, as the last page. A zonal bucket may refuse the parameter.
        let offset = match start_after {
            "" => (full_prefix.ends_with('/') && self.store_location.is_none())
                .then(|| full_prefix.clone()),
            _ => Some(format!("{}{start_after}", self.get_root())),
        };
        let mut options = PaginatedListOptions { offset, ..<_>::default() };
        let (mut objects, mut page_tokens, mut last_names) =
            (Vec::new(), BTreeSet::new(), BTreeSet::new());
        // Azure counts the object at the offset, which `object_store` then removes.
        let extra_key_count = usize::from(self.get_cloud() == Cloud::Azure);
        // S3 may return a short or empty page that is not the last.
        loop {
            options.max_keys =
                Some((limit - objects.len()).min(MAX_LIST_PAGE_KEYS) + extra_key_count);
            let (full_prefix, page_options) = (full_prefix.clone(), options.clone());
            let page = self.run_request(prefix, |store| async move {
                store.list_paginated(Some(&full_prefix), page_options).await
            });
            let PaginatedListResult { result, page_token, .. } = page.await?;
            let last_name = result.objects.last().map(|meta| meta.location.to_string());
            objects.extend(result.objects.into_iter().map(|meta| self.describe_object(meta)));
            let Some(page_token) = page_token.filter(|_| objects.len() < limit) else {
                objects.truncate(limit);
                return Ok(objects);
            };
            // A listing does not time out while its pages have objects.
            TransferProgress::get_current().record_bytes(last_name.as_ref().map_or(0, String::len));
            if !page_tokens.insert(page_token.clone())
                || last_name.is_some_and(|name| !last_names.insert(name))
            {
                let message = format!(
                    "the listing of {prefix} repeats a page, with the continuation token {page_token:?}"
                );
                return Err(BucketError::Refused(message));
            }
            options.page_token = Some(page_token);
        }
    }

    async fn delete(&self, names: &[String]) -> Result<(), BucketError> {
        let paths: Vec<_> = names.iter().map(|name| Ok(self.get_path(name))).collect();
        self.run_request(names.first().map_or("", String::as_str), |store| async move {
            // The stream has a result per key, so a partial failure is an error.
            let results = store.delete_stream(futures::stream::iter(paths).boxed());
            let results =
                results.filter(|result| ready(!result.as_ref().is_err_and(is_already_deleted)));
            results.try_collect::<Vec<_>>().await.map(drop)
        })
        .await
    }
}
