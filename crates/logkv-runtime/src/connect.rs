//! Connects to a host that has several addresses.
#![allow(clippy::disallowed_methods, reason = "this module is part of the production network")]

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::net::TcpStream;

/// An address that is silent for this long does not keep the next from being tried (RFC 8305).
const NEXT_ADDRESS_DELAY: Duration = Duration::from_millis(250);

/// Returns the first connection that one of `addresses` accepts, or the last error.
pub(crate) async fn connect_to_any_address(addresses: &[SocketAddr]) -> io::Result<TcpStream> {
    let (mut addresses, mut attempts) = (addresses.iter(), FuturesUnordered::new());
    let mut last_error = io::ErrorKind::AddrNotAvailable.into();
    loop {
        attempts.extend(addresses.next().map(TcpStream::connect));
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
        let result = timeout(Duration::from_secs(30), connect_to_any_address(&addresses)).await;
        assert_eq!(result.unwrap().unwrap().peer_addr().unwrap(), addresses[2]);
    }

    #[tokio::test]
    async fn error_of_the_last_address_is_returned() {
        let socket = bind_loopback_socket();
        let error = connect_to_any_address(&[socket.local_addr().unwrap(); 2]).await.unwrap_err();
        assert_eq!(error.kind(), io::ErrorKind::ConnectionRefused);
    }
}
