//! Builds a segment in two steps.
//!
//! The header, which the next segment's header depends on, needs only the first bytes of each
//! transaction. Copying the values takes longer, and can then run on any thread.

use std::sync::Arc;

use bytes::Bytes;
use logkv_protocol::TenantHash;

use super::segment::ENTRY_BYTES;
use super::{DirectoryEntry, RequestIdentity, Segment, SegmentHeader};
use crate::record::{self, TransactionView};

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

impl PendingTransaction {
    fn get_view(&self) -> TransactionView<'_> {
        TransactionView::parse(&self.record).expect("a pending transaction must be well-formed")
    }
}

/// A segment whose header is final.
pub struct SegmentPlan {
    /// The header.
    pub header: Arc<SegmentHeader>,
    /// Its encoding.
    pub header_bytes: Bytes,
    /// In txid order.
    transactions: Vec<PendingTransaction>,
}

/// Returns the hash and the index of each transaction, in (tenant, txid) order.
fn sort_transactions(transactions: &[PendingTransaction]) -> Vec<(TenantHash, u32)> {
    let mut order: Vec<_> =
        transactions.iter().map(|pending| pending.tenant_hash).zip(0..).collect();
    order.sort_unstable();
    let get_name =
        |(_, index): &(_, u32)| transactions[*index as usize].get_view().get_tenant_name();
    for run in order.chunk_by_mut(|a, b| a.0 == b.0) {
        // Equal hashes almost always belong to one tenant.
        if run[1..].iter().any(|entry| get_name(entry) != get_name(&run[0])) {
            run.sort_by_key(get_name);
        }
    }
    order
}

impl SegmentPlan {
    /// Gives `transactions` consecutive txids after `header.previous`.
    pub fn new(mut header: SegmentHeader, transactions: Vec<PendingTransaction>) -> Self {
        let mut directory = Vec::with_capacity(transactions.len() * ENTRY_BYTES);
        let mut end_offset = 0;
        for (tenant_hash, txid_offset) in sort_transactions(&transactions) {
            let pending = &transactions[txid_offset as usize];
            let (view, request) = (pending.get_view(), pending.request);
            end_offset += view.as_bytes().len() as u32;
            let change_count = view.get_change_count() as u32;
            let mut entry = DirectoryEntry {
                tenant_hash,
                checksum: 0,
                request,
                txid_offset,
                end_offset,
                change_count,
            };
            entry.checksum =
                view.compute_stamped_checksum(header.get_txid(&entry), header.commit_time);
            entry.encode(&mut directory);
        }
        let header_bytes = header.finish_directory(directory.into());
        Self { header: Arc::new(header), header_bytes, transactions }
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
        SegmentPlan::new(header, transactions.to_vec()).assemble_segment()
    }
}
