//! One io_uring for each request thread and device.
//!
//! Only its thread submits to a ring. The runtime polls the ring's descriptor together with the sockets, and a
//! task takes the completions, so no thread is woken to submit and none exists only to wait.

use std::cell::RefCell;
use std::fs::File;
use std::io;
use std::os::fd::{AsRawFd, RawFd};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock, Weak};

use io_uring::{IoUring, opcode, types};
use logkv_runtime::{Environment, Task, ThreadPool};
use parking_lot::Mutex;
use rustix::io::Errno;
use slab::Slab;
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::runtime::{self, Handle};

use super::file::{AlignedBuffer, Read};
use super::queue::{Completion, DeviceQueue, Transfer};
use super::scheduler::Started;

const SUBMISSION_ENTRY_COUNT: usize = 32;
/// Exceeds the reads that a device has in flight.
const COMPLETION_ENTRY_COUNT: usize = 512;
/// The kernel starts a thread for each read that finds the device's queue full.
const MAX_KERNEL_THREADS: u32 = 16;
const MAX_FREE_BUFFERS: usize = 32;

thread_local! {
    /// The thread's rings, each with the address of its [`Rings`], which owns it.
    static OWN_RINGS: RefCell<Vec<(*const Rings, Weak<Ring>)>> = RefCell::default();
}

/// The rings of one device.
pub(super) struct Rings {
    environment: Environment,
    /// The runtime of the request threads. Other threads may not run for long, so they get no ring.
    runtime_id: Arc<OnceLock<runtime::Id>>,
    rings: Mutex<Vec<(Arc<Ring>, Task)>>,
    /// Set once the kernel has refused a ring, as the default profile of Docker does, or if none suits the file.
    pub is_refused: AtomicBool,
}

/// Returns whether `file` is on ext4, XFS or F2FS. Other file systems, such as FUSE, may wait for the device
/// while a read is submitted, so a stall would block every request thread.
fn has_asynchronous_reads(file: &File) -> bool {
    const FILE_SYSTEM_TYPES: [rustix::fs::FsWord; 3] = [0xef53, 0x5846_5342, 0xf2f5_2010];
    rustix::fs::fstatfs(file).is_ok_and(|statistics| FILE_SYSTEM_TYPES.contains(&statistics.f_type))
}

impl Rings {
    pub fn new(environment: &Environment, file: &File) -> Self {
        let environment = environment.with_pool(ThreadPool::Request);
        let runtime_id = Arc::<OnceLock<_>>::default();
        if !environment.is_simulated() {
            let runtime_id = runtime_id.clone();
            environment.spawn(async move {
                runtime_id.get_or_init(|| Handle::current().id());
            });
        }
        Self {
            environment,
            runtime_id,
            rings: Mutex::default(),
            is_refused: (!has_asynchronous_reads(file)).into(),
        }
    }

    /// Submits the foreground reads among `operations` if the calling thread can have a ring. Returns the rest.
    pub fn submit_reads(
        &self,
        queue: &Arc<DeviceQueue>,
        mut operations: Vec<Started<Transfer>>,
    ) -> Vec<Started<Transfer>> {
        if operations.iter().any(|operation| !operation.is_background)
            && let Some(ring) = self.find_own_ring().or_else(|| self.start_own_ring(queue))
        {
            while ring.push_reads(queue.file.as_raw_fd(), &mut operations) {}
        }
        operations
    }

    pub fn take_own_completions(&self) -> Vec<Completion> {
        self.find_own_ring().map(|ring| ring.take_completions()).unwrap_or_default()
    }

    fn find_own_ring(&self) -> Option<Arc<Ring>> {
        OWN_RINGS.with_borrow(|rings| {
            let rings = rings.iter().filter(|(owner, _)| std::ptr::eq(*owner, self));
            rings.filter_map(|(_, ring)| ring.upgrade()).next()
        })
    }

    fn start_own_ring(&self, queue: &Arc<DeviceQueue>) -> Option<Arc<Ring>> {
        if self.is_refused.load(Relaxed)
            || *self.runtime_id.get()? != Handle::try_current().ok()?.id()
        {
            return None;
        }
        let record_refusal = |error: &io::Error| {
            if !self.is_refused.swap(true, Relaxed) {
                tracing::info!(%error, "the disk cache reads on threads, since io_uring is refused");
            }
        };
        let ring = Arc::new(Ring::new().inspect_err(record_refusal).ok()?);
        let task = self.environment.spawn_task(ring.clone().complete_reads(Arc::downgrade(queue)));
        self.rings.lock().push((ring.clone(), task));
        OWN_RINGS.with_borrow_mut(|rings| {
            rings.retain(|(_, ring)| ring.strong_count() > 0);
            rings.push((self, Arc::downgrade(&ring)));
        });
        Some(ring)
    }
}

struct Ring {
    ring: AsyncFd<IoUring>,
    /// Also guards both queues of `ring`. It is not held during a system call.
    state: Mutex<RingState>,
}

#[derive(Default)]
struct RingState {
    /// The reads in flight with their keys, by their `user_data`. Invariant: at most [`COMPLETION_ENTRY_COUNT`].
    reads: Slab<(usize, Read, AlignedBuffer)>,
    free_buffers: Vec<AlignedBuffer>,
}

#[allow(unsafe_code, reason = "the kernel shares the queues, and fills a buffer after the call")]
impl Ring {
    fn new() -> io::Result<Self> {
        let mut builder = IoUring::builder();
        builder.setup_cqsize(COMPLETION_ENTRY_COUNT as u32);
        // From Linux 5.19, a completion need not interrupt a running thread.
        let ring = (builder.clone().setup_coop_taskrun().build(SUBMISSION_ENTRY_COUNT as u32))
            .or_else(|_| builder.build(SUBMISSION_ENTRY_COUNT as u32))?;
        // Linux 5.6 added this feature together with `IORING_OP_READ`.
        if !ring.params().is_feature_rw_cur_pos() {
            return Err(io::ErrorKind::Unsupported.into());
        }
        // Before Linux 5.15, their number cannot be limited.
        drop(ring.submitter().register_iowq_max_workers(&mut [MAX_KERNEL_THREADS; 2]));
        // SAFETY: `ring` owns its descriptor, and never replaces it.
        let ring = unsafe { AsyncFd::register_with_interest(ring, Interest::READABLE) }?;
        Ok(Self { ring, state: Mutex::default() })
    }

    /// Removes and submits as many foreground reads as one call can. Returns whether more may remain.
    fn push_reads(&self, file: RawFd, operations: &mut Vec<Started<Transfer>>) -> bool {
        let (ring, mut state) = (self.ring.get_ref(), self.state.lock());
        // SAFETY: `state` is locked for as long as `entries` exists.
        let mut entries = unsafe { ring.submission_shared() };
        operations.retain(|operation| {
            let &Started { key, is_background: false, transfer: Transfer::Read(read) } = operation
            else {
                return true;
            };
            if entries.is_full() || state.reads.len() == COMPLETION_ENTRY_COUNT {
                return true;
            }
            let buffer = state.free_buffers.pop().unwrap_or_default();
            let index = state.reads.insert((key, read, buffer));
            let address = state.reads[index].2.get_prefix_mut(read.length).as_mut_ptr();
            let entry = opcode::Read::new(types::Fd(file), address, read.length as u32);
            let entry = entry.offset(read.offset).build().user_data(index as u64);
            // SAFETY: `address` has `read.length` bytes on the heap. `reads` owns them, and neither uses nor
            // frees them until their completion arrives.
            unsafe { entries.push(&entry) }.expect("the queue is not full");
            false
        });
        let (mut remaining_count, is_full) = (entries.len(), entries.is_full());
        drop(entries);
        drop(state);
        while remaining_count > 0 {
            match ring.submit().map_err(|error| Errno::from_io_error(&error)) {
                Ok(submitted_count) => remaining_count -= submitted_count,
                Err(Some(Errno::INTR | Errno::AGAIN)) => std::thread::yield_now(),
                Err(error) => panic!("io_uring_enter failed on a valid ring: {error:?}"),
            }
        }
        is_full
    }

    fn take_completions(&self) -> Vec<Completion> {
        let state = &mut *self.state.lock();
        let complete_read = |entry: io_uring::cqueue::Entry| {
            let (key, read, mut buffer) = state.reads.remove(entry.user_data() as usize);
            let outcome = match usize::try_from(entry.result()) {
                Ok(length) if length == read.length => Ok(read.copy_result(&mut buffer)),
                Ok(_) => Err(io::ErrorKind::UnexpectedEof.into()),
                Err(_) => Err(io::Error::from_raw_os_error(-entry.result())),
            };
            if state.free_buffers.len() < MAX_FREE_BUFFERS {
                state.free_buffers.push(buffer);
            }
            (key, outcome)
        };
        // SAFETY: `state` is locked for as long as the queue exists.
        unsafe { self.ring.get_ref().completion_shared() }.map(complete_read).collect()
    }

    async fn complete_reads(self: Arc<Self>, queue: Weak<DeviceQueue>) {
        while let Ok(mut readiness) = self.ring.readable().await {
            readiness.clear_ready();
            let completions = self.take_completions();
            if !completions.is_empty()
                && let Some(queue) = queue.upgrade()
            {
                queue.complete_operations(completions);
            }
        }
    }
}

impl Drop for RingState {
    /// The kernel may still write to the buffers in flight.
    fn drop(&mut self) {
        self.reads.drain().for_each(|(_, _, buffer)| std::mem::forget(buffer));
    }
}
