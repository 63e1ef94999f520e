//! A missing or corrupt bucket object is an error that names it, and never an absent key.

use std::fs;
use std::path::PathBuf;

use futures::StreamExt;
use futures::future::join_all;
use logkv_client::{Client, ErrorCode, Txid, v1};
use rustix::process::Signal;
use serde_json::json;

use crate::support::{
    Cluster, create_get_request, read_history, read_snapshot, send_signal, wait_until,
};

const VALUE: &str =
    "a value that is too long for the index to store in its entry, and that is stored as it is";

/// Returns the name, the file and the contents of each object below `prefix`.
async fn read_files(cluster: &Cluster, prefix: &str) -> Vec<(String, PathBuf, Vec<u8>)> {
    let read_file = |name: String| {
        let path = cluster.get_path(&format!("bucket/objects/{}.object", name.replace('.', "%2E")));
        (name, path.clone(), fs::read(path).unwrap())
    };
    cluster.list_objects(prefix).await.iter().map(ToString::to_string).map(read_file).collect()
}

fn flip_bits(bytes: &[u8]) -> Vec<u8> {
    bytes.iter().map(|byte| byte ^ 1).collect()
}

/// Sends each kind of read, and checks that it returns the value or fails with `object_name`.
/// Returns the number of failures.
async fn count_named_failures(client: &Client, object_name: &str) -> usize {
    let watch =
        v1::WatchRequest { tenant: "acme".into(), selector: None, after: Some(Txid(0).into()) };
    let mut changes = client.watch(watch).filter(|batch| {
        std::future::ready(batch.as_ref().map_or(true, |batch| batch.resume_txid > 0))
    });
    let (get, scan, history, batch) = tokio::join!(
        client.get(create_get_request("acme", "key", None)),
        read_snapshot(client, "acme", "", None),
        read_history(client, "acme", "", 0),
        changes.next(),
    );
    let values = [
        get.map(|response| response.value),
        scan.map(|rows| Some(rows["key"].0.clone())),
        history.map(|commits| commits[0].1[0].value.clone()),
        batch.unwrap().map(|batch| batch.transactions[0].changes[0].value.clone()),
    ];
    for result in &values {
        match result {
            Ok(value) => assert_eq!(value.as_deref(), Some(VALUE.as_bytes())),
            Err(error) => assert!(
                error.get_code() == ErrorCode::DataCorrupt && error.message.contains(object_name),
                "{object_name}: {error}"
            ),
        }
    }
    values.iter().filter(|result| result.is_err()).count()
}

#[tokio::test]
async fn each_damaged_index_object_is_named_by_the_reads_that_need_it() {
    let mut cluster = Cluster::start(&["--replicas=1", "--compute-nodes=2"]).await;
    cluster.create_client().put("acme", "key", VALUE).await.unwrap();
    cluster.wait_until_indexed().await;
    let files = read_files(&cluster, "index").await;
    assert!(!files.is_empty());
    for (name, path, bytes) in files {
        for is_missing in [false, true] {
            if is_missing { fs::remove_file(&path) } else { fs::write(&path, flip_bits(&bytes)) }
                .unwrap();
            cluster.restart_cold().await;
            let clients = cluster.create_node_clients();
            let counts =
                join_all(clients.iter().map(|client| count_named_failures(client, &name))).await;
            assert!(!counts.contains(&0), "no read needs {name}");
        }
        fs::write(path, bytes).unwrap();
    }
}

#[tokio::test]
async fn corrupt_replay_and_http_watch_are_counted_as_request_errors() {
    let mut cluster = Cluster::start(&["--replicas=1", "--compute-nodes=1"]).await;
    cluster.create_client().put("acme", "key", VALUE).await.unwrap();
    cluster.wait_until_indexed().await;
    for (name, path, _) in read_files(&cluster, "index").await {
        if name.ends_with("transactions") {
            fs::remove_file(path).unwrap();
        }
    }
    cluster.restart_cold().await;
    for (error_count, target) in [(1.0, "history"), (2.0, "watch?after=0")] {
        let url = format!("{}/v1/tenants/acme/{target}", cluster.get_node(0).url);
        let request =
            reqwest::Client::new().get(url).bearer_auth(cluster.read_description().admin_token);
        let body = request.send().await.unwrap().text().await.unwrap();
        assert!(body.contains("data_corrupt"), "{body}");
        let series = r#"logkv_request_errors_total{code="data_corrupt"}"#;
        assert_eq!(cluster.sum_metric(series).await, error_count, "{target}");
    }
}

#[tokio::test]
async fn flipped_format_version_of_a_layer_is_named_as_corrupt() {
    let mut cluster = Cluster::start(&["--replicas=1", "--compute-nodes=1"]).await;
    cluster.create_client().put("acme", "key", VALUE).await.unwrap();
    cluster.wait_until_indexed().await;
    let find_footer = |(name, path, bytes): (String, PathBuf, Vec<u8>)| {
        let offset = bytes.windows(4).position(|window| window == b"LKTX")?;
        Some((name, path, bytes, offset))
    };
    let files = read_files(&cluster, "index").await;
    let (name, path, mut bytes, offset) = files.into_iter().find_map(find_footer).unwrap();
    bytes[offset + 4] ^= 0x40;
    fs::write(path, bytes).unwrap();
    cluster.restart_cold().await;
    // A watch would retry `unavailable` for ever.
    let client = cluster.create_client();
    let reads = tokio::time::timeout(crate::support::TIMEOUT, count_named_failures(&client, &name));
    assert_ne!(reads.await.expect("each read must end"), 0);
}

/// Returns a killed cluster, and the segment that holds the only copy of its one write.
async fn create_unindexed_segment() -> (Cluster, (String, PathBuf, Vec<u8>)) {
    let mut cluster = Cluster::start(&[]).await;
    cluster.set_faults(json!([{"method": "PUT", "prefix": "index/", "action": "fail"}])).await;
    cluster.create_client().put("acme", "key", VALUE).await.unwrap();
    // The second checkpoint from now certainly covers the write.
    for _ in 0..2 {
        let checkpoints = cluster.list_objects("checkpoints/state").await;
        cluster.create_client().put("other", "key", "").await.unwrap();
        let has_new =
            async || cluster.list_objects("checkpoints/state").await.first() != checkpoints.first();
        wait_until("a checkpoint is written", has_new).await;
    }
    let mut segments = read_files(&cluster, "log").await.into_iter();
    let segment = segments.find(|(.., bytes)| find_value(bytes).is_some()).unwrap();
    cluster.kill_processes().await;
    fs::remove_dir_all(cluster.get_path("cache")).unwrap();
    (cluster, segment)
}

fn find_value(bytes: &[u8]) -> Option<usize> {
    bytes.windows(VALUE.len()).position(|window| window == VALUE.as_bytes())
}

#[tokio::test]
async fn corrupt_tail_segment_fails_only_its_shard_until_it_is_restored() {
    let (mut cluster, (name, path, bytes)) = create_unindexed_segment().await;
    let mut corrupt_bytes = bytes.clone();
    corrupt_bytes[find_value(&bytes).unwrap()] ^= 1;
    fs::write(&path, corrupt_bytes).unwrap();
    cluster.restart_processes().await;
    for client in cluster.create_node_clients() {
        assert_eq!(count_named_failures(&client, &name).await, 4);
        assert!(
            client.get(create_get_request("other", "key", None)).await.unwrap().value.is_some()
        );
    }
    fs::write(path, bytes).unwrap();
    let client = cluster.create_client();
    wait_until("reads succeed again", async || count_named_failures(&client, &name).await == 0)
        .await;
}

#[tokio::test]
async fn missing_tail_segment_stops_recovery_instead_of_truncating_the_log() {
    let (mut cluster, (name, path, bytes)) = create_unindexed_segment().await;
    fs::remove_file(&path).unwrap();
    cluster.restart_without_waiting();
    let message = format!("bucket object {name} does not exist");
    wait_until("up names the segment", async || {
        cluster.supervisor.read_output().contains(&message)
    })
    .await;
    assert!(!cluster.get_path("cluster.json").exists());
    cluster.stop_processes().await;
    fs::write(path, bytes).unwrap();
    cluster.restart_processes().await;
    assert_eq!(count_named_failures(&cluster.create_client(), &name).await, 0);
}

#[tokio::test]
async fn index_proves_the_loss_of_the_last_segments() {
    let mut cluster = Cluster::start(&[]).await;
    cluster.create_client().put("acme", "key", VALUE).await.unwrap();
    cluster.wait_until_indexed().await;
    cluster.stop_processes().await;
    for prefix in ["log", "checkpoints"] {
        fs::remove_dir_all(cluster.get_path("bucket/objects").join(prefix)).ok();
    }
    // They sort before the manifest.
    let filler_directory = cluster.get_path("bucket/objects/index/0");
    fs::create_dir_all(&filler_directory).unwrap();
    for index in 0..10_000 {
        fs::write(filler_directory.join(format!("0-{index}.object")), "").unwrap();
    }
    let [directory, copy] = ["", "copy"].map(|name| cluster.get_path(name).display().to_string());
    for command in [&["verify"][..], &["rebuild-index"], &["backup", &copy]] {
        let output = cluster.run_command(&[command, &["--data-dir", &directory]].concat()).await;
        let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        assert!(!output.status.success() && text.contains("has indexed txid 1"), "{text}");
    }
    cluster.restart_without_waiting();
    let has_refused =
        async || cluster.read_logs().values().any(|log| log.contains("has indexed txid 1"));
    wait_until("a sequencer refuses the store", has_refused).await;
}

/// The delay stands for millions of delete markers.
#[tokio::test]
async fn sequencer_serves_only_after_a_slow_listing_of_the_index() {
    let cluster = Cluster::start(&["--sequencers=1"]).await;
    let process_id = cluster.get_active_sequencer().await.pid;
    let has_checkpoint = async || !cluster.list_objects("checkpoints/state").await.is_empty();
    wait_until("a checkpoint exists", has_checkpoint).await;
    let fault =
        json!({"method": "LIST", "prefix": "index/", "action": "delay", "delay_ms": 15_000});
    cluster.set_faults(json!([fault])).await;
    let start = std::time::Instant::now();
    cluster.restart_process(process_id, Signal::KILL).await;
    let client = cluster.create_client();
    wait_until("a put succeeds", async || client.put("acme", "key", VALUE).await.is_ok()).await;
    assert!(start.elapsed().as_secs() >= 15, "{:?}", start.elapsed());
}

#[tokio::test]
async fn status_names_the_segment_whose_loss_stops_recovery() {
    let cluster = Cluster::start(&[]).await;
    cluster.wait_for_standby().await;
    cluster.create_client().put("acme", "key", VALUE).await.unwrap();
    let active_id = cluster.get_active_sequencer().await.pid;
    send_signal(active_id, Signal::STOP);
    cluster.delete_objects("log").await;
    send_signal(active_id, Signal::KILL);
    let names_segment = async || {
        let output = cluster.run_command(&["status", "--check"]).await;
        String::from_utf8_lossy(&output.stderr).contains("bucket object log/")
            && output.status.code() == Some(9)
    };
    wait_until("status names a segment", names_segment).await;
}

#[tokio::test]
async fn verification_that_has_ended_is_not_continued() {
    let cluster = Cluster::start(&["--shards=1"]).await;
    cluster.create_client().put("acme", "key", VALUE).await.unwrap();
    cluster.wait_until_indexed().await;
    let verify_part = async |part, directory| {
        let directory = cluster.get_path(directory).display().to_string();
        let arguments = ["verify", "--part", part, "--state-dir", &directory];
        cluster.run_command(&arguments).await.status.success()
    };
    let (layers, segments) =
        (cluster.list_objects("index").await, cluster.list_objects("log").await);
    let layer = layers.iter().find(|path| path.as_ref().ends_with(".transactions")).unwrap();
    // Each part has its own directory, as on machines without a shared file system.
    assert!(verify_part("1/2", "first").await && verify_part("2/2", "second").await);
    cluster.modify_object(layer, |bytes| bytes[30] ^= 1).await;
    assert!(!verify_part("1/2", "first").await || !verify_part("2/2", "second").await);
    assert!(!verify_part("1/1", "whole").await);
    cluster.modify_object(layer, |bytes| bytes[30] ^= 1).await;
    cluster.modify_object(&segments[0], |bytes| bytes[30] ^= 1).await;
    assert!(!verify_part("1/1", "whole").await);
}
