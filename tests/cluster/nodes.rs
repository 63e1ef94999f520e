//! Compute nodes fail, and return with old, foreign, corrupt or unusable disks.

use std::fs;
use std::path::{Path, PathBuf};

use reqwest::Method;
use rustix::process::Signal;

use crate::support::{
    Cluster, Ledger, Process, Workload, create_get_request, send_signal, wait_until,
};

#[tokio::test]
async fn client_hides_a_killed_a_terminated_and_a_paused_node() {
    let cluster = Cluster::start(&[]).await;
    let mut workload = Workload::start(&cluster).await;
    for (index, signal) in [Signal::KILL, Signal::TERM].into_iter().enumerate() {
        cluster.restart_process(cluster.get_node(index).pid, signal).await;
        workload.wait_for_progress().await;
    }
    let paused = cluster.get_node(2);
    send_signal(paused.pid, Signal::STOP);
    cluster
        .wait_for_status("the node is removed", |status| {
            status.nodes.iter().all(|node| node.url != paused.url)
        })
        .await;
    // The index moves on, so the node cannot continue from its old tail.
    let txid = cluster.get_status().await.committed_txid;
    cluster
        .wait_for_status("the index is ahead", |status| {
            status
                .shards
                .iter()
                .all(|shard| shard.watermark_txid > txid || shard.tail_record_count == 0)
        })
        .await;
    send_signal(paused.pid, Signal::CONT);
    assert_eq!(workload.finish_and_verify(&cluster).await.list_write_errors(), []);
}

#[tokio::test]
async fn watches_resume_after_all_nodes_are_killed_at_once() {
    let cluster = Cluster::start(&[]).await;
    let mut workload = Workload::start(&cluster).await;
    for _ in 0..3 {
        let nodes = cluster.read_description().compute_nodes;
        futures::future::join_all(
            nodes.iter().map(|node| cluster.restart_process(node.pid, Signal::KILL)),
        )
        .await;
        workload.wait_for_progress().await;
    }
    workload.finish_and_verify(&cluster).await;
}

fn list_files(directory: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    paths.flat_map(|path| if path.is_dir() { list_files(&path) } else { vec![path] }).collect()
}

/// Returns a stopped cluster whose nodes have the index in their disk caches.
async fn fill_caches() -> (Cluster, Ledger) {
    let mut cluster = Cluster::start(&[]).await;
    let mut workload = Workload::start(&cluster).await;
    for _ in 0..10 {
        workload.wait_for_progress().await;
    }
    let ledger = workload.finish_traffic(&cluster).await;
    cluster.wait_until_indexed().await;
    wait_until("the caches have files", async || list_files(&cluster.get_path("cache")).len() >= 6)
        .await;
    ledger.verify_nodes(&cluster).await;
    cluster.stop_processes().await;
    (cluster, ledger)
}

#[tokio::test]
async fn corrupt_cache_files_are_fetched_again() {
    let (mut cluster, ledger) = fill_caches().await;
    let corruptions: [fn(&mut Vec<u8>); 4] = [
        |bytes| bytes.iter_mut().step_by(97).for_each(|byte| *byte ^= 1),
        |bytes| bytes.iter_mut().rev().take(40).for_each(|byte| *byte ^= 1),
        |bytes| bytes.fill(0),
        |bytes| bytes.truncate(bytes.len() / 2),
    ];
    for corrupt in corruptions {
        for path in list_files(&cluster.get_path("cache")) {
            let mut bytes = fs::read(&path).unwrap();
            corrupt(&mut bytes);
            fs::write(path, bytes).unwrap();
        }
        cluster.restart_processes().await;
        ledger.verify_nodes(&cluster).await;
        cluster.stop_processes().await;
    }
}

#[tokio::test]
async fn old_and_foreign_caches_change_no_answer() {
    let ((mut cluster, ledger), (other_cluster, _)) = tokio::join!(fill_caches(), fill_caches());
    let (cache_path, old_cache_path) = (cluster.get_path("cache"), cluster.get_path("old-cache"));
    fs::rename(&cache_path, &old_cache_path).unwrap();
    fs::rename(other_cluster.get_path("cache"), &cache_path).unwrap();
    cluster.restart_processes().await;
    let ledger = Workload::resume_traffic(&cluster, ledger).await.finish_and_verify(&cluster).await;
    cluster.wait_until_indexed().await;
    cluster.stop_processes().await;
    fs::remove_dir_all(&cache_path).unwrap();
    fs::rename(old_cache_path, cache_path).unwrap();
    cluster.restart_processes().await;
    ledger.verify_nodes(&cluster).await;
}

#[tokio::test]
async fn tiny_and_unwritable_caches_change_no_answer() {
    let (mut cluster, ledger) = fill_caches().await;
    // A file in the directory's position makes every write fail, as a full disk does.
    let cache_directory = cluster.get_node(0).cache_dir;
    fs::remove_dir_all(&cache_directory).unwrap();
    fs::write(cache_directory, "").unwrap();
    cluster.options.extend(["--cache-size=1KiB".into(), "--memory-size=1KiB".into()]);
    cluster.restart_processes().await;
    Workload::resume_traffic(&cluster, ledger).await.finish_and_verify(&cluster).await;
}

/// Writes 24 MB to the keys `0` to `2999` of the tenant `acme`.
async fn write_large_state(cluster: &Cluster) {
    let client = cluster.create_client();
    let create_value = || Vec::from_iter((0..2000).flat_map(|_| rand::random::<[u8; 4]>()));
    for first in (0..3000).step_by(500) {
        let writes = (first..first + 500)
            .map(|index| client.put("acme", format!("{index}"), create_value()));
        futures::future::try_join_all(writes).await.unwrap();
    }
    cluster.wait_until_indexed().await;
}

async fn wait_until_warm(cluster: &Cluster) {
    let url = format!("{}/readyz?warm=true", cluster.get_node(0).url);
    wait_until("the node is warm", async || {
        let response = cluster.create_http_request(Method::GET, &url).send().await;
        response.is_ok_and(|response| response.status().is_success())
    })
    .await;
}

#[tokio::test]
async fn only_node_reloads_its_hot_rows_after_a_restart_and_saves_no_deleted_key() {
    let cluster = Cluster::start(&["--compute-nodes=1", "--memory-size=16MiB"]).await;
    write_large_state(&cluster).await;
    let (client, keys) = (cluster.create_client(), (0..20).map(|index| (index * 100).to_string()));
    let read_key =
        async |key: &str| client.get(create_get_request("acme", key, None)).await.unwrap();
    client.put("acme", "deleted-key", vec![1]).await.unwrap();
    for key in keys.clone().chain(["deleted-key".into()]) {
        read_key(&key).await;
    }
    client.delete("acme", "deleted-key").await.unwrap();
    let node = cluster.get_node(0);
    cluster.restart_process(node.pid, Signal::TERM).await;
    wait_until_warm(&cluster).await;
    assert_eq!(cluster.sum_metric("logkv_node_warmed_rows_total").await, 20.0);
    let count_reads = || cluster.sum_metric("logkv_cache_disk_reads_total{cause=\"request\"");
    let read_count = count_reads().await;
    for key in keys {
        read_key(&key).await;
    }
    assert_eq!(count_reads().await, read_count);
}

#[tokio::test]
async fn status_names_a_tenant_that_exceeds_the_cache_of_its_node() {
    let options = ["--compute-nodes=1", "--memory-size=4MiB", "--cache-size=8MiB"];
    let cluster = Cluster::start(&options).await;
    cluster.create_client().put("small", "key", vec![1]).await.unwrap();
    write_large_state(&cluster).await;
    let has_problem = |status: &logkv_protocol::v1::Status| {
        status.problems.concat().contains("tenant_size: the current state of tenant acme has")
    };
    cluster.wait_for_status("it names the tenant", has_problem).await;
}

#[tokio::test]
async fn node_with_a_growth_share_caches_more_than_its_initial_size() {
    let cluster = Cluster::start(&["--compute-nodes=0"]).await;
    let mut command = cluster.create_command(&["compute", "--threads=2", "--listen=127.0.0.1:0"]);
    command.args(["--cache-size=1MiB", "--cache-growth-share=0.5", "--cache-dir=growing"]);
    let mut node = Process::start(&mut command, &cluster.get_path("logs/growing.log"));
    let client = cluster.create_direct_client(&node.wait_for_address().await);
    let mut key_count = 0;
    wait_until("the cache exceeds its initial size", async || {
        key_count += 1;
        let value = Vec::from_iter((0..20_000_u64).map(|index| (index * key_count % 251) as u8));
        client.put("acme", format!("key{key_count}"), value).await.unwrap();
        client.get_status().await.unwrap().cache.unwrap().disk_size_bytes > 1 << 20
    })
    .await;
}
