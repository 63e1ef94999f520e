# Ranking and sharing by CPU time and bytes

## Problem

One tenant's 16 concurrent diffs tripled the other tenants' get p99. The status listed ten other tenants, because it ranked by requests. No queue was
overloaded: a get just waited for the diff that its thread was running.

## Measuring CPU time

| Option | Result |
|---|---|
| Read the thread's CPU clock around each request | Not built. It is a system call, and two of them would be about 7% of a pipelined request (estimated) |
| The monotonic clock instead | Not built. It counts the time that a thread is preempted, which is most of it on the background threads |
| Divide the node's busy time by counts of requests and rows | Not built. A diff of few rows can compare all keys, and a unary get costs several pipelined ones |
| Sample polls, and measure long work each time (chosen) | One in 32 polls of any task is measured, and goes to the first tenant that it names. Diffs, large reads and pages of replays are always measured |

A batch's poll goes to one of its tenants, which is right on average. A poll that names no tenant, such as one that only writes to a socket, is not attributed.
Microseconds and bytes use the sampler of the request counts, in which each unit is an event. So a rare large response is always seen.

The cost for the peak mix was not timed. By count, a request has one more thread-local test and countdown, and 1 in 32 polls has two system calls
and a locked insertion: well below 1% (estimated). That missed the two calls for each turn of each read in a sampled batch. They took up to 1.2%, so the rate of samples [now follows them](cpu-by-purpose.md#changes).

## Sharing

| Option | Result |
|---|---|
| Refuse by CPU time in the overload control | Not built. It acts only after seconds of a 20 ms delay, and would refuse work for which there is capacity |
| Yield within the merges | Not built. Every loop would need it, and a get would still wait for one slice of each running diff |
| Run long reads on the background threads | Not built. A tenant could then delay compaction |
| Run all long reads on threads of their own | Not built. Most pages with the default limit are small, and would pay for two wakeups |
| Only those of a tenant above 2% of a thread (chosen) | See below |

One node with `--threads 2`; 100 tenants make 1,000 HTTP gets/s, beside 16 callers that repeat a diff of 10,000 rows. One run each, on a busy machine.

| | Get p50 and p99 alone, ms | Beside the diffs | Diffs/s |
|---|---|---|---|
| Before | 1.4, 4.7 | 33.8, 104 | 92 |
| After | 1.8, 8.0 | 1.9, 9.4 | 77 |

The status gave that tenant 0.66 cores, while the servers' use had risen by 0.79.

## Left open

- The JSON of a page is still encoded on a request thread: 0.8 ms for that diff.
- Costly tenants share the bulk threads by turns, not by CPU time. The overload control still counts rows.
- Batches that a publisher writes straight to a multiplexed watch are in neither figure.
- Pipelined gets and plain writes that stay in their batch have no stages, and are not logged.
