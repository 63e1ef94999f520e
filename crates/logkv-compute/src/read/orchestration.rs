//! The steps of a read: its route, its admission, its snapshot, the wait for a replica, and its execution.
//!
//! [`Session::serve_read`] takes all of them for every interface. A pipeline answers the reads whose steps
//! a whole batch can share, which [`Read::find_snapshot`] tells it, and passes each other read here with
//! its [`Progress`].

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use logkv_protocol::limits::AVAILABILITY_TIMEOUT;
use logkv_protocol::limits::{MAX_BATCH_GET_BYTES, PAGE_SIZE_BYTES};
use logkv_protocol::v1::point;
use logkv_protocol::v1::response::Outcome;
use logkv_protocol::{ErrorCode, Result, Txid};
use logkv_storage::charge_read;

use super::{Query, Read, Snapshots};
use crate::Session;
use crate::changes::resolve_range;
use crate::node::NodeState;
use crate::timing::Stage;
use crate::usage::BilledRead;

/// A page of few rows can still have [`PAGE_SIZE_BYTES`].
const MIN_TURN_ROWS: usize = 1000;

/// The steps that a read has taken.
#[derive(Clone, Copy)]
pub(crate) enum Progress {
    New,
    /// This node has admitted it, and serves it at this snapshot.
    Admitted(Txid),
}

/// Where the snapshot of a read comes from.
pub(crate) enum SnapshotSource {
    /// A barrier or a read horizon, which may serve many reads.
    Latest,
    /// It needs no sequencer.
    Committed(Txid),
    /// A time, a txid that may be in the future, or the txid of a pacer's probe. Also that of a search, and
    /// of a read which must leave the request threads.
    Points,
}

impl Session {
    /// Answers `read`, and counts the answer.
    pub(crate) async fn serve_read(&self, read: Read, progress: Progress) -> Result<Outcome> {
        let billed_read = BilledRead::new(&read);
        let result = self.answer_read(read, progress).await;
        self.count_result(&billed_read, &result);
        result
    }

    /// Takes the remaining steps of `read`, on this node or on one of its shard's replicas.
    pub(super) async fn answer_read(&self, read: Read, progress: Progress) -> Result<Outcome> {
        let (state, hash) = (self.get_state(), read.tenant_hash);
        let steps = async {
            if let Progress::Admitted(txid) = progress {
                return read.run_on_replica(state, [txid; 2]).await;
            }
            state.enter_stage(Stage::Snapshot);
            state.prepare_routes(read.get_point()).await?;
            if self.should_forward(hash).await {
                state.enter_stage(Stage::Forward);
                return state.routing.peers.execute(read.into_operation(self)).await;
            }
            match read.condition_count {
                Some(_) => read.check_rate(state)?,
                None => state.admit_read(read.get_tenant())?,
            }
            let snapshots = read.resolve_snapshots(state).await?;
            let txid = snapshots[0].max(snapshots[1]);
            if !state.has_applied_txid(hash, txid) {
                state.enter_stage(Stage::Replica);
                let may_forward = !self.is_forwarded();
                let index =
                    state.acquire_read_index((hash, txid), AVAILABILITY_TIMEOUT, may_forward);
                if Box::pin(index).await?.is_none() {
                    state.enter_stage(Stage::Forward);
                    return Box::pin(state.routing.peers.execute(read.into_operation(self))).await;
                }
            }
            match read.get_reserved_size() {
                Some(size_bytes) => Box::pin(read.run_in_turn(state, snapshots, size_bytes)).await,
                None => read.run_on_replica(state, snapshots).await,
            }
        };
        // Each async function that took the future by value would hold another copy of it.
        let outcome = state.limit_read_wait(hash, pin!(steps)).await;
        state.enter_stage(Stage::Encode);
        // The snapshot may be from after a revocation that this node has seen meanwhile.
        self.check_token().and(outcome)
    }
}

impl Read {
    /// Runs a read of many rows, which reserves `size_bytes`.
    async fn run_in_turn(
        self,
        state: &Arc<NodeState>,
        snapshots: Snapshots,
        size_bytes: usize,
    ) -> Result<Outcome> {
        let hash = self.tenant_hash;
        // The reads that wait for a replica would all become runnable together.
        state.enter_stage(Stage::Replica);
        state.acquire_index(hash, snapshots[0].max(snapshots[1])).await?;
        state.enter_stage(Stage::Queue);
        let turn = state.admission.read_turns.wait_for_turn(hash, self.count_turn_rows()).await;
        // Until its task starts, the turn also bounds the queue of the bulk threads.
        let bulk_turn = self.is_bulk(state).then_some(turn);
        let _memory = state.reserve_read_memory(hash, size_bytes).await;
        if bulk_turn.is_none() {
            return self.run_on_replica(state, snapshots).await;
        }
        state.enter_stage(Stage::Read);
        let node = state.clone();
        let run = async move {
            drop(bulk_turn);
            self.run_on_replica(&node, snapshots).await
        };
        state.spawn_bulk_task(run).await
    }

    fn is_bulk(&self, state: &NodeState) -> bool {
        self.is_long() && state.has_used_cpu_share(self.tenant_hash)
    }

    async fn run_on_replica(&self, state: &NodeState, snapshots: Snapshots) -> Result<Outcome> {
        let hash = self.tenant_hash;
        state.enter_stage(Stage::Replica);
        state.acquire_replica(hash).await.read_count.fetch_add(1, Relaxed);
        let index = state.acquire_index(hash, snapshots[0].max(snapshots[1])).await?;
        state.enter_stage(Stage::Read);
        let execution = pin!(self.execute(state, &index, snapshots));
        match charge_read(hash.0, self.condition_count.is_some(), execution).await {
            Ok(outcome) => Ok(outcome),
            Err(error) => {
                Err(Box::pin(state.add_earliest_time(self.get_lowest_point(snapshots), error))
                    .await)
            }
        }
    }

    pub fn find_snapshot(&self, state: &NodeState) -> SnapshotSource {
        match self.get_point() {
            _ if self.is_search() || self.is_bulk(state) => SnapshotSource::Points,
            None => SnapshotSource::Latest,
            Some(&point::Kind::Txid(txid)) if state.log.is_committed(Txid(txid)) => {
                SnapshotSource::Committed(Txid(txid))
            }
            Some(_) => SnapshotSource::Points,
        }
    }

    async fn resolve_snapshots(&self, state: &NodeState) -> Result<Snapshots> {
        self.resolve_points(state).await.map_err(|error| match error.get_code() {
            // The store that returned the cursor had committed its snapshots.
            ErrorCode::FutureTxid if self.get_history_id().is_some() => {
                self.create_foreign_cursor_error(state)
            }
            _ => error,
        })
    }

    async fn resolve_points(&self, state: &NodeState) -> Result<Snapshots> {
        let tenant = self.get_tenant();
        let (first_point, point) = (self.get_first_point(), self.get_point());
        match self.query {
            Query::Diff(_) => {
                let from_txid = state.resolve_tenant_point(tenant, "from", first_point).await?;
                Ok([from_txid, state.resolve_tenant_point(tenant, "to", point).await?])
            }
            Query::ReverseHistory(_) => {
                let (after, through) =
                    Box::pin(resolve_range(state, tenant, first_point, point)).await?;
                // The floor may advance before the read runs.
                Ok([if first_point.is_some() { after } else { through }, through])
            }
            _ => Ok([state.resolve_tenant_point(tenant, "as_of", point).await?; 2]),
        }
    }

    /// Returns the most rows that it reads, and at least [`MIN_TURN_ROWS`].
    fn count_turn_rows(&self) -> usize {
        self.get_max_row_count().max(MIN_TURN_ROWS)
    }

    /// Returns the point that has resolved to the lower of `snapshots`.
    fn get_lowest_point(&self, snapshots: Snapshots) -> Option<&point::Kind> {
        self.get_first_point().filter(|_| snapshots[0] <= snapshots[1]).or(self.get_point())
    }

    /// Returns the bytes that it takes from its tenant's memory while it runs.
    fn get_reserved_size(&self) -> Option<usize> {
        match self.query {
            Query::Get(_) => None,
            Query::BatchGet(_) | Query::Aggregate(_) | Query::ReverseHistory(_) => {
                Some(MAX_BATCH_GET_BYTES)
            }
            Query::Scan(_) | Query::Diff(_) => Some(PAGE_SIZE_BYTES),
        }
    }
}
