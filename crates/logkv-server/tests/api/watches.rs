//! Watches: starting, resuming, progress, and subscribers that do not keep up.

use bytes::Bytes;
use futures::future::join_all;
use futures::{StreamExt, TryStreamExt};
use logkv_protocol::v1::Mutation;
use logkv_protocol::v1::watch_command::Action;
use logkv_protocol::v1::watch_update::Outcome;
use logkv_protocol::{ErrorCode, v1};

use crate::support::http_client::read_lines;
use crate::support::*;

/// Together more than the buffers of a watch, of HTTP/2 and of both sockets.
const LARGE_WRITE_COUNT: usize = 160;
const LARGE_VALUE_BYTES: usize = 256 << 10;
const MAX_OVERFLOW_COUNT: usize = 5;

async fn start_cluster_with_small_buffers() -> Cluster {
    let configure_node = |node: &mut logkv_compute::NodeConfig| node.watch_buffer_bytes = 1 << 20;
    Cluster::start_with(ClusterConfig { configure_node, ..Default::default() }).await
}

async fn write_large_value(cluster: &Cluster) -> u64 {
    let value = Bytes::from(vec![b'x'; LARGE_VALUE_BYTES]);
    cluster.admin.put("acme", "large", value).await.unwrap().txid
}

async fn write_large_values(cluster: &Cluster) -> Vec<u64> {
    futures::stream::iter(0..LARGE_WRITE_COUNT).then(|_| write_large_value(cluster)).collect().await
}

#[tokio::test]
async fn watch_starts_at_the_latest_txid_and_delivers_only_matching_changes() {
    let cluster = Cluster::start().await;
    let test = async |api: Api| {
        let old_txid = api.put("a/1", "old").await.unwrap();
        let (start_txid, mut by_prefix) = api.watch(select_prefix("a/"), None).await.unwrap();
        let (_, mut by_key) = api.watch(select_key("a/1"), None).await.unwrap();
        assert!(start_txid >= old_txid);
        let mutations =
            [Mutation::delete("a/1"), Mutation::put("a/10", ""), Mutation::put("b", "")];
        let txid = api.write([], mutations.clone()).await.unwrap();
        // Only a progress mark can take the watches to these txids.
        api.with_tenant("other").put("a/1", "").await.unwrap();
        let last_txid = api.put("a", "").await.unwrap();
        for (batches, changes) in
            [(&mut by_prefix, &mutations[..2]), (&mut by_key, &mutations[..1])]
        {
            let transactions = read_transactions(batches, last_txid).await;
            assert_eq!(list_txids(&transactions), [txid], "{api:?}");
            assert_eq!(transactions[0].changes, changes, "{api:?}");
        }
    };
    cluster.run_on_each_api(test).await;
}

#[tokio::test]
async fn watch_that_resumes_elsewhere_after_each_batch_has_no_gap_or_repeat() {
    const WRITE_COUNT: usize = 300;
    let cluster = Cluster::start().await;
    let apis = cluster.list_tenant_apis("acme", ADMIN_TOKEN);
    let write_key = async |index: usize| {
        let key = format!("{}/{index}", index % 2);
        cluster.admin.put("acme", key, "").await.unwrap().txid
    };
    let writes = futures::stream::iter(0..2 * WRITE_COUNT).map(write_key).buffered(8).collect();
    let follow_writes = async {
        let (mut txids, mut resume_txid) = (Vec::new(), 0);
        for api in apis.iter().cycle() {
            let watch = api.watch(select_prefix("0/"), create_point(resume_txid)).await;
            let (start_txid, mut batches) = watch.unwrap();
            assert_eq!(start_txid, resume_txid);
            let batch = limit_time(batches.try_next()).await.unwrap().unwrap();
            txids.extend(list_txids(&batch.transactions));
            resume_txid = batch.resume_txid;
            if txids.len() >= WRITE_COUNT {
                break;
            }
        }
        txids
    };
    let (written, delivered): (Vec<_>, _) = tokio::join!(writes, follow_writes);
    let mut expected: Vec<_> = written.into_iter().step_by(2).collect();
    expected.sort_unstable();
    assert_eq!(delivered, expected);
}

#[tokio::test]
async fn last_event_id_overrides_after_and_an_idle_watch_repeats_its_progress() {
    let cluster = Cluster::start_single_node(Default::default()).await;
    let api = cluster.create_api(Interface::Http, 0, ADMIN_TOKEN).with_tenant("acme");
    let txid = api.put("key", "").await.unwrap().to_string();
    let target = "/v1/tenants/acme/watch?after=0";
    let response = api.http.start_request("GET", target, &[("last-event-id", &txid)], "").await;
    let lines: Vec<_> = limit_time(read_lines(response).take(8).try_collect()).await.unwrap();
    let event = [
        "event: progress",
        &format!(r#"data: {{"resume_txid":{txid}}}"#),
        &format!("id: {txid}"),
        "",
    ];
    assert_eq!(lines[..4], event);
    assert_eq!(lines[4], event[0]);
    let reply = api.http.send("GET", target, &[("last-event-id", "x")], "").await;
    reply.expect_error(400, "invalid_argument", "Last-Event-ID");
}

/// Leaves a watch of each of `apis` unread while it overflows, and checks what it then delivers. Returns
/// those that were not cut off.
async fn overflow_watches(cluster: &Cluster, apis: Vec<Api>) -> Vec<Api> {
    let watches = join_all(apis.iter().map(|api| api.watch(None, None))).await;
    let expected = write_large_values(cluster).await;
    let (last_txid, mut remaining_apis) = (*expected.last().unwrap(), Vec::new());
    for (api, watch) in apis.into_iter().zip(watches) {
        // It shares its connection with the unread watch, where the interface allows that.
        assert_eq!(api.get("small", None).await.unwrap().value, None);
        let (mut transactions, error) = read_until_end(&mut watch.unwrap().1, last_txid).await;
        if let Some(error) = &error {
            assert_eq!(error.get_code(), ErrorCode::SlowSubscriber, "{api:?}: {error}");
            let (_, mut resumed) =
                api.watch(None, create_point(error.resume_txid.unwrap())).await.unwrap();
            transactions.extend(read_transactions(&mut resumed, last_txid).await);
        }
        assert_eq!(list_txids(&transactions), expected, "{api:?}");
        remaining_apis.extend(error.is_none().then_some(api));
    }
    remaining_apis
}

/// A watch whose source is lost before it overflows catches up at its subscriber's pace, and is not cut
/// off. On a starved machine the nodes time out, so such a watch is tried again.
#[tokio::test]
async fn slow_subscriber_is_cut_off_with_a_token_that_loses_nothing() {
    let cluster = start_cluster_with_small_buffers().await;
    let mut apis = cluster.list_tenant_apis("acme", ADMIN_TOKEN);
    for _ in 0..MAX_OVERFLOW_COUNT {
        apis = overflow_watches(&cluster, apis).await;
        if apis.is_empty() {
            return;
        }
    }
    panic!("{apis:?} were not cut off in {MAX_OVERFLOW_COUNT} overflows");
}

#[tokio::test]
async fn slow_subscriber_behind_the_floor_is_refused_instead_of_skipping() {
    let cluster = start_cluster_with_small_buffers().await;
    let request = v1::WatchRequest { tenant: "acme".into(), ..Default::default() };
    let mut batches = cluster.admin.watch(request);
    batches.try_next().await.unwrap();
    let written = write_large_values(&cluster).await;
    let request =
        v1::SetRetentionRequest { retention_ms: 1000, destroy_history: true, ..Default::default() };
    cluster.admin.set_retention(request).await.unwrap();
    for api in cluster.list_tenant_apis("acme", ADMIN_TOKEN) {
        let point = create_point(written[LARGE_WRITE_COUNT - 2]);
        wait_until(async || api.get("small", point.clone()).await.is_err()).await;
    }
    let (transactions, error) = read_until_error(batches).await;
    assert_eq!(error.get_code(), ErrorCode::HistoryExpired, "{error}");
    assert!(written.starts_with(&list_txids(&transactions)));
}

#[tokio::test]
async fn unread_watches_of_a_client_delay_nothing_and_resume_by_themselves() {
    let cluster = start_cluster_with_small_buffers().await;
    let request = v1::WatchRequest { tenant: "acme".into(), ..Default::default() };
    let mut watches = [(); 6].map(|()| cluster.admin.watch(request.clone()));
    for batches in &mut watches {
        batches.try_next().await.unwrap();
    }
    let mut expected = Vec::new();
    for _ in 0..LARGE_WRITE_COUNT {
        let txid = write_large_value(&cluster).await;
        assert_eq!(list_txids(&read_transactions(&mut watches[0], txid).await), [txid]);
        expected.push(txid);
    }
    for batches in &mut watches[1..] {
        let transactions = read_transactions(batches, *expected.last().unwrap()).await;
        assert_eq!(list_txids(&transactions), expected);
    }
}

#[tokio::test]
async fn transaction_larger_than_the_buffer_is_delivered_whole() {
    let cluster = start_cluster_with_small_buffers().await;
    let apis = cluster.list_tenant_apis("acme", ADMIN_TOKEN);
    let watches = join_all(apis.iter().map(|api| api.watch(None, None))).await;
    let mutations = ["a", "b", "c", "d"].map(|key| Mutation::put(key, vec![0xff; (1 << 20) - 1]));
    let txid = apis[3].write([], mutations.clone()).await.unwrap();
    for (api, watch) in apis.iter().zip(watches) {
        let transactions = read_transactions(&mut watch.unwrap().1, txid).await;
        assert!(transactions.len() == 1 && transactions[0].changes == mutations, "{api:?}");
    }
}

#[tokio::test]
async fn watches_of_one_topic_each_receive_everything_through_sinks_and_streams() {
    let cluster = Cluster::start().await;
    let request = v1::WatchRequest { tenant: "acme".into(), ..Default::default() };
    let mut watches: Vec<_> =
        (0..3).map(|_| watch_with_sink(&cluster.admin, request.clone())).collect();
    watches.extend((0..2).map(|_| cluster.admin.watch(request.clone())));
    for batches in &mut watches {
        batches.try_next().await.unwrap();
    }
    // Each value uses all the credit of a watch.
    for _ in 0..8 {
        let txid = write_large_value(&cluster).await;
        for batches in &mut watches {
            assert_eq!(list_txids(&read_transactions(batches, txid).await), [txid]);
        }
    }
}

#[tokio::test]
async fn updates_are_shared_only_with_a_client_that_accepts_that() {
    let cluster = Cluster::start_single_node(Default::default()).await;
    let api = cluster.create_api(Interface::Pipeline, 0, ADMIN_TOKEN).with_tenant("acme");
    for (accepts_shared_updates, expected) in
        [(false, vec![vec![1], vec![2]]), (true, vec![vec![1, 2]])]
    {
        let request = v1::WatchRequest { tenant: "acme".into(), ..Default::default() };
        let open =
            |watch_id| v1::WatchCommand { watch_id, action: Some(Action::Open(request.clone())) };
        let commands =
            v1::WatchCommandBatch { commands: [1, 2].map(open).into(), accepts_shared_updates };
        let commands = api.create_authorized_request(futures::stream::iter([commands]));
        let batches =
            api.create_grpc_client().multiplex_watches(commands).await.unwrap().into_inner();
        let mut updates = batches.flat_map(|batch| futures::stream::iter(batch.unwrap().updates));
        limit_time(updates.by_ref().take(2).count()).await;
        api.put("key", "").await.unwrap();
        let list_watch_ids = async |update: v1::WatchUpdate| {
            let Some(Outcome::Batch(batch)) = update.outcome else {
                panic!("{update:?} has no batch")
            };
            let mut watch_ids = [vec![update.watch_id], update.other_watch_ids].concat();
            watch_ids.sort_unstable();
            (!batch.transactions.is_empty()).then_some(watch_ids)
        };
        let groups = updates.filter_map(list_watch_ids).take(expected.len());
        let mut actual: Vec<_> = limit_time(groups.collect()).await;
        actual.sort_unstable();
        assert_eq!(actual, expected);
    }
}
