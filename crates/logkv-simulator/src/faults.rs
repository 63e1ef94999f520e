//! The faults of one server. Each has a duration, and is undone at its end.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use logkv_client::v1::DrainNodeRequest;

use crate::Simulation;
use crate::cluster::{DiskState, Server};
use crate::world::{BucketFault, HostId, RequestFilter};

/// Leases assume that at most one host's monotonic clock is faulty within this time.
const CLOCK_FAULT_SEPARATION: Duration = Duration::from_secs(2);

/// The hosts that a partition cuts a server off from.
#[derive(Clone, Debug)]
pub enum Peers {
    /// Only the bucket.
    Bucket,
    /// Every other server, but neither the bucket nor the clients.
    Servers,
    /// Every other host.
    All,
    /// These hosts.
    Hosts(Vec<HostId>),
}

/// The packets that a partition holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "as seen from the server")]
pub enum Direction {
    Incoming,
    Outgoing,
    Both,
}

/// The wall clocks that step together.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WallClocks {
    /// Those of every sequencer and node.
    Servers,
    /// The bucket's.
    Bucket,
    /// Those of the servers and the bucket, which share a time source.
    All,
}

/// What happens to a server.
#[derive(Clone, Debug)]
pub enum Fault {
    /// SIGKILL, then a restart.
    Kill(DiskState),
    /// Like a kill, but no peer learns that the connections have closed.
    PowerLoss(DiskState),
    /// SIGTERM, then a restart.
    Shutdown,
    /// SIGSTOP: the process does not run, and its clocks do.
    Pause,
    /// No process of the host runs, and its monotonic clock stands still.
    Suspend,
    /// The host's monotonic clock runs at this rate, in parts per million.
    SlowClock(u64),
    /// The host's processor, if it is limited, runs at this share of its speed.
    SlowProcessor(f64),
    /// The host's wall clock is wrong by this many milliseconds.
    WallClockJump(i64),
    /// Packets are held.
    Partition(Peers, Direction),
    /// Some of the host's connections are reset, once.
    ResetConnections,
    /// The host's bucket requests fail or are slow.
    Bucket(BucketFault),
}

impl Simulation {
    /// Applies `fault` to `server`, and returns when it has been undone after `duration`.
    pub async fn inject_fault(&self, server: &Arc<Server>, fault: Fault, duration: Duration) {
        tracing::info!(server.name, ?fault, ?duration, "injecting a fault");
        let (cluster, world, host) = (&self.cluster, &self.cluster.world, server.host);
        let process = server.get_process();
        match fault.clone() {
            Fault::Kill(_) => world.kill_process(process),
            Fault::PowerLoss(_) => {
                self.block_links(host, Peers::All, Direction::Both, duration);
                world.kill_process(process);
            }
            Fault::Shutdown => server.request_shutdown(),
            Fault::Pause => world.pause_process(process, duration),
            Fault::Suspend => return self.slow_down_clock(host, 0, duration).await,
            Fault::SlowClock(rate) => return self.slow_down_clock(host, rate, duration).await,
            Fault::SlowProcessor(share) => world.scale_processor_speed(host, share),
            Fault::WallClockJump(offset_ms) => world.set_wall_offset(host, offset_ms),
            Fault::Partition(peers, direction) => {
                self.block_links(host, peers, direction, duration)
            }
            Fault::ResetConnections => cluster.switch.reset_connections(host, 0.5),
            Fault::Bucket(fault) => {
                let filter = RequestFilter { host: Some(host), ..fault.filter };
                cluster.store.add_fault(BucketFault { filter, ..fault }, duration);
            }
        }
        world.sleep(duration).await;
        tracing::info!(server.name, ?fault, "ending a fault");
        match fault {
            Fault::Kill(disk) | Fault::PowerLoss(disk) => cluster.start_server(server, disk),
            Fault::Shutdown => cluster.start_server(server, DiskState::Kept),
            Fault::SlowProcessor(share) => world.scale_processor_speed(host, share.recip()),
            Fault::WallClockJump(_) => world.set_wall_offset(host, 0),
            _ => {}
        }
    }

    /// Like [`Self::inject_fault`], for every server in `zone` at once.
    pub async fn inject_zone_fault(&self, zone: &str, fault: Fault, duration: Duration) {
        let servers = self.cluster.servers.iter().filter(|server| server.zone == zone);
        futures::future::join_all(
            servers.map(|server| self.inject_fault(server, fault.clone(), duration)),
        )
        .await;
    }

    /// Drains `node`, which may fail during other faults, and cancels that after `duration`.
    pub async fn drain_node(&self, node: &Server, duration: Duration) -> Result<()> {
        let client = &self.workload.clients[0];
        let request = DrainNodeRequest { url: node.get_url(), ..DrainNodeRequest::default() };
        let outcome = client.drain_node(request.clone()).await;
        tracing::info!(node.name, ?outcome, ?duration, "draining a node");
        self.cluster.world.sleep(duration).await;
        self.wait_until("a drain is cancelled", || client.undrain_node(request.clone()))
            .await
            .map(drop)
    }

    /// Sets the error of several wall clocks.
    pub fn set_clock_offsets(&self, clocks: WallClocks, offset_ms: i64) {
        tracing::info!(?clocks, offset_ms, "stepping the wall clocks");
        if clocks != WallClocks::Servers {
            self.cluster.store.set_clock_offset(offset_ms);
        }
        for server in self.cluster.servers.iter().filter(|_| clocks != WallClocks::Bucket) {
            self.cluster.world.set_wall_offset(server.host, offset_ms);
        }
    }

    /// Kills every server at once, and starts them again after `duration`.
    pub async fn restart_servers(&self, disk_state: DiskState, duration: Duration) {
        let restart = |server| self.inject_fault(server, Fault::Kill(disk_state), duration);
        futures::future::join_all(self.cluster.servers.iter().map(restart)).await;
    }

    /// Holds the packets between `host` and `peers` for `duration`.
    pub fn block_links(
        &self,
        host: HostId,
        peers: Peers,
        direction: Direction,
        duration: Duration,
    ) {
        let servers = self.cluster.servers.iter().map(|server| server.host);
        let peers = match peers {
            Peers::Bucket => vec![HostId::BUCKET],
            Peers::Servers => servers.collect(),
            Peers::All => servers.chain([HostId::BUCKET, self.cluster.client_host]).collect(),
            Peers::Hosts(hosts) => hosts,
        };
        for peer in peers {
            if direction != Direction::Incoming {
                self.cluster.switch.block_link(host, peer, duration);
            }
            if direction != Direction::Outgoing {
                self.cluster.switch.block_link(peer, host, duration);
            }
        }
    }

    /// A rate of 0 also pauses the host's processes. Does nothing during another host's clock fault.
    async fn slow_down_clock(&self, host: HostId, rate_ppm: u64, duration: Duration) {
        let Ok(mut lost_time) = self.lost_clock_time.try_lock() else { return };
        let world = &self.cluster.world;
        for server in self.cluster.servers.iter().filter(|server| server.host == host) {
            if rate_ppm == 0 {
                world.pause_process(server.get_process(), duration);
            }
        }
        let previous_rate_ppm = world.replace_clock_rate(host, rate_ppm);
        world.sleep(duration).await;
        tracing::info!(?host, "ending a clock fault");
        world.replace_clock_rate(host, previous_rate_ppm);
        *lost_time += duration;
        world.sleep(CLOCK_FAULT_SEPARATION).await;
    }
}
