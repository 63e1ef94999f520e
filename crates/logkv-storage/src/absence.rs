//! Recognizes absent objects in a bucket that refuses listings.
//!
//! For credentials without `s3:ListBucket`, S3 answers a read of an absent object with 403. A caller that repeats each
//! 403 would wait for the object's creation (journal/bugs/HG35-forced-promotion-follows-log-without-end.md).

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::SystemTime;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;

use crate::{Bucket, BucketError, ObjectInfo};

/// While listings are refused, returns [`BucketError::NotFound`] for an object that is refused both before and after a
/// successful read of another one. A refusal of all requests remains an error.
pub struct AbsenceDetectingBucket {
    bucket: Arc<dyn Bucket>,
    is_listing_refused: AtomicBool,
    /// The object of the last successful GET.
    readable_name: Mutex<Option<String>>,
}

impl AbsenceDetectingBucket {
    /// Wraps `bucket`. It sends additional requests only after a refused listing.
    pub fn new(bucket: Arc<dyn Bucket>) -> Self {
        Self { bucket, is_listing_refused: false.into(), readable_name: Mutex::default() }
    }

    async fn run_read<T, F: Future<Output = Result<T, BucketError>>>(
        &self,
        name: &str,
        read_object: impl Fn() -> F,
    ) -> Result<T, BucketError> {
        let refusal = match read_object().await {
            Err(error @ BucketError::Refused(_)) if self.is_listing_refused.load(Relaxed) => error,
            outcome => return outcome,
        };
        let Some(readable_name) = self.readable_name.lock().clone() else { return Err(refusal) };
        if self.bucket.get(&readable_name, Some(0..1)).await.is_err() {
            return Err(refusal);
        }
        match read_object().await {
            Err(BucketError::Refused(_)) => Err(BucketError::NotFound(name.into())),
            outcome => outcome,
        }
    }
}

#[async_trait]
impl Bucket for AbsenceDetectingBucket {
    fn is_striped(&self) -> bool {
        self.bucket.is_striped()
    }

    fn is_versioned(&self) -> bool {
        self.bucket.is_versioned()
    }

    fn is_full(&self) -> bool {
        self.bucket.is_full()
    }

    fn get_response_time(&self) -> Option<SystemTime> {
        self.bucket.get_response_time()
    }

    fn get_location(&self) -> String {
        self.bucket.get_location()
    }

    fn get_store_location(&self) -> Option<String> {
        self.bucket.get_store_location()
    }

    fn open_zonal_bucket(&self, url: &str) -> Result<Arc<dyn Bucket>, BucketError> {
        self.bucket.open_zonal_bucket(url)
    }

    fn skip_checksum_test(&self) {
        self.bucket.skip_checksum_test()
    }

    async fn create(&self, name: &str, payload: Bytes) -> Result<(), BucketError> {
        self.bucket.create(name, payload).await
    }

    async fn get(&self, name: &str, range: Option<Range<u64>>) -> Result<Bytes, BucketError> {
        let bytes = self.run_read(name, || self.bucket.get(name, range.clone())).await?;
        *self.readable_name.lock() = Some(name.into());
        Ok(bytes)
    }

    async fn head(&self, name: &str) -> Result<ObjectInfo, BucketError> {
        self.run_read(name, || self.bucket.head(name)).await
    }

    async fn find_deletion_time(&self, name: &str) -> Result<Option<SystemTime>, BucketError> {
        self.bucket.find_deletion_time(name).await
    }

    async fn list(
        &self,
        prefix: &str,
        start_after: &str,
        limit: usize,
    ) -> Result<Vec<ObjectInfo>, BucketError> {
        let outcome = self.bucket.list(prefix, start_after, limit).await;
        self.is_listing_refused.store(matches!(outcome, Err(BucketError::Refused(_))), Relaxed);
        outcome
    }

    async fn delete(&self, names: &[String]) -> Result<(), BucketError> {
        self.bucket.delete(names).await
    }
}
