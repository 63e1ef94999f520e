//! Durable objects in one or two directories, with their keys in a sorted map.
//!
//! A PUT writes and syncs a file in `staging/`, renames it into `objects/`, syncs the directory and
//! only then adds the key to the map. So an object that any request has seen survives a power loss.
//! Methods that touch files block the calling thread.

use std::collections::{BTreeMap, HashSet};
use std::fs::{self, File, TryLockError};
use std::hash::{BuildHasher, RandomState};
use std::io;
use std::ops::Bound;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use parking_lot::{Mutex, MutexGuard, RwLock};
use rustix::fs::{Access, access};
use rustix::io::Errno;
use tempfile::{NamedTempFile, TempPath};

use crate::Statistics;
use crate::delete_markers::{DeleteMarkers, get_start_bound};
use crate::paths::{decode_path, encode_key};
use crate::spare_files::SpareFiles;

const OBJECTS_DIRECTORY: &str = "objects";
const STAGING_DIRECTORY: &str = "staging";
const LOCK_FILE: &str = "lock";
const STAGING_FILE_PREFIX: &str = ".tmp";
const LOG_PREFIX: &str = "log/";
const KEY_LOCK_COUNT: usize = 4096;
const LOCK_ATTEMPT_COUNT: usize = 100;
const LOCK_RETRY_DELAY: Duration = Duration::from_millis(20);

#[derive(Clone, Copy, Debug)]
pub(crate) struct ObjectMetadata {
    pub size_bytes: u64,
    pub last_modified: SystemTime,
}

impl ObjectMetadata {
    pub(crate) fn from_file(metadata: fs::Metadata) -> io::Result<Self> {
        // As in S3, a copy is newer than its source, even if `cp -p` kept the modification time.
        let last_modified = metadata.modified()?.max(metadata.created().unwrap_or(UNIX_EPOCH));
        Ok(Self { size_bytes: metadata.len(), last_modified })
    }

    /// Identifies a version of an object. It is not a digest, which would cost more than the copy.
    pub(crate) fn get_etag(&self) -> String {
        let time = self.last_modified.duration_since(UNIX_EPOCH).unwrap_or_default();
        format!("{:x}-{:x}", time.as_nanos(), self.size_bytes)
    }
}

/// A durable file that is not an object yet. Dropping it deletes the file.
pub(crate) struct StagedObject {
    pub path: TempPath,
    pub metadata: ObjectMetadata,
}

/// One page of a listing.
#[derive(Default)]
pub(crate) struct Listing {
    pub objects: Vec<(String, ObjectMetadata)>,
    pub common_prefixes: Vec<String>,
    /// The `start_after` of the next page, if there is one.
    pub next_start_after: Option<String>,
    /// The delete markers up to the first key of the next page, or to the end of the prefix.
    pub scanned_marker_count: usize,
}

/// One directory of a store. No operation on it waits for another's files or locks.
pub(crate) struct Volume {
    objects_directory: PathBuf,
    /// `None` if the directory is read-only.
    staging_directory: Option<PathBuf>,
    /// Directories whose own entries are synced. None is removed while the process runs.
    durable_directories: Mutex<HashSet<PathBuf>>,
    /// A key's lock is held while its file and its map entry differ.
    key_locks: Vec<Mutex<()>>,
    key_hasher: RandomState,
    spare_files: SpareFiles,
    _directory_lock: File,
}

impl Volume {
    fn open(directory: &Path) -> io::Result<Self> {
        let directory = std::path::absolute(directory)?;
        let (directory_lock, staging_directory) = match is_read_only(&directory) {
            true => (lock_directory_shared(&directory)?, None),
            false => (prepare_for_writes(&directory)?, Some(directory.join(STAGING_DIRECTORY))),
        };
        Ok(Self {
            spare_files: SpareFiles::new(&directory)?,
            objects_directory: directory.join(OBJECTS_DIRECTORY),
            staging_directory,
            durable_directories: Mutex::default(),
            key_locks: (0..KEY_LOCK_COUNT).map(|_| Mutex::new(())).collect(),
            key_hasher: RandomState::new(),
            _directory_lock: directory_lock,
        })
    }

    /// Returns whether the files are on tmpfs, where a read or a write only copies memory.
    pub(crate) fn is_in_memory(&self) -> bool {
        self.spare_files.is_enabled()
    }

    /// Returns a file for an upload of about `size_bytes`, which may have old contents.
    pub(crate) fn open_staging_file(&self, size_bytes: u64) -> io::Result<NamedTempFile> {
        self.spare_files.take_file(size_bytes).map_or_else(|| self.create_staging_file(), Ok)
    }

    fn create_staging_file(&self) -> io::Result<NamedTempFile> {
        let directory = self.staging_directory.as_ref().ok_or(io::ErrorKind::ReadOnlyFilesystem)?;
        NamedTempFile::with_prefix_in(STAGING_FILE_PREFIX, directory)
    }

    fn prepare_directory(&self, directory: &Path) -> io::Result<()> {
        if self.durable_directories.lock().contains(directory) && directory.is_dir() {
            return Ok(());
        }
        // Another thread may have created an ancestor without having synced it yet.
        fs::create_dir_all(directory)?;
        let ancestors = directory.ancestors().skip(1);
        ancestors
            .take_while(|path| path.starts_with(&self.objects_directory))
            .try_for_each(sync_directory)?;
        self.durable_directories.lock().insert(directory.to_owned());
        Ok(())
    }

    fn get_path(&self, key: &str) -> PathBuf {
        self.objects_directory.join(encode_key(key))
    }

    fn lock_key(&self, key: &str) -> MutexGuard<'_, ()> {
        self.key_locks[self.key_hasher.hash_one(key) as usize % KEY_LOCK_COUNT].lock()
    }
}

pub(crate) struct Store {
    volume: Volume,
    /// Has the objects under [`LOG_PREFIX`] instead of `volume`.
    log_volume: Option<Volume>,
    objects: RwLock<BTreeMap<String, ObjectMetadata>>,
    delete_markers: Option<Mutex<DeleteMarkers>>,
    pub statistics: Mutex<Statistics>,
}

impl Store {
    pub(crate) fn is_versioned(&self) -> bool {
        self.delete_markers.is_some()
    }

    /// Opens `directory`, which only one process may use, and loads its keys. If it is read-only,
    /// writes fail and other readers may open it too.
    pub(crate) fn open(
        directory: &Path,
        log_directory: Option<&Path>,
        is_versioned: bool,
    ) -> io::Result<Self> {
        let directory = std::path::absolute(directory)?;
        let store = Self {
            volume: Volume::open(&directory)?,
            log_volume: log_directory.map(Volume::open).transpose()?,
            delete_markers: is_versioned
                .then(|| DeleteMarkers::open(&directory).map(Mutex::new))
                .transpose()?,
            objects: RwLock::default(),
            statistics: Mutex::default(),
        };
        store.iterate_volumes().try_for_each(|volume| store.load_directory(volume, ""))?;
        Ok(store)
    }

    fn iterate_volumes(&self) -> impl Iterator<Item = &Volume> {
        std::iter::once(&self.volume).chain(&self.log_volume)
    }

    pub(crate) fn get_volume(&self, key: &str) -> &Volume {
        self.log_volume.as_ref().filter(|_| key.starts_with(LOG_PREFIX)).unwrap_or(&self.volume)
    }

    /// Loads the objects below `relative_path`, which is empty or ends with `/`.
    fn load_directory(&self, volume: &Volume, relative_path: &str) -> io::Result<()> {
        let directory = volume.objects_directory.join(relative_path);
        for entry in fs::read_dir(&directory)? {
            let entry = entry?;
            let path = format!("{relative_path}{}", entry.file_name().to_string_lossy());
            if entry.file_type()?.is_dir() {
                self.load_directory(volume, &format!("{path}/"))?;
                // Fails unless the directory is empty.
                drop(fs::remove_dir(entry.path()));
            } else if let Some(key) = decode_path(&path) {
                if !std::ptr::eq(self.get_volume(&key), volume) {
                    let message = format!("{} is in the wrong directory", entry.path().display());
                    return Err(io::Error::other(format!(
                        "{message}; the log's directory must have exactly the keys under {LOG_PREFIX}"
                    )));
                }
                self.set_metadata(&key, Some(ObjectMetadata::from_file(entry.metadata()?)?));
            }
        }
        // An earlier process may have been killed between a rename and its sync.
        if is_read_only(&directory) { Ok(()) } else { sync_directory(&directory) }
    }

    pub(crate) fn get_metadata(&self, key: &str) -> Option<ObjectMetadata> {
        self.objects.read().get(key).copied()
    }

    /// Opens an object. The file stays readable after the object is replaced or deleted.
    pub(crate) fn open_object(&self, key: &str) -> io::Result<Option<(File, ObjectMetadata)>> {
        let volume = self.get_volume(key);
        let _lock = volume.lock_key(key);
        if self.get_metadata(key).is_none() {
            return Ok(None);
        }
        let Some(file) = ignore_not_found(File::open(volume.get_path(key)))? else {
            self.set_metadata(key, None);
            return Ok(None);
        };
        volume.spare_files.protect_file(&file)?;
        let metadata = ObjectMetadata::from_file(file.metadata()?)?;
        Ok(Some((file, metadata)))
    }

    /// Stores `object` as `key` if `is_allowed` accepts the current version, atomically.
    pub(crate) fn commit_object(
        &self,
        key: &str,
        object: StagedObject,
        is_allowed: impl FnOnce(Option<ObjectMetadata>) -> bool,
    ) -> io::Result<bool> {
        let volume = self.get_volume(key);
        let _lock = volume.lock_key(key);
        if !is_allowed(self.get_metadata(key)) {
            return Ok(false);
        }
        let path = volume.get_path(key);
        let directory = path.parent().expect("an object's path must be below the root");
        volume.prepare_directory(directory)?;
        object.path.persist(&path)?;
        sync_directory(directory)?;
        self.set_metadata(key, Some(object.metadata));
        let size_bytes = object.metadata.size_bytes;
        self.statistics.lock().update_counters(key, |counts| counts.written_bytes += size_bytes);
        Ok(true)
    }

    /// Returns the time of the newest delete marker of `key`.
    pub(crate) fn get_marker_time(&self, key: &str) -> Option<SystemTime> {
        self.delete_markers.as_ref()?.lock().get_marker_time(key)
    }

    /// Deletes the objects that exist, and returns when their removal is durable.
    pub(crate) fn delete_objects(&self, keys: &[String]) -> io::Result<()> {
        self.delete_markers.iter().try_for_each(|markers| markers.lock().add_markers(keys))?;
        let mut directories = HashSet::new();
        for key in keys {
            let volume = self.get_volume(key);
            let _lock = volume.lock_key(key);
            let path = volume.get_path(key);
            let stored_bytes = self.statistics.lock().total.stored_bytes;
            let create_file = || volume.create_staging_file();
            ignore_not_found(volume.spare_files.remove_file(&path, create_file, stored_bytes))?;
            if self.set_metadata(key, None).is_some() {
                directories.extend(path.parent().map(Path::to_owned));
                self.statistics
                    .lock()
                    .update_counters(key, |counts| counts.deleted_object_count += 1);
            }
        }
        sync_directories(&directories)
    }

    /// Deletes every object without a marker, and returns their number. No request sees only some of them.
    pub(crate) fn remove_all_objects(&self) -> io::Result<usize> {
        self.volume.staging_directory.as_ref().ok_or(io::ErrorKind::ReadOnlyFilesystem)?;
        let locks = self.iterate_volumes().flat_map(|volume| &volume.key_locks);
        let _locks: Vec<_> = locks.map(Mutex::lock).collect();
        let objects = std::mem::take(&mut *self.objects.write());
        objects
            .iter()
            .for_each(|(key, metadata)| self.count_replacement(key, Some(*metadata), None));
        let mut directories = HashSet::new();
        for path in objects.keys().map(|key| self.get_volume(key).get_path(key)) {
            ignore_not_found(fs::remove_file(&path))?;
            directories.extend(path.parent().map(Path::to_owned));
        }
        sync_directories(&directories).map(|()| objects.len())
    }

    /// Lists up to `limit` keys and common prefixes, in time proportional to `limit`.
    pub(crate) fn list_objects(
        &self,
        prefix: &str,
        delimiter: Option<&str>,
        start_after: &str,
        limit: usize,
    ) -> Listing {
        let objects = self.objects.read();
        let mut listing = Listing::default();
        let (mut position, mut next_key) = (start_after.to_owned(), None);
        for entry_count in 0..=limit {
            let start = get_start_bound(prefix, &position);
            let next_entry = objects.range::<str, _>((start, Bound::Unbounded)).next();
            let Some((key, metadata)) = next_entry.filter(|(key, _)| key.starts_with(prefix))
            else {
                break;
            };
            if entry_count == limit {
                listing.next_start_after = (limit > 0).then_some(position);
                next_key = Some(key.as_str());
                break;
            }
            let common_prefix = delimiter.and_then(|delimiter| {
                let index = key[prefix.len()..].find(delimiter)?;
                Some(&key[..prefix.len() + index + delimiter.len()])
            });
            if let Some(common_prefix) = common_prefix {
                listing.common_prefixes.push(common_prefix.to_owned());
                // U+10FFFF is a noncharacter that sorts after the keys with this prefix.
                position = format!("{common_prefix}{}", char::MAX).max(key.clone());
            } else {
                listing.objects.push((key.clone(), *metadata));
                position.clone_from(key);
            }
        }
        if let Some(markers) = &self.delete_markers {
            listing.scanned_marker_count =
                markers.lock().count_markers(prefix, start_after, next_key);
        }
        listing
    }

    /// Replaces the map entry of `key`, and returns the previous one.
    fn set_metadata(&self, key: &str, new: Option<ObjectMetadata>) -> Option<ObjectMetadata> {
        let old = match new {
            Some(metadata) => self.objects.write().insert(key.to_owned(), metadata),
            None => self.objects.write().remove(key),
        };
        self.count_replacement(key, old, new);
        old
    }

    fn count_replacement(
        &self,
        key: &str,
        old: Option<ObjectMetadata>,
        new: Option<ObjectMetadata>,
    ) {
        let [old_size, new_size] =
            [old, new].map(|entry| entry.map_or(0, |entry| entry.size_bytes));
        self.statistics.lock().update_counters(key, |counts| {
            counts.object_count =
                counts.object_count + u64::from(new.is_some()) - u64::from(old.is_some());
            counts.stored_bytes = counts.stored_bytes + new_size - old_size;
        });
    }
}

fn is_read_only(directory: &Path) -> bool {
    matches!(access(directory, Access::WRITE_OK), Err(Errno::ACCESS | Errno::PERM | Errno::ROFS))
}

/// Creates the subdirectories, deletes unfinished uploads, and returns the exclusive lock.
fn prepare_for_writes(directory: &Path) -> io::Result<File> {
    create_durable_directory(&directory.join(OBJECTS_DIRECTORY))?;
    let directory_lock = lock_directory(directory)?;
    fs::create_dir_all(directory.join(STAGING_DIRECTORY))?;
    for entry in fs::read_dir(directory.join(STAGING_DIRECTORY))? {
        // The directory may have held a user's files before it became a bucket.
        let entry = entry?;
        if entry.file_name().to_string_lossy().starts_with(STAGING_FILE_PREFIX) {
            fs::remove_file(entry.path())?;
        }
    }
    Ok(directory_lock)
}

/// Takes an exclusive lock on `directory`, which lasts until the returned file is closed. Waits
/// briefly, because a killed process holds its lock until it has released its memory.
pub fn lock_directory(directory: &Path) -> io::Result<File> {
    acquire_lock(directory, File::create(directory.join(LOCK_FILE))?, File::try_lock)
}

/// Like [`lock_directory`], but the lock is shared: it excludes only an exclusive one.
/// `directory` may be read-only.
pub fn lock_directory_shared(directory: &Path) -> io::Result<File> {
    let path = directory.join(LOCK_FILE);
    let file = match ignore_not_found(File::open(&path))? {
        Some(file) => file,
        // No writer is running, since it would have created the file.
        None if is_read_only(directory) => File::open(directory)?,
        None => File::create(path)?,
    };
    acquire_lock(directory, file, File::try_lock_shared)
}

fn acquire_lock(
    directory: &Path,
    file: File,
    try_lock: fn(&File) -> Result<(), TryLockError>,
) -> io::Result<File> {
    for _ in 0..LOCK_ATTEMPT_COUNT {
        match try_lock(&file) {
            Err(TryLockError::WouldBlock) => std::thread::sleep(LOCK_RETRY_DELAY),
            result => return result.map(|()| file).map_err(io::Error::from),
        }
    }
    Err(io::Error::other(format!("another process is using {}", directory.display())))
}

/// Creates the absolute path `directory`, and syncs each ancestor that can be opened: a caller may
/// have created some of them without syncing.
fn create_durable_directory(directory: &Path) -> io::Result<()> {
    fs::create_dir_all(directory)?;
    sync_directory(directory)?;
    for ancestor in directory.ancestors().skip(1) {
        // An ancestor that the process may not read, or on a read-only mount, is not new.
        drop(sync_directory(ancestor));
    }
    Ok(())
}

fn sync_directory(directory: &Path) -> io::Result<()> {
    File::open(directory)?.sync_all()
}

/// Syncs those of `directories` that exist.
fn sync_directories(directories: &HashSet<PathBuf>) -> io::Result<()> {
    directories.iter().try_for_each(|path| ignore_not_found(sync_directory(path)).map(drop))
}

fn ignore_not_found<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}
