//! A `ResponseBatch`.

use bytes::Bytes;
use prost::encoding::message;
use prost::{DecodeError, Message};

use super::{ID_FIELD, ITEMS_FIELD};
use crate::fields::{Field, FieldReader, Fields, Repeated};
use crate::v1::response::Outcome;
use crate::v1::{Entry, GetResponse, Response, ResponseBatch, ScanResponse, WriteResponse};

/// The field numbers of a `Response`'s outcomes.
const GET_FIELD: u8 = 3;
const WRITE_FIELD: u8 = 4;
const SCAN_FIELD: u8 = 5;

/// Appends `response` to an encoded `ResponseBatch`.
pub(super) fn append_response(batch: &mut Vec<u8>, response: &Response) {
    let id = Field(ID_FIELD, response.id);
    match &response.outcome {
        Some(Outcome::Get(GetResponse { value, txid, read_txid })) => {
            append_get(batch, response.id, value.as_deref(), [*txid, *read_txid]);
        }
        Some(Outcome::Scan(ScanResponse { read_txid, items, prefixes, next_cursor })) => {
            let items = items.iter().map(|Entry { key, value, txid, ttl_ms }| {
                let ttl = Repeated((*ttl_ms != 0).then_some(Field(4, *ttl_ms)));
                Field(2, (Field(1, key.as_bytes()), Field(2, &value[..]), Field(3, *txid), ttl))
            });
            let prefixes = prefixes.iter().map(|prefix| Field(3, prefix.as_bytes()));
            let next_cursor = Field(4, next_cursor.as_bytes());
            let scan = (Field(1, *read_txid), Repeated(items), Repeated(prefixes), next_cursor);
            Field(ITEMS_FIELD, (id, Field(SCAN_FIELD, scan))).append_to(batch);
        }
        _ => message::encode(ITEMS_FIELD.into(), response, batch),
    }
}

/// Appends a `GetResponse` with these fields.
pub(super) fn append_get(
    batch: &mut Vec<u8>,
    id: u64,
    value: Option<&[u8]>,
    [txid, read_txid]: [u64; 2],
) {
    let get = (Repeated(value.map(|value| Field(1, value))), Field(2, txid), Field(3, read_txid));
    Field(ITEMS_FIELD, (Field(ID_FIELD, id), Field(GET_FIELD, get))).append_to(batch);
}

/// Decodes a `ResponseBatch`. Its values share the memory of `batch`.
pub fn decode_responses(batch: &Bytes) -> Result<ResponseBatch, DecodeError> {
    let mut reader = FieldReader(batch);
    let mut responses = Vec::with_capacity({ reader }.take_list(ITEMS_FIELD).count());
    for item in reader.take_list(ITEMS_FIELD) {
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
    let id = response.take_integer(ID_FIELD);
    let outcome = if let Some(mut get) = response.take_bytes(GET_FIELD).map(FieldReader) {
        let value = get.take_bytes(1).map(|value| batch.slice_ref(value));
        let (txid, read_txid) = (get.take_integer(2), get.take_integer(3));
        get.finish_with(Outcome::Get(GetResponse { value, txid, read_txid }))?
    } else if let Some(mut write) = response.take_bytes(WRITE_FIELD).map(FieldReader) {
        let (txid, commit_time_us) = (write.take_integer(1), write.take_integer(2));
        write.finish_with(Outcome::Write(WriteResponse {
            txid,
            commit_time_us,
            results: Vec::new(),
        }))?
    } else {
        Outcome::Scan(read_scan(batch, FieldReader(response.take_bytes(SCAN_FIELD)?))?)
    };
    response.finish_with(Response { id, outcome: Some(outcome) })
}

fn read_scan(batch: &Bytes, mut scan: FieldReader<'_>) -> Option<ScanResponse> {
    let read_txid = scan.take_integer(1);
    let mut items = Vec::with_capacity({ scan }.take_list(2).count());
    for mut entry in scan.take_list(2).map(FieldReader) {
        let key = entry.take_string(1)?.into();
        let value = batch.slice_ref(entry.take_bytes(2).unwrap_or_default());
        let (txid, ttl_ms) = (entry.take_integer(3), entry.take_integer(4));
        items.push(entry.finish_with(Entry { key, value, txid, ttl_ms })?);
    }
    let next_cursor = scan.take_string(4)?.into();
    scan.finish_with(ScanResponse { read_txid, items, prefixes: Vec::new(), next_cursor })
}
