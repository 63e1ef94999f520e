//! The catch-up of a watch from another node's replica.
//!
//! It is a second upstream watch, which ends where the subscription starts. Unlike a history stream, it
//! needs no connection of its own, and its credit paces it without blocking any other watch.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use logkv_protocol::{Txid, v1};

use super::encoding::EncodedBatch;
use super::read_ahead::TxidRange;
use super::replay::BatchStream;
use super::topics::Topic;
use crate::{MemoryPurpose, Session};

/// Like [`super::replay::replay_locally`], but from another node's replica.
pub(super) fn replay_remotely(
    session: &Session,
    topic: &Topic,
    (after, through): TxidRange,
) -> BatchStream {
    let batches = session.get_state().routing.peers.watch(v1::WatchRequest {
        tenant: topic.get_tenant().get_public_name().into(),
        selector: Some(topic.selector.clone().into()),
        after: Some(after.into()),
    });
    let state = Arc::clone(session.get_state());
    let memory = session.get_memory_account(MemoryPurpose::Changes, &topic.tenant);
    let read_batch = move |batches: Option<stream::BoxStream<'static, _>>| {
        let (state, memory) = (state.clone(), memory.clone());
        async move {
            let Some(mut batches) = batches else { return Ok(None) };
            // An open watch resumes without a timeout, but gets a progress mark every few seconds.
            let batch = state.limit_wait(batches.try_next()).await?;
            let batch = truncate_batch(batch.expect("a watch ends only after an error"), through);
            memory.wait_for_capacity(&state.environment).await;
            let batches = (batch.resume_txid < through.0).then_some(batches);
            Ok(Some((EncodedBatch::from(batch), batches)))
        }
    };
    stream::try_unfold(Some(batches), read_batch).boxed()
}

/// Removes the transactions above `through`, which the subscription delivers.
fn truncate_batch(mut batch: v1::ChangeBatch, through: Txid) -> v1::ChangeBatch {
    batch.transactions.retain(|transaction| transaction.txid <= through.0);
    v1::ChangeBatch { resume_txid: batch.resume_txid.min(through.0), ..batch }
}
