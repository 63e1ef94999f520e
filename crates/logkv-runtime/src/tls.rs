//! A network that adds TLS to every connection of another.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker, ready};

use async_trait::async_trait;
use futures::FutureExt;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio_rustls::rustls::crypto::aws_lc_rs::default_provider;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName};
use tokio_rustls::rustls::{ClientConfig, RootCertStore, ServerConfig};
use tokio_rustls::server::TlsStream;
use tokio_rustls::{Accept, TlsAcceptor, TlsConnector};

use crate::network::get_host;
use crate::{Connection, Listener, Network};

/// A certificate or a key cannot be used.
#[derive(Debug, thiserror::Error)]
#[error("the {name} is invalid: {cause}")]
pub struct TlsError {
    name: &'static str,
    cause: String,
}

impl TlsError {
    fn new(name: &'static str, cause: impl ToString) -> Self {
        Self { name, cause: cause.to_string() }
    }
}

/// Trusts the authorities in `ca_certificate_pem`, or without it those of the system.
pub fn create_tls_connector(
    ca_certificate_pem: Option<&[u8]>,
    application_protocol: Option<&str>,
) -> Result<TlsConnector, TlsError> {
    let mut authorities = RootCertStore::empty();
    if let Some(pem) = ca_certificate_pem {
        for certificate in parse_certificates("CA certificate", pem)? {
            authorities.add(certificate).map_err(|error| TlsError::new("CA certificate", error))?;
        }
    } else {
        authorities.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
    }
    let mut config = ClientConfig::builder_with_provider(default_provider().into())
        .with_safe_default_protocol_versions()
        .expect("the default provider supports the default protocol versions")
        .with_root_certificates(authorities)
        .with_no_client_auth();
    config.alpn_protocols.extend(application_protocol.map(Vec::from));
    Ok(Arc::new(config).into())
}

/// Runs the client's handshake on `connection`, and verifies that the peer is `address`'s host.
pub async fn start_tls(
    connector: &TlsConnector,
    address: &str,
    connection: Connection,
) -> io::Result<Connection> {
    let server_name =
        ServerName::try_from(get_host(address).to_owned()).map_err(io::Error::other)?;
    Ok(Box::new(connector.connect(server_name, connection).await?))
}

/// Returns whether [`start_tls`] failed with `error` because it could not verify the peer.
pub fn is_certificate_refusal(error: &io::Error) -> bool {
    let cause = error.get_ref().and_then(|cause| cause.downcast_ref());
    matches!(cause, Some(tokio_rustls::rustls::Error::InvalidCertificate(_)))
}

fn parse_certificates(
    name: &'static str,
    pem: &[u8],
) -> Result<Vec<CertificateDer<'static>>, TlsError> {
    match CertificateDer::pem_slice_iter(remove_byte_order_mark(pem)).collect::<Result<Vec<_>, _>>()
    {
        Ok(chain) if chain.is_empty() => Err(TlsError::new(name, "it has no CERTIFICATE section")),
        result => result.map_err(|error| TlsError::new(name, error)),
    }
}

fn remove_byte_order_mark(pem: &[u8]) -> &[u8] {
    pem.strip_prefix(b"\xef\xbb\xbf").unwrap_or(pem)
}

/// Presents one certificate to clients, and verifies that of every server.
pub struct TlsNetwork {
    inner: Arc<dyn Network>,
    acceptor: TlsAcceptor,
    connector: TlsConnector,
}

impl TlsNetwork {
    /// `certificate_pem` is the chain, starting with this process's own certificate. See
    /// [`create_tls_connector`] for `ca_certificate_pem`.
    pub fn new(
        inner: Arc<dyn Network>,
        certificate_pem: &[u8],
        key_pem: &[u8],
        ca_certificate_pem: Option<&[u8]>,
    ) -> Result<Self, TlsError> {
        let chain = parse_certificates("certificate", certificate_pem)?;
        // The parser's error can quote the key.
        let key = PrivateKeyDer::from_pem_slice(remove_byte_order_mark(key_pem))
            .map_err(|_| TlsError::new("private key", "it has no valid PRIVATE KEY section"))?;
        let mut config = ServerConfig::builder_with_provider(default_provider().into())
            .with_safe_default_protocol_versions()
            .expect("the default provider supports the default protocol versions")
            .with_no_client_auth()
            .with_single_cert(chain, key)
            .map_err(|error| TlsError::new("pair of certificate and private key", error))?;
        config.alpn_protocols = vec![b"h2".to_vec(), b"http/1.1".to_vec()];
        let connector = create_tls_connector(ca_certificate_pem, None)?;
        Ok(Self { inner, acceptor: Arc::new(config).into(), connector })
    }

    /// Fails if a peer with the same authorities would refuse this process at `address`. The
    /// handshake runs in memory.
    pub async fn verify_own_certificate(&self, address: &str) -> io::Result<()> {
        let (client, server) = tokio::io::duplex(1 << 20);
        let client = start_tls(&self.connector, address, Box::new(client));
        tokio::join!(client, self.acceptor.accept(server)).0.map(drop)
    }
}

#[async_trait]
impl Network for TlsNetwork {
    async fn connect(&self, address: &str) -> io::Result<Connection> {
        start_tls(&self.connector, address, self.inner.connect(address).await?).await
    }

    async fn listen(&self, address: &str) -> io::Result<Box<dyn Listener>> {
        let inner = self.inner.listen(address).await?;
        Ok(Box::new(TlsListener { inner, acceptor: self.acceptor.clone() }))
    }

    fn has_tls(&self) -> bool {
        true
    }
}

struct TlsListener {
    inner: Box<dyn Listener>,
    acceptor: TlsAcceptor,
}

#[async_trait]
impl Listener for TlsListener {
    async fn accept(&mut self) -> io::Result<Connection> {
        let handshake = self.acceptor.accept(self.inner.accept().await?);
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
