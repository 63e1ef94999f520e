//! Bucket requests fail, conflict, lose their response or take effect late.

use futures::StreamExt;
use logkv_client::{Txid, v1};
use rustix::process::Signal;
use serde_json::json;

use crate::support::{
    Cluster, Workload, create_get_request, read_history, run_with_timeout, send_signal, sleep_ms,
    wait_until,
};

#[tokio::test]
async fn ambiguous_uploads_are_resolved_without_a_handoff() {
    let cluster = Cluster::start(&["--sequencers=1"]).await;
    let mut workload = Workload::start(&cluster).await;
    for action in ["drop_response", "conflict", "fail"] {
        let failed_count = cluster.get_bucket_statistics().await.total.failed_count;
        cluster
            .set_faults(
                json!([{"method": "PUT", "prefix": "log/", "action": action, "probability": 0.3}]),
            )
            .await;
        while cluster.get_bucket_statistics().await.total.failed_count < failed_count + 30 {
            workload.wait_for_progress().await;
        }
    }
    cluster.set_faults(json!([])).await;
    assert_eq!(workload.finish_and_verify(&cluster).await.list_write_errors(), []);
    assert_eq!(cluster.get_status().await.epoch, 1);
}

#[tokio::test]
async fn faults_on_every_prefix_with_kills_lose_nothing() {
    let mut cluster = Cluster::start_with_profile("degraded", &[]).await;
    let mut workload = Workload::start(&cluster).await;
    cluster
        .set_faults(json!([
            {"action": "fail", "probability": 0.05},
            {"action": "drop_response", "probability": 0.05},
            {"method": "PUT", "action": "conflict", "probability": 0.05},
            {"method": "DELETE", "action": "delay", "delay_ms": 6000},
        ]))
        .await;
    for node_index in 0..3 {
        cluster.restart_process(cluster.get_active_sequencer().await.pid, Signal::KILL).await;
        cluster.restart_process(cluster.get_node(node_index).pid, Signal::KILL).await;
        workload.wait_for_progress().await;
    }
    let ledger = workload.finish_traffic(&cluster).await;
    cluster.wait_until_indexed().await;
    cluster.options = vec!["--bucket-profile=instant".into()];
    cluster.restart_cold().await;
    ledger.verify_nodes(&cluster).await;
}

#[tokio::test]
async fn killed_bucket_keeps_what_it_acknowledged() {
    let mut cluster = Cluster::start(&[]).await;
    let mut workload = Workload::start(&cluster).await;
    for _ in 0..5 {
        cluster.restart_process(cluster.read_description().bucket.pid.unwrap(), Signal::KILL).await;
        workload.wait_for_progress().await;
    }
    let ledger = workload.finish_traffic(&cluster).await;
    cluster.restart_cold().await;
    ledger.verify_nodes(&cluster).await;
}

/// The successor assigns the same txids to the retried writes; then the old uploads are stored.
#[tokio::test]
async fn uploads_that_land_after_a_takeover_are_not_part_of_the_log() {
    let mut cluster = Cluster::start(&[]).await;
    let mut workload = Workload::start(&cluster).await;
    let status = cluster.wait_for_standby().await;
    let paused = cluster.get_active_sequencer().await;
    let prefix = format!("log/{:010}/", status.epoch);
    let count_puts = async || cluster.get_bucket_statistics().await.prefixes["log"].put_count;
    cluster
        .set_faults(
            json!([{"method": "PUT", "prefix": prefix, "action": "delay", "delay_ms": 4000}]),
        )
        .await;
    let put_count = count_puts().await;
    // Each write is cut into a later slot, so that some land above the successor's seals.
    let (client, mut late_writes) = (cluster.create_client(), Vec::new());
    for index in 0..30 {
        let client = client.clone();
        late_writes
            .push(tokio::spawn(async move { client.put("late", format!("{index:02}"), "").await }));
        sleep_ms(10).await;
    }
    assert!(count_puts().await > put_count);
    send_signal(paused.pid, Signal::STOP);
    cluster.set_faults(json!([])).await;
    workload.wait_for_progress().await;
    send_signal(paused.pid, Signal::CONT);
    let staging_path = cluster.get_path("bucket/staging");
    let ledger = workload.finish_traffic(&cluster).await;
    wait_until("the delayed uploads have landed", async || {
        staging_path.read_dir().unwrap().count() == 0
    })
    .await;
    let responses = futures::future::try_join_all(late_writes).await.unwrap();
    let mut txids: Vec<_> = responses.into_iter().map(|response| response.unwrap().txid).collect();
    txids.sort();
    cluster.restart_cold().await;
    ledger.verify_nodes(&cluster).await;
    let history = read_history(&cluster.create_client(), "late", "", 0).await.unwrap();
    assert_eq!(history.into_iter().map(|commit| commit.0).collect::<Vec<_>>(), txids);
}

#[tokio::test]
async fn durable_segment_after_a_missing_one_is_not_visible() {
    let cluster = Cluster::start(&[]).await;
    let client = cluster.create_client();
    let first_txid = client.put("acme", "key", "committed").await.unwrap().txid;
    let mut watch = client.watch(v1::WatchRequest {
        tenant: "acme".into(),
        selector: None,
        after: Some(Txid(first_txid).into()),
    });
    let prefix = format!("log/{:010}", cluster.get_status().await.epoch);
    let missing_slot = cluster.list_objects(&prefix).await.len() + 5;
    let missing_name = format!("{prefix}/{missing_slot:012}");
    cluster.set_faults(json!([{"method": "PUT", "prefix": missing_name, "action": "fail"}])).await;
    let start_put = |tenant: &'static str| {
        let client = client.clone();
        tokio::spawn(async move { client.put(tenant, "key", "uncommitted").await.unwrap().txid })
    };
    wait_until("an upload has failed", async || {
        start_put("filler");
        cluster.get_bucket_statistics().await.total.failed_count > 0
    })
    .await;
    let put = start_put("acme");
    wait_until("a later segment holds the write", async || {
        let paths = cluster.list_objects("log").await;
        let read_file = |path| {
            std::fs::read(cluster.get_path(&format!("bucket/objects/{path}.object"))).unwrap()
        };
        let mut later_segments =
            paths.iter().filter(|path| *path.as_ref() > *missing_name).map(read_file);
        later_segments.any(|bytes| bytes.windows(4).any(|window| window == b"acme"))
    })
    .await;
    for node_client in cluster.create_node_clients() {
        let response = node_client.get(create_get_request("acme", "key", None)).await.unwrap();
        assert_eq!(response.value.unwrap(), "committed");
    }
    assert!(!put.is_finished());

    // The successor seals the missing slot, so the write commits in the next epoch.
    let sequencer_id = cluster.get_active_sequencer().await.pid;
    send_signal(sequencer_id, Signal::STOP);
    cluster.set_faults(json!([])).await;
    cluster.restart_process(sequencer_id, Signal::KILL).await;
    let expected = [put.await.unwrap(), client.delete("acme", "key").await.unwrap().txid];
    let mut txids = Vec::new();
    while txids.last() < expected.last() {
        let batch = run_with_timeout("the watch delivers", watch.next()).await.unwrap().unwrap();
        txids.extend(batch.transactions.iter().map(|transaction| transaction.txid));
    }
    assert_eq!(txids, expected);
}

/// A catch-up must retry a failed read, never skip to the next file.
#[tokio::test]
async fn cold_reads_and_replays_are_complete_although_gets_fail() {
    let mut cluster = Cluster::start(&[]).await;
    let mut ledger = Workload::start(&cluster).await.finish_traffic(&cluster).await;
    cluster.wait_until_indexed().await;
    ledger = Workload::resume_traffic(&cluster, ledger).await.finish_traffic(&cluster).await;
    cluster.wait_until_indexed().await;
    cluster.options.extend(["--cache-size=0".into(), "--memory-size=0".into()]);
    cluster.restart_cold().await;
    cluster
        .set_faults(
            json!([{"method": "GET", "prefix": "index/", "action": "fail", "probability": 0.1}]),
        )
        .await;
    ledger.verify_answers(&cluster.create_client(), 0).await.unwrap();
    assert!(cluster.get_bucket_statistics().await.total.failed_count > 0);
}
