//! The connections that carry writes to the sequencer.
//!
//! A write stays pending until the sequencer replies, and is sent again on each new connection. Once a
//! connection has ended with it unanswered, a refusal is not definite: that attempt may still be
//! waiting in the sequencer. A stale snapshot is, because it holds for every attempt with the same read set.
//!
//! While a connection is full, the tenants take turns. A write whose turn has not come after half of its timeout is
//! refused unsent, so its outcome is known. The control thread writes to the socket: it takes a few hundred kilobytes
//! at a time, and on an overloaded node each turn of a request thread comes too late (journal/recovery-at-full-size.md).
//!
//! After an outage, new writes are sent at once, and the backlog only as fast as it commits. All of it at
//! once would fill the tail, and the sequencer would refuse the new writes too.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use logkv_log::record;
use logkv_log::refusal_budgets::BudgetOwner;
use logkv_log::waiting_writes::WaitingWrites;
use logkv_log::wire::relay::TrafficClasses;
use logkv_log::wire::{
    Purpose, ReadSet, Sender, WriteHeader, WriteHeaders, WriteOutcome, WriteReplies, WriteReply,
    open_connection,
};
use logkv_protocol::limits::{AVAILABILITY_TIMEOUT, MIN_BACKLOG_AGE};
use logkv_protocol::{Error, ErrorCode, RequestId, Tenant, TenantHash};
use logkv_runtime::{Instant, ThreadPool};
use parking_lot::Mutex;
use tokio::sync::Notify;

use super::forwarding_limits::{BatchAccount, ReplyCounts};
use super::peer_routes::Peers;
use super::state::{Link, LogClientState};
use super::write_shares::{Charges, WriteShares};

/// One TCP connection between machines may carry less than a node writes.
pub(super) const WRITE_CONNECTION_COUNT: usize = 2;
/// A system call and two wakeups for each client's batch would cost more than its writes. Timers round
/// this up to the next millisecond.
const WRITE_INTERVAL: Duration = Duration::from_micros(100);
/// Later writes wait in their lane, where they can expire unsent. Their replicas, which keep a write
/// only briefly, get them when the sequencer does. A full link of the sequencer must carry this much
/// for each connection, whether or not the clients still wait.
const MAX_QUEUED_BYTES: usize = 128 << 10;
/// What all lanes together may have in the relays. In a large cluster, a lane then waits before it outgrows its stream's
/// window. A thousand sockets with a backlog would fill the sequencer's link and starve its uploads.
const CLUSTER_RELAYED_BYTES: usize = 256 << 20;
const MAX_PENDING_BYTES: usize = 384 << 20;
/// While no more than this is pending, writes count against no tenant.
const UNCHARGED_BYTES: usize = 8 << 20;
/// The part of the backlog that is in flight holds the writes of this long, about half of a commit. So it
/// adds half of the load that it arrived with, and less when commits slow down.
const BACKLOG_WINDOW: Duration = Duration::from_millis(100);
/// The bytes of backlog that all nodes together may have in flight regardless.
const CLUSTER_BACKLOG_BYTES: usize = 8 << 20;
const RETRY_DELAY: Duration = Duration::from_secs(1);
const EXPIRY_INTERVAL: Duration = Duration::from_millis(250);

/// Receives the outcomes of writes. It must not block.
pub trait WriteSink: Send + Sync {
    /// Completes writes, each with the tag that it was added with.
    fn complete_writes(&self, outcomes: &mut dyn Iterator<Item = (u64, WriteOutcome)>);
}

struct PendingWrite {
    tag: u64,
    request_id: RequestId,
    content_hash: u64,
    read_set: Option<Box<ReadSet>>,
    bytes: Range<usize>,
    tenant_hash: TenantHash,
}

impl PendingWrite {
    /// Includes the read set, which can be far larger than the transaction.
    fn get_size(&self) -> usize {
        let reads = self.read_set.iter().flat_map(|read_set| &read_set.reads);
        self.bytes.len() + reads.map(|read| size_of_val(read) + read.key.len()).sum::<usize>()
    }
}

/// Writes that are encoded into one buffer and sent in one message.
#[derive(Default)]
pub struct WriteBatch {
    /// When the client stops waiting, if that is known.
    pub deadline: Option<Instant>,
    /// Whether all writes are from one tenant's token, so that the node limits their refusals.
    pub has_tenant_token: bool,
    buffer: Vec<u8>,
    writes: Vec<Option<PendingWrite>>,
}

impl WriteBatch {
    /// Creates a batch with capacity for `write_count` transactions of `size_bytes` in all.
    pub fn with_capacity(write_count: usize, size_bytes: usize) -> Self {
        Self {
            deadline: None,
            has_tenant_token: false,
            buffer: Vec::with_capacity(size_bytes),
            writes: Vec::with_capacity(write_count),
        }
    }

    /// Returns whether the batch has no write.
    pub fn is_empty(&self) -> bool {
        self.writes.is_empty()
    }

    pub(super) fn get_size(&self) -> usize {
        self.buffer.len()
    }

    /// Adds a validated transaction. `content_hash` is equal for all attempts of one write.
    pub fn add_write<'a>(
        &mut self,
        tag: u64,
        tenant: Tenant<'_>,
        (request_id, content_hash): (RequestId, u64),
        writer: &str,
        contents: impl Into<record::Contents<'a>>,
        read_set: Option<ReadSet>,
    ) {
        let start = self.buffer.len();
        record::encode_transaction(&mut self.buffer, tenant, request_id, writer, contents);
        let (read_set, bytes) = (read_set.map(Box::new), start..self.buffer.len());
        self.writes.push(Some(PendingWrite {
            tag,
            request_id,
            content_hash,
            read_set,
            bytes,
            tenant_hash: tenant.hash,
        }));
    }
}

struct PendingBatch {
    buffer: Bytes,
    /// A write is taken out when it is answered.
    writes: Vec<Option<PendingWrite>>,
    unanswered_count: usize,
    sink: Arc<dyn WriteSink>,
    start: Instant,
    deadline: Instant,
    /// Replaces `deadline` when the batch is sent as backlog. The oldest would otherwise expire while they
    /// commit, with an unknown outcome.
    backlog_deadline: Instant,
    send_count: u32,
    /// Of the writes that were admitted.
    size_bytes: usize,
    charges: Charges,
    /// Set for a tenant's token.
    account: Option<BatchAccount>,
}

impl PendingBatch {
    /// Answers the writes of a new batch that its token may not forward, and removes them.
    fn apply_forwarding_limits(&mut self, shared: &LogClientState) {
        let first_write = self.writes[0].as_ref().expect("a new batch has no answer");
        let view = record::TransactionView::parse(&self.buffer[first_write.bytes.clone()]);
        let view = view.expect("add_write has encoded the record");
        let (owner, node_count) = (BudgetOwner::new(view), shared.view.load().nodes.len());
        let mut limits = shared.forwarding_limits.lock();
        let (admitted_count, account) =
            limits.admit_writes(owner, self.writes.len(), node_count, self.start);
        drop(limits);
        self.account = Some(account);
        if admitted_count == self.writes.len() {
            return;
        }
        // It has no `request_id`, since it says nothing of an earlier attempt.
        let error = Error::throttled(
            "the sequencer has refused too many writes of this token or its tenant",
            RETRY_DELAY,
        );
        self.sink.complete_writes(&mut self.writes.drain(admitted_count..).flatten().map(
            |write| {
                shared.activity.count_refusal(view.get_tenant());
                (write.tag, WriteOutcome::Failed(error.clone()))
            },
        ));
        self.compact_buffer();
    }

    fn send(&mut self, first_id: u64, sender: &Sender<WriteHeaders>, peers: &Peers, now: Instant) {
        let unanswered = || {
            self.writes.iter().zip(first_id..).filter_map(|(write, id)| Some((write.as_ref()?, id)))
        };
        let payload: Bytes = if self.unanswered_count == self.writes.len() {
            self.buffer.clone()
        } else {
            unanswered()
                .map(|(write, _)| &self.buffer[write.bytes.clone()])
                .collect::<Vec<_>>()
                .concat()
                .into()
        };
        let routes = peers.routes.load();
        // The sequencer often refuses or rewrites a write with reads, so a copy would go unused.
        let is_shared =
            unanswered().any(|(write, _)| write.read_set.iter().all(|set| set.reads.is_empty()));
        let first_shared_id =
            is_shared.then(|| peers.queue_writes(payload.clone(), self.unanswered_count));
        let headers = unanswered().zip(0..).map(|((write, id), offset)| WriteHeader {
            id,
            content_hash: write.content_hash,
            read_set: write.read_set.clone(),
            shared_id: first_shared_id
                .filter(|_| !routes.find_destinations(write.tenant_hash).is_empty())
                .map(|first_id| first_id + offset),
        });
        let message =
            WriteHeaders { headers: headers.collect(), timeout: Some(self.deadline - now) };
        sender.send_with_payload(&message, payload);
        self.send_count += 1;
    }

    /// Frees the bytes of the writes that were removed from a new batch.
    fn compact_buffer(&mut self) {
        let mut buffer = Vec::new();
        for write in self.writes.iter_mut().flatten() {
            let start = buffer.len();
            buffer.extend_from_slice(&self.buffer[write.bytes.clone()]);
            write.bytes = start..buffer.len();
        }
        (self.buffer, self.unanswered_count) =
            (buffer.into_boxed_slice().into(), self.writes.len());
    }

    /// Divides a new batch wherever its tenant changes.
    fn split_by_tenant(mut self) -> Vec<Self> {
        let get_tenant = |write: &Option<PendingWrite>| write.as_ref().map(|it| it.tenant_hash);
        let mut parts = Vec::new();
        while let Some(index) = (1..self.writes.len())
            .rfind(|index| get_tenant(&self.writes[index - 1]) != get_tenant(&self.writes[*index]))
        {
            let (buffer, sink) = (self.buffer.clone(), self.sink.clone());
            let writes = self.writes.split_off(index);
            parts.push(Self { buffer, writes, sink, charges: Charges::new(), ..self });
        }
        parts.push(self);
        parts.reverse();
        if parts.len() > 1 {
            parts.iter_mut().for_each(Self::compact_buffer);
        }
        parts
    }

    /// Adds the batch with `first_id` to `queue`, in the turn of its first tenant.
    fn queue_batch(&self, first_id: u64, queue: &mut WaitingWrites<u64>, now: Instant) {
        let write = self.writes.iter().flatten().next().expect("a pending batch has a write");
        let deadline = now + (self.deadline - now) / 2;
        queue.push_write(write.tenant_hash, first_id, (self.size_bytes, 0), now, deadline);
    }

    fn report_failure(self, error: &Error) {
        let may_be_applied = self.send_count > 0;
        self.sink.complete_writes(&mut self.writes.into_iter().flatten().map(|write| {
            let error = if may_be_applied {
                Error::outcome_unknown(&error.message, write.request_id)
            } else {
                error.clone()
            };
            (write.tag, WriteOutcome::Failed(error))
        }));
    }
}

#[derive(Default)]
struct LaneState {
    sender: Option<Sender<WriteHeaders>>,
    /// By the ID of their first write. A batch's writes have consecutive IDs.
    batches: BTreeMap<u64, PendingBatch>,
    next_id: u64,
    /// The ID of each batch that waits for the current connection, apart from the backlog. It may also have IDs of
    /// batches that were removed.
    unsent_batches: WaitingWrites<u64>,
    /// Since when `unsent_batches` has not been empty.
    congestion_start: Option<Instant>,
    /// The batches that have expired there, until their failure is reported.
    late_batches: Vec<PendingBatch>,
    shares: WriteShares,
    /// The unsent batches that were old when the connection opened. All earlier ones are in flight.
    backlog_ids: Range<u64>,
    size_bytes: usize,
}

/// Returns the number of lanes in the cluster.
fn count_lanes(shared: &LogClientState) -> usize {
    WRITE_CONNECTION_COUNT * shared.view.load().nodes.len().max(1)
}

impl LaneState {
    /// Sends batches while the connection has capacity. Returns whether some wait for more.
    fn send_batches(&mut self, shared: &LogClientState) -> bool {
        let Some(sender) = self.sender.clone() else { return false };
        // It applies only while the connection has no relay.
        let view = shared.view.load();
        let interval = WRITE_INTERVAL.max(view.message_interval / 2);
        sender.set_write_interval(match view.settings.fast_log {
            // A write on the fast log cannot afford the rounding of the timer.
            Some(_) => Duration::from_millis(interval.as_millis() as u64),
            None => interval,
        });
        let now = shared.environment.get_instant();
        let max_relayed_bytes = CLUSTER_RELAYED_BYTES / count_lanes(shared);
        let has_capacity = || {
            sender.get_queued_size() <= MAX_QUEUED_BYTES
                && sender.is_acknowledged(max_relayed_bytes)
        };
        while let Some((first_id, batch)) = self.take_turn(has_capacity(), now) {
            batch.send(first_id, &sender, &shared.peers, now);
        }
        !self.unsent_batches.is_empty()
    }

    /// Removes the late batches. Returns the next one and its ID, if the connection `has_capacity`.
    fn take_turn(&mut self, has_capacity: bool, now: Instant) -> Option<(u64, &mut PendingBatch)> {
        while let Some(deadline) = self.unsent_batches.get_deadline() {
            if !has_capacity && now < deadline {
                self.congestion_start.get_or_insert(now);
                return None;
            }
            let (first_id, is_late) = self.unsent_batches.pop_write(now)?;
            if is_late {
                let batch = self.remove_batch(first_id);
                self.late_batches.extend(batch);
            } else if self.batches.contains_key(&first_id) {
                let batch = self.batches.get_mut(&first_id)?;
                assert!(
                    now < batch.deadline,
                    "batch {first_id} must not be sent after its deadline"
                );
                return Some((first_id, batch));
            }
        }
        self.congestion_start = None;
        None
    }

    /// Sends the oldest batches of the backlog, as far as its window allows.
    fn send_backlog(&mut self, shared: &LogClientState) {
        let Some(sender) = self.sender.as_ref().filter(|_| !self.backlog_ids.is_empty()) else {
            return;
        };
        let lane_count = count_lanes(shared);
        let (mut window_start, mut size_bytes, now) = (None, 0, shared.environment.get_instant());
        for (&first_id, batch) in self.batches.range_mut(..self.backlog_ids.end) {
            if batch.start - *window_start.get_or_insert(batch.start) > BACKLOG_WINDOW
                && size_bytes >= CLUSTER_BACKLOG_BYTES / lane_count
            {
                return;
            }
            size_bytes += batch.buffer.len();
            if self.backlog_ids.contains(&first_id) {
                batch.deadline = batch.backlog_deadline;
                batch.send(first_id, sender, &shared.peers, now);
                self.backlog_ids.start = first_id + 1;
            }
        }
        self.backlog_ids = Range::default();
    }

    /// Makes every batch unsent, for the new connection of `sender`.
    fn start_connection(&mut self, sender: Sender<WriteHeaders>, now: Instant) {
        let first_new = self.batches.iter().find(|(_, batch)| now - batch.start < MIN_BACKLOG_AGE);
        let first_new_id = first_new.map_or(self.next_id, |(first_id, _)| *first_id);
        assert!(self.unsent_batches.is_empty(), "no batch may wait for an ended connection");
        for (first_id, batch) in self.batches.range(first_new_id..) {
            batch.queue_batch(*first_id, &mut self.unsent_batches, now);
        }
        (self.sender, self.backlog_ids) = (Some(sender), 0..first_new_id);
    }

    /// Later writes count as not sent, and wait for the next connection.
    fn end_connection(&mut self) {
        (self.sender, self.unsent_batches, self.congestion_start) = Default::default();
    }

    fn remove_batch(&mut self, first_id: u64) -> Option<PendingBatch> {
        let batch = self.batches.remove(&first_id)?;
        self.size_bytes -= batch.size_bytes;
        self.shares.release_charges(&batch.charges);
        Some(batch)
    }

    /// Queues the writes whose tenants are within their shares, and returns the tags of the others.
    fn admit_batch(&mut self, batch: PendingBatch) -> Vec<u64> {
        // A message for each tenant costs more, so a short wait keeps the batch whole.
        if self.congestion_start.is_none_or(|start| batch.start - start < MIN_BACKLOG_AGE) {
            return self.admit_part(batch);
        }
        batch.split_by_tenant().into_iter().flat_map(|part| self.admit_part(part)).collect()
    }

    /// Like [`Self::admit_batch`], for writes that share a message.
    fn admit_part(&mut self, mut batch: PendingBatch) -> Vec<u64> {
        let mut refused_tags = Vec::new();
        batch.size_bytes = batch.writes.iter().flatten().map(PendingWrite::get_size).sum();
        if self.size_bytes + batch.size_bytes > UNCHARGED_BYTES {
            let mut free_bytes = MAX_PENDING_BYTES.saturating_sub(self.size_bytes);
            batch.writes.retain(|write| {
                let write = write.as_ref().expect("a new batch has no answer");
                let charge @ (_, size_bytes) = (write.tenant_hash, write.get_size());
                let is_admitted = self.shares.try_charge_write(charge, free_bytes);
                if is_admitted {
                    free_bytes -= size_bytes;
                    batch.charges.push(charge);
                } else {
                    batch.size_bytes -= size_bytes;
                    refused_tags.push(write.tag);
                }
                is_admitted
            });
        }
        if !refused_tags.is_empty() {
            batch.compact_buffer();
        }
        if batch.unanswered_count > 0 {
            let first_id = self.next_id;
            self.next_id += batch.unanswered_count as u64;
            self.size_bytes += batch.size_bytes;
            if self.sender.is_some() {
                batch.queue_batch(first_id, &mut self.unsent_batches, batch.start);
            }
            self.batches.insert(first_id, batch);
        }
        refused_tags
    }
}

/// One connection's pending writes.
#[derive(Default)]
pub(super) struct WriteLane {
    state: Mutex<LaneState>,
    has_unsent_batches: Notify,
}

impl WriteLane {
    pub fn submit_batch(
        &self,
        shared: &LogClientState,
        WriteBatch { deadline, has_tenant_token, buffer, writes }: WriteBatch,
        sink: Arc<dyn WriteSink>,
    ) {
        let now = shared.environment.get_instant();
        let (unanswered_count, max_deadline) = (writes.len(), now + AVAILABILITY_TIMEOUT);
        let mut batch = PendingBatch {
            buffer: buffer.into(),
            writes,
            unanswered_count,
            sink: sink.clone(),
            start: now,
            deadline: deadline.unwrap_or(max_deadline).min(max_deadline),
            backlog_deadline: deadline
                .unwrap_or(max_deadline)
                .min(max_deadline + AVAILABILITY_TIMEOUT),
            send_count: 0,
            size_bytes: 0,
            charges: Charges::new(),
            account: None,
        };
        if let Err(error) = shared.require_sequencers() {
            return batch.report_failure(&error);
        }
        if has_tenant_token {
            batch.apply_forwarding_limits(shared);
        }
        let mut state = self.state.lock();
        let refused_tags = state.admit_batch(batch);
        if state.send_batches(shared) {
            self.has_unsent_batches.notify_one();
        }
        drop(state);
        if !refused_tags.is_empty() {
            let message = format!(
                "the tenant's writes fill its share of the {MAX_PENDING_BYTES} bytes that may wait \
                 for the sequencer"
            );
            let error = Error::throttled(message, RETRY_DELAY);
            let refuse_write = |tag| (tag, WriteOutcome::Failed(error.clone()));
            sink.complete_writes(&mut refused_tags.into_iter().map(refuse_write));
        }
    }

    fn handle_replies(&self, shared: &LogClientState, replies: Vec<WriteReply>) {
        let mut replies = replies.into_iter().peekable();
        let mut outcomes = Vec::new();
        while let Some(&(id, _)) = replies.peek() {
            let mut state = self.state.lock();
            let found = state.batches.range_mut(..=id).next_back();
            let Some((&first_id, batch)) =
                found.filter(|(first_id, batch)| id < **first_id + batch.writes.len() as u64)
            else {
                replies.next();
                continue;
            };
            let ids = first_id..first_id + batch.writes.len() as u64;
            let (account, mut counts) = (batch.account, ReplyCounts::default());
            while let Some((id, outcome)) = replies.next_if(|(id, _)| ids.contains(id)) {
                let Some(write) = batch.writes[(id - first_id) as usize].take() else { continue };
                batch.unanswered_count -= 1;
                if account.is_some() {
                    counts.count_outcome(&outcome);
                }
                if let WriteOutcome::Failed(error) = &outcome
                    && error.get_code() == ErrorCode::Throttled
                    && let Ok(view) =
                        record::TransactionView::parse(&batch.buffer[write.bytes.clone()])
                {
                    shared.activity.count_refusal(view.get_tenant());
                }
                outcomes.push((
                    write.tag,
                    match outcome {
                        // A failed condition is final for the earlier copies too.
                        WriteOutcome::Failed(error)
                            if batch.send_count > 1
                                && error.get_code() != ErrorCode::ConditionFailed =>
                        {
                            WriteOutcome::Failed(Error::outcome_unknown(error, write.request_id))
                        }
                        // The sequencer has not found the ID in the log, and another attempt needs it.
                        WriteOutcome::Failed(mut error)
                            if error.get_code() == ErrorCode::Throttled =>
                        {
                            error.request_id = Some(write.request_id.to_bytes());
                            WriteOutcome::Failed(error)
                        }
                        outcome => outcome,
                    },
                ));
            }
            let sink = batch.sink.clone();
            if batch.unanswered_count == 0 {
                state.remove_batch(first_id);
            }
            drop(state);
            if let Some(account) = account {
                let now = shared.environment.get_instant();
                shared.forwarding_limits.lock().record_replies(account, &counts, now);
            }
            sink.complete_writes(&mut outcomes.drain(..));
        }
    }

    fn refuse_late_batches(&self, shared: &LogClientState) {
        let mut state = self.state.lock();
        state.send_batches(shared);
        let batches = std::mem::take(&mut state.late_batches);
        drop(state);
        let message = "the node's connection to the sequencer takes the tenant's writes more slowly than they arrive";
        let error = Error::throttled(message, RETRY_DELAY);
        batches.into_iter().for_each(|batch| batch.report_failure(&error));
    }

    /// Takes the batches whose deadline is at or before `now`, or all if that is `None`.
    fn take_expired_batches(&self, now: Option<Instant>) -> Vec<PendingBatch> {
        let mut state = self.state.lock();
        let expired =
            state.batches.iter().filter(|(_, batch)| now.is_none_or(|now| batch.deadline <= now));
        let first_ids: Vec<_> = expired.map(|(first_id, _)| *first_id).collect();
        first_ids.into_iter().filter_map(|first_id| state.remove_batch(first_id)).collect()
    }
}

pub(super) async fn run_lane(shared: Arc<LogClientState>, lane: Arc<WriteLane>) {
    let lane = &lane;
    // Drops the lane's writes with its task, since their sinks may hold the client that holds the lane.
    scopeguard::defer! { let _state = std::mem::take(&mut *lane.state.lock()); }
    let expire_batches = async {
        loop {
            shared.environment.sleep(EXPIRY_INTERVAL).await;
            let now = shared.check_fence().ok().map(|()| shared.environment.get_instant());
            for batch in lane.take_expired_batches(now) {
                batch.report_failure(&shared.create_timeout_error());
            }
            lane.refuse_late_batches(&shared);
            lane.state.lock().send_backlog(&shared);
            shared.forwarding_limits.lock().remove_idle_budgets(shared.environment.get_instant());
        }
    };
    let serve = |link| serve_lane(&shared, lane, link);
    futures::join!(shared.follow_link(shared.write_link.subscribe(), serve), expire_batches);
}

async fn serve_lane(
    shared: &Arc<LogClientState>,
    lane: &Arc<WriteLane>,
    link: Option<Link>,
) -> io::Result<()> {
    let Some(link) = link else { return std::future::pending().await };
    let purpose = Purpose::Writes { claim: link.claim, node_id: shared.node_id };
    let environment = shared.environment.with_pool(ThreadPool::Control);
    let (sender, mut receiver) =
        open_connection(&environment, &shared.credentials, &link.address, purpose).await?;
    scopeguard::defer!(lane.state.lock().end_connection());
    lane.state.lock().start_connection(sender.clone(), shared.environment.get_instant());
    let relays = shared.clone().follow_relays(TrafficClasses::WRITES, link.claim, sender.clone());
    let _relays = shared.environment.spawn_task(relays);
    let _sender =
        environment.spawn_task(send_waiting_batches(shared.clone(), lane.clone(), sender));
    loop {
        lane.state.lock().send_backlog(shared);
        let WriteReplies(replies) = receiver.receive().await?.0;
        let txids = replies.iter().filter_map(|(_, outcome)| match outcome {
            WriteOutcome::Committed(commit) | WriteOutcome::Added(commit, _) => Some(commit.txid),
            _ => None,
        });
        if let Some(txid) = txids.max() {
            let mut last = shared.last_acknowledgement.lock();
            *last = (link.claim.get_epoch(), txid).max(*last);
        }
        lane.handle_replies(shared, replies);
    }
}

/// Sends the batches that have found the connection of `sender` full, as it drains.
async fn send_waiting_batches(
    shared: Arc<LogClientState>,
    lane: Arc<WriteLane>,
    sender: Sender<WriteHeaders>,
) {
    loop {
        while lane.state.lock().send_batches(&shared) {
            sender.wait_until_drained(MAX_QUEUED_BYTES).await;
            sender.wait_until_acknowledged(CLUSTER_RELAYED_BYTES / count_lanes(&shared)).await;
            // Those waits end at once if the lane already has another connection, until this task is cancelled.
            tokio::task::coop::consume_budget().await;
        }
        lane.has_unsent_batches.notified().await;
    }
}

#[cfg(test)]
mod tests {
    use logkv_protocol::Txid;

    use super::*;
    use logkv_log::wire::{KeyRead, KeyRule, KeyState};

    struct DiscardingSink;

    impl WriteSink for DiscardingSink {
        fn complete_writes(&self, _: &mut dyn Iterator<Item = (u64, WriteOutcome)>) {}
    }

    /// Each write has the range of `buffer` from the previous one's end, and its tenant's hash as its tag.
    fn create_batch(buffer: &Bytes, ends: &[(u64, usize)]) -> PendingBatch {
        let (mut start, now) = (0, Instant::default());
        let create_write = |&(tag, end): &(u64, usize)| {
            Some(PendingWrite {
                tag,
                request_id: RequestId::new(Default::default(), 0),
                content_hash: 0,
                read_set: None,
                bytes: std::mem::replace(&mut start, end)..end,
                tenant_hash: TenantHash(tag),
            })
        };
        PendingBatch {
            writes: ends.iter().map(create_write).collect(),
            buffer: buffer.slice(..start),
            unanswered_count: ends.len(),
            sink: Arc::new(DiscardingSink),
            start: now,
            deadline: now + AVAILABILITY_TIMEOUT,
            backlog_deadline: now,
            send_count: 0,
            size_bytes: 0,
            charges: Charges::new(),
            account: None,
        }
    }

    fn create_connected_lane() -> LaneState {
        LaneState { sender: Some(Sender::create_unconnected()), ..LaneState::default() }
    }

    #[test]
    fn slow_connection_refuses_only_the_heavy_tenant_of_shared_batches_and_sends_nothing_late() {
        let buffer = Bytes::from([vec![0; 1000], vec![1; 10], vec![0; 1000]].concat());
        let (mut lane, mut max_waits) = (create_connected_lane(), [Duration::ZERO; 2]);
        let mut free_bytes = 0;
        for tick in 0..200 {
            let now = Instant::from_origin(Duration::from_millis(100 * tick));
            let batch = create_batch(&buffer, &[(0, 1000), (1, 1010), (0, 2010)]);
            lane.admit_batch(PendingBatch {
                start: now,
                deadline: now + AVAILABILITY_TIMEOUT,
                ..batch
            });
            // The connection takes 510 bytes in each tick.
            free_bytes += 510;
            while let Some((_, batch)) = lane.take_turn(free_bytes > 0, now) {
                assert!(now - batch.start < AVAILABILITY_TIMEOUT / 2);
                free_bytes -= batch.buffer.len() as i64;
                let max_wait = &mut max_waits[usize::from(batch.buffer[0])];
                *max_wait =
                    if tick < 150 { Duration::ZERO } else { (now - batch.start).max(*max_wait) };
            }
        }
        assert_eq!(max_waits.map(|wait| wait.as_millis()), [900, 0]);
        assert!(lane.late_batches.len() > 200);
        assert!(lane.late_batches.iter().all(|batch| batch.buffer[..] == buffer[..1000]));
    }

    #[test]
    fn read_sets_count_against_the_share_of_their_tenant() {
        let (state, rule) = (KeyState::new(Txid::ZERO, None), KeyRule::Condition(Txid::ZERO));
        let reads = vec![KeyRead { key: "k".repeat(1024), state, rule }; 1000];
        let mut batch = create_batch(&Bytes::from("write"), &[(1, 5)]);
        let read_set = ReadSet { snapshot_txid: Txid::ZERO, reads, ..ReadSet::default() };
        batch.writes[0].as_mut().unwrap().read_set = Some(read_set.into());
        let mut lane =
            LaneState { size_bytes: MAX_PENDING_BYTES - (1 << 20), ..LaneState::default() };
        assert_eq!(lane.admit_batch(batch), [1]);
        assert!(lane.admit_batch(create_batch(&Bytes::from("write"), &[(1, 5)])).is_empty());
    }

    #[test]
    fn full_lane_admits_the_write_of_a_light_tenant_and_sends_it_early() {
        const MIB: usize = 1 << 20;
        let buffer = Bytes::from([vec![0; MIB], b"light".to_vec()].concat());
        let mut lane = create_connected_lane();
        for index in 0..1000 {
            lane.admit_batch(create_batch(&buffer, &[(index % 4, MIB)]));
        }
        assert!((MAX_PENDING_BYTES * 3 / 4..=MAX_PENDING_BYTES).contains(&lane.size_bytes));
        let light_id = lane.next_id;
        assert_eq!(lane.admit_batch(create_batch(&buffer, &[(0, MIB), (9, MIB + 5)])), [0]);
        assert_eq!(lane.batches[&light_id].buffer, "light");
        assert_eq!(lane.take_turn(true, Instant::default()).map(|(id, _)| id), Some(light_id));
        assert_eq!(lane.admit_batch(create_batch(&buffer, &[(0, MIB)])), [0]);
        (0..lane.next_id).for_each(|id| drop(lane.remove_batch(id)));
        assert!(lane.size_bytes == 0 && lane.take_turn(true, Instant::default()).is_none());
        assert!(lane.admit_batch(create_batch(&buffer, &[(0, MIB)])).is_empty());
    }
}
