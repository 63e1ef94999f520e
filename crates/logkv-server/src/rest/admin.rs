//! Operator calls and the topology.

use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use http::header::CONTENT_TYPE;
use logkv_protocol::json::{AdminEventPage, TokenPage};
use logkv_protocol::{Error, Result, Timestamp, v1};
use serde::Deserialize;
use serde_json::json;

use super::call::{Call, Headers};
use super::keys::parse_request_id;
use super::query::Query;
use super::response::create_json_response;
use crate::headers::IDEMPOTENCY_KEY;

const MAX_BODY_BYTES: usize = 16 << 10;

/// Unlike [`v1::TenantLimits`], it rejects a misspelled limit, which would mean "unlimited".
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct LimitsBody {
    writes_per_s: Option<u64>,
    reads_per_s: Option<u64>,
    watch_count: Option<u64>,
    storage_bytes: Option<u64>,
}

#[derive(Deserialize)]
#[serde(rename_all = "lowercase")]
enum Scope {
    Read,
    Write,
    Admin,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct TokenBody {
    #[serde(default)]
    tenant: String,
    #[serde(default)]
    all_tenants: bool,
    #[serde(default)]
    label: String,
    scope: Scope,
    #[serde(default, deserialize_with = "deserialize_prefix")]
    prefix: Option<String>,
    ttl_ms: Option<u64>,
}

/// Treats `null` like the empty string, which is refused, and not like an omitted prefix.
fn deserialize_prefix<'a, D: serde::Deserializer<'a>>(
    input: D,
) -> Result<Option<String>, D::Error> {
    Ok(Some(Option::deserialize(input)?.unwrap_or_default()))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct RevocationBody {
    token: Option<String>,
    tenant: Option<String>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct NodeBody {
    url: String,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct RetentionBody {
    retention_ms: u64,
    #[serde(default)]
    destroy_history: bool,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct TenantRetentionBody {
    /// It may be `null`, but not omitted.
    #[serde(deserialize_with = "Option::deserialize")]
    retention_ms: Option<u64>,
    #[serde(default)]
    destroy_history: bool,
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct DeletionBody {
    destroy_history: bool,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct FormatBody {
    format_version: u32,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct FastLogBody {
    bucket_urls: Vec<String>,
}

/// Returns the request ID and the `settings_version` of a change.
fn parse_change_parameters(headers: &Headers, mut query: Query) -> Result<(Bytes, Option<u64>)> {
    let settings_version = query.take_integer("settings_version")?;
    query.reject_unknown()?;
    Ok((parse_request_id(headers)?, settings_version))
}

pub(super) async fn get_status(call: Call) -> Result<Response> {
    call.query.reject_unknown()?;
    Ok(create_json_response(&call.session.get_status(v1::GetStatusRequest {}).await?))
}

pub(super) async fn get_topology(call: Call) -> Result<Response> {
    call.query.reject_unknown()?;
    let v1::Topology { version, node_urls, nodes, routes, .. } = call.session.get_topology()?;
    // A JSON number does not hold 64 bits exactly.
    let convert_route = |v1::Route { first_hash, node_indexes, slow_node_indexes }| {
        json!({
            "first_hash": format!("{first_hash:016x}"),
            "node_indexes": node_indexes,
            "slow_node_indexes": slow_node_indexes,
        })
    };
    let routes: Vec<_> = routes.into_iter().map(convert_route).collect();
    let nodes: Vec<_> =
        nodes.iter().map(|node| json!({"url": node.url, "zone": node.zone})).collect();
    let version = version.to_string();
    Ok(create_json_response(
        &json!({"version": version, "node_urls": node_urls, "nodes": nodes, "routes": routes}),
    ))
}

pub(super) async fn list_tenants(Call { session, mut query, .. }: Call) -> Result<Response> {
    let (limit, cursor) = (query.take_integer("limit")?, query.take_text("cursor"));
    query.reject_unknown()?;
    Ok(create_json_response(&session.list_tenants(v1::ListTenantsRequest { limit, cursor }).await?))
}

pub(super) async fn get_limits(call: Call) -> Result<Response> {
    call.query.reject_unknown()?;
    let request = v1::GetTenantLimitsRequest { tenant: call.tenant };
    Ok(create_json_response(&call.session.get_tenant_limits(request).await?))
}

pub(super) async fn set_limits(call: Call) -> Result<Response> {
    let (request_id, settings_version) = parse_change_parameters(&call.headers, call.query)?;
    let LimitsBody { writes_per_s, reads_per_s, watch_count, storage_bytes } =
        call.payload.read_json(MAX_BODY_BYTES).await?;
    let limits = Some(v1::TenantLimits { writes_per_s, reads_per_s, watch_count, storage_bytes });
    let request = v1::SetTenantLimitsRequest {
        tenant: call.tenant,
        limits,
        request_id,
        settings_version,
        limit_names: Vec::new(),
    };
    call.session.set_tenant_limits(request).await.map(acknowledge_call)
}

pub(super) async fn create_token(call: Call) -> Result<Response> {
    call.query.reject_unknown()?;
    let request_id = parse_request_id(&call.headers)?;
    let TokenBody { tenant, all_tenants, label, scope, prefix, ttl_ms } =
        call.payload.read_json(MAX_BODY_BYTES).await?;
    let scope = match scope {
        Scope::Read => v1::Scope::Read,
        Scope::Write => v1::Scope::Write,
        Scope::Admin => v1::Scope::Admin,
    };
    let request = v1::CreateTokenRequest {
        tenant,
        all_tenants,
        label,
        scope: scope.into(),
        prefix,
        ttl_ms,
        request_id,
    };
    let created = call.session.create_token(request).await?;
    Ok(create_json_response(&json!({
        "token": created.token,
        "token_id": created.token_id,
        "expiry_time": Timestamp(created.expiry_time_us).to_string(),
    })))
}

pub(super) async fn revoke_token(mut call: Call) -> Result<Response> {
    let settings_version = call.query.take_integer("settings_version")?;
    call.query.reject_unknown()?;
    let RevocationBody { token, tenant } = call.payload.read_json(MAX_BODY_BYTES).await?;
    let outcome = match (token, tenant) {
        (Some(token), None) => call.session.revoke_token(v1::RevokeTokenRequest { token }).await,
        (None, Some(tenant)) => {
            let request_id = parse_request_id(&call.headers)?;
            call.session
                .revoke_tenant_tokens(v1::RevokeTenantTokensRequest {
                    tenant,
                    request_id,
                    settings_version,
                })
                .await
        }
        _ => Err(Error::invalid_argument("JSON body needs exactly one of token and tenant")),
    };
    outcome.map(acknowledge_call)
}

pub(super) async fn list_tokens(Call { session, mut query, .. }: Call) -> Result<Response> {
    let [tenant, token_id] = ["tenant", "token_id"]
        .map(|name| Some(query.take_text(name)).filter(|text| !text.is_empty()));
    let (limit, cursor) = (query.take_integer("limit")?, query.take_text("cursor"));
    query.reject_unknown()?;
    let page =
        session.list_tokens(v1::ListTokensRequest { tenant, token_id, limit, cursor }).await?;
    Ok(create_json_response(&TokenPage::from(page)))
}

pub(super) async fn list_admin_events(Call { session, mut query, .. }: Call) -> Result<Response> {
    let (limit, cursor) = (query.take_integer("limit")?, query.take_text("cursor"));
    let request = v1::ListAdminEventsRequest { after: query.take_point("after")?, limit, cursor };
    query.reject_unknown()?;
    Ok(create_json_response(&AdminEventPage::try_from(session.list_admin_events(request).await?)?))
}

/// Unlike `/metrics`, it names tenants, and so needs a token. A tenant's name needs no escaping.
pub(super) async fn get_tenant_metrics(call: Call) -> Result<Response> {
    call.query.reject_unknown()?;
    let tenants = call.session.get_tenant_metrics(v1::GetTenantMetricsRequest {}).await?.tenants;
    let mut text = String::new();
    let suffixes = [
        "reads_per_second",
        "writes_per_second",
        "throttled_per_second",
        "cpu_cores",
        "bytes_per_second",
    ];
    for (index, suffix) in suffixes.into_iter().enumerate() {
        let name = format!("logkv_tenant_{suffix}");
        text += &format!("# TYPE {name} gauge\n");
        for row @ v1::TenantActivity { tenant, .. } in &tenants {
            let rate = [
                row.reads_per_s,
                row.writes_per_s,
                row.throttled_per_s,
                row.cpu_cores,
                row.bytes_per_s,
            ][index];
            text += &format!("{name}{{tenant=\"{tenant}\"}} {rate}\n");
        }
    }
    Ok(([(CONTENT_TYPE, super::METRICS_CONTENT_TYPE)], text).into_response())
}

pub(super) async fn set_retention(call: Call) -> Result<Response> {
    let (request_id, settings_version) = parse_change_parameters(&call.headers, call.query)?;
    let RetentionBody { retention_ms, destroy_history } =
        call.payload.read_json(MAX_BODY_BYTES).await?;
    let request =
        v1::SetRetentionRequest { retention_ms, destroy_history, request_id, settings_version };
    call.session.set_retention(request).await.map(acknowledge_call)
}

pub(super) async fn get_retention(call: Call) -> Result<Response> {
    call.query.reject_unknown()?;
    Ok(create_json_response(&call.session.get_retention(v1::GetRetentionRequest {}).await?))
}

pub(super) async fn get_tenant_retention(call: Call) -> Result<Response> {
    call.query.reject_unknown()?;
    let request = v1::GetTenantRetentionRequest { tenant: call.tenant };
    Ok(create_json_response(&call.session.get_tenant_retention(request).await?))
}

pub(super) async fn set_tenant_retention(call: Call) -> Result<Response> {
    let (request_id, settings_version) = parse_change_parameters(&call.headers, call.query)?;
    let TenantRetentionBody { retention_ms, destroy_history } =
        call.payload.read_json(MAX_BODY_BYTES).await?;
    let request = v1::SetTenantRetentionRequest {
        tenant: call.tenant,
        retention_ms,
        destroy_history,
        request_id,
        settings_version,
    };
    call.session.set_tenant_retention(request).await.map(acknowledge_call)
}

pub(super) async fn delete_tenant(call: Call) -> Result<Response> {
    let (request_id, settings_version) = parse_change_parameters(&call.headers, call.query)?;
    let DeletionBody { destroy_history } = match call.payload.is_empty() {
        true => DeletionBody::default(),
        false => call.payload.read_json(MAX_BODY_BYTES).await?,
    };
    let request = v1::DeleteTenantRequest {
        tenant: call.tenant,
        destroy_history,
        request_id,
        settings_version,
    };
    let v1::DeleteTenantResponse { txid, commit_time_us } =
        call.session.delete_tenant(request).await?;
    let commit_time = Timestamp(commit_time_us).to_string();
    Ok(create_json_response(&json!({"txid": txid, "commit_time": commit_time})))
}

pub(super) async fn upgrade_format(call: Call) -> Result<Response> {
    call.query.reject_unknown()?;
    let FormatBody { format_version } = call.payload.read_json(MAX_BODY_BYTES).await?;
    let request = v1::UpgradeFormatRequest { format_version };
    call.session.upgrade_format(request).await.map(acknowledge_call)
}

pub(super) async fn request_handoff(mut call: Call) -> Result<Response> {
    let epoch = call.query.take_integer("epoch")?;
    call.query.reject_unknown()?;
    call.payload.reject_content().await?;
    // The sender of this header expects a repeat to be safe, which only `epoch` ensures.
    std::sync::Arc::make_mut(&mut call.session).may_be_proxied |=
        call.headers.get_text(&IDEMPOTENCY_KEY)?.is_some();
    Ok(create_json_response(&call.session.request_handoff(v1::HandoffRequest { epoch }).await?))
}

pub(super) async fn drain_node(call: Call) -> Result<Response> {
    set_drain(call, true).await
}

pub(super) async fn undrain_node(call: Call) -> Result<Response> {
    set_drain(call, false).await
}

async fn set_drain(call: Call, is_drained: bool) -> Result<Response> {
    let (request_id, settings_version) = parse_change_parameters(&call.headers, call.query)?;
    let NodeBody { url } = call.payload.read_json(MAX_BODY_BYTES).await?;
    let request = v1::DrainNodeRequest { url, request_id, settings_version };
    Ok(create_json_response(&match is_drained {
        true => call.session.drain_node(request).await?,
        false => call.session.undrain_node(request).await?,
    }))
}

pub(super) async fn enable_fast_log(call: Call) -> Result<Response> {
    let (request_id, settings_version) = parse_change_parameters(&call.headers, call.query)?;
    let FastLogBody { bucket_urls } = call.payload.read_json(MAX_BODY_BYTES).await?;
    let request = v1::EnableFastLogRequest { bucket_urls, request_id, settings_version };
    call.session.enable_fast_log(request).await.map(acknowledge_call)
}

pub(super) async fn disable_fast_log(call: Call) -> Result<Response> {
    let (request_id, settings_version) = parse_change_parameters(&call.headers, call.query)?;
    call.payload.reject_content().await?;
    let request = v1::DisableFastLogRequest { request_id, settings_version };
    call.session.disable_fast_log(request).await.map(acknowledge_call)
}

fn acknowledge_call(_: v1::Acknowledgement) -> Response {
    create_json_response(&json!({}))
}
