//! Hosts on Tokio's paused clock and an in-memory network, for the tests of single crates.
#![allow(clippy::disallowed_methods, reason = "this module is their replacement in tests")]

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::atomic::{AtomicBool, AtomicI64, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::task::{Poll, Waker};
use std::time::{Duration, SystemTime};

use async_trait::async_trait;
use futures::future::BoxFuture;
use rand::rngs::StdRng;
use rand::{RngCore, SeedableRng};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::sync::{mpsc, watch};

use crate::{Connection, Environment, Instant, Listener, Network, Platform, ThreadPool};

const SOCKET_BUFFER_BYTES: usize = 64 << 10;
const START_TIME: Duration = Duration::from_secs(1_800_000_000);
const ONE_WAY_DELAY: Duration = Duration::from_millis(1);

/// What the hosts of one test share. An address is a host's name.
pub struct TestNetwork {
    origin: tokio::time::Instant,
    random: Mutex<StdRng>,
    listeners: Mutex<BTreeMap<String, mpsc::UnboundedSender<Connection>>>,
    /// The pairs of hosts between which nothing is delivered.
    partitions: watch::Sender<BTreeSet<[String; 2]>>,
}

impl TestNetwork {
    /// Creates a network whose hosts draw random numbers from `seed`.
    pub fn new(seed: u64) -> Arc<Self> {
        Arc::new(Self {
            origin: tokio::time::Instant::now(),
            random: Mutex::new(StdRng::seed_from_u64(seed)),
            listeners: Mutex::default(),
            partitions: watch::Sender::default(),
        })
    }

    /// Starts a host with one process.
    pub fn create_host(self: &Arc<Self>, name: &str) -> TestHost {
        TestHost(Arc::new(HostState {
            name: name.to_owned(),
            network: self.clone(),
            is_killed: watch::Sender::new(false),
            pause: Mutex::default(),
            pauses_control_pool: true.into(),
            is_background_pool_starved: false.into(),
            frozen_us: 0.into(),
            wall_offset_s: 0.into(),
            stream_poll_us: 0.into(),
            next_reading_lag_us: 0.into(),
        }))
    }

    /// Holds back all traffic between two hosts, without closing their connections.
    pub fn partition_hosts(&self, first: &str, second: &str) {
        self.partitions.send_modify(|pairs| {
            pairs.extend([[first, second], [second, first]].map(|pair| pair.map(String::from)));
        });
    }

    /// Ends every partition.
    pub fn heal_partitions(&self) {
        self.partitions.send_modify(BTreeSet::clear);
    }

    async fn wait_for_delivery(&self, hosts: &[String; 2]) {
        tokio::time::sleep(ONE_WAY_DELAY).await;
        drop(self.partitions.subscribe().wait_for(|pairs| !pairs.contains(hosts)).await);
    }

    async fn forward_bytes(
        self: Arc<Self>,
        hosts: [String; 2],
        mut source: impl AsyncRead + Unpin,
        mut target: impl AsyncWrite + Unpin,
    ) -> io::Result<()> {
        loop {
            let mut buffer = Vec::with_capacity(SOCKET_BUFFER_BYTES);
            source.read_buf(&mut buffer).await?;
            self.wait_for_delivery(&hosts).await;
            if buffer.is_empty() {
                return target.shutdown().await;
            }
            target.write_all(&buffer).await?;
        }
    }
}

struct HostState {
    name: String,
    network: Arc<TestNetwork>,
    is_killed: watch::Sender<bool>,
    /// While paused, the tasks to wake.
    pause: Mutex<Option<Vec<Waker>>>,
    pauses_control_pool: AtomicBool,
    is_background_pool_starved: AtomicBool,
    /// The time that this host's clocks did not count.
    frozen_us: AtomicU64,
    wall_offset_s: AtomicI64,
    /// See [`TestHost::set_stream_poll_time`].
    stream_poll_us: AtomicU64,
    next_reading_lag_us: AtomicU64,
}

/// Controls one host.
#[derive(Clone)]
pub struct TestHost(Arc<HostState>);

impl TestHost {
    /// Returns the environment of the host's process.
    pub fn get_environment(&self) -> Environment {
        Environment::new(Arc::new(self.clone()), self.0.clone())
    }

    /// Drops every task of the process, which closes its connections.
    pub fn kill_process(&self) {
        self.0.is_killed.send_replace(true);
    }

    /// Runs no task until [`Self::resume_process`].
    pub fn pause_process(&self) {
        self.0.pauses_control_pool.store(true, Relaxed);
        self.0.pause.lock().unwrap().get_or_insert_default();
    }

    /// Runs only the tasks of [`ThreadPool::Control`] until [`Self::resume_process`].
    pub fn saturate_pools(&self) {
        self.0.pauses_control_pool.store(false, Relaxed);
        self.0.pause.lock().unwrap().get_or_insert_default();
    }

    /// Runs no task of [`ThreadPool::Background`] from now on, as on cores without idle time.
    pub fn starve_background_pool(&self) {
        self.0.is_background_pool_starved.store(true, Relaxed);
    }

    /// Ends a pause, of which the host's clocks miss `frozen_time`.
    pub fn resume_process(&self, frozen_time: Duration) {
        self.0.frozen_us.fetch_add(frozen_time.as_micros() as u64, Relaxed);
        self.0.pause.lock().unwrap().take().into_iter().flatten().for_each(Waker::wake);
    }

    /// Makes each poll of a task of [`ThreadPool::Stream`] measure `duration` for its work, which takes no
    /// virtual time: its first reading of the clock is early by that much.
    pub fn set_stream_poll_time(&self, duration: Duration) {
        self.0.stream_poll_us.store(duration.as_micros() as u64, Relaxed);
    }

    /// Sets the error of the wall clock.
    pub fn set_wall_offset(&self, offset_s: i64) {
        self.0.wall_offset_s.store(offset_s, Relaxed);
    }
}

impl Platform for TestHost {
    fn get_instant(&self) -> Instant {
        let lag_us = self.0.next_reading_lag_us.swap(0, Relaxed);
        let frozen_time = Duration::from_micros(self.0.frozen_us.load(Relaxed) + lag_us);
        Instant::from_origin(
            self.0.network.origin.elapsed() + Duration::from_secs(60) - frozen_time,
        )
    }

    fn get_wall_time(&self) -> SystemTime {
        let start_s =
            START_TIME.as_secs().saturating_add_signed(self.0.wall_offset_s.load(Relaxed));
        SystemTime::UNIX_EPOCH + Duration::from_secs(start_s) + self.get_instant().since_origin()
    }

    fn get_clock_id(&self) -> String {
        self.0.name.clone()
    }

    fn sleep_until(&self, deadline: Instant) -> BoxFuture<'static, ()> {
        let host = self.clone();
        Box::pin(async move {
            while host.get_instant() < deadline {
                tokio::time::sleep(deadline - host.get_instant()).await;
            }
        })
    }

    fn get_random_u64(&self) -> u64 {
        self.0.network.random.lock().unwrap().next_u64()
    }

    fn spawn(&self, task: BoxFuture<'static, ()>) {
        self.spawn_in_pool(ThreadPool::Request, task);
    }

    fn spawn_in_pool(&self, pool: ThreadPool, mut task: BoxFuture<'static, ()>) {
        let (host, mut is_killed) = (self.clone(), self.0.is_killed.subscribe());
        let task = std::future::poll_fn(move |context| {
            if let Some(wakers) = &mut *host.0.pause.lock().unwrap()
                && (pool != ThreadPool::Control || host.0.pauses_control_pool.load(Relaxed))
            {
                wakers.push(context.waker().clone());
                return Poll::Pending;
            }
            if pool == ThreadPool::Background && host.0.is_background_pool_starved.load(Relaxed) {
                return Poll::Pending;
            }
            if pool == ThreadPool::Stream {
                host.0.next_reading_lag_us.store(host.0.stream_poll_us.load(Relaxed), Relaxed);
            }
            let poll = task.as_mut().poll(context);
            host.0.next_reading_lag_us.store(0, Relaxed);
            poll
        });
        tokio::spawn(async move {
            tokio::select! {
                biased;
                _ = is_killed.wait_for(|is_killed| *is_killed) => {}
                () = task => {}
            }
        });
    }

    fn spawn_blocking(&self, work: Box<dyn FnOnce() + Send>) {
        self.spawn(Box::pin(async { work() }));
    }
}

#[async_trait]
impl Network for HostState {
    async fn connect(&self, address: &str) -> io::Result<Connection> {
        let hosts = [self.name.clone(), address.to_owned()];
        self.network.wait_for_delivery(&hosts).await;
        let [(client, client_pipe), (server, server_pipe)] =
            [(); 2].map(|()| tokio::io::duplex(SOCKET_BUFFER_BYTES));
        let listener = self.network.listeners.lock().unwrap().get(address).cloned();
        let accepted = listener.and_then(|listener| listener.send(Box::new(server)).ok());
        accepted.ok_or(io::ErrorKind::ConnectionRefused)?;
        let (from_client, to_client) = tokio::io::split(client_pipe);
        let (from_server, to_server) = tokio::io::split(server_pipe);
        tokio::spawn(self.network.clone().forward_bytes(hosts.clone(), from_client, to_server));
        tokio::spawn(self.network.clone().forward_bytes(hosts, from_server, to_client));
        Ok(Box::new(client))
    }

    async fn listen(&self, _: &str) -> io::Result<Box<dyn Listener>> {
        let (sender, connections) = mpsc::unbounded_channel();
        self.network.listeners.lock().unwrap().insert(self.name.clone(), sender);
        Ok(Box::new(TestListener { address: self.name.clone(), connections }))
    }
}

struct TestListener {
    address: String,
    connections: mpsc::UnboundedReceiver<Connection>,
}

#[async_trait]
impl Listener for TestListener {
    async fn accept(&mut self) -> io::Result<Connection> {
        self.connections.recv().await.ok_or(io::ErrorKind::AddrInUse.into())
    }

    fn get_address(&self) -> String {
        self.address.clone()
    }
}
