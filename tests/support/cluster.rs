//! A cluster that `logkv up` runs in a temporary directory.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::process::{Command, Output};

use logkv_client::{Client, ClientConfig, Environment, v1};
use logkv_runtime::bind_socket;
use rustix::process::Signal;
use serde::Deserialize;
use tempfile::TempDir;
use tokio::net::TcpSocket;

use super::bucket::get_external_store;
use super::{
    Process, create_command, is_running, run_with_timeout, send_signal, wait_for_value, wait_until,
};

const PRINTED_LOG_LINE_COUNT: usize = 30;

/// The contents of `cluster.json`.
#[derive(Clone, Deserialize)]
pub struct Description {
    pub admin_token: String,
    pub bucket: BucketDescription,
    pub sequencers: Vec<SequencerDescription>,
    pub compute_nodes: Vec<NodeDescription>,
}

#[derive(Clone, Deserialize)]
pub struct BucketDescription {
    pub pid: Option<u32>,
    pub url: Option<String>,
    pub store_url: String,
    pub environment: BTreeMap<String, String>,
}

#[derive(Clone, Deserialize)]
pub struct SequencerDescription {
    pub pid: u32,
    pub address: String,
}

#[derive(Clone, Deserialize)]
pub struct NodeDescription {
    pub pid: u32,
    pub url: String,
    pub cache_dir: PathBuf,
}

impl Description {
    pub fn list_process_ids(&self) -> Vec<u32> {
        let sequencer_ids = self.sequencers.iter().map(|sequencer| sequencer.pid);
        sequencer_ids
            .chain(self.bucket.pid)
            .chain(self.compute_nodes.iter().map(|node| node.pid))
            .collect()
    }
}

/// Dropping it kills the processes, and fails the test if one of them has crashed.
pub struct Cluster {
    pub supervisor: Process,
    /// The options of `logkv up`, which a test may change before a restart.
    pub options: Vec<String>,
    /// The `AWS_*` variables of an external bucket, and those of the test.
    external_variables: BTreeMap<String, String>,
    directory: TempDir,
    /// The ports of the stopped processes, which the bucket and the clients still name.
    reservations: Vec<TcpSocket>,
}

impl Cluster {
    /// Starts a cluster on the `instant` profile, or on the external bucket if one is configured.
    pub async fn start(options: &[&str]) -> Self {
        Self::start_with_profile("instant", options).await
    }

    pub async fn start_with_profile(profile: &str, options: &[&str]) -> Self {
        Self::start_with_variables(profile, options, &[]).await
    }

    /// Every process gets the environment `variables`.
    pub async fn start_with_variables(
        profile: &str,
        options: &[&str],
        variables: &[(&str, &str)],
    ) -> Self {
        let (bucket_option, mut all_variables) = match get_external_store() {
            Some((url, variables)) => (format!("--bucket-url={url}"), variables),
            None => (format!("--bucket-profile={profile}"), BTreeMap::new()),
        };
        all_variables
            .extend(variables.iter().map(|(name, value)| (name.to_string(), value.to_string())));
        Self::start_on_bucket(bucket_option, all_variables, options).await
    }

    /// `bucket_option` sets `--bucket-profile`, or `--bucket-url` for a bucket with `external_variables`.
    pub async fn start_on_bucket(
        bucket_option: String,
        external_variables: BTreeMap<String, String>,
        options: &[&str],
    ) -> Self {
        let directory = TempDir::with_prefix_in("cluster-", env!("CARGO_TARGET_TMPDIR")).unwrap();
        let options: Vec<_> =
            options.iter().map(ToString::to_string).chain([bucket_option]).collect();
        let supervisor = start_supervisor(directory.path(), &options, &external_variables);
        let mut cluster =
            Self { supervisor, options, external_variables, directory, reservations: Vec::new() };
        cluster.wait_until_ready().await;
        cluster
    }

    /// Starts a stopped cluster again, on new ports.
    pub async fn restart_processes(&mut self) {
        self.restart_without_waiting();
        self.wait_until_ready().await;
    }

    pub fn restart_without_waiting(&mut self) {
        // It is absent if the last start did not complete.
        drop(std::fs::remove_file(self.get_path("cluster.json")));
        self.supervisor =
            start_supervisor(self.directory.path(), &self.options, &self.external_variables);
    }

    async fn wait_until_ready(&mut self) {
        wait_until("cluster.json exists", async || {
            self.supervisor.assert_running();
            self.get_path("cluster.json").exists()
        })
        .await;
    }

    /// Stops the cluster with SIGTERM.
    pub async fn stop_processes(&mut self) {
        let description = self.get_path("cluster.json").exists().then(|| self.read_description());
        send_signal(self.supervisor.get_id(), Signal::TERM);
        assert!(self.supervisor.wait_for_exit().await.success());
        description.iter().for_each(|description| self.reserve_ports(description));
    }

    /// Ends every process with SIGKILL.
    pub async fn kill_processes(&mut self) {
        // A paused supervisor neither restarts nor reaps a child, so each ID stays valid.
        send_signal(self.supervisor.get_id(), Signal::STOP);
        let description = self.read_description();
        let process_ids = description.list_process_ids();
        process_ids.iter().for_each(|id| send_signal(*id, Signal::KILL));
        self.supervisor.kill_and_wait();
        wait_until("all processes have exited", async || {
            !process_ids.iter().copied().any(is_running)
        })
        .await;
        self.reserve_ports(&description);
    }

    /// Keeps other tests' processes off the ports of `description`. A connection to them is refused.
    fn reserve_ports(&mut self, description: &Description) {
        let sequencers = description.sequencers.iter().map(|sequencer| &*sequencer.address);
        let nodes = description.compute_nodes.iter().map(|node| &node.url["http://".len()..]);
        let sockets = sequencers.chain(nodes).map(|address| bind_socket(address.parse().unwrap()));
        self.reservations.extend(sockets.flatten());
    }

    /// Kills everything, deletes the caches and starts again.
    pub async fn restart_cold(&mut self) {
        self.kill_processes().await;
        std::fs::remove_dir_all(self.get_path("cache")).unwrap();
        self.restart_processes().await;
    }

    /// Signals a child so that it exits, and waits until the supervisor has started it again.
    pub async fn restart_process(&self, process_id: u32, signal: Signal) {
        send_signal(process_id, signal);
        let is_replaced =
            async || !self.read_description().list_process_ids().contains(&process_id);
        wait_until("the process has restarted", is_replaced).await;
    }

    pub fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    /// Reads `cluster.json`, with the variables of an external bucket filled in.
    pub fn read_description(&self) -> Description {
        let text = std::fs::read(self.get_path("cluster.json")).unwrap();
        let mut description: Description = serde_json::from_slice(&text).unwrap();
        description.bucket.environment.extend(self.external_variables.clone());
        description
    }

    pub fn get_node(&self, index: usize) -> NodeDescription {
        self.read_description().compute_nodes.swap_remove(index)
    }

    pub async fn get_active_sequencer(&self) -> SequencerDescription {
        let address = self.get_status().await.sequencer_address;
        self.read_description()
            .sequencers
            .into_iter()
            .find(|sequencer| sequencer.address == address)
            .unwrap()
    }

    /// Returns a client that routes and fails over among all nodes.
    pub fn create_client(&self) -> Client {
        let Description { admin_token, compute_nodes, .. } = self.read_description();
        let config = ClientConfig::new(
            compute_nodes.into_iter().map(|node| node.url).collect(),
            admin_token,
        );
        Client::connect(Environment::from_system(), config).unwrap()
    }

    /// Returns a client that contacts only `url`.
    pub fn create_direct_client(&self, url: &str) -> Client {
        let config = ClientConfig::new(vec![url.into()], self.read_description().admin_token);
        Client::connect(Environment::from_system(), ClientConfig { is_direct: true, ..config })
            .unwrap()
    }

    /// Returns a direct client for each node.
    pub fn create_node_clients(&self) -> Vec<Client> {
        self.read_description()
            .compute_nodes
            .iter()
            .map(|node| self.create_direct_client(&node.url))
            .collect()
    }

    /// Returns the sum of the first node's samples whose series start with `prefix`.
    pub async fn sum_metric(&self, prefix: &str) -> f64 {
        let response = reqwest::get(format!("{}/metrics", self.get_node(0).url)).await.unwrap();
        let text = response.text().await.unwrap();
        let lines = text.lines().filter(|line| line.starts_with(prefix));
        lines.map(|line| line.rsplit(' ').next().unwrap().parse::<f64>().unwrap()).sum()
    }

    pub async fn get_status(&self) -> v1::Status {
        self.wait_for_status("a node answers", |_| true).await
    }

    pub async fn wait_for_status(
        &self,
        description: &str,
        is_expected: impl Fn(&v1::Status) -> bool,
    ) -> v1::Status {
        let client = self.create_client();
        wait_for_value(description, async || client.get_status().await.ok().filter(&is_expected))
            .await
    }

    /// Waits until the active sequencer has a standby.
    pub async fn wait_for_standby(&self) -> v1::Status {
        self.wait_for_status("a standby is connected", |status| {
            !status.standby_addresses.is_empty()
        })
        .await
    }

    /// Call it after the test's writes. A request ID expires with the retention, so a short stall would fail one.
    pub async fn shorten_retention(&self, retention_ms: u64) {
        let request =
            v1::SetRetentionRequest { retention_ms, destroy_history: true, ..<_>::default() };
        self.create_client().set_retention(request).await.unwrap();
    }

    /// Waits until the index holds every committed record.
    pub async fn wait_until_indexed(&self) {
        self.wait_for_status("the tail is empty", |status| status.tail_record_count == 0).await;
    }

    /// Returns a command with this cluster's endpoint, token and bucket in its environment.
    pub fn create_command(&self, arguments: &[&str]) -> Command {
        let Description { admin_token, bucket, .. } = self.read_description();
        let mut command = create_command(arguments);
        command.envs(bucket.environment).env("LOGKV_BUCKET_URL", bucket.store_url);
        command
            .env("LOGKV_CLUSTER", self.get_path("cluster.json"))
            .env("LOGKV_ADMIN_TOKEN", admin_token);
        command.current_dir(self.directory.path());
        command
    }

    /// Runs a command to its end, whatever its exit code.
    pub async fn run_command(&self, arguments: &[&str]) -> Output {
        let mut command = tokio::process::Command::from(self.create_command(arguments));
        run_with_timeout("the command exits", command.kill_on_drop(true).output()).await.unwrap()
    }

    /// Runs a command that must succeed, and returns its stdout.
    pub async fn check_command(&self, arguments: &[&str]) -> String {
        let output = self.run_command(arguments).await;
        let [stdout, stderr] =
            [&output.stdout, &output.stderr].map(|bytes| String::from_utf8_lossy(bytes));
        assert!(output.status.success(), "{arguments:?} failed:\n{stdout}{stderr}");
        stdout.into_owned()
    }

    /// Runs a command that must fail, with `expected` and without the admin token in its output.
    pub async fn assert_failure(&self, command: &mut Command, expected: &str) {
        let directory = tempfile::tempdir().unwrap();
        let mut process = Process::start(command, &directory.path().join("output"));
        let (status, output) = (process.wait_for_exit().await, process.read_output());
        assert!(
            !status.success() && output.contains(expected),
            "expected {expected:?}; got {status}: {output}"
        );
        assert!(!output.contains(&self.read_description().admin_token));
    }

    /// Returns the name and the text of each process's log.
    pub fn read_logs(&self) -> BTreeMap<String, String> {
        let entries = std::fs::read_dir(self.get_path("logs")).unwrap().map(Result::unwrap);
        let read_log = |entry: std::fs::DirEntry| {
            let text = String::from_utf8_lossy(&std::fs::read(entry.path()).unwrap()).into_owned();
            (entry.file_name().into_string().unwrap(), text)
        };
        entries.map(read_log).collect()
    }
}

fn start_supervisor(
    directory: &Path,
    options: &[String],
    variables: &BTreeMap<String, String>,
) -> Process {
    let mut command = create_command(&["up", "--port=0", "--threads=2", "--data-dir"]);
    command.arg(directory).args(options).envs(variables).env("LOGKV_LOG_FORMAT", "text");
    Process::start(&mut command, &directory.join("logs/up.log"))
}

impl Drop for Cluster {
    fn drop(&mut self) {
        self.supervisor.kill_and_wait();
        let logs = self.read_logs();
        let is_crash_report = |line: &str| {
            line.contains("panicked at") || line.contains("SIGABRT") || line.contains("SIGSEGV")
        };
        let crash_report =
            logs.values().flat_map(|text| text.lines()).find(|line| is_crash_report(line));
        if crash_report.is_some() || std::thread::panicking() {
            for (name, text) in &logs {
                let lines: Vec<_> = text.lines().collect();
                eprintln!(
                    "--- {name}\n{}",
                    lines[lines.len().saturating_sub(PRINTED_LOG_LINE_COUNT)..].join("\n")
                );
            }
            self.directory.disable_cleanup(true);
            eprintln!("--- kept {}", self.directory.path().display());
        }
        assert!(
            crash_report.is_none() || std::thread::panicking(),
            "a process crashed: {crash_report:?}"
        );
    }
}
