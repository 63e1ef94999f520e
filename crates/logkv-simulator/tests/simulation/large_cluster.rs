//! The rules that apply above 48 nodes or 64 shards, and to a cold node.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::{join_all, try_join_all};
use logkv_client::Client;
use logkv_index::IndexConfig;
use logkv_protocol::v1::request::Operation;
use logkv_protocol::{TenantHash, v1};
use logkv_simulator::Settings;
use logkv_simulator::cluster::{DiskState, Server};
use logkv_simulator::faults::{Direction, Fault, Peers};
use logkv_simulator::world::{Effect, Method};

use crate::support::{Scenario, run_scenario};

const LARGE_CLUSTER_SIZE: usize = 52;
const KILLED_NODE_COUNT: usize = 7;
const FAULT_DURATION: Duration = Duration::from_secs(4);

fn use_large_cluster(settings: &mut Settings) {
    (settings.node_count, settings.sequencer.shard_count) = (LARGE_CLUSTER_SIZE, 32);
    (settings.tenant_count, settings.watch_count) = (6, 12);
    settings.index = IndexConfig { memory_size_bytes: 1 << 20, ..IndexConfig::default() };
}

/// Returns the node at `url`.
fn find_node(scenario: &Scenario, url: &str) -> Result<Arc<Server>> {
    let mut nodes = scenario.cluster.get_nodes().iter();
    let node = nodes.find(|node| url.starts_with(&format!("http://{}:", node.name)));
    node.cloned().with_context(|| format!("no node has the URL {url}"))
}

async fn list_nodes(scenario: &Scenario) -> Result<Vec<Arc<Server>>> {
    let nodes = scenario.workload.clients[0].get_status().await?.nodes;
    ensure!(nodes.len() == LARGE_CLUSTER_SIZE, "{} nodes have reported", nodes.len());
    nodes.iter().map(|node| find_node(scenario, &node.url)).collect()
}

async fn get_key(client: &Client, tenant: &str) -> logkv_client::Result<()> {
    let get = v1::GetRequest { tenant: tenant.into(), key: "a/0".into(), as_of: None };
    client.execute(Operation::Get(get)).await.map(drop)
}

/// Fails unless each of `nodes` answers a get of every tenant within `timeout`.
async fn require_gets(scenario: &Scenario, nodes: &[Arc<Server>], timeout: Duration) -> Result<()> {
    let get_keys = async |node: &Arc<Server>| {
        let client = scenario.cluster.create_client(Some(node))?;
        let gets = scenario.workload.tenants.iter().map(|tenant| get_key(&client, tenant));
        anyhow::Ok(try_join_all(gets).await?)
    };
    let gets: Vec<_> = nodes.iter().map(get_keys).collect();
    let outcome = scenario.cluster.world.run_with_timeout(timeout, try_join_all(gets)).await;
    outcome.with_context(|| format!("a get took over {timeout:?}"))?.map(drop)
}

fn block_peers(scenario: &Scenario, node: &Server, peers: &[Arc<Server>]) {
    let hosts = peers.iter().map(|peer| peer.host).filter(|host| *host != node.host);
    scenario.block_links(node.host, Peers::Hosts(hosts.collect()), Direction::Both, FAULT_DURATION);
}

#[test]
fn every_node_serves_soon_after_a_cold_restart_of_all_processes() {
    run_scenario(use_large_cluster, |scenario| async move {
        scenario.sleep_ms(5000).await;
        scenario.restart_servers(DiskState::Empty, Duration::from_millis(100)).await;
        require_gets(&scenario, scenario.cluster.get_nodes(), Duration::from_secs(5)).await
    });
}

#[test]
fn every_node_forwards_while_several_others_are_killed() {
    run_scenario(use_large_cluster, |scenario| async move {
        let nodes = list_nodes(&scenario).await?;
        let (killed_nodes, others) = nodes.split_at(KILLED_NODE_COUNT);
        require_gets(&scenario, &others[..1], Duration::from_secs(1)).await?;
        let kill =
            |node| scenario.inject_fault(node, Fault::Kill(DiskState::Empty), FAULT_DURATION);
        let kills: Vec<_> = killed_nodes.iter().map(kill).collect();
        futures::join!(join_all(kills), require_gets(&scenario, others, FAULT_DURATION)).1
    });
}

#[test]
fn no_node_loads_a_shard_whose_replicas_still_reach_the_sequencer() {
    run_scenario(use_large_cluster, |scenario| async move {
        let (client, tenant) = (&scenario.workload.clients[0], &scenario.workload.tenants[0]);
        let hash = format!("{:016x}", TenantHash::from_name(tenant.as_bytes()).0);
        let count_replicas =
            |status: &v1::Status| status.nodes.iter().map(|node| node.shard_count).sum::<u64>();
        let status = client.get_status().await?;
        let shard = status.shards.iter().rfind(|shard| shard.first_hash <= hash);
        for url in &shard.context("no shard")?.replica_urls {
            block_peers(&scenario, &*find_node(&scenario, url)?, scenario.cluster.get_nodes());
        }
        let gets = require_gets(&scenario, scenario.cluster.get_nodes(), 2 * FAULT_DURATION);
        gets.await?;
        let (expected, actual) =
            (count_replicas(&status), count_replicas(&client.get_status().await?));
        ensure!(actual <= expected, "the nodes hold {actual} replicas; expected {expected}");
        Ok(())
    });
}

#[test]
fn cold_node_of_a_small_cluster_loads_no_shard_of_other_nodes() {
    let configure = |settings: &mut Settings| {
        (settings.node_count, settings.sequencer.shard_count) = (4, 8);
        settings.tenant_count = 16;
    };
    run_scenario(configure, |scenario| async move {
        scenario.sleep_ms(10_000).await;
        let (node, client) = (&scenario.cluster.get_nodes()[0], &scenario.workload.clients[0]);
        let kill = Fault::Kill(DiskState::Empty);
        scenario.affect_requests(Some(node), (Method::Get, ".manifest"), Effect::Fail, 8000);
        scenario.inject_fault(node, kill, Duration::from_millis(100)).await;
        scenario.sleep_ms(1500).await;
        block_peers(&scenario, node, scenario.cluster.get_nodes());
        let count_replicas = async {
            let mut max_count = 0;
            for _ in 0..25 {
                scenario.sleep_ms(200).await;
                let mut nodes = client.get_status().await?.nodes.into_iter();
                let status = nodes.find(|status| status.url.contains(&node.name));
                max_count = max_count.max(status.map_or(0, |status| status.shard_count));
            }
            Ok(max_count)
        };
        let gets = require_gets(&scenario, std::slice::from_ref(node), 2 * FAULT_DURATION);
        let ((), replica_count) = futures::try_join!(gets, count_replicas)?;
        ensure!(replica_count == 4, "the node held {replica_count} replicas; expected 4");
        Ok(())
    });
}

#[test]
fn narrow_shard_flushes_after_twice_the_interval() {
    let configure = |settings: &mut Settings| {
        settings.sequencer.shard_count = 128;
        settings.index = IndexConfig { memory_size_bytes: 1 << 20, ..IndexConfig::default() };
    };
    run_scenario(configure, |scenario| async move {
        for (time_s, expected) in [(9, false), (14, true)] {
            scenario.cluster.world.sleep_until(Duration::from_secs(time_s)).await;
            let shards = scenario.workload.clients[0].get_status().await?.shards;
            let has_flushed = shards.iter().any(|shard| shard.watermark_txid > 0);
            ensure!(has_flushed == expected, "has_flushed is {has_flushed} at {time_s} s");
        }
        Ok(())
    });
}
