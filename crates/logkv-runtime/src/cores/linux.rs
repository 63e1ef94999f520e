//! The system calls and files of core placement.

use std::collections::BTreeSet;
use std::io;

use rustix::thread::{CpuSet, Pid, gettid, sched_getaffinity, sched_setaffinity};

use super::lender::CoreTimes;
use crate::OptionalSyscall;

/// Returns the cores on which the calling thread may run.
pub(super) fn list_allowed_cores() -> io::Result<Vec<usize>> {
    let set = sched_getaffinity(None)?;
    Ok((0..CpuSet::MAX_CPU).filter(|core| set.is_set(*core)).collect())
}

pub(super) fn get_thread_id() -> i32 {
    gettid().as_raw_pid()
}

/// A failure is ignored: the thread has ended, or it runs where it did.
pub(super) fn set_affinity(thread_id: i32, cores: &BTreeSet<usize>) {
    let mut set = CpuSet::new();
    cores.range(..CpuSet::MAX_CPU).for_each(|core| set.set(*core));
    if OptionalSyscall::SetAffinity.is_safe() {
        sched_setaffinity(Pid::from_raw(thread_id), &set).ok();
    }
}

pub(super) fn list_threads() -> io::Result<Vec<i32>> {
    let entries = std::fs::read_dir("/proc/self/task")?.flatten();
    Ok(entries.filter_map(|entry| entry.file_name().to_str()?.parse().ok()).collect())
}

/// Sums the lines `cpuN user nice system idle iowait irq softirq` of each set of cores.
pub(super) fn read_core_times(core_sets: &[BTreeSet<usize>; 2]) -> io::Result<[CoreTimes; 2]> {
    let mut sums = [CoreTimes::default(); 2];
    for line in std::fs::read_to_string("/proc/stat")?.lines() {
        let fields = line.strip_prefix("cpu").unwrap_or_default().split(' ');
        let fields: Vec<u64> = fields.map_while(|field| field.parse().ok()).collect();
        if let [core, user, nice, system, idle, io_wait, irq, soft_irq, ..] = fields[..]
            && let Some(index) = core_sets.iter().position(|cores| cores.contains(&(core as usize)))
        {
            let times = &mut sums[index];
            times.normal += user as f64;
            times.nice += nice as f64;
            times.kernel += (system + irq + soft_irq) as f64;
            times.idle += (idle + io_wait) as f64;
        }
    }
    Ok(sums)
}
