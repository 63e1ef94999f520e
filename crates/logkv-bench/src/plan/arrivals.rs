//! Draws the requests of a workload's operation groups.

use logkv_runtime::prefetch_value;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_distr::weighted::WeightedAliasIndex;
use rand_distr::{Distribution, Exp1, Zipf};

use super::synthetic::create_key_space;
use super::{Action, Scan, Schedule, Step, Value, Write};
use crate::clock::convert_to_us;
use crate::dataset::{DIRECTORY_KEY_COUNT, KeySpace, Selection, mix_bits};
use crate::measurement::Metric;
use crate::workload::{Data, KeyChoice, OperationGroup, OperationKind};

/// A prime above every key count, so that multiplication by it permutes a tenant's keys.
const KEY_STRIDE: u64 = 2_654_435_761;
/// Tenants are drawn this many at a time, so that their cache misses overlap.
const TENANTS_PER_DRAW: usize = 32;

/// The keys of one tenant.
pub struct KeyPopulation {
    ranks: Zipf<f64>,
    loaded_count: u32,
    /// Includes the keys that were added since the load phase.
    key_count: u32,
    oldest_key: u32,
    /// The most popular key.
    offset: u32,
}

impl KeyPopulation {
    pub fn new(key_count: u32, deleted_count: u32, skew: f64, random: &mut SmallRng) -> Self {
        Self {
            ranks: Zipf::new(key_count.into(), skew).expect("the workload is valid"),
            loaded_count: key_count,
            key_count,
            oldest_key: deleted_count,
            offset: random.random_range(0..key_count),
        }
    }

    /// Returns the first of `count` consecutive keys. `shift` moves the popular keys.
    fn choose_key(
        &mut self,
        choice: KeyChoice,
        count: u32,
        shift: u32,
        random: &mut SmallRng,
    ) -> u32 {
        let mut sample_rank = || (self.ranks.sample(random) as u32).clamp(1, self.loaded_count) - 1;
        match choice {
            KeyChoice::Zipf => {
                let key = u64::from(sample_rank()) * KEY_STRIDE + u64::from(self.offset);
                ((key + u64::from(shift)) % u64::from(self.loaded_count)) as u32
            }
            KeyChoice::Recent => self.key_count - 1 - sample_rank(),
            KeyChoice::Uniform | KeyChoice::Absent => random.random_range(0..self.key_count),
            KeyChoice::First => 0,
            KeyChoice::New => {
                self.key_count += count;
                self.key_count - count
            }
            KeyChoice::Oldest => {
                let key = self.oldest_key;
                self.oldest_key = self.key_count.min(key + count);
                key
            }
        }
    }
}

/// One thread's share of an operation group.
struct Source {
    group: OperationGroup,
    metric: Metric,
    tenants: WeightedAliasIndex<f64>,
    next_tenants: Vec<usize>,
    mean_gap_us: f64,
    next_us: f64,
    end_us: f64,
    /// With one generator per source, the requests do not depend on the timing of the ticks.
    random: SmallRng,
}

impl Source {
    /// Draws the next arrival. The gap is exponential, so it may be drawn again wherever the rate
    /// changes.
    fn draw_arrival(&mut self) {
        loop {
            let (factor, change_us) = self.get_rate_factor();
            let gap: f64 = Exp1.sample(&mut self.random);
            self.next_us = change_us.min(self.next_us + gap * self.mean_gap_us / factor);
            if self.next_us < change_us {
                return;
            }
        }
    }

    /// Returns the factor of the rate at `next_us`, and the time at which it changes.
    fn get_rate_factor(&self) -> (f64, f64) {
        let Some(burst) = self.group.burst else { return (1.0, f64::INFINITY) };
        let period_us = convert_to_us(burst.period) as f64;
        let end_us = ((self.next_us / period_us).floor() + 1.0) * period_us;
        let start_us = end_us - convert_to_us(burst.duration) as f64;
        if self.next_us < start_us { (1.0, start_us) } else { (burst.factor, end_us) }
    }
}

pub struct Arrivals {
    sources: Vec<Source>,
    populations: Vec<KeyPopulation>,
    keys: KeySpace,
    random: SmallRng,
}

impl Arrivals {
    pub fn new(populations: Vec<KeyPopulation>, data: &Data, seed: u64) -> Self {
        let (keys, random) = (create_key_space(data), SmallRng::seed_from_u64(seed));
        Self { sources: Vec::new(), populations, keys, random }
    }

    /// `shares` has each tenant's fraction of the group's rate.
    pub fn add_group(
        &mut self,
        group: &OperationGroup,
        metric: Metric,
        multiple: f64,
        shares: Vec<f64>,
    ) {
        let rate_per_s = group.rate_per_s * multiple * shares.iter().sum::<f64>();
        // It fails if all shares are zero.
        let Ok(tenants) = WeightedAliasIndex::new(shares) else { return };
        let mut source = Source {
            group: group.clone(),
            metric,
            tenants,
            next_tenants: Vec::new(),
            mean_gap_us: 1e6 / rate_per_s,
            next_us: convert_to_us(group.from) as f64,
            end_us: group.until.map_or(f64::INFINITY, |until| convert_to_us(until) as f64),
            random: SmallRng::from_rng(&mut self.random),
        };
        source.draw_arrival();
        self.sources.push(source);
    }

    fn draw_step(&mut self, source_index: usize) -> Step {
        let Self { sources, populations, keys, .. } = self;
        let Source { group, metric, tenants, next_tenants, next_us, random, .. } =
            &mut sources[source_index];
        if next_tenants.is_empty() {
            next_tenants.extend((0..TENANTS_PER_DRAW).map(|_| tenants.sample(random)));
            next_tenants.iter().for_each(|tenant| prefetch_value(&populations[*tenant]));
        }
        let (tenant, scheduled_us) = (next_tenants.pop().expect("it was filled"), *next_us as u64);
        let population = &mut populations[tenant];
        let key_count = (group.max_key_count)
            .map_or(group.key_count, |max_count| random.random_range(group.key_count..=max_count));
        let shift = (group.hot_set_period)
            .map_or(0, |period| mix_bits(scheduled_us / convert_to_us(period)) as u32);
        let key = population.choose_key(group.keys, key_count, shift, random);
        let age_us = group.age.map(|age| {
            random.random_range(convert_to_us(age)..=convert_to_us(group.max_age.unwrap_or(age)))
        });
        let action = match group.kind {
            OperationKind::Write => {
                let is_delete = random.random::<f64>() < group.delete_fraction;
                let value = if is_delete { Value::Deleted } else { Value::Sampled };
                let first_key = key.min(population.key_count.saturating_sub(key_count));
                Action::Write(Write { first_key, key_count, value })
            }
            OperationKind::Get if group.keys == KeyChoice::Absent => {
                Action::GetAbsent { key, age_us }
            }
            OperationKind::Get => Action::Get { key, age_us },
            OperationKind::Scan => {
                let (selection, first_key) = select_rows(keys, population, key, key_count);
                let selection =
                    if group.keys == KeyChoice::First { Selection::ALL } else { selection };
                Action::Scan(Box::new(Scan { selection, first_key, row_count: key_count, age_us }))
            }
            OperationKind::Update => Action::Update { key, is_conditional: false },
            OperationKind::ConditionalUpdate => Action::Update { key, is_conditional: true },
        };
        Step { scheduled_us, tenant: tenant as u32, metric: *metric, action }
    }
}

/// Returns a prefix and a start near `key` after which there are `row_count` rows even if a fifth
/// of the keys are deleted, unless the tenant is too small.
fn select_rows(
    keys: &KeySpace,
    population: &KeyPopulation,
    key: u32,
    row_count: u32,
) -> (Selection, u32) {
    let span = row_count + row_count / 4;
    let first_key = key.min(population.key_count.saturating_sub(span));
    let fits_directory = first_key % DIRECTORY_KEY_COUNT + span <= DIRECTORY_KEY_COUNT;
    (if fits_directory { keys.select_directory(first_key) } else { Selection::ALL }, first_key)
}

impl Schedule for Arrivals {
    fn take_steps(&mut self, until_us: u64, steps: &mut Vec<Step>) {
        for index in 0..self.sources.len() {
            let end_us = self.sources[index].end_us.min(until_us as f64);
            while self.sources[index].next_us < end_us {
                steps.push(self.draw_step(index));
                self.sources[index].draw_arrival();
            }
        }
    }
}
