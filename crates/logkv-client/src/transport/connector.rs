//! Opens connections, with TLS for `https` endpoints.

use std::io;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use http::HeaderValue;
use logkv_protocol::{Error, Result};
use logkv_runtime::{Connection, Environment};
use tokio_rustls::TlsConnector;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, ServerName};
use tokio_rustls::rustls::{self, RootCertStore};

use super::clock::ServerClock;
use super::{Channel, Endpoint};
use crate::ClientConfig;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);

/// What all connections of one client share.
pub(crate) struct Connector {
    pub environment: Environment,
    pub clock: ServerClock,
    pub(super) authorization: HeaderValue,
    /// Without configured authorities, the system's are loaded for the first `https` connection.
    tls: OnceLock<TlsConnector>,
}

impl Connector {
    pub fn new(environment: Environment, config: &ClientConfig) -> Result<Self> {
        let mut authorization = HeaderValue::try_from(format!("Bearer {}", config.token.trim()))
            .map_err(|_| Error::invalid_argument("token contains a control character"))?;
        authorization.set_sensitive(true);
        let tls = match &config.ca_certificate_pem {
            Some(pem) => create_tls_connector(parse_authorities(pem)?).into(),
            None => OnceLock::new(),
        };
        Ok(Self { clock: ServerClock::new(environment.clone()), environment, authorization, tls })
    }

    /// Connects to `endpoint`. Every failure is `unavailable`.
    pub async fn open_channel(self: &Arc<Self>, endpoint: &Endpoint) -> Result<Channel> {
        let connect = async {
            let connection = self.open_connection(endpoint).await?;
            Channel::start(self.clone(), endpoint.clone(), connection)
                .await
                .map_err(io::Error::other)
        };
        // Boxed because the TLS handshake is several kilobytes, which every caller would embed.
        let result = self.environment.timeout(CONNECT_TIMEOUT, Box::pin(connect)).await;
        result
            .unwrap_or_else(|_| Err(io::ErrorKind::TimedOut.into()))
            .map_err(|error| Error::unavailable(format!("cannot connect to {endpoint}: {error}")))
    }

    async fn open_connection(&self, endpoint: &Endpoint) -> io::Result<Connection> {
        let connection = self.environment.get_network().connect(&endpoint.address).await?;
        if !endpoint.uses_tls() {
            return Ok(connection);
        }
        let host = endpoint.authority.host().trim_matches(['[', ']']).to_owned();
        let server_name = ServerName::try_from(host).map_err(io::Error::other)?;
        let tls = self.tls.get_or_init(|| create_tls_connector(load_system_authorities()));
        Ok(Box::new(tls.connect(server_name, connection).await?))
    }
}

fn parse_authorities(pem: &[u8]) -> Result<RootCertStore> {
    let create_error = |cause: &dyn std::fmt::Display| {
        Error::invalid_argument(format!("ca_certificate_pem is invalid: {cause}"))
    };
    let mut authorities = RootCertStore::empty();
    for certificate in CertificateDer::pem_slice_iter(pem) {
        let certificate = certificate.map_err(|error| create_error(&error))?;
        authorities.add(certificate).map_err(|error| create_error(&error))?;
    }
    if authorities.is_empty() {
        return Err(create_error(&"it has no CERTIFICATE section"));
    }
    Ok(authorities)
}

fn load_system_authorities() -> RootCertStore {
    let mut authorities = RootCertStore::empty();
    authorities.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
    authorities
}

fn create_tls_connector(authorities: RootCertStore) -> TlsConnector {
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let mut config = rustls::ClientConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()
        .expect("the default provider supports the default protocol versions")
        .with_root_certificates(authorities)
        .with_no_client_auth();
    config.alpn_protocols = vec![b"h2".to_vec()];
    Arc::new(config).into()
}
