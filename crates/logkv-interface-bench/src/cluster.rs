//! The cluster under test, and the CPU time of processes.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use logkv_client::{Client, ClientConfig, Environment, v1};
use logkv_protocol::TenantHash;
use logkv_protocol::cluster_file::ClusterFile;
use serde::Serialize;

use crate::interfaces::fetch_topology;

const TOKEN_TTL: Duration = Duration::from_secs(3600);

/// Where the requests of one case go.
#[derive(Clone, Serialize)]
pub struct Target {
    pub url: String,
    /// A tenant token, since checking one costs more than checking the admin token.
    pub token: String,
    pub tenant: String,
}

pub struct Cluster {
    pub client: Client,
    file: ClusterFile,
}

impl Cluster {
    pub fn open(path: &Path) -> Result<Self> {
        let file =
            ClusterFile::read(path).with_context(|| format!("cannot read {}", path.display()))?;
        let config = ClientConfig::new(file.list_node_urls(), file.admin_token.clone());
        Ok(Self { client: Client::connect(Environment::from_system(), config)?, file })
    }

    /// Selects a replica of `tenant`, or with `is_forwarded` another node.
    pub async fn create_target(&self, tenant: &str, is_forwarded: bool) -> Result<Target> {
        let request = v1::CreateTokenRequest {
            tenant: tenant.to_owned(),
            scope: v1::Scope::Write.into(),
            ttl_ms: Some(TOKEN_TTL.as_millis() as u64),
            ..Default::default()
        };
        let token = self.client.create_token(request).await?.token;
        let topology = fetch_topology(&self.file.compute_nodes[0].url, &token).await?;
        let hash = TenantHash::from_name(tenant.as_bytes());
        let route = topology.routes.iter().rfind(|route| route.first_hash <= hash.0);
        let replicas = &route.context("the topology has no routes")?.node_indexes;
        let (_, url) = ((0..).zip(&topology.node_urls))
            .find(|(index, _)| replicas.contains(index) != is_forwarded)
            .with_context(|| {
                format!("no node suits tenant {tenant} and --forward {is_forwarded}")
            })?;
        Ok(Target { url: url.clone(), token, tenant: tenant.to_owned() })
    }

    /// Returns the CPU time of the compute nodes and the sequencers.
    pub fn read_server_cpu_time(&self) -> Result<Duration> {
        let processes = self.file.compute_nodes.iter().chain(&self.file.sequencers);
        processes.map(|process| read_cpu_time(process.pid.context("a process has no pid")?)).sum()
    }
}

/// Returns the CPU time of a Linux process, with that of the children that it has waited for.
pub fn read_cpu_time(process_id: u32) -> Result<Duration> {
    /// `utime`, `stime`, `cutime` and `cstime` of proc_pid_stat(5), counted from after the name.
    const TIME_FIELDS: std::ops::Range<usize> = 11..15;
    let path = format!("/proc/{process_id}/stat");
    let text = std::fs::read_to_string(&path).with_context(|| format!("cannot read {path}"))?;
    let fields: Vec<_> = text.rsplit(')').next().unwrap_or_default().split_whitespace().collect();
    let tick_count: Result<u64, _> = fields[TIME_FIELDS].iter().map(|f| f.parse::<u64>()).sum();
    Ok(Duration::from_secs(tick_count?) / rustix::param::clock_ticks_per_second() as u32)
}
