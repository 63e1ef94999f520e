//! Ends the transactions that an interrupted bulk command has left in flight.
//!
//! A paused node or a proxy may deliver such a transaction until its request ID expires, and it would
//! then overwrite the next command's keys. At most one write commits under a request ID. So the next
//! command sends a *fence* with that ID: the delete of a key that does not exist. Either the earlier
//! transaction has committed and the fence is refused, or the earlier one will be.

use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use logkv_client::{Client, ErrorCode, RequestId, Result, v1};
use logkv_protocol::Timestamp;
use logkv_protocol::limits::{MAX_KEY_BYTES, MAX_REQUEST_ID_AGE, MAX_REQUEST_ID_LEAD};

use super::writer::retry_request;

/// No transaction commits later than this after its request ID was recorded.
pub const REQUEST_ID_LIFETIME: Duration = MAX_REQUEST_ID_AGE.saturating_add(MAX_REQUEST_ID_LEAD);
const CONCURRENT_REQUEST_COUNT: usize = 64;

#[derive(Clone)]
pub struct RequestFence {
    pub client: Client,
    pub tenant: String,
    /// The token may write every key that starts with this text.
    pub key_prefix: String,
}

impl RequestFence {
    /// Returns once no transaction with one of `request_ids` can commit any more.
    pub async fn fence_requests(&self, mut request_ids: Vec<RequestId>) -> Result<()> {
        let now = self.client.create_request_id().get_creation_time();
        let horizon = now - REQUEST_ID_LIFETIME;
        request_ids.retain(|request_id| request_id.get_creation_time() >= horizon);
        let fences = stream::iter(request_ids).map(|request_id| self.fence_request(request_id));
        fences.buffer_unordered(CONCURRENT_REQUEST_COUNT).try_collect().await
    }

    /// Returns once every write that the sequencer has accepted is committed, and writes nothing.
    /// The refusal of an expired ID is final, so the sequencer delays it until then.
    pub async fn wait_for_accepted_writes(&self) -> Result<()> {
        self.fence_request(RequestId::new(Timestamp(0), 0)).await
    }

    /// Returns the absent key that the fence for `request_id` deletes.
    pub fn format_key(&self, request_id: RequestId) -> String {
        let suffix = format!(".import-fence-{request_id}");
        let prefix_length = self.key_prefix.floor_char_boundary(MAX_KEY_BYTES - suffix.len());
        self.key_prefix[..prefix_length].to_owned() + &suffix
    }

    async fn fence_request(&self, request_id: RequestId) -> Result<()> {
        let request = v1::TransactRequest {
            tenant: self.tenant.clone(),
            mutations: vec![v1::Mutation::delete(self.format_key(request_id))],
            request_id: request_id.to_bytes(),
            ..Default::default()
        };
        match retry_request(|| self.client.transact(request.clone())).await {
            // The first code means that another write has the ID.
            Err(error)
                if matches!(
                    error.get_code(),
                    ErrorCode::InvalidArgument | ErrorCode::RequestIdExpired
                ) =>
            {
                Ok(())
            }
            outcome => outcome.map(drop),
        }
    }
}

/// Returns whether `transaction`, which has the request ID of an import's attempt, is its fence.
pub fn is_fence(transaction: &v1::Transaction) -> bool {
    transaction.changes.iter().all(|change| change.value.is_none())
}
