//! Nodes that download their assigned shards over links of a fixed rate, and report to a [`Placement`].

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use logkv_log::shard::{NodeId, ShardId};
use logkv_log::wire::{NodeReport, ShardReport};
use xxhash_rust::xxh3::xxh3_64;

use crate::config::SequencerConfig;
use crate::placement::plan::create_plan;
use crate::placement::state::{Placement, PlacementTime};
use crate::roster::Roster;

pub const TICK: Duration = Duration::from_millis(250);

#[derive(Clone, Copy, Default)]
pub struct Shard {
    pub size_bytes: u64,
    pub requests_per_s: u64,
    pub disk_reads_per_s: u64,
}

#[derive(Clone, Default)]
pub struct Host {
    pub process: Option<NodeId>,
    pub disk: BTreeMap<ShardId, u64>,
    pub capacity_bytes: u64,
    /// Whether each assigned replica is warm.
    pub replicas: BTreeMap<ShardId, bool>,
    pub is_cut_off: bool,
    pub is_stopping: bool,
    pub lacks_bucket: bool,
    pub busy_percent: u8,
    /// The time from the exit of its process to the start of the next.
    pub restart_delay: Option<Duration>,
}

pub struct Model {
    pub placement: Placement,
    pub config: SequencerConfig,
    /// By URL. Its first letter is the zone, or `n` for none.
    pub hosts: BTreeMap<String, Host>,
    pub shards: BTreeMap<ShardId, Shard>,
    pub drained_urls: BTreeSet<String>,
    pub link_bytes_per_s: u64,
    pub capacity_bytes: u64,
    pub downloaded_bytes: u64,
    pub now: PlacementTime,
    serial: u64,
}

impl Model {
    pub fn new(replica_count: usize, seed: u64) -> Self {
        let config = SequencerConfig { replica_count, ..SequencerConfig::new(String::new()) };
        Self {
            placement: Placement::new(&config, Roster::default(), [].into_iter(), 0),
            config,
            hosts: BTreeMap::new(),
            shards: BTreeMap::new(),
            drained_urls: BTreeSet::new(),
            link_bytes_per_s: 1 << 40,
            capacity_bytes: 1 << 50,
            downloaded_bytes: 0,
            now: PlacementTime::default(),
            serial: seed << 32,
        }
    }

    pub fn draw_number(&mut self) -> u64 {
        self.serial += 1;
        xxh3_64(&self.serial.to_le_bytes())
    }

    pub fn add_shard(&mut self, shard: Shard) {
        let id = ShardId(self.shards.len() as u64);
        self.shards.insert(id, shard);
        self.placement.add_shards(None, &[id], false);
    }

    pub fn split_first_shard(&mut self) {
        let last_id = self.shards.last_key_value().unwrap().0.0;
        let (parent, shard) = self.shards.pop_first().unwrap();
        let children = [1, 2].map(|offset| ShardId(last_id + offset));
        self.shards
            .extend(children.map(|id| (id, Shard { size_bytes: shard.size_bytes / 2, ..shard })));
        for host in self.hosts.values_mut() {
            let bytes = host.disk.remove(&parent);
            host.disk
                .extend(bytes.into_iter().flat_map(|bytes| children.map(|id| (id, bytes / 2))));
            host.replicas.remove(&parent);
        }
        self.placement.add_shards(Some(parent), &children, shard.size_bytes > 0);
    }

    pub fn get_host(&mut self, url: &str) -> &mut Host {
        let host = Host { capacity_bytes: self.capacity_bytes, ..Host::default() };
        self.hosts.entry(url.into()).or_insert(host)
    }

    pub fn start_process(&mut self, url: &str) {
        let id = NodeId(self.draw_number());
        let host = self.get_host(url);
        if host.process.is_none() {
            (host.process, host.restart_delay) = (Some(id), None);
        }
    }

    pub fn end_process(&mut self, url: &str) {
        let host = self.get_host(url);
        (host.replicas, host.is_stopping) = Default::default();
        if let Some(id) = host.process.take() {
            self.placement.nodes.record_disconnection(id, false);
        }
    }

    pub fn disconnect_host(&mut self, url: &str) {
        if let Some(id) = self.get_host(url).process {
            self.placement.nodes.record_disconnection(id, true);
        }
    }

    /// Starts a sequencer that knows only `roster` and the log.
    pub fn replace_sequencer(&mut self, roster: Roster) {
        let sizes = self.shards.iter().map(|(id, shard)| (*id, shard.size_bytes));
        self.placement = Placement::new(&self.config, roster, sizes, 1);
        self.placement.set_drained_urls(&self.drained_urls);
    }

    pub fn advance_clock(&mut self, duration: Duration) {
        self.now =
            PlacementTime { instant: self.now.instant + duration, time: self.now.time + duration };
    }

    /// Runs one plan, and checks that neither it nor an exit removes a shard's last warm replica.
    pub fn run_tick(&mut self) {
        self.advance_clock(TICK);
        for url in Vec::from_iter(self.hosts.keys().cloned()) {
            self.run_host(&url);
        }
        let list_warm = |placement: &Placement| -> BTreeSet<_> {
            let ids = self.shards.keys().copied();
            ids.filter(|id| !placement.list_warm_replicas(*id).is_empty()).collect()
        };
        let warm_ids = list_warm(&self.placement);
        let Some(facts) = self.placement.collect_facts(self.now) else { return };
        self.placement.apply_plan(&facts, &create_plan(&facts), self.now);
        let cold_ids = &warm_ids - &list_warm(&self.placement);
        let is_shutdown = !facts.nodes.iter().any(|node| node.is_working());
        assert!(
            cold_ids.is_empty() || is_shutdown,
            "{cold_ids:?} have lost their last warm replica"
        );
        let mut assigned = BTreeMap::<_, Vec<_>>::new();
        for id in self.shards.keys() {
            self.placement
                .iterate_assigned(*id)
                .for_each(|it| assigned.entry(it).or_default().push(*id));
        }
        let mut released_urls = Vec::new();
        for (url, host) in self.hosts.iter_mut().filter(|(_, host)| !host.is_cut_off) {
            let Some(node) = host.process else { continue };
            let ids = assigned.remove(&node).unwrap_or_default().into_iter();
            host.replicas = ids.map(|id| (id, host.replicas.get(&id) == Some(&true))).collect();
            if host.is_stopping && !self.placement.nodes.is_placed(node) {
                released_urls.push(url.clone());
            }
        }
        released_urls.iter().for_each(|url| self.end_process(url));
    }

    fn run_host(&mut self, url: &str) {
        let host = self.hosts.get_mut(url).unwrap();
        let Some(node) = host.process else {
            host.restart_delay = host.restart_delay.map(|delay| delay.saturating_sub(TICK));
            if host.restart_delay.take_if(|delay| delay.is_zero()).is_some() {
                self.start_process(url);
            }
            return;
        };
        let mut cold_replicas = Vec::from_iter(host.replicas.iter_mut().filter(|(_, it)| !**it));
        let is_served = |id: &ShardId| self.placement.list_serving(*id).contains(&node);
        if cold_replicas.iter().any(|(id, _)| is_served(id)) {
            cold_replicas.retain(|(id, _)| is_served(id));
        }
        let cold_count = cold_replicas.len() as u64;
        let link_bytes = (self.link_bytes_per_s as f64 * TICK.as_secs_f64()) as u64;
        for (id, is_warm) in cold_replicas.into_iter().filter(|_| !host.lacks_bucket) {
            let (cached_bytes, size_bytes) =
                (host.disk.entry(*id).or_default(), self.shards[id].size_bytes);
            let bytes = size_bytes.saturating_sub(*cached_bytes).min(link_bytes / cold_count);
            *cached_bytes += bytes;
            self.downloaded_bytes += bytes;
            *is_warm = *cached_bytes >= size_bytes;
        }
        if host.is_cut_off {
            return;
        }
        let create_report = |(id, is_warm): (&ShardId, &bool)| {
            let (shard, count) = (self.shards[id], self.placement.list_warm_replicas(*id).len());
            let [requests_per_s, disk_reads_per_s] = [shard.requests_per_s, shard.disk_reads_per_s]
                .map(|rate| u64::from(*is_warm) * rate / count.max(1) as u64);
            let size_bytes = shard.size_bytes;
            (*id, ShardReport { is_warm: *is_warm, requests_per_s, size_bytes, disk_reads_per_s })
        };
        let report = NodeReport {
            zone: url[..1].replace('n', ""),
            shards: host.replicas.iter().map(create_report).collect(),
            cached_bytes: host.disk.clone(),
            disk_capacity_bytes: host.capacity_bytes,
            download_bytes_per_s: self.link_bytes_per_s,
            busy_percent: host.busy_percent,
            lacks_bucket: host.lacks_bucket,
            ..NodeReport::default()
        };
        if host.is_stopping && !self.placement.nodes.is_stopping(node) {
            self.placement.nodes.record_stop(node);
        }
        self.placement.nodes.record_report(node, url, report);
    }

    pub fn run_for(&mut self, duration: Duration) {
        (0..duration.div_duration_f64(TICK) as u64).for_each(|_| self.run_tick());
    }

    /// Runs until no node has loaded, stopped or restarted for 3 s.
    pub fn run_until_stable(&mut self) {
        let mut idle_time = Duration::ZERO;
        for _ in 0..20_000 {
            self.run_tick();
            let is_idle = self.hosts.values().filter(|host| !host.is_cut_off).all(|host| {
                !host.is_stopping
                    && host.restart_delay.is_none()
                    && (host.lacks_bucket || host.replicas.values().all(|is_warm| *is_warm))
            });
            idle_time = if is_idle { idle_time + TICK } else { Duration::ZERO };
            if idle_time >= Duration::from_secs(3) {
                return;
            }
        }
        panic!("the placement does not converge");
    }

    pub fn sum_assigned_bytes(&self, host: &Host) -> u64 {
        host.replicas.keys().filter_map(|id| self.shards.get(id)).map(|it| it.size_bytes).sum()
    }
}
