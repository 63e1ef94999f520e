//! The size of a shard's live rows, estimated from a sample of each state run.
//!
//! A delete is a few bytes whatever it removes, and an overlay may hold new keys or new versions. So the sizes of
//! the runs do not tell how much a base would free.

use std::sync::Arc;

use bytes::Bytes;
use logkv_log::record::TENANT_DELETION_KEY;
use logkv_protocol::{HashRange, Txid};
use logkv_storage::envelope::{FormatVersion, Preamble, Stored};
use logkv_storage::{BucketError, Priority};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::IndexContext;
use crate::layer::{Run, RunCursor, SortKey, parse_sort_key, parse_tenant_hash};
use crate::manifest::{RunMeta, convert_state_run_error};

/// A run has between half as many and this many samples, so the standard error is at most 2%.
const MAX_SAMPLE_COUNT: u64 = 1024;

/// The keys at equal distances in the bytes of a state run. They follow its description, in the same object.
#[derive(Default, Serialize, Deserialize)]
struct RowSamples(Vec<RowSample>);

#[derive(Clone, Serialize, Deserialize)]
struct RowSample {
    sort_key: Bytes,
    /// Above 1 for a row that is longer than the distance.
    weight: u64,
    is_delete: bool,
}

impl Stored for RowSamples {
    const MAGIC: [u8; 4] = *b"LKSS";
    const FORMAT_VERSION: FormatVersion = FormatVersion::V4;
}

/// Samples the rows that contain a multiple of a power of two, which doubles as the run grows.
#[derive(Default)]
pub(super) struct RowSampler {
    /// Each with its first and its end offset.
    rows: Vec<(RowSample, [u64; 2])>,
    size_bytes: u64,
}

impl RowSampler {
    /// `value_bytes` is `None` for a delete.
    pub fn add_row(&mut self, sort_key: &[u8], value_bytes: Option<usize>) {
        let size_bytes = sort_key.len() + value_bytes.unwrap_or(0);
        self.add_bytes(sort_key, value_bytes.is_none(), size_bytes as u64);
    }

    /// Adds the rows of the next key range.
    pub fn append_samples(&mut self, later: &Self) {
        for (row, offsets) in &later.rows {
            let size_bytes = later.get_weight(*offsets) * later.get_distance();
            self.add_bytes(&row.sort_key, row.is_delete, size_bytes);
        }
    }

    fn add_bytes(&mut self, sort_key: &[u8], is_delete: bool, size_bytes: u64) {
        let offsets = [self.size_bytes, self.size_bytes + size_bytes];
        self.size_bytes += size_bytes;
        if self.get_weight(offsets) > 0 {
            let sort_key = Bytes::copy_from_slice(sort_key);
            self.rows.push((RowSample { sort_key, weight: 0, is_delete }, offsets));
        }
    }

    fn get_distance(&self) -> u64 {
        self.size_bytes.div_ceil(MAX_SAMPLE_COUNT).next_power_of_two()
    }

    fn get_weight(&self, [start, end]: [u64; 2]) -> u64 {
        end / self.get_distance() - start / self.get_distance()
    }

    pub fn encode_samples(&self) -> Vec<u8> {
        let rows = self.rows.iter();
        let samples = rows
            .map(|(row, offsets)| RowSample { weight: self.get_weight(*offsets), ..row.clone() });
        RowSamples(samples.filter(|sample| sample.weight > 0).collect()).encode()
    }
}

/// Reads the object that describes the state run `meta`, which a manifest may also hold inline.
async fn read_samples(context: &IndexContext, meta: &RunMeta) -> Result<RowSamples, BucketError> {
    let name = meta.description_name.as_deref().unwrap_or_default();
    let bytes = context.bucket.with_priority(Priority::Background).get(name, 0).await?;
    let decode_samples = || {
        if RunMeta::decode(name, &bytes)? != *meta {
            return Err(BucketError::corrupt(
                name,
                "it differs from the state run in the manifest",
            ));
        }
        RowSamples::decode(name, &bytes[Preamble::parse::<RunMeta>(name, &bytes)?.size_bytes..])
    };
    decode_samples().map_err(convert_state_run_error)
}

/// Fails if the description of the state run `meta`, or its sample of keys, is missing or corrupt. The two
/// parts of a base have neither.
pub(crate) async fn verify_description(
    context: &IndexContext,
    meta: &RunMeta,
) -> Result<(), BucketError> {
    match meta.description_name {
        Some(_) => read_samples(context, meta).await.map(drop),
        None => Ok(()),
    }
}

/// What has happened to a sampled row.
struct TrackedRow {
    sample: RowSample,
    /// The txid of the first later version that was found.
    replacement_txid: Option<Txid>,
    /// Whether the newest version that was found is a delete.
    is_deleted: bool,
}

struct TrackedRun {
    meta: Arc<RunMeta>,
    rows: Vec<TrackedRow>,
    /// The rows reflect the changes up to this txid.
    checked_txid: Txid,
}

impl TrackedRun {
    async fn load(
        context: &IndexContext,
        meta: &Arc<RunMeta>,
        range: HashRange,
    ) -> Result<Self, BucketError> {
        let RowSamples(mut samples) = read_samples(context, meta).await?;
        samples.retain(|sample| range.contains(parse_tenant_hash(&sample.sort_key)));
        let track_row = |sample| TrackedRow { sample, replacement_txid: None, is_deleted: false };
        let rows = samples.into_iter().map(track_row).collect();
        Ok(Self { meta: meta.clone(), rows, checked_txid: meta.through_txid })
    }

    /// Looks up the rows in `later`, unless a state run up to `state_txid` has replaced them.
    async fn check_rows(&mut self, later: &Run, state_txid: Txid) -> Result<(), BucketError> {
        for row in &mut self.rows {
            if row.sample.is_delete || row.replacement_txid.is_some_and(|txid| txid <= state_txid) {
                continue;
            }
            let sort_key = &row.sample.sort_key[..];
            let deletion_key =
                SortKey::new(parse_sort_key(sort_key).0, TENANT_DELETION_KEY.as_bytes());
            for sort_key in [sort_key, &deletion_key] {
                if let Some((txid, is_deleted)) = find_change(later, sort_key).await? {
                    row.replacement_txid.get_or_insert(txid);
                    row.is_deleted = is_deleted;
                }
            }
        }
        self.checked_txid = later.meta.through_txid;
        Ok(())
    }

    /// Returns the estimated size of the rows with a value that match `is_selected`.
    fn estimate_size(&self, range: HashRange, is_selected: impl Fn(&TrackedRow) -> bool) -> u64 {
        let get_weight = |row: &TrackedRow| row.sample.weight as f64;
        let selected_rows =
            self.rows.iter().filter(|row| !row.sample.is_delete && is_selected(row));
        let share = selected_rows.map(get_weight).sum::<f64>()
            / self.rows.iter().map(get_weight).sum::<f64>().max(1.0);
        (self.meta.get_size(range) as f64 * share) as u64
    }
}

/// Returns the txid of the newest version of `sort_key` in `run`, and whether it is a delete.
pub(super) async fn find_change(
    run: &Run,
    sort_key: &[u8],
) -> Result<Option<(Txid, bool)>, BucketError> {
    let position = (sort_key, Txid::MAX);
    if !run.may_contain(position, xxh3_64(sort_key), Priority::Background).await? {
        return Ok(None);
    }
    let cursor = RunCursor::open(run, position, Priority::Background).await?;
    let entry = cursor.get_entry().filter(|entry| entry.sort_key == sort_key);
    Ok(entry.map(|entry| (entry.txid, entry.is_deleted())))
}

/// Keeps its samples between estimates, so that each reads only the new runs.
#[derive(Default)]
pub(super) struct LiveSizeEstimator {
    /// Parallel to the state runs of the last estimate.
    runs: Vec<TrackedRun>,
}

impl LiveSizeEstimator {
    /// Returns the live and the unchanged size of [`super::state_planner::StateSummary`] for the state in `runs`.
    pub async fn estimate_size(
        &mut self,
        context: &Arc<IndexContext>,
        runs: &[Arc<RunMeta>],
        range: HashRange,
    ) -> Result<[u64; 2], BucketError> {
        let (state_runs, deltas) = runs.split_at(runs.partition_point(|run| run.is_state_run()));
        let pairs = self.runs.iter().zip(state_runs);
        self.runs.truncate(pairs.take_while(|(tracked, meta)| tracked.meta == **meta).count());
        for meta in &state_runs[self.runs.len()..] {
            self.runs.push(TrackedRun::load(context, meta, range).await?);
        }
        let state_txid = state_runs.last().map_or(Txid::ZERO, |run| run.through_txid);
        for meta in runs {
            let mut later = None;
            for tracked in self.runs.iter_mut().filter(|run| run.checked_txid < meta.through_txid) {
                let later = later.get_or_insert_with(|| Run::open(context, meta));
                tracked.check_rows(later, state_txid).await?;
            }
        }
        let (mut unchanged_bytes, mut overwritten_bytes) = (0, 0);
        for run in &self.runs {
            unchanged_bytes += run.estimate_size(range, |row| row.replacement_txid.is_none());
            overwritten_bytes += run.estimate_size(range, |row| {
                row.replacement_txid > Some(state_txid) && !row.is_deleted
            });
        }
        // A row's new version is assumed to have the old one's size, if the deltas are that large.
        let delta_bytes = deltas.iter().map(|run| run.get_size(range)).sum();
        Ok([unchanged_bytes + overwritten_bytes.min(delta_bytes), unchanged_bytes])
    }
}
