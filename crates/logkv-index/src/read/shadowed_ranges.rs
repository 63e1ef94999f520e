//! Finding the key ranges in which a new run's deletes leave few keys of the older runs.
//!
//! A range is recorded if it saves a scan several dead keys for each survivor that it copies. So the survivors of
//! a run take a fraction of the space of the entries that they let a scan skip.

use std::sync::Arc;
use std::time::Duration;

use logkv_storage::{BucketError, Priority};

use super::merge::{KeyMerger, MergeOptions, PageDeadline, RangeQuery, Snapshot, Step};
use crate::IndexContext;
use crate::layer::{
    KeyGroup, LivenessBuilder, NewFile, Run, SortKey, get_group_key_count, parse_sort_key,
};
use crate::manifest::RunMeta;
use crate::shard::Window;

const MIN_DEAD_KEYS_PER_SURVIVOR: usize = 4;
/// Bounds the size of a block of survivors.
const MAX_SURVIVORS_PER_GROUP_KEY: usize = 8;

/// Adds the liveness to each key file of `run` among `files`. `older_runs` are a window that ends where `run`
/// starts. If they cannot be read within `timeout`, fewer ranges are recorded.
pub(crate) async fn add_liveness(
    context: &Arc<IndexContext>,
    (files, run): (&mut [NewFile], &mut RunMeta),
    older_runs: &[Arc<RunMeta>],
    timeout: Duration,
) {
    let (environment, after_txid) = (&context.environment, run.after_txid);
    let end_txid = older_runs.last().map(|run| run.through_txid);
    assert_eq!(end_txid, Some(after_txid), "older_runs must end at the start of the run");
    let deadline = environment.get_instant() + timeout;
    for file in files {
        let Some(meta) = run.key_files.iter_mut().rfind(|meta| meta.object.name == file.name)
        else {
            continue;
        };
        let offset_and_txid = (meta.object.footer_offset as usize, after_txid);
        let (mut builder, groups) =
            LivenessBuilder::analyze_file(file, offset_and_txid, &context.config).await;
        let search = Box::pin(add_shadowed_ranges(context, &mut builder, &groups, older_runs));
        if let Ok(Err(error)) = environment.timeout_at(deadline, search).await {
            tracing::debug!(name = file.name, %error, "cannot read the runs that a file shadows");
        }
        // A state run has one version of each key, so its lifetimes alone would skip little.
        if run.flush_count > 0 || !groups.is_empty() {
            builder.extend_file(file, &mut meta.object);
        }
    }
}

async fn add_shadowed_ranges(
    context: &Arc<IndexContext>,
    builder: &mut LivenessBuilder,
    groups: &[KeyGroup],
    older_runs: &[Arc<RunMeta>],
) -> Result<(), BucketError> {
    let Some(at) = older_runs.last().filter(|_| !groups.is_empty()).map(|run| run.through_txid)
    else {
        return Ok(());
    };
    let runs = older_runs.iter().map(|meta| Arc::new(Run::open(context, meta))).collect();
    let mut snapshot = Snapshot::without_tail(Arc::new(Window::new(runs)), at);
    let group_key_count = get_group_key_count(&context.config);
    let is_same_tenant = |a: &KeyGroup, b: &KeyGroup| {
        parse_sort_key(&a.sort_keys.start).0 == parse_sort_key(&b.sort_keys.start).0
    };
    for groups in Vec::from_iter(groups.chunk_by(is_same_tenant)) {
        let (tenant, start) = parse_sort_key(&groups[0].sort_keys.start);
        let end = Some(parse_sort_key(&groups[groups.len() - 1].sort_keys.end).1);
        let query = RangeQuery { end, ..RangeQuery::new(tenant, &[], start, group_key_count) };
        let options = MergeOptions {
            priority: Priority::Background,
            ..MergeOptions::new(usize::MAX, PageDeadline::unlimited(&context.environment))
        };
        let mut merger = KeyMerger::open(&mut snapshot, &query, options).await?;
        let (mut step, mut deletes) = merger.next_live_row().await?;
        for KeyGroup { sort_keys, deleted_keys } in groups {
            let [start, end] = [&sort_keys.start, &sort_keys.end].map(|key| parse_sort_key(key).1);
            if step.get_key().is_some_and(|key| key < start) {
                merger.seek_to(start).await?;
                (step, deletes) = merger.next_live_row().await?;
            }
            let (mut survivors, mut dead_count, mut txid) = (Vec::new(), 0, at);
            let is_complete = loop {
                dead_count += deletes.count;
                let row = match &step {
                    Step::Row(row) if *row.key < *end => row,
                    Step::Row(_) | Step::End => break true,
                    Step::Pause(_) => unreachable!("a merge without limits must not pause"),
                };
                let sort_key = SortKey::new(tenant, &row.key);
                match deleted_keys.binary_search_by(|(key, _)| key.cmp(&sort_key)) {
                    Ok(index) => {
                        (dead_count, txid) = (dead_count + 1, txid.max(deleted_keys[index].1))
                    }
                    Err(_) => survivors.push((sort_key, row.txid)),
                }
                let max_count = (dead_count + group_key_count).div_ceil(MIN_DEAD_KEYS_PER_SURVIVOR);
                if survivors.len() > max_count.min(group_key_count * MAX_SURVIVORS_PER_GROUP_KEY) {
                    break false;
                }
                (step, deletes) = merger.next_live_row().await?;
            };
            if is_complete && dead_count >= (survivors.len() * MIN_DEAD_KEYS_PER_SURVIVOR).max(1) {
                builder.add_shadowed_range(sort_keys, txid, &survivors);
            }
            tokio::task::yield_now().await;
        }
    }
    Ok(())
}
