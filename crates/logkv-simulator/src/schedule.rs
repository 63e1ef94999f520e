//! A random schedule of overlapping faults.
//!
//! Each seed enables only some kinds of fault, so that a rare combination is not masked by the
//! others. A share of the faults wait for a protocol step, such as a claim or a manifest upload, and
//! hit the process that takes it.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use logkv_client::v1::SetRetentionRequest;

use crate::cluster::{DiskState, Server};
use crate::faults::{Direction, Fault, Peers, WallClocks};
use crate::world::{BucketFault, Effect, HostId, Method, RequestFilter};
use crate::{Random, Simulation};

pub(crate) const SCHEDULE_DURATION: Duration = Duration::from_secs(25);
pub(crate) const TRIGGER_TIMEOUT: Duration = Duration::from_secs(4);
const HOUR_MS: i64 = 3_600_000;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Kind {
    Crash,
    Pause,
    MonotonicClock,
    WallClock,
    SharedWallClock,
    Partition,
    ServerBucket,
    WholeBucket,
    SplitCluster,
    IsolateSequencerWithNode,
    SuspendSequencerAndPauseNode,
    RestartEverything,
    OperatorCommand,
}

/// A kind is listed as often as its weight.
const KINDS: [Kind; 19] = {
    use Kind::*;
    [
        Crash,
        Crash,
        Pause,
        Pause,
        MonotonicClock,
        WallClock,
        SharedWallClock,
        Partition,
        Partition,
        ServerBucket,
        ServerBucket,
        WholeBucket,
        WholeBucket,
        SplitCluster,
        IsolateSequencerWithNode,
        IsolateSequencerWithNode,
        SuspendSequencerAndPauseNode,
        RestartEverything,
        OperatorCommand,
    ]
};

/// Injects faults for a while or until the cluster is lost, and returns when all of them have ended.
/// A step of one host's wall clock replaces each of `excluded_kinds`.
pub(crate) async fn run_schedule(simulation: Arc<Simulation>, excluded_kinds: &[Kind]) {
    let (world, random) = (&simulation.cluster.world, simulation.random.create_child());
    let enabled_share = random.choose_item(&[0.2, 0.5, 1.0]);
    let mut kinds = vec![random.choose_item(&KINDS)];
    kinds.extend(KINDS.into_iter().filter(|_| random.draw_bool(enabled_share)));
    for kind in kinds.iter_mut().filter(|kind| excluded_kinds.contains(kind)) {
        *kind = Kind::WallClock;
    }
    let max_gap_ms = random.choose_item(&[1500, 4000, 8000]);
    let (end_time, mut faults) = (world.get_time() + SCHEDULE_DURATION, Vec::new());
    while world.get_time() < end_time && !simulation.cluster.loss.is_cancelled() {
        let (simulation, kind) = (simulation.clone(), random.choose_item(&kinds));
        let fault_random = random.create_child();
        world.sleep(random.draw_duration(0..=max_gap_ms)).await;
        faults.push(
            world.spawn_task(async move { inject_kind(&simulation, kind, &fault_random).await }),
        );
    }
    join_all(faults).await;
}

async fn inject_kind(simulation: &Simulation, kind: Kind, random: &Random) {
    let (cluster, duration) = (&simulation.cluster, draw_fault_duration(random));
    let disk_state = random.choose_item(&[
        DiskState::Kept,
        DiskState::Empty,
        DiskState::Stale,
        DiskState::Corrupt,
    ]);
    let fault = match kind {
        Kind::Crash => random.choose_item(&[
            Fault::Kill(disk_state),
            Fault::PowerLoss(disk_state),
            Fault::Shutdown,
        ]),
        Kind::Pause => Fault::Pause,
        Kind::MonotonicClock => {
            random.choose_item(&[Fault::Suspend, Fault::Suspend, Fault::SlowClock(200_000)])
        }
        Kind::WallClock => Fault::WallClockJump(draw_clock_offset_ms(random)),
        Kind::SharedWallClock => {
            let clocks = random.choose_item(&[WallClocks::Bucket, WallClocks::All]);
            simulation.set_clock_offsets(clocks, draw_clock_offset_ms(random));
            cluster.world.sleep(duration).await;
            return simulation.set_clock_offsets(clocks, 0);
        }
        Kind::Partition => draw_partition(simulation, random),
        Kind::ServerBucket => Fault::Bucket(draw_bucket_fault(random)),
        Kind::WholeBucket => {
            let fault = draw_bucket_fault(random);
            tracing::info!(?fault, ?duration, "injecting a bucket fault");
            cluster.store.add_fault(fault, duration * 2);
            return cluster.world.sleep(duration * 2).await;
        }
        Kind::SplitCluster => return split_cluster(simulation, random, duration).await,
        Kind::IsolateSequencerWithNode => return isolate_sequencer(simulation, random).await,
        Kind::SuspendSequencerAndPauseNode => {
            let (sequencer, node) =
                (find_sequencer(simulation).await, random.choose_item(cluster.get_nodes()));
            let suspension = simulation.inject_fault(&sequencer, Fault::Suspend, duration);
            futures::join!(suspension, simulation.inject_fault(&node, Fault::Pause, duration));
            return;
        }
        Kind::RestartEverything => {
            return simulation.restart_servers(disk_state, duration / 4).await;
        }
        Kind::OperatorCommand => return run_operator_command(simulation, random).await,
    };
    let target = choose_target(simulation, random).await;
    if !target.zone.is_empty() && random.draw_bool(0.25) {
        simulation.inject_zone_fault(&target.zone, fault, duration).await;
    } else {
        simulation.inject_fault(&target, fault, duration).await;
    }
}

/// Most durations are near the timeouts of the protocol, and some exceed a short retention.
pub(crate) fn draw_fault_duration(random: &Random) -> Duration {
    let ranges_ms = [0..=400, 400..=1500, 400..=1500, 1000..=3000, 2000..=7000, 7000..=20_000];
    random.draw_duration(random.choose_item(&ranges_ms))
}

fn draw_clock_offset_ms(random: &Random) -> i64 {
    random.choose_item(&[1500, 8000, HOUR_MS, 100 * 24 * HOUR_MS]) * random.choose_item(&[-1, 1])
}

pub(crate) async fn find_sequencer(simulation: &Simulation) -> Arc<Server> {
    let claim = simulation.cluster.find_newest_claim().await;
    claim.map_or_else(|| simulation.cluster.servers[0].clone(), |(_, server)| server)
}

async fn choose_target(simulation: &Simulation, random: &Random) -> Arc<Server> {
    let cluster = &simulation.cluster;
    match random.draw_index(3) {
        0 => return find_sequencer(simulation).await,
        1 => {
            let sender = cluster.store.wait_for_request(draw_protocol_step(random));
            let sender = cluster.world.run_with_timeout(TRIGGER_TIMEOUT, sender).await;
            cluster.world.sleep(random.draw_duration(random.choose_item(&[0..=0, 0..=300]))).await;
            if let Some(server) = sender.and_then(|process| cluster.find_server(process)) {
                return server;
            }
        }
        _ => {}
    }
    random.choose_item(&cluster.servers)
}

fn draw_protocol_step(random: &Random) -> RequestFilter {
    let (method, name_part) = random.choose_item(&[
        (Method::Create, "epochs/"),
        (Method::Create, "epochs/"),
        (Method::Create, "log/"),
        (Method::Create, "log/"),
        (Method::List, "log/"),
        (Method::Create, "checkpoints/"),
        (Method::List, "checkpoints/"),
        (Method::Create, ".manifest"),
        (Method::Create, "snapshots/"),
        (Method::Get, "index/"),
        (Method::List, "index/"),
        (Method::Delete, ""),
    ]);
    RequestFilter::new(method, name_part)
}

fn draw_partition(simulation: &Simulation, random: &Random) -> Fault {
    let cluster = &simulation.cluster;
    let peers = match random.draw_index(6) {
        0 => Peers::Bucket,
        1 => Peers::Servers,
        2 => Peers::All,
        3 => Peers::Hosts(vec![random.choose_item(&cluster.servers).host]),
        4 => Peers::Hosts(vec![cluster.client_host]),
        _ => return Fault::ResetConnections,
    };
    let directions = [Direction::Incoming, Direction::Outgoing, Direction::Both, Direction::Both];
    Fault::Partition(peers, random.choose_item(&directions))
}

pub(crate) fn draw_bucket_fault(random: &Random) -> BucketFault {
    let delay = draw_fault_duration(random);
    BucketFault {
        filter: random.choose_item(&[RequestFilter::default(), draw_protocol_step(random)]),
        probability: random.choose_item(&[0.05, 0.3, 0.7, 1.0]),
        effect: random.choose_item(&[
            Effect::Fail,
            Effect::Conflict,
            Effect::LoseResponse,
            Effect::DelayRequest(delay),
            Effect::DelayResponse(delay),
            Effect::ApplyAfterError(delay),
        ]),
    }
}

/// Separates the active sequencer and some servers from the others, and possibly from the bucket.
async fn split_cluster(simulation: &Simulation, random: &Random, duration: Duration) {
    let sequencer_host = find_sequencer(simulation).await.host;
    let hosts = simulation.cluster.servers.iter().map(|server| server.host).chain([HostId::BUCKET]);
    let (near, far): (Vec<_>, Vec<_>) =
        hosts.partition(|host| *host == sequencer_host || random.draw_bool(0.4));
    tracing::info!(?near, ?far, ?duration, "splitting the cluster");
    for host in near.into_iter().filter(|host| *host != HostId::BUCKET) {
        simulation.block_links(host, Peers::Hosts(far.clone()), Direction::Both, duration);
    }
    simulation.cluster.world.sleep(duration).await;
}

/// Leaves one node with the active sequencer while the others already wait for its successor. Only
/// the leases then keep that node's reads from being stale, possibly with a faulty clock.
async fn isolate_sequencer(simulation: &Simulation, random: &Random) {
    let (cluster, sequencer) = (&simulation.cluster, find_sequencer(simulation).await);
    let (node, duration) = (random.choose_item(cluster.get_nodes()), Duration::from_secs(3));
    let block_servers = |servers: &[Arc<Server>]| {
        let hosts = servers.iter().map(|server| server.host).filter(|host| *host != node.host);
        simulation.block_links(
            sequencer.host,
            Peers::Hosts(hosts.collect()),
            Direction::Both,
            duration,
        );
    };
    tracing::info!(sequencer.name, node.name, "isolating the sequencer with a node");
    block_servers(cluster.get_nodes());
    cluster.world.sleep(Duration::from_secs(1)).await;
    block_servers(cluster.get_sequencers());
    simulation.block_links(sequencer.host, Peers::Bucket, Direction::Both, duration);
    if let Some(server) = random.choose_item(&[None, Some(&sequencer), Some(&node)]) {
        let fault = Fault::SlowClock(random.choose_item(&[50_000, 200_000]));
        simulation.inject_fault(server, fault, random.draw_duration(500..=2000)).await;
    }
    cluster.world.sleep(duration).await;
}

/// Requests a handoff, or changes the retention, and then drains a node. Each may fail during other faults.
async fn run_operator_command(simulation: &Simulation, random: &Random) {
    let client = &simulation.workload.clients[0];
    let retention_ms = simulation.cluster.settings.sequencer.retention.as_millis() as u64;
    let outcome = if random.draw_bool(0.6) {
        client.request_handoff().await.map(drop)
    } else {
        let retention_ms = retention_ms * random.choose_item(&[1, 2]);
        client
            .set_retention(SetRetentionRequest {
                retention_ms,
                destroy_history: true,
                ..Default::default()
            })
            .await
    };
    tracing::info!(?outcome, "ran an operator command");
    let node = random.choose_item(simulation.cluster.get_nodes());
    simulation.drain_node(&node, draw_fault_duration(random)).await.ok();
}
