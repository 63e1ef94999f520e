//! Child processes of a test.

use std::fs::File;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};

use rustix::process::{Pid, Signal, kill_process};

use super::wait_for_value;

/// The value of `LOGKV_CLUSTER_SECRETS` in every command.
pub const CLUSTER_SECRET: &str = "cluster-secret-of-the-tests";

/// Returns a command for the binary under test, without the developer's own settings.
pub fn create_command(arguments: &[&str]) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_logkv"));
    command.args(arguments).env_clear().stdin(Stdio::null());
    command.env("LOGKV_CLUSTER_SECRETS", CLUSTER_SECRET);
    command
}

/// Signals a process that the test started, directly or through `logkv up`.
pub fn send_signal(process_id: u32, signal: Signal) {
    kill_process(Pid::from_raw(process_id as i32).unwrap(), signal).unwrap();
}

/// Returns false for a zombie too, because a container may have nothing that reaps orphans.
pub fn is_running(process_id: u32) -> bool {
    let exists =
        rustix::process::test_kill_process(Pid::from_raw(process_id as i32).unwrap()).is_ok();
    let status = std::fs::read_to_string(format!("/proc/{process_id}/status")).unwrap_or_default();
    exists && !(status.contains("(zombie)") && status.contains("Threads:\t1\n"))
}

/// A child whose output goes to a file. Dropping it kills it.
pub struct Process {
    child: Child,
    output_path: PathBuf,
}

impl Process {
    pub fn start(command: &mut Command, output_path: &Path) -> Self {
        std::fs::create_dir_all(output_path.parent().unwrap()).unwrap();
        let output = File::options().create(true).append(true).open(output_path).unwrap();
        let child = command.stdout(output.try_clone().unwrap()).stderr(output).spawn().unwrap();
        Self { child, output_path: output_path.into() }
    }

    pub fn get_id(&self) -> u32 {
        self.child.id()
    }

    pub fn read_output(&self) -> String {
        std::fs::read_to_string(&self.output_path).unwrap()
    }

    pub fn assert_running(&mut self) {
        let status = self.child.try_wait().unwrap();
        assert!(status.is_none(), "the process exited with {status:?}:\n{}", self.read_output());
    }

    /// Returns the address that a role prints when it is ready.
    pub async fn wait_for_address(&mut self) -> String {
        wait_for_value("the process is ready", async || {
            self.assert_running();
            Some(self.read_output().split_once(" is ready at ")?.1.split_once('\n')?.0.to_owned())
        })
        .await
    }

    pub async fn wait_for_exit(&mut self) -> ExitStatus {
        wait_for_value("the process exits", async || self.child.try_wait().unwrap()).await
    }

    pub fn kill_and_wait(&mut self) {
        // Both fail only if the child has been awaited.
        drop(self.child.kill());
        drop(self.child.wait());
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.kill_and_wait();
    }
}
