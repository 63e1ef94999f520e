//! The encoding of one transaction, which is the same in segments, in the feed and in the tail.
//!
//! A compute node encodes and checksums the body. The sequencer only stamps the txid and the commit
//! time, without reading the values, so the checksum covers the whole path from the node that took
//! the write to every node that reads it. Integers are little-endian.
//!
//! ```text
//! header    size_bytes u32 | checksum u64 | txid u64 | commit_time_us u64
//! body      tenant_hash u64 | request_id [16] | record_count u16 | tenant_length u8 |
//!           writer_length u8 | tenant | writer | [timers] | change...
//! timers    clock_offset_us u64 | size_bytes u32 | a delete for each timer that has fired...
//! change    key_length u16 | value_length u32 (all ones for a delete) | [ttl_ms u64] | key | value
//! checksum  XXH3(body) xor XXH3(txid and commit_time_us)
//! ```
//!
//! The highest bit of `record_count` marks the `timers` (see [`crate::timer`]), and that of `key_length`
//! marks `ttl_ms`. Format 1 has neither.
//!
//! A *slice* is a concatenation of transactions.

use std::ops::Range;
use std::time::Duration;

use bytes::{Buf, BufMut, Bytes};
use logkv_protocol::v1::{Mutation, Transaction};
use logkv_protocol::{KeySelector, RequestId, Tenant, TenantHash, Timestamp, Txid};
use logkv_runtime::prefetch_value;
use xxhash_rust::xxh3::xxh3_64;

use crate::timer::{RECORDS_PER_TIMER, Timer, encode_ttl_key};

const CHECKSUM: Range<usize> = 4..12;
const STAMP: Range<usize> = 12..28;
const TENANT_HASH_OFFSET: usize = STAMP.end;
const REQUEST_ID_OFFSET: usize = 36;
const RECORD_COUNT_OFFSET: usize = 52;
const TENANT_LENGTH_OFFSET: usize = 54;
const WRITER_LENGTH_OFFSET: usize = 55;
const TENANT_OFFSET: usize = 56;
const CHANGE_HEADER_BYTES: usize = 6;
const TIMERS_HEADER_BYTES: usize = 12;
const EXTENSION_FLAG: u16 = 1 << 15;
const DELETE_MARKER: u32 = u32::MAX;

/// No client can write this key. The transaction that deletes it is the deletion of its tenant, and the
/// last one under that stored name.
pub const TENANT_DELETION_KEY: &str = "";

/// Bytes that are not a valid transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RecordError {
    /// A length or a name does not fit the layout.
    #[error("transaction record is truncated or malformed")]
    Malformed,
    /// The contents do not match the checksum.
    #[error("transaction record with txid {0} does not match its checksum")]
    ChecksumMismatch(Txid),
}

/// What a transaction writes. A list of mutations converts into it.
#[derive(Clone, Copy, Debug, Default)]
pub struct Contents<'a> {
    /// An add is encoded as a delete, which the sequencer replaces.
    pub mutations: &'a [Mutation],
    /// The encoded timers that it removes.
    pub fired_timers: &'a [String],
    /// See [`crate::state::StoreSettings::clock_offset`]. The sequencer corrects an outdated one.
    pub clock_offset: Duration,
}

impl<'a, T: AsRef<[Mutation]> + ?Sized> From<&'a T> for Contents<'a> {
    fn from(mutations: &'a T) -> Self {
        Self { mutations: mutations.as_ref(), ..Self::default() }
    }
}

impl Contents<'_> {
    fn count_timers(self) -> usize {
        let ttls = self.mutations.iter().filter_map(|mutation| mutation.ttl_ms);
        self.fired_timers.len() + ttls.count()
    }

    fn get_fired_timers_size(self) -> usize {
        self.fired_timers.iter().map(|timer| CHANGE_HEADER_BYTES + timer.len()).sum()
    }
}

/// Returns the number of bytes that [`encode_transaction`] appends.
pub fn get_encoded_size(tenant: Tenant<'_>, writer: &str, contents: Contents<'_>) -> usize {
    let get_change_size = |mutation: &Mutation| {
        CHANGE_HEADER_BYTES
            + mutation.ttl_ms.as_ref().map_or(0, size_of_val)
            + mutation.get_key().len()
            + mutation.value.as_ref().map_or(0, Bytes::len)
    };
    let changes_size_bytes: usize = contents.mutations.iter().map(get_change_size).sum();
    let timers_size_bytes = match contents.count_timers() {
        0 => 0,
        _ => TIMERS_HEADER_BYTES + contents.get_fired_timers_size(),
    };
    TENANT_OFFSET + tenant.name.len() + writer.len() + timers_size_bytes + changes_size_bytes
}

/// Appends a validated transaction to `buffer`, with a txid and a commit time of 0.
pub fn encode_transaction<'a>(
    buffer: &mut Vec<u8>,
    tenant: Tenant<'_>,
    request_id: RequestId,
    writer: &str,
    contents: impl Into<Contents<'a>>,
) {
    let (start, contents) = (buffer.len(), contents.into());
    let (size_bytes, timer_count) =
        (get_encoded_size(tenant, writer, contents), contents.count_timers());
    buffer.reserve(size_bytes);
    buffer.put_u32_le(size_bytes as u32);
    buffer.put_bytes(0, CHECKSUM.len() + STAMP.len());
    buffer.put_u64_le(tenant.hash.0);
    buffer.put_slice(&request_id.0);
    buffer.put_u16_le(add_flag(
        contents.mutations.len() + RECORDS_PER_TIMER * timer_count,
        timer_count > 0,
    ));
    buffer.put_u8(tenant.name.len() as u8);
    buffer.put_u8(writer.len().try_into().expect("writer must be at most 255 bytes"));
    buffer.put_slice(tenant.name.as_bytes());
    buffer.put_slice(writer.as_bytes());
    if timer_count > 0 {
        buffer.put_u64_le(contents.clock_offset.as_micros() as u64);
        buffer.put_u32_le(contents.get_fired_timers_size() as u32);
        contents.fired_timers.iter().for_each(|timer| encode_change(buffer, timer, None, None));
    }
    for mutation in contents.mutations {
        encode_change(buffer, mutation.get_key(), mutation.value.as_deref(), mutation.ttl_ms);
    }
    let record = &mut buffer[start..];
    let checksum = compute_checksum(record);
    record[CHECKSUM].copy_from_slice(&checksum.to_le_bytes());
}

fn add_flag(number: usize, has_extension: bool) -> u16 {
    number as u16 | if has_extension { EXTENSION_FLAG } else { 0 }
}

fn encode_change(buffer: &mut Vec<u8>, key: &str, value: Option<&[u8]>, ttl_ms: Option<u64>) {
    buffer.put_u16_le(add_flag(key.len(), ttl_ms.is_some()));
    buffer.put_u32_le(value.map_or(DELETE_MARKER, |value| value.len() as u32));
    ttl_ms.into_iter().for_each(|ttl_ms| buffer.put_u64_le(ttl_ms));
    buffer.put_slice(key.as_bytes());
    buffer.put_slice(value.unwrap_or_default());
}

/// Encodes `view` again, with `clock_offset` and with its changes as `edit_changes` leaves them.
pub(crate) fn rewrite_transaction(
    view: TransactionView<'_>,
    clock_offset: Duration,
    edit_changes: impl FnOnce(&mut Vec<Mutation>),
) -> Bytes {
    let mut mutations: Vec<_> = view.iterate_changes().map(Mutation::from).collect();
    edit_changes(&mut mutations);
    let fired_timers: Vec<_> =
        view.iterate_fired_timers().map(|change| Mutation::from(change).key).collect();
    let contents = Contents { mutations: &mutations, fired_timers: &fired_timers, clock_offset };
    let (mut record, writer) = (Vec::new(), String::from_utf8_lossy(view.get_writer()));
    encode_transaction(&mut record, view.get_tenant(), view.get_request_id(), &writer, contents);
    record.into()
}

/// Sets the txid and the commit time of the transaction at the start of `record`, which has been
/// parsed, and returns its new checksum. A checksum that was wrong stays wrong.
pub fn stamp_transaction(record: &mut [u8], txid: Txid, commit_time: Timestamp) -> u64 {
    let checksum =
        TransactionView { bytes: record }.compute_body_checksum() ^ hash_stamp(txid, commit_time);
    write_stamp(record, txid, commit_time, checksum);
    checksum
}

/// Like [`stamp_transaction`], with a `checksum` that is already computed.
pub(crate) fn write_stamp(record: &mut [u8], txid: Txid, commit_time: Timestamp, checksum: u64) {
    record[CHECKSUM].copy_from_slice(&checksum.to_le_bytes());
    record[STAMP].copy_from_slice(&encode_stamp(txid, commit_time));
}

pub(crate) fn hash_stamp(txid: Txid, commit_time: Timestamp) -> u64 {
    xxh3_64(&encode_stamp(txid, commit_time))
}

fn encode_stamp(txid: Txid, commit_time: Timestamp) -> [u8; 16] {
    (u128::from(commit_time.0) << 64 | u128::from(txid.0)).to_le_bytes()
}

fn compute_checksum(record: &[u8]) -> u64 {
    xxh3_64(&record[STAMP.end..]) ^ xxh3_64(&record[STAMP])
}

/// An encoded transaction, read in place.
#[derive(Clone, Copy, Debug)]
pub struct TransactionView<'a> {
    /// Invariant: exactly one transaction, which is long enough for what precedes its changes.
    bytes: &'a [u8],
}

/// One put or delete of a [`TransactionView`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ChangeView<'a> {
    /// UTF-8.
    pub key: &'a [u8],
    /// `None` for a delete.
    pub value: Option<&'a [u8]>,
    /// The time to live of a put.
    pub ttl_ms: Option<u64>,
}

impl From<ChangeView<'_>> for Mutation {
    fn from(ChangeView { key, value, ttl_ms }: ChangeView<'_>) -> Self {
        let key = String::from_utf8_lossy(key).into_owned();
        Self { key, value: value.map(Bytes::copy_from_slice), add: None, ttl_ms }
    }
}

impl<'a> TransactionView<'a> {
    /// Reads the header of the transaction at the start of `bytes`. Bytes from a socket, a disk or
    /// the bucket also need [`Self::verify_checksum`].
    pub fn parse(bytes: &'a [u8]) -> Result<Self, RecordError> {
        let size_bytes = { bytes }.try_get_u32_le().map_err(|_| RecordError::Malformed)?;
        let view = Self { bytes: bytes.get(..size_bytes as usize).ok_or(RecordError::Malformed)? };
        let length = view.bytes.len();
        if length < TENANT_OFFSET
            || view.has_timers() && length < view.get_timers_offset() + TIMERS_HEADER_BYTES
            || length < view.get_changes_offset()
        {
            return Err(RecordError::Malformed);
        }
        Ok(view)
    }

    /// Checks the checksum, and that the changes fill the record.
    pub fn verify_checksum(self) -> Result<(), RecordError> {
        if compute_checksum(self.bytes) != self.get_checksum() {
            return Err(RecordError::ChecksumMismatch(self.get_txid()));
        }
        let mut changes = self.iterate_changes();
        let counts = changes
            .by_ref()
            .map(|change| 1 + RECORDS_PER_TIMER * usize::from(change.ttl_ms.is_some()));
        let record_count =
            counts.sum::<usize>() + RECORDS_PER_TIMER * self.iterate_fired_timers().count();
        if record_count != self.get_record_count() || !changes.remaining.is_empty() {
            return Err(RecordError::Malformed);
        }
        Ok(())
    }

    /// Returns the whole encoding.
    pub fn as_bytes(self) -> &'a [u8] {
        self.bytes
    }

    /// Returns the stored checksum. Wrapping sums of these identify a set of transactions.
    pub fn get_checksum(self) -> u64 {
        self.read_u64(CHECKSUM.start)
    }

    /// Returns the stored checksum without the txid and the commit time.
    pub(crate) fn compute_body_checksum(self) -> u64 {
        self.get_checksum() ^ xxh3_64(&self.bytes[STAMP])
    }

    /// Returns the txid.
    pub fn get_txid(self) -> Txid {
        Txid(self.read_u64(STAMP.start))
    }

    /// Returns the commit time.
    pub fn get_commit_time(self) -> Timestamp {
        Timestamp(self.read_u64(STAMP.start + 8))
    }

    /// Returns the hash of the tenant.
    pub fn get_tenant_hash(self) -> TenantHash {
        TenantHash(self.read_u64(TENANT_HASH_OFFSET))
    }

    /// Returns the tenant. The name is empty if it is not UTF-8, which the checksum rules out.
    pub fn get_tenant(self) -> Tenant<'a> {
        let name = str::from_utf8(self.get_tenant_name());
        Tenant { hash: self.get_tenant_hash(), name: name.unwrap_or_default() }
    }

    /// Returns the bytes of the tenant's name.
    pub fn get_tenant_name(self) -> &'a [u8] {
        &self.bytes[TENANT_OFFSET..self.get_writer_offset()]
    }

    /// Returns the request ID.
    pub fn get_request_id(self) -> RequestId {
        RequestId((&self.bytes[REQUEST_ID_OFFSET..]).get_u128().to_be_bytes())
    }

    /// Returns the ID of the token that wrote the transaction, as UTF-8.
    pub fn get_writer(self) -> &'a [u8] {
        &self.bytes[self.get_writer_offset()..self.get_timers_offset()]
    }

    /// Returns the number of changes of keys and of timers, which is its share of a tail's records.
    pub fn get_record_count(self) -> usize {
        usize::from((&self.bytes[RECORD_COUNT_OFFSET..]).get_u16_le() & !EXTENSION_FLAG)
    }

    /// Returns whether the transaction sets or removes a timer.
    pub fn has_timers(self) -> bool {
        (&self.bytes[RECORD_COUNT_OFFSET..]).get_u16_le() & EXTENSION_FLAG != 0
    }

    /// Returns the clock offset of its timers, or 0 without timers.
    pub fn get_clock_offset(self) -> Duration {
        let offset_us = self.has_timers().then(|| self.read_u64(self.get_timers_offset()));
        Duration::from_micros(offset_us.unwrap_or(0))
    }

    /// Returns its deletes and puts in the timer tenant. The values are located in the record.
    pub fn iterate_timer_changes(self) -> impl Iterator<Item = (String, Option<&'a [u8]>)> {
        let (txid, start_time) =
            (self.get_txid(), self.get_commit_time() - self.get_clock_offset());
        let fired_timers = (self.iterate_fired_timers())
            .filter_map(|change| Some((Timer::decode(str::from_utf8(change.key).ok()?)?, None)));
        let new_timers =
            self.iterate_changes().filter_map(move |ChangeView { key, ttl_ms, .. }| {
                let time = start_time + Duration::from_millis(ttl_ms?);
                let key_offset = key.as_ptr().addr() - self.bytes.as_ptr().addr();
                let ttl_bytes = &self.bytes[key_offset - size_of::<u64>()..key_offset];
                Some((Timer { time, txid, key: str::from_utf8(key).ok()? }, Some(ttl_bytes)))
            });
        fired_timers.chain(new_timers).flat_map(|(timer, ttl_bytes)| {
            let empty_value = ttl_bytes.map(|bytes| &bytes[..0]);
            [(timer.encode(), empty_value), (encode_ttl_key(timer.key, timer.txid), ttl_bytes)]
        })
    }

    fn get_encoded_changes(self) -> &'a [u8] {
        &self.bytes[self.get_changes_offset()..]
    }

    /// See [`TENANT_DELETION_KEY`].
    pub fn is_tenant_deletion(self) -> bool {
        let first_change = self.iterate_changes().next();
        first_change.is_some_and(|change| change.key == TENANT_DELETION_KEY.as_bytes())
    }

    /// Returns the changes in the order of the request.
    pub fn iterate_changes(self) -> Changes<'a> {
        Changes { remaining: self.get_encoded_changes() }
    }

    /// Copies the transaction with only the changes that `selector` matches, if there are any.
    pub fn select_changes(self, selector: &KeySelector) -> Option<Transaction> {
        let matches = self.iterate_changes().filter(|change| selector.matches(change.key));
        prefetch_value(self.bytes);
        let mut changes = Vec::with_capacity(matches.clone().count());
        changes.extend(matches.map(Mutation::from));
        (!changes.is_empty()).then(|| Transaction {
            txid: self.get_txid().0,
            commit_time_us: self.get_commit_time().0,
            request_id: self.get_request_id().to_bytes(),
            writer: String::from_utf8_lossy(self.get_writer()).into_owned(),
            changes,
            ..Transaction::default()
        })
    }

    fn get_writer_offset(self) -> usize {
        TENANT_OFFSET + usize::from(self.bytes[TENANT_LENGTH_OFFSET])
    }

    fn get_changes_offset(self) -> usize {
        self.get_fired_timers_range().end
    }

    fn get_fired_timers_range(self) -> Range<usize> {
        let offset = self.get_timers_offset();
        if !self.has_timers() {
            return offset..offset;
        }
        let start = offset + TIMERS_HEADER_BYTES;
        start..start + (&self.bytes[start - size_of::<u32>()..]).get_u32_le() as usize
    }

    fn iterate_fired_timers(self) -> Changes<'a> {
        Changes { remaining: &self.bytes[self.get_fired_timers_range()] }
    }

    fn get_timers_offset(self) -> usize {
        self.get_writer_offset() + usize::from(self.bytes[WRITER_LENGTH_OFFSET])
    }

    fn read_u64(self, offset: usize) -> u64 {
        (&self.bytes[offset..]).get_u64_le()
    }
}

/// The iterator of [`TransactionView::iterate_changes`].
#[derive(Clone, Debug)]
pub struct Changes<'a> {
    remaining: &'a [u8],
}

impl<'a> Iterator for Changes<'a> {
    type Item = ChangeView<'a>;

    fn next(&mut self) -> Option<ChangeView<'a>> {
        let mut bytes = self.remaining;
        let key_length = bytes.try_get_u16_le().ok()?;
        let value_length = bytes.try_get_u32_le().ok()?;
        let has_ttl = key_length & EXTENSION_FLAG != 0;
        let ttl_ms = has_ttl.then(|| bytes.try_get_u64_le()).transpose().ok()?;
        let key = bytes.split_off(..usize::from(key_length & !EXTENSION_FLAG))?;
        let value = match value_length {
            DELETE_MARKER => None,
            length => Some(bytes.split_off(..length as usize)?),
        };
        self.remaining = bytes;
        Some(ChangeView { key, value, ttl_ms })
    }
}

/// Parses the transactions of a slice, and ends after the first error.
pub fn iterate_transactions(
    mut slice: &[u8],
) -> impl Iterator<Item = Result<TransactionView<'_>, RecordError>> + Clone {
    std::iter::from_fn(move || {
        let transaction = (!slice.is_empty()).then(|| TransactionView::parse(slice))?;
        slice = &slice[transaction.map_or(slice.len(), |view| view.bytes.len())..];
        Some(transaction)
    })
}

/// Verifies every transaction of a slice.
pub fn verify_slice(slice: &[u8]) -> Result<(), RecordError> {
    iterate_transactions(slice).try_for_each(|transaction| transaction?.verify_checksum())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_record() -> Vec<u8> {
        let mutations = [Mutation::put("b", "1"), Mutation::delete("a"), Mutation::put("c", "")];
        let tenant = Tenant::parse("acme").unwrap();
        let mut record = Vec::new();
        encode_transaction(&mut record, tenant, RequestId([7; 16]), "admin", &mutations);
        stamp_transaction(&mut record, Txid(42), Timestamp(99));
        record
    }

    #[test]
    fn stamped_transaction_round_trips() {
        let record = create_record();
        let view = TransactionView::parse(&record).unwrap();
        view.verify_checksum().unwrap();
        assert_eq!((view.get_txid(), view.get_commit_time()), (Txid(42), Timestamp(99)));
        assert_eq!(view.get_tenant(), Tenant::parse("acme").unwrap());
        assert_eq!((view.get_request_id(), view.get_writer()), (RequestId([7; 16]), &b"admin"[..]));
        let changes: Vec<_> = view.iterate_changes().map(|c| (c.key, c.value)).collect();
        assert_eq!(changes, [(&b"b"[..], Some(&b"1"[..])), (b"a", None), (b"c", Some(b""))]);
    }

    #[test]
    fn rewritten_transaction_keeps_its_timers_apart_from_its_changes() {
        let fired = Timer { time: Timestamp(1), txid: Txid(2), key: "d" };
        let put = Mutation::put("k", "v").with_ttl(Duration::from_millis(2));
        let (mutations, fired_timers) = (&[Mutation::delete("d"), put.clone()], &[fired.encode()]);
        let contents = Contents { mutations, fired_timers, clock_offset: Duration::ZERO };
        let (mut record, tenant) = (Vec::new(), Tenant::parse("acme").unwrap());
        encode_transaction(&mut record, tenant, RequestId([7; 16]), "admin", contents);
        let (view, offset) = (TransactionView::parse(&record).unwrap(), Duration::from_micros(9));
        let mut record = rewrite_transaction(view, offset, |all| drop(all.remove(0))).to_vec();
        stamp_transaction(&mut record, Txid(42), Timestamp(99));
        let view = TransactionView::parse(&record).unwrap();
        view.verify_checksum().unwrap();
        assert_eq!((view.get_writer(), view.get_record_count()), (&b"admin"[..], 5));
        assert_eq!(view.iterate_changes().map(Mutation::from).collect::<Vec<_>>(), [put]);
        let timer = Timer { time: Timestamp(2090), txid: Txid(42), key: "k" };
        let expected = [
            (fired.encode(), None),
            (encode_ttl_key("d", Txid(2)), None),
            (timer.encode(), Some(&b""[..])),
            (encode_ttl_key("k", Txid(42)), Some(&[2, 0, 0, 0, 0, 0, 0, 0])),
        ];
        assert_eq!(view.iterate_timer_changes().collect::<Vec<_>>(), expected);
    }

    #[test]
    fn every_bit_flip_and_truncation_is_detected() {
        let record = create_record();
        let verify =
            |bytes: &[u8]| TransactionView::parse(bytes).and_then(TransactionView::verify_checksum);
        for bit_index in 0..record.len() * 8 {
            let mut corrupt = record.clone();
            corrupt[bit_index / 8] ^= 1 << (bit_index % 8);
            assert!(verify(&corrupt).is_err(), "bit {bit_index}");
            assert!(verify(&record[..bit_index / 8]).is_err(), "length {}", bit_index / 8);
        }
    }
}
