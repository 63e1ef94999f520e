//! The writes that this node and its peers have taken, until the feed gives them txids. It does no I/O.
//!
//! It is only a cache: the sequencer sends whatever is missing here.

use std::collections::{BTreeMap, VecDeque};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use logkv_log::format::WriteSource;
use logkv_log::record::{RecordError, iterate_transactions};
use logkv_log::shard::NodeId;
use logkv_log::wire::SliceOrder;
use logkv_protocol::limits::AVAILABILITY_TIMEOUT;
use logkv_runtime::{Instant, prefetch_value};

/// A refused write gets no txid. Any other may wait this long in an overloaded sequencer, which would
/// stay overloaded if it had to send the write back.
const BATCH_TIMEOUT: Duration = AVAILABILITY_TIMEOUT;
const MAX_SIZE_BYTES: usize = 256 << 20;

/// Writes of one node.
pub(super) struct SharedBatch {
    /// The first of `write_ids`, for a search that stays in the queue.
    first_write_id: u64,
    /// Increasing.
    write_ids: Vec<u64>,
    /// Where each write starts in `records`, and then the length of those.
    offsets: Vec<u32>,
    records: Bytes,
    arrival: Instant,
    /// The writes that have become part of a slice.
    used_count: AtomicUsize,
}

impl SharedBatch {
    /// `records` are the verified transactions of `write_ids`.
    pub fn new(write_ids: Vec<u64>, records: Bytes, now: Instant) -> Result<Self, RecordError> {
        let (mut offsets, mut offset) = (Vec::with_capacity(write_ids.len() + 1), 0);
        offsets.push(offset);
        for transaction in iterate_transactions(&records) {
            offset += transaction?.as_bytes().len() as u32;
            offsets.push(offset);
        }
        if write_ids.is_empty() || offsets.len() != write_ids.len() + 1 {
            return Err(RecordError::Malformed);
        }
        let first_write_id = write_ids[0];
        Ok(Self { first_write_id, write_ids, offsets, records, arrival: now, used_count: 0.into() })
    }
}

#[derive(Default)]
pub(super) struct SharedWrites {
    /// In the order of their write IDs.
    batches: BTreeMap<NodeId, VecDeque<SharedBatch>>,
    size_bytes: usize,
}

impl SharedWrites {
    pub fn insert_batch(&mut self, node_id: NodeId, batch: SharedBatch) {
        let batches = self.batches.entry(node_id).or_default();
        self.size_bytes -= remove_obsolete_batches(batches, batch.arrival);
        // An abandoned connection may deliver a batch after its replacement has delivered a later one.
        let is_next =
            batches.back().and_then(|last| last.write_ids.last()) < batch.write_ids.first();
        if is_next {
            self.size_bytes += batch.records.len();
            batches.push_back(batch);
        }
        while self.size_bytes > MAX_SIZE_BYTES {
            let queues = self.batches.values_mut().filter(|batches| !batches.is_empty());
            let oldest =
                queues.min_by_key(|batches| batches[0].arrival).and_then(VecDeque::pop_front);
            self.size_bytes -= oldest.expect("size_bytes is that of the batches").records.len();
        }
    }

    /// Removes the batches of the nodes that no longer send any.
    pub fn remove_expired_batches(&mut self, now: Instant) {
        self.batches.retain(|_, batches| {
            self.size_bytes -= remove_obsolete_batches(batches, now);
            !batches.is_empty()
        });
    }

    /// Builds the slice of `order` and the verified `payload`, unless a write is missing.
    pub fn assemble_slice(&self, order: &SliceOrder, payload: &[u8]) -> Option<Bytes> {
        let mut writes = Vec::with_capacity(order.iterate_sources().count());
        for source in order.iterate_sources() {
            writes.push(self.find_write(source)?);
        }
        let slice = order.assemble_slice(payload, writes.iter().map(|(_, record)| *record))?;
        for run in writes.chunk_by(|a, b| std::ptr::eq(a.0, b.0)) {
            run[0].0.used_count.fetch_add(run.len(), Relaxed);
        }
        Some(slice.into())
    }

    fn find_write(&self, source: WriteSource) -> Option<(&SharedBatch, &[u8])> {
        let batches = self.batches.get(&source.node_id)?;
        let end = batches.partition_point(|batch| batch.first_write_id <= source.write_id);
        let batch = &batches[end.checked_sub(1)?];
        let index = batch.write_ids.binary_search(&source.write_id).ok()?;
        let [start, end] = [index, index + 1].map(|index| batch.offsets[index] as usize);
        prefetch_value(&batch.records[start..end]);
        Some((batch, &batch.records[start..end]))
    }
}

/// Removes the batches that are used or expired, and returns their size.
fn remove_obsolete_batches(batches: &mut VecDeque<SharedBatch>, now: Instant) -> usize {
    let mut size_bytes = 0;
    batches.retain(|batch| {
        let is_needed = batch.used_count.load(Relaxed) < batch.write_ids.len()
            && now - batch.arrival < BATCH_TIMEOUT;
        size_bytes += if is_needed { 0 } else { batch.records.len() };
        is_needed
    });
    size_bytes
}
