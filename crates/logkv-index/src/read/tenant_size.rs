//! The exact size of a tenant's live keys and values.

use logkv_protocol::v1::{Difference, TenantSummary, Version};
use logkv_protocol::{Result, Tenant, Txid};

use super::merge::{PageDeadline, RangeQuery};
use super::tenants::KEYS_PER_PAGE;
use crate::ShardIndex;

impl ShardIndex {
    /// Returns the size of one page of the keys of `tenant` from `start` on, and the next page's start.
    pub async fn measure_page(
        &self,
        tenant: Tenant<'_>,
        start: &[u8],
        at: Txid,
    ) -> Result<(i64, Option<Vec<u8>>)> {
        let page_size = self.context.config.page_work_limit.min(KEYS_PER_PAGE);
        let query = RangeQuery::new(tenant, &[], start, page_size);
        let deadline = PageDeadline::start(&self.context.environment);
        let count_page = || self.count_page(query, at, TenantSummary::default(), deadline);
        let (summary, next_start) = self.retry_read(count_page).await?;
        Ok((summary.size_bytes as i64, next_start))
    }

    /// Like [`Self::measure_page`], for the growth between two txids. Its cost follows the changed keys.
    pub async fn measure_page_growth(
        &self,
        tenant: Tenant<'_>,
        start: &[u8],
        [from, to]: [Txid; 2],
    ) -> Result<(i64, Option<Vec<u8>>)> {
        let page = self.diff(RangeQuery::new(tenant, &[], start, KEYS_PER_PAGE), from, to).await?;
        let get_growth = |Difference { key, from, to }: &Difference| {
            let get_size = |version: &Version| (key.len() + version.value.len()) as i64;
            to.as_ref().map_or(0, get_size) - from.as_ref().map_or(0, get_size)
        };
        Ok((page.items.iter().map(get_growth).sum(), page.next_start))
    }
}
