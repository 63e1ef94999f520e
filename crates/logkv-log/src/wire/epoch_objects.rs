//! The objects that the holder of an epoch keeps for the processes that start later. Its successor deletes them,
//! and `logkv backup` copies none.
//!
//! - The *fingerprints* of its secrets tell a sequencer that cannot reach the holder whether the nodes would refuse it.
//! - A *spare object* serves one [test of the bucket](super::bucket_proof) while every PUT fails.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use logkv_runtime::Task;
use logkv_storage::{BucketClient, BucketError, PROBE_PREFIX, Priority, allow_absence};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::format::{ClaimReference, Epoch, EpochClaim};

/// The processes that can join during one outage of the bucket's PUTs.
const SPARE_OBJECT_COUNT: usize = 32;
/// Holders of release 0.4 create no objects, however many epochs they have had.
const MAX_LISTED_EPOCHS: usize = 16;
const RETRY_INTERVAL: Duration = Duration::from_secs(5);

/// Recognizes a mistake, and is too short to confirm a guess of the secret.
type Fingerprint = [u8; 2];

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct SpareObject {
    pub epoch: Epoch,
    id: u128,
}

impl SpareObject {
    pub fn get_object_name(self) -> String {
        format!("{}spare-{:032x}", get_epoch_prefix(self.epoch), self.id)
    }
}

fn get_epoch_prefix(epoch: Epoch) -> String {
    format!("{PROBE_PREFIX}epoch-{:010}-", epoch.0)
}

fn get_fingerprints_name(claim: ClaimReference) -> String {
    format!("{}secrets-{:012x}", get_epoch_prefix(claim.get_epoch()), claim.to_integer() as u64)
}

pub(super) struct EpochObjects {
    bucket: BucketClient,
    /// Of this process's secrets, the signing one first.
    fingerprints: Vec<Fingerprint>,
    /// Invariant: no process that uses this bucket has been asked to delete any of them.
    pub spare_objects: Mutex<Vec<SpareObject>>,
    has_found_object: Arc<AtomicBool>,
    search: Mutex<Option<Task>>,
}

impl EpochObjects {
    pub fn new(bucket: &BucketClient, keys: &[[u8; 32]]) -> Self {
        let compute_fingerprint = |key| {
            *blake3::keyed_hash(key, b"fingerprint").as_bytes().first_chunk().expect("it is longer")
        };
        Self {
            bucket: bucket.clone(),
            fingerprints: keys.iter().map(compute_fingerprint).collect(),
            spare_objects: Mutex::default(),
            has_found_object: Arc::default(),
            search: Mutex::default(),
        }
    }

    /// Creates the objects of `claim`, deletes those of earlier epochs, and replaces each used spare object.
    pub async fn maintain_objects(&self, claim: ClaimReference) -> Infallible {
        let (environment, epoch) = (self.bucket.get_environment(), claim.get_epoch());
        let bucket = self.bucket.with_priority(Priority::Background);
        self.spare_objects.lock().clear();
        // Like the claim, the fingerprints may use the reserve of a full bucket.
        let (name, payload) =
            (get_fingerprints_name(claim), Bytes::from(self.fingerprints.concat()));
        while bucket.create(&name, payload.clone()).await.is_err() {
            environment.sleep(RETRY_INTERVAL).await;
        }
        // After an error, their few bytes remain.
        drop(delete_earlier_objects(&bucket, epoch).await);
        loop {
            while self.spare_objects.lock().len() < SPARE_OBJECT_COUNT {
                let object = SpareObject { epoch, id: environment.get_random_u128() };
                create_spare_object(&bucket, object).await;
                self.spare_objects.lock().push(object);
            }
            environment.sleep(RETRY_INTERVAL).await;
        }
    }

    /// Returns whether the holder of `claim` is known to lack this process's signing secret, or the reverse.
    pub async fn has_other_secret(&self, claim: ClaimReference) -> Result<bool, BucketError> {
        let bytes = allow_absence(self.bucket.get(&get_fingerprints_name(claim), 0).await)?;
        let stored: &[Fingerprint] = bytes.as_deref().unwrap_or_default().as_chunks().0;
        Ok(stored.first().is_some_and(|first| {
            !self.fingerprints.contains(first) || !stored.contains(&self.fingerprints[0])
        }))
    }

    /// Returns whether a sequencer is known to have served this bucket, which is then no unopened backup. The first
    /// call starts the search.
    pub fn has_found_holder(&self) -> bool {
        let (bucket, has_found_object) = (self.bucket.clone(), self.has_found_object.clone());
        let search = async move {
            while !matches!(has_newest_fingerprints(&bucket).await, Ok(true)) {
                bucket.get_environment().sleep(RETRY_INTERVAL).await;
            }
            has_found_object.store(true, Relaxed);
        };
        self.search.lock().get_or_insert_with(|| self.bucket.get_environment().spawn_task(search));
        self.has_found_object.load(Relaxed)
    }
}

async fn has_newest_fingerprints(bucket: &BucketClient) -> Result<bool, BucketError> {
    let Some(claim) = EpochClaim::find_newest(bucket, Epoch(0)).await? else { return Ok(false) };
    bucket.has_object(&get_fingerprints_name(claim.get_reference())).await
}

/// Deletes the objects of the epochs before `epoch`, back to one with spare objects. Its holder has done the same,
/// so a further listing would only cross delete markers.
async fn delete_earlier_objects(bucket: &BucketClient, epoch: Epoch) -> Result<(), BucketError> {
    for earlier_epoch in (1..epoch.0).rev().take(MAX_LISTED_EPOCHS) {
        let names =
            bucket.list_names(&get_epoch_prefix(Epoch(earlier_epoch)), "", |_| true).await?;
        bucket.delete(&names).await?;
        if names.len() > 1 {
            break;
        }
    }
    Ok(())
}

/// Waits while the bucket is full, where each attempt would spend a part of the reserve.
async fn create_spare_object(bucket: &BucketClient, object: SpareObject) {
    let name = object.get_object_name();
    while bucket.get_bucket().is_full() || bucket.create(&name, "1".into()).await.is_err() {
        bucket.get_environment().sleep(RETRY_INTERVAL).await;
    }
}
