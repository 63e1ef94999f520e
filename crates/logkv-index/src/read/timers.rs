//! What expiry reads besides the [timers](logkv_log::timer) themselves, which a scan returns.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Buf;
use futures::future::try_join_all;
use logkv_log::record::TransactionView;
use logkv_log::timer::{TimerTenant, encode_ttl_key};
use logkv_protocol::v1::Difference;
use logkv_protocol::{Result, Tenant, Timestamp, Txid};
use logkv_storage::{BucketError, Priority};

use super::PREFIX_END;
use super::get::find_in_window;
use super::merge::read_values;
use crate::layer::{Run, RunCursor, SortKey, parse_sort_key};
use crate::shard::{ReadError, VisibleVersion};
use crate::{RangeQuery, ScanPage, ShardIndex};

const CONCURRENT_LOOKUP_COUNT: usize = 256;

/// Timers of one tenant that have entered the tail. They may not be committed.
#[derive(Clone, Copy, Debug)]
pub struct NewTimers {
    /// When the first of them is due.
    pub first_time: Timestamp,
    /// A scan at this txid finds all of them that are in the log.
    pub last_txid: Txid,
}

impl NewTimers {
    /// Extends the description to `other`.
    pub fn merge_with(&mut self, other: Self) {
        self.first_time = self.first_time.min(other.first_time);
        self.last_txid = self.last_txid.max(other.last_txid);
    }
}

/// Returns the sort key and the value of each timer that `view` sets or removes.
pub(crate) fn iterate_timers(
    view: TransactionView<'_>,
) -> impl Iterator<Item = (SortKey, Option<&[u8]>)> {
    let tenant = TimerTenant::new(view.get_tenant());
    let timers = view.iterate_timer_changes();
    timers.map(move |(key, value)| (SortKey::new(tenant.as_tenant(), key.as_bytes()), value))
}

impl ShardIndex {
    /// Returns the timers that were set since the previous call, by tenant. Those that a scan may not
    /// find yet are returned again by the next call, which may be that of a restarted indexer.
    pub fn take_new_timers(&self) -> BTreeMap<String, NewTimers> {
        let (applied_txid, mut taken) = (self.get_applied_txid(), BTreeMap::new());
        for partition in self.partitions.iterate_partitions() {
            if !partition.read_unindexed().tail.new_timers.is_empty() {
                partition.write_unindexed().tail.new_timers.retain(|tenant, timers| {
                    taken.insert(tenant.clone(), *timers);
                    timers.last_txid > applied_txid
                });
            }
        }
        taken
    }

    /// Returns every tenant that has a timer, and some whose timers have all fired.
    pub async fn list_timer_owners(&self) -> Result<BTreeSet<String>> {
        self.retry_read(|| self.collect_timer_owners()).await
    }

    async fn collect_timer_owners(&self) -> Result<BTreeSet<String>, ReadError> {
        let mut owners = BTreeSet::new();
        for partition in self.partitions.iterate_partitions() {
            let tail = &partition.read().tail;
            owners.extend(
                tail.iterate_tenants().filter_map(TimerTenant::parse_owner).map(Into::into),
            );
        }
        // A view that is read after the tails covers whatever was trimmed from them.
        let view = self.partitions.get_view().ok_or(ReadError::NotLoaded)?;
        let searches: Vec<_> =
            view.open_window.runs.iter().map(|run| self.list_owners_in_run(run)).collect();
        owners.extend(try_join_all(searches).await?.into_iter().flatten());
        Ok(owners)
    }

    async fn list_owners_in_run(&self, run: &Run) -> Result<Vec<String>, BucketError> {
        let start = SortKey::new(Tenant { hash: self.range.first, name: "" }, &[]);
        let mut cursor = RunCursor::open(run, (&start, Txid::MAX), Priority::CatchUp).await?;
        let mut owners = Vec::new();
        while let Some((tenant, _)) = cursor.get_position().map(|(key, _)| parse_sort_key(key))
            && self.range.contains(tenant.hash)
        {
            owners.extend(TimerTenant::parse_owner(tenant.name).map(Into::into));
            let end = SortKey::new(tenant, &[PREFIX_END]);
            cursor.seek_to((&end, Txid::MAX)).await?;
            tokio::task::consume_budget().await;
        }
        Ok(owners)
    }

    /// Returns the txid of the last put or delete of each of `keys` up to `at`, if the index still has it.
    /// Unlike [`Self::batch_get`], it neither reads nor caches the values.
    pub async fn find_last_writes(
        &self,
        tenant: Tenant<'_>,
        keys: &[&[u8]],
        at: Txid,
    ) -> Result<Vec<Option<Txid>>> {
        self.retry_read(|| self.collect_last_writes(tenant, keys, at)).await
    }

    async fn collect_last_writes(
        &self,
        tenant: Tenant<'_>,
        keys: &[&[u8]],
        at: Txid,
    ) -> Result<Vec<Option<Txid>>, ReadError> {
        // The writes of a busy tenant hold this lock most of the time, so it is taken once.
        let (mut txids, view) = {
            let contents = self.read_partition(tenant).await;
            let find_txid = |key: &&[u8]| {
                Some(contents.tail.find_version(&self.create_row_key(tenant, key), at)?.0)
            };
            (Vec::from_iter(keys.iter().map(find_txid)), contents.get_view()?)
        };
        let window = view.load_window(&self.context, at).await?;
        let mut lookups = Vec::new();
        for (key, txid) in keys.iter().zip(&mut txids).filter(|(_, txid)| txid.is_none()) {
            let (window, sort_key) = (&window, SortKey::new(tenant, key));
            lookups.push(async move {
                *txid = find_in_window(window, &sort_key, at).await?.map(|(txid, _)| txid);
                Ok::<_, BucketError>(())
            });
        }
        try_join_all(lookups).await?;
        Ok(txids)
    }

    async fn find_uncached(
        &self,
        tenant: Tenant<'_>,
        key: &[u8],
        at: Txid,
    ) -> Result<Option<VisibleVersion>, ReadError> {
        let view = {
            let contents = self.read_partition(tenant).await;
            match contents.tail.find_version(&self.create_row_key(tenant, key), at) {
                None => contents.get_view()?,
                version => return Ok(version),
            }
        };
        let window = view.load_window(&self.context, at).await?;
        let version = find_in_window(&window, &SortKey::new(tenant, key), at).await?;
        let Some((txid, value)) = version else { return Ok(None) };
        let Some(value) = value else { return Ok(Some((txid, None))) };
        Ok(Some((txid, read_values(vec![value]).await?.pop())))
    }

    /// Sets the `ttl_ms` of each key and txid in `versions`, which are current at `at`, if it has one.
    pub async fn fill_ttls(
        &self,
        owner: Tenant<'_>,
        mut versions: Vec<(&str, Txid, &mut u64)>,
        at: Txid,
    ) -> Result<()> {
        let timer_tenant = TimerTenant::new(owner);
        let tenant = timer_tenant.as_tenant();
        let query = RangeQuery::new(tenant, &[], &[], 1);
        if self.scan(query, at, "", true).await? == ScanPage::default() {
            return Ok(());
        }
        for chunk in versions.chunks_mut(CONCURRENT_LOOKUP_COUNT) {
            let keys: Vec<_> =
                chunk.iter().map(|(key, txid, _)| encode_ttl_key(key, *txid)).collect();
            let lookups: Vec<_> = (keys.iter())
                .map(|key| self.retry_read(move || self.find_uncached(tenant, key.as_bytes(), at)))
                .collect();
            let entries = try_join_all(lookups).await?;
            for ((.., ttl_ms), entry) in chunk.iter_mut().zip(entries) {
                **ttl_ms = entry.and_then(|(_, value)| value?.try_get_u64_le().ok()).unwrap_or(0);
            }
            tokio::task::yield_now().await;
        }
        Ok(())
    }

    /// Like [`Self::fill_ttls`], for both sides of the diff between `snapshots`.
    pub(super) async fn fill_diff_ttls(
        &self,
        owner: Tenant<'_>,
        items: &mut [Difference],
        snapshots: [Txid; 2],
    ) -> Result<()> {
        let mut sides = [Vec::new(), Vec::new()];
        for Difference { key, from, to } in items {
            for (side, version) in sides.iter_mut().zip([from, to]) {
                side.extend(
                    version.as_mut().map(|each| (&**key, Txid(each.txid), &mut each.ttl_ms)),
                );
            }
        }
        for (versions, at) in sides.into_iter().zip(snapshots) {
            self.fill_ttls(owner, versions, at).await?;
        }
        Ok(())
    }
}
