//! When each setting was last changed, which orders the requests that change it (journal/settings-requests.md).
//!
//! It is rebuilt from the control records, so it needs nothing that a format lacks.

use std::collections::{BTreeMap, VecDeque};
use std::fmt;

use logkv_protocol::Timestamp;
use logkv_protocol::limits::MAX_REQUEST_ID_AGE;

use super::{SettingsChange, TenantChange};

/// A part of the settings whose changes do not commute.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Setting {
    Retention,
    TenantRetention(String),
    TenantLimits(String),
    TenantTokens(String),
    TenantIncarnation(String),
}

impl Setting {
    /// Returns the setting that `change` replaces, if it has an order.
    pub fn from_change(change: &SettingsChange) -> Option<Self> {
        match change {
            SettingsChange::SetRetention(_) => Some(Self::Retention),
            SettingsChange::SetTenantLimits { tenant, .. } => {
                Some(Self::TenantLimits(tenant.clone()))
            }
            SettingsChange::ChangeTenant(tenant, change) => Some(match change {
                TenantChange::SetRetention(_) => Self::TenantRetention(tenant.clone()),
                TenantChange::RevokeTokens(_) => Self::TenantTokens(tenant.clone()),
                TenantChange::Delete(_) => Self::TenantIncarnation(tenant.clone()),
            }),
            _ => None,
        }
    }

    /// Returns the other settings that a change of this one is judged against.
    pub fn list_dependencies(&self) -> Vec<Self> {
        match self {
            Self::Retention | Self::TenantIncarnation(_) => Vec::new(),
            Self::TenantRetention(tenant) => {
                vec![Self::TenantIncarnation(tenant.clone()), Self::Retention]
            }
            Self::TenantLimits(tenant) | Self::TenantTokens(tenant) => {
                vec![Self::TenantIncarnation(tenant.clone())]
            }
        }
    }
}

impl fmt::Display for Setting {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (name, tenant) = match self {
            Self::Retention => return formatter.write_str("the store's retention"),
            Self::TenantRetention(tenant) => ("retention", tenant),
            Self::TenantLimits(tenant) => ("limits", tenant),
            Self::TenantTokens(tenant) => ("token generation", tenant),
            Self::TenantIncarnation(tenant) => ("incarnation", tenant),
        };
        write!(formatter, "the {name} of tenant {tenant}")
    }
}

/// The time of each setting's last change, for as long as an older request ID can be valid.
#[derive(Clone, Debug, Default)]
pub(crate) struct ChangeTimes {
    times: BTreeMap<Setting, Timestamp>,
    /// In the order of the calls of [`Self::record_change`].
    changes: VecDeque<(Timestamp, Setting)>,
    /// A setting without an entry was not changed after this time.
    horizon: Timestamp,
}

impl ChangeTimes {
    /// Creates a table that lacks the changes up to `horizon`.
    pub fn new(horizon: Timestamp) -> Self {
        Self { horizon, ..Self::default() }
    }

    /// Returns a time after which `setting` was not changed.
    pub fn get_change_time(&self, setting: &Setting) -> Timestamp {
        self.times.get(setting).copied().unwrap_or(self.horizon)
    }

    /// Returns the time of the last change of `setting`, unless the table lacks it.
    pub fn find_change_time(&self, setting: &Setting) -> Option<Timestamp> {
        self.times.get(setting).copied()
    }

    /// Returns the time up to which the table lacks the changes.
    pub fn get_horizon(&self) -> Timestamp {
        self.horizon
    }

    /// Adds `changes`, which are all those between `horizon` and the present one. They never expire.
    pub fn lower_horizon(&mut self, horizon: Timestamp, changes: Vec<(Setting, Timestamp)>) {
        self.horizon = self.horizon.min(horizon);
        for (setting, time) in changes {
            let last_time = self.times.entry(setting).or_default();
            *last_time = time.max(*last_time);
        }
    }

    pub fn record_change(&mut self, setting: Setting, time: Timestamp) {
        let time = time.max(self.get_change_time(&setting));
        self.times.insert(setting.clone(), time);
        self.changes.push_back((time, setting));
        let is_expired = |(other, _): &mut (Timestamp, _)| *other < time - MAX_REQUEST_ID_AGE;
        while let Some((expired_time, setting)) = self.changes.pop_front_if(is_expired) {
            self.horizon = self.horizon.max(expired_time);
            if self.times.get(&setting) == Some(&expired_time) {
                self.times.remove(&setting);
            }
        }
    }
}
