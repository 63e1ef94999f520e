//! The system calls that only tune a process, and that a service manager's filter may forbid.
//!
//! A seccomp filter such as systemd's `SystemCallFilter=~@resources` kills the process at a forbidden call, and
//! cannot be read. So under any filter, a child process tries each call first.

use std::sync::LazyLock;

/// A system call without which a process is only slower.
#[derive(Clone, Copy, Debug, PartialEq, Eq, derive_more::Display)]
pub enum OptionalSyscall {
    /// Sets the policy of a thread.
    #[display("sched_setattr")]
    SetSchedulingPolicy,
    /// Binds a thread to cores.
    #[display("sched_setaffinity")]
    SetAffinity,
    /// Sets the nice value.
    #[display("setpriority")]
    SetPriority,
    /// Creates an io_uring.
    #[display("io_uring_setup")]
    CreateRing,
    /// Submits to an io_uring.
    #[display("io_uring_enter")]
    EnterRing,
}

static FATAL_SYSCALLS: LazyLock<Vec<OptionalSyscall>> = LazyLock::new(find_fatal_syscalls);

impl OptionalSyscall {
    /// Returns the calls that would kill this process. The first call may fork, so it should precede large allocations.
    pub fn list_fatal() -> &'static [Self] {
        &FATAL_SYSCALLS
    }

    /// Returns whether the process survives this call, which may still fail.
    pub fn is_safe(self) -> bool {
        !Self::list_fatal().contains(&self)
    }
}

#[cfg(target_os = "linux")]
fn find_fatal_syscalls() -> Vec<OptionalSyscall> {
    use OptionalSyscall::*;
    use rustix::thread::{SecureComputingMode, secure_computing_mode};
    if secure_computing_mode() == Ok(SecureComputingMode::Disabled) {
        return Vec::new();
    }
    let syscalls = [
        (SetSchedulingPolicy, libc::SYS_sched_setattr),
        (SetAffinity, libc::SYS_sched_setaffinity),
        (SetPriority, libc::SYS_setpriority),
        (CreateRing, libc::SYS_io_uring_setup),
        (EnterRing, libc::SYS_io_uring_enter),
    ];
    syscalls
        .into_iter()
        .filter(|(_, number)| !survives_syscall(*number))
        .map(|(syscall, _)| syscall)
        .collect()
}

#[cfg(not(target_os = "linux"))]
fn find_fatal_syscalls() -> Vec<OptionalSyscall> {
    Vec::new()
}

/// Returns whether a child process is known to have survived the system call `number`.
#[cfg(target_os = "linux")]
#[allow(unsafe_code, reason = "fork has no safe form")]
fn survives_syscall(number: libc::c_long) -> bool {
    use rustix::process::{DumpableBehavior, Pid, WaitOptions, set_dumpable_behavior, waitpid};
    // SAFETY: the child makes only system calls, which need no lock that another thread may hold.
    let child_id = unsafe { libc::fork() };
    if child_id == 0 {
        // The filter's signal would otherwise write a core dump.
        set_dumpable_behavior(DumpableBehavior::NotDumpable).ok();
        // SAFETY: the first argument is invalid for each of the calls, and no other is a pointer.
        unsafe {
            libc::syscall(number, -1_isize, 0_isize, 0_isize, 0_isize, 0_isize, 0_isize);
            libc::_exit(0)
        }
    }
    let Some(child_id) = Pid::from_raw(child_id.max(0)) else { return false };
    let outcome = rustix::io::retry_on_intr(|| waitpid(Some(child_id), WaitOptions::empty()));
    outcome.ok().flatten().is_some_and(|(_, status)| status.exited())
}
