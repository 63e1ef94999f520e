//! The files of deleted objects, which later uploads overwrite if the bucket is on tmpfs.
//!
//! There, allocating and freeing a file's pages costs twice as much as copying its bytes
//! (journal/bucket-stand-in.md). On a disk nothing is kept.

use std::collections::VecDeque;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use parking_lot::Mutex;
use tempfile::{NamedTempFile, TempPath};

const MIN_FILE_BYTES: u64 = 256 << 10;
const MAX_TOTAL_BYTES: u64 = 2 << 30;
/// The spare files take at most this share of the stored bytes.
const STORED_BYTES_PER_SPARE_BYTE: u64 = 8;

pub(crate) struct SpareFiles {
    is_enabled: bool,
    /// Each with its size, oldest first. Dropping a path deletes its file.
    files: Mutex<VecDeque<(u64, TempPath)>>,
}

#[cfg(target_os = "linux")]
fn is_tmpfs(directory: &Path) -> io::Result<bool> {
    const TMPFS_MAGIC: rustix::fs::FsWord = 0x0102_1994;
    Ok(rustix::fs::statfs(directory)?.f_type == TMPFS_MAGIC)
}

#[cfg(not(target_os = "linux"))]
fn is_tmpfs(_: &Path) -> io::Result<bool> {
    Ok(false)
}

impl SpareFiles {
    pub(crate) fn new(directory: &Path) -> io::Result<Self> {
        Ok(Self { is_enabled: is_tmpfs(directory)?, files: Mutex::default() })
    }

    pub(crate) fn is_enabled(&self) -> bool {
        self.is_enabled
    }

    /// Keeps `file`, which is open for a download, from being overwritten until it is closed.
    pub(crate) fn protect_file(&self, file: &File) -> io::Result<()> {
        if self.is_enabled { file.lock_shared() } else { Ok(()) }
    }

    /// Removes `path`, and may keep its file at the path of a new staging file.
    pub(crate) fn remove_file(
        &self,
        path: &Path,
        create_staging_file: impl FnOnce() -> io::Result<NamedTempFile>,
        stored_bytes: u64,
    ) -> io::Result<()> {
        let metadata = self.is_enabled.then(|| fs::metadata(path)).transpose()?;
        let Some(metadata) =
            metadata.filter(|file| file.len() >= MIN_FILE_BYTES && file.nlink() == 1)
        else {
            return fs::remove_file(path);
        };
        let spare_path = create_staging_file()?.into_temp_path();
        fs::rename(path, &spare_path)?;
        let mut files = self.files.lock();
        files.push_back((metadata.len(), spare_path));
        let mut total_bytes: u64 = files.iter().map(|(size_bytes, _)| size_bytes).sum();
        let mut evicted = Vec::new();
        while total_bytes > MAX_TOTAL_BYTES.min(stored_bytes / STORED_BYTES_PER_SPARE_BYTE)
            && let Some((size_bytes, path)) = files.pop_front()
        {
            total_bytes -= size_bytes;
            evicted.push(path);
        }
        // The files are deleted after the lock is released.
        drop(files);
        Ok(())
    }

    /// Returns a file of about `size_bytes`, which the caller overwrites and truncates.
    pub(crate) fn take_file(&self, size_bytes: u64) -> Option<NamedTempFile> {
        let path = {
            let mut files = self.files.lock();
            let distances = files.iter().map(|(other, _)| other.abs_diff(size_bytes)).enumerate();
            let (index, distance) = distances.min_by_key(|(_, distance)| *distance)?;
            files.remove(Some(index).filter(|_| distance <= size_bytes / 2)?)?.1
        };
        let file = File::options().write(true).open(&path).ok()?;
        file.try_lock().ok()?;
        file.unlock().ok()?;
        Some(NamedTempFile::from_parts(file, path))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SIZE_BYTES: u64 = 1 << 20;

    #[test]
    fn file_is_reused_unless_it_is_being_read_or_over_the_limit() {
        let directory = tempfile::tempdir().unwrap();
        let spares = SpareFiles { is_enabled: true, files: Mutex::default() };
        let delete_object = |stored_bytes| {
            let path = directory.path().join("object");
            fs::write(&path, vec![1; SIZE_BYTES as usize]).unwrap();
            let download = File::open(&path).unwrap();
            spares.protect_file(&download).unwrap();
            spares.remove_file(&path, || NamedTempFile::new_in(&directory), stored_bytes).unwrap();
            assert!(!path.exists());
            download
        };
        drop(delete_object(1 << 30));
        assert!(spares.take_file(4 * SIZE_BYTES).is_none());
        assert_eq!(
            spares.take_file(SIZE_BYTES + 1).unwrap().as_file().metadata().unwrap().len(),
            SIZE_BYTES
        );
        let _download = delete_object(1 << 30);
        assert!(spares.take_file(SIZE_BYTES).is_none());
        drop(delete_object(SIZE_BYTES));
        assert!(spares.take_file(SIZE_BYTES).is_none());
        assert_eq!(fs::read_dir(&directory).unwrap().count(), 0);
    }
}
