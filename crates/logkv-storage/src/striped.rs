//! One store on several bucket stand-ins, so that no single machine limits a benchmark.
//!
//! Each name belongs to one stripe, so a create is as atomic as on that stripe. A merged listing is
//! not a snapshot, like any listing of several pages. The small objects whose newest one is found
//! with a single LIST therefore stay together on the first stripe.
//!
//! With a different list of stripes, objects would appear to be missing. So each stripe records its
//! index and the stripe count, under the name of the store's descriptor: opening one stripe as a
//! whole store then fails, and so does opening a whole store as a stripe. Each also has the
//! random ID of its list, which tells it from the same stripe of another store. The stripes that release 0.2
//! has labelled have none, and are told apart by the store's ID in their segments.

use std::ops::Range;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::try_join_all;
use tokio::sync::OnceCell;
use xxhash_rust::xxh3::xxh3_64;

use crate::{Bucket, BucketError, ObjectInfo};

const LABEL_NAME: &str = "store";
/// Where the descriptor is stored instead.
const MOVED_DESCRIPTOR_NAME: &str = "store-descriptor";
const LIST_ID_NAME: &str = "stripe-list-id";
const UNSTRIPED_PREFIXES: [&str; 4] = ["store", "epochs/", "checkpoints/", "snapshots/log/"];
/// Seals hold no store ID, and never expire.
const MAX_LOG_OBJECT_COUNT: usize = 1000;

type StoreIdDecoder = fn(&str, &[u8]) -> Option<u128>;

/// A [`Bucket`] whose objects are spread over others by the hash of their names.
pub struct StripedBucket {
    stripes: Vec<Arc<dyn Bucket>>,
    decode_store_id: StoreIdDecoder,
    /// Set once every stripe's label has been checked.
    label_check: OnceCell<()>,
}

impl StripedBucket {
    /// Every process of a store must pass the same `stripes`, in the same order.
    /// `decode_store_id` gets the name and the bytes of the descriptor or of a segment.
    pub fn new(stripes: Vec<Arc<dyn Bucket>>, decode_store_id: StoreIdDecoder) -> Self {
        assert!(!stripes.is_empty(), "stripes must not be empty");
        Self { stripes, decode_store_id, label_check: OnceCell::new() }
    }

    async fn get_stripes(&self) -> Result<&[Arc<dyn Bucket>], BucketError> {
        let check = async || {
            self.check_labels().await?;
            self.check_list_ids().await
        };
        self.label_check.get_or_try_init(check).await?;
        Ok(&self.stripes)
    }

    /// The first stripe is labelled last, so once it has a label, a missing one is a lost stripe.
    async fn check_labels(&self) -> Result<(), BucketError> {
        let is_new = crate::allow_absence(self.check_label(0, false).await)?.is_none();
        if is_new {
            self.create_list_ids().await?;
        }
        let checks = (1..self.stripes.len()).map(|index| self.check_label(index, is_new));
        match try_join_all(checks).await {
            Err(BucketError::NotFound(_)) => {
                Err(BucketError::Refused("a stripe is empty, but the first one is not".into()))
            }
            Ok(_) if is_new => self.label_first_stripe().await,
            result => result.map(drop),
        }
    }

    /// Refuses if another stripe has segments: the first was then lost, not new.
    async fn label_first_stripe(&self) -> Result<(), BucketError> {
        let listings =
            try_join_all(self.stripes.iter().map(|stripe| stripe.list("log/", "", 1))).await?;
        // A process that labelled the first stripe meanwhile may have written those segments.
        match self.check_label(0, listings.concat().is_empty()).await {
            Err(BucketError::NotFound(_)) => {
                Err(BucketError::Refused("the first stripe is empty, but another is not".into()))
            }
            result => result,
        }
    }

    async fn check_label(&self, index: usize, may_create: bool) -> Result<(), BucketError> {
        let (stripe, label) =
            (&self.stripes[index], format!("stripe {} of {}", index + 1, self.stripes.len()));
        if may_create {
            match stripe.create(LABEL_NAME, label.clone().into()).await {
                Err(BucketError::Conflict(_)) => {}
                result => return result,
            }
        }
        let stored = stripe.get(LABEL_NAME, None).await?;
        // A whole store's descriptor holds a secret, so it is not printed.
        let actual = str::from_utf8(&stored).ok().filter(|text| text.starts_with("stripe "));
        if actual == Some(&label) {
            return Ok(());
        }
        let actual = actual.unwrap_or("a store without stripes");
        Err(BucketError::Refused(format!("an endpoint holds {actual}; expected {label}")))
    }

    /// Does nothing if any stripe has a label. Every ID therefore precedes the first label.
    #[allow(clippy::disallowed_methods, reason = "the simulator has no stripes")]
    async fn create_list_ids(&self) -> Result<(), BucketError> {
        if self.read_from_each_stripe(LABEL_NAME).await?.iter().any(Option::is_some) {
            return Ok(());
        }
        let new_id = format!("{:032x}", rand::random::<u128>());
        let id = create_list_id(&*self.stripes[0], new_id.into()).await?;
        let uploads = self.stripes[1..].iter().map(|stripe| create_list_id(&**stripe, id.clone()));
        try_join_all(uploads).await.map(drop)
    }

    /// Requires the same list ID on every stripe or, if none has one, the same store ID.
    async fn check_list_ids(&self) -> Result<(), BucketError> {
        let list_ids = self.read_from_each_stripe(LIST_ID_NAME).await?;
        if list_ids.iter().any(Option::is_some) {
            return require_equal_ids(&list_ids, &format!("objects {LIST_ID_NAME}"));
        }
        let reads = (0..self.stripes.len()).map(|index| self.read_store_id(index));
        require_equal_ids(&try_join_all(reads).await?, "segments")
    }

    async fn read_store_id(&self, index: usize) -> Result<u128, BucketError> {
        let stripe = &*self.stripes[index];
        let objects = stripe.list("log/", "", MAX_LOG_OBJECT_COUNT).await?;
        let names = objects.iter().rev().map(|object| object.name.as_str());
        for name in (index == 0).then_some(MOVED_DESCRIPTOR_NAME).into_iter().chain(names) {
            let bytes = read_object(stripe, name).await?;
            if let Some(store_id) = bytes.and_then(|bytes| (self.decode_store_id)(name, &bytes)) {
                return Ok(store_id);
            }
        }
        Err(BucketError::Refused(format!(
            "stripe {} has no segment, so the stripes may belong to different stores; if the list is \
             right, create an object {LIST_ID_NAME} with the same random text on every stripe",
            index + 1
        )))
    }

    async fn read_from_each_stripe(&self, name: &str) -> Result<Vec<Option<Bytes>>, BucketError> {
        try_join_all(self.stripes.iter().map(|stripe| read_object(&**stripe, name))).await
    }

    fn get_stripe_index(&self, name: &str) -> usize {
        if is_unstriped(name) {
            0
        } else {
            (xxh3_64(name.as_bytes()) % self.stripes.len() as u64) as usize
        }
    }

    async fn get_stripe(&self, name: &str) -> Result<&dyn Bucket, BucketError> {
        Ok(&*self.get_stripes().await?[self.get_stripe_index(name)])
    }
}

async fn read_object(stripe: &dyn Bucket, name: &str) -> Result<Option<Bytes>, BucketError> {
    crate::allow_absence(stripe.get(name, None).await)
}

/// `ids` has one ID for each stripe, and `source` says where they were read.
fn require_equal_ids<T: PartialEq>(ids: &[T], source: &str) -> Result<(), BucketError> {
    let Some(index) = ids.iter().position(|id| *id != ids[0]) else { return Ok(()) };
    Err(BucketError::Refused(format!(
        "stripes 1 and {} belong to different stores, according to their {source}",
        index + 1
    )))
}

/// Returns the ID that `stripe` then has, which is `id` unless another process was earlier.
async fn create_list_id(stripe: &dyn Bucket, id: Bytes) -> Result<Bytes, BucketError> {
    match stripe.create(LIST_ID_NAME, id.clone()).await {
        Err(BucketError::Conflict(_)) => stripe.get(LIST_ID_NAME, None).await,
        result => result.map(|()| id),
    }
}

fn is_unstriped(name: &str) -> bool {
    UNSTRIPED_PREFIXES.iter().any(|prefix| name.starts_with(prefix))
}

fn get_stored_name(name: &str) -> &str {
    if name == LABEL_NAME { MOVED_DESCRIPTOR_NAME } else { name }
}

#[async_trait]
impl Bucket for StripedBucket {
    fn get_response_time(&self) -> Option<std::time::SystemTime> {
        self.stripes.iter().filter_map(|stripe| stripe.get_response_time()).max()
    }

    fn is_striped(&self) -> bool {
        self.stripes.len() > 1
    }

    fn is_versioned(&self) -> bool {
        self.stripes.iter().any(|stripe| stripe.is_versioned())
    }

    fn get_location(&self) -> String {
        self.stripes[0].get_location()
    }

    fn open_zonal_bucket(&self, url: &str) -> Result<Arc<dyn Bucket>, BucketError> {
        self.stripes[0].open_zonal_bucket(url)
    }

    fn skip_checksum_test(&self) {
        self.stripes.iter().for_each(|stripe| stripe.skip_checksum_test());
    }

    async fn create(&self, name: &str, payload: Bytes) -> Result<(), BucketError> {
        self.get_stripe(name).await?.create(get_stored_name(name), payload).await
    }

    async fn get(&self, name: &str, range: Option<Range<u64>>) -> Result<Bytes, BucketError> {
        self.get_stripe(name).await?.get(get_stored_name(name), range).await
    }

    async fn head(&self, name: &str) -> Result<ObjectInfo, BucketError> {
        self.get_stripe(name).await?.head(get_stored_name(name)).await
    }

    async fn find_deletion_time(
        &self,
        name: &str,
    ) -> Result<Option<std::time::SystemTime>, BucketError> {
        self.get_stripe(name).await?.find_deletion_time(get_stored_name(name)).await
    }

    async fn list(
        &self,
        prefix: &str,
        start_after: &str,
        limit: usize,
    ) -> Result<Vec<ObjectInfo>, BucketError> {
        let stripe_count = if is_unstriped(prefix) { 1 } else { self.stripes.len() };
        let stripes = self.get_stripes().await?[..stripe_count].iter();
        let mut objects =
            try_join_all(stripes.map(|stripe| stripe.list(prefix, start_after, limit)))
                .await?
                .concat();
        objects.sort_by(|left, right| left.name.cmp(&right.name));
        objects.truncate(limit);
        Ok(objects)
    }

    async fn delete(&self, names: &[String]) -> Result<(), BucketError> {
        let mut groups = vec![Vec::new(); self.stripes.len()];
        for name in names {
            groups[self.get_stripe_index(name)].push(get_stored_name(name).to_owned());
        }
        let stripes = self.get_stripes().await?.iter().zip(&groups);
        let deletions = stripes
            .filter(|(_, names)| !names.is_empty())
            .map(|(stripe, names)| stripe.delete(names));
        try_join_all(deletions).await.map(drop)
    }
}
