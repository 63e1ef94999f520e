//! One cache directory and its data file, which grows up to the capacity as it is used.
//!
//! After a failure the device is *degraded*: the file no longer grows, and unless the device is only full,
//! nothing is written. [`Device::probe_health`] ends that. It also decides whether a failed read was a failure of
//! the device, or only of those bytes. A device that is stalled, or still opening, is neither read nor written.

use std::collections::VecDeque;
use std::fs::File;
use std::io::{self, ErrorKind};
use std::num::NonZeroU64;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use futures::executor::block_on;
use logkv_runtime::Environment;
use metrics::counter;
use parking_lot::Mutex;
use rustix::fs::{FallocateFlags, fallocate};

use super::file::{self, AlignedBuffer};
use super::queue::{DeviceQueue, DiskError};
use super::scheduler::{BackgroundCause, MAX_TRANSFER_BYTES, Refusal};
use super::space::{Extents, Space, locate_range};
use crate::cache::CacheDirectory;

/// The file grows by an eighth, up to this size. Growing it stalls its reads, so that must be rare.
const MAX_GROWTH_BYTES: u64 = 64 << 20;
/// The pieces of one write that are queued or in flight.
const MAX_PENDING_WRITES: usize = 4;
/// The first byte of a probe's page. It is not 0, which a lost write may also leave.
const PROBE_BYTE: u8 = 0xa5;

/// Bytes of a data file. They are free again when this is dropped, so a pending read holds it.
pub(in crate::cache) struct Allocation {
    pub extents: Extents,
    pub device: Arc<Device>,
}

impl Allocation {
    /// Returns whether its device is not stalled.
    pub fn is_readable(&self) -> bool {
        !self.device.is_stalled()
    }

    /// Overwrites `range` of its bytes, which has an aligned start, with zeros. Blocks.
    pub fn erase_range(&self, range: Range<u64>) -> io::Result<()> {
        let zeros = vec![0; (range.end - range.start) as usize].into();
        self.device.write_pieces(self, range.start, zeros, BackgroundCause::Write)
    }
}

impl Drop for Allocation {
    fn drop(&mut self) {
        let mut space = self.device.space.lock();
        self.extents.drain(..).for_each(|extent| space.release_range(extent));
    }
}

pub(super) struct DataFile {
    pub queue: Arc<DeviceQueue>,
    path: Option<PathBuf>,
    /// True on tmpfs, which has no device to wait for.
    pub is_in_memory: bool,
}

pub(in crate::cache) struct Device {
    environment: Environment,
    pub directory: PathBuf,
    pub is_unlinked: bool,
    /// Every allocation and every write is a multiple of this.
    alignment_bytes: u64,
    /// It only grows.
    capacity_bytes: AtomicU64,
    is_capacity_estimated: bool,
    node_count: NonZeroU64,
    /// The part of `capacity_bytes` that can be written now.
    usable_bytes: AtomicU64,
    /// True until [`Self::open`] has ended. The free space may then still hold an earlier process's objects.
    is_opening: AtomicBool,
    /// Whether a read has failed since the last probe.
    has_failed_read: AtomicBool,
    file: OnceLock<DataFile>,
    space: Mutex<Space>,
    /// Held while the file grows. It is the growth that failed last, which a probe repeats, or 0.
    failed_growth_bytes: Mutex<u64>,
    /// Held while the catalog is saved.
    pub catalog_lock: Mutex<()>,
}

impl Device {
    /// Does no I/O. [`Self::open`] must follow.
    pub(super) fn new(
        environment: &Environment,
        directory: &CacheDirectory,
        alignment_bytes: u64,
        is_unlinked: bool,
    ) -> Arc<Self> {
        let device = Self {
            environment: environment.clone(),
            directory: directory.path.clone(),
            is_unlinked,
            alignment_bytes,
            capacity_bytes: 0.into(),
            is_capacity_estimated: directory.is_capacity_estimated,
            node_count: directory.node_count,
            usable_bytes: 0.into(),
            is_opening: true.into(),
            has_failed_read: false.into(),
            file: OnceLock::new(),
            space: Mutex::default(),
            failed_growth_bytes: Mutex::default(),
            catalog_lock: Mutex::default(),
        };
        device.raise_capacity(directory.capacity_bytes);
        Arc::new(device)
    }

    /// Opens the data file, whose contents `load_catalog` claims before any other use. The device is degraded if
    /// its directory cannot be used. Blocks for as long as the disk stalls.
    pub fn open(&self, unlinked_file: Option<File>, load_catalog: impl FnOnce()) {
        let outcome = match unlinked_file {
            Some(file) => self.adopt_file(file, None),
            None => self.open_file(),
        };
        match outcome {
            Ok(_) => {
                load_catalog();
                self.usable_bytes.store(self.get_capacity(), SeqCst);
            }
            Err(error) => self.record_failure(&error, 0),
        }
        self.is_opening.store(false, SeqCst);
    }

    /// Fails while the device is opening or stalled, when any operation on its directory might block.
    pub fn check_progress(&self) -> io::Result<()> {
        match self.is_opening.load(SeqCst) || self.is_stalled() {
            true => Err(DiskError::Refused(Refusal::Stalled).into()),
            false => Ok(()),
        }
    }

    pub fn get_capacity(&self) -> u64 {
        self.capacity_bytes.load(SeqCst)
    }

    /// Returns whether the capacity has grown. The next probe then makes it usable.
    pub fn raise_capacity(&self, capacity_bytes: u64) -> bool {
        let capacity_bytes = capacity_bytes / self.alignment_bytes * self.alignment_bytes;
        self.capacity_bytes.fetch_max(capacity_bytes, SeqCst) < capacity_bytes
    }

    fn open_file(&self) -> io::Result<&DataFile> {
        if self.file.get().is_some() || self.is_unlinked {
            return self.get_file();
        }
        let (file, path) = file::open_data_file(&self.directory)?;
        self.adopt_file(file, Some(path))
    }

    fn adopt_file(&self, file: File, path: Option<PathBuf>) -> io::Result<&DataFile> {
        let file_bytes = file.metadata()?.len();
        if self.is_capacity_estimated {
            self.raise_capacity(file_bytes);
        }
        let size_bytes = file_bytes.min(self.get_capacity());
        let size_bytes = size_bytes - size_bytes % self.alignment_bytes;
        file.set_len(size_bytes)?;
        let is_in_memory = !self.environment.is_simulated() && !file::enable_direct_io(&file)?;
        self.space.lock().extend_to(size_bytes);
        let context = format!("cannot use the cache in {}", self.directory.display());
        let queue = DeviceQueue::new(&self.environment, file, self.node_count, context);
        Ok(self.file.get_or_init(|| DataFile { queue, path, is_in_memory }))
    }

    pub(super) fn get_file(&self) -> io::Result<&DataFile> {
        self.file.get().ok_or_else(|| io::Error::other("the data file is not open"))
    }

    /// Returns the path of the data file with another `extension`. Fails while the device is stalled.
    pub fn get_sibling_path(&self, extension: &str) -> io::Result<PathBuf> {
        let DataFile { queue, path, .. } = self.get_file()?;
        queue.check_stall()?;
        Ok(path.as_ref().ok_or(ErrorKind::NotFound)?.with_extension(extension))
    }

    /// Atomically replaces the file at [`Self::get_sibling_path`], without a sync. Blocks.
    pub fn replace_sibling_file(&self, extension: &str, bytes: &[u8]) -> io::Result<()> {
        let temporary_path = self.get_sibling_path(&format!("{extension}-new"))?;
        let mut file = file::open_private_file(&temporary_path)?;
        io::Write::write_all(&mut file, bytes).and_then(|()| file.set_len(bytes.len() as u64))?;
        std::fs::rename(temporary_path, self.get_sibling_path(extension)?)?;
        counter!("logkv_cache_disk_written_bytes_total").increment(bytes.len() as u64);
        Ok(())
    }

    fn is_stalled(&self) -> bool {
        self.file.get().is_some_and(|file| file.queue.is_stalled())
    }

    pub(super) fn is_in_memory(&self) -> bool {
        self.file.get().is_some_and(|file| file.is_in_memory)
    }

    pub(super) fn get_used_size(&self) -> u64 {
        self.space.lock().get_used_size()
    }

    pub(super) fn get_usable_size(&self) -> u64 {
        if self.is_stalled() { 0 } else { self.usable_bytes.load(SeqCst) }
    }

    /// Degrades the device to `usable_bytes`.
    pub(super) fn record_failure(&self, error: &io::Error, usable_bytes: u64) {
        tracing::debug!(%error, "cannot write to the cache");
        counter!("logkv_cache_write_errors_total").increment(1);
        self.usable_bytes.fetch_min(usable_bytes, SeqCst);
    }

    /// Makes the next probe check the device, after a read that failed or returned wrong bytes.
    pub fn record_failed_read(&self) {
        self.has_failed_read.store(true, SeqCst);
    }

    /// Checks a device that is degraded or has failed a read, and sets its usable size from the outcome. Blocks.
    pub fn probe_health(self: &Arc<Self>) -> io::Result<()> {
        self.check_progress()?;
        let (mut growth_bytes, capacity_bytes) =
            (self.failed_growth_bytes.lock(), self.get_capacity());
        let is_degraded = self.usable_bytes.load(SeqCst) < capacity_bytes;
        if !self.has_failed_read.swap(false, SeqCst) && !is_degraded {
            return Ok(());
        }
        self.open_file()?;
        let has_free_page = self.take_free_bytes(self.alignment_bytes).is_some();
        let growth = match is_degraded || !has_free_page {
            true => self.grow_file(growth_bytes.max(self.alignment_bytes)),
            false => Ok(()),
        };
        let verification = self.verify_free_page();
        let usable_bytes = match (&growth, &verification) {
            (Ok(()), Ok(())) => capacity_bytes,
            (Err(error), Ok(())) if is_disk_full(error) => self.space.lock().get_size(),
            _ => 0,
        };
        self.usable_bytes.store(usable_bytes, SeqCst);
        if growth.is_ok() {
            *growth_bytes = 0;
        }
        verification.and(growth)
    }

    /// Writes a free page, if there is one, and reads it back. A write repairs a bad sector, so one does not fail this.
    fn verify_free_page(self: &Arc<Self>) -> io::Result<()> {
        let Some(allocation) = self.take_free_bytes(self.alignment_bytes) else { return Ok(()) };
        let (offset, length) = (allocation.extents[0].start, self.alignment_bytes as usize);
        let verify = move |file: &File| {
            let [mut written, mut read] =
                [&[PROBE_BYTE][..], &[]].map(|prefix| AlignedBuffer::copy_from(prefix, length));
            let (written, read) = (written.get_prefix_mut(length), read.get_prefix_mut(length));
            file.write_all_at(written, offset)?;
            let cause = match file.read_exact_at(read, offset) {
                Ok(()) if read == written => return Ok(()),
                Ok(()) => "it has other bytes".to_owned(),
                Err(error) => error.to_string(),
            };
            Err(io::Error::other(format!("a written page cannot be read back: {cause}")))
        };
        self.run_writes(BackgroundCause::Write, [(self.alignment_bytes, verify)])
    }

    /// Reserves the blocks too, so that a full disk is found before a download and not after it.
    fn grow_file(&self, growth_bytes: u64) -> io::Result<()> {
        let start = self.space.lock().get_size();
        let end = (start + growth_bytes).next_multiple_of(self.alignment_bytes);
        let end = end.min(self.get_capacity());
        if start == end {
            return Ok(());
        }
        let grow = move |file: &File| {
            match fallocate(file, FallocateFlags::empty(), start, end - start) {
                Ok(()) => Ok(()),
                Err(rustix::io::Errno::OPNOTSUPP) => file.set_len(end),
                // A part of the range may have been allocated.
                Err(error) => file.set_len(start).and(Err(error.into())),
            }
        };
        self.run_writes(BackgroundCause::Write, [(0, grow)])?;
        self.space.lock().extend_to(end);
        Ok(())
    }

    /// Runs `writes`, each with its length, on the data file. Blocks until they end or the device stalls, so that
    /// the caller's locks are released in either case.
    pub(super) fn run_writes(
        &self,
        cause: BackgroundCause,
        writes: impl IntoIterator<Item = (u64, impl FnOnce(&File) -> io::Result<()> + Send + 'static)>,
    ) -> io::Result<()> {
        let (queue, mut writes) = (&self.get_file()?.queue, writes.into_iter());
        if self.is_in_memory() || self.environment.is_simulated() {
            return writes.try_for_each(|(_, write)| write(&queue.file));
        }
        let mut outcomes =
            writes.map(|(length, write)| queue.start_write(cause, length, Box::new(write)));
        let mut pending: VecDeque<_> = outcomes.by_ref().take(MAX_PENDING_WRITES).collect();
        while let Some(outcome) = pending.pop_front() {
            block_on(outcome)?;
            pending.extend(outcomes.next());
        }
        Ok(())
    }

    fn take_free_bytes(self: &Arc<Self>, size_bytes: u64) -> Option<Allocation> {
        let extents = self.space.lock().allocate_extents(size_bytes)?;
        Some(Allocation { extents, device: self.clone() })
    }

    /// Returns `None` if the usable size has fewer free bytes than `size_bytes`, which is aligned. Blocks.
    pub(super) fn allocate_bytes(self: &Arc<Self>, size_bytes: u64) -> Option<Allocation> {
        self.check_progress().ok()?;
        let mut failed_growth_bytes = self.failed_growth_bytes.lock();
        let needed_bytes = self.get_used_size() + size_bytes;
        let file_bytes = self.space.lock().get_size();
        if needed_bytes > self.get_usable_size() {
            return None;
        }
        if needed_bytes > file_bytes {
            let growth_bytes =
                (needed_bytes - file_bytes).max(MAX_GROWTH_BYTES.min(file_bytes / 8));
            if let Err(error) = self.grow_file(growth_bytes) {
                self.record_failure(&error, if is_disk_full(&error) { file_bytes } else { 0 });
                *failed_growth_bytes = growth_bytes;
            }
        }
        self.take_free_bytes(size_bytes)
    }

    /// Allocates `extents`, in which an earlier process stored `size_bytes`, if they are valid and free.
    pub fn claim_extents(
        self: &Arc<Self>,
        extents: Extents,
        size_bytes: u64,
    ) -> Option<Allocation> {
        let mut allocation = Allocation { extents: Vec::new(), device: self.clone() };
        for extent in extents {
            let is_claimed = self.space.lock().claim_range(extent.clone());
            allocation.extents.push(is_claimed.then_some(extent)?);
        }
        let lengths = allocation.extents.iter().map(|extent| extent.end - extent.start);
        (lengths.sum::<u64>() == size_bytes.next_multiple_of(self.alignment_bytes))
            .then_some(allocation)
    }

    /// Overwrites the free bytes with zeros, and empties the data files that other processes have left. Blocks.
    pub fn erase_free_bytes(self: &Arc<Self>) -> io::Result<()> {
        self.check_progress()?;
        let (zeros, mut offset) =
            (Bytes::from(vec![0; MAX_PENDING_WRITES * MAX_TRANSFER_BYTES as usize]), 0);
        loop {
            // An allocation waits, instead of finding fewer bytes than an eviction has freed for it.
            let _guard = self.failed_growth_bytes.lock();
            let mut space = self.space.lock();
            let Some(Range { start, end }) = space.find_free_range(offset) else { break };
            offset = end.min(start + zeros.len() as u64);
            assert!(space.claim_range(start..offset), "the bytes {start}..{offset} must be free");
            drop(space);
            let extents = std::iter::once(start..offset).collect();
            let allocation = Allocation { extents, device: self.clone() };
            self.write_pieces(
                &allocation,
                0,
                zeros.slice(..(offset - start) as usize),
                BackgroundCause::Write,
            )?;
        }
        if self.is_unlinked { Ok(()) } else { file::truncate_unused_data_files(&self.directory) }
    }

    /// Writes `bytes` at the aligned `offset` of `allocation`. Blocks.
    pub(super) fn write_pieces(
        &self,
        allocation: &Allocation,
        offset: u64,
        mut bytes: Bytes,
        cause: BackgroundCause,
    ) -> io::Result<()> {
        assert!(offset.is_multiple_of(self.alignment_bytes), "offset {offset} must be aligned");
        let size_bytes = (bytes.len() as u64).next_multiple_of(self.alignment_bytes);
        let pieces =
            locate_range(&allocation.extents, offset..offset + size_bytes, MAX_TRANSFER_BYTES);
        let mut parts = pieces.iter().map(|&Range { start, end }| {
            let length = (end - start) as usize;
            (start, length, bytes.split_to(length.min(bytes.len())))
        });
        if self.is_in_memory() {
            let file = &self.get_file()?.queue.file;
            parts.try_for_each(|(start, length, part)| {
                file.write_all_at(&part, start)?;
                file.write_all_at(&vec![0; length - part.len()], start + part.len() as u64)
            })?;
        } else {
            self.run_writes(
                cause,
                parts.map(|(start, length, part)| {
                    let write = move |file: &File| file::write_aligned(file, start, &part, length);
                    (length as u64, write)
                }),
            )?;
        }
        counter!("logkv_cache_disk_writes_total").increment(pieces.len() as u64);
        counter!("logkv_cache_disk_written_bytes_total").increment(size_bytes);
        Ok(())
    }
}

fn is_disk_full(error: &io::Error) -> bool {
    use ErrorKind::{FileTooLarge, QuotaExceeded, StorageFull};
    matches!(error.kind(), StorageFull | QuotaExceeded | FileTooLarge)
}
