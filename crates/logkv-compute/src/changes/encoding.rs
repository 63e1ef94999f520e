//! `ChangeBatch` messages that are encoded straight from the log's records.
//!
//! Building the generated message first would take five allocations and a second copy for each
//! transaction. Concatenated protobuf fields form one message, so the subscribers of a topic share the
//! encoded transactions, and each adds only its own fields.

use bytes::Bytes;
use logkv_log::record::{ChangeView, TransactionView};
use logkv_protocol::{Txid, v1};
use prost::Message;
use prost::encoding::{WireType, encode_key, encode_varint, encoded_len_varint, message, uint64};

/// A compression flag, then the message's length in big-endian order.
pub(super) const GRPC_HEADER_BYTES: usize = 5;
/// Below this size, a copy costs less than a second HTTP/2 frame.
const MAX_COPIED_BYTES: usize = 16 << 10;

/// The field numbers of `logkv.proto`. Each is below 16, so its key takes one byte.
mod field {
    pub const BATCH_TRANSACTIONS: u32 = 1;
    pub const TXID: u32 = 1;
    pub const COMMIT_TIME_US: u32 = 2;
    pub const REQUEST_ID: u32 = 3;
    pub const WRITER: u32 = 4;
    pub const CHANGES: u32 = 5;
    pub const KEY: u32 = 1;
    pub const VALUE: u32 = 2;
    pub const UPDATES: u32 = 1;
    pub const WATCH_ID: u32 = 1;
    pub const UPDATE_BATCH: u32 = 2;
    pub const OTHER_WATCH_IDS: u32 = 4;
}

/// A [`v1::ChangeBatch`] whose transactions are encoded.
#[derive(Clone, Debug, Default)]
pub struct EncodedBatch<B = Bytes> {
    /// The `transactions` fields.
    pub(super) transactions: B,
    pub(super) transaction_count: usize,
    /// `None` without transactions.
    pub(super) first_txid: Option<Txid>,
    pub(super) resume_txid: Txid,
    pub(super) through_txid: Option<Txid>,
}

/// A batch under construction.
pub(super) type BatchBuilder = EncodedBatch<Vec<u8>>;

impl<B: AsRef<[u8]>> EncodedBatch<B> {
    fn get_txid_fields(&self) -> v1::ChangeBatch {
        let (resume_txid, through_txid) =
            (self.resume_txid.0, self.through_txid.map(|txid| txid.0));
        v1::ChangeBatch { transactions: Vec::new(), resume_txid, through_txid }
    }

    /// Returns the encoded length of the whole message.
    pub(super) fn get_size(&self) -> usize {
        self.transactions.as_ref().len() + self.get_txid_fields().encoded_len()
    }

    fn with_transactions<T>(&self, transactions: T) -> EncodedBatch<T> {
        let Self { transaction_count, first_txid, resume_txid, through_txid, .. } = *self;
        EncodedBatch { transactions, transaction_count, first_txid, resume_txid, through_txid }
    }

    pub(super) fn copy_batch(&self) -> EncodedBatch {
        self.with_transactions(Bytes::copy_from_slice(self.transactions.as_ref()))
    }

    /// Appends this batch to `output`, a `WatchUpdateBatch`, as one update of all of `watch_ids`.
    pub(super) fn encode_update(&self, watch_ids: &[u64], output: &mut Vec<u8>) {
        let (watch_id, other_ids) = watch_ids.split_first().expect("watch_ids must not be empty");
        let size_bytes = uint64::encoded_len(field::WATCH_ID, watch_id)
            + uint64::encoded_len_packed(field::OTHER_WATCH_IDS, other_ids)
            + get_field_size(self.get_size());
        encode_field_header(field::UPDATES, size_bytes, output);
        uint64::encode(field::WATCH_ID, watch_id, output);
        uint64::encode_packed(field::OTHER_WATCH_IDS, other_ids, output);
        encode_field_header(field::UPDATE_BATCH, self.get_size(), output);
        output.extend_from_slice(self.transactions.as_ref());
        self.get_txid_fields().encode_raw(output);
    }
}

impl EncodedBatch {
    pub(super) fn create_progress_mark(resume_txid: Txid) -> Self {
        Self { resume_txid, ..Self::default() }
    }

    /// Returns the message, whose values share this batch's memory.
    pub fn decode_batch(self) -> v1::ChangeBatch {
        let mut batch = self.get_txid_fields();
        batch.merge(self.transactions).expect("the transactions were encoded from valid records");
        batch
    }

    /// Returns the consecutive parts of the message in gRPC's framing.
    pub fn into_grpc_message(self) -> impl Iterator<Item = Bytes> {
        let mut head = vec![0];
        head.extend((self.get_size() as u32).to_be_bytes());
        self.get_txid_fields().encode_raw(&mut head);
        let mut rest = Some(self.transactions);
        head.extend_from_slice(
            &rest.take_if(|bytes| bytes.len() <= MAX_COPIED_BYTES).unwrap_or_default(),
        );
        std::iter::once(head.into()).chain(rest)
    }

    /// Removes the transactions up to `txid`, inclusive.
    pub(super) fn skip_transactions(self, txid: Txid) -> Self {
        if self.first_txid.is_none_or(|first_txid| first_txid > txid) {
            return self;
        }
        let mut batch = self.decode_batch();
        batch.transactions.retain(|transaction| transaction.txid > txid.0);
        BatchBuilder::from(&batch).into()
    }
}

impl BatchBuilder {
    /// Appends `transaction` with the changes whose key `is_selected`, if there are any.
    pub(super) fn push_transaction(
        &mut self,
        transaction: TransactionView<'_>,
        is_selected: impl Fn(&[u8]) -> bool,
    ) {
        let changes = transaction.iterate_changes().filter(|change| is_selected(change.key));
        let changes_size_bytes: usize =
            changes.clone().map(|change| get_field_size(get_change_size(change))).sum();
        if changes_size_bytes == 0 {
            return;
        }
        let (txid, request_id) = (transaction.get_txid(), transaction.get_request_id().0);
        // Protobuf omits a field with its default value, and clients compute credit from that length.
        let numbers =
            [(field::TXID, txid.0), (field::COMMIT_TIME_US, transaction.get_commit_time().0)];
        let numbers = numbers.into_iter().filter(|(_, number)| *number != 0);
        let texts =
            [(field::REQUEST_ID, &request_id[..]), (field::WRITER, transaction.get_writer())];
        let texts = texts.into_iter().filter(|(_, text)| !text.is_empty());
        let size_bytes = changes_size_bytes
            + numbers.clone().map(|(tag, number)| uint64::encoded_len(tag, &number)).sum::<usize>()
            + texts.clone().map(|(_, text)| get_field_size(text.len())).sum::<usize>();
        let output = &mut self.transactions;
        output.reserve(get_field_size(size_bytes));
        encode_field_header(field::BATCH_TRANSACTIONS, size_bytes, output);
        numbers.for_each(|(tag, number)| uint64::encode(tag, &number, output));
        texts.for_each(|(tag, text)| encode_bytes(tag, text, output));
        for change in changes {
            encode_field_header(field::CHANGES, get_change_size(change), output);
            encode_bytes(field::KEY, change.key, output);
            change.value.into_iter().for_each(|value| encode_bytes(field::VALUE, value, output));
        }
        self.transaction_count += 1;
        self.first_txid.get_or_insert(txid);
        self.resume_txid = txid;
    }

    /// Appends `next`, which follows this batch in the log.
    pub(super) fn append_batch(&mut self, next: &EncodedBatch) {
        self.transactions.extend_from_slice(&next.transactions);
        self.transaction_count += next.transaction_count;
        self.first_txid = self.first_txid.or(next.first_txid);
        self.resume_txid = next.resume_txid;
    }

    /// Removes the transactions, and keeps their capacity.
    pub(super) fn clear_transactions(&mut self) {
        self.transactions.clear();
        (self.transaction_count, self.first_txid) = (0, None);
    }
}

impl From<&v1::ChangeBatch> for BatchBuilder {
    fn from(batch: &v1::ChangeBatch) -> Self {
        let mut transactions = Vec::with_capacity(batch.encoded_len());
        message::encode_repeated(field::BATCH_TRANSACTIONS, &batch.transactions, &mut transactions);
        Self {
            transactions,
            transaction_count: batch.transactions.len(),
            first_txid: batch.transactions.first().map(|transaction| Txid(transaction.txid)),
            resume_txid: Txid(batch.resume_txid),
            through_txid: batch.through_txid.map(Txid),
        }
    }
}

impl From<BatchBuilder> for EncodedBatch {
    fn from(mut builder: BatchBuilder) -> Self {
        let transactions = std::mem::take(&mut builder.transactions);
        builder.with_transactions(transactions.into())
    }
}

impl From<v1::ChangeBatch> for EncodedBatch {
    fn from(batch: v1::ChangeBatch) -> Self {
        BatchBuilder::from(&batch).into()
    }
}

/// Appends `update` to `output`, a `WatchUpdateBatch`.
pub(super) fn encode_update(update: &v1::WatchUpdate, output: &mut Vec<u8>) {
    message::encode(field::UPDATES, update, output);
}

/// A key is never empty.
fn get_change_size(ChangeView { key, value }: ChangeView<'_>) -> usize {
    get_field_size(key.len()) + value.map_or(0, |value| get_field_size(value.len()))
}

fn get_field_size(length: usize) -> usize {
    1 + encoded_len_varint(length as u64) + length
}

fn encode_field_header(tag: u32, length: usize, output: &mut Vec<u8>) {
    encode_key(tag, WireType::LengthDelimited, output);
    encode_varint(length as u64, output);
}

fn encode_bytes(tag: u32, bytes: &[u8], output: &mut Vec<u8>) {
    encode_field_header(tag, bytes.len(), output);
    output.extend_from_slice(bytes);
}

#[cfg(test)]
pub(super) mod tests {
    use logkv_log::record::{encode_transaction, iterate_transactions, stamp_transaction};
    use logkv_protocol::v1::Mutation;
    use logkv_protocol::v1::watch_update::Outcome;
    use logkv_protocol::{KeySelector, RequestId, Tenant, Timestamp};

    use super::*;

    pub fn create_record(tenant: Tenant<'_>, txid: u64, mutations: &[Mutation]) -> Vec<u8> {
        let (mut record, writer) = (Vec::new(), ["", "admin"][txid as usize % 2]);
        encode_transaction(&mut record, tenant, RequestId([7; 16]), writer, mutations);
        stamp_transaction(&mut record, Txid(txid), Timestamp((txid - 1) << 40));
        record
    }

    /// Returns a batch, and the equal message that the generated code builds.
    fn create_batch(selector: &KeySelector) -> (EncodedBatch, v1::ChangeBatch) {
        let mutations = [
            Mutation::put("b", "x".repeat(20_000)),
            Mutation::delete("a/1"),
            Mutation::put("a/2", ""),
        ];
        let tenant = Tenant::parse("acme").unwrap();
        let create = |txid| create_record(tenant, txid, &mutations[..txid as usize]);
        let slice: Vec<u8> = (1..=3).flat_map(create).collect();
        let (views, mut builder) =
            (iterate_transactions(&slice).flatten(), BatchBuilder::default());
        views.clone().for_each(|view| builder.push_transaction(view, |key| selector.matches(key)));
        let transactions = views.filter_map(|view| view.select_changes(selector)).collect();
        (builder.into(), v1::ChangeBatch { transactions, resume_txid: 3, through_txid: None })
    }

    #[test]
    fn every_encoding_decodes_to_the_generated_message() {
        for prefix in ["", "a/", "a/2"] {
            let (batch, expected) = create_batch(&KeySelector::Prefix(prefix.into()));
            assert_eq!(batch.get_size(), expected.encoded_len());
            assert_eq!(batch.clone().decode_batch(), expected);
            let message: Vec<u8> = batch.clone().into_grpc_message().flatten().collect();
            let (header, message) = message.split_at(GRPC_HEADER_BYTES);
            assert_eq!(header[1..], (message.len() as u32).to_be_bytes());
            assert_eq!(v1::ChangeBatch::decode(message).unwrap(), expected);
            let mut message = Vec::new();
            batch.encode_update(&[0, 300, 7], &mut message);
            let outcome = Some(Outcome::Batch(expected));
            let update = v1::WatchUpdate { watch_id: 0, other_watch_ids: vec![300, 7], outcome };
            assert_eq!(v1::WatchUpdateBatch::decode(&message[..]).unwrap().updates, [update]);
        }
    }

    #[test]
    fn skip_removes_only_the_transactions_up_to_its_txid() {
        let (batch, mut expected) = create_batch(&KeySelector::Prefix(String::new()));
        expected.transactions.drain(..2);
        assert_eq!(batch.skip_transactions(Txid(2)).decode_batch(), expected);
    }
}
