//! Opens connections, with TLS for `https` endpoints.

use std::io;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use http::HeaderValue;
use logkv_protocol::{Error, Result};
use logkv_runtime::{Connection, Environment, TlsConnector, create_tls_connector, start_tls};

use super::clock::ServerClock;
use super::{Channel, Endpoint};
use crate::ClientConfig;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
const APPLICATION_PROTOCOL: Option<&str> = Some("h2");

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
            Some(pem) => create_tls_connector(Some(pem), APPLICATION_PROTOCOL)
                .map_err(|error| Error::invalid_argument(error.to_string()))?
                .into(),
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
        let network = self.environment.get_network();
        let connection = network.connect(&endpoint.address).await?;
        if !endpoint.uses_tls() || network.has_tls() {
            return Ok(connection);
        }
        let tls = self.tls.get_or_init(|| {
            create_tls_connector(None, APPLICATION_PROTOCOL).expect("there is no PEM to parse")
        });
        start_tls(tls, &endpoint.address, connection).await
    }
}
