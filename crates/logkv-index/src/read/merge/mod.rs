//! The keys of one tenant at one txid, merged from the tail and the runs of a window.

mod skipping;

use std::borrow::Cow;
use std::cmp::Ordering;
use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use logkv_protocol::{Tenant, Txid, has_prefix};
use logkv_runtime::{Environment, Instant, wait_for_prefetch};
use logkv_storage::{BucketError, Priority};

pub(super) use self::skipping::create_key_collapser;
use self::skipping::{Skip, SkipState};
use crate::layer::{ExtentRead, RunCursor, SortKey, StoredValue, StoredVersion, read_extents};
use crate::shard::{ReadError, VisibleVersion, Window};
use crate::{Direction, ShardIndex};

/// Bounds the time for which one page holds the tail's lock.
const MAX_TAIL_KEYS_PER_PAGE: usize = 4096;
/// A cold merge may wait for the bucket at every key. Without this limit, a page could exceed its request's
/// timeout on every attempt.
const MAX_MERGE_DURATION: Duration = Duration::from_secs(3);
/// A move that takes this long has waited for the bucket or for a busy disk.
const MIN_WAIT_DURATION: Duration = Duration::from_millis(1);
/// A cursor's read-ahead does not serve seeks over this many entries.
const MIN_LONG_SEEK_ENTRIES: u64 = 64;

/// The time after which a page ends at its next key.
#[derive(Clone, Copy)]
pub(super) struct PageDeadline<'a> {
    environment: &'a Environment,
    instant: Option<Instant>,
}

impl<'a> PageDeadline<'a> {
    pub fn start(environment: &'a Environment) -> Self {
        Self { environment, instant: Some(environment.get_instant() + MAX_MERGE_DURATION) }
    }

    pub fn unlimited(environment: &'a Environment) -> Self {
        Self { environment, instant: None }
    }

    pub fn has_passed(self) -> bool {
        self.instant.is_some_and(|instant| self.environment.get_instant() >= instant)
    }
}

#[derive(Clone, Copy)]
pub(super) struct MergeOptions<'a> {
    /// The keys that the merge may examine.
    pub work_limit: usize,
    pub deadline: PageDeadline<'a>,
    pub priority: Priority,
    /// The caller seeks past the prefixes that end with it, unless it is empty.
    pub delimiter: &'a str,
}

impl<'a> MergeOptions<'a> {
    pub fn new(work_limit: usize, deadline: PageDeadline<'a>) -> Self {
        Self { work_limit, deadline, priority: Priority::Foreground, delimiter: "" }
    }
}

/// A page of the keys under a prefix.
#[derive(Clone, Copy, Debug)]
pub struct RangeQuery<'a> {
    /// The tenant.
    pub tenant: Tenant<'a>,
    /// Only keys that start with it are returned.
    pub prefix: &'a [u8],
    /// The boundary at which the page starts: the lowest key, inclusive, or in reverse the highest,
    /// exclusive.
    pub start: &'a [u8],
    /// The boundary at which the scan ends, unless the prefix ends first.
    pub end: Option<&'a [u8]>,
    /// The order of the keys. A diff is always forward, and has no `end`.
    pub direction: Direction,
    /// The most rows.
    pub limit: usize,
}

impl<'a> RangeQuery<'a> {
    /// Returns a forward query to the end of `prefix`.
    pub fn new(tenant: Tenant<'a>, prefix: &'a [u8], start: &'a [u8], limit: usize) -> Self {
        Self { tenant, prefix, start, end: None, direction: Direction::Forward, limit }
    }

    /// Returns `start`, or the boundary at which the scan enters the prefix if that is later.
    pub(super) fn clamp_start(&self) -> Cow<'a, [u8]> {
        match self.direction {
            Direction::Forward => self.start.max(self.prefix).into(),
            Direction::Reverse => {
                Cow::from(self.start).min(Direction::Forward.get_prefix_end(self.prefix).into())
            }
        }
    }

    /// Returns `end`, or the boundary at which the scan leaves the prefix if that is earlier.
    pub(super) fn get_end_boundary(&self) -> Vec<u8> {
        let prefix_end = self.direction.get_prefix_end(self.prefix);
        match self.end {
            Some(end) if self.direction.compare_keys(end, &prefix_end).is_lt() => end.into(),
            _ => prefix_end,
        }
    }

    /// Returns whether the scan passes `boundary`, which is after `start`.
    pub(super) fn crosses_boundary(&self, boundary: &[u8]) -> bool {
        boundary.starts_with(self.prefix)
            && self.end.is_none_or(|end| self.direction.compare_keys(boundary, end).is_lt())
    }
}

/// The part of the tail and the window that a page reads.
pub(super) struct Snapshot {
    pub window: Arc<Window>,
    pub tail_rows: VecDeque<(Vec<u8>, VisibleVersion)>,
    /// The boundary before the first key of the tail that was not copied, at which the page must end.
    pub tail_end: Option<Vec<u8>>,
    pub at: Txid,
}

impl Snapshot {
    pub fn without_tail(window: Arc<Window>, at: Txid) -> Self {
        Self { window, tail_rows: VecDeque::new(), tail_end: None, at }
    }
}

impl ShardIndex {
    /// Copies `live_row_count` live rows from the tail, with the deletes among them.
    pub(super) async fn take_snapshot(
        &self,
        query: &RangeQuery<'_>,
        at: Txid,
        live_row_count: usize,
    ) -> Result<Snapshot, ReadError> {
        self.take_snapshot_until(query, None, at, live_row_count).await
    }

    /// Like [`Self::take_snapshot`], for a merge that pauses at the latest at `end`, which `query`
    /// crosses.
    pub(super) async fn take_snapshot_until(
        &self,
        query: &RangeQuery<'_>,
        end: Option<&[u8]>,
        at: Txid,
        mut live_row_count: usize,
    ) -> Result<Snapshot, ReadError> {
        let (mut tail_rows, mut tail_end) = (VecDeque::new(), end.map(<[u8]>::to_vec));
        let key_limit = MAX_TAIL_KEYS_PER_PAGE.min(self.context.config.page_work_limit);
        let view = {
            let contents = self.read_partition(query.tenant).await;
            let view = contents.get_view()?;
            let is_tail_visible = view.manifest.get_watermark() < at;
            let (start, direction) = (query.clamp_start(), query.direction);
            let keys = contents.tail.iterate_keys(query.tenant, &start, direction);
            contents.tail.prefetch_keys(query.tenant, keys.clone().take(live_row_count));
            let is_selected = |key: &&[u8]| {
                is_tail_visible
                    && has_prefix(key, query.prefix)
                    && end.or(query.end).is_none_or(|end| direction.is_before(key, end))
            };
            for (index, key) in keys.take_while(is_selected).enumerate() {
                if live_row_count == 0 || index == key_limit {
                    tail_end = Some(direction.get_boundary_before(key.to_vec()));
                    break;
                }
                let row_key = self.create_row_key(query.tenant, key);
                let (version, next_txid) = contents.tail.find_versions_around(&row_key, at);
                // A key whose next version is a delete is probably live in a layer. A queue's head has
                // thousands of those, whose deletes are not committed yet.
                let is_live = match &version {
                    Some((_, value)) => value.is_some(),
                    None => {
                        matches!(contents.tail.find_version(&row_key, next_txid), Some((_, None)))
                    }
                };
                live_row_count -= usize::from(is_live);
                tail_rows.extend(version.map(|version| (key.to_vec(), version)));
            }
            view
        };
        if at < view.manifest.get_state_txid() {
            self.classify_snapshot(at);
        }
        let window = view.load_window(&self.context, at).await?;
        Ok(Snapshot { window, tail_rows, tail_end, at })
    }

    /// Replaces `value`, which `txid` wrote, with its row, if that is cached.
    pub(super) fn substitute_cached_value(
        &self,
        (tenant, key): (Tenant<'_>, &[u8]),
        txid: Txid,
        value: &mut StoredValue<'_>,
    ) {
        if is_worth_caching(value)
            && let key = self.create_row_key(tenant, key)
            && let Some((row_txid, Some(bytes))) = (self.context.rows.find_version(&key, txid))
                .or_else(|| self.context.past_rows.find_version(&key, txid))
            && row_txid == txid
        {
            *value = StoredValue::Loaded(bytes);
        }
    }
}

/// An image's values are adjacent, so one read returns them all for less than their lookups. A value in
/// memory costs less than its lookup too.
pub(super) fn is_worth_caching(value: &StoredValue<'_>) -> bool {
    let is_scattered =
        |ExtentRead { source, .. }| source.has_transactions() && !source.object.is_in_memory();
    value.get_read().is_some_and(is_scattered)
}

/// Reads the values that are not loaded yet.
pub(super) async fn read_values(values: Vec<StoredValue<'_>>) -> Result<Vec<Bytes>, BucketError> {
    let mut reads = Vec::with_capacity(values.len());
    reads.extend(values.iter().filter_map(StoredValue::get_read));
    let mut fetched = read_extents(reads, Priority::Foreground).await?.into_iter();
    let take_bytes =
        |value| if let StoredValue::Loaded(bytes) = value { Some(bytes) } else { fetched.next() };
    let mut output = Vec::with_capacity(values.len());
    output.extend(values.into_iter().filter_map(take_bytes));
    Ok(output)
}

pub(super) struct Row<'a> {
    pub key: Vec<u8>,
    pub txid: Txid,
    /// `None` for a delete.
    pub value: Option<StoredValue<'a>>,
}

pub(super) enum Step<'a> {
    Row(Row<'a>),
    /// The page must end at this boundary. Every key before it has been returned.
    Pause(Vec<u8>),
    End,
}

impl Step<'_> {
    pub fn get_key(&self) -> Option<&[u8]> {
        match self {
            Step::Row(Row { key, .. }) | Step::Pause(key) => Some(key),
            Step::End => None,
        }
    }
}

/// Consecutive keys without a value.
#[derive(Default)]
pub(super) struct Deletes {
    /// The keys that one seek skips in the runs count as one.
    pub count: usize,
    /// None of them has a later delete up to the snapshot.
    pub max_txid: Txid,
    /// The first, unless `count` is 0.
    pub first_key: SortKey,
}

impl Deletes {
    fn add_key(&mut self, sort_key: &[u8], txid: Txid) {
        if self.count == 0 {
            self.first_key.assign_bytes(sort_key);
        }
        (self.count, self.max_txid) = (self.count + 1, self.max_txid.max(txid));
    }
}

pub(super) struct KeyMerger<'a> {
    /// In the reverse of the merge's order, so the last has the next key and that key's newest version.
    /// Invariant: each is at an entry under the prefix that the merge has not passed.
    cursors: Vec<RunCursor<'a>>,
    tail_rows: VecDeque<(Vec<u8>, VisibleVersion)>,
    tail_end: Option<Vec<u8>>,
    end: Option<&'a [u8]>,
    direction: Direction,
    prefix: SortKey,
    /// The length of the sort key's part before the key.
    key_offset: usize,
    position: SortKey,
    at: Txid,
    window: &'a Window,
    row_limit: usize,
    remaining_work: usize,
    options: MergeOptions<'a>,
    skips: SkipState<'a>,
    /// The time of the last [`Self::check_deadline`].
    check_instant: Option<Instant>,
    /// Whether any move has waited.
    has_waited: bool,
}

impl<'a> KeyMerger<'a> {
    pub async fn open(
        snapshot: &'a mut Snapshot,
        query: &RangeQuery<'a>,
        options: MergeOptions<'a>,
    ) -> Result<Self, BucketError> {
        let MergeOptions { work_limit, priority, .. } = options;
        let Snapshot { window, tail_rows, tail_end, at, .. } = snapshot;
        let (position, at) = (SortKey::new(query.tenant, &query.clamp_start()), *at);
        let direction = query.direction;
        let runs = window.iterate_runs(at);
        let mut cursors = Vec::with_capacity(window.runs.len());
        cursors.extend(runs.map(|run| RunCursor::new(run, priority)));
        if window.runs[0].is_state_run {
            let keys = (&*position, SortKey::new(query.tenant, &query.get_end_boundary()));
            Box::pin(RunCursor::plan_page(&mut cursors, keys, query.limit, direction)).await?;
        }
        RunCursor::load_positions(
            &mut cursors,
            (&position, get_boundary_txid(direction, at)),
            direction,
        )
        .await?;
        // The oldest run is usually the image, which has most of the keys.
        cursors
            .last()
            .inspect(|cursor| cursor.prefetch_entries(query.limit.min(work_limit), direction));
        wait_for_prefetch().await;
        let prefix = SortKey::new(query.tenant, query.prefix);
        let mut merger = Self {
            cursors,
            tail_rows: std::mem::take(tail_rows),
            tail_end: tail_end.take(),
            end: query.end,
            direction,
            key_offset: prefix.len() - query.prefix.len(),
            prefix,
            position,
            at,
            remaining_work: work_limit,
            window,
            row_limit: query.limit,
            options,
            skips: SkipState::new(work_limit),
            check_instant: None,
            has_waited: false,
        };
        merger.sort_cursors();
        Ok(merger)
    }

    /// Returns the keys that the merge may still examine.
    pub fn get_remaining_work(&self) -> usize {
        self.remaining_work
    }

    /// Returns the highest txid of the runs that the merge sees.
    fn get_layer_txid(&self) -> Txid {
        self.window.runs.last().map_or(Txid::ZERO, |run| run.meta.through_txid).min(self.at)
    }

    /// Called after each move that may have waited, so a merge passes at least one key. Returns whether the merge
    /// has waited since the last call.
    fn check_deadline(&mut self) -> bool {
        let PageDeadline { environment, instant: deadline } = self.options.deadline;
        let now = environment.get_instant();
        if deadline.is_some_and(|deadline| now >= deadline) {
            self.remaining_work = 0;
        }
        let has_waited =
            self.check_instant.replace(now).is_some_and(|last| now - last >= MIN_WAIT_DURATION);
        self.has_waited |= has_waited;
        has_waited
    }

    /// Restores the invariants of `cursors` after all have moved.
    fn sort_cursors(&mut self) {
        self.cursors.retain(|cursor| get_position(cursor).0.starts_with(&self.prefix));
        self.cursors.sort_unstable_by(|a, b| {
            compare_in_merge(self.direction, get_position(b), get_position(a))
        });
    }

    /// Restores the invariants of `cursors` after the last has moved. It often stays the last.
    fn reorder_last_cursor(&mut self) {
        let Some((last, others)) = self.cursors.split_last() else { return };
        let position = get_position(last);
        if !position.0.starts_with(&self.prefix) {
            self.cursors.pop();
            return;
        }
        let is_later =
            |other| compare_in_merge(self.direction, get_position(other), position).is_gt();
        let index = others.iter().rposition(is_later).map_or(0, |index| index + 1);
        self.cursors[index..].rotate_right(1);
    }

    /// Skips the keys before `boundary`.
    pub async fn seek_to(&mut self, boundary: &[u8]) -> Result<(), BucketError> {
        let (direction, txid) = (self.direction, get_boundary_txid(self.direction, self.at));
        self.position.replace_suffix(self.key_offset, boundary);
        while self.tail_rows.pop_front_if(|(key, _)| direction.is_before(key, boundary)).is_some() {
        }
        self.skips.record_seek(&self.position);
        let target = (&*self.position, txid);
        let unmoved = self
            .cursors
            .extract_if(.., |cursor| !cursor.seek_in_block(target, direction))
            .collect();
        self.load_cursors(unmoved, txid).await
    }

    /// Moves `unmoved` to `position` and `txid`, which is in another block of each, and adds them to
    /// `cursors`.
    async fn load_cursors(
        &mut self,
        mut unmoved: Vec<RunCursor<'a>>,
        txid: Txid,
    ) -> Result<(), BucketError> {
        // Only foreground reads cache their blocks.
        let may_prefetch = self.has_waited && self.options.priority == Priority::Foreground;
        let sum_ranks = |cursors: &[RunCursor<'_>]| -> u64 {
            cursors.iter().filter(|_| may_prefetch).map(RunCursor::get_rank).sum()
        };
        let rank_sum = sum_ranks(&unmoved);
        Box::pin(RunCursor::load_positions(&mut unmoved, (&self.position, txid), self.direction))
            .await?;
        let is_long = sum_ranks(&unmoved).abs_diff(rank_sum) >= MIN_LONG_SEEK_ENTRIES;
        self.cursors.append(&mut unmoved);
        self.sort_cursors();
        if self.check_deadline() && is_long && self.remaining_work > 0 {
            self.prefetch_seeks().boxed().await?;
        }
        Ok(())
    }

    /// Returns the next key that has a value, and the deletes before it.
    pub async fn next_live_row(&mut self) -> Result<(Step<'a>, Deletes), BucketError> {
        let mut deletes = Deletes::default();
        loop {
            if let Some(step) = self.move_to_next_key() {
                return Ok((step, deletes));
            }
            if self.skips.should_skip(&self.position) {
                // Erasing the type keeps the callers' futures within the compiler's recursion limit.
                match self.skip_dead_keys(&mut deletes).boxed().await? {
                    Skip::Stayed => {}
                    Skip::Moved => continue,
                    Skip::Ended(step) => return Ok((step, deletes)),
                }
            }
            match self.take_version().await? {
                Some((txid, None)) => {
                    deletes.add_key(&self.position, txid);
                    // A search cannot skip a key that the tail deletes.
                    if txid <= self.get_layer_txid() {
                        self.skips.record_dead_key();
                    }
                }
                Some(version) => {
                    self.skips.record_row();
                    return Ok((self.create_row(version), deletes));
                }
                None => self.skips.record_dead_key(),
            }
        }
    }

    /// Returns the next key that has a version at the snapshot, which may be a delete.
    pub async fn next_row(&mut self) -> Result<Step<'a>, BucketError> {
        loop {
            if let Some(step) = self.move_to_next_key() {
                return Ok(step);
            }
            if let Some(version) = self.take_version().await? {
                return Ok(self.create_row(version));
            }
        }
    }

    fn create_row(&self, (txid, value): StoredVersion<'a>) -> Step<'a> {
        Step::Row(Row { key: self.position[self.key_offset..].to_vec(), txid, value })
    }

    /// Sets `position` to the next key, or else returns the step that ends the merge.
    fn move_to_next_key(&mut self) -> Option<Step<'a>> {
        let run_key = self.cursors.last().map(|cursor| &get_position(cursor).0[self.key_offset..]);
        let (tail_key, direction) =
            (self.tail_rows.front().map(|(key, _)| &key[..]), self.direction);
        let key = run_key.into_iter().chain(tail_key).reduce(|a, b| direction.select_first(a, b));
        let is_reached = |end: &[u8]| key.is_none_or(|key| !direction.is_before(key, end));
        if let Some(end) = self.tail_end.as_deref().filter(|end| is_reached(end)) {
            let position = &self.position[self.key_offset..];
            return Some(Step::Pause(direction.select_last(end, position).to_vec()));
        }
        let Some(key) = key.filter(|_| !self.end.is_some_and(is_reached)) else {
            return Some(Step::End);
        };
        if self.remaining_work == 0 {
            return Some(Step::Pause(direction.get_boundary_before(key.to_vec())));
        }
        self.remaining_work -= 1;
        self.position.replace_suffix(self.key_offset, key);
        None
    }

    /// Returns the newest visible version of the key at `position`, and moves every source past it.
    async fn take_version(&mut self) -> Result<Option<StoredVersion<'a>>, BucketError> {
        let key = &self.position[self.key_offset..];
        let tail_row = self.tail_rows.pop_front_if(|(tail_key, _)| tail_key == key);
        let mut version = tail_row.map(|(_, (txid, value))| (txid, value.map(StoredValue::Loaded)));
        let (mut unmoved, mut may_have_waited) = (Vec::new(), false);
        let is_forward = self.direction == Direction::Forward;
        // No entry has either txid, so a seek to it skips all the key's versions.
        let end_txid = if is_forward { Txid::ZERO } else { Txid::MAX };
        while let Some(cursor) = self.cursors.last_mut()
            && let (sort_key, txid) = get_position(cursor)
            && *sort_key == *self.position
        {
            if version.is_none() && txid > self.at && is_forward {
                // Only one run has txids on both sides of `at`, so there is no other to wait for.
                cursor.seek_to((&self.position, self.at)).await?;
                may_have_waited = true;
            } else {
                if version.is_none() && txid <= self.at {
                    // In reverse, a cursor arrives at the oldest version of the key in its run.
                    if !is_forward {
                        cursor.rewind_to((&self.position, self.at)).await?;
                        may_have_waited = true;
                    }
                    version = cursor.get_version()?;
                }
                if !cursor.seek_in_block((&self.position, end_txid), self.direction) {
                    unmoved.extend(self.cursors.pop());
                    continue;
                }
            }
            self.reorder_last_cursor();
        }
        if !unmoved.is_empty() {
            self.load_cursors(unmoved, end_txid).await?;
        } else if may_have_waited {
            self.check_deadline();
        }
        Ok(version)
    }
}

/// Orders cursors by key in `direction`, then from the newest run. The runs' txid ranges are
/// disjoint, so any version of the key stands for its run.
fn compare_in_merge(
    direction: Direction,
    (key, txid): (&[u8], Txid),
    (other_key, other_txid): (&[u8], Txid),
) -> Ordering {
    direction.compare_keys(key, other_key).then(other_txid.cmp(&txid))
}

/// Returns the txid with which a cursor seeks to a boundary. Forward, it skips the versions above `at`.
fn get_boundary_txid(direction: Direction, at: Txid) -> Txid {
    match direction {
        Direction::Forward => at,
        Direction::Reverse => Txid::MAX,
    }
}

/// At the end of its run, a cursor has the empty sort key, which is under no prefix.
fn get_position<'a>(cursor: &'a RunCursor<'_>) -> (&'a [u8], Txid) {
    cursor.get_position().unwrap_or_default()
}

/// Converts a stored key, which was validated as UTF-8 when it was written.
pub(super) fn convert_key(key: Vec<u8>) -> String {
    String::from_utf8(key)
        .unwrap_or_else(|error| String::from_utf8_lossy(error.as_bytes()).into_owned())
}
