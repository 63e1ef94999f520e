//! What each generator thread does and when. Tenants are indexes into the thread's own list.

mod arrivals;
mod synthetic;
mod trace;

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::sync::Arc;

use anyhow::{Result, ensure};
use tokio::sync::Semaphore;

use crate::LoadArguments;
use crate::dataset::{Selection, Tenant, ValueSizes};
use crate::measurement::{Metric, MetricNames};
use crate::workload::Workload;

/// The requests and events a second for which one more thread is started.
const THREAD_RATE_PER_S: f64 = 130_000.0;

#[derive(Clone, Debug, PartialEq)]
pub struct Step {
    /// The offset from the start of its phase.
    pub scheduled_us: u64,
    pub tenant: u32,
    pub metric: Metric,
    pub action: Action,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Action {
    Write(Write),
    Get {
        key: u32,
        age_us: Option<u64>,
    },
    /// Reads a key that is never written and that sorts next to `key`.
    GetAbsent {
        key: u32,
        age_us: Option<u64>,
    },
    Scan(Box<Scan>),
    /// A get, then a put.
    Update {
        key: u32,
        is_conditional: bool,
    },
}

/// One transaction on consecutive keys.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Write {
    pub first_key: u32,
    pub key_count: u32,
    pub value: Value,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Value {
    Deleted,
    /// Each value's size is drawn from the workload's distribution.
    Sampled,
    Sized(u32),
}

#[derive(Clone, Debug, PartialEq)]
pub struct Scan {
    pub selection: Selection,
    /// The lowest key that may be returned.
    pub first_key: u32,
    pub row_count: u32,
    pub age_us: Option<u64>,
}

/// A source of steps. Those of one call may be in any order.
pub trait Schedule: Send {
    /// Appends the steps that are due at `until_us` and have not been returned yet.
    fn take_steps(&mut self, until_us: u64, steps: &mut Vec<Step>);
}

/// Steps in the order of their scheduled times.
pub type Steps = Box<dyn Iterator<Item = Step> + Send>;

impl Schedule for std::iter::Peekable<Steps> {
    fn take_steps(&mut self, until_us: u64, steps: &mut Vec<Step>) {
        steps.extend(std::iter::from_fn(|| self.next_if(|step| step.scheduled_us <= until_us)));
    }
}

/// A watch or a replay.
#[derive(Clone, Debug)]
pub struct StreamPlan {
    pub tenant: u32,
    pub selection: Selection,
    /// `Some` for a replay.
    pub replay_metric: Option<Metric>,
    /// The offset from the start of the run, or `None` to open before it.
    pub start_us: Option<u64>,
    pub age_us: Option<u64>,
    pub consume_per_s: Option<f64>,
    pub resume_us: Option<u64>,
}

/// Replays that run in turn, each while it holds a permit that all threads compete for.
#[derive(Clone)]
pub struct ReplayLoop {
    pub permits: Arc<Semaphore>,
    pub replays: Vec<StreamPlan>,
}

pub struct ThreadPlan {
    pub tenants: Vec<Tenant>,
    /// Each stage starts when the previous one is complete.
    pub load_stages: Vec<Steps>,
    pub schedule: Box<dyn Schedule>,
    pub streams: Vec<StreamPlan>,
    pub replay_loops: Vec<ReplayLoop>,
}

pub struct Plan {
    pub threads: Vec<ThreadPlan>,
    pub metric_names: MetricNames,
    pub value_sizes: ValueSizes,
    /// The writes of single keys in the load phase.
    pub load_key_count: u64,
    /// The furthest that a read, a watch or a replay goes back.
    pub max_age_us: u64,
}

impl Plan {
    /// Plans this generator's share. A trace sets the duration and the size of `workload`.
    pub fn build(workload: &mut Workload, arguments: &LoadArguments, seed: u64) -> Result<Self> {
        let LoadArguments { generator_index, generator_count, .. } = *arguments;
        ensure!(
            generator_index < generator_count,
            "--generator-index {generator_index} must be below --generator-count {generator_count}"
        );
        ensure!(
            generator_count == 1 || arguments.start_time.is_some(),
            "--generator-count {generator_count} needs --start-time"
        );
        let plan = match &arguments.trace {
            Some(path) => trace::plan_trace(path, workload, arguments, seed)?,
            None => synthetic::plan_workload(workload, arguments, seed),
        };
        for limit in &workload.limits {
            let (name, names) = (&limit.operation, &plan.metric_names);
            let is_known = name == "*" || names.find_metric(name).is_some();
            ensure!(
                is_known,
                "a limit names operation {name:?}; expected * or one of {:?}",
                names.0
            );
        }
        Ok(plan)
    }
}

/// Divides the tenants, whose `weights` decrease, among the generators and then among the threads
/// of this one. Returns each thread's ranks; no thread is empty.
fn assign_tenants(weights: &[f64], rate_per_s: f64, arguments: &LoadArguments) -> Vec<Vec<usize>> {
    let generator_count = usize::from(arguments.generator_count);
    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    let needed_count = (rate_per_s / generator_count as f64 / THREAD_RATE_PER_S).ceil() as usize;
    // A thread can take twice its rate, which leaves a local cluster three quarters of the cores.
    let default_count = needed_count
        .min(core_count / 4)
        .max(needed_count.div_ceil(2))
        .clamp(1, core_count.div_ceil(2));
    let mut generators = balance_weights(weights, 0..weights.len(), generator_count);
    let ranks = generators.swap_remove(arguments.generator_index.into());
    let thread_count = arguments.threads.map_or(default_count, usize::from);
    let mut threads = balance_weights(weights, ranks, thread_count);
    threads.retain(|ranks| !ranks.is_empty());
    threads
}

/// Puts each rank into the part that has the least weight so far.
fn balance_weights(
    weights: &[f64],
    ranks: impl IntoIterator<Item = usize>,
    part_count: usize,
) -> Vec<Vec<usize>> {
    let mut parts = vec![Vec::new(); part_count];
    // The bits of non-negative floats have the order of their values.
    let mut loads: BinaryHeap<_> = (0..part_count).map(|index| Reverse((0, index))).collect();
    for rank in ranks {
        let Reverse((bits, index)) = &mut *loads.peek_mut().expect("part_count is positive");
        parts[*index].push(rank);
        *bits = (f64::from_bits(*bits) + weights[rank]).to_bits();
    }
    parts
}

/// Returns whether each rank's history is recorded. The sample is spaced geometrically and omits
/// the busiest 1%, whose records would cost more than the rest of the generator.
fn sample_tenants(tenant_count: usize, sample_count: u32) -> Vec<bool> {
    let sample_count = tenant_count.min(sample_count as usize);
    let mut is_sampled = vec![false; tenant_count];
    let first_rank = tenant_count / 100;
    let ratio = tenant_count as f64 / (first_rank + 1) as f64;
    let mut min_rank = 0;
    for index in 0..sample_count {
        let rank = (first_rank + 1) as f64 * ratio.powf(index as f64 / sample_count as f64);
        let rank = (rank as usize - 1).clamp(min_rank, tenant_count - sample_count + index);
        is_sampled[rank] = true;
        min_rank = rank + 1;
    }
    is_sampled
}

fn is_least_active(rank: usize, tenant_count: usize) -> bool {
    rank >= tenant_count.div_ceil(2)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sample_has_the_requested_size() {
        for (tenant_count, sample_count) in [(1, 64), (10, 3), (64, 64), (40_000, 64), (500, 0)] {
            let sample = sample_tenants(tenant_count, sample_count);
            let count = sample.iter().filter(|&&is_sampled| is_sampled).count();
            assert_eq!(count, tenant_count.min(sample_count as usize));
        }
    }

    #[test]
    fn skewed_weights_are_balanced() {
        let weights: Vec<f64> = (1..=40_000).map(|rank| f64::from(rank).powf(-0.9)).collect();
        let mean = weights.iter().sum::<f64>() / 16.0;
        for ranks in balance_weights(&weights, 0..weights.len(), 16) {
            let weight: f64 = ranks.iter().map(|&rank| weights[rank]).sum();
            assert!((weight / mean - 1.0).abs() < 0.001, "weight {weight}, mean {mean}");
        }
    }
}
