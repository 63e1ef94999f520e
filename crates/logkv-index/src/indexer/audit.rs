//! Finds the garbage of an indexer's own generation (journal/garbage-collection.md).
//!
//! A *leak* is an object that the indexer does not reference, write or delete. A restart, a delayed upload
//! and a rebuild leave leaks. A commit of this generation that is still in flight may reference one, so the
//! audit deletes nothing. It has the generation renewed, after which the collector can delete them.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::FutureExt;
use logkv_runtime::{Problem, Task};
use logkv_storage::{BucketError, Priority};

use super::IndexLog;
use super::references::{hash_name, list_next_names, list_references};
use super::schedule::PassSchedule;
use super::writer::{INDEX_PREFIX, LayerWriter, SNAPSHOT_PREFIX};
use crate::manifest::Manifest;

/// What the indexer accounts for, at a moment when it has no flush and no commit in flight.
pub(super) struct KnownObjects {
    pub manifest: Manifest,
    /// The manifest's name, and the names that are about to be deleted.
    pub names: BTreeSet<String>,
    /// Of the running compactions.
    pub nonces: BTreeSet<u64>,
}

pub(super) struct Audit {
    writer: LayerWriter,
    log: Arc<dyn IndexLog>,
    schedule: PassSchedule,
    /// A search or a renewal. Its output is whether a renewal is needed.
    task: Option<Task<Result<bool, String>>>,
    needs_renewal: bool,
    problem: Problem,
}

impl Audit {
    pub fn new(writer: &LayerWriter, log: Arc<dyn IndexLog>) -> Self {
        let phase = writer.range.first.0 as f64 / u64::MAX as f64;
        Self {
            schedule: PassSchedule::new(&writer.context, phase),
            problem: writer.context.environment.create_problem("garbage_collection"),
            writer: writer.clone(),
            task: None,
            needs_renewal: false,
            log,
        }
    }

    /// Takes the outcome of the finished search or renewal.
    pub fn take_outcome(&mut self) -> Result<(), String> {
        let Some(outcome) = self.task.as_mut().and_then(FutureExt::now_or_never) else {
            return Ok(());
        };
        (self.task, self.needs_renewal) = (None, outcome == Ok(true));
        if !self.needs_renewal {
            self.problem.record_outcome("cannot delete unreferenced index objects", &outcome);
            self.schedule.complete_pass(&self.writer.context, outcome.is_ok());
        }
        outcome.map(drop)
    }

    /// Starts the search or the renewal that is due. A renewal cancels the compactions, so it waits while
    /// `is_rewriting_state`: recurring leaks would otherwise keep a long image from ever completing.
    pub fn start_due_task(
        &mut self,
        is_rewriting_state: bool,
        list_known_objects: impl FnOnce() -> KnownObjects,
    ) {
        if self.task.is_some() || self.needs_renewal && is_rewriting_state {
            return;
        }
        let LayerWriter { context, shard_id, generation, .. } = self.writer.clone();
        if self.needs_renewal {
            let log = self.log.clone();
            self.task = Some(context.environment.spawn_task(async move {
                tracing::info!(%shard_id, "renewing the generation, to delete its leaked objects");
                let outcome = log.renew_generation(shard_id, generation).await;
                outcome.map(|()| false).map_err(|error| error.message.to_string())
            }));
        } else if self.schedule.start_due_pass(&context, self.log.get_retention()) {
            let KnownObjects { manifest, names, nonces } = list_known_objects();
            self.writer.replace_recent_nonces(nonces);
            let search = find_leak(self.writer.clone(), manifest, names);
            let search = search.map(|outcome| outcome.map_err(|error| error.to_string()));
            self.task = Some(context.environment.spawn_task(search));
        }
    }
}

/// Returns whether the generation has an object that is not recent, in `known_names` or in `manifest`.
async fn find_leak(
    writer: LayerWriter,
    manifest: Manifest,
    known_names: BTreeSet<String>,
) -> Result<bool, BucketError> {
    let bucket = writer.context.bucket.with_priority(Priority::Background);
    // The windows are read first, because the oldest may expire.
    let mut references = list_references(&bucket, &manifest).await?;
    references.sort_unstable();
    let is_leak = |name: &String| {
        writer.is_old_object(name)
            && !known_names.contains(name)
            && references.binary_search(&hash_name(name)).is_err()
    };
    for prefix in [INDEX_PREFIX, SNAPSHOT_PREFIX].map(|root| writer.get_name_prefix(root)) {
        let mut start_after = Some(String::new());
        while start_after.is_some() {
            if list_next_names(&bucket, &prefix, &mut start_after).await?.iter().any(is_leak) {
                return Ok(true);
            }
        }
    }
    Ok(false)
}
