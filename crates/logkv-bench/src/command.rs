//! `logkv bench`: starts or opens the cluster, runs the load and prints the report.

use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures::{StreamExt, TryStreamExt};
use logkv_client::{ClientConfig, v1};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use crate::check::print_report;
use crate::cluster::{Cluster, LocalCluster, LocalServers, Role, Servers};
use crate::dataset::Tenant;
use crate::measurement::Measurement;
use crate::plan::Plan;
use crate::rendezvous::Rendezvous;
use crate::run::{Run, Target, wait_for_signal};
use crate::store::{ClientStore, ExternalStore};
use crate::{BenchArguments, LoadArguments, Report};

const MAX_REPLAY_PERIOD: Duration = Duration::from_secs(20);
/// The memory of incomplete requests, in all threads' clients.
const MAX_PENDING_BYTES: usize = 4 << 30;

/// Runs `logkv bench`.
pub async fn run_bench(arguments: BenchArguments) -> Result<ExitCode> {
    let measurement = match arguments.merge.as_slice() {
        [] => measure_cluster(&arguments).await?,
        [first, others @ ..] => merge_measurements(first, others)?,
    };
    let report = Report::build(&measurement);
    let exit_code = print_report(&report, arguments.json, report.passed)?;
    if let Some(path) = &arguments.measurement {
        measurement.write_file(path).with_context(|| format!("cannot write {}", path.display()))?;
    }
    Ok(exit_code)
}

/// Runs a workload against any store, without faults.
pub async fn measure_store(arguments: &LoadArguments, store: ExternalStore) -> Result<Report> {
    ensure!(arguments.rendezvous.is_none(), "--rendezvous needs a logkv cluster; use --start-time");
    let ExternalStore { connector, initial_txid, process_ids, data_directory } = store;
    let servers = LocalServers {
        process_ids: process_ids.iter().map(|&id| (Role::Compute, id)).collect(),
        directories: Vec::from_iter(data_directory),
    };
    let run = Run::from_arguments(arguments)?;
    let target = Target {
        connector,
        initial_txid,
        replay_period: MAX_REPLAY_PERIOD,
        directories: servers.directories.clone(),
        servers: (!process_ids.is_empty()).then_some(Servers::External(servers)),
        rendezvous: None,
    };
    Ok(Report::build(&run.execute(target).await?))
}

fn merge_measurements(first: &Path, others: &[PathBuf]) -> Result<Measurement> {
    let describe = |path: &Path| format!("cannot merge {}", path.display());
    let mut measurement = Measurement::read_file(first).with_context(|| describe(first))?;
    for path in others {
        Measurement::read_file(path)
            .and_then(|other| measurement.merge_from(other))
            .with_context(|| describe(path))?;
    }
    let (count, expected_count) = (measurement.generators.len(), measurement.generator_count);
    if count != usize::from(expected_count) {
        bail!("the files are of {count} generators; the run had {expected_count}");
    }
    Ok(measurement)
}

async fn measure_cluster(arguments: &BenchArguments) -> Result<Measurement> {
    let mut run = Run::from_arguments(&arguments.load)?;
    let limit = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit }).ok();
    let (settings, thread_count) = (&mut run.workload.cluster, run.plan.threads.len());
    settings.compute_nodes = arguments.compute_nodes.or(settings.compute_nodes);
    settings.bucket_profile = arguments.bucket_profile.clone().or(settings.bucket_profile.take());
    settings.retention = arguments.retention.or(settings.retention);
    settings.up_options.extend(arguments.up_options.iter().cloned());
    let (local_cluster, file_path) = match &arguments.cluster {
        Some(path) => (None, path.clone()),
        None => {
            let cluster = tokio::select! {
                cluster = LocalCluster::start(settings, arguments.data_dir.as_deref(), thread_count) => cluster?,
                name = wait_for_signal() => bail!("received {}", name?),
            };
            let path = cluster.file_path.clone();
            (Some(cluster), path)
        }
    };
    let read_certificate = |path: &PathBuf| {
        std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))
    };
    let cluster = Cluster::open(
        &file_path,
        arguments.ca_certificate.as_ref().map(read_certificate).transpose()?,
    )?;
    let status = cluster.admin.get_status().await.context("the cluster does not answer")?;
    if arguments.load.trace.is_some()
        && arguments.cluster.as_ref().or(arguments.data_dir.as_ref()).is_some()
    {
        require_unused_tenants(&cluster, &run.plan).await?;
    }
    let rendezvous = (arguments.load.rendezvous.clone())
        .map(|tenant| Rendezvous { client: cluster.admin.clone(), tenant });
    if let Some(rendezvous @ Rendezvous { tenant, .. }) = &rendezvous {
        let time = rendezvous.read_time(arguments.load.generator_index).await?;
        ensure!(time.is_none(), "--rendezvous {tenant} was used by an earlier run");
    }
    let config = ClientConfig {
        use_unary: arguments.unary,
        max_pending_bytes: cluster
            .config
            .max_pending_bytes
            .min(MAX_PENDING_BYTES / thread_count.max(1)),
        ..cluster.config.clone()
    };
    let target = Target {
        connector: ClientStore::create_connector(config, run.workload.uses_random_nodes),
        initial_txid: status.committed_txid,
        replay_period: MAX_REPLAY_PERIOD.min(Duration::from_millis(status.retention_ms / 4)),
        servers: (arguments.load.generator_index == 0).then(|| Servers::Cluster(cluster.into())),
        rendezvous,
        directories: vec![file_path],
    };
    let mut measurement = run.execute(target).await?;
    if let Some(cluster) = &mut measurement.cluster {
        cluster.data_directory = local_cluster.map(|local| local.directory.display().to_string());
    }
    Ok(measurement)
}

/// A trace names its tenants, and the checks assume that the run is the only writer of each.
async fn require_unused_tenants(cluster: &Cluster, plan: &Plan) -> Result<()> {
    const CONCURRENT_SCAN_COUNT: usize = 256;
    let check_tenant = async |tenant: &Tenant| {
        let request =
            v1::ScanRequest { tenant: tenant.name.clone(), limit: Some(1), ..Default::default() };
        let page = cluster.admin.scan(request).await?;
        let is_empty = page.items.is_empty() && page.next_cursor.is_empty();
        ensure!(is_empty, "tenant {} of the trace already has keys in this cluster", tenant.name);
        Ok(())
    };
    let tenants = futures::stream::iter(plan.tenants.iter());
    tenants.map(Ok).try_for_each_concurrent(CONCURRENT_SCAN_COUNT, check_tenant).await
}
