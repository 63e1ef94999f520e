//! The layout of a checkpoint in format 1, which never changes.
//!
//! A field that a later format adds is not stored here, and has its default value after decoding. Only the
//! record of the clock is, as an [embedded record](super::embedded_records) that expires at the checkpoint's head.

#![allow(clippy::needless_update, reason = "the fields of later formats get their defaults")]

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use logkv_protocol::Timestamp;
use logkv_protocol::v1::TenantLimits;
use serde::{Deserialize, Serialize};

use super::{Checkpoint, ControlRecord, ControlState, StoreSettings, TimeChunk, TimeEntry};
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
        let ControlState { shards, settings, floors, last_serial, clock, .. } = control;
        let clock_entry = clock
            .map(|clock| (ControlRecord::RecordClock(clock).encode_token_id(), head.commit_time));
        Self {
            head,
            shards,
            retention: settings.retention,
            tenant_limits: settings.tenant_limits.clone().into_iter().collect(),
            revoked_tokens: settings
                .revoked_tokens
                .clone()
                .into_iter()
                .chain(clock_entry)
                .collect(),
            floors,
            last_serial,
            times,
            request_horizon,
            tail_positions,
        }
    }
}

impl From<Format1Checkpoint> for Checkpoint {
    fn from(mut stored: Format1Checkpoint) -> Self {
        let mut clock = None;
        stored.revoked_tokens.retain(|token_id, expiry_time| {
            match ControlRecord::decode_token_id(token_id) {
                None => return true,
                // An earlier release may have copied the entry to a checkpoint with a later head.
                Some(ControlRecord::RecordClock(record))
                    if *expiry_time == stored.head.commit_time =>
                {
                    clock = Some(record)
                }
                Some(_) => {}
            }
            false
        });
        let settings = StoreSettings {
            retention: stored.retention,
            tenant_limits: stored.tenant_limits.into_iter().collect(),
            revoked_tokens: stored.revoked_tokens.into_iter().collect(),
            ..StoreSettings::default()
        };
        let mut control = ControlState {
            shards: stored.shards,
            settings: settings.into(),
            floors: stored.floors,
            last_serial: stored.last_serial,
            ..ControlState::default()
        };
        control.set_clock(clock);
        let Format1Checkpoint { head, times, request_horizon, tail_positions, .. } = stored;
        Self { head, control, times, request_horizon, tail_positions, ..Self::default() }
    }
}
