//! `node`, which needs an admin token.

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use clap::{Args, Subcommand};
use futures::future::join_all;
use indicatif::HumanBytes;
use logkv_protocol::{Error, ErrorCode, v1};
use serde_json::json;

use super::connection::Connection;
use super::output::{escape_text, print_notice};

pub const EXAMPLES: &str = "Examples:
  logkv node drain https://node-1:7480 --wait
  logkv node undrain https://node-1:7480";

const POLL_INTERVAL: Duration = Duration::from_millis(250);
const PROGRESS_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Args)]
pub struct NodeArguments {
    #[command(subcommand)]
    command: NodeCommand,
}

#[derive(Subcommand)]
enum NodeCommand {
    /// Move every shard off nodes, which serve them until the replacements are warm
    Drain {
        /// As `logkv status` lists them. Name all nodes that will be removed, so that no shard moves twice
        #[arg(required = true, value_name = "URL")]
        urls: Vec<String>,
        /// Return only once the nodes hold no shard, and show the bytes left until then
        #[arg(long)]
        wait: bool,
    },
    /// Let drained nodes hold shards again
    Undrain {
        /// As `logkv status` lists them
        #[arg(required = true, value_name = "URL")]
        urls: Vec<String>,
    },
}

pub async fn manage_nodes(connection: &Connection, arguments: NodeArguments) -> Result<()> {
    let (is_drained, should_wait, urls) = match arguments.command {
        NodeCommand::Drain { urls, wait } => (true, wait, urls),
        NodeCommand::Undrain { urls } => (false, false, urls),
    };
    // Concurrent changes commit together, so no shard starts to move to another of these nodes.
    let outcomes = join_all(urls.into_iter().map(async |url| {
        let request = v1::DrainNodeRequest { url, ..Default::default() };
        match is_drained {
            true => connection.client.drain_node(request).await,
            false => connection.client.undrain_node(request).await,
        }
    }));
    let outcomes = outcomes.await;
    let urls: Vec<_> = outcomes.iter().flatten().map(|response| response.url.clone()).collect();
    match outcomes.into_iter().find_map(|outcome| outcome.err()) {
        Some(error) if urls.is_empty() => return Err(error.into()),
        Some(error) => return Err(error).context(format!("changed only {}", urls.join(", "))),
        None => {}
    }
    if should_wait {
        wait_for_drains(connection, &urls).await?;
    }
    let state = match (is_drained, should_wait) {
        (true, true) => "drained",
        (true, false) => "draining",
        (false, _) => "undrained",
    };
    let lines: Vec<_> = urls.iter().map(|url| format!("{} is {state}", escape_text(url))).collect();
    connection.print_result(&json!({"urls": urls, "state": state}), &lines.join("\n"))
}

async fn wait_for_drains(connection: &Connection, urls: &[String]) -> Result<()> {
    let mut next_notice = Instant::now();
    loop {
        tokio::time::sleep(POLL_INTERVAL).await;
        let drains = match connection.client.get_status().await {
            Err(error) if error.get_code() == ErrorCode::Unavailable => {
                if !connection.is_json {
                    print_notice(&format!("retrying the status: {error}"));
                }
                continue;
            }
            status => status.context("the drain continues, but its status is unreadable")?.drains,
        };
        let mut lines = Vec::new();
        for url in urls {
            let drain = drains.iter().find(|drain| drain.url == *url).ok_or_else(|| {
                Error::new(ErrorCode::ConditionFailed, format!("another call has undrained {url}"))
            })?;
            lines.extend((!drain.is_complete).then(|| format!("{url}: {}", describe_drain(drain))));
        }
        if lines.is_empty() {
            return Ok(());
        }
        if Instant::now() >= next_notice && !connection.is_json {
            next_notice = Instant::now() + PROGRESS_INTERVAL;
            lines.iter().for_each(|line| print_notice(line));
        }
    }
}

pub fn describe_drain(drain: &v1::NodeDrain) -> String {
    let progress =
        format!("{} left in {} shards", HumanBytes(drain.remaining_bytes), drain.shard_count);
    match &drain.obstacle {
        _ if drain.is_complete => "complete".into(),
        Some(obstacle) => format!("{progress}; blocked: {obstacle}"),
        None if drain.shard_count == 0 => "waiting for the sequencer".into(),
        None => progress,
    }
}
