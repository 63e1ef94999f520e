//! When a shard builds its next state run: the inputs of the planner, and the turns of a node's shards.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, MaybeDone, maybe_done};
use logkv_log::shard::{Generation, ShardId};
use logkv_protocol::Txid;
use logkv_runtime::{Instant, Task};
use logkv_storage::BucketError;
use parking_lot::Mutex;
use tokio::sync::OwnedMutexGuard;

use super::LayerWriter;
use super::live_size::LiveSizeEstimator;
use super::state_planner::{self, StateSummary};
use crate::manifest::{Manifest, RunMeta};

/// The least time between two estimates of the live size with the same state runs.
const ESTIMATE_INTERVAL: Duration = Duration::from_secs(5);

/// What the indexers of one node share.
#[derive(Default)]
pub(crate) struct StateRunScheduler {
    /// One is held while a state run, or an image of a base, is built, which bounds their memory and their share
    /// of the disk. Bases and images wait for the first. Overlays, which take a fraction of their time, wait for the
    /// second. An overdue state run takes either.
    build_locks: [Arc<tokio::sync::Mutex<()>>; 2],
    /// The excess and the live size of each indexer's shard.
    shards: Mutex<BTreeMap<(ShardId, Generation), (f64, u64)>>,
}

pub(super) struct StateJobs {
    writer: LayerWriter,
    /// The index of one of [`StateRunScheduler::build_locks`], and the wait for it or else a guard.
    turn: Option<(usize, MaybeDone<BoxFuture<'static, OwnedMutexGuard<()>>>)>,
    estimator: Arc<tokio::sync::Mutex<LiveSizeEstimator>>,
    estimate_task: Option<Task<Result<[u64; 2], BucketError>>>,
    /// The watermark of the last estimate that was started, and the earliest start of the next.
    last_estimate: Option<(Txid, Instant)>,
    /// The live and the unchanged size.
    estimate: Option<[u64; 2]>,
    is_overdue: bool,
    /// An object that an estimate has found missing or corrupt.
    pub damaged_name: Option<String>,
}

impl StateJobs {
    pub fn new(writer: &LayerWriter) -> Self {
        let (turn, estimator, estimate_task, last_estimate, estimate, is_overdue) =
            Default::default();
        Self {
            writer: writer.clone(),
            turn,
            estimator,
            estimate_task,
            last_estimate,
            estimate,
            is_overdue,
            damaged_name: None,
        }
    }

    /// Joins the node's queue, and returns whether it is this shard's turn. That lasts until [`Self::end_turn`].
    pub fn poll_turn(&mut self, is_overlay: bool) -> bool {
        let (locks, index) =
            (&self.writer.context.state_run_scheduler.build_locks, usize::from(is_overlay));
        self.turn.take_if(|(other_index, _)| *other_index != index);
        let (_, turn) = self
            .turn
            .get_or_insert_with(|| (index, maybe_done(locks[index].clone().lock_owned().boxed())));
        if self.is_overdue
            && (&mut *turn).now_or_never().is_none()
            && let Some(guard) = locks.iter().find_map(|lock| lock.clone().try_lock_owned().ok())
        {
            *turn = MaybeDone::Done(guard);
        }
        turn.now_or_never().is_some()
    }

    pub fn end_turn(&mut self) {
        (self.turn, self.is_overdue) = (None, false);
    }

    /// Called when the state runs have changed. Until the next estimate, all their rows count as live.
    pub fn discard_estimate(&mut self) {
        (self.estimate_task, self.last_estimate, self.estimate) = (None, None, None);
    }

    /// Takes the result of the last estimate, and starts the next if it is due.
    fn update_estimate(&mut self, manifest: &Manifest) {
        let LayerWriter { context, range, shard_id, .. } = self.writer.clone();
        let (now, watermark) = (context.environment.get_instant(), manifest.get_watermark());
        if let Some(task) = &mut self.estimate_task {
            match task.now_or_never() {
                None => return,
                Some(Ok(sizes)) => self.estimate = Some(sizes),
                // A merge may have replaced a delta.
                Some(Err(error)) => {
                    self.damaged_name = error.get_damaged_name().map(String::from);
                    tracing::debug!(%shard_id, %error, "cannot estimate the live size")
                }
            }
            self.estimate_task = None;
        }
        if self.last_estimate.is_none_or(|(txid, instant)| txid < watermark && instant <= now) {
            self.last_estimate = Some((watermark, now + ESTIMATE_INTERVAL));
            let (estimator, environment) = (self.estimator.clone(), context.environment.clone());
            let runs: Vec<_> = manifest.iterate_state_window().cloned().collect();
            self.estimate_task = Some(environment.spawn_background_task(async move {
                estimator.lock().await.estimate_size(&context, &runs, range).await
            }));
        }
    }

    /// Returns how many of `runs`, which start the current state, precede the inputs of a due state run.
    ///
    /// An image drops the state runs unless the base ends with it, so a base precedes it if `is_image_due`.
    pub fn plan_state_run(
        &mut self,
        manifest: &Manifest,
        runs: &[Arc<RunMeta>],
        is_image_due: bool,
    ) -> Option<usize> {
        let (context, range) = (self.writer.context.clone(), self.writer.range);
        let (state_runs, later_runs) = runs.split_at(manifest.state_runs.len());
        let (cache, has_state_runs) = (&context.cache, !state_runs.is_empty());
        if !state_planner::is_state_on_disk(
            cache.get_demanded_size(),
            cache.get_memory_capacity(),
            has_state_runs,
        ) {
            self.clear_excess();
            return None;
        }
        if has_state_runs {
            self.update_estimate(manifest);
        }
        // Without it, a backlog of overwrites would get an overlay, which frees little space.
        if self.estimate.is_none() && self.estimate_task.is_some() && !is_image_due {
            return None;
        }
        // The estimate also counts the deletes after `runs`, which a copy of their only base would not apply.
        if state_runs.len() == 1 && later_runs.is_empty() {
            self.clear_excess();
            return None;
        }
        let state_run_sizes: Vec<_> = state_runs.iter().map(|run| run.get_size(range)).collect();
        let later_files = later_runs.iter().flat_map(|run| &run.key_files);
        let state_bytes: u64 = state_run_sizes.iter().sum();
        let [live_size_bytes, unchanged_size_bytes] =
            self.estimate.unwrap_or([u64::MAX; 2]).map(|size_bytes| size_bytes.min(state_bytes));
        let state = StateSummary {
            live_size_bytes,
            unchanged_size_bytes,
            state_run_sizes,
            later_size_bytes: later_runs.iter().map(|run| run.get_size(range)).sum(),
            later_entry_count: later_files.map(|file| file.entry_count).sum(),
        };
        self.is_overdue = state.is_overdue(&context.config);
        let mut shards = context.state_run_scheduler.shards.lock();
        shards.insert(
            self.get_key(),
            (state.get_lasting_excess(&context.config), state.live_size_bytes),
        );
        let shards = shards.iter().map(|(key, (excess, size_bytes))| (*key, *excess, *size_bytes));
        if is_image_due && has_state_runs
            || state_planner::find_early_base(shards.collect()) == Some(self.get_key())
        {
            return Some(0);
        }
        state_planner::plan_state_run(&state, &context.config)
    }

    /// Tells the node's other shards that this one needs no further base for now.
    pub fn clear_excess(&self) {
        let mut shards = self.writer.context.state_run_scheduler.shards.lock();
        shards.entry(self.get_key()).and_modify(|(excess, _)| *excess = 0.0);
    }

    fn get_key(&self) -> (ShardId, Generation) {
        (self.writer.shard_id, self.writer.generation)
    }
}

impl Drop for StateJobs {
    fn drop(&mut self) {
        self.writer.context.state_run_scheduler.shards.lock().remove(&self.get_key());
    }
}
