//! Diffs whose cost must follow their changes, and not the size of the tenant.

use logkv_index::{IndexConfig, RangeQuery};
use logkv_protocol::Txid;
use logkv_protocol::v1::Mutation;

use crate::fixture::{
    Fixture, TENANT, create_put, create_query, create_small_config, create_value, format_key,
};
use crate::support::bucket::get_stored_size;
use crate::support::node::Node;
use crate::support::platform::run_on_virtual_time;

const KEY_COUNT: u64 = 40_000;
/// A merge of all keys takes 40 pages.
const PAGE_WORK_LIMIT: usize = 1000;

/// Returns the keys that differ, and the pages that it took.
async fn list_different_keys(node: &Node, from: Txid, to: Txid) -> (Vec<String>, usize) {
    let (mut keys, mut page_count, mut next_start) = (Vec::new(), 0, Some(Vec::new()));
    while let Some(start) = next_start {
        let query = RangeQuery { start: &start, ..create_query(TENANT, 100) };
        let page = node.get_index(TENANT).diff(query, from, to).await.unwrap();
        keys.extend(page.items.into_iter().map(|item| item.key));
        (page_count, next_start) = (page_count + 1, page.next_start);
    }
    (keys, page_count)
}

/// Writes the keys, then changes three of them, and returns the txids around those changes.
async fn write_sparse_changes(fixture: &Fixture) -> (Txid, Txid, Vec<String>) {
    fixture.write_range(0..KEY_COUNT, |serial| create_put(TENANT, format_key(serial), "old")).await;
    fixture.wait_until_indexed().await;
    let from = fixture.store.get_head_txid();
    let keys = vec![format_key(7), format_key(20_000), format_key(KEY_COUNT - 2) + "-new"];
    let mutations = vec![
        Mutation::put(&keys[0], "new"),
        Mutation::delete(&keys[1]),
        Mutation::put(&keys[2], "new"),
    ];
    fixture.store.commit_writes(&[(TENANT.into(), mutations)]);
    fixture.advance_time(1).await;
    (from, fixture.store.get_head_txid(), keys)
}

#[test]
fn sparse_diff_takes_one_page_from_the_tail_a_delta_or_two_windows() {
    run_on_virtual_time(1, async |environment| {
        let config = IndexConfig { page_work_limit: PAGE_WORK_LIMIT, ..create_small_config() };
        let fixture = Fixture::start(&environment, config).await;
        let (from, to, keys) = write_sparse_changes(&fixture).await;
        let (node, expected) = (&fixture.indexer, (keys, 1));
        assert_eq!(list_different_keys(node, from, to).await, expected);
        fixture.wait_until_indexed().await;
        assert_eq!(list_different_keys(node, from, to).await, expected);
        assert_eq!(list_different_keys(node, to, from).await, expected);
        assert_eq!(list_different_keys(node, to, to).await, (Vec::new(), 1));
        // Another tenant's writes close the window.
        fixture
            .write_range(0..1000, |seed| create_put("other", "key", create_value(seed, 8192)))
            .await;
        fixture.wait_until_indexed().await;
        fixture.store.commit_writes(&[create_put("other", "key", "")]);
        fixture.wait_until_indexed().await;
        assert!(get_stored_size(&*fixture.store.objects, "snapshots/").await > 0);
        assert_eq!(list_different_keys(node, from, fixture.store.get_head_txid()).await, expected);
    });
}
