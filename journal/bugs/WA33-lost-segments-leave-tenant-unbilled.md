# WA33: a tenant whose only records were lost was billed no storage in intact hours

Status: fixed

- **Found by** an independent model test of the fix of [WA7](WA7-lost-segment-stops-usage.md), on the running programs. No release had it.
- **Symptom.** The tenant's 100 kB stayed readable, but the next hour's usage had no row for it.
- **Cause.** After a loss, only the existing rows are measured again. The nodes report the names in the index, but only once an hour.
- **Fix.** Only a new sequencer can have lost records, so the nodes report the names again after each takeover. The sequencer waits for its totals before it selects the unknown ones.
- **Cost.** One listing of each shard's tenants for each takeover, at the pace of billing's measurements.
- **Test.** `idle_tenant_is_billed_its_size_in_the_hour_after_a_loss` in `tests/format/lost_usage.rs`, which found no row without the fix.
