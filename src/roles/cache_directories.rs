//! The capacity of each `--cache-dir`.

use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use logkv_compute::Node;
use logkv_storage::CacheDirectory;

/// `logkv up` has a directory for each node, and a node has one for its store.
const DATA_FILE_DEPTH: usize = 2;
/// How long a stalled file system delays the start.
const INSPECTION_TIMEOUT: Duration = Duration::from_secs(10);
const INSPECTION_INTERVAL: Duration = Duration::from_secs(10);
/// The cache then fails to write to a full disk and reports that. Without any capacity, it would not try.
const MIN_DEFAULT_CAPACITY_BYTES: u64 = 16 << 20;

/// The space of a directory and of its file system.
struct DirectorySpace {
    device_id: u64,
    size_bytes: u64,
    free_bytes: u64,
    /// What the data files in the directory take.
    cached_bytes: u64,
}

type Inspection = io::Result<DirectorySpace>;

/// Creates `directory`, and describes it. Blocks for as long as its file system stalls.
fn inspect_directory(directory: &Path) -> Inspection {
    std::fs::create_dir_all(directory)?;
    // In this order, the bytes of a file that grows meanwhile are not counted twice.
    let cached_bytes = sum_data_files(directory, DATA_FILE_DEPTH);
    let statistics = rustix::fs::statvfs(directory)?;
    Ok(DirectorySpace {
        device_id: directory.metadata()?.dev(),
        size_bytes: statistics.f_blocks * statistics.f_frsize,
        free_bytes: statistics.f_bavail * statistics.f_frsize,
        cached_bytes,
    })
}

/// Inspects each directory on its own thread, so that one that stalls blocks no other.
struct Inspector {
    /// Each path, with its inspection that has timed out, if any. So a stall occupies only one thread.
    directories: Vec<(PathBuf, Option<mpsc::Receiver<Inspection>>)>,
    inspect: fn(&Path) -> Inspection,
}

impl Inspector {
    fn new(paths: &[PathBuf]) -> Self {
        let directories = paths.iter().map(|path| (path.clone(), None)).collect();
        Self { directories, inspect: inspect_directory }
    }

    /// A directory that does not answer within `timeout` has the error `TimedOut`.
    fn inspect_directories(&mut self, timeout: Duration) -> Vec<Inspection> {
        let (deadline, inspect) = (Instant::now() + timeout, self.inspect);
        for (path, pending) in self.directories.iter_mut().filter(|(_, pending)| pending.is_none())
        {
            let ((sender, receiver), path) = (mpsc::channel(), path.clone());
            let thread = std::thread::Builder::new().name("disk-inspection".into());
            *pending =
                thread.spawn(move || drop(sender.send(inspect(&path)))).ok().map(|_| receiver);
        }
        let wait_for_inspection =
            |(_, pending): &mut (PathBuf, Option<mpsc::Receiver<Inspection>>)| {
                let receiver =
                    pending.as_ref().ok_or_else(|| io::Error::other("cannot start a thread"))?;
                let outcome =
                    receiver.recv_timeout(deadline.saturating_duration_since(Instant::now()));
                let inspection = outcome.or(Err(io::ErrorKind::TimedOut))?;
                *pending = None;
                inspection
            };
        self.directories.iter_mut().map(wait_for_inspection).collect()
    }
}

/// Divides `size_bytes` among `paths` in proportion to the sizes of their file systems. One that cannot be
/// used now counts as the smallest, since the cache keeps trying it.
pub fn divide_cache_size(paths: &[PathBuf], size_bytes: u64) -> Vec<CacheDirectory> {
    let get_size = |space: &Inspection| Some(space.as_ref().ok()?.size_bytes.max(1));
    let spaces = Inspector::new(paths).inspect_directories(INSPECTION_TIMEOUT);
    let sizes: Vec<_> = spaces.iter().map(get_size).collect();
    let min_size = sizes.iter().flatten().min().unwrap_or(&1);
    let weights = sizes.iter().map(|size| u128::from(size.unwrap_or(*min_size)));
    let weight_sum: u128 = weights.clone().sum();
    let capacities = weights.map(|weight| (u128::from(size_bytes) * weight / weight_sum) as u64);
    paths.iter().zip(capacities).map(|(path, bytes)| CacheDirectory::new(path, bytes)).collect()
}

/// Gives the `paths` on each file system half of the space that is free or already in their caches, so that a
/// restart does not shrink them. Fails if every one is refused, rather than full or stalled.
pub fn compute_default_capacities(paths: &[PathBuf]) -> Result<Vec<CacheDirectory>> {
    let mut spaces = Inspector::new(paths).inspect_directories(INSPECTION_TIMEOUT);
    let is_refused = |space: &Inspection| {
        use io::ErrorKind::{QuotaExceeded, StorageFull, TimedOut};
        space
            .as_ref()
            .is_err_and(|error| !matches!(error.kind(), TimedOut | StorageFull | QuotaExceeded))
    };
    if spaces.iter().all(is_refused)
        && let Some((path, space)) = paths.last().zip(spaces.pop())
    {
        space.with_context(|| format!("cannot use the cache directory {}", path.display()))?;
    }
    Ok(divide_free_space(paths, &spaces))
}

fn divide_free_space(paths: &[PathBuf], spaces: &[Inspection]) -> Vec<CacheDirectory> {
    let compute_capacity = |space: &Inspection| {
        let DirectorySpace { device_id, free_bytes, .. } = space.as_ref().ok()?;
        let neighbors = spaces.iter().flatten().filter(|other| other.device_id == *device_id);
        let sizes = Vec::from_iter(neighbors.map(|other| other.cached_bytes));
        Some((free_bytes + sizes.iter().sum::<u64>()) / 2 / sizes.len() as u64)
    };
    let capacities: Vec<_> = spaces.iter().map(compute_capacity).collect();
    let min_bytes = *capacities.iter().flatten().min().unwrap_or(&0);
    let create_directory = |(path, bytes): (&PathBuf, Option<u64>)| CacheDirectory {
        is_capacity_estimated: bytes.is_none(),
        ..CacheDirectory::new(path, bytes.unwrap_or(min_bytes).max(MIN_DEFAULT_CAPACITY_BYTES))
    };
    paths.iter().zip(capacities).map(create_directory).collect()
}

/// Returns `share` of the default capacities, for one of several nodes on the same file systems. Cached bytes
/// do not count, since the other nodes' are unknown.
fn divide_shared_space(
    paths: &[PathBuf],
    mut spaces: Vec<Inspection>,
    share: f64,
) -> Vec<CacheDirectory> {
    spaces.iter_mut().flatten().for_each(|space| space.cached_bytes = 0);
    let mut directories = divide_free_space(paths, &spaces);
    for directory in &mut directories {
        directory.capacity_bytes = (directory.capacity_bytes as f64 * share) as u64;
    }
    directories
}

/// Starts the thread that raises the capacities of `paths` to their defaults, or to `share` of those, when their
/// file systems gain free space.
pub fn start_capacity_monitor(
    node: Node,
    paths: Vec<PathBuf>,
    share: Option<f64>,
) -> io::Result<()> {
    let mut inspector = Inspector::new(&paths);
    let run = move || {
        loop {
            std::thread::sleep(INSPECTION_INTERVAL);
            let spaces = inspector.inspect_directories(INSPECTION_TIMEOUT);
            node.raise_cache_capacities(&match share {
                Some(share) => divide_shared_space(&paths, spaces, share),
                None => divide_free_space(&paths, &spaces),
            });
        }
    };
    std::thread::Builder::new().name("disk-monitor".into()).spawn(run).map(drop)
}

/// Returns the space that the caches' data files take, at most `depth` levels below `directory`.
fn sum_data_files(directory: &Path, depth: usize) -> u64 {
    let get_size = |entry: std::fs::DirEntry| match entry.metadata().ok()? {
        metadata if metadata.is_dir() => Some(sum_data_files(&entry.path(), depth.checked_sub(1)?)),
        // The holes of a sparse file count as free space already.
        metadata => (entry.path().extension()? == "data")
            .then_some(metadata.len().min(metadata.blocks() * 512)),
    };
    std::fs::read_dir(directory).into_iter().flatten().flatten().filter_map(get_size).sum()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn directories_on_one_file_system_share_its_space_and_one_may_be_unusable() {
        let parent = tempfile::tempdir().unwrap();
        let paths = ["a", "b", "file/c"].map(|name| parent.path().join(name));
        std::fs::write(parent.path().join("file"), "").unwrap();
        let directories = divide_cache_size(&paths, 3000);
        assert!(directories.iter().map(|directory| directory.capacity_bytes).eq([1000; 3]));
        let max_bytes = inspect_directory(parent.path()).unwrap().size_bytes / 4;
        for directory in compute_default_capacities(&paths).unwrap() {
            assert!((1..=max_bytes).contains(&directory.capacity_bytes), "{directory:?}");
        }
        let error = compute_default_capacities(&paths[2..]).unwrap_err();
        assert!(error.to_string().starts_with("cannot use the cache directory"), "{error}");
    }

    #[test]
    fn share_of_a_node_follows_the_free_space_and_not_its_own_contents() {
        let compute_capacity = |free_bytes, cached_bytes| {
            let space =
                DirectorySpace { device_id: 1, size_bytes: 1 << 40, free_bytes, cached_bytes };
            divide_shared_space(&["cache".into()], vec![Ok(space)], 0.25)[0].capacity_bytes
        };
        assert_eq!(compute_capacity(0, 0), MIN_DEFAULT_CAPACITY_BYTES / 4);
        assert_eq!([0, 4 << 30].map(|bytes| compute_capacity(8 << 30, bytes)), [1 << 30; 2]);
    }

    #[test]
    fn stalled_and_full_file_systems_get_the_least_capacity_and_the_stalled_one_a_single_thread() {
        let inspect = |path: &Path| {
            if path == "stalled" {
                std::thread::sleep(Duration::MAX);
            }
            Ok(DirectorySpace { device_id: 1, size_bytes: 1 << 30, free_bytes: 0, cached_bytes: 0 })
        };
        let paths = ["stalled", "full"].map(PathBuf::from);
        let mut inspector = Inspector { inspect, ..Inspector::new(&paths) };
        let mut attempts =
            std::iter::repeat_with(|| inspector.inspect_directories(Duration::from_millis(10)));
        let spaces = attempts.find(|spaces| spaces[1].is_ok()).unwrap();
        for directory in divide_free_space(&paths, &spaces) {
            assert_eq!(directory.capacity_bytes, MIN_DEFAULT_CAPACITY_BYTES);
            assert_eq!(directory.is_capacity_estimated, directory.path == paths[0]);
        }
        // A second inspection of the stalled directory would succeed.
        inspector.inspect = |_| inspect_directory(Path::new("."));
        assert!(inspector.inspect_directories(Duration::from_millis(100))[0].is_err());
    }
}
