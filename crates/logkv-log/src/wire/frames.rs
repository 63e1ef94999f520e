//! The bytes of the frames that wait for a socket.

use std::io::{self, IoSlice};

use bytes::{BufMut, Bytes};
use logkv_runtime::Connection;
use serde::Serialize;
use tokio::io::{AsyncWriteExt, WriteHalf};

use super::relay::{EncodedFrame, Marker};

pub(super) const LENGTHS_BYTES: usize = 8;
/// The `message_length` of a frame whose payload is a [`Marker`].
pub(super) const MARKER_LENGTH: u32 = u32::MAX;
const MAX_BUFFERS_PER_WRITE: usize = 256;
/// A larger buffer is freed after its use, so that idle connections stay small.
pub(super) const MAX_RETAINED_BYTES: usize = 64 << 10;

pub(super) fn encode_message(message: &impl Serialize) -> Bytes {
    postcard::to_stdvec(message).expect("messages must have an encoding").into()
}

/// Frames in order. Messages share one buffer, and payloads are not copied.
#[derive(Default)]
pub(super) struct Frames {
    encoded: Vec<u8>,
    /// Each payload, and the offset in `encoded` that it precedes.
    payloads: Vec<(usize, Bytes)>,
}

impl Frames {
    /// Adds a frame, and returns its size.
    pub fn push_message(&mut self, message: &impl Serialize, payload: Bytes) -> usize {
        let start = self.encoded.len();
        self.encoded.put_bytes(0, LENGTHS_BYTES);
        self.encoded = postcard::to_extend(message, std::mem::take(&mut self.encoded))
            .expect("messages must have an encoding");
        let message_length = self.encoded.len() - start - LENGTHS_BYTES;
        let mut lengths = &mut self.encoded[start..];
        lengths.put_u32_le(message_length as u32);
        lengths.put_u32_le(payload.len() as u32);
        LENGTHS_BYTES + message_length + self.push_payload(payload)
    }

    /// Like [`Self::push_message`], without a copy of the message.
    pub fn push_encoded(&mut self, EncodedFrame { message, payload }: EncodedFrame) -> usize {
        self.encoded.put_u32_le(message.len() as u32);
        self.encoded.put_u32_le(payload.len() as u32);
        LENGTHS_BYTES + self.push_payload(message) + self.push_payload(payload)
    }

    /// Like [`Self::push_message`], for a frame that only the receiving channel reads.
    pub fn push_marker(&mut self, marker: &Marker<EncodedFrame>) -> usize {
        let payload = encode_message(marker);
        self.encoded.put_u32_le(MARKER_LENGTH);
        self.encoded.put_u32_le(payload.len() as u32);
        LENGTHS_BYTES + self.push_payload(payload)
    }

    fn push_payload(&mut self, payload: Bytes) -> usize {
        let size_bytes = payload.len();
        self.payloads.extend((size_bytes > 0).then_some((self.encoded.len(), payload)));
        size_bytes
    }

    /// Writes and removes the frames, and returns their size.
    pub async fn write_all(&mut self, stream: &mut WriteHalf<Connection>) -> io::Result<usize> {
        let (mut start, mut size_bytes) = (0, self.encoded.len());
        for payloads in self.payloads.chunks(MAX_BUFFERS_PER_WRITE / 2) {
            let mut slices = Vec::with_capacity(2 * payloads.len() + 1);
            for (offset, payload) in payloads {
                slices.extend([IoSlice::new(&self.encoded[start..*offset]), IoSlice::new(payload)]);
                (start, size_bytes) = (*offset, size_bytes + payload.len());
            }
            if payloads.as_ptr_range().end == self.payloads.as_ptr_range().end {
                slices.push(IoSlice::new(&self.encoded[start..]));
                start = self.encoded.len();
            }
            slices.retain(|slice| !slice.is_empty());
            let mut slices = &mut slices[..];
            while !slices.is_empty() {
                match stream.write_vectored(slices).await? {
                    0 => return Err(io::ErrorKind::WriteZero.into()),
                    written_bytes => IoSlice::advance_slices(&mut slices, written_bytes),
                }
            }
        }
        stream.write_all(&self.encoded[start..]).await?;
        stream.flush().await?;
        self.payloads.clear();
        self.encoded.clear();
        self.encoded.shrink_to(MAX_RETAINED_BYTES);
        Ok(size_bytes)
    }
}
