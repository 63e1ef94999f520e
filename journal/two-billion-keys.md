# Two billion keys

## The problem

The largest store so far had 200 million keys on one machine, at a twentieth of the peak. Nothing showed what happens when a node needs minutes to download its state.
[capacity.md](../docs/capacity.md) has the machines, the command and the final figures. The load phase and the 10 minutes ran the code of 7a9c670 before its last rebase.
Every figure is one run.

## Loading

| Limit | Decision |
|---|---|
| A record stays in the tail for about 2 s, so the default bound allowed 520,000 keys/s | `--max-tail-records 10000000` gave 4.4 million. A handoff to a sequencer with the default preceded the run |
| A generator keeps about 40 bytes for each key | Eight generators. A compact model would have slowed every check of the peak mix |
| `--start-time` must be guessed, and a late load phase fails the run | `--rendezvous`: the generators record their readiness in the store |

## The rehearsal

200 million keys on three nodes have two thirds of the real size for each node, at a seventh of the cost. The four stripes had one core each, and carried at most
90 MB/s. That weakness found the worst fault. Multiple 0.15 and the loss of a node passed on 7770cb8; the restart with empty disks did not.

| Symptom | Cause | Change |
|---|---|---|
| No shard was indexed for 10 minutes, even after the load had ended | Transfers accumulate at the slowest stripe. Its 255 downloads of 6 MB each needed 17 s, timed out after 6 s, and started again. Uploads of images did the same in another run | The bytes in flight halve when a transfer is 1 s late. The time for a repetition's bytes doubles |
| Reads timed out for as long as the download lasted | A miss of a pinned file waited for the whole file, and was never refused | A cold replica's reads fetch their own bytes, and may be refused |
| A node that served all keys read 161 MB/s from its disk, and parsed footers | 580 MB of footers (computed) competed with blocks for 640 MB | The parts cache grows with the current footers, at the cost of the rows |

They were measured together. The same restart then lost no write, and failed no get after about 60 s. The growing timeout and the limit on uploads came after that run.
In a test with absent keys, the third change lowers the requests for 1,000 gets from 275 to under 100.

The first guesses were a lack of TCP memory and starved transfer threads. The kernel's counters and a profile of the idle node ruled out both. The first window
shrank only when a slow transfer ended, which never happens once all of them time out. It now shrinks at the deadline.

## The restart at full size

| Code | Load, cores | Result |
|---|---|---|
| Reads wait for whole files for 10 s | 1, 4 | 0.6% of the gets and 12% of the writes succeeded in 275 s. The sequencer lost a node 809 times. One node had not restarted, by a mistake of the script |
| Also, the request rate falls while barriers are 200 ms late | 1, 4 | No better in 80 s. A node without a sequencer has no barriers. Not committed |
| Instead, no read waits if the state exceeds the memory, and misses of pinned files do not raise the request rate | 1, 4 | No better in 55 s |
| The same | 0.25, 4 | Stable. A node lost the sequencer twice |
| The same | 1, 8 | Stable, with 4 such losses. Over 240 s, 99.4% of the writes, 90% of the gets and 73% of the scans succeeded; 0.2% of the gets still failed at the end |

The last change is kept, but its own gain is not established: the two stable rows were not run without it. All but the first row used a generator that was
changed to skip the load phase and the check of read versions.

The network was not the cause: an echo took at most 70 ms while `/livez` took up to 5 s. The tunnel, the transfers and page faults left each request thread a fifth
of a core. Heartbeats share those threads, so nodes time out. The others then load the missing shards on demand, and within 30 s a node had 44 replicas instead of 6.

## Compaction without a cache

A compaction read one footer or one batch of blocks at a time, and read the footer again for each block once the parts cache had evicted it. It now holds the
footer, and its runs share 16 requests. In a test with 400 files and 500 ms for each request, an image takes 50 s instead of 400 (computed), and its four uploads are the limit.

## Open

- A node should not load another shard on demand while its own are cold, and heartbeats should not queue behind requests. Neither was tried.
- While misses use the whole request budget, prefetches get a tenth of it: about 80 MB/s on each of 20 nodes, against 200 without load.
- With values of 16 bytes, the deltas' transactions are pinned although no get reads them.
- `logkv tenant list` printed nothing within 25 s on a partly cold cluster. A page of 70 tenants took 0.45 s, so all 40,000 would take about 4 minutes.

## The index alone, in release 0.1.0

`measure_index scale --key-count N` loads one node with 256 MiB for the index and 4 GiB of disk. A cold read includes opening the shard, and each GET takes 63 ms plus its transfer.

| Keys | 2 million | 20 million | 200 million |
|---|---|---|---|
| Log | 104 MB | 1,044 MB | 10,449 MB |
| Cold scan of 100 rows | 196 ms, 4.9 GETs | 199 ms, 9.1 GETs | 199 ms, 18.1 GETs |
| Uniformly random get, on the loading node | 12 µs | 10 µs | 419 µs and 0.73 GETs |

With 1 KiB values (`layout --write-count 1000000`), the index wrote 2.35 and stored 1.33 bytes per byte of log. A cold get at a random past txid took 311 ms and 8.1 GETs,
and a cold scan of 100 rows 324 ms and 21 GETs. A replay read 1.08 times the keys and values of a 127 MB tenant. The cold reads on a cluster in
[release-0.1-measurements.md](release-0.1-measurements.md#history-cold-reads-and-hard-shapes) are from these commands:

```sh
logkv up --compute-nodes 1 --retention 10m &
logkv bench --cluster logkv-data/cluster.json --workload workloads/peak.toml --multiple 0.05 --keys 500000 --tenants 200 --duration 70s
python tools/measure_cold_reads.py logkv-data/cluster.json
logkv bench --workload workloads/shapes/large_tenant_replay.toml --keys 400000 --duration 10s --settle-time 6s -- --cache-size 32MiB --memory-size 200MiB
```

Three nodes with `--memory-size 512MiB --cache-size 2GiB` ran `workloads/shapes/many_keys.toml` at multiple 0.05 for 30 s:

| Keys | 2 million | 20 million | 60 million |
|---|---|---|---|
| Highest memory per node, on average | 0.53 GiB | 0.83 GiB | 0.97 GiB |
| Get p50 / p99 | 1.4 / 4.4 ms | 1.7 / 8.6 ms | 3.1 / 44 ms |
| Cores of the three nodes | 1.3 | 2.1 | 3.1 |
