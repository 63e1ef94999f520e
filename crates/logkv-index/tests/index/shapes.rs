//! Data whose shape defeats a naive index. Costs are asserted as pages, requests and bytes.

use logkv_index::{HistoryQuery, IndexConfig, RangeQuery};
use logkv_protocol::limits::{MAX_VALUE_BYTES, PAGE_SIZE_BYTES};
use logkv_protocol::v1::Mutation;
use logkv_protocol::{KeySelector, Tenant, Txid};

use crate::fixture::{
    Fixture, TENANT, create_put, create_query, create_small_config, create_value, format_key,
};
use crate::support::bucket::get_stored_size;
use crate::support::node::Node;
use crate::support::platform::run_on_virtual_time;
use crate::support::reads::scan_all;

/// Returns the first key at `at`, and the pages that it took.
async fn find_queue_head(node: &Node, at: Txid) -> (String, usize) {
    let mut start = Vec::new();
    for page_count in 1.. {
        let query = RangeQuery { start: &start, ..create_query(TENANT, 1) };
        let page = node.get_index(TENANT).scan(query, at, "", true).await.unwrap();
        if let Some(item) = page.items.first() {
            return (item.key.clone(), page_count);
        }
        start = page.next_start.unwrap();
    }
    unreachable!()
}

#[test]
fn queue_head_scan_takes_one_page() {
    run_on_virtual_time(1, async |environment| {
        let config = IndexConfig {
            page_work_limit: 2000,
            min_window_size_bytes: u64::MAX,
            min_state_run_bytes: u64::MAX,
            ..create_small_config()
        };
        let fixture = Fixture::start(&environment, config).await;
        let consume = |serial| {
            (
                TENANT.into(),
                vec![
                    Mutation::delete(format_key(serial)),
                    Mutation::put(format_key(serial + 1), "job"),
                ],
            )
        };
        fixture.write_range(0..60_000, consume).await;
        fixture.wait_until_indexed().await;
        // A new replica has seen none of those deletes in its tail.
        let (node, first_txid) = (&fixture.start_cold_node(), fixture.store.get_head_txid());
        assert_eq!(find_queue_head(node, first_txid).await, (format_key(60_000), 1));
        for end in (60_500..=70_000).step_by(500) {
            fixture.write_range(end - 500..end, consume).await;
            assert_eq!(
                find_queue_head(node, fixture.store.get_head_txid()).await,
                (format_key(end), 1)
            );
        }
        fixture.store.commit_writes(&[create_put(TENANT, format_key(7), "requeued")]);
        fixture.wait_until_indexed().await;
        assert_eq!(find_queue_head(node, fixture.store.get_head_txid()).await.0, format_key(7));
        assert_eq!(find_queue_head(node, Txid(100)).await.0, format_key(100));
    });
}

#[test]
fn first_scan_skips_a_bulk_delete_that_follows_a_live_key() {
    run_on_virtual_time(7, async |environment| {
        let config = IndexConfig {
            page_work_limit: 10_000,
            min_window_size_bytes: u64::MAX,
            ..create_small_config()
        };
        let fixture = Fixture::start(&environment, config).await;
        let delete_key = |serial| (TENANT.into(), vec![Mutation::delete(format_key(serial))]);
        fixture
            .write_range(0..100_001, |serial| create_put(TENANT, format_key(serial), "job"))
            .await;
        fixture.write_range(1..100_000, delete_key).await;
        fixture.wait_until_indexed().await;
        let (index, head) = (fixture.indexer.get_index(TENANT), fixture.store.get_head_txid());
        let page = index.scan(create_query(TENANT, 10), head, "", true).await.unwrap();
        let keys: Vec<_> = page.items.into_iter().map(|item| item.key).collect();
        assert_eq!((keys, page.next_start), (vec![format_key(0), format_key(100_000)], None));
        fixture.store.commit_writes(&[create_put(TENANT, format_key(50_000), "requeued")]);
        for (at, key_count) in [(fixture.store.get_head_txid(), 3), (Txid(head.0 - 5), 7)] {
            let (items, _) = scan_all(index, create_query(TENANT, 2), at, "", true).await.unwrap();
            assert_eq!(items.len(), key_count);
        }
    });
}

#[test]
fn reads_seek_past_the_versions_of_one_key() {
    run_on_virtual_time(2, async |environment| {
        let config = IndexConfig { min_window_size_bytes: u64::MAX, ..create_small_config() };
        let fixture = Fixture::start(&environment, config).await;
        fixture
            .write_range(1..200_001, |txid| create_put(TENANT, "counter", txid.to_string()))
            .await;
        fixture.store.commit_writes(&[create_put(TENANT, "next", "")]);
        fixture.wait_until_indexed().await;
        for txid in (1..200_001).step_by(997) {
            assert_eq!(
                fixture.indexer.get_value(TENANT, "counter", Txid(txid)).await.unwrap().unwrap(),
                txid.to_string()
            );
        }
        let (node, head) = (fixture.start_cold_node(), fixture.store.get_head_txid());
        let page =
            node.get_index(TENANT).scan(create_query(TENANT, 10), head, "", false).await.unwrap();
        assert_eq!((page.items.len(), page.next_start), (2, None));
        let get_count = node.bucket.take_counts().get_count;
        assert!(get_count < 40, "{get_count} GETs for a scan");
        let history = node
            .replay_history(TENANT, KeySelector::Key("counter".into()), Txid(150_000))
            .await
            .unwrap();
        assert!(history.iter().map(|transaction| transaction.txid).eq(150_001..=200_000));
        let get_count = node.bucket.take_counts().get_count;
        assert!(get_count < 200, "{get_count} GETs for 50,000 versions");
    });
}

#[test]
fn shared_prefix_of_600_bytes_is_stored_once_per_block() {
    run_on_virtual_time(3, async |environment| {
        let fixture = Fixture::start(
            &environment,
            IndexConfig { min_window_size_bytes: 1, ..create_small_config() },
        )
        .await;
        let prefix: String =
            create_value(0, 600).iter().map(|byte| char::from(b'0' + byte % 64)).collect();
        fixture
            .write_range(0..20_000, |serial| {
                create_put(TENANT, prefix.clone() + &format_key(serial), "value")
            })
            .await;
        fixture.wait_until_indexed().await;
        let (node, head) = (fixture.start_cold_node(), fixture.store.get_head_txid());
        let (items, _) =
            scan_all(node.get_index(TENANT), create_query(TENANT, 777), head, "", true)
                .await
                .unwrap();
        assert!(
            items
                .into_iter()
                .map(|item| item.key)
                .eq((0..20_000).map(|serial| prefix.clone() + &format_key(serial)))
        );
        let read_bytes = node.bucket.take_counts().read_bytes;
        assert!(read_bytes < 20_000 * 200, "{read_bytes} bytes for 20,000 keys");
    });
}

#[test]
fn values_of_the_maximum_size_end_pages_early() {
    run_on_virtual_time(4, async |environment| {
        let fixture = Fixture::start(&environment, create_small_config()).await;
        for serial in 0..24 {
            fixture
                .write_range(serial..serial + 1, |serial| {
                    create_put(
                        TENANT,
                        format_key(serial % 8),
                        create_value(serial, MAX_VALUE_BYTES),
                    )
                })
                .await;
            fixture.advance_time(2).await;
        }
        fixture.wait_until_indexed().await;
        assert!(!fixture.store.list_names("snapshots/").await.is_empty());
        let (node, head) = (fixture.start_cold_node(), fixture.store.get_head_txid());
        let page =
            node.get_index(TENANT).scan(create_query(TENANT, 100), head, "", false).await.unwrap();
        assert_eq!(page.items.len(), PAGE_SIZE_BYTES / MAX_VALUE_BYTES);
        let (items, _) =
            scan_all(node.get_index(TENANT), create_query(TENANT, 100), head, "", false)
                .await
                .unwrap();
        assert!(
            items
                .into_iter()
                .map(|item| item.value)
                .eq((16..24).map(|serial| create_value(serial, MAX_VALUE_BYTES)))
        );
        let history = node
            .replay_history(TENANT, KeySelector::Prefix(String::new()), Txid::ZERO)
            .await
            .unwrap();
        let values =
            history.into_iter().flat_map(|mut transaction| transaction.changes.remove(0).value);
        assert!(values.eq((0..24).map(|serial| create_value(serial, MAX_VALUE_BYTES))));
    });
}

#[test]
fn replay_of_one_key_or_a_small_tenant_reads_little_of_a_large_store() {
    run_on_virtual_time(5, async |environment| {
        let fixture = Fixture::start(&environment, create_small_config()).await;
        let create_write = |serial| match serial % 1000 {
            0 => create_put(TENANT, "watched", create_value(serial, 1000)),
            1..=10 => create_put("small", format_key(serial), create_value(serial, 1000)),
            _ => create_put(TENANT, format_key(serial * 7919 % 5000), create_value(serial, 1000)),
        };
        fixture.write_range(0..60_000, create_write).await;
        fixture.wait_until_indexed().await;
        let log_bytes = get_stored_size(&*fixture.store.objects, "log/").await;
        let all_keys = || KeySelector::Prefix(String::new());
        let replays = [
            (TENANT, KeySelector::Key("watched".into()), 60, log_bytes / 20),
            (TENANT, KeySelector::Prefix("wat".into()), 60, log_bytes / 20),
            ("small", all_keys(), 600, 2 * 600 * 1000),
            (TENANT, all_keys(), 59_400, log_bytes),
        ];
        for (name, selector, transaction_count, max_read_bytes) in replays {
            let node = fixture.start_cold_node();
            assert_eq!(
                node.replay_history(name, selector, Txid::ZERO).await.unwrap().len(),
                transaction_count
            );
            let read_bytes = node.bucket.take_counts().read_bytes;
            assert!(
                read_bytes <= max_read_bytes,
                "{read_bytes} bytes for {transaction_count} transactions"
            );
        }
    });
}

#[test]
fn each_planned_page_of_a_replay_is_one_full_read() {
    run_on_virtual_time(6, async |environment| {
        let config = IndexConfig { min_window_size_bytes: 16 << 20, ..create_small_config() };
        let fixture = Fixture::start(&environment, config).await;
        let create_write =
            |serial| create_put(TENANT, format_key(serial % 500), create_value(serial, 2000));
        fixture.write_range(0..25_000, create_write).await;
        fixture.wait_until_indexed().await;
        let (node, through) = (fixture.start_cold_node(), fixture.store.get_head_txid());
        let (index, selector) = (node.get_index(TENANT), &KeySelector::Prefix(String::new()));
        let tenant = Tenant::parse(TENANT).unwrap();
        let query = HistoryQuery { tenant, selector, after: Txid::ZERO, through };
        let mut ends = vec![Txid::ZERO];
        while let Some(&after) = ends.last().filter(|end| **end < through) {
            ends.extend(index.list_page_ends(HistoryQuery { after, ..query }).await.unwrap());
        }
        let read_bytes = node.bucket.take_counts().read_bytes;
        assert!(read_bytes < 100_000, "{read_bytes} bytes for the plan");
        let window_ends = index.list_window_ends(Txid::ZERO, through);
        assert!(window_ends.len() >= 2 && window_ends.iter().all(|end| ends.contains(end)));
        for &[after, end] in ends.array_windows() {
            let query = HistoryQuery { after, through: end, ..query };
            let page = index.read_history(query).await.unwrap();
            assert_eq!((page.resume_txid, page.transactions.len() as u64), (end, end.0 - after.0));
            assert!(
                page.read_size_bytes >= 4 << 20 || end == through || window_ends.contains(&end)
            );
        }
    });
}
