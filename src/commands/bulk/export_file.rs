//! An output file that appears when it is complete, and whose writing can be resumed.
//!
//! The lines go to `FILE.partial`. `FILE.resume` holds a checkpoint and the length of `FILE.partial`
//! that was durable at that checkpoint. A new run cuts `FILE.partial` to that length.

use std::fs::{self, File, Permissions, TryLockError};
use std::io::Write;
use std::os::unix::fs::{OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

const FILE_MODE: u32 = 0o600;
const CHECKPOINT_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Serialize, Deserialize)]
struct ResumeFile<C> {
    size_bytes: u64,
    checkpoint: C,
}

pub struct ExportFile {
    path: PathBuf,
    /// `FILE.partial`, locked against a concurrent export.
    file: File,
    size_bytes: u64,
    /// When the next checkpoint is due.
    checkpoint_time: Instant,
}

fn read_resume_file<C: DeserializeOwned>(path: &Path) -> Option<ResumeFile<C>> {
    serde_json::from_slice(&fs::read(path).ok()?).ok()
}

impl ExportFile {
    /// Returns the file and, unless `restart` is set, the checkpoint of an interrupted export.
    pub fn open<C: DeserializeOwned>(path: &Path, restart: bool) -> Result<(Self, Option<C>)> {
        // The final rename would replace a device, a pipe or a link instead of writing to it.
        let path = fs::canonicalize(path).unwrap_or_else(|_| path.to_owned());
        if fs::symlink_metadata(&path).is_ok_and(|metadata| !metadata.is_file()) {
            bail!("--output {} is not a regular file; use standard output", path.display());
        }
        let partial_path = path.with_added_extension("partial");
        let file = File::options().append(true).create(true).mode(FILE_MODE).open(&partial_path);
        let file = file.with_context(|| format!("cannot create {}", partial_path.display()))?;
        if let Err(TryLockError::WouldBlock) = file.try_lock() {
            bail!("another export is writing {}", partial_path.display());
        }
        // The file may have existed with another mode.
        file.set_permissions(Permissions::from_mode(FILE_MODE))?;
        let (resume_path, file_size_bytes) =
            (path.with_added_extension("resume"), file.metadata()?.len());
        let resume = read_resume_file::<C>(&resume_path)
            .filter(|resume| !restart && resume.size_bytes <= file_size_bytes);
        if resume.is_none() {
            remove_if_present(&resume_path)?;
        }
        let size_bytes = resume.as_ref().map_or(0, |resume| resume.size_bytes);
        file.set_len(size_bytes)?;
        let export_file = Self { path, file, size_bytes, checkpoint_time: Instant::now() };
        Ok((export_file, resume.map(|resume| resume.checkpoint)))
    }

    /// Appends `lines`, and saves `checkpoint`, which describes their end, if one is due.
    pub fn append_lines(&mut self, lines: &[u8], checkpoint: Option<impl Serialize>) -> Result<()> {
        let mut append = || {
            self.file.write_all(lines)?;
            self.size_bytes += lines.len() as u64;
            match checkpoint.as_ref().filter(|_| Instant::now() >= self.checkpoint_time) {
                Some(checkpoint) => self.save_checkpoint(checkpoint),
                None => Ok(()),
            }
        };
        append().with_context(|| format!("cannot write {}.partial", self.path.display()))
    }

    fn save_checkpoint(&mut self, checkpoint: impl Serialize) -> Result<()> {
        self.file.sync_data()?;
        let resume_path = self.path.with_added_extension("resume");
        let temporary_path = resume_path.with_added_extension("new");
        let resume = ResumeFile { size_bytes: self.size_bytes, checkpoint };
        fs::write(&temporary_path, serde_json::to_vec(&resume)?)?;
        fs::rename(temporary_path, resume_path)?;
        self.checkpoint_time = Instant::now() + CHECKPOINT_INTERVAL;
        Ok(())
    }

    /// Gives the complete file its name.
    pub fn publish_file(self) -> Result<()> {
        let publish = || {
            self.file.sync_data()?;
            fs::rename(self.path.with_added_extension("partial"), &self.path)?;
            remove_if_present(&self.path.with_added_extension("resume"))
        };
        publish().with_context(|| format!("cannot write {}", self.path.display()))
    }
}

/// An export that failed before its first row leaves nothing behind.
impl Drop for ExportFile {
    fn drop(&mut self) {
        if self.size_bytes == 0 {
            fs::remove_file(self.path.with_added_extension("partial")).ok();
        }
    }
}

fn remove_if_present(path: &Path) -> Result<()> {
    match fs::remove_file(path) {
        Err(error) if error.kind() != std::io::ErrorKind::NotFound => {
            Err(error).with_context(|| format!("cannot delete {}", path.display()))
        }
        _ => Ok(()),
    }
}
