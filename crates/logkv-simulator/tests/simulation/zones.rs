//! Replicas are in different zones, and the status says when they are not warm.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::Result;
use logkv_client::v1::{GetRequest, Status};
use logkv_simulator::Settings;
use logkv_simulator::cluster::DiskState;
use logkv_simulator::faults::{Direction, Fault, Peers};
use logkv_simulator::world::{Effect, Method};

use crate::support::{Scenario, run_scenario};

fn use_zones(settings: &mut Settings, zone_count: usize) {
    (settings.zone_count, settings.node_count) = (zone_count, 2 * zone_count);
    (settings.sequencer.shard_count, settings.tenant_count) = (6, 10);
    settings.cache_capacity_bytes = 64 << 20;
}

/// Returns whether each shard has exactly two warm replicas, in two zones.
fn is_zone_redundant(status: &Status) -> bool {
    status.shards.iter().all(|shard| {
        let nodes = status.nodes.iter().filter(|node| shard.warm_replica_urls.contains(&node.url));
        let zones: BTreeSet<_> = nodes.map(|node| &node.zone).collect();
        shard.warm_replica_urls.len() == 2 && zones.len() == 2
    })
}

async fn wait_for_redundancy(scenario: &Scenario) -> Result<()> {
    let is_expected = |status: &Status| {
        status.nodes.len() == scenario.cluster.settings.node_count
            && scenario.is_healthy(status)
            && status.shards.iter().any(|shard| shard.stored_size_bytes > 0)
            && is_zone_redundant(status)
    };
    scenario.wait_for_status("each shard is warm in two zones", is_expected).await.map(drop)
}

#[test]
fn loss_of_the_zone_with_the_active_sequencer_fails_no_get() {
    run_scenario(
        |settings| use_zones(settings, 3),
        |scenario| async move {
            let (workload, duration) = (&scenario.workload, Duration::from_secs(8));
            for fault in
                [Fault::Kill(DiskState::Empty), Fault::Partition(Peers::All, Direction::Both)]
            {
                wait_for_redundancy(&scenario).await?;
                let (active, _) = scenario.get_sequencers().await?;
                let read_tenants = async {
                    for tenant in workload.tenants.iter().cycle().take(100) {
                        scenario.sleep_ms(100).await;
                        let (tenant, key) = (tenant.to_string(), "a/0".into());
                        workload.clients[0]
                            .get(GetRequest { tenant, key, ..<_>::default() })
                            .await?;
                    }
                    anyhow::Ok(())
                };
                futures::join!(
                    scenario.inject_zone_fault(&active.zone, fault, duration),
                    read_tenants
                )
                .1?;
            }
            wait_for_redundancy(&scenario).await
        },
    );
}

#[test]
fn status_has_a_problem_while_the_replicas_of_a_lost_or_returned_zone_load() {
    run_scenario(
        |settings| use_zones(settings, 2),
        |scenario| async move {
            wait_for_redundancy(&scenario).await?;
            let delay_downloads = |duration_ms| {
                let delay = Effect::DelayResponse(Duration::from_secs(1));
                scenario.affect_requests(None, (Method::Get, "index/"), delay, duration_ms);
            };
            let fault = Fault::Kill(DiskState::Empty);
            let outage = scenario.inject_zone_fault("zone-1", fault, Duration::from_secs(20));
            let wait_for_replacement = async {
                scenario.wait_for_problem("under_replicated").await?;
                let is_replaced = |status: &Status| {
                    status.nodes.len() == 2 && !status.problems.concat().contains("warm")
                };
                scenario.wait_for_status("the other zone has all replicas", is_replaced).await
            };
            futures::join!(outage, wait_for_replacement).1?;
            delay_downloads(4000);
            scenario.wait_for_problem("shards share a zone").await?;
            wait_for_redundancy(&scenario).await
        },
    );
}

#[test]
fn status_has_a_problem_while_all_sequencers_share_a_zone() {
    run_scenario(
        |settings| (settings.zone_count, settings.sequencer_count) = (2, 3),
        |scenario| async move {
            let (server, fault) = (&scenario.cluster.get_sequencers()[1], Fault::Shutdown);
            let outage = scenario.inject_fault(server, fault, Duration::from_secs(5));
            let problem = scenario.wait_for_problem("all sequencers share the zone zone-0");
            futures::join!(outage, problem).1?;
            scenario.wait_until_healthy().await
        },
    );
}
