//! The bucket alone holds everything that was acknowledged.

use logkv_client::{ErrorCode, v1};
use rustix::process::Signal;

use crate::support::{
    Cluster, Workload, create_get_request, read_history, send_signal, sleep_ms, wait_for_value,
};

#[tokio::test]
async fn killing_everything_and_deleting_the_caches_loses_nothing() {
    let mut cluster = Cluster::start(&[]).await;
    let mut workload = Workload::start(&cluster).await;
    for is_partly_indexed in [false, true] {
        if is_partly_indexed {
            let has_index =
                |status: &v1::Status| status.shards.iter().any(|shard| shard.stored_size_bytes > 0);
            cluster.wait_for_status("a shard has an index", has_index).await;
        }
        cluster.kill_processes().await;
        let ledger = workload.interrupt_traffic().await;
        std::fs::remove_dir_all(cluster.get_path("cache")).unwrap();
        cluster.restart_processes().await;
        workload = Workload::resume_traffic(&cluster, ledger).await;
    }
    let ledger = workload.finish_and_verify(&cluster).await;
    cluster.wait_until_indexed().await;
    cluster.restart_cold().await;
    ledger.verify_nodes(&cluster).await;
}

#[tokio::test]
async fn graceful_restart_under_load_keeps_the_data_and_the_admin_token() {
    let mut cluster = Cluster::start_with_profile("reference", &[]).await;
    let admin_token = cluster.read_description().admin_token;
    let workload = Workload::start(&cluster).await;
    cluster.stop_processes().await;
    let ledger = workload.interrupt_traffic().await;
    cluster.options.push("--compute-nodes=1".into());
    cluster.restart_processes().await;
    assert_eq!(cluster.read_description().admin_token, admin_token);
    Workload::resume_traffic(&cluster, ledger).await.finish_and_verify(&cluster).await;
}

#[tokio::test]
async fn one_request_id_gives_one_record_across_nodes_handoffs_and_restarts() {
    let mut cluster = Cluster::start(&[]).await;
    let request = v1::TransactRequest {
        tenant: "acme".into(),
        // The retries find this condition false, and must still succeed.
        conditions: vec![v1::Condition::has_version("key", 0)],
        mutations: vec![v1::Mutation::put("key", "first")],
        request_id: cluster.create_client().create_request_id().to_bytes(),
        ..Default::default()
    };
    let original = cluster.create_client().transact(request.clone()).await.unwrap();
    let later = cluster.create_client().put("acme", "key", "second").await.unwrap();
    let assert_deduplicated = async |cluster: &Cluster| {
        for client in cluster.create_node_clients() {
            assert_eq!(client.transact(request.clone()).await.unwrap(), original);
            let other = v1::TransactRequest {
                mutations: vec![v1::Mutation::delete("key")],
                conditions: Vec::new(),
                ..request.clone()
            };
            assert_eq!(
                client.transact(other).await.unwrap_err().get_code(),
                ErrorCode::InvalidArgument
            );
            let history = read_history(&client, "acme", "", 0).await.unwrap();
            assert_eq!(
                history.iter().map(|commit| commit.0).collect::<Vec<_>>(),
                [original.txid, later.txid]
            );
        }
    };
    assert_deduplicated(&cluster).await;
    cluster.restart_process(cluster.get_active_sequencer().await.pid, Signal::KILL).await;
    assert_deduplicated(&cluster).await;
    cluster.wait_until_indexed().await;
    // A checkpoint then covers the write, so recovery must go back for its request ID.
    sleep_ms(2500).await;
    cluster.restart_cold().await;
    assert_deduplicated(&cluster).await;
}

#[tokio::test]
async fn node_that_starts_without_a_sequencer_serves_reads_at_a_txid() {
    let cluster = Cluster::start(&["--compute-nodes=1"]).await;
    let (client, description) = (cluster.create_client(), cluster.read_description());
    let indexed_txid = client.put("acme", "key", "indexed").await.unwrap().txid;
    cluster.wait_until_indexed().await;
    let tail_txid = client.put("acme", "key", "tail").await.unwrap().txid;
    let signal_sequencers =
        |signal| description.sequencers.iter().for_each(|process| send_signal(process.pid, signal));
    signal_sequencers(Signal::STOP);
    send_signal(cluster.get_node(0).pid, Signal::KILL);
    for (txid, expected) in [(tail_txid, "tail"), (indexed_txid, "indexed")] {
        let read = async || client.get(create_get_request("acme", "key", Some(txid))).await.ok();
        let response = wait_for_value("the node has read the log", read).await;
        assert_eq!(response.value.unwrap(), expected);
    }
    signal_sequencers(Signal::CONT);
    client.put("acme", "key", "later").await.unwrap();
    let latest = client.get(create_get_request("acme", "key", None)).await.unwrap();
    assert_eq!(latest.value.unwrap(), "later");
}
