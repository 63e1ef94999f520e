//! A random schedule of the faults that are particular to the fast log.
//!
//! Any zonal bucket may fail or be slow for a while. Only one of them, which the seed chooses, ever loses its objects,
//! since the fast log promises nothing after the loss of two.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use futures::future::join_all;
use logkv_client::v1::{DisableFastLogRequest, EnableFastLogRequest};

use crate::cluster::DiskState;
use crate::faults::{Direction, Fault, Peers};
use crate::schedule::{
    SCHEDULE_DURATION, TRIGGER_TIMEOUT, draw_bucket_fault, draw_fault_duration, find_sequencer,
    run_schedule,
};
use crate::world::{BucketFault, Method, ObjectStore, RequestFilter, ZONAL_URLS};
use crate::{Random, Settings, Simulation, Summary, run_script};

#[derive(Clone, Copy, Debug)]
enum Kind {
    /// One bucket's requests fail, are slow, or take effect late.
    FaultyBucket,
    /// The same for the packs, or for the end records.
    FaultyPacks,
    TwoBucketsDown,
    EmptiedBucket,
    /// The emptied bucket is unreachable, and the active sequencer and every server of its zone lose their power.
    LostZone,
    /// The active sequencer reaches only two buckets and then fails, and its successor reaches only one of those.
    DisjointBuckets,
    /// A sequencer is killed, paused or cut off at a step of the fast log.
    InterruptedStep,
    Handoff,
    /// The fast log is disabled, and enabled again.
    Switch,
}

const KINDS: [Kind; 12] = {
    use Kind::*;
    [
        FaultyBucket,
        FaultyBucket,
        FaultyPacks,
        TwoBucketsDown,
        EmptiedBucket,
        LostZone,
        DisjointBuckets,
        InterruptedStep,
        InterruptedStep,
        InterruptedStep,
        Handoff,
        Switch,
    ]
};

/// Runs the fast log in three zones under the faults that `seed` determines. Every third seed adds the ordinary ones.
pub fn run_fast_log_seed(seed: u64) -> Result<Summary> {
    let configure = |settings: &mut Settings| {
        (settings.has_fast_log, settings.zone_count) = (true, ZONAL_URLS.len());
        // Segments then overlap, and a takeover finds some that are not committed.
        settings.requests_per_s *= 2;
    };
    run_script(seed, configure, move |simulation| async move {
        let ordinary_faults = async {
            if seed.is_multiple_of(3) {
                run_schedule(simulation.clone(), &[]).await
            }
        };
        futures::join!(ordinary_faults, run_zonal_schedule(simulation.clone()));
        simulation
            .wait_for_status("the log is fast again", |status| status.log_mode == "fast")
            .await
            .map(drop)
    })
}

/// Returns whether the schedule of copies, promotions or restores with `seed` has the fast log. Each such run of
/// four seeds covers every kind of promotion.
pub(crate) fn has_fast_log(seed: u64) -> bool {
    seed / 4 % 3 == 1
}

/// Runs the ordinary schedule without `excluded_kinds`, and that of the zonal buckets.
pub(crate) async fn run_both_schedules(
    simulation: Arc<Simulation>,
    excluded_kinds: &'static [crate::schedule::Kind],
) {
    futures::join!(
        run_schedule(simulation.clone(), excluded_kinds),
        run_zonal_schedule(simulation)
    );
}

impl Simulation {
    /// Runs `logkv fast-log enable` or `disable` once.
    pub async fn set_fast_log(&self, is_enabled: bool) -> Result<()> {
        let client = &self.workload.clients[0];
        let bucket_urls = ZONAL_URLS.map(String::from).into();
        match is_enabled {
            true => {
                client
                    .enable_fast_log(EnableFastLogRequest { bucket_urls, ..<_>::default() })
                    .await?
            }
            false => client.disable_fast_log(DisableFastLogRequest::default()).await?,
        }
        Ok(())
    }
}

/// If the run has the fast log, injects faults for a while or until the cluster is lost, and returns when all of
/// them have ended.
pub(crate) async fn run_zonal_schedule(simulation: Arc<Simulation>) {
    let cluster = &simulation.cluster;
    if !cluster.settings.has_fast_log {
        return;
    }
    let (world, random) = (&cluster.world, simulation.random.create_child());
    let mut kinds = vec![random.choose_item(&KINDS)];
    kinds.extend(KINDS.into_iter().filter(|_| random.draw_bool(0.5)));
    let (max_gap_ms, lost_index) =
        (random.choose_item(&[2000, 5000, 9000]), random.draw_index(ZONAL_URLS.len()));
    let (end_time, mut faults) = (world.get_time() + SCHEDULE_DURATION, Vec::new());
    while world.get_time() < end_time && !cluster.loss.is_cancelled() {
        let kind = random.choose_item(&kinds);
        let injector =
            Injector { simulation: simulation.clone(), random: random.create_child(), lost_index };
        world.sleep(random.draw_duration(0..=max_gap_ms)).await;
        faults.push(world.spawn_task(async move { injector.inject_kind(kind).await }));
    }
    join_all(faults).await;
}

struct Injector {
    simulation: Arc<Simulation>,
    random: Random,
    /// The only bucket that may lose its objects.
    lost_index: usize,
}

impl Injector {
    fn get_zone(&self, index: usize) -> &ObjectStore {
        &self.simulation.cluster.store.get_zonal_stores()[index % ZONAL_URLS.len()]
    }

    async fn inject_kind(&self, kind: Kind) {
        let Self { simulation, random, lost_index } = self;
        let (cluster, world) = (&simulation.cluster, &simulation.cluster.world);
        let (duration, index) = (draw_fault_duration(random), random.draw_index(ZONAL_URLS.len()));
        tracing::info!(?kind, index, lost_index, ?duration, "injecting a fault of the fast log");
        match kind {
            Kind::FaultyBucket => {
                let method = random.choose_item(&[
                    None,
                    None,
                    Some(Method::Create),
                    Some(Method::Head),
                    Some(Method::Get),
                ]);
                let filter = RequestFilter { method, ..RequestFilter::default() };
                self.get_zone(index)
                    .add_fault(BucketFault { filter, ..draw_bucket_fault(random) }, duration);
            }
            Kind::FaultyPacks => {
                let filter =
                    RequestFilter::new(Method::Create, random.choose_item(&["packs/", "ends/"]));
                cluster
                    .store
                    .add_fault(BucketFault { filter, ..draw_bucket_fault(random) }, duration);
            }
            Kind::TwoBucketsDown => {
                self.get_zone(index).add_outage(duration);
                world.sleep(random.draw_duration(0..=300)).await;
                self.get_zone(index + 1).add_outage(duration);
            }
            Kind::EmptiedBucket => {
                self.wait_for_step().await;
                self.get_zone(*lost_index).lose_objects();
            }
            Kind::LostZone => return self.lose_zone(duration).await,
            Kind::DisjointBuckets => {
                let lead = random.draw_duration(50..=600);
                self.get_zone(index).add_outage(lead);
                world.sleep(lead).await;
                self.get_zone(index + 1).add_outage(duration);
                return simulation
                    .inject_fault(&find_sequencer(simulation).await, self.draw_failure(), duration)
                    .await;
            }
            Kind::InterruptedStep => {
                self.wait_for_step().await;
                return simulation
                    .inject_fault(&find_sequencer(simulation).await, self.draw_failure(), duration)
                    .await;
            }
            Kind::Handoff => return drop(simulation.workload.clients[0].request_handoff().await),
            Kind::Switch => {
                simulation.set_fast_log(false).await.ok();
                world.sleep(duration / 4).await;
                return drop(
                    simulation
                        .wait_until("the fast log is enabled", || simulation.set_fast_log(true))
                        .await,
                );
            }
        }
        world.sleep(duration).await;
    }

    /// A long pause resumes after the successor has deleted the holder's zonal objects.
    fn draw_failure(&self) -> Fault {
        self.random.choose_item(&[
            Fault::Kill(DiskState::Kept),
            Fault::PowerLoss(DiskState::Kept),
            Fault::Pause,
            Fault::Pause,
            Fault::Suspend,
            Fault::Partition(Peers::Servers, Direction::Both),
        ])
    }

    /// Waits until just after a request of a random step, or for [`TRIGGER_TIMEOUT`].
    async fn wait_for_step(&self) {
        let (cluster, random) = (&self.simulation.cluster, &self.random);
        let zone = self.get_zone(random.draw_index(ZONAL_URLS.len()));
        let (store, method, name_part) = random.choose_item(&[
            (zone, Method::Create, "/0"),
            (zone, Method::Create, "/0"),
            (zone, Method::Create, "/fence"),
            (zone, Method::Delete, ""),
            (&cluster.store, Method::Create, "packs/"),
            (&cluster.store, Method::Create, "ends/"),
            (&cluster.store, Method::Create, "epochs/"),
        ]);
        let request = store.wait_for_request(RequestFilter::new(method, name_part));
        cluster.world.run_with_timeout(TRIGGER_TIMEOUT, request).await;
        cluster
            .world
            .sleep(random.draw_duration(random.choose_item(&[0..=0, 0..=20, 0..=200])))
            .await;
    }

    async fn lose_zone(&self, duration: Duration) {
        let simulation = &self.simulation;
        self.wait_for_step().await;
        let (sequencer, fault) =
            (find_sequencer(simulation).await, Fault::PowerLoss(DiskState::Empty));
        self.get_zone(self.lost_index).lose_objects();
        self.get_zone(self.lost_index).add_outage(duration);
        match sequencer.zone.is_empty() {
            true => simulation.inject_fault(&sequencer, fault, duration).await,
            false => simulation.inject_zone_fault(&sequencer.zone, fault, duration).await,
        }
    }
}
