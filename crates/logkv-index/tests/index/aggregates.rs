//! What an aggregate reads.

use logkv_index::IndexConfig;

use crate::cold_scans::start_node;
use crate::fixture::{Fixture, TENANT, create_put, create_query, format_key};
use crate::support::platform::run_on_virtual_time;
use crate::support::reads::aggregate_all;

const KEY_COUNT: u64 = 60_000;
const VALUE_BYTES: usize = 1024;

#[test]
fn count_reads_no_value_and_a_sum_reads_each_once() {
    run_on_virtual_time(1, async |environment| {
        let config = IndexConfig { flush_record_count: 20_000, ..IndexConfig::default() };
        let fixture = Fixture::start(&environment, config).await;
        let create_write =
            |serial| create_put(TENANT, format_key(serial), format!("{serial:VALUE_BYTES$}"));
        fixture.write_range(0..KEY_COUNT, create_write).await;
        fixture.wait_until_indexed().await;
        let size_bytes = KEY_COUNT * (format_key(0).len() + VALUE_BYTES) as u64;
        for (has_sum, max_read_bytes) in [(false, size_bytes / 10), (true, size_bytes * 5 / 4)] {
            let (node, head) =
                (start_node(&fixture, 1 << 30, 0).await, fixture.store.get_head_txid());
            let query = create_query(TENANT, usize::MAX);
            let total = aggregate_all(node.get_index(TENANT), query, head, has_sum).await.unwrap();
            assert_eq!(
                (total.count, total.size_bytes, total.skipped_count),
                (KEY_COUNT, size_bytes, 0)
            );
            assert_eq!(total.sum, has_sum.then(|| (0..KEY_COUNT).sum::<u64>().to_string()));
            let read_bytes = node.bucket.take_counts().read_bytes;
            assert!(read_bytes < max_read_bytes, "has_sum {has_sum}: {read_bytes} bytes were read");
        }
    });
}
