//! Pauses, splits, expiry and damaged objects.

mod compactions;
mod full_bucket;
mod log_objects;
mod rebuilds;
mod snapshots;
mod stalls;

use std::sync::Arc;
use std::time::Duration;

use logkv_index::{
    IndexConfig, IndexLog, ShardIndex, rebuild_index, run_garbage_collector, run_indexer,
    verify_store,
};
use logkv_log::shard::NodeId;
use logkv_log::state::ControlRecord;
use logkv_protocol::v1::Mutation;
use logkv_protocol::{ErrorCode, KeySelector, Tenant, TenantHash, Txid};
use logkv_runtime::{Environment, Task};
use logkv_storage::BucketError;

use crate::fixture::{
    Fixture, TENANT, create_put, create_query, create_small_config, create_value, format_key,
};
use crate::support::platform::run_on_virtual_time;
use crate::support::reads::scan_all;

const RETENTION: Duration = Duration::from_secs(30);

async fn start_with_collector(environment: &Environment) -> (Fixture, Task) {
    let fixture =
        Fixture::start_with_retention(environment, create_small_config(), RETENTION).await;
    let collector = run_garbage_collector(fixture.indexer.context.clone(), fixture.store.clone());
    (fixture, environment.spawn_task(collector))
}

async fn list_problems(fixture: &Fixture) -> Vec<String> {
    verify_store(&fixture.start_cold_node().context, &|_, _, _| {}).await.unwrap().problems
}

async fn find_name(fixture: &Fixture, prefix: &str, suffix: &str) -> String {
    fixture.store.list_names(prefix).await.into_iter().find(|name| name.ends_with(suffix)).unwrap()
}

async fn corrupt_object(fixture: &Fixture, name: &String) {
    let mut bytes = fixture.store.objects.get(name, None).await.unwrap().to_vec();
    let index = 30.min(bytes.len() - 1);
    bytes[index] ^= 1;
    fixture.store.objects.delete(std::slice::from_ref(name)).await.unwrap();
    fixture.store.objects.create(name, bytes.into()).await.unwrap();
}

#[test]
fn indexer_whose_replica_has_an_outdated_state_fetches_the_current_one() {
    // With the same generation, the first commit is refused.
    for is_reassigned in [false, true] {
        run_on_virtual_time(1, async |environment| {
            let mut fixture = Fixture::start(&environment, create_small_config()).await;
            let (store, node) =
                (fixture.store.clone(), fixture.start_node(1 << 30, create_small_config()));
            let (id, index) = node.shards.first_key_value().unwrap();
            store.log.lock().replicas.retain(|(_, other)| other.as_ptr() != Arc::as_ptr(index));
            // This feed delivers the transactions, but no state.
            let write_key = |key| {
                let segment = store.commit_writes(&[create_put(TENANT, key, "value")]);
                index.append_slice(segment.get_slice(index.get_range()));
                index.commit_through(store.get_head_txid());
            };
            write_key("first");
            fixture.wait_until_indexed().await;
            fixture.indexer.indexers.clear();
            if is_reassigned {
                store.commit_record(ControlRecord::AssignIndexer(*id, NodeId(9))).unwrap();
            }
            let generation = store.get_control().shards[0].generation;
            let _indexer =
                environment.spawn_task(run_indexer(index.clone(), generation, store.clone()));
            write_key("second");
            fixture.wait_until_indexed().await;
        });
    }
}

#[test]
fn state_from_a_deposed_sequencer_hides_no_write() {
    run_on_virtual_time(1, async |environment| {
        let fixture = Fixture::start(&environment, create_small_config()).await;
        let old_state = fixture.store.get_control().shards[0].clone();
        fixture.store.commit_writes(&[create_put(TENANT, "key", "new")]);
        fixture.wait_until_indexed().await;
        fixture.indexer.get_index(TENANT).update_state(&old_state);
        environment.sleep(Duration::from_secs(1)).await;
        let value = fixture.indexer.get_value(TENANT, "key", fixture.store.get_head_txid()).await;
        assert_eq!(value.unwrap(), Some("new".into()));
    });
}

#[test]
fn paused_indexer_keeps_its_uploads_until_its_generation_ends() {
    run_on_virtual_time(1, async |environment| {
        let (fixture, _collector) = start_with_collector(&environment).await;
        for is_replaced in [false, true] {
            let pause = fixture.store.commit_gate.lock().await;
            let known = fixture.store.list_names("index/").await;
            fixture.store.commit_writes(&[create_put(TENANT, "key", create_value(0, 100))]);
            fixture.advance_time(100).await;
            let mut uploads = fixture.store.list_names("index/").await;
            uploads.retain(|name| !known.contains(name));
            assert_eq!(
                uploads.len(),
                3,
                "a key file, a source and a manifest outlast several collections"
            );
            let mut successor = fixture.start_cold_node();
            if is_replaced {
                successor.start_indexers();
                fixture.advance_time(100).await;
                assert!(
                    !fixture
                        .store
                        .list_names("index/")
                        .await
                        .iter()
                        .any(|name| uploads.contains(name))
                );
            }
            drop(pause);
            fixture.advance_time(100).await;
            assert_eq!(list_problems(&fixture).await, [""; 0]);
            let value = fixture
                .start_cold_node()
                .get_value(TENANT, "key", fixture.store.get_head_txid())
                .await;
            assert_eq!(value.unwrap(), Some(create_value(0, 100)));
        }
    });
}

#[test]
fn collector_deletes_copied_layers_of_generations_that_the_log_has_not_granted() {
    run_on_virtual_time(1, async |environment| {
        let (fixture, _collector) = start_with_collector(&environment).await;
        let shard = fixture.store.get_control().shards[0].clone();
        // The source has granted a later generation, and the current one to another shard.
        let names = [(shard.id.0, shard.generation.0 + 100), (shard.id.0 + 1, shard.generation.0)]
            .map(|(shard_id, generation)| format!("index/{shard_id}/{generation}-{:016x}.keys", 1));
        for name in &names {
            fixture.store.objects.create(name, "layer".into()).await.unwrap();
        }
        fixture.advance_time(100).await;
        let mut remaining_names = fixture.store.list_names("index/").await;
        remaining_names.retain(|name| names.contains(name));
        assert_eq!(remaining_names, [""; 0]);
    });
}

#[test]
fn collector_keeps_the_layers_of_generations_that_are_granted_during_its_pass() {
    run_on_virtual_time(1, async |environment| {
        let (mut fixture, _collector) = start_with_collector(&environment).await;
        for serial in 0..20 {
            fixture.indexer.start_indexers();
            fixture.indexer.stop_ended_indexers();
            fixture.store.commit_writes(&[create_put(TENANT, "key", create_value(serial, 100))]);
            fixture.wait_until_indexed().await;
            fixture.advance_time(1).await;
            assert_eq!(list_problems(&fixture).await, [""; 0]);
        }
    });
}

#[test]
fn split_shares_layers_and_its_idle_half_does_not_block_deletion() {
    run_on_virtual_time(2, async |environment| {
        let (mut fixture, _collector) = start_with_collector(&environment).await;
        fixture
            .write_range(0..100, |serial| {
                create_put(["busy", "idle"][serial as usize % 2], "key", create_value(serial, 100))
            })
            .await;
        fixture.advance_time(40).await;
        // Only the tail has this transaction when the shard is split.
        fixture.store.commit_writes(&[create_put("busy", "key", "new")]);
        let (parent, put_count) = (
            fixture.store.get_control().shards[0].id,
            fixture.store.list_names("snapshots/").await.len(),
        );
        let hash = TenantHash::from_name(b"busy").max(TenantHash::from_name(b"idle"));
        fixture.store.commit_record(ControlRecord::SplitShard(parent, hash)).unwrap();
        fixture.indexer.stop_ended_indexers();
        fixture.indexer.open_shards();
        fixture.indexer.start_indexers();
        assert_eq!(fixture.store.list_names("snapshots/").await.len(), put_count);
        for _ in 0..15 {
            let node = fixture.start_cold_node();
            assert_eq!(
                node.get_value("idle", "key", Txid(101)).await.unwrap(),
                Some(create_value(99, 100))
            );
            assert_eq!(node.get_value("busy", "key", Txid(101)).await.unwrap().unwrap(), "new");
            fixture.advance_time(7).await;
        }
        assert_eq!(
            fixture.store.get_control().get_deletion_boundary().unwrap().last_txid,
            Txid(101)
        );
        for prefix in ["index", "snapshots"] {
            assert_eq!(fixture.store.list_names(&format!("{prefix}/{parent}/")).await, [""; 0]);
        }
    });
}

#[test]
fn state_at_the_floor_survives_expiry() {
    run_on_virtual_time(3, async |environment| {
        let (fixture, _collector) = start_with_collector(&environment).await;
        fixture
            .write_range(0..3, |serial| {
                create_put(TENANT, format_key(serial), create_value(serial, 100))
            })
            .await;
        fixture.advance_time(80).await;
        fixture.store.commit_writes(&[(TENANT.into(), vec![Mutation::delete(format_key(1))])]);
        fixture.wait_until_indexed().await;
        let (node, all_keys) = (fixture.start_cold_node(), || KeySelector::Prefix(String::new()));
        assert_eq!(fixture.store.get_floor_txid(), Txid(3));
        assert_eq!(
            scan_all(node.get_index(TENANT), create_query(TENANT, 10), Txid(3), "", false)
                .await
                .unwrap()
                .0
                .len(),
            3
        );
        assert_eq!(node.replay_history(TENANT, all_keys(), Txid(3)).await.unwrap().len(), 1);
        fixture.advance_time(80).await;
        let error = node.replay_history(TENANT, all_keys(), Txid(3)).await.unwrap_err();
        assert_eq!(
            (error.get_code(), error.retention_floor_txid),
            (ErrorCode::HistoryExpired, Some(4))
        );
        assert_eq!(
            scan_all(node.get_index(TENANT), create_query(TENANT, 10), Txid(4), "", false)
                .await
                .unwrap()
                .0
                .len(),
            2
        );
        // The manifest, and the image's keys, values and description.
        assert_eq!(
            (
                fixture.store.list_names("index/").await.len(),
                fixture.store.list_names("snapshots/").await.len()
            ),
            (1, 3)
        );
    });
}

#[test]
fn manifest_with_the_bytes_of_an_older_one_is_corrupt() {
    run_on_virtual_time(4, async |environment| {
        let fixture = Fixture::start(&environment, create_small_config()).await;
        let objects = &fixture.store.objects;
        let write_key = async |key| {
            fixture.store.commit_writes(&[create_put(TENANT, key, "value")]);
            fixture.wait_until_indexed().await;
            fixture.store.get_control().shards[0].clone()
        };
        let old_name = write_key("old").await.manifest_name.unwrap();
        let old_bytes = objects.get(&old_name, None).await.unwrap();
        let state = write_key("new").await;
        let name = state.manifest_name.clone().unwrap();
        objects.delete(std::slice::from_ref(&name)).await.unwrap();
        objects.create(&name, old_bytes).await.unwrap();
        let index = ShardIndex::new(fixture.start_cold_node().context, &state);
        let outcome = index.get(Tenant::parse(TENANT).unwrap(), b"new", state.watermark).await;
        assert_eq!(outcome.unwrap_err().get_code(), ErrorCode::DataCorrupt);
    });
}

#[test]
fn read_of_a_deleted_layer_waits_for_the_next_manifest() {
    run_on_virtual_time(4, async |environment| {
        let fixture = Fixture::start(&environment, create_small_config()).await;
        fixture
            .write_range(0..2000, |serial| create_put(TENANT, format_key(serial), "value"))
            .await;
        fixture.wait_until_indexed().await;
        // This replica is not fed, so it keeps a manifest whose key file the merge then deletes.
        let stale = ShardIndex::new(
            fixture.start_cold_node().context,
            &fixture.store.get_control().shards[0],
        );
        fixture
            .write_range(2000..9000, |serial| create_put(TENANT, format_key(serial), "value"))
            .await;
        fixture.wait_until_indexed().await;
        let key = format_key(5);
        let read = || stale.get(Tenant::parse(TENANT).unwrap(), key.as_bytes(), Txid(2000));
        assert_eq!(read().await.unwrap_err().get_code(), ErrorCode::DataCorrupt);
        let update = async {
            environment.sleep(Duration::from_secs(1)).await;
            stale.commit_through(fixture.store.get_head_txid());
            stale.update_state(&fixture.store.get_control().shards[0]);
        };
        assert_eq!(futures::join!(read(), update).0.unwrap().unwrap().value, "value");
    });
}

#[test]
fn corrupt_layer_is_an_error_that_blocks_no_flush_and_that_a_rebuild_repairs() {
    run_on_virtual_time(5, async |environment| {
        let mut fixture = Fixture::start(&environment, create_small_config()).await;
        let create_write = |serial| create_put(TENANT, format_key(serial), "value");
        fixture.write_range(0..2000, create_write).await;
        fixture.wait_until_indexed().await;
        let name = find_name(&fixture, "index/", ".keys").await;
        corrupt_object(&fixture, &name).await;
        fixture.indexer = fixture.start_node(
            1 << 30,
            IndexConfig { flush_interval: Duration::from_secs(3), ..create_small_config() },
        );
        fixture.indexer.start_indexers();
        let error =
            fixture.indexer.get_value(TENANT, &format_key(0), Txid(2000)).await.unwrap_err();
        assert!(
            error.get_code() == ErrorCode::DataCorrupt && error.message.contains(&name),
            "{error}"
        );
        fixture.write_range(2000..20_001, create_write).await;
        fixture.wait_until_indexed().await;
        let problems = list_problems(&fixture).await;
        assert!(problems.len() == 1 && problems[0].contains(&name), "{problems:?}");
        rebuild_index(&fixture.start_cold_node().context, &*fixture.store, &|_, _, _| {})
            .await
            .unwrap();
        fixture.write_range(20_001..20_002, create_write).await;
        fixture.wait_until_indexed().await;
        assert!(
            fixture.indexer.get_value(TENANT, &format_key(0), Txid(2000)).await.unwrap().is_some()
        );
        assert_eq!(list_problems(&fixture).await, [""; 0]);
    });
}

#[test]
fn verify_names_each_kind_of_damaged_object() {
    let kinds = [".keys", ".transactions", ".window", ".manifest"].map(|suffix| ("index/", suffix));
    let others = [
        ("snapshots/", ".keys"),
        ("snapshots/", ".values"),
        ("snapshots/", ".snapshot"),
        ("log/", "5"),
    ];
    for ((prefix, suffix), is_deleted) in
        kinds.into_iter().chain(others).flat_map(|kind| [(kind, false), (kind, true)])
    {
        run_on_virtual_time(6, async |environment| {
            let fixture = Fixture::start(
                &environment,
                IndexConfig { min_window_size_bytes: 1, ..create_small_config() },
            )
            .await;
            fixture
                .write_range(0..4000, |serial| {
                    create_put(TENANT, format_key(serial), create_value(serial, 100))
                })
                .await;
            fixture.wait_until_indexed().await;
            fixture.store.delete_expired_segments().await;
            let report = verify_store(&fixture.indexer.context, &|_, _, _| {}).await.unwrap();
            assert!(report.problems.is_empty() && report.compared_delta_count == 2, "{report:?}");
            let name = find_name(&fixture, prefix, suffix).await;
            match is_deleted {
                true => fixture.store.delete_objects(&name).await,
                false => corrupt_object(&fixture, &name).await,
            }
            let problems = list_problems(&fixture).await;
            assert!(problems.len() == 1 && problems[0].contains(&name), "{name}: {problems:?}");
        });
    }
}

#[test]
fn verify_finds_an_index_that_is_intact_but_differs_from_the_log() {
    run_on_virtual_time(7, async |environment| {
        let fixture = Fixture::start(&environment, create_small_config()).await;
        *fixture.store.checks_flushes.lock() = false;
        fixture.store.send_slices(
            &fixture.store.build_segment(&[create_put(TENANT, "key", "forged")], Vec::new()),
        );
        fixture.store.commit_segment(
            fixture.store.build_segment(&[create_put(TENANT, "key", "logged")], Vec::new()),
        );
        fixture.wait_until_indexed().await;
        assert_eq!(
            list_problems(&fixture).await,
            ["shard 1's delta for txids (0, 1] differs from the log"]
        );
    });
}

#[test]
fn error_of_a_read_does_not_name_the_bucket() {
    run_on_virtual_time(1, async |environment| {
        let fixture = Fixture::start(&environment, create_small_config()).await;
        fixture.store.commit_writes(&[create_put(TENANT, "key", "value")]);
        fixture.wait_until_indexed().await;
        for create_error in [BucketError::Refused, BucketError::Transient] {
            for is_manifest_loaded in [false, true] {
                let node = fixture.start_cold_node();
                if is_manifest_loaded {
                    fixture.advance_time(1).await;
                }
                let cause = "GET https://s3.example/private-bucket/key failed";
                *node.bucket.read_error.lock() = Some(create_error(cause.into()));
                let (all_keys, head) = (KeySelector::Prefix(String::new()), Txid(1));
                let scan = node.get_index(TENANT).scan(create_query(TENANT, 1), head, "", false);
                for error in [
                    node.get_value(TENANT, "key", head).await.unwrap_err(),
                    scan.await.unwrap_err(),
                    node.replay_history(TENANT, all_keys, Txid::ZERO).await.unwrap_err(),
                ] {
                    assert_eq!(error.get_code(), ErrorCode::Unavailable);
                    assert!(!error.message.contains("private-bucket"), "{error}");
                }
            }
        }
    });
}

#[test]
fn verify_does_not_take_a_hidden_directory_for_an_empty_one() {
    for name in ["epochs", "log/0000000001"] {
        run_on_virtual_time(8, async |environment| {
            let fixture = Fixture::start(&environment, create_small_config()).await;
            fixture.store.commit_writes(&[create_put(TENANT, "key", "value")]);
            fixture.store.objects.create(name, "foreign bytes".into()).await.unwrap();
            let problems = list_problems(&fixture).await.concat();
            assert!(problems.contains(&format!("the listing of {name}/ omits it")), "{problems}");
        });
    }
}
