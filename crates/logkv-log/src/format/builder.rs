//! Builds a segment in two steps.
//!
//! The header, which the next segment's header depends on, needs only a summary of each
//! transaction, which is taken while its bytes are in the processor's cache. Copying the values takes longer, and can then run on any thread.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use logkv_protocol::TenantHash;
use logkv_protocol::v1::Mutation;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::segment::ENTRY_BYTES;
use super::{DirectoryEntry, RequestIdentity, Segment, SegmentHeader};
use crate::record::{self, TransactionView};
use crate::shard::NodeId;

/// A transaction that has a txid and waits for the next segment.
#[derive(Clone, Debug)]
pub struct PendingTransaction {
    /// One well-formed transaction.
    pub record: Bytes,
    /// The hash in `record`.
    pub tenant_hash: TenantHash,
    /// The write.
    pub request: RequestIdentity,
}

/// Names a write that the node which took it has passed to the replicas of its shard.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct WriteSource {
    /// The node that sent the write.
    pub node_id: NodeId,
    /// That node's number for the write.
    pub write_id: u64,
}

/// A transaction, with everything that a header needs of it.
pub struct SummarizedTransaction {
    /// The encoded transaction.
    pub record: Bytes,
    /// The hash of its tenant.
    pub tenant_hash: TenantHash,
    /// What identifies a retry of it.
    pub request: RequestIdentity,
    /// The number of its changes.
    pub change_count: u32,
    /// Whether it has expiry timers.
    pub has_timers: bool,
    /// The node that has the same bytes, if any.
    pub source: Option<WriteSource>,
    /// Whether it deletes its tenant.
    pub is_tenant_deletion: bool,
    body_checksum: u64,
    /// Tells apart tenants with one hash.
    name_hash: u64,
}

impl SummarizedTransaction {
    /// Summarizes the well-formed `record`. `seed` is secret, and equal within a segment.
    pub fn new(record: Bytes, request: RequestIdentity, seed: u64) -> Self {
        let view = TransactionView::parse(&record).expect("record must be well-formed");
        Self {
            tenant_hash: view.get_tenant_hash(),
            request,
            change_count: view.get_record_count() as u32,
            has_timers: view.has_timers(),
            source: None,
            is_tenant_deletion: view.is_tenant_deletion(),
            body_checksum: view.compute_body_checksum(),
            name_hash: xxh3_64_with_seed(view.get_tenant_name(), seed),
            record,
        }
    }

    /// See [`record::rewrite_transaction`].
    pub fn rewrite_record(
        &mut self,
        clock_offset: Duration,
        edit_changes: impl FnOnce(&mut Vec<Mutation>),
    ) {
        let record = record::rewrite_transaction(self.get_view(), clock_offset, edit_changes);
        // The new summary has no source, since the replicas have other bytes.
        *self = Self { name_hash: self.name_hash, ..Self::new(record, self.request, 0) };
    }

    /// Returns a view of `record`.
    pub fn get_view(&self) -> TransactionView<'_> {
        TransactionView::parse(&self.record).expect("record was parsed before")
    }
}

/// A segment whose header is final.
pub struct SegmentPlan {
    /// The header.
    pub header: Arc<SegmentHeader>,
    /// Its encoding.
    pub header_bytes: Bytes,
    /// In txid order.
    transactions: Vec<SummarizedTransaction>,
}

/// Returns the hash and the index of each transaction, in (tenant, txid) order.
fn sort_transactions(transactions: &[SummarizedTransaction]) -> Vec<(TenantHash, u32)> {
    let mut order: Vec<_> =
        transactions.iter().map(|pending| pending.tenant_hash).zip(0..).collect();
    order.sort_unstable();
    let get_transaction = |(_, index): &(_, u32)| &transactions[*index as usize];
    for run in order.chunk_by_mut(|a, b| a.0 == b.0) {
        // Equal hashes almost always belong to one tenant.
        if run[1..]
            .iter()
            .any(|entry| get_transaction(entry).name_hash != get_transaction(&run[0]).name_hash)
        {
            run.sort_by_key(|entry| get_transaction(entry).get_view().get_tenant_name());
        }
    }
    order
}

impl SegmentPlan {
    /// Gives `transactions` consecutive txids after `header.previous`.
    pub fn new(mut header: SegmentHeader, transactions: Vec<SummarizedTransaction>) -> Self {
        let mut directory = Vec::with_capacity(transactions.len() * ENTRY_BYTES);
        let mut end_offset = 0;
        for (tenant_hash, txid_offset) in sort_transactions(&transactions) {
            let transaction = &transactions[txid_offset as usize];
            let (request, change_count) = (transaction.request, transaction.change_count);
            end_offset += transaction.record.len() as u32;
            let mut entry = DirectoryEntry {
                tenant_hash,
                checksum: 0,
                request,
                txid_offset,
                end_offset,
                change_count,
            };
            entry.checksum = transaction.body_checksum
                ^ record::hash_stamp(header.get_txid(&entry), header.commit_time);
            entry.encode(&mut directory);
        }
        let header_bytes = header.finish_directory(directory.into());
        Self { header: Arc::new(header), header_bytes, transactions }
    }

    /// Returns the source of each transaction, in txid order.
    pub fn list_sources(&self) -> Arc<[Option<WriteSource>]> {
        self.transactions.iter().map(|transaction| transaction.source).collect()
    }

    /// Copies the transactions into the object.
    pub fn assemble_segment(self) -> Segment {
        let Self { header, header_bytes, transactions } = self;
        let mut bytes = Vec::with_capacity(header.get_segment_size());
        bytes.extend_from_slice(&header_bytes);
        for entry in header.iterate_entries(logkv_protocol::HashRange::ALL) {
            let start = bytes.len();
            bytes.extend_from_slice(&transactions[entry.txid_offset as usize].record);
            let txid = header.get_txid(&entry);
            record::write_stamp(&mut bytes[start..], txid, header.commit_time, entry.checksum);
        }
        Segment { header, bytes: bytes.into() }
    }
}

impl Segment {
    /// Performs both steps at once.
    pub fn build(header: SegmentHeader, transactions: &[PendingTransaction]) -> Self {
        let summarize = |pending: &PendingTransaction| {
            SummarizedTransaction::new(
                pending.record.clone(),
                pending.request,
                header.store_id as u64,
            )
        };
        let transactions = transactions.iter().map(summarize).collect();
        SegmentPlan::new(header, transactions).assemble_segment()
    }
}
