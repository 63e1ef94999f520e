//! Latest reads through a sequencer that has been replaced and does not know it.

use std::time::Duration;

use anyhow::{Result, ensure};
use logkv_simulator::Settings;
use logkv_simulator::faults::{Direction, Fault, Peers};
use logkv_simulator::workload::Snapshot;

use crate::support::{Scenario, run_scenario};

/// A successor then serves before a node gives up on a silent sequencer.
fn use_fast_takeover(settings: &mut Settings) {
    settings.sequencer.lease = Duration::from_millis(300);
    settings.sequencer.takeover_timeout = Duration::from_millis(100);
}

/// The first node stays with the old sequencer, and the second writes through the successor. Each
/// acknowledgement is followed by a latest read on the first node.
async fn read_through_old_sequencer(
    scenario: Scenario,
    sequencer_fault: Option<Fault>,
    node_fault: Option<Fault>,
) -> Result<()> {
    let ((active, standby), nodes) =
        (scenario.get_sequencers().await?, scenario.cluster.get_nodes());
    let (workload, duration) = (&scenario.workload, Duration::from_secs(4));
    scenario.block_links(nodes[1].host, Peers::Hosts(vec![active.host]), Direction::Both, duration);
    scenario.sleep_ms(1000).await;
    scenario.block_links(active.host, Peers::Bucket, Direction::Both, duration);
    scenario.block_links(active.host, Peers::Hosts(vec![standby.host]), Direction::Both, duration);
    let inject_fault = async |server, fault: Option<Fault>, duration_ms| {
        if let Some(fault) = fault {
            scenario.inject_fault(server, fault, Duration::from_millis(duration_ms)).await;
        }
    };
    let write_and_read = async {
        let txid = scenario.put_value(2, "c/1").await?;
        let read =
            workload.get_value(&workload.clients[1], &workload.tenants[0], "c/1", Snapshot::Latest);
        ensure!(read.await?.txid == txid, "the read is stale");
        Ok(())
    };
    let (outcome, ..) = futures::join!(
        write_and_read,
        inject_fault(&active, sequencer_fault, 650),
        inject_fault(&nodes[0], node_fault, 650),
        scenario.sleep_ms(4000),
    );
    outcome
}

#[test]
fn successor_waits_for_the_lease_of_its_predecessor() {
    run_scenario(use_fast_takeover, |scenario| read_through_old_sequencer(scenario, None, None));
}

#[test]
fn frozen_clock_of_sequencer_causes_no_stale_read() {
    run_scenario(use_fast_takeover, |scenario| {
        read_through_old_sequencer(scenario, Some(Fault::Suspend), None)
    });
}

#[test]
fn frozen_clock_of_node_causes_no_stale_read() {
    run_scenario(use_fast_takeover, |scenario| {
        read_through_old_sequencer(scenario, None, Some(Fault::Suspend))
    });
}

#[test]
fn frozen_clock_that_sequencer_and_node_share_causes_no_stale_read() {
    let configure = |settings: &mut Settings| {
        use_fast_takeover(settings);
        settings.shares_host = true;
    };
    run_scenario(configure, |scenario| async move {
        if scenario.get_sequencers().await?.0.host != scenario.cluster.get_nodes()[0].host {
            scenario.workload.clients[0].request_handoff().await?;
            scenario.sleep_ms(4000).await;
        }
        read_through_old_sequencer(scenario, Some(Fault::Suspend), None).await
    });
}

#[test]
fn node_that_is_suspended_within_its_read_horizon_serves_no_stale_read() {
    run_scenario(
        |_| {},
        |scenario| async move {
            let (workload, node) = (&scenario.workload, &scenario.cluster.get_nodes()[0]);
            let active = scenario.get_sequencers().await?.0;
            let read = || {
                workload.get_value(
                    &workload.clients[1],
                    &workload.tenants[0],
                    "c/1",
                    Snapshot::Latest,
                )
            };
            for _ in 0..20 {
                read().await?;
            }
            // The node resumes before it can hear of the write.
            let peers = Peers::Hosts(vec![active.host]);
            scenario.block_links(node.host, peers, Direction::Both, Duration::from_millis(300));
            let write_and_read = async {
                let txid = scenario.put_value(2, "c/1").await?;
                ensure!(read().await?.txid == txid, "the read is stale");
                Ok(())
            };
            let suspension =
                scenario.inject_fault(node, Fault::Suspend, Duration::from_millis(150));
            futures::join!(suspension, write_and_read).1
        },
    );
}

/// The first node cannot follow the handoff, so it keeps its read horizon while the second node writes
/// through the successor. The history checker judges its reads.
#[test]
fn resignation_waits_for_the_last_read_horizon() {
    run_scenario(
        |settings| settings.sequencer.read_horizon = Some(Duration::from_millis(130)),
        |scenario| async move {
            let (workload, node) = (&scenario.workload, &scenario.cluster.get_nodes()[0]);
            // Other reads would make the successor's commits wait for its own horizon.
            workload.stop_requests().await;
            for _ in 0..3 {
                let ((active, standby), duration) =
                    (scenario.get_sequencers().await?, Duration::from_secs(2));
                scenario.block_links(
                    node.host,
                    Peers::Hosts(vec![standby.host]),
                    Direction::Both,
                    duration,
                );
                let write_and_read = async |index: u64| {
                    scenario.sleep_ms(10 * index).await;
                    let (client, tenant) = (&workload.clients[1], &workload.tenants[0]);
                    let (read, key) = (
                        workload.get_value(client, tenant, "c/1", Snapshot::Latest),
                        format!("timed/{index}"),
                    );
                    futures::try_join!(scenario.put_value(2, &key), read).map(drop)
                };
                let mut requests = Vec::new();
                (0..100).for_each(|index| requests.push(write_and_read(index)));
                let restart = async {
                    scenario.sleep_ms(300).await;
                    scenario.inject_fault(&active, Fault::Shutdown, duration).await;
                    scenario.sleep_ms(2000).await;
                };
                futures::join!(futures::future::try_join_all(requests), restart).0?;
            }
            Ok(())
        },
    );
}
