//! A page of a scan from the leaves and the rows, and the pages that create them (journal/row-index.md).
//!
//! The leaves give the keys, so the page is a batch of gets. A key without a row is read from the tail, and a few
//! may be read from the layers. If the page needs more of those, or leaves the cached range, it is merged instead.

use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;

use futures::future::try_join_all;
use logkv_log::timer::TimerTenant;
use logkv_protocol::limits::PAGE_SIZE_BYTES;
use logkv_protocol::v1::Entry;
use logkv_protocol::{Result, Tenant, Txid};
use logkv_runtime::prefetch_value;
use smallvec::SmallVec;

use super::merge::{RangeQuery, convert_key};
use super::scan::ScanPage;
use crate::memory::{Leaf, LeafCache, LeafTenant};
use crate::shard::VisibleVersion;
use crate::{Direction, ShardIndex};

/// A merge costs as much as this many gets from the layers.
const MAX_LAYER_GETS_IN_MEMORY: usize = 8;
const MAX_LAYER_GETS_ON_DISK: usize = 2;
/// A page may pass this many keys without a value, and one more for each row. A merge then drops them from the leaves.
const MAX_DEAD_KEY_COUNT: usize = 16;
/// The keys whose rows are prefetched together.
const BATCH_KEY_COUNT: usize = 32;
/// A longer page is probably part of an export, which reads each row once.
const MAX_OFFERED_ROW_COUNT: usize = 256;
/// A scan's rows share the cost of one merge, so only one scan in this many counts as a read of each.
const SCANS_PER_COUNTED_READ: u64 = 8;

enum LeafStep<'a> {
    Key(&'a [u8]),
    End,
    /// The next keys are not cached.
    Gap,
}

/// Iterates over the keys of consecutive leaves.
struct LeafCursor<'a> {
    cache: &'a LeafCache,
    tenant: LeafTenant<'a>,
    /// The boundaries of the scan, in its direction.
    start: &'a [u8],
    end: &'a [u8],
    direction: Direction,
    at: Txid,
    /// In the order of their visits. They may overlap, since the cache changes meanwhile.
    leaves: SmallVec<[Leaf; 4]>,
    /// The keys of the last leaf that are yet to be returned.
    indexes: Range<usize>,
}

impl LeafCursor<'_> {
    fn next_key(&mut self) -> LeafStep<'_> {
        let direction = self.direction;
        loop {
            if let Some(index) = direction.order_items(&mut self.indexes).next() {
                let leaf = self.leaves.last().expect("indexes is empty without a leaf");
                return LeafStep::Key(leaf.get_key(index));
            }
            let boundary = (self.leaves.last())
                .map_or(self.start, |leaf| direction.order_boundaries(leaf.get_range()).1);
            if direction.compare_keys(boundary, self.end).is_ge() {
                return LeafStep::End;
            }
            let leaf = self.cache.find_leaf(self.tenant, boundary, direction);
            let Some(leaf) = leaf.filter(|leaf| leaf.get_from_txid() <= self.at) else {
                return LeafStep::Gap;
            };
            let [first, last] = [boundary, self.end].map(|end| leaf.count_keys_below(end));
            self.indexes = first.min(last)..first.max(last);
            self.leaves.push(leaf);
        }
    }
}

/// A key of a leaf, and its version once that is found.
struct Candidate {
    key: Vec<u8>,
    version: Option<VisibleVersion>,
}

impl ShardIndex {
    fn get_max_layer_gets(&self) -> usize {
        match self.context.cache.is_state_on_disk() {
            true => MAX_LAYER_GETS_ON_DISK,
            false => MAX_LAYER_GETS_IN_MEMORY,
        }
    }

    /// Returns the reads that a scan adds to each of its rows.
    fn draw_read_count(&self) -> u8 {
        self.context.environment.get_random_u64().is_multiple_of(SCANS_PER_COUNTED_READ).into()
    }

    /// Returns the page that a merge without a delimiter would, unless too little of it is cached. `query.start`
    /// is clamped.
    pub(super) async fn scan_leaves(
        &self,
        query: &RangeQuery<'_>,
        at: Txid,
        keys_only: bool,
    ) -> Result<Option<ScanPage>> {
        let RangeQuery { tenant, start, direction, limit, .. } = *query;
        let mut cursor = LeafCursor {
            cache: &self.context.leaves,
            tenant: self.create_leaf_tenant(tenant),
            start,
            end: &query.get_end_boundary(),
            direction,
            at,
            leaves: SmallVec::new(),
            indexes: 0..0,
        };
        // A get would read a value that the page does not need.
        let mut remaining_gets = if keys_only { 0 } else { self.get_max_layer_gets() };
        let (mut candidates, mut dead_count) = (Vec::new(), 0);
        // The row after the page tells whether there is another page.
        loop {
            let first_index = candidates.len();
            while candidates.len() - dead_count <= limit {
                match cursor.next_key() {
                    LeafStep::Key(key) => {
                        candidates.reserve(BATCH_KEY_COUNT.saturating_sub(candidates.len()));
                        candidates.push(Candidate { key: key.into(), version: None });
                    }
                    LeafStep::End => break,
                    LeafStep::Gap => return Ok(None),
                }
            }
            let added = &mut candidates[first_index..];
            if added.is_empty() {
                break;
            }
            if !self.find_candidate_versions(tenant, added, at, &mut remaining_gets).await? {
                return Ok(None);
            }
            dead_count += added.iter().filter(|row| matches!(row.version, Some((_, None)))).count();
            if dead_count > MAX_DEAD_KEY_COUNT + candidates.len() - dead_count {
                return Ok(None);
            }
        }
        cursor.leaves.iter().for_each(Leaf::mark_as_used);
        cursor.cache.hit_count.fetch_add(1, Relaxed);
        Ok(Some(create_page(candidates, query, keys_only)))
    }

    /// Sets the version of each of `candidates`, or returns false if that takes more than `remaining_gets`.
    async fn find_candidate_versions(
        &self,
        tenant: Tenant<'_>,
        candidates: &mut [Candidate],
        at: Txid,
        remaining_gets: &mut usize,
    ) -> Result<bool> {
        let read_count = self.draw_read_count();
        for batch in candidates.chunks_mut(BATCH_KEY_COUNT) {
            let lookups = batch
                .iter_mut()
                .map(|Candidate { key, version }| (self.create_row_key(tenant, key), version));
            let mut lookups = SmallVec::<[_; BATCH_KEY_COUNT]>::from_iter(lookups);
            let rows = &self.context.rows;
            rows.prefetch_rows(lookups.iter().map(|(key, _)| key.hash), false);
            lookups.retain(|(key, version)| {
                **version = rows.read_version(key, at, read_count);
                // The next lookups run while it arrives.
                if let Some((_, Some(value))) = version {
                    prefetch_value(&**value);
                }
                version.is_none()
            });
            if !lookups.is_empty() {
                let contents = self.read_partition(tenant).await;
                lookups.iter().for_each(|(key, _)| contents.tail.prefetch_key(key.hash));
                lookups
                    .iter()
                    .for_each(|(key, _)| _ = contents.tail.prefetch_version(key.hash, at));
                lookups.retain(|(key, version)| {
                    **version = self.read_tail_version(&contents, key, at, read_count);
                    version.is_none()
                });
            }
            let Some(count) = remaining_gets.checked_sub(lookups.len()) else { return Ok(false) };
            *remaining_gets = count;
        }
        let missing = candidates.iter_mut().filter(|candidate| candidate.version.is_none());
        let gets = Vec::from_iter(missing.map(|Candidate { key, version }| async move {
            let found = self.get(tenant, key, at).await?;
            *version =
                Some(found.map_or((at, None), |found| (Txid(found.txid), Some(found.value))));
            Result::<()>::Ok(())
        }));
        if !gets.is_empty() {
            try_join_all(gets).await?;
        }
        Ok(true)
    }

    /// Offers the range and the rows of `page`, which a merge without a delimiter has returned with its values.
    pub(super) fn offer_page(&self, query: &RangeQuery<'_>, at: Txid, page: &ScanPage) {
        let (rows, tenant) = (&self.context.rows, query.tenant);
        assert!(
            TimerTenant::parse_owner(tenant.name).is_none(),
            "the feed maintains no timer's row"
        );
        let (is_full, read_count) = (!rows.has_free_memory(0), self.draw_read_count());
        if page.items.len() > MAX_OFFERED_ROW_COUNT || is_full && read_count == 0 {
            return;
        }
        let create_key = |item| (self.create_row_key(tenant, get_key(item)), item);
        let mut missing = Vec::from_iter(page.items.iter().map(create_key));
        rows.prefetch_rows(missing.iter().map(|(key, _)| key.hash), false);
        missing.retain(|(key, _)| rows.read_version(key, at, read_count).is_none());
        // A full cache may refuse the rows, and a leaf is useless without them.
        if (!is_full || missing.len() <= self.get_max_layer_gets())
            && !self.offer_page_keys(query, at, page)
        {
            return;
        }
        for batch in missing.chunks(BATCH_KEY_COUNT / 4) {
            let Some(contents) = self.lock_tail_after(tenant, at) else { return };
            for (key, _) in batch {
                contents.tail.prefetch_key(key.hash);
                rows.prefetch_ghost(key.hash);
            }
            for (key, item) in batch {
                let version = (Txid(item.txid), Some(item.value.clone()));
                let (_, next_txid) = contents.tail.find_versions_around(key, at);
                self.cache_version(&contents, key, (&version, next_txid), read_count);
            }
        }
    }

    /// Returns false if the range of `page` cannot become a leaf.
    fn offer_page_keys(&self, query: &RangeQuery<'_>, at: Txid, page: &ScanPage) -> bool {
        let (direction, query_end) = (query.direction, query.get_end_boundary());
        let next_start = (page.next_start.as_deref())
            .filter(|boundary| direction.compare_keys(boundary, &query_end).is_lt());
        // The next scan needs the key that follows the page too. After a pause, it may have no value.
        let next_key = next_start.and_then(|boundary| match direction {
            Direction::Forward => Some(boundary),
            Direction::Reverse => boundary.strip_suffix(&[0]),
        });
        let end = match next_key {
            Some(key) => direction.get_boundary_after(key.into()),
            None => next_start.unwrap_or(&query_end).into(),
        };
        let keys = page.items.iter().map(get_key).chain(next_key);
        let range = query.start.min(&end)..query.start.max(&end);
        direction.compare_keys(query.start, &end).is_lt()
            && self.offer_range(query.tenant, range, direction.order_items(keys).collect(), at)
    }
}

/// `candidates` have their versions, and include the row after the page if there is one.
fn create_page(candidates: Vec<Candidate>, query: &RangeQuery<'_>, keys_only: bool) -> ScanPage {
    let mut page = ScanPage { items: Vec::with_capacity(candidates.len()), ..ScanPage::default() };
    let mut size_bytes = 0;
    for Candidate { key, version } in candidates {
        let (txid, Some(mut value)) = version.expect("every candidate has a version") else {
            continue;
        };
        if page.items.len() == query.limit || size_bytes >= PAGE_SIZE_BYTES {
            page.next_start = Some(query.direction.get_boundary_before(key));
            break;
        }
        if keys_only {
            value = Default::default();
        }
        size_bytes += key.len() + value.len();
        page.items.push(Entry { key: convert_key(key), value, txid: txid.0, ttl_ms: 0 });
    }
    page
}

fn get_key(item: &Entry) -> &[u8] {
    item.key.as_bytes()
}
