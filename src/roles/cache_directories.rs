//! The capacity of each `--cache-dir`.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use logkv_storage::CacheDirectory;

/// `logkv up` has a directory for each node, and a node has one for its store.
const DATA_FILE_DEPTH: usize = 2;

struct FileSystem {
    device_id: u64,
    size_bytes: u64,
    free_bytes: u64,
}

/// Creates `directory`, and describes its file system.
fn inspect_directory(directory: &Path) -> Result<FileSystem> {
    let inspect = || {
        std::fs::create_dir_all(directory)?;
        let statistics = rustix::fs::statvfs(directory)?;
        std::io::Result::Ok(FileSystem {
            device_id: directory.metadata()?.dev(),
            size_bytes: statistics.f_blocks * statistics.f_frsize,
            free_bytes: statistics.f_bavail * statistics.f_frsize,
        })
    };
    inspect().with_context(|| format!("cannot use the cache directory {}", directory.display()))
}

/// Divides `size_bytes` among `paths` in proportion to the sizes of their file systems. One that cannot be
/// used now counts as the smallest, since the cache keeps trying it.
pub fn divide_cache_size(paths: &[PathBuf], size_bytes: u64) -> Vec<CacheDirectory> {
    let get_size = |path: &PathBuf| Some(inspect_directory(path).ok()?.size_bytes.max(1));
    let sizes: Vec<_> = paths.iter().map(get_size).collect();
    let min_size = sizes.iter().flatten().min().unwrap_or(&1);
    let weights = sizes.iter().map(|size| u128::from(size.unwrap_or(*min_size)));
    let weight_sum: u128 = weights.clone().sum();
    let capacities = weights.map(|weight| (u128::from(size_bytes) * weight / weight_sum) as u64);
    paths.iter().zip(capacities).map(|(path, bytes)| CacheDirectory::new(path, bytes)).collect()
}

/// Gives the `paths` on each file system half of the space that is free or already in their caches, so that a
/// restart does not shrink them. Fails if none can be used.
pub fn compute_default_capacities(paths: &[PathBuf]) -> Result<Vec<CacheDirectory>> {
    let mut systems: Vec<_> = paths.iter().map(|path| inspect_directory(path)).collect();
    let compute_capacity = |system: &Result<FileSystem>| {
        let FileSystem { device_id, free_bytes, .. } = system.as_ref().ok()?;
        let neighbors = (paths.iter().zip(&systems))
            .filter(|(_, other)| other.as_ref().is_ok_and(|other| other.device_id == *device_id));
        let sizes =
            Vec::from_iter(neighbors.map(|(path, _)| sum_data_files(path, DATA_FILE_DEPTH)));
        Some((free_bytes + sizes.iter().sum::<u64>()) / 2 / sizes.len() as u64)
    };
    let capacities: Vec<_> = systems.iter().map(compute_capacity).collect();
    let Some(&min_bytes) = capacities.iter().flatten().min() else {
        return systems.pop().transpose().map(|_| Vec::new());
    };
    let capacities = capacities.iter().map(|bytes| bytes.unwrap_or(min_bytes));
    Ok(paths.iter().zip(capacities).map(|(path, bytes)| CacheDirectory::new(path, bytes)).collect())
}

/// Returns the size of the caches' data files at most `depth` levels below `directory`.
fn sum_data_files(directory: &Path, depth: usize) -> u64 {
    let get_size = |entry: std::fs::DirEntry| match entry.metadata().ok()? {
        metadata if metadata.is_dir() => Some(sum_data_files(&entry.path(), depth.checked_sub(1)?)),
        metadata => (entry.path().extension()? == "data").then_some(metadata.len()),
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
}
