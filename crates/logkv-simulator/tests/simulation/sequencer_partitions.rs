//! Two sequencers that cannot reach each other, and both reach the bucket, settle on one holder.

use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use logkv_simulator::Settings;
use logkv_simulator::cluster::DiskState;
use logkv_simulator::faults::{Direction, Fault, Peers};
use logkv_simulator::world::{Effect, Method};

use crate::support::{Scenario, run_scenario};

const PARTITION_MS: u64 = 30_000;
const PARTITION_DURATION: Duration = Duration::from_millis(PARTITION_MS);

fn use_five_nodes(settings: &mut Settings) {
    (settings.node_count, settings.requests_per_s) = (5, 10);
}

async fn separate_sequencers(scenario: &Scenario) -> Result<()> {
    let (active, standby) = scenario.get_sequencers().await?;
    let peers = Peers::Hosts(vec![active.host]);
    scenario.block_links(standby.host, peers, Direction::Both, PARTITION_DURATION);
    Ok(())
}

/// Writes to every tenant until the partition ends. Fails if that takes over `max_outage_ms` once, or if
/// there are over `max_claim_count` claims.
async fn require_progress(
    scenario: &Scenario,
    max_claim_count: u64,
    max_outage_ms: u128,
) -> Result<()> {
    let (workload, world) = (&scenario.workload, &scenario.cluster.world);
    let (epoch, end_time) = (scenario.get_epoch().await?, world.get_time() + PARTITION_DURATION);
    while world.get_time() < end_time - Duration::from_secs(1) {
        let (start_time, client) = (world.get_time(), &workload.clients[0]);
        try_join_all(workload.tenants.iter().map(|name| workload.put_value(client, name, "a/0")))
            .await?;
        let outage_ms = (world.get_time() - start_time).as_millis();
        ensure!(outage_ms <= max_outage_ms, "a write took {outage_ms} ms");
        scenario.sleep_ms(100).await;
    }
    let claim_count = scenario.get_epoch().await? - epoch;
    ensure!(claim_count <= max_claim_count, "there were {claim_count} claims");
    world.sleep_until(end_time).await;
    Ok(())
}

#[test]
fn successor_with_more_nodes_keeps_its_epoch() {
    run_scenario(use_five_nodes, |scenario| async move {
        scenario.split_servers(3, PARTITION_DURATION).await?;
        require_progress(&scenario, 1, 4000).await
    });
}

#[test]
fn standby_with_fewer_nodes_does_not_claim() {
    run_scenario(use_five_nodes, |scenario| async move {
        let (active, _) = scenario.get_sequencers().await?;
        scenario.split_servers(1, PARTITION_DURATION).await?;
        require_progress(&scenario, 0, 5000).await?;
        let (holder, _) = scenario.get_sequencers().await?;
        ensure!(holder.name == active.name, "the side with 1 of 5 nodes holds the epoch");
        Ok(())
    });
}

#[test]
fn side_with_more_nodes_yields_once_if_no_client_reaches_it() {
    run_scenario(use_five_nodes, |scenario| async move {
        let duration = PARTITION_DURATION + Duration::from_secs(10);
        let epoch = scenario.get_epoch().await?;
        scenario.split_servers(2, duration).await?;
        for node in &scenario.cluster.get_nodes()[2..] {
            scenario.block_links(
                node.host,
                Peers::Hosts(vec![scenario.cluster.client_host]),
                Direction::Both,
                duration,
            );
        }
        let start_time = scenario.cluster.world.get_time();
        scenario
            .workload
            .put_value(&scenario.workload.clients[0], &scenario.workload.tenants[0], "a/0")
            .await?;
        let outage = scenario.cluster.world.get_time() - start_time;
        ensure!(outage < Duration::from_secs(9), "a write took {outage:?}");
        ensure!(scenario.get_epoch().await? == epoch + 1, "expected one claim");
        require_progress(&scenario, 0, 4000).await
    });
}

/// The client learns the smaller side's topology, in which both nodes then lose their sequencer.
#[test]
fn requests_leave_a_topology_whose_nodes_are_all_cut_off() {
    run_scenario(use_five_nodes, |scenario| async move {
        let (_, standby) = scenario.get_sequencers().await?;
        // The standby cannot claim until the holder has moved every shard to its two nodes.
        scenario.block_links(standby.host, Peers::Bucket, Direction::Both, Duration::from_secs(6));
        scenario.split_servers(3, PARTITION_DURATION + Duration::from_secs(6)).await?;
        scenario.sleep_ms(6000).await;
        require_progress(&scenario, 1, 5000).await
    });
}

#[test]
fn successor_is_not_replaced_during_a_slow_recovery() {
    run_scenario(use_five_nodes, |scenario| async move {
        let delay = Effect::DelayRequest(Duration::from_secs(4));
        for sequencer in scenario.cluster.get_sequencers() {
            scenario.affect_requests(Some(sequencer), (Method::List, "log/"), delay, PARTITION_MS);
        }
        separate_sequencers(&scenario).await?;
        require_progress(&scenario, 1, 6000).await
    });
}

#[test]
fn restarted_standby_does_not_replace_a_holder_that_it_cannot_reach() {
    run_scenario(use_five_nodes, |scenario| async move {
        let (_, standby) = scenario.get_sequencers().await?;
        separate_sequencers(&scenario).await?;
        scenario.cluster.start_server(&standby, DiskState::Kept);
        require_progress(&scenario, 0, 1000).await
    });
}

#[test]
fn successor_that_fails_during_the_partition_is_replaced() {
    run_scenario(use_five_nodes, |scenario| async move {
        let (_, standby) = scenario.get_sequencers().await?;
        separate_sequencers(&scenario).await?;
        let pause = async {
            scenario.sleep_ms(10_000).await;
            scenario.inject_fault(&standby, Fault::Pause, Duration::from_secs(10)).await;
        };
        futures::join!(require_progress(&scenario, 2, 3500), pause).0
    });
}
