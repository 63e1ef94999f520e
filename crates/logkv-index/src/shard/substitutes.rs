//! The runs that a replica reads while it downloads the output of a compaction.
//!
//! A state run replaces its inputs file by file, so a disk never holds both in full. The downloaded files come
//! first in the window, as if they were older than the inputs: if any input still has a key, all newer inputs
//! have it too, and their newest version equals the output's.

use std::sync::Arc;

use logkv_protocol::{HashRange, Txid};

use super::Window;
use crate::layer::Run;
use crate::manifest::RunMeta;

/// Bounds the cost of a read while a download lags behind the compactions.
const MAX_RUNS_WITH_SUBSTITUTES: usize = 48;

impl Window {
    /// Returns whether the image, or the old or the new base, has a cached file for `position`.
    pub async fn has_cached_base(&self, position: (&[u8], Txid)) -> bool {
        self.runs[0].has_cached_key_file(position).await
            || matches!(self.find_old_base(), Some(run) if run.has_cached_key_file(position).await)
    }

    /// Returns whether the entry of `run` at `(sort_key, txid)` is also in a downloaded file that replaces it.
    pub fn has_earlier_copy(&self, run: &Run, (sort_key, txid): (&[u8], Txid)) -> bool {
        self.runs.iter().take_while(|other| !std::ptr::eq(&***other, run)).any(|other| {
            txid <= other.meta.through_txid
                && other.meta.key_files.last().is_some_and(|file| *sort_key <= *file.last_entry.0)
        })
    }

    /// Replaces each run by the runs of `previous` that it was built from, if those lack fewer bytes.
    /// They give the same answers from the end of this window's image or state runs on.
    pub fn substitute_runs(&self, previous: &Self, range: HashRange) -> Self {
        // A partial base and the rest of the old base are substituted together.
        let new_part = self.runs.first().filter(|_| self.find_old_base().is_some());
        let is_new_part = |run: &&Arc<Run>| new_part.is_some_and(|part| is_part(run, part));
        let choose_runs = |(index, run): (usize, &Arc<Run>)| {
            let RunMeta { after_txid, through_txid, .. } = *run.meta;
            let outputs =
                Vec::from_iter(new_part.filter(|_| index == 0).into_iter().chain([run]).cloned());
            let overlaps = |other: &&Arc<Run>| {
                other.meta.after_txid < through_txid
                    && (after_txid < other.meta.through_txid || after_txid <= other.meta.after_txid)
            };
            let inputs = previous.runs.iter().filter(|run| !is_new_part(run)).filter(overlaps);
            let mut inputs: Vec<_> = inputs.cloned().collect();
            let is_delta = index > 0 && !run.is_state_run;
            let is_usable = |input: &Arc<Run>| {
                (after_txid <= input.meta.after_txid && input.meta.through_txid <= through_txid)
                    && !(is_delta && input.is_state_run)
            };
            let is_complete =
                inputs.first().is_some_and(|first| first.meta.after_txid == after_txid)
                    && inputs.last().is_some_and(|last| last.meta.through_txid == through_txid)
                    && inputs.iter().all(is_usable);
            inputs.splice(
                ..0,
                previous.runs.iter().filter(|run| index == 0 && is_new_part(run)).cloned(),
            );
            let sum_missing_sizes = |runs: &[Arc<Run>]| -> u64 {
                runs.iter().map(|run| run.get_missing_size(range)).sum()
            };
            let is_substituted = is_complete
                && previous.runs.len() < MAX_RUNS_WITH_SUBSTITUTES
                && sum_missing_sizes(&inputs) < sum_missing_sizes(&outputs);
            if is_substituted { use_loaded_files(&outputs[0], inputs, range) } else { outputs }
        };
        let runs = self.runs.iter().skip(new_part.iter().len());
        self.replace_runs(runs.enumerate().flat_map(choose_runs).collect())
    }

    /// Returns the base that follows the first files of a newer one.
    fn find_old_base(&self) -> Option<&Arc<Run>> {
        self.runs.get(1).filter(|run| run.is_state_run && run.meta.after_txid == Txid::ZERO)
    }
}

/// Returns whether `run` has the first files of the state run `output`, and no others.
fn is_part(run: &Run, output: &Run) -> bool {
    let (run, output) = (&run.meta, &output.meta);
    (run.after_txid, run.through_txid) == (output.after_txid, output.through_txid)
        && !run.key_files.is_empty()
        && output.key_files.starts_with(&run.key_files)
}

/// Returns the first files of `output` that are loaded, and then `inputs` without the files that those replace.
fn use_loaded_files(
    output: &Arc<Run>,
    mut inputs: Vec<Arc<Run>>,
    range: HashRange,
) -> Vec<Arc<Run>> {
    let loaded_count = output.count_loaded_files(range);
    let used_count =
        inputs.iter().find(|run| is_part(run, output)).map_or(0, |run| run.meta.key_files.len());
    if !output.is_state_run || !inputs[0].is_state_run || loaded_count <= used_count {
        return inputs;
    }
    inputs.retain(|run| !is_part(run, output));
    // Invariant: the loaded files cover the keys up to this one, and no earlier input has any of those.
    let mut last_key = output.meta.key_files[loaded_count - 1].last_entry.0.clone();
    for input in inputs.iter_mut().take_while(|run| run.is_state_run) {
        let files = &input.meta.key_files;
        let replaced_count = files.partition_point(|file| file.last_entry.0 <= last_key);
        if replaced_count < files.len() {
            let Some(file) = files[..replaced_count].last() else { break };
            last_key = file.last_entry.0.clone();
        }
        *input = input.select_files(replaced_count..files.len());
    }
    inputs.insert(0, output.select_files(0..loaded_count));
    inputs
}
