//! The options of every client command, and the defaults that `logkv up` provides for them.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use clap::Args;
use logkv_client::{Client, ClientConfig, Environment, Error, ErrorCode, RequestId};
use logkv_protocol::Tenant;
use logkv_protocol::cluster_file::ClusterFile;
use serde::Serialize;

use super::output::{print_json, print_line, print_notice};
use crate::up::{DEFAULT_CLUSTER_PATH, has_cluster_started, is_cluster_stopped};

const DEFAULT_TENANT: &str = "default";
pub const TENANT_VARIABLE: &str = "LOGKV_TENANT";

/// Only the commands whose effect is limited to the tenant have this option.
#[derive(Args)]
pub struct TenantOption {
    /// The tenant whose keys are read and written [default: default]
    #[arg(long, env = TENANT_VARIABLE, value_name = "NAME")]
    pub tenant: Option<String>,
}

#[derive(Args)]
#[command(next_help_heading = "Common options")]
pub struct ConnectionArguments {
    /// A compute node or a load balancer; separate several with commas
    #[arg(long, global = true, env = "LOGKV_ENDPOINT", value_name = "URL", value_delimiter = ',')]
    endpoint: Vec<String>,
    /// The bearer token; prefer the variable, since other users can read a process's arguments
    #[arg(long, global = true, env = "LOGKV_TOKEN", hide_env_values = true)]
    #[arg(allow_hyphen_values = true)]
    token: Option<String>,
    /// The file of `logkv up` that supplies the endpoint and the token
    #[arg(long, global = true, env = "LOGKV_CLUSTER", value_name = "FILE")]
    #[arg(default_value = DEFAULT_CLUSTER_PATH)]
    cluster: PathBuf,
    /// The PEM certificates that an https endpoint is verified with, instead of the system's
    #[arg(long, global = true, env = "LOGKV_CA_CERTIFICATE", value_name = "FILE")]
    ca_certificate: Option<PathBuf>,
    /// The limit on one request with its retries
    #[arg(long, global = true, env = "LOGKV_TIMEOUT", value_name = "DURATION")]
    #[arg(default_value = "15s", value_parser = logkv_protocol::parse_duration)]
    timeout: Duration,
    /// Prefer the replicas in this zone
    #[arg(long, global = true, env = "LOGKV_ZONE", value_name = "NAME")]
    zone: Option<String>,
    /// Contact only the endpoints, not the other nodes that they name
    #[arg(long, global = true)]
    direct: bool,
    /// Print results and errors as JSON
    #[arg(long, global = true)]
    pub json: bool,
}

/// A client with the tenant and the output format of one command.
pub struct Connection {
    pub client: Client,
    /// Invariant: a valid tenant name.
    pub tenant: String,
    /// Whether `tenant` was given, as opposed to being the default.
    pub has_explicit_tenant: bool,
    pub is_json: bool,
}

impl Connection {
    /// Returns this connection for `tenant`, or for the default tenant.
    pub fn select_tenant(&self, tenant: Option<String>) -> Result<Self> {
        let has_explicit_tenant = tenant.is_some();
        let tenant = tenant.unwrap_or_else(|| DEFAULT_TENANT.to_owned());
        Tenant::parse(&tenant)?;
        Ok(Self { client: self.client.clone(), tenant, has_explicit_tenant, is_json: self.is_json })
    }

    /// Prints `json` with `--json`, and otherwise `text`, which is already escaped.
    pub fn print_result(&self, json: &impl Serialize, text: &str) -> Result<()> {
        if self.is_json { print_json(json) } else { print_line(text) }
    }

    /// Prints `text` to standard error, except with `--json`, where it carries only JSON errors.
    pub fn print_notice(&self, text: &str) {
        if !self.is_json {
            print_notice(text);
        }
    }
}

impl ConnectionArguments {
    /// `request_id` is set if the command may repeat a write, which a stopped cluster may have applied.
    pub fn connect(
        self,
        request_id: Option<RequestId>,
        is_certificate_typed: bool,
    ) -> Result<Connection> {
        let credentials = resolve_credentials(self.endpoint, self.token, &self.cluster);
        let (endpoints, token) =
            credentials.map_err(|error| match (error.get_code(), request_id) {
                (ErrorCode::Unavailable, Some(id)) => Error::outcome_unknown(&error.message, id),
                _ => error,
            })?;
        let mut config = ClientConfig::new(endpoints, token);
        (config.timeout, config.is_direct) = (self.timeout, self.direct);
        config.zone = self.zone.unwrap_or_default();
        if let Some(path) = &self.ca_certificate {
            let context = || format!("cannot read --ca-certificate {}", path.display());
            rustix::fs::access(path, rustix::fs::Access::READ_OK).with_context(context)?;
            if is_certificate_typed {
                require_tls_endpoint(&config.endpoints)?;
            }
        }
        config.ca_certificate_path = self.ca_certificate;
        let tenant = DEFAULT_TENANT.to_owned();
        let client = Client::connect(Environment::from_system(), config)?;
        Ok(Connection { client, tenant, has_explicit_tenant: false, is_json: self.json })
    }
}

/// A user who types `--ca-certificate` expects TLS. The variable may be meant for other clusters.
fn require_tls_endpoint(endpoints: &[String]) -> Result<(), Error> {
    let has_tls = |url: &String| url.trim().to_ascii_lowercase().starts_with("https://");
    match endpoints.iter().any(has_tls) {
        true => Ok(()),
        false => Err(Error::invalid_argument(format!(
            "--ca-certificate has no effect on {}; expected an https endpoint",
            endpoints.join(",")
        ))),
    }
}

/// Completes the endpoints and the token from the cluster file. Its admin token is used only for
/// its own nodes, so that it is never sent to another server.
fn resolve_credentials(
    endpoints: Vec<String>,
    token: Option<String>,
    cluster_path: &Path,
) -> Result<(Vec<String>, String), Error> {
    let token = token.map(|token| token.trim().to_owned());
    if let (false, Some(token)) = (endpoints.is_empty(), &token) {
        return Ok((endpoints, token.clone()));
    }
    let missing = match endpoints.is_empty() {
        true => "--endpoint (LOGKV_ENDPOINT)",
        false => "--token (LOGKV_TOKEN)",
    };
    let path_text = cluster_path.display();
    let cluster = ClusterFile::read(cluster_path).map_err(|error| {
        // `logkv up` removes the file until it is ready, and an earlier run may have applied a write.
        if error.kind() == ErrorKind::NotFound && has_cluster_started(cluster_path) {
            return Error::unavailable(format!(
                "the cluster in {path_text} is not ready; wait for `logkv up`, or start it again"
            ));
        }
        Error::invalid_argument(format!(
            "{missing} is not set, and {path_text} cannot supply it: {error}; \
             set it, or run `logkv up` in this directory"
        ))
    })?;
    if is_cluster_stopped(cluster_path) {
        let message =
            format!("the cluster in {path_text} is not running; start it with `logkv up`");
        return Err(Error::unavailable(message));
    }
    let node_urls = cluster.list_node_urls();
    if endpoints.is_empty() {
        return Ok((node_urls, token.unwrap_or(cluster.admin_token)));
    }
    let is_node =
        |endpoint: &str| node_urls.iter().any(|url| url == endpoint.trim_end_matches('/'));
    match endpoints.iter().find(|endpoint| !is_node(endpoint)) {
        Some(endpoint) => Err(Error::invalid_argument(format!(
            "{missing} is not set, and endpoint {endpoint:?} is not a node in {path_text}"
        ))),
        None => Ok((endpoints, cluster.admin_token)),
    }
}
