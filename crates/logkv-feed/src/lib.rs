//! A compute node's connection to whichever sequencer is active.
//!
//! One control connection finds the sequencer and carries barriers, calls and the cluster view. The
//! connections for writes and for the shards follow it. Everything is repeated on the successor after
//! a handoff, so callers see only a delay.

#![cfg_attr(not(test), warn(clippy::disallowed_methods))]

mod assembler;
#[doc(hidden)] // Public for the sequencer's model of read horizons.
pub mod barriers;
mod calls;
mod control;
mod copy;
mod durable_log;
mod fallback;
mod forwarding_limits;
mod latest_txid;
mod lineage;
mod node_feed;
mod partitions;
mod peer_routes;
mod peers;
mod promotion;
mod received;
mod relay;
mod shared_writes;
mod slices;
mod state;
mod subscription;
mod tenant_filter;
mod view;
mod view_renewal;
mod write_shares;
mod writes;

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use arc_swap::Guard;
use futures::future::OptionFuture;
use logkv_log::ClusterSecrets;
use logkv_log::activity::ActivitySampler;
use logkv_log::admin_event::Operator;
use logkv_log::format::{Epoch, SegmentLink, StoreDescriptor};
use logkv_log::shard::{Generation, ManifestCommit, NodeId, ShardId, ShardSink};
use logkv_log::state::{BulkFence, ControlState, SettingsChange};
use logkv_log::wire::{
    Call, Head, NodeMessage, PartitionQuery, Purpose, Reply, SliceReference, UsageCall,
    accept_connection,
};
pub use logkv_log::wire::{
    ClusterView, Commit, KeyRead, KeyRule, KeyState, Limit, LimitsUpdate, NodeDelays, NodeReport,
    PEER_PREFACE, Precondition, ReadSet, ReplicaProgress, SettingsRequest, ShardReport, ShardRoute,
    WriteOutcome,
};
use logkv_protocol::v1::Status;
use logkv_protocol::{Error, RequestId, Result, Timestamp, Txid};
use logkv_runtime::{Connection, Task, ThreadPool};
use logkv_storage::BucketClient;
use tokio::sync::watch;
use xxhash_rust::xxh3::xxh3_64_with_seed;

pub use self::latest_txid::{ClientClockReadings, LatestTxid};
pub use self::partitions::{PartitionReader, PartitionSlice};
pub use self::relay::DEFAULT_RELAY_GROUP_SIZE;
use self::state::LogClientState;
pub use self::tenant_filter::TenantFilter;
use self::writes::{WRITE_CONNECTION_COUNT, WriteLane};
pub use self::writes::{WriteBatch, WriteSink};

/// A node changes the connection after this many bytes, so that few writes share few packets.
const WRITE_CONNECTION_TURN_BYTES: usize = 256 << 10;
/// How long a stopping node waits for a sequencer, and then for a view that lists the node.
const REJOIN_TIMEOUT: Duration = Duration::from_secs(5);
/// How long a read waits for a copy to reach its txid. It is above the usual lag of a node on a copy.
const COPY_WAIT_TIMEOUT: Duration = Duration::from_secs(4);

/// A node's handle to the log. Dropping it closes its connections.
pub struct LogClient {
    shared: Arc<LogClientState>,
    write_lanes: [Arc<WriteLane>; WRITE_CONNECTION_COUNT],
    submitted_bytes: AtomicUsize,
    _tasks: Vec<Task>,
}

impl LogClient {
    /// Starts looking for the sequencer. `url` is where clients reach this node. With an empty `url`
    /// the client is an observer, which is not listed in the view and gets no shard.
    pub fn start(
        bucket: BucketClient,
        store: &StoreDescriptor,
        secrets: &ClusterSecrets,
        url: String,
    ) -> Self {
        let environment = bucket.get_environment().clone();
        bucket.set_request_budget(view::INITIAL_BUCKET_REQUESTS_PER_S);
        let shared = Arc::new(LogClientState::new(bucket, store, secrets, url));
        let write_lanes: [Arc<WriteLane>; _] = Default::default();
        let lanes = write_lanes
            .iter()
            .map(|lane| environment.spawn_task(writes::run_lane(shared.clone(), lane.clone())));
        let control = environment
            .with_pool(ThreadPool::Control)
            .spawn_task(control::run_control_connection(shared.clone()));
        let peers =
            environment.with_pool(ThreadPool::Stream).spawn_task(peers::run_peers(shared.clone()));
        let feed = environment
            .with_pool(ThreadPool::Stream)
            .spawn_task(node_feed::run_feed(shared.clone()));
        let segment_expiry = environment
            .with_pool(ThreadPool::Stream)
            .spawn_task(slices::run_segment_expiry(shared.clone()));
        Self {
            _tasks: lanes.chain([peers, feed, segment_expiry, control]).collect(),
            shared,
            write_lanes,
            submitted_bytes: 0.into(),
        }
    }

    /// Returns this process's ID in the view.
    pub fn get_node_id(&self) -> NodeId {
        self.shared.node_id
    }

    /// Returns whether a sequencer is connected.
    pub fn is_connected(&self) -> bool {
        self.shared.link.borrow().is_some()
    }

    /// Returns why the bucket's log cannot be continued, if that is why no sequencer is connected.
    pub fn get_log_damage(&self) -> Option<String> {
        self.shared.channel.lock().log_damage.clone()
    }

    /// Returns whether the log is intact, and the bucket shows that no sequencer has committed since
    /// this node lost its own. Each call requests another reading of the bucket.
    pub fn is_log_halted(&self) -> bool {
        let fallback = &self.shared.fallback;
        fallback.demand.notify_one();
        fallback.log.borrow().as_ref().is_some_and(|log| log.last_txid == log.initial_txid)
            && self.get_log_damage().is_none()
    }

    /// Returns a function that creates the error for an operation that found no sequencer in time.
    pub fn get_timeout_error_factory(&self) -> impl Fn() -> Error + Send + use<> {
        let shared = self.shared.clone();
        move || shared.create_timeout_error()
    }

    /// Returns the newest view, which is empty until a sequencer has been reached.
    pub fn get_view(&self) -> Guard<Arc<ClusterView>> {
        self.shared.view.load()
    }

    /// Returns a receiver that is notified of each new view.
    pub fn watch_view(&self) -> watch::Receiver<()> {
        self.shared.view_changes.subscribe()
    }

    /// Returns a txid that is committed. Only a barrier shows that it is the latest.
    pub fn get_committed_txid(&self) -> Txid {
        self.shared.get_committed_txid()
    }

    /// Returns a committed txid up to which the view has every deletion of a tenant.
    pub fn get_settings_txid(&self) -> Txid {
        Txid(self.shared.settings_txid.load(Ordering::Acquire))
    }

    /// Returns this node's samples, to which the client itself adds the throttled writes.
    pub fn get_activity(&self) -> &Arc<ActivitySampler> {
        &self.shared.activity
    }

    /// Returns a filter that is at least as new as the view.
    pub fn get_tenant_filter(&self) -> &TenantFilter {
        &self.shared.tenant_filter
    }

    /// Returns the retention floor, which is at least as new as every shard state that was delivered.
    pub fn get_floor_txid(&self) -> Txid {
        Txid(self.shared.floor_txid.load(Ordering::Acquire))
    }

    /// Checks that the log holds `txid`, which a request names as its upper bound. Without a sequencer
    /// it reads the bucket, which also fills the view and feeds the subscriptions. The caller applies
    /// the timeout.
    pub async fn confirm_txid(&self, txid: Txid) -> Result<()> {
        // A view can precede its head, whose floor the error of a gap needs.
        if txid > self.get_settings_txid() || self.get_view().shards.is_empty() {
            self.wait_until_log_reaches(txid).await?;
        }
        self.get_view().settings.require_own_txid(txid)
    }

    async fn wait_until_log_reaches(&self, txid: Txid) -> Result<()> {
        let ask_sequencer = async {
            if self.is_on_copy() {
                // The source may just have committed it.
                self.shared.environment.sleep(COPY_WAIT_TIMEOUT).await;
                let head = self.shared.fallback.head.lock().filter(|_| self.is_on_copy());
                if let Some(SegmentLink { last_txid, .. }) = head {
                    let message = format!(
                        "this node serves a copy, which has reached txid {last_txid} and not {txid}"
                    );
                    return Err(Error::unavailable(message));
                }
            }
            if self.request_barrier().await < txid {
                // Another node may have read it from a segment whose upload the sequencer still waits for.
                self.call_sequencer::<()>(Call::WaitForUploads).await?;
                self.request_barrier().await;
            }
            Ok::<_, Error>(self.get_settings_txid())
        };
        let committed_txid = tokio::select! { biased; committed_txid = ask_sequencer => committed_txid?,
            () = self.shared.fallback.wait_for_txid(&self.shared.environment, txid) => return Ok(()),
        };
        if txid > committed_txid { Err(Error::future_txid(txid, committed_txid)) } else { Ok(()) }
    }

    /// Returns whether [`Self::confirm_txid`] would succeed without a message.
    pub fn is_committed(&self, txid: Txid) -> bool {
        txid <= self.get_settings_txid() && {
            let view = self.get_view();
            !view.shards.is_empty() && view.settings.require_own_txid(txid).is_ok()
        }
    }

    /// Returns a number that two stores share only if their logs are equal up to `txid`, which
    /// [`Self::confirm_txid`] has accepted in both. Formats 1 to 3 recorded nothing that tells copies apart.
    pub fn get_history_id(&self, txid: Txid) -> u64 {
        let view = self.get_view();
        let claimant_id = view.settings.find_preceding_gap(txid).map_or(0, |gap| gap.claimant_id);
        xxh3_64_with_seed(&self.shared.store_id.to_le_bytes(), claimant_id)
    }

    /// Returns the time on the sequencer's clock, against which the age of request IDs is checked.
    pub fn get_store_time(&self) -> Timestamp {
        self.shared.get_store_time()
    }

    /// Like [`Self::get_store_time`], but within a round trip of the sequencer's clock, whatever the error of
    /// this host's wall clock. The time of a request ID orders a change of a setting, so it comes from this.
    pub fn get_sequencer_time(&self) -> Timestamp {
        self.shared.get_sequencer_time()
    }

    /// Returns whether [`Self::get_store_time`] comes from a sequencer or the bucket, and not only from
    /// this host's wall clock. [`Self::watch_view`] reports the change.
    pub fn has_store_time(&self) -> bool {
        self.shared.has_store_time()
    }

    /// Announces this node's exit. Returns once no shard needs its warm replica, or there is no sequencer.
    ///
    /// The node then sends no more reports, or a later sequencer would release another node in reliance on it.
    pub async fn wait_for_release(&self) {
        self.request_release().await;
        let mut channel = self.shared.channel.lock();
        (channel.is_released, channel.report) = (true, None);
    }

    async fn request_release(&self) {
        let (mut views, mut links) = (self.watch_view(), self.shared.link.subscribe());
        {
            let mut channel = self.shared.channel.lock();
            channel.is_stopping = true;
            channel.sender.iter().for_each(|sender| sender.send(&NodeMessage::Stop));
        }
        let is_placed = || self.get_view().nodes.contains_key(&self.get_node_id());
        if !is_placed() {
            return;
        }
        let (environment, mut deadline) = (&self.shared.environment, None);
        while !self.shared.channel.lock().is_released {
            let is_connected = links.borrow_and_update().is_some();
            // The view lists no standby that is taking over, so it cannot show that none will.
            let has_peers =
                self.get_view().nodes.len() > 1 || self.get_view().sequencer_addresses.len() > 1;
            if !is_connected && is_placed() && !has_peers {
                return;
            }
            // The view of a new connection may lack this node until a plan has seen its report.
            deadline = (!is_connected || !is_placed())
                .then(|| deadline.unwrap_or(environment.get_instant() + REJOIN_TIMEOUT));
            let timeout = deadline.map(|deadline| environment.sleep_until(deadline));
            tokio::select! {
                biased;
                _ = links.changed() => deadline = None,
                _ = views.changed() => {}
                Some(()) = OptionFuture::from(timeout) => return,
            }
        }
    }

    /// Returns the sequencer's answer to `call`.
    pub async fn send_usage_call<T: TryFrom<Reply>>(&self, call: UsageCall) -> Result<T> {
        self.call_sequencer(Call::Usage(call)).await
    }

    /// Returns the URL of the node that `text` names, as the status lists it.
    pub async fn resolve_node_url(&self, text: String) -> Result<String> {
        self.call_sequencer(Call::ResolveNodeUrl(text)).await
    }

    /// Sends writes. Each is completed once, by its deadline or else within the availability timeout.
    pub fn submit_writes(&self, batch: WriteBatch, sink: Arc<dyn WriteSink>) {
        if batch.is_empty() {
            return;
        }
        let offset = self.submitted_bytes.fetch_add(batch.get_size(), Ordering::Relaxed);
        let index = offset / WRITE_CONNECTION_TURN_BYTES % WRITE_CONNECTION_COUNT;
        self.write_lanes[index].submit_batch(&self.shared, batch, sink);
    }

    /// Authenticates a connection to the node's port that began with [`PEER_PREFACE`], which
    /// has been read. Returns the task that receives the peer's writes, sends it slices or relays for it.
    pub async fn accept_peer(
        &self,
        connection: Connection,
    ) -> std::io::Result<Task<std::io::Result<()>>> {
        let environment = self.shared.environment.with_pool(ThreadPool::Stream);
        match accept_connection(&environment, &self.shared.credentials, connection).await? {
            ((Purpose::Peer { sender_id, recipient_id }, _), _, receiver)
                if recipient_id == self.shared.node_id =>
            {
                Ok(environment.spawn_task(self.shared.clone().receive_writes(sender_id, receiver)))
            }
            ((Purpose::Slices { recipient_id }, _), sender, receiver)
                if recipient_id == self.shared.node_id =>
            {
                let (shared, sender) = (self.shared.clone(), sender.cast_message_type());
                Ok(environment.spawn_task(shared.serve_slices::<SliceReference>(sender, receiver)))
            }
            ((purpose @ Purpose::Partitions { recipient_id }, _), sender, receiver)
                if recipient_id == self.shared.node_id =>
            {
                let (shared, sender) = (self.shared.clone(), sender.cast_message_type());
                let service = shared.serve_slices::<PartitionQuery>(sender, receiver);
                Ok(environment.with_pool(purpose.get_pool()).spawn_task(service))
            }
            ((Purpose::RelayLink { recipient_id, claim }, _), sender, receiver)
                if recipient_id == self.shared.node_id =>
            {
                let sender = sender.cast_message_type();
                let served = self.shared.clone().serve_member(claim, sender, receiver);
                // The request threads poll an accepted socket, so another pool would add a wakeup to each frame.
                Ok(environment.with_pool(ThreadPool::Request).spawn_task(served))
            }
            _ => {
                Err(std::io::Error::other("the connection is for a sequencer or for another node"))
            }
        }
    }

    /// Feeds a shard to `sink`, until the task is dropped. After a split it continues without new
    /// manifests, and ends once it lags or loses its connection.
    pub fn subscribe_shard(&self, shard_id: ShardId, sink: Arc<dyn ShardSink>) -> Task {
        self.shared
            .environment
            .with_pool(ThreadPool::Stream)
            .spawn_task(subscription::run_subscription(self.shared.clone(), shard_id, sink))
    }

    /// Records that a client, and not another node, has reached this node.
    pub fn record_client_contact(&self) {
        // Every request thread loads this, so it is written only when it changes.
        if !self.shared.has_client.load(Ordering::Relaxed) {
            self.shared.has_client.store(true, Ordering::Relaxed);
        }
    }

    /// Tells the sequencer what this node holds. It gets no shard before its first report.
    pub fn report_status(&self, report: NodeReport) {
        self.shared.had_client.send_replace(self.shared.has_client.swap(false, Ordering::Relaxed));
        let mut channel = self.shared.channel.lock();
        if channel.is_released {
            return;
        }
        if let Some(sender) = &channel.sender {
            sender.send_deferrable(&NodeMessage::Report(report.clone()));
        }
        channel.report = Some(report);
    }

    /// Commits a manifest. After `outcome_unknown` it may be committed, now or later. Any other error
    /// means that this call has no effect, and says nothing of an earlier call.
    pub async fn commit_manifest(&self, commit: ManifestCommit) -> Result<()> {
        self.call_sequencer(Call::CommitManifest(commit)).await
    }

    /// Ends `generation`, unless it has ended, and grants the next to the same node. It is refused while a
    /// rebuild runs.
    pub async fn renew_generation(&self, shard_id: ShardId, generation: Generation) -> Result<()> {
        self.call_sequencer(Call::RenewGeneration(shard_id, generation)).await
    }

    /// Makes the sequencer refuse [`Self::renew_generation`] for the next seconds.
    pub async fn report_rebuild(&self) -> Result<()> {
        self.call_sequencer(Call::ReportRebuild).await
    }

    /// Succeeds once the standard bucket alone holds the committed log, which in a fast epoch takes a pack.
    pub async fn wait_until_stored(&self) -> Result<()> {
        if self.get_view().settings.format_version < logkv_storage::envelope::FormatVersion::V6 {
            return Ok(());
        }
        self.call_sequencer(Call::WaitUntilStored).await
    }

    /// Succeeds once a sequencer has found that the bucket still holds the log that this node has read.
    pub async fn confirm_log(&self) -> Result<()> {
        self.call_sequencer(Call::ConfirmLog).await
    }

    /// Sends a `call` that changes a setting or the epoch, and logs that change as an event of `operator`.
    pub async fn call_as_operator(&self, operator: Operator, call: Call) -> Result<()> {
        self.call_sequencer(Call::AsOperator(operator, Box::new(call))).await
    }

    /// Commits `request` at most once for `request_id`, if `precondition` holds.
    pub async fn commit_settings_request(
        &self,
        request_id: RequestId,
        request: SettingsRequest,
        precondition: Precondition,
    ) -> Result<()> {
        let call = Call::CommitSettingsRequest { request_id, request, precondition };
        self.call_sequencer(call).await
    }

    /// Commits `fence` at least once, and returns its version.
    pub async fn commit_bulk_fence(&self, fence: BulkFence) -> Result<Timestamp> {
        self.call_sequencer(Call::FenceBulkWrites(fence)).await
    }

    /// Commits `change` at least once, so it must be one whose repeat can undo nothing.
    pub async fn change_settings(&self, change: SettingsChange) -> Result<()> {
        self.call_sequencer(Call::ChangeSettings(change)).await
    }

    /// Returns the highest txid that is, or will ever be, committed at or before `time`.
    pub async fn resolve_time(&self, time: Timestamp) -> Result<Txid> {
        let txid = self.call_sequencer(Call::ResolveTime(time)).await?;
        self.shared.record_ordered_head(Head { committed_txid: txid, ..Head::default() });
        Ok(txid)
    }

    /// Returns the earliest retained time that resolves to `txid`, which is committed, or to a higher one.
    pub async fn find_commit_time(&self, txid: Txid) -> Result<Timestamp> {
        self.call_sequencer(Call::FindCommitTime(txid)).await
    }

    /// Returns the control state at one committed position.
    pub async fn get_control_state(&self) -> Result<ControlState> {
        self.call_sequencer(Call::GetControlState).await.map(|state: Box<_>| *state)
    }

    /// Like [`Self::get_control_state`], but includes every record that any sequencer has committed before the call.
    pub async fn get_current_control_state(&self) -> Result<ControlState> {
        // Its sequencer confirms that it has no successor, and no later call reaches an earlier epoch.
        self.call_sequencer::<()>(Call::WaitForUploads).await?;
        self.get_control_state().await
    }

    /// Returns the sequencer's description of the cluster.
    pub async fn get_status(&self) -> Result<Status> {
        self.call_sequencer(Call::GetStatus).await.map(|status: Box<_>| *status)
    }

    /// Makes the active sequencer hand over, and returns when its successor is active.
    pub async fn request_handoff(&self) -> Result<()> {
        self.end_epoch(Epoch(self.get_status().await?.epoch)).await
    }

    /// Like [`Self::request_handoff`], but has no effect if `epoch` has already ended.
    pub async fn end_epoch(&self, epoch: Epoch) -> Result<()> {
        self.call_sequencer(Call::Handoff(epoch)).await
    }

    async fn call_sequencer<T: TryFrom<Reply>>(&self, call: Call) -> Result<T> {
        T::try_from(self.shared.send_call(call).await?)
            .map_err(|_| Error::unavailable("the sequencer sent a reply of another kind"))
    }
}
