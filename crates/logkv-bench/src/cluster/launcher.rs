//! Starts and stops the benchmark's own cluster.

use std::path::{Path, PathBuf};
use std::process::{Child, ChildStdin, Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use logkv_protocol::cluster_file::{CLUSTER_FILE_NAME, DEFAULT_NODE_COUNT};
use logkv_runtime::GeneratorCores;
use rustix::process::{Pid, Signal, kill_process};

use super::directory::TemporaryDirectory;
use crate::workload::ClusterSettings;

const START_TIMEOUT: Duration = Duration::from_secs(300);
const POLL_PERIOD: Duration = Duration::from_millis(20);

/// A child `logkv up`. Dropping it stops the cluster and removes its temporary directory.
pub struct LocalCluster {
    child: Child,
    /// The child exits when this closes, however this process ends.
    _stdin: Option<ChildStdin>,
    pub directory: PathBuf,
    pub file_path: PathBuf,
    _temporary_directory: Option<TemporaryDirectory>,
}

impl LocalCluster {
    pub async fn start(
        settings: &ClusterSettings,
        directory: Option<&Path>,
        generator_thread_count: usize,
    ) -> Result<Self> {
        let (directory, temporary_directory) = match directory {
            Some(directory) => (directory.to_owned(), None),
            None => TemporaryDirectory::create().map(|new| (new.get_path().into(), Some(new)))?,
        };
        let file_path = directory.join(CLUSTER_FILE_NAME);
        let old_content = std::fs::read(&file_path).ok();
        let mut command = Command::new(std::env::current_exe()?);
        command
            .args(["up", "--exit-with-parent", "--port", "0", "--data-dir"])
            .arg(&directory)
            .args(list_options(settings));
        command.stdin(Stdio::piped()).stdout(Stdio::null());
        let child = match plan_cores(settings, generator_thread_count) {
            Some(cores) => cores.start_placement(|| command.spawn()),
            None => command.spawn(),
        };
        let mut child = child.context("cannot start logkv up")?;
        let _stdin = child.stdin.take();
        let mut cluster =
            Self { child, _stdin, directory, file_path, _temporary_directory: temporary_directory };
        let deadline = Instant::now() + START_TIMEOUT;
        while std::fs::read(&cluster.file_path)
            .ok()
            .is_none_or(|content| Some(content) == old_content)
        {
            if let Some(status) = cluster.child.try_wait()? {
                bail!("logkv up ended with {status}");
            }
            ensure!(Instant::now() < deadline, "logkv up is not ready after {START_TIMEOUT:?}");
            tokio::time::sleep(POLL_PERIOD).await;
        }
        Ok(cluster)
    }
}

impl Drop for LocalCluster {
    fn drop(&mut self) {
        // The ID of a child that has been waited for may belong to another process.
        if matches!(self.child.try_wait(), Ok(None)) {
            kill_process(Pid::from_child(&self.child), Signal::TERM).ok();
            self.child.wait().ok();
        }
    }
}

/// Returns `None` if the cluster would reserve no cores, or others than this plan's.
fn plan_cores(settings: &ClusterSettings, generator_thread_count: usize) -> Option<GeneratorCores> {
    let changes_plan =
        |option: &String| option.starts_with("--threads") || option.starts_with("--compute-nodes");
    let node_count =
        settings.compute_nodes.map_or(DEFAULT_NODE_COUNT.into(), |count| count as usize);
    GeneratorCores::plan(generator_thread_count, node_count)
        .filter(|_| !settings.up_options.iter().any(changes_plan))
}

fn list_options(settings: &ClusterSettings) -> impl Iterator<Item = String> {
    let retention = settings.retention.map(|retention| format!("{}ms", retention.as_millis()));
    let options = [
        ("--compute-nodes", settings.compute_nodes.map(|count| count.to_string())),
        ("--sequencers", settings.sequencers.map(|count| count.to_string())),
        ("--bucket-profile", settings.bucket_profile.clone()),
        ("--retention", retention),
    ];
    // `logkv up` refuses an option that is given twice.
    let is_replaced = |name: &str| settings.up_options.iter().any(|other| other.starts_with(name));
    (options.into_iter().filter(move |(name, _)| !is_replaced(name)))
        .filter_map(|(name, value)| Some(format!("{name}={}", value?)))
        .chain(settings.up_options.iter().cloned())
}
