//! Restores of copies. The checks of every run compare the txids of its histories.

use std::ops::Range;
use std::time::Duration;

use anyhow::{Result, ensure};
use logkv_client::v1::Mutation;
use logkv_simulator::cluster::DiskState;
use logkv_simulator::faults::WallClocks;
use logkv_simulator::restores::{FIXTURE_NAMES, RestoreOptions, StoreCopy};
use logkv_simulator::workload::Snapshot;
use logkv_simulator::world::{Effect, Method};
use logkv_simulator::{Summary, run_restore_seed};

use crate::support::{Scenario, run_scenario, run_scenario_from_start};

/// Nothing but the log tells this from a restart.
const IN_PLACE: RestoreOptions = RestoreOptions {
    downtime: Duration::ZERO,
    preserves_times: true,
    reboots_hosts: false,
    disk_state: DiskState::Kept,
    sequencer_delay: Duration::ZERO,
};

fn assert_refusals(summary: &Summary) {
    for kind in ["reads", "watches", "cursors", "conditions"] {
        let name = format!("refused {kind} at lost txids");
        assert!(summary.get_count(&name) > 0, "no {name:?} in {summary:?}");
    }
}

/// Returns the restored history, once it has acknowledged a write.
async fn restore_and_write(
    lost: &Scenario,
    copy: &StoreCopy,
    options: RestoreOptions,
) -> Result<Scenario> {
    let restored = Scenario(lost.restore_copy(copy, options).await?);
    restored.put_value(0, "a/0").await?;
    Ok(restored)
}

fn run_seeds_and_check_coverage(seeds: Range<u64>) {
    let mut total = Summary::default();
    for seed in seeds {
        total.add_summary(&run_restore_seed(seed).unwrap_or_else(|error| panic!("{error:#}")));
    }
    assert_refusals(&total);
    assert!(total.get_count("backups") > 0, "{total:?}");
}

#[test]
fn restore_seeds_from_0_keep_every_guarantee() {
    run_seeds_and_check_coverage(0..20);
}

#[test]
fn restore_seeds_from_20_keep_every_guarantee() {
    run_seeds_and_check_coverage(20..40);
}

#[test]
fn restores_of_one_copy_without_downtime_share_no_txid() {
    assert_refusals(&run_scenario(
        |settings| settings.bucket_latency_ms = 0..=2,
        |mut scenario| async move {
            let copy = scenario.take_snapshot();
            scenario.sleep_ms(2000).await;
            for preserves_times in [true, true, true, false, false] {
                let options = RestoreOptions { preserves_times, ..IN_PLACE };
                scenario = restore_and_write(&scenario, &copy, options).await?;
            }
            scenario.sleep_ms(5000).await;
            Ok(())
        },
    ));
}

#[test]
fn write_that_waits_for_the_upgrade_of_an_earlier_format_gets_no_lost_txid() {
    for name in FIXTURE_NAMES {
        assert_refusals(&run_scenario_from_start(
            |settings| settings.fixture_name = Some(name),
            |scenario| async move {
                let copy = scenario.take_snapshot();
                scenario.sleep_ms(5000).await;
                let options =
                    RestoreOptions { sequencer_delay: Duration::from_secs(1), ..IN_PLACE };
                let restored = Scenario(scenario.restore_copy(&copy, options).await?);
                // The writes then reach the sequencer before the upgrade's segment is committed.
                let effect = Effect::DelayResponse(Duration::from_millis(400));
                restored.affect_requests(None, (Method::Create, "log/"), effect, 4000);
                restored.put_value(0, "a/0").await?;
                restored.sleep_ms(5000).await;
                Ok(())
            },
        ));
    }
}

#[test]
fn backup_that_holds_back_a_clock_step_starts_above_the_txids_of_its_original() {
    assert_refusals(&run_scenario(
        |_| {},
        |scenario| async move {
            let copy = scenario.take_backup().await?;
            scenario.set_clock_offsets(WallClocks::All, 200_000);
            // The commit clock follows the step after 7 s.
            scenario.sleep_ms(15_000).await;
            scenario.restart_servers(DiskState::Kept, Duration::ZERO).await;
            scenario.wait_until_serving().await?;
            let options = RestoreOptions { preserves_times: false, ..IN_PLACE };
            restore_and_write(&scenario, &copy, options).await?.sleep_ms(5000).await;
            Ok(())
        },
    ));
}

#[test]
fn expiry_that_is_due_at_the_restore_gets_no_lost_txid() {
    run_scenario(
        |_| {},
        |scenario| async move {
            let put = Mutation::put("c/session", "value").with_ttl(Duration::from_secs(2));
            scenario.send_write(Vec::new(), put).await?;
            let copy = scenario.take_snapshot();
            let lost_txid = scenario.put_value(0, "a/0").await?;
            scenario.set_clock_offsets(WallClocks::Servers, -3_600_000);
            let options = RestoreOptions { downtime: Duration::from_secs(5), ..IN_PLACE };
            let restored = scenario.restore_copy(&copy, options).await?;
            let workload = &restored.workload;
            workload.stop_requests().await;
            restored.wait_for_timers().await?;
            let (client, tenant) = (&workload.clients[0], &workload.tenants[0]);
            let wait = restored.wait_until("the key has expired", || async {
                let response =
                    workload.get_value(client, tenant, "c/session", Snapshot::Latest).await?;
                ensure!(response.value.is_none(), "the answer is {response:?}");
                Ok(response.read_txid)
            });
            let read_txid = wait.await?;
            ensure!(
                read_txid > lost_txid,
                "the key has expired at {read_txid}; {lost_txid} is lost"
            );
            Ok(())
        },
    );
}
