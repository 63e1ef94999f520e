//! Decides each process's address, arguments, environment and share of the machine.

use std::ffi::OsString;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result};
use logkv_bucket::Profile;
use logkv_client::{Client, ClientConfig, Environment};
use logkv_compute::MAX_SMALL_CLUSTER_NODES;
use logkv_log::ClusterSecrets;
use logkv_runtime::{ClusterCores, bind_socket};
use tokio::net::TcpSocket;

use super::{UpArguments, cluster_file};
use crate::roles::cache_directories::compute_default_capacities;
use crate::roles::machine;
use crate::roles::storage::ENDPOINTS_VARIABLE;

/// The name of the standard bucket.
pub const STAND_IN_NAME: &str = "logkv";
/// The names of the fast log's buckets, and of their directories. The store records them, since ports change.
pub const LOG_BUCKET_NAMES: [&str; 3] = ["log-bucket-0", "log-bucket-1", "log-bucket-2"];
/// Variables with these prefixes cannot apply to every child alike.
const PER_PROCESS_VARIABLES: [&str; 6] = [
    "LOGKV_ZONE",
    "LOGKV_REQUEST_CORES",
    "LOGKV_RESERVED_CORES",
    "LOGKV_ADVERTISE",
    "LOGKV_METRICS_LISTEN",
    "LOGKV_TLS",
];
const MAX_SEQUENCER_MEMORY_BYTES: u64 = 2 << 30;

const MAX_CACHE_OVERCOMMIT: u64 = 8;
/// With more compute nodes for each core, they wake at intervals that bound their wakes on each core.
const MAX_INDEPENDENT_NODES_PER_CORE: u64 = 2;
const WAKE_INTERVAL_US_PER_NODE: u64 = 500;
const MAX_WAKE_INTERVAL_US: u64 = 20_000;

/// In the order in which processes are stopped.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Role {
    Compute,
    Sequencer,
    LogBucket,
    Bucket,
}

impl Role {
    fn get_name(self) -> &'static str {
        match self {
            Self::Compute => "compute",
            Self::Sequencer => "sequencer",
            Self::LogBucket => "log-bucket",
            Self::Bucket => "bucket",
        }
    }
}

/// How to start one process, and start it again.
#[derive(Clone)]
pub struct ProcessPlan {
    pub role: Role,
    /// Unique, such as `compute-0`.
    pub name: String,
    pub address: SocketAddr,
    /// Empty if it has none.
    pub zone: String,
    pub arguments: Vec<OsString>,
    /// The whole environment. Secrets are here, because other users can read arguments.
    pub variables: Arc<Vec<(OsString, OsString)>>,
    pub log_path: PathBuf,
}

impl ProcessPlan {
    pub fn get_url(&self) -> String {
        format!("http://{}", self.address)
    }
}

/// The processes of a cluster, and what they share.
pub struct ClusterPlan {
    pub directory: PathBuf,
    /// Invariant: not empty.
    pub cache_directories: Vec<PathBuf>,
    pub admin_token: String,
    /// The value of `LOGKV_CLUSTER_SECRETS`.
    pub cluster_secrets: String,
    pub bucket_url: String,
    /// The `AWS_*` variables that reach the stand-in; empty with `--bucket-url`.
    pub bucket_variables: Vec<(&'static str, String)>,
    /// The value of [`ENDPOINTS_VARIABLE`]; absent with `--bucket-url`.
    pub bucket_endpoints: Option<String>,
    pub processes: Vec<ProcessPlan>,
    /// Bound sockets that do not listen. They keep a port from being taken while its process
    /// restarts, and a connection to it is still refused.
    reservations: Vec<TcpSocket>,
}

impl ClusterPlan {
    pub fn new(arguments: &UpArguments, directory: PathBuf) -> Result<Self> {
        let default_cache_directory =
            arguments.cache_dir.is_empty().then(|| directory.join("cache"));
        let cache_directories: std::io::Result<_> = arguments
            .cache_dir
            .iter()
            .chain(&default_cache_directory)
            .map(std::path::absolute)
            .collect();
        let mut plan = Self {
            admin_token: cluster_file::load_admin_token(&directory)?,
            cluster_secrets: cluster_file::load_cluster_secrets(&directory)?
                .get_secrets()
                .join(","),
            cache_directories: cache_directories.context("invalid --cache-dir")?,
            directory,
            bucket_url: arguments.bucket_url.clone().unwrap_or(format!("s3://{STAND_IN_NAME}")),
            bucket_variables: Vec::new(),
            bucket_endpoints: None,
            processes: Vec::new(),
            reservations: Vec::new(),
        };
        let core_count = arguments.threads.map_or_else(machine::get_core_count, usize::from);
        // The fixed ports come first, so that no free port is picked among them.
        plan.add_compute_nodes(arguments, core_count * 3 / 4)?;
        plan.add_sequencers(arguments, core_count / 3)?;
        if let Some(zone_count) = arguments.zones {
            plan.assign_zones(zone_count);
        }
        if arguments.bucket_url.is_none() {
            plan.add_buckets(arguments, core_count / 3)?;
        }
        // The zonal buckets and their uploads need more than the cores that would remain (journal/fast-log.md).
        if arguments.threads.is_none()
            && plan.get_processes(Role::LogBucket).next().is_none()
            && let Some(cores) = ClusterCores::plan(arguments.compute_nodes.into())
        {
            plan.assign_cores(&cores);
        }
        let variables = Arc::new(plan.create_environment());
        plan.processes.iter_mut().for_each(|process| process.variables = variables.clone());
        if !cfg!(target_os = "linux") {
            // Elsewhere, a reservation would keep the child from binding too.
            plan.reservations.clear();
        }
        Ok(plan)
    }

    pub fn get_processes(&self, role: Role) -> impl Iterator<Item = &ProcessPlan> {
        self.processes.iter().filter(move |process| process.role == role)
    }

    /// Returns a client with the admin token. Fails if the cluster has no compute node.
    pub fn connect_client(&self) -> logkv_client::Result<Client> {
        let endpoints = self.get_processes(Role::Compute).map(|node| node.get_url()).collect();
        let config = ClientConfig::new(endpoints, self.admin_token.clone());
        Client::connect(Environment::from_system(), config)
    }

    fn assign_zones(&mut self, zone_count: u16) {
        for role in [Role::Compute, Role::Sequencer] {
            let processes = self.processes.iter_mut().filter(|process| process.role == role);
            for (process, index) in processes.zip((0..zone_count).cycle()) {
                process.zone = format!("zone-{index}");
                process.arguments.push(format!("--zone={}", process.zone).into());
            }
        }
    }

    fn assign_cores(&mut self, cores: &ClusterCores) {
        let format_option = |name: &str, cores: &[usize]| {
            let cores: Vec<_> = cores.iter().map(usize::to_string).collect();
            OsString::from(format!("--{name}-cores={}", cores.join(",")))
        };
        let mut node_cores = cores.nodes.iter().map(Vec::as_slice);
        for process in &mut self.processes {
            let request_cores = match process.role {
                Role::Compute => node_cores.next(),
                Role::Sequencer => Some(std::slice::from_ref(&cores.sequencer)),
                Role::LogBucket | Role::Bucket => None,
            };
            process.arguments.extend(request_cores.map(|cores| format_option("request", cores)));
            process.arguments.push(format_option("reserved", &cores.list_cores()));
        }
    }

    fn add_compute_nodes(&mut self, arguments: &UpArguments, core_count: usize) -> Result<()> {
        let node_count = u64::from(arguments.compute_nodes.max(1));
        let (cache_size_bytes, growth_share) = match arguments.cache_size {
            Some(size) => (size.0, None),
            None => {
                let directories = compute_default_capacities(&self.cache_directories)?;
                let total_bytes = directories.iter().map(|each| each.capacity_bytes).sum();
                let size_bytes = divide_cache(total_bytes, node_count);
                (size_bytes, Some(size_bytes as f64 / total_bytes as f64))
            }
        };
        let memory_size_bytes = arguments
            .memory_size
            .map_or(machine::get_memory_size() * 5 / 16 / node_count, |size| size.0);
        // The nodes share three quarters of the memory. They divide the load, so one of many rarely needs its whole limit.
        let memory_limit_bytes = arguments
            .memory_size
            .is_none()
            .then(|| machine::get_memory_size() * 3 / 4 / node_count.min(3));
        for index in 0..arguments.compute_nodes {
            let port =
                if arguments.port == 0 { Some(0) } else { arguments.port.checked_add(index) };
            let port = port.with_context(|| {
                format!("--port {} leaves too few ports for {node_count} nodes", arguments.port)
            })?;
            let mut options = vec![
                format!("--bucket-url={}", self.bucket_url),
                format!("--cache-size={cache_size_bytes}"),
                format!("--nodes-per-disk={node_count}"),
                format!("--memory-size={memory_size_bytes}"),
            ];
            options.extend(
                memory_limit_bytes.map(|size_bytes| format!("--memory-limit={size_bytes}")),
            );
            options.extend(growth_share.map(|share| format!("--cache-growth-share={share}")));
            options.extend(format_wake_interval(node_count, machine::get_core_count() as u64));
            let cache_directories = self.cache_directories.clone();
            let process =
                self.add_process(Role::Compute, port, core_count / node_count as usize, options);
            let process = process.context("pass another --port, or --port 0 for free ports")?;
            for directory in cache_directories {
                process
                    .arguments
                    .extend(["--cache-dir".into(), directory.join(&process.name).into()]);
            }
        }
        Ok(())
    }

    /// Each gets all of `core_count`, because a standby is nearly idle.
    fn add_sequencers(&mut self, arguments: &UpArguments, core_count: usize) -> Result<()> {
        let memory_size_bytes = (machine::get_memory_size() / 16).min(MAX_SEQUENCER_MEMORY_BYTES);
        let mut options = arguments.store.format_arguments();
        options.push(format!("--bucket-url={}", self.bucket_url));
        options.push(format!("--memory-size={memory_size_bytes}"));
        options.push(format!("--memory-limit={}", machine::get_memory_size() / 4));
        for _ in 0..arguments.sequencers {
            self.add_process(Role::Sequencer, 0, core_count.max(2), options.clone())?;
        }
        Ok(())
    }

    fn add_buckets(&mut self, arguments: &UpArguments, core_count: usize) -> Result<()> {
        let options = vec![
            format!("--name={STAND_IN_NAME}"),
            format!("--profile={}", arguments.bucket_profile),
        ];
        let directory = self.directory.join("bucket");
        let process = self.add_process(Role::Bucket, 0, core_count, options)?;
        process.arguments.extend(["--data-dir".into(), directory.into()]);
        let url = process.get_url();
        let mut endpoints = vec![format!("{STAND_IN_NAME}={url}")];
        // The end of the log may be in the buckets of an earlier run.
        if arguments.fast_log
            || LOG_BUCKET_NAMES.iter().any(|name| self.directory.join(name).exists())
        {
            for (name, index) in LOG_BUCKET_NAMES.into_iter().zip(0..) {
                let options =
                    vec![format!("--name={name}"), format!("--profile={}", Profile::Zonal)];
                let directory = self.directory.join(name);
                let process =
                    self.add_process(Role::LogBucket, 0, (core_count / 3).max(2), options)?;
                process.arguments.extend(["--data-dir".into(), directory.into()]);
                process.zone = format!("zone-{}", index % arguments.zones.unwrap_or(u16::MAX));
                endpoints.push(format!("{name}={}", process.get_url()));
            }
        }
        self.bucket_endpoints = Some(endpoints.join(","));
        self.bucket_variables = vec![
            ("AWS_ENDPOINT_URL", url),
            ("AWS_ALLOW_HTTP", "true".into()),
            ("AWS_REGION", "us-east-1".into()),
            ("AWS_ACCESS_KEY_ID", "logkv".into()),
            ("AWS_SECRET_ACCESS_KEY", self.admin_token.clone()),
        ];
        Ok(())
    }

    /// Reserves `port`, and plans a process with the arguments that every role takes.
    fn add_process(
        &mut self,
        role: Role,
        port: u16,
        thread_count: usize,
        options: Vec<String>,
    ) -> Result<&mut ProcessPlan> {
        let requested = SocketAddr::from((Ipv4Addr::LOCALHOST, port));
        let reservation =
            bind_socket(requested).with_context(|| format!("cannot listen on {requested}"))?;
        let address = reservation.local_addr()?;
        self.reservations.push(reservation);
        let name = format!("{}-{}", role.get_name(), self.get_processes(role).count());
        let common_arguments = [
            if role == Role::LogBucket { Role::Bucket } else { role }.get_name().to_owned(),
            format!("--listen={address}"),
            format!("--threads={}", thread_count.max(1)),
            "--exit-with-parent".to_owned(),
        ];
        let arguments = common_arguments.into_iter().chain(options).map(OsString::from).collect();
        let log_path = self.directory.join(format!("logs/{name}.log"));
        let process = ProcessPlan {
            role,
            name,
            address,
            zone: String::new(),
            arguments,
            variables: Arc::default(),
            log_path,
        };
        Ok(self.processes.push_mut(process))
    }

    /// Returns this process's environment, without what would send the children elsewhere.
    fn create_environment(&self) -> Vec<(OsString, OsString)> {
        let uses_stand_in = !self.bucket_variables.is_empty();
        let inherited = std::env::vars_os().filter(|(name, _)| {
            let name = name.to_string_lossy().to_uppercase();
            let redirects_bucket = name.starts_with("AWS_")
                || name.starts_with("LOGKV_BUCKET")
                || name.ends_with("_PROXY");
            let is_per_process =
                PER_PROCESS_VARIABLES.iter().any(|prefix| name.starts_with(prefix));
            !(uses_stand_in && redirects_bucket || is_per_process)
        });
        let endpoints = self.bucket_endpoints.clone().map(|value| (ENDPOINTS_VARIABLE, value));
        let own = self.bucket_variables.iter().cloned().chain(endpoints).chain([
            ("LOGKV_ADMIN_TOKEN", self.admin_token.clone()),
            (ClusterSecrets::VARIABLE_NAME, self.cluster_secrets.clone()),
        ]);
        inherited.chain(own.map(|(name, value)| (name.into(), value.into()))).collect()
    }
}

/// Returns one node's part of `size_bytes`. In a large cluster each node holds one shard, and that of a
/// large tenant is many times the mean. So the parts add up to more, which most nodes leave unused.
fn divide_cache(size_bytes: u64, node_count: u64) -> u64 {
    let factor = (node_count / MAX_SMALL_CLUSTER_NODES as u64).clamp(1, MAX_CACHE_OVERCOMMIT);
    size_bytes / node_count * factor
}

fn format_wake_interval(node_count: u64, core_count: u64) -> Option<String> {
    let interval_us =
        (WAKE_INTERVAL_US_PER_NODE * node_count / core_count).min(MAX_WAKE_INTERVAL_US);
    (node_count > (MAX_INDEPENDENT_NODES_PER_CORE * core_count).max(MAX_SMALL_CLUSTER_NODES as u64))
        .then(|| format!("--wake-interval-us={interval_us}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cache_is_overcommitted_only_in_a_large_cluster() {
        assert_eq!([3, 50, 500].map(|node_count| divide_cache(3000, node_count)), [1000, 60, 48]);
    }

    #[tokio::test]
    async fn nodes_raise_their_share_of_the_cache_size_only_if_it_is_the_default() {
        #[derive(clap::Parser)]
        struct Command {
            #[command(flatten)]
            arguments: UpArguments,
        }
        let list_shares = |options: &[&str]| {
            let words = [&["up", "--port=0", "--compute-nodes=4"], options].concat();
            let Command { arguments } = clap::Parser::parse_from(words);
            let directory = tempfile::tempdir().unwrap();
            let plan = ClusterPlan::new(&arguments, directory.path().into()).unwrap();
            let parse_share = |argument: &OsString| {
                argument.to_str()?.strip_prefix("--cache-growth-share=")?.parse::<f32>().ok()
            };
            let arguments = plan.processes.iter().flat_map(|process| &process.arguments);
            Vec::from_iter(arguments.filter_map(parse_share).map(|share| (100.0 * share).round()))
        };
        assert_eq!(list_shares(&[]), [25.0; 4]);
        assert!(list_shares(&["--cache-size=1GiB"]).is_empty());
    }

    #[test]
    fn only_a_large_cluster_on_few_cores_has_a_wake_interval() {
        assert_eq!(
            [(3, 1), (64, 32)]
                .map(|(node_count, core_count)| format_wake_interval(node_count, core_count)),
            [None, None]
        );
        assert_eq!(format_wake_interval(512, 32).unwrap(), "--wake-interval-us=8000");
        assert_eq!(format_wake_interval(512, 2).unwrap(), "--wake-interval-us=20000");
    }
}
