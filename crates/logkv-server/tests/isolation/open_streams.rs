//! An open watch or replay follows its token, its node's lease and its tenant's floor.

use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use logkv_protocol::ErrorCode::{HistoryExpired, Unauthenticated, Unavailable};
use logkv_protocol::{Timestamp, Txid, v1};
use logkv_storage::testing::Fault;

use crate::support::*;

fn create_watch(tenant: &str, after: Option<Txid>) -> v1::WatchRequest {
    v1::WatchRequest { tenant: tenant.into(), selector: None, after: after.map(Into::into) }
}

async fn set_retention(cluster: &Cluster, tenant: &str, retention_ms: u64) {
    let request = v1::SetTenantRetentionRequest {
        tenant: tenant.into(),
        retention_ms: Some(retention_ms),
        destroy_history: true,
        settings_version: read_settings_version(&cluster.admin).await,
        ..Default::default()
    };
    cluster.admin.set_tenant_retention(request).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn revocation_ends_a_watch_of_an_idle_store_on_a_node_that_is_no_replica() {
    let cluster = Cluster::start(2, |_| {}).await;
    let tenant = cluster.find_remote_tenant(0).await;
    let token = cluster.create_token(&tenant).await;
    let session = cluster.nodes[0].open_session(&token).unwrap();
    let mut watch = session.watch(create_watch(&tenant, None)).await.unwrap();
    watch.next().await.unwrap().unwrap();
    sleep_s(5).await;
    let next = tokio::time::timeout(Duration::from_secs(20), watch.next());
    let (next, ()) = tokio::join!(next, cluster.revoke_token(&token));
    let error = next.expect("the watch is still open").unwrap().err();
    assert_eq!(error.map(|error| error.get_code()), Some(Unauthenticated));
}

#[tokio::test(start_paused = true)]
async fn catch_up_of_the_admin_ends_on_an_isolated_node() {
    let cluster = Cluster::start(1, |_| {}).await;
    // The node reads both in one page, and sends them in two batches.
    let txid = cluster.put_value("acme", "first", 200_000).await;
    cluster.put_value("acme", "second", 200_000).await;
    let mut watch = cluster.admin.watch(create_watch("acme", Some(Txid::ZERO))).await.unwrap();
    watch.next().await.unwrap().unwrap();
    assert_eq!(watch.next().await.unwrap().unwrap().get_last_txid(), Some(Txid(txid)));
    cluster.network.partition_hosts(&get_host_name(0), SEQUENCER_HOST);
    cluster.buckets[0].set_faults(|_| Some(Fault::Fail));
    sleep_s(20).await;
    assert_eq!(watch.next().await.unwrap().err().map(|error| error.get_code()), Some(Unavailable));
}

#[tokio::test(start_paused = true)]
async fn replay_and_catch_up_deliver_nothing_that_has_expired_since_they_started() {
    let cluster = Cluster::start(2, |_| {}).await;
    let tenant = cluster.find_remote_tenant(0).await;
    cluster.put_value(&tenant, "key", 1).await;
    let mut streams = Vec::new();
    for node in &cluster.nodes {
        let session = node.open_session(ADMIN_TOKEN).unwrap();
        let request = v1::HistoryRequest { tenant: tenant.clone(), ..Default::default() };
        streams.push(session.history(request).await.unwrap());
        streams.push(session.watch(create_watch(&tenant, Some(Txid::ZERO))).await.unwrap());
    }
    set_retention(&cluster, &tenant, 1000).await;
    sleep_s(20).await;
    for mut stream in streams {
        assert_eq!(stream.next().await.unwrap().unwrap().get_last_txid(), None);
        let error = stream.next().await.unwrap().err();
        assert_eq!(error.map(|error| error.get_code()), Some(HistoryExpired));
    }
}

#[tokio::test(start_paused = true)]
async fn resume_txid_of_an_idle_watch_stays_above_a_short_tenant_retention() {
    let cluster = Cluster::start(1, |_| {}).await;
    set_retention(&cluster, "acme", 1000).await;
    let mut watch = cluster.admin.watch(create_watch("acme", None)).await.unwrap();
    let mut resume_txid = 0;
    for _ in 0..200 {
        cluster.put_value("other", "key", 1).await;
        while let Ok(batch) = tokio::time::timeout(Duration::from_millis(50), watch.next()).await {
            resume_txid = batch.unwrap().unwrap().get_txid_fields().resume_txid;
        }
        let resumption = cluster.admin.watch(create_watch("acme", Some(Txid(resume_txid)))).await;
        assert_eq!(resumption.err(), None);
    }
}

#[tokio::test(start_paused = true)]
async fn error_for_a_time_below_the_floor_has_the_earliest_time() {
    let cluster = Cluster::start(1, |_| {}).await;
    let put = create_transaction("acme", vec![v1::Mutation::put("key", "value")]);
    let old_time = Timestamp(cluster.admin.transact(put.clone()).await.unwrap().commit_time_us);
    sleep_s(5).await;
    let last_write = cluster.admin.transact(put).await.unwrap();
    let floor_time = Timestamp(last_write.commit_time_us);
    sleep_s(5).await;
    let read_history = async |after: Option<Timestamp>, through: Timestamp| {
        let (tenant, after, through) = ("acme".into(), after.map(Into::into), Some(through.into()));
        let request = v1::HistoryRequest { tenant, after, through, ..Default::default() };
        cluster.admin.history(request).await.err()
    };
    // Each request waits 0.5 s for its upper time, so the floor passes the lower time of several.
    let read_ranges = async |delay: Duration| {
        tokio::time::sleep(delay).await;
        let upper_time = floor_time + delay + Duration::from_millis(5500);
        let (tenant, from, to) = ("acme".into(), Some(old_time.into()), Some(upper_time.into()));
        let diff = cluster.admin.diff(v1::DiffRequest { tenant, from, to, ..Default::default() });
        let (diff, history) = tokio::join!(diff, read_history(Some(old_time), upper_time));
        [diff.err(), history]
    };
    let reads = join_all((0..100).map(|index| read_ranges(Duration::from_millis(100) * index)));
    let shortening = async {
        sleep_s(1).await;
        set_retention(&cluster, "acme", 1000).await;
    };
    let (errors, ()) = tokio::join!(reads, shortening);
    assert_eq!(errors[0], [None, None]);
    assert!(errors[99].iter().all(Option::is_some));
    let through_error = read_history(None, old_time).await.unwrap();
    let event = cluster.admin.list_admin_events(Default::default()).await.unwrap().events.remove(0);
    for error in errors.into_iter().flatten().flatten().chain([through_error]) {
        assert_eq!(error.get_code(), HistoryExpired, "{error}");
        // The floor later advances to the txid of the change of the retention.
        if error.retention_floor_txid == Some(event.txid) {
            assert!(error.earliest_time > Some(Timestamp(event.time_us).to_string()), "{error}");
        } else {
            assert_eq!(error.retention_floor_txid, Some(last_write.txid), "{error}");
            assert_eq!(error.earliest_time, Some(floor_time.to_string()), "{error}");
        }
    }
}
