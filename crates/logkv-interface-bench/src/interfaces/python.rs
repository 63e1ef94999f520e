//! The Python client. `clients/python/benchmark.py` reads a run, times it and prints the timing.

use std::path::Path;
use std::process::Stdio;

use anyhow::{Context, Result, ensure};
use serde_json::json;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::process::Command;

use super::PAGE_ROWS;
use crate::cluster::Target;
use crate::measurement::{Run, Timing};

const SCRIPT_PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../clients/python/benchmark.py");

/// Returns when the script has connected, with the future of its timing.
pub async fn start_process(
    interpreter: &Path,
    target: Target,
    run: &Run,
) -> Result<impl Future<Output = Result<Timing>> + use<>> {
    let mut command = Command::new(interpreter);
    let child = command.arg(SCRIPT_PATH).stdin(Stdio::piped()).stdout(Stdio::piped()).spawn();
    let mut child = child.with_context(|| format!("cannot run {}", interpreter.display()))?;
    let input = serde_json::to_vec(&json!({"target": target, "run": run, "page_rows": PAGE_ROWS}))?;
    child.stdin.take().expect("stdin is piped").write_all(&input).await?;
    let mut lines = BufReader::new(child.stdout.take().expect("stdout is piped")).lines();
    ensure!(lines.next_line().await?.is_some(), "{SCRIPT_PATH} did not connect");
    Ok(async move {
        let line = lines.next_line().await?;
        child.wait().await?;
        Ok(serde_json::from_str(&line.with_context(|| format!("{SCRIPT_PATH} failed"))?)?)
    })
}
