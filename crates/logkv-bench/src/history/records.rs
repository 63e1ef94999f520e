//! Converts requests and responses into history records, independently of the verifier's model.

use logkv_check::{
    BatchGet, End, Event, Get, KeyValue, Operation, Outcome, REASON_EXPIRED, Record, Scan, Stream,
    Transaction, Write, format_number_digest,
};
use logkv_client::v1::{point, request, response};
use logkv_client::{Error, ErrorCode, KeySelector, Result, v1};

use crate::dataset::Tenant;
use crate::plan::StreamPlan;

fn hash_value(value: &[u8]) -> String {
    format_number_digest(value)
        .unwrap_or_else(|| format!("{:016x}", xxhash_rust::xxh3::xxh3_64(value)))
}

fn convert_mutation(mutation: &v1::Mutation) -> KeyValue {
    KeyValue { key: mutation.key.clone(), value_hash: mutation.value.as_deref().map(hash_value) }
}

fn get_txid(point: Option<&v1::Point>) -> Option<u64> {
    match point?.kind.as_ref()? {
        point::Kind::Txid(txid) => Some(*txid),
        point::Kind::Time(_) => None,
    }
}

pub fn create_record(tenant: &str, operation: Operation, invoke_us: u64) -> Record {
    let outcome = Outcome::Unknown;
    Record { operation, tenant: tenant.into(), invoke_us, complete_us: None, outcome, reason: None }
}

/// `row_count` is what a scan reads over all its pages.
pub fn begin_record(request: &request::Operation, row_count: usize, invoke_us: u64) -> Record {
    let (tenant, operation) = match request {
        request::Operation::Put(v1::PutRequest { tenant, key, value, .. }) => {
            let value_hash = Some(hash_value(value));
            (tenant, Operation::Put(Write { key: key.clone(), value_hash, txid: None }))
        }
        request::Operation::Delete(v1::DeleteRequest { tenant, key, .. }) => {
            (tenant, Operation::Delete(Write { key: key.clone(), ..Default::default() }))
        }
        request::Operation::Transact(request) => {
            (&request.tenant, Operation::Txn(Transaction::from_request(request, hash_value)))
        }
        request::Operation::Get(v1::GetRequest { tenant, key, as_of }) => {
            let as_of_txid = get_txid(as_of.as_ref());
            (tenant, Operation::Get(Get { key: key.clone(), as_of_txid, ..Default::default() }))
        }
        request::Operation::Scan(request) => {
            let scan = Scan {
                prefix: request.prefix.clone(),
                as_of_txid: get_txid(request.as_of.as_ref()),
                start_after: Some(request.start_after.clone()).filter(|key| !key.is_empty()),
                end_before: Some(request.end_before.clone()).filter(|key| !key.is_empty()),
                reverse: request.reverse,
                limit: Some(row_count as u64),
                ..Default::default()
            };
            (&request.tenant, Operation::Scan(scan))
        }
        request::Operation::BatchGet(v1::BatchGetRequest { tenant, keys, as_of }) => {
            let (keys, as_of_txid) = (keys.clone(), get_txid(as_of.as_ref()));
            (tenant, Operation::BatchGet(BatchGet { keys, as_of_txid, ..Default::default() }))
        }
        request::Operation::Diff(_)
        | request::Operation::Aggregate(_)
        | request::Operation::ReverseHistory(_) => {
            unreachable!("the generator does not send {request:?}")
        }
    };
    create_record(tenant, operation, invoke_us)
}

/// Adds a response. A scan gets one for each page.
pub fn complete_record(record: &mut Record, result: &Result<response::Outcome>, complete_us: u64) {
    record.complete_us = Some(complete_us);
    record.outcome = Outcome::Ok;
    match (&mut record.operation, result) {
        (_, Err(error)) => record_error(record, error),
        (
            Operation::Put(Write { txid, .. }) | Operation::Delete(Write { txid, .. }),
            Ok(response::Outcome::Write(response)),
        ) => *txid = Some(response.txid),
        (Operation::Txn(transaction), Ok(response::Outcome::Write(response))) => {
            transaction.record_response(response)
        }
        (Operation::Get(get), Ok(response::Outcome::Get(response))) => {
            get.value_hash = response.value.as_deref().map(hash_value);
            get.read_txid = Some(response.read_txid);
        }
        (Operation::BatchGet(batch), Ok(response::Outcome::BatchGet(response))) => {
            batch.rows = response.items.iter().map(convert_row).collect();
            batch.read_txid = Some(response.read_txid);
        }
        (Operation::Scan(scan), Ok(response::Outcome::Scan(page))) => append_page(scan, page),
        _ => record.outcome = Outcome::Unknown,
    }
}

fn convert_row(row: &v1::Entry) -> KeyValue {
    KeyValue { key: row.key.clone(), value_hash: Some(hash_value(&row.value)) }
}

fn append_page(scan: &mut Scan, page: &v1::ScanResponse) {
    let row_count = scan.limit.map_or(usize::MAX, |limit| limit as usize - scan.rows.len());
    scan.rows.extend(page.items.iter().take(row_count).map(convert_row));
    scan.has_more = Some(!page.next_cursor.is_empty() || page.items.len() > row_count);
    scan.read_txid.get_or_insert(page.read_txid);
}

fn record_error(record: &mut Record, error: &Error) {
    (record.outcome, record.reason) = match error.get_code() {
        ErrorCode::OutcomeUnknown => (Outcome::Unknown, None),
        ErrorCode::HistoryExpired => (Outcome::Refused, Some(REASON_EXPIRED.into())),
        code => (Outcome::Refused, Some(code.get_name().into())),
    };
}

/// The record covers the reconnections that the client library hides.
pub fn begin_stream(
    tenant: &Tenant,
    plan: &StreamPlan,
    subscription: String,
    after_txid: Option<u64>,
    invoke_us: u64,
) -> Record {
    let (subscription, end) = (Some(subscription), Some(End::Closed));
    let mut stream = Stream { after_txid, subscription, end, ..Default::default() };
    match plan.selection.selector.clone() {
        KeySelector::Key(key) => stream.key = Some(key),
        KeySelector::Prefix(prefix) => stream.prefix = Some(prefix),
    }
    let is_replay = plan.replay_metric.is_some();
    let operation = if is_replay { Operation::Replay(stream) } else { Operation::Watch(stream) };
    create_record(&tenant.name, operation, invoke_us)
}

fn get_stream(record: &mut Record) -> &mut Stream {
    match &mut record.operation {
        Operation::Watch(stream) | Operation::Replay(stream) | Operation::FinalReplay(stream) => {
            stream
        }
        _ => unreachable!("the record is of a stream"),
    }
}

pub fn append_batch(record: &mut Record, batch: &v1::ChangeBatch, received_us: u64) {
    record.outcome = Outcome::Ok;
    let is_watch = matches!(record.operation, Operation::Watch(_));
    let (stream, at_us) = (get_stream(record), is_watch.then_some(received_us));
    for v1::Transaction { txid, changes, .. } in &batch.transactions {
        let changes = changes.iter().map(convert_mutation);
        stream.events.extend(changes.map(|KeyValue { key, value_hash }| Event::Change {
            txid: *txid,
            key,
            value_hash,
            at_us,
        }));
    }
    if is_watch && batch.transactions.last().is_none_or(|last| last.txid != batch.resume_txid) {
        stream.events.push(Event::Progress { progress_txid: batch.resume_txid, at_us });
    }
    stream.after_txid.get_or_insert(batch.resume_txid);
    (stream.resume_txid, stream.through_txid) = (Some(batch.resume_txid), batch.through_txid);
}

/// Completes the record of a stream that was opened after `visible_txid` had been seen. A watch of the
/// latest txid that received no batch has no start of its own, and claims nothing beyond that txid.
pub fn complete_stream(record: &mut Record, visible_txid: u64, complete_us: u64) {
    record.complete_us = Some(complete_us);
    let stream = get_stream(record);
    stream.resume_txid.get_or_insert(*stream.after_txid.get_or_insert(visible_txid));
}

/// Returns the record of a request that was pending, or had pages left, when the run was stopped.
pub fn abandon_record(record: &Record, complete_us: u64) -> Record {
    Record { outcome: Outcome::Unknown, complete_us: Some(complete_us), ..record.clone() }
}

/// Records how a stream ended by itself.
pub fn end_stream(record: &mut Record, error: Option<&Error>) {
    get_stream(record).end = Some(match error.map(Error::get_code) {
        None => End::Complete,
        Some(ErrorCode::HistoryExpired) => End::Expired,
        Some(ErrorCode::SlowSubscriber) => End::CutOff,
        Some(_) => End::Closed,
    });
    if let Some(error) = error.filter(|_| record.outcome != Outcome::Ok) {
        record_error(record, error);
    }
}
