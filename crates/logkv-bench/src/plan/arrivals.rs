//! Draws the requests of a workload's operation groups.

use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;

use logkv_runtime::prefetch_value;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_distr::weighted::WeightedAliasIndex;
use rand_distr::{Distribution, Exp1, Zipf};

use super::{Action, Scan, Schedule, Step, Value, Write};
use crate::clock::convert_to_us;
use crate::dataset::{DIRECTORY_KEY_COUNT, KeySpace, Selection, mix_bits};
use crate::measurement::Metric;
use crate::workload::{KeyChoice, OperationGroup, OperationKind};

/// A prime above every key count, so that multiplication by it permutes a tenant's keys.
const KEY_STRIDE: u64 = 2_654_435_761;
/// Tenants are drawn this many at a time, so that their cache misses overlap.
const TENANTS_PER_DRAW: usize = 32;

/// The keys of one tenant, which the threads that send its requests share.
pub struct KeyPopulation {
    ranks: Zipf<f64>,
    loaded_count: u32,
    /// Includes the keys that were added since the load phase.
    key_count: AtomicU32,
    oldest_key: AtomicU32,
    /// The most popular key.
    offset: u32,
    /// Boxed, since only scans read it.
    keys: Box<KeySpace>,
}

impl KeyPopulation {
    pub fn new(
        keys: KeySpace,
        key_count: u32,
        deleted_count: u32,
        skew: f64,
        random: &mut SmallRng,
    ) -> Self {
        Self {
            ranks: Zipf::new(key_count.into(), skew).expect("the workload is valid"),
            loaded_count: key_count,
            key_count: key_count.into(),
            oldest_key: deleted_count.into(),
            keys: keys.into(),
            offset: random.random_range(0..key_count),
        }
    }

    fn count_keys(&self) -> u32 {
        self.key_count.load(Relaxed)
    }

    /// Returns the first of `count` consecutive keys. `shift` moves the popular keys.
    pub fn choose_key(
        &self,
        choice: KeyChoice,
        count: u32,
        shift: u32,
        random: &mut SmallRng,
    ) -> u32 {
        let mut sample_rank = || (self.ranks.sample(random) as u32).clamp(1, self.loaded_count) - 1;
        let get_key = |rank: u32| {
            let key = u64::from(rank) * KEY_STRIDE + u64::from(self.offset) + u64::from(shift);
            (key % u64::from(self.loaded_count)) as u32
        };
        match choice {
            KeyChoice::Zipf => get_key(sample_rank()),
            KeyChoice::Hottest(key_count) => get_key(random.random_range(0..key_count)),
            KeyChoice::Recent => self.count_keys() - 1 - sample_rank(),
            KeyChoice::Uniform | KeyChoice::Absent => random.random_range(0..self.count_keys()),
            KeyChoice::First => 0,
            KeyChoice::New => self.key_count.fetch_add(count, Relaxed),
            KeyChoice::Oldest => {
                self.oldest_key.update(Relaxed, Relaxed, |key| self.count_keys().min(key + count))
            }
            KeyChoice::Deleted => random.random_range(0..self.oldest_key.load(Relaxed).max(1)),
        }
    }
}

/// Chooses the tenant of each request.
pub enum TenantSource {
    Weighted {
        first_tenant: u32,
        offsets: WeightedAliasIndex<f64>,
        next_tenants: Vec<u32>,
    },
    /// Each of `tenants` in turn, for `period_us`. Another generator's tenant is `None`.
    Rotating {
        tenants: Vec<Option<u32>>,
        period_us: u64,
    },
}

impl TenantSource {
    /// `weights` are those of consecutive tenants. Returns `None` if all are zero.
    pub fn from_weights(first_tenant: u32, weights: Vec<f64>) -> Option<Self> {
        let offsets = WeightedAliasIndex::new(weights).ok()?;
        Some(Self::Weighted { first_tenant, offsets, next_tenants: Vec::new() })
    }

    pub fn has_tenants(&self) -> bool {
        !matches!(self, Self::Rotating { tenants, .. } if tenants.iter().all(Option::is_none))
    }

    fn choose_tenant(
        &mut self,
        scheduled_us: u64,
        populations: &[KeyPopulation],
        random: &mut SmallRng,
    ) -> Option<u32> {
        match self {
            Self::Weighted { first_tenant, offsets, next_tenants } => {
                if next_tenants.is_empty() {
                    let draw_tenant = |_| *first_tenant + offsets.sample(random) as u32;
                    next_tenants.extend((0..TENANTS_PER_DRAW).map(draw_tenant));
                    for &tenant in next_tenants.iter() {
                        prefetch_value(&populations[tenant as usize]);
                    }
                }
                next_tenants.pop()
            }
            Self::Rotating { tenants, period_us } => {
                tenants[(scheduled_us / *period_us) as usize % tenants.len()]
            }
        }
    }
}

/// One thread's share of an operation group.
struct Source {
    group: OperationGroup,
    metric: Metric,
    tenants: TenantSource,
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
    /// By tenant.
    populations: Arc<[KeyPopulation]>,
    random: SmallRng,
}

impl Arrivals {
    pub fn new(populations: Arc<[KeyPopulation]>, seed: u64) -> Self {
        Self { sources: Vec::new(), populations, random: SmallRng::seed_from_u64(seed) }
    }

    /// `rate_per_s` is this thread's part of the group's rate.
    pub fn add_group(
        &mut self,
        group: &OperationGroup,
        metric: Metric,
        rate_per_s: f64,
        tenants: TenantSource,
    ) {
        let mut source = Source {
            group: group.clone(),
            metric,
            tenants,
            mean_gap_us: 1e6 / rate_per_s,
            next_us: convert_to_us(group.from) as f64,
            end_us: group.until.map_or(f64::INFINITY, |until| convert_to_us(until) as f64),
            random: SmallRng::from_rng(&mut self.random),
        };
        source.draw_arrival();
        self.sources.push(source);
    }

    fn draw_step(&mut self, source_index: usize) -> Option<Step> {
        let Self { sources, populations, .. } = self;
        let Source { group, metric, tenants, next_us, random, .. } = &mut sources[source_index];
        let scheduled_us = *next_us as u64;
        let tenant = tenants.choose_tenant(scheduled_us, populations, random)?;
        let population = &populations[tenant as usize];
        let key_count = (group.max_key_count)
            .map_or(group.key_count, |max_count| random.random_range(group.key_count..=max_count));
        let shift = (group.hot_set_period)
            .map_or(0, |period| mix_bits(scheduled_us / convert_to_us(period)) as u32);
        let key = population.choose_key(group.keys, key_count, shift, random);
        let age_us = group.age.map(|age| {
            let age_us = random
                .random_range(convert_to_us(age)..=convert_to_us(group.max_age.unwrap_or(age)));
            let period_us = group.snapshot_period.map_or(1, convert_to_us);
            age_us + scheduled_us.saturating_sub(age_us) % period_us
        });
        let action = match group.kind {
            OperationKind::Write => {
                let is_delete = random.random::<f64>() < group.delete_fraction;
                let value = if is_delete { Value::Deleted } else { Value::Sampled };
                let first_key = key.min(population.count_keys().saturating_sub(key_count));
                Action::Write(Write { first_key, key_count, value })
            }
            OperationKind::Get if group.keys == KeyChoice::Absent => {
                Action::GetAbsent { key, age_us }
            }
            OperationKind::Get => Action::Get { key, age_us },
            OperationKind::Scan | OperationKind::ReverseScan | OperationKind::BatchGet => {
                let (selection, first_key) = select_rows(population, key, key_count);
                let selection = if group.keys == KeyChoice::First {
                    population.keys.select_all()
                } else {
                    selection
                };
                let is_reverse = group.kind == OperationKind::ReverseScan;
                let scan = Box::new(Scan {
                    selection,
                    first_key,
                    row_count: key_count,
                    age_us,
                    is_reverse,
                });
                if group.kind == OperationKind::BatchGet {
                    Action::BatchGet(scan)
                } else {
                    Action::Scan(scan)
                }
            }
            OperationKind::Add => Action::Add { key },
            OperationKind::ExpiringWrite => {
                let ttl_ms = group.ttl.expect("the workload is validated").as_millis() as u32;
                Action::ExpiringWrite { first_key: key, key_count, ttl_ms }
            }
            OperationKind::Update => Action::Update { key, is_conditional: false },
            OperationKind::ConditionalUpdate => Action::Update { key, is_conditional: true },
        };
        Some(Step { scheduled_us, tenant, metric: *metric, action })
    }
}

/// Returns a prefix and a start near `key` after which there are `row_count` rows even if a fifth
/// of the keys are deleted, unless the tenant is too small.
fn select_rows(population: &KeyPopulation, key: u32, row_count: u32) -> (Selection, u32) {
    let (keys, span) = (&population.keys, row_count + row_count / 4);
    let first_key = key.min(population.count_keys().saturating_sub(span));
    let fits_directory = first_key % DIRECTORY_KEY_COUNT + span <= DIRECTORY_KEY_COUNT;
    (if fits_directory { keys.select_directory(first_key) } else { keys.select_all() }, first_key)
}

impl Schedule for Arrivals {
    fn take_steps(&mut self, until_us: u64, steps: &mut Vec<Step>) -> io::Result<()> {
        for index in 0..self.sources.len() {
            let end_us = self.sources[index].end_us.min(until_us as f64);
            while self.sources[index].next_us < end_us {
                steps.extend(self.draw_step(index));
                self.sources[index].draw_arrival();
            }
        }
        Ok(())
    }
}
