//! The disk tier: one data file, which grows up to the capacity as it is used.
//!
//! After a failure the disk is *degraded*: the file no longer grows, and unless the disk is only full,
//! nothing is written. [`Disk::probe_health`] ends that. A disk that is stalled is neither read nor written.

mod file;
mod reader;
#[cfg(target_os = "linux")]
mod ring;
mod space;
mod stall;
#[cfg(test)]
mod tests;

use std::fs::File;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, ready, try_join_all};
use logkv_runtime::{Environment, Task};
use metrics::{Counter, counter};
use parking_lot::Mutex;
use rustix::fs::{FallocateFlags, fallocate};
use tokio::sync::Semaphore;

pub(super) use self::file::open_private_file;
use self::file::{AlignedBuffer, PAGE_BYTES};
use self::reader::Reader;
pub(super) use self::space::Extents;
use self::space::{Space, locate_range};
use self::stall::StallMonitor;
use super::fair_queue::Permit;

/// A small read waits in the device for at most a few transfers of this size.
const MAX_TRANSFER_BYTES: u64 = 256 << 10;
/// The bytes in flight for compactions, replays and large reads.
const MAX_BULK_BYTES: usize = 1 << 20;
/// What a smaller one counts as, which limits their number to 64.
const MIN_BULK_READ_BYTES: u64 = 16 << 10;
/// The file grows by an eighth, up to this size. Growing it stalls its reads, so that must be rare.
const MAX_GROWTH_BYTES: u64 = 64 << 20;

/// Bytes of the data file. They are free again when this is dropped, so a read in flight holds it.
pub(super) struct Allocation {
    pub extents: Extents,
    space: Arc<Mutex<Space>>,
}

impl Drop for Allocation {
    fn drop(&mut self) {
        let mut space = self.space.lock();
        self.extents.drain(..).for_each(|extent| space.release_range(extent));
    }
}

/// `range` of the concatenated bytes of `allocations`.
pub(super) struct DiskRange {
    pub allocations: Vec<Arc<Allocation>>,
    pub range: Range<u64>,
}

impl DiskRange {
    fn locate_pieces(&self, range: Range<u64>) -> Extents {
        let extents = self.allocations.iter().flat_map(|allocation| &allocation.extents);
        locate_range(extents, range, MAX_TRANSFER_BYTES)
    }
}

struct DataFile {
    file: Arc<File>,
    path: Option<PathBuf>,
    /// False on tmpfs.
    has_device: bool,
    /// Started by the first read, so that a node whose state is in memory has no threads for it.
    reader: OnceLock<io::Result<Reader>>,
}

pub(super) struct Disk {
    environment: Environment,
    /// `None` if the data file is unlinked.
    directory: Option<PathBuf>,
    /// Every allocation and every transfer is a multiple of this.
    alignment_bytes: u64,
    capacity_bytes: u64,
    /// The part of `capacity_bytes` that can be written now.
    usable_bytes: AtomicU64,
    file: OnceLock<DataFile>,
    space: Arc<Mutex<Space>>,
    /// Held while the file grows. It is the growth that failed last, which a probe repeats, or 0.
    failed_growth_bytes: Mutex<u64>,
    bulk_bytes: Semaphore,
    pub stalls: Arc<StallMonitor>,
    /// A simulated disk does not stall.
    _stall_checks: Option<Task>,
    read_count: Counter,
    read_bytes: Counter,
    pub written_bytes: Counter,
}

impl Disk {
    /// Returns a disk that is degraded if `directory` cannot be used.
    pub fn open(
        environment: Environment,
        directory: &Path,
        capacity_bytes: u64,
        unlinked_file: Option<File>,
    ) -> Self {
        // A simulated disk needs no alignment, so it can have a capacity of a few small objects.
        let alignment_bytes = if environment.is_simulated() { 1 } else { PAGE_BYTES as u64 };
        let capacity_bytes = capacity_bytes / alignment_bytes * alignment_bytes;
        let stalls = Arc::<StallMonitor>::default();
        let context = format!("cannot use the cache in {}", directory.display());
        let checks = stalls.clone().check_operations(environment.clone(), context);
        let disk = Self {
            _stall_checks: (!environment.is_simulated()).then(|| environment.spawn_task(checks)),
            stalls,
            environment,
            directory: unlinked_file.is_none().then(|| directory.into()),
            alignment_bytes,
            capacity_bytes,
            usable_bytes: capacity_bytes.into(),
            file: OnceLock::new(),
            space: Arc::default(),
            failed_growth_bytes: Mutex::default(),
            bulk_bytes: Semaphore::new(MAX_BULK_BYTES),
            read_count: counter!("logkv_cache_disk_reads_total"),
            read_bytes: counter!("logkv_cache_disk_read_bytes_total"),
            written_bytes: counter!("logkv_cache_disk_written_bytes_total"),
        };
        disk.directory.as_deref().into_iter().for_each(file::remove_object_files);
        let outcome = match unlinked_file {
            Some(file) => disk.adopt_file(file, None),
            None => disk.open_file(),
        };
        if let Err(error) = outcome {
            disk.record_failure(&error, 0);
        }
        disk
    }

    fn open_file(&self) -> io::Result<&DataFile> {
        let (None, Some(directory)) = (self.file.get(), &self.directory) else {
            return self.get_file();
        };
        let (file, path) = file::open_data_file(directory)?;
        self.adopt_file(file, Some(path))
    }

    fn adopt_file(&self, file: File, path: Option<PathBuf>) -> io::Result<&DataFile> {
        let size_bytes = self.align_down(file.metadata()?.len()).min(self.capacity_bytes);
        file.set_len(size_bytes)?;
        let has_device = self.environment.is_simulated() || file::enable_direct_io(&file)?;
        self.space.lock().extend_to(size_bytes);
        let (file, reader) = (Arc::new(file), OnceLock::new());
        Ok(self.file.get_or_init(|| DataFile { file, path, has_device, reader }))
    }

    fn get_file(&self) -> io::Result<&DataFile> {
        self.file.get().ok_or_else(|| io::Error::other("the data file is not open"))
    }

    /// Returns the path of the data file with another `extension`.
    pub fn get_sibling_path(&self, extension: &str) -> io::Result<PathBuf> {
        Ok(self.get_file()?.path.as_ref().ok_or(ErrorKind::NotFound)?.with_extension(extension))
    }

    pub fn is_unlinked(&self) -> bool {
        self.directory.is_none()
    }

    fn align_down(&self, offset: u64) -> u64 {
        offset / self.alignment_bytes * self.alignment_bytes
    }

    pub fn align_up(&self, offset: u64) -> u64 {
        offset.next_multiple_of(self.alignment_bytes)
    }

    pub fn get_used_size(&self) -> u64 {
        self.space.lock().get_used_size()
    }

    pub fn get_usable_size(&self) -> u64 {
        if self.stalls.is_stalled() { 0 } else { self.usable_bytes.load(Relaxed) }
    }

    /// Returns whether the file is in memory, so that [`Self::read_without_waiting`] serves its reads.
    pub fn is_in_memory(&self) -> bool {
        self.file.get().is_some_and(|file| !file.has_device)
    }

    /// Degrades the disk to `usable_bytes`.
    fn record_failure(&self, error: &io::Error, usable_bytes: u64) {
        tracing::debug!(%error, "cannot write to the cache");
        counter!("logkv_cache_write_errors_total").increment(1);
        self.usable_bytes.fetch_min(usable_bytes, Relaxed);
    }

    /// Repeats what failed on a degraded disk, and restores its capacity if that works. Blocks.
    pub fn probe_health(&self) -> io::Result<()> {
        let mut growth_bytes = self.failed_growth_bytes.lock();
        if self.get_usable_size() == self.capacity_bytes {
            return Ok(());
        }
        self.open_file()?;
        self.grow_file(growth_bytes.max(self.alignment_bytes))?;
        *growth_bytes = 0;
        if let Some(allocation) = self.take_free_bytes(self.alignment_bytes) {
            self.write_pieces(&allocation, 0, &[0])?;
        }
        self.usable_bytes.store(self.capacity_bytes, Relaxed);
        Ok(())
    }

    /// Reserves the blocks too, so that a full disk is found before a download and not after it.
    fn grow_file(&self, growth_bytes: u64) -> io::Result<()> {
        let start = self.space.lock().get_size();
        let end = self.align_up(start + growth_bytes).min(self.capacity_bytes);
        if start == end {
            return Ok(());
        }
        self.run_write(move |file| {
            match fallocate(file, FallocateFlags::empty(), start, end - start) {
                Ok(()) => Ok(()),
                Err(rustix::io::Errno::OPNOTSUPP) => file.set_len(end),
                // A part of the range may have been allocated.
                Err(error) => file.set_len(start).and(Err(error.into())),
            }
        })?;
        self.space.lock().extend_to(end);
        Ok(())
    }

    /// Runs `write` on the data file. Blocks until it ends or the disk stalls.
    fn run_write<T: Send + 'static>(
        &self,
        write: impl FnOnce(&File) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let DataFile { file, has_device, .. } = self.get_file()?;
        if !has_device || self.environment.is_simulated() {
            return write(file);
        }
        let file = file.clone();
        self.stalls.run_write(move || write(&file))
    }

    fn take_free_bytes(&self, size_bytes: u64) -> Option<Allocation> {
        let extents = self.space.lock().allocate_extents(size_bytes)?;
        Some(Allocation { extents, space: self.space.clone() })
    }

    /// Returns `None` if the usable size has too few free bytes. Blocks.
    pub fn allocate_bytes(&self, size_bytes: u64) -> Option<Allocation> {
        let size_bytes = self.align_up(size_bytes);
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
                use ErrorKind::{FileTooLarge, QuotaExceeded, StorageFull};
                let is_full = matches!(error.kind(), StorageFull | QuotaExceeded | FileTooLarge);
                self.record_failure(&error, if is_full { file_bytes } else { 0 });
                *failed_growth_bytes = growth_bytes;
            }
        }
        self.take_free_bytes(size_bytes)
    }

    /// Allocates `extents`, in which an earlier process stored `size_bytes`, if they are valid and free.
    pub fn claim_extents(&self, extents: Extents, size_bytes: u64) -> Option<Allocation> {
        let mut allocation = Allocation { extents: Vec::new(), space: self.space.clone() };
        for extent in extents {
            let is_claimed = self.space.lock().claim_range(extent.clone());
            allocation.extents.push(is_claimed.then_some(extent)?);
        }
        let lengths = allocation.extents.iter().map(|extent| extent.end - extent.start);
        (lengths.sum::<u64>() == self.align_up(size_bytes)).then_some(allocation)
    }

    /// Empties the data files that processes which shared the directory have left. Blocks.
    pub fn truncate_unused_files(&self) -> io::Result<()> {
        self.directory.as_deref().map_or(Ok(()), file::truncate_unused_data_files)
    }

    /// Overwrites the free bytes with zeros. Blocks.
    pub fn erase_free_bytes(&self) -> io::Result<()> {
        let (zeros, mut offset) = (vec![0; MAX_TRANSFER_BYTES as usize], 0);
        loop {
            // An allocation waits, instead of finding fewer bytes than an eviction has freed for it.
            let _guard = self.failed_growth_bytes.lock();
            let mut space = self.space.lock();
            let Some(Range { start, end }) = space.find_free_range(offset) else { return Ok(()) };
            offset = end.min(start + MAX_TRANSFER_BYTES);
            assert!(space.claim_range(start..offset), "the bytes {start}..{offset} must be free");
            drop(space);
            let extents = std::iter::once(start..offset).collect();
            let allocation = Allocation { extents, space: self.space.clone() };
            self.write_pieces(&allocation, 0, &zeros[..(offset - start) as usize])?;
        }
    }

    /// Fills `allocation`, and returns it unless that fails. Blocks.
    pub fn write_bytes(&self, allocation: Allocation, bytes: &[u8]) -> Option<Arc<Allocation>> {
        self.write_at(&allocation, 0, bytes).then(|| Arc::new(allocation))
    }

    /// Writes `bytes` at the aligned `offset` of `allocation`, and returns whether that succeeded. Blocks.
    pub fn write_at(&self, allocation: &Allocation, offset: u64, bytes: &[u8]) -> bool {
        let outcome = self.write_pieces(allocation, offset, bytes);
        outcome.inspect_err(|error| self.record_failure(error, 0)).is_ok()
    }

    fn write_pieces(
        &self,
        allocation: &Allocation,
        offset: u64,
        mut bytes: &[u8],
    ) -> io::Result<()> {
        let (data, size_bytes) = (self.get_file()?, self.align_up(bytes.len() as u64));
        let mut buffer =
            data.has_device.then(|| AlignedBuffer::new(size_bytes.min(MAX_TRANSFER_BYTES)));
        for piece in
            locate_range(&allocation.extents, offset..offset + size_bytes, MAX_TRANSFER_BYTES)
        {
            let length = (piece.end - piece.start) as usize;
            let part = bytes.split_off(..length.min(bytes.len())).unwrap_or_default();
            let Some(mut aligned) = buffer.take() else {
                data.file.write_all_at(part, piece.start)?;
                continue;
            };
            aligned.as_mut_slice()[..part.len()].copy_from_slice(part);
            buffer = Some(self.run_write(move |file| {
                file.write_all_at(&aligned.as_mut_slice()[..length], piece.start).map(|()| aligned)
            })?);
        }
        self.written_bytes.increment(size_bytes);
        Ok(())
    }

    /// Reads `range` of the bytes in `allocation` on the calling thread, if the file is in memory.
    pub fn read_without_waiting(
        &self,
        allocation: &Allocation,
        range: Range<u64>,
    ) -> Option<Bytes> {
        let file = &self.file.get().filter(|file| !file.has_device)?.file;
        let mut buffer = vec![0; (range.end - range.start) as usize];
        let mut remainder = &mut buffer[..];
        for piece in locate_range(&allocation.extents, range, u32::MAX.into()) {
            let part = remainder.split_off_mut(..(piece.end - piece.start) as usize)?;
            file.read_exact_at(part, piece.start).ok()?;
        }
        Some(buffer.into())
    }

    /// Submits a client's read before the returned future is polled.
    pub fn start_read(
        self: Arc<Self>,
        location: DiskRange,
        permit: Permit,
    ) -> BoxFuture<'static, io::Result<Bytes>> {
        let mut read =
            async move { self.read_range(&location, false, Some(Arc::new(permit))).await }.boxed();
        (&mut read).now_or_never().map_or(read, |outcome| ready(outcome).boxed())
    }

    /// Reads `location`, and drops `permit` as soon as the device has answered. If it is large or
    /// `is_bulk`, it takes turns with the other such reads.
    pub async fn read_range(
        &self,
        location: &DiskRange,
        is_bulk: bool,
        permit: Option<Arc<Permit>>,
    ) -> io::Result<Bytes> {
        let Range { start, end } = location.range;
        let offset = self.align_down(start);
        let is_bulk = is_bulk || end - start > MAX_TRANSFER_BYTES;
        let bytes = match &location.locate_pieces(offset..self.align_up(end))[..] {
            [piece] => self.read_piece(piece.clone(), is_bulk, permit).await?,
            pieces => {
                let reads = pieces
                    .iter()
                    .map(move |piece| self.read_piece(piece.clone(), is_bulk, permit.clone()));
                try_join_all(reads.collect::<Vec<_>>()).await?.concat().into()
            }
        };
        Ok(extract_range(&bytes, start - offset..end - offset))
    }

    async fn read_piece(
        &self,
        range: Range<u64>,
        is_bulk: bool,
        permit: Option<Arc<Permit>>,
    ) -> io::Result<Bytes> {
        let (data, length) = (self.get_file()?, range.end - range.start);
        let _bulk_permit = match is_bulk {
            true => self.bulk_bytes.acquire_many(length.max(MIN_BULK_READ_BYTES) as u32).await.ok(),
            false => None,
        };
        self.read_count.increment(1);
        self.read_bytes.increment(length);
        if !data.has_device {
            return file::read_aligned_range(&data.file, range);
        }
        if self.environment.is_simulated() {
            let file = data.file.clone();
            let read = move || file::read_aligned_range(&file, range);
            return self.environment.run_blocking(read).await;
        }
        match data.reader.get_or_init(|| Reader::start(&data.file)) {
            Ok(reader) => {
                let read = reader.read_range(range, permit, self.stalls.start_operation()?);
                self.stalls.run_until_stalled(read).await?
            }
            Err(error) => Err(io::Error::other(format!("cannot start a disk thread: {error}"))),
        }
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
