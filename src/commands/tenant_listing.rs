//! Reads all tenants.
//!
//! A node counts the keys of one tenant at a time, which on a cold cluster waits for the bucket. So what
//! follows the first page is divided into hash ranges, which are read at once.

use futures::future::try_join_all;
use logkv_compute::{create_tenant_cursor, parse_tenant_cursor_hash};
use logkv_protocol::limits::MAX_PAGE_ROWS;
use logkv_protocol::v1::{ListTenantsRequest, ListTenantsResponse, TenantSummary};
use logkv_protocol::{Result, TenantHash};

/// A node forwards this many listings of one token at once.
const RANGE_COUNT: u64 = 16;
/// The last page of a range overlaps the next range by up to this many rows.
const RANGE_PAGE_ROWS: u32 = 1000;

/// Returns all tenants in name order.
pub async fn read_tenants<F: Future<Output = Result<ListTenantsResponse>>>(
    read_page: impl Fn(ListTenantsRequest) -> F,
) -> Result<Vec<TenantSummary>> {
    let request = ListTenantsRequest { limit: Some(MAX_PAGE_ROWS), cursor: String::new() };
    let ListTenantsResponse { mut tenants, next_cursor } = read_page(request).await?;
    if let Some(cursor) = next_cursor {
        let first_hash = parse_tenant_cursor_hash(&cursor)?.0;
        let width = ((u64::MAX - first_hash) / RANGE_COUNT).max(1);
        let bounds = (1..RANGE_COUNT).filter_map(|index| first_hash.checked_add(index * width));
        let bounds = bounds.map(TenantHash);
        let cursors = [cursor].into_iter().chain(bounds.clone().map(create_tenant_cursor));
        let ranges = cursors.zip(bounds.map(Some).chain([None]));
        let reads = ranges.map(|(cursor, end)| read_range(&read_page, cursor, end));
        tenants.extend(try_join_all(reads).await?.into_iter().flatten());
    }
    tenants.sort_unstable_by(|left, right| left.tenant.cmp(&right.tenant));
    Ok(tenants)
}

/// Returns the tenants from `cursor` up to the hash `end`, exclusive, or else up to the last.
async fn read_range<F: Future<Output = Result<ListTenantsResponse>>>(
    read_page: &impl Fn(ListTenantsRequest) -> F,
    cursor: String,
    end: Option<TenantHash>,
) -> Result<Vec<TenantSummary>> {
    let is_in_range = |hash| end.is_none_or(|end| hash < end);
    let (mut tenants, mut next_cursor) = (Vec::new(), Some(cursor));
    while let Some(cursor) = next_cursor
        && is_in_range(parse_tenant_cursor_hash(&cursor)?)
    {
        let page = read_page(ListTenantsRequest { limit: Some(RANGE_PAGE_ROWS), cursor }).await?;
        tenants.extend(page.tenants);
        next_cursor = page.next_cursor;
    }
    tenants.retain(|summary| is_in_range(TenantHash::from_name(summary.tenant.as_bytes())));
    Ok(tenants)
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use itertools::Itertools;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn slow_pages_are_read_in_parallel_and_each_tenant_is_listed_once() {
        let names = (0..2000).map(|index| format!("tenant-{index}")).sorted().collect_vec();
        let rows = names.iter().map(|name| (TenantHash::from_name(name.as_bytes()), name));
        let rows = &rows.sorted().collect_vec();
        // Each of the 200 pages takes 2 s.
        let read_page = |request: ListTenantsRequest| async move {
            tokio::time::sleep(Duration::from_secs(2)).await;
            let start = parse_tenant_cursor_hash(&request.cursor)?;
            let rows = &rows[rows.partition_point(|(hash, _)| *hash < start)..];
            let create_summary = |(_, name): &(_, &String)| TenantSummary {
                tenant: name.to_string(),
                ..Default::default()
            };
            Ok(ListTenantsResponse {
                tenants: rows.iter().take(10).map(create_summary).collect(),
                next_cursor: rows.get(10).map(|(hash, _)| create_tenant_cursor(*hash)),
            })
        };
        let start = tokio::time::Instant::now();
        let tenants = read_tenants(read_page).await.unwrap();
        assert_eq!(tenants.into_iter().map(|summary| summary.tenant).collect_vec(), names);
        assert!(start.elapsed() < Duration::from_secs(40), "{:?}", start.elapsed());
    }
}
