//! The production platform and network.
#![allow(clippy::disallowed_methods, reason = "this module is their replacement")]

use std::io;
use std::net::SocketAddr;
use std::time::{Duration, SystemTime};

use async_trait::async_trait;
use futures::future::BoxFuture;
use rustix::time::{ClockId, clock_gettime};
use socket2::{SockRef, TcpKeepalive};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::runtime::Handle;

use crate::connect::connect_to_any_address;
#[cfg(target_os = "linux")]
use crate::threads::NODE_THREADS;
use crate::{Connection, Instant, Listener, Network, Platform, ThreadPool, resolve_address};

/// Leases depend on a clock that counts suspended time. On macOS, `CLOCK_MONOTONIC` does.
#[cfg(target_os = "linux")]
const MONOTONIC_CLOCK: ClockId = ClockId::Boottime;
#[cfg(not(target_os = "linux"))]
const MONOTONIC_CLOCK: ClockId = ClockId::Monotonic;

/// Holds the connection attempts of every client and node after a restart.
pub const LISTEN_BACKLOG: u32 = 8192;
/// The kernel closes a connection whose peer acknowledges or accepts no byte for this long. This
/// releases peers that vanish under a protocol without pings, such as HTTP/1.
const PEER_TIMEOUT: Duration = Duration::from_secs(120);
/// The kernel would otherwise accept megabytes for each peer that does not read. Bytes in flight do
/// not count, so this does not limit the window.
#[cfg(target_os = "linux")]
const MAX_UNSENT_BYTES: u32 = 128 << 10;

/// The operating system and a Tokio runtime.
pub struct SystemPlatform {
    runtime: Handle,
    has_pools: bool,
}

impl SystemPlatform {
    /// Uses the Tokio runtime of the calling thread.
    #[expect(clippy::new_without_default, reason = "it panics outside a Tokio runtime")]
    pub fn new() -> Self {
        Self { runtime: Handle::current(), has_pools: true }
    }

    /// Like [`Self::new`], but runs every [`ThreadPool`] on that runtime, so that blocking or dropping
    /// it pauses or ends all tasks.
    pub fn without_pools() -> Self {
        Self { has_pools: false, ..Self::new() }
    }
}

impl Platform for SystemPlatform {
    fn get_instant(&self) -> Instant {
        let time = clock_gettime(MONOTONIC_CLOCK);
        Instant::from_origin(Duration::new(time.tv_sec as u64, time.tv_nsec as u32))
    }

    fn get_wall_time(&self) -> SystemTime {
        SystemTime::now()
    }

    fn get_clock_id(&self) -> String {
        // Containers on one host have different host names but share the boot ID and the clock.
        self.get_boot_id()
            .unwrap_or_else(|| rustix::system::uname().nodename().to_string_lossy().into_owned())
    }

    fn get_boot_id(&self) -> Option<String> {
        std::fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()
    }

    fn sleep_until(&self, deadline: Instant) -> BoxFuture<'static, ()> {
        #[cfg(target_os = "linux")]
        if let Some(pool) = crate::RequestThreads::get_current() {
            return Box::pin(pool.sleep(deadline - self.get_instant()));
        }
        Box::pin(tokio::time::sleep(deadline - self.get_instant()))
    }

    fn sleep_precisely_until(&self, deadline: Instant) -> BoxFuture<'static, ()> {
        Box::pin(crate::sleep_precisely(deadline - self.get_instant()))
    }

    fn get_random_u64(&self) -> u64 {
        rand::random()
    }

    fn spawn(&self, task: BoxFuture<'static, ()>) {
        #[cfg(target_os = "linux")]
        if let Some(pool) = NODE_THREADS.get() {
            return pool.spawn(task);
        }
        self.runtime.spawn(task);
    }

    fn spawn_in_pool(&self, pool: ThreadPool, task: BoxFuture<'static, ()>) {
        let pool = if self.has_pools { pool } else { ThreadPool::Request };
        match pool.get_runtime(self.get_thread_count()) {
            Some(runtime) => drop(runtime.spawn(task)),
            None => self.spawn(task),
        }
    }

    fn get_thread_count(&self) -> usize {
        #[cfg(target_os = "linux")]
        if let Some(pool) = NODE_THREADS.get() {
            return pool.get_thread_count();
        }
        self.runtime.metrics().num_workers()
    }

    fn get_busy_time(&self) -> Duration {
        #[cfg(target_os = "linux")]
        if let Some(pool) = NODE_THREADS.get() {
            return pool.get_busy_time();
        }
        let metrics = self.runtime.metrics();
        let times =
            (0..metrics.num_workers()).map(|index| metrics.worker_total_busy_duration(index));
        times.sum::<Duration>() / metrics.num_workers() as u32
    }

    fn has_concurrent_requests(&self) -> bool {
        #[cfg(target_os = "linux")]
        if let Some(pool) = crate::RequestThreads::get_current() {
            return pool.count_busy_threads() > 1;
        }
        false
    }

    fn is_simulated(&self) -> bool {
        false
    }

    fn spawn_blocking(&self, work: Box<dyn FnOnce() + Send>) {
        // A new thread inherits its creator's priority, so each runtime uses its own threads.
        Handle::try_current().as_ref().unwrap_or(&self.runtime).spawn_blocking(work);
    }
}

/// Plain TCP, with Nagle's algorithm off.
pub struct TcpNetwork;

#[async_trait]
impl Network for TcpNetwork {
    async fn connect(&self, address: &str) -> io::Result<Connection> {
        connect_to_any_address(resolve_address(address).await?).await
    }

    async fn listen(&self, address: &str) -> io::Result<Box<dyn Listener>> {
        let resolved = tokio::net::lookup_host(address).await?.next();
        let resolved = resolved.ok_or(io::ErrorKind::AddrNotAvailable)?;
        let listener = bind_socket(resolved)?.listen(LISTEN_BACKLOG)?;
        Ok(Box::new(BoundListener { address: listener.local_addr()?.to_string(), listener }))
    }
}

/// Binds `address` with `SO_REUSEADDR`, without listening.
pub fn bind_socket(address: SocketAddr) -> io::Result<TcpSocket> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    Ok(socket)
}

struct BoundListener {
    listener: TcpListener,
    address: String,
}

#[async_trait]
impl Listener for BoundListener {
    async fn accept(&mut self) -> io::Result<Connection> {
        let stream = configure_stream(self.listener.accept().await?.0)?;
        #[cfg(target_os = "linux")]
        if let Some(pool) = NODE_THREADS.get() {
            return Ok(Box::new(crate::request_threads::PolledSocket::new(pool, stream)?));
        }
        Ok(Box::new(stream))
    }

    fn get_address(&self) -> String {
        self.address.clone()
    }
}

pub(crate) fn configure_stream(stream: TcpStream) -> io::Result<TcpStream> {
    stream.set_nodelay(true)?;
    let socket = SockRef::from(&stream);
    socket.set_tcp_keepalive(&TcpKeepalive::new().with_time(PEER_TIMEOUT / 2))?;
    #[cfg(target_os = "linux")]
    socket.set_tcp_user_timeout(Some(PEER_TIMEOUT))?;
    #[cfg(target_os = "linux")]
    socket.set_tcp_notsent_lowat(MAX_UNSENT_BYTES)?;
    Ok(stream)
}
