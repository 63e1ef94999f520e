//! What a verification has found intact, so that another run continues it.

use std::collections::{BTreeMap, BTreeSet};

use logkv_log::format::{SegmentHeader, SegmentLink};
use logkv_log::shard::ShardId;
use logkv_log::state::Checkpoint;
use logkv_protocol::{HashRange, Txid};
use logkv_storage::envelope::{FormatVersion, Stored};
use logkv_storage::{BucketClient, BucketError};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::Part;
use crate::indexer::writer::parse_object_name;
use crate::manifest::{ClosedWindow, Manifest, RunMeta};

/// The sum of the checksums of an intact delta's transactions.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct DeltaSum {
    pub shard_id: ShardId,
    pub range: HashRange,
    pub txids: (Txid, Txid),
    pub checksum_sum: u64,
}

/// The sums of the checksums in a part's segments and one shard's range, where the shard's deltas start and end.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct RunningSums {
    total: u64,
    /// `None` until the pass has reached the txid.
    pub marks: BTreeMap<Txid, Option<u64>>,
}

impl RunningSums {
    fn set_marks(&mut self, first: Txid, last: Txid) {
        let marks = self.marks.range_mut(first.min(last)..=last);
        marks.for_each(|(_, mark)| *mark = Some(self.total));
    }

    fn find_sum(&self, (after, through): (Txid, Txid)) -> Option<u64> {
        Some((*self.marks.get(&through)?)?.wrapping_sub((*self.marks.get(&after)?)?))
    }
}

/// The progress of one part of a verification. It holds no problem, so a later run finds each again.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct VerifyState {
    /// Whether the part has ended without a problem.
    pub is_complete: bool,
    /// The keys of the intact runs that `delta_sums` lacks.
    run_keys: BTreeSet<u64>,
    delta_sums: BTreeMap<u64, DeltaSum>,
    /// The part's retained segments up to here are intact.
    pub(super) log_link: Option<SegmentLink>,
    pub(super) log_sums: BTreeMap<HashRange, RunningSums>,
    pub(super) segment_count: u64,
    pub(super) log_size_bytes: u64,
}

impl Stored for VerifyState {
    const MAGIC: [u8; 4] = *b"LKVS";
    const FORMAT_VERSION: FormatVersion = FormatVersion::V4;
}

impl VerifyState {
    /// Advances the pass over the log to the end of `header`. The segments that it skips are other parts'.
    pub(super) fn add_header(&mut self, header: &SegmentHeader, is_own: bool) {
        let (start, link) = (self.log_link.unwrap_or(header.previous), header.get_link());
        for (range, sums) in &mut self.log_sums {
            sums.set_marks(start.last_txid, header.previous.last_txid);
            if is_own {
                let checksums = header.iterate_entries(*range).map(|entry| entry.checksum);
                sums.total = checksums.fold(sums.total, u64::wrapping_add);
            }
            sums.set_marks(link.last_txid, link.last_txid);
        }
        self.log_link = Some(link);
        if is_own {
            self.segment_count += 1;
            self.log_size_bytes += header.get_segment_size() as u64;
        }
    }

    /// Compares the deltas of all `parts` of a verification with the log. Returns the number of those whose
    /// segments are retained and equal, and a problem for each that differs.
    pub fn compare_deltas(parts: &[Self]) -> (u64, Vec<String>) {
        Self::compare_sums(parts, parts.iter().flat_map(|part| part.delta_sums.values()))
    }

    pub(super) fn compare_sums<'a>(
        parts: &[Self],
        deltas: impl Iterator<Item = &'a DeltaSum>,
    ) -> (u64, Vec<String>) {
        let (mut equal_count, mut problems) = (0, Vec::new());
        for &DeltaSum { shard_id, range, txids: txids @ (after, through), checksum_sum } in deltas {
            let add_part = |sum: u64, part: &Self| {
                Some(sum.wrapping_add(part.log_sums.get(&range)?.find_sum(txids)?))
            };
            match parts.iter().try_fold(0, add_part) {
                Some(expected) if expected != checksum_sum => problems.push(format!(
                    "shard {shard_id}'s delta for txids ({after}, {through}] differs from the log"
                )),
                expected => equal_count += u64::from(expected.is_some()),
            }
        }
        (equal_count, problems)
    }
}

/// Shards share runs after a split, and each verifies its own range.
fn compute_run_key(run: &RunMeta, HashRange { first, last }: HashRange) -> u64 {
    xxh3_64_with_seed(&run.encode(), first.0 ^ last.0.rotate_left(32))
}

/// The scope and the progress of a verification.
pub struct Verification {
    pub(super) part: Part,
    pub(super) state: Mutex<VerifyState>,
    /// The closed windows, and lists of them, that are known to be intact in each range.
    verified_windows: Vec<(HashRange, Vec<ClosedWindow>)>,
}

impl Verification {
    /// Continues `state`, which must be of the same `part` and root.
    pub fn new(part: Part, state: VerifyState) -> Self {
        Self { part, state: state.into(), verified_windows: Vec::new() }
    }

    /// Also skips the log of `base`, and `manifests`, which are its shards'.
    pub fn from_base(mut state: VerifyState, base: &Checkpoint, manifests: &[Manifest]) -> Self {
        if state.log_link.unwrap_or_default().end < base.head.end {
            (state.log_link, state.log_sums) = (Some(base.head), BTreeMap::new());
        }
        let mut verification = Self::new(Part::WHOLE, state);
        for (shard, manifest) in base.control.shards.iter().zip(manifests) {
            verification.verified_windows.push((shard.range, manifest.closed_windows.clone()));
            manifest.iterate_runs().for_each(|run| verification.record_run(run, shard.range, None));
        }
        verification
    }

    /// Returns the progress so far.
    pub fn get_state(&self) -> VerifyState {
        self.state.lock().clone()
    }

    pub(super) fn is_incremental(&self) -> bool {
        !self.verified_windows.is_empty()
    }

    /// Returns whether `closed` is known to be intact in `range`. Only its name shows that, since a rebuild writes
    /// new windows for the same txids.
    pub(super) async fn is_window_verified(
        &self,
        bucket: &BucketClient,
        closed: &ClosedWindow,
        range: HashRange,
    ) -> Result<bool, BucketError> {
        let find_entry = |entries: &[ClosedWindow]| {
            let mut entries = entries.iter();
            entries
                .find(|entry| (entry.image_txid..entry.end_txid).contains(&closed.image_txid))
                .cloned()
        };
        let shard = self
            .verified_windows
            .iter()
            .find(|(other, _)| other.contains(range.first) && other.contains(range.last));
        let mut entry = shard.and_then(|(_, entries)| find_entry(entries));
        // An expiry replaces a list by its entries.
        while let Some(list) = entry.take_if(|entry| entry.level > closed.level) {
            entry = find_entry(&list.read_list(bucket).await?);
        }
        Ok(entry.as_ref() == Some(closed))
    }

    /// Returns whether `run` belongs to this part. That depends on the shard that wrote it, which no split changes.
    pub(super) fn is_own_run(&self, run: &RunMeta) -> bool {
        let writer = run.iterate_object_names().next().and_then(|name| parse_object_name(name));
        self.part.contains_serial(writer.map_or(0, |(shard_id, _)| shard_id.0))
    }

    pub(super) fn is_verified(&self, run: &RunMeta, range: HashRange) -> bool {
        self.state.lock().run_keys.contains(&compute_run_key(run, range))
    }

    pub(super) fn find_delta_sum(&self, run: &RunMeta, range: HashRange) -> Option<DeltaSum> {
        self.state.lock().delta_sums.get(&compute_run_key(run, range)).copied()
    }

    /// Records that `run` is intact. A delta with a `sum` will be compared with the log.
    pub(super) fn record_run(&self, run: &RunMeta, range: HashRange, sum: Option<DeltaSum>) {
        let (key, mut state) = (compute_run_key(run, range), self.state.lock());
        match sum {
            Some(sum) => state.delta_sums.extend([(key, sum)]),
            None => state.run_keys.extend([key]),
        }
    }
}
