//! The generated code is the reference, for valid and for damaged batches.

use bytes::Bytes;
use proptest::collection::vec;
use proptest::option;
use proptest::prelude::*;
use proptest::sample::Index;
use prost::Message;

use super::*;
use crate::Txid;
use crate::v1::request::Operation;
use crate::v1::response::Outcome;
use crate::v1::{self, RequestBatch, ResponseBatch};

fn decode_requests(batch: &Bytes, max_key_count: usize) -> crate::Result<RequestBatchView<'_>> {
    let mut decoder = BatchDecoder::new(batch)?;
    loop {
        if let Some(view) = decoder.decode_part(max_key_count)? {
            return Ok(view);
        }
    }
}

fn generate_text() -> impl Strategy<Value = String> {
    "[a-cé]{0,3}"
}

fn generate_integer() -> impl Strategy<Value = u64> {
    prop_oneof![0..3u64, any::<u64>()]
}

fn generate_bytes() -> impl Strategy<Value = Bytes> {
    prop_oneof![vec(any::<u8>(), 0..3), vec(any::<u8>(), 126..130)].prop_map(Bytes::from)
}

fn generate_operation() -> impl Strategy<Value = Operation> {
    let fields = (generate_text(), generate_text(), generate_bytes(), generate_bytes());
    (0..3, fields, option::of(generate_integer())).prop_map(
        |(kind, (tenant, key, value, request_id), txid)| match kind {
            0 => Operation::Get(v1::GetRequest {
                tenant,
                key,
                as_of: txid.map(|txid| Txid(txid).into()),
            }),
            1 => Operation::Put(v1::PutRequest { tenant, key, value, request_id }),
            _ => Operation::Delete(v1::DeleteRequest { tenant, key, request_id }),
        },
    )
}

fn generate_outcome() -> impl Strategy<Value = Outcome> {
    let entry = (generate_text(), generate_bytes(), generate_integer())
        .prop_map(|(key, value, txid)| v1::Entry { key, value, txid, ttl_ms: txid % 3 });
    prop_oneof![
        (option::of(generate_bytes()), generate_integer(), generate_integer()).prop_map(
            |(value, txid, read_txid)| Outcome::Get(v1::GetResponse { value, txid, read_txid })
        ),
        (generate_integer(), generate_integer()).prop_map(|(txid, commit_time_us)| Outcome::Write(
            v1::WriteResponse { txid, commit_time_us, results: Vec::new() }
        )),
        (generate_integer(), vec(entry, 0..3), vec(generate_text(), 0..2), generate_text())
            .prop_map(|(read_txid, items, prefixes, next_cursor)| Outcome::Scan(
                v1::ScanResponse { read_txid, items, prefixes, next_cursor }
            )),
        Just(Outcome::Error(crate::Error::unavailable("down").into())),
    ]
}

/// Returns `encoded` as it is, with one byte changed, and truncated.
fn list_variants(encoded: &[u8], (index, byte): (Index, u8)) -> [Bytes; 3] {
    let (mut changed, index) = (encoded.to_vec(), index.index(encoded.len()));
    changed[index] = byte;
    [encoded.to_vec(), changed, encoded[..index].to_vec()].map(Bytes::from)
}

fn convert_view((id, view): (u64, RequestView<'_>)) -> v1::Request {
    let operation = match view {
        RequestView::Get { tenant, key, as_of } => {
            Some(Operation::Get(v1::GetRequest { tenant: tenant.into(), key: key.into(), as_of }))
        }
        RequestView::Owned(operation) => operation,
    };
    v1::Request { id, operation }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(5000))]

    #[test]
    fn requests_agree_with_the_generated_code(
        operations in vec((generate_integer(), generate_operation()), 1..4),
        damage: (Index, u8),
    ) {
        let mut encoded = Vec::new();
        operations.iter().for_each(|(id, operation)| append_request(&mut encoded, *id, operation));
        let requests = operations.into_iter().map(|(id, operation)| v1::Request { id, operation: Some(operation) });
        let batch = RequestBatch { requests: requests.collect(), ..Default::default() };
        prop_assert_eq!(&RequestBatch::decode(&encoded[..]).unwrap(), &batch);
        let clock = Some(v1::ClockSample { local_time_us: 5, ..Default::default() });
        let batch = RequestBatch { clock, clock_id: 6, ..batch };
        for bytes in [encoded, batch.encode_to_vec()].iter().flat_map(|bytes| list_variants(bytes, damage)) {
            for max_key_count in [0, 2, usize::MAX] {
                let actual = decode_requests(&bytes, max_key_count).ok().map(|batch| (batch.requests.into_iter().map(convert_view).collect(), batch.clock, batch.clock_id));
                prop_assert_eq!(actual, RequestBatch::decode(&bytes[..]).ok().map(|batch| (batch.requests, batch.clock, batch.clock_id)));
            }
        }
    }

    #[test]
    fn shared_error_agrees_with_the_generated_code(ids in vec(generate_integer(), 0..4), message in generate_text()) {
        let (mut frame, error) = (ResponseFrame::default(), crate::Error::unavailable(message));
        frame.push_errors(ids.iter().copied(), &error);
        prop_assert_eq!(frame.get_response_count(), ids.len());
        let outcome = Some(Outcome::Error(error.into()));
        let expected = Vec::from_iter(ids.iter().map(|&id| v1::Response { id, outcome: outcome.clone() }));
        prop_assert_eq!(ResponseBatch::decode(&frame.finish_frame(0, 0, None, false)[5..]).unwrap().responses, expected);
    }

    #[test]
    fn responses_agree_with_the_generated_code(
        outcomes in vec((generate_integer(), generate_outcome()), 1..4),
        damage: (Index, u8),
    ) {
        let responses = outcomes.into_iter().map(|(id, outcome)| v1::Response { id, outcome: Some(outcome) });
        let batch = ResponseBatch { responses: responses.collect(), topology_version: 3, time_us: 4, clock: None, lacks_sequencer: true };
        let mut frame = ResponseFrame::default();
        frame.reserve_bytes(16 << 10);
        batch.responses.iter().for_each(|response| frame.push_response(response));
        let encoded = frame.finish_frame(3, 4, None, true)[5..].to_vec();
        prop_assert_eq!(&ResponseBatch::decode(&encoded[..]).unwrap(), &batch);
        for bytes in [encoded, batch.encode_to_vec()].iter().flat_map(|bytes| list_variants(bytes, damage)) {
            prop_assert_eq!(decode_responses(&bytes).ok(), ResponseBatch::decode(&bytes[..]).ok());
        }
    }
}
