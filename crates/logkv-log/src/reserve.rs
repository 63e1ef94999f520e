//! The space that lets a sequencer work in a full bucket.
//!
//! Deleting expired segments takes a claim, a floor record and a checkpoint, none of which a full bucket
//! accepts. So the sequencers keep a *reserve* of objects without content, and delete some whenever such
//! metadata does not fit. They refuse writes until the reserve fits twice (journal/full-bucket.md).
//!
//! No safety rule depends on the reserve: to its callers, a refused create is one that failed.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use logkv_runtime::Task;
use logkv_storage::{Bucket, BucketClient, BucketError, ObjectInfo, Priority};
use tokio::sync::watch;

use crate::format::LOG_PREFIX;

/// The prefix of the reserve's objects.
pub const RESERVE_PREFIX: &str = "reserve/";
/// The object that a standby creates to test its permission to write. It never uses the reserve.
pub const WRITE_CHECK_NAME: &str = "checkpoints/probes/standby";
/// The nodes' uploads compete for what a deletion frees, and few layers fit in this.
const OBJECT_BYTES: usize = 64 << 10;
/// Enough for several copies of a large checkpoint.
const OBJECT_COUNT: usize = 64;
const CONCURRENT_UPLOADS: usize = 8;
/// The time between two attempts to restore the reserve of a full bucket.
const RETRY_INTERVAL: Duration = Duration::from_secs(5);
/// Otherwise. Another sequencer may have used a part of it.
const CHECK_INTERVAL: Duration = Duration::from_secs(3600);
/// A bucket no longer counts as full once its uploads have failed for other reasons for this long.
const FAILURE_TIMEOUT: Duration = Duration::from_secs(30);
/// The objects from this index on are also for the snapshots and manifests that let history be deleted.
const FIRST_SHARED_INDEX: usize = OBJECT_COUNT / 2;

/// A bucket whose creates use the reserve.
struct ReservingBucket {
    inner: Arc<dyn Bucket>,
    is_full: watch::Sender<bool>,
}

/// Returns a client whose creates use the reserve, and the task that maintains it.
pub fn start_reserve(bucket: &BucketClient) -> (BucketClient, Task) {
    let is_full = watch::Sender::new(false);
    let client =
        bucket.wrap_buckets(|inner| Arc::new(ReservingBucket { inner, is_full: is_full.clone() }));
    let maintenance = maintain_reserve(bucket.with_priority(Priority::Background), is_full);
    (client, bucket.get_environment().spawn_task(maintenance))
}

async fn maintain_reserve(bucket: BucketClient, is_full: watch::Sender<bool>) {
    let (environment, mut changes) = (bucket.get_environment(), is_full.subscribe());
    let problem = environment.create_problem("bucket_full");
    let mut failure_start = None;
    loop {
        let was_full = *changes.borrow_and_update();
        if was_full {
            problem.set_message(
                "the bucket is full, so writes are refused until history expires; add capacity, or \
                 shorten the retention",
            );
            environment.sleep(RETRY_INTERVAL).await;
        }
        let earlier_failure_start = failure_start.take();
        match restore_reserve(&bucket, was_full).await {
            Ok(()) if was_full => {
                is_full.send_replace(false);
                problem.clear_message();
            }
            Ok(()) => drop(environment.timeout(CHECK_INTERVAL, changes.changed()).await),
            Err(BucketError::Full(_)) => drop(is_full.send_replace(true)),
            Err(error) => {
                tracing::warn!(%error, "cannot create the reserve");
                let now = environment.get_instant();
                let start = *failure_start.insert(earlier_failure_start.unwrap_or(now));
                // The standbys then try to replace a sequencer whose segment is stalled.
                if now - start >= FAILURE_TIMEOUT {
                    is_full.send_replace(false);
                    problem.clear_message();
                }
                environment.sleep(RETRY_INTERVAL).await;
            }
        }
    }
}

/// Creates the missing objects. With `needs_free_space`, fails unless as many more would fit.
async fn restore_reserve(bucket: &BucketClient, needs_free_space: bool) -> Result<(), BucketError> {
    let objects = bucket.list_while(RESERVE_PREFIX, "", |_| true).await?;
    let names: Vec<_> = (0..2 * OBJECT_COUNT).map(get_object_name).collect();
    let mut missing_names = names[..OBJECT_COUNT << u8::from(needs_free_space)].to_vec();
    missing_names.retain(|name| objects.iter().all(|object| object.name != *name));
    let uploads = stream::iter(missing_names).map(Ok);
    let outcome = uploads
        .try_for_each_concurrent(CONCURRENT_UPLOADS, |name| create_object(bucket, name))
        .await;
    if (needs_free_space || objects.len() > OBJECT_COUNT)
        && let Err(error) = bucket.delete(&names[OBJECT_COUNT..]).await
    {
        // Failing deletions may have filled the bucket, and added capacity must still end the refusals.
        tracing::warn!(%error, "cannot delete the second copy of the reserve");
    }
    outcome
}

fn get_object_name(index: usize) -> String {
    format!("{RESERVE_PREFIX}{index:03}.reserve")
}

/// Uploads the object `name`.
async fn create_object(bucket: &BucketClient, name: String) -> Result<(), BucketError> {
    // A bucket may compress or deduplicate other content.
    let mut payload = vec![0; OBJECT_BYTES];
    blake3::Hasher::new().update(name.as_bytes()).finalize_xof().fill(&mut payload);
    bucket.create(&name, payload.into()).await.map(drop)
}

/// Returns whether a deletion frees space for the objects that start an epoch. In a versioned bucket it does not.
pub async fn can_free_space(bucket: &BucketClient) -> bool {
    let name = get_object_name(0);
    bucket.delete(std::slice::from_ref(&name)).await.is_ok()
        && create_object(bucket, name).await.is_ok()
}

/// Deletes enough of the shared half of the reserve for an upload of `size_bytes`. Returns whether that
/// half was large enough.
pub async fn release_shared_reserve(
    bucket: &BucketClient,
    size_bytes: usize,
) -> Result<bool, BucketError> {
    let start_after = get_object_name(FIRST_SHARED_INDEX - 1);
    let objects = bucket.list_while(RESERVE_PREFIX, &start_after, |_| true).await?;
    let names = select_reserve_names(&objects);
    let Some(names) = names.get(..size_bytes / OBJECT_BYTES + 1) else { return Ok(false) };
    bucket.delete(names).await.map(|()| true)
}

/// Omits foreign objects.
fn select_reserve_names(objects: &[ObjectInfo]) -> Vec<String> {
    let names = (0..2 * OBJECT_COUNT).map(get_object_name);
    names.filter(|name| objects.iter().any(|object| object.name == *name)).collect()
}

#[async_trait]
impl Bucket for ReservingBucket {
    fn get_location(&self) -> String {
        self.inner.get_location()
    }

    fn open_zonal_bucket(&self, url: &str) -> Result<Arc<dyn Bucket>, BucketError> {
        self.inner.open_zonal_bucket(url)
    }

    fn is_striped(&self) -> bool {
        self.inner.is_striped()
    }

    fn is_versioned(&self) -> bool {
        self.inner.is_versioned()
    }

    fn is_full(&self) -> bool {
        *self.is_full.borrow()
    }

    async fn create(&self, name: &str, payload: Bytes) -> Result<(), BucketError> {
        let outcome = self.inner.create(name, payload.clone()).await;
        let Err(BucketError::Full(cause)) = &outcome else { return outcome };
        if name == WRITE_CHECK_NAME {
            return outcome;
        }
        self.is_full.send_replace(true);
        // The segments that are in flight at a high write rate would use all of it. Their epoch ends instead.
        if name.starts_with(LOG_PREFIX) && payload.len() > OBJECT_BYTES {
            return outcome;
        }
        let objects = self.inner.list(RESERVE_PREFIX, "", payload.len() / OBJECT_BYTES + 1).await?;
        let names = select_reserve_names(&objects);
        if names.is_empty() {
            return outcome;
        }
        self.inner.delete(&names).await?;
        Err(BucketError::Transient(cause.clone()))
    }

    async fn get(
        &self,
        name: &str,
        range: Option<std::ops::Range<u64>>,
    ) -> Result<Bytes, BucketError> {
        self.inner.get(name, range).await
    }

    async fn head(&self, name: &str) -> Result<ObjectInfo, BucketError> {
        self.inner.head(name).await
    }

    async fn find_deletion_time(
        &self,
        name: &str,
    ) -> Result<Option<std::time::SystemTime>, BucketError> {
        self.inner.find_deletion_time(name).await
    }

    async fn list(
        &self,
        prefix: &str,
        start_after: &str,
        limit: usize,
    ) -> Result<Vec<ObjectInfo>, BucketError> {
        self.inner.list(prefix, start_after, limit).await
    }

    async fn delete(&self, names: &[String]) -> Result<(), BucketError> {
        self.inner.delete(names).await
    }
}
