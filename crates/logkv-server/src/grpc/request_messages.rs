//! Reads the messages of a bidirectional call, so that an idle call holds nothing of its last one.
//!
//! A decoder of tonic keeps the buffer of its largest message, so each message gets its own decoder.

use bytes::{Bytes, BytesMut};
use futures::StreamExt;
use futures::stream::{self, BoxStream};
use http_body_util::Full;
use logkv_compute::{MemoryAccount, Reservation};
use logkv_protocol::Result;
use logkv_protocol::fields::GRPC_HEADER_BYTES;
use logkv_protocol::limits::MAX_MESSAGE_BYTES;
use tonic::codec::Decoder;
use tonic::{Status, Streaming};

use super::convert_status;
use crate::memory::BASE_REQUEST_BYTES;
use crate::unread_input::Input;

/// Returns the messages of `body`. Each counts against `account` from its header until the next is requested.
pub(super) fn receive_messages<T: Send + 'static, D>(
    create_decoder: fn() -> D,
    body: Input,
    account: Option<MemoryAccount>,
) -> BoxStream<'static, Result<T>>
where
    D: Decoder<Item = T, Error = Status> + Send + 'static,
{
    let reservation = account.map(|account| account.reserve_bytes(0));
    let reader = MessageReader { body, data: Bytes::new(), reservation };
    let messages = stream::try_unfold(reader, move |mut reader| async move {
        let body = Full::new(reader.read_message().await?);
        let mut messages =
            Streaming::new_request(create_decoder(), body, None, Some(MAX_MESSAGE_BYTES));
        Ok(messages.message().await.map_err(convert_status)?.map(|message| (message, reader)))
    });
    messages.boxed()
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
