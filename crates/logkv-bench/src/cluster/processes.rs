//! The cluster's processes on this machine, and the machine's memory and disk.

use std::collections::{BTreeMap, HashMap};
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use bytesize::ByteSize;
use serde::{Deserialize, Serialize};
use sysinfo::{Pid, Process, ProcessRefreshKind, ProcessesToUpdate, System, UpdateKind};

use super::{ClusterFile, ProcessEntry, list_processes};

/// The run stops when less than this fraction of the memory or the file system is free.
const RESERVE_DIVISOR: u64 = 16;
const MAX_DISK_RESERVE_BYTES: u64 = 4 << 30;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    Bucket,
    LogBucket,
    Sequencer,
    Compute,
}

impl Role {
    fn get_subcommand(self) -> &'static str {
        if self == Self::LogBucket { Self::Bucket } else { self }.get_name()
    }

    /// Returns its name in a report.
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Bucket => "bucket",
            Self::LogBucket => "log_bucket",
            Self::Sequencer => "sequencer",
            Self::Compute => "compute",
        }
    }
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct RoleUsage {
    pub process_count: u32,
    /// Since the previous sample.
    pub cpu_time_ms: u64,
    /// Since the previous sample.
    pub disk_read_bytes: u64,
    /// Since the previous sample.
    pub disk_written_bytes: u64,
    /// Resident.
    pub memory_bytes: u64,
}

/// The servers on this machine.
#[derive(Clone, Default)]
pub struct LocalServers {
    pub process_ids: Vec<(Role, u32)>,
    /// Those in which the processes of [`Role::Compute`] keep data.
    pub directories: Vec<PathBuf>,
}

pub struct ProcessTable {
    system: System,
    /// The CPU time, the bytes read and the bytes written at the previous sample.
    counters: HashMap<Pid, [u64; 3]>,
}

impl ProcessTable {
    pub fn new() -> Result<Self> {
        Ok(Self { system: System::new()?, counters: HashMap::new() })
    }

    /// Returns the process of `entry` if it runs on this machine. The ID in a file from another
    /// machine or from an earlier start may belong to an unrelated process here, so the entry must
    /// have a loopback address, and the process must have the role's subcommand and that address.
    pub(super) fn find_process(&mut self, role: Role, entry: &ProcessEntry) -> Option<&Process> {
        let pid = Pid::from_u32(entry.pid.filter(|_| is_loopback(&entry.url))?);
        let address = get_address(&entry.url);
        self.refresh_process(pid).filter(|process| {
            let mut arguments = process.cmd().iter().map(|argument| argument.to_string_lossy());
            arguments.nth(1).is_some_and(|subcommand| subcommand == role.get_subcommand())
                && arguments.any(|argument| argument.ends_with(address))
        })
    }

    fn refresh_process(&mut self, pid: Pid) -> Option<&Process> {
        let details = ProcessRefreshKind::nothing().without_tasks().with_cpu().with_memory();
        let details = details.with_disk_usage().with_cmd(UpdateKind::OnlyIfNotSet);
        self.system.refresh_processes_specifics(ProcessesToUpdate::Some(&[pid]), true, details);
        self.system.process(pid)
    }

    /// Omits the processes that are not on this machine.
    pub(super) fn find_servers(&mut self, file: &ClusterFile) -> LocalServers {
        let mut servers = LocalServers::default();
        for (role, entry) in list_processes(file) {
            let Some(process) = self.find_process(role, entry) else { continue };
            servers.process_ids.push((role, process.pid().as_u32()));
            servers.directories.extend(entry.cache_dir.clone());
        }
        servers
    }

    pub(super) fn measure_usage(&mut self, servers: &LocalServers) -> BTreeMap<Role, RoleUsage> {
        let mut usages = BTreeMap::<Role, RoleUsage>::new();
        for &(role, process_id) in &servers.process_ids {
            let pid = Pid::from_u32(process_id);
            let Some(process) = self.refresh_process(pid) else { continue };
            let usage = usages.entry(role).or_default();
            usage.process_count += 1;
            usage.memory_bytes += process.memory();
            let disk = process.disk_usage();
            let current =
                [process.accumulated_cpu_time(), disk.total_read_bytes, disk.total_written_bytes];
            let previous = self.counters.insert(pid, current).unwrap_or_default();
            let sums =
                [&mut usage.cpu_time_ms, &mut usage.disk_read_bytes, &mut usage.disk_written_bytes];
            for (sum, current, previous) in itertools::izip!(sums, current, previous) {
                *sum += current.saturating_sub(previous);
            }
        }
        usages
    }
}

/// Returns `host:port`.
fn get_address(url: &str) -> &str {
    let address = url.split_once("://").map_or(url, |(_, rest)| rest);
    address.split('/').next().unwrap_or(address)
}

fn is_loopback(url: &str) -> bool {
    logkv_runtime::is_loopback_address(get_address(url))
}

/// Detects that memory or disk space is about to run out.
pub struct ResourceGuard {
    system: System,
    directories: Vec<PathBuf>,
}

impl ResourceGuard {
    /// `directories` are on the file systems that the run writes to.
    pub fn new(directories: Vec<PathBuf>) -> Result<Self> {
        Ok(Self { system: System::new()?, directories })
    }

    pub fn check_resources(&mut self) -> Result<()> {
        self.system.refresh_memory();
        let (available_bytes, total_bytes) =
            (self.system.available_memory(), self.system.total_memory());
        check_reserve("memory", available_bytes, total_bytes / RESERVE_DIVISOR)?;
        if let Some(limits) =
            self.system.cgroup_limits().filter(|limits| limits.total_memory < total_bytes)
        {
            // The group's own figure of free memory counts the page cache as used.
            let used_bytes = limits.rss
                + measure_space(Path::new("/dev/shm")).map_or(0, |(free, all)| all - free);
            let available_bytes = limits.total_memory.saturating_sub(used_bytes);
            check_reserve(
                "the control group's memory",
                available_bytes,
                limits.total_memory / RESERVE_DIVISOR,
            )?;
        }
        for directory in &self.directories {
            if let Some((free_bytes, total_bytes)) = measure_space(directory) {
                let reserve_bytes = MAX_DISK_RESERVE_BYTES.min(total_bytes / RESERVE_DIVISOR);
                check_reserve(
                    &format!("the file system of {}", directory.display()),
                    free_bytes,
                    reserve_bytes,
                )?;
            }
        }
        Ok(())
    }
}

/// Returns the free and the total bytes of the file system of `path`.
fn measure_space(path: &Path) -> Option<(u64, u64)> {
    let space = rustix::fs::statvfs(path).ok().filter(|space| space.f_blocks > 0)?;
    Some((space.f_bavail * space.f_frsize, space.f_blocks * space.f_frsize))
}

fn check_reserve(name: &str, free_bytes: u64, reserve_bytes: u64) -> Result<()> {
    let (free, reserve) = (ByteSize(free_bytes), ByteSize(reserve_bytes));
    ensure!(free >= reserve, "{name} has {free} free, below the reserve of {reserve}");
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_loopback_addresses_are_local() {
        assert!(
            ["127.0.0.1:1", "http://localhost:2/store", "http://[::1]:3"].map(is_loopback)
                == [true; 3]
        );
        assert!(["db.example:1", "http://10.0.0.1:2", ""].map(is_loopback) == [false; 3]);
    }

    #[test]
    fn unrelated_process_is_not_found() {
        let entry = ProcessEntry {
            pid: Some(std::process::id()),
            url: "127.0.0.1:1".into(),
            zone: String::new(),
            cache_dir: None,
        };
        assert!(ProcessTable::new().unwrap().find_process(Role::Compute, &entry).is_none());
    }
}
