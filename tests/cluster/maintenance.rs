//! `logkv verify` and `logkv rebuild-index`.

use logkv_log::format::{Challenge, Epoch};
use serde_json::Value;
use tokio::io::AsyncWriteExt;
use tokio::net::TcpListener;
use tokio_util::task::AbortOnDropHandle;

use crate::support::{Cluster, Workload, create_command, wait_until};

/// Returns the problems that `logkv verify` reports.
async fn list_problems(cluster: &Cluster) -> Vec<String> {
    let output = cluster.run_command(&["verify", "--json"]).await;
    let report: Value =
        serde_json::from_slice(&output.stdout).unwrap_or_else(|_| panic!("{output:?}"));
    let problems: Vec<String> = serde_json::from_value(report["problems"].clone()).unwrap();
    assert_eq!(output.status.success(), problems.is_empty(), "{report}");
    problems
}

#[tokio::test]
async fn rebuild_under_writes_restores_every_answer() {
    let mut cluster = Cluster::start(&[]).await;
    let mut workload = Workload::start(&cluster).await;
    let has_index = async || !cluster.list_objects("index").await.is_empty();
    wait_until("the index has objects", has_index).await;
    cluster
        .wait_for_status("a shard has an index", |status| {
            status.shards.iter().any(|shard| shard.stored_size_bytes > 0)
        })
        .await;
    assert_eq!(list_problems(&cluster).await, [""; 0]);
    cluster.delete_objects("index").await;
    cluster.delete_objects("checkpoints").await;
    assert!(list_problems(&cluster).await.iter().any(|problem| problem.contains("index/")));
    cluster.check_command(&["rebuild-index"]).await;
    workload.wait_for_progress().await;
    let ledger = workload.finish_and_verify(&cluster).await;
    assert_eq!(list_problems(&cluster).await, [""; 0]);
    cluster.restart_cold().await;
    ledger.verify_nodes(&cluster).await;
}

#[tokio::test]
async fn verify_names_a_corrupt_segment_and_a_corrupt_layer() {
    let cluster = Cluster::start(&[]).await;
    cluster.create_client().put("acme", "key", vec![7; 1000]).await.unwrap();
    cluster.wait_until_indexed().await;
    let layers = cluster.list_objects("index").await;
    let layer = layers.iter().find(|path| path.as_ref().ends_with(".transactions")).unwrap();
    let segment = &cluster.list_objects("log").await[0];
    for path in [layer, segment] {
        cluster.modify_object(path, |bytes| bytes[30] ^= 1).await;
        let problems = list_problems(&cluster).await;
        assert!(problems.iter().any(|problem| problem.contains(path.as_ref())), "{problems:?}");
    }
}

#[tokio::test]
async fn stopped_cluster_is_rebuilt_from_snapshots_after_its_log_was_deleted() {
    let mut cluster = Cluster::start(&["--shards=2"]).await;
    if cluster.read_description().bucket.url.is_none() {
        // Only the stand-in has a directory to open.
        return;
    }
    let ledger = Workload::start(&cluster).await.finish_traffic(&cluster).await;
    cluster.shorten_retention(2000).await;
    let has_expired = async || {
        !cluster.list_objects("snapshots/log").await.is_empty()
            && cluster.list_objects("log").await.len() < 10
    };
    wait_until("the written segments are deleted", has_expired).await;
    cluster.stop_processes().await;
    for prefix in ["index", "checkpoints"] {
        std::fs::remove_dir_all(cluster.get_path("bucket/objects").join(prefix)).unwrap();
    }
    std::fs::remove_dir_all(cluster.get_path("cache")).unwrap();
    let directory = cluster.get_path("");
    for command in ["rebuild-index", "verify"] {
        cluster.check_command(&[command, "--data-dir", directory.to_str().unwrap()]).await;
    }
    cluster.restart_processes().await;
    ledger.verify_latest_state(&cluster).await;
}

#[tokio::test]
async fn stopped_cluster_is_rebuilt_despite_the_challenge_of_an_interrupted_run() {
    let mut cluster = Cluster::start(&["--sequencers=1"]).await;
    if cluster.read_description().bucket.url.is_none() {
        // Only the stand-in has a directory to open.
        return;
    }
    cluster.check_command(&["put", "key", "value"]).await;
    let name = Challenge::get_object_name(Epoch(cluster.get_status().await.epoch), 0);
    cluster.stop_processes().await;
    // Without the cluster's secret, the command's sequencer needs its own address in the challenge.
    std::fs::remove_file(cluster.get_path("cluster.json")).ok();
    let address = "127.0.0.1:1".into();
    let challenge = Challenge { node_count: 0, nonce: 1, has_clients: false, address };
    let path = cluster.get_path(&format!("bucket/objects/{name}.object"));
    std::fs::write(path, challenge.encode()).unwrap();
    let mut command = tokio::process::Command::from(create_command(&["rebuild-index"]));
    command.arg("--data-dir").arg(cluster.get_path("")).kill_on_drop(true);
    let output = command.output().await.unwrap();
    assert!(output.status.success(), "{output:?}");
}

#[tokio::test]
async fn stopped_cluster_is_rebuilt_while_another_program_has_its_sequencers_port() {
    for reply in [None, Some(&b""[..]), Some(b"HTTP/1.1 400 Bad Request\r\n\r\n")] {
        let mut cluster = Cluster::start(&["--sequencers=1"]).await;
        if cluster.read_description().bucket.url.is_none() {
            // Only the stand-in has a directory to open.
            return;
        }
        cluster.check_command(&["put", "key", "value"]).await;
        let address = cluster.get_status().await.sequencer_address;
        cluster.stop_processes().await;
        // If this fails, another program has the port already.
        let listener = TcpListener::bind(address).await;
        let _program = AbortOnDropHandle::new(tokio::spawn(async move {
            let (Ok(listener), mut silent_streams) = (listener, Vec::new()) else { return };
            while let Ok((mut stream, _)) = listener.accept().await {
                match reply {
                    Some(bytes) => drop(stream.write_all(bytes).await),
                    None => silent_streams.push(stream),
                }
            }
        }));
        std::fs::remove_dir_all(cluster.get_path("bucket/objects/checkpoints")).ok();
        let directory = cluster.get_path("");
        for command in ["rebuild-index", "verify"] {
            cluster.check_command(&[command, "--data-dir", directory.to_str().unwrap()]).await;
        }
    }
}
