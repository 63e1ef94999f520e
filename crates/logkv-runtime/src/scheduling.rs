//! The kernel's scheduling policies that need no privilege.

use std::time::Duration;

#[derive(Clone, Copy, Debug)]
pub(crate) enum Policy {
    /// With this time slice.
    Preempting(#[cfg_attr(not(target_os = "linux"), expect(dead_code))] Duration),
    /// When it wakes, it preempts no other thread.
    Batch,
}

/// Sets the calling thread's policy, and its nice value relative to the process's.
#[cfg(target_os = "linux")]
pub(crate) fn set_thread_policy(policy: Policy, nice_increment: i32) {
    if !crate::OptionalSyscall::SetSchedulingPolicy.is_safe() {
        return;
    }
    let (sched_policy, slice) = match policy {
        Policy::Preempting(slice) => (libc::SCHED_OTHER, slice),
        Policy::Batch => (libc::SCHED_BATCH, Duration::ZERO),
    };
    let process_id = Some(rustix::process::getpid());
    let process_nice = rustix::process::getpriority_process(process_id).unwrap_or_default();
    let attributes = libc::sched_attr {
        size: size_of::<libc::sched_attr>() as u32,
        sched_policy: sched_policy as u32,
        sched_flags: 0,
        sched_nice: process_nice + nice_increment,
        sched_priority: 0,
        sched_runtime: slice.as_nanos() as u64,
        sched_deadline: 0,
        sched_period: 0,
    };
    #[allow(unsafe_code, reason = "sched_setattr has no safe form")]
    // SAFETY: the kernel only reads `attributes`, whose `size` is its length.
    let status = unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0) };
    if status != 0 {
        let error = std::io::Error::last_os_error();
        tracing::debug!(%error, ?policy, "cannot set a thread's scheduling attributes");
    }
}

/// Does nothing, since only Linux schedules the threads of a process differently.
#[cfg(not(target_os = "linux"))]
pub(crate) fn set_thread_policy(_: Policy, _: i32) {}
