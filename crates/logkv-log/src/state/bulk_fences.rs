//! The recent fences, which refuse the transactions of interrupted bulk commands (journal/bulk-fences.md).

use std::collections::VecDeque;
use std::time::Duration;

use logkv_protocol::limits::{MAX_REQUEST_ID_AGE, MAX_REQUEST_ID_LEAD};
use logkv_protocol::{TenantHash, Timestamp, find_common_prefix};
use serde::{Deserialize, Serialize};

/// After this time, the request ID of every transaction that was sent before a fence has expired.
const FENCE_LIFETIME: Duration = MAX_REQUEST_ID_AGE.saturating_add(MAX_REQUEST_ID_LEAD);
/// For one tenant and writer. Beyond it, the two oldest are merged.
const MAX_FENCES_PER_WRITER: usize = 64;

/// Refuses each transaction with a lower `fence_version` that writes a key under `prefix`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct BulkFence {
    /// Tenants with equal hashes share their fences, which costs only a retry.
    pub tenant_hash: TenantHash,
    /// Invariant: `writer` may write every key under it.
    pub prefix: String,
    /// As in a transaction.
    pub writer: String,
}

/// Each fence with its version, which is the time of its proposal. Invariant: the versions increase.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct BulkFences(VecDeque<(Timestamp, BulkFence)>);

impl BulkFences {
    /// Returns the version of the newest fence.
    pub fn get_last_version(&self) -> Timestamp {
        self.0.back().map(|(version, _)| *version).unwrap_or_default()
    }

    /// Returns the prefixes of the tenant's fences above `version`.
    pub fn iterate_prefixes(
        &self,
        tenant_hash: TenantHash,
        version: Timestamp,
    ) -> impl Iterator<Item = &str> {
        let newer = self.0.iter().rev().take_while(move |(other, _)| *other > version);
        newer
            .filter(move |(_, fence)| fence.tenant_hash == tenant_hash)
            .map(|(_, fence)| &*fence.prefix)
    }

    /// Appends `fence` with `version`.
    pub fn add_fence(&mut self, version: Timestamp, fence: &BulkFence) -> Result<(), String> {
        if version <= self.get_last_version() {
            return Err(format!(
                "fence version {version} is not above {}",
                self.get_last_version()
            ));
        }
        self.0.push_back((version, fence.clone()));
        let is_of_writer = |index: &usize| {
            let (_, other) = &self.0[*index];
            other.tenant_hash == fence.tenant_hash && other.writer == fence.writer
        };
        let indexes: Vec<usize> = (0..self.0.len()).filter(is_of_writer).collect();
        if indexes.len() > MAX_FENCES_PER_WRITER {
            let [oldest, next] = [indexes[0], indexes[1]].map(|index| &self.0[index].1.prefix);
            self.0[indexes[1]].1.prefix = find_common_prefix(oldest, next).to_owned();
            self.0.remove(indexes[0]);
        }
        Ok(())
    }

    /// Removes the fences that have expired at `commit_time`.
    pub fn expire_fences(&mut self, commit_time: Timestamp) {
        while self.0.pop_front_if(|(version, _)| *version < commit_time - FENCE_LIFETIME).is_some()
        {
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fences_are_bounded_and_cover_their_prefixes_but_no_other_writers() {
        let (mut fences, tenant_hash) = (BulkFences::default(), TenantHash(1));
        let get_writer = |serial: u64| ["a", "b"][serial as usize % 2];
        let get_prefix = |serial| format!("{}/{serial}/", get_writer(serial));
        for serial in 1..=1000 {
            let fence = BulkFence {
                tenant_hash,
                prefix: get_prefix(serial),
                writer: get_writer(serial).into(),
            };
            fences.add_fence(Timestamp(serial), &fence).unwrap();
        }
        assert_eq!(fences.0.len(), 2 * MAX_FENCES_PER_WRITER);
        let is_fenced = |tenant_hash, key: &str, version| {
            fences
                .iterate_prefixes(tenant_hash, Timestamp(version))
                .any(|prefix| key.starts_with(prefix))
        };
        assert!((1..=1000).all(|serial| is_fenced(tenant_hash, &get_prefix(serial), serial - 1)));
        assert!(!is_fenced(tenant_hash, &get_prefix(990), 990));
        assert!(!is_fenced(tenant_hash, "c/", 0) && !is_fenced(TenantHash(2), "a/2/", 0));
        fences.expire_fences(Timestamp(1000) + FENCE_LIFETIME);
        assert_eq!(fences.0.len(), 1);
    }
}
