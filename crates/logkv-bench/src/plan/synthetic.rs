//! Plans a workload file.

use std::collections::BTreeSet;
use std::hash::BuildHasher;
use std::ops::Range;
use std::sync::Arc;

use foldhash::quality::FixedState;
use logkv_client::KeySelector;
use logkv_protocol::TenantHash;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_distr::Distribution;
use rand_distr::weighted::WeightedAliasIndex;
use tokio::sync::Semaphore;

use super::arrivals::{Arrivals, KeyPopulation, TenantSource};
use super::layout::{self, Layout, TenantSet};
use super::{Action, Plan, ReplayLoop, Step, Steps, StreamPlan, ThreadPlan, Value, Write};
use crate::LoadArguments;
use crate::clock::convert_to_us;
use crate::dataset::{Activity, KeySpace, Selection, Tenant, ValueSizes, mix_bits};
use crate::measurement::{Metric, MetricNames};
use crate::workload::{Data, OperationGroup, OperationKind, SelectorKind, TenantChoice, Workload};

/// The load phase writes transactions of about this size, except for sampled tenants.
const LOAD_TRANSACTION_BYTES: u32 = 64 << 10;
const MAX_LOAD_TRANSACTION_KEYS: u32 = 256;
/// The replays that each thread draws in advance and then repeats.
const REPLAY_CYCLE_LENGTH: usize = 1024;
/// Generators divide a tenant that has more than this fraction of one generator's traffic.
const MAX_WHOLE_TENANT_SHARE: f64 = 0.125;
/// The last hash of the first of 16 equal shards.
const FIRST_SHARD_END: TenantHash = TenantHash(u64::MAX / 16);

/// The properties of all tenants, by rank, and what the threads share.
struct Planner<'a> {
    workload: &'a Workload,
    multiple: f64,
    seed: u64,
    /// Is in every tenant's name, so that a run finds no data of an earlier one with its seed.
    run_id: u32,
    /// The same for the divided tenants, which all generators must name alike.
    common_run_id: u32,
    generator_index: u16,
    generator_count: u16,
    is_partitioned: bool,
    /// The tenants of which each generator takes a part.
    divided_ranks: BTreeSet<usize>,
    /// Their sum is 1.
    weights: Vec<f64>,
    /// Of this generator's part, if the tenant is divided.
    key_counts: Vec<u32>,
    is_sampled: Vec<bool>,
    /// The tenants that the workload singles out.
    named_ranks: BTreeSet<usize>,
    /// By watch group, then by rank.
    watch_counts: Vec<Vec<u32>>,
    /// By replay group: the permits, and their number.
    replay_permits: Vec<(Arc<Semaphore>, usize)>,
    metric_names: MetricNames,
}

/// The tenants of this generator.
struct TenantTable {
    layout: Layout,
    /// By tenant index.
    populations: Arc<[KeyPopulation]>,
}

pub fn plan_workload(workload: &Workload, arguments: &LoadArguments, seed: u64) -> Plan {
    let planner = Planner::new(workload, arguments, seed);
    let layout = planner.plan_layout(arguments);
    let populations = layout.ranks.iter().map(|&rank| planner.create_population(rank)).collect();
    let table = TenantTable { layout, populations };
    let (data, layout) = (&workload.data, &table.layout);
    let load_key_count: u64 = (layout.ranks.iter())
        .map(|&rank| planner.key_counts[rank])
        .map(|count| {
            u64::from(count) * u64::from(data.version_count) + u64::from(count_deleted(data, count))
        })
        .sum();
    let overwrite_count: u64 = (layout.owned_tenants.iter())
        .map(|tenants| planner.count_overwrites(layout.get_ranks(tenants)))
        .sum();
    let get_max_age = |group: &OperationGroup| {
        Some(group.max_age.or(group.age)?.saturating_add(group.snapshot_period.unwrap_or_default()))
    };
    let ages = (workload.operations.iter().map(get_max_age))
        .chain(workload.watches.iter().map(|group| group.max_age.or(group.age)))
        .chain(workload.replays.iter().map(|group| Some(group.age)));
    let plan_thread = |thread: usize| {
        let thread_id = u64::from(arguments.generator_index) << 32 | thread as u64;
        planner.plan_thread(&table, thread, mix_bits(seed) ^ thread_id)
    };
    Plan {
        tenants: layout.ranks.iter().map(|&rank| planner.create_tenant(rank)).collect(),
        threads: (0..layout.owned_tenants.len()).map(plan_thread).collect(),
        hot_threads: layout.hot_threads.clone(),
        metric_names: planner.metric_names,
        value_sizes: ValueSizes::new(data.value_size_bytes, data.value_size_sigma),
        load_key_count: load_key_count + overwrite_count,
        max_age_us: ages.flatten().map(convert_to_us).max().unwrap_or(0),
    }
}

impl<'a> Planner<'a> {
    fn new(workload: &'a Workload, arguments: &LoadArguments, seed: u64) -> Self {
        let weights = compute_weights(&workload.data);
        let mut metric_names = MetricNames::default();
        (workload.operations.iter().map(|group| group.get_name()))
            .chain(workload.replays.iter().map(|group| group.get_name()))
            .for_each(|name| _ = metric_names.register_name(name));
        let replay_permits = workload.replays.iter().map(|group| {
            let slots = arguments.generator_index..group.concurrency;
            let count = slots.step_by(arguments.generator_count.into()).count();
            (Arc::new(Semaphore::new(count)), count)
        });
        let mut planner = Self {
            workload,
            multiple: arguments.multiple,
            seed,
            run_id: rand::random(),
            common_run_id: FixedState::default()
                .hash_one((arguments.start_time, &arguments.rendezvous))
                as u32,
            generator_index: arguments.generator_index,
            generator_count: arguments.generator_count,
            is_partitioned: arguments.partition_tenants,
            divided_ranks: BTreeSet::new(),
            key_counts: divide_total(workload.data.key_count, &weights),
            is_sampled: super::sample_tenants(weights.len(), workload.history_tenant_count),
            named_ranks: list_named_ranks(workload),
            weights,
            watch_counts: Vec::new(),
            replay_permits: replay_permits.collect(),
            metric_names,
        };
        planner.divided_ranks = planner.list_divided_ranks();
        for &rank in &planner.divided_ranks {
            planner.key_counts[rank] /= u32::from(planner.generator_count);
        }
        planner.key_counts.iter_mut().for_each(|count| *count = (*count).max(1));
        planner.watch_counts = (workload.watches.iter())
            .map(|group| {
                let ranks = 0..planner.weights.len();
                divide_total(group.count.into(), &planner.list_shares(group.tenants, ranks))
            })
            .collect();
        planner
    }

    /// A recorded history must be of a whole tenant, and so must a group of watches or replays that names one.
    fn list_divided_ranks(&self) -> BTreeSet<usize> {
        let (tenant_count, stream_ranks) = (self.weights.len(), list_stream_ranks(self.workload));
        let max_weight = MAX_WHOLE_TENANT_SHARE / f64::from(self.generator_count);
        (0..tenant_count)
            .filter(|_| self.generator_count > 1)
            .filter(|rank| self.weights[*rank] > max_weight || self.named_ranks.contains(rank))
            .filter(|rank| !self.is_sampled[*rank] && !stream_ranks.contains(rank))
            .collect()
    }

    /// Returns the fraction of the tenant's requests that its generator, or each of them, sends.
    fn get_generator_share(&self, rank: usize) -> f64 {
        if self.divided_ranks.contains(&rank) { 1.0 / f64::from(self.generator_count) } else { 1.0 }
    }

    /// Like [`Self::list_shares`], for this generator's parts of `ranks`.
    fn list_own_shares(&self, choice: TenantChoice, ranks: &[usize]) -> Vec<f64> {
        let shares = self.list_shares(choice, ranks.iter().copied());
        shares
            .iter()
            .zip(ranks)
            .map(|(share, rank)| share * self.get_generator_share(*rank))
            .collect()
    }

    /// Returns the fraction of a group's traffic that each of `ranks` gets.
    fn list_shares(&self, choice: TenantChoice, ranks: impl Iterator<Item = usize>) -> Vec<f64> {
        let tenant_count = self.weights.len();
        let get_share = |rank: usize| match choice {
            TenantChoice::Weighted => self.weights[rank],
            TenantChoice::LeastActiveHalf if tenant_count > 1 => {
                let activity = Activity::from_rank(rank, tenant_count);
                f64::from(activity == Activity::LeastActiveHalf) / (tenant_count / 2) as f64
            }
            TenantChoice::FirstShard | TenantChoice::OtherShards => {
                let hash = TenantHash::from_name(self.format_name(rank).as_bytes());
                let is_selected = (hash <= FIRST_SHARD_END) == (choice == TenantChoice::FirstShard);
                f64::from(is_selected) * self.weights[rank]
            }
            TenantChoice::Others => {
                f64::from(!self.named_ranks.contains(&rank)) * self.weights[rank]
            }
            TenantChoice::Uniform => 1.0 / tenant_count as f64,
            TenantChoice::Largest | TenantChoice::LeastActiveHalf => f64::from(rank == 0),
            TenantChoice::Rank(_) => f64::from(choice.get_rank(tenant_count) == Some(rank)),
        };
        ranks.map(get_share).collect()
    }

    /// Returns the cost of one request of `group` in gets, with the events that it causes.
    fn estimate_cost(&self, group: &OperationGroup) -> f64 {
        let cost = match group.kind {
            OperationKind::Get => 1.0,
            OperationKind::Scan | OperationKind::ReverseScan | OperationKind::BatchGet => {
                layout::estimate_scan_cost(group.key_count)
            }
            _ if self.workload.watches.is_empty() => 1.0 + 0.5 * f64::from(group.key_count),
            _ => 1.5 + f64::from(group.key_count),
        };
        // A request to a random node has a message of its own.
        if self.workload.uses_random_nodes { 4.0 * cost } else { cost }
    }

    /// Returns the highest total cost a second of the requests of `ranks`, which increase.
    fn estimate_rate(&self, ranks: &[usize]) -> f64 {
        let groups = &self.workload.operations;
        let estimate_group = |group: &OperationGroup| {
            let share: f64 = match group.list_ranks(self.weights.len()).as_slice() {
                [] => self.list_own_shares(group.tenants, ranks).iter().sum(),
                named => (named.iter().filter(|rank| ranks.binary_search(rank).is_ok()))
                    .map(|rank| self.get_generator_share(*rank))
                    .fold(0.0, f64::max),
            };
            let factor = self.multiple * group.burst.map_or(1.0, |burst| burst.factor);
            group.rate_per_s * factor * share * self.estimate_cost(group)
        };
        let rates: Vec<f64> = groups.iter().map(estimate_group).collect();
        let sum_rates = |time| {
            let is_active = |group: &OperationGroup| {
                group.from <= time && group.until.is_none_or(|until| time < until)
            };
            let active = groups.iter().zip(&rates).filter(|(group, _)| is_active(group));
            active.map(|(_, rate)| rate).sum()
        };
        groups.iter().map(|group| sum_rates(group.from)).fold(0.0, f64::max)
    }

    /// A tenant is hot if the workload singles it out, or if it has more than one thread's share.
    fn plan_layout(&self, arguments: &LoadArguments) -> Layout {
        let ranks = layout::select_ranks(&self.weights, &self.divided_ranks, arguments);
        let rate_per_s = self.estimate_rate(&ranks);
        let thread_rate_per_s = rate_per_s / layout::count_threads(rate_per_s, arguments) as f64;
        let (mut hot, mut others): (Vec<_>, Vec<_>) =
            ranks.into_iter().partition(|rank| self.named_ranks.contains(rank));
        let is_large = |rank: &&usize| self.estimate_rate(&[**rank]) > thread_rate_per_s;
        let large_count = others.iter().take_while(is_large).count();
        hot.extend(others.drain(..large_count));
        hot.sort_unstable();
        let [others, hot] =
            [others, hot].map(|ranks| TenantSet { rate_per_s: self.estimate_rate(&ranks), ranks });
        Layout::new(&self.weights, &others, &hot, arguments)
    }

    fn plan_thread(&self, table: &TenantTable, thread: usize, seed: u64) -> ThreadPlan {
        let mut random = SmallRng::seed_from_u64(seed);
        let owned_tenants = table.layout.owned_tenants[thread].clone();
        let (first_tenant, ranks) = (owned_tenants.start, table.layout.get_ranks(&owned_tenants));
        let Layout { hot_threads, hot_tenants, .. } = &table.layout;
        let (tenants, fraction) = match hot_threads.contains(&thread) {
            true => (hot_tenants, 1.0 / hot_threads.len() as f64),
            false => (&owned_tenants, 1.0),
        };
        let [puts, deletes] = self.plan_load(first_tenant, ranks);
        let overwrites = self.plan_overwrites(table, &owned_tenants, mix_bits(seed));
        ThreadPlan {
            load_stages: [Some(puts), overwrites, Some(deletes)].into_iter().flatten().collect(),
            schedule: Box::new(self.plan_arrivals(table, tenants, fraction, random.random())),
            streams: self.plan_watches(first_tenant, ranks, &mut random),
            replay_loops: self.plan_replays(first_tenant, ranks, &mut random),
            owned_tenants,
        }
    }

    /// Plans `fraction` of the requests of `tenants`.
    fn plan_arrivals(
        &self,
        table: &TenantTable,
        tenants: &Range<u32>,
        fraction: f64,
        seed: u64,
    ) -> Arrivals {
        let ranks = table.layout.get_ranks(tenants);
        let find_tenant =
            |rank| Some(tenants.start + ranks.iter().position(|&other| other == rank)? as u32);
        let mut arrivals = Arrivals::new(table.populations.clone(), seed);
        for group in &self.workload.operations {
            let metric = self.metric_names.find_metric(group.get_name()).expect("it is registered");
            let mut add_source = |share: f64, source: Option<TenantSource>| {
                if let Some(source) = source.filter(TenantSource::has_tenants) {
                    let rate_per_s = group.rate_per_s * self.multiple * fraction * share;
                    arrivals.add_group(group, metric, rate_per_s, source);
                }
            };
            let named_ranks = group.list_ranks(self.weights.len());
            if named_ranks.is_empty() {
                let shares = self.list_own_shares(group.tenants, ranks);
                add_source(shares.iter().sum(), TenantSource::from_weights(tenants.start, shares));
            }
            let period_us =
                group.rotation.map_or(u64::MAX, |rotation| convert_to_us(rotation.period));
            // A source has one rate, and a rotation may have both divided and whole tenants.
            for (is_divided, share) in [(true, 1.0 / f64::from(self.generator_count)), (false, 1.0)]
            {
                let find_in_source = |rank: &usize| {
                    find_tenant(*rank).filter(|_| self.divided_ranks.contains(rank) == is_divided)
                };
                let tenants = named_ranks.iter().map(find_in_source).collect();
                add_source(share, Some(TenantSource::Rotating { tenants, period_us }));
            }
        }
        arrivals
    }

    fn create_population(&self, rank: usize) -> KeyPopulation {
        let (data, key_count) = (&self.workload.data, self.key_counts[rank]);
        let random = &mut SmallRng::seed_from_u64(super::compute_salt(self.seed, rank));
        KeyPopulation::new(
            self.create_key_space(rank),
            key_count,
            count_deleted(data, key_count),
            data.key_skew,
            random,
        )
    }

    fn format_name(&self, rank: usize) -> String {
        let format_with = |run_id: u32| format!("t{run_id:08x}-{rank}");
        if self.divided_ranks.contains(&rank) {
            return format_with(self.common_run_id);
        }
        let is_in_partition = |name: &String| {
            let hash = u128::from(TenantHash::from_name(name.as_bytes()).0);
            (hash * u128::from(self.generator_count)) >> 64 == u128::from(self.generator_index)
        };
        (0..=u32::MAX)
            .map(|offset| format_with(self.run_id.wrapping_add(offset)))
            .find(|name| !self.is_partitioned || is_in_partition(name))
            .expect("2^32 names cover each of at most 65,535 partitions")
    }

    fn create_key_space(&self, rank: usize) -> KeySpace {
        let Data { shared_prefix_bytes, key_size_bytes, .. } = self.workload.data;
        let part = self.divided_ranks.contains(&rank).then_some(self.generator_index);
        KeySpace::generate_keys(shared_prefix_bytes, key_size_bytes, part)
    }

    fn create_tenant(&self, rank: usize) -> Tenant {
        Tenant {
            name: self.format_name(rank),
            keys: self.create_key_space(rank),
            salt: super::compute_salt(self.seed, rank),
            activity: match self.named_ranks.contains(&rank) {
                true => Activity::Hot,
                false => Activity::from_rank(rank, self.weights.len()),
            },
            is_sampled: self.is_sampled[rank],
        }
    }

    fn plan_load(&self, first_tenant: u32, ranks: &[usize]) -> [Steps; 2] {
        let data = &self.workload.data;
        let row_size_bytes = data.value_size_bytes + data.key_size_bytes as u32;
        let batch_size =
            (LOAD_TRANSACTION_BYTES / row_size_bytes).clamp(1, MAX_LOAD_TRANSACTION_KEYS);
        let plan_stage = |value: Value, pass_count: u32| {
            let tenants = ranks.iter().map(|&rank| {
                let key_count = self.key_counts[rank];
                let key_count = if value == Value::Deleted {
                    count_deleted(data, key_count)
                } else {
                    key_count
                };
                (key_count, if self.is_sampled[rank] { 1 } else { batch_size })
            });
            create_load_steps(first_tenant, tenants.collect(), value, pass_count)
        };
        [plan_stage(Value::Sampled, data.version_count), plan_stage(Value::Deleted, 1)]
    }

    fn count_overwrites(&self, ranks: &[usize]) -> u64 {
        let key_count: f64 = ranks.iter().map(|&rank| f64::from(self.key_counts[rank])).sum();
        (key_count * self.workload.data.overwrite_ratio).round() as u64
    }

    /// Draws each write's tenant by its size, so that neighboring keys are far apart in the log.
    /// Returns `None` if `tenants` is empty.
    fn plan_overwrites(
        &self,
        table: &TenantTable,
        tenants: &Range<u32>,
        seed: u64,
    ) -> Option<Steps> {
        let (first_tenant, ranks) = (tenants.start, table.layout.get_ranks(tenants));
        let key_counts = ranks.iter().map(|&rank| f64::from(self.key_counts[rank]));
        let offsets = WeightedAliasIndex::new(key_counts.collect()).ok()?;
        let (populations, choice) = (table.populations.clone(), self.workload.data.overwrite_keys);
        let mut random = SmallRng::seed_from_u64(seed);
        Some(Steps::new((0..self.count_overwrites(ranks)).map(move |_| {
            let tenant = first_tenant + offsets.sample(&mut random) as u32;
            let first_key = populations[tenant as usize].choose_key(choice, 1, 0, &mut random);
            let action = Action::Write(Write { first_key, key_count: 1, value: Value::Sampled });
            Ok(Step { scheduled_us: 0, tenant, metric: Metric::LOAD, action })
        })))
    }

    fn plan_watches(
        &self,
        first_tenant: u32,
        ranks: &[usize],
        random: &mut SmallRng,
    ) -> Vec<StreamPlan> {
        let mut watches = Vec::new();
        for (group, counts) in self.workload.watches.iter().zip(&self.watch_counts) {
            for (index, &rank) in ranks.iter().enumerate() {
                watches.extend((0..counts[rank]).map(|_| StreamPlan {
                    tenant: first_tenant + index as u32,
                    selection: self.select_keys(group.selector, rank, random),
                    replay_metric: None,
                    start_us: group.from.map(convert_to_us),
                    age_us: group.age.map(convert_to_us).map(|age_us| match group.max_age {
                        Some(max_age) => random.random_range(age_us..=convert_to_us(max_age)),
                        None => age_us,
                    }),
                    consume_per_s: group.consume_per_s,
                    resume_us: group.resume_at.map(convert_to_us),
                }));
            }
        }
        watches
    }

    fn plan_replays(
        &self,
        first_tenant: u32,
        ranks: &[usize],
        random: &mut SmallRng,
    ) -> Vec<ReplayLoop> {
        let mut loops = Vec::new();
        for (group, (permits, count)) in self.workload.replays.iter().zip(&self.replay_permits) {
            let shares = self.list_own_shares(group.tenants, ranks);
            let Ok(indexes) = WeightedAliasIndex::new(shares) else { continue };
            let mut plan_replay = |_| {
                let index = indexes.sample(random);
                StreamPlan {
                    tenant: first_tenant + index as u32,
                    selection: self.select_keys(group.selector, ranks[index], random),
                    replay_metric: self.metric_names.find_metric(group.get_name()),
                    start_us: None,
                    age_us: Some(convert_to_us(group.age)),
                    consume_per_s: None,
                    resume_us: None,
                }
            };
            loops.extend((0..*count).map(|_| ReplayLoop {
                permits: permits.clone(),
                replays: (0..REPLAY_CYCLE_LENGTH).map(&mut plan_replay).collect(),
            }));
        }
        loops
    }

    fn select_keys(&self, kind: SelectorKind, rank: usize, random: &mut SmallRng) -> Selection {
        let key = random.random_range(0..self.key_counts[rank]);
        let keys = self.create_key_space(rank);
        match kind {
            SelectorKind::Tenant => keys.select_all(),
            SelectorKind::Directory => keys.select_directory(key),
            SelectorKind::Key => keys.select_key(key),
            SelectorKind::Idle => {
                Selection { selector: KeySelector::Prefix(format!("idle/{key}/")), keys: 0..0 }
            }
        }
    }
}

/// Returns the tenants that a group of watches or replays singles out.
fn list_stream_ranks(workload: &Workload) -> BTreeSet<usize> {
    (workload.watches.iter().map(|group| group.tenants))
        .chain(workload.replays.iter().map(|group| group.tenants))
        .filter_map(|choice| choice.get_rank(workload.data.tenant_count as usize))
        .collect()
}

fn list_named_ranks(workload: &Workload) -> BTreeSet<usize> {
    let tenant_count = workload.data.tenant_count as usize;
    (list_stream_ranks(workload).into_iter())
        .chain(workload.operations.iter().flat_map(|group| group.list_ranks(tenant_count)))
        .chain(workload.data.largest_tenant_share.map(|_| 0))
        .collect()
}

fn compute_weights(data: &Data) -> Vec<f64> {
    let mut weights: Vec<f64> =
        (1..=data.tenant_count).map(|rank| f64::from(rank).powf(-data.tenant_skew)).collect();
    if let Some(share) = data.largest_tenant_share.filter(|_| weights.len() > 1) {
        weights[0] = weights[1..].iter().sum::<f64>() * share / (1.0 - share);
    }
    let total: f64 = weights.iter().sum();
    weights.into_iter().map(|weight| weight / total).collect()
}

/// Rounds the cumulative `shares`, so that the parts add up to `total`.
fn divide_total(total: u64, shares: &[f64]) -> Vec<u32> {
    let (mut cumulative_share, mut assigned) = (0.0, 0);
    let divide = |share: &f64| {
        cumulative_share += share;
        let end = (cumulative_share * total as f64).round() as u64;
        (end - std::mem::replace(&mut assigned, end)) as u32
    };
    shares.iter().map(divide).collect()
}

fn count_deleted(data: &Data, key_count: u32) -> u32 {
    (f64::from(key_count) * data.deleted_fraction) as u32
}

/// `tenants` has each tenant's key count and transaction size. The tenants advance in proportion
/// to their sizes, so that the load is spread over the shards from start to end.
fn create_load_steps(
    first_tenant: u32,
    tenants: Vec<(u32, u32)>,
    value: Value,
    pass_count: u32,
) -> Steps {
    const ROUND_COUNT: u64 = 64;
    let list_round = move |(round, tenant): (u64, usize), tenants: &[(u32, u32)]| {
        let (key_count, batch_size) = tenants[tenant];
        let batch_count = u64::from(key_count.div_ceil(batch_size));
        let total = batch_count * u64::from(pass_count);
        (total * round / ROUND_COUNT..total * (round + 1) / ROUND_COUNT).map(move |index| {
            let first_key = (index % batch_count) as u32 * batch_size;
            let write =
                Write { first_key, key_count: batch_size.min(key_count - first_key), value };
            let action = Action::Write(write);
            Step {
                scheduled_us: 0,
                tenant: first_tenant + tenant as u32,
                metric: Metric::LOAD,
                action,
            }
        })
    };
    let tenant_count = tenants.len();
    let turns = (0..ROUND_COUNT).flat_map(move |round| (0..tenant_count).map(move |i| (round, i)));
    Steps::new(turns.flat_map(move |turn| list_round(turn, &tenants)).map(Ok))
}
