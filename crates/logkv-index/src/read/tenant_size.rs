//! The exact size of a tenant's live keys and values, from the lengths in the index.

use logkv_protocol::v1::{Difference, TenantSummary};
use logkv_protocol::{Result, Tenant, Txid};

use super::diff::DiffValues;
use super::merge::{PageDeadline, RangeQuery};
use super::tenants::KEYS_PER_PAGE;
use crate::ShardIndex;

impl ShardIndex {
    /// Returns the txid of the last image or base that this replica has built, and the size of `tenant` at it.
    pub fn find_compacted_size(&self, tenant: Tenant<'_>) -> Option<(Txid, u64)> {
        let sizes = self.compacted_sizes.lock();
        let sizes = sizes.as_ref().filter(|_| self.range.contains(tenant.hash))?;
        Some((sizes.txid, sizes.get_size(tenant)))
    }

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

    /// Like [`Self::measure_page`], for the growth between two txids of the keys below `end`. Its cost follows
    /// the number of changed keys.
    pub async fn measure_page_growth(
        &self,
        tenant: Tenant<'_>,
        (start, end): (&[u8], Option<&[u8]>),
        txids: [Txid; 2],
    ) -> Result<(i64, Option<Vec<u8>>)> {
        let query = RangeQuery::new(tenant, &[], start, KEYS_PER_PAGE);
        let (page, value_lengths) =
            self.retry_read(|| self.diff_page(query, txids, DiffValues::Lengths)).await?;
        let is_below_end = |key: &[u8]| end.is_none_or(|end| key < end);
        let (mut value_lengths, mut growth_bytes) = (value_lengths.into_iter(), 0);
        for Difference { key, from, to } in &page.items {
            let [from_bytes, to_bytes] = [from, to].map(|version| {
                let length = version.as_ref().and_then(|_| value_lengths.next());
                length.map_or(0, |length| (key.len() + length) as i64)
            });
            if is_below_end(key.as_bytes()) {
                growth_bytes += to_bytes - from_bytes;
            }
        }
        Ok((growth_bytes, page.next_start.filter(|start| is_below_end(start))))
    }
}
