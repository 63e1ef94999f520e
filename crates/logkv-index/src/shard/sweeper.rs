//! The task that crosses new deletes before a client's scan does.
//!
//! It scans from each sampled delete to the next live key. Among scattered deletes that is one row.
//! After a bulk delete, or behind the head of a queue, the scan records a dead range.

use std::sync::Weak;
use std::time::Duration;

use logkv_runtime::Environment;

use super::ShardIndex;
use crate::RangeQuery;
use crate::layer::{SortKey, parse_sort_key};

const SWEEP_INTERVAL: Duration = Duration::from_millis(250);

pub(super) async fn run_sweeper(index: Weak<ShardIndex>, environment: Environment) {
    loop {
        environment.sleep(SWEEP_INTERVAL).await;
        // A cold replica leaves its bucket requests to its clients.
        let starts =
            index.upgrade().filter(|shard| shard.is_warm()).map(|shard| take_starts(&shard));
        for start in starts.unwrap_or_default() {
            cross_deletes(&index, &start).await;
        }
    }
}

/// Takes the samples whose deletes are readable.
fn take_starts(shard: &ShardIndex) -> Vec<SortKey> {
    let (mut starts, applied_txid) = (Vec::new(), shard.get_applied_txid());
    for partition in shard.partitions.iterate_partitions() {
        while partition.read_unindexed().tail.dead_ranges.has_sample(applied_txid) {
            starts.extend(partition.write_unindexed().tail.dead_ranges.take_sweep_starts());
        }
    }
    starts
}

/// Scans from `start` to the next live key. A failure is left to the reads that need those layers.
async fn cross_deletes(index: &Weak<ShardIndex>, start: &SortKey) {
    let (tenant, key) = parse_sort_key(start);
    let mut next_start = Some(key.to_vec());
    while let Some((start, shard)) = next_start.take().zip(index.upgrade()) {
        let query = RangeQuery::new(tenant, &[], &start, 1);
        let page = shard.scan(query, shard.get_applied_txid(), "", true).await;
        next_start =
            page.ok().filter(|page| page.items.is_empty()).and_then(|page| page.next_start);
        tokio::task::yield_now().await;
    }
}
