//! A node that shuts down leaves the topology before it stops serving.

use std::time::Duration;

use anyhow::{Context, ensure};
use logkv_simulator::faults::Fault;
use logkv_simulator::world::{Effect, Method};

use crate::support::run_scenario;

/// The time after which a node stops serving, whether or not it has left the topology.
const SHUTDOWN_DELAY: Duration = Duration::from_secs(3);

#[test]
fn draining_node_leaves_although_its_replacements_are_not_warm() {
    run_scenario(
        |settings| (settings.node_count, settings.sequencer.shard_count) = (3, 2),
        |scenario| async move {
            // The flushes give each shard layers to load.
            scenario.sleep_ms(8000).await;
            let (client, world) = (&scenario.workload.clients[0], &scenario.cluster.world);
            let url = client.get_status().await?.shards[0].replica_urls[0].clone();
            let mut nodes = scenario.cluster.get_nodes().iter();
            let node = nodes.find(|node| url.contains(&node.name)).context("no replica")?;
            let delay = Effect::DelayResponse(2 * SHUTDOWN_DELAY);
            scenario.affect_requests(None, (Method::Get, "index/"), delay, 3000);
            let end_time = world.get_time() + SHUTDOWN_DELAY;
            let wait_for_withdrawal = async {
                while client.get_status().await?.shards[0].replica_urls.contains(&url) {
                    ensure!(
                        world.get_time() < end_time,
                        "{url} is a replica after {SHUTDOWN_DELAY:?}"
                    );
                    scenario.sleep_ms(20).await;
                }
                Ok(())
            };
            let restart = scenario.inject_fault(node, Fault::Shutdown, 2 * SHUTDOWN_DELAY);
            futures::join!(restart, wait_for_withdrawal).1
        },
    );
}
