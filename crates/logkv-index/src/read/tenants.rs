//! The tenants of a shard, and their usage.

use logkv_protocol::v1::TenantSummary;
use logkv_protocol::{Result, Tenant, TenantHash, Txid};
use logkv_storage::Priority;

use super::merge::{KeyMerger, RangeQuery, Row, Step};
use crate::ShardIndex;
use crate::layer::{RunCursor, SortKey, parse_sort_key};
use crate::view::ReadError;

impl ShardIndex {
    /// Returns the shard's first tenant after `previous`, in hash order, with its usage at `at`.
    /// Counting takes time in proportion to the tenant's keys.
    pub async fn find_next_tenant(
        &self,
        previous: Option<Tenant<'_>>,
        at: Txid,
    ) -> Result<Option<TenantSummary>> {
        let Some(name) = self.retry_read(|| self.find_next_name(previous)).await? else {
            return Ok(None);
        };
        let tenant = Tenant::parse(&name)?;
        let (mut summary, mut start) =
            (TenantSummary { tenant: name.clone(), ..TenantSummary::default() }, Some(Vec::new()));
        while let Some(key) = start {
            let query = RangeQuery { tenant, prefix: &[], start: &key, limit: usize::MAX };
            (summary, start) =
                self.retry_read(|| self.count_page(query, at, summary.clone())).await?;
            tokio::task::yield_now().await;
        }
        Ok(Some(summary))
    }

    async fn find_next_name(
        &self,
        previous: Option<Tenant<'_>>,
    ) -> Result<Option<String>, ReadError> {
        let start = previous
            .unwrap_or(Tenant { hash: TenantHash(0), name: "" })
            .max(Tenant { hash: self.range.first, name: "" });
        let (view, mut names) = {
            let contents = self.contents.read();
            let next = contents
                .tail
                .iterate_tenants()
                .flat_map(Tenant::parse)
                .filter(|tenant| *tenant > start)
                .min();
            (contents.get_view()?, Vec::from_iter(next.map(|tenant| tenant.name.to_owned())))
        };
        let position = SortKey::new(start, &[u8::MAX]);
        for run in &view.open_window.runs {
            let cursor = RunCursor::open(run, (&position, Txid::MAX), Priority::CatchUp).await?;
            names.extend(
                cursor.get_position().map(|(key, _)| parse_sort_key(key).0.name.to_owned()),
            );
        }
        let tenants = names.iter().flat_map(|name| Tenant::parse(name));
        Ok(tenants
            .filter(|tenant| self.range.contains(tenant.hash))
            .min()
            .map(|tenant| tenant.name.to_owned()))
    }

    async fn count_page(
        &self,
        query: RangeQuery<'_>,
        at: Txid,
        mut summary: TenantSummary,
    ) -> Result<(TenantSummary, Option<Vec<u8>>), ReadError> {
        let mut snapshot = self.take_snapshot(&query, at, usize::MAX).await?;
        let mut merger =
            KeyMerger::open(&mut snapshot, &query, self.context.config.page_work_limit.min(2048))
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
