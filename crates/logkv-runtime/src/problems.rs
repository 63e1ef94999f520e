//! The conditions of one process that need an operator.
//!
//! A component holds a [`Problem`] for each condition that it can detect. While the problem is set,
//! `logkv status` shows its message, and the gauge `logkv_problems` counts it under its kind.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::sync::Arc;

use parking_lot::Mutex;

#[derive(Debug, Default)]
pub(crate) struct ProblemRegistry {
    last_id: u64,
    /// The problems that are set, by kind and ID.
    messages: BTreeMap<&'static str, BTreeMap<u64, String>>,
}

impl ProblemRegistry {
    pub fn list_messages(&self) -> Vec<String> {
        self.messages.values().filter_map(|messages| messages.values().next().cloned()).collect()
    }
}

/// One condition, which is either set or clear. Dropping it clears it.
#[derive(Debug)]
pub struct Problem {
    registry: Arc<Mutex<ProblemRegistry>>,
    kind: &'static str,
    id: u64,
    gauge: metrics::Gauge,
}

impl Problem {
    pub(crate) fn new(registry: &Arc<Mutex<ProblemRegistry>>, kind: &'static str) -> Self {
        let gauge = metrics::gauge!("logkv_problems", "kind" => kind);
        let last_id = &mut registry.lock().last_id;
        *last_id += 1;
        Self { registry: registry.clone(), kind, id: *last_id, gauge }
    }

    /// Sets the problem and logs it, or replaces its message. `message` names the cause and the effect.
    pub fn set_message(&self, message: impl Display) {
        let (kind, text) = (self.kind, message.to_string());
        let previous = self.registry.lock().messages.entry(kind).or_default().insert(self.id, text);
        if previous.is_none() {
            self.gauge.increment(1);
            tracing::warn!(kind, "{message}");
        }
    }

    /// Clears the problem, if it is set.
    pub fn clear_message(&self) {
        let kind = self.kind;
        let previous = self.registry.lock().messages.entry(kind).or_default().remove(&self.id);
        if previous.is_some() {
            self.gauge.decrement(1);
            tracing::info!(kind, "the problem has ended");
        }
    }

    /// Sets the message `{context}: {error}` if `outcome` is an error, and clears it otherwise.
    pub fn record_outcome<T>(&self, context: &str, outcome: &Result<T, impl Display>) {
        match outcome {
            Ok(_) => self.clear_message(),
            Err(error) => self.set_message(format_args!("{context}: {error}")),
        }
    }
}

impl Drop for Problem {
    fn drop(&mut self) {
        self.clear_message();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn kind_is_listed_once_until_its_last_problem_ends() {
        let registry = Arc::default();
        let [first, second, other] = ["a", "a", "b"].map(|kind| Problem::new(&registry, kind));
        first.set_message("first");
        second.set_message("second");
        other.record_outcome("cannot write", &Err::<(), _>("disk full"));
        assert_eq!(registry.lock().list_messages(), ["first", "cannot write: disk full"]);
        drop(first);
        other.record_outcome("cannot write", &Ok::<_, &str>(()));
        assert_eq!(registry.lock().list_messages(), ["second"]);
    }
}
