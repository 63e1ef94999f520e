//! The last write under any prefix, including writes that are not committed yet (journal/prefix-conditions.md).
//!
//! Only a tenant that has recently had a prefix condition is recorded, so the others' writes cost one lookup.

use logkv_log::record::TransactionView;
use logkv_protocol::Txid;
use logkv_runtime::HashMap;

const BYTES_PER_GENERATION: usize = 16 << 20;

/// A node of a radix tree. Its links are indexes into [`Trees::nodes`].
#[derive(Clone, Copy, Default)]
struct Node {
    /// The last write of a key at or below the node.
    last_txid: Txid,
    /// The range of [`Trees::labels`] that leads to the node from its parent. Only a root's is empty.
    label_start: usize,
    label_end: usize,
    first_child: Option<u32>,
    next_sibling: Option<u32>,
}

/// Radix trees in two arrays, so that dropping them takes no time.
#[derive(Default)]
struct Trees {
    nodes: Vec<Node>,
    labels: Vec<u8>,
}

impl Trees {
    fn push_node(&mut self, node: Node) -> u32 {
        self.nodes.push(node);
        self.nodes.len() as u32 - 1
    }

    /// Returns the child of `parent` whose label starts like `text`, and the length of their common prefix.
    fn find_child(&self, parent: u32, text: &[u8]) -> Option<(u32, usize)> {
        let get_node = |index: u32| &self.nodes[index as usize];
        let mut children = std::iter::successors(get_node(parent).first_child, |&child| {
            get_node(child).next_sibling
        });
        let child = children.find(|&child| self.labels[get_node(child).label_start] == text[0])?;
        let label = &self.labels[get_node(child).label_start..get_node(child).label_end];
        Some((child, label.iter().zip(text).take_while(|(left, right)| left == right).count()))
    }

    /// `txid` is at least that of every earlier call.
    fn insert_key(&mut self, mut index: u32, mut key: &[u8], txid: Txid) {
        loop {
            self.nodes[index as usize].last_txid = txid;
            if key.is_empty() {
                return;
            }
            let Some((child, length)) = self.find_child(index, key) else {
                let (label_start, next_sibling) =
                    (self.labels.len(), self.nodes[index as usize].first_child);
                self.labels.extend(key);
                let label_end = self.labels.len();
                let leaf = Node {
                    last_txid: txid,
                    label_start,
                    label_end,
                    first_child: None,
                    next_sibling,
                };
                self.nodes[index as usize].first_child = Some(self.push_node(leaf));
                return;
            };
            let node = self.nodes[child as usize];
            let split = node.label_start + length;
            if split < node.label_end {
                let lower = self.push_node(Node { label_start: split, next_sibling: None, ..node });
                self.nodes[child as usize] =
                    Node { label_end: split, first_child: Some(lower), ..node };
            }
            (index, key) = (child, &key[length..]);
        }
    }

    fn find_last_txid(&self, mut index: u32, mut prefix: &[u8]) -> Option<Txid> {
        while !prefix.is_empty() {
            let (child, length) = self.find_child(index, prefix)?;
            let node = &self.nodes[child as usize];
            if length < prefix.len().min(node.label_end - node.label_start) {
                return None;
            }
            (index, prefix) = (child, &prefix[length..]);
        }
        Some(self.nodes[index as usize].last_txid)
    }
}

struct TenantTree {
    root: u32,
    /// Invariant: this tree and the tenant's tree in the older generation hold its every write above this txid.
    start_txid: Txid,
    /// The part of that range which this tree holds.
    own_start_txid: Txid,
    is_used: bool,
}

#[derive(Default)]
struct Generation {
    trees: Trees,
    /// By stored name.
    tenants: HashMap<Box<[u8]>, TenantTree>,
    name_bytes: usize,
}

impl Generation {
    fn add_tenant(&mut self, name: &[u8], start_txid: Txid, own_start_txid: Txid) {
        let root = self.trees.push_node(Node::default());
        self.tenants
            .insert(name.into(), TenantTree { root, start_txid, own_start_txid, is_used: false });
        self.name_bytes += name.len() + size_of::<TenantTree>();
    }

    fn get_size(&self) -> usize {
        size_of_val(&self.trees.nodes[..]) + self.trees.labels.len() + self.name_bytes
    }
}

pub struct RecentPrefixes {
    older: Generation,
    newer: Generation,
    generation_bytes: usize,
}

impl Default for RecentPrefixes {
    fn default() -> Self {
        Self {
            older: <_>::default(),
            newer: <_>::default(),
            generation_bytes: BYTES_PER_GENERATION,
        }
    }
}

impl RecentPrefixes {
    /// Starts or continues to record `tenant`, and returns the txid above which its every write is known.
    /// `last_txid` is the highest txid assigned.
    pub fn track_tenant(&mut self, tenant: &[u8], last_txid: Txid) -> Txid {
        if !self.newer.tenants.contains_key(tenant) {
            self.limit_size(last_txid);
            self.newer.add_tenant(tenant, last_txid, last_txid);
        }
        let tree = self.newer.tenants.get_mut(tenant).expect("it was just added");
        tree.is_used = true;
        tree.start_txid
    }

    /// Returns the last recorded write of `tenant` under `prefix`, or 0.
    pub fn get_last_txid(&self, tenant: &[u8], prefix: &str) -> Txid {
        let txids = [&self.older, &self.newer].into_iter().filter_map(|generation| {
            generation.trees.find_last_txid(generation.tenants.get(tenant)?.root, prefix.as_bytes())
        });
        txids.max().unwrap_or(Txid::ZERO)
    }

    #[inline]
    pub fn record_write(&mut self, transaction: TransactionView<'_>, txid: Txid) {
        if let Some(tree) = self.newer.tenants.get(transaction.get_tenant_name()) {
            for change in transaction.iterate_changes() {
                self.newer.trees.insert_key(tree.root, change.key, txid);
            }
            self.limit_size(txid);
        }
    }

    /// Starts a generation if the newer one is full. That omits the tenants which had no condition in it.
    fn limit_size(&mut self, last_txid: Txid) {
        if self.newer.get_size() < self.generation_bytes {
            return;
        }
        self.older = std::mem::take(&mut self.newer);
        for (name, tree) in self.older.tenants.iter().filter(|(_, tree)| tree.is_used) {
            self.newer.add_tenant(name, tree.own_start_txid, last_txid);
        }
    }
}

#[cfg(test)]
mod tests {
    use logkv_log::record::encode_transaction;
    use logkv_protocol::v1::Mutation;
    use logkv_protocol::{RequestId, Tenant};
    use xxhash_rust::xxh3::xxh3_64_with_seed;

    use super::*;

    #[test]
    fn table_agrees_with_all_writes_above_its_start_and_stays_bounded() {
        let mut table = RecentPrefixes { generation_bytes: 1500, ..RecentPrefixes::default() };
        let (mut writes, mut change_count, mut restart_count) = (Vec::new(), 0, 0);
        for step in 1..20_000u64 {
            let draw = |seed, count| xxh3_64_with_seed(&step.to_le_bytes(), seed) % count;
            let draw_text = |seed, length| {
                String::from_iter(
                    (0..length).map(|index| ["a", "b", "é"][draw(seed + index, 3) as usize]),
                )
            };
            let tenant = ["acme", "acme", "acme-1", "other"][draw(0, 4) as usize];
            let (key, mut record) = (draw_text(10, 1 + draw(1, 6)), Vec::new());
            let mutations = [Mutation::delete(&key)];
            encode_transaction(
                &mut record,
                Tenant::parse(tenant).unwrap(),
                RequestId([0; 16]),
                "",
                &mutations,
            );
            table.record_write(TransactionView::parse(&record).unwrap(), Txid(step));
            writes.push((step, tenant, key));
            assert!(table.newer.get_size() < 2000);
            if draw(2, 8) > 0 {
                continue;
            }
            let (start, prefix) =
                (table.track_tenant(tenant.as_bytes(), Txid(step)).0, draw_text(20, draw(3, 5)));
            let recent = writes.iter().rev().take_while(|(txid, ..)| *txid > start);
            let mut matches =
                recent.filter(|(_, name, key)| *name == tenant && key.starts_with(&prefix));
            let expected = matches.next().map(|(txid, ..)| *txid);
            let actual = Some(table.get_last_txid(tenant.as_bytes(), &prefix).0)
                .filter(|txid| *txid > start);
            assert_eq!(actual, expected, "step {step}, prefix {prefix:?}");
            change_count += u32::from(expected.is_some());
            restart_count += u32::from(start == step);
        }
        assert!(change_count > 500 && restart_count > 10, "{change_count}, {restart_count}");
    }
}
