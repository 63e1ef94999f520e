//! Which scans the leaves serve. [`crate::properties`] and [`crate::concurrent_reads`] check their answers.

use logkv_index::{IndexConfig, RangeQuery, ScanPage};
use logkv_protocol::v1::Mutation;

use crate::fixture::{
    Fixture, TENANT, create_put, create_query, create_small_config, create_value, format_key,
};
use crate::support::platform::run_on_virtual_time;

impl Fixture {
    async fn write_even_keys(&self, key_count: u64) {
        let create_write =
            |serial| create_put(TENANT, format_key(2 * serial), create_value(serial, 200));
        self.write_range(0..key_count, create_write).await;
        self.wait_until_indexed().await;
    }

    /// Returns the page from the key with `serial`, and whether the leaves served it.
    async fn scan_from(&self, serial: u64, limit: usize) -> (ScanPage, bool) {
        let (start, context) = (format_key(serial), &self.indexer.context);
        let query = RangeQuery { start: start.as_bytes(), ..create_query(TENANT, limit) };
        let (initial_count, at) = (context.get_cached_scan_count(), self.store.get_head_txid());
        let page = self.indexer.get_index(TENANT).scan(query, at, "", false).await.unwrap();
        (page, context.get_cached_scan_count() > initial_count)
    }

    fn get_cache_size(&self, name: &str) -> u64 {
        let sizes = self.indexer.context.list_cache_sizes();
        sizes.into_iter().find(|(other, _)| *other == name).unwrap().1
    }
}

#[test]
fn scanned_ranges_stay_cached_through_puts_deletes_and_flushes() {
    run_on_virtual_time(0, async |environment| {
        let fixture = Fixture::start(&environment, create_small_config()).await;
        fixture.write_even_keys(100).await;
        let (merged_page, is_cached) = fixture.scan_from(0, 20).await;
        assert!(!is_cached);
        assert_eq!(fixture.scan_from(0, 20).await, (merged_page, true));
        assert!(!fixture.scan_from(20, 20).await.1);
        let mutations =
            [(11, Some("new")), (12, None), (14, Some("changed"))].map(|(serial, value)| {
                Mutation::put_or_delete(format_key(serial), value.map(Into::into))
            });
        fixture.store.commit_writes(&[(TENANT.into(), mutations.into())]);
        let (page, is_cached) = fixture.scan_from(10, 22).await;
        let keys = Vec::from_iter(page.items.iter().take(3).map(|item| item.key.clone()));
        assert_eq!((keys, is_cached), ([10, 11, 14].map(format_key).into(), true));
        assert_eq!([&*page.items[1].value, &page.items[2].value], [&b"new"[..], b"changed"]);
        fixture.wait_until_indexed().await;
        assert_eq!(fixture.scan_from(10, 22).await, (page, true));
    });
}

#[test]
fn merge_drops_deleted_keys_from_the_leaves() {
    run_on_virtual_time(0, async |environment| {
        let fixture = Fixture::start(&environment, create_small_config()).await;
        fixture.write_even_keys(100).await;
        fixture.scan_from(0, 200).await;
        let initial_bytes = fixture.get_cache_size("leaves");
        let create_delete =
            |serial| (TENANT.into(), vec![Mutation::delete(format_key(2 * serial))]);
        fixture.write_range(0..90, create_delete).await;
        fixture.wait_until_indexed().await;
        let (page, is_cached) = fixture.scan_from(0, 5).await;
        assert_eq!((&page.items[0].key, is_cached), (&format_key(180), false));
        assert_eq!(fixture.scan_from(0, 5).await, (page, true));
        assert!(fixture.get_cache_size("leaves") < initial_bytes / 2);
    });
}

#[test]
fn leaves_follow_the_memory_setting_and_leave_with_their_tenant() {
    const MEMORY_BYTES: u64 = 1 << 20;
    run_on_virtual_time(0, async |environment| {
        let config = IndexConfig { memory_size_bytes: MEMORY_BYTES, ..create_small_config() };
        let fixture = Fixture::start(&environment, config).await;
        fixture.write_even_keys(20_000).await;
        for serial in (0..40_000).step_by(4) {
            fixture.scan_from(serial, 2).await;
            tokio::task::yield_now().await;
            assert!(fixture.get_cache_size("leaves") <= MEMORY_BYTES / 8);
        }
        assert!(fixture.get_cache_size("leaves") > 0);
        fixture.indexer.context.remove_tenant_rows(|name| name == TENANT);
        assert_eq!(fixture.get_cache_size("leaves"), 0);
    });
}
