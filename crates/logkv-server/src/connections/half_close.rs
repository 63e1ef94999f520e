//! Tells an HTTP/1 client that has closed its sending direction from one that has gone.
//!
//! Both only end the input, but the host of one that has gone answers the next byte with a reset, which fails the
//! write after it. So while a response is pending, the bytes with which every response starts are sent one at a
//! time. A watch sends heartbeats instead, and a replay spaces (journal/bugs/HG14-http-requests-without-response.md).

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use logkv_runtime::Transport;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio_util::sync::CancellationToken;

use super::ConnectionState;

const RESPONSE_PREFIX: &[u8] = b"HTTP/1.";

/// Returns the time for which the reset may take after `probe_count` writes since the end of the input.
pub(crate) fn compute_probe_delay(probe_count: u32) -> Duration {
    Duration::from_millis(4).saturating_mul(3u32.saturating_pow(probe_count))
}

/// What the requests of a connection share with its [`HalfCloseTransport`].
#[derive(Default)]
pub(crate) struct HalfCloseState {
    is_http1: AtomicBool,
    /// Whether a request has no response head yet.
    is_response_pending: AtomicBool,
    /// Cancelled when the input of an HTTP/1 connection has ended.
    pub input_end: CancellationToken,
}

impl HalfCloseState {
    /// Records the start of an HTTP/1 request, or that its response is about to be written.
    pub(super) fn set_response_pending(&self, is_pending: bool) {
        self.is_http1.store(true, Relaxed);
        self.is_response_pending.store(is_pending, Relaxed);
    }
}

/// With `half_close`, hyper does not read during a request. It does flush at the end of each poll, when it has no
/// unwritten bytes, so this transport watches the input there.
pub(super) struct HalfCloseTransport<T> {
    transport: T,
    connection: Arc<ConnectionState>,
    /// Was read instead of the input's end.
    next_byte: Option<u8>,
    has_input_ended: bool,
    /// The bytes of [`RESPONSE_PREFIX`] that were sent, and that hyper's next write repeats.
    sent_prefix_bytes: usize,
    /// The mutex only makes it `Sync`.
    probe_timer: Option<Mutex<BoxFuture<'static, ()>>>,
}

impl<T: Transport> HalfCloseTransport<T> {
    pub fn new(transport: T, connection: Arc<ConnectionState>) -> Self {
        let (next_byte, has_input_ended, sent_prefix_bytes, probe_timer) = Default::default();
        Self { transport, connection, next_byte, has_input_ended, sent_prefix_bytes, probe_timer }
    }

    /// Is ready once the input has ended, or has a byte that hyper has not read.
    fn poll_input(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        if !self.has_input_ended && self.next_byte.is_none() {
            let mut bytes = [0];
            let mut buffer = ReadBuf::new(&mut bytes);
            match ready!(Pin::new(&mut self.transport).poll_read(context, &mut buffer)) {
                // That kind is the end of a TLS connection without `close_notify`.
                Err(error) if error.kind() != io::ErrorKind::UnexpectedEof => {
                    return Poll::Ready(Err(error));
                }
                _ => self.next_byte = buffer.filled().first().copied(),
            }
            if self.next_byte.is_none() {
                self.has_input_ended = true;
                self.connection.half_close.input_end.cancel();
            }
            // hyper may be waiting for what this read has taken.
            context.waker().wake_by_ref();
        }
        Poll::Ready(Ok(()))
    }

    /// Fails if the client has gone.
    fn poll_probes(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(self.poll_input(context))?;
        while self.has_input_ended
            && self.connection.half_close.is_response_pending.load(Relaxed)
            && let Some(byte) = RESPONSE_PREFIX.get(self.sent_prefix_bytes)
        {
            if let Some(timer) = &mut self.probe_timer {
                ready!(timer.get_mut().poll_unpin(context));
                self.probe_timer = None;
            }
            match ready!(Pin::new(&mut self.transport).poll_write(context, &[*byte]))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                _ => self.sent_prefix_bytes += 1,
            }
            let delay = compute_probe_delay(self.sent_prefix_bytes as u32);
            self.probe_timer = Some(self.connection.environment.sleep(delay).into());
        }
        Poll::Ready(Ok(()))
    }
}

impl<T: Transport> AsyncRead for HalfCloseTransport<T> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if self.has_input_ended {
            return Poll::Ready(Ok(()));
        }
        let byte = self.next_byte.take_if(|_| buffer.remaining() > 0);
        buffer.put_slice(byte.as_slice());
        if buffer.remaining() == 0 {
            return Poll::Ready(Ok(()));
        }
        match Pin::new(&mut self.transport).poll_read(context, buffer) {
            Poll::Pending if byte.is_some() => Poll::Ready(Ok(())),
            poll => poll,
        }
    }
}

impl<T: Transport> AsyncWrite for HalfCloseTransport<T> {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        if self.sent_prefix_bytes == 0 {
            return Pin::new(&mut self.transport).poll_write_vectored(context, slices);
        }
        let mut bytes = slices.iter().flat_map(|slice| slice.iter());
        let skipped_bytes = std::mem::take(&mut self.sent_prefix_bytes);
        self.probe_timer = None;
        Poll::Ready(
            match RESPONSE_PREFIX[..skipped_bytes].iter().all(|sent| bytes.next() == Some(sent)) {
                true => Ok(skipped_bytes),
                false => Err(io::Error::other(
                    "the response does not start with the bytes that were sent",
                )),
            },
        )
    }

    fn is_write_vectored(&self) -> bool {
        self.transport.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        if self.connection.half_close.is_http1.load(Relaxed) {
            let _ = self.poll_probes(context)?;
        }
        Pin::new(&mut self.transport).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.transport).poll_shutdown(context)
    }
}
