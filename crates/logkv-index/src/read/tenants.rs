//! The tenants of a shard, and their usage.

use std::ops::Range;

use futures::future::try_join_all;
use logkv_log::timer::TimerTenant;
use logkv_protocol::v1::TenantSummary;
use logkv_protocol::{Result, Tenant, TenantHash, Txid};
use logkv_storage::{BucketError, Priority};

use super::PREFIX_END;
use super::get::find_in_window;
use super::merge::{KeyMerger, MergeOptions, PageDeadline, RangeQuery, Row, Step};
use crate::layer::{Run, RunCursor, SortKey, parse_sort_key};
use crate::shard::{ReadError, Window};
use crate::{Direction, ShardIndex};

/// A listing samples a tenant with more live keys. So is one that a cold node cannot count in time.
const MAX_COUNTED_KEYS: u64 = 8192;
pub(super) const KEYS_PER_PAGE: usize = 2048;
/// The entries that are sampled in each run, and the keys in the tail. It is a power of two.
const SAMPLE_COUNT: u64 = 64;
/// The adjacent entries in a sample of a delta or an image. They share their cached blocks, so they lower the
/// variance without further reads.
const ENTRIES_PER_SAMPLE: u64 = 5;

/// The keys that samples stand for, and their bytes.
#[derive(Default)]
struct Estimate {
    key_count: f64,
    size_bytes: f64,
}

impl Estimate {
    fn add_sample(&mut self, weight: f64, size_bytes: usize) {
        self.key_count += weight;
        self.size_bytes += weight * size_bytes as f64;
    }
}

/// Returns the ranks of the entries of `tenant` in `run`, and their highest txid if that may exceed `known_txid`.
async fn locate_tenant(
    run: &Run,
    tenant: Tenant<'_>,
    known_txid: Txid,
) -> Result<(Range<u64>, Txid), BucketError> {
    let [start, end] = [&[][..], &[PREFIX_END]].map(|key| SortKey::new(tenant, key));
    let mut cursor = RunCursor::open(run, (&start, Txid::MAX), Priority::CatchUp).await?;
    let ranks = cursor.get_rank()
        ..RunCursor::open(run, (&end, Txid::MAX), Priority::CatchUp).await?.get_rank();
    let max_txid = match known_txid < run.meta.through_txid {
        true => cursor.find_max_txid(ranks.clone()).await?,
        false => known_txid,
    };
    Ok((ranks, max_txid))
}

impl ShardIndex {
    /// Returns the shard's first tenant after `previous`, in hash order, with its usage at `at`.
    pub async fn find_next_tenant(
        &self,
        previous: Option<Tenant<'_>>,
        at: Txid,
    ) -> Result<Option<TenantSummary>> {
        let Some(name) = self.find_next_tenant_name(previous).await? else { return Ok(None) };
        self.summarize_tenant(Tenant::from_stored_name(&name), at).await.map(Some)
    }

    /// Returns the stored name of the shard's first tenant after `previous`, in hash order.
    pub async fn find_next_tenant_name(
        &self,
        previous: Option<Tenant<'_>>,
    ) -> Result<Option<String>> {
        self.retry_read(|| self.find_next_name(previous)).await
    }

    /// Returns the usage of `tenant` at `at`. A large tenant is sampled, so that a listing answers within its
    /// timeout. No bill or quota may use it.
    async fn summarize_tenant(&self, tenant: Tenant<'_>, at: Txid) -> Result<TenantSummary> {
        let mut summary = TenantSummary { tenant: tenant.name.into(), ..TenantSummary::default() };
        let (mut start, page_size) =
            (Vec::new(), self.context.config.page_work_limit.min(KEYS_PER_PAGE));
        let deadline = PageDeadline::start(&self.context.environment);
        // Counting the keys of a base reads their values too.
        let base_key_count = self.retry_read(|| self.count_base_keys(tenant, at)).await?;
        while base_key_count.max(summary.key_count) <= MAX_COUNTED_KEYS && !deadline.has_passed() {
            let query = RangeQuery::new(tenant, &[], &start, page_size);
            match self.retry_read(|| self.count_page(query, at, summary.clone(), deadline)).await? {
                (total, Some(next_start)) => (summary, start) = (total, next_start),
                (mut total, None) => {
                    let find_delete =
                        || self.find_dropped_delete(tenant, at, Txid(total.last_txid));
                    total.last_txid = self.retry_read(find_delete).await?.0;
                    return Ok(total);
                }
            }
            tokio::task::yield_now().await;
        }
        self.retry_read(|| self.estimate_usage(tenant, at, summary.clone())).await
    }

    /// Returns the higher of `last_txid` and the tenant's last delete that the base has dropped.
    async fn find_dropped_delete(
        &self,
        tenant: Tenant<'_>,
        at: Txid,
        last_txid: Txid,
    ) -> Result<Txid, ReadError> {
        let view = self.partitions.get_partition(tenant.hash).read().get_view()?;
        let window = view.load_window(&self.context, at).await?;
        let (base_txid, deltas) =
            (window.runs[0].meta.through_txid, window.get_history()[1..].iter());
        let deltas = deltas
            .filter(|run| last_txid < run.meta.through_txid && run.meta.through_txid <= base_txid);
        let searches: Vec<_> = deltas.map(|run| locate_tenant(run, tenant, last_txid)).collect();
        Ok(try_join_all(searches)
            .await?
            .into_iter()
            .map(|(_, txid)| txid)
            .fold(last_txid, Txid::max))
    }

    /// Returns a lower bound of the tenant's keys in the base, or 0 without one.
    async fn count_base_keys(&self, tenant: Tenant<'_>, at: Txid) -> Result<u64, ReadError> {
        let view = self.partitions.get_partition(tenant.hash).read().get_view()?;
        let run = view.load_window(&self.context, at).await?.runs[0].clone();
        let [start, end] = [&[][..], &[PREFIX_END]].map(|key| SortKey::new(tenant, key));
        Ok(if run.is_state_run { run.count_inner_entries(&start, &end).await? } else { 0 })
    }

    /// Raises the partial counts in `summary` to estimates for the whole tenant.
    async fn estimate_usage(
        &self,
        tenant: Tenant<'_>,
        at: Txid,
        mut summary: TenantSummary,
    ) -> Result<TenantSummary, ReadError> {
        let (mut estimate, mut last_txid) = self.sample_tail(tenant, at);
        let view = self.partitions.get_partition(tenant.hash).read().get_view()?;
        let window = view.load_window(&self.context, at).await?;
        let (deadline, tail_txid) = (PageDeadline::start(&self.context.environment), last_txid);
        let examine_run = async |run: &Run| {
            let (ranks, max_txid) = locate_tenant(run, tenant, tail_txid).await?;
            let samples = self.sample_run(&window, (run, ranks), (tenant, at), deadline).await?;
            Ok::<_, BucketError>((max_txid, samples))
        };
        let examinations: Vec<_> = window.iterate_runs(at).map(examine_run).collect();
        for (max_txid, samples) in try_join_all(examinations).await? {
            last_txid = last_txid.max(max_txid);
            estimate.key_count += samples.key_count;
            estimate.size_bytes += samples.size_bytes;
        }
        let last_txid = self.find_dropped_delete(tenant, at, last_txid).await?;
        summary.key_count = summary.key_count.max(estimate.key_count.round() as u64);
        summary.size_bytes = summary.size_bytes.max(estimate.size_bytes.round() as u64);
        summary.last_txid = last_txid.min(at).0;
        Ok(summary)
    }

    /// Returns the estimate for the keys in the tail, and the tenant's last txid there or 0.
    fn sample_tail(&self, tenant: Tenant<'_>, at: Txid) -> (Estimate, Txid) {
        let (tail, mut estimate) =
            (&self.partitions.get_partition(tenant.hash).read().tail, Estimate::default());
        let key_count = tail.get_key_count(tenant.name);
        let step = key_count.div_ceil(SAMPLE_COUNT as usize).max(1);
        let weight = key_count as f64 / key_count.div_ceil(step) as f64;
        for key in tail.iterate_keys(tenant, &[], Direction::Forward).step_by(step) {
            if let Some((_, Some(value))) = tail.find_version(&self.create_row_key(tenant, key), at)
            {
                estimate.add_sample(weight, key.len() + value.len());
            }
        }
        (estimate, tail.find_last_txid(tenant.name, at).unwrap_or_default())
    }

    /// Returns the estimate from evenly spaced entries among `ranks` that are their key's current value.
    /// It takes fewer after `deadline`.
    async fn sample_run(
        &self,
        window: &Window,
        (run, ranks): (&Run, Range<u64>),
        (tenant, at): (Tenant<'_>, Txid),
        deadline: PageDeadline<'_>,
    ) -> Result<Estimate, BucketError> {
        let entry_count = ranks.end.saturating_sub(ranks.start);
        let sample_count = entry_count.min(SAMPLE_COUNT);
        let mut cursor =
            RunCursor::open(run, (&SortKey::new(tenant, &[]), at), Priority::CatchUp).await?;
        let (mut estimate, mut taken_count) = (Estimate::default(), 0u32);
        // In bit-reversed order, the first samples are spread over all of `ranks`.
        let indexes =
            (0..SAMPLE_COUNT).map(|index| index.reverse_bits() >> (64 - SAMPLE_COUNT.ilog2()));
        for index in indexes.filter(|index| *index < sample_count) {
            if taken_count > 0 && deadline.has_passed() {
                break;
            }
            taken_count += 1;
            // A random offset within each stride keeps a periodic pattern of keys from biasing it.
            let offset = index as f64 + self.context.environment.get_random_fraction();
            let weight = entry_count as f64 / sample_count as f64;
            let length = if run.is_state_run { 1 } else { ENTRIES_PER_SAMPLE.min(weight as u64) };
            for offset in ((offset * weight) as u64..).take(length as usize) {
                cursor.move_to_rank(ranks.start + offset % entry_count).await?;
                let Some((sort_key, txid)) = cursor.get_position() else { continue };
                let key = self.create_row_key(tenant, parse_sort_key(sort_key).1);
                let is_in_tail = self
                    .partitions
                    .get_partition(tenant.hash)
                    .read()
                    .tail
                    .find_version(&key, at)
                    .is_some();
                if !is_in_tail
                    && !window.has_earlier_copy(run, (sort_key, txid))
                    && let Some((newest_txid, Some(value))) =
                        find_in_window(window, sort_key, at).await?
                    && newest_txid == txid
                {
                    estimate.add_sample(weight / length as f64, key.key.len() + value.get_length());
                }
            }
        }
        let factor = sample_count as f64 / f64::from(taken_count.max(1));
        Ok(Estimate {
            key_count: estimate.key_count * factor,
            size_bytes: estimate.size_bytes * factor,
        })
    }

    async fn find_next_name(
        &self,
        previous: Option<Tenant<'_>>,
    ) -> Result<Option<String>, ReadError> {
        let start = previous
            .unwrap_or(Tenant { hash: TenantHash(0), name: "" })
            .max(Tenant { hash: self.range.first, name: "" });
        let mut names =
            Vec::from_iter(self.partitions.iterate_partitions().find_map(|partition| {
                let tail = &partition.read().tail;
                let names = tail.iterate_tenants();
                let owners = names.filter(|name| TimerTenant::parse_owner(name).is_none());
                let tenants = owners.map(Tenant::from_stored_name);
                Some(tenants.filter(|tenant| *tenant > start).min()?.name.to_owned())
            }));
        // A view that is read after the tails covers whatever was trimmed from them.
        let view = self.partitions.get_view().ok_or(ReadError::NotLoaded)?;
        let position = SortKey::new(TimerTenant::new(start).as_tenant(), &[PREFIX_END]);
        for run in &view.open_window.runs {
            let cursor = RunCursor::open(run, (&position, Txid::MAX), Priority::CatchUp).await?;
            names.extend(
                cursor.get_position().map(|(key, _)| parse_sort_key(key).0.name.to_owned()),
            );
        }
        let owners = names.iter().map(|name| TimerTenant::parse_owner(name).unwrap_or(name));
        let tenants = owners.map(Tenant::from_stored_name);
        Ok(tenants
            .filter(|tenant| self.range.contains(tenant.hash))
            .min()
            .map(|tenant| tenant.name.to_owned()))
    }

    pub(super) async fn count_page(
        &self,
        query: RangeQuery<'_>,
        at: Txid,
        mut summary: TenantSummary,
        deadline: PageDeadline<'_>,
    ) -> Result<(TenantSummary, Option<Vec<u8>>), ReadError> {
        let mut snapshot = self.take_snapshot(&query, at, usize::MAX).await?;
        let mut merger =
            KeyMerger::open(&mut snapshot, &query, MergeOptions::new(query.limit, deadline))
                .await?;
        loop {
            match merger.next_row().await? {
                Step::Row(Row { key, txid, value }) => {
                    summary.last_txid = summary.last_txid.max(txid.0);
                    summary.key_count += u64::from(value.is_some());
                    summary.size_bytes +=
                        value.map_or(0, |value| key.len() + value.get_length()) as u64;
                }
                Step::Pause(key) => return Ok((summary, Some(key))),
                Step::End => return Ok((summary, None)),
            }
        }
    }
}
