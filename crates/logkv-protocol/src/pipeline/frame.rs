//! A `ResponseBatch` that is encoded as its responses arrive, in gRPC's message framing.
//!
//! The thread that read a value encodes it while it is in that processor's cache, and frees what it
//! allocated. The connection then writes the buffer as it is (journal/pipeline-encoding.md).

use bytes::{Buf, Bytes};
use prost::Message;
use tonic::Status;
use tonic::codec::{DecodeBuf, Decoder};

use super::buffer_pool::PooledBuffer;
use super::responses::{append_error, append_get, append_response};
use crate::fields::{GRPC_HEADER_BYTES, finish_grpc_message};
use crate::v1::{ClockSample, Response, ResponseBatch};
use crate::{Error, Txid};

/// Holds the fields that [`ResponseFrame::finish_frame`] adds.
const TRAILER_BYTES: usize = 64;
/// Holds the ID of a response, and its tags and lengths.
const MAX_ERROR_ENVELOPE_BYTES: usize = 20;

/// One gRPC message under construction. Concatenated protobuf fields form one message.
#[derive(Debug, Default)]
pub struct ResponseFrame {
    /// Empty, or the header's space and then the responses.
    bytes: PooledBuffer,
    response_count: usize,
}

impl ResponseFrame {
    /// Returns the number of responses.
    pub fn get_response_count(&self) -> usize {
        self.response_count
    }

    /// Returns the encoded size.
    pub fn get_size(&self) -> usize {
        self.bytes.len()
    }

    /// Reserves capacity for `size_bytes` of responses.
    pub fn reserve_bytes(&mut self, size_bytes: usize) {
        self.bytes.reserve_bytes(GRPC_HEADER_BYTES + size_bytes + TRAILER_BYTES);
        if self.bytes.is_empty() {
            self.bytes.resize(GRPC_HEADER_BYTES, 0);
        }
    }

    /// Encodes `response`.
    pub fn push_response(&mut self, response: &Response) {
        self.reserve_bytes(0);
        append_response(&mut self.bytes, response);
        self.response_count += 1;
    }

    /// Encodes the response to a get that found `version`, which is a txid and a value, at `read_txid`.
    pub fn push_get(&mut self, id: u64, version: Option<(Txid, &[u8])>, read_txid: Txid) {
        self.reserve_bytes(0);
        let (txid, value) = version.unzip();
        append_get(&mut self.bytes, id, value, [txid.unwrap_or_default().0, read_txid.0]);
        self.response_count += 1;
    }

    /// Answers each of `ids` with `error`, which is encoded once.
    pub fn push_errors(&mut self, ids: impl Iterator<Item = u64>, error: &Error) {
        let error = error.encode_to_vec();
        self.reserve_bytes(ids.size_hint().0 * (error.len() + MAX_ERROR_ENVELOPE_BYTES));
        for id in ids {
            append_error(&mut self.bytes, id, &error);
            self.response_count += 1;
        }
    }

    /// Copies the responses of `other`.
    pub fn append_frame(&mut self, other: &Self) {
        self.reserve_bytes(other.get_size());
        self.bytes.extend_from_slice(other.bytes.get(GRPC_HEADER_BYTES..).unwrap_or_default());
        self.response_count += other.response_count;
    }

    /// Adds the other fields of the batch, and returns the framed message.
    pub fn finish_frame(
        mut self,
        topology_version: u64,
        time_us: u64,
        clock: Option<ClockSample>,
        lacks_sequencer: bool,
    ) -> Bytes {
        self.reserve_bytes(0);
        let fields = ResponseBatch {
            responses: Vec::new(),
            topology_version,
            time_us,
            clock,
            lacks_sequencer,
        };
        fields.encode_raw(&mut *self.bytes);
        finish_grpc_message(&mut self.bytes);
        Bytes::from_owner(self.bytes)
    }
}

/// Returns each gRPC message without decoding it.
pub struct FrameDecoder;

impl Decoder for FrameDecoder {
    type Item = Bytes;
    type Error = Status;

    fn decode(&mut self, buffer: &mut DecodeBuf<'_>) -> Result<Option<Bytes>, Status> {
        Ok(Some(buffer.copy_to_bytes(buffer.remaining())))
    }
}
