//! A tenant's deletion and retention hold on every node, across handoffs, repeats and splits.

mod stale_views;

use std::time::Duration;

use anyhow::{Result, ensure};
use logkv_client::{Client, ErrorCode};
use logkv_simulator::cluster::DiskState;
use logkv_simulator::faults::{Direction, Fault, Peers};
use logkv_simulator::workload::Snapshot;

use crate::support::{Scenario, run_scenario, use_short_retention};

/// Fails unless the first tenant's history at `txid` is refused as expired.
async fn require_expiry(scenario: &Scenario, client: &Client, txid: u64) -> Result<()> {
    let workload = &scenario.workload;
    let outcome =
        workload.get_value(client, &workload.tenants[0], "d/0", Snapshot::Txid(txid)).await;
    let code = outcome.as_ref().err().map(|error| error.get_code());
    ensure!(code == Some(ErrorCode::HistoryExpired), "the answer at {txid} is {outcome:?}");
    Ok(())
}

#[test]
fn deletion_during_a_takeover_is_applied_once_and_ends_every_watch() {
    let summary = run_scenario(
        |settings| {
            use_short_retention(settings);
            (settings.sequencer.split_size_bytes, settings.tenant_count) = (300, 4);
            (settings.watch_count, settings.requests_per_s) = (12, 100);
        },
        |scenario| async move {
            let workload = &scenario.workload;
            for delay_ms in [0, 4, 8, 12, 16, 24] {
                let (active, _) = scenario.get_sequencers().await?;
                let kill = async {
                    scenario.sleep_ms(delay_ms).await;
                    let fault = Fault::Kill(DiskState::Kept);
                    scenario.inject_fault(&active, fault, Duration::from_secs(2)).await
                };
                let deletion =
                    workload.delete_tenant(&workload.clients[0], &workload.tenants[0], Some(3000));
                futures::join!(deletion, kill).0?;
            }
            Ok(())
        },
    );
    assert_eq!(summary.get_count("deduplicated tenant deletions"), 24);
    assert!(summary.get_count("splits") > 0, "{summary:?}");
}

#[test]
fn node_without_a_sequencer_learns_of_a_deletion_from_the_bucket() {
    run_scenario(
        |_| {},
        |scenario| async move {
            let (workload, cluster) = (&scenario.workload, &scenario.cluster);
            let (tenant, clients) = (&workload.tenants[0], &workload.clients);
            let old_txid = scenario.put_value(1, "d/0").await?;
            workload.get_value(&clients[1], tenant, "d/0", Snapshot::Txid(old_txid)).await?;
            let (host, duration) = (cluster.get_nodes()[0].host, Duration::from_secs(40));
            scenario.block_links(host, Peers::Servers, Direction::Both, duration);
            let txid = workload.delete_tenant(&clients[2], tenant, None).await?;
            require_expiry(&scenario, &clients[2], old_txid).await?;
            workload.stop_requests().await;
            scenario.sleep_ms(20_000).await;
            require_expiry(&scenario, &clients[1], old_txid).await?;
            let response =
                workload.get_value(&clients[1], tenant, "d/0", Snapshot::Txid(txid)).await?;
            ensure!(response.value.is_none(), "the deleted key has {response:?}");
            Ok(())
        },
    );
}

#[test]
fn floor_follows_the_tenant_retention_and_outlasts_it_and_a_restart() {
    run_scenario(
        |_| {},
        |scenario| async move {
            let workload = &scenario.workload;
            let (tenant, client) = (&workload.tenants[0], &workload.clients[0]);
            workload.set_tenant_retention(client, tenant, Some(8000)).await?;
            let txid = scenario.put_value(0, "d/0").await?;
            scenario.put_value(0, "d/0").await?;
            scenario.sleep_ms(7000).await;
            workload.get_value(client, tenant, "d/0", Snapshot::Txid(txid)).await?;
            scenario.sleep_ms(5000).await;
            workload.set_tenant_retention(client, tenant, None).await?;
            scenario.restart_servers(DiskState::Empty, Duration::ZERO).await;
            scenario.wait_until_serving().await?;
            for client in &workload.clients {
                require_expiry(&scenario, client, txid).await?;
            }
            Ok(())
        },
    );
}
