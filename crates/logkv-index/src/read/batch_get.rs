//! The read of many keys at one txid.
//!
//! Cached keys are read in interleaved groups. From the first miss on, the rest are read concurrently.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use futures::{StreamExt, TryStreamExt, stream};
use logkv_protocol::limits::MAX_BATCH_GET_BYTES;
use logkv_protocol::v1::Entry;
use logkv_protocol::{Result, Tenant, Txid};
use logkv_runtime::interleave;

use super::Version;
use crate::ShardIndex;
use crate::shard::ReadError;

/// More would exceed the misses that a processor can have in flight.
const INTERLEAVED_KEY_COUNT: usize = 8;
/// A cache refuses the misses of a tenant whose queue is long, so a batch must not queue all of its own.
const CONCURRENT_KEY_COUNT: usize = 64;

impl ShardIndex {
    /// Returns those of `keys` that have a value at `at`, in their order. It fails with `too_large`,
    /// before it fetches the excess, if they and their values exceed [`MAX_BATCH_GET_BYTES`].
    pub async fn batch_get(
        &self,
        tenant: Tenant<'_>,
        keys: &[String],
        at: Txid,
    ) -> Result<Vec<Entry>> {
        let total_bytes = &AtomicUsize::new(0);
        let item_sizes: &Vec<_> = &keys.iter().map(|_| AtomicUsize::new(0)).collect();
        let read_key = |index: usize| async move {
            // A key counts once, however often its read is attempted.
            let admit_value = |length: usize| {
                let size_bytes = keys[index].len() + length;
                let added_bytes = size_bytes - item_sizes[index].swap(size_bytes, Relaxed);
                let sum_bytes = total_bytes.fetch_add(added_bytes, Relaxed) + added_bytes;
                if sum_bytes <= MAX_BATCH_GET_BYTES {
                    Ok(())
                } else {
                    Err(ReadError::BatchTooLarge)
                }
            };
            let version =
                self.get_if_admitted(tenant, keys[index].as_bytes(), at, admit_value).await?;
            version.iter().try_for_each(|version| admit_value(version.value.len()))?;
            Result::<_>::Ok((index, version))
        };
        let (mut versions, mut missed_indexes) = (vec![None; keys.len()], Vec::new());
        let hashes: Vec<_> =
            keys.iter().map(|key| self.compute_row_hash(tenant, key.as_bytes())).collect();
        for start in (0..keys.len()).step_by(INTERLEAVED_KEY_COUNT) {
            let indexes = start..keys.len().min(start + INTERLEAVED_KEY_COUNT);
            if !missed_indexes.is_empty() {
                missed_indexes.extend(indexes);
                continue;
            }
            self.context.prefetch_rows(&hashes[indexes.clone()]);
            let outcomes = interleave(indexes.clone().map(read_key)).await;
            for (index, outcome) in indexes.zip(outcomes) {
                match outcome {
                    Some(outcome) => (_, versions[index]) = outcome?,
                    None => missed_indexes.push(index),
                }
            }
        }
        let mut reads =
            stream::iter(missed_indexes).map(read_key).buffer_unordered(CONCURRENT_KEY_COUNT);
        while let Some((index, version)) = reads.try_next().await? {
            versions[index] = version;
        }
        let create_entry = |(key, version): (&String, Option<Version>)| {
            version.map(|Version { value, txid, ttl_ms }| Entry {
                key: key.clone(),
                value,
                txid,
                ttl_ms,
            })
        };
        Ok(keys.iter().zip(versions).filter_map(create_entry).collect())
    }
}
