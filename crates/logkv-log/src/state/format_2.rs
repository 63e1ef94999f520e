//! The layout of a checkpoint in format 2, which never changes.
//!
//! A field that a later format adds is not stored here, and has its default value after decoding.

#![allow(clippy::needless_update, reason = "the fields of later formats get their defaults")]

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use logkv_protocol::v1::TenantLimits;
use logkv_protocol::{TenantHash, Timestamp};
use logkv_storage::envelope::FormatVersion;
use serde::{Deserialize, Serialize};

use super::{
    Checkpoint, ClockRecord, ControlState, RetentionClass, StoreSettings, TenantState, TimeChunk,
    TimeEntry,
};
use crate::format::{Position, SegmentLink};
use crate::shard::ShardState;

/// The fields of a [`Checkpoint`], its [`ControlState`] and its [`StoreSettings`], in stored order.
#[derive(Serialize, Deserialize)]
pub(super) struct Format2Checkpoint {
    head: SegmentLink,
    shards: Vec<ShardState>,
    retention: Duration,
    tenant_limits: BTreeMap<String, TenantLimits>,
    revoked_tokens: BTreeMap<String, Timestamp>,
    format_version: FormatVersion,
    clock_offset: Duration,
    has_timers: bool,
    tenants: BTreeMap<TenantHash, Vec<(String, TenantState)>>,
    retention_classes: BTreeMap<Duration, RetentionClass>,
    last_deletion_time: Option<Timestamp>,
    floors: Vec<TimeEntry>,
    last_serial: u64,
    clock: Option<ClockRecord>,
    times: TimeChunk,
    request_horizon: Timestamp,
    tail_positions: BTreeSet<Position>,
}

impl From<Checkpoint> for Format2Checkpoint {
    fn from(checkpoint: Checkpoint) -> Self {
        let Checkpoint { head, control, times, request_horizon, tail_positions, .. } = checkpoint;
        let ControlState { shards, settings, floors, last_serial, clock, .. } = control;
        Self {
            head,
            shards,
            retention: settings.retention,
            tenant_limits: settings.tenant_limits.clone().into_iter().collect(),
            revoked_tokens: settings.revoked_tokens.clone().into_iter().collect(),
            format_version: settings.format_version,
            clock_offset: settings.clock_offset,
            has_timers: settings.has_timers,
            tenants: settings.tenants.clone().into_iter().collect(),
            retention_classes: settings.retention_classes.clone().into_iter().collect(),
            last_deletion_time: settings.last_deletion_time,
            floors,
            last_serial,
            clock,
            times,
            request_horizon,
            tail_positions,
        }
    }
}

impl From<Format2Checkpoint> for Checkpoint {
    fn from(stored: Format2Checkpoint) -> Self {
        let settings = StoreSettings {
            retention: stored.retention,
            tenant_limits: stored.tenant_limits.into_iter().collect(),
            revoked_tokens: stored.revoked_tokens.into_iter().collect(),
            format_version: stored.format_version,
            clock_offset: stored.clock_offset,
            has_timers: stored.has_timers,
            tenants: stored.tenants.into_iter().collect(),
            retention_classes: stored.retention_classes.into_iter().collect(),
            last_deletion_time: stored.last_deletion_time,
            ..StoreSettings::default()
        };
        let control = ControlState {
            shards: stored.shards,
            settings: settings.into(),
            floors: stored.floors,
            last_serial: stored.last_serial,
            clock: stored.clock,
            ..ControlState::default()
        };
        let Format2Checkpoint { head, times, request_horizon, tail_positions, .. } = stored;
        Self { head, control, times, request_horizon, tail_positions, ..Self::default() }
    }
}
