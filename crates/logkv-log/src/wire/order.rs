//! A slice without the transactions that its receiver already has (journal/send-once.md).
//!
//! The node that takes a write passes it to the replicas of its shard. The sequencer then sends each
//! replica only the write's txid, and the replica builds the same bytes as the segment holds.

use logkv_protocol::{HashRange, Timestamp, Txid};
use serde::{Deserialize, Serialize};

use super::{SliceLocation, SliceReference};
use crate::format::{Segment, WriteSource};
use crate::record::{iterate_transactions, stamp_transaction};

#[derive(Debug, Serialize, Deserialize)]
pub struct SliceOrder {
    /// The last txid before the segment.
    pub previous_txid: Txid,
    /// See [`crate::format::SegmentHeader::get_base_txid`].
    base_txid: Txid,
    commit_time: Timestamp,
    size_bytes: u32,
    /// The wrapping sum of the transactions' checksums in the segment.
    checksum: u64,
    /// One write of each node in `entries`.
    bases: Vec<WriteSource>,
    /// In the order of the slice.
    entries: Vec<OrderEntry>,
}

#[derive(Debug, Serialize, Deserialize)]
enum OrderEntry {
    /// The next transaction of the message's payload.
    Attached,
    /// The write that is `id_offset` after the base at `base_index`.
    Shared { txid_offset: u32, base_index: u32, id_offset: i64 },
}

impl SliceOrder {
    /// Describes the slice of `range`, and returns the payload too. `sources` is in txid order.
    /// Returns `None` if no transaction of the slice has a source.
    pub fn describe_slice(
        Segment { header, bytes }: &Segment,
        sources: &[Option<WriteSource>],
        range: HashRange,
    ) -> Option<(Self, Vec<u8>)> {
        let entries = || header.iterate_entries(range);
        entries().find_map(|entry| sources[entry.txid_offset as usize])?;
        let (slice, body_start) =
            (header.find_slice(range), header.find_slice(HashRange::ALL).start);
        let mut order = Self {
            previous_txid: header.previous.last_txid,
            base_txid: header.get_base_txid(),
            commit_time: header.commit_time,
            size_bytes: slice.len() as u32,
            checksum: 0,
            bases: Vec::new(),
            entries: Vec::with_capacity(entries().size_hint().0),
        };
        let (mut payload, mut start) = (Vec::new(), slice.start);
        for entry in entries() {
            let end = body_start + entry.end_offset as usize;
            order.checksum = order.checksum.wrapping_add(entry.checksum);
            match sources[entry.txid_offset as usize] {
                Some(source) => order.push_shared_entry(entry.txid_offset, source),
                None => {
                    order.entries.push(OrderEntry::Attached);
                    payload.extend_from_slice(&bytes[start..end]);
                }
            }
            start = end;
        }
        Some((order, payload))
    }

    fn push_shared_entry(&mut self, txid_offset: u32, source: WriteSource) {
        let index = self.bases.iter().position(|base| base.node_id == source.node_id);
        let index = index.unwrap_or_else(|| {
            self.bases.push(source);
            self.bases.len() - 1
        });
        let id_offset = source.write_id.wrapping_sub(self.bases[index].write_id) as i64;
        self.entries.push(OrderEntry::Shared { txid_offset, base_index: index as u32, id_offset });
    }

    /// Returns the reference of the slice, which is at `location`.
    pub fn get_reference(&self, location: SliceLocation) -> SliceReference {
        let Self { previous_txid, size_bytes, checksum, .. } = *self;
        SliceReference { previous_txid, location, size_bytes, checksum }
    }

    /// Returns the writes that the receiver must have, in the order of the slice.
    pub fn iterate_sources(&self) -> impl Iterator<Item = WriteSource> {
        self.entries.iter().filter_map(|entry| {
            let OrderEntry::Shared { base_index, id_offset, .. } = *entry else { return None };
            let base = *self.bases.get(base_index as usize)?;
            Some(WriteSource { write_id: base.write_id.wrapping_add_signed(id_offset), ..base })
        })
    }

    /// Builds the slice from the verified `payload`, and the verified `records` of
    /// [`Self::iterate_sources`]. Returns `None` if it differs from the segment's.
    pub fn assemble_slice<'a>(
        &self,
        payload: &[u8],
        mut records: impl Iterator<Item = &'a [u8]>,
    ) -> Option<Vec<u8>> {
        let mut attached = iterate_transactions(payload);
        let (mut slice, mut checksum) = (Vec::with_capacity(self.size_bytes as usize), 0u64);
        for entry in &self.entries {
            let start = slice.len();
            checksum = checksum.wrapping_add(match *entry {
                OrderEntry::Attached => {
                    let transaction = attached.next()?.ok()?;
                    slice.extend_from_slice(transaction.as_bytes());
                    transaction.get_checksum()
                }
                OrderEntry::Shared { txid_offset, .. } => {
                    slice.extend_from_slice(records.next()?);
                    let txid = Txid(self.base_txid.0 + 1 + u64::from(txid_offset));
                    stamp_transaction(&mut slice[start..], txid, self.commit_time)
                }
            });
        }
        (checksum == self.checksum).then_some(slice)
    }
}
