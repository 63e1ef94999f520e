//! A node that shuts down leaves the topology before it stops serving, and a drained one serves until its
//! replacements are warm.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use logkv_client::v1::{DrainNodeRequest, Status};
use logkv_simulator::Settings;
use logkv_simulator::cluster::{DiskState, Server};
use logkv_simulator::faults::Fault;
use logkv_simulator::world::{Effect, Method};

use crate::support::{Scenario, run_scenario};

const SHUTDOWN_DELAY: Duration = Duration::from_secs(3);

#[test]
fn stopping_node_leaves_its_shards_to_their_other_replicas() {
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

#[test]
fn drain_outlasts_a_takeover_and_ends_when_the_replacement_is_warm() {
    run_scenario(
        |settings| {
            (settings.node_count, settings.sequencer.shard_count) = (3, 2);
            (settings.tenant_count, settings.cache_capacity_bytes) = (10, 64 << 20);
        },
        |scenario| async move {
            scenario.sleep_ms(8000).await;
            let client = &scenario.workload.clients[0];
            let shards = client.get_status().await?.shards;
            let shard =
                shards.iter().max_by_key(|shard| shard.stored_size_bytes).context("no shard")?;
            let create_request =
                |url: &String| DrainNodeRequest { url: url.clone(), ..<_>::default() };
            let [first, second] = &shard.warm_replica_urls[..] else { bail!("{shard:?}") };
            scenario.affect_requests(None, (Method::Get, "index/"), Effect::Fail, 7000);
            client.drain_node(create_request(first)).await?;
            let (active, _) = scenario.get_sequencers().await?;
            scenario
                .inject_fault(&active, Fault::Kill(DiskState::Kept), Duration::from_secs(4))
                .await;
            let drains = client.get_status().await?.drains;
            ensure!(!drains[0].is_complete && drains[0].shard_count > 0, "{drains:?}");
            let is_complete = |status: &Status| status.drains[0].is_complete;
            for shard in
                scenario.wait_for_status("the drain is complete", is_complete).await?.shards
            {
                let urls = shard.warm_replica_urls;
                ensure!(urls.len() == 2 && !urls.contains(first), "{urls:?}");
            }
            client.drain_node(create_request(second)).await?;
            scenario.wait_for_problem("is blocked: only 1 other nodes").await?;
            client.undrain_node(create_request(first)).await?;
            scenario.wait_until_healthy().await
        },
    );
}

fn use_single_replicas(settings: &mut Settings) {
    (settings.sequencer.shard_count, settings.sequencer.replica_count) = (2, 1);
    (settings.tenant_count, settings.cache_capacity_bytes) = (10, 64 << 20);
}

/// Stops a node whose replacement cannot load. Fails unless it serves beyond `run_step`, and exits later.
async fn require_service_during(
    scenario: &Scenario,
    run_step: impl AsyncFnOnce(&Arc<Server>) -> Result<()>,
) -> Result<()> {
    scenario.sleep_ms(8000).await;
    let (client, nodes) = (&scenario.workload.clients[0], scenario.cluster.get_nodes());
    let shards = client.get_status().await?.shards;
    let shard = shards.iter().max_by_key(|shard| shard.stored_size_bytes).context("no shard")?;
    let [url] = &shard.warm_replica_urls[..] else { bail!("{shard:?}") };
    let index = nodes.iter().position(|node| url.contains(&node.name)).context("no replica")?;
    let (node, replacement) = (&nodes[index], &nodes[1 - index]);
    let delay = Effect::DelayResponse(Duration::from_secs(20));
    scenario.affect_requests(Some(replacement), (Method::Get, "index/"), delay, 15_000);
    let check_replica = async {
        scenario.sleep_ms(1000).await;
        run_step(node).await?;
        scenario.sleep_ms(7000).await;
        let shards = client.get_status().await?.shards;
        let shard = shards.iter().find(|it| it.shard_id == shard.shard_id).context("no shard")?;
        ensure!(shard.warm_replica_urls == [url.clone()], "{url} does not serve {shard:?}");
        Ok(())
    };
    let exit =
        scenario.cluster.world.run_with_timeout(Duration::from_secs(60), node.stop_process());
    let (exit, outcome) = futures::join!(exit, check_replica);
    exit.context("the node does not exit")?;
    scenario.cluster.start_server(node, DiskState::Kept);
    outcome
}

#[test]
fn stopping_node_keeps_the_last_warm_replica_during_a_handoff() {
    run_scenario(use_single_replicas, |scenario| async move {
        require_service_during(&scenario, async |_| {
            let (active, standby) = scenario.get_sequencers().await?;
            // The successor stops waiting for the seal, and is active only after the old connection closes.
            let delay = Effect::DelayResponse(Duration::from_millis(400));
            scenario.affect_requests(Some(&active), (Method::Create, ""), delay, 2000);
            for method in [Method::Get, Method::Head, Method::List] {
                scenario.affect_requests(Some(&standby), (method, ""), delay, 2000);
            }
            scenario.inject_fault(&active, Fault::Shutdown, Duration::from_secs(3)).await;
            Ok(())
        })
        .await
    });
}

#[test]
fn stopping_node_keeps_the_last_warm_replica_after_a_pause() {
    for sequencer_count in [1, 2] {
        let configure = |settings: &mut Settings| {
            use_single_replicas(settings);
            settings.sequencer_count = sequencer_count;
        };
        run_scenario(configure, |scenario| async move {
            require_service_during(&scenario, async |node| {
                scenario.inject_fault(node, Fault::Pause, Duration::from_millis(2500)).await;
                Ok(())
            })
            .await
        });
    }
}

/// A pause extends the time for which a released node runs, so that it meets the next sequencer.
#[test]
fn node_that_a_predecessor_has_released_is_no_warm_replica() {
    let configure = |settings: &mut Settings| {
        use_single_replicas(settings);
        (settings.node_count, settings.sequencer.replica_count) = (3, 2);
    };
    for released_index in [0, 1] {
        run_scenario(configure, move |scenario| async move {
            scenario.sleep_ms(8000).await;
            let (client, world) = (&scenario.workload.clients[0], &scenario.cluster.world);
            let shards = client.get_status().await?.shards;
            let shard = shards.iter().max_by_key(|it| it.stored_size_bytes).context("no shard")?;
            let urls = [released_index, 1 - released_index].map(|it| &shard.warm_replica_urls[it]);
            let nodes = scenario.cluster.get_nodes();
            let [released, last] =
                urls.map(|url| nodes.iter().find(|node| url.contains(&node.name)).unwrap());
            let other = nodes.iter().find(|it| ![&released.name, &last.name].contains(&&it.name));
            let delay = Effect::DelayResponse(Duration::from_secs(20));
            scenario.affect_requests(
                other.map(Arc::as_ref),
                (Method::Get, "index/"),
                delay,
                15_000,
            );
            let get_warm_urls = async || {
                let shards = client.get_status().await?.shards.into_iter();
                let mut shards = shards.filter(|it| it.shard_id == shard.shard_id);
                anyhow::Ok(shards.next().context("no shard")?.warm_replica_urls)
            };
            let check_replica = async {
                while get_warm_urls().await?.contains(urls[0]) {
                    scenario.sleep_ms(10).await;
                }
                world.pause_process(released.get_process(), Duration::from_secs(3));
                client.request_handoff().await?;
                ensure!(
                    world
                        .run_with_timeout(Duration::from_secs(7), last.stop_process())
                        .await
                        .is_none(),
                    "{} has exited with the last warm replica",
                    last.name
                );
                let actual = get_warm_urls().await?;
                ensure!(actual == [urls[1].clone()], "the warm replicas are {actual:?}");
                Ok(())
            };
            let ((), outcome) = futures::join!(released.stop_process(), check_replica);
            scenario.cluster.start_server(released, DiskState::Kept);
            last.stop_process().await;
            scenario.cluster.start_server(last, DiskState::Kept);
            outcome
        });
    }
}
