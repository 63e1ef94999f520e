//! Measures what many separate apps, with a tenant, a token and a connection each, cost a local cluster.
//!
//! docs/benchmark-programs.md describes the output.

mod app;
mod connection;
mod measurement;

use std::num::{NonZeroU32, NonZeroUsize};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use clap::{Parser, ValueEnum};
use futures::{StreamExt, TryStreamExt, stream};
use logkv_client::{Client, ClientConfig, Environment};
use logkv_protocol::cluster_file::ClusterFile;
use logkv_protocol::{TenantHash, v1};
use rand::seq::IteratorRandom;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use crate::app::{App, Interface, Operation};
use crate::connection::GrpcConnection;
use crate::measurement::{RESULT_COLUMNS, measure_apps};

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

const TOKEN_TTL: Duration = Duration::from_secs(3600);
const SETUP_CONCURRENCY: usize = 1000;

/// The node to which an app connects.
#[derive(Clone, Copy, Debug, ValueEnum)]
enum Route {
    /// A replica of its tenant
    Replica,
    /// A node that forwards its reads
    Other,
    /// Any node, as behind a load balancer
    Any,
}

/// Measures the servers' CPU time for many separate apps, in each combination of the lists.
#[derive(Parser)]
struct Arguments {
    /// The cluster.json of a `logkv up` on this machine
    cluster: PathBuf,
    #[arg(long, value_delimiter = ',', default_value = "http,grpc")]
    interfaces: Vec<Interface>,
    #[arg(long, value_delimiter = ',', default_value = "empty,get")]
    operations: Vec<Operation>,
    #[arg(long, value_delimiter = ',', default_value = "replica")]
    routes: Vec<Route>,
    /// The number of apps
    #[arg(long, default_value = "5000")]
    connections: NonZeroUsize,
    /// Requests a second, of all apps together
    #[arg(long, default_value = "200000")]
    rate: NonZeroU32,
    /// The length of each measurement
    #[arg(long, default_value = "8s", value_parser = logkv_protocol::parse_duration)]
    duration: Duration,
}

fn get_address(url: &str) -> &str {
    url.trim_start_matches("http://")
}

fn select_address<'a>(topology: &'a v1::Topology, tenant: &str, route: Route) -> Result<&'a str> {
    let hash = TenantHash::from_name(tenant.as_bytes());
    let shard = topology.routes.iter().rfind(|route| route.first_hash <= hash.0);
    let replicas = &shard.context("the topology has no routes")?.node_indexes;
    let nodes = (0..).zip(&topology.node_urls).filter(|(index, _)| match route {
        Route::Replica => replicas.contains(index),
        Route::Other => !replicas.contains(index),
        Route::Any => true,
    });
    let node = nodes.choose(&mut rand::rng());
    Ok(get_address(node.with_context(|| format!("no node suits route {route:?}"))?.1))
}

/// Returns the names and tokens of `tenant_count` new tenants.
async fn create_tenants(
    cluster: &ClusterFile,
    tenant_count: usize,
) -> Result<Vec<(String, String)>> {
    let config = ClientConfig::new(cluster.list_node_urls(), cluster.admin_token.clone());
    let client = Client::connect(Environment::from_system(), config)?;
    let create_tenant = async |_| {
        let tenant = format!("app-{:016x}", rand::random::<u64>());
        let request = v1::CreateTokenRequest {
            tenant: tenant.clone(),
            scope: v1::Scope::Write.into(),
            ttl_ms: Some(TOKEN_TTL.as_millis() as u64),
            ..Default::default()
        };
        Ok((tenant, client.create_token(request).await?.token))
    };
    let tenants = stream::iter(0..tenant_count).map(create_tenant);
    tenants.buffer_unordered(SETUP_CONCURRENCY).try_collect().await
}

#[tokio::main(worker_threads = 8)]
async fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?;
    let cluster = ClusterFile::read(&arguments.cluster)
        .with_context(|| format!("cannot read {}", arguments.cluster.display()))?;
    let tenants = create_tenants(&cluster, arguments.connections.get()).await?;
    let seed_address = get_address(&cluster.compute_nodes[0].url);
    let mut admin = GrpcConnection::connect(seed_address, &cluster.admin_token).await?;
    println!("interface\toperation\troute\t{RESULT_COLUMNS}");
    for &interface in &arguments.interfaces {
        for &operation in &arguments.operations {
            for &route in &arguments.routes {
                let topology = admin.call_method("logkv.v1.KeyValue/GetTopology", ()).await?;
                let apps = stream::iter(&tenants).map(async |(tenant, token)| {
                    let address = select_address(&topology, tenant, route)?;
                    App::start(interface, address, tenant, token).await
                });
                let apps = apps.buffer_unordered(SETUP_CONCURRENCY).try_collect().await?;
                let (rate_per_s, duration) = (arguments.rate.get(), arguments.duration);
                let result = measure_apps(&cluster, apps, operation, rate_per_s, duration).await?;
                println!("{interface:?}\t{operation:?}\t{route:?}\t{result}");
            }
        }
    }
    Ok(())
}
