//! The dependent requests and the read-ahead of scans and replays that wait for the bucket. Times are virtual, and
//! `--nocapture` prints them.

use std::time::Duration;

use logkv_index::{HistoryQuery, IndexConfig, RangeQuery};
use logkv_protocol::{KeySelector, Tenant, Txid};
use logkv_runtime::Environment;

use crate::fixture::{
    Fixture, TENANT, create_put, create_query, create_small_config, create_value, format_key,
};
use crate::support::node::Node;
use crate::support::platform::run_on_virtual_time;
use crate::support::reads::{diff_all, scan_all};

pub const LATENCY: Duration = Duration::from_millis(63);

/// Starts a node that has read its manifest and nothing else.
pub async fn start_node(fixture: &Fixture, capacity_bytes: u64, memory_size_bytes: u64) -> Node {
    let config = IndexConfig {
        prefetches_current_state: false,
        memory_size_bytes,
        ..fixture.config.clone()
    };
    let node = fixture.start_node(capacity_bytes, config);
    fixture.advance_time(1).await;
    *node.bucket.latency.lock() = LATENCY..LATENCY;
    node.bucket.take_counts();
    node
}

/// Writes `key_count` keys in ascending order, each with a value that depends on its serial.
pub async fn load_keys(environment: &Environment, key_count: u64, value_bytes: usize) -> Fixture {
    let config = IndexConfig { flush_record_count: 20_000, ..IndexConfig::default() };
    let fixture = Fixture::start(environment, config).await;
    let create_write =
        |serial| create_put(TENANT, format_key(serial), create_value(serial, value_bytes));
    fixture.write_range(0..key_count, create_write).await;
    fixture.wait_until_indexed().await;
    fixture
}

#[test]
fn runs_that_hold_the_same_key_are_fetched_concurrently() {
    const KEY_COUNT: u64 = 20;
    run_on_virtual_time(1, async |environment| {
        let config = IndexConfig { key_file_entry_count: 1, ..create_small_config() };
        let fixture = Fixture::start(&environment, config).await;
        for _ in 0..3 {
            let create_write = |serial| create_put(TENANT, format_key(serial % KEY_COUNT), "value");
            fixture.write_range(0..2 * KEY_COUNT, create_write).await;
            fixture.wait_until_indexed().await;
        }
        for delimiter in ["", "1"] {
            let (node, start) = (start_node(&fixture, 0, 0).await, environment.get_instant());
            let (query, head) = (create_query(TENANT, 100), fixture.store.get_head_txid());
            let page = node.get_index(TENANT).scan(query, head, delimiter, false).await.unwrap();
            let row_count = (page.items.len() + page.prefixes.len()) as f64;
            let round_trip_count = (environment.get_instant() - start).div_duration_f64(LATENCY);
            println!("{row_count} rows in {round_trip_count:.1} round trips");
            // A footer and a block for each row, and for the seek past each prefix.
            assert!(round_trip_count < 2.1 * (row_count + page.prefixes.len() as f64));
        }
    });
}

#[test]
fn later_pages_are_read_ahead_of_the_client() {
    for (key_count, value_bytes, limit, min_rate_mb_s) in
        [(100_000, 1024, 10_000, 80.0), (100_000, 1024, 100, 80.0), (400_000, 50, 10_000, 10.0)]
    {
        run_on_virtual_time(2, async |environment| {
            let fixture = load_keys(&environment, key_count, value_bytes).await;
            let node = start_node(&fixture, 16 << 20, 64 << 20).await;
            let (start, head) = (environment.get_instant(), fixture.store.get_head_txid());
            let scan =
                scan_all(node.get_index(TENANT), create_query(TENANT, limit), head, "", false);
            let (items, _) = scan.await.unwrap();
            let (duration, counts) = (environment.get_instant() - start, node.bucket.take_counts());
            let expected = (0..key_count)
                .map(|serial| (format_key(serial), create_value(serial, value_bytes)));
            assert!(items.into_iter().map(|item| (item.key, item.value)).eq(expected));
            let size_bytes = key_count as f64 * (format_key(0).len() + value_bytes) as f64;
            let rate_mb_s = size_bytes / duration.as_secs_f64() / 1e6;
            let amplification = counts.read_bytes as f64 / size_bytes;
            println!(
                "{value_bytes} B, {limit} rows: {rate_mb_s:.1} MB/s, {amplification:.2}x read"
            );
            assert!(rate_mb_s > min_rate_mb_s && amplification < 1.5);
        });
    }
}

#[test]
fn later_pages_of_a_dense_diff_are_read_ahead() {
    const KEY_COUNT: u64 = 100_000;
    for value_bytes in [20, 100, 1024] {
        run_on_virtual_time(5, async |environment| {
            let fixture = load_keys(&environment, KEY_COUNT, value_bytes).await;
            let from = fixture.store.get_head_txid();
            let create_write = |serial| {
                create_put(TENANT, format_key(serial), create_value(serial + 1, value_bytes))
            };
            fixture.write_range(0..KEY_COUNT, create_write).await;
            fixture.wait_until_indexed().await;
            let node = start_node(&fixture, 1 << 30, 64 << 20).await;
            let (start, to) = (environment.get_instant(), fixture.store.get_head_txid());
            let items = diff_all(node.get_index(TENANT), create_query(TENANT, 500), from, to)
                .await
                .unwrap();
            let round_trip_count = (environment.get_instant() - start).div_duration_f64(LATENCY);
            println!("{value_bytes} B: 200 pages in {round_trip_count:.1} round trips");
            assert!(items.len() as u64 == KEY_COUNT && round_trip_count < 80.0);
        });
    }
}

#[test]
fn read_ahead_is_bounded_and_ends_with_its_client() {
    run_on_virtual_time(3, async |environment| {
        let fixture = load_keys(&environment, 100_000, 1024).await;
        let (node, head) = (start_node(&fixture, 1 << 30, 0).await, fixture.store.get_head_txid());
        let read_pages = async |first_serial, page_count| {
            let mut start = format_key(first_serial).into_bytes();
            for _ in 0..page_count {
                let query = RangeQuery { start: &start, ..create_query(TENANT, 1000) };
                let page =
                    node.get_index(TENANT).continue_scan(query, head, "", false).await.unwrap();
                start = page.next_start.unwrap();
            }
            fixture.advance_time(2).await;
            node.bucket.take_counts().read_bytes >> 20
        };
        let read_mib = read_pages(0, 30).await;
        // 16 pages are ahead, and neighbors fetch the chunk that they share twice.
        assert!((46..70).contains(&read_mib), "{read_mib} MiB for 30 pages of 1 MiB");
        // The memory setting allows one scan to be read ahead.
        let read_mib = read_pages(70_000, 5).await;
        assert!(read_mib < 8, "{read_mib} MiB while the first scan is idle");
        let read_mib = read_pages(80_000, 5).await;
        assert!((12..25).contains(&read_mib), "{read_mib} MiB after the first scan has expired");
    });
}

#[test]
fn page_of_a_replay_ends_in_time_although_each_entry_takes_a_request() {
    run_on_virtual_time(4, async |environment| {
        let config = IndexConfig { key_file_entry_count: 1, ..create_small_config() };
        let fixture = Fixture::start(&environment, config).await;
        fixture.write_range(0..200, |_| create_put(TENANT, "key", "value")).await;
        fixture.wait_until_indexed().await;
        let (tenant, through) = (Tenant::parse(TENANT).unwrap(), fixture.store.get_head_txid());
        for selector in [KeySelector::Key("key".into()), KeySelector::Prefix("k".into())] {
            let (node, start) = (start_node(&fixture, 0, 0).await, environment.get_instant());
            let query = HistoryQuery { tenant, selector: &selector, after: Txid::ZERO, through };
            let page = node.get_index(TENANT).read_history(query).await.unwrap();
            let duration = environment.get_instant() - start;
            assert!(
                page.resume_txid > Txid::ZERO && duration < Duration::from_secs(4),
                "{duration:?}"
            );
            assert_eq!(node.replay_history(TENANT, selector, Txid::ZERO).await.unwrap().len(), 200);
        }
    });
}
