//! The command line of `logkv bench`.

use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use humantime::parse_rfc3339_weak;
use logkv_protocol::parse_duration;

/// Runs a workload against a cluster, checks every answer and applies the workload's limits.
#[derive(Clone, Debug, clap::Args)]
#[command(after_help = "Examples:
  logkv bench --workload workloads/peak.toml --multiple 2 --duration 10m
  logkv bench --workload workloads/peak.toml --multiple 0.02 --keys 50000 --tenants 400 --duration 10s
  logkv bench --trace traffic.jsonl --history history.jsonl --json

Exit status: 0 if the run passed, 1 if it did not.")]
pub struct BenchArguments {
    /// The load.
    #[command(flatten)]
    pub load: LoadArguments,
    /// Use the running cluster that this file describes instead of starting one
    #[arg(long, value_name = "FILE", help_heading = "Cluster")]
    #[arg(conflicts_with_all = ["data_dir", "compute_nodes", "bucket_profile", "retention", "up_options"])]
    pub cluster: Option<PathBuf>,
    /// Keep the cluster's data here [default: a temporary directory, in /dev/shm if it exists]
    #[arg(long, value_name = "DIR", help_heading = "Cluster")]
    pub data_dir: Option<PathBuf>,
    /// Replace the workload's number of compute nodes
    #[arg(long, value_name = "N", help_heading = "Cluster")]
    pub compute_nodes: Option<u32>,
    /// Replace the workload's bucket profile
    #[arg(long, value_name = "NAME", help_heading = "Cluster")]
    pub bucket_profile: Option<String>,
    /// Replace the workload's retention
    #[arg(long, value_parser = parse_duration, help_heading = "Cluster")]
    pub retention: Option<Duration>,
    /// Send each request as a unary gRPC call instead of on the pipeline
    #[arg(long, help_heading = "Cluster")]
    pub unary: bool,
    /// Trust these certificate authorities for an https cluster
    #[arg(long, value_name = "FILE", requires = "cluster", help_heading = "Cluster")]
    pub ca_certificate: Option<PathBuf>,
    /// Write the raw measurement, which --merge reads
    #[arg(long, value_name = "FILE", help_heading = "Several machines")]
    pub measurement: Option<PathBuf>,
    /// Run nothing; report on the combined measurements of all generators
    #[arg(long, value_name = "FILE", num_args = 1.., help_heading = "Several machines")]
    #[arg(conflicts_with_all = ["workload", "trace", "cluster"])]
    pub merge: Vec<PathBuf>,
    /// Print the report as JSON
    #[arg(long)]
    pub json: bool,
    /// More options for `logkv up`
    #[arg(last = true, value_name = "UP_OPTIONS")]
    pub up_options: Vec<String>,
}

/// The options that do not depend on the system under test.
#[derive(Clone, Debug, clap::Args)]
pub struct LoadArguments {
    /// The workload file
    #[arg(long, value_name = "FILE")]
    pub workload: Option<PathBuf>,
    /// Replay recorded traffic (JSON Lines) instead of a workload
    #[arg(long, value_name = "FILE")]
    #[arg(conflicts_with_all = ["workload", "duration", "keys", "tenants", "watches"])]
    pub trace: Option<PathBuf>,
    /// Multiply every request rate, or the speed of a trace
    #[arg(long, default_value_t = 1.0, value_parser = parse_multiple)]
    pub multiple: f64,
    /// Replace the workload's duration, which excludes the load phase
    #[arg(long, value_parser = parse_run_duration)]
    pub duration: Option<Duration>,
    /// Replace the workload's idle time between the load phase and the run
    #[arg(long, value_name = "DURATION", value_parser = parse_run_duration)]
    pub settle_time: Option<Duration>,
    /// Add the faults and limits of this file to the workload or trace
    #[arg(long, value_name = "FILE")]
    pub faults: Option<PathBuf>,
    /// Replace the workload's number of keys
    #[arg(long, value_name = "N", help_heading = "Scale")]
    pub keys: Option<u64>,
    /// Replace the workload's number of tenants, and scale its watches alike
    #[arg(long, value_name = "N", help_heading = "Scale")]
    pub tenants: Option<u32>,
    /// Replace the workload's number of watches
    #[arg(long, value_name = "N", help_heading = "Scale")]
    pub watches: Option<u32>,
    /// Replace the workload's mean value size
    #[arg(long, value_name = "BYTES", help_heading = "Scale")]
    pub value_size: Option<u32>,
    /// Record what clients sent and received, for `logkv check`
    #[arg(long, value_name = "FILE")]
    pub history: Option<PathBuf>,
    /// The tenants whose history is checked [default: all with --history, else the workload's]
    #[arg(long, value_name = "N")]
    pub history_tenants: Option<u32>,
    /// Repeat an earlier run's requests, given the same --threads [default: a fresh seed]
    #[arg(long)]
    pub seed: Option<u64>,
    /// Generator threads [default: one per 130,000 requests and events a second]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..=1024))]
    pub threads: Option<u16>,
    /// The period at which each thread sends the requests that are due; latency includes the wait
    #[arg(long, default_value = "1ms", value_parser = parse_tick)]
    pub tick: Duration,
    /// This generator's index, from 0. Generator 0 samples the cluster and injects the faults
    #[arg(long, value_name = "I", default_value_t = 0, help_heading = "Several machines")]
    pub generator_index: u16,
    /// The number of generators, each of which takes its own tenants
    #[arg(long, value_name = "N", default_value_t = 1, help_heading = "Several machines")]
    pub generator_count: u16,
    /// Name each generator's tenants so that they are in one range of hashes, and so on few nodes
    #[arg(long, help_heading = "Several machines")]
    pub partition_tenants: bool,
    /// When the run starts, as UTC (2030-01-01T12:00:00Z); the load phase must end before it
    #[arg(long, value_name = "TIME", value_parser = parse_rfc3339_weak)]
    #[arg(help_heading = "Several machines")]
    pub start_time: Option<SystemTime>,
    /// Start the settle time after the last generator's load phase, which they record in this new tenant
    #[arg(long, value_name = "TENANT", conflicts_with = "start_time")]
    #[arg(help_heading = "Several machines")]
    pub rendezvous: Option<String>,
}

fn parse_multiple(text: &str) -> Result<f64, String> {
    let multiple = text.parse().ok().filter(|multiple| (1e-6..=1e6).contains(multiple));
    multiple.ok_or_else(|| "expected a number from 0.000001 to 1000000".into())
}

/// A number without a unit is seconds.
fn parse_run_duration(text: &str) -> logkv_protocol::Result<Duration> {
    parse_duration(&text.parse().map_or(text.into(), |seconds: u64| format!("{seconds}s")))
}

fn parse_tick(text: &str) -> Result<Duration, String> {
    let range = Duration::from_micros(10)..=Duration::from_millis(100);
    let tick = parse_duration(text).ok().filter(|tick| range.contains(tick));
    tick.ok_or_else(|| "expected a duration from 10us to 100ms".into())
}
