//! Runs commands as a user would: beside a default `logkv up`, without endpoint, token or tenant.

use std::io::{Read, Write};
use std::ops::{Deref, DerefMut, Range};
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use serde_json::Value;
use tempfile::TempDir;

use crate::support::{self, Cluster, TIMEOUT};

pub struct Cli {
    pub cluster: Cluster,
    /// The commands' working directory, in which `logkv-data` links to the cluster's directory.
    directory: TempDir,
}

impl Cli {
    pub async fn start() -> Self {
        Self::start_with(&[]).await
    }

    pub async fn start_with(up_options: &[&str]) -> Self {
        let cluster = Cluster::start(up_options).await;
        let directory = TempDir::new_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
        std::os::unix::fs::symlink(cluster.get_path(""), directory.path().join("logkv-data"))
            .unwrap();
        Self { cluster, directory }
    }

    pub fn get_node_urls(&self) -> Vec<String> {
        self.cluster.read_description().compute_nodes.into_iter().map(|node| node.url).collect()
    }

    pub fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    pub fn write_file(&self, name: &str, content: impl AsRef<[u8]>) {
        std::fs::write(self.get_path(name), content).unwrap();
    }

    pub fn read_file(&self, name: &str) -> String {
        std::fs::read_to_string(self.get_path(name)).unwrap()
    }

    /// `arguments` is split as a shell splits it. All three standard streams are pipes.
    pub fn create_command(&self, arguments: &str) -> Command {
        let mut command = support::create_command(&[]);
        command.args(shlex::split(arguments).unwrap()).current_dir(&self.directory);
        command.env("LOGKV_STATE_DIR", self.get_path("state"));
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
        command
    }

    pub fn spawn(&self, arguments: &str) -> RunningCommand {
        RunningCommand::start(&mut self.create_command(arguments))
    }

    pub fn run(&self, arguments: &str) -> Outcome {
        self.spawn(arguments).wait_for_exit()
    }

    pub fn run_with_input(&self, arguments: &str, input: impl AsRef<[u8]>) -> Outcome {
        let mut command = self.spawn(arguments);
        let (mut stdin, input) = (command.stdin.take().unwrap(), input.as_ref().to_vec());
        // The write fails if the command rejects its input before the end.
        std::thread::spawn(move || stdin.write_all(&input).ok());
        command.wait_for_exit()
    }

    /// Returns the standard output of a command that must succeed.
    #[track_caller]
    pub fn read_text(&self, arguments: &str) -> String {
        self.run(arguments).expect_success().to_owned()
    }

    /// Returns the txid of a write that must succeed.
    #[track_caller]
    pub fn commit_write(&self, arguments: &str) -> u64 {
        self.read_text(arguments).strip_prefix("txid ").unwrap().trim_end().parse().unwrap()
    }

    #[track_caller]
    pub fn import_rows(&self, rows: impl AsRef<[u8]>) -> Value {
        self.run_with_input("import --json", rows).parse_json()
    }

    pub fn count_keys(&self) -> usize {
        self.read_text("scan --keys-only").lines().count()
    }
}

/// A child process. Dropping it kills it.
pub struct RunningCommand(Child);

impl RunningCommand {
    pub fn start(command: &mut Command) -> Self {
        Self(command.spawn().unwrap())
    }

    /// Ends the standard input, and collects the output.
    pub fn wait_for_exit(mut self) -> Outcome {
        fn read_pipe(pipe: Option<impl Read>) -> Vec<u8> {
            let mut bytes = Vec::new();
            pipe.map(|mut pipe| pipe.read_to_end(&mut bytes).unwrap());
            bytes
        }
        drop(self.stdin.take());
        let (stdout, stderr) = (self.stdout.take(), self.stderr.take());
        let stdout = std::thread::spawn(|| read_pipe(stdout));
        let stderr = std::thread::spawn(|| read_pipe(stderr));
        let deadline = Instant::now() + TIMEOUT;
        while self.try_wait().unwrap().is_none() {
            assert!(Instant::now() < deadline, "the command did not exit within {TIMEOUT:?}");
            std::thread::sleep(Duration::from_millis(2));
        }
        Outcome {
            exit_code: self.wait().unwrap().code(),
            stdout: stdout.join().unwrap(),
            stderr: String::from_utf8(stderr.join().unwrap()).unwrap(),
        }
    }

    /// Ends the command with SIGKILL, and checks that it was still running.
    pub fn interrupt_process(mut self) {
        self.kill().unwrap();
        assert_eq!(self.wait_for_exit().exit_code, None);
    }
}

impl Deref for RunningCommand {
    type Target = Child;

    fn deref(&self) -> &Child {
        &self.0
    }
}

impl DerefMut for RunningCommand {
    fn deref_mut(&mut self) -> &mut Child {
        &mut self.0
    }
}

impl Drop for RunningCommand {
    fn drop(&mut self) {
        self.kill().and_then(|()| self.wait()).ok();
    }
}

pub struct Outcome {
    /// `None` after a signal.
    pub exit_code: Option<i32>,
    pub stdout: Vec<u8>,
    pub stderr: String,
}

impl Outcome {
    /// Returns the standard output.
    #[track_caller]
    pub fn expect_success(&self) -> &str {
        assert_eq!(self.exit_code, Some(0), "{}", self.stderr);
        str::from_utf8(&self.stdout).unwrap()
    }

    #[track_caller]
    pub fn expect_failure(&self, exit_code: i32, message_part: &str) {
        assert_eq!(self.exit_code, Some(exit_code), "{}", self.stderr);
        assert!(self.stderr.contains(message_part), "{message_part:?} is not in {:?}", self.stderr);
    }

    #[track_caller]
    pub fn parse_json(&self) -> Value {
        serde_json::from_str(self.expect_success()).unwrap()
    }

    #[track_caller]
    pub fn parse_json_lines(&self) -> Vec<Value> {
        self.expect_success().lines().map(|line| serde_json::from_str(line).unwrap()).collect()
    }
}

/// Returns JSON Lines for `import`, with a value that is `value_prefix` and the index.
pub fn create_rows(indexes: Range<usize>, value_prefix: &str) -> String {
    indexes
        .map(|i| format!("{{\"key\":\"row/{i:07}\",\"value\":\"{value_prefix}{i}\"}}\n"))
        .collect()
}

/// Returns what `scan` prints for [`create_rows`].
pub fn format_rows(indexes: Range<usize>, value_prefix: &str) -> String {
    indexes.map(|index| format!("row/{index:07}\t{value_prefix}{index}\n")).collect()
}
