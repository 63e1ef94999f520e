//! The TLS files of a process, which it reloads when they change.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use clap::Args;
use logkv_protocol::Timestamp;
use logkv_runtime::{Environment, TcpNetwork, TlsIdentity, TlsNetwork};

/// Polling also sees a replaced symbolic link or mount, as when Kubernetes updates a secret.
const RELOAD_INTERVAL: Duration = Duration::from_secs(1);

/// The TLS settings of a process that talks to sequencers.
#[derive(Args)]
pub struct TlsArguments {
    /// PEM chain for the advertised host; turns on TLS, which all processes or none must use
    #[arg(long, env = "LOGKV_TLS_CERTIFICATE", value_name = "FILE", requires = "tls_key")]
    tls_certificate: Option<PathBuf>,

    /// PEM private key of --tls-certificate
    #[arg(long, env = "LOGKV_TLS_KEY", value_name = "FILE", requires = "tls_certificate")]
    tls_key: Option<PathBuf>,

    /// PEM authorities that sign the certificates of all processes [default: the system's]
    #[arg(
        long,
        env = "LOGKV_TLS_CA_CERTIFICATE",
        value_name = "FILE",
        requires = "tls_certificate"
    )]
    tls_ca_certificate: Option<PathBuf>,
}

impl TlsArguments {
    /// Returns the scheme of this process's URLs.
    pub fn get_scheme(&self) -> &'static str {
        if self.tls_certificate.is_some() { "https" } else { "http" }
    }

    /// Returns the environment of a process that no peer connects to.
    pub fn create_environment(&self) -> Result<Environment> {
        let (environment, reloader) = self.load_files()?;
        reloader.map(|reloader| reloader.start_thread(None)).transpose()?;
        Ok(environment)
    }

    /// Returns the system's environment, with TLS and a reloader if a certificate is configured.
    pub fn load_files(&self) -> Result<(Environment, Option<TlsReloader>)> {
        let environment = Environment::from_system();
        let Some((certificate, key)) = self.tls_certificate.clone().zip(self.tls_key.clone())
        else {
            return Ok((environment, None));
        };
        let paths = TlsFiles { certificate, key, ca_certificate: self.tls_ca_certificate.clone() };
        let contents = paths.read_contents()?;
        let network =
            Arc::new(TlsNetwork::new(Arc::new(TcpNetwork), contents.parse_identity(None)?));
        let environment = environment.with_network(network.clone());
        Ok((environment.clone(), Some(TlsReloader { environment, network, paths, contents })))
    }
}

#[derive(PartialEq)]
struct TlsFiles<T> {
    certificate: T,
    key: T,
    ca_certificate: Option<T>,
}

impl TlsFiles<PathBuf> {
    fn read_contents(&self) -> Result<TlsFiles<Vec<u8>>> {
        let read_authorities = |path| read_file("--tls-ca-certificate", path);
        Ok(TlsFiles {
            certificate: read_file("--tls-certificate", &self.certificate)?,
            key: read_file("--tls-key", &self.key)?,
            ca_certificate: self.ca_certificate.as_deref().map(read_authorities).transpose()?,
        })
    }
}

impl TlsFiles<Vec<u8>> {
    /// Also fails if peers would refuse the certificate at the advertised `address`.
    fn parse_identity(&self, address: Option<&str>) -> Result<TlsIdentity> {
        let identity =
            TlsIdentity::new(&self.certificate, &self.key, self.ca_certificate.as_deref())?;
        if let Some(address) = address {
            identity.verify_own_certificate(address).with_context(|| {
                format!(
                    "other processes would refuse --tls-certificate at {address}; \
                     check --advertise and --tls-ca-certificate"
                )
            })?;
        }
        Ok(identity)
    }
}

/// Applies changed files to a network. While they are unusable, as between the replacement of a
/// certificate and that of its key, the previous ones stay in use.
pub struct TlsReloader {
    environment: Environment,
    network: Arc<TlsNetwork>,
    paths: TlsFiles<PathBuf>,
    /// What `network` uses.
    contents: TlsFiles<Vec<u8>>,
}

impl TlsReloader {
    /// Fails if peers would refuse the current certificate at the advertised `address`.
    pub fn start_thread(self, address: Option<String>) -> Result<()> {
        self.contents.parse_identity(address.as_deref())?;
        let builder = std::thread::Builder::new().name("tls-reloader".into());
        builder.spawn(move || self.monitor_files(address.as_deref()))?;
        Ok(())
    }

    fn monitor_files(mut self, address: Option<&str>) {
        let reload_problem = self.environment.create_problem("tls_reload");
        let expiry_problem = self.environment.create_problem("tls_expiry");
        let expiry_gauge = metrics::gauge!("logkv_tls_certificate_expiry_timestamp_seconds");
        loop {
            let outcome = self.reload_files(address).map_err(|error| format!("{error:#}"));
            reload_problem.record_outcome("the previous TLS certificate stays in use", &outcome);
            let expiry_time = Timestamp::from(self.network.get_expiry_time());
            expiry_gauge.set(expiry_time - Timestamp::default());
            // A certificate is valid throughout the second that its `notAfter` names.
            if expiry_time + Duration::from_secs(1) <= self.environment.get_wall_time().into() {
                expiry_problem.set_message(format_args!(
                    "the TLS certificate or its authority expired at {expiry_time}, so peers \
                     refuse new connections; replace the files"
                ));
            } else {
                expiry_problem.clear_message();
            }
            std::thread::sleep(RELOAD_INTERVAL);
        }
    }

    fn reload_files(&mut self, address: Option<&str>) -> Result<()> {
        let contents = self.paths.read_contents()?;
        if contents != self.contents {
            let identity = contents.parse_identity(address)?;
            let expiry_time = Timestamp::from(identity.expiry_time);
            self.network.replace_identity(identity);
            self.contents = contents;
            tracing::info!(%expiry_time, "reloaded the TLS files");
        }
        Ok(())
    }
}

fn read_file(flag: &str, path: &Path) -> Result<Vec<u8>> {
    std::fs::read(path).with_context(|| format!("cannot read {flag} {}", path.display()))
}
