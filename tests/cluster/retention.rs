//! History expires explicitly, its objects leave the bucket, and live keys stay.

use futures::{StreamExt, TryStreamExt};
use logkv_client::{Client, Error, ErrorCode, Txid, v1};
use logkv_log::format::SEAL;
use object_store::ObjectStore;
use object_store::path::Path;
use rustix::process::Signal;

use crate::support::{
    Cluster, Workload, create_get_request, read_history, read_snapshot, send_signal, sleep_ms,
    wait_until,
};

/// Sends every kind of request that names `txid`, and returns their errors.
pub async fn collect_errors(client: &Client, txid: u64, cursor: &str) -> Vec<Error> {
    let (tenant, point) = (String::from("acme"), Some(v1::Point::from(Txid(txid))));
    let scan = v1::ScanRequest { tenant: tenant.clone(), cursor: cursor.into(), ..<_>::default() };
    let diff = v1::DiffRequest { tenant: tenant.clone(), from: point.clone(), ..<_>::default() };
    let watch = v1::WatchRequest { tenant, selector: None, after: point };
    vec![
        client.get(create_get_request("acme", "a", Some(txid))).await.unwrap_err(),
        read_snapshot(client, "acme", "", Some(txid)).await.unwrap_err(),
        client.scan(scan).await.unwrap_err(),
        client.diff(diff).await.unwrap_err(),
        read_history(client, "acme", "", txid).await.unwrap_err(),
        client.watch(watch).next().await.unwrap().unwrap_err(),
    ]
}

/// Omits the seals of an epoch that has ended, which are never deleted.
async fn list_segments(cluster: &Cluster, prefix: &str) -> Vec<Path> {
    (cluster.open_store().list(Some(&prefix.into())))
        .try_filter(|object| std::future::ready(object.size != SEAL.len() as u64))
        .map_ok(|object| object.location)
        .try_collect()
        .await
        .unwrap()
}

/// Waits until no segment that exists now is left.
async fn wait_for_segment_deletion(cluster: &Cluster) {
    let expired = list_segments(cluster, "log").await;
    wait_until("the expired segments are deleted", async || {
        cluster.list_objects("log").await.iter().all(|path| !expired.contains(path))
    })
    .await;
}

#[tokio::test]
async fn idle_store_expires_its_history_and_keeps_its_live_keys() {
    let mut cluster = Cluster::start(&[]).await;
    let client = cluster.create_client();
    let mut txids = Vec::new();
    for key in ["a", "b", "c"] {
        txids.push(client.put("acme", key, key.repeat(1000)).await.unwrap().txid);
    }
    let first_page = v1::ScanRequest { tenant: "acme".into(), limit: Some(1), ..<_>::default() };
    let cursor = client.scan(first_page).await.unwrap().next_cursor;
    let last_txid = client.delete("acme", "b").await.unwrap().txid;
    let expected = read_snapshot(&client, "acme", "", None).await.unwrap();
    assert_eq!(expected.keys().collect::<Vec<_>>(), ["a", "c"]);
    let check_floor = async |cluster: &Cluster| {
        for client in cluster.create_node_clients() {
            for error in collect_errors(&client, txids[2], &cursor).await {
                assert_eq!(error.get_code(), ErrorCode::HistoryExpired, "{error}");
                assert!(error.retention_floor_txid >= Some(last_txid));
            }
            assert_eq!(read_snapshot(&client, "acme", "", None).await.unwrap(), expected);
        }
    };
    cluster.shorten_retention(3000).await;
    wait_for_segment_deletion(&cluster).await;
    check_floor(&cluster).await;

    // A longer retention at startup brings nothing back, and txids continue above the deleted log.
    cluster.options.push("--retention=90d".into());
    cluster.restart_cold().await;
    check_floor(&cluster).await;
    assert!(cluster.create_client().put("acme", "d", "").await.unwrap().txid > last_txid);
}

#[tokio::test]
async fn only_an_explicit_command_shortens_the_retention() {
    let mut cluster = Cluster::start(&[]).await;
    let client = cluster.create_client();
    let old_txid = client.put("acme", "a", "old").await.unwrap().txid;
    client.put("acme", "a", "new").await.unwrap();
    cluster.options.push("--retention=1s".into());
    cluster.restart_cold().await;
    sleep_ms(5000).await;
    let (client, request) =
        (cluster.create_client(), create_get_request("acme", "a", Some(old_txid)));
    assert_eq!(cluster.get_status().await.retention_ms, 90 * 86_400_000);
    assert_eq!(client.get(request.clone()).await.unwrap().value.unwrap(), "old");
    cluster.shorten_retention(1000).await;
    let is_expired = |error: Error| error.get_code() == ErrorCode::HistoryExpired;
    wait_until("the old version has expired", async || {
        client.get(request.clone()).await.is_err_and(is_expired)
    })
    .await;
}

/// The paused processes' next segments are deleted meanwhile, and they must not take that for the head.
#[tokio::test]
async fn sequencer_and_node_that_are_paused_past_the_retention_stay_fenced() {
    let mut cluster = Cluster::start(&["--retention=12s"]).await;
    let mut workload = Workload::start(&cluster).await;
    let paused_epoch = cluster.wait_for_standby().await.epoch;
    let process_ids = [cluster.get_active_sequencer().await.pid, cluster.get_node(0).pid];
    process_ids.iter().for_each(|id| send_signal(*id, Signal::STOP));
    workload.wait_for_progress().await;
    let prefix = format!("log/{:010}", paused_epoch + 1);
    let successor_segments = list_segments(&cluster, &prefix).await;
    assert!(!successor_segments.is_empty(), "{prefix} has no segment");
    wait_until("the successor's first segments are deleted", async || {
        let segments = cluster.list_objects(&prefix).await;
        !successor_segments.iter().any(|path| segments.contains(path))
    })
    .await;
    process_ids.iter().for_each(|id| send_signal(*id, Signal::CONT));
    // The resumed sequencer briefly reports the standby of its own epoch.
    cluster
        .wait_for_status("the successor has a standby", |status| {
            status.epoch > paused_epoch && !status.standby_addresses.is_empty()
        })
        .await;
    cluster.check_command(&["handoff"]).await;
    let ledger = workload.finish_traffic(&cluster).await;
    ledger.verify_latest_state(&cluster).await;
    cluster.restart_cold().await;
    ledger.verify_latest_state(&cluster).await;
}
