# An upload's progress

## Problem

The HTTP client did not show how much of a body it had sent, so only a timeout revealed a slow link, and a timeout looks the same as a hang. Uploads had two windows, a limit for each priority
after a timeout, an estimate of the time per byte and a grace period for segments. [D2L1](bugs/D2L1-segments-on-slow-link.md) remained.

## Options

| Option | |
|---|---|
| A `hyper` client of our own, with `TCP_NOTSENT_LOWAT` or the socket's acknowledged bytes | Not built. It would see past the send buffer, but needs its own proxy, TLS and redirect code: an estimated 170 lines |
| **A `reqwest` client of our own, which counts each chunk of 128 KiB when it is written, with `SO_LINGER` 0** | Chosen. `reqwest` has no access to the socket, so bytes in the send buffer count as sent |

All uploads of a process now share one prioritized window, and have the stall timeout of downloads. The sequencer's commit timeout restarts while a slow upload advances.
The windows of downloads, backups and audits use the same type, so their limit now follows the bytes of the last period instead of halving.

## Results

Test builds as separate processes, on a machine with a load average of 60 to 330. The link has 10 Mbit/s. Clients repeat a failed write with a new request ID, for at most 90 s.
A cell has the time for all writes, or the number that were acknowledged. Each value is one run.

| Link | Load | Before | After |
|---|---|---|---|
| `tbf` on a veth | 8 writes of 3.2 MB | 3, 1 | 50 s, in one epoch |
| | 200 writes of 100 kB | 66 s, 84 s, 62 s, 165, 7 | 24 s, 69 s, 80 s, 137 |
| | A flush of 38 MB | 53 s | 53 s |
| Loopback proxy, MSS 1,460 | 8 writes of 3.2 MB | 1, 1 | 66 s, in one epoch |
| | 200 writes of 100 kB | 7 | 117 |
| | A flush of 38 MB | 52 s | 52 s |
| Loopback proxy, default MSS and so a send buffer of up to 4 MB | 8 writes of 3.2 MB | 0, 0 | 4 |
| | 200 writes of 100 kB | 5 | 10 |
| | A flush of 38 MB | 92 s | 99 s |

A proxy also stopped reading the uploads that started within 3 s, under 10 puts a second. No put failed, and the epoch stayed. The slowest put of 900 kB took 6.0 to 7.0 s before and 5.9 to 7.1 s after.
That of 300 kB took 5.3 and 5.5 s before, and 6.4 s after.

Hedging was compared on virtual time, with the faults of the `degraded` profile, 120 s and three seeds, before the last correction below. The in-order latencies and the PUT counts were identical:
p50 180 to 188 ms and p99 366 to 379 ms, for 110 segments of 110 kB a second and for 150 of 1 MiB.

Four concurrent pairs of `logkv bench` on that profile are inconclusive: the generator was up to 1 s behind, and the write p50 ranged from 0.3 to 5.4 s. It was higher for the new code in all four,
which then had none of the corrections below. The sequencer's CPU for each write was 23 to 37 µs before and 25 to 37 µs after. This needs a repetition on a quiet machine.

## Wrong guesses

| Guess | Correction |
|---|---|
| One incomplete body shows a slow link | By reading, one slow connection would then stop all hedges. Most of the bytes in flight must be in incomplete bodies |
| Preempted uploads may queue in their order of arrival | The random backoff reorders them, and a commit needs the oldest. A retry keeps its sequence number |
| A body that is incomplete after 1 s shows a slow link | So does a hang: 6 of 180 puts were throttled, and the slowest took 7.6 s. An upload must also advance after its first half period. Without that rule, the flush behind the large send buffer took 52 s |
| The change deletes 400 lines | It adds about 50. The client and the window cost more than `upload_limit.rs` had |

## Left

- The timeout doublings stay. Bytes in a send buffer or a slow server show no progress, and `large_transfer_succeeds_although_each_attempt_is_slower_than_the_first_timeout` needs 15 s of silence.
- The sequencer's `UploadQueue` stays. Its horizon of 400 ms is shorter than the window's period, so merging them needs a comparison with `benchmarks/limited-links`.
- The cache has two download windows. Merging them needs a decision on whether prefetches yield to replays.
- A socket with `TCP_NOTSENT_LOWAT` should fix the rows of the large send buffer.

## One large put on a slow link

A put of 1 MB ended the epoch at 2 Mbit/s. The hedge delay came from small uploads, so four copies started within half a second, and the link needed 16 s for them.

An upload of 64 KiB or more is now hedged only after the time that its copies take at the highest rate of the last 10 s, or at 1 Mbit/s without one, and at the latest after 5 s.
With only that change, the attempt then timed out after 5 s with its body in the send buffer. It now gets that time too, and continues beside its hedge.
The price is that a lone large put whose PUT is slow waits up to 5 s for a hedge.

Real processes, with `htb` on the sequencer's traffic to the bucket and two puts of 1 MB in each run:

| Link | Before | After |
|---|---|---|
| 3 Mbit/s | A timeout, then 7.0 s | 3.1 s each |
| 2 Mbit/s, with three sizes of queues and packets | All timed out, and the epoch ended | 4.5 to 7.1 s, in one epoch |
| 2 Mbit/s, just after a large put on the unlimited link, two runs | The same | Three of four timed out, in one epoch |
| 1.2 Mbit/s | The same | Unchanged ([LP1](bugs/LP1-large-put-ends-epoch.md)) |
