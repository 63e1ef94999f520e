//! The sparse file that holds the cached chunks of one object.

use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use bytes::Bytes;

const PARTIAL_EXTENSION: &str = "partial";
const COMPLETE_EXTENSION: &str = "object";
/// Stands for `/` in a file name. Object names do not contain it.
const SEPARATOR: &str = "+";

pub(super) struct CacheFile {
    file: File,
    /// Without the extension.
    path: PathBuf,
    /// Whether each chunk has been written.
    chunks: Box<[AtomicBool]>,
    pub cached_size_bytes: AtomicU64,
    /// False once the file system has refused `RWF_NOWAIT`, as tmpfs does.
    supports_no_wait: AtomicBool,
}

impl CacheFile {
    /// Creates an empty file, or with `complete_size_bytes` opens a complete one.
    pub fn open(
        directory: &Path,
        name: &str,
        chunk_count: usize,
        complete_size_bytes: Option<u64>,
    ) -> io::Result<Self> {
        let path = directory.join(name.replace('/', SEPARATOR));
        let file = if complete_size_bytes.is_some() {
            File::open(path.with_added_extension(COMPLETE_EXTENSION))?
        } else {
            fs::create_dir_all(directory)?;
            // The file holds tenants' keys and values, and its directory may be in `/tmp`.
            let mut options = File::options();
            let options = options.read(true).write(true).create(true).truncate(true).mode(0o600);
            options.open(path.with_added_extension(PARTIAL_EXTENSION))?
        };
        Ok(Self {
            file,
            path,
            chunks: (0..chunk_count).map(|_| complete_size_bytes.is_some().into()).collect(),
            cached_size_bytes: complete_size_bytes.unwrap_or(0).into(),
            supports_no_wait: true.into(),
        })
    }

    pub fn has_chunks(&self, chunks: Range<usize>) -> bool {
        self.chunks[chunks].iter().all(|chunk| chunk.load(Ordering::Acquire))
    }

    /// Writes whole chunks, and returns the number of bytes that were not cached before.
    pub fn write_chunks(
        &self,
        offset: u64,
        bytes: &[u8],
        chunk_size_bytes: u64,
    ) -> io::Result<u64> {
        self.file.write_all_at(bytes, offset)?;
        let flags = &self.chunks[(offset / chunk_size_bytes) as usize..];
        let chunks = bytes.chunks(chunk_size_bytes as usize).zip(flags);
        let added = chunks.filter(|(_, flag)| !flag.swap(true, Ordering::Release));
        let added_bytes = added.map(|(chunk, _)| chunk.len() as u64).sum();
        self.cached_size_bytes.fetch_add(added_bytes, Ordering::Relaxed);
        if added_bytes > 0 && self.has_chunks(0..self.chunks.len()) {
            let get_path = |extension| self.path.with_added_extension(extension);
            // The name matters only to the next process; this one reads through the descriptor.
            drop(fs::rename(get_path(PARTIAL_EXTENSION), get_path(COMPLETE_EXTENSION)));
        }
        Ok(added_bytes)
    }

    /// Reads `range`, waiting for the disk if necessary.
    pub fn read(&self, range: Range<u64>) -> io::Result<Bytes> {
        let mut buffer = vec![0; (range.end - range.start) as usize];
        self.file.read_exact_at(&mut buffer, range.start)?;
        Ok(buffer.into())
    }

    /// Reads `range` if that does not wait for the disk.
    pub fn read_without_waiting(&self, range: Range<u64>) -> Option<Bytes> {
        #[cfg(target_os = "linux")]
        if self.supports_no_wait.load(Ordering::Relaxed) {
            use rustix::io::{Errno, ReadWriteFlags, preadv2};
            let mut buffer = vec![0; (range.end - range.start) as usize];
            let slices = &mut [io::IoSliceMut::new(&mut buffer)];
            match preadv2(&self.file, slices, range.start, ReadWriteFlags::NOWAIT) {
                Err(Errno::OPNOTSUPP) => self.supports_no_wait.store(false, Ordering::Relaxed),
                outcome => return (outcome == Ok(buffer.len())).then(|| buffer.into()),
            }
        }
        self.read(range).ok()
    }

    pub fn remove(&self) {
        for extension in [PARTIAL_EXTENSION, COMPLETE_EXTENSION] {
            // At most one of the names exists.
            drop(fs::remove_file(self.path.with_added_extension(extension)));
        }
    }
}

/// Deletes the partial files in `directory`, and returns the name and size of each complete object.
pub(super) fn list_complete_files(directory: &Path) -> io::Result<Vec<(String, u64)>> {
    fs::create_dir_all(directory)?;
    let mut objects = Vec::new();
    for entry in fs::read_dir(directory)? {
        let entry = entry?;
        match entry.file_name().to_string_lossy().rsplit_once('.') {
            Some((name, COMPLETE_EXTENSION)) => {
                objects.push((name.replace(SEPARATOR, "/"), entry.metadata()?.len()));
            }
            Some((_, PARTIAL_EXTENSION)) => fs::remove_file(entry.path())?,
            _ => {}
        }
    }
    Ok(objects)
}
