//! State runs and images whose uploads are slow or refused.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use logkv_index::IndexConfig;
use logkv_log::shard::ShardState;
use logkv_protocol::limits::DEFAULT_RETENTION;
use logkv_protocol::v1::Mutation;
use logkv_protocol::{Tenant, Txid};
use logkv_runtime::Environment;
use logkv_storage::MemoryBucket;
use logkv_storage::testing::{Fault, TestBucket};
use parking_lot::Mutex;
use tempfile::TempDir;

use super::RETENTION;
use super::stalls::get_stall_message;
use crate::fixture::{TENANT, create_put, create_small_config, create_value, format_key};
use crate::support::node::{Node, create_cache_config};
use crate::support::platform::run_on_virtual_time;
use crate::support::store::Store;

/// A base precedes each image, since the nodes have no memory for objects.
struct Cluster {
    bucket: Arc<TestBucket>,
    store: Arc<Store>,
    directory: TempDir,
}

impl Cluster {
    fn new(environment: &Environment, shard_count: u64, retention: Duration) -> Self {
        let objects = Arc::new(MemoryBucket::new(environment.clone()));
        let bucket = Arc::new(TestBucket::new(environment.clone(), objects, true));
        let store = Store::new(environment, bucket.clone(), shard_count, retention);
        Self { bucket, store, directory: TempDir::new().unwrap() }
    }

    fn start_node(&self, config: IndexConfig) -> Node {
        let name = self.store.environment.get_random_u64().to_string();
        let cache = create_cache_config(&self.directory.path().join(name), 1 << 30);
        Node::start(&self.store, cache, config)
    }

    /// Returns the name of one tenant of each shard.
    fn find_tenants(&self) -> Vec<String> {
        let find_tenant = |shard: &ShardState| {
            let mut names = (0..).map(|serial| format!("tenant-{serial}"));
            names.find(|name| shard.range.contains(Tenant::parse(name).unwrap().hash)).unwrap()
        };
        self.store.get_control().shards.iter().map(find_tenant).collect()
    }
}

fn create_config(min_window_size_bytes: u64) -> IndexConfig {
    IndexConfig {
        flush_record_count: 1,
        min_state_run_bytes: 1,
        min_window_size_bytes,
        ..create_small_config()
    }
}

#[test]
fn refused_flushes_leave_every_manifest_readable() {
    for seed in 0..8 {
        run_on_virtual_time(seed, async |environment| {
            let (cluster, config) =
                (Cluster::new(&environment, 1, DEFAULT_RETENTION), create_config(20_000));
            // The flushes during a base make merges due, and a refused one may follow its end.
            let (random, mut is_refusal_due) = (environment.clone(), false);
            cluster.bucket.set_faults(move |request| match request.name.rsplit('.').next() {
                _ if request.method != "PUT" => None,
                Some("state") => {
                    is_refusal_due = true;
                    Some(Fault::Delay(Duration::from_secs(1)))
                }
                Some("manifest") if is_refusal_due && random.get_random_fraction() < 0.15 => {
                    is_refusal_due = false;
                    Some(Fault::Full)
                }
                _ => None,
            });
            let mut node = cluster.start_node(config.clone());
            node.start_indexers();
            let create_write =
                |serial| create_put(TENANT, format_key(serial % 10), create_value(serial, 1000));
            for serial in 0..1500 {
                cluster.store.commit_writes(&[create_write(serial)]);
                environment.sleep(Duration::from_millis(100)).await;
            }
            environment.sleep(Duration::from_secs(30)).await;
            let shard = cluster.store.get_control().shards.remove(0);
            assert!(shard.snapshots.len() > 10 && shard.watermark.0 == 1500, "{shard:?}");
            let node = cluster.start_node(config);
            for serial in (0..1500).step_by(7) {
                let txid = Txid(serial + 1);
                let value = node.get_value(TENANT, &format_key(serial % 10), txid).await;
                assert_eq!(value.unwrap(), Some(create_value(serial, 1000)), "seed {seed}");
            }
        });
    }
}

#[test]
fn deletes_after_a_due_image_do_not_repeat_its_base() {
    run_on_virtual_time(1, async |environment| {
        let cluster = Cluster::new(&environment, 3, DEFAULT_RETENTION);
        // Each shard estimates its live size while it waits for the others' bases.
        let (store, tenants) = (&cluster.store, cluster.find_tenants());
        let base_names = Arc::new(Mutex::new(BTreeSet::new()));
        let names = base_names.clone();
        cluster.bucket.set_faults(move |request| {
            let is_base = request.method == "PUT" && request.name.ends_with(".state");
            names.lock().extend(is_base.then(|| request.name.clone()));
            is_base.then_some(Fault::Delay(Duration::from_secs(2)))
        });
        let mut node = cluster.start_node(create_config(500_000));
        node.start_indexers();
        let commit_mutations = |mutations: Vec<Mutation>| {
            let writes = tenants.iter().map(|tenant| (tenant.clone(), mutations.clone()));
            store.commit_writes(&Vec::from_iter(writes));
        };
        let create_mutation =
            |serial| Mutation::put(format_key(serial), create_value(serial, 1000));
        commit_mutations((0..1000).map(create_mutation).collect());
        environment.sleep(Duration::from_secs(1)).await;
        commit_mutations((0..600).map(|serial| Mutation::delete(format_key(serial))).collect());
        environment.sleep(Duration::from_secs(120)).await;
        let snapshot_counts =
            Vec::from_iter(store.get_control().shards.iter().map(|shard| shard.snapshots.len()));
        // One base precedes the image, and one frees the space of the deleted keys.
        let base_count = base_names.lock().len();
        assert!(base_count <= 2 * tenants.len(), "base_count is {base_count}");
        assert_eq!(snapshot_counts, [2, 2, 2]);
    });
}

#[test]
fn overdue_snapshot_and_refused_writes_are_reported_without_any_error() {
    for (retention, flush_size_bytes, suffix, expected) in [
        (RETENTION, 1 << 30, ".snapshot", "snapshot is overdue"),
        (DEFAULT_RETENTION, 1, ".state", "writes are slowed"),
    ] {
        run_on_virtual_time(1, async |environment| {
            let cluster = Cluster::new(&environment, 1, retention);
            let mut node =
                cluster.start_node(IndexConfig { flush_size_bytes, ..create_config(u64::MAX) });
            node.start_indexers();
            let write_values = async |write_count, interval_s| {
                for serial in 0..write_count {
                    cluster.store.commit_writes(&[create_put(
                        TENANT,
                        "key",
                        create_value(serial, 1000),
                    )]);
                    environment.sleep(Duration::from_secs(interval_s)).await;
                }
            };
            write_values(1, 5).await;
            cluster.bucket.set_faults(move |request| {
                let is_delayed = request.method == "PUT" && request.name.ends_with(suffix);
                is_delayed.then_some(Fault::Delay(Duration::from_secs(1000)))
            });
            write_values(2, 1).await;
            assert_eq!(get_stall_message(&environment), "");
            write_values(9, 10).await;
            let message = get_stall_message(&environment);
            assert!(message.contains(expected), "{suffix}: {message:?}");
            cluster.bucket.set_faults(|_| None);
            environment.sleep(Duration::from_secs(200)).await;
            assert_eq!(get_stall_message(&environment), "");
        });
    }
}
