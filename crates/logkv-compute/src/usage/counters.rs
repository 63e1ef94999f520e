//! The sums of the events that a node has counted since its last report.

use arrayvec::{ArrayString, ArrayVec};
use logkv_log::usage::{UsageEvents, UsageKind, UsageRows};
use logkv_protocol::limits::MAX_STORED_TENANT_BYTES;
use logkv_runtime::{Environment, PrefetchTable};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// The groups of events whose counters are prefetched together.
const BATCH_GROUP_COUNT: usize = 32;

/// The events of one tenant and one kind. The name is inline, so one prefetch loads all that an event needs.
struct Counter {
    kind: UsageKind,
    name: ArrayString<MAX_STORED_TENANT_BYTES>,
    count: u64,
    size_bytes: u64,
}

pub(super) struct UsageCounters {
    seed: u64,
    counters: PrefetchTable<Counter>,
}

impl UsageCounters {
    pub fn new(environment: &Environment) -> Self {
        Self { seed: environment.get_random_u64(), counters: PrefetchTable::default() }
    }

    pub fn add_events(&mut self, events: &UsageEvents) {
        let mut groups = events.iterate_groups().peekable();
        while groups.peek().is_some() {
            let mut batch = ArrayVec::<_, BATCH_GROUP_COUNT>::new();
            for group @ (name, kind, ..) in groups.by_ref().take(BATCH_GROUP_COUNT) {
                let hash = xxh3_64_with_seed(name.as_bytes(), self.seed ^ kind as u64);
                self.counters.prefetch_slots(hash);
                batch.push((hash, group));
            }
            for (hash, (name, kind, count, size_bytes)) in batch {
                let is_match = |counter: &Counter| counter.kind == kind && *counter.name == *name;
                let counter = self.counters.find_or_insert_item(hash, is_match, || {
                    let name = ArrayString::from(name).expect("a tenant's length is validated");
                    Counter { kind, name, count: 0, size_bytes: 0 }
                });
                counter.count += count;
                counter.size_bytes += size_bytes;
            }
        }
    }

    /// Returns the rows of a report, unless there was no event.
    pub fn into_rows(self, environment: &Environment) -> Option<UsageRows> {
        let (mut events, mut rows) = (UsageEvents::default(), UsageRows::new(environment));
        for (_, Counter { kind, name, count, size_bytes }) in self.counters.iterate_items() {
            events.add_events(name, *kind, *count as usize, *size_bytes as usize);
        }
        events.drain_into(&mut rows);
        rows.mark_tentative_rows();
        (!rows.is_empty()).then_some(rows)
    }
}
