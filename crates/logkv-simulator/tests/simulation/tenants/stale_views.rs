//! Nodes that have lost the sequencer, whose view of the floor and the deletions may be out of date.

use std::time::Duration;

use anyhow::{Context, ensure};
use logkv_client::ErrorCode;
use logkv_simulator::faults::{Direction, Fault, Peers};
use logkv_simulator::workload::Snapshot;

use super::require_expiry;
use crate::support::{run_scenario, use_short_retention};

const PARTITION_DURATION: Duration = Duration::from_secs(45);

#[test]
fn node_without_a_sequencer_learns_the_store_floor_from_the_bucket() {
    run_scenario(use_short_retention, |scenario| async move {
        let workload = &scenario.workload;
        let txid = scenario.put_value(1, "d/0").await?;
        workload
            .get_value(&workload.clients[1], &workload.tenants[0], "d/0", Snapshot::Txid(txid))
            .await?;
        workload.stop_requests().await;
        let host = scenario.cluster.get_nodes()[0].host;
        scenario.block_links(host, Peers::Servers, Direction::Both, PARTITION_DURATION);
        scenario.put_value(2, "d/0").await?;
        scenario.sleep_ms(28_000).await;
        require_expiry(&scenario, &workload.clients[1], txid).await
    });
}

#[test]
fn isolated_node_refuses_the_admin_a_deleted_tenant() {
    run_scenario(
        |settings| settings.cache_capacity_bytes = 64 << 20,
        |scenario| async move {
            let workload = &scenario.workload;
            let (tenant, clients) = (&workload.tenants[0], &workload.clients);
            let txid = scenario.put_value(1, "d/0").await?;
            let get_value = || workload.get_value(&clients[1], tenant, "d/0", Snapshot::Txid(txid));
            get_value().await?;
            workload.stop_requests().await;
            for peers in [Peers::Servers, Peers::Bucket] {
                let host = scenario.cluster.get_nodes()[0].host;
                scenario.block_links(host, peers, Direction::Both, PARTITION_DURATION);
            }
            workload.delete_tenant(&clients[2], tenant, None).await?;
            scenario.sleep_ms(20_000).await;
            let outcome = get_value().await;
            let code = outcome.as_ref().err().map(|error| error.get_code());
            ensure!(code == Some(ErrorCode::Unavailable), "the answer is {outcome:?}");
            Ok(())
        },
    );
}

#[test]
fn deposed_sequencer_does_not_undo_a_deletion_that_the_node_has_read() {
    run_scenario(
        |_| {},
        |scenario| async move {
            let (workload, cluster) = (&scenario.workload, &scenario.cluster);
            let (tenant, clients) = (&workload.tenants[0], &workload.clients);
            let old_txid = scenario.put_value(1, "d/0").await?;
            workload.stop_requests().await;
            let (active, standby) = scenario.get_sequencers().await?;
            let peers = Peers::Hosts(vec![standby.host, cluster.get_nodes()[1].host]);
            scenario.block_links(
                cluster.get_nodes()[0].host,
                peers,
                Direction::Both,
                PARTITION_DURATION,
            );
            // Its clock stands still and its probes are not answered, so it resumes as if it were active.
            scenario.block_links(active.host, Peers::Bucket, Direction::Both, PARTITION_DURATION);
            let pause = scenario.inject_fault(&active, Fault::Suspend, Duration::from_secs(25));
            let deletion = async {
                let txid = workload.delete_tenant(&clients[2], tenant, None).await?;
                workload.get_value(&clients[1], tenant, "d/0", Snapshot::Txid(txid)).await?;
                require_expiry(&scenario, &clients[1], old_txid).await
            };
            futures::join!(pause, deletion).1?;
            for _ in 0..50 {
                scenario.sleep_ms(50).await;
                require_expiry(&scenario, &clients[1], old_txid).await?;
            }
            Ok(())
        },
    );
}

#[test]
fn isolated_node_names_no_expired_txid_in_the_error_of_a_gap() {
    run_scenario(use_short_retention, |scenario| async move {
        let workload = &scenario.workload;
        workload.stop_requests().await;
        let snapshot = Snapshot::Txid(scenario.put_value(1, "d/0").await? + 1000);
        workload.clients[0].request_handoff().await?;
        scenario.put_value(1, "d/0").await?;
        let get_error = async || {
            let get =
                workload.get_value(&workload.clients[1], &workload.tenants[0], "d/0", snapshot);
            get.await.err().context("a skipped txid is readable")
        };
        ensure!(get_error().await?.previous_txid.is_some(), "the gap has expired too early");
        for peers in [Peers::Servers, Peers::Bucket] {
            let host = scenario.cluster.get_nodes()[0].host;
            scenario.block_links(host, peers, Direction::Both, PARTITION_DURATION);
        }
        scenario.put_value(2, "d/0").await?;
        scenario.sleep_ms(28_000).await;
        let error = get_error().await?;
        ensure!(error.get_code() == ErrorCode::Unavailable, "the error is {error:?}");
        Ok(())
    });
}
