//! What a row is worth: its expected reads, times the disk time that a hit saves, divided by its memory.
//!
//! A *sweep* visits every row in *passes*. A row's expected reads are its count of past reads, times the reads
//! for each count that similar rows had in the last passes. Rows are similar if they have about the same count,
//! and were idle for as many passes. Under steady traffic, idleness predicts nothing and frequency decides.
//! Where keys are read only while they are new, or the hot set moves, idle rows become worthless.
//!
//! A *score* is a binary logarithm in fixed point, so the factors are added.

use std::sync::atomic::{AtomicU8, Ordering::Relaxed};

const COUNT_BITS: u32 = 6;
pub(super) const MAX_READ_COUNT: u8 = (1 << COUNT_BITS) - 1;
const MAX_IDLE_PASSES: u8 = u8::MAX >> COUNT_BITS;
/// A key at the limit of admission is read only a few times in this many passes.
pub(super) const PASSES_PER_HALVING: u32 = 48;
/// The mean number of passes whose reads a count has under steady traffic.
const PASSES_PER_COUNT: f32 = PASSES_PER_HALVING as f32 * 1.5;
/// The weight, as a sum of counts, of what is assumed about a class of rows before they are observed.
const PRIOR_COUNT: f32 = 64.0;
/// Among rows without any reads, as during a flood of single reads, the count still decides.
const MIN_READ_RATIO: f32 = 1.0 / (PASSES_PER_COUNT * MAX_READ_COUNT as f32);
const DECAY_PER_PASS: f64 = 0.5;
const SCORE_STEPS_PER_DOUBLING: f32 = 8.0;
/// A disk transfers this much in the time of one small read.
const BYTES_PER_DISK_READ: f32 = (24 << 10) as f32;

/// Returns the score of `factor`, which saturates outside of 2⁻²⁴ to 2⁸.
fn compute_score(factor: f32) -> u8 {
    ((factor.log2() + 24.0) * SCORE_STEPS_PER_DOUBLING).round() as u8
}

/// Returns the disk time of a miss of a row with `weight`, in small reads.
pub(super) fn compute_miss_cost(weight: u64) -> f32 {
    1.0 + weight as f32 / BYTES_PER_DISK_READ
}

/// Returns the score of the disk time that a hit saves for each byte of a row with `weight`.
pub(super) fn compute_size_score(weight: u64) -> u8 {
    compute_score(compute_miss_cost(weight) / weight as f32)
}

#[derive(Clone, Copy, Default)]
pub(super) struct Usage {
    /// `idle passes (2 bits) | read count (6 bits)` at the sweep's last visit, or 0 before its first.
    history: u8,
    /// The reads since then.
    recent_count: u8,
}

fn encode_history(idle_passes: u8, read_count: u8) -> u8 {
    idle_passes << COUNT_BITS | read_count
}

fn decode_history(history: u8) -> (u8, u8) {
    (history >> COUNT_BITS, history & MAX_READ_COUNT)
}

impl Usage {
    pub fn new(read_count: u8) -> Self {
        Self { history: 0, recent_count: read_count }
    }

    pub fn add_reads(&mut self, read_count: u8) {
        self.recent_count = self.recent_count.saturating_add(read_count);
    }

    pub fn get_read_count(self) -> u8 {
        decode_history(self.history).1.saturating_add(self.recent_count).min(MAX_READ_COUNT)
    }

    /// Starts the row's next pass.
    pub fn end_pass(&mut self, halves_count: bool) {
        let idle_passes = match self.recent_count {
            0 => MAX_IDLE_PASSES.min(decode_history(self.history).0 + 1),
            _ => 0,
        };
        let read_count = (self.get_read_count() >> u8::from(halves_count)).max(1);
        *self = Self { history: encode_history(idle_passes, read_count), recent_count: 0 };
    }
}

const COUNT_CLASS_COUNT: usize = COUNT_BITS as usize + 1;

/// A saturated count has a class of its own.
fn get_count_class(read_count: u8) -> usize {
    (read_count + 1).ilog2() as usize
}

/// Sums over the rows of one class.
#[derive(Clone, Copy, Default)]
struct ClassSums {
    earlier_count: f64,
    recent_count: f64,
}

impl ClassSums {
    /// Returns the recent reads for each earlier one.
    fn estimate_ratio(self, prior_ratio: f32) -> f32 {
        (self.recent_count as f32 + prior_ratio * PRIOR_COUNT)
            / (self.earlier_count as f32 + PRIOR_COUNT)
    }
}

/// What the last few passes have observed, by the class of the count and by idle passes.
#[derive(Default)]
pub(super) struct PassStatistics([[ClassSums; MAX_IDLE_PASSES as usize + 1]; COUNT_CLASS_COUNT]);

impl PassStatistics {
    pub fn add_row(&mut self, usage: Usage) {
        let (idle_passes, read_count) = decode_history(usage.history);
        let sums = &mut self.0[get_count_class(read_count)][usize::from(idle_passes)];
        sums.earlier_count += f64::from(read_count);
        sums.recent_count += f64::from(usage.recent_count);
    }

    /// Ends a pass.
    pub fn decay_sums(&mut self) {
        for sums in self.0.as_flattened_mut() {
            sums.earlier_count *= DECAY_PER_PASS;
            sums.recent_count *= DECAY_PER_PASS;
        }
    }

    /// Returns the mean reads in a pass of a row with `history`, if it is kept for the idle time that makes this
    /// highest. A row that is read periodically has none in its first idle passes.
    fn estimate_reads(&self, history: u8) -> f32 {
        let (idle_passes, read_count) = decode_history(history);
        let (earlier, later) = self.0[get_count_class(read_count)].split_at(idle_passes.into());
        // A class with few rows is assumed to be like the one that was idle for a pass less.
        let prior_ratio =
            earlier.iter().fold(PASSES_PER_COUNT.recip(), |ratio, sums| sums.estimate_ratio(ratio));
        let ratios = later.iter().scan(ClassSums::default(), |total, sums| {
            total.earlier_count += sums.earlier_count;
            total.recent_count += sums.recent_count;
            Some(total.estimate_ratio(prior_ratio))
        });
        f32::from(read_count) * ratios.fold(MIN_READ_RATIO, f32::max)
    }
}

/// The score of the expected reads for each history.
pub(super) struct UsageScores([AtomicU8; 1 << u8::BITS]);

impl UsageScores {
    pub fn new() -> Self {
        let scores = Self(std::array::from_fn(|_| 0.into()));
        scores.update_scores(&PassStatistics::default());
        scores
    }

    pub fn update_scores(&self, statistics: &PassStatistics) {
        for (history, score) in (0..=u8::MAX).zip(&self.0) {
            score.store(compute_score(statistics.estimate_reads(history)), Relaxed);
        }
    }

    pub fn get_score(&self, usage: Usage) -> u8 {
        let history = match usage.recent_count {
            0 => usage.history,
            _ => encode_history(0, usage.get_read_count()),
        };
        self.0[usize::from(history)].load(Relaxed)
    }
}
