//! The `logkv` binary. Each command builds the Tokio runtime that suits it.

mod allocator;
mod commands;
mod maintenance;
mod roles;
mod up;
mod usage;

use std::process::ExitCode;

use clap::{CommandFactory, FromArgMatches, Parser, Subcommand};
use logkv_runtime::BACKGROUND_STDERR;
use rustix::fs::Mode;

/// A versioned key-value store on one ordered write log in object storage.
#[derive(Parser)]
#[command(name = "logkv", version, max_term_width = 100)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
#[allow(clippy::large_enum_variant, reason = "a process has one value")]
enum Command {
    /// Start a whole cluster on this machine
    Up(up::UpArguments),
    /// Run a compute node, which serves clients
    Compute(roles::compute::ComputeArguments),
    /// Run a sequencer, which orders and commits writes
    Sequencer(roles::sequencer::SequencerArguments),
    /// Run the S3 stand-in, for development and tests
    Bucket(roles::bucket::BucketArguments),
    #[command(flatten)]
    Client(commands::ClientCommand),
    /// Check the log's checksum chain, and the index against the log
    Verify(maintenance::VerifyArguments),
    /// Recreate the index and the checkpoints from the snapshots and the log
    RebuildIndex(maintenance::RebuildArguments),
    /// Copy a store once, incrementally or continuously, or restore such a copy
    Backup(maintenance::BackupArguments),
    /// Fence a store, and make its copy the store
    Promote(maintenance::PromoteArguments),
    /// Let a stopped store continue after two zonal buckets and its sequencer were lost, without its last writes
    AbandonFastLog(maintenance::AbandonArguments),
    /// Measure a cluster under a workload, and check every answer
    Bench(logkv_bench::BenchArguments),
    /// Check a recorded client history against the guarantees
    Check(logkv_bench::CheckArguments),
    /// Print a shell's completion script
    #[command(after_help = "Example:\n  source <(logkv completions bash)")]
    Completions {
        /// The shell that loads the script
        shell: clap_complete::Shell,
    },
}

fn run_command(command: Command, matches: &clap::ArgMatches) -> anyhow::Result<ExitCode> {
    match command {
        Command::Up(arguments) => up::run_up(arguments),
        Command::Compute(arguments) => roles::compute::run_compute(arguments),
        Command::Sequencer(arguments) => roles::sequencer::run_sequencer(arguments),
        Command::Bucket(arguments) => roles::bucket::run_bucket(arguments),
        Command::Client(command) => Ok(commands::run_client_command(command, matches)),
        Command::Verify(arguments) => Ok(maintenance::run_verify(&arguments)),
        Command::RebuildIndex(arguments) => Ok(maintenance::run_rebuild_index(&arguments)),
        Command::Backup(arguments) => Ok(maintenance::run_backup(&arguments)),
        Command::Promote(arguments) => Ok(maintenance::run_promote(&arguments)),
        Command::AbandonFastLog(arguments) => Ok(maintenance::run_abandon_fast_log(&arguments)),
        Command::Bench(arguments) => {
            allocator::start_heap_threads()?;
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
            runtime.block_on(logkv_bench::run_bench(arguments))
        }
        Command::Check(arguments) => logkv_bench::run_check(&arguments),
        Command::Completions { shell } => print_completions(shell),
    }
}

fn print_completions(shell: clap_complete::Shell) -> anyhow::Result<ExitCode> {
    let mut script = Vec::new();
    clap_complete::generate(shell, &mut Arguments::command(), "logkv", &mut script);
    commands::print_bytes(&script)?;
    Ok(ExitCode::SUCCESS)
}

/// Zeroing a huge page for each thread is up to half of the CPU time of a client command.
#[cfg_attr(not(target_os = "linux"), expect(unused_variables))]
fn set_huge_pages(is_enabled: bool) {
    #[cfg(target_os = "linux")]
    rustix::thread::disable_transparent_huge_pages(!is_enabled).ok();
}

fn parse_command() -> Result<(Command, clap::ArgMatches), clap::Error> {
    let mut definition = Arguments::command();
    let matches = definition.try_get_matches_from_mut(std::env::args_os())?;
    usage::validate_matches(&mut definition, &matches)?;
    Ok((Arguments::from_arg_matches(&matches)?.command, matches))
}

fn main() -> ExitCode {
    set_huge_pages(false);
    // Every file and directory that a command creates may hold keys, values or secrets.
    rustix::process::umask(Mode::RWXG | Mode::RWXO);
    let (command, matches) = match parse_command() {
        Ok(parsed) => parsed,
        Err(error) if error.use_stderr() => return commands::report_usage_error(&error),
        Err(help) => help.exit(),
    };
    set_huge_pages(!matches!(command, Command::Client(_)));
    let result = run_command(command, &matches);
    BACKGROUND_STDERR.flush_lines();
    result.unwrap_or_else(|error| commands::report_error(&error, false))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn argument_definitions_are_consistent() {
        Arguments::command().debug_assert();
    }
}
