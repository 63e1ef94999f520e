//! What every server process does: logging, threads, signals and listening.

use std::backtrace::{Backtrace, BacktraceStatus};
use std::io::IsTerminal;
use std::net::{SocketAddr, ToSocketAddrs};
use std::num::NonZeroUsize;
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use clap::{Args, ValueEnum};
use logkv_runtime::{
    BACKGROUND_STDERR, BACKGROUND_STDOUT, OptionalSyscall, ThreadPool, WORKER_THREAD_NAME,
    start_core_placement,
};
use tokio::signal::unix::{SignalKind, signal};
use tokio_util::sync::CancellationToken;
use tracing_subscriber::EnvFilter;

use super::machine;

/// The settings that all roles share.
#[derive(Args)]
#[command(next_help_heading = "Process")]
pub struct ProcessArguments {
    /// Worker threads [default: one per core]
    #[arg(long, env = "LOGKV_THREADS", value_name = "N")]
    threads: Option<NonZeroUsize>,

    /// Run one request thread on each of these cores, such as 0,1,2, and the other threads elsewhere
    // It lowers the tail latency of reads (journal/core-placement.md). It is off by default, since only
    // the operator knows which cores no other process needs. `logkv up` sets it.
    #[arg(long, env = "LOGKV_REQUEST_CORES", value_name = "LIST", value_delimiter = ',')]
    request_cores: Vec<usize>,

    /// Keep the other threads off these cores too, which are other processes' --request-cores
    #[arg(long, env = "LOGKV_RESERVED_CORES", value_name = "LIST", value_delimiter = ',')]
    reserved_cores: Vec<usize>,

    #[command(flatten)]
    logging: LoggingArguments,

    /// Exit when the parent, which holds the other end of stdin, exits
    #[arg(long, hide = true)]
    exit_with_parent: bool,

    /// Handle the events of this many microseconds together, on a core that many processes share
    #[arg(long, hide = true)]
    wake_interval_us: Option<u64>,
}

/// The settings of a process's log.
#[derive(Args)]
pub struct LoggingArguments {
    /// Log filter, such as `debug` or `info,logkv_log=debug`
    #[arg(long, env = "LOGKV_LOG", default_value = "info", value_name = "FILTER")]
    log_level: String,

    /// Format of the logs on stderr [default: text on a terminal, otherwise json]
    #[arg(long, env = "LOGKV_LOG_FORMAT", value_enum, ignore_case = true)]
    log_format: Option<LogFormat>,
}

#[derive(Clone, Copy, ValueEnum)]
enum LogFormat {
    Text,
    Json,
}

impl ProcessArguments {
    /// Returns the number of worker threads.
    pub fn get_thread_count(&self) -> usize {
        self.threads.map_or_else(machine::get_core_count, usize::from)
    }

    /// Runs `role` on threads of `pool`, with a token that SIGINT or SIGTERM cancels.
    pub fn run_role(
        &self,
        pool: ThreadPool,
        role: impl AsyncFnOnce(CancellationToken) -> Result<()>,
    ) -> Result<ExitCode> {
        self.run_process(pool, |count| pool.build_runtime(WORKER_THREAD_NAME, count), role)
    }

    /// Like [`Self::run_role`], on the request threads of a compute node.
    pub fn run_node(
        &self,
        role: impl AsyncFnOnce(CancellationToken) -> Result<()>,
    ) -> Result<ExitCode> {
        self.run_process(ThreadPool::Request, logkv_runtime::start_node_threads, role)
    }

    fn run_process(
        &self,
        pool: ThreadPool,
        start_workers: impl FnOnce(usize) -> std::io::Result<tokio::runtime::Runtime>,
        role: impl AsyncFnOnce(CancellationToken) -> Result<()>,
    ) -> Result<ExitCode> {
        if self.exit_with_parent {
            exit_with_parent()?;
        }
        self.logging.initialize_logging()?;
        abort_on_panic();
        for syscall in OptionalSyscall::list_fatal() {
            tracing::warn!(%syscall, "a seccomp filter forbids this system call; running without it, with higher latency");
        }
        machine::raise_open_file_limit();
        machine::reserve_descriptor_table();
        if let Some(interval_us) = self.wake_interval_us {
            logkv_runtime::share_cores(std::time::Duration::from_micros(interval_us));
        }
        crate::allocator::start_heap_threads()?;
        let thread_count = self.get_thread_count();
        ThreadPool::set_process_thread_count(thread_count);
        if !self.request_cores.is_empty() || !self.reserved_cores.is_empty() {
            start_core_placement(&self.request_cores, &self.reserved_cores)
                .context("invalid --request-cores or --reserved-cores")?;
        }
        if pool == ThreadPool::Request {
            ThreadPool::start_pools(thread_count);
        }
        let worker_count =
            if self.request_cores.is_empty() { thread_count } else { self.request_cores.len() };
        let runtime = start_workers(worker_count)?;
        let result = runtime.block_on(async { role(watch_shutdown_signals()?).await });
        // The process exits next. Tasks of other pools hold timers of this runtime, which would panic if
        // it were shut down.
        std::mem::forget(runtime);
        result.map(|()| ExitCode::SUCCESS)
    }
}

impl LoggingArguments {
    /// Sends the log to stderr.
    pub fn initialize_logging(&self) -> Result<()> {
        // s3s logs every 404 as an error, and requests with their headers at lower levels.
        let filter = EnvFilter::try_new(format!("{},s3s=off", self.log_level))
            .with_context(|| format!("invalid --log-level {:?}", self.log_level))?;
        let is_terminal = std::io::stderr().is_terminal();
        let builder =
            tracing_subscriber::fmt().with_env_filter(filter).with_writer(|| &BACKGROUND_STDERR);
        match (self.log_format, is_terminal) {
            (Some(LogFormat::Text), _) | (None, true) => builder.with_ansi(is_terminal).init(),
            _ => builder.json().flatten_event(true).init(),
        }
        Ok(())
    }
}

/// Returns a token that the first SIGINT or SIGTERM cancels. A second signal exits at once.
pub fn watch_shutdown_signals() -> Result<CancellationToken> {
    let shutdown = CancellationToken::new();
    let mut interrupts = signal(SignalKind::interrupt())?;
    let mut terminations = signal(SignalKind::terminate())?;
    // With a handler, a log file at its size limit fails the write instead of ending the process.
    drop(signal(SignalKind::from_raw(rustix::process::Signal::XFSZ.as_raw()))?);
    let token = shutdown.clone();
    tokio::spawn(async move {
        for _ in 0..2 {
            tokio::select! {
                _ = interrupts.recv() => token.cancel(),
                _ = terminations.recv() => token.cancel(),
            }
            tracing::info!("received a shutdown signal");
        }
        std::process::exit(1);
    });
    Ok(shutdown)
}

/// Prints the only line of stdout, which a parent process waits for.
pub fn announce_readiness(role: &str, address: &str) {
    tracing::info!(role, address, version = env!("CARGO_PKG_VERSION"), "ready");
    BACKGROUND_STDOUT.queue_line(format!("logkv {role} is ready at {address}\n").into());
}

/// Parses `HOST:PORT`.
pub fn parse_socket_address(text: &str) -> Result<SocketAddr, String> {
    let mut addresses =
        text.to_socket_addrs().map_err(|error| format!("expected HOST:PORT: {error}"))?;
    addresses.next().ok_or_else(|| format!("{text} resolves to no address"))
}

/// Refuses unencrypted traffic beyond loopback, unless the user asked for it.
pub fn check_plaintext_listener(flag: &str, address: SocketAddr, is_allowed: bool) -> Result<()> {
    ensure!(
        is_allowed || address.ip().is_loopback(),
        "{flag} {address} is not a loopback address and would have no TLS; \
         pass --allow-plaintext on a trusted network"
    );
    Ok(())
}

/// A panic in one task would otherwise leave a process that runs without that task, on state that
/// it may have half changed.
fn abort_on_panic() {
    std::panic::set_hook(Box::new(|information| {
        if logkv_protocol::is_panic_contained() {
            return tracing::error!(%information, "a parser panicked, and its request failed");
        }
        // The default hook would block on a standard error that nobody reads.
        let backtrace = Backtrace::capture();
        BACKGROUND_STDERR.print_line(&match backtrace.status() {
            BacktraceStatus::Captured => format!("{information}\n{backtrace}"),
            _ => information.to_string(),
        });
        std::process::abort();
    }));
}

/// Ends this process when its parent, which holds the other end of stdin, exits.
pub fn exit_with_parent() -> Result<()> {
    // Unlike the thread below, the signal also ends a paused process.
    #[cfg(target_os = "linux")]
    rustix::process::set_parent_process_death_signal(Some(rustix::process::Signal::KILL))?;
    std::thread::Builder::new().name("parent-monitor".into()).spawn(|| {
        drop(std::io::copy(&mut std::io::stdin(), &mut std::io::sink()));
        std::process::exit(1);
    })?;
    Ok(())
}
