//! Scans whose rows lie among far more entries that they do not return. Costs are asserted as pages of a limited
//! number of examined keys, and as dependent requests. `--nocapture` prints them.

use std::collections::BTreeSet;

use itertools::Itertools;
use logkv_index::{Direction, IndexConfig, PREFIX_END, RangeQuery};
use logkv_protocol::Txid;
use logkv_protocol::v1::Mutation;
use logkv_runtime::Environment;
use xxhash_rust::xxh3::xxh3_64;

use crate::fixture::{Fixture, TENANT, create_put, create_query, format_key};
use crate::ranges::measure_cold_read;
use crate::support::node::Node;
use crate::support::platform::run_on_virtual_time;

const KEY_COUNT: u64 = 60_000;
const ROW_COUNT: u64 = 100;
const KEYS_PER_ROW: u64 = KEY_COUNT / ROW_COUNT;
const PAGE_WORK_LIMIT: usize = 2000;
const MAX_ROUND_TRIP_COUNT: u64 = 16;

/// A key, and whether it is put or else deleted.
type Change = (String, bool);

fn format_random_key(serial: u64) -> String {
    format!("key-{:016x}", xxh3_64(&serial.to_le_bytes()))
}

/// One window in which txid N + 1 makes change N.
struct History {
    fixture: Fixture,
    changes: Vec<Change>,
}

impl History {
    async fn write(environment: &Environment, changes: impl Iterator<Item = Change>) -> Self {
        let config = IndexConfig {
            key_file_entry_count: 32 << 10,
            flush_record_count: 2000,
            page_work_limit: PAGE_WORK_LIMIT,
            first_window_size_bytes: u64::MAX,
            min_window_size_bytes: u64::MAX,
            min_state_run_bytes: u64::MAX,
            ..IndexConfig::default()
        };
        let (fixture, changes) = (Fixture::start(environment, config).await, changes.collect_vec());
        let create_write = |serial| match changes[serial as usize].clone() {
            (key, true) => create_put(TENANT, key, "value"),
            (key, false) => (TENANT.into(), vec![Mutation::delete(key)]),
        };
        fixture.write_range(0..changes.len() as u64, create_write).await;
        fixture.wait_until_indexed().await;
        Self { fixture, changes }
    }

    fn list_expected_rows(&self, at: u64, delimiter: &str) -> Vec<String> {
        let mut keys = BTreeSet::new();
        for (key, is_put) in &self.changes[..at as usize] {
            _ = if *is_put { keys.insert(key) } else { keys.remove(key) };
        }
        let collapse_key = |key: &String| match delimiter {
            "" => key.clone(),
            _ => key.split_inclusive(delimiter).next().unwrap().into(),
        };
        keys.into_iter().map(collapse_key).dedup().collect()
    }

    /// Asserts that a new replica lists all rows at `at` in one page and [`MAX_ROUND_TRIP_COUNT`], in each direction.
    async fn assert_cost(&self, at: u64, delimiter: &str) {
        let expected = self.list_expected_rows(at, delimiter);
        for (direction, start) in
            [(Direction::Forward, &[][..]), (Direction::Reverse, &[PREFIX_END])]
        {
            let (mut rows, mut page_count) = (Vec::new(), 0);
            let read = async |node: &Node| {
                let mut next_start = Some(start.to_vec());
                while let Some(start) = &next_start {
                    let query = RangeQuery { start, direction, ..create_query(TENANT, 1000) };
                    let page = node.get_index(TENANT).scan(query, Txid(at), delimiter, false);
                    let page = page.await.unwrap();
                    rows.extend(page.items.into_iter().map(|item| item.key).chain(page.prefixes));
                    (next_start, page_count) = (page.next_start, page_count + 1);
                }
            };
            let [round_trip_count, request_count, read_bytes] =
                measure_cold_read(&self.fixture, read).await;
            println!(
                "{} rows at {at}, {direction:?} {delimiter}: {page_count} pages, {round_trip_count} round trips, \
                 {request_count} requests, {} KiB",
                rows.len(),
                read_bytes >> 10
            );
            assert!(rows.iter().eq(direction.order_items(expected.iter())));
            assert!(page_count == 1 && round_trip_count <= MAX_ROUND_TRIP_COUNT);
        }
    }
}

#[test]
fn scan_skips_the_keys_that_were_created_after_its_txid() {
    for format_key in [format_key, format_random_key] {
        run_on_virtual_time(1, async |environment| {
            let changes = (0..KEY_COUNT).map(|serial| (format_key(serial), true));
            History::write(&environment, changes).await.assert_cost(ROW_COUNT, "").await;
        });
    }
}

#[test]
fn scan_skips_the_keys_that_newer_runs_have_deleted() {
    for format_key in [format_key, format_random_key] {
        run_on_virtual_time(2, async |environment| {
            let puts = (0..KEY_COUNT).map(|serial| (format_key(serial), true));
            let deleted_serials = (0..KEY_COUNT).filter(|serial| serial % KEYS_PER_ROW != 0);
            let deletes = deleted_serials.map(|serial| (format_key(serial), false));
            let changes = puts.clone().chain(deletes);
            let at = 2 * KEY_COUNT - ROW_COUNT;
            History::write(&environment, changes.clone()).await.assert_cost(at, "").await;
            History::write(&environment, changes.chain(puts)).await.assert_cost(at, "").await;
        });
    }
}

#[test]
fn scan_skips_the_keys_whose_short_lifetimes_miss_its_txid() {
    for format_key in [format_key, format_random_key] {
        run_on_virtual_time(3, async |environment| {
            let replace_key = |serial: u64| {
                let delete =
                    serial.checked_sub(ROW_COUNT).map(|serial| (format_key(serial), false));
                delete.into_iter().chain([(format_key(serial), true)])
            };
            let history = History::write(&environment, (0..KEY_COUNT).flat_map(replace_key)).await;
            for at in [20_000, 77_776, 2 * KEY_COUNT - ROW_COUNT] {
                history.assert_cost(at, "").await;
            }
        });
    }
}

#[test]
fn seeks_past_prefixes_are_fetched_concurrently() {
    run_on_virtual_time(4, async |environment| {
        let format_key = |serial| format!("{:03}/{}", serial % ROW_COUNT, format_key(serial));
        let puts = (0..KEY_COUNT).map(|serial| (format_key(serial), true));
        let deletes = (0..KEY_COUNT - ROW_COUNT).map(|serial| (format_key(serial), false));
        let history = History::write(&environment, puts.chain(deletes)).await;
        for at in [ROW_COUNT, KEY_COUNT, 2 * KEY_COUNT - ROW_COUNT] {
            history.assert_cost(at, "/").await;
        }
    });
}

#[test]
fn seeks_past_the_versions_of_keys_are_fetched_concurrently() {
    run_on_virtual_time(5, async |environment| {
        let changes = (0..KEY_COUNT).map(|serial| (format_key(serial % ROW_COUNT), true));
        let history = History::write(&environment, changes).await;
        for at in [20_000, KEY_COUNT] {
            history.assert_cost(at, "").await;
        }
    });
}
