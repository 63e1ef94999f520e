//! One page of the keys whose values differ between two txids.

use logkv_protocol::limits::PAGE_SIZE_BYTES;
use logkv_protocol::v1::{Difference, Version};
use logkv_protocol::{Result, Txid};

use super::merge::{KeyMerger, RangeQuery, Step, convert_key, read_values};
use crate::ShardIndex;
use crate::shard::ReadError;

/// The result of [`ShardIndex::diff`].
#[derive(Debug, Default, PartialEq)]
pub struct DiffPage {
    /// In key order.
    pub items: Vec<Difference>,
    /// The `start` of the next page, or `None` at the end.
    pub next_start: Option<Vec<u8>>,
}

impl ShardIndex {
    /// Compares the keys at two txids. A key that was rewritten with the same value does not differ.
    pub async fn diff(&self, query: RangeQuery<'_>, from: Txid, to: Txid) -> Result<DiffPage> {
        self.retry_read(|| self.diff_page(query, from, to)).await
    }

    async fn diff_page(
        &self,
        query: RangeQuery<'_>,
        from: Txid,
        to: Txid,
    ) -> Result<DiffPage, ReadError> {
        let (mut old, mut new) = futures::try_join!(
            self.take_snapshot(&query, from, usize::MAX),
            self.take_snapshot(&query, to, usize::MAX)
        )?;
        let work_limit = self.context.config.page_work_limit;
        let (old, new) = futures::try_join!(
            KeyMerger::open(&mut old, &query, work_limit),
            KeyMerger::open(&mut new, &query, work_limit)
        )?;
        let mut mergers = [old, new];
        let mut steps = [mergers[0].next_row().await?, mergers[1].next_row().await?];
        let (mut items, mut values, mut size_bytes) = (Vec::new(), Vec::new(), 0);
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
            if from != to {
                size_bytes += key.len()
                    + sides.iter().flatten().map(|(_, value)| value.get_length()).sum::<usize>();
                values.extend(sides.into_iter().flatten().map(|(_, value)| value));
                items.push(Difference { key: convert_key(key), from, to });
            }
        };
        let values = read_values(values).await?;
        let versions = items.iter_mut().flat_map(|item| item.from.iter_mut().chain(&mut item.to));
        versions.zip(values).for_each(|(version, value)| version.value = value);
        items.retain(|item| {
            item.from.as_ref().map(|version| &version.value)
                != item.to.as_ref().map(|version| &version.value)
        });
        Ok(DiffPage { items, next_start })
    }
}
