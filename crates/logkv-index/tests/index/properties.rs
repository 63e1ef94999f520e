//! Seeded histories of writes, compactions, splits and restarts, with every read checked against a
//! replay of the log. `LOGKV_SEEDS=100..200` selects other seeds.

use std::fs;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use logkv_index::{
    Direction, HistoryQuery, IndexConfig, IndexLog, Manifest, PREFIX_END, RangeQuery,
    rebuild_index, run_garbage_collector, verify_store,
};
use logkv_log::record::iterate_transactions;
use logkv_log::state::ControlRecord;
use logkv_protocol::v1::{Entry, Mutation, Version};
use logkv_protocol::{ErrorCode, HashRange, KeySelector, Result, Tenant, TenantHash, Txid};
use logkv_runtime::Environment;
use logkv_storage::{BucketClient, CacheConfig};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use tempfile::TempDir;

use crate::support::model::Model;
use crate::support::node::{Node, create_cache_config};
use crate::support::platform::run_on_virtual_time;
use crate::support::reads::{
    aggregate_all, diff_all, get_in_stages, read_newest, replay_all, scan_all,
};
use crate::support::store::{Store, Write};

const STEP_COUNT: usize = 675;
const KEY_PARTS: [&str; 6] = ["a", "b", "/", "\0", "é", "ab/"];

struct Scenario {
    random: StdRng,
    store: Arc<Store>,
    nodes: Vec<(Node, TempDir)>,
    model: Model,
    tenant_count: usize,
    max_key_parts: usize,
    delete_share: f64,
    cached_scan_count: u64,
    partial_base_count: u64,
}

fn create_tiny_config(random: &mut StdRng) -> IndexConfig {
    let config = IndexConfig {
        memory_size_bytes: *[0, 20_000, 1 << 26, 1 << 26].choose(random).unwrap(),
        block_size_bytes: random.random_range(1..400),
        key_file_entry_count: random.random_range(5..200),
        flush_file_size_bytes: random.random_range(200..4000),
        file_size_bytes: random.random_range(4000..40_000),
        inline_value_bytes: random.random_range(0..40),
        flush_record_count: random.random_range(1..200),
        flush_interval: Duration::from_millis(random.random_range(100..3000)),
        min_window_size_bytes: random.random_range(2000..200_000),
        max_inline_file_count: random.random_range(0..12),
        window_list_length: random.random_range(2..4),
        min_snapshot_interval: Duration::from_secs(random.random_range(3..60)),
        deletion_delay: Duration::from_millis(random.random_range(100..2000)),
        page_work_limit: *[1, 7, 60, 10_000].choose(random).unwrap(),
        leaf_key_count: *[1, 2, 3, 32].choose(random).unwrap(),
        ..IndexConfig::default()
    };
    IndexConfig {
        state_block_size_bytes: 3 * config.block_size_bytes,
        state_inline_value_bytes: 4 * config.inline_value_bytes,
        min_state_run_bytes: config.flush_file_size_bytes as u64 / 8,
        key_range_bytes: config.flush_file_size_bytes as u64 / 4,
        ..config
    }
}

/// Truncates, overwrites or keeps each file.
fn corrupt_files(directory: &Path, random: &mut StdRng) {
    let entries = fs::read_dir(directory).unwrap();
    let mut paths: Vec<_> = entries.map(|entry| entry.unwrap().path()).collect();
    paths.sort();
    for path in paths {
        let mut bytes = fs::read(&path).unwrap();
        let offset = random.random_range(0..bytes.len().max(1));
        match random.random_range(0..4) {
            0 => bytes.truncate(offset),
            1 => bytes.iter_mut().skip(offset).take(1).for_each(|byte| *byte ^= 0x10),
            2 => bytes.fill(0),
            _ => {}
        }
        fs::write(path, bytes).unwrap();
    }
}

impl Scenario {
    async fn new(environment: &Environment, seed: u64) -> Self {
        let mut random = StdRng::seed_from_u64(seed);
        let retention = Duration::from_secs(*[5, 20, 1000].choose(&mut random).unwrap());
        let store =
            Store::create_in_memory(environment, random.random_range(1..3), retention).await;
        *store.lost_response_share.lock() = 0.05;
        let (tenant_count, max_key_parts) = (random.random_range(1..9), random.random_range(1..5));
        let delete_share = *[0.3, 0.8].choose(&mut random).unwrap();
        let (nodes, model, cached_scan_count, partial_base_count) = Default::default();
        let mut scenario = Self {
            random,
            store,
            nodes,
            model,
            tenant_count,
            max_key_parts,
            delete_share,
            cached_scan_count,
            partial_base_count,
        };
        (0..2).for_each(|_| scenario.start_node(TempDir::new().unwrap()));
        scenario.nodes[0].0.start_indexers();
        scenario
    }

    fn start_node(&mut self, directory: TempDir) {
        let capacity_bytes = *[20_000, 200_000, 1 << 30].choose(&mut self.random).unwrap();
        let chunk_size_bytes = self.random.random_range(400..5000);
        let cache = CacheConfig {
            chunk_size_bytes,
            memory_capacity_bytes: *[0, 20_000, 1 << 30].choose(&mut self.random).unwrap(),
            ..create_cache_config(directory.path(), capacity_bytes)
        };
        let node = Node::start(&self.store, cache, create_tiny_config(&mut self.random));
        let max_latency = Duration::from_millis(*[0, 5, 40].choose(&mut self.random).unwrap());
        *node.bucket.latency.lock() = Duration::ZERO..max_latency;
        self.nodes.push((node, directory));
    }

    fn generate_tenant(&mut self) -> String {
        format!("tenant-{}", self.random.random_range(0..self.tenant_count))
    }

    fn generate_key(&mut self, min_parts: usize, max_parts: usize) -> String {
        let part_count = self.random.random_range(min_parts..=max_parts);
        (0..part_count).map(|_| *KEY_PARTS.choose(&mut self.random).unwrap()).collect()
    }

    fn generate_write(&mut self) -> Write {
        let mut mutations = Vec::<Mutation>::new();
        for _ in 0..*[1, 1, 2, 12].choose(&mut self.random).unwrap() {
            let key = self.generate_key(1, self.max_key_parts);
            let length = *[0, 1, 20, 100].choose(&mut self.random).unwrap();
            let value = vec![self.random.random_range(b'0'..b'4'); length];
            mutations.retain(|mutation| mutation.key != key);
            let is_delete = self.random.random_bool(self.delete_share);
            mutations.push(Mutation::put_or_delete(key, (!is_delete).then(|| value.into())));
        }
        (self.generate_tenant(), mutations)
    }

    fn generate_writes(&mut self) -> Vec<Write> {
        (0..self.random.random_range(1..8)).map(|_| self.generate_write()).collect()
    }

    fn commit_writes(&mut self) {
        let writes = self.generate_writes();
        let slice = self.store.commit_writes(&writes).get_slice(HashRange::ALL);
        for view in iterate_transactions(&slice).flatten() {
            let transactions = self.model.0.entry(view.get_tenant().name.into()).or_default();
            transactions.extend(view.select_changes(&KeySelector::Prefix(String::new())));
        }
    }

    /// Sends slices whose epoch ends before they are committed.
    async fn discard_writes(&mut self) {
        let writes = self.generate_writes();
        let store = self.store.clone();
        let _gate = store.commit_gate.lock().await;
        store.send_slices(&store.build_segment(&writes, Vec::new()));
        self.check_read().await;
        self.check_latest_scans().await;
        store.list_replicas().iter().for_each(|(_, index)| index.discard_uncommitted());
    }

    fn split_shard(&mut self) {
        let hash = TenantHash::from_name(self.generate_tenant().as_bytes());
        let control = self.store.get_control();
        let index = control.find_shard_index(hash);
        let record = ControlRecord::SplitShard(control.shards[index].id, hash);
        if self.store.commit_record(record).is_ok() {
            self.nodes.iter_mut().for_each(|(node, _)| node.open_shards());
            for child in &self.store.get_control().shards[index..index + 2] {
                self.nodes[self.random.random_range(0..2)].0.start_indexer(child.id);
            }
        }
    }

    async fn restart_node(&mut self) {
        let (_, directory) = self.nodes.remove(self.random.random_range(0..2));
        // The fetches of the dropped node end within this time.
        self.store.environment.sleep(Duration::from_millis(500)).await;
        corrupt_files(directory.path(), &mut self.random);
        let keeps_cache = self.random.random_bool(0.6);
        self.start_node(if keeps_cache { directory } else { TempDir::new().unwrap() });
        self.nodes[self.random.random_range(0..2)].0.start_indexers();
    }

    fn generate_txid(&mut self) -> Txid {
        let (floor, head) = (self.store.get_floor_txid().0, self.store.get_head_txid().0);
        let watermark = self.store.get_control().shards[0].watermark.0;
        let (retained, any) =
            (self.random.random_range(floor..=head), self.random.random_range(0..=head));
        Txid(
            *[floor, head, head, watermark, retained, retained, any]
                .choose(&mut self.random)
                .unwrap(),
        )
    }

    async fn check_read(&mut self) {
        let (first, second) = (self.generate_txid(), self.generate_txid());
        let is_expired = first.min(second) < self.store.get_floor_txid();
        match self.compare_read(first, second).await {
            Err(error) if is_expired && error.get_code() == ErrorCode::HistoryExpired => {}
            outcome => outcome.unwrap(),
        }
    }

    async fn compare_read(&mut self, at: Txid, other: Txid) -> Result<()> {
        let (name, prefix) = (self.generate_tenant(), self.generate_key(0, 2));
        let key = self.generate_key(1, self.max_key_parts);
        let keys: Vec<_> = (0..20).map(|_| self.generate_key(1, self.max_key_parts)).collect();
        let Self { random, nodes, model, .. } = self;
        let tenant = Tenant::parse(&name)?;
        let index = nodes[random.random_range(0..2)].0.get_shard(tenant);
        let limit = *[1, 3, 100].choose(random).unwrap();
        let query = RangeQuery::new(tenant, prefix.as_bytes(), &[], limit);
        match random.random_range(0..8) {
            0 => {
                let expected = model.replay_state(&name, &key, at).remove(&key);
                assert_eq!(
                    index.get(tenant, key.as_bytes(), at).await?,
                    expected,
                    "{key:?} at {at}"
                );
            }
            1 => {
                let state = model.replay_state(&name, "", at);
                let find_version = |key: &String| Some((key.clone(), state.get(key)?.clone()));
                let expected: Vec<_> = keys.iter().filter_map(find_version).collect();
                let versions = get_in_stages(index, tenant, &keys, at).await?.0;
                let staged = keys.iter().zip(versions);
                let staged = staged.filter_map(|(key, version)| Some((key.clone(), version?)));
                assert_eq!(Vec::from_iter(staged), expected, "staged gets at {at}");
                let items = index.batch_get(tenant, &keys, at).await?.into_iter();
                let actual = items.map(|Entry { key, value, txid, ttl_ms }| {
                    (key, Version { value, txid, ttl_ms })
                });
                assert_eq!(Vec::from_iter(actual), expected, "{keys:?} at {at}");
            }
            2..=4 => {
                let [low, high] =
                    [0, 1].map(|index| random.random_bool(0.4).then_some(keys[index].as_bytes()));
                let (start, end, direction) = match random.random() {
                    true => (low.unwrap_or_default(), high, Direction::Forward),
                    false => (high.unwrap_or(&[PREFIX_END]), low, Direction::Reverse),
                };
                let query = RangeQuery { start, end, direction, ..query };
                let (delimiter, keys_only) =
                    (*["", "", "/", "b/"].choose(random).unwrap(), random.random());
                let expected = model.scan(query, at, delimiter, keys_only);
                let actual = scan_all(index, query, at, delimiter, keys_only).await?;
                assert_eq!(actual, expected, "{query:?} at {at} with delimiter {delimiter:?}");
            }
            5 => {
                let expected = model.diff(&name, &prefix, at, other);
                assert_eq!(diff_all(index, query, at, other).await?, expected, "{at} to {other}");
            }
            6 => {
                let has_sum = random.random();
                let actual = aggregate_all(index, query, at, has_sum).await?;
                assert_eq!(
                    actual,
                    model.aggregate(&name, &prefix, at, has_sum),
                    "{query:?} at {at}"
                );
            }
            _ => {
                let selectors = [KeySelector::Key(key), KeySelector::Prefix(prefix.clone())];
                let (selector, after, through) =
                    (selectors.choose(random).unwrap(), at.min(other), at.max(other));
                let query = HistoryQuery { tenant, selector, after, through };
                let expected = model.read_history(&name, selector, after, through);
                assert_eq!(replay_all(index, query).await?, expected, "{query:?}");
                let newest = read_newest(index, query, limit, usize::MAX).await?;
                assert!(
                    newest.iter().eq(expected.iter().rev()),
                    "{query:?} has {newest:?} in reverse"
                );
            }
        }
        Ok(())
    }

    /// Scans overlapping ranges of one replica, which create leaves and use those of earlier steps.
    async fn check_latest_scans(&mut self) {
        let (name, node_index) = (self.generate_tenant(), self.random.random_range(0..2));
        let (tenant, head) = (Tenant::parse(&name).unwrap(), self.store.get_head_txid());
        for _ in 0..4 {
            let (prefix, key) = (self.generate_key(0, 1), self.generate_key(1, self.max_key_parts));
            let (start, direction) = *[
                (&[][..], Direction::Forward),
                (key.as_bytes(), Direction::Forward),
                (&[PREFIX_END], Direction::Reverse),
                (key.as_bytes(), Direction::Reverse),
            ]
            .choose(&mut self.random)
            .unwrap();
            let limit = *[1, 3, 100].choose(&mut self.random).unwrap();
            let query = RangeQuery {
                direction,
                ..RangeQuery::new(tenant, prefix.as_bytes(), start, limit)
            };
            let age = *[0, 0, 0, 3].choose(&mut self.random).unwrap();
            let at = Txid(head.0.saturating_sub(age)).max(self.store.get_floor_txid());
            let index = self.nodes[node_index].0.get_shard(tenant);
            let initial_count = self.nodes[node_index].0.context.get_cached_scan_count();
            let actual = scan_all(index, query, at, "", false).await.unwrap();
            assert_eq!(actual, self.model.scan(query, at, "", false), "{query:?} at {at}");
            self.cached_scan_count +=
                self.nodes[node_index].0.context.get_cached_scan_count() - initial_count;
        }
    }

    async fn check_tenants(&self) {
        let (head, mut names) = (self.store.get_head_txid(), Vec::new());
        let summarize = |name: &str| {
            let state = self.model.replay_state(name, "", head);
            let size: usize = state.iter().map(|(key, last)| key.len() + last.value.len()).sum();
            (state.len() as u64, size as u64)
        };
        for index in self.nodes[0].0.shards.values() {
            let (mut previous, environment) = (None::<String>, &self.store.environment);
            loop {
                let tenant = previous.as_deref().map(|name| Tenant::parse(name).unwrap());
                let start_instant = environment.get_instant();
                let Some(next) = index.find_next_tenant(tenant, head).await.unwrap() else { break };
                let (tenant, expected) =
                    (Tenant::parse(&next.tenant).unwrap(), summarize(&next.tenant));
                // Only a count that reaches the listing's documented timeout is an estimate.
                if environment.get_instant() - start_instant < Duration::from_secs(3) {
                    assert_eq!((next.key_count, next.size_bytes), expected, "{tenant}");
                }
                let (mut size_bytes, mut next_start) = (0, Some(Vec::new()));
                while let Some(start) = next_start {
                    let page = index.measure_page(tenant, &start, head).await.unwrap();
                    (size_bytes, next_start) = (size_bytes + page.0, page.1);
                }
                assert_eq!(size_bytes as u64, expected.1, "{tenant}");
                if let Some((txid, size_bytes)) = index.find_compacted_size(tenant) {
                    let state = self.model.replay_state(tenant.name, "", txid);
                    let sizes = state.iter().map(|(key, last)| key.len() + last.value.len());
                    assert_eq!(size_bytes, sizes.sum::<usize>() as u64, "{tenant} at {txid}");
                }
                names.extend((size_bytes > 0).then(|| next.tenant.clone()));
                previous = Some(next.tenant);
            }
        }
        names.sort();
        let expected = self.model.0.keys().filter(|name| summarize(name).0 > 0);
        assert_eq!(names, Vec::from_iter(expected.cloned()));
    }

    /// Loses the index, and rebuilds it while the indexers run.
    async fn rebuild_index(&mut self) {
        self.store.delete_objects("index/").await;
        rebuild_index(&self.nodes[0].0.context, &*self.store, &|_, _, _| {}).await.unwrap();
    }

    async fn check_store(&self) {
        let report = verify_store(&self.nodes[1].0.context, &|_, _, _| {}).await.unwrap();
        assert_eq!(report.problems, [""; 0]);
    }

    async fn has_partial_base(&self) -> bool {
        let bucket = BucketClient::new(self.store.environment.clone(), self.store.objects.clone());
        for shard in self.store.get_control().shards {
            let manifest = Manifest::read(&bucket, shard.manifest_name.as_deref(), None).await;
            if manifest.is_ok_and(|manifest| manifest.get_partial_txid().is_some()) {
                return true;
            }
        }
        false
    }

    /// Lets 300 ms pass. A partial base lasts too briefly for the other steps, so this one often stops its indexer.
    async fn advance_time(&mut self) {
        for _ in 0..10 {
            self.store.environment.sleep(Duration::from_millis(30)).await;
            if self.has_partial_base().await && self.random.random_bool(0.3) {
                return self.interrupt_base().await;
            }
        }
    }

    async fn interrupt_base(&mut self) {
        self.partial_base_count += 1;
        self.nodes.iter_mut().for_each(|(node, _)| node.indexers.clear());
        for _ in 0..10 {
            self.check_read().await;
        }
        self.commit_writes();
        self.check_latest_scans().await;
        match self.random.random_range(0..8) {
            0 => self.split_shard(),
            1 => self.restart_node().await,
            2 => self.check_store().await,
            3 => self.check_tenants().await,
            _ => {}
        }
        self.nodes[self.random.random_range(0..2)].0.start_indexers();
    }

    async fn run_step(&mut self) {
        match self.random.random_range(0..225) {
            0 => self.split_shard(),
            1 => self.restart_node().await,
            2 => self.nodes[self.random.random_range(0..2)].0.start_indexers(),
            3..6 => self.discard_writes().await,
            6..8 => self.check_tenants().await,
            8..14 => self.store.advance_floor(),
            14 => self.store.delete_expired_segments().await,
            15 if self.random.random() => self.rebuild_index().await,
            15 => self.check_store().await,
            16..20 => self.nodes.iter_mut().for_each(|(node, _)| node.stop_ended_indexers()),
            20..90 => self.commit_writes(),
            90..160 => self.check_read().await,
            160..185 => self.check_latest_scans().await,
            _ => self.advance_time().await,
        }
    }
}

#[test]
fn reads_equal_a_replay_of_the_log() {
    let seeds = std::env::var("LOGKV_SEEDS").unwrap_or("0..12".into());
    let (first, end) = seeds.split_once("..").expect("LOGKV_SEEDS must be FIRST..END");
    let (mut cached_scan_count, mut partial_base_count) = (0, 0);
    for seed in first.parse().unwrap()..end.parse().unwrap() {
        println!("seed {seed}");
        run_on_virtual_time(seed, async |environment| {
            let mut scenario = Scenario::new(&environment, seed).await;
            let collector_directory = TempDir::new().unwrap();
            let cache = create_cache_config(collector_directory.path(), 0);
            let config = create_tiny_config(&mut scenario.random);
            let context = Node::start(&scenario.store, cache, config).context;
            let _collector =
                environment.spawn_task(run_garbage_collector(context, scenario.store.clone()));
            for _ in 0..STEP_COUNT {
                scenario.run_step().await;
            }
            scenario.nodes.iter_mut().for_each(|(node, _)| node.stop_ended_indexers());
            environment.sleep(Duration::from_secs(90)).await;
            let tail_size = scenario.store.log.lock().state.get_tail_size();
            assert_eq!(tail_size.record_count, 0, "every indexer must have flushed");
            scenario.check_store().await;
            for _ in 0..50 {
                scenario.check_read().await;
            }
            cached_scan_count += scenario.cached_scan_count;
            partial_base_count += scenario.partial_base_count;
        });
    }
    println!(
        "{cached_scan_count} scans used the leaves, and {partial_base_count} bases were interrupted"
    );
    assert!(
        cached_scan_count > 0 && partial_base_count > 0 || std::env::var("LOGKV_SEEDS").is_ok()
    );
}
