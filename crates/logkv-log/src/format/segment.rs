//! Segments: a header in an envelope, then the transactions in (tenant, txid) order.
//!
//! The header has a fixed-size entry per transaction, in the same order. Everything that a sequencer
//! must recover (request IDs, tail sizes, control records) is therefore in the headers, and a range
//! of tenant hashes is one range of bytes.

use std::ops::Range;
use std::sync::Arc;

use bytes::{Buf, BufMut, Bytes};
use logkv_protocol::limits::MAX_TXID;
use logkv_protocol::{HashRange, RequestId, TenantHash, Timestamp, Txid};
use logkv_storage::BucketError;
use logkv_storage::envelope::{FormatVersion, Preamble, Stored};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{Position, legacy};
use crate::record;
use crate::state::{ControlRecord, SettingsChange};

/// The object that ends an epoch. It is shorter than any segment, so a listing tells them apart.
pub const SEAL: &[u8] = b"LKSEAL1";

pub(super) const ENTRY_BYTES: usize = 52;

/// What deduplication knows of a write.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RequestIdentity {
    /// The hash of the tenant and the request ID.
    pub key: u64,
    /// The hash of the conditions and mutations.
    pub content_hash: u64,
    /// The creation time in the request ID.
    pub creation_time: Timestamp,
}

impl RequestIdentity {
    /// Identifies a write as formats 1 to 4 do.
    pub fn new(tenant_hash: TenantHash, request_id: RequestId, content_hash: u64) -> Self {
        let key = xxh3_64_with_seed(&request_id.0, tenant_hash.0);
        Self { key, content_hash, creation_time: request_id.get_creation_time() }
    }

    /// Returns the identity in format 5, which tells apart tenants with equal hashes. Those can be constructed
    /// for XXH3, whatever its seed.
    pub fn bind_to_tenant(self, public_name: &str) -> Self {
        let mut hasher = blake3::Hasher::new();
        let hash = hasher.update(&self.key.to_le_bytes()).update(public_name.as_bytes()).finalize();
        Self { key: (&hash.as_bytes()[..]).get_u64_le(), ..self }
    }
}

/// The header's entry for one transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DirectoryEntry {
    /// The tenant.
    pub tenant_hash: TenantHash,
    /// The checksum in the transaction.
    pub checksum: u64,
    /// The write.
    pub request: RequestIdentity,
    /// The txid, less the segment's first.
    pub txid_offset: u32,
    /// Where the transaction ends, from the end of the header.
    pub end_offset: u32,
    /// The number of puts and deletes, including those of timers.
    pub change_count: u32,
}

impl DirectoryEntry {
    pub(super) fn encode(&self, buffer: &mut Vec<u8>) {
        let RequestIdentity { key, content_hash, creation_time } = self.request;
        for field in [self.tenant_hash.0, self.checksum, key, content_hash, creation_time.0] {
            buffer.put_u64_le(field);
        }
        for field in [self.txid_offset, self.end_offset, self.change_count] {
            buffer.put_u32_le(field);
        }
    }

    fn decode(bytes: &[u8; ENTRY_BYTES]) -> Self {
        let mut bytes = &bytes[..];
        Self {
            tenant_hash: TenantHash(bytes.get_u64_le()),
            checksum: bytes.get_u64_le(),
            request: RequestIdentity {
                key: bytes.get_u64_le(),
                content_hash: bytes.get_u64_le(),
                creation_time: Timestamp(bytes.get_u64_le()),
            },
            txid_offset: bytes.get_u32_le(),
            end_offset: bytes.get_u32_le(),
            change_count: bytes.get_u32_le(),
        }
    }
}

/// The end of a prefix of the log, which the next segment continues. The default is the empty log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SegmentLink {
    /// The slot after the last segment. Between epochs, this is where the lowest seal is.
    pub end: Position,
    /// The highest txid, inclusive.
    pub last_txid: Txid,
    /// The commit time of the last segment.
    pub commit_time: Timestamp,
    /// The checksum of the last segment's header.
    pub checksum: u64,
}

/// The header of a segment.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SegmentHeader {
    /// The store.
    pub store_id: u128,
    /// The segment's own slot.
    pub position: Position,
    /// The log before this segment. In slot 0, it records where the previous epoch ended.
    pub previous: SegmentLink,
    /// The end of the committed log when this segment was cut. A gap below it is a lost object.
    pub committed_end: Position,
    /// Invariant: above `previous.commit_time`.
    pub commit_time: Timestamp,
    /// They take effect after the segment's transactions, and have no txid.
    pub control_records: Vec<ControlRecord>,
    /// Encoded [`DirectoryEntry`] values.
    directory: Bytes,
    #[serde(skip)]
    checksum: u64,
    #[serde(skip)]
    size_bytes: usize,
}

impl Stored for SegmentHeader {
    const MAGIC: [u8; 4] = *b"LKSG";
    const FORMAT_VERSION: FormatVersion = FormatVersion::V4;

    fn decode_postcard_body(_: FormatVersion, body: &[u8]) -> Result<Self, String> {
        legacy::decode_header(body)
    }

    /// A follower of an earlier release ignores the claims' versions, and stops at the segment of the upgrade.
    fn get_format_version(&self) -> FormatVersion {
        let versions = self.control_records.iter().filter_map(|record| match record {
            ControlRecord::ChangeSettings(SettingsChange::UpgradeFormat(version)) => Some(*version),
            ControlRecord::StartFastLog(_) => Some(FormatVersion::V6),
            _ => None,
        });
        versions.max().unwrap_or_default().get_envelope_version()
    }
}

impl SegmentHeader {
    /// Starts a header without transactions.
    pub fn new(store_id: u128, position: Position, previous: SegmentLink, time: Timestamp) -> Self {
        let (control_records, directory, checksum, size_bytes) = Default::default();
        let commit_time = time;
        Self {
            store_id,
            position,
            previous,
            committed_end: Position::default(),
            commit_time,
            control_records,
            directory,
            checksum,
            size_bytes,
        }
    }

    /// Decodes the header at the start of `bytes`, which came from the object `name`.
    pub fn parse(name: &str, bytes: &[u8]) -> Result<Self, BucketError> {
        let Preamble { size_bytes, checksum, .. } = Preamble::parse::<Self>(name, bytes)?;
        let header = Self { checksum, size_bytes, ..Self::decode(name, bytes)? };
        if !header.is_well_formed() {
            return Err(BucketError::corrupt(name, "its header is inconsistent"));
        }
        Ok(header)
    }

    /// Checks what the other methods rely on.
    fn is_well_formed(&self) -> bool {
        let (position, previous) = (self.position, self.previous);
        let entries = || self.get_entries().iter().map(DirectoryEntry::decode);
        let is_continuation = match position.slot {
            0 => previous.end.epoch < position.epoch,
            slot => previous.end == position && slot < u64::MAX,
        };
        is_continuation
            && (previous.last_txid.0..=MAX_TXID).contains(&self.get_base_txid().0)
            && self.directory.len().is_multiple_of(ENTRY_BYTES)
            && entries().all(|entry| (entry.txid_offset as usize) < self.get_entries().len())
            && entries()
                .is_sorted_by(|a, b| a.tenant_hash <= b.tenant_hash && a.end_offset < b.end_offset)
    }

    /// Sets the directory, and returns the header's encoding.
    pub(super) fn finish_directory(&mut self, directory: Bytes) -> Bytes {
        self.directory = directory;
        let bytes = self.encode();
        let preamble = Preamble::parse::<Self>("", &bytes).expect("it was just encoded");
        (self.checksum, self.size_bytes) = (preamble.checksum, preamble.size_bytes);
        bytes.into()
    }

    /// Returns the length of its envelope.
    pub fn get_header_size(&self) -> usize {
        self.size_bytes
    }

    /// Returns the length of the whole object.
    pub fn get_segment_size(&self) -> usize {
        self.get_offset(self.get_entries().len())
    }

    /// Returns the log's end after this segment.
    pub fn get_link(&self) -> SegmentLink {
        let last_txid = Txid(self.get_base_txid().0 + self.get_entries().len() as u64);
        let (commit_time, checksum) = (self.commit_time, self.checksum);
        SegmentLink { end: self.position.get_next(), last_txid, commit_time, checksum }
    }

    /// Returns the txid before the segment's first. It is the last of `previous`, except after a restore.
    pub fn get_base_txid(&self) -> Txid {
        ControlRecord::find_base_txid(&self.control_records, self.previous.last_txid)
    }

    /// Returns the txid of the transaction that `entry` describes.
    pub fn get_txid(&self, entry: &DirectoryEntry) -> Txid {
        Txid(self.get_base_txid().0 + 1 + u64::from(entry.txid_offset))
    }

    /// Returns the entries of the tenants in `range`.
    pub fn iterate_entries(&self, range: HashRange) -> impl Iterator<Item = DirectoryEntry> {
        self.get_entries()[self.find_entries(range)].iter().map(DirectoryEntry::decode)
    }

    /// Returns the bytes of the object that hold the tenants in `range`.
    pub fn find_slice(&self, range: HashRange) -> Range<usize> {
        let entries = self.find_entries(range);
        self.get_offset(entries.start)..self.get_offset(entries.end)
    }

    /// Checks that `bytes` are the transactions of the tenants in `range`.
    pub fn verify_slice(&self, range: HashRange, bytes: &[u8]) -> Result<(), BucketError> {
        let name = self.position.get_object_name();
        record::verify_slice(bytes).map_err(|error| BucketError::corrupt(&name, error))?;
        let mut end_offset = (self.find_slice(range).start - self.size_bytes) as u32;
        let actual = record::iterate_transactions(bytes).flatten().map(|view| {
            end_offset += view.as_bytes().len() as u32;
            (view.get_checksum(), view.get_tenant_hash(), view.get_txid(), end_offset)
        });
        let expected = self.iterate_entries(range).map(|entry| {
            (entry.checksum, entry.tenant_hash, self.get_txid(&entry), entry.end_offset)
        });
        if !actual.eq(expected) {
            return Err(BucketError::corrupt(&name, "its transactions do not match its header"));
        }
        Ok(())
    }

    /// Returns where the transaction at `index` starts in the object.
    fn get_offset(&self, index: usize) -> usize {
        let previous = index.checked_sub(1).map(|index| &self.get_entries()[index]);
        self.size_bytes
            + previous.map_or(0, |entry| DirectoryEntry::decode(entry).end_offset as usize)
    }

    fn find_entries(&self, range: HashRange) -> Range<usize> {
        let get_hash = |entry: &[u8; ENTRY_BYTES]| TenantHash((&entry[..]).get_u64_le());
        let entries = self.get_entries();
        entries.partition_point(|entry| get_hash(entry) < range.first)
            ..entries.partition_point(|entry| get_hash(entry) <= range.last)
    }

    fn get_entries(&self) -> &[[u8; ENTRY_BYTES]] {
        self.directory.as_chunks().0
    }
}

/// A whole segment.
#[derive(Clone, Debug)]
pub struct Segment {
    /// The decoded header.
    pub header: Arc<SegmentHeader>,
    /// The object.
    pub bytes: Bytes,
}

impl Segment {
    /// Checks that `bytes` are the segment that `header` describes.
    pub fn verify_bytes(header: Arc<SegmentHeader>, bytes: Bytes) -> Result<Self, BucketError> {
        let name = header.position.get_object_name();
        if bytes.len() != header.get_segment_size() {
            let cause =
                format!("it has {} bytes; expected {}", bytes.len(), header.get_segment_size());
            return Err(BucketError::corrupt(&name, cause));
        }
        header.verify_slice(HashRange::ALL, &bytes[header.size_bytes..])?;
        Ok(Self { header, bytes })
    }

    /// Returns the transactions of the tenants in `range`, without copying them.
    pub fn get_slice(&self, range: HashRange) -> Bytes {
        self.bytes.slice(self.header.find_slice(range))
    }
}
