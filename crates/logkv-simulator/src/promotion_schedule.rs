//! A planned, forced or truncating promotion at a random point of the random schedule of faults.
//!
//! Both clusters run throughout. The command is killed and paused at random requests, and repeated beside its
//! paused runs. The promoted copy starts another history, whose clients also name the lost txids.
//! Only a pause of the follower that exceeds the retention may end in a refusal instead.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::stream::FuturesUnordered;
use futures::{StreamExt, TryFutureExt};
use logkv_check::{Operation, Outcome, Record};
use logkv_copy::{CopyMode, CopyOptions, PromotionOptions, PromotionReport, promote_copy};
use logkv_log::audit::RetainedLog;
use logkv_log::copy::CopyRecord;
use logkv_log::format::{Epoch, EpochClaim};
use logkv_protocol::Txid;
use logkv_runtime::Task;
use logkv_storage::BucketClient;
use tokio_util::sync::CancellationToken;

use crate::checks::{CommittedLog, check_truncation};
use crate::cluster::{Cluster, DiskState};
use crate::fast_log_schedule::{has_fast_log, run_both_schedules};
use crate::schedule::{Kind, draw_bucket_fault, draw_fault_duration};
use crate::workload::{Workload, run_moving_client};
use crate::world::local_tasks::wrap_local_future;
use crate::world::{Method, ObjectStore, ProcessId, RequestFilter};
use crate::{Random, Settings, Simulation, Summary, run_script};

const EXCLUDED_KINDS: &[Kind] = &[Kind::SharedWallClock];
/// A run may need more requests than precede any interruption, so the last runs have none.
const MAX_INTERRUPTED_RUN_COUNT: usize = 27;
const MAX_RUN_COUNT: usize = 30;
const OUTAGE_RENEWAL_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Mode {
    Planned,
    Forced,
    Through,
}

struct Scenario {
    source: Arc<Simulation>,
    destination: ObjectStore,
    random: Random,
}

/// Runs the promotion and the faults that `seed` determines.
pub fn run_promotion_seed(seed: u64) -> Result<Summary> {
    let mode = [Mode::Planned, Mode::Forced, Mode::Planned, Mode::Through][seed as usize % 4];
    let configure = |settings: &mut Settings| settings.has_fast_log = has_fast_log(seed);
    run_script(seed, configure, move |source| run_scenario(source, mode))
}

async fn run_scenario(source: Arc<Simulation>, mode: Mode) -> Result<()> {
    let (cluster, random) = (source.cluster.clone(), source.random.create_child());
    let latency_ms = cluster.settings.bucket_latency_ms.clone();
    let destination = ObjectStore::new(cluster.switch.clone(), random.create_child(), latency_ms);
    let scenario = Scenario { source: source.clone(), destination, random };
    let (world, random) = (&cluster.world, &scenario.random);
    source.wait_until_serving().await?;
    let follower = world.create_process(world.create_host(), "follower");
    let options = CopyOptions { mode: CopyMode::Follow, ..<_>::default() };
    let _copy = cluster.start_copy(follower, scenario.destination.create_bucket(follower), options);
    let first_record = source.wait_until("the copy has a base", || scenario.read_record()).await?;
    let copy_cluster = cluster.start_other_region(scenario.destination.clone());
    let (stop, clusters) = (CancellationToken::new(), [cluster.clone(), copy_cluster.clone()]);
    let moving_client = (mode == Mode::Planned).then(|| {
        world.spawn_task(run_moving_client(source.workload.clone(), clusters, stop.clone()))
    });
    let source_faults = world.spawn_task(run_both_schedules(source.clone(), EXCLUDED_KINDS));
    world.sleep(random.draw_duration(1000..=25_000)).await;
    let pause = random.draw_bool(0.5).then(|| draw_fault_duration(random));
    if let Some(duration) = pause {
        tracing::info!(?duration, "pausing the follower");
        world.pause_process(follower, duration);
        world.sleep(random.draw_duration(0..=2000)).await;
    }
    let outage = (mode == Mode::Forced).then(|| world.spawn_task(fail_bucket(cluster.clone())));
    let options = scenario.draw_options(mode, first_record.head.last_txid)?;
    let may_have_expired = pause.is_some_and(|pause| pause > cluster.settings.sequencer.retention);
    let report = match scenario.promote_with_faults(&options).await {
        Err(error) if may_have_expired && error.to_string().contains("the source has expired") => {
            drop(outage);
            source_faults.await;
            stop.cancel();
            copy_cluster.stop_servers();
            return scenario.check_expiry_refusal().await;
        }
        outcome => outcome?,
    };
    tracing::info!(?mode, ?report, "promoted the copy");
    let promoted = scenario.start_history(copy_cluster, report.txid).await?;
    if mode == Mode::Through {
        let position = scenario.read_record().await?.head.end.epoch.get_position(0);
        let archives = [&cluster.store, &scenario.destination].map(ObjectStore::copy_archive);
        check_truncation(&archives[0], &archives[1], position)?;
        // A node that has read a discarded segment refuses every request until then.
        world.sleep(random.draw_duration(0..=5000)).await;
        for node in promoted.cluster.get_nodes() {
            promoted.cluster.start_server(node, DiskState::Kept);
        }
    } else if mode == Mode::Forced {
        promoted.wait_until_serving().await?;
        // The txids of two running stores are in no order, so no client may see those of the returning source.
        source.workload.cancel_requests_and_watches();
        source.workload.wait_for_requests_and_watches().await;
        drop(outage);
        world.sleep(random.draw_duration(1000..=8000)).await;
        let repeat = scenario.promote_with_faults(&PromotionOptions::default()).await?;
        ensure!(repeat.txid == report.txid, "{repeat:?} follows {report:?}");
    }
    let (fence_time_us, source_txid) = (world.get_time_us(), scenario.read_source_txid()?);
    ensure!(mode != Mode::Planned || source_txid == report.txid, "{source_txid} is lost");
    source.workload.count_event(match mode {
        Mode::Planned => "planned promotions",
        _ if source_txid == report.txid => "other promotions without a loss",
        Mode::Forced => "forced promotions with a loss",
        Mode::Through => "truncating promotions",
    });
    world.sleep(Duration::from_secs(3)).await;
    promoted.require_no_zonal_request()?;
    if random.draw_bool(0.3) {
        if cluster.settings.has_fast_log {
            // The copy's region has zonal buckets of its own.
            promoted.wait_until("the fast log is enabled", || promoted.set_fast_log(true)).await?;
        }
        run_both_schedules(promoted.clone(), EXCLUDED_KINDS).await;
    }
    source_faults.await;
    stop.cancel();
    if let Some(client) = moving_client {
        client.await.context("in the client with the endpoints of both clusters")?;
    }
    ensure!(scenario.read_source_txid()? == source_txid, "the fenced source has committed");
    if mode != Mode::Forced {
        check_source_reads(&source.workload, &promoted.workload, fence_time_us)?;
    }
    cluster.stop_servers();
    source.workload.cancel_requests_and_watches();
    scenario.inherit_archive().await
}

/// Fails every request to the bucket of `cluster`, until it is dropped.
async fn fail_bucket(cluster: Arc<Cluster>) {
    loop {
        cluster.store.add_outage(2 * OUTAGE_RENEWAL_INTERVAL);
        cluster.world.sleep(OUTAGE_RENEWAL_INTERVAL).await;
    }
}

/// Fails if the source has answered a latest read that began after the copy had acknowledged a write.
fn check_source_reads(source: &Workload, promoted: &Workload, fence_time_us: u64) -> Result<()> {
    let get_acknowledgement_time = |record: &Record| match record {
        Record { operation: Operation::Txn(_), outcome: Outcome::Ok, .. } => record.complete_us,
        _ => None,
    };
    let time_us = promoted.history.lock().records.iter().filter_map(get_acknowledgement_time).min();
    let is_stale = |record: &&Record| {
        matches!(&record.operation, Operation::Get(get) if get.as_of_txid.is_none())
            && record.outcome == Outcome::Ok
            && time_us.is_some_and(|time_us| record.invoke_us > time_us)
    };
    let record = source.history.lock().records.iter().find(is_stale).cloned();
    ensure!(
        record.is_none(),
        "the source was fenced by {fence_time_us} µs, but answered {record:?}"
    );
    Ok(())
}

impl Scenario {
    async fn read_record(&self) -> Result<CopyRecord> {
        let environment = self.source.cluster.switch.create_environment(ProcessId::CONTROLLER);
        let bucket = BucketClient::new(environment, self.destination.get_objects());
        let record = CopyRecord::read_newest(&bucket).await?.unwrap_or_default();
        record.require_base()?;
        Ok(record)
    }

    fn read_source_txid(&self) -> Result<u64> {
        Ok(CommittedLog::read(&self.source.cluster.store.copy_archive())?.get_last_txid())
    }

    /// Fails unless the source has deleted a segment that the copy lacks, and is still the store. The checks of
    /// liveness then apply to it.
    async fn check_expiry_refusal(&self) -> Result<()> {
        let (cluster, record) = (&self.source.cluster, self.read_record().await?);
        let environment = cluster.switch.create_environment(ProcessId::CONTROLLER);
        let bucket = BucketClient::new(environment, cluster.store.get_objects());
        let claim = EpochClaim::find_newest(&bucket, Epoch(0)).await?.unwrap_or_default();
        ensure!(!claim.is_terminal(), "a refused promotion has left {claim:?}");
        let state = RetainedLog::new(bucket, record.store_id).read_state().await?;
        let (start, end) = (state.control.get_retained_start(), record.head.end);
        ensure!(start > end, "the source retains its log from {start:?}; the copy ends at {end:?}");
        self.source.workload.count_event("promotions refused after an expiry");
        Ok(())
    }

    async fn inherit_archive(&self) -> Result<()> {
        let record = self.read_record().await?;
        self.destination.inherit_archive(&self.source.cluster.store, &record.require_base()?.name);
        Ok(())
    }

    /// Draws the txid of a truncating promotion from `oldest_txid` on.
    fn draw_options(&self, mode: Mode, oldest_txid: Txid) -> Result<PromotionOptions> {
        let (store, mut options) = (&self.source.cluster.store, PromotionOptions::default());
        options.is_forced = mode == Mode::Forced;
        if mode == Mode::Through {
            let log = CommittedLog::read(&store.copy_archive())?;
            let txids = log.tenants.values().flatten().map(|transaction| Txid(transaction.txid));
            let txids: Vec<_> =
                txids.filter(|txid| *txid > oldest_txid).chain([oldest_txid]).collect();
            options.through_txid = Some(self.random.choose_item(&txids));
        }
        Ok(options)
    }

    fn start_run(
        &self,
        process: ProcessId,
        options: PromotionOptions,
    ) -> Task<Result<PromotionReport>> {
        let cluster = &self.source.cluster;
        let source = cluster.create_bucket(process);
        let environment = source.get_environment().clone();
        let bucket =
            BucketClient::new(environment.clone(), self.destination.create_bucket(process));
        let copy = cluster.create_index_context(bucket, &format!("{process:?}"));
        environment.spawn_task(wrap_local_future(async move {
            promote_copy(Ok(source), &copy, &options, &|_, _, _| {}).err_into().await
        }))
    }

    /// Repeats the command until a run succeeds. Every paused run that succeeds too must agree with it.
    async fn promote_with_faults(&self, options: &PromotionOptions) -> Result<PromotionReport> {
        let (Cluster { world, store, .. }, random) = (&*self.source.cluster, &self.random);
        let (mut paused_runs, mut last_error) = (FuturesUnordered::new(), None);
        for run_index in 0..MAX_RUN_COUNT {
            if random.draw_bool(0.2) {
                self.destination
                    .add_fault(draw_bucket_fault(random), random.draw_duration(0..=3000));
            }
            let host = world.create_host();
            let process = world.create_process(host, "promote");
            let mut run = self.start_run(process, options.clone());
            let filter = RequestFilter { host: Some(host), ..<_>::default() };
            let wait_for_step = async {
                // The preparation takes any number of requests, and the first write to the source is the fence.
                if random.draw_bool(0.7) {
                    let fence = RequestFilter { method: Some(Method::Create), ..filter.clone() };
                    store.wait_for_request(fence).await;
                }
                for _ in 0..random.draw_integer(0..=80) {
                    tokio::select! {
                        biased;
                        _ = store.wait_for_request(filter.clone()) => {}
                        _ = self.destination.wait_for_request(filter.clone()) => {}
                    }
                }
            };
            tokio::select! {
                biased;
                outcome = &mut run => match outcome {
                    Ok(report) => {
                        while let Some(outcome) = paused_runs.next().await {
                            let outcome: Result<PromotionReport> = outcome;
                            ensure!(outcome.iter().all(|other| other.txid == report.txid), "{outcome:?} contradicts {report:?}");
                        }
                        return Ok(report);
                    }
                    Err(error) => {
                        tracing::info!(%error, "a promotion has failed");
                        last_error = Some(error);
                        world.sleep(Duration::from_secs(2)).await;
                    }
                },
                () = wait_for_step, if run_index < MAX_INTERRUPTED_RUN_COUNT => {
                    self.source.workload.count_event("interrupted promotions");
                    if random.draw_bool(0.5) {
                        world.kill_process(process);
                    } else {
                        world.pause_process(process, random.draw_duration(0..=12_000));
                        paused_runs.push(run);
                    }
                }
            }
        }
        anyhow::bail!("none of {MAX_RUN_COUNT} promotions has succeeded: {last_error:?}")
    }

    async fn start_history(
        &self,
        cluster: Arc<Cluster>,
        last_txid: u64,
    ) -> Result<Arc<Simulation>> {
        self.inherit_archive().await?;
        let time_us = cluster.world.get_time_us();
        let lineage = self.source.workload.lineage.create_descendant(1, last_txid, time_us);
        self.source.start_successor(cluster, lineage)
    }
}
