//! Gives each request thread a core of its own, and keeps all threads but the control thread off those cores.
//!
//! Linux often wakes a thread on a busy core while others are idle, and it may then wait for a whole
//! scheduler tick. A request needs about eight wakeups (journal/core-placement.md).

mod lender;
mod plan;
#[cfg_attr(target_os = "linux", path = "linux.rs")]
#[cfg_attr(not(target_os = "linux"), path = "unsupported.rs")]
mod system;

use std::cell::Cell;
use std::collections::BTreeSet;
use std::io;
use std::sync::OnceLock;
use std::time::Duration;

use parking_lot::Mutex;

use self::lender::Lender;
pub use self::plan::{ClusterCores, GeneratorCores};
use self::system::{
    get_thread_id, list_allowed_cores, list_threads, read_core_times, set_affinity,
};

const MONITOR_INTERVAL: Duration = Duration::from_millis(250);

static PLACEMENT: OnceLock<Mutex<Placement>> = OnceLock::new();
static REQUEST_THREAD_HOOK: OnceLock<fn()> = OnceLock::new();

thread_local! {
    static HAS_CLAIMED: Cell<bool> = const { Cell::new(false) };
}

struct Placement {
    request_cores: BTreeSet<usize>,
    /// Those of `request_cores` that have no thread yet.
    free_cores: Vec<usize>,
    pinned_thread_ids: BTreeSet<i32>,
    /// Where the other threads run now.
    other_cores: BTreeSet<usize>,
}

/// Starts the placement of this process's threads. `request_cores` are for [`claim_request_core`].
/// The other threads avoid them and `reserved_cores`, which are other processes' request cores.
pub fn start_core_placement(request_cores: &[usize], reserved_cores: &[usize]) -> io::Result<()> {
    let all_cores = BTreeSet::from_iter(list_allowed_cores()?);
    let reserved: BTreeSet<usize> = request_cores.iter().chain(reserved_cores).copied().collect();
    let shared = &all_cores - &reserved;
    if let Some(core) = request_cores.iter().find(|core| !all_cores.contains(core)) {
        return Err(io::Error::other(format!("core {core} is not among this process's cores")));
    }
    if shared.is_empty() {
        return Err(io::Error::other("no core is left for the other threads"));
    }
    let placement = PLACEMENT.get_or_init(|| {
        let (free_cores, other_cores) = (request_cores.to_vec(), shared.clone());
        let request_cores = request_cores.iter().copied().collect();
        Mutex::new(Placement {
            request_cores,
            free_cores,
            pinned_thread_ids: BTreeSet::new(),
            other_cores,
        })
    });
    placement.lock().move_other_threads()?;
    let monitor = move || {
        let Err(error) = monitor_cores(placement, &shared, &all_cores);
        tracing::warn!(%error, "cannot monitor the cores");
    };
    std::thread::Builder::new().name("core-monitor".into()).spawn(monitor).map(drop)
}

/// Makes each thread call `hook` before it is pinned to a request core.
pub fn set_request_thread_hook(hook: fn()) {
    REQUEST_THREAD_HOOK.get_or_init(|| hook);
}

/// Pins the calling thread to a free request core, if there is one. Later calls do nothing.
pub fn claim_request_core() {
    if !HAS_CLAIMED.replace(true)
        && let Some(mut placement) = PLACEMENT.get().map(Mutex::lock)
        && let Some(core) = placement.free_cores.pop()
    {
        REQUEST_THREAD_HOOK.get().inspect(|hook| hook());
        let thread_id = get_thread_id();
        placement.pinned_thread_ids.insert(thread_id);
        set_affinity(thread_id, &[core].into());
    }
}

/// Lets the calling thread run on any of this process's request cores, if it has some. Later calls do nothing.
pub(crate) fn share_request_cores() {
    if !HAS_CLAIMED.replace(true)
        && let Some(mut placement) = PLACEMENT.get().map(Mutex::lock)
        && !placement.request_cores.is_empty()
    {
        placement.pinned_thread_ids.insert(get_thread_id());
        set_affinity(get_thread_id(), &placement.request_cores);
    }
}

/// Moves a new thread off the core of the request thread that may have started it.
pub(crate) fn leave_request_core() {
    if let Some(placement) = PLACEMENT.get() {
        set_affinity(get_thread_id(), &placement.lock().other_cores);
    }
}

/// Returns whether [`start_core_placement`] was called.
pub(crate) fn are_cores_reserved() -> bool {
    PLACEMENT.get().is_some()
}

/// Forgets a thread that ends, since another may get its ID.
pub(crate) fn remove_current_thread() {
    if let Some(placement) = PLACEMENT.get() {
        placement.lock().pinned_thread_ids.remove(&get_thread_id());
    }
}

impl Placement {
    fn move_other_threads(&self) -> io::Result<()> {
        let ids = list_threads()?.into_iter().filter(|id| !self.pinned_thread_ids.contains(id));
        ids.for_each(|id| set_affinity(id, &self.other_cores));
        Ok(())
    }
}

/// Every process reads the same counters, so they agree without a message.
fn monitor_cores(
    placement: &Mutex<Placement>,
    shared_cores: &BTreeSet<usize>,
    all_cores: &BTreeSet<usize>,
) -> io::Result<std::convert::Infallible> {
    let core_sets = [shared_cores.clone(), all_cores - shared_cores];
    let (mut previous, mut lender) = (read_core_times(&core_sets)?, Lender::default());
    loop {
        std::thread::sleep(MONITOR_INTERVAL);
        let times = read_core_times(&core_sets)?;
        let [shared, reserved] = [0, 1].map(|index| times[index].subtract(previous[index]));
        let is_lent = lender.should_lend(shared, reserved);
        previous = times;
        let mut placement = placement.lock();
        placement.other_cores.clone_from(if is_lent { all_cores } else { shared_cores });
        // This also moves the threads that libraries have started since.
        placement.move_other_threads()?;
    }
}
