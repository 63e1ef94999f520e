//! The object that identifies a store.

use bytes::Bytes;
use futures::future::join_all;
use logkv_protocol::Timestamp;
use logkv_storage::envelope::{FormatVersion, Stored};
use logkv_storage::{BucketClient, BucketError};
use serde::{Deserialize, Serialize};

const PROBE_OBJECT_COUNT: usize = 4;
const CREATES_PER_PROBE_OBJECT: u8 = 6;

/// The object `store`, which the first sequencer creates. It has no `Debug`, to keep it out of logs.
#[derive(Clone, Serialize, Deserialize)]
pub struct StoreDescriptor {
    /// Random.
    pub store_id: u128,
    /// Random. Whoever can read the bucket can already read every tenant's data.
    secret: [u128; 2],
    /// Where this object was read, and when it was stored there. It tells a store from its copies.
    #[serde(skip)]
    location: String,
}

impl Stored for StoreDescriptor {
    const MAGIC: [u8; 4] = *b"LKST";

    /// It is written only for a new store, which an older release then refuses at its start.
    fn get_format_version(&self) -> FormatVersion {
        FormatVersion::NEWEST
    }
}

impl StoreDescriptor {
    /// The name of the object.
    pub const OBJECT_NAME: &str = "store";

    /// Reads the descriptor.
    pub async fn read(bucket: &BucketClient) -> Result<Self, BucketError> {
        let (descriptor, object) = futures::join!(
            bucket.get_stored::<Self>(Self::OBJECT_NAME),
            bucket.head(Self::OBJECT_NAME)
        );
        // The GET's error comes first, because it names the cause.
        let (descriptor, creation_time) = (descriptor?, Timestamp::from(object?.last_modified));
        let location = format!("{} {creation_time}", bucket.get_bucket().get_url());
        Ok(Self { location, ..descriptor })
    }

    /// Reads the descriptor, and creates the store if the bucket has none.
    pub async fn read_or_create(bucket: &BucketClient) -> Result<Self, BucketError> {
        match Self::read(bucket).await {
            Err(BucketError::NotFound(_)) => {}
            outcome => return outcome,
        }
        if bucket.find_first("epochs/", "").await?.is_none() {
            probe_atomic_create(bucket).await?;
            let [store_id, secret @ ..] =
                [(); 3].map(|()| bucket.get_environment().get_random_u128());
            let descriptor = Self { store_id, secret, location: String::new() };
            bucket.create(Self::OBJECT_NAME, descriptor.encode().into()).await?;
        }
        Self::read(bucket).await
    }

    /// Returns the key for one `purpose`, such as signing tokens.
    pub fn derive_key(&self, purpose: &str) -> [u8; 32] {
        blake3::derive_key(purpose, self.secret.map(u128::to_le_bytes).as_flattened())
    }

    /// Like [`Self::derive_key`], but a copy of the bucket has another key.
    pub fn derive_location_key(&self, purpose: &str) -> [u8; 32] {
        blake3::keyed_hash(&self.derive_key(purpose), self.location.as_bytes()).into()
    }
}

/// Refuses a bucket on which two concurrent creates of one name succeed, since fencing needs that.
async fn probe_atomic_create(bucket: &BucketClient) -> Result<(), BucketError> {
    let probe_id = bucket.get_environment().get_random_u64();
    let names: Vec<String> = (0..PROBE_OBJECT_COUNT)
        .map(|index| format!("checkpoints/probes/{probe_id:x}-{index}"))
        .collect();
    let success_counts = join_all(names.iter().map(async |name| {
        let create = |value| bucket.get_bucket().create(name, Bytes::from(vec![value; 1024]));
        join_all((0..CREATES_PER_PROBE_OBJECT).map(create)).await.iter().flatten().count()
    }))
    .await;
    bucket.delete(&names).await?;
    match success_counts.into_iter().max() {
        Some(count @ 2..) => Err(BucketError::Refused(format!(
            "{count} concurrent PUTs with If-None-Match: * created one object; expected at most 1"
        ))),
        Some(1) => Ok(()),
        _ => Err(BucketError::Transient("no PUT with If-None-Match: * succeeded".into())),
    }
}
