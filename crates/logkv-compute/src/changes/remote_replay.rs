//! The catch-up of a watch from another node's replica.
//!
//! It is a second upstream watch, which ends where the subscription starts. Unlike a history stream, it
//! needs no connection of its own, and its credit paces it without blocking any other watch.
//!
//! The replica may send the whole credit ahead, so that watch runs only while it holds as much of a pool.
//! If its subscriber stalls while others wait for the pool, it closes, and later resumes where that is.

use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use logkv_protocol::limits::INITIAL_WATCH_CREDIT_BYTES;
use logkv_protocol::{Result, Txid, v1};
use logkv_runtime::{Task, ThreadPool};
use tokio::sync::watch;

use super::encoding::EncodedBatch;
use super::read_ahead::TxidRange;
use super::replay::BatchStream;
use super::topics::Topic;
use crate::node::NodeState;
use crate::{MemoryAccount, MemoryPurpose, Session};

/// How long a batch may wait for its subscriber while other catch-ups wait for memory.
const STALL_TIMEOUT: Duration = Duration::from_millis(500);

/// What the task of the upstream watch offers to the subscriber.
#[derive(Default)]
enum Slot {
    #[default]
    Empty,
    Ready(Result<EncodedBatch>),
    /// The task has discarded its batch, and ended.
    Closed,
}

impl Slot {
    fn is_empty(&self) -> bool {
        matches!(self, Self::Empty)
    }

    /// Returns whether it had a batch to discard.
    fn discard_batch(&mut self) -> bool {
        let has_batch = !self.is_empty();
        if has_batch {
            *self = Self::Closed;
        }
        has_batch
    }
}

struct RemoteReplay {
    state: Arc<NodeState>,
    topic: Arc<Topic>,
    /// The txids that have not been returned.
    remaining: TxidRange,
    /// The account that the returned batches count against.
    memory: MemoryAccount,
    slot: watch::Sender<Slot>,
    upstream: Option<Task>,
}

/// Like [`super::replay::replay_locally`], but from another node's replica.
pub(super) fn replay_remotely(
    session: &Session,
    topic: &Arc<Topic>,
    remaining: TxidRange,
) -> BatchStream {
    let replay = RemoteReplay {
        state: session.get_state().clone(),
        topic: topic.clone(),
        remaining,
        memory: session.get_memory_account(MemoryPurpose::Changes, &topic.tenant),
        slot: watch::Sender::default(),
        upstream: None,
    };
    let batches = stream::try_unfold(replay, async |mut replay| {
        Ok(replay.read_batch().await?.map(|batch| (batch, replay)))
    });
    batches.boxed()
}

impl RemoteReplay {
    async fn read_batch(&mut self) -> Result<Option<EncodedBatch>> {
        let Self { state, topic, remaining, memory, slot, upstream } = self;
        while remaining.0 < remaining.1 {
            upstream.get_or_insert_with(|| {
                let run = run_upstream(state.clone(), topic.clone(), *remaining, slot.clone());
                state.environment.with_pool(ThreadPool::Stream).spawn_task(run)
            });
            wait_for_slot(slot, |slot| !slot.is_empty()).await;
            memory.wait_for_capacity(&state.environment).await;
            match slot.send_replace(Slot::Empty) {
                Slot::Ready(batch) => {
                    return batch.inspect(|batch| remaining.0 = batch.resume_txid).map(Some);
                }
                Slot::Closed | Slot::Empty => *upstream = None,
            }
        }
        Ok(None)
    }
}

async fn wait_for_slot(slot: &watch::Sender<Slot>, predicate: fn(&Slot) -> bool) {
    drop(slot.subscribe().wait_for(predicate).await);
}

/// Offers each batch of the txid range in `slot`, until one is the last, an error, or discarded.
async fn run_upstream(
    state: Arc<NodeState>,
    topic: Arc<Topic>,
    (after, through): TxidRange,
    slot: watch::Sender<Slot>,
) {
    let (pool, peers) = (&state.admission.memory.catch_ups, &state.routing.peers);
    let credit_bytes = INITIAL_WATCH_CREDIT_BYTES + peers.get_config().extra_watch_credit_bytes;
    let _memory = pool.acquire_permits(topic.tenant_hash, credit_bytes as usize).await;
    let mut batches = peers.watch(v1::WatchRequest {
        tenant: topic.get_tenant().get_public_name().into(),
        selector: Some(topic.selector.clone().into()),
        after: Some(after.into()),
    });
    loop {
        // An open watch resumes without a timeout, but gets a progress mark every few seconds.
        let batch = state
            .limit_wait(batches.try_next())
            .await
            .map(|batch| truncate_batch(batch.expect("a watch ends only after an error"), through));
        let is_last = !batch.as_ref().is_ok_and(|batch| batch.resume_txid < through.0);
        slot.send_replace(Slot::Ready(batch.map(EncodedBatch::from)));
        let wait_until_taken = || wait_for_slot(&slot, Slot::is_empty);
        while state.environment.timeout(STALL_TIMEOUT, wait_until_taken()).await.is_err() {
            if pool.has_waiters() && slot.send_if_modified(Slot::discard_batch) {
                return;
            }
        }
        if is_last {
            return;
        }
    }
}

/// Removes the transactions above `through`, which the subscription delivers.
fn truncate_batch(mut batch: v1::ChangeBatch, through: Txid) -> v1::ChangeBatch {
    batch.transactions.retain(|transaction| transaction.txid <= through.0);
    v1::ChangeBatch { resume_txid: batch.resume_txid.min(through.0), ..batch }
}
