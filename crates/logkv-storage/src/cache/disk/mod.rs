//! The disk tier: one data file on each device.
//!
//! An allocation is on one device, the least full one. So the devices share the reads, and one that fails or
//! stalls takes only its own objects with it.

mod batch;
mod counters;
mod device;
mod file;
mod queue;
#[cfg(target_os = "linux")]
mod ring;
mod scheduler;
mod space;
#[cfg(test)]
mod tests;

use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{join_all, try_join_all};
use logkv_runtime::Environment;
use smallvec::SmallVec;

pub use self::batch::batch_disk_reads;
use self::counters::CounterTable;
pub(super) use self::counters::ReadCounters;
pub(super) use self::device::{Allocation, Device};
use self::file::{PAGE_BYTES, Read};
pub(super) use self::queue::DiskError;
use self::queue::{DeviceQueue, PendingOperation};
use self::scheduler::MAX_TRANSFER_BYTES;
pub(super) use self::scheduler::{
    BackgroundCause, Class, DISK_QUEUE_LIMITS, OPERATION_COST_BYTES, Refusal,
};
pub(super) use self::space::Extents;
use self::space::locate_range;
use super::CacheDirectory;

/// `range` of the concatenated bytes of `allocations`.
pub(super) struct DiskRange {
    pub allocations: SmallVec<[Arc<Allocation>; 1]>,
    pub range: Range<u64>,
}

/// One transfer from a device, which has started.
pub(super) struct PieceRead {
    operation: PendingOperation,
    cause: Option<BackgroundCause>,
    length: u64,
}

type PlannedReads<'a> = SmallVec<[(&'a device::DataFile, Read); 1]>;

fn get_cause(class: &Class) -> Option<BackgroundCause> {
    if let Class::Background(cause) = class { Some(*cause) } else { None }
}

impl DiskRange {
    pub fn from_allocation(allocation: Arc<Allocation>, range: Range<u64>) -> Self {
        Self { allocations: [allocation].into(), range }
    }

    pub fn is_readable(&self) -> bool {
        self.allocations.iter().all(|allocation| allocation.is_readable())
    }

    /// Returns the reads whose results make up the range.
    fn plan_reads(&self, alignment_bytes: u64) -> std::io::Result<PlannedReads<'_>> {
        let (mut reads, Range { mut start, mut end }) = (SmallVec::new(), self.range.clone());
        for group in self.allocations.chunk_by(|a, b| Arc::ptr_eq(&a.device, &b.device)) {
            let file = group[0].device.get_file()?;
            let extents = group.iter().flat_map(|allocation| &allocation.extents);
            let mut position = start - start % alignment_bytes;
            let aligned_range = position..end.next_multiple_of(alignment_bytes);
            for piece in locate_range(extents.clone(), aligned_range, MAX_TRANSFER_BYTES) {
                let length = piece.end - piece.start;
                let read = Read {
                    offset: piece.start,
                    length: length as usize,
                    result_start: start.saturating_sub(position) as usize,
                    result_end: length.min(end - position) as usize,
                };
                reads.push((file, read));
                position += length;
            }
            let size_bytes = extents.map(|extent| extent.end - extent.start).sum();
            (start, end) = (start.saturating_sub(size_bytes), end.saturating_sub(size_bytes));
        }
        Ok(reads)
    }
}

pub(super) struct Disk {
    pub devices: Vec<Arc<Device>>,
    /// Every allocation and every transfer is a multiple of this.
    alignment_bytes: u64,
    pub counters: CounterTable,
    /// The foreground reads that were asked for, including those that are pending or were refused.
    pub requested_read_count: AtomicU64,
    pub refused_read_count: AtomicU64,
}

impl Disk {
    /// Returns devices that are not open yet. With `is_unlinked`, the first will use a file without a name.
    pub fn new(
        environment: &Environment,
        directories: &[CacheDirectory],
        mut is_unlinked: bool,
    ) -> Self {
        // A simulated disk needs no alignment, so it can have a capacity of a few small objects.
        let alignment_bytes = if environment.is_simulated() { 1 } else { PAGE_BYTES as u64 };
        let create_device = |directory| {
            Device::new(environment, directory, alignment_bytes, std::mem::take(&mut is_unlinked))
        };
        Self {
            devices: directories.iter().map(create_device).collect(),
            alignment_bytes,
            counters: CounterTable::default(),
            requested_read_count: 0.into(),
            refused_read_count: 0.into(),
        }
    }

    pub fn align_up(&self, offset: u64) -> u64 {
        offset.next_multiple_of(self.alignment_bytes)
    }

    pub fn get_stored_size(&self) -> u64 {
        self.devices.iter().map(|device| device.get_used_size()).sum()
    }

    /// Returns the part of [`Self::get_usable_size`] that is not free.
    pub fn get_used_size(&self) -> u64 {
        self.devices.iter().map(|device| device.get_used_size().min(device.get_usable_size())).sum()
    }

    pub fn get_usable_size(&self) -> u64 {
        self.devices.iter().map(|device| device.get_usable_size()).sum()
    }

    /// Returns whether a data file takes memory, as on tmpfs.
    pub fn is_in_memory(&self) -> bool {
        self.devices.iter().any(|device| device.is_in_memory())
    }

    /// Returns the mean time for which foreground reads have waited for a device.
    pub fn get_busy_time(&self) -> Duration {
        let sum: Duration = self.iterate_queues().map(DeviceQueue::get_busy_time).sum();
        sum / self.devices.len().max(1) as u32
    }

    /// Returns the foreground reads that are in the devices, in small reads.
    pub fn get_depth(&self) -> f64 {
        self.iterate_queues().map(DeviceQueue::get_depth).sum()
    }

    pub fn is_congested(&self) -> bool {
        self.iterate_queues().any(DeviceQueue::is_congested)
    }

    pub fn set_rewrite_urgency(&self, urgency: f64) {
        self.iterate_queues().for_each(|queue| queue.set_rewrite_urgency(urgency));
    }

    fn iterate_queues(&self) -> impl Iterator<Item = &DeviceQueue> {
        self.devices.iter().filter_map(|device| Some(&*device.get_file().ok()?.queue))
    }

    /// Reads the first page of each device that is in use, ahead of its queue and without a timeout.
    pub async fn probe_devices(&self) {
        let devices = self.devices.iter();
        let devices = devices.filter(|device| !device.is_in_memory() && device.get_used_size() > 0);
        let length = self.alignment_bytes as usize;
        let read = Read { offset: 0, length, result_start: 0, result_end: 0 };
        let files = devices.filter_map(|device| device.get_file().ok());
        let probes: Vec<_> = files.map(|file| file.queue.start_read(Class::Probe, read)).collect();
        join_all(probes).await;
    }

    /// Returns `None` if no device has enough free bytes. Blocks.
    pub fn allocate_bytes(&self, size_bytes: u64) -> Option<Allocation> {
        let mut devices: Vec<_> = self.devices.iter().collect();
        devices.sort_by_cached_key(|device| {
            (u128::from(device.get_used_size()) << 32) / u128::from(device.get_usable_size().max(1))
        });
        devices.into_iter().find_map(|device| device.allocate_bytes(self.align_up(size_bytes)))
    }

    /// Fills `allocation` with `bytes` and then zeros, since only free space is erased later. Returns it unless
    /// that fails. Blocks.
    pub fn write_bytes(
        &self,
        allocation: Allocation,
        mut bytes: Bytes,
        cause: BackgroundCause,
    ) -> Option<Arc<Allocation>> {
        let size_bytes: u64 =
            allocation.extents.iter().map(|extent| extent.end - extent.start).sum();
        if self.align_up(bytes.len() as u64) < size_bytes {
            let mut padded = bytes.to_vec();
            padded.resize(size_bytes as usize, 0);
            bytes = padded.into();
        }
        self.write_at(&allocation, 0, bytes, cause).then(|| Arc::new(allocation))
    }

    /// Writes `bytes` at the aligned `offset` of `allocation`, and returns whether that succeeded. Blocks.
    pub fn write_at(
        &self,
        allocation: &Allocation,
        offset: u64,
        bytes: Bytes,
        cause: BackgroundCause,
    ) -> bool {
        let outcome = allocation.device.write_pieces(allocation, offset, bytes, cause);
        outcome.inspect_err(|error| allocation.device.record_failure(error, 0)).is_ok()
    }

    /// Reads `range` of the bytes in `allocation` on the calling thread, if its file is in memory.
    pub fn read_without_waiting(
        &self,
        allocation: &Allocation,
        range: Range<u64>,
    ) -> Option<Bytes> {
        let device = Some(&allocation.device).filter(|device| device.is_in_memory())?;
        let file = &device.get_file().ok()?.queue.file;
        let mut buffer = vec![0; (range.end - range.start) as usize];
        let mut remainder = &mut buffer[..];
        for piece in locate_range(&allocation.extents, range, u32::MAX.into()) {
            let part = remainder.split_off_mut(..(piece.end - piece.start) as usize)?;
            file.read_exact_at(part, piece.start).ok()?;
        }
        Some(buffer.into())
    }

    pub async fn read_range(
        &self,
        location: &DiskRange,
        class: Class,
        counters: &ReadCounters,
    ) -> Result<Bytes, DiskError> {
        match location.plan_reads(self.alignment_bytes)?[..] {
            [(file, read)] => self.read_piece(file, read, &class, counters).await,
            ref reads => {
                let mut pieces = Vec::with_capacity(reads.len());
                for &(file, read) in reads {
                    pieces.push(self.read_piece(file, read, &class, counters));
                }
                Ok(batch_disk_reads(try_join_all(pieces)).await?.concat().into())
            }
        }
    }

    async fn read_piece(
        &self,
        file: &device::DataFile,
        read: Read,
        class: &Class,
        counters: &ReadCounters,
    ) -> Result<Bytes, DiskError> {
        if file.is_in_memory {
            counters.count_read(get_cause(class), read.length as u64);
            return Ok(read.read_from(&file.queue.file)?);
        }
        let mut piece = self.start_piece(file, read, class.clone());
        std::future::poll_fn(|context| self.poll_piece(&mut piece, counters, context)).await
    }

    /// Like [`Self::read_range`], if that takes one transfer from a device. [`Self::poll_piece`] must follow.
    pub fn try_start_read(&self, location: &DiskRange, class: Class) -> Option<PieceRead> {
        match location.plan_reads(self.alignment_bytes).ok()?[..] {
            [(file, read)] if !file.is_in_memory => Some(self.start_piece(file, read, class)),
            _ => None,
        }
    }

    fn start_piece(&self, file: &device::DataFile, read: Read, class: Class) -> PieceRead {
        let (cause, length) = (get_cause(&class), read.length as u64);
        if cause.is_none() {
            self.requested_read_count.fetch_add(1, Relaxed);
        }
        PieceRead { operation: file.queue.start_read(class, read), cause, length }
    }

    pub fn poll_piece(
        &self,
        piece: &mut PieceRead,
        counters: &ReadCounters,
        context: &mut Context<'_>,
    ) -> Poll<Result<Bytes, DiskError>> {
        let outcome = ready!(piece.operation.poll_unpin(context));
        match outcome {
            Ok(_) => counters.count_read(piece.cause, piece.length),
            Err(DiskError::Refused(_)) if piece.cause.is_none() => {
                self.refused_read_count.fetch_add(1, Relaxed);
            }
            Err(_) => {}
        }
        Poll::Ready(outcome)
    }
}

/// Returns `range` of `bytes`. A small part is copied, so that it does not keep the rest in memory.
pub(super) fn extract_range(bytes: &Bytes, range: Range<u64>) -> Bytes {
    let range = range.start as usize..range.end as usize;
    match range.len() < bytes.len() / 2 {
        true => Bytes::copy_from_slice(&bytes[range]),
        false => bytes.slice(range),
    }
}
