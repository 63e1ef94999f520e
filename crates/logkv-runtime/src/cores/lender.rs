//! Decides when the other threads get the reserved cores too, as under a load of only writes. It does no I/O.

use std::ops::RangeInclusive;

/// Lending starts when the shared cores are this busy, and this many times busier than the reserved ones.
const START_UTILIZATION: f64 = 0.8;
const START_RATIO: f64 = 2.5;
/// It ends after consecutive samples in which they would be less busy than either of these.
const END_UTILIZATION: f64 = 0.6;
const END_RATIO: f64 = 2.2;
const END_SAMPLE_COUNT: u32 = 3;
/// Whatever the ratio, it starts after the shared cores were full for this many samples, since writes
/// then fall behind. It ends once they would be less busy than the lower bound.
const SATURATED_SAMPLE_COUNT: u32 = 4;
const SATURATED_UTILIZATIONS: RangeInclusive<f64> = 0.9..=0.98;
/// Request threads spend about a third of their time in the kernel.
const REQUEST_TICKS_PER_USER_TICK: f64 = 1.5;

/// Scheduler ticks on some cores.
#[derive(Clone, Copy, Default)]
pub(super) struct CoreTimes {
    /// In user mode at the normal priority, which request threads have.
    pub normal: f64,
    /// In user mode at a lower priority, which the other threads have.
    pub nice: f64,
    pub kernel: f64,
    pub idle: f64,
}

impl CoreTimes {
    pub fn subtract(self, earlier: Self) -> Self {
        Self {
            normal: self.normal - earlier.normal,
            nice: self.nice - earlier.nice,
            kernel: self.kernel - earlier.kernel,
            idle: self.idle - earlier.idle,
        }
    }

    fn sum_busy_ticks(self) -> f64 {
        self.normal + self.nice + self.kernel
    }

    /// Returns the utilization of these cores if they were busy for `busy_ticks`.
    fn compute_utilization(self, busy_ticks: f64) -> f64 {
        busy_ticks / (self.sum_busy_ticks() + self.idle).max(1.0)
    }
}

#[derive(Default)]
pub(super) struct Lender {
    /// Cores are lent until this many more samples with a low demand.
    remaining_sample_count: u32,
    saturated_sample_count: u32,
}

impl Lender {
    /// Takes the times of one interval.
    pub fn should_lend(&mut self, shared: CoreTimes, reserved: CoreTimes) -> bool {
        let is_lent = self.remaining_sample_count > 0;
        // While cores are lent, only the priorities show how they would be divided otherwise.
        let (request_ticks, min_utilization, min_ratio) = match is_lent {
            true => (reserved.normal * REQUEST_TICKS_PER_USER_TICK, END_UTILIZATION, END_RATIO),
            false => (reserved.sum_busy_ticks(), START_UTILIZATION, START_RATIO),
        };
        let other_ticks = shared.sum_busy_ticks() + reserved.sum_busy_ticks() - request_ticks;
        let threshold =
            min_utilization.max(reserved.compute_utilization(request_ticks) * min_ratio);
        let utilization = shared.compute_utilization(other_ticks);
        let is_saturated = match is_lent {
            true => utilization > *SATURATED_UTILIZATIONS.start(),
            false => utilization > *SATURATED_UTILIZATIONS.end(),
        };
        self.saturated_sample_count =
            if is_saturated { self.saturated_sample_count + 1 } else { 0 };
        let is_needed = utilization > threshold
            || is_saturated && (is_lent || self.saturated_sample_count >= SATURATED_SAMPLE_COUNT);
        self.remaining_sample_count = match is_needed {
            true => END_SAMPLE_COUNT,
            false => self.remaining_sample_count.saturating_sub(1),
        };
        self.remaining_sample_count > 0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Reports an interval in which each set of cores was busy for so many of 100 ticks.
    fn report_ticks(lender: &mut Lender, shared: f64, reserved: f64) -> bool {
        let normal = reserved / REQUEST_TICKS_PER_USER_TICK;
        lender.should_lend(
            CoreTimes { normal: 0.0, nice: shared, kernel: 0.0, idle: 100.0 - shared },
            CoreTimes { normal, nice: 0.0, kernel: reserved - normal, idle: 100.0 - reserved },
        )
    }

    #[test]
    fn cores_are_lent_while_the_other_threads_need_them_much_more() {
        for (shared, reserved) in [(50.0, 20.0), (85.0, 60.0)] {
            let lender = &mut Lender::default();
            assert!(!report_ticks(lender, shared, reserved));
            assert!((0..20).all(|_| report_ticks(lender, 95.0, 20.0)));
            assert!((1..END_SAMPLE_COUNT).all(|_| report_ticks(lender, shared, reserved)));
            assert!(!report_ticks(lender, shared, reserved));
        }
    }

    #[test]
    fn busy_request_cores_are_lent_only_while_the_shared_ones_stay_full() {
        let lender = &mut Lender::default();
        assert!((0..20).all(|index| !report_ticks(lender, [100.0, 100.0, 95.0][index % 3], 70.0)));
        assert!((0..SATURATED_SAMPLE_COUNT).any(|_| report_ticks(lender, 100.0, 70.0)));
        assert!((0..20).all(|_| report_ticks(lender, 95.0, 70.0)));
        assert!((0..END_SAMPLE_COUNT).any(|_| !report_ticks(lender, 85.0, 70.0)));
    }

    #[test]
    fn end_of_lending_does_not_depend_on_the_load_at_its_start() {
        let lender = &mut Lender::default();
        assert!(report_ticks(lender, 85.0, 33.0));
        (0..END_SAMPLE_COUNT).for_each(|_| _ = report_ticks(lender, 85.0, 42.0));
        assert!(!report_ticks(lender, 85.0, 42.0));
    }
}
