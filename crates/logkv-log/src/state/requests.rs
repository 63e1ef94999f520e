//! The table of recent request IDs, which makes a write apply at most once.
//!
//! Entries are grouped by the creation time in their ID. A lookup therefore touches one small map,
//! no map grows large enough for its rehash to stall writes, and expiry drops whole maps.

use std::collections::BTreeMap;

use logkv_protocol::{Timestamp, Txid};
use logkv_runtime::HashMap;

use crate::format::RequestIdentity;

const GROUP_WIDTH_US: u64 = 64_000;

/// The txid and the content hash of each recent write.
#[derive(Debug, Default)]
pub struct RequestTable {
    groups: BTreeMap<u64, HashMap<u64, (Txid, u64)>>,
}

impl RequestTable {
    /// Returns the txid and the content hash of the write with this tenant and request ID.
    pub fn find_request(&self, request: &RequestIdentity) -> Option<(Txid, u64)> {
        self.groups.get(&(request.creation_time.0 / GROUP_WIDTH_US))?.get(&request.key).copied()
    }

    /// Records a write.
    pub fn insert_request(&mut self, request: &RequestIdentity, txid: Txid) {
        let group = self.groups.entry(request.creation_time.0 / GROUP_WIDTH_US).or_default();
        group.insert(request.key, (txid, request.content_hash));
    }

    /// Forgets IDs that were created before `horizon`, and none that were created later.
    pub(super) fn expire_requests(&mut self, horizon: Timestamp) {
        while let Some(group) = self.groups.first_entry()
            && *group.key() < horizon.0 / GROUP_WIDTH_US
        {
            group.remove();
        }
    }
}
