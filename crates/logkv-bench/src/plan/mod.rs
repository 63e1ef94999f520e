//! What each generator thread does and when. Tenants are indexes into [`Plan::tenants`].

mod arrivals;
mod layout;
mod synthetic;
mod trace;

use std::io;
use std::iter::Peekable;
use std::ops::Range;
use std::sync::Arc;

use anyhow::{Result, ensure};
pub use layout::find_owner;
use tokio::sync::Semaphore;

use crate::LoadArguments;
use crate::dataset::{Selection, Tenant, ValueSizes, mix_bits};
use crate::measurement::{Metric, MetricNames};
use crate::workload::Workload;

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
    /// Reads the keys that this scan would return if all had a value.
    BatchGet(Box<Scan>),
    Scan(Box<Scan>),
    /// A get, then a put.
    Update {
        key: u32,
        is_conditional: bool,
    },
    Add {
        key: u32,
    },
    ExpiringWrite {
        first_key: u32,
        key_count: u32,
        ttl_ms: u32,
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
    /// The lowest key that may be returned, unless `is_reverse`.
    pub first_key: u32,
    pub row_count: u32,
    pub age_us: Option<u64>,
    /// Reads downward from the end of [`Self::get_first_keys`].
    pub is_reverse: bool,
}

impl Scan {
    /// Returns up to `row_count` keys of the selection, from `first_key` on.
    pub fn get_first_keys(&self) -> std::ops::Range<u32> {
        self.first_key..self.selection.keys.end.min(self.first_key.saturating_add(self.row_count))
    }
}

/// A source of steps. Those of one call may be in any order.
pub trait Schedule: Send {
    /// Appends the steps that are due at `until_us` and have not been returned yet.
    fn take_steps(&mut self, until_us: u64, steps: &mut Vec<Step>) -> io::Result<()>;
}

/// Steps in the order of their scheduled times.
pub struct Steps(Peekable<Box<dyn Iterator<Item = io::Result<Step>> + Send>>);

impl Steps {
    fn new(steps: impl Iterator<Item = io::Result<Step>> + Send + 'static) -> Self {
        let steps: Box<dyn Iterator<Item = _> + Send> = Box::new(steps);
        Self(steps.peekable())
    }

    pub fn has_ended(&mut self) -> bool {
        self.0.peek().is_none()
    }

    /// Returns the next step if it is due at `until_us`.
    pub fn take_step(&mut self, until_us: u64) -> io::Result<Option<Step>> {
        let is_later = |step: &Step| step.scheduled_us > until_us;
        self.0.next_if(|step| !step.as_ref().is_ok_and(is_later)).transpose()
    }
}

impl Schedule for Steps {
    fn take_steps(&mut self, until_us: u64, steps: &mut Vec<Step>) -> io::Result<()> {
        while let Some(step) = self.take_step(until_us)? {
            steps.push(step);
        }
        Ok(())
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

impl StreamPlan {
    /// Returns whether it is a watch that starts at the latest txid and keeps up.
    pub fn is_live(&self) -> bool {
        self.replay_metric.is_none() && self.age_us.is_none() && self.consume_per_s.is_none()
    }
}

/// Replays that run in turn, each while it holds a permit that all threads compete for.
#[derive(Clone)]
pub struct ReplayLoop {
    pub permits: Arc<Semaphore>,
    pub replays: Vec<StreamPlan>,
}

pub struct ThreadPlan {
    /// The tenants whose models, load phase and streams it has.
    pub owned_tenants: Range<u32>,
    /// Each stage starts when the previous one is complete.
    pub load_stages: Vec<Steps>,
    pub schedule: Box<dyn Schedule>,
    pub streams: Vec<StreamPlan>,
    pub replay_loops: Vec<ReplayLoop>,
}

pub struct Plan {
    /// This generator's share.
    pub tenants: Arc<[Tenant]>,
    pub threads: Vec<ThreadPlan>,
    /// The indexes of the threads that send requests of one another's tenants.
    pub hot_threads: Range<usize>,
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
            generator_count == 1
                || arguments.start_time.is_some()
                || arguments.rendezvous.is_some(),
            "--generator-count {generator_count} needs --start-time or --rendezvous"
        );
        let plan = match &arguments.trace {
            Some(path) => trace::plan_trace(path, workload, arguments, seed)?,
            None => synthetic::plan_workload(workload, arguments, seed),
        };
        for limit in &workload.limits {
            let (name, names) = (&limit.operation, &plan.metric_names);
            let is_known = name == "*" || limit.optional || names.find_metric(name).is_some();
            ensure!(
                is_known,
                "a limit names operation {name:?}; expected * or one of {:?}",
                names.0
            );
        }
        Ok(plan)
    }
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

fn compute_salt(seed: u64, rank: usize) -> u64 {
    mix_bits(mix_bits(seed) ^ rank as u64)
}

#[cfg(test)]
mod tests {
    use clap::{Args, FromArgMatches};
    use itertools::Itertools;

    use super::*;
    use crate::workload::KeyChoice;

    fn parse_arguments(workload_name: &str, options: &[&str]) -> LoadArguments {
        let path = format!("{}/../../workloads/{workload_name}.toml", env!("CARGO_MANIFEST_DIR"));
        let words = [&["bench", "--workload", &path, "--threads=8", "--multiple=0.01"], options];
        let command = LoadArguments::augment_args(clap::Command::new("bench"));
        LoadArguments::from_arg_matches(&command.get_matches_from(words.concat())).unwrap()
    }

    fn plan_moving_hot_tenant(options: &[&str]) -> Plan {
        let arguments = parse_arguments("uneven/moving_hot_tenant", options);
        Plan::build(&mut Workload::from_arguments(&arguments).unwrap(), &arguments, 1).unwrap()
    }

    #[test]
    fn overwrites_have_the_requested_count_and_skew() {
        let arguments =
            parse_arguments("disk/aged_state_on_disk", &["--keys=20000", "--tenants=20"]);
        // Uniform overwrites reach 1 - exp(-0.5) of the keys, which is 7,869.
        for (choice, expected_counts) in
            [(KeyChoice::Uniform, 7700..8050), (KeyChoice::Zipf, 2500..4500)]
        {
            let mut workload = Workload::from_arguments(&arguments).unwrap();
            workload.data.overwrite_keys = choice;
            let (mut plan, mut steps) =
                (Plan::build(&mut workload, &arguments, 1).unwrap(), Vec::new());
            for thread in &mut plan.threads {
                thread.load_stages[1].take_steps(0, &mut steps).unwrap();
            }
            assert!(
                steps.len().abs_diff(10_000) <= plan.threads.len() / 2,
                "{} steps",
                steps.len()
            );
            assert_eq!(plan.load_key_count, 20_000 + steps.len() as u64);
            let get_key = |step: &Step| match step.action {
                Action::Write(Write { first_key, key_count: 1, value: Value::Sampled }) => {
                    (step.tenant, first_key)
                }
                _ => panic!("{step:?} is not a put of one key"),
            };
            let key_count = steps.iter().map(get_key).unique().count();
            assert!(expected_counts.contains(&key_count), "{choice:?}: {key_count} keys");
        }
    }

    #[test]
    fn generators_divide_a_hot_tenant_into_disjoint_keys_and_equal_rates() {
        let parts = ["--generator-index=0", "--generator-index=3"].map(|index| {
            let options = [index, "--generator-count=4", "--start-time=2030-01-01T00:00:00Z"];
            let (mut plan, mut steps) = (plan_moving_hot_tenant(&options), Vec::new());
            for thread in &mut plan.threads {
                thread.schedule.take_steps(12_000_000, &mut steps).unwrap();
            }
            steps.retain(|step| Some(step.metric) == plan.metric_names.find_metric("hot_get"));
            // A quarter of 3,300 gets a second, for 3 s.
            assert!((2200..2750).contains(&steps.len()), "{} gets", steps.len());
            let tenant = &plan.tenants[steps[0].tenant as usize];
            (tenant.name.clone(), tenant.keys.select_all())
        });
        assert_eq!(parts[0].0, parts[1].0);
        assert_ne!(parts[0].1, parts[1].1);
    }

    #[test]
    fn partitioned_generator_has_its_whole_tenants_in_its_range_of_hashes() {
        let plan = plan_moving_hot_tenant(&[
            "--generator-index=2",
            "--generator-count=4",
            "--rendezvous=run",
            "--partition-tenants",
        ]);
        let range = logkv_protocol::parse_partition("2/4").unwrap();
        let names: Vec<_> = (plan.tenants.iter())
            .filter(|tenant| tenant.keys.select_all() == Selection::ALL)
            .map(|tenant| &tenant.name)
            .collect();
        assert!(names.len() > 100 && names.iter().all_unique(), "{} names", names.len());
        for name in names {
            let hash = logkv_protocol::TenantHash::from_name(name.as_bytes());
            assert!(range.contains(hash), "{name} is outside {range:?}");
        }
    }

    #[test]
    fn moving_hot_tenant_is_spread_over_threads_that_no_other_tenant_uses() {
        let plan = plan_moving_hot_tenant(&[]);
        assert_eq!(plan.hot_threads, 3..8);
        let hot_get = plan.metric_names.find_metric("hot_get").unwrap();
        for (index, mut thread) in plan.threads.into_iter().enumerate() {
            let (mut steps, is_hot) = (Vec::new(), plan.hot_threads.contains(&index));
            thread.schedule.take_steps(21_000_000, &mut steps).unwrap();
            let mut activities =
                steps.iter().map(|step| plan.tenants[step.tenant as usize].activity);
            assert!(
                activities.all(|activity| (activity == crate::dataset::Activity::Hot) == is_hot)
            );
            let counts =
                steps.iter().filter(|step| step.metric == hot_get).counts_by(|step| step.tenant);
            assert_eq!(counts.len(), if is_hot { 4 } else { 0 });
            // A fifth of 3,300 gets a second, for 3 s.
            assert!(counts.values().all(|count| (1700..2300).contains(count)), "{counts:?}");
        }
    }

    #[test]
    fn sample_has_the_requested_size() {
        for (tenant_count, sample_count) in [(1, 64), (10, 3), (64, 64), (40_000, 64), (500, 0)] {
            let sample = sample_tenants(tenant_count, sample_count);
            let count = sample.iter().filter(|&&is_sampled| is_sampled).count();
            assert_eq!(count, tenant_count.min(sample_count as usize));
        }
    }
}
