//! Fetching what the next pages of an aggregate or a diff will read, into the cache.

use std::collections::BTreeMap;

use futures::future::try_join_all;
use logkv_protocol::Txid;
use logkv_storage::{BucketError, READ_AHEAD_BYTES};

use super::merge::RangeQuery;
use crate::ShardIndex;
use crate::layer::{ExtentRead, SortKey};
use crate::shard::Window;

/// The most bytes that are fetched ahead in one file.
const MAX_FILE_WINDOW_BYTES: u64 = 8 << 20;
/// The pages for which a file's values are fetched ahead.
const WINDOW_PAGE_COUNT: u64 = 16;
/// A page reads a file sequentially if its values fill at least the inverse of this share of their span.
const MAX_SPAN_FACTOR: u64 = 4;

impl ShardIndex {
    /// Starts fetching the blocks that a forward merge of `query` at `at` reads next. Waits only for footers.
    pub(super) async fn prefetch_next_blocks(
        &self,
        window: &Window,
        query: &RangeQuery<'_>,
        at: Txid,
    ) -> Result<(), BucketError> {
        let low = SortKey::new(query.tenant, &query.clamp_start());
        let high = SortKey::new(query.tenant, &query.get_end_boundary());
        let runs = window.iterate_runs(at);
        let size_bytes = self.get_file_window_size(runs.clone().count()) / 2;
        let prefetches: Vec<_> = runs
            .map(|run| run.prefetch_blocks((&low, &high), query.direction, size_bytes))
            .collect();
        try_join_all(prefetches).await.map(drop)
    }

    /// Starts fetching the bytes that follow `reads`, in each uncached file that they read sequentially.
    pub(super) fn prefetch_next_values<'a>(&self, reads: impl Iterator<Item = ExtentRead<'a>>) {
        let mut files = BTreeMap::new();
        for ExtentRead { source, extent, .. } in
            reads.filter(|read| !read.source.object.is_complete())
        {
            let range = extent.get_range();
            let (_, span, size_bytes) =
                files.entry(source.id).or_insert((source, range.clone(), 0));
            *span = span.start.min(range.start)..span.end.max(range.end);
            *size_bytes += range.end - range.start;
        }
        files.retain(|_, (_, span, size_bytes)| {
            span.end - span.start <= MAX_SPAN_FACTOR * *size_bytes
        });
        let max_window_bytes = self.get_file_window_size(files.len());
        for (source, span, _) in files.into_values() {
            let window_bytes = max_window_bytes.min((span.end - span.start) * WINDOW_PAGE_COUNT);
            let end = source.object.get_size().min(span.end + window_bytes);
            // A page that reads less than a block ahead would fetch whole parts for a few values.
            if window_bytes >= READ_AHEAD_BYTES / WINDOW_PAGE_COUNT {
                for part in span.start / READ_AHEAD_BYTES..end.div_ceil(READ_AHEAD_BYTES) {
                    let offset = span.start.max(part * READ_AHEAD_BYTES);
                    source.object.start_read_ahead(offset..(part + 1) * READ_AHEAD_BYTES, 0);
                }
            }
        }
    }

    /// Returns the bytes that may be fetched ahead in each of `file_count` files.
    fn get_file_window_size(&self, file_count: usize) -> u64 {
        let total_bytes =
            self.context.cache.get_read_ahead_capacity().min(4 * MAX_FILE_WINDOW_BYTES);
        MAX_FILE_WINDOW_BYTES.min(total_bytes / file_count.max(1) as u64)
    }
}
