//! The command line. Each latency includes the start of a process and the parsing of its output.

use std::path::{Path, PathBuf};
use std::process::Stdio;

use anyhow::{Context, Result, bail, ensure};
use logkv_protocol::{json, v1};
use serde::Deserialize;
use tokio::io::AsyncWriteExt;
use tokio::process::Command;

use super::Interface;
use super::json::{append_line_sizes, count_results, encode_adds, encode_transaction};
use crate::cases::{Count, Request};
use crate::cluster::Target;
use crate::dataset::{create_value, format_key};

pub struct Cli {
    binary: PathBuf,
    target: Target,
    /// The standard input of every command.
    input: Vec<u8>,
}

#[derive(Deserialize)]
struct ImportResult {
    put_count: usize,
}

impl Cli {
    /// Prepares for requests of the same operation and size as `request`.
    pub fn new(binary: &Path, target: Target, request: &Request) -> Self {
        let input = match request {
            Request::Add { keys } => encode_adds(keys),
            Request::Put { value_size_bytes, .. }
            | Request::ExpiringPut { value_size_bytes, .. } => {
                create_value(*value_size_bytes).into()
            }
            Request::Transaction { keys, value_size_bytes } => {
                encode_transaction(keys, *value_size_bytes)
            }
            Request::Import { row_count, value_size_bytes } => {
                let create_row =
                    |index| v1::Mutation::put(format_key(index), create_value(*value_size_bytes));
                json::encode_lines((0..*row_count).map(create_row))
            }
            _ => Vec::new(),
        };
        Self { binary: binary.to_owned(), target, input }
    }

    /// Returns the output of the command, which is empty for an absent key.
    async fn run_command(&self, arguments: &str) -> Result<String> {
        let Target { url, token, tenant } = &self.target;
        let mut child = Command::new(&self.binary)
            .args(arguments.split_whitespace().chain(["--json"]))
            .envs([("LOGKV_ENDPOINT", url), ("LOGKV_TOKEN", token), ("LOGKV_TENANT", tenant)])
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .stderr(Stdio::piped())
            .spawn()
            .with_context(|| format!("cannot run --binary {}", self.binary.display()))?;
        child.stdin.take().expect("stdin is piped").write_all(&self.input).await?;
        let output = child.wait_with_output().await?;
        let message = String::from_utf8_lossy(&output.stderr);
        let is_absent = message.contains(r#""code":"not_found""#);
        ensure!(output.status.success() || is_absent, "logkv {arguments} failed: {message}");
        Ok(String::from_utf8(output.stdout)?)
    }
}

fn format_option(name: &str, value: Option<impl std::fmt::Display>) -> String {
    value.map(|value| format!("--{name}={value}")).unwrap_or_default()
}

impl Interface for Cli {
    async fn execute_request(&self, request: &Request) -> Result<Count> {
        let arguments = match request {
            Request::Empty => bail!("no command is empty"),
            Request::Get { key, as_of } => format!("get {key} {}", format_option("as-of", *as_of)),
            Request::BatchGet { keys } => format!("batch-get {}", keys.join(" ")),
            Request::Scan { start_after, end_before, reverse, limit } => format!(
                "scan --start-after={start_after} --end-before={end_before} {} {}",
                if *reverse { "--reverse" } else { "" },
                format_option("limit", *limit)
            ),
            Request::Diff { from } => format!("diff --from={from}"),
            Request::History { key } => format!("history {}", format_option("key", key.as_ref())),
            Request::Watch { after, transaction_count, .. } => {
                format!("watch --limit={transaction_count} {}", format_option("after", *after))
            }
            Request::Export { is_history: false } => "export".to_owned(),
            Request::Export { is_history: true } => "export --history".to_owned(),
            Request::Add { .. } => return count_results(self.run_command("txn").await?.as_bytes()),
            Request::ExpiringPut { key, value_size_bytes, ttl_ms } => {
                self.run_command(&format!("put {key} --ttl={ttl_ms}ms")).await?;
                return Ok(Count::from_rows(1, *value_size_bytes));
            }
            Request::Put { key, value_size_bytes } => {
                self.run_command(&format!("put {key}")).await?;
                return Ok(Count::from_rows(1, *value_size_bytes));
            }
            Request::Transaction { keys, value_size_bytes } => {
                self.run_command("txn").await?;
                return Ok(Count::from_rows(keys.len(), *value_size_bytes));
            }
            Request::Import { value_size_bytes, .. } => {
                let output = self.run_command("import --restart").await?;
                let ImportResult { put_count } = serde_json::from_str(&output)?;
                return Ok(Count::from_rows(put_count, *value_size_bytes));
            }
        };
        let mut sizes = Vec::new();
        append_line_sizes(&self.run_command(&arguments).await?, &mut sizes)?;
        Ok(Count::from_sizes(sizes))
    }
}
