//! The layout of a checkpoint in format 1, which never changes.
//!
//! A field that a later format adds is not stored here, and has its default value after decoding.

#![allow(clippy::needless_update, reason = "the fields of later formats get their defaults")]

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use logkv_protocol::Timestamp;
use logkv_protocol::v1::TenantLimits;
use serde::{Deserialize, Serialize};

use super::{Checkpoint, ControlState, StoreSettings, TimeChunk, TimeEntry};
use crate::format::{Position, SegmentLink};
use crate::shard::ShardState;

/// The fields of a [`Checkpoint`], its [`ControlState`] and its [`StoreSettings`]. Postcard encodes a
/// nested struct as the sequence of its fields.
#[derive(Serialize, Deserialize)]
pub(super) struct Format1Checkpoint {
    head: SegmentLink,
    shards: Vec<ShardState>,
    retention: Duration,
    tenant_limits: BTreeMap<String, TenantLimits>,
    revoked_tokens: BTreeMap<String, Timestamp>,
    floors: Vec<TimeEntry>,
    last_serial: u64,
    times: TimeChunk,
    request_horizon: Timestamp,
    tail_positions: BTreeSet<Position>,
}

impl From<Checkpoint> for Format1Checkpoint {
    fn from(checkpoint: Checkpoint) -> Self {
        let Checkpoint { head, control, times, request_horizon, tail_positions, .. } = checkpoint;
        let ControlState { shards, settings, floors, last_serial, .. } = control;
        Self {
            head,
            shards,
            retention: settings.retention,
            tenant_limits: settings.tenant_limits.clone().into_iter().collect(),
            revoked_tokens: settings.revoked_tokens.clone().into_iter().collect(),
            floors,
            last_serial,
            times,
            request_horizon,
            tail_positions,
        }
    }
}

impl From<Format1Checkpoint> for Checkpoint {
    fn from(stored: Format1Checkpoint) -> Self {
        let settings = StoreSettings {
            retention: stored.retention,
            tenant_limits: stored.tenant_limits.into_iter().collect(),
            revoked_tokens: stored.revoked_tokens.into_iter().collect(),
            ..StoreSettings::default()
        };
        let control = ControlState {
            shards: stored.shards,
            settings: settings.into(),
            floors: stored.floors,
            last_serial: stored.last_serial,
            ..ControlState::default()
        };
        let Format1Checkpoint { head, times, request_horizon, tail_positions, .. } = stored;
        Self { head, control, times, request_horizon, tail_positions, ..Self::default() }
    }
}
