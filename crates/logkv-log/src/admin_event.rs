//! The events of the admin history (journal/admin-history.md).
//!
//! The sequencer writes each as a transaction of a system tenant, in the segment of its change. No key of
//! that tenant is deleted, so no retention removes an event. One is overwritten only to erase a token's texts.

use std::time::Duration;

use logkv_protocol::{Tenant, Timestamp, Txid, v1};
use prost::Message;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::format::Epoch;
use crate::record::TransactionView;
use crate::state::{SettingsChange, StoreSettings, TenantChange};

/// Holds each event under the key of its time and under that of its txid.
pub const ADMIN_HISTORY_TENANT: &str = "_admin";
/// The prefix of [`create_time_key`].
pub const TIME_KEY_PREFIX: &str = "time/";
/// The prefix of [`create_txid_key`].
pub const TXID_KEY_PREFIX: &str = "txid/";
/// The tenant of a token that reads every tenant, or that is an operator's.
pub const ALL_TENANTS: &str = "*";
const CREATE_TOKEN_ACTION: &str = "create_token";
const DELETE_TENANT_ACTION: &str = "delete_tenant";

/// Returns the key of the event with `time`. No two events have the same.
pub fn create_time_key(time: Timestamp) -> String {
    format!("{TIME_KEY_PREFIX}{:020}", time.0)
}

/// Returns the key of the event with `txid`.
pub fn create_txid_key(txid: Txid) -> String {
    format!("{TXID_KEY_PREFIX}{:020}", txid.0)
}

/// Returns the event that `transaction` adds to the admin history. An erasure has only one kind of key.
pub fn find_event(transaction: TransactionView<'_>) -> Option<v1::AdminEvent> {
    let is_event = transaction.get_tenant_name() == ADMIN_HISTORY_TENANT.as_bytes();
    let mut changes = is_event.then(|| transaction.iterate_changes())?;
    let (first, second) = (changes.next()?, changes.next()?);
    // Only the two keys of one event have the same value.
    v1::AdminEvent::decode(first.value.filter(|_| first.value == second.value)?).ok()
}

/// Returns whether `event` belongs to the transaction before it, as that of a token's creation or a deletion does.
pub fn follows_own_write(event: &v1::AdminEvent) -> bool {
    [CREATE_TOKEN_ACTION, DELETE_TENANT_ACTION].contains(&event.action.as_str())
}

/// Returns the tenant and the ID of the token that `event` creates, if that is for one tenant.
pub fn find_tenant_token(event: &v1::AdminEvent) -> Option<(&str, &str)> {
    let tenant = event.tenant.as_deref().filter(|tenant| *tenant != ALL_TENANTS)?;
    Some((tenant, event.target.as_deref()?)).filter(|_| event.action == CREATE_TOKEN_ACTION)
}

/// Gives the `event` of a token's creation the label and the prefix of `token`, or null without one.
pub fn set_token_texts(event: &mut v1::AdminEvent, token: Option<&v1::TokenSummary>) {
    if let Ok(mut new @ Value::Object(_)) = serde_json::from_str(&event.new_json) {
        new["label"] = json!(token.map(|token| &token.label));
        new["prefix"] = json!(token.map(|token| &token.prefix));
        event.new_json = new.to_string();
    }
}

/// Returns whether the `event` of a token's creation has a label or a prefix.
pub fn has_token_texts(event: &v1::AdminEvent) -> bool {
    let new: Value = serde_json::from_str(&event.new_json).unwrap_or_default();
    !new["label"].is_null() || !new["prefix"].is_null()
}

/// Returns whether `event` is that of `change`, or of an equal change.
pub fn describes_change(event: &v1::AdminEvent, change: &SettingsChange) -> bool {
    // Only `old_json` depends on the settings.
    AdminChange::from_settings_change(change, &StoreSettings::default()).is_some_and(|own| {
        (&own.action, &own.tenant, &own.target, &own.new_json)
            == (&event.action, &event.tenant, &event.target, &event.new_json)
    })
}

/// The token that makes a change.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Operator {
    /// As in a transaction.
    pub writer: String,
    /// Empty for the cluster's admin token.
    pub label: String,
}

/// What an operator has changed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AdminChange {
    action: String,
    tenant: Option<String>,
    target: Option<String>,
    old_json: String,
    new_json: String,
}

impl AdminChange {
    /// Describes a change of the store from `old` to `new`.
    fn new(action: &str, [old, new]: [Value; 2]) -> Self {
        let (old_json, new_json) = (old.to_string(), new.to_string());
        Self { action: action.into(), tenant: None, target: None, old_json, new_json }
    }

    /// Names the tenant that has changed.
    fn with_tenant(self, tenant: &str) -> Self {
        Self { tenant: Some(tenant.into()), ..self }
    }

    /// Names the token or the node that has changed.
    fn with_target(self, target: &str) -> Self {
        Self { target: Some(target.into()), ..self }
    }

    /// Describes the creation of `token`. An event is never erased, so it lacks a tenant's label and prefix.
    pub fn from_token_creation(token: &v1::TokenSummary) -> Self {
        let is_permanent = token.tenant == ALL_TENANTS;
        let new = json!({
            "scope": token.scope().get_name(),
            "prefix": is_permanent.then_some(&token.prefix),
            "label": is_permanent.then_some(&token.label),
            "expiry_time": Timestamp(token.expiry_time_us).to_string(),
        });
        Self::new(CREATE_TOKEN_ACTION, [Value::Null, new])
            .with_tenant(&token.tenant)
            .with_target(&token.token_id)
    }

    /// Describes the request to end `epoch`.
    pub fn from_handoff(epoch: Epoch) -> Self {
        Self::new("handoff", [epoch.0, epoch.0 + 1].map(|epoch| json!({"epoch": epoch})))
    }

    /// Describes `change`, which directly follows `settings`. Returns `None` for a repeated revocation, and
    /// for a change that no operator makes.
    pub fn from_settings_change(change: &SettingsChange, settings: &StoreSettings) -> Option<Self> {
        Some(match change {
            SettingsChange::SetRetention(retention) => Self::new(
                "set_retention",
                [settings.retention, *retention].map(Some).map(describe_retention),
            ),
            SettingsChange::SetTenantLimits { tenant, limits } => {
                let values = [get_limits(settings, tenant), *limits].map(|limits| json!(limits));
                Self::new("set_tenant_limits", values).with_tenant(tenant)
            }
            SettingsChange::RevokeToken { token_id, .. } => {
                if settings.revoked_tokens.contains_key(token_id) {
                    return None;
                }
                let values = [false, true].map(|is_revoked| json!({"is_revoked": is_revoked}));
                Self::new("revoke_token", values).with_target(token_id)
            }
            SettingsChange::UpgradeFormat(version) => Self::new(
                "upgrade_format",
                [settings.format_version, *version].map(|each| json!({"format_version": each.0})),
            ),
            SettingsChange::ChangeTenant(tenant, change) => {
                describe_tenant_change(tenant, change, settings).with_tenant(tenant)
            }
            SettingsChange::SetNodeDrain { url, is_drained } => {
                let values = [settings.drained_nodes.contains_key(url), *is_drained];
                let action = if *is_drained { "drain_node" } else { "undrain_node" };
                Self::new(action, values.map(|each| json!({"is_drained": each}))).with_target(url)
            }
            SettingsChange::SetFastLog(urls) => Self::new(
                if urls.is_some() { "enable_fast_log" } else { "disable_fast_log" },
                [&settings.fast_log, urls].map(|urls| json!({"bucket_urls": urls})),
            ),
            SettingsChange::RecordFirstTimer
            | SettingsChange::AdvanceClassFloors(_)
            | SettingsChange::SkipTxids(_) => return None,
        })
    }

    /// Returns the puts of the event's transaction.
    pub fn create_puts(self, operator: Operator, txid: Txid, time: Timestamp) -> [v1::Mutation; 2] {
        let Self { action, tenant, target, old_json, new_json } = self;
        let event = v1::AdminEvent {
            txid: txid.0,
            time_us: time.0,
            writer: operator.writer,
            writer_label: operator.label,
            action,
            tenant,
            target,
            old_json,
            new_json,
        };
        [create_time_key(time), create_txid_key(txid)]
            .map(|key| v1::Mutation::put(key, event.encode_to_vec()))
    }
}

fn describe_tenant_change(
    tenant: &str,
    change: &TenantChange,
    settings: &StoreSettings,
) -> AdminChange {
    let old_retention = settings.get_tenant_state(Tenant::from_stored_name(tenant)).retention;
    match change {
        TenantChange::SetRetention(retention) => AdminChange::new(
            "set_tenant_retention",
            [old_retention, *retention].map(describe_retention),
        ),
        TenantChange::RevokeTokens(_) => {
            AdminChange::new("revoke_tenant_tokens", [Value::Null, Value::Null])
        }
        TenantChange::Delete(_) => {
            let mut old = describe_retention(old_retention);
            old["limits"] = json!(get_limits(settings, tenant));
            AdminChange::new(DELETE_TENANT_ACTION, [old, Value::Null])
        }
    }
}

fn describe_retention(retention: Option<Duration>) -> Value {
    json!({"retention_ms": retention.map(|duration| duration.as_millis() as u64)})
}

fn get_limits(settings: &StoreSettings, tenant: &str) -> v1::TenantLimits {
    settings.tenant_limits.get(tenant).copied().unwrap_or_default()
}
