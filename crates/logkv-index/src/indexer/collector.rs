//! The store-wide deletion of objects that no manifest references (journal/garbage-collection.md).
//!
//! It deletes the objects of ended generations, and [`super::audit`] ends a generation that has garbage. It also
//! deletes *foreign* objects, whose generation this log has not granted to their shard. A copy has those if its
//! source's layers were copied beyond the end of its log.
//! An upload can take effect at any later time, so each pass lists everything.

use std::sync::Arc;

use futures::{StreamExt, stream};
use logkv_log::deletion_queue::DeletionQueue;
use logkv_log::shard::ShardState;
use logkv_log::state::ControlState;
use logkv_storage::{BucketClient, BucketError, Priority};

use super::IndexLog;
use super::references::{
    CONCURRENT_READS, hash_name, iterate_layer_prefixes, list_next_names, list_references,
};
use super::schedule::PassSchedule;
use super::writer::parse_object_name;
use crate::IndexContext;
use crate::manifest::Manifest;

const POLLS_PER_DELETION_DELAY: u32 = 5;
/// The control states that one pass may read.
const MAX_ROUNDS: usize = 8;

/// What the manifests of one or more control states reference. Together their shards cover every hash.
#[derive(Default)]
struct References {
    states: Vec<ControlState>,
    /// Sorted.
    hashes: Vec<u64>,
}

impl References {
    /// A manifest after a state references only objects of that state or of a generation that has not
    /// ended in it, so an object stays garbage however old the states are.
    fn is_garbage(&self, name: &String) -> bool {
        parse_object_name(name).is_some_and(|(shard_id, generation)| {
            self.states.iter().all(|state| {
                state.has_granted_generation(generation)
                    && state.find_shard(shard_id).is_none_or(|shard| shard.generation != generation)
            })
        }) && self.hashes.binary_search(&hash_name(name)).is_err()
    }

    /// Adds what `shards` reference. Returns those that lack an object, each with the error.
    async fn add_shards(
        &mut self,
        bucket: &BucketClient,
        shards: Vec<ShardState>,
    ) -> Result<Vec<(ShardState, BucketError)>, BucketError> {
        // The manifests are read first, because they are deleted seconds after they are replaced.
        let reads: Vec<_> = shards
            .iter()
            .map(|shard| Manifest::read_committed(bucket, shard, None, false))
            .collect();
        let manifests: Vec<_> = stream::iter(reads).buffered(CONCURRENT_READS).collect().await;
        let mut failures = Vec::new();
        for (shard, manifest) in shards.into_iter().zip(manifests) {
            self.hashes.extend(shard.manifest_name.iter().map(hash_name));
            match async { list_references(bucket, &manifest?).await }.await {
                Ok(hashes) => self.hashes.extend(hashes),
                Err(error @ BucketError::NotFound(_)) => failures.push((shard, error)),
                Err(error) => return Err(error),
            }
        }
        Ok(failures)
    }

    /// An indexer may delete a description before it is read. Only its shard is then read again, from a
    /// newer state, because among many shards that happens to one in every pass.
    async fn read(
        bucket: &BucketClient,
        log: &dyn IndexLog,
        state: ControlState,
    ) -> Result<Self, BucketError> {
        let mut shards = state.shards.clone();
        let mut references = Self { states: vec![state], ..Self::default() };
        loop {
            let failures = references.add_shards(bucket, shards).await?;
            let Some((_, error)) = failures.first() else {
                references.hashes.sort_unstable();
                return Ok(references);
            };
            let state = log.get_control_state().await.ok();
            let state = state.filter(|_| references.states.len() < MAX_ROUNDS);
            let state = state.ok_or_else(|| error.clone())?;
            shards = state.shards.clone();
            shards.retain(|shard| failures.iter().any(|(old, _)| old.range.overlaps(shard.range)));
            references.states.push(state);
        }
    }
}

/// Returns those of the listed `names` whose generation the log has not granted yet. No writer of this log has created
/// them, and none will choose their nonces.
async fn select_ungranted_names(
    log: &dyn IndexLog,
    known_state: &ControlState,
    names: &[String],
) -> Result<Vec<String>, BucketError> {
    let is_ungranted = |state: &ControlState, name: &str| {
        parse_object_name(name)
            .is_some_and(|(_, generation)| !state.has_granted_generation(generation))
    };
    if !names.iter().any(|name| is_ungranted(known_state, name)) {
        return Ok(Vec::new());
    }
    // An earlier state, or that of a deposed sequencer, may lack the grant of a listed object.
    let state = log.get_current_control_state().await;
    let state = state.map_err(|error| BucketError::Transient(error.to_string()))?;
    Ok(names.iter().filter(|name| is_ungranted(&state, name)).cloned().collect())
}

/// Deletes unreferenced objects of ended generations, and foreign objects. Any number of nodes may run it.
pub async fn run_garbage_collector(context: Arc<IndexContext>, log: Arc<dyn IndexLog>) {
    let environment = &context.environment;
    let mut schedule = PassSchedule::new(&context, 0.0);
    let problem = environment.create_problem("garbage_collection");
    loop {
        environment.sleep(context.config.deletion_delay / POLLS_PER_DELETION_DELAY).await;
        if !schedule.start_due_pass(&context, log.get_retention()) {
            continue;
        }
        let Ok(state) = log.get_control_state().await else {
            schedule.complete_pass(&context, false);
            continue;
        };
        let outcome = collect_garbage(&context, &log, state).await;
        problem.record_outcome("cannot delete unreferenced index objects", &outcome);
        schedule.complete_pass(&context, outcome.is_ok());
    }
}

/// Returns a client that calls [`IndexLog::confirm_log`] again before it repeats a deletion.
pub(super) fn create_deletion_client(
    context: &IndexContext,
    log: Arc<dyn IndexLog>,
) -> BucketClient {
    context.bucket.with_priority(Priority::Background).with_deletion_guard(move || {
        let log = log.clone();
        Box::pin(async move { log.confirm_log().await })
    })
}

async fn collect_garbage(
    context: &IndexContext,
    log: &Arc<dyn IndexLog>,
    state: ControlState,
) -> Result<(), BucketError> {
    let (bucket, log) = (create_deletion_client(context, log.clone()), &**log);
    let references = References::read(&bucket, log, state).await?;
    context.environment.sleep(context.config.deletion_delay).await;
    let (mut queue, mut outcome) = (DeletionQueue::default(), Ok(()));
    for prefix in iterate_layer_prefixes() {
        let mut start_after = Some(String::new());
        while start_after.is_some() {
            let mut names = list_next_names(&bucket, &prefix, &mut start_after).await?;
            match select_ungranted_names(log, &references.states[0], &names).await {
                Ok(ungranted_names) => queue.add_names(ungranted_names),
                // The other deletions need no commit, and may free a full bucket.
                Err(error) => outcome = Err(error),
            }
            names.retain(|name| references.is_garbage(name));
            queue.add_names(names);
            while !queue.is_empty() {
                log.confirm_log().await;
                queue.delete_step(&bucket).await?;
            }
        }
    }
    outcome
}
