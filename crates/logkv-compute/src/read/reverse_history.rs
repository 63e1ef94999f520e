//! The transactions of a txid range, newest first.

use logkv_index::{HistoryQuery, ShardIndex};
use logkv_protocol::v1::response::Outcome;
use logkv_protocol::validation::{parse_page_limit, validate_selector};
use logkv_protocol::{KeySelector, Result, Txid, v1};

use super::{Query, Read, Snapshots};
use crate::Session;
use crate::node::NodeState;
use crate::statistics::OperationKind;

impl Session {
    /// Reads one page of the transactions of a txid range, newest first.
    pub async fn reverse_history(
        &self,
        request: v1::ReverseHistoryRequest,
    ) -> Result<v1::ReverseHistoryResponse> {
        self.run_read(OperationKind::ReverseHistory, self.prepare_reverse_history(request)).await
    }

    pub(crate) fn prepare_reverse_history(
        &self,
        mut request: v1::ReverseHistoryRequest,
    ) -> Result<Read> {
        let context = self.take_forwarded_context(&mut request.tenant);
        let selector = KeySelector::from(request.selector.clone());
        validate_selector(&selector)?;
        let tenant_hash = self.authorize_page(&request.tenant, selector.as_str(), request.limit)?;
        self.create_read(tenant_hash, Query::ReverseHistory(Box::new(request)), context)
    }
}

impl Read {
    pub(super) async fn execute_reverse_history(
        &self,
        state: &NodeState,
        index: &ShardIndex,
        request: &v1::ReverseHistoryRequest,
        [after, through]: Snapshots,
    ) -> Result<Outcome> {
        let (tenant, selector) = (self.get_tenant(), &KeySelector::from(request.selector.clone()));
        let (has_after, limit) =
            (self.get_first_point().is_some(), parse_page_limit(request.limit)?);
        let mut after = if has_after { after } else { state.get_floor_txid(tenant).min(through) };
        let page = loop {
            let query = HistoryQuery { tenant, selector, after, through };
            let outcome = index.read_reverse_history(query, limit).await;
            match outcome.as_ref().err().and_then(|error| error.retention_floor_txid).map(Txid) {
                // The floor has advanced during the read, and the range starts there.
                Some(floor_txid) if !has_after && after < floor_txid && floor_txid <= through => {
                    after = floor_txid
                }
                _ => break outcome?,
            }
        };
        state.admission.add_usage(self.tenant_hash, page.transactions.len());
        Ok(Outcome::ReverseHistory(v1::ReverseHistoryResponse {
            transactions: page.transactions,
            after_txid: after.0,
            through_txid: through.0,
            next_through_txid: page.next_through.map(|txid| txid.0),
        }))
    }
}
