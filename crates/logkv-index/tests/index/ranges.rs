//! The costs of reverse scans, range scans and batch gets, as pages, requests and virtual time.
//! `--nocapture` prints them.

use std::time::Duration;

use logkv_index::{Direction, IndexConfig, RangeQuery};
use logkv_protocol::limits::MAX_BATCH_GET_BYTES;
use logkv_protocol::v1::Mutation;
use logkv_protocol::{ErrorCode, Tenant, Txid};
use logkv_runtime::Environment;

use crate::fixture::{
    Fixture, TENANT, create_put, create_query, create_small_config, create_value, format_key,
};
use crate::support::node::Node;
use crate::support::platform::run_on_virtual_time;
use crate::support::reads::scan_all;
use crate::support::store::Write;

const LATENCY: Duration = Duration::from_millis(63);

/// Indexes `write_count` writes in one window, which keeps every version and delete.
async fn load_writes(
    environment: &Environment,
    write_count: u64,
    create_write: impl Fn(u64) -> Write,
) -> Fixture {
    let config = IndexConfig {
        page_work_limit: 2000,
        min_window_size_bytes: u64::MAX,
        ..create_small_config()
    };
    let fixture = Fixture::start(environment, config).await;
    fixture.write_range(0..write_count, create_write).await;
    fixture.wait_until_indexed().await;
    fixture
}

/// Returns the dependent round trips, the requests and the bytes of `read` on a cold node.
pub async fn measure_cold_read(fixture: &Fixture, read: impl AsyncFnOnce(&Node)) -> [u64; 3] {
    let (node, environment) = (fixture.start_cold_node(), &fixture.store.environment);
    fixture.advance_time(1).await;
    *node.bucket.latency.lock() = LATENCY..LATENCY;
    node.bucket.take_counts();
    let start = environment.get_instant();
    read(&node).await;
    let (duration, counts) = (environment.get_instant() - start, node.bucket.take_counts());
    [duration.div_duration_f64(LATENCY).round() as u64, counts.get_count, counts.read_bytes]
}

/// Returns the forward and the reverse query of the keys from `low` to `high`, exclusive.
fn create_queries<'a>(low: &'a [u8], high: &'a [u8], limit: usize) -> [RangeQuery<'a>; 2] {
    let query = create_query(TENANT, limit);
    [
        RangeQuery { start: low, end: Some(high), ..query },
        RangeQuery { start: high, end: Some(low), direction: Direction::Reverse, ..query },
    ]
}

#[test]
fn cold_reverse_scan_costs_at_most_twice_the_forward_scan() {
    // Keys with one version, with 1,000 versions, and a scan of many pages.
    for (key_count, serials) in [(100_000, 50_000..50_020), (100, 40..60), (100_000, 0..100_000)] {
        run_on_virtual_time(1, async |environment| {
            let create_write = |serial: u64| {
                create_put(TENANT, format_key(serial % key_count), create_value(serial, 50))
            };
            let fixture = load_writes(&environment, 100_000, create_write).await;
            let [low, high] = [serials.start, serials.end].map(format_key);
            for at in [fixture.store.get_head_txid(), Txid(70_001)] {
                let (mut costs, mut results) = (Vec::new(), Vec::new());
                for query in create_queries(low.as_bytes(), high.as_bytes(), 1000) {
                    let read = async |node: &Node| {
                        results.push(
                            scan_all(node.get_index(TENANT), query, at, "", false).await.unwrap().0,
                        );
                    };
                    costs.push(measure_cold_read(&fixture, read).await);
                }
                println!("{serials:?} of {key_count} at {at}: {costs:?}");
                assert_eq!(results[0].len() as u64, serials.end.min(at.0) - serials.start);
                assert!(results[0].iter().eq(results[1].iter().rev()));
                assert!(
                    costs[0].iter().zip(costs[1]).all(|(forward, reverse)| reverse <= 2 * forward)
                );
            }
        });
    }
}

/// Returns the first key of `query` at `at`, and the pages that it took.
async fn find_first_key(node: &Node, query: RangeQuery<'_>, at: Txid) -> (Option<String>, usize) {
    let (mut start, mut page_count) = (query.start.to_vec(), 1);
    loop {
        let query = RangeQuery { start: &start, ..query };
        let mut page = node.get_index(TENANT).scan(query, at, "", true).await.unwrap();
        match (page.items.pop(), page.next_start) {
            (None, Some(next_start)) => (start, page_count) = (next_start, page_count + 1),
            (item, _) => return (item.map(|item| item.key), page_count),
        }
    }
}

#[test]
fn both_directions_share_dead_ranges_that_end_at_the_bounds_of_their_scan() {
    run_on_virtual_time(2, async |environment| {
        let create_write = |serial: u64| match serial % 20_000 {
            0 => create_put(TENANT, format_key(serial), "live"),
            _ => (TENANT.into(), vec![Mutation::delete(format_key(serial))]),
        };
        // The deletes stay in the tail.
        let config = IndexConfig {
            page_work_limit: 2000,
            flush_interval: Duration::from_secs(60),
            ..IndexConfig::default()
        };
        let fixture = Fixture::start(&environment, config).await;
        fixture.write_range(0..20_001, create_write).await;
        let (head, [low, high]) = (fixture.store.get_head_txid(), [1, 20_000].map(format_key));
        let queries = create_queries(low.as_bytes(), high.as_bytes(), 1);
        let [forward, reverse] = queries.map(|query| RangeQuery { end: None, ..query });
        let nodes = [(); 2].map(|()| fixture.start_cold_node());
        for (node, first_query) in nodes.iter().zip(queries) {
            assert_eq!(find_first_key(node, first_query, head).await, (None, 10));
            assert_eq!(find_first_key(node, forward, head).await, (Some(high.clone()), 1));
            assert_eq!(find_first_key(node, reverse, head).await, (Some(format_key(0)), 1));
        }
        fixture.store.commit_writes(&[create_put(TENANT, format_key(7000), "again")]);
        fixture.advance_time(60).await;
        fixture.wait_until_indexed().await;
        for node in &nodes {
            let first_key = find_first_key(node, reverse, fixture.store.get_head_txid()).await;
            assert_eq!(first_key, (Some(format_key(7000)), 1));
        }
    });
}

#[test]
fn batch_get_fetches_concurrently_and_stops_at_its_size_limit() {
    run_on_virtual_time(3, async |environment| {
        let create_write =
            |serial| create_put(TENANT, format_key(serial), create_value(serial, 60_000));
        let fixture = load_writes(&environment, 1000, create_write).await;
        let (tenant, head) = (Tenant::parse(TENANT).unwrap(), fixture.store.get_head_txid());
        let keys: Vec<_> = (0..1000).step_by(20).map(format_key).collect();
        let read = async |node: &Node| {
            let items = node.get_index(TENANT).batch_get(tenant, &keys, head).await.unwrap();
            assert!(items.iter().map(|item| &item.key).eq(&keys));
        };
        let [round_trip_count, request_count, _] = measure_cold_read(&fixture, read).await;
        println!("50 keys: {request_count} requests in {round_trip_count} round trips");
        assert!(request_count >= 50 && round_trip_count <= 6);
        let keys: Vec<_> = (0..1000).map(format_key).collect();
        let read = async |node: &Node| {
            let outcome = node.get_index(TENANT).batch_get(tenant, &keys, head).await;
            assert_eq!(outcome.unwrap_err().get_code(), ErrorCode::TooLarge);
        };
        let [.., read_bytes] = measure_cold_read(&fixture, read).await;
        println!("60 MB of values: refused after {read_bytes} bytes");
        assert!(read_bytes < 2 * MAX_BATCH_GET_BYTES as u64);
    });
}
