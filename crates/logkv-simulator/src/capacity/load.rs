//! A steady load of puts and latest gets, which arrive whether or not the earlier ones have ended.
//!
//! Few requests with large values give the bytes of a load at a small cost in polls. Each answer is checked.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anyhow::Result;
use futures::future::try_join_all;
use logkv_client::Client;
use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use crate::workload::Snapshot;
use crate::{Random, Simulation};

/// The load has as many gets.
pub(super) const WRITES_PER_S: u64 = 120;
pub(super) const TENANT_COUNT: usize = 64;
const KEYS_PER_TENANT: usize = 32;
const VALUE_BYTES: u64 = 7000;
pub(super) const LOG_BYTES_PER_S: u64 = WRITES_PER_S * VALUE_BYTES;
pub(super) const STATE_BYTES: u64 = (TENANT_COUNT * KEYS_PER_TENANT) as u64 * VALUE_BYTES;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum RequestKind {
    Put,
    Get,
}

/// A request that has ended.
pub(super) struct Completion {
    pub kind: RequestKind,
    pub latency: Duration,
    pub error: Option<logkv_client::Error>,
}

pub(super) struct Load {
    simulation: Arc<Simulation>,
    /// One in each zone.
    clients: Vec<Client>,
    random: Random,
    /// The request rate, as a multiple of the steady one.
    pub rate_multiple: AtomicU64,
    completions: Mutex<Vec<Completion>>,
    stop: CancellationToken,
    tasks: TaskTracker,
}

impl Load {
    /// Writes every key once, and then starts the requests.
    pub async fn start(simulation: Arc<Simulation>) -> Result<Arc<Self>> {
        let cluster = &simulation.cluster;
        let clients =
            (0..cluster.settings.zone_count).map(|index| cluster.create_zone_client(index));
        let load = Arc::new(Self {
            clients: clients.collect::<Result<_>>()?,
            random: simulation.random.create_child(),
            rate_multiple: 1.into(),
            completions: Mutex::default(),
            stop: CancellationToken::new(),
            tasks: TaskTracker::new(),
            simulation: simulation.clone(),
        });
        try_join_all((0..TENANT_COUNT).map(|index| load.fill_tenant(index))).await?;
        cluster.world.spawn(load.tasks.track_future(load.clone().send_requests()));
        Ok(load)
    }

    /// Returns the requests that have ended since the last call.
    pub fn take_completions(&self) -> Vec<Completion> {
        std::mem::take(&mut self.completions.lock())
    }

    /// Starts no further request, and waits for those in progress.
    pub async fn stop_requests(&self) {
        self.stop.cancel();
        self.tasks.close();
        self.tasks.wait().await;
    }

    async fn fill_tenant(&self, tenant_index: usize) -> Result<()> {
        for key_index in 0..KEYS_PER_TENANT {
            let put = || self.send_request(RequestKind::Put, tenant_index, key_index);
            self.simulation.wait_until("a key is written", put).await?;
        }
        Ok(())
    }

    async fn send_requests(self: Arc<Self>) {
        let world = &self.simulation.cluster.world;
        while !self.stop.is_cancelled() {
            for kind in [RequestKind::Put, RequestKind::Get] {
                world.spawn(self.tasks.track_future(self.clone().send_random_request(kind)));
                let max_gap_us = 1_000_000 / (WRITES_PER_S * self.rate_multiple.load(Relaxed));
                world.sleep(Duration::from_micros(self.random.draw_integer(0..=max_gap_us))).await;
            }
        }
    }

    async fn send_random_request(self: Arc<Self>, kind: RequestKind) {
        let draw_index = |count| self.random.draw_index(count).min(self.random.draw_index(count));
        let world = &self.simulation.cluster.world;
        let start_time = world.get_time();
        let request =
            self.send_request(kind, draw_index(TENANT_COUNT), draw_index(KEYS_PER_TENANT));
        let error = request.await.err();
        let latency = world.get_time() - start_time;
        self.completions.lock().push(Completion { kind, latency, error });
    }

    async fn send_request(
        &self,
        kind: RequestKind,
        tenant_index: usize,
        key_index: usize,
    ) -> logkv_client::Result<()> {
        let workload = &self.simulation.workload;
        let client = &self.clients[self.random.draw_index(self.clients.len())];
        let (tenant, key) = (&workload.tenants[tenant_index], format!("load/{key_index:02}"));
        if kind == RequestKind::Get {
            return workload.get_value(client, tenant, &key, Snapshot::Latest).await.map(drop);
        }
        let put = workload.create_put(&key, VALUE_BYTES);
        workload.create_write(client, tenant, Vec::new(), vec![put]).send(client).await.map(drop)
    }
}
