//! The keys of one tenant at one txid, merged from the tail and the runs of a window.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::try_join_all;
use logkv_protocol::{Tenant, Txid};
use logkv_storage::{BucketError, Priority};

use super::get::StoredVersion;
use crate::ShardIndex;
use crate::layer::{Run, RunCursor, SortKey, StoredValue, read_extents};
use crate::shard::{ReadError, VisibleVersion, Window};

/// Bounds the time for which one page holds the tail's lock.
const MAX_TAIL_KEYS_PER_PAGE: usize = 4096;

/// A page of the keys under a prefix.
#[derive(Clone, Copy, Debug)]
pub struct RangeQuery<'a> {
    /// The tenant.
    pub tenant: Tenant<'a>,
    /// Only keys that start with it are returned.
    pub prefix: &'a [u8],
    /// The lowest key, inclusive.
    pub start: &'a [u8],
    /// The most rows.
    pub limit: usize,
}

/// The part of the tail and the window that a page reads.
pub(super) struct Snapshot {
    pub window: Arc<Window>,
    pub tail_rows: VecDeque<(Vec<u8>, VisibleVersion)>,
    /// The first key of the tail that was not copied, at which the page must end.
    pub tail_end: Option<Vec<u8>>,
    /// Whether the copy ended at the requested number of rows, as opposed to the work limit.
    has_reached_row_limit: bool,
    pub at: Txid,
}

impl Snapshot {
    /// Returns the key at which the copy of the tail ended because it had enough rows.
    pub fn find_row_limit_end(&self) -> Option<Vec<u8>> {
        self.tail_end.clone().filter(|_| self.has_reached_row_limit)
    }
}

impl ShardIndex {
    /// Copies `live_row_count` live rows from the tail, with the deletes among them.
    pub(super) async fn take_snapshot(
        &self,
        query: &RangeQuery<'_>,
        at: Txid,
        mut live_row_count: usize,
    ) -> Result<Snapshot, ReadError> {
        let (mut tail_rows, mut tail_end) = (VecDeque::new(), None);
        let key_limit = MAX_TAIL_KEYS_PER_PAGE.min(self.context.config.page_work_limit);
        let view = {
            let contents = self.partitions.get_partition(query.tenant.hash).read();
            let keys = contents.tail.iterate_keys(query.tenant, query.start.max(query.prefix));
            for (index, key) in keys.take_while(|key| key.starts_with(query.prefix)).enumerate() {
                if live_row_count == 0 || index == key_limit {
                    tail_end = Some(key.to_vec());
                    break;
                }
                let version =
                    contents.tail.find_version(&self.create_row_key(query.tenant, key), at);
                live_row_count -= usize::from(matches!(version, Some((_, Some(_)))));
                tail_rows.extend(version.map(|version| (key.to_vec(), version)));
            }
            contents.get_view()?
        };
        let window = view.load_window(&self.context, at).await?;
        Ok(Snapshot { window, tail_rows, tail_end, has_reached_row_limit: live_row_count == 0, at })
    }

    /// Takes the value that `txid` wrote from the row cache, if it is there.
    pub(super) fn substitute_cached_value<'a>(
        &self,
        (tenant, key): (Tenant<'_>, &[u8]),
        txid: Txid,
        value: StoredValue<'a>,
    ) -> StoredValue<'a> {
        let find_row = || self.context.rows.find_version(&self.create_row_key(tenant, key), txid);
        // An image's values are adjacent, so one read returns them all for less than their lookups.
        let is_scattered =
            matches!(value, StoredValue::InSource(read) if read.source.has_transactions());
        match is_scattered.then(find_row).flatten() {
            Some((row_txid, Some(bytes))) if row_txid == txid => StoredValue::Loaded(bytes),
            _ => value,
        }
    }
}

/// Reads the values that are not loaded yet.
pub(super) async fn read_values(values: Vec<StoredValue<'_>>) -> Result<Vec<Bytes>, BucketError> {
    let get_read =
        |value: &_| if let StoredValue::InSource(read) = *value { Some(read) } else { None };
    let reads = values.iter().filter_map(get_read).collect();
    let mut fetched = read_extents(reads, Priority::Foreground).await?.into_iter();
    let take_bytes =
        |value| if let StoredValue::Loaded(bytes) = value { Some(bytes) } else { fetched.next() };
    Ok(values.into_iter().filter_map(take_bytes).collect())
}

pub(super) struct Row<'a> {
    pub key: Vec<u8>,
    pub txid: Txid,
    /// `None` for a delete.
    pub value: Option<StoredValue<'a>>,
}

pub(super) enum Step<'a> {
    Row(Row<'a>),
    /// The page must end here. Every key below this one has been returned.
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

#[derive(Default)]
pub(super) struct Deletes {
    pub count: usize,
    pub max_txid: Txid,
}

pub(super) struct KeyMerger<'a> {
    /// Newest first. Invariant: each is at an entry under the prefix, at or after `position`.
    cursors: Vec<RunCursor<'a>>,
    tail_rows: VecDeque<(Vec<u8>, VisibleVersion)>,
    tail_end: Option<Vec<u8>>,
    prefix: SortKey,
    /// The length of the sort key's part before the key.
    key_offset: usize,
    position: SortKey,
    at: Txid,
    remaining_work: usize,
}

impl<'a> KeyMerger<'a> {
    pub async fn open(
        snapshot: &'a mut Snapshot,
        query: &RangeQuery<'a>,
        work_limit: usize,
    ) -> Result<Self, BucketError> {
        let Snapshot { window, tail_rows, tail_end, at, .. } = snapshot;
        let (position, at) = (SortKey::new(query.tenant, query.start.max(query.prefix)), *at);
        let open_cursor =
            |run: &'a Run| RunCursor::open(run, (&position, at), Priority::Foreground);
        let runs: Vec<_> = window.iterate_runs(at).collect();
        let mut cursors = Vec::with_capacity(runs.len());
        while let Some(cursor) =
            runs.get(cursors.len()).and_then(|run| open_cursor(run).now_or_never())
        {
            cursors.push(cursor?);
        }
        if cursors.len() < runs.len() {
            let openings: Vec<_> = runs[cursors.len()..].iter().copied().map(open_cursor).collect();
            cursors.extend(try_join_all(openings).await?);
        }
        let prefix = SortKey::new(query.tenant, query.prefix);
        let mut merger = Self {
            cursors,
            tail_rows: std::mem::take(tail_rows),
            tail_end: tail_end.take(),
            key_offset: prefix.len() - query.prefix.len(),
            prefix,
            position,
            at,
            remaining_work: work_limit,
        };
        merger.remove_finished_cursors();
        Ok(merger)
    }

    fn remove_finished_cursors(&mut self) {
        self.cursors.retain(|cursor| {
            cursor.get_position().is_some_and(|(key, _)| key.starts_with(&self.prefix))
        });
    }

    /// Moves to the first key at or above `key`.
    pub async fn seek(&mut self, key: &[u8]) -> Result<(), BucketError> {
        self.position.replace_suffix(self.key_offset, key);
        while self.tail_rows.pop_front_if(|(tail_key, _)| **tail_key < *key).is_some() {}
        for cursor in &mut self.cursors {
            cursor.seek((&self.position, self.at)).await?;
        }
        self.remove_finished_cursors();
        Ok(())
    }

    /// Returns the next key that has a value, and the deletes before it.
    pub async fn next_live_row(&mut self) -> Result<(Step<'a>, Deletes), BucketError> {
        let mut deletes = Deletes::default();
        loop {
            match self.next_row().await? {
                Step::Row(Row { value: None, txid, .. }) => {
                    deletes =
                        Deletes { count: deletes.count + 1, max_txid: deletes.max_txid.max(txid) };
                }
                step => return Ok((step, deletes)),
            }
        }
    }

    /// Returns the next key that has a version at the snapshot, which may be a delete.
    pub async fn next_row(&mut self) -> Result<Step<'a>, BucketError> {
        loop {
            let run_keys = self
                .cursors
                .iter()
                .filter_map(|cursor| Some(&cursor.get_position()?.0[self.key_offset..]));
            let key = run_keys.chain(self.tail_rows.front().map(|(key, _)| &key[..])).min();
            if let Some(tail_end) =
                self.tail_end.as_deref().filter(|end| key.is_none_or(|key| key >= *end))
            {
                return Ok(Step::Pause(tail_end.max(&self.position[self.key_offset..]).to_vec()));
            }
            let Some(key) = key.map(<[u8]>::to_vec) else { return Ok(Step::End) };
            if self.remaining_work == 0 {
                return Ok(Step::Pause(key));
            }
            self.remaining_work -= 1;
            if let Some((txid, value)) = self.take_version(&key).await? {
                return Ok(Step::Row(Row { key, txid, value }));
            }
        }
    }

    /// Returns the newest visible version of `key`, the lowest key, and moves every source past it.
    async fn take_version(&mut self, key: &[u8]) -> Result<Option<StoredVersion<'a>>, BucketError> {
        let tail_row = self.tail_rows.pop_front_if(|(tail_key, _)| tail_key == key);
        let mut version = tail_row.map(|(_, (txid, value))| (txid, value.map(StoredValue::Loaded)));
        self.position.replace_suffix(self.key_offset, key);
        let mut has_finished_cursor = false;
        for cursor in &mut self.cursors {
            if cursor.get_position().is_none_or(|(cursor_key, _)| *cursor_key != *self.position) {
                continue;
            }
            if version.is_none() {
                cursor.seek((&self.position, self.at)).await?;
                if let Some(entry) =
                    cursor.get_entry().filter(|entry| *entry.sort_key == *self.position)
                {
                    version = Some((entry.txid, cursor.run.locate_value(&entry)?));
                }
            }
            // No entry has txid 0, so this skips all the key's versions.
            cursor.seek((&self.position, Txid::ZERO)).await?;
            has_finished_cursor |=
                cursor.get_position().is_none_or(|(key, _)| !key.starts_with(&self.prefix));
        }
        if has_finished_cursor {
            self.remove_finished_cursors();
        }
        Ok(version)
    }
}

/// Converts a stored key, which was validated as UTF-8 when it was written.
pub(super) fn convert_key(key: Vec<u8>) -> String {
    String::from_utf8(key)
        .unwrap_or_else(|error| String::from_utf8_lossy(error.as_bytes()).into_owned())
}
