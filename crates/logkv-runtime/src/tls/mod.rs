//! A network that adds TLS to every connection of another.

mod identity;
mod mismatch;

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker, ready};
use std::time::{Duration, Instant, SystemTime};

use async_trait::async_trait;
use futures::FutureExt;
use parking_lot::{Mutex, RwLock};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio_rustls::rustls::pki_types::ServerName;
use tokio_rustls::server::TlsStream;
use tokio_rustls::{Accept, TlsConnector};

pub use self::identity::{TlsError, TlsIdentity, create_tls_connector};
use self::mismatch::TlsMismatch;
pub use self::mismatch::is_tls_mismatch;
use crate::network::get_host;
use crate::{Connection, Listener, Network};

/// Peers retry a failed handshake several times a second.
const MISMATCH_LOG_INTERVAL: Duration = Duration::from_secs(10);

/// Runs the client's handshake on `connection`, and verifies that the peer is `address`'s host.
pub async fn start_tls(
    connector: &TlsConnector,
    address: &str,
    connection: Connection,
) -> io::Result<Connection> {
    let server_name =
        ServerName::try_from(get_host(address).to_owned()).map_err(io::Error::other)?;
    let stream = connector.connect(server_name, connection).await;
    let explain_error = |error| TlsMismatch::from_error(&error).map_or(error, io::Error::other);
    Ok(Box::new(stream.map_err(explain_error)?))
}

fn log_mismatch(peer: &str, cause: &dyn std::error::Error) {
    static LAST_INSTANT: Mutex<Option<Instant>> = Mutex::new(None);
    let mut last_instant = LAST_INSTANT.lock();
    if last_instant.is_none_or(|instant| instant.elapsed() >= MISMATCH_LOG_INTERVAL) {
        *last_instant = Some(Instant::now());
        tracing::warn!("the TLS handshake with {peer} failed: {cause}");
    }
}

/// Presents one certificate to clients, and verifies that of every server.
pub struct TlsNetwork {
    inner: Arc<dyn Network>,
    identity: Arc<RwLock<TlsIdentity>>,
}

impl TlsNetwork {
    /// Wraps the connections of `inner`.
    pub fn new(inner: Arc<dyn Network>, identity: TlsIdentity) -> Self {
        Self { inner, identity: Arc::new(identity.into()) }
    }

    /// Uses `identity` for later handshakes, also on existing listeners. Open connections continue.
    pub fn replace_identity(&self, identity: TlsIdentity) {
        *self.identity.write() = identity;
    }

    /// See [`TlsIdentity::expiry_time`].
    pub fn get_expiry_time(&self) -> SystemTime {
        self.identity.read().expiry_time
    }
}

#[async_trait]
impl Network for TlsNetwork {
    async fn connect(&self, address: &str) -> io::Result<Connection> {
        let connection = self.inner.connect(address).await?;
        let connector = self.identity.read().connector.clone();
        start_tls(&connector, address, connection).await.inspect_err(|error| {
            if is_tls_mismatch(error) {
                log_mismatch(address, error);
            }
        })
    }

    async fn listen(&self, address: &str) -> io::Result<Box<dyn Listener>> {
        let inner = self.inner.listen(address).await?;
        Ok(Box::new(TlsListener { inner, identity: self.identity.clone() }))
    }

    fn has_tls(&self) -> bool {
        true
    }
}

struct TlsListener {
    inner: Box<dyn Listener>,
    identity: Arc<RwLock<TlsIdentity>>,
}

#[async_trait]
impl Listener for TlsListener {
    async fn accept(&mut self) -> io::Result<Connection> {
        let connection = self.inner.accept().await?;
        let handshake = self.identity.read().acceptor.accept(connection);
        Ok(Box::new(AcceptedStream::Handshaking(handshake, Vec::new())))
    }

    fn get_address(&self) -> String {
        self.inner.get_address()
    }
}

/// A connection whose first read or write runs the handshake. A slow peer therefore delays no
/// other, and the caller's connection limit and timeouts cover the handshake.
enum AcceptedStream {
    /// With the tasks that wait: the reading and the writing half may belong to different ones.
    Handshaking(Accept<Connection>, Vec<Waker>),
    Established(TlsStream<Connection>),
    Failed,
}

impl AcceptedStream {
    fn poll_handshake(
        &mut self,
        context: &mut Context<'_>,
    ) -> Poll<io::Result<Pin<&mut TlsStream<Connection>>>> {
        if let Self::Handshaking(handshake, wakers) = self {
            wakers.retain(|waker| !waker.will_wake(context.waker()));
            let Poll::Ready(result) = handshake.poll_unpin(context) else {
                wakers.push(context.waker().clone());
                return Poll::Pending;
            };
            wakers.drain(..).for_each(Waker::wake);
            if let Some(mismatch) = result.as_ref().err().and_then(TlsMismatch::from_error) {
                log_mismatch("a client", &mismatch);
            }
            *self = Self::Failed;
            *self = Self::Established(result?);
        }
        Poll::Ready(match self {
            Self::Established(stream) => Ok(Pin::new(stream)),
            _ => Err(io::Error::other("the TLS handshake failed")),
        })
    }
}

impl AsyncRead for AcceptedStream {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        ready!(self.poll_handshake(context))?.poll_read(context, buffer)
    }
}

impl AsyncWrite for AcceptedStream {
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
        ready!(self.poll_handshake(context))?.poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(self.poll_handshake(context))?.poll_flush(context)
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        match self.get_mut() {
            Self::Established(stream) => Pin::new(stream).poll_shutdown(context),
            _ => Poll::Ready(Ok(())),
        }
    }
}
