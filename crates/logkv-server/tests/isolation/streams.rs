//! Watches and replays stay within their tenant's memory, and never wait for memory that only they can free.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use logkv_compute::MemoryPurpose;
use logkv_protocol::v1::watch_command::Action;
use logkv_protocol::{Txid, v1};

use crate::support::*;

pub fn create_open_commands(tenant: &str, watch_ids: Range<u64>) -> v1::WatchCommandBatch {
    let action = Action::Open(v1::WatchRequest { tenant: tenant.into(), ..Default::default() });
    let commands =
        watch_ids.map(|watch_id| v1::WatchCommand { watch_id, action: Some(action.clone()) });
    v1::WatchCommandBatch { commands: commands.collect(), ..Default::default() }
}

async fn expect_complete_replay(cluster: &Cluster, tenant: &str) {
    let request = v1::HistoryRequest { tenant: tenant.into(), ..Default::default() };
    let replay = cluster.admin.history(request).await.unwrap().try_collect::<Vec<_>>();
    let start = tokio::time::Instant::now();
    limit_time(replay).await.unwrap();
    assert_eq!(start.elapsed().as_secs(), 0, "the replay of tenant {tenant} has waited");
}

#[tokio::test(start_paused = true)]
async fn lagging_watch_does_not_wait_for_the_batches_in_its_own_mailbox() {
    let cluster = Cluster::start_with_small_pools().await;
    let client = cluster.connect_client(ADMIN_TOKEN, 1 << 30).await;
    let request = v1::WatchRequest { tenant: "acme".into(), ..Default::default() };
    // Their windows take every batch, so each is sent in both forms while the third watch lags.
    let _steady_watches = [
        client.get_path("/v1/tenants/acme/watch").await,
        client.call_method("/logkv.v1.KeyValue/Watch", create_body(frame_message(&request))).await,
    ];
    let mut lagging = cluster.admin.watch(request).await.unwrap();
    let mut last_txid = 0;
    for _ in 0..10 {
        last_txid = cluster.put_value("acme", "large", VALUE_BYTES).await;
    }
    sleep_s(1).await;
    limit_time(async {
        while lagging.next().await.unwrap().unwrap().get_last_txid() < Some(Txid(last_txid)) {}
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn unread_multiplexer_stops_reading_commands() {
    let cluster = Cluster::start(1, |_| {}).await;
    cluster
        .set_limits("acme", v1::TenantLimits { watch_count: Some(1), ..Default::default() })
        .await;
    let batch_count = Arc::new(AtomicU64::new(0));
    let counter = batch_count.clone();
    let commands = stream::iter(0..50).map(move |index| {
        counter.fetch_add(1, Relaxed);
        Ok(create_open_commands("acme", index * 1000..(index + 1) * 1000))
    });
    let updates = cluster.open_session("acme").await.multiplex_watches(commands.boxed());
    sleep_s(5).await;
    // The outbox holds about 4,500 refusals.
    assert!(batch_count.load(Relaxed) < 10, "{batch_count:?}");
    tokio::spawn(updates.count());
    sleep_s(5).await;
    assert_eq!(batch_count.load(Relaxed), 50);
}

#[tokio::test(start_paused = true)]
async fn unread_small_batches_leave_memory_to_other_tenants() {
    let cluster = Cluster::start_with_small_pools().await;
    cluster.put_value("other", "key", 1).await;
    let session = cluster.open_session("acme").await;
    let open_call = |_| {
        session.multiplex_watches(stream::iter([Ok(create_open_commands("acme", 0..1))]).boxed())
    };
    let _unread = Vec::from_iter((0..100).map(open_call));
    sleep_s(1).await;
    for _ in 0..8 {
        cluster.put_value("acme", "key", 40_000).await;
    }
    sleep_s(1).await;
    expect_complete_replay(&cluster, "other").await;
}

#[tokio::test(start_paused = true)]
async fn unread_replays_of_a_token_for_all_tenants_leave_memory_to_others() {
    let cluster = Cluster::start_with_small_pools().await;
    for tenant in ["acme", "other"] {
        cluster.put_value(tenant, "key", VALUE_BYTES).await;
    }
    let scope = v1::Scope::Read.into();
    let request = v1::CreateTokenRequest { all_tenants: true, scope, ..Default::default() };
    let token = cluster.admin.create_token(request).await.unwrap().token;
    let client = cluster.connect_client(&token, 1024).await;
    let _unread = join_all((0..16).map(|_| client.get_path("/v1/tenants/acme/history"))).await;
    sleep_s(1).await;
    expect_complete_replay(&cluster, "other").await;
}

#[tokio::test(start_paused = true)]
async fn replay_completes_while_its_client_leaves_others_unread() {
    let cluster = Cluster::start_with_small_pools().await;
    cluster.put_value("acme", "key", VALUE_BYTES).await;
    let client = cluster.connect_client(ADMIN_TOKEN, 64 << 10).await;
    let request =
        frame_message(&v1::HistoryRequest { tenant: "acme".into(), ..Default::default() });
    let open_replay =
        |_| client.call_method("/logkv.v1.KeyValue/History", create_body(request.clone()));
    let _unread = join_all((0..12).map(&open_replay)).await;
    sleep_s(1).await;
    assert!(!cluster.has_capacity(MemoryPurpose::Changes, "acme"));
    assert!(read_body(open_replay(0).await).await.unwrap().len() > VALUE_BYTES);
}

#[tokio::test(start_paused = true)]
async fn unread_replay_stays_open_while_its_tenant_has_memory() {
    let cluster = Cluster::start_with_small_pools().await;
    cluster.put_value("acme", "key", VALUE_BYTES).await;
    let client = cluster.connect_client(&cluster.create_token("acme").await, 1024).await;
    let replay = client.get_path("/v1/tenants/acme/history").await;
    sleep_s(200).await;
    assert!(read_body(replay).await.unwrap().len() > VALUE_BYTES);
}
