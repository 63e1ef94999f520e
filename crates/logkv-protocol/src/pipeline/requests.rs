//! A `RequestBatch`.

use std::panic::AssertUnwindSafe;
use std::time::Duration;

use bytes::Bytes;
use prost::encoding::{WireType, encode_key, encode_varint};
use prost::{DecodeError, Message};

use crate::codec::check_field_count;
use crate::fields::numbers::{get_request, put_request, request, request_batch};
use crate::fields::{Field, FieldReader, Fields};
use crate::v1::request::Operation;
use crate::v1::{ClockSample, GetRequest, Point, PutRequest, Request, RequestBatch};
use crate::{Error, Result, contain_panic};

/// A decoded `RequestBatch`.
#[derive(Debug)]
pub struct RequestBatchView<'a> {
    /// The ID and the operation of each request.
    pub requests: Vec<(u64, RequestView<'a>)>,
    /// The client's clock after the requests began.
    pub clock: Option<ClockSample>,
    /// Identifies that clock.
    pub clock_id: u64,
    /// How long the client waits, if it says so.
    pub timeout: Option<Duration>,
    /// Whether an outage has held the requests back.
    pub is_backlog: bool,
}

/// The operation of a request.
#[derive(Debug)]
pub enum RequestView<'a> {
    /// A get, which borrows its strings from the batch.
    Get {
        /// Not validated.
        tenant: &'a str,
        /// Not validated.
        key: &'a str,
        /// `None` for the latest txid.
        as_of: Option<Point>,
    },
    /// Any operation, or none.
    Owned(Option<Operation>),
}

impl RequestView<'_> {
    /// Returns the tenant that it names, which is not validated.
    pub fn get_tenant(&self) -> &str {
        match self {
            Self::Get { tenant, .. } => tenant,
            Self::Owned(operation) => operation.as_ref().map_or("", Operation::get_tenant),
        }
    }

    /// Returns the number of keys that it names, and at least 1. Its decoding and validation grow with that.
    #[inline]
    pub fn count_keys(&self) -> usize {
        match self {
            Self::Owned(Some(Operation::Transact(write))) => {
                (write.conditions.len() + write.mutations.len()).max(1)
            }
            Self::Owned(Some(Operation::BatchGet(batch))) => batch.keys.len().max(1),
            _ => 1,
        }
    }
}

impl Operation {
    /// Returns the tenant that it names, which is not validated.
    pub fn get_tenant(&self) -> &str {
        match self {
            Self::Get(request) => &request.tenant,
            Self::BatchGet(request) => &request.tenant,
            Self::Put(request) => &request.tenant,
            Self::Delete(request) => &request.tenant,
            Self::Transact(request) => &request.tenant,
            Self::Scan(request) => &request.tenant,
            Self::Diff(request) => &request.tenant,
            Self::Aggregate(request) => &request.tenant,
            Self::ReverseHistory(request) => &request.tenant,
        }
    }
}

/// Appends a `Request` to an encoded `RequestBatch`.
pub fn append_request(batch: &mut Vec<u8>, id: u64, operation: &Operation) {
    let id = Field(request::ID, id);
    match operation {
        Operation::Get(GetRequest { tenant, key, as_of: None }) => {
            let get = (
                Field(get_request::TENANT, tenant.as_bytes()),
                Field(get_request::KEY, key.as_bytes()),
            );
            Field(request_batch::REQUESTS, (id, Field(request::GET, get))).append_to(batch);
        }
        Operation::Put(PutRequest { tenant, key, value, request_id }) => {
            let (tenant, key) = (
                Field(put_request::TENANT, tenant.as_bytes()),
                Field(put_request::KEY, key.as_bytes()),
            );
            let put = (
                tenant,
                key,
                Field(put_request::VALUE, &value[..]),
                Field(put_request::REQUEST_ID, &request_id[..]),
            );
            Field(request_batch::REQUESTS, (id, Field(request::PUT, put))).append_to(batch);
        }
        _ => {
            encode_key(request_batch::REQUESTS.into(), WireType::LengthDelimited, batch);
            encode_varint((id.get_size() + operation.encoded_len()) as u64, batch);
            id.append_to(batch);
            operation.encode(batch);
        }
    }
}

/// Decodes a `RequestBatch` in parts, between which the caller can run other tasks.
pub struct BatchDecoder<'a> {
    batch: &'a Bytes,
    reader: FieldReader<'a>,
    requests: Vec<(u64, RequestView<'a>)>,
}

impl<'a> BatchDecoder<'a> {
    /// Fails if `batch` has too many fields.
    pub fn new(batch: &'a Bytes) -> Result<Self> {
        contain_panic("batch", || {
            // These are the only lists in a list that a node receives.
            check_field_count(
                batch,
                &[
                    &[request_batch::REQUESTS.into()],
                    &[request::TRANSACT.into(), request::BATCH_GET.into()],
                ],
            )
            .map_err(convert_error)??;
            let reader = FieldReader(batch);
            let request_count = { reader }.take_list(request_batch::REQUESTS).count();
            Ok(Self { batch, reader, requests: Vec::with_capacity(request_count) })
        })
    }

    /// Decodes requests until they have over `max_key_count` keys. Returns the batch after its last part.
    /// An error is final.
    pub fn decode_part(&mut self, max_key_count: usize) -> Result<Option<RequestBatchView<'a>>> {
        contain_panic("batch", AssertUnwindSafe(|| self.read_part(max_key_count)))
    }

    fn read_part(&mut self, max_key_count: usize) -> Result<Option<RequestBatchView<'a>>> {
        let convert_request = |Request { id, operation }| (id, RequestView::Owned(operation));
        let (batch, mut key_count) = (self.batch, 0);
        for item in self.reader.take_list(request_batch::REQUESTS) {
            let request = match read_request(batch, FieldReader(item)) {
                Some(request) => request,
                None => {
                    convert_request(Request::decode(batch.slice_ref(item)).map_err(convert_error)?)
                }
            };
            key_count += request.1.count_keys();
            self.requests.push(request);
            if key_count > max_key_count {
                return Ok(None);
            }
        }
        let rest = RequestBatch::decode(batch.slice_ref(self.reader.0)).map_err(convert_error)?;
        let mut requests = std::mem::take(&mut self.requests);
        requests.extend(rest.requests.into_iter().map(convert_request));
        let RequestBatch { clock, clock_id, timeout_ms, is_backlog, .. } = rest;
        let timeout = (timeout_ms > 0).then(|| Duration::from_millis(timeout_ms.into()));
        Ok(Some(RequestBatchView { requests, clock, clock_id, timeout, is_backlog }))
    }
}

fn convert_error(error: DecodeError) -> Error {
    Error::invalid_argument(error.to_string())
}

fn read_request<'a>(batch: &Bytes, mut request: FieldReader<'a>) -> Option<(u64, RequestView<'a>)> {
    let id = request.take_integer(request::ID);
    let view = if let Some(mut get) = request.take_bytes(request::GET).map(FieldReader) {
        let (tenant, key) =
            (get.take_string(get_request::TENANT)?, get.take_string(get_request::KEY)?);
        let as_of = get.take_bytes(get_request::AS_OF).map(Point::decode).transpose().ok()?;
        get.finish_with(RequestView::Get { tenant, key, as_of })?
    } else {
        let mut put = FieldReader(request.take_bytes(request::PUT)?);
        let (tenant, key) = (
            put.take_string(put_request::TENANT)?.into(),
            put.take_string(put_request::KEY)?.into(),
        );
        let [value, request_id] = [put_request::VALUE, put_request::REQUEST_ID]
            .map(|number| batch.slice_ref(put.take_bytes(number).unwrap_or_default()));
        let operation = Operation::Put(PutRequest { tenant, key, value, request_id });
        put.finish_with(RequestView::Owned(Some(operation)))?
    };
    request.finish_with((id, view))
}
