//! An operator's change of a setting, before the sequencer has judged it.

use std::time::Duration;

use logkv_protocol::v1::TenantLimits;
use logkv_protocol::{Error, Result, Tenant, Timestamp};
use logkv_storage::envelope::FormatVersion;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::state::{Setting, SettingsChange, StoreSettings, TenantChange};
use crate::zonal::ZonalUrls;

/// A change whose effect depends on its order among other changes, so that it needs a request ID.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the fields mirror those of the public requests")]
pub enum SettingsRequest {
    SetRetention { retention: Duration, destroy_history: bool },
    SetTenantRetention { tenant: String, retention: Option<Duration>, destroy_history: bool },
    SetTenantLimits { tenant: String, update: LimitsUpdate },
    RevokeTenantTokens { tenant: String },
    SetNodeDrain { url: String, is_drained: bool },
    SetFastLog(Option<ZonalUrls>),
}

/// The point since which a setting must not have changed, nor its tenant been deleted.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Precondition {
    /// The `settings_version` that the caller has read.
    Version(Timestamp),
    /// From a node of release 0.5, for a call with only a request ID. It never holds.
    RequestTime {
        /// Unused.
        send_time: Timestamp,
    },
    /// Likewise, for a call with neither.
    NeverChanged,
}

impl Precondition {
    /// For a call without a version, which only gets the outcome of an earlier attempt. It holds in no release.
    pub const ABSENT: Self = Self::Version(Timestamp(u64::MAX));
}

/// Not an `Option`, since MessagePack encodes `Some(None)` as `None`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Limit {
    /// There is no limit.
    Unlimited,
    /// The maximum, inclusive.
    AtMost(u64),
}

/// The new value of each of a tenant's limits, or `None` for one that keeps its value.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the fields mirror TenantLimits")]
pub struct LimitsUpdate {
    pub writes_per_s: Option<Limit>,
    pub reads_per_s: Option<Limit>,
    pub watch_count: Option<Limit>,
    pub storage_bytes: Option<Limit>,
}

impl LimitsUpdate {
    fn apply_to(self, limits: TenantLimits) -> TenantLimits {
        let update_limit = |update, current| match update {
            None => current,
            Some(Limit::Unlimited) => None,
            Some(Limit::AtMost(value)) => Some(value),
        };
        TenantLimits {
            writes_per_s: update_limit(self.writes_per_s, limits.writes_per_s),
            reads_per_s: update_limit(self.reads_per_s, limits.reads_per_s),
            watch_count: update_limit(self.watch_count, limits.watch_count),
            storage_bytes: update_limit(self.storage_bytes, limits.storage_bytes),
        }
    }
}

/// Fails if `retention` is shorter than `current` without `destroy_history`. `history` names what it destroys.
fn check_shortening(
    (current, retention): (Duration, Duration),
    destroy_history: bool,
    history: &str,
) -> Result<()> {
    if retention < current && !destroy_history {
        return Err(Error::invalid_argument(format!(
            "retention {retention:?} is shorter than the current {current:?}, and would \
             permanently delete {history}; confirm with destroy_history (--destroy-history)"
        )));
    }
    Ok(())
}

/// Fails unless the store's format has the fast log.
pub fn require_fast_log_format(settings: &StoreSettings) -> Result<()> {
    if settings.format_version < FormatVersion::V6 {
        return Err(Error::invalid_argument(format!(
            "the store has format {}, and the fast log needs 6; run `logkv upgrade-format 6` first",
            settings.format_version
        )));
    }
    Ok(())
}

fn get_limits(settings: &StoreSettings, tenant: &str) -> TenantLimits {
    settings.tenant_limits.get(tenant).copied().unwrap_or_default()
}

impl SettingsRequest {
    pub fn get_setting(&self) -> Setting {
        match self {
            Self::SetRetention { .. } => Setting::Retention,
            Self::SetTenantRetention { tenant, .. } => Setting::TenantRetention(tenant.clone()),
            Self::SetTenantLimits { tenant, .. } => Setting::TenantLimits(tenant.clone()),
            Self::RevokeTenantTokens { tenant } => Setting::TenantTokens(tenant.clone()),
            Self::SetNodeDrain { url, .. } => Setting::NodeDrain(url.clone()),
            Self::SetFastLog(_) => Setting::FastLog,
        }
    }

    /// Returns a hash that is equal for every attempt. It is part of the stored format.
    pub fn compute_content_hash(&self) -> u64 {
        xxh3_64(&postcard::to_stdvec(self).expect("encoding into memory cannot fail"))
    }

    /// Returns the record that makes the change directly after `settings`, at about `time`.
    pub fn create_change(
        &self,
        settings: &StoreSettings,
        time: Timestamp,
    ) -> Result<SettingsChange> {
        Ok(match self.clone() {
            Self::SetRetention { retention, destroy_history } => {
                let change = (settings.retention, retention);
                check_shortening(change, destroy_history, "all tenants' older history")?;
                SettingsChange::SetRetention(retention)
            }
            Self::SetTenantRetention { tenant, retention, destroy_history } => {
                if let Some(retention) = retention {
                    if retention > settings.retention {
                        return Err(Error::invalid_argument(format!(
                            "retention is {retention:?}; expected at most the store's, {:?}",
                            settings.retention
                        )));
                    }
                    let current = settings.get_tenant_retention(Tenant::from_stored_name(&tenant));
                    let history = format!("the older history of tenant {tenant}");
                    check_shortening((current, retention), destroy_history, &history)?;
                }
                SettingsChange::ChangeTenant(tenant, TenantChange::SetRetention(retention))
            }
            Self::SetTenantLimits { tenant, update } => {
                let limits = update.apply_to(get_limits(settings, &tenant));
                SettingsChange::SetTenantLimits { tenant, limits }
            }
            Self::SetNodeDrain { url, is_drained } => {
                SettingsChange::SetNodeDrain { url, is_drained }
            }
            Self::SetFastLog(urls) => {
                require_fast_log_format(settings)?;
                SettingsChange::SetFastLog(urls)
            }
            Self::RevokeTenantTokens { tenant } => {
                let state = settings.get_tenant_state(Tenant::from_stored_name(&tenant));
                // A count could equal the generation of a token that the original of a copy has issued.
                let change = TenantChange::RevokeTokens(time.0.max(state.token_generation + 1));
                SettingsChange::ChangeTenant(tenant, change)
            }
        })
    }
}
