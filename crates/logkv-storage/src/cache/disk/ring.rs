//! A thread that reads one file through io_uring.
//!
//! It submits waiting requests in batches, and sleeps in the last system call until a read completes.
//! A read of an eventfd is always in flight, so that a new request can wake it.

use std::fs::File;
use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::sync::Arc;

use io_uring::{IoUring, opcode, types};
use logkv_runtime::ThreadPool;
use parking_lot::Mutex;
use rustix::event::{EventfdFlags, eventfd};
use rustix::io::Errno;
use slab::Slab;

use super::file::AlignedBuffer;
use super::reader::{ReadRequest, ReadResponse, THREAD_COUNT};

const RING_ENTRY_COUNT: usize = 256;
/// Submitting a read takes several microseconds. With larger batches the device, this thread and the
/// readers would work one after another instead of at once.
const MAX_BATCH_READS: usize = 16;

#[derive(Default)]
struct Queue {
    requests: Vec<ReadRequest>,
    /// Whether the thread may be waiting, and no one has written to the eventfd since.
    needs_wake: bool,
    is_closed: bool,
}

struct Shared {
    queue: Mutex<Queue>,
    event: OwnedFd,
}

pub(super) struct Ring(Arc<Shared>);

impl Ring {
    pub fn start(file: Arc<File>) -> io::Result<Self> {
        let ring = IoUring::new(RING_ENTRY_COUNT as u32)?;
        // Linux 5.6 added this feature together with `IORING_OP_READ`.
        if !ring.params().is_feature_rw_cur_pos() {
            return Err(io::ErrorKind::Unsupported.into());
        }
        // The kernel starts a thread for each read that finds the device's queue full. Before Linux 5.15,
        // their number cannot be limited.
        drop(ring.submitter().register_iowq_max_workers(&mut [THREAD_COUNT as u32; 2]));
        let event = eventfd(0, EventfdFlags::CLOEXEC)?;
        let shared = Arc::new(Shared { queue: Mutex::default(), event });
        let driver = Driver { ring, file, shared: shared.clone(), reads: Slab::new() };
        ThreadPool::Request.start_thread("disk", move || driver.serve_requests())?;
        Ok(Self(shared))
    }

    pub fn submit_request(&self, request: ReadRequest) {
        self.update_queue(|queue| queue.requests.push(request));
    }

    fn update_queue(&self, update: impl FnOnce(&mut Queue)) {
        let mut queue = self.0.queue.lock();
        update(&mut queue);
        if std::mem::take(&mut queue.needs_wake) {
            drop(queue);
            rustix::io::write(&self.0.event, &1u64.to_ne_bytes())
                .expect("an eventfd that is read after each write cannot overflow");
        }
    }
}

impl Drop for Ring {
    fn drop(&mut self) {
        self.update_queue(|queue| queue.is_closed = true);
    }
}

/// `None` for the read of the eventfd.
type Response = Option<ReadResponse>;

struct Driver {
    ring: IoUring,
    file: Arc<File>,
    shared: Arc<Shared>,
    /// The reads in flight, by their `user_data`. Invariant: at most [`RING_ENTRY_COUNT`].
    reads: Slab<(AlignedBuffer, Response)>,
}

impl Driver {
    fn serve_requests(mut self) {
        let (mut batch, mut is_event_armed) = (Vec::new(), false);
        loop {
            let mut queue = self.shared.queue.lock();
            let is_closed = queue.is_closed;
            let free_count = (RING_ENTRY_COUNT - 1).saturating_sub(self.reads.len());
            let request_count = queue.requests.len().min(free_count).min(MAX_BATCH_READS);
            batch.extend(queue.requests.drain(..request_count));
            let should_wait = request_count < MAX_BATCH_READS;
            queue.needs_wake = should_wait;
            drop(queue);
            for (range, response) in batch.drain(..) {
                let length = range.end - range.start;
                self.push_read(self.file.as_raw_fd(), range.start, length, Some(response));
            }
            if !is_closed && !std::mem::replace(&mut is_event_armed, true) {
                self.push_read(self.shared.event.as_raw_fd(), 0, size_of::<u64>() as u64, None);
            }
            if self.reads.is_empty() {
                return;
            }
            match self
                .ring
                .submit_and_wait(should_wait.into())
                .map_err(|error| Errno::from_io_error(&error))
            {
                Ok(_) | Err(Some(Errno::INTR | Errno::AGAIN | Errno::BUSY)) => {}
                Err(error) => panic!("io_uring_enter failed on a valid ring: {error:?}"),
            }
            self.shared.queue.lock().needs_wake = false;
            is_event_armed &= !self.complete_reads();
        }
    }

    fn push_read(&mut self, descriptor: i32, offset: u64, length: u64, response: Response) {
        let key = self.reads.insert((AlignedBuffer::new(length), response));
        let address = self.reads[key].0.as_mut_slice().as_mut_ptr();
        let read = opcode::Read::new(types::Fd(descriptor), address, length as u32);
        let entry = read.offset(offset).build().user_data(key as u64);
        #[allow(unsafe_code, reason = "the kernel writes to the buffer after the call returns")]
        // SAFETY: `address` has `length` bytes on the heap. `reads` owns them, and neither uses nor frees
        // them until their completion arrives.
        let outcome = unsafe { self.ring.submission().push(&entry) };
        outcome.expect("the ring has an entry for each read in flight");
    }

    /// Returns whether the read of the eventfd was among them.
    fn complete_reads(&mut self) -> bool {
        let mut has_event = false;
        for entry in self.ring.completion() {
            let (mut buffer, response) = self.reads.remove(entry.user_data() as usize);
            let outcome = match usize::try_from(entry.result()) {
                Ok(length) if length == buffer.as_mut_slice().len() => Ok(buffer.into_bytes()),
                Ok(_) => Err(io::ErrorKind::UnexpectedEof.into()),
                Err(_) => Err(io::Error::from_raw_os_error(-entry.result())),
            };
            match response {
                Some(response) => response.send_outcome(outcome),
                None => has_event = true,
            }
        }
        has_event
    }
}

impl Drop for Driver {
    /// After a panic, the kernel may still write to the buffers in flight.
    fn drop(&mut self) {
        self.reads.drain().for_each(|(buffer, _)| std::mem::forget(buffer));
    }
}
