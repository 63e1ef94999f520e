//! Tells a node's own lack of the bucket from a fault that all nodes share, for which no move is a remedy.
//!
//! The nodes detect a shared fault, and its end, at different times, and one without an upload not at all.
//! So all probe the bucket while a fault is unconfirmed, and only another node's lasting success confirms it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use logkv_log::shard::NodeId;
use logkv_log::wire::NodeReport;
use logkv_runtime::Instant;

use super::Reports;

/// Longer than a node takes to start a probe, find it overdue, and report that.
const CONFIRMATION_TIME: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct BucketFaults {
    /// Since when each node has lacked the bucket.
    failure_starts: BTreeMap<NodeId, Instant>,
    /// Since when each node that is not stopping has had no failed or overdue probe.
    success_starts: BTreeMap<NodeId, Instant>,
    /// Invariant: a subset of the keys of `failure_starts`.
    confirmed_ids: BTreeSet<NodeId>,
}

impl BucketFaults {
    pub fn update_faults(
        &mut self,
        reports: &Reports,
        is_stopping: impl Fn(NodeId) -> bool,
        now: Instant,
    ) {
        let update_starts =
            |starts: &mut BTreeMap<_, _>, is_included: &dyn Fn(NodeId, &NodeReport) -> bool| {
                let included = reports.iter().filter(|(id, report)| is_included(**id, report));
                *starts = included.map(|(id, _)| (*id, *starts.get(id).unwrap_or(&now))).collect();
            };
        let has_bucket = |id, report: &NodeReport| !report.lacks_bucket && !is_stopping(id);
        update_starts(&mut self.failure_starts, &|_, report| report.lacks_bucket);
        update_starts(&mut self.success_starts, &|id, it| has_bucket(id, it) && !it.is_probe_late);
        let has_alternative = reports.iter().any(|(id, report)| has_bucket(*id, report));
        self.confirmed_ids.retain(|id| has_alternative && self.failure_starts.contains_key(id));
        let Some(success_start) = self.success_starts.values().min() else { return };
        for (id, failure_start) in &self.failure_starts {
            if now - *failure_start.max(success_start) >= CONFIRMATION_TIME {
                self.confirmed_ids.insert(*id);
            }
        }
    }

    /// Returns whether the node lacks the bucket, and another has been shown to have it.
    pub fn is_confirmed(&self, id: NodeId) -> bool {
        self.confirmed_ids.contains(&id)
    }

    pub fn has_unconfirmed_fault(&self) -> bool {
        self.confirmed_ids.len() < self.failure_starts.len()
    }
}
