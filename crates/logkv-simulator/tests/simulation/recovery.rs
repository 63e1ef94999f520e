//! What each fault costs the Rust client in time, on a bucket with about the latency of S3. No request
//! may fail. `--nocapture` prints the longest waits.

use std::collections::BTreeSet;
use std::num::NonZeroUsize;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::{join_all, try_join_all};
use logkv_index::IndexConfig;
use logkv_protocol::v1::{self, request::Operation};
use logkv_simulator::Settings;
use logkv_simulator::cluster::DiskState;
use logkv_simulator::faults::{Direction, Fault, Peers};
use logkv_simulator::world::{Effect, Method};

use crate::support::{Scenario, run_scenario, use_short_retention};

const PARTITION_DURATION: Duration = Duration::from_secs(10);
const DIRECTIONS: [Direction; 3] = [Direction::Both, Direction::Incoming, Direction::Outgoing];

fn use_six_nodes(settings: &mut Settings) {
    (settings.node_count, settings.sequencer.shard_count) = (6, 8);
    (settings.bucket_latency_ms, settings.index) = (30..=70, IndexConfig::default());
    (settings.cache_capacity_bytes, settings.cache_memory_capacity_bytes) = (64 << 20, 64 << 20);
    (settings.tenant_count, settings.requests_per_s) = (10, 15);
}

/// Runs `fault` beside `duration_s` of gets and writes of every tenant. Fails if one fails, or if a get or
/// a write takes longer than its entry of `limits_ms`.
async fn require_latencies(
    scenario: &Scenario,
    name: &str,
    (duration_s, limits_ms): (u64, [u128; 2]),
    fault: impl Future,
) -> Result<()> {
    let (workload, world) = (&scenario.workload, &scenario.cluster.world);
    let time_request = async |start_ms: u64, index: usize, is_write: bool| {
        scenario.sleep_ms(start_ms).await;
        let (client, start) = (&workload.clients[0], world.get_time());
        let tenant = workload.tenants[index % workload.tenants.len()].clone();
        if is_write {
            workload.put_value(client, &tenant, &format!("timed/{index}")).await?;
        } else {
            let get = v1::GetRequest { tenant, key: "a/0".into(), as_of: None };
            client.execute(Operation::Get(get)).await?;
        }
        anyhow::Ok((world.get_time() - start).as_millis())
    };
    let time_requests = |interval_ms, is_write| {
        let mut requests = Vec::new();
        for (index, start_ms) in (0..1000 * duration_s).step_by(interval_ms).enumerate() {
            requests.push(time_request(start_ms, index, is_write));
        }
        try_join_all(requests)
    };
    let (gets, writes, _) =
        futures::join!(time_requests(10, false), time_requests(50, true), fault);
    let longest_ms = [gets?, writes?].map(|times_ms| times_ms.into_iter().max().unwrap_or(0));
    println!("{name}: gets and writes took up to {longest_ms:?} ms");
    let is_met = longest_ms[0] <= limits_ms[0] && longest_ms[1] <= limits_ms[1];
    ensure!(is_met, "{name}: gets and writes took up to {longest_ms:?} ms; expected {limits_ms:?}");
    Ok(())
}

/// Returns the replicas of each shard, as pairs of its ID and a URL.
async fn list_replicas(scenario: &Scenario) -> Result<BTreeSet<(u64, String)>> {
    let mut replicas = BTreeSet::new();
    for shard in scenario.workload.clients[0].get_status().await?.shards {
        replicas.extend(shard.replica_urls.into_iter().map(|url| (shard.shard_id, url)));
    }
    Ok(replicas)
}

/// Runs `step`, and fails unless every shard has the same replicas afterwards.
async fn require_same_placement(
    scenario: &Scenario,
    step: impl Future<Output = Result<()>>,
) -> Result<()> {
    scenario.sleep_ms(6000).await;
    let expected = list_replicas(scenario).await?;
    step.await?;
    let replicas = list_replicas(scenario).await?;
    ensure!(replicas == expected, "these replicas differ: {:?}", &replicas ^ &expected);
    Ok(())
}

#[test]
fn planned_handoff_hardly_delays_a_request() {
    run_scenario(use_six_nodes, |scenario| async move {
        let hand_over = async {
            for _ in 0..3 {
                let (active, _) = scenario.get_sequencers().await?;
                let restart =
                    scenario.inject_fault(&active, Fault::Shutdown, Duration::from_secs(2));
                let timed = require_latencies(&scenario, "handoff", (4, [100, 500]), restart);
                scenario.require_takeover_during(timed).await??;
            }
            Ok(())
        };
        require_same_placement(&scenario, hand_over).await
    });
}

#[test]
fn successor_takes_over_when_the_predecessor_does_not_resign() {
    run_scenario(use_six_nodes, |scenario| async move {
        let (active, _) = scenario.get_sequencers().await?;
        let delay = Effect::DelayRequest(Duration::from_millis(1500));
        scenario.affect_requests(Some(&active), (Method::Create, "log/"), delay, 3000);
        let restart = scenario.inject_fault(&active, Fault::Shutdown, Duration::from_secs(4));
        require_latencies(&scenario, "handoff with late uploads", (5, [2000, 2500]), restart).await
    });
}

#[test]
fn rolling_restart_of_the_nodes_hardly_delays_a_request() {
    run_scenario(use_six_nodes, |scenario| async move {
        let restart = async {
            for node in scenario.cluster.get_nodes() {
                scenario.inject_fault(node, Fault::Shutdown, Duration::from_millis(3500)).await;
                scenario.sleep_ms(1500).await;
            }
        };
        require_latencies(&scenario, "rolling restart", (30, [100, 500]), restart).await
    });
}

#[test]
fn split_does_not_stall_its_shard() {
    let configure = |settings: &mut Settings| {
        use_six_nodes(settings);
        (settings.node_count, settings.sequencer.shard_count) = (2, 1);
        (settings.sequencer.split_size_bytes, settings.index.key_file_entry_count) = (300, 16);
        // A shard is split only between the files of its image.
        settings.index.file_size_bytes = 16 << 10;
        use_short_retention(settings);
    };
    run_scenario(configure, |scenario| async move {
        let replica_count = list_replicas(&scenario).await?.len();
        require_latencies(&scenario, "split", (25, [100, 500]), async {}).await?;
        ensure!(list_replicas(&scenario).await?.len() > replica_count, "no shard was split");
        Ok(())
    });
}

#[test]
fn outage_of_both_sequencers_moves_no_shard() {
    run_scenario(use_six_nodes, |scenario| async move {
        for fault in [Fault::Pause, Fault::Kill(DiskState::Kept)] {
            let (name, mut faults) = (format!("both sequencers, {fault:?}"), Vec::new());
            for server in scenario.cluster.get_sequencers() {
                faults.push(scenario.inject_fault(server, fault.clone(), Duration::from_secs(5)));
            }
            let timed = require_latencies(&scenario, &name, (12, [8000, 8000]), join_all(faults));
            require_same_placement(&scenario, timed).await?;
        }
        Ok(())
    });
}

#[test]
fn partition_of_the_sequencer_moves_no_shard() {
    run_partitions_of_the_sequencer(logkv_compute::DEFAULT_RELAY_GROUP_SIZE);
}

/// Some of the nodes that are cut off still reach the sequencer through a relay.
#[test]
fn partition_of_the_sequencer_moves_no_shard_with_relays() {
    run_partitions_of_the_sequencer(NonZeroUsize::new(3).unwrap());
}

fn run_partitions_of_the_sequencer(relay_group_size: NonZeroUsize) {
    let configure = |settings: &mut Settings| {
        use_six_nodes(settings);
        settings.relay_group_size = relay_group_size;
    };
    for direction in DIRECTIONS {
        run_scenario(configure, move |scenario| async move {
            let hosts: Vec<_> = scenario.cluster.get_nodes().iter().map(|node| node.host).collect();
            let (most, all) = (Peers::Hosts(hosts[..4].to_vec()), Peers::Hosts(hosts));
            for (name, peers) in [("bucket", Peers::Bucket), ("4 nodes", most), ("6 nodes", all)] {
                let (active, _) = scenario.get_sequencers().await?;
                let name = format!("sequencer cut from {name}, {direction:?}");
                let fault = Fault::Partition(peers, direction);
                let fault = scenario.inject_fault(&active, fault, PARTITION_DURATION);
                let timed = require_latencies(&scenario, &name, (13, [4000, 4000]), fault);
                require_same_placement(&scenario, timed).await?;
            }
            Ok(())
        });
    }
}

#[test]
fn partition_with_nodes_on_each_side_fails_no_request() {
    for node_count in [2, 4] {
        run_scenario(use_six_nodes, move |scenario| async move {
            let name = format!("{node_count} of 6 nodes with the standby");
            scenario.split_servers(node_count, PARTITION_DURATION).await?;
            require_latencies(&scenario, &name, (16, [4000, 4000]), async {}).await
        });
    }
}

/// They are a third of the nodes.
#[test]
fn loss_of_both_replicas_of_a_shard_fails_no_request() {
    run_scenario(use_six_nodes, |scenario| async move {
        let mut faults = vec![Fault::Pause, Fault::Kill(DiskState::Empty)];
        faults.extend(DIRECTIONS.map(|direction| Fault::Partition(Peers::All, direction)));
        faults.push(Fault::Partition(Peers::Servers, Direction::Both));
        for fault in faults {
            let shards = scenario.workload.clients[0].get_status().await?.shards;
            let (name, mut faults) = (format!("both replicas, {fault:?}"), Vec::new());
            for node in scenario.cluster.get_nodes() {
                if shards[0].replica_urls.iter().any(|url| url.contains(&node.name)) {
                    faults.push(scenario.inject_fault(node, fault.clone(), PARTITION_DURATION));
                }
            }
            require_latencies(&scenario, &name, (16, [4000, 4000]), join_all(faults)).await?;
        }
        Ok(())
    });
}

#[test]
fn cold_restart_of_every_server_fails_no_request() {
    run_scenario(use_six_nodes, |scenario| async move {
        scenario.sleep_ms(6000).await;
        let restart = scenario.restart_servers(DiskState::Empty, Duration::from_secs(1));
        require_latencies(&scenario, "cold restart", (10, [6000, 6000]), restart).await
    });
}
