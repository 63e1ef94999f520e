//! `upgrade-format`, which needs an admin token.

use anyhow::Result;
use clap::Args;
use logkv_protocol::v1::UpgradeFormatRequest;
use serde_json::json;

use super::connection::Connection;

#[derive(Args)]
pub struct UpgradeFormatArguments {
    /// The format version to enable, which cannot be undone; `logkv status` shows the current one
    #[arg(value_name = "VERSION")]
    format_version: u32,
}

pub async fn upgrade_format(
    connection: &Connection,
    arguments: UpgradeFormatArguments,
) -> Result<()> {
    let UpgradeFormatArguments { format_version } = arguments;
    connection.client.upgrade_format(UpgradeFormatRequest { format_version }).await?;
    let format_version = connection.client.get_status().await?.format_version;
    let text = format!("the store has format version {format_version}");
    connection.print_result(&json!({"format_version": format_version}), &text)
}
