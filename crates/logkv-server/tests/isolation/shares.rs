//! Each permit, queue and budget of a node is bounded, and has a share for each tenant.

use std::time::Duration;

use futures::future::join_all;
use futures::{FutureExt, StreamExt, TryStreamExt};
use logkv_compute::{EncodedBatch, MemoryLimits, NodeConfig};
use logkv_protocol::v1::request::Operation;
use logkv_protocol::{ErrorCode, Txid, v1};
use logkv_storage::testing::Fault;
use metrics_exporter_prometheus::PrometheusBuilder;
use prost::Message;
use tokio::time::{Instant, sleep};

use crate::support::*;

const BUCKET_DELAY: Duration = Duration::from_millis(100);

fn disable_caches(config: &mut NodeConfig) {
    (config.cache.directories[0].capacity_bytes, config.cache.memory_capacity_bytes) = (0, 0);
    (config.index.inline_value_bytes, config.index.memory_size_bytes) = (0, 0);
}

/// Waits for the flush that moves the values to the bucket, and then delays its requests.
async fn delay_bucket_reads(cluster: &Cluster) {
    sleep_s(30).await;
    for bucket in &cluster.buckets {
        bucket.set_faults(|_| Some(Fault::Delay(BUCKET_DELAY)));
    }
}

fn set_pool_size(cluster: &Cluster, pool_size_bytes: usize) {
    let limits = MemoryLimits { pool_size_bytes, ..MemoryLimits::new(0) };
    cluster.nodes[0].enforce_memory_limits(limits, 0);
}

/// Writes `key_count` keys, and returns a transaction that has a true condition on each.
async fn create_conditional_write(cluster: &Cluster, tenant: &str, key_count: usize) -> Operation {
    let keys = Vec::from_iter((0..key_count).map(|index| index.to_string()));
    let puts = keys.iter().map(|key| v1::Mutation::put(key, vec![b'v'; 100])).collect();
    let txid = cluster.admin.transact(create_transaction(tenant, puts)).await.unwrap().txid;
    let conditions = keys.into_iter().map(|key| v1::Condition::has_version(key, txid)).collect();
    let request = create_transaction(tenant, vec![v1::Mutation::delete("key")]);
    Operation::Transact(v1::TransactRequest { conditions, ..request })
}

fn create_catch_up(tenant: &str) -> v1::WatchRequest {
    v1::WatchRequest { tenant: tenant.into(), after: Some(Txid::ZERO.into()), selector: None }
}

#[tokio::test(start_paused = true)]
async fn burst_of_conditional_writes_commits_in_order_of_arrival() {
    let cluster = Cluster::start(2, disable_caches).await;
    let tenant = cluster.find_remote_tenant(0).await;
    let write = create_conditional_write(&cluster, &tenant, 32).await;
    delay_bucket_reads(&cluster).await;
    // With 16 reads in flight, the burst takes longer than the timeout of 10 s.
    set_pool_size(&cluster, 32 << 20);
    let pipeline = Pipeline::open(&cluster.admin);
    pipeline.send_batch(create_batch(vec![write; 150])).await;
    let commit_count = pipeline.read_errors().await.iter().filter(|code| code.is_none()).count();
    assert!(commit_count >= 10, "{commit_count} transactions committed");
}

#[tokio::test(start_paused = true)]
async fn conditional_writes_of_two_nodes_do_not_wait_for_each_other() {
    let cluster = Cluster::start(2, |config| {
        disable_caches(config);
        config.max_waiting_requests = 64;
    })
    .await;
    let mut writes = Vec::new();
    for index in 0..2 {
        let tenant = cluster.find_remote_tenant(index).await;
        writes.push(create_conditional_write(&cluster, &tenant, 256).await);
    }
    delay_bucket_reads(&cluster).await;
    let run_write = async |(node, write): (&logkv_compute::Node, Operation)| {
        let pipeline = Pipeline::open(&node.open_session(ADMIN_TOKEN).unwrap());
        pipeline.send_batch(create_batch([write])).await;
        pipeline.read_errors().await
    };
    assert_eq!(join_all(cluster.nodes.iter().zip(writes).map(run_write)).await, [[None]; 2]);
}

#[tokio::test(start_paused = true)]
async fn resuming_watches_do_not_delay_the_replay_of_another_tenant() {
    let cluster = Cluster::start(1, disable_caches).await;
    for tenant in ["heavy", "other"] {
        cluster.put_value(tenant, "key", 100).await;
    }
    // The transactions leave the tail.
    sleep_s(120).await;
    delay_bucket_reads(&cluster).await;
    // The random latencies of two replays can differ by more than the limit.
    cluster.buckets[0].disable_latency();
    let measure_replay = async || {
        let request = v1::HistoryRequest { tenant: "other".into(), ..Default::default() };
        let start = Instant::now();
        cluster.admin.history(request).await.unwrap().try_collect::<Vec<_>>().await.unwrap();
        start.elapsed()
    };
    let idle_duration = measure_replay().await;
    assert!(idle_duration >= BUCKET_DELAY, "the replay has not read the bucket");
    for _ in 0..2000 {
        tokio::spawn(cluster.admin.watch(create_catch_up("heavy")).await.unwrap().take(2).count());
    }
    sleep(BUCKET_DELAY / 2).await;
    let duration = measure_replay().await;
    assert!(duration <= idle_duration + BUCKET_DELAY, "{duration:?} instead of {idle_duration:?}");
}

#[tokio::test(start_paused = true)]
async fn forwarded_reads_leave_a_share_of_the_budget_to_other_tenants() {
    let cluster = Cluster::start(2, |_| {}).await;
    let other_tenant = cluster.find_remote_tenant(0).await;
    let topology = cluster.admin.get_topology().unwrap();
    let find_route = |name: &str| {
        let hash = logkv_protocol::TenantHash::from_name(name.as_bytes()).0;
        topology.routes.iter().rposition(|route| route.first_hash <= hash)
    };
    let mut names = (0..).map(|index| format!("heavy-{index}"));
    let tenant = names.find(|name| find_route(name) == find_route(&other_tenant)).unwrap();
    let key = "k".repeat(1000);
    let keys = vec![key.clone(); 1000];
    let batch_get = v1::BatchGetRequest { tenant: tenant.clone(), keys, as_of: None };
    let mut reads = vec![Operation::BatchGet(batch_get); 70];
    reads.extend(vec![Operation::Get(create_get(&tenant, &key)); 1000]);
    let pipeline = Pipeline::open(&cluster.admin);
    cluster.network.partition_hosts(&get_host_name(0), &get_host_name(1));
    let read_other = async {
        sleep(Duration::from_millis(10)).await;
        cluster.admin.get(create_get(&other_tenant, &"k".repeat(1024))).await
    };
    let heal_partition = async {
        sleep(Duration::from_millis(20)).await;
        cluster.network.heal_partitions();
    };
    let (_, result, _) =
        tokio::join!(pipeline.send_batch(create_batch(reads)), read_other, heal_partition);
    result.unwrap();
    assert!(pipeline.read_errors().await.contains(&Some(ErrorCode::Throttled)));
}

#[tokio::test(start_paused = true)]
async fn concurrent_tenant_listings_open_few_connections() {
    let recorder = PrometheusBuilder::new().build_recorder();
    let _guard = metrics::set_default_local_recorder(&recorder);
    let cluster = Cluster::start(2, |_| {}).await;
    cluster.put_value(&cluster.find_remote_tenant(0).await, "key", 1).await;
    // The replica waits for its barrier.
    cluster.network.partition_hosts(SEQUENCER_HOST, &get_host_name(1));
    let listings = join_all((0..200).map(|_| cluster.admin.list_tenants(Default::default())));
    let count_connections = async {
        sleep(Duration::from_millis(100)).await;
        cluster.network.heal_partitions();
        read_gauge(&recorder.handle(), "logkv_server_connections")
    };
    let (pages, connection_count) = tokio::join!(listings, count_connections);
    assert!(pages.into_iter().all(|page| page.unwrap().tenants.len() == 1));
    assert!(connection_count < 40.0, "{connection_count} connections");
}

#[tokio::test(start_paused = true)]
async fn unread_forwarded_catch_ups_release_their_upstream_watches_and_lose_nothing() {
    let cluster = Cluster::start(2, |_| {}).await;
    set_pool_size(&cluster, 32 << 20);
    let (tenant, mut expected_txids) = (cluster.find_remote_tenant(0).await, Vec::new());
    for _ in 0..8 {
        expected_txids.push(cluster.put_value(&tenant, "key", VALUE_BYTES).await);
    }
    let mut watches = Vec::new();
    for _ in 0..20 {
        let mut watch = cluster.admin.watch(create_catch_up(&tenant)).await.unwrap();
        watch.next().await.unwrap().unwrap();
        let first_batch = limit_time(watch.next()).await.unwrap();
        watches.push(futures::stream::iter([first_batch]).chain(watch));
    }
    sleep_s(5).await;
    // The node has 20 watches. The replica has one for the relay, and one for each catch-up.
    let status = cluster.admin.get_status(Default::default()).await.unwrap();
    let watch_count: u64 = status.nodes.iter().map(|node| node.watch_count).sum();
    assert!((21..=25).contains(&watch_count), "{watch_count} watches");
    let list_txids = |batch: EncodedBatch| {
        let transactions = batch.decode_batch().transactions;
        futures::stream::iter(transactions).map(|transaction| transaction.txid)
    };
    let read_txids = watches
        .into_iter()
        .map(|watch| watch.map(Result::unwrap).flat_map(list_txids).take(8).collect::<Vec<_>>());
    assert_eq!(limit_time(join_all(read_txids)).await, vec![expected_txids; 20]);
}

#[tokio::test(start_paused = true)]
async fn few_pipelines_of_a_tenant_run_a_large_batch_or_a_backlog_before_other_tasks() {
    let cluster = Cluster::start(1, |_| {}).await;
    let session = cluster.open_session("acme").await;
    let create_get_batch = |key: &str| create_batch([Operation::Get(create_get("acme", key))]);
    let backlog = v1::RequestBatch { is_backlog: true, ..create_get_batch("key") };
    for batch in [create_get_batch(&"k".repeat(100_000)), backlog] {
        let open_pipeline = |_| {
            session.run_pipeline(futures::stream::iter([Ok(batch.encode_to_vec().into())]).boxed())
        };
        let mut pipelines = futures::stream::select_all((0..100).map(open_pipeline));
        pipelines.next().await.unwrap().unwrap();
        tokio::task::yield_now().await;
        let response_count = std::iter::from_fn(|| pipelines.next().now_or_never()?).count();
        assert!(response_count < 20, "{response_count} pipelines ran before this task");
        assert_eq!(limit_time(pipelines.count()).await, 99 - response_count);
    }
}

#[tokio::test(start_paused = true)]
async fn few_large_transactions_of_a_tenant_read_before_other_tasks() {
    let cluster = Cluster::start(1, |_| {}).await;
    // Once one transaction has exceeded this limit, the others end at their first read.
    cluster
        .set_limits("acme", v1::TenantLimits { reads_per_s: Some(1), ..Default::default() })
        .await;
    let adds = (0..1000).map(|index| create_add(&index.to_string()));
    let request = create_transaction("acme", adds.collect());
    cluster.admin.transact(request.clone()).await.unwrap();
    let start_write = |_| {
        let (session, request) = (cluster.admin.clone(), request.clone());
        tokio::spawn(async move { session.transact(request).await })
    };
    let mut writes = futures::stream::FuturesUnordered::from_iter((0..100).map(start_write));
    while let Some(result) = writes.next().await {
        assert_eq!(result.unwrap().unwrap_err().get_code(), ErrorCode::Throttled);
        tokio::task::yield_now().await;
        let result_count = std::iter::from_fn(|| writes.next().now_or_never()?).count();
        assert!(result_count < 20, "{result_count} transactions read before this task");
    }
}
