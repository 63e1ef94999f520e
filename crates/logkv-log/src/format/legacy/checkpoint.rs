//! The checkpoints of formats 1 to 3.

use std::collections::BTreeMap;
use std::time::Duration;

use logkv_protocol::{TenantHash, Timestamp, Txid};
use logkv_storage::envelope::{FormatVersion, decode_postcard};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::records::{
    ClockRecord, ControlRecord, IndexSummary, SnapshotReference, TenantLimits, TxidGap,
};
use super::{Position, SegmentLink, TimeEntry, convert_value};
use crate::state::Checkpoint;

/// `incarnation`, `deletion_txid`, `token_generation`, `retention` and `min_floor_txid`.
type TenantState = (u32, Txid, u64, Option<Duration>, Txid);
/// `tenant_count` and `floor_txid`.
type RetentionClass = (u64, Txid);

#[derive(Serialize, Deserialize)]
struct ShardState {
    id: u64,
    range: (TenantHash, TenantHash),
    generation: u64,
    manifest_name: Option<String>,
    watermark: Txid,
    summary: IndexSummary,
    indexer: Option<u64>,
    snapshots: Vec<(Option<SnapshotReference>, Txid)>,
}

#[derive(Serialize)]
struct StoreSettings {
    retention: Duration,
    tenant_limits: BTreeMap<String, TenantLimits>,
    revoked_tokens: BTreeMap<String, Timestamp>,
    format_version: FormatVersion,
    clock_offset: Duration,
    has_timers: bool,
    tenants: BTreeMap<TenantHash, Vec<(String, TenantState)>>,
    retention_classes: BTreeMap<Duration, RetentionClass>,
    last_deletion_time: Option<Timestamp>,
    txid_gaps: BTreeMap<Txid, TxidGap>,
}

/// Reads a body field by field. Postcard stores a nested struct as the sequence of its fields.
struct FieldReader<'a> {
    version: FormatVersion,
    remaining: &'a [u8],
}

impl FieldReader<'_> {
    fn read_field<T: DeserializeOwned>(&mut self) -> Result<T, String> {
        let (value, remaining) =
            postcard::take_from_bytes(self.remaining).map_err(|error| error.to_string())?;
        self.remaining = remaining;
        Ok(value)
    }

    /// Reads a field that format `version` introduced. It has its default in an earlier one.
    fn read_field_since<T: Default + DeserializeOwned>(
        &mut self,
        version: u32,
    ) -> Result<T, String> {
        if self.version.0 < version { Ok(T::default()) } else { self.read_field() }
    }
}

/// Decodes the `body` of a checkpoint in the earlier format `version`.
pub fn decode_checkpoint(version: FormatVersion, body: &[u8]) -> Result<Checkpoint, String> {
    let mut reader = FieldReader { version, remaining: body };
    let (head, shards): (SegmentLink, Vec<ShardState>) = reader.read_field()?;
    let mut settings = StoreSettings {
        retention: reader.read_field()?,
        tenant_limits: reader.read_field()?,
        revoked_tokens: reader.read_field()?,
        format_version: reader.read_field_since(2)?,
        clock_offset: reader.read_field_since(2)?,
        has_timers: reader.read_field_since(2)?,
        tenants: reader.read_field_since(2)?,
        retention_classes: reader.read_field_since(2)?,
        last_deletion_time: reader.read_field_since(2)?,
        txid_gaps: (reader.read_field_since::<Vec<TxidGap>>(3)?.into_iter())
            .map(|gap| (gap.start_txid, gap))
            .collect(),
    };
    let (floors, last_serial): (Vec<TimeEntry>, u64) = reader.read_field()?;
    let clock = match (version, head) {
        (FormatVersion::V1, (_, _, commit_time, _)) => {
            take_embedded_clock(&mut settings, commit_time)
        }
        _ => reader.read_field()?,
    };
    let (time_entries, request_horizon, tail_positions): (
        Vec<TimeEntry>,
        Timestamp,
        Vec<Position>,
    ) = decode_postcard(reader.remaining)?;
    let control = (shards, settings, floors, last_serial, clock);
    convert_value(&(head, control, (time_entries,), request_horizon, tail_positions))
}

/// Removes the embedded records from the revoked tokens, and returns the clock's if it expires at `head_time`.
/// Releases 0.1 and 0.2 copied outdated ones to their checkpoints.
fn take_embedded_clock(settings: &mut StoreSettings, head_time: Timestamp) -> Option<ClockRecord> {
    let mut clock = None;
    settings.revoked_tokens.retain(|token_id, expiry_time| {
        match ControlRecord::decode_token_id(token_id) {
            None => return true,
            Some(ControlRecord::RecordClock(record)) if *expiry_time == head_time => {
                settings.clock_offset = Duration::from_micros(record.step_sum_us);
                clock = Some(record);
            }
            Some(_) => {}
        }
        false
    });
    clock
}
