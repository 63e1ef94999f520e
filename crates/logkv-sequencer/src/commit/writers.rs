//! The connections on which nodes send writes and receive their outcomes.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use logkv_log::format::{RequestIdentity, SummarizedTransaction, WriteSource};
use logkv_log::record::{RecordError, iterate_transactions};
use logkv_log::shard::NodeId;
use logkv_log::wire::{
    Receiver, Sender, WriteHeader, WriteHeaders, WriteOutcome, WriteReplies, WriteReply,
};
use logkv_protocol::limits::AVAILABILITY_TIMEOUT;
use logkv_runtime::Environment;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};

use super::appender::Write;
use crate::leadership::term::Term;

/// Beyond this, TCP holds the nodes back.
const MAX_QUEUED_BYTES: usize = 64 << 20;

/// A refusal can have kilobytes, and a frame above the receiver's limit ends the connection.
const MAX_REPLIES_PER_MESSAGE: usize = 4096;

/// The ID of the connection that a write came from, and the write's ID on it.
pub(super) type Waiter = (u64, u64);

/// The writes of one message, and its capacity in the queue.
pub(super) type WriteMessage = (Vec<Write<Waiter>>, OwnedSemaphorePermit);

pub struct WriteServer {
    environment: Environment,
    term: Arc<Term>,
    /// See [`SummarizedTransaction::new`].
    name_seed: u64,
    queue: mpsc::UnboundedSender<WriteMessage>,
    queue_capacity: Arc<Semaphore>,
    /// By connection ID.
    senders: Mutex<BTreeMap<u64, Sender<WriteReplies>>>,
}

impl WriteServer {
    pub(super) fn new(
        environment: &Environment,
        term: Arc<Term>,
        queue: mpsc::UnboundedSender<WriteMessage>,
    ) -> Self {
        Self {
            environment: environment.clone(),
            term,
            name_seed: environment.get_random_u64(),
            queue,
            queue_capacity: Arc::new(Semaphore::new(MAX_QUEUED_BYTES)),
            senders: Mutex::default(),
        }
    }

    /// Verifies and queues a node's writes, until its connection ends.
    pub async fn serve_writes(
        &self,
        node_id: NodeId,
        sender: Sender<WriteReplies>,
        receiver: Receiver,
    ) -> io::Result<()> {
        let connection_id = self.environment.get_random_u64();
        self.senders.lock().insert(connection_id, sender);
        let outcome = self.receive_writes((node_id, connection_id), receiver).await;
        self.senders.lock().remove(&connection_id);
        outcome
    }

    async fn receive_writes(
        &self,
        (node_id, connection_id): (NodeId, u64),
        mut receiver: Receiver,
    ) -> io::Result<()> {
        loop {
            let (WriteHeaders { headers, timeout }, payload) = receiver.receive().await?;
            if !self.term.handoff.is_open() {
                // The node sends them again to the successor.
                continue;
            }
            let timeout = timeout.unwrap_or(AVAILABILITY_TIMEOUT).min(AVAILABILITY_TIMEOUT);
            let deadline = self.environment.get_instant() + timeout;
            let mut writes = Vec::with_capacity(headers.len());
            let mut transactions = iterate_transactions(&payload);
            for WriteHeader { id, content_hash, read_set, shared_id } in headers {
                // A record that was damaged in transit would make its segment permanently unreadable.
                let transaction = transactions.next().unwrap_or(Err(RecordError::Malformed));
                let transaction = transaction
                    .and_then(|view| view.verify_checksum().map(|()| view))
                    .map_err(io::Error::other)?;
                let record = payload.slice_ref(transaction.as_bytes());
                let earlier_request = RequestIdentity::new(
                    transaction.get_tenant_hash(),
                    transaction.get_request_id(),
                    content_hash,
                );
                let public_name = transaction.get_tenant().get_public_name();
                let request = earlier_request.bind_to_tenant(public_name);
                let mut transaction = SummarizedTransaction::new(record, request, self.name_seed);
                transaction.source = shared_id.map(|write_id| WriteSource { node_id, write_id });
                let waiter = (connection_id, id);
                writes.push(Write { transaction, earlier_request, read_set, deadline, waiter });
            }
            let size_bytes = payload.len().min(MAX_QUEUED_BYTES) as u32;
            let capacity = self.queue_capacity.clone().acquire_many_owned(size_bytes).await;
            // It fails only when the term has ended, which closes the connection.
            drop(self.queue.send((writes, capacity.expect("the semaphore is never closed"))));
        }
    }

    /// Sends each connection's replies in few messages.
    pub(super) fn send_replies(&self, replies: Vec<(Waiter, WriteOutcome)>) {
        if replies.is_empty() {
            return;
        }
        let mut messages = BTreeMap::<u64, Vec<WriteReply>>::new();
        let (mut replies, mut refused_count) = (replies.into_iter().peekable(), 0);
        while let Some(&((connection_id, _), _)) = replies.peek() {
            let message = messages.entry(connection_id).or_default();
            while let Some(((_, id), outcome)) =
                replies.next_if(|((other, _), _)| *other == connection_id)
            {
                refused_count += u64::from(matches!(outcome, WriteOutcome::Failed(_)));
                message.push((id, outcome));
            }
        }
        if refused_count > 0 {
            metrics::counter!("logkv_log_refused_writes_total").increment(refused_count);
        }
        for (connection_id, message) in messages {
            let Some(sender) = self.senders.lock().get(&connection_id).cloned() else { continue };
            let mut replies = message.into_iter().peekable();
            while replies.peek().is_some() {
                sender
                    .send(&WriteReplies(replies.by_ref().take(MAX_REPLIES_PER_MESSAGE).collect()));
            }
        }
    }
}
