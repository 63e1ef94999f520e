//! A stand-in node: it writes, follows its shards and commits empty manifests, but stores nothing.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use bytes::Bytes;
use hdrhistogram::Histogram;
use logkv_feed::{LogClient, NodeReport, ShardReport, WriteBatch, WriteOutcome, WriteSink};
use logkv_log::record::iterate_transactions;
use logkv_log::shard::{ManifestCommit, ShardId, ShardSink, ShardState};
use logkv_protocol::v1::Mutation;
use logkv_protocol::{RequestId, Tenant, Txid};
use logkv_runtime::{Environment, Listener};
use parking_lot::Mutex;
use tokio::io::AsyncReadExt;
use tokio::time::sleep;

use super::Arguments;

/// The rate rises over this time, in which the processes touch their memory for the first time.
pub const RAMP_DURATION: Duration = Duration::from_secs(5);
const TENANT_COUNT: f64 = 40_000.0;

pub struct Statistics {
    origin: Instant,
    pub write_us: Mutex<Histogram<u64>>,
    pub read_us: Mutex<Histogram<u64>>,
    pub refused_count: AtomicU64,
}

impl Default for Statistics {
    fn default() -> Self {
        let [write_us, read_us] = [(); 2].map(|()| Mutex::new(Histogram::new(3).unwrap()));
        Self { origin: Instant::now(), write_us, read_us, refused_count: 0.into() }
    }
}

impl Statistics {
    pub fn reset(&self) {
        self.write_us.lock().reset();
        self.read_us.lock().reset();
        self.refused_count.store(0, Relaxed);
    }

    fn get_time_us(&self) -> u64 {
        self.origin.elapsed().as_micros() as u64
    }
}

/// A write's tag is its scheduled time.
impl WriteSink for Statistics {
    fn complete_writes(&self, outcomes: &mut dyn Iterator<Item = (u64, WriteOutcome)>) {
        let (now_us, mut histogram) = (self.get_time_us(), self.write_us.lock());
        for (start_us, outcome) in outcomes {
            match outcome {
                WriteOutcome::Committed(_) => *histogram += now_us - start_us,
                _ => drop(self.refused_count.fetch_add(1, Relaxed)),
            }
        }
    }
}

/// Sends this node's share of the writes, open loop, to tenants with a Zipf 0.9 distribution.
pub async fn send_writes(client: Arc<LogClient>, arguments: Arguments, sink: Arc<Statistics>) {
    let environment = Environment::from_system();
    let mutations = [Mutation::put("k".repeat(48), vec![7; arguments.value_size])];
    let gap_us = 1e6 * arguments.nodes as f64 / arguments.writes_per_s as f64;
    let start_us = sink.get_time_us() as f64;
    let mut next_us = sink.get_time_us() as f64 + gap_us * environment.get_random_fraction();
    loop {
        sleep(Duration::from_secs_f64((next_us - sink.get_time_us() as f64).max(0.0) / 1e6)).await;
        let (now_us, time) = (sink.get_time_us() as f64, environment.get_wall_time().into());
        let gap_us =
            gap_us * ((RAMP_DURATION.as_micros() as f64) / (now_us - start_us)).clamp(1.0, 10.0);
        let write_count = (((now_us - next_us) / gap_us).ceil() as usize).min(1000);
        let mut batch =
            WriteBatch::with_capacity(write_count, write_count * (arguments.value_size + 128));
        for _ in 0..write_count {
            let root = 1.0 + (TENANT_COUNT.powf(0.1) - 1.0) * environment.get_random_fraction();
            let name = format!("t{}", root.powi(10) as u32);
            let identity = (RequestId::new(time, environment.get_random_u128()), 0);
            let tenant = Tenant::parse(&name).unwrap();
            batch.add_write(next_us as u64, tenant, identity, "admin", &mutations, None);
            next_us += gap_us;
        }
        client.submit_writes(batch, sink.clone());
    }
}

/// Waits for the latest txid, as each batch of reads does.
pub async fn start_reads(client: Arc<LogClient>, sink: Arc<Statistics>) {
    loop {
        sleep(Duration::from_millis(1)).await;
        let start_us = sink.get_time_us();
        client.request_barrier().await;
        *sink.read_us.lock() += sink.get_time_us() - start_us;
    }
}

/// Relays for other nodes, and takes their shared writes.
pub async fn accept_peers(client: Arc<LogClient>, mut listener: Box<dyn Listener>) {
    loop {
        let mut connection = listener.accept().await.expect("a free file descriptor");
        let client = client.clone();
        tokio::spawn(async move {
            // It is the preface of a peer.
            connection.read_u8().await?;
            client.accept_peer(connection).await?.await
        });
    }
}

#[derive(Default)]
struct Tail {
    state: Option<ShardState>,
    /// The highest txid and the checksum sum of each slice.
    slices: VecDeque<(Txid, u64)>,
    committed_txid: Txid,
}

#[derive(Default)]
struct Replica(Mutex<Tail>);

impl ShardSink for Replica {
    fn reset(&self, state: &ShardState) {
        let (committed_txid, state) = (state.watermark, Some(state.clone()));
        *self.0.lock() = Tail { state, slices: VecDeque::new(), committed_txid };
    }

    fn append_slice(&self, slice: Bytes) {
        let summary = iterate_transactions(&slice).flatten().fold((Txid::ZERO, 0), |sum, view| {
            (sum.0.max(view.get_txid()), view.get_checksum().wrapping_add(sum.1))
        });
        self.0.lock().slices.push_back(summary);
    }

    fn commit_through(&self, txid: Txid) {
        self.0.lock().committed_txid = txid;
    }

    /// A stand-in serves no read.
    fn mark_durable(&self, _: Txid) {}

    fn discard_uncommitted(&self) {
        let tail = &mut *self.0.lock();
        tail.slices.retain(|(txid, _)| *txid <= tail.committed_txid);
    }

    fn update_state(&self, state: &ShardState) {
        let mut tail = self.0.lock();
        tail.slices.retain(|(txid, _)| *txid > state.watermark);
        tail.state = Some(state.clone());
    }
}

fn prepare_flush(client: &LogClient, tail: &Tail) -> Option<ManifestCommit> {
    let (view, state) = (client.get_view(), tail.state.as_ref()?);
    let indexer = view.shards.iter().find(|route| route.id == state.id)?.indexer;
    let slices = tail.slices.iter().filter(|(txid, _)| *txid <= tail.committed_txid);
    Some(ManifestCommit {
        shard_id: state.id,
        generation: indexer.filter(|(node, _)| *node == client.get_node_id())?.1,
        previous_manifest_name: state.manifest_name.clone(),
        manifest_name: format!("index/{}/{}", state.id, tail.committed_txid),
        watermark: tail.committed_txid,
        flushed_checksum: slices.map(|(_, sum)| *sum).reduce(u64::wrapping_add)?,
        summary: state.summary,
        snapshot: None,
    })
}

async fn follow_shard(client: Arc<LogClient>, shard_id: ShardId) {
    let replica = Arc::new(Replica::default());
    let _subscription = client.subscribe_shard(shard_id, replica.clone());
    loop {
        sleep(Duration::from_millis(20) * client.get_view().shards.len() as u32).await;
        let commit = prepare_flush(&client, &replica.0.lock());
        if let Some(commit) = commit {
            // A rejected commit is replaced by the next.
            drop(client.commit_manifest(commit).await);
        }
    }
}

/// Follows the shards that the view assigns to this node.
pub async fn hold_shards(client: Arc<LogClient>) {
    let (environment, mut tasks) = (Environment::from_system(), BTreeMap::new());
    let mut views = client.watch_view();
    loop {
        let view = client.get_view().clone();
        let routes =
            view.shards.iter().filter(|route| route.assigned.contains(&client.get_node_id()));
        let report = ShardReport { is_warm: true, ..<_>::default() };
        let shards: BTreeMap<_, _> = routes.map(|route| (route.id, report)).collect();
        tasks.retain(|id, _| shards.contains_key(id));
        for &id in shards.keys() {
            tasks
                .entry(id)
                .or_insert_with(|| environment.spawn_task(follow_shard(client.clone(), id)));
        }
        client.report_status(NodeReport { shards, ..NodeReport::default() });
        drop(tokio::time::timeout(Duration::from_secs(1), views.changed()).await);
    }
}
