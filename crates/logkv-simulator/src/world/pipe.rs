//! A simulated TCP connection: two ordered byte streams with delay and flow control.

use std::collections::VecDeque;
use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker, ready};
use std::time::Duration;

use bytes::{Buf, Bytes};
use futures::FutureExt;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use super::link::MAX_PACKET_BYTES;
use super::network::Route;
use super::platform::Sleep;
use super::{HostId, Switch};

/// A writer waits while this much is unread.
const WINDOW_BYTES: usize = 64 << 10;

/// One direction of a connection.
#[derive(Default)]
pub(super) struct Pipe {
    /// Each with its arrival time. An empty chunk is the end of the stream.
    chunks: VecDeque<(Duration, Bytes)>,
    /// The later chunks, which wait for a link. A task runs [`transmit_chunks`] while there are any.
    unsent_chunks: VecDeque<Bytes>,
    /// Of `chunks` and `unsent_chunks`.
    size_bytes: usize,
    /// From this time on, the writer knows that nothing will be read.
    write_failure_time: Option<Duration>,
    is_reset: bool,
    read_waker: Option<Waker>,
    write_waker: Option<Waker>,
}

impl Pipe {
    /// Discards the bytes in flight and fails both ends.
    pub fn reset(&mut self) {
        (self.is_reset, self.write_failure_time) = (true, Some(Duration::ZERO));
        self.read_waker.take().into_iter().chain(self.write_waker.take()).for_each(Waker::wake);
    }

    fn push_chunk(&mut self, arrival_time: Duration, bytes: Bytes) {
        self.chunks.push_back((arrival_time, bytes));
        self.read_waker.take().into_iter().for_each(Waker::wake);
    }
}

/// Moves the unsent chunks of `pipe` over `route`. Like a kernel, it continues if the writer is paused or dead.
async fn transmit_chunks(switch: Switch, hosts: [HostId; 2], route: Route, pipe: Arc<Mutex<Pipe>>) {
    loop {
        let size_bytes = pipe.lock().unsent_chunks[0].len().min(MAX_PACKET_BYTES);
        route.transmit_packet(size_bytes).await;
        let arrival_time = switch.draw_arrival_time(hosts[0], hosts[1]);
        let mut pipe = pipe.lock();
        let packet = pipe.unsent_chunks[0].split_to(size_bytes);
        pipe.push_chunk(arrival_time, packet);
        pipe.unsent_chunks.pop_front_if(|chunk| chunk.is_empty());
        if pipe.write_failure_time.is_some() {
            pipe.unsent_chunks.clear();
        }
        if pipe.unsent_chunks.is_empty() {
            return;
        }
    }
}

/// One end of a connection.
pub(super) struct Socket {
    switch: Switch,
    local_host: HostId,
    remote_host: HostId,
    /// Of `outgoing`.
    route: Route,
    pub incoming: Arc<Mutex<Pipe>>,
    pub outgoing: Arc<Mutex<Pipe>>,
    arrival_timer: Option<Sleep>,
}

impl Socket {
    pub fn create_pair(switch: &Switch, first_host: HostId, second_host: HostId) -> [Self; 2] {
        let pipes: [Arc<Mutex<Pipe>>; 2] = Default::default();
        [(0, first_host, second_host), (1, second_host, first_host)].map(
            |(index, local_host, remote_host)| Self {
                switch: switch.clone(),
                local_host,
                remote_host,
                route: switch.get_route(local_host, remote_host),
                incoming: pipes[index].clone(),
                outgoing: pipes[1 - index].clone(),
                arrival_timer: None,
            },
        )
    }

    fn draw_arrival_time(&self) -> Duration {
        self.switch.draw_arrival_time(self.local_host, self.remote_host)
    }

    /// Adds `bytes` to `pipe`, which is `outgoing`. They arrive at `arrival_time` unless they wait for a link.
    fn send_chunk(&self, pipe: &mut Pipe, arrival_time: Duration, bytes: Bytes) {
        pipe.size_bytes += bytes.len();
        self.switch.world.add_byte_work(self.local_host, bytes.len());
        if pipe.unsent_chunks.is_empty() {
            if self.route.try_transmit_bytes(bytes.len()) {
                return pipe.push_chunk(arrival_time, bytes);
            }
            let (switch, hosts) = (self.switch.clone(), [self.local_host, self.remote_host]);
            let transmission =
                transmit_chunks(switch, hosts, self.route.clone(), self.outgoing.clone());
            self.switch.world.spawn(transmission);
        }
        pipe.unsent_chunks.push_back(bytes);
    }
}

impl AsyncRead for Socket {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let Self { switch, local_host, incoming, arrival_timer, .. } = self.get_mut();
        let mut pipe = incoming.lock();
        if pipe.is_reset {
            return Poll::Ready(Err(io::ErrorKind::ConnectionReset.into()));
        }
        pipe.read_waker = Some(context.waker().clone());
        let Some(&(arrival_time, _)) = pipe.chunks.front() else { return Poll::Pending };
        ready!(arrival_timer.insert(switch.world.sleep_until(arrival_time)).poll_unpin(context));
        while let Some((arrival_time, bytes)) = pipe.chunks.front_mut()
            && *arrival_time <= switch.world.get_time()
            && let length @ 1.. = bytes.len().min(buffer.remaining())
        {
            buffer.put_slice(&bytes[..length]);
            bytes.advance(length);
            pipe.chunks.pop_front_if(|(_, bytes)| bytes.is_empty());
            pipe.size_bytes -= length;
            switch.world.add_byte_work(*local_host, length);
        }
        pipe.read_waker = None;
        pipe.write_waker.take().into_iter().for_each(Waker::wake);
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Socket {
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
        let mut pipe = self.outgoing.lock();
        match pipe.write_failure_time {
            Some(time) if time <= self.switch.world.get_time() => {
                return Poll::Ready(Err(io::ErrorKind::BrokenPipe.into()));
            }
            None if pipe.size_bytes >= WINDOW_BYTES => {
                pipe.write_waker = Some(context.waker().clone());
                return Poll::Pending;
            }
            _ => {}
        }
        let mut bytes = slices.iter().map(|slice| &**slice).collect::<Vec<_>>().concat();
        bytes.truncate(WINDOW_BYTES);
        let length = bytes.len();
        if length > 0 {
            self.send_chunk(&mut pipe, self.draw_arrival_time(), bytes.into());
        }
        Poll::Ready(Ok(length))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.send_chunk(&mut self.outgoing.lock(), self.draw_arrival_time(), Bytes::new());
        Poll::Ready(Ok(()))
    }
}

impl Drop for Socket {
    fn drop(&mut self) {
        let arrival_time = self.draw_arrival_time();
        self.send_chunk(&mut self.outgoing.lock(), arrival_time, Bytes::new());
        let mut incoming = self.incoming.lock();
        incoming.write_failure_time.get_or_insert(arrival_time);
        incoming.write_waker.take().into_iter().for_each(Waker::wake);
    }
}
