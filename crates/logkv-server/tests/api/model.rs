//! Random writes and queries against a plain replay of the log, while the index flushes and compacts.
//!
//! `LOGKV_TEST_SEED` selects another run than the default.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use logkv_protocol::v1::Mutation;
use logkv_protocol::{KeySelector, v1};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::support::*;

const TENANT_COUNT: u64 = 4;
const ROUND_COUNT: usize = 40;

type State = BTreeMap<String, v1::Version>;

/// One tenant's transactions, in txid order.
#[derive(Default)]
struct Log(Vec<(u64, Vec<Mutation>)>);

impl Log {
    fn compute_state(&self, as_of: u64, prefix: &str) -> State {
        let mut state = State::new();
        for (txid, changes) in self.select_changes(&KeySelector::Prefix(prefix.into()), 0, as_of).0
        {
            for Mutation { key, value, .. } in changes {
                match value {
                    Some(value) => state.insert(key, v1::Version { value, txid, ttl_ms: 0 }),
                    None => state.remove(&key),
                };
            }
        }
        state
    }

    fn select_changes(&self, selector: &KeySelector, after: u64, through: u64) -> Self {
        let in_range = self.0.iter().filter(|(txid, _)| (after + 1..=through).contains(txid));
        let selected = in_range.map(|(txid, changes)| {
            let matches = changes.iter().filter(|change| selector.matches(change.key.as_bytes()));
            (*txid, Vec::from_iter(matches.cloned()))
        });
        Self(selected.filter(|(_, changes)| !changes.is_empty()).collect())
    }

    #[track_caller]
    fn expect_transactions(
        &self,
        transactions: Vec<v1::Transaction>,
        context: &dyn std::fmt::Debug,
    ) {
        let actual =
            transactions.into_iter().map(|transaction| (transaction.txid, transaction.changes));
        assert_eq!(Vec::from_iter(actual), self.0, "{context:?}");
    }
}

struct Workload {
    random: StdRng,
    apis: Vec<Api>,
    log: Log,
}

impl Workload {
    fn choose_api(&mut self) -> Api {
        self.apis.choose(&mut self.random).unwrap().clone()
    }

    /// Few symbols, so that keys collide, share prefixes and contain delimiters.
    fn generate_text(&mut self, lengths: std::ops::RangeInclusive<usize>) -> String {
        let length = self.random.random_range(lengths);
        (0..length).map(|_| *["a", "b", "/", "\0", "é"].choose(&mut self.random).unwrap()).collect()
    }

    fn generate_selector(&mut self) -> KeySelector {
        if self.random.random_ratio(1, 3) {
            KeySelector::Key(self.generate_text(1..=2))
        } else {
            KeySelector::Prefix(self.generate_text(0..=2))
        }
    }

    fn generate_mutations(&mut self) -> Vec<Mutation> {
        let key_count = self.random.random_range(1..=6);
        let keys: BTreeSet<_> = (0..key_count).map(|_| self.generate_text(1..=3)).collect();
        let generate_mutation = |key| {
            let size_bytes = [None, Some(0), Some(1), Some(300)].choose(&mut self.random).unwrap();
            let value = size_bytes.map(|size| Bytes::from(vec![self.random.random::<u8>(); size]));
            Mutation::put_or_delete(key, value)
        };
        keys.into_iter().map(generate_mutation).collect()
    }

    fn get_last_txid(&self) -> u64 {
        self.log.0.last().unwrap().0
    }

    fn choose_txid(&mut self) -> u64 {
        self.random.random_range(0..=self.get_last_txid())
    }

    /// Returns a point, which may be absent, and a txid with the same state.
    fn choose_snapshot(&mut self) -> (Option<v1::Point>, u64) {
        let txid = self.choose_txid();
        if self.random.random_ratio(1, 4) {
            (None, self.get_last_txid())
        } else {
            (create_point(txid), txid)
        }
    }

    async fn write_transactions(&mut self) {
        let writes: Vec<_> =
            (0..10).map(|_| (self.choose_api(), self.generate_mutations())).collect();
        let write = async |(api, mutations): (Api, Vec<Mutation>)| {
            (api.write([], mutations.clone()).await.unwrap(), mutations)
        };
        self.log.0.extend(join_all(writes.into_iter().map(write)).await);
        self.log.0.sort_by_key(|(txid, _)| *txid);
    }

    async fn check_get(&mut self) {
        let (api, key, (as_of, txid)) =
            (self.choose_api(), self.generate_text(1..=2), self.choose_snapshot());
        let response = api.get(&key, as_of).await.unwrap();
        let actual =
            response.value.map(|value| v1::Version { value, txid: response.txid, ttl_ms: 0 });
        assert_eq!(
            actual,
            self.log.compute_state(txid, &key).remove(&key),
            "{api:?} {key:?} {txid}"
        );
    }

    async fn check_batch_get(&mut self) {
        let (api, (as_of, txid)) = (self.choose_api(), self.choose_snapshot());
        let key_count = *[0, 1, 30, 200].choose(&mut self.random).unwrap();
        let keys: Vec<_> = (0..key_count).map(|_| self.generate_text(1..=3)).collect();
        let state = self.log.compute_state(txid, "");
        let find_entry = |key: &String| {
            let v1::Version { value, txid, ttl_ms } = state.get(key)?.clone();
            Some(v1::Entry { key: key.clone(), value, txid, ttl_ms })
        };
        let expected: Vec<_> = keys.iter().filter_map(find_entry).collect();
        assert_eq!(api.batch_get(&keys, as_of).await.unwrap().items, expected, "{api:?} {txid}");
    }

    async fn check_scan(&mut self) {
        let (as_of, txid) = self.choose_snapshot();
        let request = v1::ScanRequest {
            prefix: self.generate_text(0..=1),
            start_after: self.generate_text(0..=2),
            end_before: self.generate_text(0..=2),
            reverse: self.random.random(),
            delimiter: ["", "", "/", "ab"].choose(&mut self.random).unwrap().to_string(),
            keys_only: self.random.random(),
            limit: Some(self.random.random_range(1..=20)),
            as_of,
            ..Default::default()
        };
        let (mut items, mut prefixes, mut next) = (Vec::new(), Vec::new(), request.clone());
        loop {
            let page = self.choose_api().scan(next).await.unwrap();
            assert!(page.items.len() + page.prefixes.len() <= request.limit() as usize);
            items.extend(page.items);
            prefixes.extend(page.prefixes);
            if page.next_cursor.is_empty() {
                break;
            }
            next = v1::ScanRequest { cursor: page.next_cursor, ..Default::default() };
        }
        let expected = compute_scan(self.log.compute_state(txid, &request.prefix), &request);
        assert_eq!((items, prefixes), expected, "{request:?}");
    }

    async fn check_diff(&mut self) {
        let (from_txid, (to, to_txid)) = (self.choose_txid(), self.choose_snapshot());
        let (prefix, limit) = (self.generate_text(0..=1), Some(self.random.random_range(1..=20)));
        let mut request = v1::DiffRequest {
            prefix,
            from: create_point(from_txid),
            to,
            limit,
            ..Default::default()
        };
        let mut items = Vec::new();
        loop {
            let page = self.choose_api().diff(request.clone()).await.unwrap();
            items.extend(page.items);
            if page.next_cursor.is_empty() {
                break;
            }
            request.cursor = page.next_cursor;
        }
        let [from, to] =
            [from_txid, to_txid].map(|txid| self.log.compute_state(txid, &request.prefix));
        assert_eq!(items, compute_diff(&from, &to), "{request:?}");
    }

    async fn check_history(&mut self) {
        let (api, selector, (through, last)) =
            (self.choose_api(), self.generate_selector(), self.choose_snapshot());
        let after = self.random.random_range(0..=last);
        let history =
            api.read_history(Some(selector.clone().into()), create_point(after), through).await;
        let expected = self.log.select_changes(&selector, after, last);
        expected.expect_transactions(history.unwrap().0, &(api, selector, after, last));
    }

    async fn run_rounds(mut self) {
        let mut watches = Vec::new();
        for _ in 0..ROUND_COUNT {
            self.write_transactions().await;
            let (api, selector, after) =
                (self.choose_api(), self.generate_selector(), self.choose_txid());
            let watch = api.watch(Some(selector.clone().into()), create_point(after)).await;
            watches.push((api, selector, after, watch.unwrap().1));
            for _ in 0..2 {
                self.check_get().await;
                self.check_batch_get().await;
                self.check_scan().await;
                self.check_scan().await;
                self.check_diff().await;
                self.check_history().await;
            }
        }
        self.write_transactions().await;
        for (api, selector, after, mut batches) in watches {
            let transactions = read_transactions(&mut batches, self.get_last_txid()).await;
            let expected = self.log.select_changes(&selector, after, self.get_last_txid());
            expected.expect_transactions(transactions, &(api, selector, after));
        }
    }
}

fn compute_scan(mut state: State, request: &v1::ScanRequest) -> (Vec<v1::Entry>, Vec<String>) {
    let v1::ScanRequest { prefix, delimiter, start_after, end_before, keys_only, .. } = request;
    let (mut items, mut prefixes) = (Vec::new(), BTreeSet::new());
    state.retain(|key, _| end_before.is_empty() || key < end_before);
    for (key, v1::Version { value, txid, .. }) in state {
        match key[prefix.len()..].find(delimiter).filter(|_| !delimiter.is_empty()) {
            Some(index) => {
                prefixes.insert(key[..prefix.len() + index + delimiter.len()].to_owned());
            }
            None => items.push(v1::Entry {
                ttl_ms: 0,
                key,
                value: if *keys_only { Bytes::new() } else { value },
                txid,
            }),
        }
    }
    items.retain(|item| item.key > *start_after);
    let mut prefixes: Vec<_> = prefixes.into_iter().filter(|prefix| prefix > start_after).collect();
    if request.reverse {
        items.reverse();
        prefixes.reverse();
    }
    (items, prefixes)
}

fn compute_diff(from: &State, to: &State) -> Vec<v1::Difference> {
    let keys: BTreeSet<_> = from.keys().chain(to.keys()).collect();
    let get_value = |state: &State, key| state.get(key).map(|version| version.value.clone());
    keys.into_iter()
        .filter(|key| get_value(from, *key) != get_value(to, *key))
        .map(|key| v1::Difference {
            key: key.clone(),
            from: from.get(key).cloned(),
            to: to.get(key).cloned(),
        })
        .collect()
}

pub fn shrink_index(config: &mut logkv_compute::NodeConfig) {
    let index = &mut config.index;
    (index.block_size_bytes, index.key_file_entry_count, index.page_work_limit) = (256, 200, 60);
    (index.flush_file_size_bytes, index.file_size_bytes) = (8 << 10, 16 << 10);
    (index.flush_interval, index.min_window_size_bytes) = (Duration::from_millis(50), 16 << 10);
}

#[tokio::test]
async fn every_query_equals_a_replay_of_the_log() {
    let seed = std::env::var("LOGKV_TEST_SEED").map_or(0, |text| text.parse().unwrap());
    let cluster =
        Cluster::start_with(ClusterConfig { configure_node: shrink_index, ..Default::default() })
            .await;
    let create_workload = |index| Workload {
        random: StdRng::seed_from_u64(seed * TENANT_COUNT + index),
        apis: cluster.list_tenant_apis(&format!("tenant-{index}"), ADMIN_TOKEN),
        log: Log::default(),
    };
    join_all((0..TENANT_COUNT).map(|index| create_workload(index).run_rounds())).await;
    let shards = cluster.admin.get_status().await.unwrap().shards;
    assert!(shards.iter().any(|shard| shard.stored_size_bytes > 0), "nothing was indexed");
}
