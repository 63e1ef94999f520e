# One write rate for each shard, and the most advanced replica

Status: built. The target for one tenant's overwrites is **not met**, and the gain of first replicas is shown only in the placement's model.

## Problem

Release 0.5 had five ways to slow a write: delays and refusals by the tail's pressure, tenants' weights, a refusal for the state lag, and two pacers on the nodes
([backpressure.md](backpressure.md), [bursts.md](bursts.md), [state-lag.md](state-lag.md)). A delay does not lower the rate of an open-loop writer, so the sequencer in effect admitted everything and then nothing.
It did not know how far the replicas were behind. A lagging replica kept its reads, and stayed the indexer for 20 s.

## Design

| Question | Decision | Alternatives, all judged on paper |
|---|---|---|
| Who enforces the rate | The sequencer, which sees all writes, also those of nodes of release 0.5 | The nodes would save the link a refused write, but must divide a rate among themselves |
| Who waits | One fair queue for each shard, by bytes. It is the upload window's queue type | Weights only approximate an order, and delay light tenants too |
| The tail's rate | Its size over its age, which is the rate of its flushes, times a share that falls with the pressure | Free bytes over a fixed time limit a healthy store to 240,000 writes/s. A multiple of the admitted rate decays to 0 between two slow flushes |
| The state lag's rate | A share of the state over the duration of the last or the current state run | The deltas' age is hours after an idle period |
| Which replica counts | The fastest. A slower one loses its reads and its indexer's role | The median lets two slow nodes slow every shard that they share, and throttles a cold start that has one current replica |
| A node that lags in many shards | One level for all of them, so its busiest shards are slowed first | A share of each shard's rate slows the tenants of a quiet shard for another's flood |
| A slow indexer | Replaced if it limits the writes, and another replica's node flushes as many bytes in half of the time | Age alone moves a hot shard again and again, and each move repeats its base |
| Cold start | One first replica for each shard is listed as serving. The download queue already prefers such shards | A new priority in the view needs a format |

The replicas' progress is a trailing value of the report, so all of this works in format 5. A node reports every 100 ms only while a replica is busy or behind, and less often in a large cluster.

## Results

Every figure is one run, on a machine whose other users kept its load average between 60 and 500.

| Test | Release 0.5 | This design |
|---|---|---|
| Virtual time: one tenant offers 15,000 writes/s to a shard whose bound is 10,000 records, for 10 s | 101,250 accepted | 126,143; the light tenants are prompt in both |
| `write_flood.toml` at 0.1: the flood's writes; write p99 of the least active half; refusals of the peak mix | 11,576; 231 ms; 9,163 | 17,332; 227 ms; 5,926. Both meet every limit |
| `index_stall.toml` at 0.03: the last failed write, after the stall's end | 8 s | 3 s. The generators were seconds behind in both |
| `shard_stall.toml` at 0.03: refusals on the other shards | 0 | 0, with the same caveat |
| A tenant of 660 MB overwrites 67 MB/s with caches of 1.8 GiB: the others' failed writes and p99 | 310; 12 s | 0 in each of four runs; 233, 381, 1,188 and 2,556 ms. In the last two, other processes had the cores too |
| The same: that tenant's lowest rate | Almost 0 for 37 s | 1 to 3% of what it offers, for 10 to 30 s. It had seconds without any write in the run with the least CPU time |
| `import.toml` at 0.25, which throttles nothing: the others' get and write p99 | 10 and 305 ms | 26 and 356 ms |
| The same at 0.3, on cores that other processes saturated | 6.9 and 2.9 s | 8.3 and 6.9 s. So **the import is not shown to be as good as with the pacers** |

The simulator's `--capacity` gives each half of the recovery its own figure, for seeds 0 to 3. The bounds are 16 s for the pause and 21 s for the restart.

| Build | Pause of the sequencers | Restart of the nodes |
|---|---|---|
| Release 0.5 | Over 63, 21, 38 and over 64 s | 15, 24, 30 and 31 s |
| This design alone | Two miss, with 44 and 20 s | **53, over 84, 64 and 34 s** |
| With catch-ups from the nodes | A mean of 8 s | A mean of 12 s |

So this design alone does not end the collapse, and makes the restart worse. While catch-ups fill the sequencer's link, two thirds of what the replicas apply keeps that link full.
The cause of the difference to 0.5 was not traced. It matters while a store still has format 5, in which the sequencer serves the catch-ups.

## A pause of the sequencer under load

The cluster is that of [catch-up.md](catch-up.md#results), on 12 cores. The sequencer pauses for 4 s, and **the limit of 10 s is missed**. The status was sampled about every 0.6 s instead of every 2 s, which finds
shorter periods without a warm replica. These are all runs, in their order. Other processes shared the cores in the first one.

| Build | Recovery | Over 1% of the requests fail until | A shard lacks a warm replica until | Failed writes | Failed gets | Control connections lost |
|---|---|---|---|---|---|---|
| 410e58b7 | 16 s | 16 s | 7 s | 78,772 | 0 | 25 |
| 053434c0 | 13 s | 13 s | 7 s | 70,915 | 0 | 26 |
| 053434c0 with a6541a98 | 16 s | 11 s | 16 s | 46,352 | **558** | 64 |
| The same | 9 s | 9 s | Never | 23,495 | 0 | 38 |
| 053434c0 | 14 s | 14 s | 7 s | 85,613 | 0 | 35 |
| 053434c0 with a6541a98 | 12 s | 8 s | 12 s | 10,239 | **103** | 46 |

The first guess was that the replicas' rate refuses the writes. It refused 416 in one of the three runs without a6541a98, and none in the others. The tail's rate refuses almost all of them:

1. For 6 s the waiting writes fill the sequencer's link. The nodes lose their control connections again, and the replicas fall seconds behind. Few flushes commit, and the tails reach 75 to 83% of their bound.
2. The lags and the lost connections move an indexer 37 to 66 times in the first 10 s, for 64 shards.
3. A new indexer waits a whole flush interval of 5 s, whatever the age of its tail.
4. That tail is over 10 s old, so it counts as stalled. It must leave the capacity that the other tails recently needed, which the pause has inflated, so its rate is 0 (read from the code and from the refusals' messages).
   From 10 s on, 30 to 45 shards still have a rate, although the tails are at half to two thirds of their bound.

a6541a98 flushes after 1 s if the oldest slice is over 6 s old. That ended step 3, and the failed writes fell to between an eighth and two thirds. But the link then stayed full for 11 to 18 s instead of 7, and the replicas
lagged longer. Gets that were sent during the pause reached their timeout of 15 s in two of three runs, and one run had 35,807 writes with an unknown outcome, against at most 3,932. So 196002d1 removed it.
It passed the tests of the index, the log and the simulator. The restart was not measured with it.

The inference is that the refusals, although too long, are what frees the link for the feed. The next attempt should first keep the uploads from starving the feed and the control connections, and then restore a6541a98.
Gets that are sent during the pause take up to 13 s without it too, so their margin is small.

## Credit from the feeds

The test's link sends uploads and small packets first. Samples of its queues, ten times a second, showed the feeds without any byte for up to 1.4 s, while the uploads had all 25 MB/s. Each row is one run of the pause, on 12 cores.

| Build | Recovery | A shard lacks a warm replica until | Failed writes; gets | Control connections lost, of which the pause costs 12 | Slowest second's get p99 |
|---|---|---|---|---|---|
| 3b5b586c | 13 s | 7 s | 53,125; 167 | 35 | 14 s |
| Pings while the window is full, and no upload while none is answered within 150 ms | 15 s | 8 s | 66,904; 0 | 36 | 13 s |
| Uploads run ahead of the answers by 8 MiB, or 400 ms of the log; a6541a98 | 14 s | 14 s | 12,347; 0 | 37 | 6.8 s |
| The same | 9 s | 9 s | 10,220; 0 | 24 | 11.5 s |
| **By 4 MiB, or 200 ms**; a6541a98 | 8 s | Never | 10,202; 0 | 12 | 6.0 s |
| The same | 8 s | Never | 5,982; 0 | 12 | 6.3 s |
| The same at 8030f947, while other processes could use its cores | 22 s | 4 s | 94,162; 0 | 12 | Not recorded |
| The same, twice, with hardly any other thread on them | 8 and 6 s | Never | 10,436; 0 in the first | 12 in the first | 5.9 s in the first |

The host's load average was about 140 in the run of 22 s, and the restart's run just before it did not finish its load phase. The link carried only 10 to 18 MB/s. Whether this credit or the lack of CPU time limited it was not determined.
Repeated, the restart took 14 s. In the simulator, seed 3 of `--capacity` still takes 21.2 s against its bound of 15.9 s, with the sequencer sending 1.11 times the log. It probably still commits writes whose clients have timed out.

All but the first row also leave outages out of a tail's stall, and have [the rules for shared overloads](shared-overloads.md). Those were not measured apart.

- **A signal of lateness comes too late.** The first 32 MiB were in flight before any ping was late, so the nodes timed out. Their feeds then closed, which ended the wait. A credit bounds the burst before it starts.
- **A burst of 8 to 10 MB took over 500 ms, so each of its uploads got a hedge**, and the burst doubled. With 4 MiB the uploads end before their hedges.
- **The first answer counts.** The median would slow all writes when most nodes are short of CPU time, and would need a rule for silent nodes. Up to 16 feeds send each check, so a large cluster has no more of them.
- A check has 1 KiB of padding, since an empty ping passes the queue of such a link.
- The price is a bound on the log of 200 ms of its recent rate for each round trip of the fastest feed. If no feed answers, it is that much in 2 s.

## A restart under load in format 5

Release 0.5 created the store, and every process then ran 053434c0. All nodes restarted with empty disks. In one run the cluster **did not recover within 101 s**, where format 6 takes 14 s and the limit is 31 s.
326,770 gets and 551,641 writes failed, and no answer was wrong. The sequencer's link stayed full: the feed sent 1,452 MB for 842 MB of log, in 1,364 catch-ups. The write rates held the log between 2 and 13 MB/s, which did not end that.
Release 0.5 took 91 to over 147 s in earlier runs, so this shows the same collapse, and not which release is worse.

## Failures and wrong guesses

- **A large write blocked its whole shard.** It overdrew the balance, and 3 MB at 83 kB/s admitted nothing for 38 s. An independent model test found that: the small writes' p99 was 9.3 s, against 0.3 s in 0.5.
  The excess is now a debt that refuses only further oversized writes. That p99 is then 2.3 s without a failure, so **it is still worse than in 0.5**: the rate near the bound, 283 kB/s, was below what the light tenants offered.
- **The slow base was first a wait.** An image waits for its window's merges, which read history from the bucket, and no state run starts before it. The image now stops waiting once a state run is overdue.
  The tenant's accepted writes rose from 46% to 58%, together with a higher rate for the lag.
- **Then it was the cache.** A base of 692 MB took 4 to 9 s, and 39 s once its deltas had 840 MB. No rate avoids that and keeps half of the writes: the old base, the new one and the deltas of a base and an image exceed the cache.
  The final curve lies between those that were measured, and has no run of its own.
- **A split looked like a lag**, since a new half has applied nothing. The lag is that of the replica that serves.
- **At full size the first warm shard came after 23 s**, and half of them after 49 s, although most nodes had a third of their bytes within 8 s. Two causes were read from the code, and fixed without a measurement: lags that differ
  by 2 s changed the first replicas, and a replica that had overtaken the first waited for that cold peer's hottest rows.

## Open

- The rate should have a floor at what the light tenants offer, instead of a sixteenth of the flushes' rate.
- A write that is larger than a tenant's fair share of one second is starved while smaller writes use the whole rate.
- The state lag's rate takes the state's size from the last image, which is up to four times too small while a shard grows.
