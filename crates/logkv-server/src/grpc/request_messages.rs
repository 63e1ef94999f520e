//! Reads the messages of a bidirectional call, so that an idle call holds nothing of its last one.
//!
//! A decoder of tonic keeps the buffer of its largest message, and copies each message into it. So it only
//! reports what is wrong with a message's framing.

use bytes::{Bytes, BytesMut};
use futures::StreamExt;
use futures::stream::{self, BoxStream};
use http_body_util::Full;
use logkv_compute::{MemoryAccount, Reservation};
use logkv_protocol::Result;
use logkv_protocol::fields::GRPC_HEADER_BYTES;
use logkv_protocol::limits::MAX_MESSAGE_BYTES;
use logkv_protocol::pipeline::FrameDecoder;
use tonic::{Status, Streaming};

use super::convert_status;
use crate::memory::BASE_REQUEST_BYTES;
use crate::unread_input::Input;

/// Returns the messages of `body`. Each counts against `account` from its header until the next is requested.
pub(super) fn receive_messages<T: Send + 'static>(
    decode_message: fn(Bytes) -> Result<T, Status>,
    body: Input,
    account: Option<MemoryAccount>,
) -> BoxStream<'static, Result<T>> {
    let reservation = account.map(|account| account.reserve_bytes(0));
    let reader = MessageReader { body, data: Bytes::new(), reservation };
    let messages = stream::try_unfold(reader, move |mut reader| async move {
        let message = remove_header(reader.read_message().await?).await.map_err(convert_status)?;
        let message = message.map(decode_message).transpose().map_err(convert_status)?;
        Ok(message.map(|message| (message, reader)))
    });
    messages.boxed()
}

/// Returns the contents of a result of [`MessageReader::read_message`], or `None` at the end.
async fn remove_header(message: Bytes) -> Result<Option<Bytes>, Status> {
    if let Some(([0, length @ ..], contents)) = message.split_first_chunk::<GRPC_HEADER_BYTES>()
        && u32::from_be_bytes(*length) as usize == contents.len()
    {
        return Ok(Some(message.slice(GRPC_HEADER_BYTES..)));
    }
    let mut messages =
        Streaming::new_request(FrameDecoder, Full::new(message), None, Some(MAX_MESSAGE_BYTES));
    Box::pin(async move { messages.message().await }).await
}

struct MessageReader {
    body: Input,
    /// What was taken from `body` and not returned yet.
    data: Bytes,
    reservation: Option<Reservation>,
}

impl MessageReader {
    /// Returns the next message with its header, or nothing at the end. Of a message that is too large
    /// or incomplete, it returns the start, which the decoder refuses.
    async fn read_message(&mut self) -> Result<Bytes> {
        self.reservation.iter().for_each(|reservation| reservation.set_size(0));
        let mut message = BytesMut::new();
        self.fill_buffer(&mut message, GRPC_HEADER_BYTES).await?;
        if let Ok([_, length @ ..]) = <[u8; GRPC_HEADER_BYTES]>::try_from(&message[..])
            && let size_bytes @ ..=MAX_MESSAGE_BYTES = u32::from_be_bytes(length) as usize
        {
            if let Some(reservation) =
                self.reservation.as_ref().filter(|_| size_bytes > BASE_REQUEST_BYTES)
            {
                reservation.get_account().check_capacity()?;
                reservation.set_size(size_bytes);
            }
            message.reserve(size_bytes);
            self.fill_buffer(&mut message, GRPC_HEADER_BYTES + size_bytes).await?;
        }
        Ok(message.freeze())
    }

    /// Extends `buffer` to `size_bytes`, unless the body ends first.
    async fn fill_buffer(&mut self, buffer: &mut BytesMut, size_bytes: usize) -> Result<()> {
        while buffer.len() < size_bytes {
            if self.data.is_empty() {
                let Some(frame) = self.body.next().await else { break };
                self.data = frame?;
            }
            buffer.extend_from_slice(
                &self.data.split_to(self.data.len().min(size_bytes - buffer.len())),
            );
        }
        Ok(())
    }
}
