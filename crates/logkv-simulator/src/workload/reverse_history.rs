//! Histories, newest first.

use anyhow::ensure;
use logkv_client::v1::{Mutation, ReverseHistoryRequest, ReverseHistoryResponse, Transaction};
use logkv_client::{Client, KeySelector, Result};

use super::{Snapshot, Workload};
use crate::checks::CommittedLog;

const MAX_PAGE_COUNT: usize = 8;

impl Workload {
    /// Reads the first pages of the history of a random selector, from `through` down.
    pub(super) async fn read_reverse_history(
        &self,
        client: &Client,
        tenant: &str,
        mut through: Snapshot,
    ) -> Result<()> {
        let selector = self.choose_selector();
        let mut request = ReverseHistoryRequest {
            tenant: tenant.into(),
            selector: Some(selector.clone().into()),
            after: None,
            through: through.to_point(),
            limit: Some(self.random.choose_item(&[1, 3, 100])),
        };
        for page_index in 0..MAX_PAGE_COUNT {
            let invocation = self.create_invocation();
            let page = client.reverse_history(request.clone()).await.inspect_err(|error| {
                self.check_error(tenant, invocation, [through], error);
                let is_in_gap = page_index > 0 && error.previous_txid.is_some();
                self.defer_check(move |_| {
                    ensure!(!is_in_gap, "a page's next_through_txid {through:?} is in a gap");
                    Ok(())
                });
            })?;
            self.check_snapshot(through, page.through_txid);
            self.count_event("pages of reverse histories");
            let (limit, next_request) = (request.limit(), request.into_next_request(&page));
            through = Snapshot::Txid(page.next_through_txid());
            let (tenant, selector) = (tenant.to_owned(), selector.clone());
            self.defer_check(move |log| check_page(log, (&tenant, &selector), limit, &page));
            let Some(next_request) = next_request else { break };
            request = next_request;
        }
        Ok(())
    }
}

fn check_page(
    log: &CommittedLog,
    (tenant, selector): (&str, &KeySelector),
    limit: u32,
    page: &ReverseHistoryResponse,
) -> anyhow::Result<()> {
    let ReverseHistoryResponse { after_txid, through_txid, next_through_txid, .. } = *page;
    let txids = next_through_txid.unwrap_or(after_txid) + 1..=through_txid;
    let select_changes = |transaction: &Transaction| {
        let changes =
            transaction.changes.iter().filter(|change| selector.matches(change.key.as_bytes()));
        let changes: Vec<Mutation> = changes.cloned().collect();
        (!changes.is_empty()).then(|| Transaction { changes, ..transaction.clone() })
    };
    let logged = log.tenants.get(tenant).into_iter().flatten().rev();
    let expected: Vec<_> =
        logged.filter(|each| txids.contains(&each.txid)).filter_map(select_changes).collect();
    ensure!(
        page.transactions == expected
            && expected.len() <= limit as usize
            && next_through_txid.is_none_or(|txid| after_txid < txid && txid < through_txid),
        "{tenant} {selector:?} with limit {limit} has {page:?}; expected {expected:?}"
    );
    Ok(())
}
