//! The tenants' usage.

use axum::response::Response;
use logkv_protocol::json::UsagePage;
use logkv_protocol::{Result, v1};

use super::call::Call;
use super::query::restore_offset_sign;
use super::response::create_json_response;

pub(super) async fn get_usage(call: Call) -> Result<Response> {
    read_page(None, call).await
}

pub(super) async fn get_tenant_usage(call: Call) -> Result<Response> {
    read_page(Some(call.tenant.clone()), call).await
}

async fn read_page(
    tenant: Option<String>,
    Call { session, mut query, .. }: Call,
) -> Result<Response> {
    let [from_time, to_time] =
        ["from_time", "to_time"].map(|name| restore_offset_sign(query.take_text(name)));
    let (limit, cursor) = (query.take_integer("limit")?, query.take_text("cursor"));
    query.reject_unknown()?;
    let request = v1::GetUsageRequest { tenant, from_time, to_time, limit, cursor };
    Ok(create_json_response(&UsagePage::from(session.get_usage(request).await?)))
}
