//! One io_uring for each request thread and device.
//!
//! Only its thread submits to a ring and takes its completions, so a read wakes no other thread.

use std::cell::RefCell;
use std::fs::File;
use std::io;
use std::os::fd::{AsRawFd, RawFd};
use std::rc::Rc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use io_uring::{IoUring, opcode, types};
use logkv_runtime::{OptionalSyscall, RequestThreads};
use rustix::io::Errno;
use slab::Slab;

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
    static OWN_RINGS: RefCell<Vec<Rc<Ring>>> = RefCell::default();
}

/// The rings of one device.
pub(super) struct Rings {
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
    pub fn new(file: &File) -> Self {
        Self { is_refused: (!has_asynchronous_reads(file)).into() }
    }

    /// Submits the foreground reads among `operations` if the calling thread can have a ring. Returns the rest.
    pub fn submit_reads(
        &self,
        queue: &Arc<DeviceQueue>,
        mut operations: Vec<Started<Transfer>>,
    ) -> Vec<Started<Transfer>> {
        if operations.iter().any(|operation| !operation.is_background)
            && let Some(ring) = find_own_ring(queue).or_else(|| self.start_own_ring(queue))
        {
            while ring.state.borrow_mut().push_reads(queue.file.as_raw_fd(), &mut operations) {}
        }
        operations
    }

    fn start_own_ring(&self, queue: &Arc<DeviceQueue>) -> Option<Rc<Ring>> {
        // Other threads may not run for long, so they get no ring.
        RequestThreads::get_current().filter(|_| !self.is_refused.load(Relaxed))?;
        let record_refusal = |error: &io::Error| {
            if !self.is_refused.swap(true, Relaxed) {
                tracing::info!(%error, "the disk cache reads on threads, since io_uring is refused");
            }
        };
        let state = RingState::new().inspect_err(record_refusal).ok()?.into();
        let ring = Rc::new(Ring { queue: Arc::downgrade(queue), state });
        OWN_RINGS.with_borrow_mut(|rings| rings.push(ring.clone()));
        RequestThreads::set_completion_hook(complete_own_reads);
        Some(ring)
    }
}

fn find_own_ring(queue: &DeviceQueue) -> Option<Rc<Ring>> {
    OWN_RINGS.with_borrow(|rings| {
        rings.iter().find(|ring| std::ptr::eq(ring.queue.as_ptr(), queue)).cloned()
    })
}

pub(super) fn take_own_completions(queue: &DeviceQueue) -> Vec<Completion> {
    find_own_ring(queue).map(|ring| ring.take_completions()).unwrap_or_default()
}

/// Passes the completions of the thread's rings to their devices. Returns whether a read is still in flight.
fn complete_own_reads() -> bool {
    for ring in (0..).map_while(|index| OWN_RINGS.with_borrow(|rings| rings.get(index).cloned())) {
        // Each completion may start a read, whose submission may deliver further completions.
        while let completions = ring.take_completions()
            && !completions.is_empty()
            && let Some(queue) = ring.queue.upgrade()
        {
            queue.complete_operations(completions);
        }
    }
    OWN_RINGS.with_borrow_mut(|rings| {
        rings.retain(|ring| ring.has_reads() || ring.queue.strong_count() > 0);
        rings.iter().any(|ring| ring.has_reads())
    })
}

struct Ring {
    queue: Weak<DeviceQueue>,
    state: RefCell<RingState>,
}

struct RingState {
    ring: IoUring,
    /// The reads in flight with their keys, by their `user_data`. Invariant: at most [`COMPLETION_ENTRY_COUNT`].
    reads: Slab<(usize, Read, AlignedBuffer)>,
    free_buffers: Vec<AlignedBuffer>,
}

impl RingState {
    fn new() -> io::Result<Self> {
        if !(OptionalSyscall::CreateRing.is_safe() && OptionalSyscall::EnterRing.is_safe()) {
            return Err(io::ErrorKind::PermissionDenied.into());
        }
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
        Ok(Self { ring, reads: Slab::new(), free_buffers: Vec::new() })
    }

    /// Removes and submits as many foreground reads as one call can. Returns whether more may remain.
    #[allow(unsafe_code, reason = "the kernel fills a buffer after the call")]
    fn push_reads(&mut self, file: RawFd, operations: &mut Vec<Started<Transfer>>) -> bool {
        let Self { ring, reads, free_buffers } = self;
        let mut entries = ring.submission();
        operations.retain(|operation| {
            let &Started { key, is_background: false, transfer: Transfer::Read(read) } = operation
            else {
                return true;
            };
            if entries.is_full() || reads.len() == COMPLETION_ENTRY_COUNT {
                return true;
            }
            let buffer = free_buffers.pop().unwrap_or_default();
            let index = reads.insert((key, read, buffer));
            let address = reads[index].2.get_prefix_mut(read.length).as_mut_ptr();
            let entry = opcode::Read::new(types::Fd(file), address, read.length as u32);
            let entry = entry.offset(read.offset).build().user_data(index as u64);
            // SAFETY: `address` has `read.length` bytes on the heap. `reads` owns them, and neither uses nor
            // frees them until their completion arrives.
            unsafe { entries.push(&entry) }.expect("the queue is not full");
            false
        });
        let (mut remaining_count, is_full) = (entries.len(), entries.is_full());
        drop(entries);
        while remaining_count > 0 {
            match ring.submit().map_err(|error| Errno::from_io_error(&error)) {
                Ok(submitted_count) => remaining_count -= submitted_count,
                Err(Some(Errno::INTR | Errno::AGAIN)) => std::thread::yield_now(),
                Err(error) => panic!("io_uring_enter failed on a valid ring: {error:?}"),
            }
        }
        is_full
    }
}

impl Ring {
    fn has_reads(&self) -> bool {
        !self.state.borrow().reads.is_empty()
    }

    fn take_completions(&self) -> Vec<Completion> {
        let RingState { ring, reads, free_buffers } = &mut *self.state.borrow_mut();
        let complete_read = |entry: io_uring::cqueue::Entry| {
            let (key, read, mut buffer) = reads.remove(entry.user_data() as usize);
            let outcome = match usize::try_from(entry.result()) {
                Ok(length) if length == read.length => Ok(read.copy_result(&mut buffer)),
                Ok(_) => Err(io::ErrorKind::UnexpectedEof.into()),
                Err(_) => Err(io::Error::from_raw_os_error(-entry.result())),
            };
            if free_buffers.len() < MAX_FREE_BUFFERS {
                free_buffers.push(buffer);
            }
            (key, outcome)
        };
        ring.completion().map(complete_read).collect()
    }
}

impl Drop for RingState {
    /// The kernel may still write to the buffers in flight.
    fn drop(&mut self) {
        self.reads.drain().for_each(|(_, _, buffer)| std::mem::forget(buffer));
    }
}
