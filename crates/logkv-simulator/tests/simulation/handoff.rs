//! Fencing: nothing from a replaced sequencer is acknowledged or visible, and nothing is lost.

use std::time::Duration;

use anyhow::{Context, ensure};
use logkv_log::format::{Position, SEAL};
use logkv_simulator::cluster::DiskState;
use logkv_simulator::faults::{Direction, Fault, Peers};
use logkv_simulator::world::{Effect, Method};

use crate::support::{Scenario, run_scenario, use_short_retention};

/// Pauses the sequencer while uploads are in flight that land shortly before it resumes.
async fn pause_with_late_uploads(scenario: Scenario, duration: Duration) -> anyhow::Result<()> {
    let (active, _) = scenario.get_sequencers().await?;
    let effect = Effect::DelayRequest(duration - Duration::from_secs(1));
    scenario.affect_requests(Some(&active), (Method::Create, "log/"), effect, 1000);
    scenario.sleep_ms(700).await;
    let pause = scenario.inject_fault(&active, Fault::Pause, duration);
    scenario.require_takeover_during(scenario.require_write_during(pause)).await?
}

#[test]
fn late_uploads_of_paused_sequencer_are_fenced() {
    run_scenario(|_| {}, |scenario| pause_with_late_uploads(scenario, Duration::from_secs(10)));
}

#[test]
fn pause_longer_than_retention_is_fenced() {
    let script = |scenario| pause_with_late_uploads(scenario, Duration::from_secs(30));
    assert!(run_scenario(use_short_retention, script).get_count("deleted segments") > 0);
}

#[test]
fn segment_after_missing_one_is_never_visible() {
    run_scenario(
        |_| {},
        |scenario| async move {
            let (active, _) = scenario.get_sequencers().await?;
            let segments =
                scenario.cluster.store.get_objects().list("log/", "", usize::MAX).await?;
            let newest =
                segments.last().and_then(|object| Position::parse_object_name(&object.name));
            let newest = newest.context("the log is empty")?;
            let name = newest.epoch.get_position(newest.slot + 10).get_object_name().leak();
            scenario.affect_requests(Some(&active), (Method::Create, name), Effect::Fail, 20_000);
            scenario.wait_for_request(Method::Create, name).await?;
            // The uploads of the later slots succeed meanwhile.
            scenario.sleep_ms(1500).await;
            let kill = scenario.inject_fault(
                &active,
                Fault::Kill(DiskState::Kept),
                Duration::from_secs(20),
            );
            scenario.require_takeover_during(kill).await?;
            let archive = scenario.cluster.store.copy_archive();
            let is_sealed = |slot| {
                archive
                    .get(&newest.epoch.get_position(slot).get_object_name())
                    .map(|object| object.bytes == SEAL)
            };
            let seals = [newest.slot + 10, newest.slot + 11].map(is_sealed);
            ensure!(
                seals == [Some(true), Some(false)],
                "no segment follows a sealed slot: {seals:?}"
            );
            Ok(())
        },
    );
}

#[test]
fn live_sequencer_that_misses_the_claim_is_sealed() {
    run_scenario(
        |settings| settings.requests_per_s = 200,
        |scenario| async move {
            let (active, standby) = scenario.get_sequencers().await?;
            scenario.affect_requests(Some(&active), (Method::Get, "epochs/"), Effect::Fail, 3000);
            let partition = Fault::Partition(Peers::Hosts(vec![active.host]), Direction::Both);
            let fault = scenario.inject_fault(&standby, partition, Duration::from_secs(3));
            scenario.require_takeover_during(fault).await
        },
    );
}

/// The successor lists the checkpoints, and only then does its predecessor store a newer one.
#[test]
fn predecessor_deletes_no_segment_that_successor_needs() {
    run_scenario(use_short_retention, |scenario| async move {
        let (active, standby) = scenario.get_sequencers().await?;
        let epoch = scenario.get_epoch().await?;
        let checkpoints = (Method::Create, "checkpoints/state");
        scenario.affect_requests(Some(&active), checkpoints, Effect::Fail, 20_000);
        scenario.affect_requests(
            Some(&active),
            checkpoints,
            Effect::DelayRequest(Duration::from_millis(2700)),
            28_000,
        );
        // A restarted standby has no state in memory that is newer than the checkpoint.
        scenario.cluster.world.kill_process(standby.get_process());
        scenario.sleep_ms(20_000).await;
        scenario.wait_for_request(checkpoints.0, checkpoints.1).await?;
        scenario.affect_requests(
            Some(&standby),
            (Method::List, "log/"),
            Effect::DelayRequest(Duration::from_secs(3)),
            3000,
        );
        scenario.block_links(
            standby.host,
            Peers::Hosts(vec![active.host]),
            Direction::Both,
            Duration::from_secs(5),
        );
        scenario.cluster.start_server(&standby, DiskState::Kept);
        // The standby claims when its challenge is unanswered, after about 1.9 s.
        let challenges = (Method::Get, "checkpoints/probes/");
        scenario.affect_requests(Some(&active), challenges, Effect::Fail, 5000);
        scenario.wait_for_request(Method::Create, "epochs/").await?;
        scenario.affect_requests(Some(&active), (Method::Get, "epochs/"), Effect::Fail, 3000);
        scenario.sleep_ms(8000).await;
        // A successor that finds a segment missing ends its epoch, and claims another.
        ensure!(scenario.get_epoch().await? == epoch + 1, "the successor's recovery failed");
        scenario
            .wait_for_status("the successor is active", |status| status.epoch == epoch + 1)
            .await?;
        scenario.require_deletion_during(&["log/"], scenario.sleep_ms(8000)).await
    });
}

#[test]
fn chain_of_failed_takeovers_loses_nothing() {
    run_scenario(
        |settings| settings.sequencer_count = 3,
        |scenario| async move {
            let (mut claimant, _) = scenario.get_sequencers().await?;
            let steps = [
                (Method::Head, "epochs/"),
                (Method::List, "log/"),
                (Method::Create, "/000000000000"),
            ];
            // With at most two paused, the third sequencer continues the chain.
            let paused_indexes = [0, 1].map(|_| scenario.random.draw_index(8));
            for (index, (method, name_part)) in steps.into_iter().cycle().take(8).enumerate() {
                if paused_indexes.contains(&index) {
                    scenario
                        .cluster
                        .world
                        .pause_process(claimant.get_process(), Duration::from_secs(12));
                } else {
                    scenario.cluster.start_server(&claimant, DiskState::Kept);
                }
                claimant = scenario.wait_for_request(method, name_part).await?;
            }
            ensure!(scenario.get_epoch().await? > 4, "the takeovers did not fail");
            scenario.sleep_ms(12_000).await;
            Ok(())
        },
    );
}

#[test]
fn one_of_two_simultaneous_claimants_takes_over() {
    run_scenario(
        |settings| settings.sequencer_count = 3,
        |scenario| async move {
            let ((active, _), epoch) =
                (scenario.get_sequencers().await?, scenario.get_epoch().await?);
            let kill = scenario.inject_fault(
                &active,
                Fault::Kill(DiskState::Kept),
                Duration::from_secs(3),
            );
            scenario.require_write_during(kill).await?;
            ensure!(scenario.get_epoch().await? == epoch + 1, "the loser claimed another epoch");
            Ok(())
        },
    );
}

#[test]
fn sequencer_that_is_cut_off_is_replaced() {
    run_scenario(
        |_| {},
        |scenario| async move {
            for peers in [Peers::Bucket, Peers::Servers] {
                for direction in [Direction::Incoming, Direction::Outgoing, Direction::Both] {
                    let ((active, _), fault) = (
                        scenario.get_sequencers().await?,
                        Fault::Partition(peers.clone(), direction),
                    );
                    let fault = scenario.inject_fault(&active, fault, Duration::from_secs(8));
                    scenario
                        .require_takeover_during(scenario.require_write_during(fault))
                        .await??;
                    scenario
                        .wait_for_status("a standby is connected", |status| {
                            !status.standby_addresses.is_empty()
                        })
                        .await?;
                }
            }
            Ok(())
        },
    );
}

#[test]
fn standby_that_is_cut_off_causes_few_takeovers() {
    run_scenario(
        |settings| settings.requests_per_s = 5,
        |scenario| async move {
            let ((_, standby), epoch) =
                (scenario.get_sequencers().await?, scenario.get_epoch().await?);
            let partition = Fault::Partition(Peers::Servers, Direction::Both);
            scenario.inject_fault(&standby, partition, Duration::from_secs(90)).await;
            let takeover_count = scenario.get_epoch().await? - epoch;
            ensure!(takeover_count <= 12, "there were {takeover_count} takeovers in 90 s");
            Ok(())
        },
    );
}

#[test]
fn requested_handoff_and_sigterm_fail_no_request() {
    let summary = run_scenario(
        |_| {},
        |scenario| async move {
            let epoch = scenario.get_epoch().await?;
            ensure!(scenario.workload.clients[0].request_handoff().await?.epoch == epoch + 1);
            scenario
                .wait_for_status("a standby is connected", |status| {
                    !status.standby_addresses.is_empty()
                })
                .await?;
            let (active, _) = scenario.get_sequencers().await?;
            let fault = scenario.inject_fault(&active, Fault::Shutdown, Duration::from_secs(3));
            scenario.require_takeover_during(scenario.require_write_during(fault)).await?
        },
    );
    assert_eq!(summary.get_count("outcome_unknown"), 0);
}
