//! Reaches the sequencer, or runs one for as long as the command if the store has none.

use std::io::ErrorKind;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use logkv_feed::LogClient;
use logkv_log::ClusterSecrets;
use logkv_log::audit::RetainedLog;
use logkv_log::format::{CHECKPOINT_PREFIX, Epoch, EpochClaim, StoreDescriptor, is_log_object};
use logkv_log::wire::is_own_sequencer;
use logkv_runtime::{Task, TcpNetwork};
use logkv_sequencer::{SequencerConfig, run_sequencer};
use logkv_storage::{BucketClient, BucketError};

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// Long enough for a standby to replace a sequencer that has just exited.
const TAKEOVER_TIMEOUT: Duration = Duration::from_secs(3);
/// Covers the 10 s after which the command's sequencer replaces the challenge of an interrupted run.
const START_TIMEOUT: Duration = Duration::from_secs(30);
const CHECKPOINT_TIMEOUT: Duration = Duration::from_secs(15);

pub struct SequencerLink {
    pub log: LogClient,
    bucket: BucketClient,
    /// The sequencer in this process.
    _own_sequencer: Option<Task<Result<(), BucketError>>>,
}

impl SequencerLink {
    pub async fn open(
        bucket: &BucketClient,
        store: &StoreDescriptor,
        secrets: &ClusterSecrets,
    ) -> Result<Self> {
        // A log client lowers its bucket's request rate to a node's share, so it gets a limit of its own.
        let log_bucket = bucket.clone().with_connection_limit(usize::MAX);
        let (environment, log) =
            (bucket.get_environment(), LogClient::start(log_bucket, store, secrets, String::new()));
        let link = Self { log, bucket: bucket.clone(), _own_sequencer: None };
        if environment.timeout(TAKEOVER_TIMEOUT, link.wait_until_connected()).await.is_ok() {
            return Ok(link);
        }
        link.log.check_fence()?;
        if link.log.has_met_other_release() {
            bail!(
                "the sequencer that the store names runs another release of logkv; run that release's \
                 command, or first start a sequencer and a node of this release"
            );
        }
        // A process that is merely out of this host's reach must not be deposed.
        // The claim of `logkv promote` has no address.
        if let Some(EpochClaim { address, successor, .. }) =
            EpochClaim::find_newest(bucket, Epoch(0)).await?
            && (!address.is_empty() || successor.is_some())
        {
            match environment
                .timeout(TAKEOVER_TIMEOUT, environment.get_network().connect(&address))
                .await
            {
                Ok(Err(error)) if error.kind() == ErrorKind::ConnectionRefused => {}
                // It is still recovering the log. Each call has its own timeout.
                Ok(Ok(_)) if is_own_sequencer(bucket, store, secrets, &address).await => {
                    return Ok(link);
                }
                // If the holder is alive after all, it answers the new sequencer's challenge and keeps its epoch.
                Ok(Ok(_)) => {}
                _ => bail!(
                    "cannot reach the sequencer at {address}; run the command where it is reachable, \
                     or start `logkv sequencer` if the store has none"
                ),
            }
        }
        let link = Self::start_own_sequencer(bucket, store, secrets).await?;
        // After the timeout, the first call fails with the cause.
        environment.timeout(START_TIMEOUT, link.wait_until_connected()).await.ok();
        Ok(link)
    }

    /// It has no TLS, because it listens on loopback, which the host's certificate need not name.
    async fn start_own_sequencer(
        bucket: &BucketClient,
        store: &StoreDescriptor,
        secrets: &ClusterSecrets,
    ) -> Result<Self> {
        let environment = bucket.get_environment().with_network(Arc::new(TcpNetwork));
        let bucket = BucketClient::new(environment.clone(), bucket.get_bucket().clone());
        let listener = environment.get_network().listen("127.0.0.1:0").await?;
        let config = SequencerConfig::new(listener.get_address());
        let sequencer =
            run_sequencer(bucket.clone(), listener, config, secrets.clone(), Default::default());
        let _own_sequencer = Some(environment.spawn_task(sequencer));
        Ok(Self {
            log: LogClient::start(bucket.clone(), store, secrets, String::new()),
            bucket,
            _own_sequencer,
        })
    }

    async fn wait_until_connected(&self) {
        while !self.log.is_connected() {
            self.bucket.get_environment().sleep(POLL_INTERVAL).await;
        }
    }

    /// Waits until the sequencer has written a checkpoint, which it does after any commit.
    pub async fn wait_for_checkpoint(&self) -> Result<()> {
        let environment = self.bucket.get_environment();
        let wait = async {
            while self.bucket.find_first(CHECKPOINT_PREFIX, "", is_log_object).await?.is_none() {
                environment.sleep(POLL_INTERVAL).await;
            }
            Ok(())
        };
        environment
            .timeout(CHECKPOINT_TIMEOUT, wait)
            .await
            .context("the sequencer has not written a checkpoint")?
    }

    /// Waits until the checkpoint of the last deletion of segments is intact. A new sequencer replaces a damaged one.
    pub async fn wait_for_deletion_checkpoint(&self) -> Result<()> {
        let environment = self.bucket.get_environment();
        let log = RetainedLog::open(self.bucket.clone()).await?;
        let state = log.read_state().await?;
        let deadline = environment.get_instant() + CHECKPOINT_TIMEOUT;
        loop {
            match log.verify_deletion_checkpoints(&state).await {
                Err(BucketError::Corrupt { .. }) if environment.get_instant() < deadline => {}
                Err(error @ BucketError::Corrupt { .. }) => bail!(
                    "the index is rebuilt, but {error}; hand off or restart the active sequencer, \
                     whose successor replaces that checkpoint"
                ),
                outcome => return Ok(outcome?),
            }
            environment.sleep(POLL_INTERVAL).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use logkv_runtime::testing::TestNetwork;
    use logkv_storage::{MemoryBucket, Priority};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn link_keeps_the_request_rate_of_the_command() {
        let environment = TestNetwork::new(1).create_host("host").get_environment();
        let objects = Arc::new(MemoryBucket::new(environment.clone()));
        let [bucket, sequencer_bucket] =
            [(); 2].map(|()| BucketClient::new(environment.clone(), objects.clone()));
        let store = StoreDescriptor::read_or_create(&bucket).await.unwrap();
        let listener = environment.get_network().listen("host").await.unwrap();
        let config = SequencerConfig::new("host".into());
        let _sequencer = environment.spawn_task(run_sequencer(
            sequencer_bucket,
            listener,
            config,
            ClusterSecrets::from_seed(1),
            Default::default(),
        ));
        environment.sleep(Duration::from_secs(5)).await;
        bucket.set_request_budget(1500.0);
        let _link =
            SequencerLink::open(&bucket, &store, &ClusterSecrets::from_seed(1)).await.unwrap();
        let (reader, start) = (bucket.with_priority(Priority::CatchUp), environment.get_instant());
        join_all((0..15_000).map(|_| reader.head(StoreDescriptor::OBJECT_NAME))).await;
        let duration = environment.get_instant() - start;
        assert!((9..=12).contains(&duration.as_secs()), "{duration:?}");
    }
}
