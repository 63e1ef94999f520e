//! What the tasks and connections of a [`super::LogClient`] share.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicI64, AtomicU64, Ordering};
use std::time::Duration;

use arc_swap::ArcSwap;
use logkv_log::ClusterSecrets;
use logkv_log::activity::ActivitySampler;
use logkv_log::format::{ClaimReference, Epoch, Position, StoreDescriptor};
use logkv_log::shard::NodeId;
use logkv_log::wire::{ClusterView, Credentials, Head, NodeMessage, NodeReport, Sender};
use logkv_protocol::limits::AVAILABILITY_TIMEOUT;
use logkv_protocol::{Error, Txid};
use logkv_runtime::Environment;
use logkv_storage::{BucketClient, BucketError};
use parking_lot::{Mutex, RwLock};
use tokio::sync::{Notify, SetOnce, watch};

use super::barriers::Barriers;
use super::calls::PendingCalls;
use super::durable_log::Fallback;
use super::forwarding_limits::ForwardingLimits;
use super::lineage::Claimants;
use super::node_feed::NodeFeed;
use super::partitions::SegmentHints;
use super::peer_routes::Peers;
use super::received::ReceivedSlices;
use super::relay::Relays;
use super::slices::Slices;
use super::tenant_filter::TenantFilter;
use super::view::lease::WallOffset;

/// The active sequencer.
#[derive(Clone, Debug, PartialEq)]
pub(super) struct Link {
    pub claim: ClaimReference,
    pub address: String,
}

#[derive(Default)]
pub(super) struct ControlChannel {
    /// Present while connected.
    pub sender: Option<Sender<NodeMessage>>,
    pub calls: PendingCalls,
    pub report: Option<NodeReport>,
    pub is_stopping: bool,
    /// Whether a sequencer that had this node's stop and report has removed it from the view, or the node has
    /// stopped waiting for that.
    pub is_released: bool,
    /// See [`super::LogClient::get_log_damage`].
    pub log_damage: Option<String>,
}

#[derive(Default)]
pub(super) struct BarrierChannel {
    pub barriers: Barriers,
    /// The newest control connection, which drops its messages once it has ended.
    pub sender: Option<Sender<NodeMessage>>,
    /// Of the barriers on that connection.
    pub min_round_trip: Option<Duration>,
}

pub(super) struct LogClientState {
    pub environment: Environment,
    pub bucket: BucketClient,
    pub store_id: u128,
    pub credentials: Credentials,
    pub node_id: NodeId,
    pub url: String,
    pub channel: Mutex<ControlChannel>,
    pub link: watch::Sender<Option<Link>>,
    /// Like `link`, but set as soon as a successor accepts writes, so that their uploads overlap its
    /// wait for the predecessor's lease.
    pub write_link: watch::Sender<Option<Link>>,
    pub view: ArcSwap<ClusterView>,
    pub view_changes: watch::Sender<()>,
    pub barrier_channel: Mutex<BarrierChannel>,
    /// Notified when the reads that wait for a barrier must be polled again.
    pub barrier_replies: Notify,
    pub peers: Peers,
    pub feed: NodeFeed,
    pub relays: Relays,
    pub slices: Slices,
    pub received_slices: Mutex<ReceivedSlices>,
    pub committed_txid: AtomicU64,
    pub floor_txid: AtomicU64,
    /// The furthest end of the committed log that a sequencer has named.
    pub committed_end: Mutex<Position>,
    /// The view has every change of the settings, and the node the floor, of the log up to this head.
    pub ordered_head: watch::Sender<Head>,
    pub segment_hints: SegmentHints,
    /// A committed txid up to which the view has every change of the settings.
    pub settings_txid: AtomicU64,
    /// When the view's lease was last renewed, since the monotonic clock's origin.
    pub view_lease_start_ms: AtomicU64,
    /// The wall clock's lead over the monotonic clock, from before a renewal of that lease.
    pub view_lease_wall_offset_ms: AtomicI64,
    /// Notified when only the wall clock has ended that lease.
    pub view_lease_demand: Notify,
    pub tenant_filter: TenantFilter,
    /// The last write that a sequencer acknowledged, which may be above `committed_txid`.
    pub last_acknowledgement: Mutex<(Epoch, Txid)>,
    pub forwarding_limits: Mutex<ForwardingLimits>,
    pub activity: Arc<ActivitySampler>,
    /// The sequencer's time at the origin of this node's monotonic clock, or 0 before it is known.
    pub store_time_origin_us: AtomicU64,
    pub fallback: Fallback,
    pub claimants: RwLock<Claimants>,
    /// Set once the newest claim has a format version that this process lacks.
    pub format_refusal: SetOnce<BucketError>,
    /// Set once the bucket is found to have a terminal claim.
    pub fence: SetOnce<()>,
    /// See [`super::LogClient::is_on_copy`].
    pub is_on_copy: AtomicBool,
    /// The end of the view's lease while `is_on_copy`, since the monotonic clock's origin.
    pub copy_lease_end_ms: AtomicU64,
    /// Whether a client has reached this node since the last report, and in the interval before it.
    pub has_client: AtomicBool,
    pub had_client: watch::Sender<bool>,
}

impl LogClientState {
    pub fn new(
        bucket: BucketClient,
        store: &StoreDescriptor,
        secrets: &ClusterSecrets,
        url: String,
    ) -> Self {
        let environment = bucket.get_environment();
        Self {
            environment: environment.clone(),
            bucket: bucket.clone(),
            store_id: store.store_id,
            credentials: Credentials::new(&bucket, store, secrets),
            node_id: NodeId(environment.get_random_u64()),
            url,
            channel: Mutex::default(),
            link: watch::Sender::new(None),
            write_link: watch::Sender::new(None),
            view: ArcSwap::default(),
            view_changes: watch::Sender::default(),
            barrier_channel: Mutex::default(),
            barrier_replies: Notify::new(),
            peers: Peers::default(),
            feed: NodeFeed::default(),
            relays: Relays::default(),
            slices: Slices::default(),
            format_refusal: SetOnce::new(),
            fence: SetOnce::new(),
            is_on_copy: false.into(),
            copy_lease_end_ms: 0.into(),
            received_slices: Mutex::default(),
            forwarding_limits: Mutex::default(),
            committed_txid: 0.into(),
            floor_txid: 0.into(),
            committed_end: Mutex::default(),
            ordered_head: watch::Sender::default(),
            segment_hints: SegmentHints::default(),
            settings_txid: 0.into(),
            // Any view that arrives later holds the settings up to now.
            view_lease_start_ms: (environment.get_instant().since_origin().as_millis() as u64)
                .into(),
            view_lease_wall_offset_ms: WallOffset::read(environment).0.into(),
            view_lease_demand: Notify::new(),
            tenant_filter: TenantFilter::default(),
            last_acknowledgement: Mutex::default(),
            activity: Arc::new(ActivitySampler::new(environment.clone())),
            store_time_origin_us: 0.into(),
            fallback: Fallback::default(),
            claimants: RwLock::default(),
            has_client: false.into(),
            had_client: watch::Sender::default(),
        }
    }

    /// Returns the error for an operation that found no sequencer in time.
    pub fn create_timeout_error(&self) -> Error {
        if let Err(error) = self.require_sequencers().and(self.check_fence()) {
            return error;
        }
        let message = format!("no sequencer answered within {AVAILABILITY_TIMEOUT:?}");
        Error::unavailable(match &self.channel.lock().log_damage {
            Some(cause) => format!("{message}: {cause}"),
            None if self.credentials.has_met_other_secret() => {
                format!("{message}: LOGKV_CLUSTER_SECRETS may differ from the sequencer's")
            }
            None => message,
        })
    }

    /// Makes every later read and write fail with `cause`.
    pub fn withdraw_log(&self, cause: String) {
        self.channel.lock().log_damage = Some(cause);
        self.fallback.log.send_replace(None);
        self.write_link.send_replace(None);
        // A read above the committed txid needs a sequencer.
        self.committed_txid.store(0, Ordering::Release);
        self.settings_txid.store(0, Ordering::Release);
    }

    pub fn get_committed_txid(&self) -> Txid {
        Txid(self.committed_txid.load(Ordering::Acquire))
    }

    pub fn record_head(&self, head: Head) {
        if head.end != Position::default() {
            let mut end = self.committed_end.lock();
            *end = head.end.max(*end);
        }
        for (known, txid) in
            [(&self.committed_txid, head.committed_txid), (&self.floor_txid, head.floor_txid)]
        {
            // Every read loads these, so they are written only when they change.
            if known.load(Ordering::Acquire) < txid.0 {
                known.fetch_max(txid.0, Ordering::AcqRel);
            }
        }
    }

    /// Like [`Self::record_head`], for a head that follows its settings, as on the control connection.
    /// A shard's feed may overtake them.
    pub fn record_ordered_head(&self, head: Head) {
        self.record_head(head);
        if self.settings_txid.load(Ordering::Acquire) < head.committed_txid.0 {
            self.settings_txid.fetch_max(head.committed_txid.0, Ordering::AcqRel);
        }
        self.ordered_head.send_if_modified(|known| {
            let is_newer = head.end > known.end;
            *known = if is_newer { head } else { *known };
            is_newer
        });
    }

    /// Calls `serve` with each sequencer of `links` in turn, and with `None` between them. Cancels it when
    /// its argument is no longer current, and returns when it succeeds.
    pub async fn follow_link<F: Future<Output = std::io::Result<()>>>(
        &self,
        mut links: watch::Receiver<Option<Link>>,
        mut serve: impl FnMut(Option<Link>) -> F,
    ) {
        loop {
            let link = links.borrow_and_update().clone();
            tokio::select! {
                biased;
                _ = links.changed() => {}
                outcome = serve(link) => match outcome {
                    Ok(()) => return,
                    Err(error) => {
                        tracing::debug!(%error, "reconnecting to the sequencer");
                        drop(self.environment.timeout(Duration::from_millis(100), links.changed()).await);
                    }
                },
            }
        }
    }
}
