//! The tenants' exact sizes at the txid of an image or a base, whose compaction visits every live row anyway.

use logkv_protocol::{Tenant, TenantHash, Txid};

use crate::layer::{SortKey, parse_sort_key, parse_tenant_hash};

pub(crate) struct CompactedSizes {
    pub txid: Txid,
    /// The sort key prefix of each tenant that has a live key, ascending, and the bytes of its keys and values.
    tenants: Vec<(Box<[u8]>, u64)>,
}

impl CompactedSizes {
    pub fn new(txid: Txid) -> Self {
        Self { txid, tenants: Vec::new() }
    }

    /// Counts a live row. Its `sort_key` must be above those of the earlier calls.
    pub fn add_row(&mut self, sort_key: &[u8], value_bytes: usize) {
        if self.tenants.last().is_none_or(|(prefix, _)| !sort_key.starts_with(prefix)) {
            let prefix_length = sort_key.len() - parse_sort_key(sort_key).1.len();
            self.tenants.push((sort_key[..prefix_length].into(), 0));
        }
        let (prefix, size_bytes) = self.tenants.last_mut().expect("the row's tenant was added");
        *size_bytes += (sort_key.len() - prefix.len() + value_bytes) as u64;
    }

    /// Adds the rows of the next key range.
    pub fn append_sizes(&mut self, later: Self) {
        for (prefix, size_bytes) in later.tenants {
            match self.tenants.last_mut().filter(|(last_prefix, _)| *last_prefix == prefix) {
                Some((_, total_bytes)) => *total_bytes += size_bytes,
                None => self.tenants.push((prefix, size_bytes)),
            }
        }
    }

    /// Returns the hash and the size of each tenant, in hash order.
    pub fn iterate_tenants(&self) -> impl Iterator<Item = (TenantHash, u64)> {
        self.tenants.iter().map(|(prefix, size_bytes)| (parse_tenant_hash(prefix), *size_bytes))
    }

    /// Returns the size of `tenant`, which must be in the compaction's shard.
    pub fn get_size(&self, tenant: Tenant<'_>) -> u64 {
        let prefix = SortKey::new(tenant, &[]);
        let index = self.tenants.binary_search_by(|(other, _)| (**other).cmp(&prefix));
        index.map_or(0, |index| self.tenants[index].1)
    }
}
