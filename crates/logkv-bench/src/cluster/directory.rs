//! The temporary directory of the benchmark's own cluster.
//!
//! A killed run cannot remove its directory, which in `/dev/shm` holds memory. So each run locks a
//! marker file in its own, and removes the directories whose marker no process has locked.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use tempfile::{NamedTempFile, TempDir};

const SHARED_MEMORY_DIRECTORY: &str = "/dev/shm";
const NAME_PREFIX: &str = "logkv-bench-";
/// A directory that `--data-dir` names has no such file, and is never removed.
const MARKER_FILE_NAME: &str = "temporary.lock";

/// Dropping it removes the directory.
pub struct TemporaryDirectory {
    directory: TempDir,
    _locked_marker: File,
}

impl TemporaryDirectory {
    pub fn create() -> Result<Self> {
        let parent = Some(PathBuf::from(SHARED_MEMORY_DIRECTORY)).filter(|path| path.is_dir());
        let parent = parent.unwrap_or_else(std::env::temp_dir);
        Self::create_in(&parent)
            .with_context(|| format!("cannot create a directory in {}", parent.display()))
    }

    fn create_in(parent: &Path) -> io::Result<Self> {
        for entry in fs::read_dir(parent).into_iter().flatten().flatten() {
            if is_abandoned(&entry).unwrap_or(false) {
                // A concurrent run may be removing it too.
                fs::remove_dir_all(entry.path()).ok();
            }
        }
        let directory = tempfile::Builder::new().prefix(NAME_PREFIX).tempdir_in(parent)?;
        // The marker gets its name only once it is locked.
        let marker = NamedTempFile::new_in(&directory)?;
        marker.as_file().lock()?;
        let _locked_marker = marker.persist(directory.path().join(MARKER_FILE_NAME))?;
        Ok(Self { directory, _locked_marker })
    }

    pub fn get_path(&self) -> &Path {
        self.directory.path()
    }
}

/// Returns whether `entry` is the directory of a run of this user that has ended.
fn is_abandoned(entry: &fs::DirEntry) -> io::Result<bool> {
    let metadata = entry.metadata()?;
    Ok(entry.file_name().to_string_lossy().starts_with(NAME_PREFIX)
        && metadata.is_dir()
        && metadata.uid() == rustix::process::geteuid().as_raw()
        && File::open(entry.path().join(MARKER_FILE_NAME))?.try_lock().is_ok())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn run_removes_only_the_directories_of_killed_runs() {
        let parent = tempfile::tempdir().unwrap();
        let create_directory = || TemporaryDirectory::create_in(parent.path()).unwrap();
        let (running, killed) = (create_directory(), create_directory());
        let data_directory = parent.path().join("logkv-bench-results");
        fs::create_dir(&data_directory).unwrap();
        // The end of a process releases its locks, and runs no destructor.
        killed._locked_marker.unlock().unwrap();
        let killed_path = killed.directory.keep();

        create_directory();

        assert!(!killed_path.exists());
        assert!(running.get_path().exists() && data_directory.exists());
    }
}
