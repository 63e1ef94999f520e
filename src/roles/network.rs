//! How a process listens and connects: its addresses and TLS.

use std::net::SocketAddr;

use anyhow::{Context, Result, ensure};
use clap::Args;
use logkv_runtime::{Environment, Listener};

use super::process::{check_plaintext_listener, parse_socket_address};
use super::tls::TlsArguments;

/// The network settings of a sequencer or a compute node.
#[derive(Args)]
#[command(next_help_heading = "Network")]
pub struct NetworkArguments {
    /// Address to listen on; port 0 picks a free port
    #[arg(long, env = "LOGKV_LISTEN", default_value = "127.0.0.1:7480", value_name = "HOST:PORT", value_parser = parse_socket_address)]
    listen: SocketAddr,

    /// Address at which others reach this process [default: --listen]
    #[arg(long, env = "LOGKV_ADVERTISE", value_name = "HOST:PORT")]
    advertise: Option<String>,

    /// Zone of this process; the replicas of a shard are placed in different zones [default: none]
    #[arg(long, env = "LOGKV_ZONE", value_name = "NAME", value_parser = logkv_protocol::parse_zone)]
    pub zone: Option<String>,

    /// Allow listening beyond loopback without TLS
    #[arg(long, env = "LOGKV_ALLOW_PLAINTEXT")]
    allow_plaintext: bool,

    #[command(flatten)]
    tls: TlsArguments,
}

/// A process's access to the network.
pub struct Endpoint {
    /// Has TLS on every connection if a certificate is configured.
    pub environment: Environment,
    pub listener: Box<dyn Listener>,
    /// The advertised `host:port`.
    pub address: String,
}

impl NetworkArguments {
    /// Binds `--listen`. Fails if the other processes would refuse this one's certificate.
    pub async fn open_endpoint(&self) -> Result<Endpoint> {
        let (environment, reloader) = self.tls.load_files()?;
        let listener = self.bind_address(&environment, "--listen", self.listen).await?;
        let address = self.parse_advertised_address()?.unwrap_or_else(|| listener.get_address());
        reloader.map(|reloader| reloader.start_thread(Some(address.clone()))).transpose()?;
        Ok(Endpoint { environment, listener, address })
    }

    /// Binds `address`, which is the value of `flag`.
    pub async fn bind_address(
        &self,
        environment: &Environment,
        flag: &str,
        address: SocketAddr,
    ) -> Result<Box<dyn Listener>> {
        let network = environment.get_network();
        check_plaintext_listener(flag, address, self.allow_plaintext || network.has_tls())?;
        let listener = network.listen(&address.to_string()).await;
        listener.with_context(|| format!("cannot listen on {address}"))
    }

    /// Returns the scheme of this process's URLs.
    pub fn get_scheme(&self) -> &'static str {
        self.tls.get_scheme()
    }

    /// Returns `--advertise` as `host:port`. It may be written as a URL.
    fn parse_advertised_address(&self) -> Result<Option<String>> {
        let (listen, scheme) = (self.listen, self.get_scheme());
        let Some(text) = &self.advertise else {
            ensure!(
                !listen.ip().is_unspecified(),
                "--listen {listen} is not an address that others can connect to; pass --advertise HOST:PORT"
            );
            return Ok(None);
        };
        let (actual_scheme, address) =
            text.trim().split_once("://").unwrap_or((scheme, text.trim()));
        let (host, port) = address.trim_end_matches('/').rsplit_once(':').unwrap_or_default();
        ensure!(
            actual_scheme.eq_ignore_ascii_case(scheme)
                && !host.is_empty()
                && port.parse::<u16>().is_ok(),
            "--advertise is {text:?}; expected HOST:PORT or {scheme}://HOST:PORT"
        );
        Ok(Some(format!("{host}:{port}")))
    }
}
