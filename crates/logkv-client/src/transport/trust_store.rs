//! The certificate authorities that a client trusts.

use std::path::{Path, PathBuf};

use logkv_protocol::{Error, Result};
use logkv_runtime::{TlsConnector, create_tls_connector};
use parking_lot::Mutex;

use crate::ClientConfig;

const APPLICATION_PROTOCOL: Option<&str> = Some("h2");

pub(super) struct TrustStore {
    /// Absent for a pipe, which can be read only once.
    path: Option<PathBuf>,
    /// Without configured authorities, the system's are loaded for the first `https` connection.
    connector: Mutex<Option<TlsConnector>>,
}

impl TrustStore {
    pub fn new(config: &ClientConfig) -> Result<Self> {
        let connector = match (&config.ca_certificate_pem, &config.ca_certificate_path) {
            (None, None) => None,
            (Some(pem), None) => Some(parse_authorities(pem)?),
            (None, Some(path)) => Some(read_authorities(path)?),
            (Some(_), Some(_)) => {
                let message =
                    "ca_certificate_pem and ca_certificate_path are both set; expected one";
                return Err(Error::invalid_argument(message));
            }
        };
        let path = config.ca_certificate_path.clone().filter(|path| path.is_file());
        Ok(Self { path, connector: connector.into() })
    }

    /// Reads the file again. While it is missing or invalid, its last valid content applies.
    pub fn load_connector(&self) -> TlsConnector {
        let mut connector = self.connector.lock();
        if let Some(Ok(reloaded)) = self.path.as_deref().map(read_authorities) {
            *connector = Some(reloaded);
        }
        let trust_system =
            || create_tls_connector(None, APPLICATION_PROTOCOL).expect("there is no PEM to parse");
        connector.get_or_insert_with(trust_system).clone()
    }
}

fn read_authorities(path: &Path) -> Result<TlsConnector> {
    parse_authorities(&std::fs::read(path).map_err(|error| {
        Error::invalid_argument(format!("cannot read CA certificate {}: {error}", path.display()))
    })?)
}

fn parse_authorities(pem: &[u8]) -> Result<TlsConnector> {
    create_tls_connector(Some(pem), APPLICATION_PROTOCOL)
        .map_err(|error| Error::invalid_argument(error.to_string()))
}
