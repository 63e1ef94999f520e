//! The Rust client while nodes and sequencers fail, and the errors of a node without a sequencer.

use std::cell::Cell;
use std::collections::BTreeMap;

use futures::future::join_all;
use futures::{StreamExt, TryStreamExt};
use logkv_client::FollowEvent;
use logkv_protocol::{ErrorCode, v1};

use crate::support::*;

const WRITER_COUNT: usize = 8;
/// The writes before the fault, and after it.
const PHASE_WRITE_COUNT: usize = 100;

async fn start_redundant_cluster() -> Cluster {
    let configure_sequencer = |config: &mut logkv_sequencer::SequencerConfig| {
        config.replica_count = 2;
    };
    let config = ClusterConfig {
        sequencer_count: 2,
        node_count: 3,
        configure_sequencer,
        ..Default::default()
    };
    Cluster::start_with(config).await
}

async fn find_active_sequencer(cluster: &Cluster) -> usize {
    let address = cluster.admin.get_status().await.unwrap().sequencer_address;
    cluster.sequencers.iter().position(|process| process.address == address).unwrap()
}

/// Writes, reads and watches while `inject_fault` runs, and keeps its result until the end. No
/// request may fail, and the history and the watch must have each write exactly once.
async fn expect_no_failure<T>(inject_fault: impl AsyncFnOnce(&mut Cluster) -> T) {
    let mut cluster = start_redundant_cluster().await;
    let (client, write_count, is_running) = (cluster.admin.clone(), Cell::new(0), Cell::new(true));
    let request = v1::WatchRequest { tenant: "acme".into(), ..Default::default() };
    let (mut watch, mut sink_watch) =
        (client.watch(request.clone()), watch_with_sink(&client, request));
    watch.try_next().await.unwrap();
    sink_watch.try_next().await.unwrap();
    let run_writer = async |writer_index: usize| {
        let (key, mut txids) = (writer_index.to_string(), Vec::new());
        while is_running.get() {
            // Half of the writers have a condition, which a retry of a committed write would fail.
            let conditions = [create_condition(&key, txids.last().copied().unwrap_or(0))];
            let request = v1::TransactRequest {
                tenant: "acme".into(),
                conditions: conditions[..writer_index % 2].into(),
                mutations: vec![v1::Mutation::put(&key, "")],
                ..Default::default()
            };
            let txid = client.transact(request).await.unwrap().txid;
            let read = v1::GetRequest { tenant: "acme".into(), key: key.clone(), as_of: None };
            assert_eq!(client.get(read).await.unwrap().txid, txid);
            txids.push(txid);
            write_count.set(write_count.get() + 1);
        }
        txids
    };
    let run_phases = async {
        wait_until(async || write_count.get() >= PHASE_WRITE_COUNT).await;
        let fault = inject_fault(&mut cluster).await;
        write_count.set(0);
        wait_until(async || write_count.get() >= PHASE_WRITE_COUNT).await;
        is_running.set(false);
        fault
    };
    let (txids, _fault) = tokio::join!(join_all((0..WRITER_COUNT).map(run_writer)), run_phases);
    let mut expected = txids.concat();
    expected.sort_unstable();
    let history =
        client.history(v1::HistoryRequest { tenant: "acme".into(), ..Default::default() });
    for mut batches in [watch, sink_watch, history] {
        let transactions = read_transactions(&mut batches, *expected.last().unwrap()).await;
        assert_eq!(list_txids(&transactions), expected);
    }
}

#[tokio::test]
async fn client_survives_the_loss_of_all_nodes_but_one() {
    expect_no_failure(async |cluster| {
        let replica_index = cluster.find_replica("acme").await;
        cluster.nodes[replica_index].kill_process();
        cluster.nodes[(replica_index + 1) % 3].kill_process();
    })
    .await;
}

#[tokio::test]
async fn client_survives_a_paused_node() {
    expect_no_failure(async |cluster| {
        cluster.nodes[cluster.find_replica("acme").await].pause_process()
    })
    .await;
}

#[tokio::test]
async fn client_survives_a_graceful_shutdown() {
    expect_no_failure(async |cluster| {
        let replica_index = cluster.find_replica("acme").await;
        cluster.nodes[replica_index].stop_gracefully().await;
    })
    .await;
}

#[tokio::test]
async fn client_survives_a_killed_sequencer() {
    expect_no_failure(async |cluster| {
        let active_index = find_active_sequencer(cluster).await;
        cluster.sequencers[active_index].kill_process();
    })
    .await;
}

#[tokio::test]
async fn client_survives_a_paused_sequencer() {
    expect_no_failure(async |cluster| {
        cluster.sequencers[find_active_sequencer(cluster).await].pause_process()
    })
    .await;
}

#[tokio::test]
async fn client_survives_a_requested_handoff() {
    expect_no_failure(async |cluster| {
        let http = cluster.create_api(Interface::Http, 0, ADMIN_TOKEN).http;
        let before = http.get("/v1/status").await.parse_json();
        let after = http.send("POST", "/v1/handoff", &[], "").await.parse_json();
        assert!(after["epoch"].as_u64() > before["epoch"].as_u64(), "{after}");
        assert_eq!(after["sequencer_address"], before["standby_addresses"][0]);
    })
    .await;
}

#[tokio::test]
async fn snapshot_then_follow_misses_no_change_across_a_node_failure() {
    let mut cluster = start_redundant_cluster().await;
    let api = cluster.create_api(Interface::Client, 0, ADMIN_TOKEN).with_tenant("acme");
    let keys: Vec<_> = (0..2500).map(|index| format!("{index:04}")).collect();
    for chunk in keys.chunks(1000) {
        api.write([], Vec::from_iter(chunk.iter().map(|key| v1::Mutation::put(key, ""))))
            .await
            .unwrap();
    }
    let mut events = cluster.admin.snapshot_then_follow("acme", "");
    let first_page = events.next().await;
    let last_txid = api.delete("2400").await.unwrap();
    let replica_index = cluster.find_replica("acme").await;
    cluster.nodes[replica_index].kill_process();
    let (mut events, mut state) =
        (futures::stream::iter(first_page).chain(events), BTreeMap::new());
    let transaction = loop {
        match limit_time(events.try_next()).await.unwrap().unwrap() {
            FollowEvent::Snapshot(page) => {
                state.extend(page.items.into_iter().map(|item| (item.key, item.txid)))
            }
            FollowEvent::Changes(batch) if batch.transactions.is_empty() => {}
            FollowEvent::Changes(mut batch) => break batch.transactions.remove(0),
        }
    };
    assert!(state.keys().eq(&keys));
    assert_eq!(transaction.txid, last_txid);
}

#[tokio::test]
async fn node_without_a_sequencer_serves_only_reads_at_a_txid() {
    let mut cluster = Cluster::start().await;
    let apis = cluster.list_tenant_apis("acme", ADMIN_TOKEN);
    let txid = apis[0].put("key", "value").await.unwrap();
    assert_eq!(apis[0].get("key", None).await.unwrap().txid, txid);
    cluster.sequencers[0].kill_process();
    let test = async |api: &Api| {
        wait_until(async || api.http.get("/readyz").await.status == 503).await;
        // A read horizon that was granted before the kill is valid until the lease ends, at most.
        tokio::time::sleep(std::time::Duration::from_secs(1)).await;
        let (read, write) = tokio::join!(api.get("key", None), api.put("key", "later"));
        expect_error(read, ErrorCode::Unavailable, api);
        // The Rust client's timeout races the node's refusal of its second attempt.
        let code = write.unwrap_err().get_code();
        let is_unanswered = api.interface == Interface::Client && code == ErrorCode::OutcomeUnknown;
        assert!(code == ErrorCode::Unavailable || is_unanswered, "{api:?}: {code:?}");
        assert_eq!(api.get("key", create_point(txid)).await.unwrap().txid, txid, "{api:?}");
        wait_until(async || api.http.get("/readyz").await.status == 200).await;
    };
    join_all(apis.iter().map(test)).await;
}

#[tokio::test]
async fn write_that_a_paused_sequencer_may_hold_has_an_unknown_outcome() {
    let cluster = Cluster::start_single_node(Default::default()).await;
    let apis = cluster.list_apis(ADMIN_TOKEN);
    let create_request = |request_id| v1::TransactRequest {
        mutations: vec![v1::Mutation::put("key", "")],
        request_id,
        ..Default::default()
    };
    assert!(join_all(apis.iter().map(|api| api.put("first", ""))).await.iter().all(Result::is_ok));
    let pause = cluster.sequencers[0].pause_process();
    let results =
        join_all(apis.iter().map(|api| api.transact(create_request(Default::default())))).await;
    drop(pause);
    for (api, result) in apis.iter().zip(results) {
        let request_id = expect_error(result, ErrorCode::OutcomeUnknown, api).request_id.clone();
        let txid = api.transact(create_request(request_id.unwrap())).await.unwrap().txid;
        let (transactions, _) = api.read_history(select_key("key"), None, None).await.unwrap();
        assert_eq!(list_txids(&transactions), [txid], "{api:?}");
    }
}
