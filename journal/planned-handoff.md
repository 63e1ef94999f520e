# A planned handoff

## Problem

A handoff was a takeover that started early. The successor listed the log, sealed it and waited 578 ms for the lease, so reads stopped for
0.6-0.9 s in every deployment. The targets are 100 ms for reads and 500 ms for writes.

[fencing.md](fencing.md) had rejected releasing the lease, because that alone gained 53 ms. Four waits overlap, and all must go:

| Wait | Replaced by |
|---|---|
| The claim, 100-200 ms | The holder serves until the standby has claimed. Its lease outlasts the claim by 250 ms or more |
| The listings and the seal, 280-410 ms | The holder seals its own epoch beside its last uploads, and names the end |
| The lease | The holder stops answering barriers, waits for its read horizon, and resigns |
| The successor's first commit, and a probe after each node's first message | It starts at the sealed head. A node connects during the drain, and its first message counts as a heartbeat |

A reply that is already in a node's socket needs no rule: its read began before the resignation. Earlier epochs need none either, since
only an active sequencer resigns.

## Steps

Virtual time with S3's latencies, 20 seeds: median and maximum, in ms. The first two rows time the first new write, and the others the slowest.

| Version | Writes | Slowest barrier |
|---|---|---|
| Before | 752 (an earlier commit) | |
| The holder drains during the claim | 439, 540 | |
| It drains after the claim, beside the successor's first probe | 353, 396 | 88, 184 |
| **The node's first message is recorded when it arrives** | 358, 399 | 4, 16 |

Draining during the claim looked faster, because it overlaps more. But it only starts the stop sooner, and the probe then follows both.
The third row was a bug: the message was recorded at the welcome, so each node waited for another probe.

At multiple 1 with 1 million keys on one machine, the longest time without a new success, in ms:

| Version | Gets | Writes |
|---|---|---|
| The second row, three handoffs | 39, 7, 8 | 1,171, 439, 401 |
| The last row, three handoffs | 8, 4, 10 | 409, 419, 444 |

The slow trial was 5 s into its run, when get p99 was 25-100 ms before the fault. Its cause was not examined.

## Can the checks fail?

| Dropped rule | Model | Simulator |
|---|---|---|
| Resign only after the horizon's end | A stale read in 6 steps | `stale_read` |
| Answer no barrier after the release | A stale read in 6 steps | `stale_read` |
| Resign only after the last commit | A lost write in 9 steps | A replica gets one txid twice. The seal was dropped too, since it takes as long |
| Accept only the previous epoch's resignation | A lost write | Not tried |

The fencing model now has 873,987 states, and that of the horizons 5,455,692.

## What it uncovered

- Each takeover moved replicas if a shard was hot. The first pass computed the mean rate before it had adopted any replica, so every weight was 1.
- `logkv handoff` returned before the old holder was a standby, so a second one was refused. It now waits up to 1 s for that.

## A node's restart

In one simulated rolling restart, a get took 112 ms. A pipeline stopped reading as soon as its node had left the topology, but ended only after its writes
had committed, so a get that was sent in between waited for them. The node now serves for 300 ms more. The slowest gets of four seeds then took 5 to 38 ms.
