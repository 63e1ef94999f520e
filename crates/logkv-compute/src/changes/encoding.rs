//! `ChangeBatch` messages that are encoded straight from the log's records.
//!
//! Building the generated message first would take five allocations and a second copy for each
//! transaction. Concatenated protobuf fields form one message, so the subscribers of a topic share the
//! encoded transactions, and each adds only its own fields.

use std::sync::{Arc, OnceLock, Weak};

use bytes::Bytes;
use logkv_log::record::{ChangeView, TransactionView};
use logkv_protocol::fields::numbers::{
    change_batch, mutation, transaction, watch_update, watch_update_batch,
};
use logkv_protocol::fields::{Field, Fields, Repeated};
use logkv_protocol::{Txid, v1};
use parking_lot::Mutex;
use prost::Message;
use prost::encoding::{message, uint64};

use crate::{MemoryAccount, Reservation};

/// Below this size, a copy costs less than a second HTTP/2 frame.
const MAX_COPIED_BYTES: usize = 16 << 10;

/// A [`v1::ChangeBatch`] whose transactions are encoded.
#[derive(Clone, Debug, Default)]
pub struct EncodedBatch<B = Bytes> {
    /// The `transactions` fields.
    pub(super) transactions: B,
    pub(super) transaction_count: usize,
    /// `None` without transactions.
    pub(super) first_txid: Option<Txid>,
    /// Meaningful only with transactions.
    pub(super) last_txid: Txid,
    pub(super) resume_txid: Txid,
    pub(super) through_txid: Option<Txid>,
    pub(super) digest: Option<Box<v1::Digest>>,
    /// Present if several watches may hold `transactions`.
    pub(super) shared_forms: Option<Arc<SharedForms>>,
}

/// A batch's transactions as each interface sends them. The first watch that needs a form creates it,
/// so it is encoded, and counted against the tenant's memory, once.
#[derive(Debug, Default)]
pub(super) struct SharedForms {
    protobuf_reservation: SharedReservation,
    text_reservation: SharedReservation,
    text: OnceLock<Bytes>,
}

/// Counts a form only while some connection buffers it. A mailbox must not keep it, because its watch
/// waits for that memory before it empties the mailbox.
#[derive(Debug, Default)]
struct SharedReservation(Mutex<Weak<Reservation>>);

impl SharedReservation {
    fn track_bytes(&self, account: &MemoryAccount, bytes: Bytes) -> Bytes {
        let mut shared = self.0.lock();
        let reservation =
            shared.upgrade().unwrap_or_else(|| account.reserve_bytes(bytes.len()).into());
        *shared = Arc::downgrade(&reservation);
        reservation.attach_to(bytes)
    }
}

/// A batch under construction.
pub(super) type BatchBuilder = EncodedBatch<Vec<u8>>;

impl<B: AsRef<[u8]>> EncodedBatch<B> {
    /// Returns the message without its transactions.
    pub fn get_txid_fields(&self) -> v1::ChangeBatch {
        let (resume_txid, through_txid) =
            (self.resume_txid.0, self.through_txid.map(|txid| txid.0));
        v1::ChangeBatch {
            transactions: Vec::new(),
            resume_txid,
            through_txid,
            digest: self.digest.clone(),
        }
    }

    /// Returns the encoded length of the whole message.
    pub(super) fn get_size(&self) -> usize {
        self.transactions.as_ref().len() + self.get_txid_fields().encoded_len()
    }

    fn with_transactions<T>(&self, transactions: T) -> EncodedBatch<T> {
        let Self { transaction_count, first_txid, last_txid, resume_txid, through_txid, .. } =
            *self;
        EncodedBatch {
            transactions,
            transaction_count,
            first_txid,
            last_txid,
            resume_txid,
            through_txid,
            digest: None,
            shared_forms: None,
        }
    }

    /// Returns a copy whose clones share their memory, also with `previous` if that has the same
    /// transactions. The copy becomes `previous`.
    pub(super) fn share_batch(&self, previous: &mut EncodedBatch) -> EncodedBatch {
        if previous.transactions != self.transactions.as_ref() {
            *previous = self.with_transactions(Bytes::copy_from_slice(self.transactions.as_ref()));
            previous.shared_forms = Some(Arc::default());
        }
        EncodedBatch { resume_txid: self.resume_txid, ..previous.clone() }
    }

    /// Appends this batch to `output`, a `WatchUpdateBatch`, as one update of all of `watch_ids`.
    pub(super) fn encode_update(&self, watch_ids: &[u64], output: &mut Vec<u8>) {
        let (watch_id, other_ids) = watch_ids.split_first().expect("watch_ids must not be empty");
        let mut other_ids_field = Vec::new();
        uint64::encode_packed(
            watch_update::OTHER_WATCH_IDS.into(),
            other_ids,
            &mut other_ids_field,
        );
        let through_txid = self.through_txid.map(|txid| Field(change_batch::THROUGH_TXID, txid.0));
        let resume_txid = create_number_field(change_batch::RESUME_TXID, self.resume_txid.0);
        let batch = (self.transactions.as_ref(), resume_txid, Repeated(through_txid));
        let ids = (Field(watch_update::WATCH_ID, *watch_id), &other_ids_field[..]);
        Field(watch_update_batch::UPDATES, (ids, Field(watch_update::BATCH, batch)))
            .append_to(output);
    }
}

impl EncodedBatch {
    /// Returns a batch without transactions.
    pub fn create_progress_mark(resume_txid: Txid) -> Self {
        Self { resume_txid, ..Self::default() }
    }

    /// Returns a batch with the same txids, and no transactions.
    pub fn to_progress_mark(&self) -> Self {
        Self { through_txid: self.through_txid, ..Self::create_progress_mark(self.resume_txid) }
    }

    /// Returns the message, whose values share this batch's memory.
    pub fn decode_batch(self) -> v1::ChangeBatch {
        let mut batch = self.get_txid_fields();
        batch.merge(self.transactions).expect("the transactions were encoded from valid records");
        batch
    }

    /// Returns the consecutive parts of the message in gRPC's framing, counted against `account`.
    pub fn into_grpc_message(self, account: &MemoryAccount) -> impl Iterator<Item = Bytes> + use<> {
        let mut head = vec![0];
        head.extend((self.get_size() as u32).to_be_bytes());
        self.get_txid_fields().encode_raw(&mut head);
        let mut rest = Some(self.transactions);
        head.extend_from_slice(
            &rest.take_if(|bytes| bytes.len() <= MAX_COPIED_BYTES).unwrap_or_default(),
        );
        let rest = rest.map(|bytes| match &self.shared_forms {
            Some(forms) => forms.protobuf_reservation.track_bytes(account, bytes),
            None => account.track_bytes(bytes),
        });
        std::iter::once(account.track_bytes(head.into())).chain(rest)
    }

    /// Returns the transactions as `encode` writes them, counted against `account`. All watches must
    /// pass the same function. They share the text if `cache_account` has capacity for keeping it.
    pub fn encode_text(
        &self,
        account: &MemoryAccount,
        cache_account: &MemoryAccount,
        encode: impl FnOnce(&v1::ChangeBatch) -> Vec<u8>,
    ) -> Bytes {
        let create_text = || Bytes::from(encode(&self.clone().decode_batch()));
        match &self.shared_forms {
            Some(forms) if forms.text.get().is_some() || cache_account.has_capacity() => {
                let text = forms.text.get_or_init(|| cache_account.track_bytes(create_text()));
                forms.text_reservation.track_bytes(account, text.clone())
            }
            _ => account.track_bytes(create_text()),
        }
    }

    /// Returns the txid of the last transaction.
    pub fn get_last_txid(&self) -> Option<Txid> {
        self.first_txid.and(Some(self.last_txid))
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
        self.push_named_transaction(transaction, None, is_selected);
    }

    /// Like [`Self::push_transaction`], with the field `tenant`.
    pub(super) fn push_named_transaction(
        &mut self,
        transaction: TransactionView<'_>,
        tenant: Option<&str>,
        is_selected: impl Fn(&[u8]) -> bool,
    ) {
        let changes = transaction.iterate_changes().filter(|change| is_selected(change.key));
        if changes.clone().next().is_none() {
            return;
        }
        let changes = changes.map(|ChangeView { key, value, ttl_ms }| {
            let value = Repeated(value.map(|value| Field(mutation::VALUE, value)));
            let ttl = Repeated(ttl_ms.map(|ttl_ms| Field(mutation::TTL_MS, ttl_ms)));
            Field(transaction::CHANGES, (Field(mutation::KEY, key), value, ttl))
        });
        let (txid, request_id) = (transaction.get_txid(), transaction.get_request_id().0);
        let time =
            create_number_field(transaction::COMMIT_TIME_US, transaction.get_commit_time().0);
        let writer = Some(transaction.get_writer()).filter(|writer| !writer.is_empty());
        let head = (
            Field(transaction::TXID, txid.0),
            time,
            Field(transaction::REQUEST_ID, &request_id[..]),
            Repeated(writer.map(|writer| Field(transaction::WRITER, writer))),
        );
        let tenant = Repeated(tenant.map(|name| Field(transaction::TENANT, name.as_bytes())));
        Field(change_batch::TRANSACTIONS, (head, Repeated(changes), tenant))
            .append_to(&mut self.transactions);
        self.record_transaction(txid);
    }

    pub(super) fn push_message(&mut self, transaction: &v1::Transaction) {
        message::encode(change_batch::TRANSACTIONS.into(), transaction, &mut self.transactions);
        self.record_transaction(Txid(transaction.txid));
    }

    fn record_transaction(&mut self, txid: Txid) {
        self.transaction_count += 1;
        self.first_txid.get_or_insert(txid);
        (self.last_txid, self.resume_txid) = (txid, txid);
    }

    /// Appends `next`, which follows this batch in the log.
    pub(super) fn append_batch(&mut self, next: &EncodedBatch) {
        self.transactions.extend_from_slice(&next.transactions);
        self.transaction_count += next.transaction_count;
        self.first_txid = self.first_txid.or(next.first_txid);
        self.last_txid = next.get_last_txid().unwrap_or(self.last_txid);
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
        message::encode_repeated(
            change_batch::TRANSACTIONS.into(),
            &batch.transactions,
            &mut transactions,
        );
        Self {
            transactions,
            transaction_count: batch.transactions.len(),
            first_txid: batch.transactions.first().map(|transaction| Txid(transaction.txid)),
            last_txid: Txid(batch.transactions.last().map_or(0, |transaction| transaction.txid)),
            digest: None,
            shared_forms: None,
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
    message::encode(watch_update_batch::UPDATES.into(), update, output);
}

/// Protobuf omits a field with its default value, and clients compute credit from that length.
fn create_number_field(number: u8, value: u64) -> impl Fields {
    Repeated((value != 0).then_some(Field(number, value)))
}

#[cfg(test)]
pub(super) mod tests {
    use logkv_log::record::{encode_transaction, iterate_transactions, stamp_transaction};
    use logkv_protocol::fields::GRPC_HEADER_BYTES;
    use logkv_protocol::v1::Mutation;
    use logkv_protocol::v1::watch_update::Outcome;
    use logkv_protocol::{KeySelector, RequestId, Tenant, Timestamp};

    use super::*;
    use crate::memory::{MemoryPools, MemoryPurpose};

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
        (builder.into(), v1::ChangeBatch { transactions, resume_txid: 3, ..Default::default() })
    }

    #[test]
    fn every_encoding_decodes_to_the_generated_message() {
        for prefix in ["", "a/", "a/2"] {
            let (batch, expected) = create_batch(&KeySelector::Prefix(prefix.into()));
            assert_eq!(batch.get_size(), expected.encoded_len());
            assert_eq!(batch.clone().decode_batch(), expected);
            let account =
                MemoryPools::new(0).get_account(MemoryPurpose::Changes, Default::default());
            let message: Vec<u8> = batch.clone().into_grpc_message(&account).flatten().collect();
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
