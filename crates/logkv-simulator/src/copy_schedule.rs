//! Two followers that copy the store during the random schedule of faults, with faults of their own and in both
//! buckets. The store is then lost, and a cluster starts on the copy.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, bail, ensure};
use futures::future::try_join_all;
use logkv_copy::{CopyMode, CopyOptions};
use logkv_index::verify_store;
use logkv_log::copy::{CopyRecord, CopyStatus};
use logkv_log::format::Position;
use logkv_protocol::Timestamp;
use logkv_storage::BucketClient;
use logkv_storage::envelope::Stored;

use crate::checks::CommittedLog;
use crate::fast_log_schedule::{has_fast_log, run_both_schedules};
use crate::restores::RestoreOptions;
use crate::schedule::{Kind, draw_bucket_fault, draw_fault_duration, run_schedule};
use crate::world::{Method, ObjectStore, ProcessId, RequestFilter};
use crate::{Random, Simulation, Summary, run_script};

const FOLLOWER_COUNT: usize = 2;
const FAULT_DURATION: Duration = Duration::from_secs(40);

struct Scenario {
    simulation: Arc<Simulation>,
    destination: ObjectStore,
    options: CopyOptions,
    random: Random,
    /// No follower gets a further fault while it is held.
    fault_lock: tokio::sync::Mutex<()>,
}

/// Runs the followers and the faults that `seed` determines.
pub fn run_copy_seed(seed: u64) -> Result<Summary> {
    run_script(seed, |settings| settings.has_fast_log = has_fast_log(seed), run_scenario)
}

async fn run_scenario(simulation: Arc<Simulation>) -> Result<()> {
    let (cluster, random) = (simulation.cluster.clone(), simulation.random.create_child());
    let latency_ms = random.choose_item(&[0..=2, 2..=25, 30..=130]);
    let destination = ObjectStore::new(cluster.switch.clone(), random.create_child(), latency_ms);
    let deletion_delay = Duration::from_secs(random.choose_item(&[0, 0, 5, 86_400]));
    let options = CopyOptions { mode: CopyMode::Follow, deletion_delay, ..<_>::default() };
    let fault_lock = Default::default();
    let scenario =
        Scenario { simulation: simulation.clone(), destination, options, random, fault_lock };
    let (world, random) = (&cluster.world, &scenario.random);
    let source_faults =
        world.spawn_task(run_both_schedules(simulation.clone(), &[Kind::SharedWallClock]));
    simulation.wait_for_first_segment().await?;
    world.sleep(random.draw_duration(0..=15_000)).await;
    let run_and_promote = async {
        let end_time = world.get_time() + FAULT_DURATION;
        while world.get_time() < end_time {
            world.sleep(random.draw_duration(0..=6000)).await;
            scenario.inject_bucket_fault();
            scenario.verify_copy().await?;
        }
        // A follower that is interrupted every few seconds need not complete a base.
        let fault_guard = scenario.fault_lock.lock().await;
        let has_base = simulation.wait_until("the copy has a base", || async {
            scenario.read_record().await?.base.context("it has none")
        });
        has_base.await?;
        drop(fault_guard);
        while !scenario.open_copy().await? {}
        // Paused followers and delayed requests still change the bucket.
        world.sleep(random.draw_duration(random.choose_item(&[0..=0, 0..=20_000]))).await;
        scenario.verify_copy().await
    };
    tokio::select! {
        biased;
        Err(error) = try_join_all((0..FOLLOWER_COUNT).map(|_| scenario.supervise_follower())) => Err(error),
        outcome = run_and_promote => outcome,
    }?;
    scenario.compare_with_source()?;
    let copy = simulation.read_copy(&scenario.destination.clone_objects()).await?;
    scenario.destination.clear_objects();
    let restored = simulation.restore_copy(&copy, RestoreOptions::from_random(random)).await?;
    futures::join!(source_faults, run_schedule(restored.clone(), &[Kind::SharedWallClock]));
    restored.require_no_zonal_request()
}

impl Scenario {
    /// Returns a client without latency or faults.
    fn create_client(&self, objects: Arc<dyn logkv_storage::Bucket>) -> BucketClient {
        let switch = &self.simulation.cluster.switch;
        BucketClient::new(switch.create_environment(ProcessId::CONTROLLER), objects)
    }

    async fn read_record(&self) -> Result<CopyRecord> {
        let bucket = self.create_client(self.destination.get_objects());
        Ok(CopyRecord::read_newest(&bucket).await?.unwrap_or_default())
    }

    /// Fences the followers' records, as a forced promotion does. Returns whether it has succeeded.
    async fn open_copy(&self) -> Result<bool> {
        let record = self.read_record().await?;
        let record = CopyRecord { index: record.index + 1, status: CopyStatus::Opened, ..record };
        Ok(record.append(&self.create_client(self.destination.get_objects())).await?.is_some())
    }

    fn inject_bucket_fault(&self) {
        let mut fault = draw_bucket_fault(&self.random);
        if self.random.draw_bool(0.3) {
            fault.filter = self.draw_protocol_step();
        }
        let duration = draw_fault_duration(&self.random);
        tracing::info!(?fault, ?duration, "injecting a fault into the destination");
        self.destination.add_fault(fault, duration);
    }

    fn draw_protocol_step(&self) -> RequestFilter {
        let (method, name_part) = self.random.choose_item(&[
            (Method::Create, "copy/records/"),
            (Method::List, "copy/records/"),
            (Method::Create, "copy/bases/"),
            (Method::Create, "epochs/"),
            (Method::Create, "log/"),
            (Method::Create, "index/"),
            (Method::List, "index/"),
            (Method::Delete, ""),
        ]);
        RequestFilter::new(method, name_part)
    }

    /// Pauses, kills and restarts one follower, until it ends by itself.
    async fn supervise_follower(&self) -> Result<()> {
        let (cluster, random) = (&self.simulation.cluster, &self.random);
        let (world, host) = (&cluster.world, cluster.world.create_host());
        loop {
            let process = world.create_process(host, "follower");
            let destination = self.destination.create_bucket(process);
            let mut task = cluster.start_copy(process, destination, self.options.clone());
            let inject_faults = async {
                while {
                    world.sleep(random.draw_duration(0..=10_000)).await;
                    let step = self.destination.wait_for_request(self.draw_protocol_step());
                    world.run_with_timeout(Duration::from_secs(4), step).await;
                    drop(self.fault_lock.lock().await);
                    random.draw_bool(0.75)
                } {
                    let (mut fault, duration) =
                        (draw_bucket_fault(random), draw_fault_duration(random));
                    fault.filter.host = Some(host);
                    match random.draw_bool(0.5) {
                        true => world.pause_process(process, duration),
                        false => cluster.store.add_fault(fault, duration),
                    }
                }
            };
            let event = tokio::select! {
                biased;
                outcome = &mut task => match outcome.map_err(|error| error.to_string()) {
                    Ok(_) => "promoted followers",
                    Err(message) if message.contains("was promoted") => {
                        ensure!(self.read_record().await?.status == CopyStatus::Opened, message);
                        "promoted followers"
                    }
                    Err(message) if message.contains("the source has expired") => "overtaken followers",
                    Err(message) => bail!("a follower has failed: {message}"),
                },
                () = inject_faults => "killed followers",
            };
            world.kill_process(process);
            self.simulation.workload.count_event(event);
            if event != "killed followers" {
                return Ok(());
            }
            world.sleep(random.draw_duration(0..=2000)).await;
        }
    }

    /// Requires that the objects of this instant are an intact store, with the newest base and with the oldest.
    async fn verify_copy(&self) -> Result<()> {
        let bucket = self.create_client(Arc::new(self.destination.clone_objects()));
        let Some(newest) = CopyRecord::read_newest(&bucket).await? else { return Ok(()) };
        let oldest: CopyRecord =
            bucket.get_stored(&CopyRecord::get_object_name(newest.oldest_index)).await?;
        for (base, index) in
            [&newest.base, &oldest.base].into_iter().flatten().zip(newest.index + 1..)
        {
            CopyRecord { index, base: Some(base.clone()), ..newest.clone() }
                .append(&bucket)
                .await?;
            let directory_name = format!("copy-{}", self.random.draw_integer(0..=u64::MAX));
            let context =
                self.simulation.cluster.create_index_context(bucket.clone(), &directory_name);
            let problems = verify_store(&context, &|_, _, _| {}).await?.problems;
            ensure!(problems.is_empty(), "the copy is damaged with {base:?}: {problems:?}");
            self.simulation.workload.count_event("verified copies");
        }
        Ok(())
    }

    /// Requires that every copied segment is committed, and that no record has overstated the copy.
    fn compare_with_source(&self) -> Result<()> {
        let source = self.simulation.cluster.store.copy_archive();
        // The time by which the log was durable up to each end.
        let (mut commit_times, mut time) = (BTreeMap::new(), SystemTime::UNIX_EPOCH);
        for link in CommittedLog::read(&source)?.links {
            let name = link.end.get_previous().unwrap_or_default().get_object_name();
            let times = [source[&name].standard_time, source[&name].quorum_time];
            time = time.max(times.into_iter().flatten().min().context("a segment is not durable")?);
            commit_times.insert(link.end, Timestamp::from(time));
        }
        for (name, object) in self.destination.copy_archive() {
            if let Some(position) = Position::parse_object_name(&name) {
                // A follower copies a segment of a fast epoch only once that is packed.
                let is_committed = commit_times.contains_key(&position.get_next())
                    && source[&name].standard_time.is_some();
                ensure!(
                    is_committed && source[&name].bytes == object.bytes,
                    "the copy has the uncommitted {name}"
                );
            } else if CopyRecord::is_object_name(&name) {
                let record = CopyRecord::decode(&name, &object.bytes)?;
                let next = commit_times.range(record.head.end.get_next()..).next();
                ensure!(
                    next.is_none_or(|(_, time)| *time >= record.complete_time),
                    "{record:?} lacks the segment that ends at {next:?}"
                );
            } else if name.ends_with(".manifest") && !source.contains_key(&name) {
                self.simulation.workload.count_event("manifests built in a copy");
            }
            if object.was_deleted && !name.starts_with("copy/") {
                self.simulation.workload.count_event("objects deleted from a copy");
            }
        }
        Ok(())
    }
}
