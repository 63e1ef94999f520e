//! A random schedule of planned actions on nodes that load slowly. No shard may lose its last warm replica.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use logkv_client::v1::Status;

use crate::cluster::{DiskState, Server};
use crate::faults::Fault;
use crate::world::{BucketFault, Effect, Method, RequestFilter};
use crate::{Random, Settings, Simulation, Summary, run_script};

const ACTIONS_PER_NODE: usize = 3;
/// Every other node may have to load before a node exits.
const EXIT_TIMEOUT: Duration = Duration::from_secs(300);
const CHECK_INTERVAL: Duration = Duration::from_millis(100);

/// Like [`crate::run_seed`], with this schedule.
pub fn run_rollout_seed(seed: u64) -> Result<Summary> {
    let configure = |settings: &mut Settings| {
        (settings.sequencer_count, settings.shares_host) = (2, false);
        settings.node_count += 2;
        // A node that times out is a failure, which may make a shard cold.
        settings.stall_probability = 0.0;
        settings.cache_capacity_bytes = 64 << 20;
    };
    run_script(seed, configure, |simulation| async move {
        simulation.wait_until_serving().await?;
        wait_until_redundant(&simulation).await?;
        // A cluster whose nodes are all stopping shuts down, so the first one keeps running.
        let nodes = simulation.cluster.get_nodes()[1..].iter();
        let nodes =
            nodes.map(|node| run_node_actions(&simulation, node, simulation.random.create_child()));
        let actions =
            futures::future::try_join(try_join_all(nodes), replace_sequencers(&simulation));
        tokio::select! {
            biased;
            outcome = check_warm_replicas(&simulation) => outcome?,
            outcome = actions => drop(outcome?),
        }
        wait_until_redundant(&simulation).await
    })
}

async fn wait_until_redundant(simulation: &Simulation) -> Result<()> {
    let is_redundant = |status: &Status| {
        status.nodes.iter().filter(|node| node.state == "warm").count()
            == simulation.cluster.settings.node_count
            && status.shards.iter().any(|shard| shard.stored_size_bytes > 0)
            && !status.problems.concat().contains("warm replicas")
    };
    simulation.wait_for_status("every replica is warm", is_redundant).await.map(drop)
}

async fn check_warm_replicas(simulation: &Simulation) -> Result<()> {
    loop {
        // A new sequencer lists no replica until its first plan.
        for shard in
            simulation.workload.clients[0].get_status().await.iter().flat_map(|it| &it.shards)
        {
            ensure!(
                shard.replica_urls.is_empty()
                    || !shard.warm_replica_urls.is_empty()
                    || shard.stored_size_bytes == 0,
                "a planned action has removed the last warm replica of {shard:?}"
            );
        }
        simulation.cluster.world.sleep(CHECK_INTERVAL).await;
    }
}

/// Restarts or drains `node`, without regard to the other nodes.
async fn run_node_actions(
    simulation: &Simulation,
    node: &Arc<Server>,
    random: Random,
) -> Result<()> {
    let cluster = &simulation.cluster;
    for _ in 0..ACTIONS_PER_NODE {
        cluster.world.sleep(random.draw_duration(0..=8000)).await;
        if random.draw_bool(0.3) {
            simulation.drain_node(node, random.draw_duration(0..=8000)).await?;
            continue;
        }
        tracing::info!(node.name, "stopping a node");
        let exit = cluster.world.run_with_timeout(EXIT_TIMEOUT, node.stop_process()).await;
        exit.with_context(|| format!("{} does not exit", node.name))?;
        cluster.world.sleep(random.draw_duration(random.choose_item(&[0..=2000, 0..=8000]))).await;
        let filter =
            RequestFilter { host: Some(node.host), ..RequestFilter::new(Method::Get, "index/") };
        let effect = Effect::DelayResponse(random.draw_duration(0..=2000));
        cluster
            .store
            .add_fault(BucketFault { filter, probability: 1.0, effect }, Duration::from_secs(6));
        cluster.start_server(node, random.choose_item(&[DiskState::Kept, DiskState::Empty]));
    }
    Ok(())
}

async fn replace_sequencers(simulation: &Simulation) -> Result<()> {
    let (cluster, random) = (&simulation.cluster, simulation.random.create_child());
    for fault in [Fault::Shutdown, Fault::Kill(DiskState::Kept)] {
        cluster.world.sleep(random.draw_duration(3000..=12_000)).await;
        let (_, active) = cluster.find_newest_claim().await.context("no epoch is claimed")?;
        simulation.inject_fault(&active, fault, Duration::from_secs(2)).await;
    }
    Ok(())
}
