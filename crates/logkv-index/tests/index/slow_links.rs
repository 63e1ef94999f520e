//! Reads whose bucket is too slow for a whole page.

use std::time::Duration;

use logkv_index::{Direction, IndexConfig, RangeQuery};
use logkv_protocol::limits::AVAILABILITY_TIMEOUT;

use crate::fixture::{Fixture, TENANT, create_put, create_query, create_small_config, format_key};
use crate::support::platform::run_on_virtual_time;

#[test]
fn cold_pages_of_the_past_end_within_the_request_timeout_and_omit_no_key() {
    const KEY_COUNT: u64 = 120;
    run_on_virtual_time(1, async |environment| {
        let config = IndexConfig { key_file_entry_count: 2, ..create_small_config() };
        let fixture = Fixture::start(&environment, config).await;
        let mut txids = Vec::new();
        for version in 0..4 {
            let create_write =
                |serial| create_put(TENANT, format_key(serial) + "/leaf", version.to_string());
            fixture.write_range(0..KEY_COUNT, create_write).await;
            txids.push(fixture.store.get_head_txid());
        }
        fixture.wait_until_indexed().await;
        let (forward, reverse) = (Direction::Forward, Direction::Reverse);
        // Without a delimiter, it is a diff.
        for (direction, delimiter) in [
            (forward, Some("")),
            (reverse, Some("")),
            (forward, Some("/")),
            (reverse, Some("/")),
            (forward, None),
        ] {
            let node = fixture.start_cold_node();
            fixture.advance_time(1).await;
            *node.bucket.latency.lock() = Duration::from_millis(100)..Duration::from_millis(200);
            let (index, mut keys) = (node.get_index(TENANT), Vec::new());
            let mut next_start = Some(if direction == forward { vec![] } else { vec![0xff] });
            while let Some(start) = next_start {
                let query = RangeQuery { start: &start, direction, ..create_query(TENANT, 1000) };
                let read_page = async {
                    let Some(delimiter) = delimiter else {
                        let page = index.diff(query, txids[1], txids[2]).await.unwrap();
                        keys.extend(page.items.into_iter().map(|item| item.key));
                        return page.next_start;
                    };
                    let page = index.scan(query, txids[1], delimiter, false).await.unwrap();
                    assert!(page.items.iter().all(|item| item.value == "1"));
                    keys.extend(page.items.into_iter().map(|item| item.key));
                    keys.extend(page.prefixes.into_iter().map(|prefix| prefix + "leaf"));
                    page.next_start
                };
                let outcome = environment.timeout(AVAILABILITY_TIMEOUT, read_page).await;
                next_start = outcome.unwrap_or_else(|_| panic!("{direction:?} {delimiter:?}"));
                assert_ne!(next_start, Some(start), "a page must advance");
            }
            if direction == reverse {
                keys.reverse();
            }
            assert!(keys.into_iter().eq((0..KEY_COUNT).map(|serial| format_key(serial) + "/leaf")));
        }
    });
}

#[test]
fn cold_tenant_is_estimated_within_the_request_timeout() {
    const KEY_COUNT: u64 = 6000;
    run_on_virtual_time(1, async |environment| {
        let config = IndexConfig { block_size_bytes: 256, ..create_small_config() };
        let fixture = Fixture::start(&environment, config).await;
        fixture
            .write_range(0..KEY_COUNT, |serial| create_put(TENANT, format_key(serial), "v"))
            .await;
        fixture.wait_until_indexed().await;
        let node = fixture.start_node(
            0,
            IndexConfig { prefetches_current_state: false, ..fixture.config.clone() },
        );
        fixture.advance_time(1).await;
        *node.bucket.latency.lock() = Duration::from_millis(100)..Duration::from_millis(200);
        let head = fixture.store.get_head_txid();
        let read = node.get_index(TENANT).find_next_tenant(None, head);
        let summary =
            environment.timeout(AVAILABILITY_TIMEOUT, read).await.unwrap().unwrap().unwrap();
        assert_eq!((summary.key_count, summary.last_txid), (KEY_COUNT, head.0));
    });
}
