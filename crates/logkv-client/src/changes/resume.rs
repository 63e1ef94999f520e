//! The retry loop of a watch or a replay.
//!
//! The request is rewritten with each batch that the caller receives: `after` becomes the batch's
//! `resume_txid`, and a replay's `through` its `through_txid`. Sending the request again, to any
//! node, therefore continues exactly where the caller is.

use std::sync::Arc;

use futures::StreamExt;
use futures::stream::{self, BoxStream};
use logkv_protocol::{Error, Result, Tenant, TenantHash, Txid, v1};
use logkv_runtime::Instant;

use super::multiplexer::Subscription;
use super::multiplexer_state::Multiplexer;
use super::relocation::FAILED_MOVE_DELAY;
use super::replay::{Replay, is_last_batch};
use super::subscribers::WatchSink;
use crate::routing::{FailedNodes, Node};
use crate::unary::Effect;
use crate::{Client, retry};

#[derive(Clone)]
pub(super) enum ChangeRequest {
    Watch(v1::WatchRequest),
    WatchOnce(v1::WatchRequest),
    History(v1::HistoryRequest),
    Feed(v1::ChangesRequest),
}

impl ChangeRequest {
    /// Returns the name whose hash selects the node. Any node serves a feed, so its partition spreads them.
    fn get_routing_name(&self) -> &str {
        match self {
            Self::Watch(request) | Self::WatchOnce(request) => &request.tenant,
            Self::History(request) => &request.tenant,
            Self::Feed(request) => &request.partition,
        }
    }

    /// Returns whether the stream waits for commits, and resumes for as long as that takes.
    pub fn is_endless(&self) -> bool {
        matches!(self, Self::Watch(_) | Self::Feed(v1::ChangesRequest { through: None, .. }))
    }

    fn advance_past(&mut self, batch: &v1::ChangeBatch) {
        let after = Some(Txid(batch.resume_txid).into());
        if let Self::History(request) = self {
            // After a batch without a digest, no node can sign the whole range.
            request.digest = request.digest.take().filter(|_| batch.digest.is_some());
            request.digest.iter_mut().for_each(|options| options.previous = batch.digest.clone());
        }
        match self {
            Self::Watch(request) | Self::WatchOnce(request) => request.after = after,
            Self::History(v1::HistoryRequest { after: start, through, .. })
            | Self::Feed(v1::ChangesRequest { after: start, through, .. }) => {
                *start = after;
                *through = batch.through_txid.map(|txid| Txid(txid).into());
            }
        }
    }
}

enum Source {
    Watch(Subscription),
    Replay(Box<Replay>),
}

pub(super) struct ChangeStream {
    client: Client,
    request: ChangeRequest,
    connection: Option<(Arc<Node>, Source)>,
    /// The `resume_txid` of the last batch that the caller received.
    resume_txid: Option<Txid>,
    /// The retries since `resume_txid` last changed.
    retry_count: u32,
    /// The nodes that have failed in those retries.
    failed_nodes: FailedNodes,
    /// The end of the timeout that began at the first of those retries.
    deadline: Option<Instant>,
    /// Until then, a watch leaves its node only if that fails.
    next_move_instant: Instant,
}

impl ChangeStream {
    pub fn new(client: &Client, request: ChangeRequest) -> Self {
        Self {
            client: client.clone(),
            request,
            connection: None,
            resume_txid: None,
            retry_count: 0,
            failed_nodes: FailedNodes::default(),
            deadline: None,
            next_move_instant: Instant::default(),
        }
    }

    pub fn start(
        client: &Client,
        request: ChangeRequest,
    ) -> BoxStream<'static, Result<v1::ChangeBatch>> {
        let state = Box::new(Self::new(client, request));
        let stream = stream::unfold(Some(state), |state| async move {
            let mut state = state?;
            let result = state.receive_batch().await;
            let has_more = result.as_ref().is_ok_and(|batch| !is_last_batch(batch));
            Some((result, has_more.then_some(state)))
        });
        stream.fuse().boxed()
    }

    /// Passes each batch of a watch to `sink`, and returns the error that ends it.
    pub async fn feed_sink(mut self, tag: u64, sink: Arc<dyn WatchSink>) -> Error {
        loop {
            let batch = match self.receive_batch().await {
                Ok(batch) => batch,
                Err(error) => return error,
            };
            sink.receive_batches(&[(tag, &batch)]);
            if let Some((_, Source::Watch(subscription))) = &self.connection {
                subscription.attach_sink(&sink, tag, batch.resume_txid);
            }
        }
    }

    async fn receive_batch(&mut self) -> Result<v1::ChangeBatch> {
        let failure = match &mut self.connection {
            Some((node, source)) => {
                let (environment, instant) =
                    (&self.client.get_router().environment, self.next_move_instant);
                let result = match source {
                    Source::Watch(subscription) => {
                        subscription.receive_batch(|| environment.get_instant() >= instant).await
                    }
                    Source::Replay(replay) => Box::pin(replay.receive_batch()).await.map(Some),
                };
                match result {
                    Ok(Some(batch)) => return Ok(self.record_batch(batch)),
                    Ok(None) => None,
                    Err(error) => Some((node.clone(), error)),
                }
            }
            None => None,
        };
        if let Some((_, Source::Watch(subscription))) = self.connection.take()
            && let Some(resume_txid) = subscription.detach_sink()
        {
            self.record_batch(v1::ChangeBatch { resume_txid, ..Default::default() });
        }
        // Boxed so that an open watch does not hold the memory of this rarely used future.
        match Box::pin(self.reconnect_source(failure)).await {
            Ok(batch) => Ok(self.record_batch(batch)),
            Err(mut error) => {
                error.resume_txid = self.resume_txid.map(|txid| txid.0).or(error.resume_txid);
                Err(error)
            }
        }
    }

    fn record_batch(&mut self, batch: v1::ChangeBatch) -> v1::ChangeBatch {
        let resume_txid = Some(Txid(batch.resume_txid));
        if self.resume_txid != resume_txid {
            (self.resume_txid, self.retry_count, self.deadline) = (resume_txid, 0, None);
            self.failed_nodes = FailedNodes::default();
        }
        self.request.advance_past(&batch);
        batch
    }

    /// Opens sources until one yields its first batch, and returns that batch.
    async fn reconnect_source(
        &mut self,
        mut failure: Option<(Arc<Node>, Error)>,
    ) -> Result<v1::ChangeBatch> {
        let router = self.client.get_router().clone();
        let environment = &router.environment;
        let timeout_end = environment.get_instant() + router.config.timeout;
        let is_open_watch = self.request.is_endless() && self.resume_txid.is_some();
        let deadline = (!is_open_watch).then(|| *self.deadline.get_or_insert(timeout_end));
        let hash = Tenant::from_stored_name(self.request.get_routing_name()).hash;
        let is_move = failure.is_none() && self.resume_txid.is_some();
        if is_move {
            self.failed_nodes = FailedNodes::default();
        }
        router.wait_for_topology().await;
        loop {
            if let Some((node, error)) = failure {
                if is_move {
                    self.next_move_instant = environment.get_instant() + FAILED_MOVE_DELAY;
                }
                // The previous node had room for the watch, even if this one has none.
                let is_node_failure = is_move || retry::is_node_failure(&error);
                self.failed_nodes.record_attempt(&node, is_node_failure);
                if is_node_failure {
                    router.request_probe(&node);
                }
                self.wait_before_retry(error, deadline).await?;
            }
            let node = router.select_node(Some(hash), &self.failed_nodes);
            let attempt_deadline =
                deadline.unwrap_or_else(|| environment.get_instant() + router.config.timeout);
            match environment
                .timeout_at(attempt_deadline, self.open_source(node.clone(), hash))
                .await
            {
                Ok((node, Ok((source, batch)))) => {
                    self.connection = Some((node, source));
                    return Ok(batch);
                }
                Ok((node, Err(error))) => failure = Some((node, error)),
                Err(_) => failure = Some((node.clone(), router.create_timeout_error(&node))),
            }
        }
    }

    /// Returns `error` if it ends the stream.
    async fn wait_before_retry(&mut self, error: Error, deadline: Option<Instant>) -> Result<()> {
        let environment = &self.client.get_router().environment;
        let retry_time =
            environment.get_instant() + retry::get_delay(environment, self.retry_count, &error);
        if matches!(self.request, ChangeRequest::WatchOnce(_))
            || !retry::is_transient(&error)
            || deadline.is_some_and(|deadline| retry_time >= deadline)
        {
            return Err(error);
        }
        self.retry_count = self.retry_count.saturating_add(1);
        environment.sleep_until(retry_time).await;
        Ok(())
    }

    /// Returns a source with its first batch, and the node that it or the error came from.
    async fn open_source(
        &mut self,
        node: Arc<Node>,
        hash: TenantHash,
    ) -> (Arc<Node>, Result<(Source, v1::ChangeBatch)>) {
        let router = self.client.get_router();
        match &self.request {
            ChangeRequest::Watch(request) | ChangeRequest::WatchOnce(request) => {
                let open = async {
                    let mut subscription = Multiplexer::open_watch(router, &node, request.clone())?;
                    let batch = subscription.receive_batch(|| false).await?;
                    Ok((Source::Watch(subscription), batch.expect("may_move is false")))
                };
                (node.clone(), open.await)
            }
            request @ (ChangeRequest::History(_) | ChangeRequest::Feed(_)) => {
                let open = |node| Replay::open(router, node, request.clone());
                let (node, result) =
                    router.run_hedged_call((node, Some(hash)), Effect::None, open).await;
                (node, result.map(|(replay, batch)| (Source::Replay(replay.into()), batch)))
            }
        }
    }
}
