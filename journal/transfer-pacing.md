# Pacing bulk transfers

## Problem

A flush uploads about 50 MB at once, and the other replica then downloads it at once. On a node's link, responses and barriers wait behind those bursts.

## Options

| Option | |
|---|---|
| Pace the bytes of each request | `object_store` takes a body as complete buffers, so this needs an HTTP client of our own, without its proxy and certificate options |
| A rate that halves with queueing delay | It needs a floor, and any fixed floor starves the indexer of a larger node on a noisy network |
| **Space the starts of requests, so that a backlog is spread over a time that follows the delay** | Chosen. The rate is the backlog divided by at most 1 s, and at least one connection's |

The signal is the round trip of barriers above their shortest. Nothing is paced when the sequencer's address is loopback. Log segments are not paced either, since they are already 1 MiB each at a steady rate.

## Results

Multiple 1 with 1 KiB values on the oversubscribed machines of [send-once.md](send-once.md), one run of 30 s each. Get p99 for all tenants, and for the least active half:

| | With the replay | Without it, on other machines |
|---|---|---|
| Paced | 1,524 ms, 94 ms | 74 ms, 59 ms |
| Not paced | 905 ms, 89 ms | 979 ms, 82 ms |
| Paced, but a client opens further pipelines only when blocked | | 379 ms, 139 ms |

**This does not establish a gain.** The first figure depends on the steal of the machine that serves the largest tenant, which differs in each run. Three pairs of runs with `benchmarks/limited-links` on a busy machine disagreed too
(240 against 85 ms, 100 against 198 ms, and one in which both were overloaded). It has a cost: the replay made 15 MiB/s with pacing and 29 without. The comparison needs a quiet machine, and the pacer should go if that shows no gain.

The last row is a separate change. The largest tenant's connection had a window of 14 to 24 packets and a round trip of 12-16 ms against a shortest of 2. A client now opens another pipeline to a remote node for each 20 MB/s of responses.

## On rate-limited links

The comparison on a quiet machine shows a gain, so the pacer stays. To remove the differences between runs, a temporary patch of 0aef0fa turned it off and on every 6 s within one run of 66 s:

```sh
benchmarks/limited-links target/release/logkv 6 2gbit --workload workloads/peak.toml --multiple 0.5 --keys 600000 --duration 66s
```

The build had no link-time optimization. Each row has 25 seconds, without the first period and the first second after each switch. No request failed.

| p99 of one second, ms | Gets: median, mean, worst | Writes: median, mean, worst |
|---|---|---|
| Paced | 14, 21, 57 | 222, 226, 250 |
| Not paced | 40, 63, 203 | 230, 254, 397 |

Each of the five periods without pacing had a second with a get p99 of at least 137 ms, at the interval of the flushes. The replay made 91 MB/s over the whole run. The report has
no bytes for each second, so the cost to replays was not measured again.

## Left

A replay's responses are not paced. With links of 1.2 Gbit/s, a replay took 55 MB/s, and as-of gets, which need no sequencer, had a p99 of 50-230 ms. The pacer's least rate of 80 MB/s would not have helped there, and
on a fast network it would cap replays below their target. [read-balancing.md](read-balancing.md#replays) later bounded their window.
