//! Joins the small writes of an HTTP/2 connection.
//!
//! The `h2` crate flushes after each data frame above 256 bytes. So a unary response would take one system
//! call and packet for its message, and another for its trailers.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use bytes::BytesMut;
use logkv_runtime::Transport;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio_util::io::poll_write_buf;

use super::prefetch::MemoryRegion;

/// A larger write costs more to copy than to send.
const MAX_COPIED_BYTES: usize = 16 << 10;
/// Like the kernel's buffer, this counts against no tenant.
const MAX_BUFFER_BYTES: usize = 48 << 10;
const INITIAL_BUFFER_BYTES: usize = 4 << 10;

struct OutputState<T> {
    transport: T,
    is_buffering: bool,
    /// An idle connection has no allocation here.
    buffer: BytesMut,
    has_deferred_flush: bool,
}

impl<T: Transport> OutputState<T> {
    fn poll_write_buffer(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        while !self.buffer.is_empty() {
            let transport = Pin::new(&mut self.transport);
            if ready!(poll_write_buf(transport, context, &mut self.buffer))? == 0 {
                return Poll::Ready(Err(io::ErrorKind::WriteZero.into()));
            }
        }
        Poll::Ready(Ok(()))
    }
}

/// A transport that hyper shares with the task that polls it.
pub(super) struct BufferedTransport<T>(Arc<Mutex<OutputState<T>>>);

impl<T> Clone for BufferedTransport<T> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

impl<T: Transport> BufferedTransport<T> {
    pub fn new(transport: T) -> Self {
        let (is_buffering, buffer, has_deferred_flush) = Default::default();
        Self(Arc::new(OutputState { transport, is_buffering, buffer, has_deferred_flush }.into()))
    }

    pub fn get_region(&self) -> MemoryRegion {
        MemoryRegion::from_arc(&self.0)
    }

    /// Defers each later flush until [`Self::poll_deferred_flush`].
    pub fn start_buffering(&self) {
        self.0.lock().is_buffering = true;
    }

    pub fn poll_deferred_flush(&self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let state = &mut *self.0.lock();
        if state.has_deferred_flush {
            ready!(state.poll_write_buffer(context))?;
            ready!(Pin::new(&mut state.transport).poll_flush(context))?;
            (state.buffer, state.has_deferred_flush) = Default::default();
        }
        Poll::Ready(Ok(()))
    }
}

impl<T: Transport> AsyncRead for BufferedTransport<T> {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0.lock().transport).poll_read(context, buffer)
    }
}

impl<T: Transport> AsyncWrite for BufferedTransport<T> {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let state = &mut *self.0.lock();
        let size_bytes: usize = slices.iter().map(|slice| slice.len()).sum();
        let is_copied = state.is_buffering && size_bytes <= MAX_COPIED_BYTES;
        if !is_copied || state.buffer.len() + size_bytes > MAX_BUFFER_BYTES {
            ready!(state.poll_write_buffer(context))?;
        }
        if !is_copied {
            return Pin::new(&mut state.transport).poll_write_vectored(context, slices);
        }
        state.buffer.reserve(INITIAL_BUFFER_BYTES.saturating_sub(state.buffer.len()));
        slices.iter().for_each(|slice| state.buffer.extend_from_slice(slice));
        Poll::Ready(Ok(size_bytes))
    }

    fn is_write_vectored(&self) -> bool {
        self.0.lock().transport.is_write_vectored()
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let state = &mut *self.0.lock();
        if !state.is_buffering {
            return Pin::new(&mut state.transport).poll_flush(context);
        }
        state.has_deferred_flush = true;
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let state = &mut *self.0.lock();
        ready!(state.poll_write_buffer(context))?;
        Pin::new(&mut state.transport).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream};

    use super::*;

    fn create_pair(capacity_bytes: usize) -> (BufferedTransport<DuplexStream>, DuplexStream) {
        let (server, client) = tokio::io::duplex(capacity_bytes);
        let transport = BufferedTransport::new(server);
        transport.start_buffering();
        (transport, client)
    }

    #[tokio::test]
    async fn small_writes_are_sent_together_by_the_deferred_flush() {
        let ((mut transport, mut client), mut received) = (create_pair(100), Vec::new());
        for part in ["message", "trailers"] {
            transport.write_all(part.as_bytes()).await.unwrap();
            transport.flush().await.unwrap();
        }
        assert!(client.read_buf(&mut received).now_or_never().is_none());
        std::future::poll_fn(|context| transport.poll_deferred_flush(context)).await.unwrap();
        client.read_buf(&mut received).await.unwrap();
        assert_eq!(received, b"messagetrailers");
    }

    #[tokio::test]
    async fn copied_and_direct_writes_reach_a_slow_reader_in_order() {
        let ((mut transport, mut client), mut received) = (create_pair(1000), Vec::new());
        let sizes = [1, MAX_COPIED_BYTES + 1].into_iter().chain([MAX_COPIED_BYTES; 5]);
        let parts = Vec::from_iter(sizes.zip(0_u8..).map(|(size, index)| vec![index; size]));
        let write = async {
            for part in &parts {
                transport.write_all(part).await.unwrap();
                assert!(transport.0.lock().buffer.len() <= MAX_BUFFER_BYTES);
            }
            transport.shutdown().await
        };
        tokio::try_join!(write, client.read_to_end(&mut received)).unwrap();
        assert!(received == parts.concat());
    }
}
