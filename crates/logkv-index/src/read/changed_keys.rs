//! The keys that were written between two snapshots, which are the only ones that can differ.
//!
//! The deltas of a window hold every change since its image. So for snapshots in one window, or in
//! two neighboring ones, a diff costs about its changes instead of all keys under its prefix.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::sync::Arc;

use futures::future::try_join_all;
use logkv_protocol::Txid;
use logkv_storage::BucketError;

use super::PREFIX_END;
use super::merge::{RangeQuery, Snapshot};
use crate::layer::{Run, SortKey};

/// Examining this many entries costs as much as merging one key.
const ENTRIES_PER_WORK_UNIT: usize = 8;

struct Delta {
    run: Arc<Run>,
    /// No key from the last search's start up to this sort key, exclusive, has changed in `run`.
    next_sort_key: Vec<u8>,
    remaining_entry_count: usize,
}

pub(super) struct ChangedKeys {
    txids: RangeInclusive<Txid>,
    /// Those that may have further changes under the prefix.
    deltas: Vec<Delta>,
    /// The changed keys of the tail, and then its first key that was not examined.
    tail_keys: VecDeque<Vec<u8>>,
    position: SortKey,
    end: SortKey,
    /// The length of the sort key's part before the key.
    key_offset: usize,
}

impl ChangedKeys {
    /// Returns `None` if the windows of `snapshots` do not hold every change between them.
    pub fn open(
        mut snapshots: [&Snapshot; 2],
        query: &RangeQuery<'_>,
        work_limit: usize,
    ) -> Option<Self> {
        snapshots.sort_by_key(|snapshot| snapshot.at);
        let [older, newer] = snapshots;
        let (image, newer_deltas) = newer.window.get_history().split_first()?;
        let older_deltas = match older.window.get_history().split_first()? {
            _ if image.meta.through_txid <= older.at => &[][..],
            (_, deltas) if deltas.last()?.meta.through_txid >= image.meta.through_txid => deltas,
            _ => return None,
        };
        let has_changes =
            |run: &&Arc<Run>| run.meta.through_txid > older.at && run.meta.after_txid < newer.at;
        let runs: Vec<_> = older_deltas.iter().chain(newer_deltas).filter(has_changes).collect();
        let remaining_entry_count = work_limit * ENTRIES_PER_WORK_UNIT / runs.len().max(1);
        let open_delta = |run: &Arc<Run>| Delta {
            run: run.clone(),
            next_sort_key: Vec::new(),
            remaining_entry_count,
        };
        let tail_rows = newer.tail_rows.iter().filter(|(_, (txid, _))| *txid > older.at);
        let position = SortKey::new(query.tenant, &[]);
        Some(Self {
            txids: Txid(older.at.0 + 1)..=newer.at,
            deltas: runs.into_iter().map(open_delta).collect(),
            tail_keys: tail_rows.map(|(key, _)| key).chain(&newer.tail_end).cloned().collect(),
            end: SortKey::new(query.tenant, &[query.prefix, &[PREFIX_END]].concat()),
            key_offset: position.len(),
            position,
        })
    }

    /// Returns a key at or above `start` below which no key from `start` on has changed, or `None`
    /// if no key from `start` on has. It is the first changed key, unless the work limit is reached
    /// or `has_time` returns false. `start` must not be above the end of the copied tail.
    pub async fn find_next_key(
        &mut self,
        start: &[u8],
        has_time: &(impl Fn() -> bool + Sync),
    ) -> Result<Option<Vec<u8>>, BucketError> {
        self.position.replace_suffix(self.key_offset, start);
        while self.tail_keys.pop_front_if(|key| **key < *start).is_some() {}
        let (txids, range) = (&self.txids, (&*self.position, &*self.end));
        let search_delta =
            async |Delta { run, next_sort_key, remaining_entry_count }: &mut Delta| {
                let found = if *remaining_entry_count == 0 {
                    Some(range.0.to_vec())
                } else {
                    let may_continue = |entry_count| {
                        *remaining_entry_count = remaining_entry_count.saturating_sub(entry_count);
                        *remaining_entry_count > 0 && has_time()
                    };
                    run.find_changed_key(range, txids, may_continue).await?
                };
                *next_sort_key = found.unwrap_or_else(|| range.1.to_vec());
                Ok::<_, BucketError>(())
            };
        let passed = self.deltas.iter_mut().filter(|delta| *delta.next_sort_key < *range.0);
        let searches: Vec<_> = passed.map(&search_delta).collect();
        try_join_all(searches).await?;
        self.deltas.retain(|delta| *delta.next_sort_key < *range.1);
        let keys = self.deltas.iter().map(|delta| &delta.next_sort_key[self.key_offset..]);
        Ok(keys.chain(self.tail_keys.front().map(Vec::as_slice)).min().map(<[u8]>::to_vec))
    }
}
