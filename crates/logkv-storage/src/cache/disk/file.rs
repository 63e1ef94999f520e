//! The data file, and buffers that are aligned for direct I/O.

use std::cell::RefCell;
use std::fs::{self, File, TryLockError};
use std::io;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use bytes::Bytes;

use crate::cache::hot_keys::HOT_KEYS_EXTENSION;

/// The alignment of direct I/O, which every common device accepts.
pub(super) const PAGE_BYTES: usize = 4096;

thread_local! {
    /// For the thread's blocking transfers.
    static BUFFER: RefCell<AlignedBuffer> = RefCell::default();
}

/// Bytes that start at a multiple of [`PAGE_BYTES`], and stay there when the value moves.
#[derive(Default)]
pub(super) struct AlignedBuffer {
    bytes: Vec<u8>,
    start: usize,
}

impl AlignedBuffer {
    /// Returns `prefix`, followed by zeros up to `length`.
    pub fn copy_from(prefix: &[u8], length: usize) -> Self {
        assert!(prefix.len() <= length, "the prefix must not exceed length {length}");
        let mut bytes = Vec::<u8>::with_capacity(length + PAGE_BYTES);
        let start = bytes.as_ptr().addr().wrapping_neg() % PAGE_BYTES;
        bytes.resize(start, 0);
        bytes.extend_from_slice(prefix);
        bytes.resize(start + length, 0);
        Self { bytes, start }
    }

    /// Returns the first `length` bytes. A shorter buffer is replaced by zeros.
    pub fn get_prefix_mut(&mut self, length: usize) -> &mut [u8] {
        if self.bytes.len() < self.start + length {
            *self = Self::copy_from(&[], length.next_power_of_two());
        }
        &mut self.bytes[self.start..][..length]
    }
}

/// An aligned range of a data file, and the part of it that the reader needs.
#[derive(Clone, Copy)]
pub(super) struct Read {
    pub offset: u64,
    pub length: usize,
    /// From `offset`.
    pub result_start: usize,
    pub result_end: usize,
}

impl Read {
    /// The copy lets `buffer` serve the next read while it is in the processor's cache.
    pub fn copy_result(self, buffer: &mut AlignedBuffer) -> Bytes {
        Bytes::copy_from_slice(&buffer.get_prefix_mut(self.result_end)[self.result_start..])
    }

    /// Blocks.
    pub fn read_from(self, file: &File) -> io::Result<Bytes> {
        BUFFER.with_borrow_mut(|buffer| {
            file.read_exact_at(buffer.get_prefix_mut(self.length), self.offset)?;
            Ok(self.copy_result(buffer))
        })
    }
}

/// Writes `prefix`, followed by zeros up to the aligned `length`. The allocator aligns a large buffer, so most pieces
/// of an object need no copy. Blocks.
pub(super) fn write_aligned(
    file: &File,
    offset: u64,
    prefix: &[u8],
    length: usize,
) -> io::Result<()> {
    if prefix.len() == length && prefix.as_ptr().addr().is_multiple_of(PAGE_BYTES) {
        return file.write_all_at(prefix, offset);
    }
    BUFFER.with_borrow_mut(|buffer| {
        let bytes = buffer.get_prefix_mut(length);
        bytes[..prefix.len()].copy_from_slice(prefix);
        bytes[prefix.len()..].fill(0);
        file.write_all_at(bytes, offset)
    })
}

/// Opens or creates a file that only its owner can read, since its directory may be in `/tmp`.
pub(super) fn open_private_file(path: &Path) -> io::Result<File> {
    path.parent().map(fs::create_dir_all).transpose()?;
    File::options().read(true).write(true).create(true).truncate(false).mode(0o600).open(path)
}

/// Opens and locks the first data file in `directory` that no other process uses.
pub(super) fn open_data_file(directory: &Path) -> io::Result<(File, PathBuf)> {
    let mut index = 0;
    loop {
        let path = directory.join(format!("{index}.data"));
        let file = open_private_file(&path)?;
        match file.try_lock() {
            Ok(()) => return Ok((file, path)),
            Err(TryLockError::WouldBlock) => index += 1,
            Err(TryLockError::Error(error)) => return Err(error),
        }
    }
}

/// Empties each data file in `directory` that no process uses, and removes its lists of hot keys. Blocks.
pub(super) fn truncate_unused_data_files(directory: &Path) -> io::Result<()> {
    for path in list_paths(directory) {
        if path.extension().is_some_and(|name| name == "data") {
            let file = match File::options().write(true).open(&path) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => continue,
                outcome => outcome?,
            };
            match file.try_lock() {
                Ok(()) => {
                    file.set_len(0)?;
                    for extension in [HOT_KEYS_EXTENSION, &format!("{HOT_KEYS_EXTENSION}-new")] {
                        match fs::remove_file(path.with_extension(extension)) {
                            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                            outcome => outcome?,
                        }
                    }
                }
                Err(TryLockError::WouldBlock) => {}
                Err(TryLockError::Error(error)) => return Err(error),
            }
        }
    }
    Ok(())
}

/// The directory may be deleted at any time.
fn list_paths(directory: &Path) -> impl Iterator<Item = PathBuf> {
    fs::read_dir(directory).into_iter().flatten().flatten().map(|entry| entry.path())
}

/// Makes `file` bypass the page cache. Returns false if it is on tmpfs, which has no device to wait for.
#[cfg(target_os = "linux")]
pub(super) fn enable_direct_io(file: &File) -> io::Result<bool> {
    use rustix::fs::{FsWord, OFlags, fcntl_setfl, fstatfs};
    const TMPFS_MAGIC: FsWord = 0x0102_1994;

    let has_device = fstatfs(file)?.f_type != TMPFS_MAGIC;
    if has_device && let Err(error) = fcntl_setfl(file, OFlags::DIRECT | OFlags::NOATIME) {
        tracing::info!(%error, "the disk cache uses the page cache, since O_DIRECT is refused");
    }
    Ok(has_device)
}

/// Leaves `file` in the page cache, since only Linux has `O_DIRECT`.
#[cfg(not(target_os = "linux"))]
pub(super) fn enable_direct_io(_file: &File) -> io::Result<bool> {
    Ok(true)
}
