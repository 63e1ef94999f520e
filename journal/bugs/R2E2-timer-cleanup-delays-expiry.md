# R2E2: the removal of stale timers delays every tenant's expiry

Status: fixed

- **Found by** an independent model test of the fix of [S8](S8-deleted-key-name-stays-in-timers.md).
- **Symptom.** While a pass removed 2 million stale timers, another tenant's keys expired up to 14 s late.
- **Cause.** Every shard's pass took the permits of due expiries, for 64 tenants at once, and held them through its commits. A due timer waited behind all of them.
- **Fix.** The passes of a node share 8,192 permits of their own. In one run of the same case on a loaded machine, no key expired more than 0.5 s late.
- **Cost.** A node removes at most that many timers for each commit's latency.
- **Test.** The project has none: exhausting the old permits takes a million timers. The case of live timers and little memory, which showed 4 s once, was not repeated.
