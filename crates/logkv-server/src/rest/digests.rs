//! Signed digests, and their public keys.

use axum::response::Response;
use futures::TryStreamExt;
use logkv_protocol::{KeySelector, Result, v1};
use logkv_runtime::ThreadPool;

use super::call::Call;
use super::response::create_json_response;
use crate::pools::poll_in_pool;

pub(super) async fn get_digest(
    Call { session, tenant, mut query, connection, .. }: Call,
) -> Result<Response> {
    let request = v1::HistoryRequest {
        tenant,
        selector: Some(KeySelector::Prefix(query.take_text("prefix")).into()),
        after: query.take_point("after")?,
        through: query.take_point("through")?,
        digest: Some(v1::DigestOptions { previous: None, omits_transactions: true }),
    };
    query.reject_unknown()?;
    let batches = session.history(request).await?;
    let batches = poll_in_pool(&connection.environment, ThreadPool::Background, batches);
    let last_batch = batches.try_fold(None, async |_, batch| Ok(Some(batch))).await?;
    let batch = last_batch.expect("a replay has a first batch").get_txid_fields();
    assert_eq!(batch.through_txid, Some(batch.resume_txid), "a replay must end at through_txid");
    Ok(create_json_response(&batch.digest))
}

pub(super) async fn list_public_keys(Call { session, query, .. }: Call) -> Result<Response> {
    query.reject_unknown()?;
    Ok(create_json_response(&session.list_public_keys(v1::ListPublicKeysRequest {}).await?))
}
