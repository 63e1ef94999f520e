//! The clients. Every request goes through the Rust client library, and is recorded and checked.

mod aggregates;
mod feeds;
mod history;
mod lineage;
mod lost_txids;
mod moving_client;
mod reads;
mod reverse_history;
mod settings;
mod streams;
mod tenants;
mod writes;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use anyhow::Result;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use logkv_client::{Client, KeySelector, Txid, v1};
use logkv_protocol::Timestamp;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

pub(crate) use self::history::{History, compute_digest};
pub(crate) use self::lineage::Lineage;
pub(crate) use self::moving_client::run_moving_client;
pub use self::writes::Write;
use crate::Random;
use crate::cluster::Cluster;
use crate::world::World;

/// Requests continue to arrive during an outage, up to this many per client.
const MAX_CONCURRENT_REQUESTS: usize = 40;
/// Each history numbers its values from another multiple of this, so that all are unique.
const VALUES_PER_HISTORY: u64 = 1_000_000;
const PREFIXES: [&str; 5] = ["", "", "a/", "b/", "a/1"];

/// The point in the log that a request names.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Snapshot {
    /// None.
    Latest,
    /// A txid.
    Txid(u64),
    /// A time.
    Time(Timestamp),
}

impl Snapshot {
    fn to_point(self) -> Option<v1::Point> {
        match self {
            Self::Latest => None,
            Self::Txid(txid) => Some(Txid(txid).into()),
            Self::Time(time) => Some(time.into()),
        }
    }

    /// Returns the `as_of_txid` of the record of a read that was answered at `read_txid`.
    fn get_recorded_txid(self, read_txid: u64) -> Option<u64> {
        match self {
            Self::Latest => None,
            Self::Txid(txid) => Some(txid),
            Self::Time(_) => Some(read_txid),
        }
    }
}

/// The clients of a simulation.
pub struct Workload {
    /// One that routes among all nodes, then one for each node that contacts only it.
    pub clients: Vec<Client>,
    /// The tenants' names.
    pub tenants: Vec<String>,
    pub(crate) history: Mutex<History>,
    pub(crate) lineage: Lineage,
    cluster: Arc<Cluster>,
    world: World,
    random: Random,
    /// The last txid that a client saw for each tenant and key, or 0 if it was absent.
    versions: Mutex<BTreeMap<(String, String), u64>>,
    value_count: AtomicU64,
    /// The values of the calls of [`Self::change_limit`] that have returned.
    completed_limit_values: Mutex<Vec<u64>>,
    stop: CancellationToken,
    request_tasks: TaskTracker,
    /// Once set, each watch ends when it has reached this txid.
    final_txid: watch::Sender<Option<u64>>,
    watch_tasks: TaskTracker,
}

impl Workload {
    pub(crate) fn start(
        cluster: Arc<Cluster>,
        random: Random,
        tenants: Vec<String>,
        lineage: Lineage,
    ) -> Result<Arc<Self>> {
        let nodes = [None].into_iter().chain(cluster.get_nodes().iter().map(|node| Some(&**node)));
        let workload = Arc::new(Self {
            clients: nodes.map(|node| cluster.create_client(node)).collect::<Result<_>>()?,
            tenants,
            history: Mutex::default(),
            world: cluster.world.clone(),
            versions: Mutex::default(),
            value_count: (lineage.index as u64 * VALUES_PER_HISTORY).into(),
            lineage,
            completed_limit_values: Mutex::default(),
            stop: CancellationToken::new(),
            request_tasks: TaskTracker::new(),
            final_txid: watch::Sender::new(None),
            watch_tasks: TaskTracker::new(),
            cluster,
            random,
        });
        for client in &workload.clients {
            let requests = workload.clone().send_requests(client.clone());
            workload.world.spawn(workload.request_tasks.track_future(requests));
        }
        if workload.cluster.settings.changes_tenants {
            let changes = workload.clone().change_tenants();
            workload.world.spawn(workload.request_tasks.track_future(changes));
            let changes = workload.clone().change_limits();
            workload.world.spawn(workload.request_tasks.track_future(changes));
        }
        if workload.lineage.has_copied_log() {
            let requests = workload.clone().request_lost_txids();
            workload.world.spawn(workload.request_tasks.track_future(requests));
        }
        for index in 0..workload.cluster.settings.watch_count {
            let watches = workload.clone().run_watches(index);
            workload.world.spawn(workload.watch_tasks.track_future(watches));
        }
        let settings = &workload.cluster.settings;
        if settings.follows_feed && settings.watch_count > 0 {
            workload.world.spawn(workload.watch_tasks.track_future(workload.clone().run_feeds()));
        }
        Ok(workload)
    }

    /// Starts no further random request, and waits for those in progress.
    pub async fn stop_requests(&self) {
        self.stop.cancel();
        self.request_tasks.close();
        self.request_tasks.wait().await;
    }

    /// Waits until every watch has reached the highest known txid, and has ended.
    pub(crate) async fn finish_watches(&self) {
        self.final_txid.send_replace(Some(self.get_committed_txid()));
        self.watch_tasks.close();
        self.watch_tasks.wait().await;
    }

    /// Starts no further request and closes every watch, without waiting.
    pub(crate) fn cancel_requests_and_watches(&self) {
        self.stop.cancel();
        self.final_txid.send_replace(Some(0));
        self.watch_tasks.close();
    }

    /// Completes after [`Self::cancel_requests_and_watches`], once everything is recorded.
    pub(crate) async fn wait_for_requests_and_watches(&self) {
        self.stop_requests().await;
        self.watch_tasks.wait().await;
    }

    async fn send_requests(self: Arc<Self>, client: Client) {
        let rate_per_s = self.cluster.settings.requests_per_s;
        let max_gap_ms = 2000 * self.clients.len() as u64 / rate_per_s;
        let mut requests = FuturesUnordered::new();
        let mut arrival = self.world.sleep(Duration::ZERO);
        loop {
            tokio::select! {
                biased;
                () = self.stop.cancelled() => break,
                Some(()) = requests.next() => {}
                () = &mut arrival, if requests.len() < MAX_CONCURRENT_REQUESTS => {
                    requests.push(Box::pin(self.send_random_request(&client)));
                    // Bursts put several transactions in a segment, and cause conflicts.
                    let gaps_ms = if self.random.draw_bool(0.3) { 0..=1 } else { 0..=max_gap_ms };
                    arrival = self.world.sleep(self.random.draw_duration(gaps_ms));
                }
            }
        }
        requests.count().await;
    }

    /// Every outcome is recorded and checked, so none is needed here.
    async fn send_random_request(&self, client: &Client) {
        let (tenant, key) = (self.choose_tenant(), self.choose_key());
        let (prefix, snapshot) = (self.random.choose_item(&PREFIXES), self.choose_snapshot());
        match self.random.draw_index(100) {
            0..42 => self.send_random_write(client, tenant).await,
            42..63 => drop(self.get_value(client, tenant, &key, Snapshot::Latest).await),
            63..65 => drop(self.aggregate_prefix(client, tenant, prefix, snapshot).await),
            65..67 => drop(self.read_reverse_history(client, tenant, snapshot).await),
            67..70 => drop(self.get_batch(client, tenant, snapshot).await),
            70..80 => drop(self.get_value(client, tenant, &key, snapshot).await),
            80..84 => drop(self.scan_range(client, tenant, prefix, snapshot).await),
            84..90 => drop(self.scan_prefix(client, tenant, prefix, snapshot).await),
            90..92 => drop(self.scan_with_delimiter(client, tenant, snapshot).await),
            92..95 => drop(self.diff_prefix(client, tenant, prefix).await),
            _ => drop(self.replay_history(client, tenant, self.choose_selector(), snapshot).await),
        }
    }

    fn choose_tenant(&self) -> &str {
        let draw_index = || self.random.draw_index(self.tenants.len());
        &self.tenants[draw_index().min(draw_index())]
    }

    fn choose_key(&self) -> String {
        let draw_index = || self.random.draw_index(self.cluster.settings.key_count);
        let index = draw_index().min(draw_index());
        format!("{}/{}", ["a", "b"][index % 2], index / 2)
    }

    fn choose_selector(&self) -> KeySelector {
        if self.random.draw_bool(0.3) {
            return KeySelector::Key(self.choose_key());
        }
        KeySelector::Prefix(self.random.choose_item(&PREFIXES).into())
    }

    /// Chooses any point: recent, near the retention floor, expired or in the future.
    fn choose_snapshot(&self) -> Snapshot {
        let committed_txid = self.get_committed_txid();
        let max_age = self.random.choose_item(&[6, 60, committed_txid]);
        let max_age_ms = self.random.choose_item(&[100, 2000, 25_000]);
        let now = Timestamp::from(self.world.get_wall_time());
        match self.random.draw_index(5) {
            0 => Snapshot::Latest,
            1 => Snapshot::Time(now - self.random.draw_duration(0..=max_age_ms)),
            // A uniform draw rarely reaches an earlier epoch, since most txids are in gaps.
            2 => Snapshot::Txid(self.lineage.choose_own_txid(&self.random)),
            _ => Snapshot::Txid(
                (committed_txid + 2).saturating_sub(self.random.draw_integer(0..=max_age)),
            ),
        }
    }
}
