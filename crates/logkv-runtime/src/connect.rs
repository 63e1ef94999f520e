//! Connects to a host that has several addresses.
#![allow(clippy::disallowed_methods, reason = "this module is part of the production network")]

use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;
use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, ReadBuf, ReadHalf};
use tokio::net::TcpStream;
use tokio::time::Sleep;

use crate::Connection;
use crate::system::configure_stream;

/// An address that is silent for this long does not keep the next from being tried (RFC 8305).
const NEXT_ADDRESS_DELAY: Duration = Duration::from_millis(250);
/// An address regains its rank this long after its last failure.
const FAILURE_MEMORY: Duration = Duration::from_secs(600);
/// While another address is untried, a connection fails if it receives nothing for this long. A server of
/// every protocol answers the first bytes at once. It doubles with each failure, in case all are slow.
const FIRST_BYTE_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_TIMEOUT_DOUBLINGS: u32 = 4;

/// When a connection to each address last ended before it had received a byte, and how many have in a row.
/// The kernel of a paused process accepts connections, so only a byte shows that an address works.
static FAILURES: Mutex<BTreeMap<SocketAddr, (Instant, u32)>> = Mutex::new(BTreeMap::new());

/// Records a failure of its address when it is dropped, unless that has sent a byte.
struct FailureGuard(Option<SocketAddr>);

impl Drop for FailureGuard {
    fn drop(&mut self) {
        if let Some(address) = self.0 {
            let mut failures = FAILURES.lock();
            failures.retain(|_, (instant, _)| instant.elapsed() < FAILURE_MEMORY);
            let failure_count = failures.get(&address).map_or(0, |(_, count)| *count);
            failures.insert(address, (Instant::now(), failure_count.saturating_add(1)));
        }
    }
}

/// Watches a connection until its first byte.
struct GuardedReader {
    reader: ReadHalf<Connection>,
    guard: FailureGuard,
    timeout: Option<Pin<Box<Sleep>>>,
}

impl AsyncRead for GuardedReader {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let previous_length = buffer.filled().len();
        let outcome = Pin::new(&mut self.reader).poll_read(context, buffer);
        if let Some(address) = self.guard.0.take_if(|_| buffer.filled().len() > previous_length) {
            FAILURES.lock().remove(&address);
            self.timeout = None;
        }
        match &mut self.timeout {
            Some(timeout) if outcome.is_pending() => {
                timeout.as_mut().poll(context).map(|()| Err(io::ErrorKind::TimedOut.into()))
            }
            _ => outcome,
        }
    }
}

async fn open_stream(address: SocketAddr) -> io::Result<Connection> {
    let stream = configure_stream(TcpStream::connect(address).await?)?;
    #[cfg(target_os = "linux")]
    if let Some(pool) = crate::RequestThreads::get_current() {
        return Ok(Box::new(crate::request_threads::PolledSocket::new(pool, stream)?));
    }
    Ok(Box::new(stream))
}

async fn open_guarded_stream(address: SocketAddr, has_successor: bool) -> io::Result<Connection> {
    let guard = FailureGuard(Some(address));
    let (reader, writer) = tokio::io::split(open_stream(address).await?);
    let failure_count = FAILURES.lock().get(&address).map_or(0, |(_, count)| *count);
    let duration = FIRST_BYTE_TIMEOUT * (1 << failure_count.min(MAX_TIMEOUT_DOUBLINGS));
    let timeout = has_successor.then(|| Box::pin(tokio::time::sleep(duration)));
    Ok(Box::new(tokio::io::join(GuardedReader { reader, guard, timeout }, writer)))
}

/// Returns the first connection that one of `addresses` accepts, or the last error. The address that has
/// failed most recently is tried last.
pub(crate) async fn connect_to_any_address(
    mut addresses: Vec<SocketAddr>,
) -> io::Result<Connection> {
    if let [address] = addresses[..] {
        return open_stream(address).await;
    }
    addresses.sort_by_cached_key(|address| FAILURES.lock().get(address).copied());
    let (mut addresses, mut attempts) = (addresses.into_iter(), FuturesUnordered::new());
    let mut last_error = io::ErrorKind::AddrNotAvailable.into();
    loop {
        let address = addresses.next();
        attempts.extend(address.map(|address| open_guarded_stream(address, addresses.len() > 0)));
        tokio::select! {
            result = attempts.next() => match result {
                Some(Ok(stream)) => return Ok(stream),
                Some(Err(error)) => last_error = error,
                None => return Err(last_error),
            },
            () = tokio::time::sleep(NEXT_ADDRESS_DELAY), if addresses.len() > 0 => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::TcpListener;
    use tokio::time::timeout;

    use super::*;
    use crate::bind_socket;

    fn bind_loopback_socket() -> tokio::net::TcpSocket {
        bind_socket("127.0.0.1:0".parse().unwrap()).unwrap()
    }

    #[tokio::test]
    async fn later_address_is_used_if_earlier_ones_are_silent_or_refuse() {
        // The kernel drops the connection attempts to a listener whose backlog is full.
        let silent_listener = bind_loopback_socket().listen(0).unwrap();
        let silent_address = silent_listener.local_addr().unwrap();
        let mut queued_streams = Vec::new();
        while let Ok(stream) = timeout(NEXT_ADDRESS_DELAY, TcpStream::connect(silent_address)).await
        {
            queued_streams.push(stream.unwrap());
        }
        let refusing_socket = bind_loopback_socket();
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let addresses =
            [silent_address, refusing_socket.local_addr().unwrap(), listener.local_addr().unwrap()];
        let result =
            timeout(Duration::from_secs(30), connect_to_any_address(addresses.into())).await;
        assert_is_connected(&mut result.unwrap().unwrap(), &listener).await;
    }

    async fn assert_is_connected(connection: &mut Connection, listener: &TcpListener) {
        let exchange = async {
            listener.accept().await?.0.write_u8(7).await?;
            connection.read_u8().await
        };
        assert_eq!(timeout(Duration::from_secs(30), exchange).await.unwrap().unwrap(), 7);
    }

    #[tokio::test]
    async fn address_that_accepts_and_never_responds_is_tried_last() {
        let listeners = [(); 3].map(|()| bind_loopback_socket().listen(16).unwrap());
        let addresses = listeners.each_ref().map(|listener| listener.local_addr().unwrap());
        for _ in 0..2 {
            let mut connection = connect_to_any_address(addresses.into()).await.unwrap();
            let outcome = timeout(Duration::from_secs(60), connection.read_u8()).await;
            assert_eq!(outcome.unwrap().unwrap_err().kind(), io::ErrorKind::TimedOut);
        }
        let mut connection = connect_to_any_address(addresses.into()).await.unwrap();
        assert_is_connected(&mut connection, &listeners[2]).await;
    }

    #[tokio::test]
    async fn error_of_the_last_address_is_returned() {
        let socket = bind_loopback_socket();
        let error =
            connect_to_any_address(vec![socket.local_addr().unwrap(); 2]).await.err().unwrap();
        assert_eq!(error.kind(), io::ErrorKind::ConnectionRefused);
    }
}
