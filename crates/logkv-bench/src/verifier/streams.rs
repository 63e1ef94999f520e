//! Follows each watch and replay through its tenant's acknowledged changes.

use std::ops::Range;

use logkv_check::Rule;
use logkv_runtime::prefetch_value;

use super::{Change, Observation, TenantModel, Verifier, Version, describe_version};
use crate::generator::Recorder;
use crate::measurement::Metric;

/// More would leave the processor's cache before their turn.
const MAX_PREFETCHED_CURSORS: usize = 1024;

pub struct Cursor {
    tenant: u32,
    keys: Range<u32>,
    /// The position of the first change that the stream has not passed, once it has started.
    position: Option<u64>,
    /// Whether its events are timed.
    is_watch: bool,
    /// The delivery limits apply to the writes scheduled from this time.
    pub live_since_us: u64,
}

impl Cursor {
    pub fn new(tenant: u32, keys: Range<u32>, is_watch: bool) -> Self {
        Self { tenant, keys, position: None, is_watch, live_since_us: u64::MAX }
    }

    /// Returns the index in `model.changes` of the first change that the stream has not passed.
    fn get_index(&self, model: &TenantModel) -> Option<usize> {
        Some(self.position?.saturating_sub(model.dropped_change_count) as usize)
    }
}

impl Verifier {
    /// A stream's batch ends with its progress, so the tenants of those are prefetched.
    pub(super) fn prefetch_cursors(&self, observations: &[Observation]) {
        let cursors = observations.iter().filter_map(|observation| match observation {
            Observation::Progress { cursor, .. } => self.cursors.get(*cursor as usize),
            _ => None,
        });
        let cursors: Vec<_> = cursors.take(MAX_PREFETCHED_CURSORS).collect();
        for cursor in &cursors {
            prefetch_value(&self.models[cursor.tenant]);
            prefetch_value(&self.tenants[cursor.tenant as usize]);
        }
        for cursor in cursors {
            let model = &self.models[cursor.tenant];
            cursor.get_index(model).and_then(|index| model.changes.get(index)).map(prefetch_value);
        }
    }

    pub(super) fn start_cursor(&mut self, cursor: u32, txid: u64) {
        let cursor = &mut self.cursors[cursor as usize];
        let model = &self.models[cursor.tenant];
        let index = model.changes.partition_point(|change| change.txid <= txid);
        cursor.position = Some(model.dropped_change_count + index as u64);
    }

    /// Passes the changes below `end`, a txid and a key, of which none may match. Returns the next.
    pub(super) fn advance_cursor(
        &mut self,
        cursor: u32,
        end: (u64, u32),
        recorder: &mut Recorder,
    ) -> Option<Change> {
        let cursor = &mut self.cursors[cursor as usize];
        let model = &self.models[cursor.tenant];
        let mut index = cursor.get_index(model)?;
        while let Some(change) = model.changes.get(index).filter(|next| next.get_position() < end) {
            if cursor.keys.contains(&change.key) {
                let tenant = &self.tenants[cursor.tenant as usize];
                let message = format!(
                    "a stream reached txid {} without the change of key {:?} at txid {}",
                    end.0,
                    tenant.keys.get_key(change.key),
                    change.txid
                );
                recorder.findings.add_violation(Rule::StreamGap, &tenant.name, &message);
            }
            index += 1;
        }
        cursor.position = Some(model.dropped_change_count + index as u64);
        model.changes.get(index).copied()
    }

    pub(super) fn verify_event(
        &mut self,
        cursor: u32,
        key: u32,
        version: Version,
        received_us: u64,
        recorder: &mut Recorder,
    ) {
        let next = self.advance_cursor(cursor, (version.txid, key), recorder);
        let change = next.filter(|change| change.get_position() == (version.txid, key));
        let cursor = &mut self.cursors[cursor as usize];
        let (model, tenant) = (&self.models[cursor.tenant], cursor.tenant as usize);
        if change.is_none() && version.txid <= model.dropped_change_txid {
            recorder.findings.unverified_count += 1;
            if cursor.is_watch && cursor.live_since_us != u64::MAX {
                let origin =
                    recorder.create_origin(Metric::WATCH_DELIVERY, cursor.tenant, received_us);
                recorder.timeline.record_failure(
                    origin,
                    "late",
                    "the change was too old to be verified",
                );
            }
            return;
        }
        recorder.findings.verified_count += 1;
        cursor.position = cursor.position.map(|position| position + u64::from(change.is_some()));
        match change {
            Some(change) if change.value == version.value => {
                if cursor.is_watch {
                    record_delivery(cursor, change, received_us, recorder);
                }
            }
            None if model.has_unknown_write(key, version.value) => {}
            _ => {
                let tenant = &self.tenants[tenant];
                let message = format!(
                    "a stream delivered key {:?} as {}, which is not a write of this txid",
                    tenant.keys.get_key(key),
                    describe_version(version)
                );
                recorder.findings.add_violation(Rule::WrongEvent, &tenant.name, &message);
            }
        }
    }

    /// Returns the acknowledged changes that a live watch has yet to receive, with their tenants.
    pub fn list_undelivered(&self) -> impl Iterator<Item = (u32, &Change)> {
        let cursors = self.cursors.iter().map(|(_, cursor)| cursor);
        cursors.filter(|cursor| cursor.live_since_us != u64::MAX).flat_map(|cursor| {
            let model = &self.models[cursor.tenant];
            let changes =
                model.changes.range(cursor.get_index(model).unwrap_or(model.changes.len())..);
            let matches = changes.filter(|change| cursor.keys.contains(&change.key));
            matches.map(|change| (cursor.tenant, change))
        })
    }
}

fn record_delivery(cursor: &Cursor, change: Change, received_us: u64, recorder: &mut Recorder) {
    let mut record_latency = |metric, origin_us, since_us| {
        let origin = recorder.create_origin(metric, cursor.tenant, origin_us);
        recorder.timeline.record_success(origin, received_us.saturating_sub(since_us), 0);
    };
    if change.scheduled_us < cursor.live_since_us {
        return record_latency(Metric::WATCH_BACKLOG, received_us, change.scheduled_us);
    }
    record_latency(Metric::WATCH_DELIVERY, change.scheduled_us, change.scheduled_us);
    record_latency(Metric::WATCH_AFTER_ACK, change.scheduled_us, change.acknowledged_us);
}
