//! Tells a store from its copies, which may have the same objects and so the same secret.
//!
//! Each ID of a store hashes its URL and a property that no copy has. There are several, so that no change
//! of one object changes them all (journal/token-issuers.md).

use std::time::{Duration, UNIX_EPOCH};

use logkv_protocol::{StoreIdentity, Timestamp};
use logkv_runtime::Backoff;
use logkv_storage::{BucketClient, BucketError, ObjectInfo};
use xxhash_rust::xxh3::xxh3_64;

use super::{Epoch, EpochClaim, StoreDescriptor};

/// A new store's first claim follows its descriptor within this time.
const FIRST_CLAIM_TIMEOUT: Duration = Duration::from_secs(3);
/// A file system takes modification times from a coarse clock.
const FILE_CLOCK_LAG: Duration = Duration::from_millis(50);

/// Where a store's objects are, and when its first ones were stored there.
pub struct StoreLocation {
    url: String,
    is_url_unique: bool,
    /// The name and the modification time of each object.
    objects: Vec<String>,
    last_creation_time: Timestamp,
}

impl StoreLocation {
    /// Reads the location of the store in `bucket`.
    pub async fn read(bucket: &BucketClient) -> Result<Self, BucketError> {
        let (descriptor, first_claim) = futures::try_join!(
            bucket.head(StoreDescriptor::OBJECT_NAME),
            find_first_claim(bucket)
        )?;
        let describe_object = |ObjectInfo { name, last_modified, .. }| {
            let time_s = last_modified.duration_since(UNIX_EPOCH).unwrap_or_default().as_secs();
            format!("{name} {time_s}")
        };
        Ok(Self {
            last_creation_time: first_claim.as_ref().unwrap_or(&descriptor).last_modified.into(),
            url: bucket.get_bucket().get_url().into(),
            is_url_unique: bucket.get_bucket().is_url_unique(),
            objects: first_claim.into_iter().chain([descriptor]).map(describe_object).collect(),
        })
    }

    /// Returns how long a copy at the same URL would still get the same IDs, which hash times in whole seconds.
    pub fn get_ambiguous_duration(&self, now: Timestamp) -> Duration {
        let next_second = Timestamp((self.last_creation_time.0 / 1_000_000 + 1) * 1_000_000);
        let duration = next_second + FILE_CLOCK_LAG - now;
        // A longer one shows that `now` is not from the bucket's clock.
        if duration > Duration::from_secs(2) { Duration::ZERO } else { duration }
    }

    /// Returns the *issuer IDs*. A token names them, and is valid where one of them matches.
    pub fn list_issuer_ids(&self) -> Vec<String> {
        let properties =
            self.is_url_unique.then(String::new).into_iter().chain(self.objects.clone());
        let create_id =
            |property| format!("{:016x}", xxh3_64(format!("{} {property}", self.url).as_bytes()));
        properties.map(create_id).collect()
    }

    /// Returns the identity of `store`. The URL alone is none of its IDs, since a restore in place keeps it.
    pub fn compute_identity(&self, store: &StoreDescriptor) -> StoreIdentity {
        let key = store.derive_key("logkv store identity");
        let create_id = |object| {
            blake3::keyed_hash(&key, format!("{} {object}", self.url).as_bytes()).to_hex()[..16]
                .to_owned()
        };
        StoreIdentity(self.objects.iter().map(create_id).collect::<Vec<_>>().join(","))
    }
}

async fn find_first_claim(bucket: &BucketClient) -> Result<Option<ObjectInfo>, BucketError> {
    let (environment, name) = (bucket.get_environment(), EpochClaim::get_object_name(Epoch(1)));
    let deadline = environment.get_instant() + FIRST_CLAIM_TIMEOUT;
    let mut backoff = Backoff::new(Duration::from_millis(20), Duration::from_millis(500));
    loop {
        match bucket.head(&name).await {
            Err(BucketError::NotFound(_)) if environment.get_instant() < deadline => {}
            Err(BucketError::NotFound(_)) => return Ok(None),
            outcome => return outcome.map(Some),
        }
        backoff.wait_for_delay(environment).await;
    }
}
