# P3: a time below a tenant's floor got the store's floor, or no `earliest_time`

Status: fixed

**Found by.** An independent model test of tenants and access, on the unchanged programs.

**How it showed.** A read at the `retention_floor_txid` or the `earliest_time` of the error was refused again.

**Cause.** The sequencer compares a time only with the store's floor. The node then checked the tenant's floor as for a
txid, and a tenant's floor is stored without a time.

**Fix.** If a time resolves below the tenant's floor, the node asks the sequencer for that floor's commit time, which a
binary search of the time index finds. This covers gets, scans, diffs, replays and watches.

**Cost.** One more call for such a refusal, with up to one read of a chunk for each step of the search.

**Test.** `expired_time_names_the_floor_of_the_tenant_and_its_time` in the command line's tests.
