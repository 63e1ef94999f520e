//! The resources of this machine, from which default settings are derived.

use std::path::Path;

use anyhow::{Context, Result};
use rustix::process::{Resource, getrlimit, setrlimit};

/// Assumed where the operating system does not report its memory in `/proc`.
const FALLBACK_MEMORY_SIZE_BYTES: u64 = 8 << 30;
const CGROUP_MEMORY_LIMIT_PATHS: [&str; 2] =
    ["/sys/fs/cgroup/memory.max", "/sys/fs/cgroup/memory/memory.limit_in_bytes"];

/// Returns the number of cores that this process may use.
pub fn get_core_count() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

/// Returns the machine's memory in bytes, or the container's limit if that is lower.
pub fn get_memory_size() -> u64 {
    let read_number = |path, word_index| {
        std::fs::read_to_string(path).ok()?.split_whitespace().nth(word_index)?.parse::<u64>().ok()
    };
    // The first line is `MemTotal: N kB`.
    let total_bytes =
        read_number("/proc/meminfo", 1).map_or(FALLBACK_MEMORY_SIZE_BYTES, |kib| kib << 10);
    CGROUP_MEMORY_LIMIT_PATHS
        .iter()
        .filter_map(|path| read_number(path, 0))
        .fold(total_bytes, u64::min)
}

/// Creates `directory`, and returns the bytes that a cache in it may take: half of the free space.
pub fn get_default_cache_size(directory: &Path) -> Result<u64> {
    let statistics = std::fs::create_dir_all(directory)
        .and_then(|()| Ok(rustix::fs::statvfs(directory)?))
        .with_context(|| format!("cannot use the cache directory {}", directory.display()))?;
    Ok(statistics.f_bavail * statistics.f_frsize / 2)
}

/// Raises the limit on open files to its maximum, since the usual 1,024 is too few for a server.
pub fn raise_open_file_limit() {
    let mut limit = getrlimit(Resource::Nofile);
    // macOS reports no maximum, but refuses more than this.
    limit.current = limit.maximum.or(Some(10_240));
    if let Err(error) = setrlimit(Resource::Nofile, limit) {
        tracing::warn!(%error, "cannot raise the limit on open files");
    }
}
