//! Certificates, keys and authorities, parsed from PEM.

use std::io;
use std::sync::Arc;
use std::time::SystemTime;

use tokio_rustls::rustls::crypto::aws_lc_rs::default_provider;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio_rustls::rustls::{ClientConfig, RootCertStore, ServerConfig};
use tokio_rustls::{TlsAcceptor, TlsConnector};
use x509_cert::der::Decode;
use x509_cert::{Certificate, TbsCertificate};

use super::start_tls;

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

/// The certificate that a process presents, and the authorities that it trusts.
#[derive(Clone)]
pub struct TlsIdentity {
    pub(super) acceptor: TlsAcceptor,
    pub(super) connector: TlsConnector,
    /// When the first certificate of the chain expires, or its configured authority.
    pub expiry_time: SystemTime,
}

impl TlsIdentity {
    /// `certificate_pem` is the chain, starting with this process's own certificate. See
    /// [`create_tls_connector`] for `ca_certificate_pem`.
    pub fn new(
        certificate_pem: &[u8],
        key_pem: &[u8],
        ca_certificate_pem: Option<&[u8]>,
    ) -> Result<Self, TlsError> {
        let chain = parse_certificates("certificate", certificate_pem)?;
        let connector = create_tls_connector(ca_certificate_pem, None)?;
        let authorities = ca_certificate_pem.map(|pem| parse_certificates("CA certificate", pem));
        let expiry_time = find_expiry_time(&chain, &authorities.transpose()?.unwrap_or_default())?;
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
        Ok(Self { expiry_time, acceptor: Arc::new(config).into(), connector })
    }

    /// Fails if a peer with the same authorities would refuse this process at `address`. The
    /// handshake runs in memory.
    pub fn verify_own_certificate(&self, address: &str) -> io::Result<()> {
        let (client, server) = tokio::io::duplex(1 << 20);
        let client = start_tls(&self.connector, address, Box::new(client));
        let handshake = futures::future::join(client, self.acceptor.accept(server));
        futures::executor::block_on(tokio::task::unconstrained(handshake)).0.map(drop)
    }
}

fn find_expiry_time(
    chain: &[CertificateDer],
    authorities: &[CertificateDer],
) -> Result<SystemTime, TlsError> {
    let get_expiry =
        |certificate: &TbsCertificate| certificate.validity.not_after.to_unix_duration();
    let chain = chain.iter().map(decode_certificate).collect::<Result<Vec<_>, _>>()?;
    // A bundle may hold unrelated authorities that a strict parser refuses.
    let authorities = authorities.iter().filter_map(|der| decode_certificate(der).ok());
    let issuers =
        authorities.filter(|authority| chain.iter().any(|link| link.issuer == authority.subject));
    // A renewed authority may be listed beside its predecessor.
    let issuer_expiry = issuers.map(|issuer| get_expiry(&issuer)).max();
    let expiry = chain.iter().map(get_expiry).chain(issuer_expiry).min();
    Ok(SystemTime::UNIX_EPOCH + expiry.expect("the chain is not empty"))
}

fn decode_certificate(der: &CertificateDer) -> Result<TbsCertificate, TlsError> {
    let certificate =
        Certificate::from_der(der).map_err(|error| TlsError::new("certificate", error));
    Ok(certificate?.tbs_certificate)
}
