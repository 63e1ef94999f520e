//! Decides when the other threads get the reserved cores too, as under a load of only writes. It does no I/O.

/// Lending starts when the shared cores are this busy, and this many times busier than the reserved ones.
const MIN_SHARED_UTILIZATION: f64 = 0.8;
const MIN_UTILIZATION_RATIO: f64 = 2.0;
/// It ends after this many samples in which the demand is below this share of that at its start.
const END_SAMPLE_COUNT: u32 = 8;
const END_DEMAND_SHARE: f64 = 0.7;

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

    fn compute_utilization(self) -> f64 {
        let busy = self.normal + self.nice + self.kernel;
        busy / (busy + self.idle).max(1.0)
    }
}

#[derive(Default)]
pub(super) struct Lender {
    /// While cores are lent: the other threads' time at the start, and its ratio to the request threads'.
    /// Unlike the utilizations, these do not depend on where threads run.
    start_demand: Option<(f64, f64)>,
    low_sample_count: u32,
}

impl Lender {
    /// Takes the times of one interval.
    pub fn should_lend(&mut self, shared: CoreTimes, reserved: CoreTimes) -> bool {
        let nice = shared.nice + reserved.nice;
        let ratio = nice / (shared.normal + reserved.normal).max(1.0);
        if let Some((start_nice, start_ratio)) = self.start_demand {
            let is_low =
                nice <= start_nice * END_DEMAND_SHARE || ratio <= start_ratio * END_DEMAND_SHARE;
            self.low_sample_count = if is_low { self.low_sample_count + 1 } else { 0 };
            self.start_demand.take_if(|_| self.low_sample_count == END_SAMPLE_COUNT);
        } else {
            let threshold =
                MIN_SHARED_UTILIZATION.max(reserved.compute_utilization() * MIN_UTILIZATION_RATIO);
            self.start_demand = (shared.compute_utilization() > threshold).then_some((nice, ratio));
            self.low_sample_count = 0;
        }
        self.start_demand.is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Reports an interval in which each set of cores was busy for so many of 100 ticks.
    fn report_ticks(lender: &mut Lender, shared: f64, reserved: f64) -> bool {
        let create_times =
            |normal, nice| CoreTimes { normal, nice, kernel: 0.0, idle: 100.0 - normal - nice };
        lender.should_lend(create_times(0.0, shared), create_times(reserved, 0.0))
    }

    #[test]
    fn cores_are_lent_while_the_other_threads_need_them_much_more() {
        for (shared, reserved) in [(50.0, 20.0), (95.0, 60.0)] {
            let lender = &mut Lender::default();
            assert!(!report_ticks(lender, shared, reserved));
            assert!((0..20).all(|_| report_ticks(lender, 95.0, 20.0)));
            assert!((1..END_SAMPLE_COUNT).all(|_| report_ticks(lender, shared, reserved)));
            assert!(!report_ticks(lender, shared, reserved));
        }
    }
}
