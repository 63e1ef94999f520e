//! The keys of one tenant at one txid, merged from the tail and the runs of a window.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::try_join_all;
use logkv_protocol::{Tenant, Txid};
use logkv_storage::{BucketError, Priority};

use crate::ShardIndex;
use crate::layer::{Extent, Run, RunCursor, SortKey, ValueLocation};
use crate::tail::VisibleVersion;
use crate::view::{ReadError, Window};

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
    window: Arc<Window>,
    tail_rows: VecDeque<(Vec<u8>, VisibleVersion)>,
    /// The first key of the tail that was not copied, at which the page must end.
    tail_end: Option<Vec<u8>>,
    at: Txid,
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
        let view = {
            let contents = self.contents.read();
            let keys =
                contents.tail.iterate_keys(query.tenant.name, query.start.max(query.prefix), at);
            for (index, (key, version)) in
                keys.take_while(|(key, _)| key.starts_with(query.prefix)).enumerate()
            {
                if live_row_count == 0
                    || index == MAX_TAIL_KEYS_PER_PAGE.min(self.context.config.page_work_limit)
                {
                    tail_end = Some(key.to_vec());
                    break;
                }
                live_row_count -= usize::from(matches!(version, Some((_, Some(_)))));
                tail_rows.extend(version.map(|version| (key.to_vec(), version)));
            }
            contents.get_view()?
        };
        Ok(Snapshot { window: view.load_window(&self.context, at).await?, tail_rows, tail_end, at })
    }
}

/// A value that may not have been read yet.
pub(super) enum RowValue<'a> {
    Loaded(Bytes),
    Stored { run: &'a Run, source_index: u32, extent: Extent, checksum: u64 },
}

impl RowValue<'_> {
    pub fn get_length(&self) -> usize {
        match self {
            Self::Loaded(value) => value.len(),
            Self::Stored { extent, .. } => extent.length as usize,
        }
    }

    async fn read(&self) -> Result<Bytes, BucketError> {
        match *self {
            Self::Loaded(ref value) => Ok(value.clone()),
            Self::Stored { run, source_index, extent, checksum } => {
                let value = run.read_value(
                    source_index,
                    ValueLocation::Source { extent, checksum },
                    Priority::Foreground,
                );
                Ok(value.await?.unwrap_or_default())
            }
        }
    }
}

/// Reads values in order while they are cached, and all the rest in parallel.
pub(super) async fn read_values(values: Vec<RowValue<'_>>) -> Result<Vec<Bytes>, BucketError> {
    let mut output = Vec::with_capacity(values.len());
    let mut values = values.into_iter().peekable();
    while let Some(value) = values.peek() {
        match value {
            RowValue::Loaded(_) => output.extend(values.next().and_then(|value| {
                if let RowValue::Loaded(bytes) = value { Some(bytes) } else { None }
            })),
            RowValue::Stored { .. } => {
                let Some(bytes) = value.read().now_or_never() else { break };
                output.push(bytes?);
                values.next();
            }
        }
    }
    let remaining: Vec<_> = values.collect();
    if !remaining.is_empty() {
        output.extend(try_join_all(remaining.iter().map(RowValue::read)).await?);
    }
    Ok(output)
}

pub(super) struct Row<'a> {
    pub key: Vec<u8>,
    pub txid: Txid,
    /// `None` for a delete.
    pub value: Option<RowValue<'a>>,
}

pub(super) enum Step<'a> {
    Row(Row<'a>),
    /// The page must end here. Every key below this one has been returned.
    Pause(Vec<u8>),
    End,
}

pub(super) struct KeyMerger<'a> {
    /// Newest first. Invariant: each is at an entry under the prefix, at or after `position`.
    cursors: Vec<RunCursor<'a>>,
    tail_rows: VecDeque<(Vec<u8>, VisibleVersion)>,
    tail_end: Option<Vec<u8>>,
    tenant: Tenant<'a>,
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
        let Snapshot { window, tail_rows, tail_end, at } = snapshot;
        let (position, at) = (SortKey::new(query.tenant, query.start.max(query.prefix)), *at);
        let open_cursor = |run| RunCursor::open(run, (&position, at), Priority::Foreground);
        let (mut runs, mut cursors) =
            (window.iterate_runs(at).collect::<Vec<_>>().into_iter(), Vec::new());
        while let Some(cursor) =
            runs.as_slice().first().and_then(|run| open_cursor(run).now_or_never())
        {
            cursors.push(cursor?);
            runs.next();
        }
        if runs.len() > 0 {
            cursors.extend(try_join_all(runs.map(open_cursor)).await?);
        }
        let prefix = SortKey::new(query.tenant, query.prefix);
        let (tail_rows, tail_end, key_offset) =
            (std::mem::take(tail_rows), tail_end.take(), prefix.len() - query.prefix.len());
        let mut merger = Self {
            cursors,
            tail_rows,
            tail_end,
            tenant: query.tenant,
            prefix,
            key_offset,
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
        self.position = SortKey::new(self.tenant, key);
        while self.tail_rows.pop_front_if(|(tail_key, _)| **tail_key < *key).is_some() {}
        for cursor in &mut self.cursors {
            cursor.seek((&self.position, self.at)).await?;
        }
        self.remove_finished_cursors();
        Ok(())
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
    async fn take_version(
        &mut self,
        key: &[u8],
    ) -> Result<Option<(Txid, Option<RowValue<'a>>)>, BucketError> {
        let tail_row = self.tail_rows.pop_front_if(|(tail_key, _)| tail_key == key);
        let mut version = tail_row.map(|(_, (txid, value))| (txid, value.map(RowValue::Loaded)));
        self.position = SortKey::new(self.tenant, key);
        let mut has_finished_cursor = false;
        for cursor in &mut self.cursors {
            if cursor
                .get_position()
                .is_none_or(|(cursor_key, _)| cursor_key[self.key_offset..] != *key)
            {
                continue;
            }
            if version.is_none() {
                cursor.seek((&self.position, self.at)).await?;
                version = cursor.get_entry().filter(|entry| *entry.sort_key == *self.position).map(
                    |entry| {
                        (
                            entry.txid,
                            match entry.value {
                                ValueLocation::Deleted => None,
                                ValueLocation::Inline(value) => {
                                    Some(RowValue::Loaded(Bytes::copy_from_slice(value)))
                                }
                                ValueLocation::Source { extent, checksum } => {
                                    Some(RowValue::Stored {
                                        run: cursor.run,
                                        source_index: entry.source_index,
                                        extent,
                                        checksum,
                                    })
                                }
                            },
                        )
                    },
                );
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
