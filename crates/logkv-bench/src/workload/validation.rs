//! Refuses a workload that the generator cannot run as written.

use std::fmt::Debug;
use std::ops::RangeInclusive;
use std::time::Duration;

use anyhow::{Result, ensure};

use super::{
    Data, Fault, FaultAction, KeyChoice, OperationGroup, OperationKind, ProcessTarget, Workload,
};
use crate::dataset::MIN_KEY_SIZE_BYTES;

const MAX_DURATION: Duration = Duration::from_secs(24 * 3600);
const PERIODS: RangeInclusive<Duration> = Duration::from_millis(1)..=MAX_DURATION;

impl Workload {
    pub(super) fn validate_fields(&self) -> Result<()> {
        check_range("duration", self.duration, Duration::from_secs(1)..=MAX_DURATION)?;
        self.data.validate_fields()?;
        self.operations.iter().try_for_each(OperationGroup::validate_fields)?;
        self.faults.iter().try_for_each(Fault::validate_fields)?;
        check_range("the number of watches", self.count_watches(), 0..=10_000_000)?;
        let is_ordered = self.watches.iter().all(|group| {
            group.max_age.is_none() || group.age.is_some() && group.age <= group.max_age
        });
        ensure!(is_ordered, "watches.max_age needs an age that is not above it");
        for rate in self.watches.iter().filter_map(|group| group.consume_per_s) {
            check_range("watches.consume_per_s", rate, 0.001..=1e9)?;
        }
        Ok(())
    }
}

impl Data {
    fn validate_fields(&self) -> Result<()> {
        check_range("data.tenant_count", self.tenant_count, 1..=10_000_000)?;
        check_range("data.key_count", self.key_count, self.tenant_count.into()..=2_000_000_000)?;
        check_range("data.tenant_skew", self.tenant_skew, 0.0..=10.0)?;
        check_range("data.key_skew", self.key_skew, 0.0..=10.0)?;
        let share = self.largest_tenant_share.unwrap_or(0.5);
        check_range("data.largest_tenant_share", share, 0.0001..=0.9999)?;
        check_range("data.shared_prefix_bytes", self.shared_prefix_bytes, 0..=1000)?;
        let key_sizes = self.shared_prefix_bytes + MIN_KEY_SIZE_BYTES..=1023;
        check_range("data.key_size_bytes", self.key_size_bytes, key_sizes)?;
        check_range("data.value_size_bytes", self.value_size_bytes, 0..=1 << 20)?;
        check_range("data.value_size_sigma", self.value_size_sigma, 0.0..=2.0)?;
        check_range("data.overwrite_ratio", self.overwrite_ratio, 0.0..=1000.0)?;
        ensure!(
            matches!(self.overwrite_keys, KeyChoice::Uniform | KeyChoice::Zipf),
            "data.overwrite_keys is {:?}; expected uniform or zipf",
            self.overwrite_keys
        );
        check_range("data.deleted_fraction", self.deleted_fraction, 0.0..=1.0)
    }
}

impl OperationGroup {
    fn validate_fields(&self) -> Result<()> {
        let name = self.get_name();
        let get_field = |field: &str| format!("{field} of operation {name:?}");
        check_range(&get_field("rate_per_s"), self.rate_per_s, 0.001..=1e9)?;
        check_range(&get_field("delete_fraction"), self.delete_fraction, 0.0..=1.0)?;
        let max_key_count = match self.kind {
            OperationKind::Write | OperationKind::ExpiringWrite | OperationKind::BatchGet => 1000,
            OperationKind::Scan | OperationKind::ReverseScan => 10_000,
            _ => 1,
        };
        check_range(&get_field("key_count"), self.key_count, 1..=max_key_count)?;
        let key_count = self.max_key_count.unwrap_or(self.key_count);
        check_range(&get_field("max_key_count"), key_count, self.key_count..=max_key_count)?;
        let has_valid_ttl = match self.kind {
            OperationKind::ExpiringWrite => {
                self.ttl.is_some_and(|ttl| (1..=u32::MAX.into()).contains(&ttl.as_millis()))
            }
            _ => self.ttl.is_none(),
        };
        ensure!(
            has_valid_ttl,
            "{} must be 1 ms to 49 days in an expiring_write, and otherwise absent",
            get_field("ttl")
        );
        let is_read = matches!(
            self.kind,
            OperationKind::Get
                | OperationKind::BatchGet
                | OperationKind::Scan
                | OperationKind::ReverseScan
        );
        ensure!(is_read || self.age.is_none(), "{} needs a get or a scan", get_field("age"));
        let is_ordered = self.max_age.is_none() || self.age.is_some() && self.age <= self.max_age;
        ensure!(is_ordered, "{} needs an age that is not above it", get_field("max_age"));
        if let Some(period) = self.snapshot_period {
            ensure!(self.age.is_some(), "{} needs an age", get_field("snapshot_period"));
            check_range(&get_field("snapshot_period"), period, PERIODS)?;
        }
        let is_valid_choice = match self.keys {
            KeyChoice::Absent => self.kind == OperationKind::Get,
            KeyChoice::New => self.kind == OperationKind::Write,
            _ => true,
        };
        ensure!(is_valid_choice, "{} cannot be {:?} for this kind", get_field("keys"), self.keys);
        if let KeyChoice::Hottest(count) = self.keys {
            check_range(&get_field("keys.hottest"), count, 1..=u32::MAX)?;
        }
        if let Some(rotation) = self.rotation {
            let has_one_tenant = self.tenants.get_rank(usize::MAX).is_some();
            ensure!(has_one_tenant, "{} needs tenants to name one tenant", get_field("rotation"));
            check_range(&get_field("rotation.period"), rotation.period, PERIODS)?;
            check_range(&get_field("rotation.tenant_count"), rotation.tenant_count, 1..=10_000)?;
        }
        if let Some(period) = self.hot_set_period {
            check_range(&get_field("hot_set_period"), period, PERIODS)?;
        }
        if let Some(burst) = self.burst {
            check_range(&get_field("burst.period"), burst.period, PERIODS)?;
            check_range(
                &get_field("burst.duration"),
                burst.duration,
                Duration::ZERO..=burst.period,
            )?;
            check_range(&get_field("burst.factor"), burst.factor, 1.0..=1000.0)?;
        }
        Ok(())
    }
}

impl Fault {
    fn validate_fields(&self) -> Result<()> {
        let (action, at) = (self.action, self.at);
        let requirement = if self.needs_target() { "needs a" } else { "takes no" };
        let has_valid_target = self.needs_target() == self.target.is_some();
        ensure!(has_valid_target, "the fault {action:?} at {at:?} {requirement} target");
        ensure!(
            action != FaultAction::Drain
                || matches!(
                    self.target,
                    Some(
                        ProcessTarget::ComputeNode
                            | ProcessTarget::ThirdOfComputeNodes
                            | ProcessTarget::Zone
                    )
                ),
            "the fault {action:?} at {at:?} needs the target compute_node, third_of_compute_nodes or zone"
        );
        let needs_duration = matches!(action, FaultAction::Pause | FaultAction::Bucket);
        let has_valid_duration = !needs_duration || !self.duration.is_zero();
        ensure!(has_valid_duration, "the fault {action:?} at {at:?} needs a duration");
        self.every.map_or(Ok(()), |period| check_range("faults.every", period, PERIODS))
    }
}

fn check_range<T: PartialOrd + Debug>(
    name: &str,
    value: T,
    range: RangeInclusive<T>,
) -> Result<()> {
    let (start, end) = (range.start(), range.end());
    ensure!(range.contains(&value), "{name} is {value:?}; expected {start:?} to {end:?}");
    Ok(())
}
