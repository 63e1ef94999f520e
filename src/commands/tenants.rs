//! `tenant retention` and `tenant delete`. Both destroy data, so neither takes its tenant from a variable.

use std::time::Duration;

use anyhow::Result;
use clap::Args;
use logkv_protocol::{RequestId, Timestamp, parse_duration, v1};
use serde_json::json;

use super::admin::{convert_error_after_change, convert_to_milliseconds, format_retention};
use super::connection::Connection;

#[derive(Args)]
pub struct TenantRetentionArguments {
    /// The tenant
    name: String,
    /// The new retention, at most the store's, such as 7d [default: show the current one]
    #[arg(value_parser = parse_duration)]
    duration: Option<Duration>,
    /// Follow the store's retention from now on
    #[arg(long, conflicts_with_all = ["duration", "destroy_history"])]
    reset: bool,
    /// Allow a shorter retention, after which the tenant's older history can never be read
    #[arg(long, requires = "duration")]
    destroy_history: bool,
}

pub async fn manage_tenant_retention(
    connection: &Connection,
    TenantRetentionArguments { name, duration, reset, destroy_history }: TenantRetentionArguments,
) -> Result<()> {
    let retention = if duration.is_some() || reset {
        let (tenant, retention_ms) = (name.clone(), duration.map(convert_to_milliseconds));
        let request = v1::SetTenantRetentionRequest {
            tenant,
            retention_ms,
            destroy_history,
            ..Default::default()
        };
        connection.client.set_tenant_retention(request).await?;
        connection.client.get_tenant_retention(name).await.map_err(convert_error_after_change)?
    } else {
        connection.client.get_tenant_retention(name).await?
    };
    connection.print_result(&retention, &format_retention(retention.retention_ms))
}

#[derive(Args)]
pub struct TenantDeletionArguments {
    /// The tenant
    name: String,
    /// Confirm that its keys and history can never be read again
    #[arg(long)]
    destroy_history: bool,
    /// Repeat a deletion whose outcome is unknown, without deleting the name's next tenant
    #[arg(long, value_name = "UUID")]
    request_id: Option<RequestId>,
}

pub async fn delete_tenant(
    connection: &Connection,
    TenantDeletionArguments { name, destroy_history, request_id }: TenantDeletionArguments,
) -> Result<()> {
    let request_id = request_id.map(RequestId::to_bytes).unwrap_or_default();
    let request = v1::DeleteTenantRequest {
        tenant: name.clone(),
        destroy_history,
        request_id,
        ..Default::default()
    };
    let v1::DeleteTenantResponse { txid, commit_time_us } =
        connection.client.delete_tenant(request).await?;
    let result = json!({"txid": txid, "commit_time": Timestamp(commit_time_us).to_string()});
    connection.print_result(&result, &format!("deleted tenant {name} at txid {txid}"))
}
