//! The loss of a store, and the restore of a copy of its bucket.
//!
//! Each restore starts another *history*: a [`Simulation`] with its own bucket, processes and clients. Its
//! answers are compared with its own log, and its clients also name the txids that it has lost.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use logkv_storage::MemoryBucket;

use crate::checks::CommittedLog;
use crate::cluster::{Cluster, DiskState};
use crate::faults::{Direction, Peers};
use crate::workload::{Lineage, Workload};
use crate::world::BucketCopy;
use crate::{Random, Simulation};

/// The stores of earlier formats, for [`crate::Settings::fixture_name`].
pub const FIXTURE_NAMES: [&str; 4] = ["format-1", "format-2", "format-3", "format-3-gaps"];
/// Longer than any run.
const PERMANENT_DURATION: Duration = Duration::from_secs(86_400);

/// A copy of one history.
pub struct StoreCopy {
    bucket: BucketCopy,
    source: Lineage,
}

impl StoreCopy {
    /// Returns whether `logkv backup` has written it.
    pub(crate) fn is_backup(&self) -> bool {
        self.bucket.is_backup()
    }
}

/// How a copy is restored.
#[derive(Clone, Copy, Debug)]
pub struct RestoreOptions {
    /// From the loss to the start of the restored servers.
    pub downtime: Duration,
    /// Whether the objects keep their modification times.
    pub preserves_times: bool,
    /// Whether the hosts reboot, which makes them new hosts to the commit clock.
    pub reboots_hosts: bool,
    /// What becomes of the caches of the lost history.
    pub disk_state: DiskState,
    /// How much later than the nodes the sequencers start, so that writes wait for them.
    pub sequencer_delay: Duration,
}

impl RestoreOptions {
    /// Draws each option independently.
    pub fn from_random(random: &Random) -> Self {
        Self {
            downtime: random.draw_duration(random.choose_item(&[0..=0, 0..=1000, 0..=10_000])),
            preserves_times: random.draw_bool(0.5),
            reboots_hosts: random.draw_bool(0.5),
            disk_state: random.choose_item(&[DiskState::Kept, DiskState::Empty]),
            sequencer_delay: random.draw_duration(random.choose_item(&[0..=0, 0..=2000])),
        }
    }
}

impl Simulation {
    /// A bucket without a segment holds no store yet, and a new store starts at txid 1.
    pub(crate) async fn wait_for_first_segment(&self) -> Result<()> {
        let check_log = || async {
            let log = CommittedLog::read(&self.cluster.store.copy_archive())?;
            log.links.first().map(drop).context("the log is empty")
        };
        self.wait_until("the store is created", check_log).await
    }

    /// Fails if a process on this copy has used the zonal buckets that its source's log names.
    pub(crate) fn require_no_zonal_request(&self) -> Result<()> {
        let count = self.cluster.store.count_zonal_requests();
        ensure!(count == 0, "processes on a copy have sent {count} requests to zonal buckets");
        Ok(())
    }

    /// Copies every object of the bucket at once.
    pub fn take_snapshot(&self) -> StoreCopy {
        tracing::info!("taking a snapshot of the bucket");
        StoreCopy {
            bucket: self.cluster.store.take_snapshot(),
            source: self.workload.lineage.clone(),
        }
    }

    /// Runs `logkv backup`.
    pub async fn take_backup(&self) -> Result<StoreCopy> {
        let destination = self.cluster.back_up_store().await?;
        tracing::info!("took a backup");
        self.workload.count_event("backups");
        self.read_copy(&destination).await
    }

    /// Returns the copy that `logkv backup` has written to `destination`.
    pub(crate) async fn read_copy(&self, destination: &MemoryBucket) -> Result<StoreCopy> {
        let bucket = self.cluster.store.read_backup(destination).await?;
        Ok(StoreCopy { bucket, source: self.workload.lineage.clone() })
    }

    /// Kills every server, and returns the history that continues `copy` at their addresses.
    pub async fn restore_copy(
        &self,
        copy: &StoreCopy,
        options: RestoreOptions,
    ) -> Result<Arc<Self>> {
        let (world, index) = (&self.cluster.world, self.workload.lineage.index + 1);
        let last_txid = CommittedLog::read(&copy.bucket.archive)?.get_last_txid();
        tracing::info!(index, copy.source.index, last_txid, ?options, "restoring a copy");
        self.cluster.stop_servers();
        // Each record belongs to one history, so the old clients' retries must not reach the new servers.
        self.block_links(
            self.cluster.client_host,
            Peers::Servers,
            Direction::Both,
            PERMANENT_DURATION,
        );
        self.workload.cancel_requests_and_watches();
        world.sleep(options.downtime).await;
        if options.reboots_hosts {
            self.cluster.servers.iter().for_each(|server| world.replace_boot_id(server.host));
        }
        let store = self.cluster.store.restore_copy(&copy.bucket, options.preserves_times).await?;
        let cluster = self.cluster.start_replacement(store, options.disk_state);
        for sequencer in cluster.get_sequencers() {
            world.pause_process(sequencer.get_process(), options.sequencer_delay);
        }
        let lineage = copy.source.create_descendant(index, last_txid, world.get_time_us());
        self.start_successor(cluster, lineage)
    }

    /// Starts the clients of the history that `cluster` serves after this one.
    pub(crate) fn start_successor(
        &self,
        cluster: Arc<Cluster>,
        lineage: Lineage,
    ) -> Result<Arc<Self>> {
        let index = lineage.index;
        let (random, tenants) = (self.random.create_child(), self.workload.tenants.clone());
        let workload = Workload::start(cluster.clone(), random.create_child(), tenants, lineage)?;
        workload.count_event("restores");
        let (lost_clock_time, successor) = (self.lost_clock_time.clone(), Default::default());
        let restored = Arc::new(Self { cluster, workload, random, lost_clock_time, successor });
        assert!(
            self.successor.set(restored.clone()).is_ok(),
            "history {index} was already started"
        );
        Ok(restored)
    }
}
