# Zones and node replacement at full size

Measured on 9b41f3e2 with `benchmarks/zones/run.py`. **No scenario met all of its limits, and the method was faulty:** four clusters shared one disk, and all twelve
failed requests before their first fault. Failure counts and latencies therefore include overload that the fault did not cause. No run had a violation.

## Method

- An otherwise idle 32-core AMD EPYC virtual machine with 128 GiB and one disk, and `cargo build --release --locked --bin logkv`.
- Three rounds of four simultaneous clusters, each on 8 cores:
  `taskset -c 0-7 .venv/bin/python benchmarks/zones/run.py target/release/logkv DIRECTORY SCENARIO... --replicas N --load-time SECONDS`.
  Each had nine nodes, 2.1 GB of live data, 27,600 gets/s, its caches on the disk and its bucket on tmpfs.
- A wrapper raised `SETTLE_TIME_S` from 15 to 60, and set a deadline of 620 s, which no cluster reached.
- To fit the deadline, `--load-time` was 90 instead of 180 for `replace-nodes`, 120 for `halve-nodes` with 3 replicas, and 25 for `replace-disks`.
- The rounds used 22, 18 and 22 cores on average. At least 19 GB of the disk stayed free. Only summaries were kept, so there are no logs or disk counters.

## Before the first fault

Failures are those of the Rust generators in the first 25 s. The baseline is the median second's get p99 in the last 15 s of them, and the zone-local share is that of
the response bytes in the same interval. Downloads are those of seconds 15 to 20; the new writes account for about 0.5 MB/s.

| Cluster | Replicas | Load time, s | Scenarios | Failures | Baseline, ms | Zone-local | Downloads, MB/s | Steal, cores |
|---|---|---|---|---|---|---|---|---|
| 1a | 2 | 180 | kill-zone, cut-off-zone, restart-nodes | 143,753 | 1,049 | 67.4% | 0.3 | 1.49 |
| 1b | 3 | 180 | The same | 84,045 | 713 | 100% | 1.5 | 1.62 |
| 1c | 2 | 180 | slow-down-node, slow-down-sequencer, restart-cold | 189,704 | 3,867 | 63.6% | 0.5 | 1.15 |
| 1d | 3 | 180 | The same | 119,555 | 3,539 | 98.1% | 0.5 | 1.18 |
| 2a | 3 | 90 | replace-nodes | 88,356 | 16 | 98.8% | 0.6 | 0.08 |
| 2b | 2 | 180 | halve-nodes | 113,008 | 21 | 61.3% | 5.2 | 0.14 |
| 2c | 2 | 180 | restart-nodes, double-nodes | 93,366 | 21 | 64.6% | 5.4 | 0.11 |
| 2d | 2 | 180 | stall-disk, cut-off-zone | 101,658 | 19 | 60.1% | 1.0 | 0.15 |
| 3a | 2 | 90 | replace-nodes | 286,067 | 4,915 | 54.0% | 4.6 | 0.04 |
| 3b | 3 | 120 | halve-nodes | 258,027 | 10,420 | 87.3% | 6.9 | 0.06 |
| 3c | 3 | 180 | restart-nodes, double-nodes | 321,050 | 7,864 | 79.8% | 14.4 | 0.06 |
| 3d | 2 | 25 | replace-disks | 335,472 | 7,438 | 53.1% | 46.6 | 0.05 |

## Phases

Triples are Rust / Python / HTTP. A second is slow when its get p99 exceeds twice the baseline, so **the slow seconds and the time until normal mean nothing in rounds 1 and 3**.
Downloads exclude new writes, and are relative to the live data times the replica count; their limit is in parentheses.

| Phase | Cluster | Replicas | Length, s | Failed requests | Normal after, s | Slow seconds | Median p99, ms | Worst p99, ms | Downloads |
|---|---|---|---|---|---|---|---|---|---|
| Zone is killed | 1a | 2 | 90 | 31,746/734/1,309 | 3/4/3 | 2/3/2 | 49.9 | 3,293/2,815/1,943 | |
| It returns | 1a | 2 | 53 | 143,114/3,090/2,824 | 28/29/28 | 17/18/17 | 114.2 | 14,942/13,313/11,261 | |
| Zone is killed | 1b | 3 | 90 | 16,980/587/609 | 2/46/46 | 1/6/4 | 34.9 | 1,565/1,433/1,489 | |
| It returns | 1b | 3 | 57 | 145,812/4,991/5,870 | 31/29/29 | 15/17/17 | 92.7 | 15,008/10,683/11,083 | |
| Zone is cut off | 1a | 2 | 90 | 31,275/1,155/1,373 | 2/45/6 | 1/3/5 | 27.1 | 2,327/2,359/4,905 | |
| It returns | 1a | 2 | 26 | 0/0/0 | 0/0/0 | 0/0/0 | 31.5 | 62/84/115 | |
| Zone is cut off | 2d | 2 | 90 | 0/0/0 | 27/27/27 | 9/6/8 | 14.5 | 1,778/1,608/1,708 | |
| It returns | 2d | 2 | 27 | 0/0/0 | 20/20/20 | 13/12/11 | 36.1 | 199/201/304 | |
| Zone is cut off | 1b | 3 | 90 | 36,717/837/1,520 | 3/81/45 | 2/11/9 | 17.7 | 2,851/2,606/5,047 | |
| It returns | 1b | 3 | 25 | 3,330/29/5 | 0/25/0 | 0/2/0 | 18.9 | 1,032/528/531 | |
| Rolling restart | 1a | 2 | 109 | 401,157/3,131/3,460 | 75/87/88 | 37/47/46 | 827.4 | 15,008/14,803/11,910 | 0.14 (0.05) |
| Rolling restart | 2c | 2 | 59 | 0/0/627 | 59/59/59 | 37/37/37 | 67.6 | 224/254/448 | 0.11 (0.05) |
| Rolling restart | 1b | 3 | 75 | 465,673/7,126/8,193 | 70/74/74 | 40/54/54 | 1,728.5 | 15,008/14,110/12,108 | 0.11 (0.05) |
| Rolling restart | 3c | 3 | 67 | 113,911/2,964/2,228 | 0/11/6 | 0/6/2 | 137.2 | 13,566/9,504/9,478 | 0.08 (0.05) |
| Replacement | 3a | 2 | 374 | 42,461/551/23,307 | 0/76/0 | 0/3/0 | 15.3 | 7,078/2,150/2,539 | 1.404 (1.2) |
| Replacement | 2a | 3 | 384 | 1,247/12/22,616 | 348/347/348 | 50/45/49 | 8.4 | 1,098/492/643 | 1.211 (1.2) |
| Restart with empty disks | 3d | 2 | 336 | 136,680/1,115/1,790 | 0/0/0 | 0/0/0 | 15.0 | 13,304/8,482/9,141 | 1.251 (1.2) |
| Halving | 2b | 2 | 206 | 12,715/956/1,178 | 181/198/181 | 32/34/30 | 17.6 | 1,040/1,197/1,059 | 0.400 (0.533) |
| Halving | 3b | 3 | 288 | 72,312/1,869/2,885 | 0/0/9 | 0/0/4 | 9.4 | 10,355/10,576/5,890 | 0.555 (0.533) |
| Doubling | 2c | 2 | 206 | 0/0/3 | 155/155/155 | 37/35/38 | 14.3 | 631/465/538 | 0.678 (0.6) |
| Doubling | 3c | 3 | 206 | 9,034/337/616 | 0/9/0 | 0/1/0 | 11.7 | 3,817/3,519/3,205 | 0.560 (0.6) |
| Slow node | 1c | 2 | 30 | 560/0/0 | 0/0/0 | 0/0/0 | 39.3 | 709/452/403 | 0 (0.05) |
| Its recovery | 1c | 2 | 25 | 156/0/5 | 0/0/0 | 0/0/0 | 59.1 | 643/466/460 | |
| Slow node | 1d | 3 | 30 | 1,181/1/8 | 0/0/0 | 0/0/0 | 54.1 | 889/307/323 | 0 (0.05) |
| Its recovery | 1d | 3 | 25 | 0/0/0 | 0/0/0 | 0/0/0 | 59.1 | 672/359/452 | |
| Slow sequencer | 1c | 2 | 30 | 0/0/0 | 0/0/0 | 0/0/0 | 24.3 | 146/159/222 | |
| Its recovery | 1c | 2 | 25 | 130,335/1,074/3,052 | 19/25/24 | 2/9/9 | 33.3 | 8,913/7,435/7,677 | |
| Slow sequencer | 1d | 3 | 30 | 0/0/0 | 0/0/0 | 0/0/0 | 25.0 | 173/205/193 | |
| Its recovery | 1d | 3 | 25 | 153,967/1,538/4,278 | 25/25/22 | 3/7/5 | 27.5 | 14,877/40,410/6,620 | |
| Stalled disk | 2d | 2 | 30 | 0/0/0 | 11/2/11 | 2/2/2 | 20.9 | 475/583/101 | 0.045 (0.05) |
| Its recovery | 2d | 2 | 25 | 0/0/0 | 10/11/11 | 3/4/4 | 21.0 | 10,093/10,043/4,023 | |

Each loss of a zone and each slow sequencer showed one change of the epoch, and no other phase showed any.

| Cold start | Length, s | Failed gets, scans, writes | Failed writes after 10 s (0) | Use of the links (0.8) | Gets that succeed at half (0.8) | Downloads (1.2) | Median, worst p99, ms |
|---|---|---|---|---|---|---|---|
| 1c, 2 replicas | 375 | 2,306,461; 127,076; 4,699 | 4,443 | 0.598 | 0.653 | 1.174 | 1,974; 15,073 |
| 1d, 3 replicas | 363 | 2,552,771; 135,902; 6,034 | 5,527 | 0.488 | 0.265 | 1.164 | 2,327; 15,073 |

Not measured: `stall-disk` and `replace-disks` with 3 replicas, `slow-down-disk`, the cold start and the pause of both sequencers at the peak mix, upgrades, and separate machines.

## Interpretation

No cause below was confirmed.

- The wrong guess was that the disk has room for four clusters. The limits assume half of the capacity, and these ran near or above all of it. Rounds 2 and 3 had almost no steal.
  Five clusters still downloaded 5 to 47 MB/s, 75 s after the load had ended. That backlog also inflates the download ratio of their first phase.
- After the stalled disk resumed, the get p99 reached 10 s, while no other cluster of that round exceeded 1.2 s in any phase. This is probably a fault of the product.
- The killed zones of 1a and 1b restarted about 5 s into the recovery of the sequencers of 1c and 1d, and each of the four then failed 130,000 to 154,000 requests.
  Either nodes that start with kept disks saturate the disk, or the host stalled. Round 1 had steal, and its rolling restarts overlapped the cold starts.
- All four rolling restarts downloaded more than 5%, including the two that began over four minutes after the first phase.
- The harness's HTTP client knows only three of the original nodes. After a replacement it fails for the last 25 s at 900 gets/s, which accounts for 22,500 failures.
  It also tries each node once, even on a connection that a restart has closed, which probably explains the failures of 2c.

The next measurement should run one cluster on each disk, and start its first phase only after an interval without failures or a download backlog.

## One cluster alone

One run of `kill-zone restart-nodes --replicas 3` at full size on edc86fc7 had the machine to itself, with 1.7 cores of steal. No request failed in any client, before or
during a phase, and there was no violation. That supports the shared disk as the cause above. All 771 MB of responses before the first phase stayed in their client's zone.

| Phase | Seconds above twice the baseline of 3 ms, in the Rust client | Worst second's get p99 | Downloads over the replicas' bytes |
|---|---|---|---|
| The zone is killed | 17 of 90, the last at 81 s | 1,376 ms | |
| It returns | 11 of 73 | 10 ms | |
| Rolling restart | 30 of 58 | 59 ms | 0.002 |

So latency misses its limit in each phase. The other zones also began to load a third replica of every shard within seconds, although each had two warm ones and the zone returned after 90 s.
