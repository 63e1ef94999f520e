//! The resources of this machine, from which default settings are derived.

use rustix::process::{Resource, getrlimit, setrlimit};
use sysinfo::{Pid, ProcessRefreshKind, ProcessesToUpdate, System};

/// The size of the table of file descriptors at a server's start, which takes 128 KiB.
const INITIAL_DESCRIPTOR_COUNT: usize = 16_384;

/// Returns the number of cores that this process may use.
pub fn get_core_count() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

/// Returns the machine's memory in bytes, or the lowest limit of this process's cgroup and its ancestors.
pub fn get_memory_size() -> u64 {
    let mut system = System::new().expect("sysinfo supports Linux and macOS");
    let process_id = Pid::from_u32(std::process::id());
    system.refresh_memory();
    let processes = ProcessesToUpdate::Some(&[process_id]);
    system.refresh_processes_specifics(processes, false, ProcessRefreshKind::nothing());
    let limits = system.process(process_id).and_then(|process| process.cgroup_limits());
    match limits.map_or(system.total_memory(), |limits| limits.total_memory) {
        // A service manager can hide /proc/meminfo, as systemd's `ProcSubset=pid` does.
        #[cfg(target_os = "linux")]
        0 => {
            let information = rustix::system::sysinfo();
            information.totalram * u64::from(information.mem_unit)
        }
        size_bytes => size_bytes,
    }
}

/// Returns how many file descriptors this process may have.
pub fn get_open_file_limit() -> usize {
    getrlimit(Resource::Nofile).current.map_or(usize::MAX, |limit| limit as usize)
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

/// Grows the table of file descriptors now. Linux doubles it on demand, and each time blocks every thread that opens a
/// connection or a timer for about 30 ms.
pub fn reserve_descriptor_table() {
    let last_descriptor = get_open_file_limit().min(INITIAL_DESCRIPTOR_COUNT) - 1;
    drop(rustix::io::fcntl_dupfd_cloexec(std::io::stderr(), last_descriptor as i32));
}
