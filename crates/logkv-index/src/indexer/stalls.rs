//! Reports that a shard's compactions make no progress, from the effects of that and whatever its cause.

use std::time::Duration;

use logkv_protocol::{Timestamp, Txid};
use logkv_runtime::{Instant, Problem};
use logkv_storage::BucketError;

use super::LayerWriter;
use super::planner::SnapshotSchedule;
use crate::manifest::Manifest;

/// How long writes may be slowed for the state lag, and how long jobs may fail on one object.
const STALL_TIMEOUT: Duration = Duration::from_secs(30);
/// A shard whose state runs keep up with its limited writes stays below this lag.
const MAX_LAG_PERCENT: u8 = 100;

/// Outlives the restarts of an indexer.
pub(super) struct StallMonitor {
    writer: LayerWriter,
    /// The txid of the current image, and since when retention has needed the next.
    due_image: Option<(Txid, Instant)>,
    lag_start: Option<Instant>,
    /// The last error of a job, and the first and the last instant at which it occurred.
    failure: Option<(BucketError, [Instant; 2])>,
    problem: Problem,
}

impl StallMonitor {
    pub fn new(writer: &LayerWriter) -> Self {
        let problem = writer.context.environment.create_problem("compaction");
        Self { writer: writer.clone(), due_image: None, lag_start: None, failure: None, problem }
    }

    /// Records that a job or an expiry has failed.
    pub fn record_failure(&mut self, error: BucketError) {
        let now = self.writer.context.environment.get_instant();
        let earlier = self.failure.take().filter(|(earlier, _)| *earlier == error);
        self.failure = Some((error, [earlier.map_or(now, |(_, [first, _])| first), now]));
    }

    /// Sets or clears the problem. `manifest` and `lag_percent` are committed.
    pub fn update_problem(
        &mut self,
        manifest: &Manifest,
        lag_percent: u8,
        retention: Duration,
        store_time: Timestamp,
    ) {
        let LayerWriter { context, shard_id, range, .. } = &self.writer;
        let (now, image_txid) = (context.environment.get_instant(), manifest.get_image_txid());
        let schedule = SnapshotSchedule::new(retention, *range, &context.config);
        let is_image_due = manifest
            .open_window
            .deltas
            .first()
            .is_some_and(|delta| schedule.is_due(delta.first_commit_time, store_time));
        let earlier = self.due_image.filter(|(txid, _)| *txid == image_txid);
        self.due_image = is_image_due.then(|| earlier.unwrap_or((image_txid, now)));
        self.lag_start = (lag_percent >= MAX_LAG_PERCENT).then(|| self.lag_start.unwrap_or(now));
        self.failure.take_if(|(error, _)| {
            error.get_damaged_name().is_none_or(|name| !is_needed(manifest, name))
        });
        let effect = if self.lag_start.is_some_and(|start| now - start >= STALL_TIMEOUT) {
            "its writes are slowed until its next state run"
        } else if self.due_image.is_some_and(|(_, start)| now - start >= schedule.interval) {
            "its next snapshot is overdue, so its expired data is not erased"
        } else if self.failure.iter().any(|(_, [first, last])| *last - *first >= STALL_TIMEOUT) {
            "its layers are neither compacted nor erased"
        } else {
            return self.problem.clear_message();
        };
        let cause = self.failure.as_ref().map(|(error, _)| format!(": {error}"));
        self.problem.set_message(format_args!(
            "the indexer of shard {shard_id} is behind, and {effect}{}",
            cause.unwrap_or_default()
        ));
    }
}

/// Returns whether a job or the next expiry may read the object `name`.
fn is_needed(manifest: &Manifest, name: &str) -> bool {
    let oldest_window = manifest.closed_windows.first().map(|window| &window.name);
    manifest.open_window.iterate_object_names().chain(oldest_window).any(|other| other == name)
}
