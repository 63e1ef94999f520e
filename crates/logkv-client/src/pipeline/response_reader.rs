//! Splits the body of a `Pipeline` call's response into its gRPC messages.
//!
//! Tonic copies every byte into a buffer of its own, which costs as much as the read from the socket.
//! A node usually sends a message as one HTTP/2 frame, which is returned here as it is
//! (journal/pipeline-encoding.md).

use std::pin::Pin;
use std::task::{Context, Poll, ready};

use bytes::{Buf, Bytes};
use futures::Stream;
use hyper::body::Body;
use logkv_protocol::fields::GRPC_HEADER_BYTES;
use logkv_protocol::limits::MAX_MESSAGE_BYTES;
use tonic::{Code, Status};
use tower::BoxError;

use crate::transport::ResponseBody;

pub(super) struct ResponseReader<B = ResponseBody> {
    body: B,
    /// The unread part of the last frame.
    frame: Bytes,
    /// The start of a message that spans frames.
    partial: Vec<u8>,
}

/// Returns the size of the message that starts `bytes`, with its header, or that of a header if
/// `bytes` are fewer.
fn parse_message_size(bytes: &[u8]) -> Result<usize, Status> {
    let Some(&[flag, length @ ..]) = bytes.first_chunk::<GRPC_HEADER_BYTES>() else {
        return Ok(GRPC_HEADER_BYTES);
    };
    match (flag, u32::from_be_bytes(length) as usize) {
        (0, length @ ..=MAX_MESSAGE_BYTES) => Ok(GRPC_HEADER_BYTES + length),
        (_, length) => Err(Status::internal(format!(
            "a message has compression flag {flag} and {length} bytes; expected 0 and at most {MAX_MESSAGE_BYTES}"
        ))),
    }
}

impl<B> ResponseReader<B> {
    pub fn new(body: B) -> Self {
        Self { body, frame: Bytes::new(), partial: Vec::new() }
    }

    /// Returns the next message with its header, or `None` once `frame` is empty.
    fn take_message(&mut self) -> Result<Option<Bytes>, Status> {
        if self.partial.is_empty()
            && let size_bytes = parse_message_size(&self.frame)?
            && size_bytes <= self.frame.len()
        {
            return Ok(Some(self.frame.split_to(size_bytes)));
        }
        loop {
            let missing_bytes = parse_message_size(&self.partial)? - self.partial.len();
            if missing_bytes == 0 {
                return Ok(Some(std::mem::take(&mut self.partial).into()));
            } else if self.frame.is_empty() {
                return Ok(None);
            }
            self.partial.reserve_exact(missing_bytes);
            self.partial
                .extend_from_slice(&self.frame.split_to(missing_bytes.min(self.frame.len())));
        }
    }
}

impl<B> Stream for ResponseReader<B>
where
    B: Body<Data = Bytes, Error: Into<BoxError>> + Unpin,
{
    type Item = Result<Bytes, Status>;

    fn poll_next(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<Self::Item>> {
        loop {
            if let Some(mut message) = self.take_message()? {
                message.advance(GRPC_HEADER_BYTES);
                return Poll::Ready(Some(Ok(message)));
            }
            // An empty slice would keep the connection from reusing its buffer.
            self.frame = Bytes::new();
            let Some(frame) = ready!(Pin::new(&mut self.body).poll_frame(context)) else {
                return Poll::Ready(None);
            };
            match frame.map_err(|error| Status::from_error(error.into()))?.into_data() {
                Ok(bytes) => self.frame = bytes,
                Err(frame) => {
                    let status = frame.trailers_ref().and_then(Status::from_header_map);
                    return Poll::Ready(status.filter(|status| status.code() != Code::Ok).map(Err));
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::{FutureExt, StreamExt, stream};
    use http_body_util::StreamBody;
    use hyper::body::Frame;

    use super::*;

    fn read_messages(
        bytes: &[u8],
        frame_bytes: usize,
        status: &Status,
    ) -> Vec<Result<Bytes, Code>> {
        let mut trailers = http::HeaderMap::new();
        status.add_header(&mut trailers).unwrap();
        let frames =
            bytes.chunks(frame_bytes).map(|chunk| Frame::data(Bytes::copy_from_slice(chunk)));
        let frames = frames.chain([Frame::trailers(trailers)]).map(Ok::<_, std::io::Error>);
        let reader = ResponseReader::new(StreamBody::new(stream::iter(frames)));
        reader
            .map(|item| item.map_err(|status| status.code()))
            .take(4)
            .collect()
            .now_or_never()
            .unwrap()
    }

    #[test]
    fn messages_do_not_depend_on_the_frame_boundaries() {
        let bytes = b"\0\0\0\0\x03one\0\0\0\0\0\0\0\0\0\x05three";
        let mut expected = vec![Ok("one".into()), Ok(Bytes::new()), Ok("three".into())];
        for frame_bytes in 1..=bytes.len() {
            assert_eq!(read_messages(bytes, frame_bytes, &Status::ok("")), expected);
        }
        expected.push(Err(Code::Aborted));
        assert_eq!(read_messages(bytes, 7, &Status::aborted("")), expected);
    }

    #[test]
    fn compressed_or_oversized_message_is_an_error() {
        for bytes in [b"\x01\0\0\0\x01x", b"\0\x7f\0\0\0x"] {
            for frame_bytes in [2, 6] {
                assert_eq!(
                    read_messages(bytes, frame_bytes, &Status::ok(""))[0],
                    Err(Code::Internal)
                );
            }
        }
    }
}
