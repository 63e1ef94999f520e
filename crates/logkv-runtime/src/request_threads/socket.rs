//! A TCP connection whose events the request threads receive. Any thread may read and write it.

use std::io::{self, IoSlice};
use std::net::{Shutdown, TcpStream};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Acquire, Relaxed};
use std::task::{Context, Poll, ready};

use socket2::SockRef;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::task::coop::poll_proceed;

use super::RequestThreads;
use super::poller::{Poller, Readiness, SocketEvents};

/// The kernel refuses a call with more.
const MAX_SLICE_COUNT: usize = libc::UIO_MAXIOV as usize;

pub(crate) struct PolledSocket {
    stream: TcpStream,
    poller: &'static Poller,
    key: usize,
    events: Arc<SocketEvents>,
    /// The input's event count before the call that last found it empty.
    blocked_input_count: Option<u64>,
    /// The output's event count before the call that last found it full.
    blocked_output_count: Option<u64>,
}

impl PolledSocket {
    /// Moves `stream` from its runtime to `pool`.
    pub fn new(pool: &'static RequestThreads, stream: tokio::net::TcpStream) -> io::Result<Self> {
        let (stream, poller, events) = (stream.into_std()?, &pool.poller, Arc::default());
        let key = poller.add_socket(&stream, Arc::clone(&events))?;
        Ok(Self {
            stream,
            poller,
            key,
            events,
            blocked_input_count: None,
            blocked_output_count: None,
        })
    }
}

/// Calls `transfer` once an event has followed `blocked_count`. Returns its result, and the event count before it.
fn poll_transfer(
    context: &mut Context<'_>,
    readiness: &Readiness,
    blocked_count: &mut Option<u64>,
    mut transfer: impl FnMut() -> io::Result<usize>,
) -> Poll<io::Result<(usize, u64)>> {
    let budget = ready!(poll_proceed(context));
    loop {
        let event_count = readiness.event_count.load(Acquire);
        if *blocked_count == Some(event_count) {
            readiness.waker.register(context.waker());
            if readiness.event_count.load(Acquire) == event_count {
                return Poll::Pending;
            }
            continue;
        }
        match transfer() {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                *blocked_count = Some(event_count)
            }
            result => {
                budget.made_progress();
                return Poll::Ready(result.map(|size_bytes| (size_bytes, event_count)));
            }
        }
    }
}

impl AsyncRead for PolledSocket {
    #[allow(unsafe_code, reason = "the safe form zeroes the buffer before each read")]
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let Self { stream, events, blocked_input_count, .. } = self.get_mut();
        // SAFETY: `recv` writes no uninitialized byte.
        let receive = || SockRef::from(&*stream).recv(unsafe { buffer.unfilled_mut() });
        let (size_bytes, event_count) =
            ready!(poll_transfer(context, &events.input, blocked_input_count, receive))?;
        // A short read has emptied the socket, but the end of the input has no later event.
        if (1..buffer.remaining()).contains(&size_bytes) && !events.is_closed.load(Relaxed) {
            *blocked_input_count = Some(event_count);
        }
        // SAFETY: `recv` has initialized `size_bytes` bytes.
        unsafe { buffer.assume_init(size_bytes) };
        buffer.advance(size_bytes);
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for PolledSocket {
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
        let Self { stream, events, blocked_output_count, .. } = self.get_mut();
        let slices = &slices[..slices.len().min(MAX_SLICE_COUNT)];
        let send = || SockRef::from(&*stream).send_vectored_with_flags(slices, libc::MSG_NOSIGNAL);
        poll_transfer(context, &events.output, blocked_output_count, send)
            .map_ok(|(size_bytes, _)| size_bytes)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(self.stream.shutdown(Shutdown::Write))
    }
}

impl Drop for PolledSocket {
    fn drop(&mut self) {
        self.poller.remove_socket(&self.stream, self.key);
    }
}
