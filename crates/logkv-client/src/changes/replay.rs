//! One `History` call.

use std::sync::Arc;

use logkv_protocol::{Result, v1};
use tonic::Streaming;

use crate::routing::{Node, Router};
use crate::transport::Channel;

/// A replay on a connection of its own, whose flow control paces the node.
pub(super) struct Replay {
    router: Arc<Router>,
    node: Arc<Node>,
    channel: Channel,
    batches: Streaming<v1::ChangeBatch>,
}

impl Replay {
    pub async fn open(
        router: &Arc<Router>,
        node: &Arc<Node>,
        request: v1::HistoryRequest,
    ) -> Result<Self> {
        let open = async {
            let channel = node.acquire_channel(&router.connector).await?;
            let response = channel.create_key_value_client().history(request).await;
            let batches = response.map_err(|status| node.convert_status(&status))?.into_inner();
            Ok(Self { router: router.clone(), node: node.clone(), channel, batches })
        };
        wait_for_node(router, node, open).await
    }

    /// The end of the call is an error, because the caller stops at the last batch.
    pub async fn receive_batch(&mut self) -> Result<v1::ChangeBatch> {
        let Self { router, node, channel, batches } = self;
        let receive = async { node.require_message(batches.message().await) };
        let batch = wait_for_node(router, node, receive).await?;
        if is_last_batch(&batch) {
            node.release_channel(channel.clone(), router.environment.get_instant());
        }
        Ok(batch)
    }
}

pub(super) fn is_last_batch(batch: &v1::ChangeBatch) -> bool {
    batch.through_txid.is_some_and(|through_txid| batch.resume_txid >= through_txid)
}

/// Runs `future` until `node` fails or the timeout passes.
async fn wait_for_node<T>(
    router: &Arc<Router>,
    node: &Arc<Node>,
    future: impl Future<Output = Result<T>>,
) -> Result<T> {
    tokio::select! {
        biased;
        result = future => result,
        failure = router.environment.timeout(router.config.timeout, router.wait_for_failure(node)) => {
            Err(failure.unwrap_or_else(|_| router.create_timeout_error(node)))
        }
    }
}
