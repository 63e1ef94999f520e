//! A `ResponseBatch`.

use bytes::Bytes;
use prost::encoding::message;
use prost::{DecodeError, Message};

use crate::fields::numbers::{
    entry, get_response, response, response_batch, scan_response, write_response,
};
use crate::fields::{Field, FieldReader, Fields, Repeated};
use crate::v1::response::Outcome;
use crate::v1::{Entry, GetResponse, Response, ResponseBatch, ScanResponse, WriteResponse};

/// Appends `response` to an encoded `ResponseBatch`.
pub(super) fn append_response(batch: &mut Vec<u8>, response: &Response) {
    let id = Field(response::ID, response.id);
    match &response.outcome {
        Some(Outcome::Get(GetResponse { value, txid, read_txid })) => {
            append_get(batch, response.id, value.as_deref(), [*txid, *read_txid]);
        }
        Some(Outcome::Scan(ScanResponse { read_txid, items, prefixes, next_cursor })) => {
            let items = items.iter().map(|Entry { key, value, txid, ttl_ms }| {
                let ttl = Repeated((*ttl_ms != 0).then_some(Field(entry::TTL_MS, *ttl_ms)));
                Field(
                    scan_response::ITEMS,
                    (
                        Field(entry::KEY, key.as_bytes()),
                        Field(entry::VALUE, &value[..]),
                        Field(entry::TXID, *txid),
                        ttl,
                    ),
                )
            });
            let prefixes =
                prefixes.iter().map(|prefix| Field(scan_response::PREFIXES, prefix.as_bytes()));
            let next_cursor = Field(scan_response::NEXT_CURSOR, next_cursor.as_bytes());
            let scan = (
                Field(scan_response::READ_TXID, *read_txid),
                Repeated(items),
                Repeated(prefixes),
                next_cursor,
            );
            Field(response_batch::RESPONSES, (id, Field(response::SCAN, scan))).append_to(batch);
        }
        _ => message::encode(response_batch::RESPONSES.into(), response, batch),
    }
}

/// Appends a `Response` whose outcome is the encoded `error`.
pub(super) fn append_error(batch: &mut Vec<u8>, id: u64, error: &[u8]) {
    Field(response_batch::RESPONSES, (Field(response::ID, id), Field(response::ERROR, error)))
        .append_to(batch);
}

/// Appends a `GetResponse` with these fields.
pub(super) fn append_get(
    batch: &mut Vec<u8>,
    id: u64,
    value: Option<&[u8]>,
    [txid, read_txid]: [u64; 2],
) {
    let get = (
        Repeated(value.map(|value| Field(get_response::VALUE, value))),
        Field(get_response::TXID, txid),
        Field(get_response::READ_TXID, read_txid),
    );
    Field(response_batch::RESPONSES, (Field(response::ID, id), Field(response::GET, get)))
        .append_to(batch);
}

/// Decodes a `ResponseBatch`. Its values share the memory of `batch`.
pub fn decode_responses(batch: &Bytes) -> Result<ResponseBatch, DecodeError> {
    let mut reader = FieldReader(batch);
    let mut responses = Vec::with_capacity({ reader }.take_list(response_batch::RESPONSES).count());
    for item in reader.take_list(response_batch::RESPONSES) {
        responses.push(match read_response(batch, FieldReader(item)) {
            Some(response) => response,
            None => Response::decode(batch.slice_ref(item))?,
        });
    }
    let mut decoded = ResponseBatch { responses, ..ResponseBatch::default() };
    decoded.merge(reader.0)?;
    Ok(decoded)
}

fn read_response(batch: &Bytes, mut response: FieldReader<'_>) -> Option<Response> {
    let id = response.take_integer(response::ID);
    let outcome = if let Some(mut get) = response.take_bytes(response::GET).map(FieldReader) {
        let value = get.take_bytes(get_response::VALUE).map(|value| batch.slice_ref(value));
        let (txid, read_txid) =
            (get.take_integer(get_response::TXID), get.take_integer(get_response::READ_TXID));
        get.finish_with(Outcome::Get(GetResponse { value, txid, read_txid }))?
    } else if let Some(mut write) = response.take_bytes(response::WRITE).map(FieldReader) {
        let (txid, commit_time_us) = (
            write.take_integer(write_response::TXID),
            write.take_integer(write_response::COMMIT_TIME_US),
        );
        write.finish_with(Outcome::Write(WriteResponse {
            txid,
            commit_time_us,
            results: Vec::new(),
        }))?
    } else {
        Outcome::Scan(read_scan(batch, FieldReader(response.take_bytes(response::SCAN)?))?)
    };
    response.finish_with(Response { id, outcome: Some(outcome) })
}

fn read_scan(batch: &Bytes, mut scan: FieldReader<'_>) -> Option<ScanResponse> {
    let read_txid = scan.take_integer(scan_response::READ_TXID);
    let mut items = Vec::with_capacity({ scan }.take_list(scan_response::ITEMS).count());
    for mut entry in scan.take_list(scan_response::ITEMS).map(FieldReader) {
        let key = entry.take_string(entry::KEY)?.into();
        let value = batch.slice_ref(entry.take_bytes(entry::VALUE).unwrap_or_default());
        let (txid, ttl_ms) = (entry.take_integer(entry::TXID), entry.take_integer(entry::TTL_MS));
        items.push(entry.finish_with(Entry { key, value, txid, ttl_ms })?);
    }
    let next_cursor = scan.take_string(scan_response::NEXT_CURSOR)?.into();
    scan.finish_with(ScanResponse { read_txid, items, prefixes: Vec::new(), next_cursor })
}
