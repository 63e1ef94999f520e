# SE23: failed conditions are logged without a bill, and take a node's memory

Status: refuted

- **Suspected by** an independent model test of the clients. Failed conditions logged 57 MiB in 20 s, unbilled and outside `writes_per_s`, and a node with `--memory-size` 128MiB reached 1,752 MiB.
- **The figures repeat, but break no promise.** A condition that could hold later is logged, so that its failure is final. Errors and conditions are free, `writes_per_s` counts mutations, and `reads_per_s` counts conditions. The node's bound is 2,176 MiB.

One run each of commit 26f06ec8, with pipelines of one-key transactions whose condition fails:

| Load | Another tenant's slowest put | Written to the bucket | A flooded node's peak |
|---|---|---|---|
| 150,000 a second offered to each of 4 nodes, for 20 s | 0.58 s | 35 MiB | 1,742 MiB |
| The same to 2 nodes, with `reads_per_s` 100 | 0.26 s | 4 MiB, as with any other refusal | 1,388 MiB |
| 6 tenants on one node | Not measured | Not measured | 1,839 MiB |

Two nodes at about 1,400 MiB were below 100 MiB within 20 s of the flood's end.

**Rejected.** Counting failed conditions in the budget of [SE22](SE22-refused-writes-delay-other-tenants.md) would throttle a tenant without limits that races for a key, or that repeats an import of keys that must be absent.

**What remains.** A tenant without `reads_per_s` can have about 2 MiB a second logged that no bill shows.

**Test.** `failed_conditions_are_limited_by_reads_per_s_alone` in the server's isolation tests. It passed before SE22's fix too.
