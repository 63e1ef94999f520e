//! Exhaustive checks of the protocol, and of the need for each of its rules.

mod fast_log;
mod fencing;
mod horizons;
mod leases;
mod promotion;
mod relays;

use std::fmt::Debug;
use std::hash::Hash;

use stateright::{Checker, HasDiscoveries, Model};

/// What the checker requires of states and actions.
trait Value: Clone + Debug + PartialEq + Send + Sync + 'static {}

impl<T: Clone + Debug + PartialEq + Send + Sync + 'static> Value for T {}

/// Explores every state, and asserts that each property holds and each example is reachable.
fn check_model(model: impl Model<State: Value + Hash, Action: Value> + Value) {
    let checker = model.checker().spawn_bfs().join();
    checker.assert_properties();
    println!("{} distinct states", checker.unique_state_count());
}

/// Asserts that some run violates `property`, and prints the shortest.
fn find_violation(
    model: impl Model<State: Value + Hash, Action: Value> + Value,
    property: &'static str,
) {
    let condition = HasDiscoveries::AnyOf([property].into());
    let checker = model.checker().finish_when(condition).spawn_bfs().join();
    println!("{:?}", checker.assert_any_discovery(property).into_actions());
}
