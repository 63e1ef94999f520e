//! Starts the child processes, restarts any that exits, and stops them in order.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::fs::File;
use std::os::unix::process::ExitStatusExt;
use std::path::PathBuf;
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use futures::future::try_join_all;
use logkv_runtime::BACKGROUND_STDERR;
use rustix::process::{Pid, Signal, kill_process};
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::{Child, ChildStdin, Command};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use super::plan::{ProcessPlan, Role};

/// How long a process may take to exit after SIGTERM, before it gets SIGKILL.
const STOP_TIMEOUT: Duration = Duration::from_secs(3);
/// The least time between the starts of a process that keeps failing.
const MIN_FAILURE_INTERVAL: Duration = Duration::from_secs(1);
const SLOW_START_INTERVAL: Duration = Duration::from_secs(10);
const REPORTED_LOG_LINE_COUNT: usize = 3;

/// The tasks that each keep one process running.
pub struct Supervisor {
    groups: BTreeMap<Role, Group>,
    /// The current ID of each process, by name.
    process_ids: watch::Sender<BTreeMap<String, u32>>,
    restarts: watch::Receiver<BTreeMap<String, u32>>,
}

#[derive(Default)]
struct Group {
    tasks: JoinSet<()>,
    stop: CancellationToken,
}

impl Default for Supervisor {
    fn default() -> Self {
        let (process_ids, restarts) = watch::channel(BTreeMap::new());
        Self { groups: BTreeMap::new(), process_ids, restarts }
    }
}

impl Supervisor {
    /// Starts processes and waits until all are ready. Fails if one exits before that.
    pub async fn start_processes(&mut self, plans: Vec<&ProcessPlan>) -> Result<()> {
        let processes = try_join_all(plans.iter().map(async |&plan| {
            let mut process = Process::start(plan.clone(), self.process_ids.clone())?;
            process.wait_until_ready().await.map(|()| process)
        }));
        let processes = tokio::select! {
            processes = processes => processes?,
            never = report_slow_start(&plans) => match never {},
        };
        for process in processes {
            let group = self.groups.entry(process.plan.role).or_default();
            group.tasks.spawn(process.keep_running(group.stop.clone()));
        }
        Ok(())
    }

    /// Returns the ID of each process by name, and marks these IDs as seen.
    pub fn take_process_ids(&mut self) -> BTreeMap<String, u32> {
        self.restarts.borrow_and_update().clone()
    }

    /// Waits until the IDs differ from the last result of [`Self::take_process_ids`].
    pub async fn wait_for_restart(&mut self) {
        self.restarts.changed().await.expect("the supervisor must hold the sender");
    }

    /// Stops one role after the other, so that each still has those that it depends on.
    pub async fn stop_processes(self) {
        for group in self.groups.into_values() {
            group.stop.cancel();
            group.tasks.join_all().await;
        }
    }
}

/// A running child, which is killed when this is dropped.
struct Process {
    plan: ProcessPlan,
    process_ids: watch::Sender<BTreeMap<String, u32>>,
    child: Child,
    start_time: Instant,
    /// The child exits when this closes, however the supervisor ends.
    _stdin: Option<ChildStdin>,
}

impl Process {
    fn start(plan: ProcessPlan, process_ids: watch::Sender<BTreeMap<String, u32>>) -> Result<Self> {
        let log_file = File::options().create(true).append(true).open(&plan.log_path);
        let log_file =
            log_file.with_context(|| format!("cannot open {}", plan.log_path.display()))?;
        let mut child = Command::new(get_executable_path()?)
            .args(&plan.arguments)
            .env_clear()
            .envs(plan.variables.iter().cloned())
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .stderr(log_file)
            // Ctrl-C then reaches only the supervisor, which stops the children in order.
            .process_group(0)
            .kill_on_drop(true)
            .spawn()
            .with_context(|| format!("cannot start {}", plan.name))?;
        let process_id = child.id().expect("a child that was not awaited must have an ID");
        process_ids.send_modify(|ids| _ = ids.insert(plan.name.clone(), process_id));
        Ok(Self {
            plan,
            process_ids,
            _stdin: child.stdin.take(),
            child,
            start_time: Instant::now(),
        })
    }

    async fn wait_until_ready(&mut self) -> Result<()> {
        let stdout = self.child.stdout.take().expect("stdout must be piped");
        if BufReader::new(stdout).lines().next_line().await?.is_some() {
            return Ok(());
        }
        let status = self.child.wait().await?;
        bail!("{} did not start ({status}); {}", self.plan.name, describe_log(&self.plan))
    }

    async fn keep_running(mut self, stop: CancellationToken) {
        while stop.run_until_cancelled(self.restart_after_exit()).await.is_some() {}
        // A child that has been awaited has no ID, so no other process can get these signals.
        if let Some(process_id) = self.child.id().and_then(|id| Pid::from_raw(id as i32)) {
            for signal in [Signal::TERM, Signal::CONT] {
                _ = kill_process(process_id, signal);
            }
        }
        if tokio::time::timeout(STOP_TIMEOUT, self.child.wait()).await.is_err() {
            drop(self.child.kill().await);
        }
    }

    async fn restart_after_exit(&mut self) {
        let status = self.child.wait().await;
        let description = status.as_ref().map_or_else(ToString::to_string, ToString::to_string);
        print_warning(&format!(
            "{} exited ({description}); restarting it. See {}",
            self.plan.name,
            self.plan.log_path.display()
        ));
        let was_stopped = status
            .is_ok_and(|status| status.success() || status.signal() == Some(Signal::KILL.as_raw()));
        if !was_stopped {
            tokio::time::sleep_until(self.start_time + MIN_FAILURE_INTERVAL).await;
        }
        loop {
            match Self::start(self.plan.clone(), self.process_ids.clone()) {
                Ok(process) => return *self = process,
                Err(error) => print_warning(&format!("{error:#}")),
            }
            tokio::time::sleep(MIN_FAILURE_INTERVAL).await;
        }
    }
}

/// Shows the logs of the processes that the others wait for, such as a sequencer that cannot recover.
async fn report_slow_start(plans: &[&ProcessPlan]) -> Infallible {
    loop {
        tokio::time::sleep(SLOW_START_INTERVAL).await;
        for plan in plans.iter().filter(|plan| plan.role != Role::Compute) {
            print_warning(&format!("the cluster is not ready yet; {}", describe_log(plan)));
        }
    }
}

fn describe_log(plan: &ProcessPlan) -> String {
    let log = std::fs::read_to_string(&plan.log_path).unwrap_or_default();
    let lines: Vec<_> = log.lines().collect();
    let last_lines = lines[lines.len().saturating_sub(REPORTED_LOG_LINE_COUNT)..].join("\n");
    format!("{} ends with:\n{last_lines}", plan.log_path.display())
}

/// Prints to stderr, without waiting for its reader.
pub fn print_warning(message: &str) {
    BACKGROUND_STDERR.queue_line(format!("warning: {message}\n").into());
}

/// Returns this program's path. After a rebuild has replaced the file, Linux still has the original.
fn get_executable_path() -> Result<PathBuf> {
    let path = std::env::current_exe().context("cannot find the path of this program")?;
    Ok(if path.exists() { path } else { "/proc/self/exe".into() })
}
