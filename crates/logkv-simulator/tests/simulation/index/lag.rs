//! Nodes that cannot flush or load layers, or are slow to.

use std::time::Duration;

use anyhow::{Result, ensure};
use logkv_client::v1::{DrainNodeRequest, Status};
use logkv_simulator::Settings;
use logkv_simulator::cluster::Server;
use logkv_simulator::faults::{Direction, Peers};
use logkv_simulator::world::{Effect, Method};

use crate::support::{Scenario, run_scenario};

fn configure_cluster(settings: &mut Settings, replica_count: usize) {
    (settings.node_count, settings.requests_per_s, settings.watch_count) = (3, 5, 1);
    (settings.sequencer.shard_count, settings.tenant_count) = (4, 8);
    settings.sequencer.replica_count = replica_count;
}

async fn get_status(scenario: &Scenario) -> Result<Status> {
    Ok(scenario.workload.clients[0].get_status().await?)
}

/// Returns the indexer of a shard whose tail is not empty.
async fn find_busy_indexer(scenario: &Scenario) -> Result<&Server> {
    let has_tail = |status: &Status| status.tail_record_count > 0;
    let status = scenario.wait_for_status("a shard has a tail", has_tail).await?;
    let shard = status.shards.iter().max_by_key(|shard| shard.tail_record_count).unwrap();
    let mut nodes = scenario.cluster.get_nodes().iter();
    Ok(nodes.find(|node| shard.indexer_url.contains(&node.name)).unwrap())
}

#[test]
fn node_that_cannot_upload_indexes_nothing_until_it_can() {
    for (replica_count, is_partitioned) in [(2, true), (2, false), (1, false)] {
        let configure = |settings: &mut Settings| configure_cluster(settings, replica_count);
        run_scenario(configure, move |scenario| async move {
            let node = find_busy_indexer(&scenario).await?;
            if is_partitioned {
                let duration = Duration::from_secs(60);
                scenario.block_links(node.host, Peers::Bucket, Direction::Both, duration);
            } else {
                scenario.affect_requests(Some(node), (Method::Create, ""), Effect::Fail, 60_000);
            }
            let is_indexer = |status: &Status| {
                status.shards.iter().any(|shard| shard.indexer_url.contains(&node.name))
            };
            scenario.sleep_ms(30_000).await;
            for _ in 0..25 {
                let status = get_status(&scenario).await?;
                ensure!(!is_indexer(&status), "{} is still an indexer", node.name);
                let names_node = |text: &String| {
                    text.contains(&node.name) && text.contains("cannot use the bucket")
                };
                ensure!(status.problems.iter().any(names_node), "{:?}", status.problems);
                scenario.sleep_ms(1000).await;
            }
            scenario.wait_until_healthy().await?;
            let is_replica = |status: &Status| {
                let mut urls = status.shards.iter().flat_map(|shard| &shard.replica_urls);
                urls.any(|url| url.contains(&node.name))
            };
            scenario.wait_for_status("the node serves a shard", is_replica).await.map(drop)
        });
    }
}

#[test]
fn stalled_indexer_with_a_working_bucket_gets_no_shard_back() {
    let configure = |settings: &mut Settings| {
        configure_cluster(settings, 2);
        (settings.node_count, settings.sequencer.shard_count) = (2, 2);
    };
    run_scenario(configure, |scenario| async move {
        let node = find_busy_indexer(&scenario).await?;
        scenario.affect_requests(Some(node), (Method::Create, ".manifest"), Effect::Fail, 50_000);
        scenario.sleep_ms(35_000).await;
        for _ in 0..10 {
            let shards = get_status(&scenario).await?.shards;
            ensure!(
                shards.iter().all(|shard| !shard.indexer_url.contains(&node.name)),
                "{shards:?}"
            );
            scenario.sleep_ms(1000).await;
        }
        Ok(())
    });
}

#[test]
fn replica_that_cannot_load_manifests_is_reported_and_keeps_a_bounded_tail() {
    let configure = |settings: &mut Settings| {
        configure_cluster(settings, 2);
        (settings.node_count, settings.sequencer.shard_count) = (2, 1);
        (settings.index.flush_record_count, settings.index.flush_interval) =
            (10, Duration::from_secs(1));
    };
    run_scenario(configure, |scenario| async move {
        let indexer = find_busy_indexer(&scenario).await?;
        let mut nodes = scenario.cluster.get_nodes().iter();
        let replica = nodes.find(|node| node.name != indexer.name).unwrap();
        scenario.workload.stop_requests().await;
        scenario.affect_requests(Some(replica), (Method::Get, ".manifest"), Effect::Fail, 70_000);
        for write_count in 0..240 {
            futures::join!(scenario.put_value(0, "c/1"), scenario.sleep_ms(250)).0?;
            if write_count > 80 {
                let status = get_status(&scenario).await?;
                let mut counts = status.problems.iter().filter_map(|text| {
                    text.split_once("indexed records in memory: ")?.1.parse::<u64>().ok()
                });
                // The replica starts again after 10 s, in which 40 records are written.
                ensure!(counts.next().is_some_and(|count| count < 60), "{:?}", status.problems);
                ensure!(status.shards[0].replica_urls == [status.shards[0].indexer_url.clone()]);
            }
        }
        scenario.wait_until_healthy().await
    });
}

#[test]
fn one_node_with_the_bucket_indexes_every_shard() {
    let configure = |settings: &mut Settings| {
        configure_cluster(settings, 2);
        settings.sequencer.shard_count = 2;
    };
    run_scenario(configure, |scenario| async move {
        let shards = get_status(&scenario).await?.shards;
        let replica_urls = shards[0].replica_urls.concat();
        let nodes = scenario.cluster.get_nodes().iter();
        let (failed, healthy): (Vec<_>, Vec<_>) =
            nodes.partition(|node| replica_urls.contains(&node.name));
        for node in failed {
            scenario.affect_requests(Some(node), (Method::Create, ""), Effect::Fail, 70_000);
        }
        scenario.sleep_ms(65_000).await;
        let Status { shards, problems, .. } = get_status(&scenario).await?;
        ensure!(shards[0].indexer_url.contains(&healthy[0].name), "{problems:?}");
        Ok(())
    });
}

#[test]
fn first_replica_that_gets_the_bucket_back_indexes_the_shard() {
    let configure = |settings: &mut Settings| {
        configure_cluster(settings, 2);
        (settings.node_count, settings.sequencer.shard_count, settings.requests_per_s) = (2, 1, 1);
    };
    run_scenario(configure, |scenario| async move {
        scenario.affect_requests(None, (Method::Create, "index/"), Effect::Fail, 90_000);
        scenario.sleep_ms(89_000).await;
        let indexer = find_busy_indexer(&scenario).await?;
        scenario.affect_requests(Some(indexer), (Method::Create, "index/"), Effect::Fail, 15_000);
        scenario.sleep_ms(12_000).await;
        let shard = &get_status(&scenario).await?.shards[0];
        ensure!(!shard.indexer_url.contains(&indexer.name), "{shard:?}");
        Ok(())
    });
}

#[test]
fn upload_fault_of_all_nodes_moves_no_shard() {
    // With one shard, a node that is not drained has no upload either.
    let delay = Effect::DelayRequest(Duration::from_secs(25));
    for (shard_count, effect) in [(4, Effect::Fail), (1, Effect::Fail), (4, delay)] {
        let configure = |settings: &mut Settings| {
            configure_cluster(settings, 2);
            (settings.node_count, settings.sequencer.shard_count) = (4, shard_count);
            settings.cache_capacity_bytes = 64 << 20;
        };
        run_scenario(configure, move |scenario| async move {
            let list_replicas = |status: Status| -> Vec<_> {
                status.shards.into_iter().map(|shard| shard.replica_urls).collect()
            };
            let url = get_status(&scenario).await?.nodes[0].url.clone();
            let request = DrainNodeRequest { url: url.clone(), ..Default::default() };
            scenario.workload.clients[0].drain_node(request).await?;
            scenario.sleep_ms(10_000).await;
            let expected = list_replicas(get_status(&scenario).await?);
            ensure!(!expected.concat().contains(&url), "the drain is incomplete: {expected:?}");
            // The nodes also recover at different times.
            for (node, duration_ms) in
                scenario.cluster.get_nodes().iter().zip((30_000..).step_by(1000))
            {
                scenario.affect_requests(
                    Some(node),
                    (Method::Create, "index/"),
                    effect,
                    duration_ms,
                );
            }
            for _ in 0..100 {
                scenario.sleep_ms(500).await;
                let actual = list_replicas(get_status(&scenario).await?);
                ensure!(actual == expected, "the replicas are {actual:?}; expected {expected:?}");
            }
            Ok(())
        });
    }
}

#[test]
fn long_keys_count_twice_against_the_tail_capacity() {
    const CAPACITY_BYTES: u64 = 400_000;
    let configure = |settings: &mut Settings| {
        configure_cluster(settings, 2);
        (settings.node_count, settings.sequencer.shard_count) = (2, 1);
        settings.index.tail_capacity_bytes = Some(CAPACITY_BYTES);
    };
    run_scenario(configure, |scenario| async move {
        scenario.workload.stop_requests().await;
        scenario.affect_requests(None, (Method::Create, "index/"), Effect::Fail, 60_000);
        let mut size_bytes = 0;
        // Without backpressure, it writes the whole capacity.
        for index in 0..400 {
            let key = format!("c/{index:01000}");
            let (outcome, ()) = futures::join!(scenario.put_value(0, &key), scenario.sleep_ms(50));
            size_bytes = size_bytes.max(get_status(&scenario).await?.tail_size_bytes);
            if outcome.is_err() {
                break;
            }
        }
        let expected = CAPACITY_BYTES * 3 / 10..CAPACITY_BYTES * 6 / 10;
        ensure!(expected.contains(&size_bytes), "the tail had {size_bytes} bytes");
        Ok(())
    });
}
