//! The objects under `watermarks/` lead to a manifest that proves a loss, and prove nothing themselves.

use std::time::Duration;

use logkv_log::format::WATERMARK_PREFIX;
use logkv_storage::envelope::FormatVersion;

use crate::WALL_OFFSET_S;
use crate::cluster::Cluster;
use crate::fixture::{Fixture, Objects};
use crate::generator::write_round;

/// Returns the objects of a store in format `version`, before and after two more epochs with indexed writes.
async fn extend_store(version: FormatVersion) -> (Objects, Objects) {
    let older = Fixture::read_files(version).objects;
    let cluster = Cluster::create(&older, WALL_OFFSET_S).await;
    let (sequencer, _) = cluster.start_sequencer("sequencer");
    let (_node, admin) = cluster.start_ready_node().await;
    let (standby, _) = cluster.start_sequencer("standby");
    for active in [sequencer, standby] {
        write_round(&admin, &mut Vec::new()).await;
        tokio::time::sleep(Duration::from_secs(30)).await;
        active.kill_process();
    }
    (older, cluster.read_objects().await)
}

/// Returns `older`, with the objects of `newer` under `prefixes` added.
fn add_objects(older: &Objects, newer: &Objects, prefixes: &[&str]) -> Objects {
    let mut objects = newer.clone();
    objects.retain(|name, _| prefixes.iter().any(|prefix| name.starts_with(prefix)));
    objects.extend(older.clone());
    objects
}

#[tokio::test(start_paused = true)]
async fn loss_of_indexed_segments_is_found_without_a_listing_of_the_index() {
    for version in (1..=FormatVersion::NEWEST.0).map(FormatVersion) {
        let (older, newer) = extend_store(version).await;
        let shard_prefixes = Vec::from_iter((1..=9).map(|digit| format!("snapshots/{digit}")));
        let prefixes =
            shard_prefixes.iter().map(String::as_str).chain(["index/", WATERMARK_PREFIX]);
        let objects = add_objects(&older, &newer, &Vec::from_iter(prefixes));
        let cluster = Cluster::create(&objects, WALL_OFFSET_S).await;
        let search = cluster.find_lost_segment("index/");
        let loss = tokio::time::timeout(Duration::from_secs(10), search).await.unwrap().unwrap();
        assert!(loss.to_string().contains("has indexed txid"), "format {version}: {loss}");
        let hint_count = newer.keys().filter(|name| name.starts_with(WATERMARK_PREFIX)).count();
        assert_eq!(hint_count, 2, "expected the newest hint and its terminator");
    }
}

#[tokio::test(start_paused = true)]
async fn outdated_corrupt_or_slow_hint_neither_fails_nor_delays_the_search() {
    let (older, newer) = extend_store(FormatVersion::NEWEST).await;
    let corrupt = newer.keys().map(|name| (name.clone(), vec![1])).collect();
    for (hints, slow_prefix) in [(&newer, "none/"), (&corrupt, "none/"), (&newer, WATERMARK_PREFIX)]
    {
        let objects = add_objects(&older, hints, &[WATERMARK_PREFIX]);
        let cluster = Cluster::create(&objects, WALL_OFFSET_S).await;
        let search = cluster.find_lost_segment(slow_prefix);
        assert_eq!(tokio::time::timeout(Duration::from_secs(10), search).await, Ok(None));
        assert_eq!(cluster.list_problems().await, [""; 0]);
    }
}
