//! The time that a batch waits behind unread responses counts against its `timeout_ms`.

use logkv_protocol::v1;
use logkv_protocol::v1::request::Operation;

use crate::support::*;

#[tokio::test(start_paused = true)]
async fn batches_behind_unread_responses_time_out() {
    let cluster = Cluster::start(1, |_| {}).await;
    cluster.put_value("acme", "large", VALUE_BYTES).await;
    let pipeline = Pipeline::open(&cluster.open_session("acme").await);
    pipeline.fill_outbox("acme").await;
    // The node already waits for the first batch, so that one runs at once.
    let cases = [("a", 60_000), ("b", 1000), ("c", 60_000), ("d", 1000)];
    for (key, timeout_ms) in cases {
        let write = create_transaction("acme", vec![v1::Mutation::put(key, vec![b'v'])]);
        let batch = create_batch([Operation::Transact(write)]);
        pipeline.send_batch(v1::RequestBatch { timeout_ms, ..batch }).await;
    }
    sleep_s(8).await;
    assert_eq!(pipeline.read_errors().await.len(), 16 + cases.len());
    for (key, timeout_ms) in cases {
        assert_eq!(cluster.has_key("acme", key).await, timeout_ms > 1000, "key {key}");
    }
}

#[tokio::test(start_paused = true)]
async fn batches_that_the_node_cannot_read_ahead_time_out() {
    let cluster = Cluster::start(1, |_| {}).await;
    cluster.put_value("acme", "large", VALUE_BYTES).await;
    let pipeline = Pipeline::open(&cluster.open_session("acme").await);
    pipeline.fill_outbox("acme").await;
    let cases = [("a", 60_000), ("b", 60_000), ("c", 60_000), ("d", 1000), ("e", 60_000)];
    for (key, timeout_ms) in cases {
        let put = v1::Mutation::put(key, vec![b'v'; VALUE_BYTES]);
        let batch = create_batch([Operation::Transact(create_transaction("acme", vec![put]))]);
        pipeline.send_batch(v1::RequestBatch { timeout_ms, ..batch }).await;
    }
    sleep_s(8).await;
    assert_eq!(pipeline.read_errors().await.len(), 16 + cases.len());
    for (key, timeout_ms) in cases {
        assert_eq!(cluster.has_key("acme", key).await, timeout_ms > 1000, "key {key}");
    }
}

#[tokio::test(start_paused = true)]
async fn batches_that_wait_for_the_memory_of_their_tenant_time_out() {
    let cluster = Cluster::start_with_small_pools().await;
    cluster.put_value("acme", "large", VALUE_BYTES).await;
    let session = cluster.open_session("acme").await;
    let (pipeline, unread_pipeline) = (Pipeline::open(&session), Pipeline::open(&session));
    unread_pipeline.fill_outbox("acme").await;
    let cases = [("a", 60_000), ("b", 1000), ("c", 60_000)];
    for (key, timeout_ms) in cases {
        let write = create_transaction("acme", vec![v1::Mutation::put(key, vec![b'v'])]);
        let batch = create_batch([Operation::Transact(write)]);
        pipeline.send_batch(v1::RequestBatch { timeout_ms, ..batch }).await;
    }
    sleep_s(8).await;
    assert!(!cluster.has_key("acme", "a").await, "the pipeline has not waited");
    unread_pipeline.read_errors().await;
    assert_eq!(pipeline.read_errors().await.len(), cases.len());
    for (key, timeout_ms) in cases {
        assert_eq!(cluster.has_key("acme", key).await, timeout_ms > 1000, "key {key}");
    }
}
