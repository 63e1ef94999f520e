//! Tells a store from its copies, which have the same objects and so the same secret.
//!
//! A token names the *issuer IDs* of the store that created it, and is valid where one of them matches.
//! Each ID hashes the store's URL and a property that no copy has. There are several, so that no change
//! of one object invalidates every token (journal/token-issuers.md).

use std::time::{Duration, UNIX_EPOCH};

use logkv_log::format::{Epoch, EpochClaim, StoreDescriptor};
use logkv_runtime::Backoff;
use logkv_storage::{BucketClient, BucketError, ObjectInfo};
use xxhash_rust::xxh3::xxh3_64;

/// A new store's first claim follows its descriptor within this time.
const FIRST_CLAIM_TIMEOUT: Duration = Duration::from_secs(3);

/// Returns the issuer IDs of the store in `bucket`.
pub(crate) async fn read_issuer_ids(bucket: &BucketClient) -> Result<Vec<String>, BucketError> {
    let (descriptor, first_claim) =
        futures::try_join!(bucket.head(StoreDescriptor::OBJECT_NAME), find_first_claim(bucket))?;
    let describe_object = |ObjectInfo { name, last_modified, .. }| {
        let time_s = last_modified.duration_since(UNIX_EPOCH).unwrap_or_default().as_secs();
        format!("{name} {time_s}")
    };
    let (url, is_url_unique) = (bucket.get_bucket().get_url(), bucket.get_bucket().is_url_unique());
    let objects = first_claim.into_iter().chain([descriptor]).map(describe_object);
    let properties = is_url_unique.then(String::new).into_iter().chain(objects);
    let create_id = |property| format!("{:016x}", xxh3_64(format!("{url} {property}").as_bytes()));
    Ok(properties.map(create_id).collect())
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
