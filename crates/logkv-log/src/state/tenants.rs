//! The deletions, retentions and token generations of single tenants.
//!
//! Tenants with almost equal retentions form a *retention class*, which has one floor. So the cost of
//! advancing the floors does not depend on the number of tenants (journal/tenant-lifecycle.md).

use std::time::Duration;

use logkv_protocol::{Error, Tenant, TenantHash, Timestamp, Txid};
use serde::{Deserialize, Serialize};

use super::StoreSettings;

/// A class's retention in seconds has this many significant bits, so it is at most 0.4% too long.
const CLASS_PRECISION_BITS: u32 = 9;

/// What the settings hold of one tenant name.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct TenantState {
    /// The number of deletions.
    pub incarnation: u32,
    /// The txid of the last one.
    pub deletion_txid: Txid,
    /// A token of a lower generation is invalid.
    pub token_generation: u64,
    /// `None` follows the store's.
    pub retention: Option<Duration>,
    /// The floor at the last change of `retention`, so that a longer one brings nothing back.
    min_floor_txid: Txid,
}

impl TenantState {
    /// Returns the refusal of a request for an ended incarnation of `tenant`. Nodes recognize it by its
    /// message, which is therefore part of the protocol.
    pub fn create_deletion_error(tenant: Tenant<'_>) -> Error {
        Error::unavailable(format!("tenant {tenant} was deleted during the request"))
    }
}

/// The tenants whose retentions round up to one duration.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RetentionClass {
    /// Invariant: positive.
    tenant_count: u64,
    /// The end of a segment that is older than that duration. It never decreases.
    pub floor_txid: Txid,
}

/// A change of a [`TenantState`].
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum TenantChange {
    /// Replaces the retention.
    SetRetention(Option<Duration>),
    /// Starts the next incarnation at this txid, which is in the same segment.
    Delete(Txid),
    /// Raises the token generation to this value.
    RevokeTokens(u64),
}

fn get_class_retention(retention: Duration) -> Duration {
    let seconds = retention.as_secs().saturating_add((retention.subsec_nanos() > 0).into());
    let shift = (u64::BITS - seconds.leading_zeros()).saturating_sub(CLASS_PRECISION_BITS);
    Duration::from_secs(seconds.checked_next_multiple_of(1 << shift).unwrap_or(seconds))
}

impl StoreSettings {
    /// Returns the state of the public name of `tenant`.
    pub fn get_tenant_state(&self, tenant: Tenant<'_>) -> TenantState {
        let mut entries = self.tenants.get(&tenant.hash).into_iter().flatten();
        let entry = entries.find(|(name, _)| name == tenant.get_public_name());
        entry.map(|(_, state)| *state).unwrap_or_default()
    }

    /// Returns the floor of a tenant with `state`. The store's floor applies too.
    pub fn get_tenant_floor(&self, state: TenantState) -> Txid {
        let find_class = |retention| self.retention_classes.get(&get_class_retention(retention));
        let class = state.retention.and_then(find_class).copied().unwrap_or_default();
        class.floor_txid.max(state.min_floor_txid).max(state.deletion_txid)
    }

    /// Returns the retention that applies to `tenant`.
    pub fn get_tenant_retention(&self, tenant: Tenant<'_>) -> Duration {
        self.get_tenant_state(tenant).retention.unwrap_or(Duration::MAX).min(self.retention)
    }

    /// Returns whether a tenant with `hash` was ever deleted.
    pub fn has_deletion(&self, hash: TenantHash) -> bool {
        let entries = self.last_deletion_time.and_then(|_| self.tenants.get(&hash));
        entries.into_iter().flatten().any(|(_, state)| state.incarnation > 0)
    }

    /// Returns whether the stored name of `tenant` is that of its name's present incarnation.
    pub fn is_current_tenant(&self, tenant: Tenant<'_>) -> bool {
        self.get_tenant_state(tenant).incarnation == tenant.get_incarnation()
    }

    /// Returns the `storage_bytes` of the stored `tenant`.
    pub fn find_storage_quota(&self, tenant: Tenant<'_>) -> Option<u64> {
        let limits = self.tenant_limits.get(tenant.get_public_name())?;
        limits.storage_bytes.filter(|_| self.is_current_tenant(tenant))
    }

    pub(super) fn change_tenant(&mut self, name: &str, change: TenantChange, time: Timestamp) {
        let tenant = Tenant::from_stored_name(name);
        let old = self.get_tenant_state(tenant);
        let new = match change {
            TenantChange::SetRetention(retention) => {
                TenantState { retention, min_floor_txid: self.get_tenant_floor(old), ..old }
            }
            TenantChange::RevokeTokens(generation) => {
                TenantState { token_generation: generation.max(old.token_generation), ..old }
            }
            TenantChange::Delete(deletion_txid) => {
                self.tenant_limits.remove(name);
                self.last_deletion_time = Some(time);
                TenantState {
                    incarnation: old.incarnation + 1,
                    token_generation: old.token_generation + 1,
                    deletion_txid,
                    ..TenantState::default()
                }
            }
        };
        self.resize_class(new.retention, 1);
        self.resize_class(old.retention, -1);
        let entries = self.tenants.entry(tenant.hash).or_default();
        entries.retain(|(other_name, _)| other_name != name);
        entries.reserve_exact(1);
        entries.push((name.to_owned(), new));
    }

    fn resize_class(&mut self, retention: Option<Duration>, count_change: i64) {
        let Some(retention) = retention.map(get_class_retention) else { return };
        let class = self.retention_classes.entry(retention).or_default();
        class.tenant_count = class.tenant_count.saturating_add_signed(count_change);
        if class.tenant_count == 0 {
            self.retention_classes.remove(&retention);
        }
    }

    pub(super) fn advance_class_floors(&mut self, floors: &[(Duration, Txid)]) {
        for (retention, floor_txid) in floors {
            if let Some(class) = self.retention_classes.get_mut(retention) {
                class.floor_txid = class.floor_txid.max(*floor_txid);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use logkv_protocol::limits::DEFAULT_RETENTION;

    use super::*;
    use crate::state::{SettingsChange, SettingsDiff};

    #[test]
    fn forty_thousand_retentions_have_few_classes_and_small_diffs() {
        let (mut settings, mut replica) = (StoreSettings::default(), StoreSettings::default());
        for index in 0..40_000_u32 {
            let exponent = f64::from(index) / 40_000.0;
            let retention = Duration::from_secs_f64(DEFAULT_RETENTION.as_secs_f64().powf(exponent));
            let excess = get_class_retention(retention).checked_sub(retention).unwrap();
            assert!(excess <= Duration::from_secs(1) + retention / 256, "{retention:?}");
            let deletion = TenantChange::Delete(Txid(u64::from(index) << 20));
            for change in [deletion, TenantChange::SetRetention(Some(retention))] {
                let change = SettingsChange::ChangeTenant(format!("tenant-{index}"), change);
                let current = settings.apply_change(&change, Timestamp(1));
                let diff = SettingsDiff::new(&settings, &current);
                assert!(postcard::to_stdvec(&diff).unwrap().len() < 100);
                (settings, replica) = (current, diff.apply_to(&replica));
            }
        }
        let bytes = postcard::to_stdvec(&settings).unwrap();
        assert!(bytes == postcard::to_stdvec(&replica).unwrap());
        let sizes = (settings.retention_classes.len(), bytes.len());
        assert!(sizes.0 <= 4096 && sizes.1 < 2_000_000, "{sizes:?}");
        let stored_size = logkv_storage::envelope::encode_message_pack(&settings).len();
        assert!(stored_size < 2_200_000, "{stored_size}");
    }

    #[test]
    fn floor_never_decreases_and_a_class_ends_with_its_last_tenant() {
        let (mut settings, retention) = (StoreSettings::default(), Duration::from_secs(5));
        let get_floors = |settings: &StoreSettings| {
            let get_state = |name| settings.get_tenant_state(Tenant::from_stored_name(name));
            ["a", "b", "c"].map(|name| settings.get_tenant_floor(get_state(name)).0)
        };
        for name in ["a", "b"] {
            settings.change_tenant(name, TenantChange::SetRetention(Some(retention)), Timestamp(1));
        }
        settings.advance_class_floors(&[(retention, Txid(7))]);
        settings.change_tenant("a", TenantChange::SetRetention(None), Timestamp(2));
        settings.advance_class_floors(&[(retention, Txid(9)), (retention, Txid(8))]);
        assert_eq!(get_floors(&settings), [7, 9, 0]);
        settings.change_tenant("b", TenantChange::Delete(Txid(12)), Timestamp(3));
        assert_eq!(get_floors(&settings), [7, 12, 0]);
        assert!(settings.retention_classes.is_empty());
        let is_current = |name| settings.is_current_tenant(Tenant::from_stored_name(name));
        assert_eq!(["a", "b", "b.1", "b.2"].map(is_current), [true, false, true, false]);
    }
}
