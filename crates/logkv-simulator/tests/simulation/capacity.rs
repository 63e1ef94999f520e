//! Links and processors of limited capacity, and the recovery of a cluster that is loaded near them.

use std::ops::Range;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::join_all;
use logkv_simulator::capacity::{Disturbance, run_capacity_seed};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::support::{Scenario, run_scenario_from_start};

const LINK_BYTES_PER_S: usize = 1_000_000;

fn require_duration(actual: Duration, expected_s: f64) -> Result<()> {
    let ratio = actual.as_secs_f64() / expected_s;
    ensure!((0.95..1.05).contains(&ratio), "it took {actual:?}; expected {expected_s} s");
    Ok(())
}

async fn check_link_shares(scenario: Scenario) -> Result<()> {
    let (cluster, world) = (&scenario.cluster, &scenario.cluster.world);
    let [sender, receiver] = [(); 2].map(|()| world.create_process(world.create_host(), "test"));
    let interface = cluster.switch.get_interface(world.get_host(sender));
    interface.egress.set_rate(Some(LINK_BYTES_PER_S as u64));
    let [sender_network, receiver_network] = [sender, receiver]
        .map(|process| cluster.switch.create_environment(process).get_network().clone());
    let mut listener = receiver_network.listen("receiver:1").await?;
    let mut output = sender_network.connect("receiver:1").await?;
    let mut input = listener.accept().await?;
    let (sent_bytes, start_time) =
        (Vec::from_iter((0..=250).cycle().take(3 * LINK_BYTES_PER_S)), world.get_time());
    let upload = async {
        let body = vec![0; LINK_BYTES_PER_S].into();
        cluster.store.create_bucket(sender).create("test", body).await?;
        // It has had half of the link.
        require_duration(world.get_time() - start_time, 2.0)
    };
    let write = async {
        output.write_all(&sent_bytes).await?;
        Ok(output.shutdown().await?)
    };
    let read = async {
        let mut received_bytes = Vec::new();
        input.read_to_end(&mut received_bytes).await?;
        ensure!(received_bytes == sent_bytes, "the connection has changed its bytes");
        require_duration(world.get_time() - start_time, 4.0)
    };
    futures::try_join!(upload, write, read)?;
    Ok(cluster.store.get_objects().delete(&["test".into()]).await?)
}

#[test]
fn connection_and_upload_get_equal_shares_of_a_limited_link() {
    run_scenario_from_start(|_| {}, check_link_shares);
}

#[test]
fn limited_processor_runs_polls_at_its_speed() {
    run_scenario_from_start(
        |_| {},
        |scenario| async move {
            let world = &scenario.cluster.world;
            let (host, start_time) = (world.create_host(), world.get_time());
            world.set_processor_speed(host, Some(1000.0));
            world.scale_processor_speed(host, 0.5);
            let environment =
                scenario.cluster.switch.create_environment(world.create_process(host, "test"));
            join_all((0..1000).map(|_| environment.spawn_task(async {}))).await;
            require_duration(world.get_time() - start_time, 2.0)?;
            require_duration(environment.get_busy_time(), 2.0)
        },
    );
}

#[test]
fn loaded_cluster_stays_normal_without_a_disturbance() {
    let summary = run_capacity_seed(0, &[Disturbance::None]).unwrap();
    assert_eq!(summary.get_count("seconds of recovery"), 0);
}

fn check_recovery(seeds: Range<u64>, disturbances: &[Disturbance]) {
    for seed in seeds {
        run_capacity_seed(seed, disturbances).unwrap_or_else(|error| panic!("{error:#}"));
    }
}

#[test]
fn loaded_cluster_recovers_from_a_restart_of_all_nodes_with_empty_disks() {
    check_recovery(1..3, &[Disturbance::RestartNodes]);
}

#[test]
fn loaded_cluster_recovers_from_a_pause_of_its_sequencers() {
    check_recovery(0..2, &[Disturbance::PauseSequencers]);
}

#[test]
fn loaded_cluster_recovers_from_the_kill_of_its_sequencer() {
    check_recovery(0..2, &[Disturbance::KillSequencer]);
}

#[test]
fn loaded_cluster_recovers_from_an_overload_during_a_pause_and_a_takeover() {
    check_recovery(
        3..4,
        &[Disturbance::PauseNodes, Disturbance::KillSequencer, Disturbance::Overload],
    );
}
