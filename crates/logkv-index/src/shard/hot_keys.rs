//! The keys that a node reads most often, with which its next process can warm its memory.

use std::cell::Cell;
use std::sync::Arc;

use bytes::{BufMut, Bytes};
use logkv_protocol::{Result, Tenant};

use super::ShardIndex;
use crate::memory::RowKey;

/// What follows an encoded key: `length u16 | read count u8`.
const KEY_TRAILER_BYTES: usize = 3;

/// A key with a cached row.
pub struct HotKey {
    /// Its recent reads. The count saturates.
    read_count: u8,
    /// The tenant's stored name.
    tenant: String,
    key: Vec<u8>,
}

impl HotKey {
    /// Returns the tenant with its stored name.
    pub fn get_tenant(&self) -> Tenant<'_> {
        Tenant::from_stored_name(&self.tenant)
    }
}

/// Hot keys by ascending read count. Each is `tenant | 0 | key` and a trailer, so the list is read from its end.
#[derive(Default)]
pub struct HotKeyList(pub Bytes);

/// Removes the last key from `bytes`, and returns its encoding and its read count.
fn pop_key<'a>(bytes: &mut &'a [u8]) -> Option<(&'a [u8], u8)> {
    let (rest, &[low, high, read_count]) = bytes.split_last_chunk::<KEY_TRAILER_BYTES>()?;
    *bytes = rest;
    let start = rest.len().checked_sub(u16::from_le_bytes([low, high]).into())?;
    Some((bytes.split_off(start..)?, read_count))
}

impl HotKeyList {
    /// Lists the most often read keys of `indexes`, which are of one node and in hash order, in at most
    /// `max_size_bytes`. It omits deleted keys, whose erasure a list must not delay. Blocks while it visits the rows.
    pub fn collect(indexes: &[Arc<ShardIndex>], max_size_bytes: usize) -> Self {
        let Some(first_index) = indexes.first() else { return Self::default() };
        let mut keys_by_count = vec![Vec::new(); 1 << u8::BITS];
        // Keys with `min_read_count` or less are not added.
        let (mut size_bytes, min_read_count) = (0, Cell::new(0));
        let is_selected = |read_count| read_count > min_read_count.get();
        first_index.context.rows.visit_live_keys(is_selected, |row_key, read_count| {
            let tenant = Tenant::from_stored_name(row_key.tenant);
            let index =
                indexes.get(indexes.partition_point(|index| index.range.last < tenant.hash));
            // The row of a closed replica has another hash.
            if index.is_none_or(|index| index.compute_row_hash(tenant, row_key.key) != row_key.hash)
            {
                return;
            }
            let (keys, key) = (&mut keys_by_count[usize::from(read_count)], row_key.encode());
            keys.put_slice(&key);
            keys.put_u16_le(key.len() as u16);
            keys.put_u8(read_count);
            size_bytes += key.len() + KEY_TRAILER_BYTES;
            while size_bytes > max_size_bytes {
                let coldest = &mut keys_by_count[usize::from(min_read_count.get())];
                match pop_key(&mut &coldest[..]).map(|(key, _)| key.len() + KEY_TRAILER_BYTES) {
                    Some(length) => {
                        coldest.truncate(coldest.len() - length);
                        size_bytes -= length;
                    }
                    None => {
                        coldest.shrink_to_fit();
                        min_read_count.set(min_read_count.get() + 1);
                    }
                }
            }
        });
        Self(keys_by_count.concat().into())
    }

    /// Returns the keys, the most often read first.
    pub fn iterate_keys(&self) -> impl Iterator<Item = HotKey> {
        let mut bytes = &self.0[..];
        std::iter::from_fn(move || {
            let (key, read_count) = pop_key(&mut bytes)?;
            let RowKey { tenant, key, .. } = RowKey::try_decode(0, key)?;
            Some(HotKey { read_count, tenant: tenant.into(), key: key.into() })
        })
    }
}

impl ShardIndex {
    /// Reads `hot_key`, which is of this shard, and offers its row as if this replica had served its reads.
    pub async fn warm_row(&self, hot_key: &HotKey) -> Result<()> {
        let (tenant, key) = (hot_key.get_tenant(), &hot_key.key);
        self.context.rows.raise_ghost_count(self.compute_row_hash(tenant, key), hot_key.read_count);
        self.get(tenant, key, self.get_applied_txid()).await.map(drop)
    }
}
