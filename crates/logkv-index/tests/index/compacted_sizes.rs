//! The tenants' sizes that compactions count.

use logkv_index::IndexConfig;
use logkv_protocol::Tenant;
use logkv_protocol::v1::Mutation;

use crate::fixture::{Fixture, create_put, create_small_config};
use crate::support::platform::run_on_virtual_time;

#[test]
fn image_and_base_count_only_the_live_versions_of_each_tenant() {
    let configs = [("snapshots/", ".snapshot", (1, u64::MAX)), ("index/", ".state", (u64::MAX, 1))];
    for (prefix, kind, (min_window_size_bytes, min_state_run_bytes)) in configs {
        run_on_virtual_time(1, async |environment| {
            let config =
                IndexConfig { min_window_size_bytes, min_state_run_bytes, ..create_small_config() };
            let fixture = Fixture::start(&environment, config).await;
            fixture.store.commit_writes(&[
                create_put("a", "replaced", vec![0; 900]),
                create_put("a", "replaced", vec![0; 20]),
                create_put("a", "large", vec![0; 20_000]),
                create_put("ab", "empty", ""),
                create_put("gone", "key", "value"),
                ("gone".into(), vec![Mutation::delete("key")]),
            ]);
            fixture.wait_until_indexed().await;
            let names = fixture.store.list_names(prefix).await;
            assert!(names.iter().any(|name| name.ends_with(kind)), "{kind} is not in {names:?}");
            let txid = fixture.store.get_head_txid();
            for (name, size_bytes) in [("a", 20_033), ("ab", 5), ("gone", 0), ("absent", 0)] {
                let index = fixture.indexer.get_index(name);
                let size = index.find_compacted_size(Tenant::parse(name).unwrap());
                assert_eq!(size, Some((txid, size_bytes)), "{name} after a {kind}");
            }
        });
    }
}
