//! Watches and replays.

use std::sync::Arc;
use std::time::Duration;

use anyhow::ensure;
use futures::channel::mpsc::{UnboundedSender, unbounded};
use futures::stream::BoxStream;
use futures::{FutureExt, StreamExt};
use logkv_check::{End, Event, Operation, Stream};
use logkv_client::v1::{ChangeBatch, HistoryRequest, Transaction, WatchRequest};
use logkv_client::{Client, Error, ErrorCode, KeySelector, Result, WatchSink};
use logkv_protocol::Timestamp;
use logkv_protocol::digest::HashChain;

use super::history::Invocation;
use super::{Snapshot, Workload, compute_digest};
use crate::checks::CommittedLog;

/// One connection of a watch or a replay, and what it has delivered.
struct Connection<'a> {
    workload: &'a Workload,
    tenant: &'a str,
    invocation: Invocation,
    /// The start, and from the first batch on the resume token.
    position: Snapshot,
    record: Stream,
    batches: BoxStream<'static, Result<ChangeBatch>>,
    error: Option<Error>,
    /// Of the delivered transactions.
    chain: HashChain,
}

impl<'a> Connection<'a> {
    fn new(
        workload: &'a Workload,
        (tenant, selector): (&'a str, &KeySelector),
        position: Snapshot,
        batches: BoxStream<'static, Result<ChangeBatch>>,
    ) -> Self {
        let (key, prefix) = match selector.clone() {
            KeySelector::Key(key) => (Some(key), None),
            KeySelector::Prefix(prefix) => (None, Some(prefix)),
        };
        let record = Stream { key, prefix, end: Some(End::Closed), ..Stream::default() };
        let invocation = workload.create_invocation();
        Self {
            workload,
            tenant,
            invocation,
            position,
            record,
            batches,
            error: None,
            chain: HashChain::default(),
        }
    }

    /// Records the next item. Returns false at the end of the stream.
    async fn receive_batch(&mut self) -> bool {
        match self.batches.next().await {
            Some(Ok(batch)) => self.record_batch(batch),
            Some(Err(error)) => {
                self.workload.check_error(self.tenant, self.invocation, [self.position], &error);
                self.record.resume_txid = error.resume_txid;
                self.position = error.resume_txid.map_or(self.position, Snapshot::Txid);
                self.error = Some(error);
            }
            None => return false,
        }
        self.error.is_none()
    }

    fn record_batch(&mut self, batch: ChangeBatch) {
        let (workload, at_us) = (self.workload, Some(self.workload.world.get_time_us()));
        if self.record.events.is_empty() {
            workload.check_snapshot(self.position, batch.resume_txid);
            self.record.after_txid = self.position.get_recorded_txid(batch.resume_txid);
        }
        batch.transactions.iter().for_each(|transaction| self.chain.add_transaction(transaction));
        if let Some(digest) = batch.digest {
            workload.count_event("digests");
            let (chain, resume_txid) = (self.chain, batch.resume_txid);
            workload.defer_check(move |_| {
                let signed = (HashChain::from_digest(&digest)?, digest.through_txid);
                ensure!(signed == (chain, resume_txid), "{digest:?} is not of {chain:?}");
                Ok(())
            });
        }
        for Transaction { txid, commit_time_us, request_id, changes, .. } in batch.transactions {
            workload.count_event("streamed transactions");
            workload.lineage.record_txid(txid);
            self.record.events.extend(changes.into_iter().map(|change| Event::Change {
                txid,
                key: change.key,
                value_hash: change.value.as_deref().map(compute_digest),
                at_us,
            }));
            workload.defer_check(move |log| {
                let logged = log
                    .find_request(&request_id)
                    .map(|logged| (logged.txid, logged.commit_time_us));
                ensure!(
                    logged == Some((txid, commit_time_us)),
                    "txid {txid} was delivered with the request ID or commit time of {logged:?}"
                );
                Ok(())
            });
        }
        self.record.events.push(Event::Progress { progress_txid: batch.resume_txid, at_us });
        self.record.through_txid = batch.through_txid;
        self.position = Snapshot::Txid(batch.resume_txid);
        workload.observe_txid(batch.resume_txid);
    }

    /// Adds the connection to the history, and returns its resume token and its error.
    fn record_stream(self, create_operation: fn(Stream) -> Operation) -> (Snapshot, Option<Error>) {
        let operation = create_operation(self.record);
        self.workload.add_record(self.tenant, self.invocation, operation, self.error.as_ref());
        (self.position, self.error)
    }
}

impl Workload {
    /// Replays `selector` from `after`, or with [`Snapshot::Latest`] from the retention floor.
    pub async fn replay_history(
        &self,
        client: &Client,
        tenant: &str,
        selector: KeySelector,
        after: Snapshot,
    ) -> Result<()> {
        let batches = client.history(HistoryRequest {
            tenant: tenant.into(),
            selector: Some(selector.clone().into()),
            after: after.to_point(),
            through: None,
            digest: matches!(selector, KeySelector::Prefix(_)).then(Default::default),
        });
        let mut connection = Connection::new(self, (tenant, &selector), after, batches);
        while connection.receive_batch().await {}
        if connection.error.is_none() {
            self.count_event("replays");
            connection.record.end = Some(End::Complete);
        }
        connection.record_stream(Operation::Replay).1.map_or(Ok(()), Err)
    }

    /// Runs one subscription after another, until one reaches the final txid.
    pub(super) async fn run_watches(self: Arc<Self>, index: usize) {
        for serial in 0.. {
            let (tenant, selector) = (self.choose_tenant(), self.choose_selector());
            let mut position = self.choose_snapshot();
            loop {
                let name = format!("{index}-{serial}");
                let error;
                (position, error) =
                    self.run_watch_connection((tenant, &selector), position, name).await;
                if has_reached(position, *self.final_txid.borrow()) {
                    return;
                }
                self.world
                    .sleep(self.random.draw_duration(self.random.choose_item(&[
                        0..=50,
                        0..=50,
                        0..=3000,
                    ])))
                    .await;
                if error.is_some_and(|error| self.is_start_refused(&error))
                    || self.random.draw_bool(0.15)
                {
                    break;
                }
            }
        }
    }

    /// Returns whether a stream that has failed with `error` needs another start.
    pub(super) fn is_start_refused(&self, error: &Error) -> bool {
        use ErrorCode::{FutureTxid, HistoryExpired, InvalidArgument};
        matches!(error.get_code(), HistoryExpired | FutureTxid | InvalidArgument)
            || error.message.contains("has not followed a clock step")
                && self.was_store_created_in_the_past()
    }

    /// Returns whether the first commit precedes the simulation by more than the step that the commit clock
    /// follows at once. It may then take days to follow the correction of the bucket's clock.
    fn was_store_created_in_the_past(&self) -> bool {
        let start_time = Timestamp::from(self.world.get_wall_time() - self.world.get_time());
        let min_time = start_time - self.cluster.settings.sequencer.max_clock_step;
        let log = CommittedLog::read(&self.cluster.store.copy_archive());
        log.is_ok_and(|log| log.links.first().is_some_and(|link| link.commit_time < min_time))
    }

    /// Follows a watch through any client, until it fails or its caller closes it.
    async fn run_watch_connection(
        &self,
        (tenant, selector): (&str, &KeySelector),
        after: Snapshot,
        subscription: String,
    ) -> (Snapshot, Option<Error>) {
        let (random, client) = (&self.random, self.random.choose_item(&self.clients));
        let request = WatchRequest {
            tenant: tenant.into(),
            selector: Some(selector.clone().into()),
            after: after.to_point(),
        };
        let batches = match (random.draw_bool(0.5), self.world.get_time_us().is_multiple_of(2)) {
            (true, true) => watch_with_sink(&client, request),
            (true, false) => client.watch(request),
            (false, _) => client.watch_once(request),
        };
        let mut connection = Connection::new(self, (tenant, selector), after, batches);
        connection.record.subscription = Some(subscription);
        // Some connections stay open to the end, which shows whether one can stall permanently.
        let lifetime = random.draw_duration(random.choose_item(&[
            0..=1000,
            0..=8000,
            0..=8000,
            900_000..=900_000,
        ]));
        let read_delay = Duration::from_millis(random.choose_item(&[0, 0, 0, 50, 5000]));
        let receive_batches = async {
            let mut final_txids = self.final_txid.subscribe();
            loop {
                let position = connection.position;
                tokio::select! {
                    biased;
                    _ = final_txids.wait_for(|final_txid| has_reached(position, *final_txid)) => return,
                    is_open = connection.receive_batch() => if !is_open { return },
                }
                self.stop.run_until_cancelled(self.world.sleep(read_delay)).await;
            }
        };
        self.world.run_with_timeout(lifetime, receive_batches).await;
        connection.record_stream(Operation::Watch)
    }
}

struct ChannelSink(UnboundedSender<Result<ChangeBatch>>);

impl WatchSink for ChannelSink {
    fn receive_batches(&self, batches: &[(u64, &ChangeBatch)]) {
        batches.iter().for_each(|&(_, batch)| drop(self.0.unbounded_send(Ok(batch.clone()))));
    }
}

/// Returns what [`Client::run_watch`] passes to its sink, and then its error.
fn watch_with_sink(
    client: &Client,
    request: WatchRequest,
) -> BoxStream<'static, Result<ChangeBatch>> {
    let (sender, batches) = unbounded();
    let watch = client.run_watch(request, 0, Arc::new(ChannelSink(sender.clone())));
    let watch = watch.map(move |error| sender.unbounded_send(Err(error)));
    futures::stream::select(batches, watch.into_stream().filter_map(async |_| None)).boxed()
}

pub(super) fn has_reached(position: Snapshot, final_txid: Option<u64>) -> bool {
    let txid = if let Snapshot::Txid(txid) = position { txid } else { 0 };
    final_txid.is_some_and(|final_txid| txid >= final_txid)
}
