//! Finds the busiest and the throttled tenants from samples (journal/tenant-operations.md).
//!
//! A node records one in N events with the weight N, and chooses N for about [`SAMPLES_PER_PERIOD`]
//! samples a second. It reports its highest rates, and the sequencer adds up the reports.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use logkv_protocol::v1::TenantActivity;
use logkv_protocol::{Tenant, TenantHash};
use logkv_runtime::{Environment, Instant, charge_poll};
use parking_lot::Mutex;

const SAMPLES_PER_PERIOD: u32 = 1000;
const PERIOD: Duration = Duration::from_secs(1);
/// The time constant of the rates' moving average.
const AVERAGING_TIME: Duration = Duration::from_secs(3);
/// A lower rate of events is reported as 0.
const MIN_RATE_PER_S: f64 = 0.01;
/// In the ranking, this rate of bytes weighs as much as one core, which is about the ratio in a cloud machine.
const BYTES_PER_CORE_S: f64 = 200e6;
/// A tenant with few requests may have no sample of its CPU time, so each weighs this much too.
const MIN_REQUEST_TIME_S: f64 = 1e-6;
const MAX_TRACKED_TENANTS: usize = 256;
const MAX_LISTED_TENANTS: usize = 10;

/// What is counted.
#[derive(Clone, Copy)]
#[allow(missing_docs, reason = "the variants mirror TenantActivity")]
pub enum ActivityKind {
    Read,
    Write,
    Throttled,
    CpuMicrosecond,
    Byte,
}

/// The number of kinds.
pub const ACTIVITY_KIND_COUNT: usize = 5;
/// The events per second that make one unit of each of [`list_rates`].
const EVENTS_PER_UNIT: [f64; ACTIVITY_KIND_COUNT] = [1.0, 1.0, 1.0, 1e6, 1.0];

/// The rates of some tenants. A name is empty if only refusals without one were sampled.
pub type TenantRates = BTreeMap<TenantHash, TenantActivity>;

#[derive(Default)]
struct SamplerState {
    period_start: Instant,
    /// The name and the estimated events of each kind in this period.
    counts: BTreeMap<TenantHash, (String, [u64; ACTIVITY_KIND_COUNT])>,
    sample_counts: [u32; ACTIVITY_KIND_COUNT],
    rates: TenantRates,
}

/// One node's samples.
pub struct ActivitySampler {
    environment: Environment,
    /// The N of each kind. Invariant: positive.
    intervals: [AtomicU32; ACTIVITY_KIND_COUNT],
    state: Mutex<SamplerState>,
}

/// The events of one kind until a caller's next sample. Threads that share it may lose a count.
#[derive(Default)]
pub struct SampleCountdown {
    /// 0 before it is drawn.
    remaining_count: AtomicU32,
    weight: AtomicU32,
}

/// A clone draws its own count, so that the two do not sample together.
impl Clone for SampleCountdown {
    fn clone(&self) -> Self {
        Self::default()
    }
}

impl ActivitySampler {
    /// Starts with N = 1.
    pub fn new(environment: Environment) -> Self {
        let state = SamplerState { period_start: environment.get_instant(), ..Default::default() };
        Self {
            environment,
            intervals: [1; ACTIVITY_KIND_COUNT].map(AtomicU32::new),
            state: Mutex::new(state),
        }
    }

    /// Counts `event_count` events. Unless one is sampled, it touches only `countdown`.
    #[inline]
    pub fn count_events(
        &self,
        countdown: &SampleCountdown,
        kind: ActivityKind,
        tenant: Tenant<'_>,
        event_count: u32,
    ) {
        match countdown.remaining_count.load(Relaxed) {
            count if count > event_count => {
                countdown.remaining_count.store(count - event_count, Relaxed)
            }
            count => self.advance_countdown(countdown, count, kind, tenant, event_count),
        }
    }

    /// Counts one throttled request. The name of `tenant` may be empty.
    pub fn count_refusal(&self, tenant: Tenant<'_>) {
        self.count_events(&SampleCountdown::default(), ActivityKind::Throttled, tenant, 1);
    }

    /// Counts the `cpu_time` of work for `tenant`.
    pub fn count_cpu_time(&self, tenant: Tenant<'_>, cpu_time: Duration) {
        let time_us = cpu_time.as_micros().try_into().unwrap_or(u32::MAX);
        self.count_events(
            &SampleCountdown::default(),
            ActivityKind::CpuMicrosecond,
            tenant,
            time_us,
        );
    }

    /// Counts the calling task's current poll for `tenant`, unless it counts for another.
    #[inline]
    pub fn charge_poll(self: &Arc<Self>, tenant: Tenant<'_>) {
        charge_poll(|| {
            let (sampler, hash, name) = (self.clone(), tenant.hash, tenant.name.to_owned());
            move |cpu_time| sampler.count_cpu_time(Tenant { hash, name: &name }, cpu_time)
        });
    }

    fn advance_countdown(
        &self,
        countdown: &SampleCountdown,
        mut count: u32,
        kind: ActivityKind,
        tenant: Tenant<'_>,
        event_count: u32,
    ) {
        let interval = &self.intervals[kind as usize];
        if count == 0 {
            // A geometric distribution gives every event the same probability, also a caller's first.
            let weight = interval.load(Relaxed);
            let draw_gap = || {
                (1.0 - self.environment.get_random_fraction()).log(1.0 - 1.0 / f64::from(weight))
            };
            count = if weight == 1 { 1 } else { (1.0 + draw_gap()) as u32 };
            countdown.weight.store(weight, Relaxed);
        }
        countdown.remaining_count.store(count.saturating_sub(event_count), Relaxed);
        if count > event_count {
            return;
        }
        let state = &mut *self.state.lock();
        let (name, counts) = state.counts.entry(tenant.hash).or_default();
        if name.is_empty() {
            name.push_str(tenant.get_public_name());
        }
        // The events after the sampled one need no estimate.
        counts[kind as usize] +=
            u64::from(countdown.weight.load(Relaxed)) + u64::from(event_count - count);
        state.sample_counts[kind as usize] += 1;
        // A sudden load then takes a number of samples that is logarithmic in its rate.
        if state.sample_counts[kind as usize].is_multiple_of(SAMPLES_PER_PERIOD) {
            interval.store(interval.load(Relaxed).saturating_mul(2), Relaxed);
        }
    }

    /// Returns the rates of the busiest and of the most throttled tenants.
    pub fn collect_rates(&self) -> TenantRates {
        let (state, now) = (&mut *self.state.lock(), self.environment.get_instant());
        if now - state.period_start >= PERIOD {
            self.finish_period(state, now);
        }
        select_top_rates(&state.rates, MAX_LISTED_TENANTS)
    }

    fn finish_period(&self, state: &mut SamplerState, now: Instant) {
        let elapsed = now - std::mem::replace(&mut state.period_start, now);
        let kept_share = (-elapsed.div_duration_f64(AVERAGING_TIME)).exp();
        for (rate, unit) in state.rates.values_mut().flat_map(list_rates) {
            *rate = Some(*rate * kept_share)
                .filter(|rate| rate * unit >= MIN_RATE_PER_S)
                .unwrap_or(0.0);
        }
        let mut totals = [0.0; ACTIVITY_KIND_COUNT];
        for (hash, (name, counts)) in std::mem::take(&mut state.counts) {
            let rates = counts.map(|count| count as f64 / elapsed.as_secs_f64());
            totals.iter_mut().zip(rates).for_each(|(total, rate)| *total += rate);
            add_rates(
                &mut state.rates,
                (hash, &name),
                std::array::from_fn(|kind| {
                    rates[kind] / EVENTS_PER_UNIT[kind] * (1.0 - kept_share)
                }),
            );
        }
        for (interval, total) in self.intervals.iter().zip(totals) {
            interval.store(1 + total as u32 / SAMPLES_PER_PERIOD, Relaxed);
        }
        state.sample_counts = [0; ACTIVITY_KIND_COUNT];
        state.rates = select_top_rates(&state.rates, MAX_TRACKED_TENANTS);
    }
}

/// Returns the rates in the order of [`ActivityKind`], with their [`EVENTS_PER_UNIT`].
fn list_rates(activity: &mut TenantActivity) -> impl Iterator<Item = (&mut f64, f64)> {
    let TenantActivity {
        reads_per_s, writes_per_s, throttled_per_s, cpu_cores, bytes_per_s, ..
    } = activity;
    [reads_per_s, writes_per_s, throttled_per_s, cpu_cores, bytes_per_s]
        .into_iter()
        .zip(EVENTS_PER_UNIT)
}

/// Returns what ranks the busiest tenants, in cores.
fn compute_cost(activity: &TenantActivity) -> f64 {
    let request_rate = activity.reads_per_s + activity.writes_per_s;
    activity.cpu_cores + activity.bytes_per_s / BYTES_PER_CORE_S + request_rate * MIN_REQUEST_TIME_S
}

fn add_rates(
    sums: &mut TenantRates,
    (hash, name): (TenantHash, &str),
    rates: [f64; ACTIVITY_KIND_COUNT],
) {
    let activity = sums.entry(hash).or_default();
    if activity.tenant.is_empty() {
        activity.tenant.push_str(name);
    }
    list_rates(activity).zip(rates).for_each(|((sum, _), rate)| *sum += rate);
}

/// Returns up to `count` tenants by their cost, and up to `count` by their throttled requests.
fn rank_tenants(rates: &TenantRates, count: usize) -> [Vec<(&TenantHash, &TenantActivity)>; 2] {
    let measures: [fn(&TenantActivity) -> f64; 2] =
        [compute_cost, |activity| activity.throttled_per_s];
    measures.map(|get_rate| {
        let mut ranking: Vec<_> = rates.iter().filter(|entry| get_rate(entry.1) > 0.0).collect();
        ranking.sort_by(|left, right| get_rate(right.1).total_cmp(&get_rate(left.1)));
        ranking.truncate(count);
        ranking
    })
}

fn select_top_rates(rates: &TenantRates, count: usize) -> TenantRates {
    let entries = rank_tenants(rates, count).into_iter().flatten();
    entries.map(|(hash, activity)| (*hash, activity.clone())).collect()
}

/// Returns the busiest and the most throttled tenants of all `reports`.
pub fn merge_reports<'a>(
    reports: impl Iterator<Item = &'a TenantRates>,
) -> [Vec<TenantActivity>; 2] {
    let mut sums = TenantRates::new();
    for (hash, row) in reports.flatten() {
        let rates = [
            row.reads_per_s,
            row.writes_per_s,
            row.throttled_per_s,
            row.cpu_cores,
            row.bytes_per_s,
        ];
        add_rates(&mut sums, (*hash, &row.tenant), rates);
    }
    sums.retain(|_, activity| Tenant::parse(&activity.tenant).is_ok());
    for (rate, unit) in sums.values_mut().flat_map(list_rates) {
        *rate = (*rate * unit * 100.0).round() / (unit * 100.0);
    }
    let rankings = rank_tenants(&sums, MAX_LISTED_TENANTS);
    rankings.map(|ranking| ranking.into_iter().map(|(_, activity)| activity.clone()).collect())
}
