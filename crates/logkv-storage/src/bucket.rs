//! What logkv requires of object storage.

use std::ops::Range;
use std::sync::Arc;
use std::time::SystemTime;

use async_trait::async_trait;
use bytes::Bytes;

use crate::envelope::FormatVersion;

/// The prefix of the short-lived objects with which processes test the bucket.
pub const PROBE_PREFIX: &str = "checkpoints/probes/";

tokio::task_local! {
    /// Whether the current call of a [`Bucket`] must avoid the pooled connections.
    pub(crate) static NEEDS_NEW_CONNECTION: bool;
}

/// The metadata of an object.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ObjectInfo {
    /// Relative to the store's root.
    pub name: String,
    /// The length of the object.
    pub size_bytes: u64,
    /// On the bucket's clock, possibly truncated to seconds.
    pub last_modified: SystemTime,
}

/// A failed bucket request, classified by what the caller does next.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BucketError {
    /// The object does not exist.
    #[error("bucket object {0} does not exist")]
    NotFound(String),
    /// A create got 409 or 412. The object may be absent, or be the caller's own earlier attempt.
    #[error("creating bucket object {0} conflicts with another request")]
    Conflict(String),
    /// The object exists but fails its checksum or cannot be decoded.
    #[error("bucket object {name} is corrupt: {cause}")]
    Corrupt {
        /// The object.
        name: String,
        /// The check that failed.
        cause: String,
    },
    /// A later release wrote the object.
    #[error(
        "bucket object {name} needs a newer release of logkv: {}",
        format_version.describe_refusal()
    )]
    NewerFormat {
        /// The object.
        name: String,
        /// The version in its envelope.
        format_version: FormatVersion,
    },
    /// The configuration or the credentials are wrong; a retry will not help.
    #[error("the bucket refused the request: {0}")]
    Refused(String),
    /// The bucket has reached its quota, or its disks are full.
    #[error("the bucket is full: {0}")]
    Full(String),
    /// A timeout or a server error. A write may have been applied, or may still be.
    #[error("bucket request failed: {0}")]
    Transient(String),
    /// The bucket throttled one attempt. [`crate::BucketClient`] reports it as [`Self::Transient`].
    #[error("bucket request failed: {0}")]
    SlowDown(String),
    /// The cache refused a read, since its tenant has too many waiting for this tier.
    #[error("too many reads that are not in memory are waiting in the node's {} queue", .0.tier)]
    QueueFull(QueueRefusal),
    /// Like [`Self::QueueFull`], while the disk completes nothing, so that another replica should serve the read.
    #[error("the node's disk does not complete its reads")]
    DiskUnresponsive,
}

/// The details of [`BucketError::QueueFull`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct QueueRefusal {
    /// The name of the queue.
    pub tier: &'static str,
    /// Whether a retry would only replace another read.
    pub is_overloaded: bool,
}

impl QueueRefusal {
    /// The `tier` of the queues of a node's disks.
    pub const DISK_TIER: &str = "disk";
}

impl BucketError {
    /// Returns the name of the object, if that is missing or corrupt.
    pub fn get_damaged_name(&self) -> Option<&str> {
        match self {
            Self::NotFound(name) | Self::Corrupt { name, .. } => Some(name),
            _ => None,
        }
    }

    /// Creates a [`BucketError::Corrupt`].
    pub fn corrupt(name: &str, cause: impl ToString) -> Self {
        Self::Corrupt { name: name.to_owned(), cause: cause.to_string() }
    }

    /// Returns the message for a client. It omits what the bucket's server or the HTTP library said,
    /// which names the endpoint, the bucket and sometimes the account.
    pub fn get_public_message(&self) -> String {
        match self {
            Self::Refused(_) => {
                "the bucket refused the request; the server's log has the cause".into()
            }
            Self::Full(_) => "the bucket is full".into(),
            Self::Transient(_) | Self::SlowDown(_) => {
                "a bucket request failed; the server's log has the cause".into()
            }
            Self::NotFound(_)
            | Self::Conflict(_)
            | Self::QueueFull(_)
            | Self::DiskUnresponsive
            | Self::Corrupt { .. }
            | Self::NewerFormat { .. } => self.to_string(),
        }
    }
}

/// Converts [`BucketError::NotFound`] to `None`.
pub fn allow_absence<T>(outcome: Result<T, BucketError>) -> Result<Option<T>, BucketError> {
    match outcome {
        Err(BucketError::NotFound(_)) => Ok(None),
        outcome => outcome.map(Some),
    }
}

/// Converts [`BucketError::NotFound`] and [`BucketError::Corrupt`] to `None`.
pub fn allow_damage<T>(outcome: Result<T, BucketError>) -> Result<Option<T>, BucketError> {
    match outcome {
        Err(error) if error.get_damaged_name().is_some() => Ok(None),
        outcome => outcome.map(Some),
    }
}

/// Strongly consistent object storage. Each call is one attempt, without retries or a timeout.
#[async_trait]
pub trait Bucket: Send + Sync {
    /// Returns whether a response has shown that deletions leave markers: versioning is enabled or suspended.
    fn is_versioned(&self) -> bool {
        false
    }

    /// Returns whether a listing takes a request to each of several endpoints.
    fn is_striped(&self) -> bool {
        false
    }

    /// Returns whether the bucket is known to have no space for new data.
    fn is_full(&self) -> bool {
        false
    }

    /// Returns the `Date` of the response to the latest request, if the server sends one.
    fn get_response_time(&self) -> Option<SystemTime> {
        None
    }

    /// Lets uploads start with every checksum, and without the test under [`PROBE_PREFIX`] that the server verifies
    /// one. Only for a bucket that has passed this test in another process.
    fn skip_checksum_test(&self) {}

    /// Returns the root's URL in one spelling: `SCHEME://BUCKET[/ROOT]`, or `ENDPOINT/BUCKET[/ROOT]` with a custom endpoint.
    fn get_location(&self) -> String {
        String::new()
    }

    /// Returns the location by which a zonal bucket tells its store from a copy, if that may differ from the store's
    /// [`Self::get_location`].
    fn get_store_location(&self) -> Option<String> {
        None
    }

    /// Opens a bucket of the fast log with this one's credentials, without a request. Its listings may be unsorted.
    fn open_zonal_bucket(&self, url: &str) -> Result<Arc<dyn Bucket>, BucketError> {
        Err(BucketError::Refused(format!("this process has no access to the zonal bucket {url}")))
    }

    /// Stores `payload` if `name` is absent. Of concurrent calls, at most one succeeds.
    async fn create(&self, name: &str, payload: Bytes) -> Result<(), BucketError>;

    /// Reads an object, or the part of `range` that lies within it.
    async fn get(&self, name: &str, range: Option<Range<u64>>) -> Result<Bytes, BucketError>;

    /// Reads an object's metadata.
    async fn head(&self, name: &str) -> Result<ObjectInfo, BucketError>;

    /// Returns the time of the newest delete marker of `name`, even if an object has been created since.
    async fn find_deletion_time(&self, _name: &str) -> Result<Option<SystemTime>, BucketError> {
        Ok(None)
    }

    /// Returns the first `limit` objects under `prefix` above `start_after`, in name order. Fewer
    /// than `limit` means that there are no more. Not every server keeps the order or respects `start_after`,
    /// so [`crate::BucketClient`] checks both.
    async fn list(
        &self,
        prefix: &str,
        start_after: &str,
        limit: usize,
    ) -> Result<Vec<ObjectInfo>, BucketError>;

    /// Deletes objects. An absent object counts as deleted; after an error, any subset may remain.
    async fn delete(&self, names: &[String]) -> Result<(), BucketError>;
}
