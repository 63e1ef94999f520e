//! The rate at which each shard's replicas can apply writes, from their reports (journal/write-rates.md).
//!
//! Only a shard's fastest replica counts. A slower one loses its reads and its indexer's role instead.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use logkv_log::shard::ShardId;
use logkv_log::wire::{NodeReport, ReplicaProgress};
use parking_lot::Mutex;

use super::cluster::Cluster;
use crate::commit::{ActiveLog, ReplicaRates, get_min_rate};

const UPDATE_INTERVAL: Duration = Duration::from_millis(50);
/// The share of the time that writes may keep a replica's task busy while the shard has readers. Every latest read
/// waits once that task is a commit behind, and another replica may be half as fast.
const MAX_BUSY_PERCENT: f64 = 50.0;
/// Replicas that are behind get writes at this share of the rate at which they apply them. The rest catches up.
const CATCH_UP_SHARE: f64 = 2.0 / 3.0;

pub(super) async fn run_replica_rates(log: Arc<ActiveLog>, cluster: Arc<Mutex<Cluster>>) {
    let (mut previous_rates, min_rate) =
        (ReplicaRates::new(), get_min_rate(log.process.config.max_tail_size));
    loop {
        let (rates, interval) = {
            let cluster = cluster.lock();
            let interval = UPDATE_INTERVAL.max(4 * cluster.get_view().message_interval);
            (compute_replica_rates(cluster.get_reports().values(), min_rate), interval)
        };
        if rates != previous_rates {
            log.set_replica_rates(rates.clone());
            previous_rates = rates;
        }
        log.process.environment.sleep(interval).await;
    }
}

/// Returns the rates of the shards that have one.
fn compute_replica_rates<'a>(
    reports: impl Iterator<Item = &'a NodeReport> + Clone,
    min_rate: f64,
) -> ReplicaRates {
    if !reports.clone().flat_map(|report| report.progress.values()).any(|it| it.is_strained()) {
        return ReplicaRates::new();
    }
    // For each shard: the best rates that its replicas' lags and utilizations allow, and whether it has readers.
    let mut shards = BTreeMap::<ShardId, (f64, f64, bool)>::new();
    for report in reports {
        let catch_up_rate = compute_catch_up_rate(report.progress.values(), min_rate);
        for (id, shard) in &report.shards {
            let progress = report.progress.get(id).copied().unwrap_or_default();
            let Some(lag_rate) =
                (if progress.is_behind { catch_up_rate } else { Some(f64::INFINITY) })
            else {
                continue;
            };
            let ReplicaProgress { applied_bytes_per_s, busy_percent, .. } = progress;
            let busy_rate = match progress.is_busy() {
                true => applied_bytes_per_s as f64 * MAX_BUSY_PERCENT / f64::from(busy_percent),
                false => f64::INFINITY,
            };
            let best = shards.entry(*id).or_default();
            best.0 = best.0.max(lag_rate);
            best.1 = best.1.max(lag_rate.min(busy_rate));
            best.2 |= shard.requests_per_s > 0 || report.watch_count > 0;
        }
    }
    let select_rate = |(id, (lag_rate, rate, has_readers))| {
        (id, min_rate.max(if has_readers { rate } else { lag_rate }))
    };
    shards.into_iter().map(select_rate).filter(|(_, rate)| rate.is_finite()).collect()
}

/// Returns the one rate for those of a node's replicas that are behind. They share its link and its processor, so
/// the busiest are slowed first. Returns `None` if they apply less than `min_rate`, since slower writes would not change that.
fn compute_catch_up_rate<'a>(
    replicas: impl Iterator<Item = &'a ReplicaProgress>,
    min_rate: f64,
) -> Option<f64> {
    let mut rates =
        Vec::from_iter(replicas.filter(|it| it.is_behind).map(|it| it.applied_bytes_per_s));
    rates.sort_unstable();
    let total_rate = Some(rates.iter().sum::<u64>() as f64).filter(|sum| *sum >= min_rate)?;
    let mut free_rate = CATCH_UP_SHARE * total_rate;
    (1..=rates.len()).rev().zip(&rates).find_map(|(count, rate)| {
        let level = free_rate / count as f64;
        free_rate -= *rate as f64;
        (level <= *rate as f64).then_some(level)
    })
}

#[cfg(test)]
mod tests {
    use logkv_log::wire::ShardReport;

    use super::*;

    /// Each replica has its rate in MB/s, its utilization, and whether it is behind.
    fn create_report(replicas: &[(u64, u8, bool)], requests_per_s: u64) -> NodeReport {
        let mut report = NodeReport::default();
        for (id, &(rate, busy_percent, is_behind)) in (0..).map(ShardId).zip(replicas) {
            let applied_bytes_per_s = rate * 1_000_000;
            let progress =
                ReplicaProgress { applied_bytes_per_s, busy_percent, is_behind, ..<_>::default() };
            report.progress.insert(id, progress);
            report.shards.insert(id, ShardReport { requests_per_s, ..ShardReport::default() });
        }
        report
    }

    fn list_rates(reports: &[NodeReport]) -> Vec<u64> {
        compute_replica_rates(reports.iter(), 1000.0)
            .values()
            .map(|it| (it / 1e6).round() as u64)
            .collect()
    }

    #[test]
    fn only_the_fastest_replica_that_applies_writes_counts() {
        let [current, fast, slow, stuck] =
            [(9, 5, false), (9, 5, true), (3, 5, true), (0, 0, true)]
                .map(|replica| create_report(&[replica], 1));
        assert_eq!(list_rates(&[slow.clone(), slow.clone(), current]), [0; 0]);
        assert_eq!(list_rates(&[slow.clone(), fast, stuck.clone()]), [6]);
        assert_eq!(list_rates(&[slow, stuck.clone()]), [2]);
        assert_eq!(list_rates(&[stuck]), [0; 0]);
    }

    #[test]
    fn lagging_node_slows_its_busiest_shards_first() {
        let report = create_report(&[(1, 5, true), (2, 5, true), (27, 5, true), (50, 5, false)], 0);
        assert_eq!(list_rates(&[report]), [17, 17, 17]);
    }

    #[test]
    fn busy_replica_gets_half_of_its_capacity_if_any_replica_has_readers() {
        let [unread, read] = [0, 1].map(|rate| create_report(&[(200, 100, false)], rate));
        assert_eq!(list_rates(std::slice::from_ref(&unread)), [0; 0]);
        assert_eq!(list_rates(&[unread, read]), [100]);
    }
}
