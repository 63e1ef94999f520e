//! A log client, with the calls that tests repeat.

use std::sync::Arc;

use futures::future::join_all;
use logkv_feed::{
    KeyRead, KeyRule, KeyState, LogClient, Precondition, ReadSet, WriteBatch, WriteOutcome,
    WriteSink,
};
use logkv_log::ClusterSecrets;
use logkv_log::format::StoreDescriptor;
use logkv_log::record::TENANT_DELETION_KEY;
use logkv_protocol::v1::Mutation;
use logkv_protocol::{ErrorCode, RequestId, Tenant, Timestamp, Txid};
use logkv_runtime::testing::TestHost;
use logkv_storage::BucketClient;
use logkv_storage::testing::TestBucket;
use tokio::sync::mpsc;

use super::sleep_ms;

/// A put of one key.
#[derive(Clone)]
pub struct Write {
    pub tenant: String,
    pub key: String,
    pub value: Vec<u8>,
    pub writer: String,
    pub request_id: RequestId,
    pub read_set: Option<ReadSet>,
}

impl Write {
    /// Requires that the key still has the version `txid`, which it had at `snapshot_txid`.
    pub fn with_condition(self, txid: Txid, snapshot_txid: Txid) -> Self {
        self.with_read(KeyState { txid, number: None }, KeyRule::Condition(txid), snapshot_txid)
    }

    /// Adds `delta` to the key, which was absent at `snapshot_txid`.
    pub fn with_add(self, delta: i64, snapshot_txid: Txid) -> Self {
        let rule = KeyRule::Add { delta, min: i64::MIN, max: i64::MAX };
        self.with_read(KeyState::new(Txid::ZERO, None), rule, snapshot_txid)
    }

    fn with_read(self, state: KeyState, rule: KeyRule, snapshot_txid: Txid) -> Self {
        let reads = vec![KeyRead { key: self.key.clone(), state, rule }];
        Self { read_set: Some(ReadSet { snapshot_txid, reads, ..ReadSet::default() }), ..self }
    }
}

struct OutcomeSender(mpsc::UnboundedSender<WriteOutcome>);

impl WriteSink for OutcomeSender {
    fn complete_writes(&self, outcomes: &mut dyn Iterator<Item = (u64, WriteOutcome)>) {
        outcomes.for_each(|(_, outcome)| drop(self.0.send(outcome)));
    }
}

#[track_caller]
pub fn get_txid(outcome: WriteOutcome) -> Txid {
    let WriteOutcome::Committed(commit) = outcome else { panic!("{outcome:?} is not a commit") };
    commit.txid
}

pub fn get_error_code(outcome: &WriteOutcome) -> Option<ErrorCode> {
    if let WriteOutcome::Failed(error) = outcome { Some(error.get_code()) } else { None }
}

#[derive(Clone)]
pub struct Node {
    pub host: TestHost,
    pub bucket: Arc<TestBucket>,
    pub bucket_client: BucketClient,
    pub client: Arc<LogClient>,
}

impl Node {
    pub(super) fn start(
        name: &str,
        host: TestHost,
        bucket: Arc<TestBucket>,
        client: BucketClient,
        descriptor: &StoreDescriptor,
    ) -> Self {
        let log_client = Arc::new(LogClient::start(
            client.clone(),
            descriptor,
            &ClusterSecrets::from_seed(1),
            name.into(),
        ));
        log_client.report_status(<_>::default());
        Self { host, bucket, bucket_client: client, client: log_client }
    }

    pub fn get_time(&self) -> Timestamp {
        self.host.get_environment().get_wall_time().into()
    }

    /// Returns whether the status has a problem that contains `text`.
    pub async fn has_problem(&self, text: &str) -> bool {
        self.client
            .get_status()
            .await
            .unwrap()
            .problems
            .iter()
            .any(|problem| problem.contains(text))
    }

    pub fn create_write(&self, tenant: &str, key: &str) -> Write {
        let random_bits = self.host.get_environment().get_random_u128();
        let request_id = RequestId::new(self.get_time(), random_bits);
        Write {
            tenant: tenant.into(),
            key: key.into(),
            value: b"value".into(),
            writer: "test".into(),
            request_id,
            read_set: (key == TENANT_DELETION_KEY).then(|| ReadSet {
                // That of a store without a change.
                precondition: Some(Precondition::Version(Timestamp(0))),
                ..ReadSet::default()
            }),
        }
    }

    /// Sends `write` at once, and returns a future of its outcome.
    pub fn submit_write(&self, write: &Write) -> impl Future<Output = WriteOutcome> + use<> {
        let identity = (write.request_id, xxhash_rust::xxh3::xxh3_64(write.key.as_bytes()));
        let value = (write.key != TENANT_DELETION_KEY).then(|| write.value.clone().into());
        let mutations = [Mutation::put_or_delete(write.key.clone(), value)];
        let tenant = Tenant::from_stored_name(&write.tenant);
        let mut batch = WriteBatch::default();
        batch.add_write(0, tenant, identity, &write.writer, &mutations, write.read_set.clone());
        let (sender, mut outcomes) = mpsc::unbounded_channel();
        self.client.submit_writes(batch, Arc::new(OutcomeSender(sender)));
        async move { outcomes.recv().await.unwrap() }
    }

    pub async fn put_key(&self, key: &str) -> Txid {
        get_txid(self.submit_write(&self.create_write("acme", key)).await)
    }

    /// Starts a write every 10 ms, over many tenants, and returns each one's txid and key.
    pub async fn put_keys(&self, prefix: &str, key_count: usize) -> Vec<(Txid, String)> {
        join_all((0..key_count).map(async |index| {
            sleep_ms(10 * index as u64).await;
            let write = self.create_write(&format!("t{}", index % 50), &format!("{prefix}{index}"));
            (get_txid(self.submit_write(&write).await), write.key)
        }))
        .await
    }
}
