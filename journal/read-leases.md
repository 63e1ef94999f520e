# Read leases and commit times

## Problem

A latest read must not be answered by a deposed sequencer, and has a p99 limit of 5 ms. Asking the bucket takes 20 to 200 ms.

## Options

| Option | Cost | Verdict |
|---|---|---|
| Probe the bucket after every barrier | 20-250 ms per read | Kept as the fallback, since it needs no clock |
| A lease on the sequencer's clock | None | Stale when a suspended virtual machine's clock stands still |
| **The lease, checked again on the node's clock** | A heartbeat every 100 ms | Chosen |

A probe starts every 50 ms and takes up to 200 ms. The echoed heartbeat can be 100 ms older, so a healthy lease needs about 400 ms.
It is 550 ms, and every takeover waits 5% longer than that. The wait overlaps sealing and the first upload, which take about as long.

## The model check

`sequencer/model/leases.rs` drives the production lease, echo tracker and node check with two probes, a heartbeat, a barrier, a
successor and one clock that may freeze: 654,005 states for 3 ticks, and 2,230,027 for 4 (run once), without a stale read. Each of
these changes yields one: serving without a claim, not waiting for the lease, counting it from the probe's end, skipping either
check, echoing the barrier's own time, accepting a probe that started before the barrier, and freezing both clocks.

The last is why a node that shares the sequencer's host waits for a probe on every latest read, unless the store is on one host.

At first a sequencer assumed one host until a process with another clock connected to it. That was wrong, and simulator seed 2293
showed it with two stale reads: a sequencer claimed an epoch behind a partition, so only the node on its own host ever connected;
that host's clock slowed to 5%; a successor on another host committed. What a sequencer has seen proves nothing about who can take
over. Recording the predecessor's clock in the claim would leave the first epoch open, and would call a rebooted laptop two hosts.
So it is now configuration: one host is assumed only for a loopback address, or with `--single-host`.

The first scenario test of a frozen clock passed with the node's check removed: the node timed out and reconnected before it asked.
The test now leaves a message in the node's socket, and fails without the check.

## Resolving a time

A time after the last commit must never resolve differently later. The first design promised, under the lease, not to commit at or
before that time, and made the successor start after the lease. That assumed equal wall clocks: each may differ from the bucket's by
2 s, so a successor could commit inside a closed time.

| Option | Cost |
|---|---|
| The successor starts above every time that a predecessor could have closed | Commit times about 3 s in the future after each takeover (estimated) |
| **Commit a segment, empty if necessary, before answering** | One PUT, about 150 ms, for a read of a recent time on an idle store |

The second needs no clock and no lease. A busy store commits such a segment anyway.

## The commit clock

Commit times follow the host's wall clock within 2 s of the bucket's clock, which is read from each checkpoint's modification time.
The floor uses the earlier of the two. One case was missed at first: if both of an idle host's clocks stand still, it refuses every
request ID as being from the future, commits nothing, and so never reads the bucket's clock again. Such a refusal now triggers a
reading, at most every 2 s.
