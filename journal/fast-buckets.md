# A horizon that follows the upload time

## Problem

Across hosts the read horizon was 20 ms. On a bucket whose PUT takes 4 ms, a write beside latest reads took 21 ms.

## Options

| Option | |
|---|---|
| A fixed fraction of the upload time | Rejected on paper: at 4 ms it is below a round trip, and still delays each commit |
| **End the horizon when the oldest upload is expected to end** | Built. Up to then it delays no commit |

The forecast is the median of the last 32 uploads. An extension is at least their interquartile range, so `reference`, whose range is 50 ms, keeps its horizon. It is also at least the upload's lateness,
so a stall causes few renewals. An explicit `--read-horizon` stays fixed.

Safety does not depend on the forecast, because the horizon's end never decreases and a commit waits for it. The model now lets the forecast change between any two replies, and another node renew with a short one.
Without that rule it finds a stale read. With resignations and all four clock faults too, it exceeded 20 GB, so the varying forecast runs with one fault and no resignation.

## Each change's gain

Write p50 in ms on virtual time, with a PUT of 4 ms, a round trip of 2 ms, and a read on every node in each millisecond. Each row keeps those above it.

| | 3 nodes | 48 nodes |
|---|---|---|
| Before | 21 | |
| The horizon follows the upload | 11 | 13 |
| Cuts are one upload time apart, from 3.5 to 7 ms | 9 | 13 |
| A node's messages of writes are half a commit interval apart | 9 | 10 |

The last row first had 10 or 13 ms with 48 nodes, by chance: cuts and commits had equal intervals, so a commit's lag never shrank. Cuts are now a quarter further apart there.

Runs with real processes were inconclusive, at load averages of 25 to 75. With three nodes, the old code had 25 and 30 ms and the new 16, 24 and 38 ms, but the controls without any horizon had 15 to 28 ms.
They need a quiet machine.

## Cost

A horizon of two round trips covers few reads: 73 to 94% of them waited for the sequencer in that test, against 15% before. A busy store makes up to twice the PUTs on such a bucket.
