//! The store's settings, and their changes.
//!
//! The maps are persistent, so a copy, a change and the difference between two versions take time that
//! hardly depends on the number of tenants.

use std::collections::BTreeMap;
use std::time::Duration;

use imbl::OrdMap;
use imbl::ordmap::DiffItem;
use logkv_protocol::v1::TenantLimits;
use logkv_protocol::{Tenant, TenantHash, Timestamp, Txid};
use logkv_storage::envelope::FormatVersion;
use serde::{Deserialize, Serialize};

use super::{RetentionClass, TenantChange, TenantState, TxidGap};
use crate::zonal::ZonalUrls;

/// A revocation removes the expired ones among this many that follow it. IDs are random, so about one
/// entry in this many remains after its expiry.
const REVOCATION_SAMPLE_SIZE: usize = 16;

/// The names with one hash, which is almost always one name.
type TenantEntries = Vec<(String, TenantState)>;

/// The settings that every node knows.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct StoreSettings {
    /// How long history stays readable.
    pub retention: Duration,
    /// By tenant name.
    #[serde(deserialize_with = "deserialize_map")]
    pub tenant_limits: OrdMap<String, TenantLimits>,
    /// The ID of each revoked token, and when it expires anyway.
    #[serde(deserialize_with = "deserialize_map")]
    pub revoked_tokens: OrdMap<String, Timestamp>,
    /// The newest format that any process may write. It never decreases.
    pub format_version: FormatVersion,
    /// The sum of the commit clock's forward steps, which is its lead over the [timer](crate::timer) clock.
    pub clock_offset: Duration,
    /// Whether a put has ever had a time to live. Until then no node searches for timers.
    pub has_timers: bool,
    /// An entry is never removed, since it keeps a deleted tenant's data and tokens from its successor.
    #[serde(deserialize_with = "deserialize_map")]
    pub tenants: OrdMap<TenantHash, TenantEntries>,
    /// By retention.
    #[serde(deserialize_with = "deserialize_map")]
    pub retention_classes: OrdMap<Duration, RetentionClass>,
    /// When a tenant was last deleted.
    pub last_deletion_time: Option<Timestamp>,
    /// By `start_txid`: one for each epoch that has taken a write, and those that its lane does not imply.
    #[serde(deserialize_with = "deserialize_map")]
    pub txid_gaps: OrdMap<Txid, TxidGap>,
    /// The URL of each node that must hold no shard, and since when.
    #[serde(default, deserialize_with = "deserialize_map")]
    pub drained_nodes: OrdMap<String, Timestamp>,
    /// The buckets of the fast log, while it is enabled. It needs format 6.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub fast_log: Option<ZonalUrls>,
}

impl StoreSettings {
    /// Returns the settings after `changes`, an unknown prefix of which these already have.
    ///
    /// A deletion and a gap are not idempotent, but show whether they were applied, and so all before them.
    /// Replaying two retentions of one tenant can raise its floor to the present floor of the first.
    pub fn replay_changes(&self, changes: &[(SettingsChange, Timestamp)]) -> Self {
        let applied_index = changes.iter().rposition(|(change, _)| match change {
            SettingsChange::ChangeTenant(name, TenantChange::Delete(txid)) => {
                self.get_tenant_state(Tenant::from_stored_name(name)).deletion_txid >= *txid
            }
            SettingsChange::SkipTxids(gap) => self.txid_gaps.contains_key(&gap.start_txid),
            _ => false,
        });
        let remaining = changes[applied_index.map_or(0, |index| index + 1)..].iter();
        remaining
            .fold(self.clone(), |settings, (change, time)| settings.apply_change(change, *time))
    }

    /// Returns the settings after `change`.
    pub(crate) fn apply_change(&self, change: &SettingsChange, commit_time: Timestamp) -> Self {
        let mut settings = self.clone();
        match change.clone() {
            SettingsChange::SetRetention(retention) => settings.retention = retention,
            SettingsChange::UpgradeFormat(version) => {
                settings.format_version = version.max(self.format_version)
            }
            SettingsChange::SkipTxids(gap) => settings.add_gap(gap),
            SettingsChange::SetNodeDrain { url, is_drained } => apply_entries(
                &mut settings.drained_nodes,
                [(url, is_drained.then_some(commit_time))],
            ),
            SettingsChange::SetFastLog(urls) => settings.fast_log = urls,
            SettingsChange::RecordFirstTimer => settings.has_timers = true,
            SettingsChange::ChangeTenant(name, change) => {
                settings.change_tenant(&name, change, commit_time)
            }
            SettingsChange::AdvanceClassFloors(floors) => settings.advance_class_floors(&floors),
            SettingsChange::SetTenantLimits { tenant, limits } => {
                let limits = Some(limits).filter(|limits| *limits != TenantLimits::default());
                apply_entries(&mut settings.tenant_limits, [(tenant, limits)]);
            }
            SettingsChange::RevokeToken { token_id, expiry_time } => {
                let later = self.revoked_tokens.range(token_id.clone()..);
                let sample = later.chain(&self.revoked_tokens).take(REVOCATION_SAMPLE_SIZE);
                let expired = sample.filter(|(_, expiry_time)| **expiry_time <= commit_time);
                apply_entries(
                    &mut settings.revoked_tokens,
                    expired.map(|(id, _)| (id.clone(), None)),
                );
                settings.revoked_tokens.insert(token_id, expiry_time);
            }
        }
        settings
    }
}

/// A change of the [`StoreSettings`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the fields mirror StoreSettings")]
pub enum SettingsChange {
    SetRetention(Duration),
    SetTenantLimits { tenant: String, limits: TenantLimits },
    RevokeToken { token_id: String, expiry_time: Timestamp },
    UpgradeFormat(FormatVersion),
    RecordFirstTimer,
    ChangeTenant(String, TenantChange),
    AdvanceClassFloors(Vec<(Duration, Txid)>),
    SkipTxids(TxidGap),
    SetNodeDrain { url: String, is_drained: bool },
    SetFastLog(Option<ZonalUrls>),
}

/// `OrdMap` itself allocates the declared length at once, and panics if that is corrupt.
pub(super) fn deserialize_map<'de, D, K, V>(deserializer: D) -> Result<OrdMap<K, V>, D::Error>
where
    D: serde::Deserializer<'de>,
    K: Clone + Ord + Deserialize<'de>,
    V: Clone + Deserialize<'de>,
{
    Ok(BTreeMap::<K, V>::deserialize(deserializer)?.into_iter().collect())
}

/// The difference between two versions of the [`StoreSettings`].
#[derive(Debug, Serialize, Deserialize)]
pub struct SettingsDiff {
    /// The new version, with empty maps.
    other_fields: StoreSettings,
    /// The entries that differ, with `None` for one that was removed.
    pub tenant_limits: Vec<(String, Option<TenantLimits>)>,
    revoked_tokens: Vec<(String, Option<Timestamp>)>,
    /// The tenants that changed; `None` removes one.
    pub tenants: Vec<(TenantHash, Option<TenantEntries>)>,
    /// The retention classes that changed; `None` removes one.
    pub retention_classes: Vec<(Duration, Option<RetentionClass>)>,
    txid_gaps: Vec<(Txid, Option<TxidGap>)>,
    drained_nodes: Vec<(String, Option<Timestamp>)>,
}

impl SettingsDiff {
    /// Returns what turns `previous` into `current`.
    pub fn new(previous: &StoreSettings, current: &StoreSettings) -> Self {
        let mut new = current.clone();
        Self {
            tenant_limits: take_changed_entries(&previous.tenant_limits, &mut new.tenant_limits),
            revoked_tokens: take_changed_entries(&previous.revoked_tokens, &mut new.revoked_tokens),
            tenants: take_changed_entries(&previous.tenants, &mut new.tenants),
            retention_classes: take_changed_entries(
                &previous.retention_classes,
                &mut new.retention_classes,
            ),
            txid_gaps: take_changed_entries(&previous.txid_gaps, &mut new.txid_gaps),
            drained_nodes: take_changed_entries(&previous.drained_nodes, &mut new.drained_nodes),
            other_fields: new,
        }
    }

    /// Returns the version that follows `previous`.
    pub fn apply_to(self, previous: &StoreSettings) -> StoreSettings {
        let StoreSettings {
            mut tenant_limits,
            mut revoked_tokens,
            mut tenants,
            mut retention_classes,
            mut txid_gaps,
            mut drained_nodes,
            ..
        } = previous.clone();
        apply_entries(&mut tenant_limits, self.tenant_limits);
        apply_entries(&mut revoked_tokens, self.revoked_tokens);
        apply_entries(&mut tenants, self.tenants);
        apply_entries(&mut retention_classes, self.retention_classes);
        apply_entries(&mut txid_gaps, self.txid_gaps);
        apply_entries(&mut drained_nodes, self.drained_nodes);
        StoreSettings {
            tenant_limits,
            revoked_tokens,
            tenants,
            retention_classes,
            txid_gaps,
            drained_nodes,
            ..self.other_fields
        }
    }
}

/// Empties `current`, and returns its entries that differ from `previous`.
fn take_changed_entries<K: Clone + Ord, V: Clone + PartialEq>(
    previous: &OrdMap<K, V>,
    current: &mut OrdMap<K, V>,
) -> Vec<(K, Option<V>)> {
    let current = std::mem::take(current);
    let entries = previous.diff(&current).map(|item| match item {
        DiffItem::Add(key, value) | DiffItem::Update { new: (key, value), .. } => {
            (key.clone(), Some(value.clone()))
        }
        DiffItem::Remove(key, _) => (key.clone(), None),
    });
    entries.collect()
}

fn apply_entries<K: Clone + Ord, V: Clone>(
    map: &mut OrdMap<K, V>,
    entries: impl IntoIterator<Item = (K, Option<V>)>,
) {
    for (key, value) in entries {
        match value {
            Some(value) => map.insert(key, value),
            None => map.remove(&key),
        };
    }
}

#[cfg(test)]
mod tests {
    use xxhash_rust::xxh3::xxh3_64;

    use super::*;

    fn create_name(serial: u64) -> String {
        format!("{:016x}", xxh3_64(&serial.to_le_bytes()))
    }

    #[test]
    fn replay_has_the_same_result_after_every_prefix() {
        let change_tenant = |change| SettingsChange::ChangeTenant("acme".into(), change);
        let limits = TenantLimits { writes_per_s: Some(1), ..TenantLimits::default() };
        let changes = [
            SettingsChange::SetTenantLimits { tenant: "acme".into(), limits },
            change_tenant(TenantChange::Delete(Txid(3))),
            change_tenant(TenantChange::RevokeTokens(100)),
            change_tenant(TenantChange::SetRetention(Some(Duration::from_secs(5)))),
            change_tenant(TenantChange::Delete(Txid(5))),
            SettingsChange::SkipTxids(TxidGap {
                start_txid: Txid(5),
                end_txid: Txid(9),
                ..TxidGap::default()
            }),
            SettingsChange::RevokeToken { token_id: "token".into(), expiry_time: Timestamp(9) },
        ]
        .map(|change| (change, Timestamp(1)));
        let apply_prefix = |length| StoreSettings::default().replay_changes(&changes[..length]);
        for length in 0..=changes.len() {
            assert_eq!(apply_prefix(length).replay_changes(&changes), apply_prefix(changes.len()));
        }
    }

    #[test]
    fn small_diffs_reproduce_every_change_and_only_expired_revocations_are_removed() {
        let (mut settings, mut replica) = (StoreSettings::default(), StoreSettings::default());
        for serial in 0..20_000 {
            let writes_per_s = (serial % 7 > 0).then_some(serial);
            let limits = TenantLimits { writes_per_s, ..TenantLimits::default() };
            let (tenant, token_id) = (create_name(serial % 9000), create_name(serial));
            let (time, expiry_time) = (Timestamp(serial), Timestamp(serial + 3000));
            let current = settings
                .apply_change(&SettingsChange::SetTenantLimits { tenant, limits }, time)
                .apply_change(&SettingsChange::RevokeToken { token_id, expiry_time }, time);
            let diff = SettingsDiff::new(&settings, &current);
            assert!(postcard::to_stdvec(&diff).unwrap().len() < 400);
            (settings, replica) = (current, diff.apply_to(&replica));
        }
        assert!(replica.tenant_limits.iter().eq(&settings.tenant_limits));
        assert!(replica.revoked_tokens.iter().eq(&settings.revoked_tokens));
        assert!(
            (17_000..20_000)
                .all(|serial| replica.revoked_tokens.contains_key(&create_name(serial)))
        );
        assert!(replica.revoked_tokens.len() < 3500);
    }
}
