//! Reports a problem for as long as this process's handshakes keep failing for one cause.

use std::sync::{Arc, Weak};
use std::time::Duration;

use logkv_runtime::{Environment, Problem, Task};
use parking_lot::Mutex;

/// Several times the interval at which a refused process connects again.
const REFUSAL_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(super) struct Refusals {
    /// The problem, and the task that holds it until [`REFUSAL_TIMEOUT`] after the last refusal.
    current: Mutex<(Weak<Problem>, Option<Task>)>,
}

impl Refusals {
    /// `problem_kind` is the same in every call.
    pub fn record_refusal(
        &self,
        environment: &Environment,
        problem_kind: &'static str,
        message: &str,
    ) {
        let mut current = self.current.lock();
        let create_problem = || Arc::new(environment.create_problem(problem_kind));
        let problem = current.0.upgrade().unwrap_or_else(create_problem);
        problem.set_message(message);
        let (handle, timeout) = (Arc::downgrade(&problem), environment.sleep(REFUSAL_TIMEOUT));
        let task = environment.spawn_task(async move {
            timeout.await;
            drop(problem);
        });
        *current = (handle, Some(task));
    }

    pub fn has_recent_refusal(&self) -> bool {
        self.current.lock().0.strong_count() > 0
    }
}
