//! History is either exact or refused, and only age destroys it.

use std::time::Duration;

use anyhow::ensure;
use logkv_client::ErrorCode;
use logkv_simulator::cluster::DiskState;
use logkv_simulator::faults::{Direction, Fault, Peers};
use logkv_simulator::workload::Snapshot;
use logkv_simulator::world::Method;

use crate::support::{run_scenario, use_short_retention};

const DAY_MS: i64 = 24 * 3_600_000;

#[test]
fn wall_clock_jumps_destroy_no_history() {
    run_scenario(
        |_| {},
        |scenario| async move {
            let (workload, duration) = (&scenario.workload, Duration::from_secs(6));
            for offset_ms in [100 * DAY_MS, -100 * DAY_MS] {
                let servers = scenario.cluster.servers.iter();
                let jumps = servers.map(|server| {
                    scenario.inject_fault(server, Fault::WallClockJump(offset_ms), duration)
                });
                let (_, handoff) = futures::join!(futures::future::join_all(jumps), async {
                    scenario.sleep_ms(2500).await;
                    workload.clients[0].request_handoff().await
                });
                handoff?;
            }
            workload
                .get_value(&workload.clients[0], &workload.tenants[0], "c/0", Snapshot::Txid(0))
                .await?;
            Ok(())
        },
    );
}

#[test]
fn key_that_was_written_before_the_floor_outlives_its_segment() {
    let summary = run_scenario(use_short_retention, |scenario| async move {
        let (workload, txid) = (&scenario.workload, scenario.put_value(0, "c/old").await?);
        scenario.sleep_ms(25_000).await;
        scenario.restart_servers(DiskState::Empty, Duration::ZERO).await;
        let read = |snapshot| {
            workload.get_value(&workload.clients[0], &workload.tenants[0], "c/old", snapshot)
        };
        ensure!(read(Snapshot::Latest).await?.txid == txid);
        let outcome = read(Snapshot::Txid(txid)).await.map_err(|error| error.get_code());
        ensure!(outcome == Err(ErrorCode::HistoryExpired), "the outcome is {outcome:?}");
        Ok(())
    });
    assert!(summary.get_count("deleted segments") > 0);
}

#[test]
fn head_and_floor_survive_restart_during_deletion() {
    run_scenario(use_short_retention, |scenario| async move {
        scenario.workload.stop_requests().await;
        scenario.wait_for_timers().await?;
        let txid = scenario.put_value(0, "c/last").await?;
        scenario
            .wait_for_status("the floor is at the head", |status| {
                status.retention_floor_txid == txid
            })
            .await?;
        scenario.wait_for_request(Method::Delete, "").await?;
        scenario.restart_servers(DiskState::Empty, Duration::from_secs(1)).await;
        ensure!(scenario.put_value(0, "c/last").await? > txid);
        ensure!(scenario.workload.clients[0].get_status().await?.retention_floor_txid >= txid);
        Ok(())
    });
}

#[test]
fn node_that_lags_beyond_retention_reloads_its_shards() {
    run_scenario(use_short_retention, |scenario| async move {
        let node = &scenario.cluster.get_nodes()[0];
        for fault in [Fault::Pause, Fault::Partition(Peers::Bucket, Direction::Both)] {
            scenario.inject_fault(node, fault, Duration::from_secs(25)).await;
            scenario.wait_until_serving().await?;
        }
        Ok(())
    });
}
