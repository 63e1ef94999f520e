//! One page of the keys whose values differ between two txids.
//!
//! It merges the keys of both snapshots, and after a few equal ones seeks to the next changed key.

use std::time::Duration;

use logkv_protocol::limits::PAGE_SIZE_BYTES;
use logkv_protocol::v1::{Difference, Version};
use logkv_protocol::{Result, Txid};
use logkv_storage::BucketError;

use super::changed_keys::ChangedKeys;
use super::merge::{
    KeyMerger, MergeOptions, PageDeadline, RangeQuery, Step, convert_key, read_values,
};
use crate::ShardIndex;
use crate::layer::StoredValue;
use crate::shard::ReadError;

/// The consecutive keys without a change after which a search costs less than merging further.
const EQUAL_KEYS_BEFORE_SEARCH: usize = 2;
/// A later page reads ahead if it has merged at most this many keys for each changed one.
const MAX_DENSE_KEYS_PER_ITEM: usize = 4;
/// On a cold node, every seek may wait for the bucket. A page ends at a search after this time.
const MAX_SEARCH_DURATION: Duration = Duration::from_millis(200);

/// The result of [`ShardIndex::diff`].
#[derive(Debug, Default, PartialEq)]
pub struct DiffPage {
    /// In key order.
    pub items: Vec<Difference>,
    /// The `start` of the next page, or `None` at the end.
    pub next_start: Option<Vec<u8>>,
}

/// What a diff returns of the values that differ.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum DiffValues {
    Bytes,
    /// It reads none, and so they do not limit a page.
    Lengths,
}

impl ShardIndex {
    /// Compares the keys at two txids. A key that was rewritten with the same value does not differ.
    pub async fn diff(&self, query: RangeQuery<'_>, from: Txid, to: Txid) -> Result<DiffPage> {
        let mut page = self.read_diff_page(query, [from, to]).await?;
        page.items.retain(has_difference);
        Ok(page)
    }

    /// Like [`Self::diff`], but sets each version's `ttl_ms` and compares that too.
    pub async fn diff_with_ttls(
        &self,
        query: RangeQuery<'_>,
        from: Txid,
        to: Txid,
    ) -> Result<DiffPage> {
        let mut page = self.read_diff_page(query, [from, to]).await?;
        self.fill_diff_ttls(query.tenant, &mut page.items, [from, to]).await?;
        page.items.retain(has_difference);
        Ok(page)
    }

    async fn read_diff_page(&self, query: RangeQuery<'_>, txids: [Txid; 2]) -> Result<DiffPage> {
        Ok(self.retry_read(|| self.diff_page(query, txids, DiffValues::Bytes)).await?.0)
    }

    /// Returns the keys whose versions differ, and the length of each version's value, in their order.
    pub(super) async fn diff_page(
        &self,
        query: RangeQuery<'_>,
        [from, to]: [Txid; 2],
        diff_values: DiffValues,
    ) -> Result<(DiffPage, Vec<usize>), ReadError> {
        let page_deadline = PageDeadline::start(&self.context.environment);
        let (mut old, mut new) = futures::try_join!(
            self.take_snapshot(&query, from, usize::MAX),
            self.take_snapshot(&query, to, usize::MAX)
        )?;
        let work_limit = self.context.config.page_work_limit;
        let windows = [old.window.clone(), new.window.clone()];
        let mut changed_keys = ChangedKeys::open([&old, &new], &query, work_limit);
        let options = MergeOptions::new(work_limit, page_deadline);
        let (old, new) = futures::try_join!(
            KeyMerger::open(&mut old, &query, options),
            KeyMerger::open(&mut new, &query, options)
        )?;
        let mut mergers = [old, new];
        let mut steps = [mergers[0].next_row().await?, mergers[1].next_row().await?];
        let (mut items, mut values, mut size_bytes) = (Vec::new(), Vec::new(), 0);
        let environment = self.context.bucket.get_environment();
        let (deadline, mut equal_count) = (environment.get_instant() + MAX_SEARCH_DURATION, 0);
        let has_time = || environment.get_instant() < deadline;
        let next_start = loop {
            let Some(key) = steps.iter().filter_map(Step::get_key).min().map(<[u8]>::to_vec) else {
                break None;
            };
            let is_paused = steps
                .iter()
                .any(|step| matches!(step, Step::Pause(pause_key) if *pause_key == key));
            if is_paused || items.len() == query.limit || size_bytes >= PAGE_SIZE_BYTES {
                break Some(key);
            }
            if equal_count == EQUAL_KEYS_BEFORE_SEARCH
                && let Some(changed_keys) = &mut changed_keys
            {
                match changed_keys.find_next_key(&key, &has_time).await? {
                    Some(key) if has_time() => seek_mergers(&mut mergers, &mut steps, &key).await?,
                    next_start => break next_start,
                }
                equal_count = 0;
                continue;
            }
            let mut sides = [None, None];
            for ((side, step), merger) in sides.iter_mut().zip(&mut steps).zip(&mut mergers) {
                if step.get_key() == Some(&key)
                    && let Step::Row(row) = std::mem::replace(step, merger.next_row().await?)
                {
                    *side = row.value.map(|value| (row.txid, value));
                }
            }
            let [from, to] = sides.each_ref().map(|side| {
                side.as_ref().map(|(txid, _)| Version { txid: txid.0, ..Version::default() })
            });
            equal_count = if from == to { equal_count + 1 } else { 0 };
            if from != to {
                size_bytes += key.len();
                if diff_values == DiffValues::Bytes {
                    size_bytes +=
                        sides.iter().flatten().map(|(_, value)| value.get_length()).sum::<usize>();
                }
                values.extend(sides.into_iter().flatten().map(|(_, value)| value));
                items.push(Difference { key: convert_key(key), from, to });
            }
        };
        let value_lengths = values.iter().map(StoredValue::get_length).collect();
        if diff_values == DiffValues::Bytes {
            let work = mergers.iter().map(|merger| work_limit - merger.get_remaining_work()).max();
            let is_dense = work <= Some(items.len() * MAX_DENSE_KEYS_PER_ITEM);
            // Many callers read only the first page.
            if let Some(start) =
                next_start.as_deref().filter(|_| is_dense && !query.start.is_empty())
            {
                self.prefetch_next_values(values.iter().filter_map(StoredValue::get_read));
                let next_query = RangeQuery { start, ..query };
                for (window, at) in windows.iter().zip([from, to]) {
                    self.prefetch_next_blocks(window, &next_query, at).await?;
                }
            }
            let values = read_values(values).await?;
            let versions =
                items.iter_mut().flat_map(|item| item.from.iter_mut().chain(&mut item.to));
            versions.zip(values).for_each(|(version, value)| version.value = value);
        }
        Ok((DiffPage { items, next_start }, value_lengths))
    }
}

fn has_difference(item: &Difference) -> bool {
    let [from, to] = [&item.from, &item.to]
        .map(|side| side.as_ref().map(|version| (&version.value, version.ttl_ms)));
    from != to
}

/// Moves each of `steps` that is below `key` to the first step at or above it.
async fn seek_mergers<'a>(
    mergers: &mut [KeyMerger<'a>; 2],
    steps: &mut [Step<'a>; 2],
    key: &[u8],
) -> Result<(), BucketError> {
    for (merger, step) in mergers.iter_mut().zip(steps) {
        if step.get_key().is_some_and(|step_key| step_key < key) {
            merger.seek_to(key).await?;
            *step = merger.next_row().await?;
        }
    }
    Ok(())
}
