//! The count, the size and the sum of the keys under a prefix.

use logkv_index::{RangeQuery, ShardIndex};
use logkv_protocol::v1::response::Outcome;
use logkv_protocol::{JsonPointer, Result, Txid, v1};

use super::cursor::{Continuation, continue_aggregate, create_aggregate_cursor};
use super::{Query, Read};
use crate::Session;
use crate::node::NodeState;
use crate::statistics::OperationKind;

/// The keys of a page that count as one get in its tenant's usage of the node.
const KEYS_PER_USAGE_UNIT: usize = 8;

pub(super) struct AggregateQuery {
    pub request: v1::AggregateRequest,
    pub continuation: Continuation,
    pointer: Option<JsonPointer>,
}

impl Session {
    /// Counts and sums one page of the keys under a prefix.
    pub async fn aggregate(&self, request: v1::AggregateRequest) -> Result<v1::AggregateResponse> {
        self.run_read(OperationKind::Aggregate, self.prepare_aggregate(request)).await
    }

    pub(crate) fn prepare_aggregate(&self, mut request: v1::AggregateRequest) -> Result<Read> {
        let context = self.take_forwarded_context(&mut request.tenant);
        let continuation = continue_aggregate(&mut request)?.unwrap_or_default();
        let tenant_hash = self.authorize_page(&request.tenant, &request.prefix, None)?;
        let pointer =
            request.sum.as_ref().map(|text| JsonPointer::parse("sum", text)).transpose()?;
        let query = AggregateQuery { request, continuation, pointer };
        self.create_read(tenant_hash, Query::Aggregate(Box::new(query)), context)
    }
}

impl Read {
    pub(super) async fn execute_aggregate(
        &self,
        state: &NodeState,
        index: &ShardIndex,
        AggregateQuery { request, continuation, pointer }: &AggregateQuery,
        at: Txid,
    ) -> Result<Outcome> {
        let history_id = self.check_history_id(state, at)?;
        let (prefix, start) = (request.prefix.as_bytes(), &continuation.start);
        let query = RangeQuery::new(self.get_tenant(), prefix, start, usize::MAX);
        let page = index.aggregate(query, at, pointer.as_ref()).await?;
        state.admission.add_usage(self.tenant_hash, page.count as usize / KEYS_PER_USAGE_UNIT);
        let create_cursor =
            |start| create_aggregate_cursor(history_id, request, continuation, at, start);
        Ok(Outcome::Aggregate(v1::AggregateResponse {
            read_txid: at.0,
            count: page.count,
            size_bytes: page.size_bytes,
            sum: pointer.as_ref().map(|_| page.sum.to_string()),
            skipped_count: page.skipped_count,
            next_cursor: page.next_start.map(create_cursor).unwrap_or_default(),
        }))
    }
}
