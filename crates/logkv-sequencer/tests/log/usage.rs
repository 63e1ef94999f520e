//! The counting of the usage after takeovers.

use logkv_log::usage::Hour;
use logkv_log::wire::{UsageCall, UsageQuery};
use logkv_protocol::v1::GetUsageResponse;

use crate::support::{Node, Store, sleep_ms, start_indexer};

async fn read_usage(node: &Node) -> GetUsageResponse {
    let query = UsageQuery {
        from_hour: Hour(0),
        to_hour: Hour(10_000_000),
        tenant: None,
        previous_name: String::new(),
        limit: 100,
    };
    *node.client.send_usage_call::<Box<_>>(UsageCall::ReadPage(query)).await.unwrap()
}

#[tokio::test(start_paused = true)]
async fn counting_keeps_up_with_a_full_rate_of_segments_through_many_takeovers() {
    const WRITE_COUNT: usize = 6000;
    let store = Store::new(1);
    let (_active, _standby, node) = store.start_cluster().await;
    let _indexer = start_indexer(&node, node.client.get_view().shards[0].id);
    let hand_off = async {
        for _ in 0..12 {
            sleep_ms(3000).await;
            node.client.request_handoff().await.unwrap();
        }
    };
    let (commits, ()) = tokio::join!(node.put_keys("key", WRITE_COUNT), hand_off);
    // The writes are 10 ms apart, so this one is 10 s old.
    let (expected_txid, _) = commits[WRITE_COUNT - 1000];
    let counted_txid = read_usage(&node).await.counted_txid;
    assert!(counted_txid >= expected_txid.0, "{counted_txid} is below {expected_txid}");
    sleep_ms(10_000).await;
    let rows = read_usage(&node).await.tenants;
    assert_eq!(rows.iter().map(|row| row.write_count).sum::<u64>(), WRITE_COUNT as u64);
}
