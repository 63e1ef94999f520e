//! The table of recent request IDs, which makes a write apply at most once.
//!
//! Entries are grouped by the creation time in their ID. A lookup therefore touches one map that fits
//! in the processor's cache, no rehash stalls writes, and expiry drops whole maps.

use std::collections::BTreeMap;

use logkv_protocol::{Timestamp, Txid};
use logkv_runtime::HashMap;

use crate::format::RequestIdentity;
use crate::wire::FailedRead;

const GROUP_WIDTH_US: u64 = 8000;

/// The low half of a write's txid, and its folded content hash.
type Entry = (u32, u32);

fn fold_content_hash(request: &RequestIdentity) -> u32 {
    (request.content_hash ^ (request.content_hash >> 32)) as u32
}

impl RequestIdentity {
    /// Returns 32 bits that differ for tenants with equal hashes.
    pub fn compute_tenant_tag(self, public_name: &str) -> u32 {
        self.bind_to_tenant(public_name).key as u32
    }

    /// Returns the identity that release 0.5 has logged in format 4, with the tenant's tag in the high half of the
    /// content hash.
    pub fn tag_with_tenant(self, public_name: &str) -> Self {
        let tag = u64::from(self.compute_tenant_tag(public_name));
        Self { content_hash: self.content_hash ^ (tag << 32), ..self }
    }
}

/// What the table knows of a request ID.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RequestMatch {
    /// No recent write has it.
    Absent,
    /// An earlier attempt of the same write got this txid.
    Same(Txid),
    /// A write with other contents has it.
    Different,
}

/// The txid and the content hash of each recent write, and the recent refusals that are final.
#[derive(Debug, Default)]
pub struct RequestTable {
    /// Each has a map for each high half of its txids, which is almost always one.
    groups: BTreeMap<u64, BTreeMap<u32, HashMap<u64, Entry>>>,
    /// In the same groups, by the key and the content hash.
    refusals: BTreeMap<u64, HashMap<(u64, u64), FailedRead>>,
}

impl RequestTable {
    /// Looks up the write with this tenant and request ID.
    pub fn find_request(&self, request: &RequestIdentity) -> RequestMatch {
        let group = self.groups.get(&(request.creation_time.0 / GROUP_WIDTH_US));
        let mut maps = group.into_iter().flatten();
        match maps.find_map(|(high_half, map)| Some((high_half, map.get(&request.key)?))) {
            None => RequestMatch::Absent,
            Some((_, (_, hash))) if *hash != fold_content_hash(request) => RequestMatch::Different,
            Some((high_half, (low_half, _))) => {
                RequestMatch::Same(Txid(u64::from(*high_half) << 32 | u64::from(*low_half)))
            }
        }
    }

    /// Records a write.
    pub fn insert_request(&mut self, request: &RequestIdentity, txid: Txid) {
        let group = self.groups.entry(request.creation_time.0 / GROUP_WIDTH_US).or_default();
        let map = group.entry((txid.0 >> 32) as u32).or_default();
        map.insert(request.key, (txid.0 as u32, fold_content_hash(request)));
    }

    /// Returns why an earlier attempt with this tenant, request ID and content was refused.
    pub fn find_refusal(&self, request: &RequestIdentity) -> Option<FailedRead> {
        let group = self.refusals.get(&(request.creation_time.0 / GROUP_WIDTH_US))?;
        group.get(&(request.key, request.content_hash)).copied()
    }

    /// Records that no attempt of `request` may be applied.
    pub fn insert_refusal(&mut self, request: &RequestIdentity, read: FailedRead) {
        let group = self.refusals.entry(request.creation_time.0 / GROUP_WIDTH_US).or_default();
        group.insert((request.key, request.content_hash), read);
    }

    /// Forgets IDs that were created before `horizon`, and none that were created later.
    pub(super) fn expire_requests(&mut self, horizon: Timestamp) {
        remove_groups_below(&mut self.groups, horizon);
        remove_groups_below(&mut self.refusals, horizon);
    }
}

fn remove_groups_below<T>(groups: &mut BTreeMap<u64, T>, horizon: Timestamp) {
    while let Some(group) = groups.first_entry()
        && *group.key() < horizon.0 / GROUP_WIDTH_US
    {
        group.remove();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn txids_are_restored_across_a_multiple_of_two_to_the_32() {
        let (mut table, txids) = (RequestTable::default(), (5 << 32) - 3..(5 << 32) + 3);
        let create = |key| RequestIdentity { key, content_hash: 7, creation_time: Timestamp(9000) };
        txids.clone().for_each(|txid| table.insert_request(&create(txid), Txid(txid)));
        table.expire_requests(Timestamp(9000));
        for txid in txids {
            assert_eq!(table.find_request(&create(txid)), RequestMatch::Same(Txid(txid)));
        }
        table.expire_requests(Timestamp(16_000));
        assert_eq!(table.find_request(&create(5 << 32)), RequestMatch::Absent);
    }
}
