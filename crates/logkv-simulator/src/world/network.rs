//! Addresses, latency, links and partitions.
//!
//! A partition holds packets until it ends, as TCP's retransmissions do. Its end is known when it
//! starts, so it only postpones the arrival times of the bytes that are written meanwhile.

use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, Weak};
use std::time::Duration;

use async_trait::async_trait;
use futures::future::join_all;
use logkv_runtime::{Connection, Environment, Listener, Network};
use parking_lot::Mutex;
use tokio::sync::mpsc;

use super::pipe::{Pipe, Socket};
use super::{HostId, Link, ProcessId, World};
use crate::Random;

/// The two links of a host. Packets between its own processes pass neither.
#[derive(Clone)]
pub struct Interface {
    /// What the host sends.
    pub egress: Link,
    /// What the host receives.
    pub ingress: Link,
}

/// The links from one host to another.
#[derive(Clone)]
pub(super) struct Route(Vec<Link>);

impl Route {
    pub fn is_limited(&self) -> bool {
        self.0.iter().any(Link::is_limited)
    }

    /// Returns whether `size_bytes` have passed at once. Otherwise none of them has.
    pub fn try_transmit_bytes(&self, size_bytes: usize) -> bool {
        let has_capacity = self.0.iter().all(|link| link.has_capacity(size_bytes));
        self.0.iter().filter(|_| has_capacity).for_each(|link| link.record_packet(size_bytes));
        has_capacity
    }

    /// See [`Link::transmit_packet`].
    pub async fn transmit_packet(&self, size_bytes: usize) {
        join_all(self.0.iter().map(|link| link.transmit_packet(size_bytes))).await;
    }
}

#[derive(Default)]
struct SwitchState {
    interfaces: BTreeMap<HostId, Interface>,
    /// An address keeps its host after its listener is dropped.
    listeners: BTreeMap<String, (HostId, mpsc::UnboundedSender<Socket>)>,
    /// The end of the partition from one host to another.
    heal_times: BTreeMap<(HostId, HostId), Duration>,
    /// Each direction of each connection, with its two hosts.
    pipes: Vec<([HostId; 2], Weak<Mutex<Pipe>>)>,
}

/// The network between all hosts.
#[derive(Clone)]
pub struct Switch {
    pub(super) world: World,
    random: Random,
    max_latency: Duration,
    state: Arc<Mutex<SwitchState>>,
}

impl Switch {
    /// Creates a network whose one-way latency is uniform up to `max_latency`.
    pub fn new(world: World, random: Random, max_latency: Duration) -> Self {
        Self { world, random, max_latency, state: Arc::default() }
    }

    /// Returns the environment of `process`.
    pub fn create_environment(&self, process: ProcessId) -> Environment {
        let network = SimulatedNetwork { switch: self.clone(), host: self.world.get_host(process) };
        Environment::new(self.world.create_platform(process), Arc::new(network))
    }

    /// Returns the links of `host`.
    pub fn get_interface(&self, host: HostId) -> Interface {
        let create_link = || Link::new(self.world.clone());
        let create_interface = || Interface { egress: create_link(), ingress: create_link() };
        self.state.lock().interfaces.entry(host).or_insert_with(create_interface).clone()
    }

    pub(super) fn get_route(&self, source: HostId, destination: HostId) -> Route {
        let links = [self.get_interface(source).egress, self.get_interface(destination).ingress];
        Route(links.into_iter().filter(|_| source != destination).collect())
    }

    /// Holds everything that `source` sends to `destination` for `duration`.
    pub fn block_link(&self, source: HostId, destination: HostId, duration: Duration) {
        if source != destination {
            let mut state = self.state.lock();
            let heal_time = state.heal_times.entry((source, destination)).or_default();
            *heal_time = (*heal_time).max(self.world.get_time() + duration);
        }
    }

    /// Resets each connection of `host` with `probability`.
    pub fn reset_connections(&self, host: HostId, probability: f64) {
        for directions in self.state.lock().pipes.chunks(2) {
            if directions[0].0.contains(&host) && self.random.draw_bool(probability) {
                let pipes = directions.iter().filter_map(|(_, pipe)| pipe.upgrade());
                pipes.for_each(|pipe| pipe.lock().reset());
            }
        }
    }

    /// Returns when a packet that is sent now arrives.
    pub(super) fn draw_arrival_time(&self, source: HostId, destination: HostId) -> Duration {
        let heal_time = self.state.lock().heal_times.get(&(source, destination)).copied();
        let latency_us = self.random.draw_integer(20..=self.max_latency.as_micros() as u64);
        self.world.get_time().max(heal_time.unwrap_or_default()) + Duration::from_micros(latency_us)
    }

    /// Waits for a packet to travel from `source` to `destination`.
    pub(super) async fn send_packet(&self, source: HostId, destination: HostId) {
        self.world.sleep_until(self.draw_arrival_time(source, destination)).await;
    }
}

struct SimulatedNetwork {
    switch: Switch,
    host: HostId,
}

#[async_trait]
impl Network for SimulatedNetwork {
    async fn connect(&self, address: &str) -> io::Result<Connection> {
        let switch = &self.switch;
        let find_listener = || {
            let listener = switch.state.lock().listeners.get(address).cloned();
            listener.ok_or(io::ErrorKind::ConnectionRefused)
        };
        let (remote_host, _) = find_listener()?;
        switch.send_packet(self.host, remote_host).await;
        switch.send_packet(remote_host, self.host).await;
        let [local, remote] = Socket::create_pair(switch, self.host, remote_host);
        let pipes = [&local.incoming, &local.outgoing]
            .map(|pipe| ([self.host, remote_host], Arc::downgrade(pipe)));
        switch.state.lock().pipes.extend(pipes);
        find_listener()?.1.send(remote).map_err(|_| io::ErrorKind::ConnectionRefused)?;
        Ok(Box::new(local))
    }

    async fn listen(&self, address: &str) -> io::Result<Box<dyn Listener>> {
        let (sender, sockets) = mpsc::unbounded_channel();
        let mut state = self.switch.state.lock();
        if state.listeners.get(address).is_some_and(|(_, sender)| !sender.is_closed()) {
            return Err(io::ErrorKind::AddrInUse.into());
        }
        state.listeners.insert(address.to_owned(), (self.host, sender));
        Ok(Box::new(SimulatedListener { address: address.to_owned(), sockets }))
    }
}

struct SimulatedListener {
    address: String,
    sockets: mpsc::UnboundedReceiver<Socket>,
}

#[async_trait]
impl Listener for SimulatedListener {
    async fn accept(&mut self) -> io::Result<Connection> {
        Ok(Box::new(self.sockets.recv().await.ok_or(io::ErrorKind::NotConnected)?))
    }

    fn get_address(&self) -> String {
        self.address.clone()
    }
}
