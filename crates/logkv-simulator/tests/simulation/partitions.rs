//! Writes complete during a partition that leaves a path to a sequencer.

use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::try_join_all;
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
