# BP5: an idle tenant of an upgraded store has no size

Status: fixed

**Found by** an independent model test of upgrades.

**Symptom.** In a store of release 0.3 or earlier, a tenant was neither billed nor limited before its next write.

**Cause.** The sequencer measured only the tenants in its totals, and those have only the tenants whose reads or writes it has counted.

**Fix.** An indexer reports the names in its shard as empty rows, when it gets the shard and then every hour. The sequencer keeps those that its totals lack, and measures them like any other. Release 0.4 does the same with such a row,
so it needs no new message. A tenant with a quota is measured whether or not it has a row. This also finds the tenants that only a [lost archive](HG16-missing-usage-archive.md) had.

**Cost.** One seek in each run for each tenant and hour, paced like billing's measurements.

**Test.** `idle_tenant_is_measured_after_the_upgrade` in `tests/format/releases.rs`.
