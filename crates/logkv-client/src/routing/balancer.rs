//! Divides reads among equally preferred replicas, so within the client's zone (journal/read-balancing.md).
//!
//! A tenant's reads go to one replica, so that only one caches its rows. A hot tenant's reads are divided
//! by key instead, which still leaves each row on one replica. A latest read then leaves its replica
//! for as long as that is much slower than another, whether its threads, its link or its host are the cause.

use std::time::Duration;

use logkv_protocol::TenantHash;
use logkv_protocol::v1::request::Operation;
use logkv_runtime::Instant;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::hot_tenants::HotTenants;
use super::table::RoutingTable;

/// Another replica probably lacks the row, so it must be faster by this factor, and then by this time.
const MIN_SPEEDUP: u32 = 2;
const MIN_SAVED_TIME: Duration = Duration::from_millis(2);

/// Routes the reads that are submitted at one instant.
pub(crate) struct ReadBalancer<'a> {
    table: &'a RoutingTable,
    hot_tenants: &'a HotTenants,
    now: Instant,
}

impl<'a> ReadBalancer<'a> {
    pub fn new(table: &'a RoutingTable, hot_tenants: &'a HotTenants, now: Instant) -> Self {
        hot_tenants.advance_time(now);
        Self { table, hot_tenants, now }
    }

    /// Returns the index of the node for `operation`, given that of its tenant's own node.
    pub fn select_index(&self, operation: &Operation, hash: TenantHash, own: usize) -> usize {
        let Some((key, is_latest)) = describe_read(operation) else { return own };
        let index = match self.hot_tenants.count_read(hash) {
            true => self.select_by_key(hash, key).unwrap_or(own),
            false => own,
        };
        // Every replica holds the current state, but each would fetch the past from the bucket.
        if is_latest { self.find_faster_replica(hash, index).unwrap_or(index) } else { index }
    }

    /// Rendezvous hashing moves few keys when the replicas change.
    fn select_by_key(&self, hash: TenantHash, key: &str) -> Option<usize> {
        let key_hash = xxh3_64(key.as_bytes());
        let compute_score = |index: &usize| {
            let address = self.table.nodes[*index].endpoint.address.as_bytes();
            xxh3_64_with_seed(address, key_hash)
        };
        self.table.list_preferred_replicas(hash).max_by_key(compute_score)
    }

    fn find_faster_replica(&self, hash: TenantHash, index: usize) -> Option<usize> {
        let get_delay = |index: usize| &self.table.nodes[index].read_delay;
        let wait = get_delay(index).get_current_wait(self.now).checked_sub(MIN_SAVED_TIME)?;
        let round_trip = get_delay(index).get_min_delay()?;
        let others = self.table.list_preferred_replicas(hash).filter(|other| *other != index);
        let (delay, other) =
            others.map(|other| (get_delay(other).estimate_delay(self.now), other)).min()?;
        (wait > delay.max(round_trip) * MIN_SPEEDUP).then_some(other)
    }
}

pub(crate) fn is_latest_read(operation: &Operation) -> bool {
    describe_read(operation).is_some_and(|(_, is_latest)| is_latest)
}

/// Returns the first key of a read, and whether it is of the latest txid. Returns `None` for a write, a
/// diff and a scan's later pages, for which the tenant's own replica may have read ahead.
fn describe_read(operation: &Operation) -> Option<(&str, bool)> {
    match operation {
        Operation::Get(get) => Some((&get.key, get.as_of.is_none())),
        Operation::BatchGet(batch) => Some((batch.keys.first()?, batch.as_of.is_none())),
        Operation::Scan(scan) if scan.cursor.is_empty() => {
            Some((scan.start_after.as_str().max(&scan.prefix), scan.as_of.is_none()))
        }
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use logkv_protocol::{Txid, v1};

    use super::*;
    use crate::routing::UnansweredBatches;
    use crate::transport::Endpoint;

    /// Nodes 0 to 2 are the replicas, and node 0 is the tenant's own.
    fn create_table(zone: &str) -> RoutingTable {
        let node_urls: Vec<_> = (1..=4).map(|port| format!("http://node:{port}")).collect();
        let table = RoutingTable::new(vec![Endpoint::parse(&node_urls[0]).unwrap()]);
        let routes = vec![v1::Route { node_indexes: vec![0, 1, 2], ..Default::default() }];
        let nodes = ["a", "a", "b", "a"]
            .map(|zone| v1::TopologyNode { zone: zone.into(), ..Default::default() })
            .into();
        table.apply_topology(v1::Topology { node_urls, nodes, routes, ..Default::default() }, zone)
    }

    fn create_instant(time_ms: u64) -> Instant {
        Instant::from_origin(Duration::from_millis(time_ms))
    }

    fn create_get(key: usize, as_of: Option<v1::Point>) -> Operation {
        Operation::Get(v1::GetRequest { key: format!("key-{key}"), as_of, ..Default::default() })
    }

    #[test]
    fn hot_tenant_leaves_its_zone_only_when_no_replica_there_is_available() {
        let (table, tenants) = (create_table("a"), HotTenants::new(Instant::default()));
        let balancer = ReadBalancer::new(&table, &tenants, Instant::default());
        for expected in [&[0, 1][..], &[2]] {
            let indexes =
                (0..100).filter_map(|key| balancer.select_by_key(TenantHash(1), &key.to_string()));
            assert!(std::collections::BTreeSet::from_iter(indexes).iter().eq(expected));
            expected.iter().for_each(|index| table.nodes[*index].set_available(false));
        }
    }

    #[test]
    fn hot_tenant_is_divided_evenly_and_each_key_stays_on_one_replica() {
        let (table, tenants) = (create_table(""), HotTenants::new(Instant::default()));
        let route_keys = |time_ms| {
            let balancer = ReadBalancer::new(&table, &tenants, create_instant(time_ms));
            let put = Operation::Put(<_>::default());
            assert_eq!(balancer.select_index(&put, TenantHash(1), 0), 0);
            let route_key = |key| balancer.select_index(&create_get(key, None), TenantHash(1), 0);
            (0..3000).map(route_key).collect::<Vec<_>>()
        };
        assert_eq!(route_keys(0), [0; 3000]);
        let indexes = route_keys(100);
        for replica in 0..3 {
            let key_count = indexes.iter().filter(|index| **index == replica).count();
            assert!((850..1150).contains(&key_count), "replica {replica} has {key_count} keys");
        }
        table.nodes[2].set_available(false);
        let is_expected = |(old, new): (&usize, usize)| new != 2 && (*old == 2 || *old == new);
        assert!(indexes.iter().zip(route_keys(200)).all(is_expected));
    }

    #[test]
    fn latest_reads_stay_in_their_zone_although_another_zone_is_faster() {
        let (table, tenants) = (create_table("b"), HotTenants::new(Instant::default()));
        let (delay, mut batches) = (&table.nodes[2].read_delay, UnansweredBatches::default());
        batches.record_batch(delay, 1, create_instant(0));
        batches.record_responses(delay, [1].into_iter(), create_instant(1));
        batches.record_batch(delay, 2, create_instant(10));
        let balancer = ReadBalancer::new(&table, &tenants, create_instant(50));
        assert_eq!(balancer.select_index(&create_get(0, None), TenantHash(1), 2), 2);
    }

    #[test]
    fn latest_reads_leave_a_replica_only_while_it_is_much_slower_than_another() {
        let (table, tenants) = (create_table(""), HotTenants::new(Instant::default()));
        let mut batches: [UnansweredBatches; 3] = Default::default();
        for (node, batches) in table.nodes.iter().zip(&mut batches) {
            batches.record_batch(&node.read_delay, 1, create_instant(0));
            batches.record_responses(&node.read_delay, [1].into_iter(), create_instant(4));
        }
        let route_get = |time_ms, as_of| {
            let balancer = ReadBalancer::new(&table, &tenants, create_instant(time_ms));
            balancer.select_index(&create_get(0, as_of), TenantHash(1), 0)
        };
        batches[0].record_batch(&table.nodes[0].read_delay, 2, create_instant(10));
        batches[1].record_batch(&table.nodes[1].read_delay, 2, create_instant(12));
        assert_eq!([route_get(19, None), route_get(21, None)], [0, 2]);
        assert_eq!(route_get(21, Some(Txid(1).into())), 0);
        // As in an outage of the sequencer, all replicas wait.
        batches[2].record_batch(&table.nodes[2].read_delay, 2, create_instant(21));
        assert_eq!(route_get(500, None), 0);
    }
}
