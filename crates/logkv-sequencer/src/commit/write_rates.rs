//! The one rate at which each shard admits writes (journal/write-rates.md). It does no I/O.
//!
//! A shard has no limit while all of its backlogs are small. Otherwise each backlog allows a rate, which follows
//! the speed at which it is measured to drain, and the lowest applies:
//!
//! - **The tail.** Its *pressure* is 1 where the shard has used its part of the store-wide bound. From
//!   [`SOFT_PRESSURE`] on, the rate is a falling share of the tail's size over its age. By Little's law that is the
//!   rate of its flushes, so the pressure settles at [`SOFT_PRESSURE`] however slow they are.
//! - **The tail's segments and the unmerged deltas.** The same share, of the rate at which they became many.
//! - **The deltas that wait for a state run.** A falling share of the state's size, over the time that a state run takes.
//! - **The slices that the replicas have not applied.** See [`crate::placement`].
//!
//! The pressure of a tail is the higher of these shares:
//!
//! - Its size, of [`FREE_CAPACITY_MULTIPLE`] times the capacity that is still free. One shard can use most of the
//!   bound, and the largest tails are slowed first. A stalled shard also leaves the capacity that the others recently
//!   needed before their flushes.
//! - If its indexer lags: the bound that would be used if no other tail were larger than its own. This rises
//!   gradually both when one shard stalls and when all do, and hardly counts a stalled neighbor.

use std::time::Duration;

use logkv_log::shard::IndexSummary;
use logkv_log::state::TailSize;
use logkv_protocol::Timestamp;

const SOFT_PRESSURE: f64 = 0.6;
/// The share of the rate that is left at a pressure of 1, so that the light tenants continue.
const MIN_RATE_SHARE: f64 = 1.0 / 16.0;
const FREE_CAPACITY_MULTIPLE: f64 = 4.0;
/// A tail whose oldest slice is older would have been flushed by now if it were large.
const LAGGING_AGE: Duration = Duration::from_secs(2);
/// A shard that flushes nothing for this long has no working indexer, so no rate above 0 bounds its tail.
const STALL_TIME: Duration = Duration::from_secs(10);
/// Each segment updates the rates. A longer gap was an outage, in which no indexer could flush, or an idle time.
const MAX_UPDATE_GAP: Duration = Duration::from_secs(1);
/// Longer than the time between two flushes of a healthy shard.
const PEAK_PERIOD: Duration = Duration::from_secs(10);
/// Bounds the headers that a stalled shard keeps in memory, and the GETs to load its tail.
const MAX_SEGMENTS_PER_TAIL: usize = 16_384;
const MAX_UNMERGED_DELTAS: u64 = 96;
/// The state lag from which a base is due, and so from which its duration is measured.
const SOFT_STATE_LAG: f64 = 0.5;
/// The share of the state that may be written during one state run at a lag of 1. It falls steeply beyond. At
/// [`SOFT_STATE_LAG`] it is under twice that, so a limited tenant has nearly the same rate throughout a state run.
const MIN_STATE_SHARE: f64 = 0.35;
/// That share at any lag, since a backlog of flushes can raise the lag far beyond 1 at once.
const LOWEST_STATE_SHARE: f64 = 0.01;
/// The time constant of the admitted rate, and the shortest time over which any rate is measured.
const AVERAGING_TIME: Duration = Duration::from_millis(500);

/// Returns the bytes per second below which only a tail lowers a rate: 64 KiB with the default `bound` of the tails.
/// So few writes are not why anything else lags.
pub fn get_min_rate(bound: TailSize) -> f64 {
    (bound.size_bytes >> 15).max(1) as f64
}

/// What sets a shard's rate.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Backlog {
    Tail,
    Counts,
    StateLag,
    Replicas,
}

impl Backlog {
    pub fn describe_cause(self) -> &'static str {
        match self {
            Self::Tail => "its flushes lag behind its writes",
            Self::Counts => "it has too many unmerged deltas or unindexed segments",
            Self::StateLag => "its state runs lag behind its writes",
            Self::Replicas => "its replicas cannot apply writes faster",
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct WriteRate {
    /// It is 0 only for a stalled shard at its bound.
    pub bytes_per_s: f64,
    pub backlog: Backlog,
}

/// What the rate of one shard is computed from.
#[derive(Clone, Copy, Default)]
pub struct ShardLoad {
    /// Including the writes in the open batch.
    pub tail: TailSize,
    /// That of the tail's oldest slice, and the time since its last flush. Both exclude outages.
    pub age: Duration,
    pub flush_wait: Duration,
    pub segment_count: usize,
    pub summary: IndexSummary,
    /// Since the previous update.
    pub admitted_bytes: u64,
    /// What the replicas can apply, if that may limit the writes.
    pub replica_bytes_per_s: Option<f64>,
}

impl ShardLoad {
    fn get_count_pressure(&self) -> f64 {
        f64::max(
            self.segment_count as f64 / MAX_SEGMENTS_PER_TAIL as f64,
            self.summary.unmerged_delta_count as f64 / MAX_UNMERGED_DELTAS as f64,
        )
    }

    fn is_stalled(&self) -> bool {
        self.flush_wait > STALL_TIME || self.get_count_pressure() > SOFT_PRESSURE
    }
}

/// Measures [`ShardLoad::age`] and [`ShardLoad::flush_wait`].
#[derive(Default)]
pub struct FlushClock {
    oldest_time: Option<Timestamp>,
    update_time: Option<Timestamp>,
    age: Duration,
    wait: Duration,
}

impl FlushClock {
    /// `oldest_time` is that of the tail's oldest slice.
    pub fn measure_times(
        &mut self,
        oldest_time: Option<Timestamp>,
        now: Timestamp,
    ) -> (Duration, Duration) {
        let elapsed = self.update_time.replace(now).map(|last| MAX_UPDATE_GAP.min(now - last));
        let full_age = now - oldest_time.unwrap_or(now);
        self.age = elapsed.map_or(full_age, |elapsed| full_age.min(self.age + elapsed));
        let previous_time = std::mem::replace(&mut self.oldest_time, oldest_time);
        self.wait = match oldest_time.is_some() && oldest_time == previous_time {
            true => self.wait + elapsed.unwrap_or_default(),
            false => Duration::ZERO,
        };
        (self.age, self.wait)
    }
}

/// Computes the pressures of all tails.
#[derive(Default)]
pub struct TailPressures {
    /// The highest share of the tails that are not stalled, in this [`PEAK_PERIOD`] and in the last.
    healthy_peak_shares: [f64; 2],
    peak_period_end: Timestamp,
}

impl TailPressures {
    /// The result is parallel to `loads`. `bound` is that of the sum of the tails.
    pub fn compute_pressures(
        &mut self,
        loads: &[ShardLoad],
        bound: TailSize,
        now: Timestamp,
    ) -> Vec<f64> {
        if now >= self.peak_period_end {
            self.healthy_peak_shares = [0.0, self.healthy_peak_shares[0]];
            self.peak_period_end = now + PEAK_PERIOD;
        }
        let mut total_size = TailSize::default();
        loads.iter().for_each(|load| total_size.add(load.tail));
        let total_share = total_size.get_share(bound);
        let shares = || loads.iter().map(|load| load.tail.get_share(bound));
        let healthy = loads.iter().zip(shares()).filter(|(load, _)| !load.is_stalled());
        let healthy_share: f64 = healthy.map(|(_, share)| share).sum();
        let [peak_share, last_peak_share] = &mut self.healthy_peak_shares;
        *peak_share = peak_share.max(healthy_share);
        let reserved_share = peak_share.max(*last_peak_share) - healthy_share;
        let compute_pressure = |(load, share): (&ShardLoad, f64)| {
            let used_share = total_share + if load.is_stalled() { reserved_share } else { 0.0 };
            let pressure = share / (FREE_CAPACITY_MULTIPLE * (1.0 - used_share).max(1e-9));
            // The sum is quadratic in the shards, so it is skipped where it cannot matter.
            if load.age <= LAGGING_AGE || total_share + share / 2.0 <= SOFT_PRESSURE {
                return pressure;
            }
            let level_share: f64 = shares().map(|other| other.min(share)).sum();
            pressure.max(level_share + share / 2.0)
        };
        loads.iter().zip(shares()).map(compute_pressure).collect()
    }
}

/// Returns the share of its measured rate that a backlog allows, if `pressure` limits that.
fn compute_rate_share(pressure: f64, is_stalled: bool) -> Option<f64> {
    let free_share = (1.0 - pressure) / (1.0 - SOFT_PRESSURE);
    match pressure {
        ..=SOFT_PRESSURE => None,
        // The root lets a stall use all of the bound.
        ..1.0 => Some(free_share.sqrt().max(MIN_RATE_SHARE)),
        _ if is_stalled => Some(0.0),
        _ => Some(MIN_RATE_SHARE / pressure.min(1e9)),
    }
}

/// The measurements of one shard.
#[derive(Default)]
pub struct RateController {
    update_time: Timestamp,
    /// A moving average.
    admitted_bytes_per_s: f64,
    /// Its value when the counts were last below [`SOFT_PRESSURE`].
    unlimited_bytes_per_s: f64,
    state_lag_percent: u8,
    /// Since when the state lag has been above [`SOFT_STATE_LAG`] without falling.
    state_run_start: Option<Timestamp>,
    /// The length of the last such period.
    state_run_duration: Duration,
}

impl RateController {
    /// Returns `None` if the shard has no limit.
    pub fn update_rate(
        &mut self,
        load: &ShardLoad,
        tail_pressure: f64,
        min_rate: f64,
        now: Timestamp,
    ) -> Option<WriteRate> {
        let elapsed = now - std::mem::replace(&mut self.update_time, now);
        self.admitted_bytes_per_s *= (-elapsed.div_duration_f64(AVERAGING_TIME)).exp();
        self.admitted_bytes_per_s += load.admitted_bytes as f64 / AVERAGING_TIME.as_secs_f64();
        let raise_rate =
            |rate: Option<f64>| rate.map(|it| if it > 0.0 { it.max(min_rate) } else { it });
        let rates = [
            (self.compute_tail_rate(load, tail_pressure), Backlog::Tail),
            (raise_rate(self.update_count_rate(load.get_count_pressure())), Backlog::Counts),
            (raise_rate(self.update_state_rate(load.summary, now)), Backlog::StateLag),
            (load.replica_bytes_per_s, Backlog::Replicas),
        ];
        let rate = (rates.into_iter())
            .filter_map(|(rate, backlog)| Some(WriteRate { bytes_per_s: rate?, backlog }))
            .min_by(|a, b| a.bytes_per_s.total_cmp(&b.bytes_per_s))?;
        assert!(
            rate.bytes_per_s > 0.0 || rate.bytes_per_s == 0.0 && load.is_stalled(),
            "the rate of a shard that is not stalled must be positive, but is {rate:?}"
        );
        Some(rate)
    }

    fn compute_tail_rate(&self, load: &ShardLoad, pressure: f64) -> Option<f64> {
        // The age overstates the time of a tail's writes if there were none for a while, as before a burst.
        let mean_rate = load.tail.size_bytes as f64 / load.age.max(AVERAGING_TIME).as_secs_f64();
        let share = compute_rate_share(pressure, load.is_stalled())?;
        Some(share * mean_rate.max(self.admitted_bytes_per_s).max(1.0))
    }

    fn update_count_rate(&mut self, pressure: f64) -> Option<f64> {
        let share = compute_rate_share(pressure, true);
        if share.is_none() {
            self.unlimited_bytes_per_s = self.admitted_bytes_per_s;
        }
        Some(share? * self.unlimited_bytes_per_s.max(1.0))
    }

    fn update_state_rate(&mut self, summary: IndexSummary, now: Timestamp) -> Option<f64> {
        let IndexSummary { state_lag_percent: percent, live_size_bytes, .. } = summary;
        let has_fallen = std::mem::replace(&mut self.state_lag_percent, percent) > percent;
        if let Some(start) = self.state_run_start.take_if(|_| has_fallen) {
            self.state_run_duration = now - start;
        }
        let lag = Some(f64::from(percent) / 100.0).filter(|lag| *lag > SOFT_STATE_LAG)?;
        let elapsed = now - *self.state_run_start.get_or_insert(now);
        let duration = elapsed.max(self.state_run_duration).max(AVERAGING_TIME);
        // A state run removes the deltas that preceded it, so a shard that is limited stays between 0.5 and 1.
        let free_share = (MIN_STATE_SHARE + (1.0 - lag).max(0.0) / 2.0) / lag.powi(12).max(1.0);
        let free_bytes = live_size_bytes as f64 * free_share.max(LOWEST_STATE_SHARE);
        Some(free_bytes.max(1.0) / duration.as_secs_f64())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BOUND: TailSize = TailSize { record_count: 1000, size_bytes: 1 << 30 };

    fn create_load(record_count: u64, age_s: u64) -> ShardLoad {
        let tail = TailSize { record_count, size_bytes: 1000 * record_count };
        let age = Duration::from_secs(age_s);
        ShardLoad { tail, age, flush_wait: age, ..ShardLoad::default() }
    }

    /// Returns the rate of the first of `loads`, as a share of the mean rate of its tail.
    fn compute_share(pressures: &mut TailPressures, loads: &[ShardLoad]) -> Option<f64> {
        let (load, now) = (&loads[0], Timestamp(0));
        let pressure = pressures.compute_pressures(loads, BOUND, now)[0];
        let rate = RateController::default().update_rate(load, pressure, 1.0, now)?;
        Some(rate.bytes_per_s * load.age.as_secs_f64() / load.tail.size_bytes as f64)
    }

    /// The same for 16 shards, whose tails are in thousandths of the bound.
    fn evaluate_tails([first, second, other]: [u64; 3], age_s: u64) -> Option<f64> {
        let counts = [first, second].into_iter().chain([other; 14]);
        let loads = Vec::from_iter(counts.map(|count| create_load(count, age_s)));
        compute_share(&mut TailPressures::default(), &loads)
    }

    #[test]
    fn stalled_shard_is_slowed_then_refused_while_others_have_no_limit() {
        assert_eq!(evaluate_tails([250, 10, 10], 5), None);
        assert!((0.5..1.0).contains(&evaluate_tails([450, 10, 10], 5).unwrap()));
        assert!((0.01..0.1).contains(&evaluate_tails([570, 10, 10], 5).unwrap()));
        assert_eq!(evaluate_tails([570, 10, 10], 11), Some(0.0));
        assert_eq!(evaluate_tails([20, 570, 20], 5), None);
    }

    #[test]
    fn outages_add_neither_to_the_age_of_a_tail_nor_to_its_wait_for_a_flush() {
        let mut clock = FlushClock::default();
        let times_s = [(1, 1), (1, 2), (1, 3), (1, 60), (2, 61), (2, 62)].map(|times_s| {
            let [oldest_time, now] = <[u64; 2]>::from(times_s).map(|it| Timestamp(it * 1_000_000));
            let (age, wait) = clock.measure_times(Some(oldest_time), now);
            (age.as_secs(), wait.as_secs())
        });
        assert_eq!(times_s, [(0, 0), (1, 1), (2, 2), (3, 3), (4, 0), (5, 1)]);
    }

    #[test]
    fn rate_falls_gradually_when_every_shard_lags() {
        let shares = [60, 50, 40].map(|count| evaluate_tails([count; 3], 5).unwrap());
        assert!(shares.is_sorted() && shares[0] > 0.1 && shares[2] < 1.0, "{shares:?}");
        assert_eq!(evaluate_tails([50; 3], 1), None);
    }

    #[test]
    fn stalled_shard_leaves_the_capacity_that_the_others_need_before_a_flush() {
        let mut pressures = TailPressures::default();
        let shares = [0, 500, 0].map(|healthy_count| {
            compute_share(&mut pressures, &[create_load(450, 60), create_load(healthy_count, 1)])
        });
        assert!(shares[0] != Some(0.0) && shares[1..] == [Some(0.0); 2], "{shares:?}");
    }

    /// Offers `offered_rate` to a state of 600 MB, each of whose runs takes `run_time_s` and removes the deltas that
    /// preceded it. Returns the bytes admitted in each second, and the highest lag.
    fn overwrite_state(offered_rate: f64, run_time_s: u64) -> (Vec<f64>, f64) {
        const STATE_BYTES: f64 = 600e6;
        let (mut controller, mut load) = (RateController::default(), ShardLoad::default());
        load.summary.live_size_bytes = STATE_BYTES as u64;
        let (mut delta_bytes, mut input_bytes, mut max_lag) = (0.0, 0.0, 0.0f64);
        let mut admitted_bytes = vec![0.0; 20 * run_time_s as usize];
        for tick in 0..200 * run_time_s {
            if tick % (10 * run_time_s) == 0 {
                delta_bytes -= input_bytes;
                input_bytes = delta_bytes;
            }
            load.summary.state_lag_percent = (100.0 * delta_bytes / STATE_BYTES) as u8;
            let rate = controller.update_rate(&load, 0.0, 1.0, Timestamp(tick * 100_000));
            let size_bytes =
                rate.map_or(offered_rate, |it| it.bytes_per_s.min(offered_rate)) / 10.0;
            admitted_bytes[tick as usize / 10] += size_bytes;
            delta_bytes += size_bytes;
            max_lag = max_lag.max(delta_bytes / STATE_BYTES);
        }
        (admitted_bytes, max_lag)
    }

    #[test]
    fn writes_follow_the_measured_speed_of_the_state_runs_and_never_stop() {
        assert!(overwrite_state(30e6, 4).0.iter().all(|size_bytes| *size_bytes > 29.9e6));
        for run_time_s in [4, 40, 400] {
            let (admitted_bytes, max_lag) = overwrite_state(70e6, run_time_s);
            // A lag of 1 allows half of the state in each run.
            let max_rate = 300e6 / run_time_s as f64;
            let late_bytes = &admitted_bytes[admitted_bytes.len() / 2..];
            let min_rate = late_bytes.iter().copied().fold(f64::MAX, f64::min);
            assert!(min_rate > 0.6 * max_rate && max_lag < 1.3, "{min_rate} and {max_lag}");
        }
    }
}
