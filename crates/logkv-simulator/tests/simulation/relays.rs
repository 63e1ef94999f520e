//! A relay's fault costs its members less than a second, and is not their failure.

use std::collections::BTreeSet;
use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use logkv_client::v1::{self, request::Operation};
use logkv_index::IndexConfig;
use logkv_simulator::Settings;
use logkv_simulator::cluster::{DiskState, Server};
use logkv_simulator::faults::{Direction, Fault, Peers};

use crate::support::{Scenario, run_scenario};

const NODE_COUNT: usize = 6;
const FAULT_DURATION: Duration = Duration::from_secs(4);

/// Every node holds the one shard, so that its requests need only the sequencer.
fn use_two_relays(settings: &mut Settings) {
    (settings.node_count, settings.relay_group_size) = (NODE_COUNT, NonZeroUsize::new(3).unwrap());
    (settings.sequencer.shard_count, settings.sequencer.replica_count) = (1, NODE_COUNT);
    settings.index = IndexConfig { memory_size_bytes: 1 << 20, ..IndexConfig::default() };
}

async fn wait_until_relayed(scenario: &Scenario) -> Result<v1::Status> {
    let is_relayed = |status: &v1::Status| {
        status.nodes.len() == NODE_COUNT
            && status.nodes.iter().all(|node| !node.relay_url.is_empty() && node.state == "warm")
    };
    scenario.wait_for_status("every node has a relay", is_relayed).await
}

/// Returns the relay with the most members, and the other nodes.
async fn find_relay(scenario: &Scenario) -> Result<(Arc<Server>, Vec<Arc<Server>>)> {
    let nodes = wait_until_relayed(scenario).await?.nodes;
    let mut others = scenario.cluster.get_nodes().to_vec();
    others.sort_by_key(|node| nodes.iter().filter(|it| it.relay_url == node.get_url()).count());
    Ok((others.pop().context("there is no node")?, others))
}

/// Sends a put and then a latest get to `node` until `end`, and fails if either takes over `timeout`.
async fn require_service(
    scenario: &Scenario,
    node: &Arc<Server>,
    end: Duration,
    timeout: Duration,
) -> Result<()> {
    let (world, tenant) = (&scenario.cluster.world, &scenario.workload.tenants[0]);
    let client = scenario.cluster.create_client(Some(node))?;
    let describe_timeout = |kind| format!("a {kind} on {} took over {timeout:?}", node.name);
    while world.get_time() < end {
        let put =
            world.run_with_timeout(timeout, scenario.workload.put_value(&client, tenant, "a/0"));
        put.await.with_context(|| describe_timeout("put"))??;
        let get = v1::GetRequest { tenant: tenant.clone(), key: "a/0".into(), as_of: None };
        let get = world.run_with_timeout(timeout, client.execute(Operation::Get(get)));
        get.await.with_context(|| describe_timeout("get"))??;
        scenario.sleep_ms(100).await;
    }
    Ok(())
}

/// Applies the fault that `create_fault` returns for the active sequencer and the other nodes to a relay.
fn run_relay_fault(create_fault: fn(&Server, &[Arc<Server>]) -> Fault) {
    run_scenario(use_two_relays, move |scenario| async move {
        let (relay, others) = find_relay(&scenario).await?;
        let (active, epoch) = (scenario.get_sequencers().await?.0, scenario.get_epoch().await?);
        let end = scenario.cluster.world.get_time() + FAULT_DURATION;
        let timeout = Duration::from_secs(1);
        let requests = Vec::from_iter(
            others.iter().map(|node| require_service(&scenario, node, end, timeout)),
        );
        let check_status = async {
            scenario.sleep_ms(3000).await;
            let status = scenario.cluster.create_client(Some(&others[0]))?.get_status().await?;
            let members = status.nodes.iter().filter(|node| node.url != relay.get_url());
            let relay_urls = Vec::from_iter(members.map(|node| &node.relay_url));
            ensure!(
                relay_urls.len() == others.len()
                    && relay_urls.iter().all(|url| !url.is_empty() && **url != relay.get_url()),
                "the relays are {relay_urls:?} during the fault of {}",
                relay.name
            );
            let losses = &status.node_losses;
            ensure!(
                losses.iter().all(|loss| loss.url == relay.get_url()),
                "{losses:?} has a member"
            );
            Ok(())
        };
        let fault = scenario.inject_fault(&relay, create_fault(&active, &others), FAULT_DURATION);
        let ((), requests, status) = futures::join!(fault, try_join_all(requests), check_status);
        requests.and(status)?;
        ensure!(scenario.get_epoch().await? == epoch, "epoch {epoch} has ended");
        wait_until_relayed(&scenario).await.map(drop)
    });
}

#[test]
fn members_leave_a_killed_relay() {
    run_relay_fault(|_, _| Fault::Kill(DiskState::Kept));
}

#[test]
fn members_leave_a_paused_relay() {
    run_relay_fault(|_, _| Fault::Pause);
}

#[test]
fn members_leave_a_relay_that_cannot_reach_the_sequencer() {
    run_relay_fault(|active, _| {
        Fault::Partition(Peers::Hosts(vec![active.host]), Direction::Outgoing)
    });
}

#[test]
fn members_leave_a_relay_that_the_sequencer_cannot_reach() {
    run_relay_fault(|active, _| {
        Fault::Partition(Peers::Hosts(vec![active.host]), Direction::Incoming)
    });
}

#[test]
fn members_leave_a_relay_that_cannot_reach_them() {
    run_relay_fault(|_, others| {
        let hosts = others.iter().map(|node| node.host).collect();
        Fault::Partition(Peers::Hosts(hosts), Direction::Outgoing)
    });
}

#[test]
fn members_leave_a_relay_whose_packets_are_late() {
    run_scenario(use_two_relays, |scenario| async move {
        let (relay, others) = find_relay(&scenario).await?;
        let active = scenario.get_sequencers().await?.0;
        // For a second, each packet of the relay to the sequencer is held for 90 to 100 ms.
        for _ in 0..100 {
            let peers = Peers::Hosts(vec![active.host]);
            scenario.block_links(
                relay.host,
                peers,
                Direction::Outgoing,
                Duration::from_millis(100),
            );
            scenario.sleep_ms(10).await;
        }
        let nodes = scenario.cluster.create_client(Some(&others[0]))?.get_status().await?.nodes;
        let relay_urls = BTreeSet::from_iter(nodes.iter().map(|node| &node.relay_url));
        ensure!(!relay_urls.contains(&relay.get_url()), "{} still has members", relay.name);
        Ok(())
    });
}

#[test]
fn nodes_use_relays_again_after_a_handoff_and_after_a_takeover() {
    run_scenario(use_two_relays, |scenario| async move {
        for fault in [Fault::Shutdown, Fault::Pause, Fault::Kill(DiskState::Kept)] {
            wait_until_relayed(&scenario).await?;
            let has_standby = |status: &v1::Status| status.standby_addresses.len() == 1;
            scenario.wait_for_status("there is a standby", has_standby).await?;
            scenario.sleep_ms(10_000).await;
            let end = scenario.cluster.world.get_time() + FAULT_DURATION;
            let is_planned = matches!(fault, Fault::Shutdown);
            let timeout = Duration::from_millis(if is_planned { 700 } else { 2000 });
            let nodes = scenario.cluster.get_nodes().iter();
            let requests =
                Vec::from_iter(nodes.map(|node| require_service(&scenario, node, end, timeout)));
            let active = scenario.get_sequencers().await?.0;
            let fault = scenario.inject_fault(&active, fault, FAULT_DURATION);
            let outcome = async { futures::join!(fault, try_join_all(requests)).1 };
            scenario.require_takeover_during(outcome).await??;
        }
        wait_until_relayed(&scenario).await.map(drop)
    });
}
