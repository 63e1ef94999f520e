//! What a node knows of the cluster and of the sequencer's clock.

pub(super) mod lease;

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use logkv_log::format::{StoreDescriptor, probe_clock};
use logkv_log::wire::ClusterView;
use logkv_protocol::Timestamp;

use super::state::LogClientState;

/// The share of one prefix's read rate that the nodes divide. The rest is for the sequencers.
const CLUSTER_BUCKET_REQUESTS_PER_S: f64 = 4000.0;
/// The budget of a node that does not know yet how many others there are.
pub(super) const INITIAL_BUCKET_REQUESTS_PER_S: f64 = 200.0;

impl LogClientState {
    pub(super) fn publish_view(&self, mut view: Arc<ClusterView>) {
        let previous = self.view.load_full();
        if !view.has_placement {
            let view = Arc::make_mut(&mut view);
            view.nodes.clone_from(&previous.nodes);
            view.slow_nodes.clone_from(&previous.slow_nodes);
            view.message_interval = previous.message_interval;
            for route in &mut view.shards {
                let mut old_routes = previous.shards.iter();
                if let Some(old) = old_routes.find(|old| old.range.contains(route.range.first)) {
                    (route.serving, route.assigned) = (old.serving.clone(), old.assigned.clone());
                }
            }
        }
        if !view.nodes.is_empty() {
            self.bucket.set_request_budget(CLUSTER_BUCKET_REQUESTS_PER_S / view.nodes.len() as f64);
        }
        if view != previous {
            self.tenant_filter.add_settings(&previous.settings, &view.settings);
            self.view.store(view);
            self.view_changes.send_replace(());
        }
    }

    /// Records that the sequencer's clock read `time` after the monotonic `send_time` of a request. The
    /// reply may have waited in a paused process, so the estimate changes only as far as it contradicts it.
    pub(super) fn record_store_time(&self, time: Timestamp, send_time: Duration) {
        let uptime = self.environment.get_instant().since_origin();
        let (earliest_origin, latest_origin) = (time - uptime, time - send_time);
        let wall_origin = Timestamp::from(self.environment.get_wall_time()) - uptime;
        let origin = match Timestamp(self.store_time_origin_us.load(Ordering::Relaxed)) {
            Timestamp(0) if wall_origin <= latest_origin => wall_origin,
            origin => origin.min(latest_origin),
        };
        if self.store_time_origin_us.swap(origin.max(earliest_origin).0, Ordering::Relaxed) == 0 {
            self.view_changes.send_replace(());
        }
    }

    /// Returns whether a sequencer or the bucket has given this node the time.
    pub(super) fn has_store_time(&self) -> bool {
        self.store_time_origin_us.load(Ordering::Relaxed) != 0
    }

    /// Takes the time from the bucket's clock if no sequencer has sent one, since tokens expire by it.
    pub(super) async fn probe_store_time(&self) {
        let send_time = self.environment.get_instant().since_origin();
        if !self.has_store_time()
            && let Some(time) = self.read_bucket_time().await
        {
            let commit_time = self.fallback.head.lock().map(|head| head.commit_time);
            self.record_store_time(time.max(commit_time.unwrap_or_default()), send_time);
        }
    }

    /// A proxy may replace the `Date` of a response, so that serves only if the bucket accepts no new object.
    async fn read_bucket_time(&self) -> Option<Timestamp> {
        if let Some((time, _)) = probe_clock(&self.bucket).await {
            return Some(time);
        }
        self.bucket.head(StoreDescriptor::OBJECT_NAME).await.ok()?;
        self.bucket.get_bucket().get_response_time().map(Timestamp::from)
    }

    /// Raises a known time to `commit_time`, by which a view may have dropped expired revocations.
    pub(super) fn raise_store_time(&self, commit_time: Timestamp) {
        if self.has_store_time() {
            let origin = commit_time - self.environment.get_instant().since_origin();
            self.store_time_origin_us.fetch_max(origin.0, Ordering::Relaxed);
        }
    }

    /// The sequencer's clock is within a few seconds of the bucket's. Its reading is as old as the
    /// message that carried it, so the wall clock is preferred while the two agree.
    pub(super) fn get_store_time(&self) -> Timestamp {
        const TOLERANCE_US: u64 = 1_000_000;
        let wall_time = Timestamp::from(self.environment.get_wall_time());
        let time = self.get_sequencer_time();
        if time.0.abs_diff(wall_time.0) < TOLERANCE_US { wall_time } else { time }
    }

    /// See [`super::LogClient::get_sequencer_time`].
    pub(super) fn get_sequencer_time(&self) -> Timestamp {
        match Timestamp(self.store_time_origin_us.load(Ordering::Relaxed)) {
            Timestamp(0) => self.environment.get_wall_time().into(),
            origin => origin + self.environment.get_instant().since_origin(),
        }
    }
}
