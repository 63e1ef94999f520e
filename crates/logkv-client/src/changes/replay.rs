//! One `History` or `Changes` call.

use std::sync::Arc;

use logkv_protocol::{HEARTBEAT_HEADER, Result, v1};
use tonic::{Request, Streaming};

use super::resume::ChangeRequest;
use crate::routing::{Node, Router};
use crate::transport::Channel;

/// That of `MultiplexWatches`, so that both calls have the same limit on silence.
const HEARTBEAT_INTERVAL_MS: u32 = 1000;

/// A replay on a connection of its own, whose flow control paces the node.
pub(super) struct Replay {
    router: Arc<Router>,
    node: Arc<Node>,
    channel: Channel,
    batches: Streaming<v1::ChangeBatch>,
    /// Of the last batch. A heartbeat repeats it.
    resume_txid: u64,
    is_endless: bool,
}

impl Replay {
    /// Returns the replay and its first batch, unless `node` fails first.
    pub async fn open(
        router: &Arc<Router>,
        node: Arc<Node>,
        request: ChangeRequest,
    ) -> Result<(Self, v1::ChangeBatch)> {
        let is_endless = request.is_endless();
        let open = async {
            let channel = node.acquire_channel(&router.connector).await?;
            let mut client = channel.create_key_value_client();
            let response = match request {
                ChangeRequest::History(request) => {
                    client.history(ask_for_heartbeats(request)).await
                }
                ChangeRequest::Feed(request) => client.changes(ask_for_heartbeats(request)).await,
                _ => unreachable!("watches share a multiplexed call"),
            };
            let mut batches = response.map_err(|status| node.convert_status(&status))?.into_inner();
            let batch = node.require_message(batches.message().await)?;
            let (router, node) = (router.clone(), node.clone());
            let mut replay = Self { router, node, channel, batches, resume_txid: 0, is_endless };
            replay.record_batch(&batch);
            Ok((replay, batch))
        };
        tokio::select! {
            biased;
            result = open => result,
            error = router.wait_for_failure(&node) => Err(error),
        }
    }

    /// Fails if the node is silent, or sends nothing but heartbeats for the timeout before a range's end. The end of
    /// the call is an error too, because the caller stops at the last batch.
    pub async fn receive_batch(&mut self) -> Result<v1::ChangeBatch> {
        let Self { router, node, channel, batches, resume_txid, is_endless } = self;
        let get_deadline = || router.environment.get_instant() + router.config.timeout;
        let (mut deadline, mut silent_tick_count) = (get_deadline(), 0);
        let batch = loop {
            let result = router.environment.timeout(router.get_tick_interval(), batches.message());
            match (result.await, channel.take_progress()) {
                (Ok(result), _) => match node.require_message(result)? {
                    batch if batch.resume_txid == *resume_txid => silent_tick_count = 0,
                    batch => break batch,
                },
                (Err(_), true) => (deadline, silent_tick_count) = (get_deadline(), 0),
                (Err(_), false) => silent_tick_count += 1,
            }
            router.check_silent_call(node, silent_tick_count)?;
            if !*is_endless && router.environment.get_instant() >= deadline {
                return Err(router.create_timeout_error(node));
            }
        };
        self.record_batch(&batch);
        Ok(batch)
    }

    fn record_batch(&mut self, batch: &v1::ChangeBatch) {
        self.resume_txid = batch.resume_txid;
        self.router.connector.position.record_txid(batch.resume_txid.max(batch.through_txid()));
        if is_last_batch(batch) {
            self.node.release_channel(self.channel.clone(), self.router.environment.get_instant());
        }
    }
}

fn ask_for_heartbeats<T>(message: T) -> Request<T> {
    let mut request = Request::new(message);
    request.metadata_mut().insert(HEARTBEAT_HEADER, HEARTBEAT_INTERVAL_MS.into());
    request
}

pub(super) fn is_last_batch(batch: &v1::ChangeBatch) -> bool {
    batch.through_txid.is_some_and(|through_txid| batch.resume_txid >= through_txid)
}
