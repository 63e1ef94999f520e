//! The newest values of deltas in key order, for the state run that replaces them.
//!
//! A tenant's values are stored in txid order. So they are read far ahead of the merge, in batches that hold only
//! these values: the reads are sequential as long as a batch has a few percent of a tenant's changes.

use std::collections::VecDeque;

use bytes::Bytes;
use logkv_protocol::HashRange;
use logkv_storage::BucketError;

use crate::layer::{
    EntryMerger, ExtentRead, KeyRange, Run, StoredValue, ValueLocation, gather_extents,
};

/// The memory of one batch. Each key range that is being built has one.
const BATCH_BYTES: usize = 64 << 20;
/// The memory that a value takes beside its bytes.
const VALUE_OVERHEAD_BYTES: usize = 192;

pub(super) struct DeltaValues<'a> {
    deltas: &'a [Run],
    merger: EntryMerger<'a>,
    batch: VecDeque<(ExtentRead<'a>, Bytes)>,
}

impl<'a> DeltaValues<'a> {
    pub async fn open(
        deltas: &'a [Run],
        range: HashRange,
        keys: &KeyRange,
    ) -> Result<Self, BucketError> {
        let merger = EntryMerger::open_key_range(deltas, range, keys, None).await?;
        Ok(Self { deltas, merger, batch: VecDeque::new() })
    }

    /// Returns the bytes of `read`, which is the newest value of a key above those of the earlier calls.
    pub async fn take_value(&mut self, read: ExtentRead<'_>) -> Result<Bytes, BucketError> {
        loop {
            match self.batch.pop_front() {
                Some((next, value))
                    if (next.source.id, next.extent) == (read.source.id, read.extent) =>
                {
                    return Ok(value);
                }
                // It belongs to a deleted tenant, or to a partial base.
                Some(_) => {}
                None => Box::pin(self.load_batch()).await?,
            }
        }
    }

    async fn load_batch(&mut self) -> Result<(), BucketError> {
        let (mut reads, mut size_bytes) = (Vec::new(), 0);
        while size_bytes < BATCH_BYTES
            && let Some((run_index, entry)) = self.merger.next_newest_entry(true).await?
        {
            if let ValueLocation::Source { extent, .. } = entry.value
                && let Some(StoredValue::InSource(read)) =
                    self.deltas[run_index].locate_value(&entry)?
            {
                size_bytes += extent.length as usize + VALUE_OVERHEAD_BYTES;
                reads.push(read);
            }
        }
        assert!(!reads.is_empty(), "the deltas must have the value that their merge has found");
        let values = gather_extents(reads.clone()).await?;
        self.batch = reads.into_iter().zip(values).collect();
        Ok(())
    }
}
