//! Intact objects that something other than logkv has stored under the name of another.

use logkv_index::{IndexConfig, ShardIndex, rebuild_index};
use logkv_protocol::{ErrorCode, Tenant, Txid};
use logkv_runtime::Environment;

use crate::fixture::{Fixture, TENANT, create_put, create_small_config, create_value, format_key};
use crate::support::platform::run_on_virtual_time;

/// Returns a store with closed windows. Only the values depend on `seed`.
async fn create_store(environment: &Environment, seed: u64) -> Fixture {
    let config = IndexConfig { min_window_size_bytes: 1, ..create_small_config() };
    let fixture = Fixture::start(environment, config).await;
    let create_write = |serial| create_put(TENANT, format_key(serial), create_value(seed, 100));
    for serials in [0..500, 500..1000, 1000..1500] {
        fixture.write_range(serials, create_write).await;
        fixture.wait_until_indexed().await;
        fixture.advance_time(60).await;
    }
    fixture
}

async fn list_names(fixture: &Fixture, suffix: &str) -> Vec<String> {
    let names = fixture.store.list_names("index/").await;
    names.into_iter().filter(|name| name.ends_with(suffix)).collect()
}

#[test]
fn manifest_or_window_with_the_bytes_of_another_is_corrupt_until_a_rebuild() {
    for (suffix, txid) in [(".manifest", Txid(1500)), (".window", Txid(1))] {
        run_on_virtual_time(1, async |environment| {
            let (own, other) =
                futures::join!(create_store(&environment, 1), create_store(&environment, 2));
            let (objects, other_objects) = (&own.store.objects, &other.store.objects);
            let names = list_names(&own, suffix).await;
            for prefix in ["index/", "snapshots/"] {
                for name in other.store.list_names(prefix).await {
                    objects
                        .create(&name, other_objects.get(&name, None).await.unwrap())
                        .await
                        .unwrap();
                }
            }
            let other_names = list_names(&other, suffix).await;
            assert!(!names.is_empty() && names.len() == other_names.len());
            let tenant = Tenant::parse(TENANT).unwrap();
            let (key, mut index) = (format_key(0), None);
            for other_name in other_names {
                for name in &names {
                    own.store.delete_objects(name).await;
                    objects
                        .create(name, other_objects.get(&other_name, None).await.unwrap())
                        .await
                        .unwrap();
                }
                let state = &own.store.get_control().shards[0];
                let index = index.insert(ShardIndex::new(own.start_cold_node().context, state));
                let outcome = index.get(tenant, key.as_bytes(), txid).await;
                assert_eq!(outcome.unwrap_err().get_code(), ErrorCode::DataCorrupt, "{suffix}");
            }
            rebuild_index(&own.start_cold_node().context, &*own.store, &|_, _, _| {})
                .await
                .unwrap();
            let index = index.unwrap();
            index.update_state(&own.store.get_control().shards[0]);
            own.advance_time(5).await;
            let version = index.get(tenant, key.as_bytes(), txid).await.unwrap();
            assert_eq!(version.unwrap().value, create_value(1, 100));
        });
    }
}
