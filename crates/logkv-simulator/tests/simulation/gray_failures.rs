//! A process that runs only a part of the time loses its work to a healthy one.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use logkv_client::v1::{GetRequest, Mutation, Status};
use logkv_simulator::Settings;
use logkv_simulator::cluster::Server;

use crate::support::{Scenario, run_scenario};

/// Several round trips, and less than half of the shortest pause.
const MAX_GET_LATENCY: Duration = Duration::from_millis(20);

fn use_three_nodes(settings: &mut Settings) {
    (settings.node_count, settings.sequencer.shard_count, settings.tenant_count) = (3, 4, 10);
    settings.cache_capacity_bytes = 64 << 20;
}

/// Runs `step` while `servers` alternately stop and run for `stop_ms`.
async fn run_with_duty_cycle<T>(
    scenario: &Scenario,
    (servers, stop_ms): (&[Arc<Server>], u64),
    step: impl Future<Output = T>,
) -> T {
    let pause_repeatedly = async {
        loop {
            for server in servers {
                let duration = Duration::from_millis(stop_ms);
                scenario.cluster.world.pause_process(server.get_process(), duration);
            }
            scenario.sleep_ms(2 * stop_ms).await;
        }
    };
    futures::future::select(Box::pin(step), Box::pin(pause_repeatedly)).await.factor_first().0
}

/// Fails unless gets of all tenants are fast, through a routing client and through the last node.
async fn require_fast_gets(scenario: &Scenario) -> Result<()> {
    let cluster = &scenario.cluster;
    let direct_client = cluster.create_client(cluster.get_nodes().last().map(Arc::as_ref))?;
    for client in [cluster.create_client(None)?, direct_client] {
        let tenants = scenario.workload.tenants.iter().cycle().take(50);
        for (index, tenant) in tenants.enumerate() {
            let (start, tenant) = (cluster.world.get_time(), tenant.to_string());
            client.get(GetRequest { tenant, key: "absent".into(), as_of: None }).await?;
            let latency = cluster.world.get_time() - start;
            // The first gets open connections.
            ensure!(index < 20 || latency < MAX_GET_LATENCY, "get {index} took {latency:?}");
            scenario.sleep_ms(17).await;
        }
    }
    Ok(())
}

fn has_slow_node(status: &Status) -> bool {
    status.problems.concat().contains("slow_node")
}

fn list_replicas(status: Status) -> Vec<Vec<String>> {
    status.shards.into_iter().map(|shard| shard.warm_replica_urls).collect()
}

#[test]
fn slow_node_loses_its_reads_and_keeps_its_shards() {
    run_scenario(use_three_nodes, |scenario| async move {
        let (client, nodes) = (&scenario.workload.clients[0], scenario.cluster.get_nodes());
        scenario.sleep_ms(3000).await;
        let replicas = list_replicas(client.get_status().await?);
        for stop_ms in [50, 300] {
            let check_reads = async {
                scenario.sleep_ms(1500).await;
                require_fast_gets(&scenario).await?;
                let status = client.get_status().await?;
                ensure!(has_slow_node(&status), "the problems are {:?}", status.problems);
                let actual = list_replicas(status);
                ensure!(actual == replicas, "the replicas are {actual:?}; expected {replicas:?}");
                Ok(())
            };
            run_with_duty_cycle(&scenario, (&nodes[..1], stop_ms), check_reads).await?;
            scenario.wait_for_status("no node is slow", |status| !has_slow_node(status)).await?;
        }
        Ok(())
    });
}

#[test]
fn replicas_stay_warm_when_their_shards_are_flushed_during_pauses() {
    let configure = |settings: &mut Settings| {
        use_three_nodes(settings);
        settings.index.flush_interval = Duration::from_millis(300);
    };
    run_scenario(configure, |scenario| async move {
        let (cluster, nodes) = (&scenario.cluster, scenario.cluster.get_nodes());
        let client = cluster.create_client(nodes.last().map(Arc::as_ref))?;
        scenario.sleep_ms(3000).await;
        let expected = list_replicas(client.get_status().await?);
        let check_replicas = async {
            for _ in 0..400 {
                scenario.sleep_ms(25).await;
                let actual = list_replicas(client.get_status().await?);
                ensure!(actual == expected, "the replicas are {actual:?}; expected {expected:?}");
            }
            Ok(())
        };
        run_with_duty_cycle(&scenario, (&nodes[..1], 300), check_replicas).await
    });
}

#[test]
fn nothing_is_withdrawn_or_handed_off_while_all_processes_are_slow() {
    run_scenario(use_three_nodes, |scenario| async move {
        let servers = [scenario.cluster.get_sequencers(), scenario.cluster.get_nodes()].concat();
        let epoch = scenario.get_epoch().await?;
        let check_status = async {
            for _ in 0..15 {
                scenario.sleep_ms(1000).await;
                let status = scenario.workload.clients[0].get_status().await?;
                ensure!(!has_slow_node(&status), "the problems are {:?}", status.problems);
            }
            ensure!(scenario.get_epoch().await? == epoch, "the sequencer has handed off");
            Ok(())
        };
        run_with_duty_cycle(&scenario, (&servers, 50), check_status).await
    });
}

#[test]
fn slow_sequencer_hands_off_once_and_so_does_its_successor_later() {
    run_scenario(use_three_nodes, |scenario| async move {
        for stop_ms in [50, 150] {
            let (epoch, (active, _)) =
                (scenario.get_epoch().await?, scenario.get_sequencers().await?);
            let check_reads = async {
                scenario.sleep_ms(8000).await;
                require_fast_gets(&scenario).await?;
                scenario.sleep_ms(5000).await;
                let handoff_count = scenario.get_epoch().await? - epoch;
                ensure!(handoff_count == 1, "handoff_count is {handoff_count}; expected 1");
                Ok(())
            };
            run_with_duty_cycle(&scenario, (&[active], stop_ms), check_reads).await?;
        }
        Ok(())
    });
}

#[test]
fn slowness_that_follows_the_active_sequencer_causes_one_handoff() {
    run_scenario(use_three_nodes, |scenario| async move {
        let epoch = scenario.get_epoch().await?;
        for _ in 0..100 {
            let (active, _) = scenario.get_sequencers().await?;
            run_with_duty_cycle(&scenario, (&[active], 50), scenario.sleep_ms(200)).await;
        }
        let handoff_count = scenario.get_epoch().await? - epoch;
        ensure!(handoff_count == 1, "handoff_count is {handoff_count}; expected 1");
        Ok(())
    });
}

#[test]
fn replica_that_falls_behind_its_feed_loses_its_reads() {
    let configure = |settings: &mut Settings| {
        use_three_nodes(settings);
        (settings.node_count, settings.sequencer.shard_count) = (2, 1);
    };
    run_scenario(configure, |scenario| async move {
        let (cluster, nodes) = (&scenario.cluster, scenario.cluster.get_nodes());
        scenario.workload.stop_requests().await;
        let client = cluster.create_client(nodes.last().map(Arc::as_ref))?;
        // A third of the writes.
        let link = cluster.switch.get_interface(nodes[0].host).ingress;
        link.set_rate(Some(340 << 10));
        let mut was_slow = false;
        for index in 0..40 {
            let mutation = Mutation::put(format!("large/{index}"), vec![0; 200 << 10]);
            let (workload, tenant) = (&scenario.workload, &scenario.workload.tenants[0]);
            let write = workload.create_write(&client, tenant, Vec::new(), vec![mutation]);
            futures::join!(write.send(&client), scenario.sleep_ms(200)).0?;
            // A replica that stays behind is reset, and then gets no reads because it is cold.
            let Status { problems, shards, .. } = client.get_status().await?;
            let is_slow = problems.concat().contains("for its feed");
            let is_cold = shards[0].warm_replica_urls.len() == 1;
            ensure!(is_slow || is_cold || !was_slow, "the problems are {problems:?}");
            was_slow |= is_slow;
        }
        ensure!(was_slow, "the node was never reported as slow");
        link.set_rate(None);
        scenario.wait_for_status("no node is slow", |status| !has_slow_node(status)).await?;
        require_fast_gets(&scenario).await
    });
}
