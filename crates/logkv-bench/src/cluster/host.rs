//! The kernel's counters of this machine's disks and cores. Only Linux has them.

use std::collections::{BTreeSet, HashMap};
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;

use serde::{Deserialize, Serialize};
use walkdir::WalkDir;

/// The unit of `st_blocks` and of a device's statistics, whatever its sector size.
const SECTOR_BYTES: u64 = 512;

/// The reads of all processes from some block devices.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct DeviceReads {
    pub count: u64,
    pub size_bytes: u64,
}

/// Each method returns what was counted since its previous call.
#[derive(Default)]
pub struct HostCounters {
    /// By device number.
    device_reads: HashMap<u64, DeviceReads>,
    steal_time_ms: Option<u64>,
}

impl HostCounters {
    /// Returns `None` if none of `directories` is on a block device.
    pub fn measure_device_reads(&mut self, directories: &[PathBuf]) -> Option<DeviceReads> {
        let devices = directories.iter().flat_map(fs::metadata).map(|metadata| metadata.dev());
        let mut total = None::<DeviceReads>;
        for device in devices.collect::<BTreeSet<_>>() {
            let Some(current) = read_device_reads(device) else { continue };
            let previous = self.device_reads.insert(device, current).unwrap_or(current);
            let total = total.get_or_insert_default();
            total.count += current.count.saturating_sub(previous.count);
            total.size_bytes += current.size_bytes.saturating_sub(previous.size_bytes);
        }
        total
    }

    /// Returns the sum over all cores.
    pub fn measure_steal_time_ms(&mut self) -> Option<u64> {
        let tick_count = parse_steal_ticks(&fs::read_to_string("/proc/stat").ok()?)?;
        let time_ms = tick_count * 1000 / rustix::param::clock_ticks_per_second();
        Some(time_ms.saturating_sub(self.steal_time_ms.replace(time_ms)?))
    }
}

/// Returns the allocated size, which excludes the holes of a sparse file.
pub fn measure_stored_bytes(directories: &[PathBuf]) -> u64 {
    let entries = directories.iter().flat_map(WalkDir::new).flatten();
    entries.flat_map(|entry| entry.metadata()).map(|file| file.blocks() * SECTOR_BYTES).sum()
}

fn read_device_reads(device: u64) -> Option<DeviceReads> {
    let (major, minor) = (rustix::fs::major(device as _), rustix::fs::minor(device as _));
    parse_device_reads(&fs::read_to_string(format!("/sys/dev/block/{major}:{minor}/stat")).ok()?)
}

fn parse_device_reads(text: &str) -> Option<DeviceReads> {
    let (count, sector_count) = (parse_field(text, 0)?, parse_field(text, 2)?);
    Some(DeviceReads { count, size_bytes: sector_count * SECTOR_BYTES })
}

fn parse_steal_ticks(text: &str) -> Option<u64> {
    parse_field(text, 8)
}

fn parse_field(text: &str, index: usize) -> Option<u64> {
    text.split_whitespace().nth(index)?.parse().ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn kernel_statistics_are_parsed() {
        let reads = parse_device_reads("  462282    38159 26093018   362934  3281942   566720\n");
        assert_eq!(reads, Some(DeviceReads { count: 462_282, size_bytes: 13_359_625_216 }));
        assert_eq!(parse_steal_ticks("cpu  11 12 13 14 15 16 17 18 19 20\ncpu0 1 2"), Some(18));
    }

    #[test]
    fn stored_bytes_include_subdirectories_and_exclude_holes() {
        let directory = tempfile::tempdir().unwrap();
        let content: Vec<u8> = rand::random_iter().take(1 << 20).collect();
        fs::create_dir(directory.path().join("nested")).unwrap();
        fs::write(directory.path().join("nested/dense"), content).unwrap();
        fs::File::create(directory.path().join("sparse")).unwrap().set_len(1 << 30).unwrap();
        assert_eq!(measure_stored_bytes(&[directory.path().into()]) >> 20, 1);
    }
}
