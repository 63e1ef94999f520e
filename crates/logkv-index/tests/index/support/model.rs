//! The expected answers, from a plain replay of the log.

use std::collections::{BTreeMap, BTreeSet};

use logkv_index::{Direction, PREFIX_END, RangeQuery};
use logkv_protocol::v1::{AggregateResponse, Difference, Entry, Transaction, Version};
use logkv_protocol::{JsonPointer, KeySelector, Sum, Txid};

/// Each tenant's transactions, in txid order.
#[derive(Default)]
pub struct Model(pub BTreeMap<String, Vec<Transaction>>);

impl Model {
    fn iterate_transactions(&self, tenant: &str) -> impl Iterator<Item = &Transaction> {
        self.0.get(tenant).into_iter().flatten()
    }

    pub fn replay_state(&self, tenant: &str, prefix: &str, at: Txid) -> BTreeMap<String, Version> {
        let mut state = BTreeMap::new();
        for Transaction { txid, changes, .. } in self.iterate_transactions(tenant) {
            let changes = changes.iter().filter(|change| change.key.starts_with(prefix));
            for change in changes.filter(|_| *txid <= at.0) {
                match change.value.clone() {
                    Some(value) => {
                        state.insert(change.key.clone(), Version { value, txid: *txid, ttl_ms: 0 })
                    }
                    None => state.remove(&change.key),
                };
            }
        }
        state
    }

    /// Returns the items and the collapsed prefixes of a scan.
    pub fn scan(
        &self,
        query: RangeQuery<'_>,
        at: Txid,
        delimiter: &str,
        keys_only: bool,
    ) -> (Vec<Entry>, Vec<String>) {
        let (mut items, mut prefixes) = (Vec::new(), BTreeSet::new());
        let prefix = str::from_utf8(query.prefix).unwrap();
        let range = match query.direction {
            Direction::Forward => query.start..query.end.unwrap_or(&[PREFIX_END]),
            Direction::Reverse => query.end.unwrap_or_default()..query.start,
        };
        let mut state = self.replay_state(query.tenant.name, prefix, at);
        state.retain(|key, _| range.contains(&key.as_bytes()));
        for (key, Version { value, txid, .. }) in query.direction.order_items(state.into_iter()) {
            match key[prefix.len()..].split_once(delimiter).filter(|_| !delimiter.is_empty()) {
                Some((name, _)) => drop(prefixes.insert(format!("{prefix}{name}{delimiter}"))),
                None if keys_only => items.push(Entry { key, txid, ..Entry::default() }),
                None => items.push(Entry { key, value, txid, ttl_ms: 0 }),
            }
        }
        (items, query.direction.order_items(prefixes.into_iter()).collect())
    }

    pub fn diff(&self, tenant: &str, prefix: &str, from: Txid, to: Txid) -> Vec<Difference> {
        let [old, new] = [from, to].map(|at| self.replay_state(tenant, prefix, at));
        let compare = |key: &String| {
            let (from, to) = (old.get(key).cloned(), new.get(key).cloned());
            let differs = from.as_ref().map(|v| &v.value) != to.as_ref().map(|v| &v.value);
            differs.then(|| Difference { key: key.clone(), from, to })
        };
        old.keys()
            .chain(new.keys())
            .collect::<BTreeSet<_>>()
            .into_iter()
            .flat_map(compare)
            .collect()
    }

    pub fn aggregate(
        &self,
        tenant: &str,
        prefix: &str,
        at: Txid,
        has_sum: bool,
    ) -> AggregateResponse {
        let state = self.replay_state(tenant, prefix, at);
        let (pointer, mut sum) = (JsonPointer::parse("sum", "").unwrap(), Sum::default());
        let texts = state.values().filter_map(|version| pointer.find_text(&version.value));
        let number_count = texts.filter(|text| sum.add_number(text)).count();
        AggregateResponse {
            count: state.len() as u64,
            size_bytes: state.iter().map(|(key, each)| (key.len() + each.value.len()) as u64).sum(),
            sum: has_sum.then(|| sum.to_string()),
            skipped_count: if has_sum { (state.len() - number_count) as u64 } else { 0 },
            ..Default::default()
        }
    }

    pub fn read_history(
        &self,
        tenant: &str,
        selector: &KeySelector,
        after: Txid,
        through: Txid,
    ) -> Vec<Transaction> {
        let is_in_range = |txid: u64| after.0 < txid && txid <= through.0;
        let select_changes = |transaction: &Transaction| {
            let mut transaction = transaction.clone();
            transaction.changes.retain(|change| selector.matches(change.key.as_bytes()));
            (!transaction.changes.is_empty()).then_some(transaction)
        };
        let transactions = self.iterate_transactions(tenant);
        transactions.filter(|item| is_in_range(item.txid)).flat_map(select_changes).collect()
    }
}
