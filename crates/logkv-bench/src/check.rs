//! `logkv check`.

use std::fs::File;
use std::io::{self, BufReader, Write};
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Context;

/// Checks a recorded client history against the store's guarantees.
#[derive(Clone, Debug, clap::Args)]
#[command(after_help = "Example:
  logkv bench --workload workloads/failover.toml --history history.jsonl --history-tenants 100
  logkv check history.jsonl

Exit status: 0 if the history passed, 1 if it has a violation or is incomplete.")]
pub struct CheckArguments {
    /// The history (JSON Lines), or - for standard input
    pub file: PathBuf,
    /// Print the report as JSON
    #[arg(long)]
    pub json: bool,
}

/// Runs `logkv check`.
pub fn run_check(arguments: &CheckArguments) -> anyhow::Result<ExitCode> {
    let path = &arguments.file;
    let report = if path.as_os_str() == "-" {
        logkv_check::check_reader(io::stdin().lock())
    } else {
        let file = File::open(path).with_context(|| format!("cannot open {}", path.display()))?;
        logkv_check::check_reader(BufReader::new(file))
    };
    let report = report.with_context(|| format!("cannot check {}", path.display()))?;
    print_report(&report, arguments.json, report.passed)
}

/// Prints `report` and returns the exit status for `passed`.
pub fn print_report(
    report: &(impl serde::Serialize + ToString),
    is_json: bool,
    passed: bool,
) -> anyhow::Result<ExitCode> {
    let text = if is_json { serde_json::to_string(report)? } else { report.to_string() };
    writeln!(io::stdout(), "{text}")?;
    Ok(if passed { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
