//! What the scenarios share.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use logkv_client::v1::{Condition, Mutation, Status};
use logkv_simulator::cluster::Server;
use logkv_simulator::faults::{Direction, Peers};
use logkv_simulator::world::{BucketFault, Effect, Method, RequestFilter};
use logkv_simulator::{Settings, Simulation, Summary, install_logger, run_script};

const SEED_COUNT: u64 = 4;

/// Runs `script` on a cluster that is serving, with several seeds, and returns their event counts.
pub fn run_scenario<F: Future<Output = Result<()>> + Send + 'static>(
    configure: impl Fn(&mut Settings),
    script: impl Fn(Scenario) -> F + Copy + Send + 'static,
) -> Summary {
    run_scenario_from_start(configure, move |scenario| async move {
        scenario.wait_until_serving().await?;
        scenario.sleep_ms(2000).await;
        script(scenario).await
    })
}

/// Like [`run_scenario`], but `script` starts before any server has run.
pub fn run_scenario_from_start<F: Future<Output = Result<()>> + Send + 'static>(
    configure: impl Fn(&mut Settings),
    script: impl Fn(Scenario) -> F + Copy + Send + 'static,
) -> Summary {
    let configure = |settings: &mut Settings| {
        (settings.sequencer_count, settings.node_count, settings.shares_host) = (2, 2, false);
        settings.sequencer = logkv_sequencer::SequencerConfig {
            shard_count: settings.sequencer.shard_count,
            ..logkv_sequencer::SequencerConfig::new(String::new())
        };
        (settings.bucket_latency_ms, settings.stall_probability) = (2..=10, 0.0);
        settings.max_small_cluster_nodes = logkv_compute::MAX_SMALL_CLUSTER_NODES;
        settings.relay_group_size = logkv_compute::DEFAULT_RELAY_GROUP_SIZE;
        settings.max_network_latency = Duration::from_millis(1);
        (settings.client_timeout, settings.waits_for_expiry) = (Duration::from_secs(15), false);
        (settings.changes_tenants, settings.zone_count) = (false, 0);
        settings.follows_feed = false;
        configure(settings);
    };
    std::env::var("RUST_LOG").iter().for_each(|filter| install_logger(filter));
    let mut total = Summary::default();
    for seed in 0..SEED_COUNT {
        let summary = run_script(seed, configure, move |simulation| script(Scenario(simulation)));
        total.add_summary(&summary.unwrap_or_else(|error| panic!("{error:#}")));
    }
    total
}

pub fn use_short_retention(settings: &mut Settings) {
    settings.sequencer.retention = Duration::from_secs(5);
    settings.index.min_snapshot_interval = Duration::from_secs(2);
    settings.index.flush_interval = Duration::from_millis(500);
    settings.index.deletion_delay = Duration::from_millis(500);
}

pub struct Scenario(pub Arc<Simulation>);

impl std::ops::Deref for Scenario {
    type Target = Simulation;

    fn deref(&self) -> &Simulation {
        &self.0
    }
}

impl Scenario {
    pub async fn sleep_ms(&self, duration_ms: u64) {
        self.cluster.world.sleep(Duration::from_millis(duration_ms)).await;
    }

    pub async fn get_epoch(&self) -> Result<u64> {
        Ok(self.cluster.find_newest_claim().await.context("no epoch is claimed")?.0.0)
    }

    /// Waits until the status has a problem that contains `text`.
    pub async fn wait_for_problem(&self, text: &str) -> Result<()> {
        let has_problem =
            |status: &Status| status.problems.iter().any(|problem| problem.contains(text));
        self.wait_for_status(&format!("a problem contains {text:?}"), has_problem).await.map(drop)
    }

    /// Returns whether `status` has no problem, except for a tenant that exceeds a cache of a few KiB.
    pub fn is_healthy(&self, status: &Status) -> bool {
        let has_small_cache = self.cluster.settings.cache_capacity_bytes < 1 << 20;
        status.problems.iter().all(|problem| has_small_cache && problem.contains(": tenant_size: "))
    }

    pub async fn wait_until_healthy(&self) -> Result<()> {
        self.wait_for_status("no problem remains", |status| self.is_healthy(status)).await.map(drop)
    }

    /// Returns the active sequencer and a standby.
    pub async fn get_sequencers(&self) -> Result<(Arc<Server>, Arc<Server>)> {
        let (_, active) = self.cluster.find_newest_claim().await.context("no epoch is claimed")?;
        let standby = self.cluster.get_sequencers().iter().find(|other| other.name != active.name);
        Ok((active, standby.context("there is no standby")?.clone()))
    }

    /// Cuts the standby and the first `node_count` nodes off from the other servers.
    pub async fn split_servers(&self, node_count: usize, duration: Duration) -> Result<()> {
        let (active, standby) = self.get_sequencers().await?;
        let (standby_nodes, active_nodes) = self.cluster.get_nodes().split_at(node_count);
        let hosts: Vec<_> =
            active_nodes.iter().chain([&active]).map(|server| server.host).collect();
        for server in standby_nodes.iter().chain([&standby]) {
            let peers = Peers::Hosts(hosts.clone());
            self.block_links(server.host, peers, Direction::Both, duration);
        }
        Ok(())
    }

    /// Applies `effect` to every selected request of `server`, or else of every host.
    pub fn affect_requests(
        &self,
        server: Option<&Server>,
        (method, name_part): (Method, &'static str),
        effect: Effect,
        duration_ms: u64,
    ) {
        let filter = RequestFilter {
            host: server.map(|server| server.host),
            method: Some(method),
            name_part,
        };
        let fault = BucketFault { filter, probability: 1.0, effect };
        self.cluster.store.add_fault(fault, Duration::from_millis(duration_ms));
    }

    /// Returns the next server that sends a request with `method` and `name_part`.
    pub async fn wait_for_request(
        &self,
        method: Method,
        name_part: &'static str,
    ) -> Result<Arc<Server>> {
        let request = self.cluster.store.wait_for_request(RequestFilter::new(method, name_part));
        let process = self.cluster.world.run_with_timeout(Duration::from_secs(60), request).await;
        let server = process.and_then(|process| self.cluster.find_server(process));
        server.with_context(|| format!("no server sent {method:?} {name_part:?}"))
    }

    /// Writes the first tenant's key `key` through the client at `client_index`.
    pub async fn put_value(&self, client_index: usize, key: &str) -> logkv_client::Result<u64> {
        let workload = &self.workload;
        workload.put_value(&workload.clients[client_index], &workload.tenants[0], key).await
    }

    /// Applies `mutation` to the first tenant, and returns its txid.
    pub async fn send_write(
        &self,
        conditions: Vec<Condition>,
        mutation: Mutation,
    ) -> logkv_client::Result<u64> {
        let (client, tenant) = (&self.workload.clients[0], &self.workload.tenants[0]);
        let write = self.workload.create_write(client, tenant, conditions, vec![mutation]);
        Ok(write.send(client).await?.txid)
    }

    /// Runs `step`, and fails unless the bucket deletes an object under each of `prefixes` meanwhile.
    pub async fn require_deletion_during<T>(
        &self,
        prefixes: &[&str],
        step: impl Future<Output = T>,
    ) -> Result<T> {
        let before = self.cluster.store.copy_archive();
        let output = step.await;
        let mut deleted = self.cluster.store.copy_archive();
        deleted.retain(|name, object| {
            object.was_deleted && before.get(name).is_none_or(|old| !old.was_deleted)
        });
        for prefix in prefixes {
            anyhow::ensure!(
                deleted.keys().any(|name| name.starts_with(prefix)),
                "no object under {prefix} was deleted"
            );
        }
        Ok(output)
    }

    /// Runs `step`, and fails unless another sequencer than the active one serves afterwards.
    pub async fn require_takeover_during<T>(&self, step: impl Future<Output = T>) -> Result<T> {
        let (active, _) = self.get_sequencers().await?;
        let output = step.await;
        let address = self.workload.clients[0].get_status().await?.sequencer_address;
        anyhow::ensure!(!address.starts_with(&active.name), "{address} is still active");
        Ok(output)
    }

    /// Runs `fault`, and fails unless a write that starts just after it succeeds before its end.
    pub async fn require_write_during(&self, fault: impl Future<Output = ()>) -> Result<()> {
        let write = async {
            self.sleep_ms(10).await;
            self.put_value(0, "a/0").await.map(|_| self.cluster.world.get_time())
        };
        let fault = async {
            fault.await;
            self.cluster.world.get_time()
        };
        let (end_time, write_time) = futures::join!(fault, write);
        anyhow::ensure!(write_time? < end_time, "the write waited for the end of the fault");
        Ok(())
    }
}
