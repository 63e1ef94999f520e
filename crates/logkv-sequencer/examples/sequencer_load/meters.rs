//! The counters around the sequencer: CPU time, allocations and sockets.

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::io::{self, IoSlice};
use std::ops::Range;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::task::{Context, Poll};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use logkv_runtime::{Connection, Environment, Listener, Network, TcpNetwork};
use logkv_storage::{Bucket, BucketError, MemoryBucket, ObjectInfo};
use tikv_jemallocator::Jemalloc;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

/// A number of events, and their bytes.
struct Counter([AtomicUsize; 2]);

impl Counter {
    const fn new() -> Self {
        Self([AtomicUsize::new(0), AtomicUsize::new(0)])
    }

    fn record_size(&self, size_bytes: usize) {
        self.0[0].fetch_add(1, Relaxed);
        self.0[1].fetch_add(size_bytes, Relaxed);
    }
}

static READS: Counter = Counter::new();
static WRITES: Counter = Counter::new();
static ALLOCATIONS: Counter = Counter::new();

thread_local! {
    pub static COUNTS_ALLOCATIONS: Cell<bool> = const { Cell::new(false) };
}

pub struct Reading {
    /// Bytes in, bytes out, socket reads, socket writes, allocations and allocated bytes.
    pub counts: [f64; 6],
    /// User and system time.
    pub sequencer_cpu_s: [f64; 2],
}

impl Reading {
    pub fn read_counters() -> Self {
        let counters = [
            (&READS, 1),
            (&WRITES, 1),
            (&READS, 0),
            (&WRITES, 0),
            (&ALLOCATIONS, 0),
            (&ALLOCATIONS, 1),
        ];
        Self {
            counts: counters.map(|(counter, index)| counter.0[index].load(Relaxed) as f64),
            sequencer_cpu_s: read_cpu_time("sequencer"),
        }
    }

    pub fn subtract_counters(&self, earlier: &Self) -> Self {
        Self {
            counts: std::array::from_fn(|index| self.counts[index] - earlier.counts[index]),
            sequencer_cpu_s: [0, 1].map(|i| self.sequencer_cpu_s[i] - earlier.sequencer_cpu_s[i]),
        }
    }
}

/// Returns the user and the system seconds of the threads with this name.
fn read_cpu_time(thread_name: &str) -> [f64; 2] {
    let mut times = [0.0; 2];
    for thread in std::fs::read_dir("/proc/self/task").expect("Linux has /proc").flatten() {
        let line = std::fs::read_to_string(thread.path().join("stat")).unwrap_or_default();
        let Some((_, fields)) = line.split_once(&format!("({thread_name}) ")) else { continue };
        for (time, ticks) in times.iter_mut().zip(fields.split(' ').skip(11)) {
            *time += ticks.parse::<f64>().unwrap() / rustix::param::clock_ticks_per_second() as f64;
        }
    }
    times
}

struct CountingAllocator;

#[global_allocator]
static ALLOCATOR: CountingAllocator = CountingAllocator;

// SAFETY: both methods pass their arguments to `Jemalloc` unchanged.
#[allow(unsafe_code, reason = "an allocator cannot be written without it")]
unsafe impl GlobalAlloc for CountingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        if COUNTS_ALLOCATIONS.get() {
            ALLOCATIONS.record_size(layout.size());
        }
        unsafe { Jemalloc.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        unsafe { Jemalloc.dealloc(pointer, layout) }
    }
}

/// TCP that counts the traffic of accepted connections.
pub struct MeteredNetwork;

struct Metered<T>(T);

#[async_trait]
impl Network for MeteredNetwork {
    async fn connect(&self, address: &str) -> io::Result<Connection> {
        TcpNetwork.connect(address).await
    }

    async fn listen(&self, address: &str) -> io::Result<Box<dyn Listener>> {
        Ok(Box::new(Metered(TcpNetwork.listen(address).await?)))
    }
}

#[async_trait]
impl Listener for Metered<Box<dyn Listener>> {
    async fn accept(&mut self) -> io::Result<Connection> {
        Ok(Box::new(Metered(self.0.accept().await?)))
    }

    fn get_address(&self) -> String {
        self.0.get_address()
    }
}

impl AsyncRead for Metered<Connection> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let start = buffer.filled().len();
        let outcome = Pin::new(&mut self.0).poll_read(context, buffer);
        outcome.map_ok(|()| READS.record_size(buffer.filled().len() - start))
    }
}

impl AsyncWrite for Metered<Connection> {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let outcome = Pin::new(&mut self.0).poll_write_vectored(context, slices);
        outcome.map(|outcome| outcome.inspect(|size_bytes| WRITES.record_size(*size_bytes)))
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_shutdown(context)
    }
}

/// A bucket that takes 100 to 200 ms to store a segment, and stores everything else at once.
pub struct DelayedBucket(pub Arc<MemoryBucket>, pub Environment);

#[async_trait]
impl Bucket for DelayedBucket {
    async fn create(&self, name: &str, payload: Bytes) -> Result<(), BucketError> {
        if name.starts_with("log/") {
            self.1.sleep(Duration::from_secs_f64(0.1 + 0.1 * self.1.get_random_fraction())).await;
        }
        self.0.create(name, payload).await
    }

    async fn get(&self, name: &str, range: Option<Range<u64>>) -> Result<Bytes, BucketError> {
        self.0.get(name, range).await
    }

    async fn head(&self, name: &str) -> Result<ObjectInfo, BucketError> {
        self.0.head(name).await
    }

    async fn list(
        &self,
        prefix: &str,
        start_after: &str,
        limit: usize,
    ) -> Result<Vec<ObjectInfo>, BucketError> {
        self.0.list(prefix, start_after, limit).await
    }

    async fn delete(&self, names: &[String]) -> Result<(), BucketError> {
        self.0.delete(names).await
    }
}
