//! A shard sink that checks its contract, and an indexer that commits empty manifests.

use std::sync::Arc;

use bytes::Bytes;
use logkv_log::record::{TransactionView, iterate_transactions};
use logkv_log::shard::{
    IndexSummary, ManifestCommit, ShardId, ShardSink, ShardState, SnapshotReference,
};
use logkv_protocol::{TenantHash, Txid};
use logkv_runtime::Task;
use parking_lot::Mutex;

use super::{Node, sleep_ms};

/// A transaction with one change.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Row {
    pub txid: Txid,
    pub tenant_hash: TenantHash,
    pub key: String,
    pub checksum: u64,
}

impl Row {
    pub fn new(view: TransactionView<'_>) -> Self {
        let key = view.iterate_changes().next().unwrap().key;
        Self {
            txid: view.get_txid(),
            tenant_hash: view.get_tenant_hash(),
            key: String::from_utf8(key.to_vec()).unwrap(),
            checksum: view.get_checksum(),
        }
    }
}

#[derive(Default)]
pub struct Contents {
    pub state: Option<ShardState>,
    /// In txid order, since the last reset.
    pub rows: Vec<Row>,
    pub committed_txid: Txid,
    pub durable_txid: Txid,
    pub reset_count: usize,
    /// The last cause of [`ShardSink::report_unreadable_segment`].
    pub damage: Option<String>,
    /// The calls that broke the contract of [`ShardSink`].
    violations: Vec<String>,
}

#[derive(Default)]
struct Sink(Mutex<Contents>);

impl ShardSink for Sink {
    fn reset(&self, state: &ShardState) {
        let mut contents = self.0.lock();
        contents.rows.clear();
        (contents.state, contents.committed_txid) = (Some(state.clone()), state.watermark);
        contents.durable_txid = Txid::ZERO;
        contents.reset_count += 1;
    }

    fn append_slice(&self, slice: Bytes) {
        let mut rows: Vec<_> = iterate_transactions(&slice).flatten().map(Row::new).collect();
        rows.sort_by_key(|row| row.txid);
        let mut contents = self.0.lock();
        let last_txid = contents.rows.last().map(|row| row.txid).max(Some(contents.committed_txid));
        if Some(rows[0].txid) <= last_txid {
            contents.violations.push(format!("txid {} follows {last_txid:?}", rows[0].txid));
        }
        contents.rows.extend(rows);
    }

    fn commit_through(&self, txid: Txid) {
        let mut contents = self.0.lock();
        if txid < std::mem::replace(&mut contents.committed_txid, txid) {
            contents.violations.push(format!("the commit mark decreased to {txid}"));
        }
    }

    fn discard_uncommitted(&self) {
        let contents = &mut *self.0.lock();
        contents.rows.retain(|row| row.txid <= contents.committed_txid.max(contents.durable_txid));
    }

    fn mark_durable(&self, txid: Txid) {
        self.0.lock().durable_txid = txid;
    }

    fn report_unreadable_segment(&self, cause: &str) {
        self.0.lock().damage = Some(cause.into());
    }

    fn update_state(&self, state: &ShardState) {
        let mut contents = self.0.lock();
        if state.watermark > contents.committed_txid.max(contents.durable_txid) {
            contents.violations.push(format!("watermark {} is not committed", state.watermark));
        }
        contents.state = Some(state.clone());
    }
}

/// A subscription to one shard.
pub struct Replica {
    node: Node,
    sink: Arc<Sink>,
    _subscription: Task,
}

impl Replica {
    pub fn start(node: &Node, shard_id: ShardId) -> Self {
        let sink = Arc::new(Sink::default());
        let _subscription = node.client.subscribe_shard(shard_id, sink.clone());
        Self { node: node.clone(), sink, _subscription }
    }

    pub fn inspect_contents<T>(&self, read: impl FnOnce(&Contents) -> T) -> T {
        let contents = self.sink.0.lock();
        assert_eq!(contents.violations, Vec::<String>::new());
        read(&contents)
    }

    pub fn get_committed_txid(&self) -> Txid {
        self.inspect_contents(|contents| contents.committed_txid)
    }

    pub fn get_committed_rows(&self) -> Vec<Row> {
        self.inspect_contents(|contents| {
            let rows = contents.rows.iter().filter(|row| row.txid <= contents.committed_txid);
            rows.cloned().collect()
        })
    }

    /// Returns a commit that flushes the tail into a snapshot, unless the tail is empty.
    pub fn prepare_flush(&self) -> Option<ManifestCommit> {
        let state = self.inspect_contents(|contents| contents.state.clone())?;
        let view = self.node.client.get_view();
        let route = view.shards.iter().find(|route| route.id == state.id)?;
        let rows = self.get_committed_rows().into_iter().filter(|row| row.txid > state.watermark);
        let watermark = self.get_committed_txid();
        let name = format!("index/{:x}", self.node.host.get_environment().get_random_u64());
        Some(ManifestCommit {
            shard_id: state.id,
            generation: route.indexer?.1,
            previous_manifest_name: state.manifest_name,
            manifest_name: name.clone(),
            watermark,
            flushed_checksum: rows.map(|row| row.checksum).reduce(u64::wrapping_add)?,
            summary: IndexSummary::default(),
            snapshot: Some(SnapshotReference { name, txid: watermark }),
        })
    }
}

/// Flushes `shard_id` every half second.
pub fn start_indexer(node: &Node, shard_id: ShardId) -> Task {
    let replica = Replica::start(node, shard_id);
    node.host.get_environment().spawn_task(async move {
        loop {
            sleep_ms(500).await;
            if let Some(commit) = replica.prepare_flush() {
                // A rejected commit is replaced by the next.
                drop(replica.node.client.commit_manifest(commit).await);
            }
        }
    })
}
