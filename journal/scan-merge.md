# The cost of a scan

## Problem

Scans of 20 rows are 3% of the peak mix's reads, but cost the index as much CPU as all latest gets. YCSB E had overloaded a cluster at
100,000 operations a second.

## Changes

A profile of the scans in `measure_index peak` gave 35-40% to opening a cursor on each run, about 18% to the merge, 11% to row cache lookups,
10% to copying the tail and 9% to checksums. Most of each is cache misses.

- The merge compared every cursor's key twice per row. It now keeps the cursors ordered, and allocates no key for a delete.
- A value whose file is in memory is no longer looked up in the row cache, which only saves a system call.

| `peak --multiple 2 --duration-s 55 --layer-memory-mib 1500`, side by side on a busy machine | Scan | Latest get, unchanged |
|---|---|---|
| Before | 52.4, 50.2 µs | 1.61, 1.62 µs |
| After | 40.3, 36.6 µs | 1.50, 1.40 µs |

The two were not timed separately, and the gets suggest that a tenth of the difference is noise. In the profiles, the lookups' 11% became 8% more
for checksums, whose time is the first touch of each value, so most of the gain is the merge's.

## What it did not change

YCSB E at 100,000 operations a second (400,000 keys, `--threads 8`, 12 s) cost the nodes 120 µs per request before, and 121 and 123 µs after,
in a build that also had new thread pools. Both builds sustained the rate on a quiet machine, with a scan p99 of 12 ms before, and 22 and
14 ms after. So the earlier overload could not be reproduced.

A scan there returns 50 kB. No function has over 8% of the profile: wake-ups and locks in the kernel 13%, the two copies 11%, checksums 6%, the
values' reference counts 7%, the merge 4%. Encoding rows straight from the cached files would remove the reference counts and the key
allocations, and make the index depend on the wire format. It was not built.
