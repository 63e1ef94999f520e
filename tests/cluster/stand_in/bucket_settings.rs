//! Buckets that are versioned, hold foreign objects or ignore conditions.

use std::collections::BTreeSet;

use logkv_log::format::Epoch;
use rustix::process::Signal;
use serde_json::json;

use crate::support::{Cluster, send_signal, sleep_ms, wait_until};

/// It omits the test of the bucket, whose repeated listings can follow the deletion of its own four objects.
async fn count_scanned_markers(cluster: &Cluster) -> [u64; 2] {
    let statistics = cluster.get_bucket_statistics().await;
    let counts = statistics.scanned_markers_by_directory;
    println!("scanned markers by directory: {counts:?}");
    let [checkpoint_count, log_count] =
        ["checkpoints", "log"].map(|prefix| statistics.prefixes[prefix].scanned_marker_count);
    [checkpoint_count - counts.get("checkpoints/probes").unwrap_or(&0), log_count]
}

/// A deletion pass creates one of these when it is complete. A listing would cross delete markers.
fn list_boundary_terminators(cluster: &Cluster) -> BTreeSet<String> {
    let entries = std::fs::read_dir(cluster.get_path("bucket/objects/snapshots/log"));
    let entries = entries.into_iter().flatten().flatten();
    let names = entries.map(|entry| entry.file_name().into_string().unwrap());
    names.filter(|name| name.ends_with("%2Eend.object")).collect()
}

/// Writes until the first segment of the epoch is deleted, and a pass has completed since.
async fn wait_for_deletion_passes(cluster: &Cluster) {
    let client = cluster.create_client();
    let first_segment = Epoch(cluster.wait_for_standby().await.epoch).get_position(0);
    let path =
        cluster.get_path(&format!("bucket/objects/{}.object", first_segment.get_object_name()));
    let mut previous = None;
    wait_until("a deletion pass has completed", async || {
        client.put("acme", "key", "value").await.unwrap();
        let (is_deleted, terminators) = (!path.exists(), list_boundary_terminators(cluster));
        is_deleted && !terminators.is_subset(previous.get_or_insert(terminators.clone()))
    })
    .await;
}

#[tokio::test]
async fn sequencers_list_across_no_delete_marker() {
    let mut cluster = Cluster::start_with_profile("versioned", &["--retention=5s"]).await;
    wait_for_deletion_passes(&cluster).await;
    cluster.restart_process(cluster.get_active_sequencer().await.pid, Signal::KILL).await;
    wait_for_deletion_passes(&cluster).await;
    assert_eq!(count_scanned_markers(&cluster).await, [0, 0]);
    cluster.restart_cold().await;
    wait_for_deletion_passes(&cluster).await;
    assert_eq!(count_scanned_markers(&cluster).await, [0, 0]);
    tokio::join!(cluster.list_objects("checkpoints"), cluster.list_objects("log"));
    assert!(!count_scanned_markers(&cluster).await.contains(&0));
}

#[tokio::test]
async fn directory_markers_do_not_affect_recovery_or_the_maintenance_commands() {
    let mut cluster = Cluster::start(&[]).await;
    cluster.create_client().put("acme", "key", "value").await.unwrap();
    cluster.wait_until_indexed().await;
    cluster.stop_processes().await;
    for prefix in
        ["checkpoints/state", "checkpoints/times", "epochs", "log/0000000001", "snapshots/log"]
    {
        // The files of the keys `PREFIX/` and `PREFIX//`.
        for directory in [prefix.to_owned(), format!("{prefix}/%")] {
            let directory = cluster.get_path("bucket/objects").join(directory);
            std::fs::create_dir_all(&directory).unwrap();
            std::fs::write(directory.join("%.object"), "").unwrap();
        }
    }
    cluster.restart_processes().await;
    cluster.create_client().put("acme", "key", "later").await.unwrap();
    cluster.check_command(&["rebuild-index"]).await;
    cluster.check_command(&["verify"]).await;
}

#[tokio::test]
async fn verify_and_sequencer_refuse_an_existing_store_whose_bucket_ignores_conditions() {
    let cluster = Cluster::start(&[]).await;
    cluster.set_faults(json!([{"action": "ignore_conditions"}])).await;
    let bucket = cluster.read_description().bucket;
    let mut sequencer = cluster.create_command(&[
        "sequencer",
        "--listen=127.0.0.1:0",
        "--bucket-url",
        &bucket.store_url,
    ]);
    cluster.assert_failure(sequencer.envs(bucket.environment), "If-None-Match").await;
    let output = cluster.run_command(&["verify"]).await;
    assert_eq!(output.status.code(), Some(1));
    assert!(String::from_utf8_lossy(&output.stdout).contains("If-None-Match"), "{output:?}");
}

/// The bucket may be restored meanwhile, and then references the replaced objects again.
#[tokio::test]
async fn nodes_delete_no_index_object_while_no_sequencer_answers() {
    let cluster = Cluster::start(&[]).await;
    for value in ["first", "second"] {
        cluster.create_client().put("acme", "key", value).await.unwrap();
        cluster.wait_until_indexed().await;
    }
    let sequencers = cluster.read_description().sequencers;
    let signal_sequencers =
        |signal| sequencers.iter().for_each(|each| send_signal(each.pid, signal));
    signal_sequencers(Signal::STOP);
    sleep_ms(1000).await;
    let count_deletions =
        async || cluster.get_bucket_statistics().await.prefixes["index"].deleted_object_count;
    let deleted_count = count_deletions().await;
    sleep_ms(7000).await;
    let later_count = count_deletions().await;
    signal_sequencers(Signal::CONT);
    assert_eq!(later_count, deleted_count);
    wait_until("the deletions resume", async || count_deletions().await > deleted_count).await;
}
