//! How an image or a state run is divided into key ranges, and which files of the old base stay.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use logkv_log::record::TENANT_DELETION_KEY;
use logkv_log::timer::TimerTenant;
use logkv_protocol::{HashRange, Tenant, Txid};
use logkv_storage::{BucketError, Priority};
use parking_lot::Mutex;

use super::LayerWriter;
use super::live_size::find_change;
use super::state_planner::{count_key_ranges, get_file_size};
use crate::layer::{KeyRange, Run, RunCursor, SortKey, parse_sort_key};
use crate::manifest::{KeyFileMeta, RunMeta, SourceMeta};

/// What the ranges of one image or state run share.
pub(super) struct RangePlan {
    pub inputs: Vec<Run>,
    /// Invariant: in key order, and together they have every key once.
    pub key_ranges: Vec<KeyRange>,
    /// `None` for an image.
    pub state_file_size_bytes: Option<usize>,
    /// The index in `inputs` of the base that the output replaces.
    pub old_base_index: Option<usize>,
    /// The first files of the output, which an earlier job has committed.
    pub partial_base: Option<Arc<RunMeta>>,
    /// The value files of an image. Its entries name them by their index, so a range adds `None` when it starts one.
    pub value_files: Mutex<Vec<Option<SourceMeta>>>,
    tenants: HashRange,
}

/// Returns whether `run` is an image, a base, a partial base or the rest of the old one.
fn is_base_part(run: &RunMeta) -> bool {
    run.after_txid == Txid::ZERO && run.flush_count == 0
}

/// Returns up to `range_count` ranges with about as many entries of the image or the state runs among `runs`. None
/// ends within a file of a base.
fn divide_keys(runs: &[&RunMeta], range_count: usize) -> Vec<KeyRange> {
    let list_files = |is_selected: fn(&RunMeta) -> bool| -> Vec<_> {
        runs.iter().filter(|run| is_selected(run)).flat_map(|run| &run.key_files).collect()
    };
    // A delta's file may span all keys, so it does not tell where its entries are.
    let (base_files, mut files) =
        (list_files(is_base_part), list_files(|run| run.flush_count == 0));
    files.sort_by_key(|file| &file.last_entry.0);
    let total_count: u64 = files.iter().map(|file| file.entry_count).sum();
    let (mut entry_count, mut end_keys) = (0, Vec::<&Bytes>::new());
    for file in &files {
        let get_range_index = |entry_count| entry_count * range_count as u64 / total_count;
        let is_end = get_range_index(entry_count) < get_range_index(entry_count + file.entry_count);
        entry_count += file.entry_count;
        let index = base_files.partition_point(|other| other.last_entry.0 < file.last_entry.0);
        end_keys.extend(is_end.then(|| &base_files.get(index).unwrap_or(file).last_entry.0));
    }
    end_keys.dedup();
    // The last range has no end.
    end_keys.pop();
    let mut after_key = None;
    let create_range = |through_key: Option<Bytes>| KeyRange {
        after_key: std::mem::replace(&mut after_key, through_key.clone()),
        through_key,
    };
    end_keys.into_iter().cloned().map(Some).chain([None]).map(create_range).collect()
}

impl RangePlan {
    /// `inputs` follow `older_runs` in the current state.
    pub fn new(
        LayerWriter { context, range, .. }: &LayerWriter,
        older_runs: &[Arc<RunMeta>],
        inputs: &[Arc<RunMeta>],
        is_state_run: bool,
    ) -> Self {
        let runs: Vec<_> = older_runs.iter().chain(inputs).map(|run| &**run).collect();
        let size_bytes = inputs.iter().map(|run| run.get_size(*range)).sum();
        let key_ranges = divide_keys(&runs, count_key_ranges(size_bytes, &context.config));
        let old_base_index = (inputs.iter().rposition(|run| is_base_part(run)))
            .filter(|index| is_state_run && inputs[*index].is_state_run());
        Self {
            inputs: inputs.iter().map(|meta| Run::open(context, meta)).collect(),
            state_file_size_bytes: is_state_run
                .then(|| get_file_size(size_bytes, key_ranges.len(), &context.config)),
            partial_base: (old_base_index == Some(1)).then(|| inputs[0].clone()),
            value_files: Mutex::default(),
            tenants: *range,
            key_ranges,
            old_base_index,
        }
    }

    /// Returns whether `partial_base` has the output's version of `sort_key`, if there is one.
    pub fn is_committed(&self, sort_key: &[u8]) -> bool {
        let last_file = self.partial_base.as_ref().and_then(|run| run.key_files.last());
        last_file.is_some_and(|file| *sort_key <= *file.last_entry.0)
    }

    /// Returns the tenant in which `keys` start, if the inputs delete it. Its deletion is its lowest key, which a
    /// merge of `keys` does not see.
    pub async fn find_deleted_tenant<'a>(
        &self,
        keys: &'a KeyRange,
    ) -> Result<Option<Tenant<'a>>, BucketError> {
        let Some(sort_key) = &keys.after_key else { return Ok(None) };
        let Tenant { hash, name } = parse_sort_key(sort_key).0;
        let tenant = Tenant { hash, name: TimerTenant::parse_owner(name).unwrap_or(name) };
        let deletion_key = SortKey::new(tenant, TENANT_DELETION_KEY.as_bytes());
        for run in self.list_changes() {
            if let Some((_, is_deleted)) = find_change(run, &deletion_key).await? {
                return Ok(is_deleted.then_some(tenant));
            }
        }
        Ok(None)
    }

    /// Returns the overlays and the deltas, newest first.
    fn list_changes(&self) -> Vec<&Run> {
        self.inputs.iter().rev().filter(|run| !is_base_part(&run.meta)).collect()
    }

    /// Returns whether an overlay or a delta has an entry in `keys`, or deletes the tenant in which they start.
    async fn has_changes(&self, keys: &KeyRange) -> Result<bool, BucketError> {
        // No entry has txid 0, so this position follows every version of its key.
        let position = (keys.after_key.as_deref().unwrap_or(&[0; 8]), Txid::ZERO);
        for run in self.list_changes() {
            let cursor = RunCursor::open(run, position, Priority::Background).await?;
            if cursor.get_position().is_some_and(|(sort_key, _)| !keys.ends_before(sort_key)) {
                return Ok(true);
            }
        }
        Ok(self.find_deleted_tenant(keys).await?.is_some())
    }

    /// Returns the files of the old base in `keys` whose rows are exactly the output's, each with the keys from the
    /// end of the previous file. A small file is not listed, so that it is joined with its neighbors.
    pub async fn list_unchanged_files(
        &self,
        keys: &KeyRange,
        max_entry_count: usize,
    ) -> Result<VecDeque<(KeyRange, KeyFileMeta)>, BucketError> {
        let mut unchanged_files = VecDeque::new();
        let (Some(index), Some(file_size_bytes)) =
            (self.old_base_index, self.state_file_size_bytes)
        else {
            return Ok(unchanged_files);
        };
        let (base, mut after_key) = (&self.inputs[index].meta, keys.after_key.clone());
        for file in &base.key_files[keys.find_ending_files(base)] {
            let through_key = Some(file.last_entry.0.clone());
            let after_key = std::mem::replace(&mut after_key, through_key.clone());
            let file_keys = KeyRange { after_key, through_key };
            let is_large = 2 * file.object.size_bytes >= file_size_bytes as u64
                || 2 * file.entry_count >= max_entry_count as u64;
            // A file from before a split would keep the other half's deleted values in the bucket.
            let is_own = self.tenants.contains(file.tenants.first)
                && self.tenants.contains(file.tenants.last);
            if is_large && is_own && !self.has_changes(&file_keys).await? {
                unchanged_files.push_back((file_keys, file.clone()));
            }
        }
        Ok(unchanged_files)
    }
}
