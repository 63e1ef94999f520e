//! S3, through `object_store`.

mod connector;
mod credentials;
mod deletions;
mod errors;
mod resolver;
mod signing;
mod transport;
mod uploads;
mod variables;
mod versions;
mod zonal;

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, SystemTime};

use async_trait::async_trait;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use object_store::aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey, Checksum};
use object_store::list::{PaginatedListOptions, PaginatedListResult, PaginatedListStore};
use object_store::path::Path;
use object_store::{
    ClientConfigKey, GetOptions, ObjectMeta, ObjectStore, ObjectStoreExt, RetryConfig,
    collect_bytes,
};
use tokio::runtime::Handle;

use self::connector::CredentialsConnector;
use self::credentials::BackgroundCredentials;
use self::errors::{classify_error, has_status};
use self::signing::{BucketClock, SigningConnector};
use self::uploads::Checksums;
pub use self::variables::{S3Variables, VariableError};
use crate::bucket::NEEDS_NEW_CONNECTION;
use crate::client::LIST_TIMEOUT;
use crate::progress::TransferProgress;
use crate::{Bucket, BucketError, ObjectInfo};

/// The most keys in one page of `ListObjectsV2`.
const MAX_LIST_PAGE_KEYS: usize = 1000;
/// Ends the name of every S3 Express One Zone bucket.
const DIRECTORY_BUCKET_SUFFIX: &str = "--x-s3";
const RANGE_NOT_SATISFIABLE: u16 = 416;

/// A store's root in an S3 bucket.
pub struct S3Bucket {
    store: AmazonS3,
    /// Opens a connection for each request, because the pool would return the one that has just failed.
    retry_store: AmazonS3,
    /// Set once the server has rejected a damaged upload with them.
    verified_checksums: OnceLock<Checksums>,
    is_versioned: Arc<AtomicBool>,
    clock: Arc<BucketClock>,
    /// Empty, or ends with `/`.
    root: String,
    runtime: Handle,
    settings: zonal::Settings,
    /// Only a zonal bucket has it. See [`Bucket::get_store_location`].
    store_location: Option<String>,
}

impl S3Bucket {
    /// Opens `s3://bucket/root` with the endpoint and the credentials of `builder`.
    pub fn new(url: &str, builder: AmazonS3Builder, runtime: Handle) -> Result<Self, BucketError> {
        if parse_url(url)?.0.ends_with(DIRECTORY_BUCKET_SUFFIX) {
            return Err(BucketError::Refused(format!(
                "bucket URL {url:?} names a directory bucket, whose listings are not sorted"
            )));
        }
        Self::open_any_kind(url, builder, runtime)
    }

    /// Like [`Self::new`], but accepts a directory bucket.
    fn open_any_kind(
        url: &str,
        builder: AmazonS3Builder,
        runtime: Handle,
    ) -> Result<Self, BucketError> {
        let (bucket_name, root) = parse_url(url)?;
        let settings = zonal::Settings {
            bucket_name: bucket_name.into(),
            builder: builder.clone(),
            named_endpoints: Arc::default(),
        };
        // Without a checksum, S3 would acknowledge a segment that was damaged in transit.
        let builder = match builder.get_config_value(&AmazonS3ConfigKey::Checksum) {
            Some(_) => builder,
            None => builder.with_checksum_algorithm(Checksum::CRC64NVME),
        };
        // `BucketClient` retries and applies timeouts, because it must know every attempt's outcome.
        let retry = RetryConfig { max_retries: 0, retry_timeout: Duration::ZERO, ..<_>::default() };
        let builder = builder
            .with_bucket_name(bucket_name)
            .with_retry(retry)
            .with_http_connector(CredentialsConnector)
            .with_config(
                AmazonS3ConfigKey::Client(ClientConfigKey::Timeout),
                humantime::format_duration(LIST_TIMEOUT).to_string(),
            )
            .with_conditional_put(object_store::aws::S3ConditionalPut::ETagMatch)
            // The signature covers the checksum, and SHA-256 would cost a core per 2 GB/s.
            .with_unsigned_payload(true);
        let build_store = |builder: AmazonS3Builder| {
            builder.build().map_err(|error| BucketError::Refused(error.to_string()))
        };
        let (clock, source_builder) = (Arc::<BucketClock>::default(), builder.clone());
        let create_source = move || Ok(build_store(source_builder.clone())?.credentials().clone());
        let credentials = BackgroundCredentials::start(create_source, clock.clone(), &runtime)?;
        let is_versioned = Arc::<AtomicBool>::default();
        let connector = SigningConnector {
            credentials: credentials.clone(),
            clock: clock.clone(),
            is_versioned: is_versioned.clone(),
        };
        let builder = builder.with_http_connector(connector).with_credentials(credentials);
        let pool_size_key = AmazonS3ConfigKey::Client(ClientConfigKey::PoolMaxIdlePerHost);
        Ok(Self {
            store: build_store(builder.clone())?,
            retry_store: build_store(builder.with_config(pool_size_key, "0"))?,
            verified_checksums: OnceLock::new(),
            is_versioned,
            clock,
            root,
            runtime,
            settings,
            store_location: None,
        })
    }

    fn get_path(&self, name: &str) -> Path {
        Path::parse(format!("{}{name}", self.root)).expect("object names must be valid paths")
    }

    fn describe_object(&self, meta: ObjectMeta) -> ObjectInfo {
        let path = meta.location.as_ref();
        ObjectInfo {
            name: path.strip_prefix(&self.root).unwrap_or(path).to_owned(),
            size_bytes: meta.size,
            last_modified: meta.last_modified.into(),
        }
    }

    /// Runs a request on the transfer runtime, so that copying bodies delays no other task.
    async fn run_request<T: Send + 'static, F>(
        &self,
        name: &str,
        request: impl FnOnce(AmazonS3) -> F,
    ) -> Result<T, BucketError>
    where
        F: Future<Output = object_store::Result<T>> + Send + 'static,
    {
        let is_retry = NEEDS_NEW_CONNECTION.try_get().unwrap_or(false);
        let store = if is_retry { &self.retry_store } else { &self.store };
        let (request, response) = futures::FutureExt::remote_handle(request(store.clone()));
        self.runtime.spawn(request);
        response.await.map_err(|error| classify_error(name, &error))
    }
}

/// Splits `s3://bucket/root` into the bucket's name and a root that is empty or ends with `/`.
fn parse_url(url: &str) -> Result<(&str, String), BucketError> {
    let create_error = |cause: &str| BucketError::Refused(format!("bucket URL {url:?} {cause}"));
    let scheme_and_location = url.trim().split_once("://");
    let (_, location) = scheme_and_location
        .filter(|(scheme, _)| scheme.eq_ignore_ascii_case("s3"))
        .ok_or_else(|| create_error("does not start with s3://"))?;
    let (bucket_name, root) = location.split_once('/').unwrap_or((location, ""));
    let is_name_character = |byte: u8| byte.is_ascii_alphanumeric() || b"-._".contains(&byte);
    if bucket_name.is_empty() || !bucket_name.bytes().all(is_name_character) {
        return Err(create_error("has no valid bucket name; expected s3://BUCKET[/ROOT]"));
    }
    let root = Path::parse(root).map_err(|error| create_error(&format!("is invalid: {error}")))?;
    Ok((bucket_name, if root.as_ref().is_empty() { String::new() } else { format!("{root}/") }))
}

#[async_trait]
impl Bucket for S3Bucket {
    fn get_response_time(&self) -> Option<SystemTime> {
        self.clock.get_response_time()
    }

    fn is_versioned(&self) -> bool {
        self.is_versioned.load(Relaxed)
    }

    fn get_location(&self) -> String {
        self.format_location()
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
        let is_versioned = upload.await?.version.is_some_and(|version| version != "null");
        self.is_versioned.fetch_or(is_versioned, Relaxed);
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
        self.list_deletion_time(name).await
    }

    async fn list(
        &self,
        prefix: &str,
        start_after: &str,
        limit: usize,
    ) -> Result<Vec<ObjectInfo>, BucketError> {
        let full_prefix = format!("{}{prefix}", self.root);
        // The listing starts after the prefix's directory marker. Without `start-after`, MinIO answers a
        // request for one key with that marker alone, as the last page. A zonal bucket may refuse the parameter.
        let offset = match start_after {
            "" => (full_prefix.ends_with('/') && self.store_location.is_none())
                .then(|| full_prefix.clone()),
            _ => Some(format!("{}{start_after}", self.root)),
        };
        let mut options = PaginatedListOptions { offset, ..<_>::default() };
        let (mut objects, mut page_tokens, mut last_names) =
            (Vec::new(), BTreeSet::new(), BTreeSet::new());
        // S3 may return a short or empty page that is not the last.
        loop {
            options.max_keys = Some((limit - objects.len()).min(MAX_LIST_PAGE_KEYS));
            let (full_prefix, page_options) = (full_prefix.clone(), options.clone());
            let page = self.run_request(prefix, |store| async move {
                store.list_paginated(Some(&full_prefix), page_options).await
            });
            let PaginatedListResult { result, page_token, .. } = page.await?;
            let last_name = result.objects.last().map(|meta| meta.location.to_string());
            objects.extend(result.objects.into_iter().map(|meta| self.describe_object(meta)));
            let Some(page_token) = page_token.filter(|_| objects.len() < limit) else {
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
            results.try_collect::<Vec<_>>().await.map(drop)
        })
        .await
    }
}
