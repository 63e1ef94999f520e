//! Byte-stream connections between processes.

use std::io;
use std::net::IpAddr;

use async_trait::async_trait;
use tokio::io::{AsyncRead, AsyncWrite};

/// An ordered, reliable byte stream.
pub trait Transport: AsyncRead + AsyncWrite + Send + Sync + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Sync + Unpin> Transport for T {}

/// An established connection.
pub type Connection = Box<dyn Transport>;

/// Opens connections. Addresses have the form `host:port`.
#[async_trait]
pub trait Network: Send + Sync {
    /// Connects to `address`. The caller applies the timeout.
    async fn connect(&self, address: &str) -> io::Result<Connection>;

    /// Binds `address`. Port 0 selects a free port.
    async fn listen(&self, address: &str) -> io::Result<Box<dyn Listener>>;

    /// Returns whether every connection already has TLS, so that a caller must not add its own.
    fn has_tls(&self) -> bool {
        false
    }
}

/// A bound address.
#[async_trait]
pub trait Listener: Send + Sync {
    /// Waits for the next connection. Cancelling the call loses no connection.
    async fn accept(&mut self) -> io::Result<Connection>;

    /// Returns the bound address, with the selected port.
    fn get_address(&self) -> String;
}

/// Returns whether the host of `address`, which is `host:port`, is `localhost` or a loopback address.
pub fn is_loopback_address(address: &str) -> bool {
    let host = get_host(address);
    host == "localhost" || host.parse().is_ok_and(|address: IpAddr| address.is_loopback())
}

/// Returns the host of `host:port`, without the brackets of an IPv6 address.
pub(crate) fn get_host(address: &str) -> &str {
    address.rsplit_once(':').map_or(address, |(host, _)| host).trim_matches(['[', ']'])
}
