//! The usage of a period: the totals at its end, less those at its start.

use std::ops::{Bound, RangeInclusive};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use logkv_log::format::{Position, USAGE_PREFIX};
use logkv_log::state::StoreSettings;
use logkv_log::usage::{Hour, UsageRow, UsageTotals};
use logkv_log::wire::UsageQuery;
use logkv_protocol::{Error, ErrorCode, Result, Tenant, v1};
use logkv_storage::{BucketError, Priority};
use quick_cache::unsync::Cache;
use tokio::sync::Mutex;

use super::repair::describe_loss;
use super::{UsageServer, UsageSnapshot};

/// Each takes about 250 bytes for a tenant.
const MAX_CACHED_ARCHIVES: usize = 8;
const HOUR_END_TIMEOUT: Duration = Duration::from_secs(3);

/// The archives that were used recently. Its holder reads one at a time.
pub(super) struct ArchiveCache(Mutex<Cache<Position, Arc<UsageTotals>>>);

impl Default for ArchiveCache {
    fn default() -> Self {
        Self(Mutex::new(Cache::new(MAX_CACHED_ARCHIVES)))
    }
}

impl UsageServer {
    pub(super) async fn read_page(&self, query: UsageQuery) -> Result<v1::GetUsageResponse> {
        let read_totals = async {
            let UsageSnapshot { totals, counted } = self.wait_for_hour(query.to_hour).await?;
            check_period(&query, &totals)?;
            // A restored or copied archive may have other losses than `totals`, and then other `hour_ends`.
            let last = self.read_totals_before(query.to_hour, &totals).await?;
            let read_first = async {
                check_period(&query, &last)?;
                let first = self.read_totals_before(query.from_hour, &last).await?;
                check_continuation(&first, &last).map(|()| first)
            };
            let first = read_first.await;
            if matches!(first, Err(BucketError::Corrupt { .. })) {
                // An operator may replace either archive.
                self.archives.0.lock().await.clear();
            }
            Ok((first?, last, counted))
        };
        let (first, last, counted) = read_totals.await.map_err(convert_bucket_error)?;
        let settings = self.log.read_state(|view| view.state.committed.control.settings.clone());
        let create_page = move || {
            let (tenants, next_cursor) = list_rows(&query, [&first, &last], &settings);
            v1::GetUsageResponse {
                tenants,
                next_cursor,
                from_time_us: query.from_hour.get_start().0,
                to_time_us: query.to_hour.get_start().0,
                is_final: counted.commit_time >= query.to_hour.get_start(),
                counted_txid: counted.last_txid.0,
            }
        };
        Ok(self.log.process.environment.run_blocking(create_page).await)
    }

    /// Returns the committed usage. If `hour` has started, it waits briefly until that covers the earlier ones.
    async fn wait_for_hour(&self, hour: Hour) -> Result<UsageSnapshot, BucketError> {
        let is_final = |snapshot: &UsageSnapshot| snapshot.counted.commit_time >= hour.get_start();
        if !is_final(&self.wait_for_snapshot().await?)
            && hour.get_start() <= self.log.get_store_time()
        {
            self.is_hour_end_requested.store(true, Relaxed);
            self.pass_signal.notify_one();
            let mut snapshots = self.snapshot.subscribe();
            let change = snapshots.wait_for(|snapshot| snapshot.iter().flatten().all(is_final));
            drop(self.log.process.environment.timeout(HOUR_END_TIMEOUT, change).await);
        }
        self.wait_for_snapshot().await
    }

    async fn read_totals_before(
        &self,
        hour: Hour,
        current: &Arc<UsageTotals>,
    ) -> Result<Arc<UsageTotals>, BucketError> {
        if current.hour < hour {
            return Ok(current.clone());
        }
        let Some((_, end)) = current.hour_ends.range(..hour).next_back() else {
            return Ok(Arc::default());
        };
        let mut cache = self.archives.0.lock().await;
        if let Some(totals) = cache.get(end) {
            return Ok(totals.clone());
        }
        let bucket = self.log.process.bucket.with_priority(Priority::Foreground);
        let totals = Arc::new(UsageTotals::read(&bucket, *end).await?);
        cache.insert(*end, totals.clone());
        Ok(totals)
    }
}

/// Fails if `totals` lack records of an hour of `query`.
fn check_period(query: &UsageQuery, totals: &UsageTotals) -> Result<(), BucketError> {
    let is_in_period = |hours: &&RangeInclusive<Hour>| {
        query.from_hour <= *hours.end() && *hours.start() < query.to_hour
    };
    match totals.lost_hours.iter().find(is_in_period) {
        Some(hours) => Err(BucketError::corrupt(USAGE_PREFIX, describe_loss(hours))),
        None => Ok(()),
    }
}

/// Fails unless `last` less `first` is the sum of the records between them.
fn check_continuation(first: &UsageTotals, last: &UsageTotals) -> Result<(), BucketError> {
    let cause =
        "the later totals do not continue it, since one of the two was computed again after a loss";
    match last.is_continuation_of(first) {
        true => Ok(()),
        false => Err(BucketError::corrupt(&UsageTotals::get_object_name(first.end), cause)),
    }
}

/// Returns the rows of a page, and the stored name of its last one if another follows.
fn list_rows(
    query: &UsageQuery,
    [first, last]: [&UsageTotals; 2],
    settings: &StoreSettings,
) -> (Vec<v1::TenantUsage>, Option<String>) {
    let prefix = query.tenant.as_deref().unwrap_or_default();
    let start = match query.previous_name.as_str() {
        name if name < prefix => Bound::Included(prefix),
        name => Bound::Excluded(name),
    };
    let mut rows = (last.rows.range::<str, _>((start, Bound::Unbounded)))
        .take_while(|(name, _)| name.starts_with(prefix))
        .map(|(name, row)| (Tenant::from_stored_name(name), row))
        .filter(|(tenant, _)| query.tenant.is_none() || tenant.get_public_name() == prefix)
        .filter_map(|(tenant, row)| {
            let usage =
                subtract_rows(row, &first.rows.get(tenant.name).copied().unwrap_or_default());
            (usage != v1::TenantUsage::default()).then_some((tenant, usage))
        });
    let page = Vec::from_iter(rows.by_ref().take(query.limit));
    let last_name = rows.next().and(page.last()).map(|(tenant, _)| tenant.name.to_owned());
    let add_tenant = |(tenant, usage): (Tenant<'_>, _)| v1::TenantUsage {
        tenant: tenant.get_public_name().into(),
        incarnation: tenant.get_incarnation(),
        is_deleted: !settings.is_current_tenant(tenant),
        ..usage
    };
    (page.into_iter().map(add_tenant).collect(), last_name)
}

fn subtract_rows(last: &UsageRow, first: &UsageRow) -> v1::TenantUsage {
    v1::TenantUsage {
        write_count: last.write_count - first.write_count,
        written_bytes: last.written_bytes - first.written_bytes,
        read_count: last.read_count - first.read_count,
        read_bytes: last.read_bytes - first.read_bytes,
        watch_event_count: last.watch_event_count - first.watch_event_count,
        size_bytes: last.get_last_size().map_or(0, |size| size.size_bytes),
        ..Default::default()
    }
}

fn convert_bucket_error(error: BucketError) -> Error {
    let code = match error {
        BucketError::NotFound(_) | BucketError::Corrupt { .. } => ErrorCode::DataCorrupt,
        _ => ErrorCode::Unavailable,
    };
    Error::new(code, format!("cannot read the usage: {}", error.get_public_message()))
}
