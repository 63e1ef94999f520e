//! S3, through `object_store`.

use std::ops::Range;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use object_store::aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey};
use object_store::list::{PaginatedListOptions, PaginatedListStore};
use object_store::path::Path;
use object_store::{
    ClientConfigKey, GetOptions, ObjectMeta, ObjectStore, ObjectStoreExt, PutMode, RetryConfig,
};
use tokio::runtime::Handle;

use crate::{Bucket, BucketError, ObjectInfo};

/// The most keys in one page of `ListObjectsV2`.
const MAX_LIST_PAGE_KEYS: usize = 1000;

/// A store's root in an S3 bucket.
pub struct S3Bucket {
    store: AmazonS3,
    /// Empty, or ends with `/`.
    root: String,
    runtime: Handle,
}

impl S3Bucket {
    /// Opens `s3://bucket/root` with the endpoint and the credentials of `builder`.
    pub fn new(url: &str, builder: AmazonS3Builder, runtime: Handle) -> Result<Self, BucketError> {
        let location = url.strip_prefix("s3://").ok_or_else(|| {
            BucketError::Refused(format!("bucket URL {url:?} does not start with s3://"))
        })?;
        let (bucket_name, root) = location.split_once('/').unwrap_or((location, ""));
        let root = Path::parse(root).map_err(|error| BucketError::Refused(error.to_string()))?;
        // `BucketClient` retries and applies timeouts, because it must know every attempt's outcome.
        let retry = RetryConfig { max_retries: 0, retry_timeout: Duration::ZERO, ..<_>::default() };
        let store = builder
            .with_bucket_name(bucket_name)
            .with_retry(retry)
            .with_config(AmazonS3ConfigKey::Client(ClientConfigKey::Timeout), "10m")
            .with_conditional_put(object_store::aws::S3ConditionalPut::ETagMatch)
            // Every stored format has its own checksums, and SHA-256 would cost a core per 2 GB/s.
            .with_unsigned_payload(true)
            .build()
            .map_err(|error| BucketError::Refused(error.to_string()))?;
        let root = if root.as_ref().is_empty() { String::new() } else { format!("{root}/") };
        Ok(Self { store, root, runtime })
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
        let (request, response) = futures::FutureExt::remote_handle(request(self.store.clone()));
        self.runtime.spawn(request);
        response.await.map_err(|error| classify_error(name, &error))
    }
}

/// Responses that `object_store` reports as generic or as "not found", and that a retry cannot change.
/// A missing bucket is a 404, which must not pass for a missing object.
const REFUSALS: [&str; 4] = ["NoSuchBucket", "AccessDenied", "NotImplemented", "without LOCATION"];
const RANGE_NOT_SATISFIABLE: &str = "416 Range Not Satisfiable";

/// Returns the message of `error`, with each cause that it does not include.
fn describe_error(error: &(dyn std::error::Error + 'static)) -> String {
    let causes = std::iter::successors(error.source(), |cause| cause.source());
    causes.map(ToString::to_string).fold(error.to_string(), |message, cause| {
        if message.contains(&cause) { message } else { format!("{message}: {cause}") }
    })
}

fn classify_error(name: &str, error: &object_store::Error) -> BucketError {
    use object_store::Error;
    let message = describe_error(error);
    match error {
        _ if REFUSALS.iter().any(|code| message.contains(code)) => BucketError::Refused(message),
        Error::NotFound { .. } => BucketError::NotFound(name.into()),
        Error::AlreadyExists { .. } | Error::Precondition { .. } => {
            BucketError::Conflict(name.into())
        }
        Error::PermissionDenied { .. } | Error::Unauthenticated { .. } => {
            BucketError::Refused(message)
        }
        _ => BucketError::Transient(message),
    }
}

#[async_trait]
impl Bucket for S3Bucket {
    async fn create(&self, name: &str, payload: Bytes) -> Result<(), BucketError> {
        let path = self.get_path(name);
        self.run_request(name, |store| async move {
            store.put_opts(&path, payload.into(), PutMode::Create.into()).await.map(drop)
        })
        .await
    }

    async fn get(&self, name: &str, range: Option<Range<u64>>) -> Result<Bytes, BucketError> {
        let path = self.get_path(name);
        if range.as_ref().is_some_and(Range::is_empty) {
            return self.head(name).await.map(|_| Bytes::new());
        }
        let options = GetOptions { range: range.map(Into::into), ..<_>::default() };
        self.run_request(name, |store| async move {
            match store.get_opts(&path, options).await {
                // The range starts at or after the object's end.
                Err(error) if error.to_string().contains(RANGE_NOT_SATISFIABLE) => Ok(Bytes::new()),
                response => response?.bytes().await,
            }
        })
        .await
    }

    async fn head(&self, name: &str) -> Result<ObjectInfo, BucketError> {
        let path = self.get_path(name);
        let meta = self.run_request(name, |store| async move { store.head(&path).await }).await?;
        Ok(self.describe_object(meta))
    }

    async fn list(
        &self,
        prefix: &str,
        start_after: &str,
        limit: usize,
    ) -> Result<Vec<ObjectInfo>, BucketError> {
        let full_prefix = format!("{}{prefix}", self.root);
        let offset = (!start_after.is_empty()).then(|| format!("{}{start_after}", self.root));
        let objects = self.run_request(prefix, |store| async move {
            let mut options = PaginatedListOptions { offset, ..<_>::default() };
            let mut objects = Vec::new();
            // S3 may return a short or empty page that is not the last.
            loop {
                options.max_keys = Some((limit - objects.len()).min(MAX_LIST_PAGE_KEYS));
                let page = store.list_paginated(Some(&full_prefix), options.clone()).await?;
                objects.extend(page.result.objects);
                options.page_token = page.page_token;
                if objects.len() >= limit || options.page_token.is_none() {
                    return Ok(objects);
                }
            }
        });
        Ok(objects.await?.into_iter().map(|meta| self.describe_object(meta)).collect())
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
