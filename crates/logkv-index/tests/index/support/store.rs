//! A log that commits at once, with the real control state.

use std::collections::VecDeque;
use std::sync::{Arc, Weak};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::FutureExt;
use logkv_index::{IndexContext, IndexLog, ShardIndex};
use logkv_log::format::{
    BOUNDARY_PREFIX, Epoch, EpochClaim, LOG_PREFIX, PendingTransaction, RequestIdentity, Segment,
    SegmentHeader, StoreDescriptor,
};
use logkv_log::record::encode_transaction;
use logkv_log::shard::{Generation, ManifestCommit, ShardId, ShardState};
use logkv_log::state::{ControlRecord, ControlState, LogState};
use logkv_protocol::v1::Mutation;
use logkv_protocol::{Error, RequestId, Result, Tenant, Timestamp, Txid};
use logkv_runtime::Environment;
use logkv_storage::envelope::{FormatVersion, Stored};
use logkv_storage::{Bucket, BucketClient, MemoryBucket};
use parking_lot::Mutex;

/// A tenant and the mutations of one of its transactions.
pub type Write = (String, Vec<Mutation>);

#[derive(Default)]
pub struct Log {
    pub state: LogState,
    /// The segments above the lowest watermark.
    segments: VecDeque<Segment>,
    pub replicas: Vec<(ShardState, Weak<ShardIndex>)>,
}

pub struct Store {
    pub environment: Environment,
    pub objects: Arc<dyn Bucket>,
    pub log: Mutex<Log>,
    /// While it is locked, manifest commits wait.
    pub commit_gate: tokio::sync::Mutex<()>,
    /// The share of manifest commits that are applied but report an unknown outcome.
    pub lost_response_share: Mutex<f64>,
    /// Whether a flush must match the log, as it must with a real sequencer.
    pub checks_flushes: Mutex<bool>,
    /// Whether each segment proves that its predecessors were committed.
    pub records_committed_end: Mutex<bool>,
    /// The one that the indexers see.
    pub format_version: Mutex<FormatVersion>,
    /// Present if segments are stored in the bucket.
    store_id: Option<u128>,
}

impl Store {
    /// Creates a store whose segments are not kept.
    pub fn new(
        environment: &Environment,
        objects: Arc<dyn Bucket>,
        shard_count: u64,
        retention: Duration,
    ) -> Arc<Self> {
        Self::create(
            environment,
            objects,
            None,
            ControlRecord::CreateStore { shard_count, retention },
        )
    }

    /// Creates a store in memory, with its log in the bucket.
    pub async fn create_in_memory(
        environment: &Environment,
        shard_count: u64,
        retention: Duration,
    ) -> Arc<Self> {
        let objects = Arc::new(MemoryBucket::new(environment.clone()));
        let client = BucketClient::new(environment.clone(), objects.clone());
        let store_id = StoreDescriptor::read_or_create(&client).await.unwrap().store_id;
        let claim = EpochClaim {
            epoch: Epoch(1),
            claimant_id: 1,
            address: String::new(),
            max_lease: Duration::ZERO,
            ..EpochClaim::default()
        };
        objects
            .create(&EpochClaim::get_object_name(claim.epoch), claim.encode().into())
            .await
            .unwrap();
        Self::create(
            environment,
            objects,
            Some(store_id),
            ControlRecord::CreateStore { shard_count, retention },
        )
    }

    fn create(
        environment: &Environment,
        objects: Arc<dyn Bucket>,
        store_id: Option<u128>,
        record: ControlRecord,
    ) -> Arc<Self> {
        let (log, commit_gate, lost_response_share) = Default::default();
        let environment = environment.clone();
        let store = Self {
            environment,
            objects,
            log,
            commit_gate,
            lost_response_share,
            checks_flushes: true.into(),
            records_committed_end: false.into(),
            format_version: FormatVersion::NEWEST.into(),
            store_id,
        };
        store.commit_record(record).unwrap();
        Arc::new(store)
    }

    pub async fn list_names(&self, prefix: &str) -> Vec<String> {
        let objects = self.objects.list(prefix, "", usize::MAX).await.unwrap();
        objects.into_iter().map(|object| object.name).collect()
    }

    pub async fn delete_objects(&self, prefix: &str) {
        self.objects.delete(&self.list_names(prefix).await).await.unwrap();
    }

    /// Deletes the segments that snapshots cover, as the sequencer does.
    pub async fn delete_expired_segments(&self) {
        let mut checkpoint = self.log.lock().state.create_checkpoint();
        // It then needs no segment for request IDs.
        checkpoint.request_horizon = Timestamp(u64::MAX);
        let end = checkpoint.control.get_retained_start().get_object_name();
        let name = checkpoint.head.end.get_descending_name(BOUNDARY_PREFIX);
        self.delete_objects(BOUNDARY_PREFIX).await;
        self.objects.create(&name, checkpoint.encode().into()).await.unwrap();
        let mut names = self.list_names(LOG_PREFIX).await;
        names.retain(|name| *name < end);
        self.objects.delete(&names).await.unwrap();
    }

    pub fn get_control(&self) -> ControlState {
        self.log.lock().state.committed.control.clone()
    }

    pub fn get_head_txid(&self) -> Txid {
        self.log.lock().state.committed.head.last_txid
    }

    pub fn get_time(&self) -> Timestamp {
        self.environment.get_wall_time().into()
    }

    /// Builds the segment that would continue the log.
    pub fn build_segment(&self, writes: &[Write], records: Vec<ControlRecord>) -> Segment {
        let head = self.log.lock().state.committed.head;
        let time = self.get_time().max(Timestamp(head.commit_time.0 + 1));
        let mut header = SegmentHeader::new(
            self.store_id.unwrap_or_default(),
            head.end.max(Epoch(1).get_position(0)),
            head,
            time,
        );
        header.control_records = records;
        if *self.records_committed_end.lock() {
            header.committed_end = head.end;
        }
        let encode = |(name, mutations): &Write| {
            let (tenant, mut record) = (Tenant::parse(name).unwrap(), Vec::new());
            let request_id = RequestId::new(time, self.environment.get_random_u128());
            encode_transaction(&mut record, tenant, request_id, "admin", mutations);
            let request = RequestIdentity::new(tenant.hash, request_id, 0);
            PendingTransaction { record: Bytes::from(record), tenant_hash: tenant.hash, request }
        };
        Segment::build(header, &writes.iter().map(encode).collect::<Vec<_>>())
    }

    /// Sends the slices of `segment` to the replicas, as the feed does during its upload.
    pub fn send_slices(&self, segment: &Segment) {
        for (shard, index) in self.list_replicas() {
            let slice = segment.get_slice(shard.range);
            if !slice.is_empty() {
                index.append_slice(slice);
            }
        }
    }

    /// Commits a segment whose slices have been sent.
    pub fn commit_segment(&self, segment: Segment) {
        if self.store_id.is_some() {
            let name = segment.header.position.get_object_name();
            self.objects.create(&name, segment.bytes.clone()).now_or_never().unwrap().unwrap();
        }
        let (replicas, mut log) = (self.list_replicas(), self.log.lock());
        log.state.apply_segment(&segment.header).unwrap();
        let (control, head) = (&log.state.committed.control, log.state.committed.head);
        for (shard, index) in replicas {
            index.commit_through(head.last_txid);
            if let Some(state) = control.find_shard(shard.id)
                && !segment.header.control_records.is_empty()
            {
                index.update_state(state);
            }
        }
        let watermark = control.shards.iter().map(|shard| shard.watermark).min().unwrap();
        log.segments.push_back(segment);
        let is_indexed = |segment: &mut Segment| segment.header.get_link().last_txid <= watermark;
        while log.segments.pop_front_if(is_indexed).is_some() {}
    }

    pub fn commit_writes(&self, writes: &[Write]) -> Segment {
        let segment = self.build_segment(writes, Vec::new());
        self.send_slices(&segment);
        self.commit_segment(segment.clone());
        segment
    }

    pub fn commit_record(&self, record: ControlRecord) -> Result<(), String> {
        self.get_control().apply_record(&record, self.get_time(), self.get_head_txid())?;
        self.commit_segment(self.build_segment(&[], vec![record]));
        Ok(())
    }

    /// Raises the floor to the last segment that is older than the retention.
    pub fn advance_floor(&self) {
        self.advance_floor_to(self.get_time() - self.get_retention());
    }

    /// Raises the floor to the last segment that was committed by `time`.
    pub fn advance_floor_to(&self, time: Timestamp) {
        let entry = self.log.lock().state.committed.times.find_by_time(time);
        if let Some(entry) = entry.filter(|entry| entry.last_txid > self.get_floor_txid()) {
            self.commit_record(ControlRecord::AdvanceFloor(entry)).unwrap();
        }
    }

    pub fn list_replicas(&self) -> Vec<(ShardState, Arc<ShardIndex>)> {
        let replicas = &mut self.log.lock().replicas;
        replicas.retain(|(_, index)| index.strong_count() > 0);
        replicas.iter().flat_map(|(shard, index)| Some((shard.clone(), index.upgrade()?))).collect()
    }

    pub fn open_replica(&self, context: &Arc<IndexContext>, shard: &ShardState) -> Arc<ShardIndex> {
        let (index, mut log) = (ShardIndex::new(context.clone(), shard), self.log.lock());
        for segment in &log.segments {
            let slice = segment.get_slice(shard.range);
            if segment.header.get_link().last_txid > shard.watermark && !slice.is_empty() {
                index.commit_through(segment.header.previous.last_txid.max(shard.watermark));
                index.append_slice(slice);
            }
        }
        index.commit_through(log.state.committed.head.last_txid);
        log.replicas.push((shard.clone(), Arc::downgrade(&index)));
        index
    }

    /// Checks what the sequencer checks, and commits.
    fn apply_commit(&self, commit: ManifestCommit) -> Result<(), String> {
        if let Some((shard, tail)) = self.log.lock().state.find_shard(commit.shard_id) {
            if shard.manifest_name.as_ref() == Some(&commit.manifest_name) {
                return Ok(());
            }
            if shard.manifest_name == commit.previous_manifest_name && *self.checks_flushes.lock() {
                let expected = tail.sum_checksums(shard.watermark, commit.watermark);
                assert_eq!(commit.flushed_checksum, expected, "{commit:?}");
            }
        }
        self.commit_record(ControlRecord::CommitManifest(commit))
    }
}

#[async_trait]
impl IndexLog for Store {
    async fn commit_manifest(&self, commit: ManifestCommit) -> Result<()> {
        let _gate = self.commit_gate.lock().await;
        self.apply_commit(commit).map_err(Error::invalid_argument)?;
        if self.environment.get_random_fraction() < *self.lost_response_share.lock() {
            return Err(Error::unavailable("the response was lost"));
        }
        Ok(())
    }

    async fn get_control_state(&self) -> Result<ControlState> {
        Ok(self.get_control())
    }

    async fn get_current_control_state(&self) -> Result<ControlState> {
        Ok(self.get_control())
    }

    async fn confirm_log(&self) {}

    /// The simulator tests renewals, since only a real node restarts its indexer after one.
    async fn renew_generation(&self, _: ShardId, _: Generation) -> Result<()> {
        Err(Error::unavailable("this log renews no generation"))
    }

    async fn report_rebuild(&self) {}

    fn get_floor_txid(&self) -> Txid {
        self.log.lock().state.committed.control.get_floor().last_txid
    }

    fn get_format_version(&self) -> FormatVersion {
        *self.format_version.lock()
    }

    fn get_retention(&self) -> Duration {
        self.log.lock().state.committed.control.settings.retention
    }

    fn get_store_time(&self) -> Timestamp {
        self.environment.get_wall_time().into()
    }
}
