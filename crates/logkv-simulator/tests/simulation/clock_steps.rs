//! No step of the wall clocks destroys history, and none goes unreported.

use std::time::Duration;

use anyhow::{Result, ensure};
use logkv_protocol::{RequestId, Timestamp, v1};
use logkv_simulator::cluster::DiskState;
use logkv_simulator::faults::WallClocks;
use logkv_simulator::workload::Snapshot;
use logkv_simulator::world::EXACT_RATE_PPM;
use logkv_simulator::{Settings, run_takeover_seed};

use crate::support::{Scenario, run_scenario, run_scenario_from_start, use_short_retention};

const STEP_MS: i64 = 100 * 24 * 3_600_000;

/// Fails unless a new write's commit time is within 3 s of the true time.
async fn require_true_commit_time(scenario: &Scenario) -> Result<()> {
    let (world, tolerance) = (&scenario.cluster.world, Duration::from_secs(3));
    let start_time = Timestamp::from(world.get_wall_time());
    let txid = scenario.put_value(0, "c/time").await?;
    let expected = start_time - tolerance..Timestamp::from(world.get_wall_time()) + tolerance;
    let time = scenario.find_commit_time(txid)?;
    ensure!(expected.contains(&time), "the commit time is {time}; expected about {start_time}");
    Ok(())
}

async fn require_all_history(scenario: &Scenario) -> Result<()> {
    let workload = &scenario.workload;
    workload
        .get_value(&workload.clients[0], &workload.tenants[0], "c/0", Snapshot::Txid(0))
        .await?;
    Ok(())
}

async fn reboot_servers(scenario: &Scenario) {
    let cluster = &scenario.cluster;
    cluster.servers.iter().for_each(|server| cluster.world.replace_boot_id(server.host));
    scenario.restart_servers(DiskState::Kept, Duration::ZERO).await;
}

#[test]
fn short_step_changes_no_commit_time_across_handoffs_and_restarts() {
    run_scenario(
        |settings| settings.requests_per_s = 5,
        |scenario| async move {
            for clocks in [WallClocks::All, WallClocks::Bucket, WallClocks::Servers] {
                for offset_ms in [STEP_MS, -STEP_MS] {
                    scenario.set_clock_offsets(clocks, offset_ms);
                    scenario.wait_for_problem("clock").await?;
                    require_true_commit_time(&scenario).await?;
                    scenario.workload.clients[0].request_handoff().await?;
                    require_true_commit_time(&scenario).await?;
                    scenario.restart_servers(DiskState::Kept, Duration::from_secs(5)).await;
                    scenario.wait_for_problem("clock").await?;
                    require_true_commit_time(&scenario).await?;
                    scenario.set_clock_offsets(clocks, 0);
                    scenario.wait_until_healthy().await?;
                }
            }
            require_all_history(&scenario).await
        },
    );
}

/// After a reboot of every host, a forward step is indistinguishable from a downtime.
#[test]
fn reboots_during_and_after_a_step_destroy_no_history() {
    run_scenario(
        |settings| settings.requests_per_s = 5,
        |scenario| async move {
            for offset_ms in [-STEP_MS, 0, STEP_MS, STEP_MS, 0] {
                scenario.set_clock_offsets(WallClocks::All, offset_ms);
                reboot_servers(&scenario).await;
                scenario.wait_until_serving().await?;
                scenario.sleep_ms(6000).await;
                require_all_history(&scenario).await?;
            }
            scenario.wait_for_problem("history expires up to").await?;
            scenario.wait_for_problem("ahead of the bucket's clock").await
        },
    );
}

#[test]
fn history_expires_on_time_while_commit_times_are_ahead() {
    run_scenario(use_short_retention, |scenario| async move {
        // It persists for long enough to be followed.
        scenario.set_clock_offsets(WallClocks::Bucket, 120_000);
        scenario.wait_for_problem("the sequencer's wall clock").await?;
        scenario.set_clock_offsets(WallClocks::Bucket, 0);
        scenario.wait_for_problem("ahead of the bucket's clock").await?;
        let txid = scenario.put_value(0, "c/time").await?;
        scenario.sleep_ms(10_000).await;
        let floor_txid = scenario.workload.clients[0].get_status().await?.retention_floor_txid;
        ensure!(floor_txid >= txid, "the floor is {floor_txid}; expected at least {txid}");
        Ok(())
    });
}

#[test]
fn moves_pauses_and_idle_periods_misdate_no_commit() {
    for seed in 0..12 {
        run_takeover_seed(seed).unwrap_or_else(|error| panic!("{error:#}"));
    }
}

#[test]
fn drift_during_consecutive_pauses_is_corrected_afterwards() {
    let configure = |settings: &mut Settings| {
        (settings.sequencer_count, settings.watch_count, settings.shares_host) = (1, 0, false);
    };
    run_scenario(configure, |scenario| async move {
        let (world, pause) = (&scenario.cluster.world, Duration::from_secs(20));
        let sequencer = &scenario.cluster.get_sequencers()[0];
        scenario.workload.stop_requests().await;
        world.replace_clock_rate(sequencer.host, EXACT_RATE_PPM / 100 * 102);
        for (is_paused, max_lead_ms) in [(true, 500), (true, 900), (false, 100)] {
            if is_paused {
                world.pause_process(sequencer.get_process(), pause);
            }
            world.sleep(pause).await;
            let time = scenario.find_commit_time(scenario.put_value(0, "c/time").await?)?;
            let lead = time - Timestamp::from(world.get_wall_time());
            ensure!(lead.as_millis() <= max_lead_ms, "the commit time leads by {lead:?}");
        }
        Ok(())
    });
}

#[test]
fn move_of_an_idle_store_extends_a_time_to_live_by_seconds() {
    let configure =
        |settings: &mut Settings| (settings.watch_count, settings.tenant_count) = (0, 1);
    run_scenario(configure, |scenario| async move {
        let (workload, world) = (&scenario.workload, &scenario.cluster.world);
        workload.stop_requests().await;
        let (start_time, put) = (world.get_time(), workload.create_put("c/session", 1));
        scenario.send_write(Vec::new(), put.with_ttl(Duration::from_secs(100))).await?;
        scenario.sleep_ms(90_000).await;
        reboot_servers(&scenario).await;
        scenario.wait_for_timers().await?;
        let lifetime = world.get_time() - start_time;
        ensure!(lifetime < Duration::from_secs(125), "the key expired after {lifetime:?}");
        Ok(())
    });
}

#[test]
fn segment_with_a_request_id_from_beyond_a_held_step_is_deleted_once_the_step_is_followed() {
    let configure = |settings: &mut Settings| {
        use_short_retention(settings);
        (settings.waits_for_expiry, settings.requests_per_s) = (true, 5);
    };
    let summary = run_scenario_from_start(configure, |scenario| async move {
        scenario.set_clock_offsets(WallClocks::Bucket, -3_600_000);
        scenario.wait_until_serving().await?;
        scenario.set_clock_offsets(WallClocks::Bucket, 0);
        scenario.wait_for_problem("clock stepped forward").await?;
        let (client, tenant) = (&scenario.workload.clients[0], "leading".into());
        let request_id =
            RequestId::new(scenario.cluster.world.get_wall_time().into(), 1).to_bytes();
        let mutations = vec![v1::Mutation::put("key", "value")];
        client
            .transact(v1::TransactRequest { tenant, mutations, request_id, ..<_>::default() })
            .await?;
        Ok(())
    });
    assert!(summary.get_count("request IDs beyond a held step") > 0);
}
