//! What size measurements take from a node.

use futures::future::try_join_all;
use logkv_compute::NodeConfig;
use logkv_protocol::v1;

use crate::support::{Cluster, sleep_s};

/// A measurement holds a tail's lock, so reads would wait for a core whenever its thread does.
#[tokio::test(start_paused = true)]
async fn size_measurement_needs_no_background_thread() {
    let cluster = Cluster::start(1, |_| {}).await;
    cluster.node_hosts[0].starve_background_pool();
    let mutations = vec![v1::Mutation::put("key", vec![0; 1000])];
    let write = v1::TransactRequest { tenant: "acme".into(), mutations, ..Default::default() };
    cluster.admin.transact(write).await.unwrap();
    sleep_s(300).await;
    let usage = cluster.admin.get_usage(Default::default()).await.unwrap();
    assert_eq!(Vec::from_iter(usage.tenants.iter().map(|row| row.size_bytes)), [1003]);
}

fn set_window_size<const SIZE_BYTES: u64>(config: &mut NodeConfig) {
    config.index.min_window_size_bytes = SIZE_BYTES;
    config.index.first_window_size_bytes = SIZE_BYTES;
}

/// Each round adds one byte to each tenant, so a size tells the round at which it was measured.
#[tokio::test(start_paused = true)]
async fn backlog_of_tenants_is_measured_exactly_and_about_once_a_minute() {
    const TENANT_COUNT: usize = 1200;
    const ROUND_COUNT: usize = 50;
    const ROUND_S: u64 = 4;
    /// A minute, and the delays of the node's poll and the sequencer's records.
    const MAX_AGE_ROUNDS: usize = 21;
    // The first builds no image, and the second one for every few rounds.
    for configure_node in [set_window_size::<{ u64::MAX }>, set_window_size::<16_000>] {
        let cluster = Cluster::start(1, configure_node).await;
        let read_rounds = async || {
            let request = v1::GetUsageRequest { limit: Some(10_000), ..Default::default() };
            let rows = cluster.admin.get_usage(request).await.unwrap().tenants;
            Vec::from_iter(rows.iter().map(|row| {
                let base_bytes = "key".len() + row.tenant.parse::<usize>().unwrap() % 3 * 100;
                (row.size_bytes as usize).saturating_sub(base_bytes)
            }))
        };
        let mut measured_rounds = Vec::new();
        for round in 1..=ROUND_COUNT {
            let writes = (0..TENANT_COUNT).map(|index| {
                let mutations = vec![v1::Mutation::put("key", vec![0; index % 3 * 100 + round])];
                let tenant = index.to_string();
                cluster.admin.transact(v1::TransactRequest { tenant, mutations, ..<_>::default() })
            });
            try_join_all(writes).await.unwrap();
            sleep_s(ROUND_S).await;
            let (rounds, expected) =
                (read_rounds().await, round.saturating_sub(MAX_AGE_ROUNDS)..=round);
            assert_eq!(rounds.iter().find(|each| !expected.contains(each)), None, "round {round}");
            measured_rounds.extend(rounds.first().copied());
        }
        measured_rounds.dedup();
        assert!(measured_rounds.len() <= 10, "{measured_rounds:?}");
        sleep_s(ROUND_S * MAX_AGE_ROUNDS as u64).await;
        assert_eq!(read_rounds().await, [ROUND_COUNT; TENANT_COUNT]);
    }
}

#[tokio::test(start_paused = true)]
async fn backlog_ends_once_its_tenants_are_idle_although_images_continue() {
    const TENANT_COUNT: usize = 1200;
    const ROUND_S: u64 = 4;
    /// Each size is replaced within a minute, and the delays of the node's poll and the sequencer's records.
    const BACKLOG_ROUND_COUNT: usize = 25;
    const MAX_AGE_ROUNDS: usize = 3;
    /// A put of this size causes an image.
    const VALUE_BYTES: usize = 300_000;
    let cluster = Cluster::start(1, set_window_size::<16_000>).await;
    let put_value = |tenant: String, size_bytes| {
        let mutations = vec![v1::Mutation::put("key", vec![0; size_bytes])];
        cluster.admin.transact(v1::TransactRequest { tenant, mutations, ..<_>::default() })
    };
    for size_bytes in 1..=3 {
        let writes = (0..TENANT_COUNT).map(|index| put_value(index.to_string(), size_bytes));
        try_join_all(writes).await.unwrap();
        sleep_s(2 * ROUND_S).await;
    }
    for round in 0..2 * BACKLOG_ROUND_COUNT {
        put_value("writer".into(), VALUE_BYTES + round).await.unwrap();
        sleep_s(ROUND_S).await;
        if round >= BACKLOG_ROUND_COUNT {
            let request = v1::GetUsageRequest { tenant: Some("writer".into()), ..<_>::default() };
            let size_bytes = cluster.admin.get_usage(request).await.unwrap().tenants[0].size_bytes;
            let measured_round = size_bytes as usize - "key".len() - VALUE_BYTES;
            assert!(round - measured_round <= MAX_AGE_ROUNDS, "{measured_round} in round {round}");
        }
    }
}
