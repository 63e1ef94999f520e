//! A zonal bucket of the fast log, and the identity that shows whether it has been emptied (journal/fast-log.md).

use std::time::Duration;

use logkv_storage::envelope::{FormatVersion, Stored};
use logkv_storage::{BucketClient, BucketError, allow_absence, allow_damage};
use serde::{Deserialize, Serialize};

/// The name of a [`ZonalIdentity`].
pub const IDENTITY_NAME: &str = "identity";
const CREATE_TIMEOUT: Duration = Duration::from_secs(5);

/// The URLs of the fast log's buckets.
pub type ZonalUrls = [String; 3];

/// The object that reserves a zonal bucket for one store.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct ZonalIdentity {
    /// Random, and never 0.
    id: u128,
    store_id: u128,
    /// That of the standard bucket, which tells the store from its copies.
    store_location: String,
}

impl Stored for ZonalIdentity {
    const MAGIC: [u8; 4] = *b"LKZI";
    const FORMAT_VERSION: FormatVersion = FormatVersion::V6;
}

/// A zonal bucket, from the creation of its identity until it is emptied.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ZonalBucket {
    /// As in the store's settings.
    pub url: String,
    /// No identity has the ID 0, so a bucket with it is never confirmed.
    pub identity_id: u128,
}

impl ZonalBucket {
    /// Returns the bucket at `url`, if it has an identity. Refuses one of any other store than `store_id` in `standard`.
    pub async fn find(
        standard: &BucketClient,
        url: &str,
        store_id: u128,
    ) -> Result<Option<Self>, BucketError> {
        let client = standard.open_zonal_bucket(url)?;
        let identity = allow_absence(client.get_stored::<ZonalIdentity>(IDENTITY_NAME).await)?;
        let Some(identity) = identity else { return Ok(None) };
        if identity.store_id != store_id {
            return Err(BucketError::Refused(format!(
                "zonal bucket {url} belongs to another store, {:032x} at {}",
                identity.store_id, identity.store_location
            )));
        }
        require_location(url, &identity, &get_store_location(standard, &client))?;
        Ok(Some(Self { url: url.into(), identity_id: identity.id }))
    }

    /// Like [`Self::find`], but creates a new identity if the bucket has none.
    pub async fn join(
        standard: &BucketClient,
        url: &str,
        store_id: u128,
    ) -> Result<Self, BucketError> {
        if let Some(bucket) = Self::find(standard, url, store_id).await? {
            return Ok(bucket);
        }
        let (client, environment) = (standard.open_zonal_bucket(url)?, standard.get_environment());
        let id = environment.get_random_u128().max(1);
        let store_location = get_store_location(standard, &client);
        let payload = ZonalIdentity { id, store_id, store_location }.encode();
        // An ID has one attempt, since a delayed second one could restore it after the bucket has been emptied.
        let attempt = client.get_bucket().create(IDENTITY_NAME, payload.into());
        let outcome = environment.timeout(CREATE_TIMEOUT, attempt).await;
        match (Self::find(standard, url, store_id).await?, outcome) {
            (Some(bucket), _) => Ok(bucket),
            (None, Ok(Err(error))) => Err(error),
            (None, _) => {
                Err(BucketError::Transient(format!("cannot create the identity of {url}")))
            }
        }
    }

    /// Returns the bucket's client, without a request.
    pub fn open(&self, standard: &BucketClient) -> Result<ZonalClient, BucketError> {
        let client = standard.open_zonal_bucket(&self.url)?;
        let store_location = get_store_location(standard, &client);
        Ok(ZonalClient { client, bucket: self.clone(), store_location })
    }
}

/// The access to a [`ZonalBucket`].
#[derive(Clone)]
pub struct ZonalClient {
    /// Its names are relative to the zonal bucket's root.
    pub client: BucketClient,
    /// The URL, and the expected identity.
    pub bucket: ZonalBucket,
    store_location: String,
}

impl ZonalClient {
    /// Returns whether the bucket still has its identity, and so every object that it has stored before this call.
    /// Fails with [`BucketError::Refused`] in a process that runs on a copy of the bucket's store.
    pub async fn confirm(&self) -> Result<bool, BucketError> {
        let Some(identity) = self.find_identity().await? else { return Ok(false) };
        require_location(&self.bucket.url, &identity, &self.store_location).map(|()| true)
    }

    /// Like [`Self::confirm`], but also in a process that runs on a copy.
    pub async fn has_identity(&self) -> Result<bool, BucketError> {
        Ok(self.find_identity().await?.is_some())
    }

    async fn find_identity(&self) -> Result<Option<ZonalIdentity>, BucketError> {
        let identity = allow_damage(self.client.get_stored::<ZonalIdentity>(IDENTITY_NAME).await)?;
        Ok(identity.filter(|identity| identity.id == self.bucket.identity_id))
    }
}

fn get_store_location(standard: &BucketClient, zonal: &BucketClient) -> String {
    zonal.get_bucket().get_store_location().unwrap_or_else(|| standard.get_bucket().get_location())
}

fn require_location(
    url: &str,
    identity: &ZonalIdentity,
    location: &str,
) -> Result<(), BucketError> {
    if identity.store_location != location {
        return Err(BucketError::Refused(format!(
            "zonal bucket {url} belongs to the store at {}, and this process uses {location}, which may be a copy",
            identity.store_location
        )));
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use logkv_runtime::testing::TestNetwork;
    use logkv_storage::testing::TestBucket;
    use logkv_storage::{Bucket, MemoryBucket};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn bucket_is_confirmed_only_for_its_store_and_until_it_is_emptied() {
        let environment = TestNetwork::new(1).create_host("bucket").get_environment();
        let create_objects = || Arc::new(MemoryBucket::new(environment.clone()));
        let zonal = create_objects();
        let [store, copy] = ["store", "copy"].map(|location| {
            let bucket = TestBucket::new(environment.clone(), create_objects(), true);
            bucket.set_location(location);
            bucket.add_zonal_bucket("zone", zonal.clone());
            BucketClient::new(environment.clone(), Arc::new(bucket))
        });
        let first = ZonalBucket::join(&store, "zone", 1).await.unwrap();
        assert_eq!(ZonalBucket::join(&store, "zone", 1).await, Ok(first.clone()));
        assert_eq!(first.open(&store).unwrap().confirm().await, Ok(true));
        for refusal in [
            ZonalBucket::join(&store, "zone", 2).await.map(drop),
            ZonalBucket::join(&copy, "zone", 1).await.map(drop),
            first.open(&copy).unwrap().confirm().await.map(drop),
        ] {
            assert!(matches!(refusal, Err(BucketError::Refused(_))), "{refusal:?}");
        }
        zonal.delete(&[IDENTITY_NAME.into()]).await.unwrap();
        assert_eq!(first.open(&store).unwrap().confirm().await, Ok(false));
        let second = ZonalBucket::join(&store, "zone", 1).await.unwrap();
        assert_eq!(first.open(&store).unwrap().confirm().await, Ok(false));
        assert_eq!(second.open(&store).unwrap().confirm().await, Ok(true));
    }
}
