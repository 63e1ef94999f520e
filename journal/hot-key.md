# One hot key: adds and fair conditions

## The problem

A node evaluated conditions at a barrier's snapshot, and the sequencer refused the write if any of their keys had been written since. So:

- A counter advanced once per commit, about six times a second.
- The client with the shortest round trip won nearly every time.
- A condition that stayed true never committed while its key was being written, as with `if_txid=0` beside repeated deletes.

The cause of the first and the last is that the sequencer knew *that* a key had changed, and not *to what*.

## Options

Only the last was built. The others were rejected on paper.

| Option | Why not |
|---|---|
| Log the delta, and merge it when reading | Bounds and results need the value at commit time, and every reader and watcher would have to merge |
| The shard's indexer chains the operations of a key | A second place that orders writes, with its own failover, one more hop, and a chain that any plain put breaks |
| Combine many adds into one conditional put | They would share a txid and a request ID, and could not be mixed with other mutations |
| The sequencer reads the index | It would need layers and caches, and would wait for the bucket |
| **The node reads a snapshot, and the sequencer applies what came after it** | Chosen |

The sequencer's table of recent keys now holds each key's version, and its value if that is an integer. The write carries the same of its snapshot. One
function then evaluates conditions, adds and expiries. Nothing needs chaining, because a txid commits only if all lower ones do.

| Detail | Reason |
|---|---|
| Keys are 128-bit SipHash values with a secret | A collision used to cost a retry. Now it would give a wrong sum |
| A failure waits for the commit of the write that caused it | A handoff may discard that write. A condition that fails at the snapshot too is answered at once |
| A retry's results are read at its txid | A transaction writes a key once, so the log already holds them. The table of request IDs stays at 16 bytes per write, and adds work in format 1 |
| Nodes no longer evaluate anything | That removed the call which asked whether a failed condition was a retry. A write that fails now sends its values to the sequencer |

## Fairness

Answering the losers before the winner would rotate the winner only among clients with equal round trips. Instead, once a condition has failed on a
version, each write that requires that version waits for a random 0 to 25 ms. 50 Python clients in one process read and conditionally wrote one key for
20 s, on the reference bucket:

| | Updates | Clients that won | Most wins |
|---|---|---|---|
| 0.1 | 124 | 4 | 71 |
| Random delay | 86 | 39 | 6 |

The totals are not comparable: the second cluster also served another benchmark, and the machine was overloaded. A client that was over 25 ms slower than
the others still lost, which [P5](bugs/P5-nearest-client-wins-condition.md) changed.

## Figures

One run each, of 8 s, on a 32-core machine with a load average of about 65 from compilers. `workloads/shapes/hot_counter.toml` checks every result.

| Adds per second | Success | p50 | p99 | Sequencers | Nodes |
|---|---|---|---|---|---|
| 20,000 | 100% | 190 ms | 224 ms | 0.39 cores | 1.7 cores |
| 100,000 | 100% | 212 ms | 319 ms | 0.53 cores | 2.7 cores |

I expected that a task and a read for each add would be too slow, and planned to send adds unread and read only on a miss. It was not needed.

Median latency in ms with 256 callers (4 for the command line), from `logkv-interface-bench` with 0.4 s per case, at a load average above 100:

| | Pipeline | Unary | HTTP | Python | Command line |
|---|---|---|---|---|---|
| Put | 223 | 238 | 208 | 237 | 280 |
| Put with a time to live | 191 | 197 | 221 | 208 | 259 |
| One add | 189 | 211 | 196 | 190 | 209 |
| 100 adds in a transaction | 243 | 225 | 239 | 381 | 415 |

Not measured: what the larger table and SipHash cost plain writes while the table is open. It is closed in the peak workload.
