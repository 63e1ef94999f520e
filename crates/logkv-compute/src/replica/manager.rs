//! The task that matches this node's replicas and indexers to the sequencer's view.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::FutureExt;
use futures::future::join;
use logkv_feed::{ClusterView, NodeReport, ReplicaProgress, ShardReport, ShardRoute};
use logkv_index::{IndexLog, ShardIndex, run_garbage_collector, run_indexer};
use logkv_log::shard::{Generation, ShardId};
use logkv_log::state::StoreSettings;
use logkv_protocol::limits::AVAILABILITY_TIMEOUT;
use logkv_protocol::{Error, HashRange, TenantHash, Txid};
use logkv_runtime::{Instant, Problem, Task, ThreadPool};

use super::Replica;
use super::catch_up::CatchUp;
use super::progress::CommitHistory;
use crate::changes::{Dispatcher, SubscriptionEnd};
use crate::expiry::run_expiry;
use crate::health::HealthMonitor;
use crate::node::NodeState;
use crate::routing::{RoutingTable, ShardEntry, create_topology, find_location};

const TICK_INTERVAL: Duration = Duration::from_millis(100);
const REPORT_INTERVAL: Duration = Duration::from_secs(1);
/// How long a replica that is not assigned stays after its last use.
const DEMAND_TIMEOUT: Duration = Duration::from_secs(5);
/// A shard that is split gets no more manifests, so its tail grows and its layers become garbage.
const PARENT_TIMEOUT: Duration = Duration::from_secs(10);
/// A replica that cannot load a manifest for this long leaves its reads to the others.
const MANIFEST_TIMEOUT: Duration = Duration::from_secs(10);
/// The output of a compaction has no handle until its commit.
const MIN_CACHE_IDLE_TIMEOUT: Duration = Duration::from_secs(60);
/// The ticks between two progress marks of an idle watch, unless the retention is very short. The
/// first mark after a transaction takes up to twice as long.
const PROGRESS_TICK_COUNT: u64 = 20;

struct ManagedReplica {
    replica: Arc<Replica>,
    indexer: Option<(Generation, Arc<ShardIndex>, Task)>,
    /// When the shard was last assigned to this node or needed on it.
    use_instant: Instant,
    /// When the replica was last current or advancing, and its applied txid then.
    progress: (Instant, Txid),
    /// The index that `catch_up` describes.
    index: Weak<ShardIndex>,
    /// When the replica has got that index, or else has started.
    reset_instant: Instant,
    catch_up: CatchUp,
    /// Whether it has waited for a manifest for over [`MANIFEST_TIMEOUT`].
    is_stalled: bool,
    report: ShardReport,
    /// The replica of the shard that this one was split from. It serves the reads until this one can.
    parent: Option<Arc<ManagedReplica>>,
    _subscription: Task,
}

impl ManagedReplica {
    /// Its own reads fill the row cache, and other replicas serve those that its disk refuses meanwhile
    /// (journal/recovery-at-full-size.md).
    fn is_warm(&self) -> bool {
        let has_layers = self.replica.get_index().is_some_and(|index| index.is_warm());
        self.parent.is_some()
            || self.catch_up == CatchUp::Complete && has_layers && !self.is_stalled
    }

    /// A reset leaves the replica without its layers and far from the end of the log, so it is cold until it has both.
    fn detect_reset(&mut self, now: Instant) {
        let index = self.replica.get_index().as_ref().map(Arc::downgrade).unwrap_or_default();
        if !index.ptr_eq(&self.index) {
            (self.index, self.reset_instant) = (index, now);
            self.catch_up = CatchUp::default();
        }
    }

    /// Updates `is_stalled`, and returns whether the replica must start again from the committed
    /// watermark. Only a loaded manifest trims a tail, and backpressure does not see that part of it.
    fn detect_stall(&mut self, now: Instant) -> bool {
        let Some(index) = self.replica.get_index() else { return false };
        let is_late = index.get_load_start().is_some_and(|start| now - start > MANIFEST_TIMEOUT);
        let has_manifest = index.get_load_start().is_none() && index.get_manifest_name().is_some();
        self.is_stalled = is_late || self.is_stalled && !has_manifest;
        is_late && index.has_full_flushed_tail()
    }

    fn get_serving_replica(&self) -> &Arc<Replica> {
        self.parent.as_ref().map_or(&self.replica, |parent| &parent.replica)
    }

    /// Returns the replica that serves the halves of this one, which has been split.
    fn into_parent(mut self) -> Option<Arc<Self>> {
        self.indexer = None;
        self.parent.take().or_else(|| self.is_warm().then(|| Arc::new(self)))
    }

    /// Removes the parent once this replica has caught up with it, or it can serve no longer.
    fn take_finished_parent(&mut self, now: Instant) -> Option<Arc<Self>> {
        self.parent.take_if(|parent| {
            let txid = parent.replica.get_index().map(|index| index.get_applied_txid());
            let index = txid.and_then(|txid| self.replica.find_index(txid));
            index.is_some_and(|index| index.is_warm())
                || parent.replica.is_closed()
                || now - parent.use_instant >= PARENT_TIMEOUT
        })
    }
}

impl Drop for ManagedReplica {
    fn drop(&mut self) {
        self.replica.close();
    }
}

struct Manager {
    state: Arc<NodeState>,
    log: Arc<dyn IndexLog>,
    replicas: BTreeMap<ShardId, ManagedReplica>,
    /// The view that the routing table was built from.
    view: Arc<ClusterView>,
    collector: Option<Task>,
    manifest_problem: Problem,
    /// Whether a report has followed the first view.
    has_reported: bool,
    report_instant: Instant,
    /// The busy time of the request threads at `report_instant`, and their utilization before it.
    busy_time: Duration,
    busy_percent: u8,
    /// The same for the disk, and its reads until then.
    disk_busy_time: Duration,
    disk_busy_percent: u8,
    disk_read_count: u64,
    tick_count: u64,
    health: HealthMonitor,
    commits: CommitHistory,
    /// When a report last had a replica that may limit its shard's writes, unless a later one had none.
    strain_instant: Option<Instant>,
}

pub(crate) async fn run_replica_manager(state: Arc<NodeState>) {
    let (environment, mut views) = (&state.environment, state.log.watch_view());
    let mut manager = Manager {
        log: state.log.clone(),
        state: state.clone(),
        replicas: BTreeMap::new(),
        view: Arc::default(),
        collector: None,
        manifest_problem: environment.create_problem("manifest"),
        has_reported: false,
        report_instant: environment.get_instant(),
        busy_time: environment.get_busy_time(),
        busy_percent: 0,
        disk_busy_time: Duration::ZERO,
        disk_busy_percent: 0,
        disk_read_count: 0,
        tick_count: 0,
        health: HealthMonitor::start(&state),
        commits: CommitHistory::default(),
        strain_instant: None,
    };
    let _bucket_monitor = environment.spawn_task(state.index_context.clone().run_bucket_monitor());
    let mut tick = environment.sleep(TICK_INTERVAL);
    loop {
        manager.update_replicas();
        state.routing.update_forwarding(state.log.is_connected(), manager.is_cold());
        state.routing.is_warm.fetch_or(manager.is_serving_all_replicas(), Relaxed);
        manager.update_indexers();
        if manager.view.has_bucket_fault {
            state.index_context.demand_probe();
        }
        manager.send_report();
        tokio::select! {
            biased;
            () = &mut tick => {
                manager.check_watches();
                tick = environment.sleep(TICK_INTERVAL);
            }
            _ = views.changed() => {}
            () = state.routing.manager_signal.notified() => {}
        }
    }
}

impl Manager {
    fn update_replicas(&mut self) {
        let (view, now) = (self.state.log.get_view().clone(), self.state.environment.get_instant());
        let demands = std::mem::take(&mut *self.state.routing.demands.lock());
        let (mut previous, mut has_new_replica) = (std::mem::take(&mut self.replicas), false);
        let node_id = self.state.log.get_node_id();
        let (parents, mut finished_parents) =
            (self.take_split_replicas(&mut previous, &view), Vec::new());
        for route in &view.shards {
            let is_assigned = route.assigned.contains(&node_id);
            let is_needed = is_assigned || demands.contains_key(&route.id);
            let mut managed = match previous.get(&route.id) {
                Some(managed) if is_needed || now - managed.use_instant < DEMAND_TIMEOUT => {
                    previous.remove(&route.id).expect("the entry exists")
                }
                None if is_needed || route.serving.contains(&node_id) => {
                    has_new_replica = true;
                    let parent =
                        parents.iter().find(|(range, _)| range.contains(route.range.first));
                    self.start_replica(route.id, parent.map(|(_, parent)| parent.clone()), now)
                }
                _ => continue,
            };
            if managed.detect_stall(now) {
                let replacement = self.start_replica(route.id, None, managed.use_instant);
                previous.insert(route.id, std::mem::replace(&mut managed, replacement));
                managed.is_stalled = true;
            }
            managed.detect_reset(now);
            if is_needed {
                managed.use_instant = now;
            }
            match managed.replica.get_index().filter(|_| is_assigned) {
                Some(index) => {
                    let committed_txid = self.state.log.get_committed_txid();
                    managed.catch_up.update_progress(now, index.get_applied_txid(), committed_txid);
                }
                None => managed.catch_up = CatchUp::Unassigned,
            }
            finished_parents.extend(managed.take_finished_parent(now));
            if let Some(index) = managed.replica.get_index() {
                index.set_assigned(is_assigned || route.assigned.is_empty());
                // A cold replica serves only if no replica is warm.
                index.set_warm_peer(!route.serving.is_empty() && !route.serving.contains(&node_id));
            }
            self.replicas.insert(route.id, managed);
        }
        // The replicas in `previous` close afterwards, so that their waiters find the new table.
        if has_new_replica
            || self.has_new_index()
            || !previous.is_empty()
            || !finished_parents.is_empty()
            || !Arc::ptr_eq(&view, &self.view)
        {
            let shards = view.shards.iter().map(|route| self.create_entry(&view, route)).collect();
            self.state.routing.peers.advance_position(self.state.get_position());
            self.state.routing.publish_table(RoutingTable::new(shards, create_topology(&view)));
            self.state.cache.set_idle_timeout(view.settings.retention.max(MIN_CACHE_IDLE_TIMEOUT));
            self.view = view;
        }
    }

    /// Removes the shards that `view` has split from `replicas`, and returns those that can serve.
    fn take_split_replicas(
        &self,
        replicas: &mut BTreeMap<ShardId, ManagedReplica>,
        view: &ClusterView,
    ) -> Vec<(HashRange, Arc<ManagedReplica>)> {
        // Shards are never merged.
        let old_routes =
            self.view.shards.iter().filter(|_| view.shards.len() > self.view.shards.len());
        let split_routes =
            old_routes.filter(|old| view.shards.iter().all(|route| route.id != old.id));
        split_routes
            .filter_map(|old| Some((old.range, replicas.remove(&old.id)?.into_parent()?)))
            .collect()
    }

    /// Returns whether an assigned replica is not warm yet.
    fn is_cold(&self) -> bool {
        let node_id = self.state.log.get_node_id();
        let mut routes = self.view.shards.iter().filter(|route| route.assigned.contains(&node_id));
        routes.any(|route| !self.replicas.get(&route.id).is_some_and(ManagedReplica::is_warm))
    }

    /// See [`crate::routing::Routing::is_warm`].
    fn is_serving_all_replicas(&self) -> bool {
        let node_id = self.state.log.get_node_id();
        let mut routes = self.view.shards.iter().filter(|route| route.assigned.contains(&node_id));
        self.view.nodes.contains_key(&node_id)
            && routes.all(|route| route.serving.contains(&node_id))
            && !self.is_cold()
            && !self.state.hot_keys.is_loading()
    }

    fn has_new_index(&self) -> bool {
        self.state.routing.get_table().shards.iter().any(|shard| {
            let index = shard.replica.as_ref().and_then(|replica| replica.get_index());
            index.as_ref().map(Arc::as_ptr) != shard.index.as_ref().map(Arc::as_ptr)
        })
    }

    fn start_replica(
        &self,
        id: ShardId,
        parent: Option<Arc<ManagedReplica>>,
        now: Instant,
    ) -> ManagedReplica {
        let state = &self.state;
        let dispatcher = Dispatcher::new(&state.environment);
        let signal = state.routing.manager_signal.clone();
        let replica = Arc::new(Replica::new(state.index_context.clone(), signal, dispatcher));
        let (subscription, sink) =
            (state.log.subscribe_shard(id, replica.clone()), replica.clone());
        ManagedReplica {
            _subscription: state.environment.spawn_task(async move {
                subscription.await;
                sink.close();
                sink.manager_signal.notify_one();
            }),
            parent,
            replica,
            indexer: None,
            use_instant: now,
            progress: (now, Txid::ZERO),
            index: Weak::new(),
            reset_instant: self.state.environment.get_instant(),
            catch_up: CatchUp::default(),
            is_stalled: false,
            report: ShardReport::default(),
        }
    }

    fn create_entry(&self, view: &ClusterView, route: &ShardRoute) -> ShardEntry {
        let replica =
            self.replicas.get(&route.id).map(|managed| managed.get_serving_replica().clone());
        let location = find_location(view, route, self.state.log.get_node_id());
        let index = replica.as_ref().and_then(|replica| replica.get_index());
        ShardEntry { id: route.id, range: route.range, location, replica, index }
    }

    fn update_indexers(&mut self) {
        let environment = self.state.environment.with_pool(ThreadPool::Stream);
        let node_id = self.state.log.get_node_id();
        let get_generation = |route: &ShardRoute| {
            route.indexer.filter(|(node, _)| *node == node_id).map(|(_, generation)| generation)
        };
        for route in &self.view.shards {
            let Some(managed) = self.replicas.get_mut(&route.id) else { continue };
            let running = managed.indexer.take();
            let Some((generation, index)) = get_generation(route).zip(managed.replica.get_index())
            else {
                continue;
            };
            let running = running.filter(|(running_generation, running_index, _)| {
                *running_generation == generation && Arc::ptr_eq(running_index, &index)
            });
            managed.indexer = running.or_else(|| {
                let indexer = run_indexer(index.clone(), generation, self.log.clone());
                let expiry = run_expiry(self.state.clone(), index.clone());
                Some((generation, index, environment.spawn_task(join(indexer, expiry).map(drop))))
            });
        }
        if self.view.shards.first().and_then(get_generation).is_none() {
            self.collector = None;
        } else if self.collector.is_none() {
            let collector =
                run_garbage_collector(self.state.index_context.clone(), self.log.clone());
            self.collector = Some(environment.spawn_task(collector));
        }
    }

    /// Reports each interval, at once when a replica has become warm, and often while one is busy or behind.
    fn send_report(&mut self) {
        let now = self.state.environment.get_instant();
        let elapsed = now - self.report_instant;
        let mut is_due = elapsed >= REPORT_INTERVAL;
        if is_due {
            self.report_instant = now;
            let previous =
                std::mem::replace(&mut self.busy_time, self.state.environment.get_busy_time());
            self.busy_percent =
                (100.0 * self.busy_time.saturating_sub(previous).div_duration_f64(elapsed)) as u8;
        }
        for route in &self.view.shards {
            let Some(managed) = self.replicas.get_mut(&route.id) else { continue };
            let is_warm = managed.is_warm() && !self.state.hot_keys.is_loading();
            let (replica, report) = (managed.get_serving_replica().clone(), &mut managed.report);
            if elapsed >= REPORT_INTERVAL {
                let read_count = replica.read_count.swap(0, Relaxed);
                self.state.statistics.read_count.fetch_add(read_count, Relaxed);
                // An outage of the sequencer must not cost a hot shard its replicas.
                if self.state.log.is_connected() {
                    report.requests_per_s = (read_count as f64 / elapsed.as_secs_f64()) as u64;
                }
            }
            is_due |= std::mem::replace(&mut report.is_warm, is_warm) != is_warm;
        }
        if elapsed >= REPORT_INTERVAL {
            self.measure_disk_load(elapsed);
        }
        let progress = self.measure_progress(now);
        let is_strained = progress.values().any(|progress| progress.is_strained());
        // The reports of a large cluster must not add to its overload.
        let strain_interval = (TICK_INTERVAL / 2).max(10 * self.view.message_interval);
        if self.strain_instant.map_or(is_strained, |instant| now - instant >= strain_interval) {
            (self.strain_instant, is_due) = (is_strained.then_some(now), true);
        }
        let feed_lag = self.find_min_served_txid().map(|txid| self.commits.measure_lag(txid, now));
        is_due |= self.health.update_delays(feed_lag, now);
        is_due |= !self.view.shards.is_empty() && !std::mem::replace(&mut self.has_reported, true);
        if is_due {
            self.report_stalled_replicas();
            let cached_bytes = self.measure_shards();
            let shards = self.replicas.iter().map(|(id, managed)| (*id, managed.report)).collect();
            let watch_count = self.state.admission.get_watch_count();
            let problems = self.state.environment.list_problems();
            let tenants = self.state.log.get_activity().collect_rates();
            self.state.log.report_status(NodeReport {
                zone: self.state.routing.peers.get_config().zone.clone(),
                shards,
                busy_percent: self.busy_percent,
                lacks_bucket: self.state.index_context.lacks_bucket(),
                watch_count,
                problems,
                tenants,
                delays: self.health.delays,
                cached_bytes,
                disk_capacity_bytes: self.state.cache.get_pinnable_size(),
                download_bytes_per_s: self.state.cache.get_download_rate(),
                disk_busy_percent: self.disk_busy_percent,
                is_probe_late: self.view.has_bucket_fault
                    && self.state.index_context.is_probe_late(),
                tail_capacity_bytes: self.state.index_context.get_tail_capacity(),
                tail_key_bytes: self.measure_tail_keys(),
                progress,
            });
        }
    }

    /// Returns [`NodeReport::progress`].
    fn measure_progress(&mut self, now: Instant) -> BTreeMap<ShardId, ReplicaProgress> {
        let log = &self.state.log;
        self.commits.record_commit(log.is_connected().then(|| log.get_committed_txid()), now);
        let measure_replica = |(id, managed): (&ShardId, &ManagedReplica)| {
            let index = managed.get_serving_replica().get_index();
            let txid = index.map_or(Txid::ZERO, |index| index.get_applied_txid());
            let (lag, mut meter) =
                (self.commits.measure_lag(txid, now), managed.replica.apply_meter.lock());
            let progress = meter.update_progress(lag, now);
            // A new index starts at an old watermark, which says nothing about how long its reads will wait.
            managed.get_serving_replica().state.write().lag =
                progress.is_behind.then(|| lag.min(now - managed.reset_instant));
            (*id, progress)
        };
        self.replicas.iter().map(measure_replica).collect()
    }

    /// Returns the lowest applied txid of the replicas that have caught up and could get reads.
    fn find_min_served_txid(&self) -> Option<Txid> {
        let node_id = self.state.log.get_node_id();
        (self.view.shards.iter())
            .filter_map(|route| {
                let managed = self.replicas.get(&route.id)?;
                (managed.report.is_warm || route.serving.contains(&node_id)).then_some(managed)
            })
            .filter(|managed| managed.catch_up == CatchUp::Complete)
            .filter_map(|managed| Some(managed.replica.get_index()?.get_applied_txid()))
            .min()
    }

    /// Divides the disk's reads since `elapsed` ago among the replicas, in proportion to their requests.
    fn measure_disk_load(&mut self, elapsed: Duration) {
        let previous =
            std::mem::replace(&mut self.disk_busy_time, self.state.cache.get_disk_busy_time());
        self.disk_busy_percent =
            (100.0 * self.disk_busy_time.saturating_sub(previous).div_duration_f64(elapsed)) as u8;
        let previous =
            std::mem::replace(&mut self.disk_read_count, self.state.cache.get_disk_read_count());
        let reads_per_s = (self.disk_read_count - previous) as f64 / elapsed.as_secs_f64();
        let requests_per_s: u64 =
            self.replicas.values().map(|managed| managed.report.requests_per_s).sum();
        for ManagedReplica { report, .. } in self.replicas.values_mut() {
            report.disk_reads_per_s =
                reads_per_s as u64 * report.requests_per_s / requests_per_s.max(1);
        }
    }

    /// Sets the size in each replica's report, and returns [`NodeReport::cached_bytes`].
    fn measure_shards(&mut self) -> BTreeMap<ShardId, u64> {
        let mut sizes = self.state.cache.measure_shards();
        for (id, managed) in &mut self.replicas {
            let progress = managed.replica.get_index().map(|index| index.measure_load_progress());
            if let Some(progress) = progress.filter(|progress| progress.size_bytes > 0) {
                managed.report.size_bytes = progress.size_bytes;
                sizes.insert(id.0, progress.cached_bytes);
            }
        }
        let get_size = |route: &ShardRoute| Some((route.id, *sizes.get(&route.id.0)?));
        self.view
            .shards
            .iter()
            .filter_map(get_size)
            .filter(|(_, size_bytes)| *size_bytes > 0)
            .collect()
    }

    /// Returns [`NodeReport::tail_key_bytes`].
    fn measure_tail_keys(&self) -> BTreeMap<ShardId, u64> {
        let measure_replica = |(id, managed): (&ShardId, &ManagedReplica)| {
            Some((*id, managed.replica.get_index()?.measure_tail_keys()))
        };
        self.replicas.iter().filter_map(measure_replica).collect()
    }

    fn report_stalled_replicas(&self) {
        let stalled = || self.replicas.iter().filter(|(_, managed)| managed.is_stalled);
        let Some((id, _)) = stalled().next() else { return self.manifest_problem.clear_message() };
        let indexes = stalled().filter_map(|(_, managed)| managed.replica.get_index());
        let record_count: u64 = indexes.map(|index| index.measure_flushed_tail().0).sum();
        self.manifest_problem.set_message(format_args!(
            "cannot load the manifest of shard {id} within {MANIFEST_TIMEOUT:?}; indexed records \
             in memory: {record_count}"
        ));
    }

    /// Sends a share of the watches a progress mark, and ends those of a replica that has stalled.
    fn check_watches(&mut self) {
        let (log, now) = (&self.state.log, self.state.environment.get_instant());
        self.tick_count += 1;
        let is_due = create_progress_filter(&self.view.settings, self.tick_count);
        for (id, managed) in &mut self.replicas {
            let (replica, progress) =
                (managed.get_serving_replica().clone(), &mut managed.progress);
            let applied_txid =
                replica.get_index().map_or(Txid::ZERO, |index| index.get_applied_txid());
            // What a replica reads from the bucket reaches no watch.
            let is_advancing =
                applied_txid >= log.get_committed_txid() || applied_txid > progress.1;
            if log.is_connected() && is_advancing {
                *progress = (now, applied_txid);
            }
            let message = if self.state.shutdown.is_cancelled() {
                "the node is shutting down".to_owned()
            } else if now - progress.0 > AVAILABILITY_TIMEOUT {
                format!("shard {id} has received no commit for {AVAILABILITY_TIMEOUT:?}")
            } else {
                replica.dispatcher.publish_progress(&is_due);
                continue;
            };
            replica
                .dispatcher
                .end_subscriptions(&SubscriptionEnd::Failed(Error::unavailable(message)));
        }
    }
}

/// Selects the tenants whose watches get a progress mark at `tick_count`. Each gets four in its retention,
/// so that a watch's resume txid stays above its floor.
fn create_progress_filter(
    settings: &StoreSettings,
    tick_count: u64,
) -> impl Fn(TenantHash) -> bool {
    let get_period = |retention: Duration| {
        ((retention.as_millis() / TICK_INTERVAL.as_millis()) as u64 / 4)
            .clamp(1, PROGRESS_TICK_COUNT)
    };
    let store_period = get_period(settings.retention);
    let shortest_class = settings.retention_classes.get_min();
    let has_short_retention =
        shortest_class.is_some_and(|(retention, _)| get_period(*retention) < store_period);
    move |hash| {
        let entries = has_short_retention.then(|| settings.tenants.get(&hash)).flatten();
        let retentions = entries.into_iter().flatten().filter_map(|(_, state)| state.retention);
        let period = retentions.map(get_period).fold(store_period, u64::min);
        hash.0 % period == tick_count % period
    }
}
