//! Requests complete during a partition that leaves a path to a sequencer.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::TryStreamExt;
use futures::future::try_join_all;
use futures::stream::FuturesUnordered;
use logkv_index::IndexConfig;
use logkv_protocol::v1::request::Operation;
use logkv_protocol::{TenantHash, v1};
use logkv_simulator::faults::{Direction, Peers};

use crate::support::{Scenario, run_scenario};

const PARTITION_DURATION: Duration = Duration::from_secs(10);

/// Fails unless a write to each tenant succeeds within half of the partition.
async fn require_writes(scenario: &Scenario) -> Result<()> {
    let (workload, world) = (&scenario.workload, &scenario.cluster.world);
    let end_time = world.get_time() + PARTITION_DURATION;
    let tenants = workload.tenants.iter();
    try_join_all(tenants.map(|tenant| workload.put_value(&workload.clients[0], tenant, "a/0")))
        .await?;
    ensure!(world.get_time() < end_time - PARTITION_DURATION / 2, "a write waited for over 5 s");
    world.sleep_until(end_time).await;
    Ok(())
}

/// Sends 5,000 gets of the first tenant's `key` at once, which is more than the client retries.
async fn require_gets(scenario: &Scenario, key: &str) -> Result<()> {
    let (client, tenant) = (&scenario.workload.clients[0], &scenario.workload.tenants[0]);
    let get = v1::GetRequest { tenant: tenant.clone(), key: key.into(), as_of: None };
    let execute_get = |_| client.execute(Operation::Get(get.clone()));
    let gets: FuturesUnordered<_> = (0..5000).map(execute_get).collect();
    Ok(gets.try_for_each(async |_| Ok(())).await?)
}

#[test]
fn requests_leave_a_node_that_reaches_no_sequencer() {
    run_scenario(
        |_| {},
        |scenario| async move {
            for node in scenario.cluster.get_nodes() {
                let sequencers = scenario.cluster.get_sequencers().iter();
                let peers = Peers::Hosts(sequencers.map(|server| server.host).collect());
                scenario.block_links(node.host, peers, Direction::Both, PARTITION_DURATION);
                require_writes(&scenario).await?;
                scenario.sleep_ms(4000).await;
            }
            Ok(())
        },
    );
}

#[test]
fn watch_leaves_a_node_that_reaches_no_sequencer() {
    run_scenario(
        |_| {},
        |scenario| async move {
            let (cluster, tenant) = (&scenario.cluster, &scenario.workload.tenants[0]);
            for node in cluster.get_nodes() {
                // This client sends no request, from which it would learn the topology.
                let request = v1::WatchRequest { tenant: tenant.clone(), ..Default::default() };
                let mut batches = cluster.create_client(None)?.watch(request);
                batches.try_next().await?;
                let sequencers = cluster.get_sequencers().iter();
                let peers = Peers::Hosts(sequencers.map(|server| server.host).collect());
                scenario.block_links(node.host, peers, Direction::Both, PARTITION_DURATION);
                let end_time = cluster.world.get_time() + PARTITION_DURATION;
                let txid = scenario.put_value(0, "a/0").await?;
                while batches.try_next().await?.context("the watch ended")?.resume_txid < txid {}
                let is_prompt = cluster.world.get_time() < end_time - PARTITION_DURATION / 2;
                ensure!(is_prompt, "the watch waited for over 5 s");
                cluster.world.sleep_until(end_time + PARTITION_DURATION / 2).await;
            }
            Ok(())
        },
    );
}

#[test]
fn standby_replaces_a_sequencer_that_no_node_reaches() {
    run_scenario(
        |_| {},
        |scenario| async move {
            let (active, _) = scenario.get_sequencers().await?;
            let nodes = scenario.cluster.get_nodes().iter();
            let peers = Peers::Hosts(nodes.map(|server| server.host).collect());
            scenario.block_links(active.host, peers, Direction::Both, PARTITION_DURATION);
            require_writes(&scenario).await
        },
    );
}

/// The gets outnumber the tasks that the remaining node allows while it loads the shard.
#[test]
fn no_get_fails_when_every_replica_is_cut_off_one_way() {
    run_scenario(
        |settings| {
            (settings.node_count, settings.sequencer.shard_count) = (3, 2);
            (settings.bucket_latency_ms, settings.max_waiting_requests) = (100..=200, 100);
        },
        |scenario| async move {
            let (client, tenant) = (&scenario.workload.clients[0], &scenario.workload.tenants[0]);
            scenario.put_value(0, "a/0").await?;
            // The flush moves the value to the bucket.
            scenario.sleep_ms(8000).await;
            let hash = format!("{:016x}", TenantHash::from_name(tenant.as_bytes()).0);
            let shards = client.get_status().await?.shards;
            let shard =
                shards.iter().rfind(|shard| shard.first_hash <= hash).context("no shard")?;
            for node in scenario.cluster.get_nodes() {
                if shard.replica_urls.iter().any(|url| url.contains(&node.name)) {
                    let direction = Direction::Outgoing;
                    scenario.block_links(node.host, Peers::All, direction, PARTITION_DURATION);
                }
            }
            let end_time = scenario.cluster.world.get_time() + PARTITION_DURATION;
            require_gets(&scenario, "a/0").await?;
            ensure!(scenario.cluster.world.get_time() < end_time, "a get waited for the partition");
            scenario.cluster.world.sleep_until(end_time).await;
            Ok(())
        },
    );
}

/// The gets above wait for a replica. These have one, and wait for the bucket, as on its successor.
#[test]
fn no_get_fails_when_more_wait_for_the_bucket_than_a_node_has_tasks() {
    run_scenario(
        |settings| {
            (settings.cache_capacity_bytes, settings.cache_memory_capacity_bytes) = (0, 0);
            (settings.bucket_latency_ms, settings.max_waiting_requests) = (10..=20, 100);
            settings.index = IndexConfig { inline_value_bytes: 0, ..IndexConfig::default() };
        },
        |scenario| async move {
            scenario.put_value(0, "unread").await?;
            // The flush moves the value to the bucket.
            scenario.sleep_ms(8000).await;
            require_gets(&scenario, "unread").await
        },
    );
}
