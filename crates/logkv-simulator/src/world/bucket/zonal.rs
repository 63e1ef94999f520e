//! The zonal buckets of the fast log.

use futures::FutureExt;
use logkv_log::fast_log::{FastEpoch, decode_pack};
use logkv_log::format::{Position, SEAL};
use logkv_storage::{Bucket, BucketError, ObjectInfo};

use super::ObjectStore;

/// The URL of each zone's bucket.
pub const ZONAL_URLS: [&str; 3] = ["s3://zone-0", "s3://zone-1", "s3://zone-2"];
/// The standard bucket's latency is this multiple of a zonal one's.
const LATENCY_RATIO: u64 = 10;

impl ObjectStore {
    pub(super) fn create_zonal_stores(&self) -> Vec<Self> {
        let (start_ms, end_ms) = self.latency_ms.clone().into_inner();
        let latency_ms = start_ms / LATENCY_RATIO..=end_ms.div_ceil(LATENCY_RATIO);
        let create_store = |url: &str| Self {
            location: url.into(),
            ..Self::without_zones(self.switch.clone(), self.random.clone(), latency_ms.clone())
        };
        ZONAL_URLS.map(create_store).into()
    }

    /// Returns the buckets at [`ZONAL_URLS`], each with its own faults and archive.
    pub fn get_zonal_stores(&self) -> &[Self] {
        &self.zonal_stores
    }

    /// Returns the number of requests to all zonal buckets so far.
    pub fn count_zonal_requests(&self) -> u64 {
        self.zonal_stores.iter().map(Self::get_request_count).sum()
    }

    /// Returns the name of a pack, an end record's object or a zonal object that still holds a segment up to `last`.
    pub(crate) async fn find_fast_segment(&self, last: Position) -> anyhow::Result<Option<String>> {
        for store in self.zonal_stores.iter().chain([self]) {
            for ObjectInfo { name, .. } in store.objects.list("", "", usize::MAX).await? {
                let bytes = store.objects.get(&name, None).await?;
                let packed = decode_pack(&name, &bytes).ok().map(|segments| segments[0].0);
                let zonal = FastEpoch::parse_slot_name(&name).filter(|_| bytes != SEAL);
                if packed.or(zonal).is_some_and(|position| position <= last) {
                    return Ok(Some(name));
                }
            }
        }
        Ok(None)
    }

    pub(super) fn find_zonal_store(&self, url: &str) -> Result<&Self, BucketError> {
        let mut stores = ZONAL_URLS.iter().zip(&self.zonal_stores);
        let store = stores.find_map(|(known_url, store)| (*known_url == url).then_some(store));
        store.ok_or_else(|| BucketError::Refused(format!("no zonal bucket has the URL {url}")))
    }

    /// Removes every object at once, as the loss of a zone does. The requests in flight take effect afterwards.
    pub fn lose_objects(&self) {
        let names = Vec::from_iter(self.state.lock().archive.keys().cloned());
        self.objects.delete(&names).now_or_never();
    }
}
